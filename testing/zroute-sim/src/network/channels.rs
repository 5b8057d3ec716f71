//! Reliable channels. Segments are never dropped: loss becomes retransmission delay, and a cut stalls the sender.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use zroute_proto::{Channel, ConnectionId, MAX_DATAGRAM_BYTES};

use super::endpoint::get_peer_connection;
use super::{Input, NetworkEvent, PACKET_OVERHEAD_BYTES, Packet, Payload, VirtualNetwork, get_transmission_time};
use crate::{HostIndex, Time};

const MAX_SEGMENT_BYTES: usize = 32 << 10;
/// Bytes that a sender transmits to a peer whose acknowledgments do not arrive.
const WINDOW_BYTES: usize = 128 << 10;
const LOCAL_BITS_PER_SECOND: u64 = 1_000_000_000;
const CROSS_REGION_BITS_PER_SECOND: u64 = 200_000_000;
const MAX_ACKNOWLEDGMENT_DELAY: Duration = Duration::from_millis(25);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Up to this added delay, all retransmissions of a segment are drawn when it is first sent. Above it they could last
/// far beyond the end of the fault, so each one waits for its time and meets the conditions that apply then.
const MAX_PREDICTED_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
struct ChannelQueue {
    messages: VecDeque<Bytes>,
    /// Transmitted bytes of the first message.
    offset: usize,
    queued_bytes: usize,
    last_arrival: Time,
}

/// The sending side of the channels of one connection.
#[derive(Default)]
pub(super) struct Sender {
    queues: [ChannelQueue; 3],
    is_scheduled: bool,
    probe_interval: Duration,
    unacknowledged_bytes: usize,
}

impl VirtualNetwork {
    pub(super) fn get_queued_bytes(&self, connection: ConnectionId, channel: Channel) -> usize {
        let sender = self.sockets.get(&connection).and_then(|socket| socket.sender.as_ref());
        sender.map_or(0, |sender| sender.queues[channel as usize].queued_bytes)
    }

    pub(super) fn enqueue_message(&mut self, now: Time, connection: ConnectionId, channel: Channel, message: Bytes) {
        let Some(socket) = self.sockets.get_mut(&connection) else { return };
        let sender = socket.sender.get_or_insert_default();
        let queue = &mut sender.queues[channel as usize];
        queue.queued_bytes += message.len();
        queue.messages.push_back(message);
        if !std::mem::replace(&mut sender.is_scheduled, true) {
            self.events.push(now, NetworkEvent::TransmitSegment(connection));
        }
    }

    /// Transmits one segment of the channel with the highest priority, or probes again later if the path is stalled.
    pub(super) fn transmit_segment(&mut self, now: Time, connection: ConnectionId) {
        let Some(socket) = self.sockets.get_mut(&connection) else { return };
        let Some(sender) = socket.sender.as_deref_mut() else { return };
        let (source, destination) = (socket.host, socket.peer_host);
        let Some(channel) =
            Channel::ALL.into_iter().find(|&channel| !sender.queues[channel as usize].messages.is_empty())
        else {
            sender.is_scheduled = false;
            return;
        };
        let peer = &self.ports[destination];
        if peer.process == Some(socket.peer_process)
            && peer.held_packets.is_none()
            && !self.faults.get_path_faults(destination, source).is_cut
        {
            sender.unacknowledged_bytes = 0;
        }
        if !socket.is_open
            || self.ports[source].held_packets.is_some()
            || sender.unacknowledged_bytes >= WINDOW_BYTES
            || self.faults.get_path_faults(source, destination).is_cut
            || self.access_links.as_mut().is_some_and(|links| !links.admit_packet(now, source, destination))
        {
            sender.probe_interval = (sender.probe_interval * 2).clamp(MAX_ACKNOWLEDGMENT_DELAY, MAX_PROBE_INTERVAL);
            self.events.push(now + sender.probe_interval, NetworkEvent::TransmitSegment(connection));
            return;
        }
        sender.probe_interval = Duration::ZERO;
        let path = self.faults.get_path_faults(source, destination);
        if path.delay > MAX_PREDICTED_DELAY && self.random.random_bool(path.loss) {
            self.events.push(now + 2 * path.delay, NetworkEvent::TransmitSegment(connection));
            return;
        }

        let queue = &mut sender.queues[channel as usize];
        let length = (queue.messages[0].len() - queue.offset).min(MAX_SEGMENT_BYTES);
        queue.offset += length;
        queue.queued_bytes -= length;
        sender.unacknowledged_bytes += length;
        let offset = queue.offset;
        let message = queue.messages.pop_front_if(|message| message.len() == offset);
        if message.is_some() {
            queue.offset = 0;
        }
        if queue.queued_bytes == 0 {
            self.inputs.push((source, Input::ChannelDrained));
        }

        let (departure, arrival) = self.schedule_segment(now, source, destination, length);
        let sender = self.sockets.get_mut(&connection).and_then(|socket| socket.sender.as_mut()).expect("found above");
        let queue = &mut sender.queues[channel as usize];
        queue.last_arrival = queue.last_arrival.max(arrival);
        let arrival = queue.last_arrival;
        if let Some(message) = message {
            let payload = Payload::Message(channel, self.apply_corruption(source, destination, message));
            let packet = Packet { connection: get_peer_connection(connection), source, destination, payload };
            self.events.push(arrival, NetworkEvent::Deliver(packet));
        }
        self.events.push(departure, NetworkEvent::TransmitSegment(connection));
    }

    /// Returns when the next segment may leave, and when all packets of this one have arrived.
    fn schedule_segment(
        &mut self,
        now: Time,
        source: HostIndex,
        destination: HostIndex,
        length: usize,
    ) -> (Time, Time) {
        let is_predicted = self.faults.get_path_faults(source, destination).delay <= MAX_PREDICTED_DELAY;
        let loss = if is_predicted { self.get_loss(source, destination) } else { 0.0 };
        let delay = self.draw_delay(source, destination);
        let packet_count = length.div_ceil(MAX_DATAGRAM_BYTES).max(1);
        let (mut lost_count, mut transmitted_count, mut round_count) = (packet_count, 0, 0);
        while lost_count > 0 {
            transmitted_count += lost_count;
            round_count += 1;
            lost_count = (0..lost_count).filter(|_| loss > 0.0 && self.random.random_bool(loss)).count();
        }
        let byte_count = (length / packet_count + PACKET_OVERHEAD_BYTES) * transmitted_count;
        self.count_traffic(source, destination, transmitted_count, byte_count);
        if self.topology.get_region(source) != self.topology.get_region(destination) {
            self.ports[destination].traffic.cross_region_message_byte_count += byte_count as u64;
        }

        let is_local = self.topology.get_region(source) == self.topology.get_region(destination);
        let bits_per_second = if is_local { LOCAL_BITS_PER_SECOND } else { CROSS_REGION_BITS_PER_SECOND };
        // Each retransmission round also costs the sender a share of its rate.
        let paced_until = now + get_transmission_time(byte_count, bits_per_second) * round_count;
        let departure = paced_until.max(self.reserve_bandwidth(now, source, destination, byte_count, false));
        (departure, departure + delay + (delay * 2 + MAX_ACKNOWLEDGMENT_DELAY) * (round_count - 1))
    }
}
