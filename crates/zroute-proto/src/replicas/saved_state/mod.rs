//! What a node keeps in the route table beside the rows, so that the next process on this host can continue from it.
//!
//! What describes the rows is in the [`journal`], and is committed with them. The states of the node and of each member
//! are written at the end of a step, and whatever decides a member's visibility also before that changes.

mod journal;
mod migration;
mod own_transactions;
mod restore;

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zroute_table::{OwnerIndex, Writer};

pub(super) use self::journal::estimate_entry_bytes;
pub use self::migration::migrate_saved_state;
pub(crate) use self::restore::RestoredMember;
pub use self::restore::{can_resume_table, hide_table_of_earlier_boot};
use super::ReplicaStore;
use super::owner_state::{OwnerState, Readiness};
use crate::data::load_backup::delete_load_backup;
use crate::encoding::{append_checksum, encode_into, verify_checksum};
use crate::environment::Environment;
use crate::identity::dots::DotRange;
use crate::log::ProcessStamp;
use crate::state::{Death, Liveness};
use crate::timers::{Time, millis};

/// Version of [`NodeState`], [`SavedOwner`] and the journal's entries. A table with another one is resumed only if
/// [`crate::migrate_saved_state`] converts it.
pub(crate) const FORMAT_VERSION: u8 = 3;
/// The sizes to which a [`SavedOwner`] and a [`NodeState`] are padded, so that a later one fits in their space on a full
/// file system.
pub(crate) const PADDED_OWNER_BYTES: usize = 64;
pub(crate) const PADDED_NODE_BYTES: usize = 186;
/// Suffices for an entry of a journal, with the tombstones that a replica keeps.
const TYPICAL_ENTRY_BYTES: usize = 1000;
/// Interval at which the node records that it still runs.
const RUN_TIME_INTERVAL: Duration = millis(1000);

/// What the processes of one table have assigned. It is saved before the log or any peer can have those dots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableWriters {
    /// It is random, and 0 until the first process has chosen it.
    pub table_id: u64,
    /// The last value of [`crate::Node::observe_vm_generation`].
    pub vm_generation: u64,
    /// The dots of the last few writers, committed or not, in the order of their creation.
    pub assigned: Vec<DotRange>,
    /// The start of the first writer since the last merge of unseen dots. No other history has superseded its changes.
    pub min_repeat_version: Option<u64>,
    /// The [`WriterRecord::min_verified_version`](crate::identity::lineage::WriterRecord) of the next writer.
    pub min_verified_version: u64,
    /// The end of the last transaction, committed or not, that ends a route.
    pub stop_end: u64,
    /// No process of the table has reached the fleet, so the next one starts as if it had no table.
    pub is_unverified: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeState {
    pub format_version: u8,
    pub boot_id: u64,
    /// Identifies the process that wrote the table.
    pub incarnation: u64,
    /// The host's clock when that process last ran.
    pub run_time: Duration,
    /// No member could hold rows of this node that the process lacked.
    pub has_all_own_rows: bool,
    pub writers: TableWriters,
    /// See [`Config::cluster_id`](crate::Config::cluster_id). Earlier releases had none.
    pub cluster_id: Option<u32>,
    /// See [`SavedState::needs_checkpoint`]. In a state of 0.4.0 it is the padding, and so false.
    pub needs_checkpoint: bool,
}

/// One member, without its replica.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SavedOwner {
    pub address: SocketAddr,
    /// A verified death, on the host's clock.
    pub death: Option<Death>,
    pub is_monotonic: bool,
    pub is_unmute_pending: bool,
    pub is_start_overdue: bool,
    /// See [`OwnerState::has_died`].
    pub has_died: bool,
    /// The time of [`Readiness::StartingUntil`], in milliseconds on the host's clock. Earlier releases have padding here.
    pub start_deadline_ms: Option<u64>,
}

pub(crate) fn encode_state(state: &impl Serialize) -> Vec<u8> {
    append_checksum(encode_into(Vec::with_capacity(TYPICAL_ENTRY_BYTES), state))
}

pub(crate) fn encode_padded_state(state: &impl Serialize, byte_count: usize) -> Vec<u8> {
    let mut encoded = encode_into(Vec::new(), state);
    encoded.resize(byte_count.max(encoded.len()), 0);
    append_checksum(encoded)
}

pub(crate) fn decode_state<T: for<'a> Deserialize<'a>>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(verify_checksum(bytes).ok()?).ok()
}

