//! Batching of flooded items into numbered datagrams within the link's rate, and their retransmission.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::batches::{BatchedTransaction, MAX_BATCH_BYTES, SealedBatch};
use super::congestion::{MEASUREMENT_INTERVAL, Pacer, RECOVERY_TIME, get_timestamp};
use super::payload::{Encoding, Payload, PayloadBuilder, Payloads, count_payload_bytes};
use super::repair::{MAX_NACK_ATTEMPTS, MAX_RETAINED_DATAGRAMS};
use super::send_queue::{QueuedItem, SendQueue};
use crate::data::compact::Omissions;
use crate::data::label::NodeId;
use crate::durations::FLOOD_GRACE;
use crate::range_set::RangeSet;
use crate::state::Priority;
use crate::timers::{NEVER, Time, millis};
use crate::wire::{Congestion, Datagram, split_items};

/// Delay of a redundant copy, so that one burst of loss is less likely to take both.
const REDUNDANCY_DELAY: Duration = millis(6);
/// Interval at which a link with a backlog sends.
const PACING_INTERVAL: Duration = millis(10);
/// The backlog is bounded to what the link sends in these times. The first is below the grace period of a fetch.
const MAX_ORDINARY_WAIT: Duration = millis(200);
/// A shed stop is left to sync, whose priority is below all live items. So none is shed that is sent before the rate has recovered.
const MAX_STOP_WAIT: Duration = RECOVERY_TIME;
/// One report can be far below a link's capacity. Even from the least rate, it sends this much in 5 s.
const MIN_STOP_BACKLOG_BYTES: usize = 1 << 20;
/// Shed owners are announced at this interval, so that each fetch covers many of their changes.
const SHED_ANNOUNCEMENT_INTERVAL: Duration = FLOOD_GRACE;

const _: () = assert!(2 * MAX_ORDINARY_WAIT.as_millis() < FLOOD_GRACE.as_millis());

/// Every byte is charged to both pacers, so the higher priorities displace ordinary transactions.
#[derive(Debug)]
struct Pacers {
    /// It follows only the reports of severe congestion.
    stops: Pacer,
    ordinary: Pacer,
}

impl Pacers {
    fn refill(&mut self, now: Time) {
        self.stops.refill(now);
        self.ordinary.refill(now);
    }

    fn charge(&mut self, byte_count: usize) {
        self.stops.charge(byte_count);
        self.ordinary.charge(byte_count);
    }

    fn refund(&mut self, byte_count: usize) {
        self.stops.refund(byte_count);
        self.ordinary.refund(byte_count);
    }
}

#[derive(Debug)]
pub(crate) struct LiveSender {
    queue: SendQueue,
    /// The payloads of shared batches that the next flush sends. The pacers are charged for them.
    admitted: Payloads,
    needs_whole_rows: bool,
    /// That of the last batch.
    encoding: Encoding,
    pacers: Pacers,
    /// The latest datagrams, ending just before `next_sequence`, with the times of their transmission.
    retained: VecDeque<(Time, Payload)>,
    next_sequence: u64,
    /// Datagrams from this sequence on await their redundant copy.
    copied_end: u64,
    copy_at: Time,
    tail_at: Time,
    tail_delay: Duration,
    /// When the backlog is next sent and next bounded. Both are `NEVER` without a backlog.
    resume_at: Time,
    shed_at: Time,
    shed_owners: BTreeSet<NodeId>,
    announce_at: Time,
    requested: RangeSet<u64>,
    /// Datagrams that may still be retransmitted. It grows with new data, so that NACKs cannot amplify traffic much.
    retransmit_credit: usize,
}

impl LiveSender {
    pub(crate) fn new() -> Self {
        Self {
            queue: SendQueue::default(),
            admitted: Payloads::new(),
            needs_whole_rows: true,
            encoding: Encoding::default(),
            pacers: Pacers { stops: Pacer::new(), ordinary: Pacer::new() },
            retained: VecDeque::new(),
            next_sequence: 0,
            copied_end: 0,
            copy_at: NEVER,
            tail_at: NEVER,
            tail_delay: Duration::ZERO,
            resume_at: NEVER,
            shed_at: NEVER,
            shed_owners: BTreeSet::new(),
            announce_at: NEVER,
            requested: RangeSet::default(),
            retransmit_credit: 0,
        }
    }

