//! What a node keeps in the route table beside the rows, so that the next process on this host can continue from it.
//!
//! The state is written after the rows' commit, and the process may be killed between any two stores. It therefore may
//! lack versions that the table holds, and never names one that the table does not reflect.

mod restore;

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zroute_table::{OwnerIndex, Writer};

pub use self::restore::can_resume_table;
pub(crate) use self::restore::{RESTORED_SEQUENCE, RestoredMember};
use super::ReplicaStore;
use super::owner_state::OwnerState;
use crate::data::archive::{Archive, delete_archive};
use crate::data::snapshot::Epoch;
use crate::data::version_set::VersionSet;
use crate::encoding::{append_checksum, decode, encode_into, verify_checksum};
use crate::environment::Environment;
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::state::{Death, Liveness};
use crate::timers::{Time, millis};
use crate::wire::DrainState;

/// Version of [`NodeState`] and [`SavedOwner`]. A table with another one is not resumed.
const FORMAT_VERSION: u8 = 2;
/// Interval at which the node records that it still runs.
const RUN_TIME_INTERVAL: Duration = millis(1000);
/// A replica with a gap is saved at each commit, so a peer's with more ranges and tombstones is not saved at all.
/// This node's own replica has no limit, since it may be the only copy after a disk loss.
const MAX_SAVED_ENTRIES: usize = MAX_ATOMIC_CHANGES;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct NodeState {
    format_version: u8,
    boot_id: u64,
    /// Identifies the process that wrote the table.
    incarnation: u64,
    /// The host's clock when that process last ran.
    run_time: Duration,
    /// Starts that have ended while they restored this table.
    failed_restore_count: u8,
    /// No member could hold rows of this node that the process lacked.
    has_all_own_rows: bool,
    /// See [`ReplicaStore::get_first_local_version`].
    first_local_version: Option<u64>,
    /// See [`ReplicaStore::get_local_drain`].
    local_drain: Option<DrainState>,
}

/// One replica. The owner's watermark word extends `versions` without a write of this state.
#[derive(Debug, Serialize, Deserialize)]
struct SavedOwner {
    address: SocketAddr,
    drain: DrainState,
    /// A verified death, on the host's clock.
    death: Option<Death>,
    is_monotonic: bool,
    epoch: Epoch,
    /// Without the range from the epoch's start to the watermark.
    versions: VersionSet,
    /// The deletes above the watermark.
    tombstones: Vec<(Box<str>, u64)>,
    delete_end: u64,
    ahead_of_epoch: Option<u64>,
    lost_state: Option<Box<(u64, Archive)>>,
    /// If present, it replaces the table's rows and the fields that describe them.
    state_before_load: Option<Box<Archive>>,
}

fn encode_state(state: &impl Serialize) -> Vec<u8> {
    append_checksum(encode_into(Vec::new(), state))
}

fn decode_state<T: for<'a> Deserialize<'a>>(bytes: &[u8]) -> Option<T> {
    decode(verify_checksum(bytes).ok()?).ok()
}

/// Makes the next process discard the owner's rows, unless its state is saved again.
pub(crate) fn clear_owner_state(table: &mut Writer, index: OwnerIndex) {
    table.set_owner_state(index, &[]).expect("clearing a state needs no space");
    table.set_owner_watermark(index, 0);
}

/// Makes the next process roll back the load that is about to change the rows of `member`, or else discard them.
pub(super) fn save_state_before_load(table: &mut Writer, member: &OwnerState) {
    let state = decode_state(table.get_owner_state(member.index)).filter(|_| member.state_before_load.is_some());
    let state = state.map(|state| SavedOwner { state_before_load: member.state_before_load.clone(), ..state });
    if state.is_none_or(|state| table.set_owner_state(member.index, &encode_state(&state)).is_err()) {
        clear_owner_state(table, member.index);
    }
}

#[derive(Debug)]
pub(crate) struct SavedState {
    /// The host's clock and this node's clock at the start.
    host_start_time: Duration,
    start_time: Time,
    boot_id: u64,
    /// The process whose table this one has resumed. It has ended, since only one process writes a table.
    pub previous_incarnation: Option<u64>,
    /// Owners of which only the watermark has changed since the last save, and those of which more may have.
    advanced_owners: Vec<OwnerIndex>,
    changed_owners: Vec<OwnerIndex>,
    next_save_time: Time,
    /// The last saved value of [`NodeState::has_all_own_rows`].
    has_all_own_rows: bool,
    first_local_version: Option<u64>,
    local_drain: Option<DrainState>,
}

impl SavedState {
    pub(crate) fn new(start_time: Time, host_start_time: Duration, boot_id: u64) -> Self {
        Self {
            host_start_time,
            start_time,
            boot_id,
            previous_incarnation: None,
            advanced_owners: Vec::new(),
            changed_owners: Vec::new(),
            next_save_time: Time::ZERO,
            has_all_own_rows: false,
            first_local_version: None,
            local_drain: None,
        }
    }