/// Saves `member`, with its `death` on the host's clock. The next process discards a member that is purged.
fn save_owner(table: &mut Writer, saved: &SavedState, member: &OwnerState, address: SocketAddr, death: Option<Death>) {
    let OwnerState { index, is_monotonic, is_unmute_pending, has_died, .. } = *member;
    let is_start_overdue = member.readiness == Readiness::Overdue;
    let start_deadline_ms = match member.readiness {
        Readiness::StartingUntil(deadline) => Some(saved.to_host_time(deadline).as_millis() as u64),
        Readiness::Ready | Readiness::Overdue => None,
    };
    let death = death.filter(|_| member.liveness == Liveness::Dead);
    let state =
        SavedOwner { address, death, is_monotonic, is_unmute_pending, is_start_overdue, has_died, start_deadline_ms };
    let encoded = if member.is_purged { Vec::new() } else { encode_padded_state(&state, PADDED_OWNER_BYTES) };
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
    boot_id: u64,
    /// The process whose table this one has resumed. It has ended, since only one process writes a table.
    pub previous_incarnation: Option<u64>,
    /// The table lacks replicas that the checkpoint may have: it is new, has lost some, or no start has restored all.
    pub needs_checkpoint: bool,
    /// Owners whose [`SavedOwner`] or backup may have changed since the last save.
    changed_owners: Vec<OwnerIndex>,
    /// A journal is empty because the table had no space for it.
    has_unsaved_replica: bool,
    /// The versions of each of the table's pending writes.
    pending_write_versions: Vec<DotRange>,
    next_save_time: Time,
    /// The last saved value of [`NodeState::has_all_own_rows`].
    has_all_own_rows: bool,
    writers: TableWriters,
}

impl SavedState {
    pub(crate) fn new(start_time: Time, host_start_time: Duration, boot_id: u64) -> Self {
        Self {
            host_start_time,
            start_time,
            boot_id,
            previous_incarnation: None,
            needs_checkpoint: true,
            changed_owners: Vec::new(),
            has_unsaved_replica: false,
            pending_write_versions: Vec::new(),
            next_save_time: Time::ZERO,
            has_all_own_rows: false,
            writers: TableWriters::default(),
        }
    }

    pub(crate) fn mark_changed(&mut self, index: OwnerIndex) {
        self.changed_owners.push(index);
    }

    pub(super) fn get_boot_id(&self) -> u64 {
        self.boot_id
    }

    /// Converts a time on the host's clock. One before this node's start becomes that start.
    fn to_node_time(&self, host_time: Duration) -> Time {
        self.start_time + host_time.saturating_sub(self.host_start_time)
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
            if member.state_before_load.is_none() && !table.get_owner_archive(member.index).is_empty() {
                delete_load_backup(table, member.index);
            }
        }
        let (saved, table) = (&mut self.saved_state, &mut self.store.table);
        if env.now >= saved.next_save_time || has_all_own_rows != saved.has_all_own_rows {
            (saved.next_save_time, saved.has_all_own_rows) = (env.now + RUN_TIME_INTERVAL, has_all_own_rows);
            let state = NodeState {
                format_version: FORMAT_VERSION,
                boot_id: saved.boot_id,
                incarnation: env.incarnation,
                run_time: saved.to_host_time(env.now),
                has_all_own_rows,
                writers: saved.writers.clone(),
                cluster_id: Some(env.config.cluster_id),
                needs_checkpoint: saved.needs_checkpoint,
            };
            // Only a table's first state can fail to fit.
            let _ = table.set_table_state(&encode_padded_state(&state, PADDED_NODE_BYTES));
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

    pub(crate) fn get_table_writers(&self) -> &TableWriters {
        &self.saved_state.writers
    }

    /// The next [`Self::save_state`] saves the change, and so precedes any log write or packet of the same step.
    pub(crate) fn get_table_writers_mut(&mut self) -> &mut TableWriters {
        self.saved_state.next_save_time = Time::ZERO;
        &mut self.saved_state.writers
    }

    pub(crate) fn get_process_stamp(&self) -> ProcessStamp {
        let SavedState { boot_id, host_start_time, ref writers, .. } = self.saved_state;
        ProcessStamp { boot_id, table_id: writers.table_id, started_at: host_start_time }
    }

    /// Returns the process whose table this one has resumed.
    pub(crate) fn get_previous_incarnation(&self) -> Option<u64> {
        self.saved_state.previous_incarnation
    }
}