    pub(crate) fn get_transmitted_end(&self) -> u64 {
        self.next_sequence
    }

    /// Returns whether a full batch waits only for [`Self::flush`].
    pub(super) fn is_queue_full(&self) -> bool {
        !self.has_backlog() && self.queue.count_bytes() >= MAX_BATCH_BYTES
    }

    pub(super) fn get_last_send_time(&self) -> Option<Time> {
        self.retained.back().map(|(sent_at, _)| *sent_at)
    }

    pub(super) fn has_queued_items(&self) -> bool {
        self.queue.count_bytes() > 0
    }

    fn has_backlog(&self) -> bool {
        self.resume_at != NEVER
    }

    pub(crate) fn push_item(&mut self, item: &Bytes, priority: Priority) {
        self.queue.push(item.clone(), priority);
    }

    pub(super) fn push_transaction(&mut self, BatchedTransaction { item, is_stop, omissions }: BatchedTransaction<'_>) {
        self.queue.push_copy(item, is_stop, Some(omissions));
    }

    pub(super) fn set_whole_rows(&mut self, needs_whole_rows: bool) {
        self.needs_whole_rows = needs_whole_rows;
    }

    /// Moves the transactions of the compact datagrams among `sequences` to the queue.
    pub(super) fn queue_verbatim_transactions(&mut self, sequences: &RangeSet<u64>) {
        for range in sequences.get_ranges() {
            for (_, index) in self.iter_retained(range.clone()) {
                let (_, payload) = &mut self.retained[index];
                if !payload.verbatim_items.is_empty() {
                    payload.items.clear();
                    for item in split_items(&std::mem::take(&mut payload.verbatim_items)).flatten() {
                        self.queue.push_copy(item, payload.is_urgent, None);
                    }
                }
            }
        }
    }

    /// Adds a batch to the next flush. If the rate does not allow all of it at once, its transactions join the queue.
    pub(super) fn push_batch(&mut self, now: Time, batch: &SealedBatch) {
        self.encoding = batch.get_encoding();
        self.pacers.refill(now);
        let (is_queue_ahead, pacer) = match batch.has_ordinary_transaction() {
            true => (self.queue.has_transaction(), &self.pacers.ordinary),
            false => (self.queue.has_stop(), &self.pacers.stops),
        };
        let needs_whole_rows = self.needs_whole_rows;
        let count_bytes = || count_payload_bytes(batch.get_payloads(needs_whole_rows));
        if is_queue_ahead || !pacer.has_credit_for(count_bytes()) || !self.pacers.stops.has_credit() {
            return batch.iter_transactions().for_each(|BatchedTransaction { item, is_stop, omissions }| {
                self.queue.push_copy(item, is_stop, Some(omissions))
            });
        }
        self.pacers.charge(count_bytes());
        self.admitted.extend(batch.get_payloads(needs_whole_rows).iter().cloned());
    }

    /// Transmits the queued items that the rate allows. A tail follows after `tail_delay` unless more data does.
    pub(crate) fn flush(&mut self, now: Time, tail_delay: Duration, is_redundant: bool, mut send: impl FnMut(&[u8])) {
        if self.queue.count_bytes() == 0 && self.admitted.is_empty() {
            return;
        }
        self.tail_delay = tail_delay;
        self.pacers.refill(now);
        // A second copy would add to the congestion, which is then the likely cause of the loss.
        let is_redundant = is_redundant && !self.has_backlog() && !self.pacers.ordinary.is_limited(now);
        if is_redundant {
            self.send_copies(now, &mut send);
        }
        let start = self.next_sequence;
        let mut payloads = if self.queue.count_bytes() == 0 { Payloads::new() } else { self.drain_queue() };
        payloads.append(&mut self.admitted);
        payloads.sort_by_key(|payload| !payload.is_urgent);
        for payload in payloads {
            self.send_payload(now, payload, &mut send);
        }
        if self.next_sequence > start {
            self.tail_at = now + tail_delay;
        }
        (self.copied_end, self.copy_at) =
            if is_redundant { (start, now + REDUNDANCY_DELAY) } else { (self.next_sequence, NEVER) };
        self.bound_backlog(now);
    }

