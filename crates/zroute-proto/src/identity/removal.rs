//! An operator's removal of a member. It deletes nothing, so a removal that was a mistake or is outdated loses nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::WRITER_ID_LIMIT;

use super::dots::{Dot, DotRange, WriterId};
use super::lineage::Lineage;
use crate::encoding::encode_into;

/// The most writers that a removal names, which keeps a link record within its limit.
pub(crate) const MAX_REMOVED_WRITERS: usize = 1024;
/// The ids from this one on are of no writer. Their entries in a removal are registers: the counter stays 0, so release
/// 0.4.0 merges them by their maximum, and hides nothing by them.
pub(crate) const FIRST_REGISTER_ID: WriterId = WriterId(WRITER_ID_LIMIT - 2);
/// The register of [`RemovalBounds::retired_end`].
const RETIREMENT_ID: WriterId = FIRST_REGISTER_ID;
/// The register of [`RemovalBounds::successor_start`].
const SUCCESSOR_ID: WriterId = WriterId(WRITER_ID_LIMIT - 1);

/// The removals of a name. Each counter merges by its maximum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// While it is odd and the member is dead, no node lists the member or counts it in a quorum.
    pub sequence: u32,
    /// The writers that the operator's agent knew.
    pub writers: BTreeMap<WriterId, WriterRemoval>,
}

/// The removal of one writer. The greater value wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterRemoval {
    /// It cycles through restored, requested and hidden.
    pub counter: u32,
    /// The end of the versions that the operator's agent had seen. A later change may have followed the removal.
    pub version_end: u64,
}

/// What a process is to the writers of a removal of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OwnerRole {
    /// Its data directory has begun after them.
    Successor,
    /// Its data directory has no readable change, so it hides no writer and restores no hidden one.
    Unknown,
    /// Its data directory may have been theirs.
    Survivor,
}

/// What follows from all writers of a [`Removal`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RemovalBounds {
    /// A full removal has dropped its earliest writers. It hides the versions below this one of all that it does not name.
    pub unnamed_end: u64,
    /// The server that has hidden the versions has written from this one on, so those writes supersede them.
    pub successor_start: Option<u64>,
    /// The writers that start below this version are [retired](super::retirement).
    pub retired_end: u64,
}

/// The remainders of a writer's counter by [`STATE_COUNT`].
const RESTORED: u32 = 0;
/// An operator has removed the writer. That hides nothing yet, since it may be running on the other side of a cut.
const REQUESTED: u32 = 1;
/// A new data directory has taken the name, so the writer's rows and settings stay hidden although the member is alive.
const HIDDEN: u32 = 2;
const STATE_COUNT: u32 = 3;

fn is_odd(counter: u32) -> bool {
    counter % 2 == 1
}

impl WriterRemoval {
    fn get_state(self) -> u32 {
        self.counter % STATE_COUNT
    }

    /// Moves to the next state `to`, if the current one is `from`.
    fn advance_state(self, from: u32, to: u32) -> Self {
        let step = if self.get_state() == from { (STATE_COUNT + to - from) % STATE_COUNT } else { 0 };
        Self { counter: self.counter.saturating_add(step), ..self }
    }

    fn revoke(self) -> Self {
        self.advance_state(self.get_state(), RESTORED)
    }
}

impl Removal {
    /// Returns whether the member is removed.
    pub(crate) fn is_active(&self) -> bool {
        is_odd(self.sequence)
    }

    /// Returns whether the member is removed by an agent that knew none of its changes, as after a reboot.
    pub(crate) fn is_blind(&self) -> bool {
        self.is_active() && self.writers.values().all(|writer| writer.get_state() != REQUESTED)
    }

    /// Returns whether all its writers start below `version`. The operator's agent then knew no writer that starts at
    /// `version`, since a removal names the last writers, and each starts above its whole base.
    pub(crate) fn is_before_version(&self, version: u64, lineage: &Lineage) -> bool {
        let is_before = |(&id, writer): (&WriterId, &WriterRemoval)| {
            lineage.find_record(id).map_or(writer.version_end <= version, |record| record.start < version)
        };
        self.writers.range(..FIRST_REGISTER_ID).all(is_before)
    }

