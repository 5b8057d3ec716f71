//! Opening epochs, and recovery of the owner's rows from peers after an old or empty disk.

use std::time::Duration;

use rand::RngExt;

use super::plan::Growth;
use crate::data::change::Change;
use crate::data::change_set::ChangeSet;
use crate::data::label::NodeId;
use crate::data::page::Transfer;
use crate::data::replica::Replica;
use crate::data::snapshot::{Epoch, Snapshot};
use crate::data::store::Store;
use crate::data::version_set::{Coverage, VersionSet};
use crate::limits::{MAX_ATOMIC_CHANGES, VERSION_LIMIT};
use crate::membership::link_map::SEQUENCE_LIMIT;
use crate::network::ConnectionId;
use crate::node::Node;
use crate::sync::confirmation::Confirmation;
use crate::timers::{Time, Timer, millis};
use crate::wire::{DrainState, Notice, Phase};

/// Time after which a request for recovery goes to another peer.
const RECOVERY_TIMEOUT: Duration = millis(3000);
/// A starting node waits this long for versions that a peer is known to hold. It can still recover them afterwards.
const RECOVERY_WAIT: Duration = millis(10_000);
/// Least time between two epochs, since every node handles each one.
const MIN_EPOCH_INTERVAL: Duration = millis(300);
/// Time after another process's record during which no epoch opens, so that one of the two fences itself first.
const DUPLICATE_WAIT: Duration = millis(3000);
/// If the clock is behind the known versions, an epoch starts a random distance above them, from this to twice this.
/// That makes a collision with versions that the disk has lost unlikely.
const EPOCH_JUMP: u64 = 1 << 27;
/// When the version set has more ranges than the first number, the oldest gaps are closed to leave the second.
/// Rows that were lost in such a gap can no longer be recovered.
const RANGE_COUNT_BOUNDS: (usize, usize) = (48, 24);
/// No clock leads to a higher version, and following a peer's claim of one would leave no versions for later epochs.
const MAX_PEER_VERSION: u64 = VERSION_LIMIT / 4 * 3;
/// Ranges of versions to restate, beyond which the rows between them are restated too.
const MAX_RESTATED_RANGES: usize = 256;

/// An unanswered request for this node's own rows.
#[derive(Clone, Copy, Debug)]
struct RecoveryRequest {
    /// When it was first sent, or last answered with a page or with rows that did not fit.
    first_sent_at: Time,
    retry_at: Time,
    /// The link on which it was last sent.
    connection: Option<ConnectionId>,
}

#[derive(Debug, Default)]
pub(super) struct EpochState {
    boot_id: u64,
    unix_time_at_start_us: u64,
    /// The first epoch of this process.
    pub first_epoch: u64,
    opened_at: Time,
    /// Lower bounds for the next epoch's start and minimum routable version.
    min_start: u64,
    min_routable_version: u64,
    /// Versions whose rows and tombstones the next epoch writes again.
    restated_versions: VersionSet,
    /// A snapshot to recover before the next epoch.
    recovery_snapshot: Option<Snapshot>,
    recovery_request: Option<RecoveryRequest>,
    is_epoch_requested: bool,
    /// No write is planned until all planned ones are applied.
    pub must_drain_writes: bool,
    /// A failed log write has left a gap in this epoch, so no write is planned until the next one.
    has_abandoned_versions: bool,
}

impl EpochState {
    pub(super) fn new(boot_id: u64, unix_time_at_start_us: u64) -> Self {
        Self { boot_id, unix_time_at_start_us, ..Self::default() }
    }

    /// Ends the current epoch, whose uncommitted versions below `end` must never be assigned again.
    pub(super) fn abandon_versions(&mut self, end: u64) {
        self.min_start = self.min_start.max(end);
        (self.has_abandoned_versions, self.is_epoch_requested) = (true, true);
    }
}

impl Node {
    /// Returns whether a request for this node's own rows is outstanding.
    pub(crate) fn is_recovering(&self) -> bool {
        self.owner.epochs.recovery_request.is_some_and(|request| self.now < request.first_sent_at + RECOVERY_WAIT)
    }

    /// Allows another request at once if the outstanding one went over a link that has failed.
    pub(crate) fn release_recovery_request(&mut self, connection: ConnectionId) {
        if let Some(request) = &mut self.owner.epochs.recovery_request
            && request.connection == Some(connection)
        {
            request.retry_at = self.now;
        }
    }