    /// Returns the payloads of the queued items for which there is credit.
    fn drain_queue(&mut self) -> Payloads {
        let mut builder = PayloadBuilder::new(self.queue.count_bytes(), self.encoding);
        loop {
            while let Some((QueuedItem { item, omissions }, is_urgent)) = self.pop_item() {
                let omissions =
                    if self.needs_whole_rows { omissions.and(Some(Omissions::default())) } else { omissions };
                self.pacers.charge(item.len());
                self.pacers.refund(builder.push_item(&item, is_urgent, omissions));
            }
            // Compression returns credit, which may admit further items.
            match builder.finish_pack() {
                0 => return builder.finish(),
                saved_bytes => self.pacers.refund(saved_bytes),
            }
        }
    }

    /// Takes the next item for which there is credit, and returns whether it is urgent.
    fn pop_item(&mut self) -> Option<(QueuedItem, bool)> {
        match self.queue.pop_urgent(self.pacers.stops.has_credit()) {
            Some(item) => Some((item, true)),
            None if self.pacers.ordinary.has_credit() => Some((self.queue.pop_ordinary()?, false)),
            None => None,
        }
    }

    fn send_payload(&mut self, now: Time, payload: Payload, send: &mut impl FnMut(&[u8])) {
        send(&encode_data(now, self.next_sequence, &payload));
        if self.retained.len() == MAX_RETAINED_DATAGRAMS {
            self.retained.pop_front();
        }
        self.retained.push_back((now, payload));
        self.next_sequence += 1;
        self.retransmit_credit = (self.retransmit_credit + usize::from(MAX_NACK_ATTEMPTS)).min(MAX_RETAINED_DATAGRAMS);
    }

    /// Schedules the items that remain after a flush, and sheds what would wait too long.
    fn bound_backlog(&mut self, now: Time) {
        if self.queue.count_bytes() == 0 {
            self.queue.release_memory();
            (self.resume_at, self.shed_at) = (NEVER, NEVER);
            return;
        }
        (self.resume_at, self.shed_at) = (now + PACING_INTERVAL, self.shed_at.min(now + MAX_ORDINARY_WAIT));
        if self.shed_at <= now {
            let count_bytes = |pacer: &Pacer, wait: Duration| (pacer.get_rate(now) * wait.as_secs_f64()) as usize;
            let owners = self.queue.shed(
                count_bytes(&self.pacers.stops, MAX_STOP_WAIT).max(MIN_STOP_BACKLOG_BYTES),
                count_bytes(&self.pacers.ordinary, MAX_ORDINARY_WAIT),
            );
            if !owners.is_empty() {
                self.announce_at = self.announce_at.min(now + SHED_ANNOUNCEMENT_INTERVAL);
            }
            self.shed_owners.extend(owners);
            self.shed_at = now + MEASUREMENT_INTERVAL;
        }
        if self.queue.count_bytes() == 0 {
            (self.resume_at, self.shed_at) = (NEVER, NEVER);
        }
    }

    /// Returns true once each time that the neighbor should be told to fetch [`Self::take_shed_owners`].
    pub(crate) fn poll_shed_announcement(&mut self, now: Time) -> bool {
        let is_due = self.announce_at <= now;
        if is_due {
            self.announce_at = NEVER;
        }
        is_due
    }

