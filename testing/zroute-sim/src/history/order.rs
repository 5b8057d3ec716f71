//! The causal order of one name's writes, as far as its clients and the true faults determine it.
//!
//! Without a fork, it is the order of submission. Otherwise it has a lower bound (`must_precede`) and an upper bound
//! (`may_precede`). Two writes of which neither may precede the other are certainly concurrent.

use super::{Key, OwnerHistory, Setting, WriteKind, WriteOutcome, WriteRecord};
use crate::Time;
use crate::knowledge::WriteSet;

/// The number of deletes whose keys every node remembers. Beyond it, any concurrent row may be in conflict.
const REMEMBERED_DELETE_COUNT: usize = 64;

impl OwnerHistory {
    /// Whether a process of this name may have written without knowing all earlier writes.
    pub(crate) fn is_forked(&self) -> bool {
        self.has_lost_disk || self.has_clone || !self.collision_periods.is_empty()
    }

    pub(crate) fn must_write_precede(&self, earlier: usize, later: usize) -> bool {
        // A copy of the disk can hold a failed write that its own process has abandoned.
        let is_known = || {
            self.writes[earlier].is_acknowledged() && self.writes[later].origin.certain_predecessors.contains(earlier)
        };
        earlier < later && (!self.is_forked() || is_known())
    }

    pub(crate) fn may_write_precede(&self, earlier: usize, later: usize) -> bool {
        if !self.is_forked() {
            return earlier < later;
        }
        earlier != later
            && self.writes[later].possible_predecessors.as_ref().is_none_or(|writes| writes.contains(earlier))
            && !self.writes[earlier].origin.certain_predecessors.contains(later)
    }

    fn iter_write_pairs(&self, key: Key, left: usize, right: usize) -> impl Iterator<Item = (usize, usize)> {
        let revisions = &self.keys[key].revisions;
        revisions[left]
            .writes
            .iter()
            .flat_map(move |&left| revisions[right].writes.iter().map(move |&right| (left, right)))
    }

    /// Whether every write of revision `earlier` of `key` certainly precedes every write of revision `later`.
    pub(crate) fn must_precede(&self, key: Key, earlier: usize, later: usize) -> bool {
        earlier < later
            && self.iter_write_pairs(key, earlier, later).all(|pair| self.must_write_precede(pair.0, pair.1))
    }

    /// Whether a write of revision `earlier` of `key` may precede a write of revision `later`.
    pub(crate) fn may_precede(&self, key: Key, earlier: usize, later: usize) -> bool {
        self.iter_write_pairs(key, earlier, later).any(|pair| self.may_write_precede(pair.0, pair.1))
    }

    /// Iterates over the deletes that may have superseded `revision` of `key`.
    pub(crate) fn iter_deletes(&self, key: Key, revision: usize) -> impl Iterator<Item = usize> {
        let revisions = &self.keys[key].revisions;
        (0..revisions.len())
            .filter(move |&index| revisions[index].state.is_none() && self.may_precede(key, revision, index))
    }

    /// Returns a delete that a node has certainly applied or superseded if it has deleted `revision` of `key`.
    pub(crate) fn find_first_delete(&self, key: Key, revision: usize) -> Option<usize> {
        let mut deletes = self.iter_deletes(key, revision);
        deletes.next().filter(|&first| deletes.all(|later| self.must_precede(key, first, later)))
    }

    /// Whether holding revision `observed` of `key`, or no row for `None`, is possible after merging revision `expected`.
    pub(crate) fn is_revision_reflected(&self, key: Key, observed: Option<usize>, expected: usize) -> bool {
        match observed {
            Some(observed) => !self.must_precede(key, observed, expected),
            None => {
                self.keys[key].revisions[expected].state.is_none() || self.iter_deletes(key, expected).next().is_some()
            }
        }
    }

