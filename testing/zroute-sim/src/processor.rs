//! The CPU time of a host's protocol thread, and the socket buffer that fills while the thread is busy.
//!
//! The costs are those of real agents; `journal/design/overload.md` has the calibration.

use std::time::Duration;

use zroute_proto::Node;

use crate::network::Input;

/// A wake-up and one iteration of the protocol loop.
const STEP_COST: Duration = Duration::from_micros(30);
const RECEIVED_PACKET_COST: Duration = Duration::from_micros(3);
const SENT_PACKET_COST: Duration = Duration::from_micros(5);
/// Validating, forwarding and applying one change, or merging one entry of a snapshot.
const CHANGE_COST: Duration = Duration::from_nanos(2200);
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
    /// The packets that the current step has read.
    read_packet_count: usize,
    /// The node's count of changes after the previous step.
    change_count: u64,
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
            read_packet_count: 0,
            change_count: 0,
            used_time: Duration::ZERO,
            dropped_datagram_count: 0,
        }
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
        self.read_packet_count = inputs.map(Input::count_packets).sum();
    }

    /// Returns how long the step takes. `unread_inputs` stay in the socket buffer.
    pub(crate) fn finish_step<'a>(
        &mut self,
        node: &Node,
        sent_packet_count: usize,
        unread_inputs: impl Iterator<Item = &'a Input>,
    ) -> Duration {
        self.buffered_bytes = unread_inputs.map(get_buffered_size).sum();
        let counters = node.get_counters().into_iter();
        let counters = counters.filter(|counter| matches!(counter.name, "applied_changes" | "merged_entries"));
        let change_count: u64 = counters.map(|counter| counter.value).sum();
        // A restart resets the counters.
        let new_change_count = change_count.saturating_sub(std::mem::replace(&mut self.change_count, change_count));
        let cost = STEP_COST
            + RECEIVED_PACKET_COST * self.read_packet_count as u32
            + SENT_PACKET_COST * sent_packet_count as u32
            + CHANGE_COST * new_change_count as u32;
        self.used_time += cost;
        cost.div_f64(self.core_share)
    }
}