    pub(crate) fn take_shed_owners(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.shed_owners)
    }

    fn get_first_retained(&self) -> u64 {
        self.next_sequence - self.retained.len() as u64
    }

    fn clamp_to_retained(&self, sequences: Range<u64>) -> Range<u64> {
        sequences.start.max(self.get_first_retained())..sequences.end.min(self.next_sequence)
    }

    /// Returns the part of `sequences` that is retained, with the index of each in `retained`.
    fn iter_retained(&self, sequences: Range<u64>) -> impl Iterator<Item = (u64, usize)> + use<> {
        let first_sequence = self.get_first_retained();
        self.clamp_to_retained(sequences).map(move |sequence| (sequence, (sequence - first_sequence) as usize))
    }

    fn send_copies(&mut self, now: Time, send: &mut impl FnMut(&[u8])) {
        for (sequence, index) in self.iter_retained(self.copied_end..self.next_sequence) {
            let (_, payload @ Payload { items, .. }) = &self.retained[index];
            self.pacers.charge(items.len());
            send(&encode_data(now, sequence, payload));
        }
        (self.copied_end, self.copy_at) = (self.next_sequence, NEVER);
    }

    pub(crate) fn handle_nack(&mut self, sequences: &RangeSet<u64>) {
        for range in sequences.get_ranges() {
            let retained = self.clamp_to_retained(range.clone());
            if !retained.is_empty() {
                self.requested.insert(retained);
            }
        }
    }

    pub(crate) fn handle_congestion(&mut self, now: Time, Congestion { bytes_per_second, is_severe }: Congestion) {
        self.pacers.ordinary.handle_report(now, bytes_per_second);
        if is_severe {
            self.pacers.stops.handle_report(now, bytes_per_second);
        }
    }

    /// Returns the bytes per second to which severe congestion limits the stops, if it does.
    pub(super) fn get_stop_rate_limit(&self, now: Time) -> Option<u32> {
        self.pacers.stops.is_limited(now).then(|| self.pacers.stops.get_rate(now) as u32)
    }

    /// Lowers both rates to at most `bytes_per_second`. They recover as after a report.
    pub(super) fn limit_rate(&mut self, now: Time, bytes_per_second: u32) {
        for pacer in [&mut self.pacers.stops, &mut self.pacers.ordinary] {
            if pacer.get_rate(now) > bytes_per_second.into() {
                pacer.handle_report(now, bytes_per_second);
            }
        }
    }

    /// Sends the requested datagrams within the share of repair. The receiver asks again for the others.
    pub(super) fn send_retransmissions(&mut self, now: Time, send: &mut impl FnMut(&[u8])) -> usize {
        let (requested, initial_credit) = (std::mem::take(&mut self.requested), self.retransmit_credit);
        let has_stop_backlog = self.queue.has_stop() && !self.pacers.stops.has_credit();
        for range in requested.get_ranges() {
            self.pacers.refill(now);
            for (sequence, index) in self.iter_retained(range.clone()) {
                let (_, payload @ Payload { items, is_urgent, .. }) = &self.retained[index];
                let pacer = if *is_urgent { &mut self.pacers.stops } else { &mut self.pacers.ordinary };
                if self.retransmit_credit == 0 || (has_stop_backlog && !is_urgent) || !pacer.admit_repair(items.len()) {
                    continue;
                }
                self.pacers.charge(items.len());
                self.retransmit_credit -= 1;
                send(&encode_data(now, sequence, payload));
            }
        }
        initial_credit - self.retransmit_credit
    }

    /// Sends the retransmissions, backlog, copies and tail that are due. Returns the number of retransmissions.
    pub(crate) fn run_timers(&mut self, now: Time, rtt: Duration, mut send: impl FnMut(&[u8])) -> usize {
        let retransmit_count = self.send_retransmissions(now, &mut send);
        if self.resume_at <= now {
            self.flush(now, self.tail_delay, false, &mut send);
        }
        if self.copy_at <= now {
            self.send_copies(now, &mut send);
        }
        if self.tail_at <= now {
            send(&Datagram::Tail { next_sequence: self.next_sequence }.encode());
            self.tail_at = NEVER;
        }
        // A lost tail is noticed with the next hello.
        let queue_delay = if self.pacers.ordinary.is_limited(now) { MAX_ORDINARY_WAIT } else { Duration::ZERO };
        let retention = millis(900) + (rtt + queue_delay) * u32::from(MAX_NACK_ATTEMPTS);
        while self.retained.pop_front_if(|(sent_at, _)| *sent_at + retention < now).is_some() {}
        retransmit_count
    }

    pub(crate) fn get_deadline(&self) -> Time {
        self.tail_at.min(self.copy_at).min(self.resume_at).min(self.announce_at)
    }
}

fn encode_data(now: Time, sequence: u64, Payload { items, is_urgent, .. }: &Payload) -> Vec<u8> {
    Datagram::Data { sequence, sent_at_ms: get_timestamp(now), is_urgent: *is_urgent, items }.encode()
}
