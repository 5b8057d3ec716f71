//! An operator's removal of a member. It deletes nothing, so a removal that was a mistake or is outdated loses nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::dots::WriterId;
use crate::encoding::encode_into;

/// The most writers that a removal names, which keeps a link record within its limit.
pub(crate) const MAX_REMOVED_WRITERS: usize = 1024;

/// The removals of a name. Each counter merges by its maximum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// While it is odd and the member is dead, no node lists the member or counts it in a quorum.
    pub sequence: u32,
    /// Each counter cycles through [`RESTORED`], [`REQUESTED`] and [`HIDDEN`].
    pub writers: BTreeMap<WriterId, u32>,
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

fn is_hidden(counter: u32) -> bool {
    counter % STATE_COUNT == HIDDEN
}

/// Returns `counter`, or the next higher one with the remainder `to` if its own is `from`.
fn advance_state(counter: u32, from: u32, to: u32) -> u32 {
    counter.saturating_add(if counter % STATE_COUNT == from { (STATE_COUNT + to - from) % STATE_COUNT } else { 0 })
}

fn revoke(counter: u32) -> u32 {
    advance_state(counter, counter % STATE_COUNT, RESTORED)
}

impl Removal {
    /// Returns whether the member is removed.
    pub(crate) fn is_active(&self) -> bool {
        is_odd(self.sequence)
    }

    #[inline]
    pub(crate) fn hides_writer(&self, id: WriterId) -> bool {
        self.writers.get(&id).is_some_and(|counter| is_hidden(*counter))
    }

    pub(crate) fn iter_hidden_writers(&self) -> impl Iterator<Item = WriterId> {
        self.writers.iter().filter(|(_, counter)| is_hidden(**counter)).map(|(id, _)| *id)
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
        for (&id, &counter) in &other.writers {
            let own = self.writers.entry(id).or_default();
            *own = counter.max(*own);
        }
        while self.writers.len() > MAX_REMOVED_WRITERS {
            self.writers.pop_last();
        }
        *self != previous
    }

    /// Removes the member and `writers`.
    pub(crate) fn remove_member(&mut self, writers: impl IntoIterator<Item = WriterId>) {
        let request = |id| (id, advance_state(self.writers.get(&id).copied().unwrap_or(0), RESTORED, REQUESTED));
        let writers = writers.into_iter().map(request).collect();
        self.join(&Self { sequence: self.sequence | 1, writers });
    }

    /// Joins `other` on a process of the name, which is a member again. Returns whether anything has changed.
    ///
    /// Unless the process `is_replacement`, it has outlived the removed writers that are new here, and restores them.
    pub(crate) fn join_as_owner(&mut self, other: &Self, is_replacement: bool) -> bool {
        let writers = other.writers.iter().map(|(&id, &counter)| {
            let is_known = self.writers.get(&id).is_some_and(|own| *own >= counter);
            let is_accepted = is_replacement || (is_known && is_hidden(counter));
            (id, if is_accepted { advance_state(counter, REQUESTED, HIDDEN) } else { revoke(counter) })
        });
        self.join(&Self { sequence: other.sequence.saturating_add(other.sequence % 2), writers: writers.collect() })
    }

    /// Ends the removal of the writers that satisfy `is_restored`.
    pub(crate) fn restore_writers(&mut self, is_restored: impl Fn(WriterId) -> bool) {
        self.writers
            .iter_mut()
            .filter(|(id, _)| is_restored(**id))
            .for_each(|(_, counter)| *counter = revoke(*counter));
    }

    /// Returns a hash of all fields.
    pub(crate) fn compute_hash(&self) -> u64 {
        xxh3_64(&encode_into(Vec::new(), self))
    }
}
