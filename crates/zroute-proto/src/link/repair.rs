//! The receiving end of a link's live class: requests for lost datagrams, and reports of congestion.

use std::collections::VecDeque;
use std::time::Duration;

use super::congestion::CongestionDetector;
use crate::range_set::RangeSet;
use crate::timers::{NEVER, Time, millis};
use crate::wire::{Congestion, Datagram};

/// Datagrams kept for retransmission. Older ones are left to anti-entropy.
pub(super) const MAX_RETAINED_DATAGRAMS: usize = 1024;
pub(super) const MAX_NACK_ATTEMPTS: u8 = 10;
/// A congested link drops many requests and retransmissions, and leaves no bandwidth to sync. So its repair lasts at least this long,
/// for which its sender retains datagrams.
const CONGESTED_REPAIR_TIME: Duration = millis(2900);
/// Wait for a retransmission besides the RTT. It doubles with each attempt, up to the second value.
const FIRST_NACK_MARGIN: Duration = millis(10);
const MAX_NACK_MARGIN: Duration = millis(80);
/// Ranges in one NACK, which keeps it within a datagram.
const MAX_NACK_RANGES: usize = 128;

#[derive(Debug)]
struct MissingDatagram {
    sequence: u64,
    nack_at: Time,
    attempt_count: u8,
    /// Until this time it is requested whatever `attempt_count` is.
    requested_until: Time,
    /// It has arrived, with a transaction that this node could not restore.
    needs_verbatim: bool,
}

#[derive(Debug, Default)]
pub(crate) struct LiveReceiver {
    next_sequence: u64,
    /// In ascending order of sequence.
    missing: VecDeque<MissingDatagram>,
    /// Set when a datagram is given up, so that the caller starts anti-entropy.
    pub has_lost_data: bool,
    detector: CongestionDetector,
    /// What the next call of [`Self::run_timers`] reports.
    pending_report: Option<Congestion>,
}

impl LiveReceiver {
    /// Records that the datagrams below `end` were sent. Returns how many of them are newly missing.
    pub(crate) fn observe_end(&mut self, now: Time, end: u64) -> usize {
        let capacity = (MAX_RETAINED_DATAGRAMS - self.missing.len()) as u64;
        let start = self.next_sequence.max(end.saturating_sub(capacity));
        self.has_lost_data |= start > self.next_sequence;
        let requested_until = if self.is_congested() { now + CONGESTED_REPAIR_TIME } else { now };
        self.missing.extend((start..end).map(|sequence| MissingDatagram {
            sequence,
            nack_at: now,
            attempt_count: 0,
            requested_until,
            needs_verbatim: false,
        }));
        self.detector.observe_loss(end.saturating_sub(start) as usize);
        self.next_sequence = self.next_sequence.max(end);
        end.saturating_sub(start) as usize
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.detector.has_standing_queue()
    }

    pub(super) fn get_standing_queue_delay(&self) -> Duration {
        self.detector.get_queue_delay()
    }

    /// Returns for how long a measured datagram has waited in queues.
    pub(crate) fn get_queue_delay(&self, now: Time, sent_at_ms: u32) -> Duration {
        self.detector.get_datagram_delay(now, sent_at_ms)
    }

    /// Measures a `Data` datagram, new or not. Returns whether a report of congestion is due.
    pub(crate) fn measure_datagram(&mut self, now: Time, sent_at_ms: u32, byte_count: usize, input_rate: f32) -> bool {
        self.pending_report =
            self.detector.observe_datagram(now, sent_at_ms, byte_count, input_rate).or(self.pending_report);
        self.pending_report.is_some()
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

    /// Makes an accepted datagram missing again, until the sender has queued its transactions verbatim.
    pub(super) fn request_verbatim(&mut self, now: Time, sequence: u64) {
        match self.missing.binary_search_by_key(&sequence, |missing| missing.sequence) {
            Err(index) if self.missing.len() < MAX_RETAINED_DATAGRAMS => self.missing.insert(
                index,
                MissingDatagram {
                    sequence,
                    nack_at: now,
                    attempt_count: 0,
                    requested_until: now,
                    needs_verbatim: true,
                },
            ),
            _ => self.has_lost_data = true,
        }
    }

    /// Sends the report and the NACKs that are due.
    pub(crate) fn run_timers(&mut self, now: Time, rtt: Duration, mut send: impl FnMut(&[u8])) {
        let report = self.pending_report.take().map(Datagram::Congestion);
        let rtt = rtt + self.detector.get_queue_delay();
        report.into_iter().chain(self.poll_nacks(now, rtt)).for_each(|datagram| send(&datagram.encode()));
    }

    fn poll_nacks(&mut self, now: Time, rtt: Duration) -> impl Iterator<Item = Datagram<'static>> + use<> {
        let (mut lost, mut unrestored) = (RangeSet::default(), RangeSet::default());
        self.missing.retain_mut(|missing| {
            let sequences = if missing.needs_verbatim { &mut unrestored } else { &mut lost };
            if missing.nack_at > now || sequences.get_ranges().len() >= MAX_NACK_RANGES {
                return true;
            }
            if missing.attempt_count == MAX_NACK_ATTEMPTS && now >= missing.requested_until {
                self.has_lost_data = true;
                return false;
            }
            missing.attempt_count = MAX_NACK_ATTEMPTS.min(missing.attempt_count + 1);
            missing.nack_at =
                now + rtt + rtt / 8 + MAX_NACK_MARGIN.min(FIRST_NACK_MARGIN * (1 << (missing.attempt_count - 1)));
            sequences.insert(missing.sequence..missing.sequence + 1);
            true
        });
        let nack = (!lost.is_empty()).then_some(Datagram::Nack(lost));
        nack.into_iter().chain((!unrestored.is_empty()).then_some(Datagram::VerbatimNack(unrestored)))
    }

    pub(crate) fn get_deadline(&self) -> Time {
        self.missing.iter().map(|missing| missing.nack_at).min().unwrap_or(NEVER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repair_lasts_longer_on_a_congested_link() {
        for (queue_ms, expected_range_ms) in [(0, 500..1000), (100, 2900..3200)] {
            let mut receiver = LiveReceiver::default();
            for (time_ms, delay_ms) in [(700, 0), (850, queue_ms), (1000, queue_ms)] {
                receiver.measure_datagram(millis(time_ms.into()), time_ms - delay_ms, 1000, 0.0);
            }
            receiver.observe_end(millis(1000), 1);
            let repair_ms = (0..5000).find(|elapsed_ms| {
                receiver.run_timers(millis(1000 + elapsed_ms), millis(1), |_| {});
                receiver.has_lost_data
            });
            assert!(repair_ms.is_some_and(|repair_ms| expected_range_ms.contains(&repair_ms)), "{repair_ms:?}");
        }
    }
}