    pub(crate) fn compute_bounds(&self) -> RemovalBounds {
        let last_hidden = (self.writers.len() >= MAX_REMOVED_WRITERS).then(|| self.find_last_hidden()).flatten();
        RemovalBounds {
            unnamed_end: last_hidden.map_or(0, |dots| dots.end),
            successor_start: self.writers.get(&SUCCESSOR_ID).map(|entry| entry.version_end),
            retired_end: self.writers.get(&RETIREMENT_ID).map_or(0, |entry| entry.version_end),
        }
    }

    fn find_last_hidden(&self) -> Option<DotRange> {
        self.iter_hidden_dots().max_by_key(|dots| dots.end)
    }

    /// `bounds` is the result of [`Self::compute_bounds`].
    #[inline]
    pub(crate) fn hides_dot(&self, dot: Dot, bounds: RemovalBounds) -> bool {
        let is_hidden = |writer: &WriterRemoval| writer.get_state() == HIDDEN && dot.version < writer.version_end;
        self.writers.get(&dot.writer).map_or(dot.version < bounds.unnamed_end, is_hidden)
    }

    /// Returns the highest version that it names.
    pub(crate) fn get_version_end(&self) -> u64 {
        self.writers.values().map(|writer| writer.version_end).max().unwrap_or(0)
    }

    pub(crate) fn iter_hidden_dots(&self) -> impl Iterator<Item = DotRange> {
        let hidden = self.writers.iter().filter(|(_, writer)| writer.get_state() == HIDDEN);
        hidden.map(|(id, writer)| id.get_dots(0..writer.version_end))
    }

    /// Iterates over the writers whose removal is requested here, and has no later state in `own`.
    pub(crate) fn iter_new_requests(&self, own: &Self) -> impl Iterator<Item = WriterId> {
        let is_new = |id, writer: &WriterRemoval| own.writers.get(id).is_none_or(|own| own.counter < writer.counter);
        let requests =
            self.writers.iter().filter(move |(id, writer)| writer.get_state() == REQUESTED && is_new(*id, writer));
        requests.map(|(id, _)| *id)
    }

