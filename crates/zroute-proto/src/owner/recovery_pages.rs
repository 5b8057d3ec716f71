//! Recovery of more of the owner's rows than one reply holds.
//!
//! Pages are staged, and recovered with the last reply. Above the staging limit they are loaded into the table, and
//! until the next epoch records their versions the rows are masked, and neither served nor written to a checkpoint.

use xxhash_rust::xxh3::xxh3_64;

use crate::data::change::Change;
use crate::data::label::NodeId;
use crate::data::page::{Page, Transfer};
use crate::data::snapshot::Snapshot;
use crate::data::version_set::VersionSet;
use crate::encoding::HashSet;
use crate::limits::MAX_SNAPSHOT_ENTRIES;
use crate::node::Node;
use crate::wire::Payload;

#[derive(Debug, Default)]
pub(super) struct RecoveryTransfer {
    pub transfer: Transfer,
    /// The versions that the queries skip from the start.
    seen: VersionSet,
    /// The version and the hash of the id of each row in the loaded pages.
    loaded_rows: Vec<(u64, u64)>,
}

impl Node {
    /// Asks `peer` for this node's entries, without those of `seen` and of the pages so far.
    pub(super) fn send_recovery_query(&mut self, peer: NodeId, seen: VersionSet) {
        let recovery = &mut self.owner.recovery;
        let mut request = recovery.transfer.request_page(self.now);
        request.skipped.insert_all(&seen);
        recovery.seen = seen;
        self.send_routed(&[peer], Payload::SnapshotQuery(self.id, request));
    }

    /// Handles a validated page of this node's own rows, and asks for the next.
    pub(crate) fn handle_recovery_page(&mut self, peer: NodeId, page: Page) {
        if !self.accepts_recovery_page(&page.snapshot) {
            return;
        }
        let transfer = &mut self.owner.recovery.transfer;
        if !transfer.is_continued_by(&page.snapshot) {
            *transfer = Transfer::default();
        }
        if !transfer.record_page(self.now, &page.covered) {
            return;
        }
        transfer.basis = page.snapshot.get_coverage();
        transfer.stage_page(page.snapshot);
        self.counters.recovered_pages += 1;
        let is_over_limit = self.owner.recovery.transfer.get_staged_bytes() >= self.config.page_limits.max_staged_bytes;
        if (is_over_limit || self.get_own_member().replica.is_loading) && !self.load_recovery_pages() {
            self.owner.recovery.transfer = Transfer::default();
            return self.defer_recovery();
        }
        self.renew_recovery_request(peer);
        let seen = std::mem::take(&mut self.owner.recovery.seen);
        self.send_recovery_query(peer, seen);
    }

    /// Moves the staged pages into the table. Returns whether it had room for them.
    fn load_recovery_pages(&mut self) -> bool {
        // A replacement that is being planned has listed the rows to delete.
        self.owner.plan = None;
        for page in self.owner.recovery.transfer.take_pages() {
            let row_count = self.store.table.get_row_count(self.own_index);
            let change_count = page.sent.count_versions() as usize;
            if row_count > MAX_SNAPSHOT_ENTRIES || self.store.table.reserve(change_count, page.entries.len()).is_err() {
                return false;
            }
            self.start_loading(self.own_index);
            self.raise_min_routable_version(&page);
            self.apply_recovered_entries(page.iter_entries().collect());
            self.store.table.commit();
            self.report_applied(self.own_index, []);
        }
        true
    }

    fn apply_recovered_entries(&mut self, entries: Vec<(u64, Change<'_>)>) {
        let rows = entries.iter().filter(|(_, change)| change.content.is_some());
        self.owner.recovery.loaded_rows.extend(rows.map(|(version, change)| (*version, xxh3_64(change.id.as_bytes()))));
        let (replica, tombstone_floor) = (&mut self.members[self.own_index].replica, self.owner.tombstone_floor);
        replica.apply_entries(&mut self.store, entries.into_iter(), |version| version >= tombstone_floor);
    }

    /// Applies the staged pages that precede `last`. Returns the hashes of the ids that all pages hold.
    pub(super) fn apply_recovery_pages(&mut self, last: &Snapshot) -> HashSet<u64> {
        for page in self.owner.recovery.transfer.take_pages() {
            self.apply_recovered_entries(
                page.iter_entries().filter(|(version, _)| last.held.contains(*version)).collect(),
            );
        }
        let loaded_rows = std::mem::take(&mut self.owner.recovery).loaded_rows.into_iter();
        loaded_rows.filter(|(version, _)| last.held.contains(*version)).map(|(_, id_hash)| id_hash).collect()
    }

    /// Keeps the loaded entries whose last reply has not come, as if each had arrived in a transaction of its own.
    pub(super) fn end_recovery_transfer(&mut self) {
        self.owner.recovery = RecoveryTransfer::default();
        let replica = &mut self.members[self.own_index].replica;
        if std::mem::take(&mut replica.is_loading) {
            let rows = self.store.table.iter_rows(self.own_index).map(|row| row.version);
            let mut versions: Vec<u64> = rows.chain(replica.tombstones.values().copied()).collect();
            versions.sort_unstable();
            replica.versions.insert_all(&versions.into_iter().collect());
        }
    }
}
