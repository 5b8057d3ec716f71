//! What clients submitted to each owner and what they were told. It does not depend on the protocol's versions.

use std::collections::BTreeSet;
use std::ops::Range;

use zroute_table::State;

use crate::Time;

/// The index of an instance among those of its owner.
pub type Key = usize;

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
    /// The write that created this revision, unless another write has repeated it.
    pub(crate) only_write: Option<usize>,
    /// Number of writes of this revision that were not refused, and so may have taken effect.
    pub(crate) possible_write_count: u32,
    /// The host's boot numbers at the first and the last write of this revision.
    pub(crate) first_boot: u32,
    pub(crate) last_boot: u32,
    /// When the disk first held this revision with an acknowledgment. Cleared if the disk lost it.
    pub(crate) durable_since: Option<Time>,
    /// The boot number and time of the first acknowledgment in the latest boot that has one.
    pub(crate) boot_acknowledgment: Option<(u32, Time)>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct KeyHistory {
    pub(crate) revisions: Vec<Revision>,
    /// The revisions below this index may have lost a write with the owner's disk.
    pub(crate) lost_revision_count: usize,
    /// The number of revisions when an operator last removed the owner.
    pub(crate) removed_revision_count: usize,
    /// Some node has unrouted the row for a stop that it could not apply.
    pub(crate) was_withdrawn: bool,
}

impl KeyHistory {
    /// Returns the latest revision that was acknowledged and that no disk loss has affected since.
    pub(crate) fn find_durable_revision(&self) -> Option<usize> {
        self.revisions.iter().rposition(|revision| revision.durable_since.is_some())
    }

    /// Returns whether a write of `revision` may have found the key with that value already.
    ///
    /// That includes a delete of which only refused writes follow the previous delete.
    pub(crate) fn is_repeated(&self, revision: usize) -> bool {
        let previous = self.revisions[..revision].iter().rfind(|earlier| earlier.possible_write_count > 0);
        let Revision { only_write, state, .. } = &self.revisions[revision];
        only_write.is_none() || (state.is_none() && previous.is_some_and(|earlier| earlier.state.is_none()))
    }

    /// Returns whether a stop or a delete after `revision` may have taken effect, and been lost with the owner's disk.
    pub(crate) fn has_lost_stop(&self, revision: usize) -> bool {
        let mut later = self.revisions[..self.lost_revision_count].iter().skip(revision + 1);
        later.any(|later| later.state != Some(State::Running) && later.possible_write_count > 0)
    }

    /// Whether a removal of the owner has purged `revision`, and the owner's disk has lost it too.
    pub(crate) fn is_removed(&self, revision: usize) -> bool {
        revision < self.removed_revision_count.min(self.lost_revision_count)
    }