    /// Records that the replica, which had no gap, has applied its next versions.
    pub(crate) fn mark_advanced(&mut self, index: OwnerIndex) {
        self.advanced_owners.push(index);
    }

    pub(crate) fn mark_changed(&mut self, index: OwnerIndex) {
        self.changed_owners.push(index);
    }

    fn to_host_time(&self, time: Time) -> Duration {
        self.host_start_time + (time - self.start_time)
    }

    fn describe_owner(
        &self,
        member: &OwnerState,
        (address, death): (SocketAddr, Option<Death>),
        is_own: bool,
    ) -> Option<SavedOwner> {
        let (replica, watermark) = (&member.replica, member.replica.get_watermark());
        let tombstones = replica.has_gap().then(|| replica.tombstones.iter());
        let entry_count = replica.versions.get_ranges().len() + tombstones.as_ref().map_or(0, ExactSizeIterator::len);
        let verified_death = death.filter(|_| member.liveness == Liveness::Dead);
        let death = verified_death.map(|death| Death { as_of: self.to_host_time(death.as_of), ..death });
        // Only the own replica keeps tombstones below its watermark, which `versions` implies.
        let tombstones = tombstones.into_iter().flatten().filter(|(_, version)| **version >= watermark);
        let is_restorable = !replica.is_loading || member.state_before_load.is_some();
        (!member.is_purged && is_restorable && (is_own || entry_count <= MAX_SAVED_ENTRIES)).then(|| SavedOwner {
            address,
            drain: member.drain,
            death,
            is_monotonic: member.is_monotonic,
            epoch: replica.epoch,
            versions: replica.versions.difference(&(replica.epoch.start..watermark).into()),
            tombstones: tombstones.map(|(id, version)| (id.clone(), *version)).collect(),
            delete_end: replica.delete_end,
            ahead_of_epoch: member.ahead_of_epoch,
            lost_state: member.lost_state.clone(),
            state_before_load: member.state_before_load.clone(),
        })
    }
}

impl ReplicaStore {
    /// Saves what has changed since the last call. The table must have no uncommitted rows.
    ///
    /// `describe_member` returns a member's address, and its death if it is dead.
    pub(crate) fn save_state(
        &mut self,
        env: &mut Environment,
        has_all_own_rows: bool,
        describe_member: impl Fn(OwnerIndex) -> (SocketAddr, Option<Death>),
    ) {
        let (saved, table) = (&mut self.saved_state, &mut self.store.table);
        let mut changed_owners = std::mem::take(&mut saved.changed_owners);
        if let Some(overflow) = &self.store.overflow {
            // The table reflects only the state that was saved before the overflow.
            changed_owners.retain(|index| *index != overflow.owner);
            saved.advanced_owners.retain(|index| *index != overflow.owner);
        }
        changed_owners.sort_unstable();
        changed_owners.dedup();
        for member in changed_owners.into_iter().filter_map(|index| self.members.get(index)) {
            let encoded = saved
                .describe_owner(member, describe_member(member.index), member.index == env.own_index)
                .map(|state| encode_state(&state))
                .unwrap_or_default();
            let is_saved =
                encoded == table.get_owner_state(member.index) || table.set_owner_state(member.index, &encoded).is_ok();
            if is_saved {
                saved.advanced_owners.push(member.index);
            } else {
                clear_owner_state(table, member.index);
            }
            let needs_archive = member.lost_state.is_some() || member.state_before_load.is_some();
            if !needs_archive && !table.get_owner_archive(member.index).is_empty() {
                delete_archive(table, member.index);
            }
        }
        for member in saved.advanced_owners.drain(..).filter_map(|index| self.members.get(index)) {
            table.set_owner_watermark(member.index, member.replica.get_watermark());
        }
        if env.now >= saved.next_save_time || has_all_own_rows != saved.has_all_own_rows {
            (saved.next_save_time, saved.has_all_own_rows) = (env.now + RUN_TIME_INTERVAL, has_all_own_rows);
            let state = NodeState {
                format_version: FORMAT_VERSION,
                boot_id: saved.boot_id,
                incarnation: env.incarnation,
                run_time: saved.to_host_time(env.now),
                failed_restore_count: 0,
                has_all_own_rows,
                first_local_version: saved.first_local_version,
                local_drain: saved.local_drain,
            };
            // On a full file system the previous state stays, and only dates the members' deaths earlier.
            let _ = table.set_table_state(&encode_state(&state));
        }
    }

    pub(crate) fn has_saved_all_own_rows(&self) -> bool {
        self.saved_state.has_all_own_rows
    }

    /// Returns the version from which on all own versions are **local**: assigned by a process that wrote this table.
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
