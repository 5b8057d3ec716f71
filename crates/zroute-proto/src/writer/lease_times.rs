//! Keeps the time of each running lease's last renewal in the table, so that the next process continues the lease.
//!
//! The first of this node's saved words is the time up to which leases have ended. Each other one is a slot: a key in its
//! high half and a time in its low half. A renewal is thus one atomic store, and needs no space.

use std::num::NonZeroU32;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{OwnerIndex, Writer};

use super::monitor::CLOCK_START;
use crate::durations::TABLE_SPACE_RETRY_INTERVAL;
use crate::encoding::{HashMap, HashSet};
use crate::timers::Time;

/// Saved times wrap after 2^32 of these, and only their differences count.
const TIME_UNIT: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub(super) struct LeaseSlot {
    index: NonZeroU32,
    key: u32,
}

/// Identifies a lease by the version of its row's last write, which a verdict keeps.
fn compute_key(write_version: u64) -> u32 {
    (xxh3_64(&write_version.to_le_bytes()) as u32).max(1)
}

#[derive(Debug, Default)]
pub(super) struct LeaseTimes {
    /// The saved time that corresponds to [`CLOCK_START`].
    start_time: u32,
    slot_count: u32,
    free_indexes: Vec<NonZeroU32>,
    /// The index and the age of each lease of an earlier process, by key, until its row takes it.
    inherited: HashMap<u32, (NonZeroU32, Duration)>,
    /// The words that [`Self::save`] has yet to store.
    updates: Vec<(NonZeroU32, u64)>,
    next_growth_time: Time,
}

impl LeaseTimes {
    /// `write_versions` are those of the rows with a running lease. Of leases with equal keys, one continues with the lowest age.
    pub(super) fn load(mut words: impl Iterator<Item = u64>, write_versions: impl Iterator<Item = u64>) -> Self {
        let keys = HashSet::from_iter(write_versions.map(compute_key));
        let mut times = Self { start_time: words.next().unwrap_or(0) as u32, ..Self::default() };
        for word in words {
            let (index, key) = (times.add_slot(), (word >> 32) as u32);
            let age = TIME_UNIT * times.start_time.wrapping_sub(word as u32).cast_signed().max(0).cast_unsigned();
            match times.inherited.get_mut(&key) {
                None if keys.contains(&key) => _ = times.inherited.insert(key, (index, age)),
                duplicate => {
                    duplicate.into_iter().for_each(|(_, other_age)| *other_age = age.min(*other_age));
                    times.free_indexes.push(index);
                }
            }
        }
        times
    }

    fn add_slot(&mut self) -> NonZeroU32 {
        self.slot_count += 1;
        NonZeroU32::MIN.saturating_add(self.slot_count - 1)
    }

    /// Returns the slot for a row that had `previous`, and the age of its lease if that is from an earlier process.
    pub(super) fn assign_slot(
        &mut self,
        previous: Option<LeaseSlot>,
        write_version: u64,
    ) -> (LeaseSlot, Option<Duration>) {
        let key = compute_key(write_version);
        if let Some(previous) = previous {
            return (LeaseSlot { key, ..previous }, None);
        }
        let (index, age) = self.inherited.remove(&key).unzip();
        if self.inherited.is_empty() {
            self.inherited.shrink_to_fit();
        }
        let index = index.or_else(|| self.free_indexes.pop()).unwrap_or_else(|| self.add_slot());
        (LeaseSlot { index, key }, age)
    }

    pub(super) fn release_slot(&mut self, slot: Option<LeaseSlot>) {
        self.free_indexes.extend(slot.map(|slot| slot.index));
    }

    /// `renewed_at` is a reading of the lease clock.
    pub(super) fn record_renewal(&mut self, slot: Option<LeaseSlot>, renewed_at: Duration) {
        let time = u64::from(self.to_saved_time(renewed_at));
        self.updates.extend(slot.map(|slot| (slot.index, u64::from(slot.key) << 32 | time)));
    }

    fn to_saved_time(&self, reading: Duration) -> u32 {
        let count_units = |time: Duration| (time.as_millis() / TIME_UNIT.as_millis()) as u32;
        self.start_time.wrapping_add(count_units(reading)).wrapping_sub(count_units(CLOCK_START))
    }

    /// Stores the renewals, and then `expiry_time`. A lease whose slot does not fit starts again at the next restart.
    pub(super) fn save(&mut self, now: Time, table: &mut Writer, owner: OwnerIndex, expiry_time: Duration) {
        if !self.updates.is_empty()
            && self.next_growth_time <= now
            && table.grow_owner_words(owner, (self.slot_count as usize + 1).next_power_of_two()).is_err()
        {
            self.next_growth_time = now + TABLE_SPACE_RETRY_INTERVAL;
        }
        self.updates.drain(..).for_each(|(index, word)| table.set_owner_word(owner, index.get() as usize, word));
        table.set_owner_word(owner, 0, self.to_saved_time(expiry_time).into());
    }
}
