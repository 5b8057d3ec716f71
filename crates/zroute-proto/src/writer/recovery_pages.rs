//! Recovery of more of the owner's rows than one reply holds.
//!
//! Pages are staged, and recovered with the last reply. Above the staging limit they are loaded into the table, and
//! until the last reply the rows are masked, and neither served nor written to a checkpoint. A transfer that ends
//! without that reply has no effect, since its pages may hold a part of a transaction.

use xxhash_rust::xxh3::xxh3_64;

use super::{Context, LocalWriter, WriterEvent};
use crate::data::label::NodeId;
use crate::data::page::{Page, PageRequest, Transfer};
use crate::data::recovery::{CurrentBoot, Winners};
use crate::data::snapshot::Snapshot;
use crate::data::version_set::VersionSet;
use crate::encoding::HashSet;
use crate::limits::MAX_SNAPSHOT_ENTRIES;
use crate::replicas::ChangeSource;
use crate::storage::Usage;
use crate::timers::millis;

#[derive(Debug, Default)]
pub(super) struct RecoveryTransfer {
    pub transfer: Transfer,
    /// The versions that the queries skip from the start.
    seen: VersionSet,
    /// The version and the hash of the id of each row in the loaded pages.
    loaded_rows: Vec<(u64, u64)>,
    pub winners: Winners,
}

impl LocalWriter {
    /// Asks `peer` for this node's entries, without those of `seen` and of the pages so far.
    pub(super) fn send_recovery_query(&mut self, peer: NodeId, mut request: PageRequest, seen: VersionSet) {
        request.skipped.insert_all(&seen);
        self.recovery.seen = seen;
        self.writer_events.push_back(WriterEvent::RecoveryNeeded { peer, request });
    }

    /// Handles a validated page of this node's own rows, and asks for the next.
    pub(crate) fn handle_recovery_page(&mut self, cx: &mut Context<'_>, peer: NodeId, page: Page) {
        if !self.is_recovery_source(cx, peer)
            || !self.accepts_recovery_page(cx, &page.snapshot)
            || self.log.is_copying_rows()
        {
            return;
        }
        if !self.recovery.transfer.is_continued_by(&page.snapshot) {
            self.discard_recovery_pages(cx);
        }
        let transfer = &mut self.recovery.transfer;
        if !transfer.record_page(cx.env.now, &page.covered) {
            return;
        }
        transfer.basis = page.snapshot.get_coverage();
        transfer.stage_page(page.snapshot);
        cx.env.counters.recovered_pages += 1;
        let is_over_limit = self.recovery.transfer.get_staged_bytes() >= cx.env.config.page_limits.max_staged_bytes;
        if (is_over_limit || cx.replicas[cx.env.own_index].replica.is_loading) && !self.load_recovery_pages(cx) {
            self.discard_recovery_pages(cx);
            return cx.replicas.report_excess(cx.env, cx.env.own_index, "owner rows");
        }
        self.renew_recovery_request(cx, millis(page.retry_offset_ms.into()));
        let seen = std::mem::take(&mut self.recovery.seen);
        let request = self.recovery.transfer.request_page(cx.env.now);
        self.send_recovery_query(peer, request, seen);
    }

    /// Moves the staged pages into the table, if that has space to undo it. Returns false if the entries exceed what an
    /// owner can have.
    fn load_recovery_pages(&mut self, cx: &mut Context<'_>) -> bool {
        let index = cx.env.own_index;
        if cx.replicas.start_loading(cx.env, index).is_err() {
            let pages = self.recovery.transfer.get_pages().iter();
            return pages.map(|page| page.sent.count_versions() as usize).sum::<usize>() <= MAX_SNAPSHOT_ENTRIES;
        }
        // A replacement that is being planned has listed the rows to delete.
        self.plan = None;
        for page in self.recovery.transfer.take_pages() {
            let row_count = cx.replicas.get_own_table(cx.env).get_row_count(index);
            if row_count.max(cx.replicas[index].replica.tombstones.len()) > MAX_SNAPSHOT_ENTRIES {
                return false;
            }
            let usage = Usage { row_count: page.sent.count_versions() as usize, byte_count: page.entries.len() };
            cx.replicas.reserve_own_rows(cx.env, usage, ChangeSource::Recovery);
            self.apply_recovered_entries(cx, &page, &page.sent);
            cx.replicas.commit_rows(cx.env, index);
        }
        true
    }

    /// Applies the entries of `page` whose versions are in `held`.
    fn apply_recovered_entries(&mut self, cx: &mut Context<'_>, page: &Snapshot, held: &VersionSet) {
        let entries = Vec::from_iter(page.iter_entries().filter(|(version, _)| held.contains(*version)));
        let rows = entries.iter().filter(|(_, change)| change.content.is_some());
        self.recovery.loaded_rows.extend(rows.map(|(version, change)| (*version, xxh3_64(change.id.as_bytes()))));
        cx.replicas.apply_own_entries(cx.env, entries, page, self.tombstone_floor, &mut self.recovery.winners);
    }

    /// Applies the staged pages that precede `last`. Returns the hashes of the ids that all pages hold.
    pub(super) fn apply_recovery_pages(&mut self, cx: &mut Context<'_>, last: &Snapshot) -> HashSet<u64> {
        for page in self.recovery.transfer.take_pages() {
            self.apply_recovered_entries(cx, &page, &last.held);
        }
        let loaded_rows = std::mem::take(&mut self.recovery.loaded_rows).into_iter();
        loaded_rows.filter(|(version, _)| last.held.contains(*version)).map(|(_, id_hash)| id_hash).collect()
    }

    /// Undoes the pages so far, so that the next request starts from the first.
    pub(crate) fn discard_recovery_pages(&mut self, cx: &mut Context<'_>) {
        self.recovery.seen = std::mem::take(&mut self.recovery).seen;
        cx.replicas.roll_back_own_load(cx.env);
    }

    /// Ends a complete recovery. No write may be pending, and an epoch must open before the next one.
    pub(super) fn finish_recovery(&mut self, cx: &mut Context<'_>, boot: &CurrentBoot) {
        let mut winners = cx.replicas[cx.env.own_index].replica.collect_unrouted_rows(cx.replicas.get_store(), boot);
        winners.append_rows(std::mem::take(&mut self.recovery).winners);
        self.rewrite_winners(cx, winners, boot);
    }

    /// Commits `winners` under unused versions. No write may be pending, and an epoch must open before the next one.
    pub(super) fn rewrite_winners(&mut self, cx: &mut Context<'_>, winners: Winners, boot: &CurrentBoot) {
        if !winners.is_empty() {
            let first_version = self.choose_unused_version(cx);
            cx.replicas.rewrite_own_winners(cx.env, winners, first_version, boot);
            self.epochs.rewritten_end = cx.replicas[cx.env.own_index].replica.versions.find_gap(first_version);
        }
    }
}
