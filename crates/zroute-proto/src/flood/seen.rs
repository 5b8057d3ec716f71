//! The checksums of recent items, in two generations.
//!
//! A transaction or link record that returns after both have expired is recognized by its version. Both generations
//! share one table with linear probing, so that an item's lookup and insertion touch one cache line. Two hash sets took three.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;

use crate::encoding::get_checksum;
use crate::timers::{Time, millis};

const GENERATION_TIME: Duration = millis(2500);
const GENERATION_SIZE: usize = 200_000;
const MIN_SLOT_COUNT: usize = 16;

/// A slot holds a checksum whose two low bits are replaced by one of these.
const EMPTY: u64 = 0;
const PREVIOUS: u64 = 1;
const CURRENT: u64 = 2;
const TAG_MASK: u64 = 3;

#[derive(Debug)]
pub(super) struct SeenItems {
    /// At most three quarters are in use.
    slots: Box<[u64]>,
    current_count: usize,
    used_count: usize,
    rotated_at: Time,
}

impl Default for SeenItems {
    fn default() -> Self {
        Self { slots: [EMPTY; MIN_SLOT_COUNT].into(), current_count: 0, used_count: 0, rotated_at: Time::ZERO }
    }
}

impl SeenItems {
    fn get_home_slot(&self, checksum: u64) -> usize {
        ((u128::from(FixedState::default().hash_one(checksum & !TAG_MASK)) * self.slots.len() as u128) >> 64) as usize
    }

    /// Starts loading what a lookup of `checksum` reads.
    pub(super) fn prefetch(&self, checksum: u64) {
        zroute_sys::prefetch_address(&raw const self.slots[self.get_home_slot(checksum)]);
    }

    /// Returns the index of the slot that holds `checksum`, or else of the empty one that would.
    fn find_slot(&self, checksum: u64) -> usize {
        let key = checksum & !TAG_MASK;
        let mut index = self.get_home_slot(checksum);
        while self.slots[index] != EMPTY && self.slots[index] & !TAG_MASK != key {
            index = if index + 1 == self.slots.len() { 0 } else { index + 1 };
        }
        index
    }

    pub(super) fn contains(&self, checksum: u64) -> bool {
        self.slots[self.find_slot(checksum)] != EMPTY
    }

    pub(super) fn insert(&mut self, now: Time, item: &[u8]) {
        if now >= self.rotated_at + GENERATION_TIME || self.current_count >= GENERATION_SIZE {
            // The next generation will probably be as large as this one, and the table then half full.
            self.rebuild_table(4 * self.current_count, |tag| (tag == CURRENT).then_some(PREVIOUS));
            self.rotated_at = now;
        } else if 4 * self.used_count >= 3 * self.slots.len() {
            self.rebuild_table(2 * self.slots.len(), |tag| (tag != EMPTY).then_some(tag));
        }
        self.store_checksum(get_checksum(item), CURRENT);
    }

    fn store_checksum(&mut self, checksum: u64, tag: u64) {
        let index = self.find_slot(checksum);
        let replaced = std::mem::replace(&mut self.slots[index], checksum & !TAG_MASK | tag);
        self.used_count += usize::from(replaced == EMPTY);
        self.current_count += usize::from(tag == CURRENT && replaced & TAG_MASK != CURRENT);
    }

    /// Moves the checksums to a table of `slot_count` slots. `convert_tag` returns `None` for those to drop.
    fn rebuild_table(&mut self, slot_count: usize, convert_tag: impl Fn(u64) -> Option<u64>) {
        let slots = std::mem::replace(&mut self.slots, vec![EMPTY; slot_count.max(MIN_SLOT_COUNT)].into());
        (self.current_count, self.used_count) = (0, 0);
        for slot in slots {
            if let Some(tag) = convert_tag(slot & TAG_MASK) {
                self.store_checksum(slot, tag);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn table_matches_two_sets(insertions in prop::collection::vec((0..300u64, 0..60u64), 0..500)) {
            let (mut seen, mut now, mut rotated_at) = (SeenItems::default(), Time::ZERO, Time::ZERO);
            let (mut current, mut previous) = (BTreeSet::new(), BTreeSet::new());
            for (number, delay_ms) in insertions {
                now += millis(delay_ms);
                if now >= rotated_at + GENERATION_TIME {
                    (previous, rotated_at) = (std::mem::take(&mut current), now);
                }
                current.insert(number);
                seen.insert(now, &(number << 2).to_le_bytes());
                prop_assert_eq!(seen.current_count, current.len());
            }
            prop_assert!((0..300).filter(|number| seen.contains(number << 2)).eq(current.union(&previous).copied()));
        }
    }
}
