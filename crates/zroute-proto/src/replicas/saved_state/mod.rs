//! What a node keeps in the route table beside the rows, so that the next process on this host can continue from it.
//!
//! What describes the rows is in the [`journal`], and is committed with them. The states of the node and of each member
//! are written at the end of a step, and whatever decides a member's visibility also before that changes.

mod journal;
mod migration;
#[cfg(test)]
mod migration_tests;
mod own_transactions;
mod restore;

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zroute_table::{OwnerIndex, Writer};

pub(super) use self::journal::encode_journal_entry;
pub use self::migration::migrate_saved_state;
pub(crate) use self::restore::RestoredMember;
pub use self::restore::{can_resume_table, hide_table_of_earlier_boot};
use super::ReplicaStore;
use super::epoch_chain::EpochChain;
use super::owner_state::{OwnerState, Readiness};
use super::write_age::WriteTimeBound;
use crate::data::archive::delete_archive;
use crate::encoding::{append_checksum, encode_into, verify_checksum};
use crate::environment::Environment;
use crate::state::{Death, Liveness};
use crate::timers::{Time, millis};
use crate::wire::DrainState;

/// Version of [`NodeState`], [`SavedOwner`] and the journal's entries. A table with another one is resumed only if
/// [`migration`] converts it.
const FORMAT_VERSION: u8 = 2;
/// The size to which a [`SavedOwner`] or a [`NodeState`] is padded,
/// so that a later one fits in its space on a full file system.
const PADDED_STATE_BYTES: usize = 88;
/// Interval at which the node records that it still runs.
const RUN_TIME_INTERVAL: Duration = millis(1000);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct NodeState {
    format_version: u8,
    boot_id: u64,
    /// Identifies the process that wrote the table.
    incarnation: u64,
    /// The host's clock when that process last ran.
    run_time: Duration,
    /// The host's clock when the table was created.
    creation_time: Duration,
    /// That process's epoch. It is saved before the log can have it.
    own_epoch: u64,
    /// No member could hold rows of this node that the process lacked.
    has_all_own_rows: bool,
    /// See [`ReplicaStore::get_first_local_version`].
    first_local_version: Option<u64>,
    /// See [`ReplicaStore::get_local_drain`].
    local_drain: Option<DrainState>,
    /// The padding of a state without this field decodes as `None`.
    epoch_chain: Option<EpochChain>,
}

/// One member, without its replica.
#[derive(Debug, Serialize, Deserialize)]
struct SavedOwner {
    address: SocketAddr,
    drain: DrainState,
    undrain_end: u64,
    /// A verified death, on the host's clock.
    death: Option<Death>,
    is_monotonic: bool,
    ahead_of_epoch: Option<u64>,
    /// Written as 0, and ignored.
    reserved: u64,
    is_unmute_pending: bool,
    is_start_overdue: bool,
    /// [`OwnerState::write_time_bound`], on the host's clock. The padding of a state without this field decodes as `None`.
    write_time_bound: Option<WriteTimeBound>,
    /// See [`OwnerState::has_seen_boot_end`]. The padding of a state without this field decodes as `false`.
    has_seen_boot_end: bool,
}

fn encode_state(state: &impl Serialize) -> Vec<u8> {
    append_checksum(encode_into(Vec::new(), state))
}

fn encode_padded_state(state: &impl Serialize, byte_count: usize) -> Vec<u8> {
    let mut encoded = encode_into(Vec::new(), state);
    encoded.resize(byte_count.max(encoded.len()), 0);
    append_checksum(encoded)
}

fn decode_state<T: for<'a> Deserialize<'a>>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(verify_checksum(bytes).ok()?).ok()
}

