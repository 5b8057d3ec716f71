//! The live items of the last second, for a neighbor that subscribes because its parent has stalled.
//!
//! They are copied into one ring. A reference would keep each datagram's buffer until it has left the cache, and both
//! freeing and reusing it would then miss.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::state::Priority;
use crate::timers::{Time, millis};

pub(super) const REPLAY_WINDOW: Duration = millis(1000);
/// It covers 800 ms at 20,000 changes/s.
const MAX_REPLAY_ITEMS: usize = 16_384;

#[derive(Debug)]
struct Entry {
    received_at: Time,
    priority: Priority,
    length: u32,
    /// The item was on its way from this region to the others.
    is_outbound: bool,
}

#[derive(Debug, Default)]
pub(super) struct RecentItems {
    entries: VecDeque<Entry>,
    /// The items of `entries`, in order.
    bytes: VecDeque<u8>,
}

impl RecentItems {
    pub(super) fn count_items(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn push_item(&mut self, now: Time, item: &[u8], priority: Priority, is_outbound: bool) {
        while let is_full = self.entries.len() >= MAX_REPLAY_ITEMS
            && let Some(entry) = self.entries.pop_front_if(|entry| is_full || entry.received_at + REPLAY_WINDOW < now)
        {
            self.bytes.drain(..entry.length as usize);
        }
        self.entries.push_back(Entry { received_at: now, priority, length: item.len() as u32, is_outbound });
        self.bytes.extend(item);
        if self.bytes.capacity() > 8 * self.bytes.len() {
            self.bytes.shrink_to(2 * self.bytes.len());
        }
    }

    /// Yields copies of the items from `start` on, or only of the outbound ones.
    pub(super) fn copy_items(&self, start: Time, is_outbound_only: bool) -> impl Iterator<Item = (Bytes, Priority)> {
        let mut end = 0;
        self.entries.iter().filter_map(move |entry| {
            let range = end..end + entry.length as usize;
            end = range.end;
            let is_selected = entry.received_at >= start && (entry.is_outbound || !is_outbound_only);
            is_selected.then(|| (self.bytes.range(range).copied().collect(), entry.priority))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_expire_by_age_and_count_and_are_copied_whole() {
        let mut recent = RecentItems::default();
        let create_item = |number: u64| Bytes::from(number.to_string());
        let copy_items = |recent: &RecentItems, start_ms, is_outbound_only| {
            Vec::from_iter(recent.copy_items(millis(start_ms), is_outbound_only).map(|(item, _)| item))
        };
        for number in 0..3000 {
            recent.push_item(millis(number), &create_item(number), Priority::Notice, number % 2 == 0);
        }
        assert_eq!(copy_items(&recent, 0, false), Vec::from_iter((1999..3000).map(create_item)));
        assert_eq!(copy_items(&recent, 2995, true), [2996, 2998].map(create_item));
        (0..20_000).for_each(|number| recent.push_item(millis(3000), &create_item(number), Priority::Notice, false));
        let expected = (20_000 - MAX_REPLAY_ITEMS as u64..20_000).map(create_item);
        assert_eq!(copy_items(&recent, 0, false), Vec::from_iter(expected));
    }
}