    /// Handles a peer's statement of what it holds of this node's rows.
    pub(crate) fn handle_ahead_peer(&mut self, peer: NodeId, held: &Coverage) {
        let own = self.get_committed_coverage();
        let unknown_versions = held.versions.difference(&own.versions);
        let is_established = self.lifecycle.phase != Phase::Joining;
        let min_start = held.versions.get_end().max(held.epoch.saturating_add(1));
        if own.includes(held) || min_start > MAX_PEER_VERSION {
            return;
        }
        self.sync.holders.is_disk_behind = true;
        let epochs = &mut self.owner.epochs;
        epochs.min_start = epochs.min_start.max(min_start);
        if is_established && (held.epoch >= own.epoch || unknown_versions.get_end() > own.epoch) {
            // This epoch is below versions that the disk lost. Its writes are later in time, so they move above them.
            epochs.restated_versions.insert(epochs.first_epoch..VERSION_LIMIT);
            self.request_epoch();
        } else if epochs.recovery_snapshot.is_none()
            && epochs.recovery_request.is_none_or(|request| self.now >= request.retry_at)
        {
            let first_sent_at = epochs.recovery_request.map_or(self.now, |request| request.first_sent_at);
            let (retry_at, connection) = (self.now + RECOVERY_TIMEOUT, self.find_route(peer, false));
            self.owner.epochs.recovery_request = Some(RecoveryRequest { first_sent_at, retry_at, connection });
            // Rows that the peer has not seen are in doubt, and only its complete state tells which keys it holds.
            let has_rows_in_doubt = own.versions.difference(&held.versions).intersects(&(0..held.epoch).into());
            let seen = if has_rows_in_doubt { VersionSet::default() } else { own.versions };
            self.send_recovery_query(peer, seen);
        }
    }

    /// Restarts the timeouts of the request, after `peer` has answered it with a page.
    pub(super) fn renew_recovery_request(&mut self, peer: NodeId) {
        let (retry_at, connection) = (self.now + RECOVERY_TIMEOUT, self.find_route(peer, false));
        self.owner.epochs.recovery_request = Some(RecoveryRequest { first_sent_at: self.now, retry_at, connection });
        if self.lifecycle.phase != Phase::Joining {
            self.timers.schedule(Timer::Owner, self.now);
        }
    }

    /// Keeps a start waiting for rows that a peer has sent and for which the table has no room.
    pub(super) fn defer_recovery(&mut self) {
        let (first_sent_at, retry_at) = (self.now, self.now + RECOVERY_TIMEOUT);
        self.owner.epochs.recovery_request = Some(RecoveryRequest { first_sent_at, retry_at, connection: None });
        self.report_excess(self.own_index, "table space");
    }

    pub(super) fn accepts_recovery_page(&self, page: &Snapshot) -> bool {
        let epochs = &self.owner.epochs;
        epochs.recovery_request.is_some() && epochs.recovery_snapshot.is_none() && self.is_recoverable(page)
    }

    /// Returns whether the versions that only `snapshot` has can lie below the next epoch.
    fn is_recoverable(&self, snapshot: &Snapshot) -> bool {
        let own = self.get_committed_coverage();
        let is_below_epoch = snapshot.epoch.start < own.epoch
            && (1..=own.epoch).contains(&snapshot.versions.difference(&own.versions).get_end());
        let highest_version =
            snapshot.versions.get_end().max(snapshot.epoch.start).max(snapshot.epoch.min_routable_version);
        highest_version <= MAX_PEER_VERSION && (is_below_epoch || self.lifecycle.phase == Phase::Joining)
    }

    /// Handles a validated snapshot of this node's own rows.
    pub(crate) fn handle_recovery_snapshot(&mut self, snapshot: Snapshot) {
        self.owner.epochs.recovery_request = None;
        if self.lifecycle.phase == Phase::Joining {
            self.recover_rows(&snapshot);
            self.sync.holders.repeat_queries(self.now);
            self.timers.schedule(Timer::Startup, self.now);
        } else if self.is_recoverable(&snapshot) {
            self.owner.epochs.recovery_snapshot = Some(snapshot);
            self.request_epoch();
        }
    }