/// Saves `member`, with its `death` on the host's clock. The next process discards a member that is purged.
fn save_owner(table: &mut Writer, saved: &SavedState, member: &OwnerState, address: SocketAddr, death: Option<Death>) {
    let OwnerState { index, drain, undrain_end, is_monotonic, ahead_of_epoch, is_unmute_pending, .. } = *member;
    let is_start_overdue = member.readiness == Readiness::Overdue;
    let death = death.filter(|_| member.liveness == Liveness::Dead);
    let state = SavedOwner {
        address,
        drain,
        undrain_end,
        death,
        is_monotonic,
        ahead_of_epoch,
        reserved: 0,
        is_unmute_pending,
        is_start_overdue,
        write_time_bound: (member.write_time_bound)
            .map(|bound| bound.convert_clock(saved.start_time, saved.host_start_time)),
        has_seen_boot_end: member.has_seen_boot_end(),
    };
    let encoded = if member.is_purged { Vec::new() } else { encode_padded_state(&state, PADDED_STATE_BYTES) };
    if encoded != table.get_owner_state(index) {
        // Only a member's first state can fail to fit.
        let _ = table.set_owner_state(index, &encoded);
    }
}

fn load_owner(table: &Writer, index: OwnerIndex) -> Option<SavedOwner> {
    decode_state(table.get_owner_state(index))
}

#[derive(Debug)]
pub(crate) struct SavedState {
    /// The host's clock and this node's clock at the start.
    host_start_time: Duration,
    start_time: Time,
    /// See [`NodeState::creation_time`].
    creation_time: Duration,
    boot_id: u64,
    /// The process whose table this one has resumed. It has ended, since only one process writes a table.
    pub previous_incarnation: Option<u64>,
    /// Owners whose [`SavedOwner`] or archive may have changed since the last save.
    changed_owners: Vec<OwnerIndex>,
    /// Owners whose [`OwnerState::write_time_bound`] has changed since the last save.
    age_changed_owners: Vec<OwnerIndex>,
    /// A journal is empty because the table had no space for it.
    has_unsaved_replica: bool,
    /// The versions of each of the table's pending writes.
    pending_write_versions: Vec<Range<u64>>,
    next_save_time: Time,
    /// The last saved value of [`NodeState::own_epoch`].
    own_epoch: u64,
    /// The last saved value of [`NodeState::has_all_own_rows`].
    has_all_own_rows: bool,
    first_local_version: Option<u64>,
    local_drain: Option<DrainState>,
    pub(super) epoch_chain: Option<EpochChain>,
}

impl SavedState {
    pub(crate) fn new(start_time: Time, host_start_time: Duration, boot_id: u64) -> Self {
        Self {
            host_start_time,
            start_time,
            creation_time: host_start_time,
            boot_id,
            previous_incarnation: None,
            changed_owners: Vec::new(),
            age_changed_owners: Vec::new(),
            has_unsaved_replica: false,
            pending_write_versions: Vec::new(),
            next_save_time: Time::ZERO,
            own_epoch: 0,
            has_all_own_rows: false,
            first_local_version: None,
            local_drain: None,
            epoch_chain: None,
        }
    }

    pub(crate) fn mark_changed(&mut self, index: OwnerIndex) {
        self.changed_owners.push(index);
    }

    pub(super) fn mark_age_changed(&mut self, index: OwnerIndex) {
        if self.age_changed_owners.last() != Some(&index) {
            self.age_changed_owners.push(index);
        }
    }

    fn to_host_time(&self, time: Time) -> Duration {
        self.host_start_time + (time - self.start_time)
    }
}