    /// Whether `write` to `key` may be in conflict on a node that knows at most `possible_writes`.
    pub(crate) fn may_conflict(&self, key: Key, write: usize, possible_writes: &WriteSet) -> bool {
        let is_unsuperseded = |&other: &usize| {
            other != write && possible_writes.contains(other) && !self.must_write_precede(other, write)
        };
        let mut key_writes = self.keys[key].revisions.iter().flat_map(|revision| revision.writes.iter().copied());
        let is_sibling = |other: usize| is_unsuperseded(&other) && !self.must_write_precede(write, other);
        // Such a write may have deleted the row without naming it, if its history began without the row.
        let may_hide_delete = |other: usize| {
            let (record, origin) = (&self.writes[other], &self.writes[write].origin);
            let has_delete = |&(key, revision): &(Key, usize)| self.keys[key].revisions[revision].state.is_none();
            (record.origin.history_start != origin.history_start
                || record.origin.host != origin.host
                || is_sibling(other))
                && !matches!(record.outcome, WriteOutcome::Refused(_))
                && (record.kind == WriteKind::Replacement
                    || record.changes.iter().any(has_delete)
                        && self.count_concurrent_deletes(write) > REMEMBERED_DELETE_COUNT)
        };
        self.is_forked()
            && (key_writes.any(is_sibling)
                || (0..self.writes.len()).filter(is_unsuperseded).any(may_hide_delete)
                // A new data directory answers a removal that names no version like a replacement of all rows.
                || (self.has_new_directory && Some(self.writes[write].origin.history_start) <= self.removal_time)
                || self.has_collision_after(key, self.writes[write].origin.time))
    }

    fn count_concurrent_deletes(&self, write: usize) -> usize {
        let deletes = self.keys.iter().flat_map(|key| &key.revisions).filter(|revision| revision.state.is_none());
        let is_ordered = |other: usize| self.must_write_precede(other, write) || self.must_write_precede(write, other);
        deletes.flat_map(|revision| &revision.writes).filter(|&&other| !is_ordered(other)).count()
    }

    /// Whether either run of a revert may have changed `key`, and the fleet has not converged since.
    pub(crate) fn has_open_collision_on(&self, key: Key) -> bool {
        let is_monitored = || self.keys[key].revisions.iter().any(|revision| revision.is_monitored);
        self.has_open_collision() && (is_monitored() || self.has_collision_after(key, Time::MAX - Time::from_nanos(1)))
    }

    /// Whether the repair of a collision may have replaced `revision` of `key`.
    pub(crate) fn may_have_collided(&self, key: Key, revision: usize) -> bool {
        let has_collided = |write: &WriteRecord| self.has_collision_after(key, write.origin.time);
        self.iter_writes(key, revision).any(has_collided)
            && self
                .iter_writes(key, revision)
                .all(|write| write.outcome == WriteOutcome::Pending || has_collided(write))
    }

    /// Whether `key` has been written in a collision period that ends after `time`.
    fn has_collision_after(&self, key: Key, time: Time) -> bool {
        self.collision_periods.iter().filter(|period| period.end > time).any(|period| {
            let mut writes = self.keys[key].revisions.iter().flat_map(|revision| &revision.writes);
            writes.any(|&write| period.contains(&self.writes[write].origin.time))
        })
    }

    /// Iterates over the writes that may have given `setting` the `value`.
    pub(crate) fn iter_setting_writes(&self, setting: Setting, value: bool) -> impl Iterator<Item = usize> {
        self.setting_writes.iter().copied().filter(move |&write| {
            let record = &self.writes[write];
            record.kind == WriteKind::Setting(setting, value) && !matches!(record.outcome, WriteOutcome::Refused(_))
        })
    }

    /// Returns the value of `setting` on a host whose disk has `saved_writes`, if that has been certain since `start`.
    pub(crate) fn find_setting(&self, setting: Setting, saved_writes: &WriteSet, start: Time) -> Option<bool> {
        let is_final = |&value: &bool| {
            self.iter_setting_writes(setting, value).any(|write| {
                saved_writes.contains(write)
                    && self.writes[write].end_time <= start
                    && self.iter_setting_writes(setting, !value).all(|other| self.must_write_precede(other, write))
            })
        };
        if self.iter_setting_writes(setting, true).next().is_none() {
            return Some(false);
        }
        [true, false].into_iter().find(is_final).filter(|_| !self.has_open_collision())
    }
}