    /// Recovers what the previous process has shown in `store` and the log lacks.
    pub(crate) fn recover_from_table(&mut self, shown: &Replica, store: &Store) {
        if !self.get_own_member().replica.get_coverage().includes(&shown.get_coverage()) {
            self.sync.holders.is_disk_behind |= !self.get_own_member().replica.versions.is_superset(&shown.versions);
            self.recover_rows(&shown.build_snapshot(store, &VersionSet::default(), 0));
        }
    }

    fn recover_rows(&mut self, snapshot: &Snapshot) {
        let mut transfer = std::mem::take(&mut self.owner.recovery.transfer);
        if !transfer.is_continued_by(snapshot) {
            transfer = Transfer::default();
        }
        if !self.is_recoverable(snapshot)
            || !self.get_own_member().replica.has_seen_omitted_entries(snapshot, &transfer.received)
        {
            return;
        }
        if self.reserve_for_pages(self.own_index, snapshot, &transfer).is_err() {
            return self.defer_recovery();
        }
        self.owner.recovery.transfer = transfer;
        self.raise_min_routable_version(snapshot);
        let held_ids = self.apply_recovery_pages(snapshot);
        let replica = &mut self.members[self.own_index].replica;
        replica.recover(&mut self.store, snapshot, held_ids, &mut self.owner.tombstone_floor);
        self.end_recovery_transfer();
        self.store.table.commit();
        self.counters.recovered_snapshots += 1;
        self.report_applied(self.own_index, []);
        tracing::warn!(entry_count = snapshot.held.count_versions(), "recovered changes that the log lacked");
    }

    /// Keeps rows of an earlier boot, which `snapshot` is about to restore, from being routable even for a moment.
    pub(super) fn raise_min_routable_version(&mut self, snapshot: &Snapshot) {
        let (replica, epochs) = (&mut self.members[self.own_index].replica, &mut self.owner.epochs);
        let is_other_boot = snapshot.epoch.boot_id != epochs.boot_id;
        let peer_minimum =
            if is_other_boot { snapshot.versions.get_end() } else { snapshot.epoch.min_routable_version };
        // The merge can replace the log's epoch, whose boot ID is the only sign that its rows predate a reboot.
        let is_log_of_other_boot = replica.epoch.boot_id != epochs.boot_id;
        let own_minimum =
            if is_log_of_other_boot { replica.versions.get_end() } else { replica.epoch.min_routable_version };
        epochs.min_routable_version = epochs.min_routable_version.max(peer_minimum).max(own_minimum);
        replica
            .enter_epoch(&mut self.store, Epoch { min_routable_version: epochs.min_routable_version, ..replica.epoch });
    }

    /// Adopts a drain state of this node that a peer holds, if it is later than its own.
    pub(crate) fn recover_drain(&mut self, drain: DrainState) {
        let member = &mut self.members[self.own_index];
        if drain <= member.drain || drain.sequence >= SEQUENCE_LIMIT / 2 {
            return;
        }
        member.drain = drain;
        self.update_visibility(self.own_index);
        self.invalidate_own_record();
        if self.lifecycle.phase != Phase::Joining {
            self.owner.log.needs_checkpoint = true;
            self.timers.schedule(Timer::Owner, self.now);
        }
    }

    /// Handles a peer's report that it has quarantined versions of this node, by restating them in a new epoch.
    pub(crate) fn void_versions(&mut self, quarantined: &Coverage) {
        if self.lifecycle.phase != Phase::Joining && quarantined.epoch == self.get_own_member().replica.epoch.start {
            self.counters.voided_transactions += 1;
            self.owner.epochs.restated_versions.insert_all(&quarantined.versions);
            self.owner.epochs.restated_versions.fill_gaps_above(MAX_RESTATED_RANGES);
            self.request_epoch();
        }
    }

    fn request_epoch(&mut self) {
        self.owner.epochs.is_epoch_requested = true;
        self.timers.schedule(Timer::Owner, self.now);
    }

