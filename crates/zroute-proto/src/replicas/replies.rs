//! The merge of validated replies to fetches.

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use super::transfers::PageAction;
use crate::data::page::PageReply;
use crate::data::snapshot::{EntryCursor, Snapshot};
use crate::environment::Environment;
use crate::identity::dots::DotSet;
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
                        self.report_staged_bytes();
                    }
                    return Some(outcome);
                }
                PageAction::Load => {}
            },
            PageReply::Last(snapshot) => {
                if self.members[index].replica.covers(&snapshot.seen) {
                    return Some(MergeOutcome::Refused);
                }
                if snapshot.sent.count_dots() <= MERGED_SLICE_ENTRIES as u64 || !self.loads_pages(index) {
                    return Some(self.merge_last_reply(env, index, snapshot));
                }
                if self.prepare_merge(env, index, snapshot).is_none() || self.start_loading(env, index).is_err() {
                    return Some(MergeOutcome::Refused);
                }
                self.transfers.get_or_insert(index).basis = snapshot.seen.clone();
            }
        }

        None
    }

    fn record_page(&mut self, env: &mut Environment, index: OwnerIndex, covered: &DotSet) -> MergeOutcome {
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
        if !self.members[index].replica.prepare_entries(snapshot) {
            return Some(MergeOutcome::Refused);
        }
        if self.store.table.reserve(entry_count, byte_count).is_ok() {
            self.members[index].replica.apply_entries(&mut self.store, entries.into_iter());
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
        self.transfers.get_or_insert(index).record_page(env.now, &snapshot.seen);
        self.merge_last_reply(env, index, &snapshot.copy_without_entries())
    }
}
