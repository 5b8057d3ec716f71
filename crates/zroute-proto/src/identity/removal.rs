//! An operator's removal of a member. It deletes nothing, so a removal that was a mistake or is outdated loses nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::dots::{Dot, DotRange, WriterId};
use super::lineage::Lineage;
use crate::encoding::encode_into;

/// The most writers that a removal names, which keeps a link record within its limit.
pub(crate) const MAX_REMOVED_WRITERS: usize = 1024;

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
        self.writers.iter().all(is_before)
    }

    #[inline]
    pub(crate) fn hides_dot(&self, dot: Dot) -> bool {
        self.writers
            .get(&dot.writer)
            .is_some_and(|writer| writer.get_state() == HIDDEN && dot.version < writer.version_end)
    }

    pub(crate) fn iter_hidden_dots(&self) -> impl Iterator<Item = DotRange> {
        let hidden = self.writers.iter().filter(|(_, writer)| writer.get_state() == HIDDEN);
        hidden.map(|(id, writer)| id.get_dots(0..writer.version_end))
    }

    /// Returns whether a join with `other` changes nothing.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        let mut joined = self.clone();
        !joined.join(other)
    }

    /// Returns whether anything has changed. Beyond [`MAX_REMOVED_WRITERS`], the lowest ids stay.
    pub(crate) fn join(&mut self, other: &Self) -> bool {
        let previous = self.clone();
        self.sequence = self.sequence.max(other.sequence);
        for (&id, &writer) in &other.writers {
            let own = self.writers.entry(id).or_default();
            *own = writer.max(*own);
        }
        while self.writers.len() > MAX_REMOVED_WRITERS {
            self.writers.pop_last();
        }
        *self != previous
    }

    /// Removes the member, and the versions of each writer below its end in `version_ends`.
    pub(crate) fn remove_member(&mut self, version_ends: impl IntoIterator<Item = (WriterId, u64)>) {
        let request = |(id, version_end)| {
            let previous = self.writers.get(&id).copied().unwrap_or_default();
            (id, WriterRemoval { version_end, ..previous.advance_state(RESTORED, REQUESTED) })
        };
        let writers = version_ends.into_iter().map(request).collect();
        self.join(&Self { sequence: self.sequence | 1, writers });
    }

    /// Joins `other` on a process of the name, which is a member again. Returns whether anything has changed.
    ///
    /// Unless the process `is_replacement`, it has outlived the removed writers that are new here, and restores them.
    pub(crate) fn join_as_owner(&mut self, other: &Self, is_replacement: bool) -> bool {
        let writers = other.writers.iter().map(|(&id, &writer)| {
            let is_known = self.writers.get(&id).is_some_and(|own| own.counter >= writer.counter);
            let is_accepted = is_replacement || (is_known && writer.get_state() == HIDDEN);
            (id, if is_accepted { writer.advance_state(REQUESTED, HIDDEN) } else { writer.revoke() })
        });
        self.join(&Self { sequence: other.sequence.saturating_add(other.sequence % 2), writers: writers.collect() })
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
