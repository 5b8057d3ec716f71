//! Batching of flooded items into numbered datagrams, and repair of lost ones on the same link.

use std::collections::VecDeque;
use std::time::Duration;

use super::fragments::split_item;
use crate::data::version_set::VersionSet;
use crate::encoding::{encode_into, to_bytes};
use crate::limits::MAX_WHOLE_ITEM_BYTES;
use crate::timers::{NEVER, Time, millis};
use crate::wire::Datagram;

/// Datagrams kept for retransmission. Older ones are left to anti-entropy.
const MAX_RETAINED_DATAGRAMS: usize = 1024;
const MAX_NACK_ATTEMPTS: u8 = 6;
/// Wait for a retransmission besides the RTT. It doubles with each attempt, so that the last ones outlast a full queue.
const FIRST_NACK_MARGIN: Duration = millis(10);
/// Ranges in one NACK, which keeps it within a datagram.
const MAX_NACK_RANGES: usize = 128;
const LENGTH_PREFIX_BYTES: usize = 2;
/// Delay of a redundant copy, so that one burst of loss is less likely to take both.
const REDUNDANCY_DELAY: Duration = millis(6);

#[derive(Debug)]
pub(crate) struct LiveSender {
    /// Items of the datagram that is being filled.
    batch: Vec<u8>,
    /// The latest datagrams, ending just before `next_sequence`, with the times at which they were built.
    retained: VecDeque<(Time, Vec<u8>)>,
    next_sequence: u64,
    /// Datagrams below this sequence have been transmitted.
    transmitted_end: u64,
    /// Datagrams from this sequence to `transmitted_end` await their redundant copy.
    copied_end: u64,
    copy_at: Time,
    tail_at: Time,
    requested: VersionSet,
    /// Datagrams that may still be retransmitted. It grows with new data, so that NACKs cannot amplify traffic much.
    retransmit_credit: usize,
}

impl LiveSender {
    pub(crate) fn new() -> Self {
        Self {
            batch: Vec::new(),
            retained: VecDeque::new(),
            next_sequence: 0,
            transmitted_end: 0,
            copied_end: 0,
            copy_at: NEVER,
            tail_at: NEVER,
            requested: VersionSet::default(),
            retransmit_credit: 0,
        }
    }

    pub(crate) fn get_transmitted_end(&self) -> u64 {
        self.transmitted_end
    }

    /// Returns the number of full datagrams that wait for [`Self::flush`].
    pub(crate) fn count_waiting_datagrams(&self) -> u64 {
        self.next_sequence - self.transmitted_end
    }

    pub(crate) fn push_item(&mut self, now: Time, item: &[u8]) {
        if item.len() > MAX_WHOLE_ITEM_BYTES {
            return split_item(item).for_each(|fragment| self.push_item(now, &fragment));
        }
        if self.batch.len() + item.len() > MAX_WHOLE_ITEM_BYTES {
            self.finish_datagram(now);
        }
        self.batch.reserve(item.len() + LENGTH_PREFIX_BYTES);
        self.batch = encode_into(std::mem::take(&mut self.batch), &to_bytes(item));
    }

    fn finish_datagram(&mut self, now: Time) {
        if self.batch.is_empty() {
            return;
        }
        if self.retained.len() == MAX_RETAINED_DATAGRAMS {
            self.retained.pop_front();
        }
        self.retained.push_back((now, Datagram::Data { sequence: self.next_sequence, items: &self.batch }.encode()));
        self.next_sequence += 1;
        self.retransmit_credit = (self.retransmit_credit + usize::from(MAX_NACK_ATTEMPTS)).min(MAX_RETAINED_DATAGRAMS);
        self.batch.clear();
    }

    fn iter_retained(&self, sequences: std::ops::Range<u64>) -> impl Iterator<Item = &[u8]> {
        let first_sequence = self.next_sequence - self.retained.len() as u64;
        let to_index = |sequence: u64| (sequence.clamp(first_sequence, self.next_sequence) - first_sequence) as usize;
        self.retained.range(to_index(sequences.start)..to_index(sequences.end)).map(|(_, datagram)| datagram.as_slice())
    }

    /// Transmits the queued items. A tail follows after `tail_delay` unless more data does.
    pub(crate) fn flush(&mut self, now: Time, tail_delay: Duration, is_redundant: bool, send: impl FnMut(&[u8])) {
        self.finish_datagram(now);
        if self.transmitted_end == self.next_sequence {
            return;
        }
        let start = if is_redundant { self.copied_end } else { self.transmitted_end };
        self.iter_retained(start..self.next_sequence).for_each(send);
        self.copied_end = if is_redundant { self.transmitted_end } else { self.next_sequence };
        self.transmitted_end = self.next_sequence;
        self.copy_at = if is_redundant { now + REDUNDANCY_DELAY } else { NEVER };
        self.tail_at = now + tail_delay;
    }