    /// Opens a requested epoch once no write is pending. Returns whether further writes may be planned.
    pub(super) fn advance_epoch(&mut self) -> bool {
        if self.get_own_member().replica.is_loading && self.lifecycle.phase != Phase::Joining {
            // Only an epoch ends a load whose peer has stopped answering.
            self.owner.epochs.is_epoch_requested |= !self.is_recovering();
            self.timers.schedule(Timer::Owner, self.now + RECOVERY_TIMEOUT);
        }
        let epochs = &mut self.owner.epochs;
        let duplicate_wait_end = self.own_record.duplicate.map_or(Time::ZERO, |(_, seen_at)| seen_at + DUPLICATE_WAIT);
        let allowed_at = duplicate_wait_end.max(epochs.opened_at + MIN_EPOCH_INTERVAL);
        if epochs.is_epoch_requested && self.now < allowed_at {
            self.timers.schedule(Timer::Owner, allowed_at);
        }
        let is_epoch_due = epochs.is_epoch_requested && self.now >= allowed_at;
        if (is_epoch_due || epochs.must_drain_writes) && !self.owner.unapplied.is_empty() {
            return false;
        }
        epochs.must_drain_writes = false;
        if is_epoch_due {
            if let Some(snapshot) = epochs.recovery_snapshot.take() {
                self.recover_rows(&snapshot);
            }
            self.open_epoch();
        }
        !self.owner.epochs.has_abandoned_versions
    }

    /// Opens an epoch above every known version, and announces it. No write may be pending.
    ///
    /// The announcement does not wait for the disk, so that a node with a failed disk still serves. No write of the
    /// epoch is acknowledged before its checkpoint.
    pub(crate) fn open_epoch(&mut self) {
        self.announce_bulk();
        self.sync.holders.discard_queries();
        self.end_recovery_transfer();
        let (member, owner) = (&mut self.members[self.own_index], &mut self.owner);
        let (replica, epochs) = (&mut member.replica, &mut owner.epochs);
        let uptime_us = (self.now - self.lifecycle.started_at).as_micros() as u64;
        let clock = epochs.unix_time_at_start_us.saturating_add(uptime_us).min(VERSION_LIMIT / 2);
        let known = replica.versions.get_end().max(replica.epoch.start + 1).max(epochs.min_start);
        let start = if clock > known { clock } else { known + self.rng.random_range(EPOCH_JUMP..2 * EPOCH_JUMP) };
        let has_rebooted = replica.epoch.start != 0 && replica.epoch.boot_id != epochs.boot_id;
        let inherited_minimum = replica.epoch.min_routable_version.max(epochs.min_routable_version);
        // Not `start`: versions below it that are recovered later may be of this boot.
        let min_routable_version = inherited_minimum.max(if has_rebooted { replica.versions.get_end() } else { 0 });
        if let ranges @ [first, ..] = replica.versions.get_ranges()
            && ranges.len() > RANGE_COUNT_BOUNDS.0
        {
            replica.versions.insert(first.start..ranges[ranges.len() - RANGE_COUNT_BOUNDS.1].start);
        }
        let epoch = Epoch { start, min_routable_version, boot_id: epochs.boot_id };
        replica.enter_epoch(&mut self.store, epoch);
        self.store.table.commit();
        if epochs.first_epoch == 0 {
            epochs.first_epoch = start;
        }
        (epochs.opened_at, epochs.is_epoch_requested, epochs.has_abandoned_versions) = (self.now, false, false);
        (owner.next_version, owner.committed_end, owner.log.needs_checkpoint) = (start, start, true);
        (member.confirmation, member.is_monotonic) = (Confirmation::Confirmed, true);
        let notice = Notice::EpochOpened { head: member.to_head(), epoch };
        self.flood_notice(&notice, self.id, None);
        self.update_visibility(self.own_index);
        self.restate_rows();
        self.timers.schedule(Timer::Owner, self.now);
    }

    /// Writes the rows and tombstones of `restated_versions` again under new versions.
    fn restate_rows(&mut self) {
        let versions = std::mem::take(&mut self.owner.epochs.restated_versions);
        if versions.is_empty() {
            return;
        }
        let replica = &self.get_own_member().replica;
        let rows = self.store.table.iter_rows(self.own_index).map(|row| (row.version, Change::from(row)));
        let tombstones = replica.tombstones.iter().map(|(id, version)| (*version, Change { id, content: None }));
        let changes: Vec<Change<'_>> = rows
            .chain(tombstones)
            .filter(|(version, _)| versions.contains(*version))
            .map(|(_, change)| change)
            .collect();
        let change_sets: Vec<ChangeSet> = (changes.chunks(MAX_ATOMIC_CHANGES))
            .map(|chunk| {
                let mut change_set = ChangeSet::default();
                chunk.iter().for_each(|change| change_set.push(change));
                change_set
            })
            .collect();
        change_sets.into_iter().for_each(|change_set| self.queue_changes(change_set, Growth::default(), false));
    }
}