    /// Returns whether a join with `other` changes nothing.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        let mut joined = self.clone();
        !joined.join(other)
    }

    /// Returns whether anything has changed. Beyond [`MAX_REMOVED_WRITERS`], the earliest writers are dropped.
    pub(crate) fn join(&mut self, other: &Self) -> bool {
        let previous = self.clone();
        self.sequence = self.sequence.max(other.sequence);
        for (&id, &writer) in &other.writers {
            let own = self.writers.entry(id).or_default();
            *own = writer.max(*own);
        }
        if self.writers.len() > MAX_REMOVED_WRITERS {
            self.drop_earliest_writers();
        }
        *self != previous
    }

    /// The last hidden writer stays, since it is the bound on the dropped ones.
    fn drop_earliest_writers(&mut self) {
        let last_hidden = self.find_last_hidden().map(|dots| dots.writer);
        let mut writers = Vec::from_iter(std::mem::take(&mut self.writers));
        writers.sort_by_key(|&(id, writer)| (id >= FIRST_REGISTER_ID || Some(id) == last_hidden, writer.version_end));
        self.writers = writers.into_iter().rev().take(MAX_REMOVED_WRITERS).collect();
    }

    /// Removes the member, and the versions of each writer below its end in `version_ends`.
    pub(crate) fn remove_member(&mut self, version_ends: impl IntoIterator<Item = (WriterId, u64)>) {
        self.sequence |= 1;
        self.remove_writers(version_ends);
    }

    /// Removes only those versions. Of a repeated writer, the last end counts.
    pub(crate) fn remove_writers(&mut self, version_ends: impl IntoIterator<Item = (WriterId, u64)>) {
        let request = |(id, version_end)| {
            let previous = self.writers.get(&id).copied().unwrap_or_default();
            (id, WriterRemoval { version_end, ..previous.advance_state(RESTORED, REQUESTED) })
        };
        let writers = version_ends.into_iter().map(request).collect();
        self.join(&Self { sequence: self.sequence, writers });
    }

    /// Joins `other` on a process of the name, which is a member again. Returns whether anything has changed.
    ///
    /// Unless the process is a successor, it has outlived the removed writers that are new here, and restores them.
    pub(crate) fn join_as_owner(&mut self, other: &Self, role: OwnerRole) -> bool {
        let writers = other.writers.iter().map(|(&id, &writer)| {
            let is_known = self.writers.get(&id).is_some_and(|own| own.counter >= writer.counter);
            let is_accepted = match role {
                OwnerRole::Successor => true,
                OwnerRole::Unknown => writer.get_state() == HIDDEN,
                OwnerRole::Survivor => is_known && writer.get_state() == HIDDEN,
            };
            (id, if is_accepted { writer.advance_state(REQUESTED, HIDDEN) } else { writer.revoke() })
        });
        self.join(&Self { sequence: other.sequence.saturating_add(other.sequence % 2), writers: writers.collect() })
    }

    /// Records that the owner knows the hidden writers in its changes from `version` on.
    pub(crate) fn set_successor_start(&mut self, version: u64) {
        self.raise_register(SUCCESSOR_ID, version);
    }

    /// Retires the writers that start below `version`.
    pub(crate) fn set_retired_end(&mut self, version: u64) {
        self.raise_register(RETIREMENT_ID, version);
    }

    fn raise_register(&mut self, id: WriterId, version_end: u64) {
        self.join(&Self { sequence: 0, writers: [(id, WriterRemoval { counter: 0, version_end })].into() });
    }

    /// Ends the removal of the writers that satisfy `is_restored`.
    pub(crate) fn restore_writers(&mut self, is_restored: impl Fn(WriterId) -> bool) {
        self.writers.iter_mut().filter(|(id, _)| is_restored(**id)).for_each(|(_, writer)| *writer = writer.revoke());
    }

    /// Returns a hash of all fields.
    pub(crate) fn compute_hash(&self) -> u64 {
        xxh3_64(&encode_into(Vec::new(), self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last dot of the writer with `rank`. The ids do not follow the ranks.
    fn get_last_dot(rank: u64) -> Dot {
        WriterId(xxh3_64(&rank.to_le_bytes()) % FIRST_REGISTER_ID.0).get_dot(10 * rank + 9)
    }

    fn remove_ranks(removal: &mut Removal, ranks: std::ops::Range<u64>, role: OwnerRole) {
        let mut requested = removal.clone();
        requested.remove_member(ranks.map(get_last_dot).map(|dot| (dot.writer, dot.version + 1)));
        assert!(requested.writers.len() <= MAX_REMOVED_WRITERS);
        removal.join_as_owner(&requested, role);
    }

    fn list_hidden_ranks(removal: &Removal) -> Vec<u64> {
        let bounds = removal.compute_bounds();
        (0..4000).filter(|rank| removal.hides_dot(get_last_dot(*rank), bounds)).collect()
    }

    /// K1053.
    #[test]
    fn name_that_is_reused_more_often_than_a_removal_has_writers_hides_all_predecessors() {
        let mut removal = Removal::default();
        remove_ranks(&mut removal, 0..1000, OwnerRole::Successor);
        for rank in 1000..1100 {
            remove_ranks(&mut removal, 0..rank + 1, OwnerRole::Successor);
            removal.set_successor_start(10 * (rank + 1));
            assert!(list_hidden_ranks(&removal).into_iter().eq(0..=rank), "after the writer of rank {rank}");
        }
        assert_eq!(removal.compute_bounds().successor_start, Some(11_000));
    }

    #[test]
    fn survivor_with_many_writers_restores_its_own_and_none_of_its_predecessor() {
        let mut removal = Removal::default();
        remove_ranks(&mut removal, 0..1500, OwnerRole::Successor);
        remove_ranks(&mut removal, 0..3000, OwnerRole::Survivor);
        assert!(list_hidden_ranks(&removal).into_iter().eq(0..1500));
        remove_ranks(&mut removal, 0..3000, OwnerRole::Successor);
        assert!(list_hidden_ranks(&removal).into_iter().eq(0..3000));
    }
}