    pub(crate) fn handle_nack(&mut self, sequences: &VersionSet) {
        self.requested = sequences.difference(&VersionSet::from(self.transmitted_end..u64::MAX));
    }

    /// Sends the retransmissions, copies and tail that are due. Returns the number of retransmissions.
    pub(crate) fn run_timers(&mut self, now: Time, rtt: Duration, mut send: impl FnMut(&[u8])) -> usize {
        let requested = std::mem::take(&mut self.requested);
        let datagrams = requested.get_ranges().iter().flat_map(|range| self.iter_retained(range.clone()));
        let retransmit_count = datagrams.take(self.retransmit_credit).map(&mut send).count();
        self.retransmit_credit -= retransmit_count;
        if self.copy_at <= now {
            self.iter_retained(self.copied_end..self.transmitted_end).for_each(&mut send);
            (self.copied_end, self.copy_at) = (self.transmitted_end, NEVER);
        }
        if self.tail_at <= now {
            send(&Datagram::Tail { next_sequence: self.transmitted_end }.encode());
            self.tail_at = NEVER;
        }
        // A lost tail is noticed with the next hello.
        let retention = millis(900) + rtt * u32::from(MAX_NACK_ATTEMPTS);
        while self.retained.len() as u64 > self.count_waiting_datagrams()
            && self.retained.front().is_some_and(|(built_at, _)| *built_at + retention < now)
        {
            self.retained.pop_front();
        }
        retransmit_count
    }

    pub(crate) fn get_deadline(&self) -> Time {
        self.tail_at.min(self.copy_at)
    }
}

#[derive(Debug)]
struct MissingDatagram {
    sequence: u64,
    nack_at: Time,
    attempt_count: u8,
}

#[derive(Debug, Default)]
pub(crate) struct LiveReceiver {
    next_sequence: u64,
    /// In ascending order of sequence.
    missing: VecDeque<MissingDatagram>,
    /// Set when a datagram is given up, so that the caller starts anti-entropy.
    pub has_lost_data: bool,
}

impl LiveReceiver {
    /// Records that the datagrams below `end` were sent. Returns how many of them are newly missing.
    pub(crate) fn observe_end(&mut self, now: Time, end: u64) -> usize {
        let capacity = (MAX_RETAINED_DATAGRAMS - self.missing.len()) as u64;
        let start = self.next_sequence.max(end.saturating_sub(capacity));
        self.has_lost_data |= start > self.next_sequence;
        self.missing.extend((start..end).map(|sequence| MissingDatagram { sequence, nack_at: now, attempt_count: 0 }));
        self.next_sequence = self.next_sequence.max(end);
        end.saturating_sub(start) as usize
    }

    /// Records a datagram's arrival, after [`Self::observe_end`] with its sequence. Returns whether it is new.
    pub(crate) fn accept(&mut self, sequence: u64) -> bool {
        if sequence == self.next_sequence {
            self.next_sequence = sequence.saturating_add(1);
            return true;
        }
        let position = self.missing.binary_search_by_key(&sequence, |missing| missing.sequence);
        position.is_ok_and(|index| self.missing.remove(index).is_some())
    }

    /// Returns a NACK for the missing datagrams that are due.
    pub(crate) fn poll_nack(&mut self, now: Time, rtt: Duration) -> Option<Datagram<'static>> {
        let mut sequences = VersionSet::default();
        self.missing.retain_mut(|missing| {
            if missing.nack_at > now || sequences.get_ranges().len() >= MAX_NACK_RANGES {
                return true;
            }
            if missing.attempt_count == MAX_NACK_ATTEMPTS {
                self.has_lost_data = true;
                return false;
            }
            missing.attempt_count += 1;
            missing.nack_at = now + rtt + rtt / 8 + FIRST_NACK_MARGIN * (1 << (missing.attempt_count - 1));
            sequences.insert(missing.sequence..missing.sequence + 1);
            true
        });
        (!sequences.is_empty()).then_some(Datagram::Nack(sequences))
    }

    pub(crate) fn get_deadline(&self) -> Time {
        self.missing.iter().map(|missing| missing.nack_at).min().unwrap_or(NEVER)
    }
}
