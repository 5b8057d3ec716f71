//! The `emulator` thread, which sends delayed packets at their time.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use zroute_network::{Batch, PacketSender, Route};

use crate::state::{NodeField, State};

/// Bound on the bytes that one transport has in flight. Further packets are dropped and counted.
const MAX_DELAYED_BYTES: usize = 256 << 20;
/// A packet that is sent later than this after its time is counted as late.
const LATENESS_THRESHOLD_NANOS: u64 = 2_000_000;

pub(super) struct DelayedBatch {
    pub(super) source: usize,
    pub(super) route: Route,
    pub(super) bytes: Vec<u8>,
    pub(super) segment_bytes: usize,
    pub(super) is_urgent: bool,
}

impl DelayedBatch {
    fn as_batch(&self) -> Batch<'_> {
        Batch { route: self.route, bytes: &self.bytes, segment_bytes: self.segment_bytes }
    }
}

#[derive(Default)]
struct Schedule {
    /// Urgent packets, then the others. A thread that falls behind a large transfer sends the due urgent packets first.
    /// The key is the due time and a sequence number, which keeps the order of batches with equal times.
    queues: [BTreeMap<(u64, u64), DelayedBatch>; 2],
    next_sequence: u64,
    byte_count: usize,
    is_stopped: bool,
}

impl Schedule {
    fn get_earliest_due_nanos(&self) -> Option<u64> {
        self.queues.iter().filter_map(|queue| Some(queue.first_key_value()?.0.0)).min()
    }

    fn pop_due(&mut self, now: u64) -> Option<(u64, DelayedBatch)> {
        let entry = self.queues.iter_mut().filter_map(BTreeMap::first_entry).find(|entry| entry.key().0 <= now)?;
        let ((due_nanos, _), delayed) = entry.remove_entry();
        self.byte_count -= delayed.bytes.len();
        Some((due_nanos, delayed))
    }
}

pub(super) struct DelayQueue {
    state: Arc<State>,
    schedule: Arc<Mutex<Schedule>>,
    thread: Option<JoinHandle<()>>,
}

impl DelayQueue {
    pub(super) fn start(state: Arc<State>, socket: Arc<dyn PacketSender>) -> io::Result<Self> {
        let schedule = Arc::<Mutex<Schedule>>::default();
        let (thread_state, thread_schedule) = (state.clone(), schedule.clone());
        let thread = thread::Builder::new()
            .name("emulator".into())
            .spawn(move || send_until_stopped(&thread_state, &thread_schedule, &*socket))?;
        Ok(Self { state, schedule, thread: Some(thread) })
    }

    pub(super) fn push(&self, due_nanos: u64, delayed: DelayedBatch) {
        let mut schedule = self.schedule.lock();
        if schedule.byte_count + delayed.bytes.len() > MAX_DELAYED_BYTES {
            let packet_count = delayed.as_batch().count_packets();
            self.state.get_node(delayed.source, NodeField::OverflowDrops).fetch_add(packet_count, Relaxed);
            return;
        }
        let is_earliest = schedule.get_earliest_due_nanos().is_none_or(|earliest| due_nanos < earliest);
        let key = (due_nanos, schedule.next_sequence);
        schedule.next_sequence += 1;
        schedule.byte_count += delayed.bytes.len();
        schedule.queues[usize::from(!delayed.is_urgent)].insert(key, delayed);
        drop(schedule);
        if is_earliest && let Some(thread) = &self.thread {
            thread.thread().unpark();
        }
    }
}

impl Drop for DelayQueue {
    /// Discards the packets in flight, and joins the thread so that the port is free on return.
    fn drop(&mut self) {
        self.schedule.lock().is_stopped = true;
        if let Some(thread) = self.thread.take() {
            thread.thread().unpark();
            // A panic of the thread has already been reported.
            let _ = thread.join();
        }
    }
}

fn send_until_stopped(state: &State, schedule: &Mutex<Schedule>, socket: &dyn PacketSender) {
    loop {
        let mut schedule = schedule.lock();
        if schedule.is_stopped {
            return;
        }
        let now = read_clock_nanos();
        let Some((due_nanos, delayed)) = schedule.pop_due(now) else {
            let earliest = schedule.get_earliest_due_nanos();
            drop(schedule);
            match earliest {
                Some(due_nanos) => thread::park_timeout(Duration::from_nanos(due_nanos - now)),
                None => thread::park(),
            }
            continue;
        };
        drop(schedule);

        let get_counter = |field| state.get_node(delayed.source, field);
        let packet_count = delayed.as_batch().count_packets();
        get_counter(NodeField::DelayedPackets).fetch_add(packet_count, Relaxed);
        if now - due_nanos > LATENESS_THRESHOLD_NANOS {
            get_counter(NodeField::LatePackets).fetch_add(packet_count, Relaxed);
        }
        if socket.send(delayed.as_batch()).is_err() {
            get_counter(NodeField::OverflowDrops).fetch_add(packet_count, Relaxed);
        }
    }
}

/// Reads `CLOCK_MONOTONIC`, which, unlike an `Instant`, can be compared between processes.
pub(super) fn read_clock_nanos() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
