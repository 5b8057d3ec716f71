//! A queue of future events that breaks ties by insertion order, so that a run is reproducible.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use crate::Time;

struct Entry<T> {
    /// The time in nanoseconds in the upper half and the insertion sequence in the lower half.
    order: u128,
    event: T,
}

impl<T> Entry<T> {
    fn get_time(&self) -> Time {
        Time::from_nanos((self.order >> 64) as u64)
    }
}

impl<T> PartialEq for Entry<T> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<T> Eq for Entry<T> {}

impl<T> PartialOrd for Entry<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> Ord for Entry<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

pub(crate) struct EventQueue<T> {
    entries: BinaryHeap<Entry<T>>,
    next_sequence: u64,
}

impl<T> EventQueue<T> {
    pub(crate) fn new() -> Self {
        Self { entries: BinaryHeap::new(), next_sequence: 0 }
    }

    pub(crate) fn push(&mut self, time: Time, event: T) {
        self.entries.push(Entry { order: time.as_nanos() << 64 | u128::from(self.next_sequence), event });
        self.next_sequence += 1;
    }

    /// Returns the time of the earliest event, or `Time::MAX` for an empty queue.
    pub(crate) fn get_next_time(&self) -> Time {
        self.entries.peek().map_or(Time::MAX, Entry::get_time)
    }

    /// Removes the earliest event if it is due at `now`, and returns it with its time.
    pub(crate) fn pop_due(&mut self, now: Time) -> Option<(Time, T)> {
        let time = self.get_next_time();
        if time > now {
            return None;
        }
        self.entries.pop().map(|entry| (time, entry.event))
    }
}