impl ReplicaStore {
    /// Commits the table, and saves what else has changed since the last call.
    ///
    /// `describe_member` returns a member's address, and its death if it is dead.
    pub(crate) fn save_state(
        &mut self,
        env: &mut Environment,
        has_all_own_rows: bool,
        describe_member: impl Fn(OwnerIndex) -> (SocketAddr, Option<Death>),
    ) {
        if env.now >= self.saved_state.next_save_time && std::mem::take(&mut self.saved_state.has_unsaved_replica) {
            for index in self.list_indexes() {
                if self.store.table.get_owner_journal_bytes(index) == 0 {
                    self.save_replica(index);
                }
            }
        }
        self.store.table.commit();
        let mut changed_owners = std::mem::take(&mut self.saved_state.changed_owners);
        changed_owners.sort_unstable();
        changed_owners.dedup();
        changed_owners.retain(|&index| self.members.get(index).is_some() && !self.has_overflow(index));
        for index in changed_owners {
            debug_assert!(self.is_replica_saved(index), "the replica of {index:?} was committed without save_replica");
            let (address, death) = describe_member(index);
            let death = death.map(|death| Death { as_of: self.saved_state.to_host_time(death.as_of), ..death });
            let (member, table) = (&self.members[index], &mut self.store.table);
            save_owner(table, &self.saved_state, member, address, death);
            let needs_archive = member.lost_state.is_some() || member.state_before_load.is_some();
            if !needs_archive && !table.get_owner_archive(member.index).is_empty() {
                delete_archive(table, member.index);
            }
        }
        while let Some(index) = self.saved_state.age_changed_owners.pop() {
            if self.members.get(index).is_some() {
                self.save_visibility_inputs(index);
            }
        }
        let (saved, table) = (&mut self.saved_state, &mut self.store.table);
        let own_epoch = self.members[env.own_index].replica.epoch.start;
        let has_new_epoch = std::mem::replace(&mut saved.own_epoch, own_epoch) != own_epoch;
        if env.now >= saved.next_save_time || has_all_own_rows != saved.has_all_own_rows || has_new_epoch {
            (saved.next_save_time, saved.has_all_own_rows) = (env.now + RUN_TIME_INTERVAL, has_all_own_rows);
            let state = NodeState {
                format_version: FORMAT_VERSION,
                boot_id: saved.boot_id,
                incarnation: env.incarnation,
                run_time: saved.to_host_time(env.now),
                creation_time: saved.creation_time,
                own_epoch,
                has_all_own_rows,
                first_local_version: saved.first_local_version,
                local_drain: saved.local_drain,
                epoch_chain: saved.epoch_chain,
            };
            // Only a table's first state can fail to fit.
            let _ = table.set_table_state(&encode_padded_state(&state, PADDED_STATE_BYTES));
        }
    }

    /// Updates the saved state of a member, except its address and its death. Call it before the visibility changes.
    pub(super) fn save_visibility_inputs(&mut self, index: OwnerIndex) {
        if let Some(saved) = load_owner(&self.store.table, index).filter(|_| !self.has_overflow(index)) {
            save_owner(&mut self.store.table, &self.saved_state, &self.members[index], saved.address, saved.death);
        }
    }

    pub(crate) fn has_saved_all_own_rows(&self) -> bool {
        self.saved_state.has_all_own_rows
    }

    /// Returns the time since a process created this table.
    pub(crate) fn get_table_age(&self, now: Time) -> Duration {
        self.saved_state.to_host_time(now).saturating_sub(self.saved_state.creation_time)
    }

    /// Returns the version from which on all own versions are **local**: assigned since this table was created.
    ///
    /// A table is never restored from a backup, so those are later in time than any other version, whatever the clock was.
    pub(crate) fn get_first_local_version(&self) -> Option<u64> {
        self.saved_state.first_local_version
    }

    pub(crate) fn set_first_local_version(&mut self, version: Option<u64>) {
        (self.saved_state.first_local_version, self.saved_state.next_save_time) = (version, Time::ZERO);
    }

    /// Returns the last drain state that a client has asked a process with this table for.
    pub(crate) fn get_local_drain(&self) -> Option<DrainState> {
        self.saved_state.local_drain
    }

    pub(crate) fn set_local_drain(&mut self, drain: DrainState) {
        (self.saved_state.local_drain, self.saved_state.next_save_time) = (Some(drain), Time::ZERO);
    }

    /// Returns the process whose table this one has resumed.
    pub(crate) fn get_previous_incarnation(&self) -> Option<u64> {
        self.saved_state.previous_incarnation
    }
}
