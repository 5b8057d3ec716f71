//! Batching of flooded items into numbered datagrams within the link's rate, and their retransmission.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::congestion::{MEASUREMENT_INTERVAL, Pacer, RECOVERY_TIME, get_timestamp};
use super::fragments::split_item;
use super::repair::{MAX_NACK_ATTEMPTS, MAX_RETAINED_DATAGRAMS};
use super::send_queue::SendQueue;
use crate::data::label::NodeId;
use crate::durations::FLOOD_GRACE;
use crate::encoding::{encode_into, to_bytes};
use crate::limits::MAX_WHOLE_ITEM_BYTES;
use crate::range_set::RangeSet;
use crate::state::Priority;
use crate::timers::{NEVER, Time, millis};
use crate::wire::{Congestion, Datagram, LENGTH_PREFIX_BYTES, fits_pack, pack_items};

/// Fewer queued bytes are sent as they are. Packing them costs more CPU time than their packets: see `journal/design/columns.md`.
const MIN_PACKED_BYTES: usize = 6 << 10;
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

/// The content of one `Data` datagram, or of one pack.
#[derive(Debug, Default)]
struct Batch {
    items: Vec<u8>,
    /// It holds a notice or a stop.
    is_urgent: bool,
}

impl Batch {
    fn push(&mut self, item: &[u8], is_urgent: bool) {
        self.items = encode_into(std::mem::take(&mut self.items), &to_bytes(item));
        self.is_urgent |= is_urgent;
    }
}

#[derive(Debug)]
pub(crate) struct LiveSender {
    queue: SendQueue,
    pacers: Pacers,
    /// The latest datagrams, ending just before `next_sequence`, with the times of their transmission.
    retained: VecDeque<(Time, Batch)>,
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

    /// Returns the number of full datagrams that wait only for [`Self::flush`].
    pub(crate) fn count_waiting_datagrams(&self) -> u64 {
        if self.has_backlog() { 0 } else { (self.queue.count_bytes() / MAX_WHOLE_ITEM_BYTES) as u64 }
    }

    /// Returns the time of the last new datagram, if only transactions wait, and too few for a pack.
    pub(super) fn get_small_batch_time(&self) -> Option<Time> {
        let (sent_at, _) = self.retained.back()?;
        ((1..MIN_PACKED_BYTES).contains(&self.queue.count_bytes()) && !self.queue.has_notice()).then_some(*sent_at)
    }

    fn has_backlog(&self) -> bool {
        self.resume_at != NEVER
    }

    pub(crate) fn push_item(&mut self, item: &Bytes, priority: Priority) {
        self.queue.push(item.clone(), priority);
    }

    /// Transmits the queued items that the rate allows. A tail follows after `tail_delay` unless more data does.
    pub(crate) fn flush(&mut self, now: Time, tail_delay: Duration, is_redundant: bool, mut send: impl FnMut(&[u8])) {
        if self.queue.count_bytes() == 0 {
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
        self.build_datagrams(now, &mut send);
        if self.next_sequence > start {
            self.tail_at = now + tail_delay;
        }
        (self.copied_end, self.copy_at) =
            if is_redundant { (start, now + REDUNDANCY_DELAY) } else { (self.next_sequence, NEVER) };
        self.bound_backlog(now);
    }

    fn build_datagrams(&mut self, now: Time, send: &mut impl FnMut(&[u8])) {
        let (mut batch, mut pack) = (Batch::default(), Batch::default());
        let is_packing = self.queue.count_bytes() >= MIN_PACKED_BYTES;
        loop {
            let Some((item, is_urgent)) = self.pop_item() else {
                if pack.items.is_empty() {
                    break;
                }
                // Compression returns credit, which may admit further items.
                self.append_pack(now, &mut batch, std::mem::take(&mut pack), send);
                continue;
            };
            self.pacers.charge(item.len());
            let is_packed = (is_packing || item.len() > MAX_WHOLE_ITEM_BYTES) && fits_pack(&item, 0);
            if !is_packed {
                self.append_item(now, &mut batch, &item, is_urgent, send);
                continue;
            }
            // A pack needs all its fragments, so its stops would wait for the repair of ordinary transactions.
            if !fits_pack(&item, pack.items.len()) || (pack.is_urgent && !is_urgent) {
                self.append_pack(now, &mut batch, std::mem::take(&mut pack), send);
            }
            pack.push(&item, is_urgent);
        }
        self.finish_datagram(now, batch, send);
    }

    fn append_pack(&mut self, now: Time, batch: &mut Batch, pack: Batch, send: &mut impl FnMut(&[u8])) {
        let item = pack_items(&pack.items);
        self.pacers.refund(pack.items.len().saturating_sub(item.len()));
        self.append_item(now, batch, &item, pack.is_urgent, send);
    }

    /// Takes the next item for which there is credit, and returns whether it is urgent.
    fn pop_item(&mut self) -> Option<(Bytes, bool)> {
        match self.queue.pop_urgent(self.pacers.stops.has_credit()) {
            Some(item) => Some((item, true)),
            None if self.pacers.ordinary.has_credit() => Some((self.queue.pop_ordinary()?, false)),
            None => None,
        }
    }

    fn append_item(
        &mut self,
        now: Time,
        batch: &mut Batch,
        item: &[u8],
        is_urgent: bool,
        send: &mut impl FnMut(&[u8]),
    ) {
        if item.len() > MAX_WHOLE_ITEM_BYTES {
            return split_item(item).for_each(|fragment| self.append_item(now, batch, &fragment, is_urgent, send));
        }
        if batch.items.len() + item.len() > MAX_WHOLE_ITEM_BYTES {
            self.finish_datagram(now, std::mem::take(batch), send);
        }
        if batch.items.is_empty() {
            let expected_bytes = item.len() + self.queue.count_bytes() * 9 / 8;
            batch.items.reserve(expected_bytes.min(MAX_WHOLE_ITEM_BYTES) + LENGTH_PREFIX_BYTES);
        }
        batch.push(item, is_urgent);
    }

    fn finish_datagram(&mut self, now: Time, batch: Batch, send: &mut impl FnMut(&[u8])) {
        if batch.items.is_empty() {
            return;
        }
        send(&encode_data(now, self.next_sequence, &batch));
        if self.retained.len() == MAX_RETAINED_DATAGRAMS {
            self.retained.pop_front();
        }
        self.retained.push_back((now, batch));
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
            let (_, batch @ Batch { items, .. }) = &self.retained[index];
            self.pacers.charge(items.len());
            send(&encode_data(now, sequence, batch));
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
                let (_, batch @ Batch { items, is_urgent }) = &self.retained[index];
                let pacer = if *is_urgent { &mut self.pacers.stops } else { &mut self.pacers.ordinary };
                if self.retransmit_credit == 0 || (has_stop_backlog && !is_urgent) || !pacer.admit_repair(items.len()) {
                    continue;
                }
                self.pacers.charge(items.len());
                self.retransmit_credit -= 1;
                send(&encode_data(now, sequence, batch));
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

fn encode_data(now: Time, sequence: u64, Batch { items, is_urgent }: &Batch) -> Vec<u8> {
    Datagram::Data { sequence, sent_at_ms: get_timestamp(now), is_urgent: *is_urgent, items }.encode()
}
