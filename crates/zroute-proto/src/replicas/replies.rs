//! The merge of validated replies to fetches and repairs.

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use super::merge::MergeMode;
use super::transfers::PageAction;
use crate::data::page::{PageReply, Transfer};
use crate::data::snapshot::{EntryCursor, Snapshot};
use crate::data::version_set::VersionSet;
use crate::environment::Environment;
use crate::limits::MAX_ATOMIC_CHANGES;

/// Entries that one slice merges.
pub(crate) const MERGED_SLICE_ENTRIES: usize = MAX_ATOMIC_CHANGES;

/// How the handling of a reply has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MergeOutcome {
    Merged,
    Refused,
    /// The next page is to be requested .
    Continued,
}

impl ReplicaStore {
    /// Returns `None` if the entries are to be stored by [`Self::load_slice`].
    pub(crate) fn merge_valid_reply(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        reply: &PageReply,
    ) -> Option<MergeOutcome> {
        match reply {
            PageReply::Page(page) => match self.admit_page(env, index, page) {
                PageAction::Refuse => return Some(MergeOutcome::Refused),
                PageAction::Wait => return Some(MergeOutcome::Continued),
                PageAction::Stage => {
                    let outcome = self.record_page(env, index, &page.covered);
                    if outcome != MergeOutcome::Refused {
                        self.transfers.stage_page(index, page.snapshot.clone());
                    }
                    return Some(outcome);
                }
                PageAction::Load => {}
            },
            PageReply::Last(snapshot) => {
                if snapshot.sent.count_versions() <= MERGED_SLICE_ENTRIES as u64 || !self.loads_pages(index) {
                    return Some(self.merge_last_reply(env, index, snapshot));
                }
                if self.prepare_merge(env, index, snapshot).is_none() || self.start_loading(env, index).is_err() {
                    return Some(MergeOutcome::Refused);
                }
                self.transfers.get_or_insert(index).basis = snapshot.get_coverage();
            }
        }

        None
    }

    fn record_page(&mut self, env: &mut Environment, index: OwnerIndex, covered: &VersionSet) -> MergeOutcome {
        if !self.transfers.get_or_insert(index).record_page(env.now, covered) {
            return MergeOutcome::Refused;
        }
        env.counters.merged_pages += 1;
        MergeOutcome::Continued
    }

    fn merge_last_reply(&mut self, env: &mut Environment, index: OwnerIndex, snapshot: &Snapshot) -> MergeOutcome {
        if self.merge_valid_snapshot(env, index, snapshot) { MergeOutcome::Merged } else { MergeOutcome::Refused }
    }

    /// Stores the next entries of a masked owner.
    pub(crate) fn load_slice(
        &mut self,
        env: &mut Environment,

        index: OwnerIndex,
        reply: &PageReply,
        cursor: &mut EntryCursor,
    ) -> Option<MergeOutcome> {
        let snapshot = reply.get_snapshot();
        let (entries, byte_count) = cursor.take_entries(snapshot, MERGED_SLICE_ENTRIES);
        if entries.is_empty() {
            return Some(match reply {
                PageReply::Page(page) => self.record_page(env, index, &page.covered),
                PageReply::Last(_) => self.finish_loading(env, index, snapshot),
            });
        }
        let entry_count = entries.len();
        self.members[index].replica.limit_withdrawals(snapshot.epoch.start);
        if self.store.table.reserve(entry_count, byte_count).is_ok() {
            self.members[index].replica.apply_entries(&mut self.store, entries.into_iter(), |_| true);
        } else if self.store_entries_separately(env, index, entries).is_err() {
            self.commit_rows(env, index);
            self.defer_snapshot(env, index, snapshot, "table space");
            return Some(MergeOutcome::Refused);
        }
        env.counters.merged_entries += entry_count as u64;
        self.commit_rows(env, index);
        None
    }

    /// Merges what remains of a last reply whose entries are in the table.
    fn finish_loading(&mut self, env: &mut Environment, index: OwnerIndex, snapshot: &Snapshot) -> MergeOutcome {
        self.transfers.get_or_insert(index).record_page(env.now, &snapshot.versions);
        let (sent, entries, checksum) = Default::default();
        self.merge_last_reply(env, index, &Snapshot { sent, entries, checksum, ..snapshot.clone() })
    }

    /// Makes the rows of the `compared` versions equal to an owner's `page`. Returns whether the table had capacity.
    pub(crate) fn repair_page(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        page: &Snapshot,
        compared: &VersionSet,
    ) -> bool {
        if self.store.table.reserve(page.sent.count_versions() as usize, page.entries.len()).is_err() {
            return false;
        }
        self.members[index].replica.overwrite_entries(&mut self.store, page, compared);
        self.commit_rows(env, index);
        true
    }

    /// Ends a repair with the owner's last reply.
    pub(crate) fn finish_repair(&mut self, env: &mut Environment, index: OwnerIndex, snapshot: &Snapshot) {
        let replica = &self.members[index].replica;
        let new_versions = snapshot.versions.difference(&replica.versions);
        if replica.has_seen_omitted_entries(snapshot, &Default::default())
            && self.admit_snapshot(env, index, snapshot, &Transfer::default(), MergeMode::Atomic).is_some()
        {
            self.members[index].replica.overwrite(&mut self.store, snapshot);
            self.commit_replica(index);
            self.report_applied(env, index, new_versions.get_ranges().iter().cloned());
            self.finish_merge(env, index);
        }
    }
}
