//! The CPU time of a host's protocol thread, and the socket buffer that fills while the thread is busy.

use std::time::Duration;

use strum::{EnumCount, IntoEnumIterator};
use zroute_proto::Node;

use crate::network::Input;
use crate::work::{Work, WorkCounts};

/// Linux charges a socket buffer this much for each datagram, besides its payload.
const DATAGRAM_BUFFER_OVERHEAD_BYTES: usize = 800;

#[derive(Clone, Debug)]
pub(crate) struct Processor {
    /// The fraction of a core that the thread gets.
    core_share: f64,
    /// After each step the thread waits for a core for a random time of up to this.
    pub(crate) max_stall: Duration,
    /// It waits this long in addition.
    pub(crate) min_stall: Duration,
    socket_buffer_bytes: usize,
    buffered_bytes: usize,
    /// Multiplies the cost of the work that grows with the number of members.
    pub(crate) member_factor: f64,
    /// Multiplies the cost of a change.
    pub(crate) change_factor: f64,
    /// The work for the inputs that the current step has read.
    step_work: WorkCounts,
    /// What the node's counters showed after the previous step.
    counters: WorkCounts,
    work_times: [Duration; Work::COUNT],
    /// The CPU time used so far.
    pub(crate) used_time: Duration,
    pub(crate) dropped_datagram_count: u64,
}

/// Messages are flow-controlled, so they take no buffer space.
fn get_buffered_size(input: &Input) -> usize {
    if let Input::Datagram(_, bytes) = input { bytes.len() + DATAGRAM_BUFFER_OVERHEAD_BYTES } else { 0 }
}

impl Processor {
    pub(crate) fn new(core_share: f64, socket_buffer_bytes: usize) -> Self {
        Self {
            core_share,
            max_stall: Duration::ZERO,
            min_stall: Duration::ZERO,
            socket_buffer_bytes,
            buffered_bytes: 0,
            member_factor: 0.0,
            change_factor: 1.0,
            step_work: WorkCounts::default(),
            counters: WorkCounts::default(),
            work_times: Default::default(),
            used_time: Duration::ZERO,
            dropped_datagram_count: 0,
        }
    }

    /// Makes the work that `node` has done so far free.
    pub(crate) fn skip_past_work(&mut self, node: &Node) {
        self.counters = WorkCounts::read_counters(node);
    }

    /// Returns whether `input` fits in the socket buffer.
    pub(crate) fn admit_input(&mut self, input: &Input) -> bool {
        let buffered_bytes = self.buffered_bytes + get_buffered_size(input);
        let fits = buffered_bytes <= self.socket_buffer_bytes;
        if fits {
            self.buffered_bytes = buffered_bytes;
        } else {
            self.dropped_datagram_count += 1;
        }
        fits
    }

    /// Records the inputs that a step reads.
    pub(crate) fn begin_step<'a>(&mut self, inputs: impl Iterator<Item = &'a Input>) {
        for input in inputs {
            self.step_work[Work::ReceivedPacket] += input.count_packets();
            if self.member_factor > 0.0 {
                self.step_work.add_member_work(input);
            }
        }
    }

    /// Returns how long the step takes. `unread_inputs` stay in the socket buffer.
    pub(crate) fn finish_step<'a>(
        &mut self,
        node: &Node,
        sent_packet_count: usize,
        unread_inputs: impl Iterator<Item = &'a Input>,
    ) -> Duration {
        self.buffered_bytes = unread_inputs.map(get_buffered_size).sum();
        let (mut counts, counters) = (std::mem::take(&mut self.step_work), WorkCounts::read_counters(node));
        counts.add_increase(&std::mem::replace(&mut self.counters, counters), &counters);
        (counts[Work::Step], counts[Work::SentPacket]) = (1, sent_packet_count);
        let mut step_time = Duration::ZERO;
        for work in Work::iter().filter(|work| counts[*work] > 0) {
            let time = work.get_cost() * counts[work] as u32;
            let time = match work {
                Work::Change | Work::Duplicate => time.mul_f64(self.change_factor),
                _ if work.grows_with_members() => time.mul_f64(self.member_factor),
                _ => time,
            };
            self.work_times[work as usize] += time;
            step_time += time;
        }
        self.used_time += step_time;
        step_time.div_f64(self.core_share)
    }

    /// Returns the CPU time of each kind of work since the last call.
    pub(crate) fn take_work_times(&mut self) -> [Duration; Work::COUNT] {
        std::mem::take(&mut self.work_times)
    }
}
