//! Keeps the time of each running lease's last renewal in the table, so that the next process continues the lease.
//!
//! The first of this node's saved words is the time up to which leases have ended. Each other one is a slot: a key in its
//! high half and a time in its low half. A renewal is thus one atomic store, and needs no space.
//!
//! A [first check](super::first_checks) has a slot too, with the time at which it began.

use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{OwnerIndex, Writer};

use super::monitor::{CLOCK_START, TICK_INTERVAL};
use crate::durations::TABLE_SPACE_RETRY_INTERVAL;
use crate::encoding::{HashMap, HashSet};
use crate::timers::Time;

/// Saved times wrap after 2^32 of these, and only their differences count.
const TIME_UNIT: Duration = Duration::from_millis(1);

/// Is set in the key of a first check, and in no other.
pub(super) const CHECK_KEY_BIT: u32 = 1;

#[derive(Clone, Copy, Debug)]
pub(super) struct LeaseSlot {
    index: NonZeroU32,
    key: u32,
}

/// Identifies a lease by the version of its row's last write, which a verdict keeps.
pub(super) fn compute_key(write_version: u64) -> u32 {
    (xxh3_64(&write_version.to_le_bytes()) as u32 & !CHECK_KEY_BIT).max(CHECK_KEY_BIT + 1)
}

fn is_check_key(key: u32) -> bool {
    key & CHECK_KEY_BIT != 0
}

/// Returns the units from the saved `time` until the saved time `now`, or 0 if `time` is later.
fn compute_age(now: u32, time: u32) -> u32 {
    now.wrapping_sub(time).cast_signed().max(0).cast_unsigned()
}

/// The ages that the log cannot bound: of leases that no stored write of this process has renewed, and of first checks.
///
/// The driver saves them, so that restarts which lose the table do not postpone a verdict without end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthAges {
    /// Pairs of a slot's key and its age in milliseconds.
    ages: Vec<(u32, u32)>,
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
    /// The saved time of each key that belongs in [`HealthAges`].
    exported_times: HashMap<u32, u32>,
    /// The leases among those that were renewed since the last export, each with the lease clock at its first renewal. A
    /// stored renewal has another key.
    unstored_renewals: HashMap<u32, Duration>,
}

impl LeaseTimes {
    /// `keys` are those of the running leases and passing checks. Of slots with equal keys, one continues with the lowest age.
    ///
    /// `backup` supplies the ages that `words` lack.
    pub(super) fn load(mut words: impl Iterator<Item = u64>, keys: &HashSet<u32>, backup: HealthAges) -> Self {
        let start_word = words.next();
        let mut times = Self { start_time: start_word.unwrap_or(0) as u32, ..Self::default() };
        for word in words {
            let (index, key) = (times.add_slot(), (word >> 32) as u32);
            let age = TIME_UNIT * compute_age(times.start_time, word as u32);
            match times.inherited.get_mut(&key) {
                None if keys.contains(&key) => _ = times.inherited.insert(key, (index, age)),
                duplicate => {
                    duplicate.into_iter().for_each(|(_, other_age)| *other_age = age.min(*other_age));
                    times.release_slot(Some(LeaseSlot { index, key }));
                }
            }
        }
        for (key, age) in backup.ages {
            // A check that `words` lack has ended since the backup.
            if keys.contains(&key)
                && !times.inherited.contains_key(&key)
                && !(is_check_key(key) && start_word.is_some())
            {
                let slot = times.allocate_slot(key);
                times.inherited.insert(key, (slot.index, TIME_UNIT * age));
            }
        }
        let get_time = |key| {
            let age = times.inherited.get(key).map_or(Duration::ZERO, |(_, age)| *age);
            times.to_saved_time(CLOCK_START.saturating_sub(age))
        };
        times.exported_times =
            keys.iter().filter(|key| !is_check_key(**key)).map(|key| (*key, get_time(key))).collect();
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
            if previous.key != key {
                self.end_export(previous.key);
            }
            return (LeaseSlot { key, ..previous }, None);
        }
        let (slot, age) = self.take_inherited_slot(key).unzip();
        (slot.unwrap_or_else(|| self.allocate_slot(key)), age)
    }

    /// Returns the slot and the age that an earlier process has saved under `key`.
    pub(super) fn take_inherited_slot(&mut self, key: u32) -> Option<(LeaseSlot, Duration)> {
        let (index, age) = self.inherited.remove(&key)?;
        if self.inherited.is_empty() {
            self.inherited.shrink_to_fit();
        }
        Some((LeaseSlot { index, key }, age))
    }

    pub(super) fn allocate_slot(&mut self, key: u32) -> LeaseSlot {
        LeaseSlot { index: self.free_indexes.pop().unwrap_or_else(|| self.add_slot()), key }
    }

    fn end_export(&mut self, key: u32) {
        self.unstored_renewals.remove(&key);
        if self.exported_times.remove(&key).is_some() && self.exported_times.is_empty() {
            self.exported_times.shrink_to_fit();
        }
    }

    /// Notes a client's renewal, which makes the exported age of `slot` too high unless the log stores it.
    pub(super) fn mark_export_outdated(&mut self, slot: Option<LeaseSlot>, renewed_at: Duration) {
        if let Some(slot) = slot.filter(|slot| self.exported_times.contains_key(&slot.key)) {
            self.unstored_renewals.entry(slot.key).or_insert(renewed_at);
        }
    }

    /// Returns whether the log has had a tick for such a renewal at `reading` of the lease clock, and has not stored it.
    pub(super) fn is_export_outdated(&self, reading: Duration) -> bool {
        self.unstored_renewals.values().any(|&renewed_at| renewed_at + TICK_INTERVAL <= reading)
    }

    /// Returns the ages at `reading` of the lease clock.
    pub(super) fn export_ages(&mut self, reading: Duration) -> HealthAges {
        self.unstored_renewals = HashMap::default();
        let now = self.to_saved_time(reading);
        HealthAges { ages: self.exported_times.iter().map(|(&key, &time)| (key, compute_age(now, time))).collect() }
    }

    pub(super) fn release_slot(&mut self, slot: Option<LeaseSlot>) {
        let Some(LeaseSlot { index, key }) = slot else { return };
        self.end_export(key);
        self.free_indexes.push(index);
        // Unlike that of a lease, the key of a check recurs.
        if is_check_key(key) {
            self.updates.push((index, 0));
        }
    }

    /// `renewed_at` is a reading of the lease clock.
    pub(super) fn record_renewal(&mut self, slot: Option<LeaseSlot>, renewed_at: Duration) {
        let Some(LeaseSlot { index, key }) = slot else { return };
        let time = self.to_saved_time(renewed_at);
        self.updates.push((index, u64::from(key) << 32 | u64::from(time)));
        if is_check_key(key) || self.exported_times.contains_key(&key) {
            self.exported_times.insert(key, time);
        }
    }

    fn to_saved_time(&self, reading: Duration) -> u32 {
        let count_units = |time: Duration| (time.as_millis() / TIME_UNIT.as_millis()) as u32;
        self.start_time.wrapping_add(count_units(reading)).wrapping_sub(count_units(CLOCK_START))
    }

    /// Stores the renewals, and then `expiry_time`. A slot that does not fit survives only in [`HealthAges`].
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