    /// Returns the first delete at or after `start` that may have taken effect.
    pub(crate) fn find_delete(&self, start: usize) -> Option<usize> {
        let is_delete = |revision: &Revision| revision.state.is_none() && revision.possible_write_count > 0;
        self.revisions.iter().skip(start).position(is_delete).map(|offset| start + offset)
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

#[derive(Clone, Debug)]
pub(crate) struct WriteRecord {
    /// The keys and the revision of each.
    pub(crate) changes: Vec<(Key, usize)>,
    pub(crate) drain: Option<bool>,
    /// When the drain or undrain was submitted.
    pub(crate) drain_time: Time,
    /// The highest version that had been acknowledged when the write was submitted.
    pub(crate) min_version: u64,
    pub(crate) outcome: WriteOutcome,
    /// When the outcome became known.
    pub(crate) end_time: Time,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct OwnerHistory {
    pub(crate) keys: Vec<KeyHistory>,
    pub(crate) writes: Vec<WriteRecord>,
    /// The highest version acknowledged since the last disk loss.
    acknowledged_version: u64,
    pub(crate) boot: u32,
    /// For each disk loss, the period whose log writes may be gone.
    pub(crate) lost_periods: Vec<Range<Time>>,
    /// For each process that ended during a disk fault, the period up to its end in which no log write could succeed.
    pub(crate) unwritable_periods: Vec<Range<Time>>,
    /// Whether the owner is drained, or `None` while that is uncertain.
    pub(crate) is_drained: Option<bool>,
    /// When `is_drained` or `boot` last changed.
    pub(crate) attribute_change_time: Time,
    pub(crate) pending_write_count: usize,
    /// Whether a second host has used this name. Two writers have no single history, so checkers skip the order of its writes.
    pub(crate) is_duplicated: bool,
    /// When a node was last loading this owner's pages, if [`crate::FleetOptions::allows_loads`] is set.
    pub(crate) load_end: Time,
    /// When a node last purged this owner. Each does so by its own clock, so tables differ for a while.
    pub(crate) last_purge_time: Time,
    pub(crate) has_backward_clock_step: bool,
    /// The first version of each epoch that the owner has had.
    pub(crate) epochs: BTreeSet<u64>,
    /// Whether a run has begun below the versions of an earlier one, of which neither its disk nor a peer could tell it.
    /// Only the clock orders such runs, and it has gone backward.
    pub(crate) has_unordered_runs: bool,
    /// When the last such run began.
    pub(crate) unordered_run_time: Time,
}

impl OwnerHistory {
    pub(crate) fn new() -> Self {
        Self { is_drained: Some(false), ..Self::default() }
    }

    /// Records a write of `changes`, each a key with its state and app, and returns the write's index.
    /// A change repeats the key's last revision if `is_repeat` or if both are deletes.
    pub(crate) fn record_write(
        &mut self,
        changes: &[(Key, Option<State>, usize)],
        padding_bytes: usize,
        is_repeat: bool,
    ) -> usize {
        let (write, boot) = (self.writes.len(), self.boot);
        let mut record = WriteRecord {
            changes: Vec::new(),
            drain: None,
            drain_time: Time::ZERO,
            min_version: self.acknowledged_version,
            outcome: WriteOutcome::Pending,
            end_time: Time::MAX,
        };
        for &(key, state, app) in changes {
            if key >= self.keys.len() {
                self.keys.resize_with(key + 1, KeyHistory::default);
            }
            let revisions = &mut self.keys[key].revisions;
            match revisions.last_mut().filter(|last| is_repeat || last.state.is_none() && state.is_none()) {
                Some(last) => {
                    (last.only_write, last.last_boot) = (None, boot);
                    last.possible_write_count += 1;
                }
                None => revisions.push(Revision {
                    state,
                    app,
                    padding_bytes,
                    is_monitored: false,
                    only_write: Some(write),
                    possible_write_count: 1,
                    first_boot: boot,
                    last_boot: boot,
                    durable_since: None,
                    boot_acknowledgment: None,
                }),
            }
            record.changes.push((key, revisions.len() - 1));
        }
        self.writes.push(record);
        self.pending_write_count += 1;
        write
    }

    pub(crate) fn record_drain(&mut self, now: Time, is_drained: bool) -> usize {
        let write = self.record_write(&[], 0, false);
        (self.writes[write].drain, self.writes[write].drain_time) = (Some(is_drained), now);
        (self.is_drained, self.attribute_change_time) = (None, now);
        write
    }

    pub(crate) fn record_outcome(&mut self, now: Time, write: usize, outcome: WriteOutcome) {
        assert_eq!(self.writes[write].outcome, WriteOutcome::Pending, "write {write} was answered twice");
        self.pending_write_count -= 1;
        if let WriteOutcome::Acknowledged(version) = outcome {
            self.acknowledged_version = self.acknowledged_version.max(version);
        }
        for &(key, revision) in &self.writes[write].changes {
            let revision = &mut self.keys[key].revisions[revision];
            match outcome {
                WriteOutcome::Acknowledged(_) => {
                    revision.durable_since.get_or_insert(now);
                    if revision.boot_acknowledgment.is_none_or(|(boot, _)| boot != self.boot) {
                        revision.boot_acknowledgment = Some((self.boot, now));
                    }
                }
                WriteOutcome::Refused(_) => revision.possible_write_count -= 1,
                _ => {}
            }
        }
        if self.writes[write].drain.is_some()
            && matches!(outcome, WriteOutcome::Acknowledged(_))
            && self.writes[write + 1..].iter().all(|later| later.drain.is_none())
        {
            (self.is_drained, self.attribute_change_time) = (self.writes[write].drain, now);
        }
        (self.writes[write].outcome, self.writes[write].end_time) = (outcome, now);
    }

    pub(crate) fn record_process_end(&mut self, now: Time, submitted_writes: &[usize]) {
        for &write in submitted_writes {
            if self.writes[write].outcome == WriteOutcome::Pending {
                self.record_outcome(now, write, WriteOutcome::Interrupted(now));
            }
        }
    }

    pub(crate) fn record_removal(&mut self) {
        self.keys.iter_mut().for_each(|key| key.removed_revision_count = key.revisions.len());
    }

    pub(crate) fn record_reboot(&mut self, now: Time) {
        self.boot += 1;
        self.attribute_change_time = now;
    }

    /// Records that the disk now holds only the writes that were complete before `kept_until`.
    pub(crate) fn record_disk_loss(&mut self, now: Time, kept_until: Time) {
        self.lost_periods.push(kept_until..now);
        self.acknowledged_version = 0;
        for write in &self.writes {
            let is_acknowledged = matches!(write.outcome, WriteOutcome::Acknowledged(_));
            if is_acknowledged && write.end_time < kept_until {
                continue;
            }
            if write.drain.is_some() {
                self.is_drained = None;
            }
            for &(key, revision) in &write.changes {
                let key = &mut self.keys[key];
                key.lost_revision_count = key.lost_revision_count.max(revision + 1);
                let revision = &mut key.revisions[revision];
                revision.durable_since.take_if(|time| *time >= kept_until);
                revision.boot_acknowledgment.take_if(|(_, time)| *time >= kept_until);
            }
        }
    }

    /// Whether the order of the clients' writes determines what nodes may show. They must converge in any case.
    pub(crate) fn is_ordered(&self) -> bool {
        !self.is_duplicated && !self.has_unordered_runs
    }

    pub(crate) fn has_lost_disk(&self) -> bool {
        !self.lost_periods.is_empty()
    }

    /// Whether a lost delete of an unknown key may put rows in doubt, which takes several disk losses.
    pub(crate) fn may_have_rows_in_doubt(&self) -> bool {
        self.lost_periods.len() > 1 && self.keys.iter().any(|key| key.find_delete(0).is_some())
    }

    /// Whether holding revision `observed` of `key`, or no row for `None`, reflects revision `expected` or a later one.
    pub(crate) fn is_revision_reflected(&self, key: Key, observed: Option<usize>, expected: usize) -> bool {
        match observed {
            Some(observed) => observed >= expected,
            None => self.keys[key].find_delete(expected).is_some() || self.keys[key].is_removed(expected),
        }
    }
}
