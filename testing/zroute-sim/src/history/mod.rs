//! What clients submitted to each name and what they were told. It does not depend on the protocol's versions.

mod order;

use std::ops::Range;

use zroute_table::State;

use crate::knowledge::WriteSet;
use crate::{HostIndex, Time};

/// The index of an instance among those of its owner.
pub type Key = usize;

/// One boot of a host. Only those of one host have an order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Boot {
    pub(crate) host: HostIndex,
    pub(crate) time: Time,
}

/// One value that a key has had. A write that repeats the previous value belongs to the same revision.
#[derive(Clone, Debug)]
pub(crate) struct Revision {
    /// `None` for a delete.
    pub(crate) state: Option<State>,
    pub(crate) app: usize,
    /// Length of the incompressible metadata value, or zero for ordinary metadata.
    pub(crate) padding_bytes: usize,
    /// The row was written with a lease or a check, so its owner may mark it unhealthy.
    pub(crate) is_monitored: bool,
    /// The writes of this revision that were not refused, and so may have taken effect, in the order of submission.
    pub(crate) writes: Vec<usize>,
}

impl Revision {
    pub(crate) fn get_only_write(&self) -> Option<usize> {
        self.writes.first().copied().filter(|_| self.writes.len() == 1)
    }

    pub(crate) fn is_running(&self) -> bool {
        self.state == Some(State::Running)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct KeyHistory {
    pub(crate) revisions: Vec<Revision>,
    /// The revisions below this index may have lost a write with the owner's disk.
    lost_revision_count: usize,
    /// Some node has unrouted the row for a stop that it could not apply.
    pub(crate) was_withdrawn: bool,
}

impl KeyHistory {
    /// Returns the latest revision that has one of `writes`.
    pub(crate) fn find_last_revision(&self, writes: &WriteSet) -> Option<usize> {
        self.revisions.iter().rposition(|revision| revision.writes.iter().any(|&write| writes.contains(write)))
    }
}

/// The outcome of a write, as its client saw it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    /// No answer yet.
    Pending,
    /// Acknowledged with this version.
    Acknowledged(u64),
    /// Refused before the commit, so it must have no effect.
    Refused(String),
    /// The disk failed, so it may take effect after a restart.
    Failed(String),
    /// The process ended before it answered, at this time.
    Interrupted(Time),
}

/// When and where a write was submitted.
#[derive(Clone, Debug)]
pub(crate) struct WriteOrigin {
    pub(crate) time: Time,
    pub(crate) host: HostIndex,
    pub(crate) boot: Boot,
    /// See [`crate::knowledge::HostKnowledge::history_start`].
    pub(crate) history_start: Time,
    /// The highest version that the host had acknowledged for a write that its disk still held.
    pub(crate) min_version: u64,
    /// The writes that the host certainly knew.
    pub(crate) certain_predecessors: WriteSet,
}

/// A flag of a name. Enabling it beats a concurrent disabling.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Setting {
    Drain,
    /// The name's agent has muted this owner.
    Mute(HostIndex),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteKind {
    Changes,
    Replacement,
    Setting(Setting, bool),
}

#[derive(Clone, Debug)]
pub(crate) struct WriteRecord {
    pub(crate) kind: WriteKind,
    /// The keys and the revision of each.
    pub(crate) changes: Vec<(Key, usize)>,
    pub(crate) origin: WriteOrigin,
    pub(crate) outcome: WriteOutcome,
    /// When the outcome became known.
    pub(crate) end_time: Time,
    /// The writes that the host may have known by then. While the write is pending, any is possible.
    possible_predecessors: Option<WriteSet>,
}

impl WriteRecord {
    pub(crate) fn is_acknowledged(&self) -> bool {
        matches!(self.outcome, WriteOutcome::Acknowledged(_))
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct OwnerHistory {
    pub(crate) keys: Vec<KeyHistory>,
    pub(crate) writes: Vec<WriteRecord>,
    /// The indexes of the writes of settings.
    setting_writes: Vec<usize>,
    pub(crate) pending_write_count: usize,
    pub(crate) has_lost_disk: bool,
    /// Whether a later process than the first has started on a disk without any acknowledged write.
    pub(crate) has_new_directory: bool,
    /// Whether a second host has a copy of this name's disk.
    pub(crate) has_clone: bool,
    /// For each restore of a memory snapshot, the period from the snapshot until the fleet next converged. Two writes
    /// of such a period can have the same version, which nobody can notice before their holders meet.
    pub(crate) collision_periods: Vec<Range<Time>>,
    /// The period from each restored snapshot of this name to its restore.
    pub(crate) restored_periods: Vec<Range<Time>>,
    /// When a restore last returned a host of this name to an earlier boot.
    pub(crate) boot_restore_time: Option<Time>,
    /// When a host of this name last started without its table.
    pub(crate) table_loss_time: Time,
    /// The host of that start.
    pub(crate) table_loss_host: Option<HostIndex>,
    /// Whether such a start has had no contacts file or a copy of one, or has followed a fault of its disk closely.
    pub(crate) has_distrusted_disk: bool,
    /// For each process that ended during a disk fault, the period up to its end in which no log write could succeed.
    pub(crate) unwritable_periods: Vec<Range<Time>>,
    /// When an operator last removed the name.
    pub(crate) removal_time: Option<Time>,
    /// When a node was last loading this owner's pages, if [`crate::FleetOptions::allows_loads`] is set.
    pub(crate) load_end: Time,
    /// When a node last purged this owner. Each does so by its own clock, so tables differ for a while.
    pub(crate) last_purge_time: Time,
}

impl OwnerHistory {
    /// Returns the revision that a write of `state` and `app` to `key` has, and creates it if it is new.
    /// It is the key's last revision if `is_repeat` or if both are deletes.
    pub(crate) fn select_revision(
        &mut self,
        key: Key,
        state: Option<State>,
        padding_bytes: usize,
        app: usize,
        is_repeat: bool,
    ) -> usize {
        if key >= self.keys.len() {
            self.keys.resize_with(key + 1, KeyHistory::default);
        }
        let revisions = &mut self.keys[key].revisions;
        if !revisions.last().is_some_and(|last| is_repeat || last.state.is_none() && state.is_none()) {
            revisions.push(Revision { state, app, padding_bytes, is_monitored: false, writes: Vec::new() });
        }
        revisions.len() - 1
    }

    /// Records a write of `changes`, each a key with its revision, and returns the write's index.
    pub(crate) fn record_write(&mut self, kind: WriteKind, changes: Vec<(Key, usize)>, origin: WriteOrigin) -> usize {
        let write = self.writes.len();
        changes.iter().for_each(|&(key, revision)| self.keys[key].revisions[revision].writes.push(write));
        let (outcome, end_time) = (WriteOutcome::Pending, Time::MAX);
        self.writes.push(WriteRecord { kind, changes, origin, outcome, end_time, possible_predecessors: None });
        self.setting_writes.extend(matches!(kind, WriteKind::Setting(..)).then_some(write));
        self.pending_write_count += 1;
        write
    }

    /// Records the `outcome` of `write`, whose host may know `possible_writes`.
    pub(crate) fn record_outcome(&mut self, now: Time, write: usize, outcome: WriteOutcome, possible_writes: WriteSet) {
        let record = &mut self.writes[write];
        assert_eq!(record.outcome, WriteOutcome::Pending, "write {write} was answered twice");
        self.pending_write_count -= 1;
        if matches!(outcome, WriteOutcome::Refused(_)) {
            for &(key, revision) in &record.changes {
                self.keys[key].revisions[revision].writes.retain(|&other| other != write);
            }
        }
        (record.outcome, record.end_time, record.possible_predecessors) = (outcome, now, Some(possible_writes));
    }

    /// Records that a disk of this name now holds only `saved_writes`.
    pub(crate) fn record_disk_loss(&mut self, saved_writes: &WriteSet) {
        self.has_lost_disk = true;
        for (_, record) in self.writes.iter().enumerate().filter(|(write, _)| !saved_writes.contains(*write)) {
            for &(key, revision) in &record.changes {
                self.keys[key].lost_revision_count = self.keys[key].lost_revision_count.max(revision + 1);
            }
        }
    }

    /// Returns whether a write of `revision` may have found `key` with that value already.
    ///
    /// That includes a delete of a row that no acknowledged write has restored since the previous delete.
    pub(crate) fn is_repeated(&self, key: Key, revision: usize) -> bool {
        let revisions = &self.keys[key].revisions;
        let is_acknowledged = |index: usize| self.iter_writes(key, index).any(WriteRecord::is_acknowledged);
        let previous = (0..revision).rfind(|&index| revisions[index].state.is_none() || is_acknowledged(index));
        let may_be_absent = self.is_forked() || previous.is_none_or(|index| revisions[index].state.is_none());
        revisions[revision].writes.len() > 1 || (revisions[revision].state.is_none() && may_be_absent)
    }

    /// Whether a disk of this name may lack `revision` of `key` or a later one, after a node has shown that.
    pub(crate) fn may_be_lost(&self, key: Key, revision: usize) -> bool {
        self.has_clone || revision < self.keys[key].lost_revision_count
    }

    /// Returns whether a stop or a delete after `revision` of `key` may have taken effect, and been lost with a disk.
    pub(crate) fn has_lost_stop(&self, key: Key, revision: usize) -> bool {
        // After a fork, the other history's stop can be concurrent without being later. Without a restore, only a withdrawal shows that.
        let may_be_earlier = self.has_restore() || self.keys[key].was_withdrawn;
        let may_follow = |index| {
            index > revision || (may_be_earlier && index < revision && !self.must_precede(key, index, revision))
        };
        let mut later = self.keys[key].revisions.iter().enumerate().filter(|(index, _)| may_follow(*index));
        later.any(|(index, later)| !later.is_running() && !later.writes.is_empty() && self.may_be_lost(key, index))
    }

    /// Whether a removal may hide `revision` of `key` although the name is a member, which takes a new data directory.
    pub(crate) fn may_be_hidden(&self, key: Key, revision: usize) -> bool {
        let mut writes = self.iter_writes(key, revision);
        self.has_new_directory && writes.any(|write| Some(write.origin.history_start) <= self.removal_time)
    }

    pub(crate) fn has_restore(&self) -> bool {
        !self.restored_periods.is_empty()
    }

    /// Whether the fleet has not converged since the last restore of a memory snapshot.
    pub(crate) fn has_open_collision(&self) -> bool {
        self.collision_periods.last().is_some_and(|period| period.end == Time::MAX)
    }

    /// Iterates over the writes of `revision` of `key` that were not refused.
    pub(crate) fn iter_writes(&self, key: Key, revision: usize) -> impl Iterator<Item = &WriteRecord> + Clone {
        self.keys[key].revisions[revision].writes.iter().map(|&write| &self.writes[write])
    }
}
