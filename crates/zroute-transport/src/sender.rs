//! Decides what a connection hands to QUIC and when. Data is handed over only when it can leave at once, so QUIC holds
//! no backlog that a datagram or a message of higher priority could wait behind.

use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{Dir, Transmit};
use zroute_network::{Channel, Route};

use crate::congestion::{Class, CongestionController, FeedbackHandle, PACKET_PAYLOAD_BYTES, SenderCounts};
use crate::egress::Egress;
use crate::event::CloseReason;
use crate::streams::{STREAM_COUNT, SendQueue, StreamKind};

/// Up to this many lost bytes are retransmitted at once. More are paced, or an overloaded path would stay overloaded.
const MAX_UNPACED_LOST_BYTES: usize = 4 * PACKET_PAYLOAD_BYTES;
/// Control messages may use this multiple of the window, so that a full window of other data does not delay them.
const CONTROL_WINDOW_MULTIPLE: usize = 2;
/// While packets are unacknowledged, the peer is probed at least this often. QUIC's exponential back-off alone would keep
/// the channels stalled after a cut for as long again as the cut lasted.
const STALL_PROBE_INTERVAL: Duration = Duration::from_millis(750);
/// A PING follows the last data or retransmission after this time. Its acknowledgement reveals a lost last packet or
/// replaces a lost acknowledgement, which would otherwise cost a probe timeout.
const TAIL_PROBE_DELAY: Duration = Duration::from_millis(10);
/// Pause after the kernel's send buffer was full.
const SOCKET_BACKOFF: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Progress {
    /// When the sender can continue without new input.
    pub(crate) next_send: Option<Instant>,
    pub(crate) has_drained_channel: bool,
}

impl Progress {
    fn schedule(&mut self, time: Instant) {
        self.next_send = Some(self.next_send.map_or(time, |other| other.min(time)));
    }
}

pub(crate) struct Sender {
    queues: [SendQueue; STREAM_COUNT],
    feedback: FeedbackHandle,
    congestion: CongestionController,
    /// An upper bound on the bytes that QUIC has declared lost and not yet retransmitted.
    lost_bytes: usize,
    tail_probe: Option<Instant>,
    stall_probe: Option<Instant>,
    /// Whether nothing has been acknowledged since the last stall probe.
    is_stalled: bool,
    /// Datagrams inside QUIC that have not been transmitted.
    pub(crate) pending_datagram_count: usize,
}

impl Sender {
    /// Opens the streams of a connection that has just been established.
    pub(crate) fn open(now: Instant, quic: &mut quinn_proto::Connection) -> Result<Self, CloseReason> {
        for kind in StreamKind::ALL {
            let id = quic.streams().open(Dir::Uni).ok_or(CloseReason::ProtocolError)?;
            quic.send_stream(id).set_priority(-(kind.get_index() as i32)).map_err(|_| CloseReason::ProtocolError)?;
        }
        let feedback = FeedbackHandle::from_connection(quic);
        feedback.take();
        Ok(Self {
            queues: Default::default(),
            feedback,
            congestion: CongestionController::new(now, quic.min_rtt()),
            lost_bytes: 0,
            stall_probe: None,
            tail_probe: None,
            is_stalled: false,
            pending_datagram_count: 0,
        })
    }

    pub(crate) fn push(&mut self, kind: StreamKind, message: Bytes) -> Result<(), CloseReason> {
        self.queues[kind.get_index()].push(kind, message)
    }

    pub(crate) fn get_queue(&self, channel: Channel) -> &SendQueue {
        &self.queues[StreamKind::Channel(channel).get_index()]
    }

    pub(crate) fn set_scheduling_delay(&mut self, delay: Duration) {
        self.congestion.scheduling_delay = delay;
    }

    pub(crate) fn unblock_streams(&mut self) {
        self.queues.iter_mut().for_each(|queue| queue.is_blocked = false);
    }

    /// Returns this connection's part in the node's transfers.
    pub(crate) fn count_senders(&self) -> SenderCounts {
        let is_sending = |channel| self.get_queue(channel).is_sendable() && !self.is_stalled;
        let (is_local, is_bulk) = (self.congestion.is_local(), is_sending(Channel::Bulk));
        let is_sync = is_sending(Channel::Control) || is_sending(Channel::Sync);
        SenderCounts {
            bulk: (is_bulk && !is_local).into(),
            sync: (is_sync && !is_local).into(),
            local_bulk: (is_bulk && is_local).into(),
        }
    }

    /// Transmits the datagrams, the acknowledgements and at most one burst of reliable data.
    pub(crate) fn transmit(
        &mut self,
        now: Instant,
        quic: &mut quinn_proto::Connection,
        route: Route,
        egress: &mut Egress,
        sender_counts: SenderCounts,
    ) -> Result<Progress, CloseReason> {
        let feedback = self.feedback.take();
        egress.statistics.lost_bytes += feedback.lost_bytes;
        self.lost_bytes += feedback.lost_bytes as usize;
        self.congestion.set_sender_counts(sender_counts);
        self.congestion.handle_feedback(now, &feedback);
        self.send_due_probes(now, quic, feedback.acknowledged_bytes > 0);

        // QUIC fills packets in order of priority, so the packets that a write allows carry that write.
        let mut packet_count = std::mem::take(&mut self.pending_datagram_count);
        for kind in [StreamKind::NoiseHandshake, StreamKind::KeyProof] {
            packet_count += self.write(quic, kind, usize::MAX)?.div_ceil(PACKET_PAYLOAD_BYTES);
        }
        let mut progress = Progress::default();
        // Control goes before the retransmissions, and the other channels after them.
        let is_control_first = self.get_queue(Channel::Control).is_sendable();
        if is_control_first {
            packet_count += self.write_burst(now, quic, &mut progress)?;
        }
        let has_lost_bytes = self.lost_bytes > 0;
        if has_lost_bytes {
            // A retransmission that is lost again costs another round trip, so it is sent twice on an uncongested path.
            let copy_count = if self.congestion.is_loss_random(now) && !self.congestion.is_local() { 2 } else { 1 };
            packet_count += self.release_retransmissions(now, copy_count, &mut progress);
            if let Outcome::Exhausted = transmit_packets(now, quic, route, egress, packet_count, copy_count) {
                self.lost_bytes = 0;
            }
        }
        if self.lost_bytes == 0 {
            if !is_control_first {
                self.write_burst(now, quic, &mut progress)?;
            }
            if let Outcome::SocketFull = transmit_packets(now, quic, route, egress, usize::MAX, 1) {
                progress.next_send = Some(now + SOCKET_BACKOFF);
            }
        }
        if (progress.has_drained_channel || has_lost_bytes) && !self.congestion.is_local() {
            self.tail_probe = Some(now + TAIL_PROBE_DELAY);
        }
        if progress.next_send.is_none() && (self.lost_bytes > 0 || self.select_channel(now).is_some()) {
            progress.next_send = Some(now);
        }
        // QUIC has a timer as long as packets are unacknowledged.
        self.stall_probe = quic.poll_timeout().map(|_| self.stall_probe.unwrap_or(now + STALL_PROBE_INTERVAL));
        self.stall_probe.into_iter().chain(self.tail_probe).for_each(|time| progress.schedule(time));
        Ok(progress)
    }

    fn send_due_probes(&mut self, now: Instant, quic: &mut quinn_proto::Connection, has_acknowledgement: bool) {
        if has_acknowledgement {
            (self.stall_probe, self.is_stalled) = (None, false);
        }
        let is_stall_probe_due = self.stall_probe.take_if(|time| *time <= now).is_some();
        let is_tail_probe_due = self.tail_probe.take_if(|time| *time <= now).is_some();
        self.is_stalled |= is_stall_probe_due;
        if is_stall_probe_due || is_tail_probe_due {
            quic.ping();
        }
    }

    /// Hands QUIC what the pacer allows of the next channel. Returns the number of packets that this fills.
    fn write_burst(
        &mut self,
        now: Instant,
        quic: &mut quinn_proto::Connection,
        progress: &mut Progress,
    ) -> Result<usize, CloseReason> {
        let Some((channel, class)) = self.select_channel(now) else { return Ok(0) };
        let Ok(burst_packets) = self.congestion.request_burst(now, class).map_err(|time| progress.schedule(time))
        else {
            return Ok(0);
        };
        let byte_count = self.write(quic, StreamKind::Channel(channel), burst_packets * PACKET_PAYLOAD_BYTES)?;
        self.congestion.record_send(now, class, byte_count);
        progress.has_drained_channel = self.get_queue(channel).byte_count == 0;
        if progress.has_drained_channel {
            self.congestion.record_drain(class);
        }
        Ok(byte_count.div_ceil(PACKET_PAYLOAD_BYTES))
    }

    /// Returns the channel of highest priority that has data and room in the window, and the pacer that it uses.
    fn select_channel(&self, now: Instant) -> Option<(Channel, Class)> {
        let channel = Channel::ALL.into_iter().find(|&channel| self.get_queue(channel).is_sendable())?;
        let class = if self.get_queue(Channel::Bulk).is_sendable() { Class::Bulk } else { Class::Sync };
        let is_allowed = match channel {
            Channel::Control => self.congestion.has_window(now, class, CONTROL_WINDOW_MULTIPLE),
            _ => self.congestion.has_window(now, class, 1),
        };
        is_allowed.then_some((channel, class))
    }

    /// Returns the number of lost packets that may be retransmitted now.
    fn release_retransmissions(&mut self, now: Instant, copy_count: usize, progress: &mut Progress) -> usize {
        let class = self.congestion.get_dominant_class(now);
        let byte_count = match self.congestion.request_burst(now, class) {
            _ if self.lost_bytes <= MAX_UNPACED_LOST_BYTES && !self.congestion.is_policed() => self.lost_bytes,
            Ok(burst_packets) => self.lost_bytes.min(burst_packets * PACKET_PAYLOAD_BYTES),
            Err(time) => {
                progress.schedule(time);
                return 0;
            }
        };
        self.lost_bytes -= byte_count;
        self.congestion.record_send(now, class, copy_count * byte_count);
        byte_count.div_ceil(PACKET_PAYLOAD_BYTES)
    }

    fn write(
        &mut self,
        quic: &mut quinn_proto::Connection,
        kind: StreamKind,
        max_bytes: usize,
    ) -> Result<usize, CloseReason> {
        let queue = &mut self.queues[kind.get_index()];
        if !queue.is_sendable() {
            return Ok(0);
        }
        let id = kind.get_stream_id(quic.side());
        queue.write(quic.send_stream(id), max_bytes)
    }
}

pub(crate) enum Outcome {
    /// QUIC has nothing more to send.
    Exhausted,
    /// The packet limit was reached.
    Limited,
    SocketFull,
}

pub(crate) fn transmit_packets(
    now: Instant,
    quic: &mut quinn_proto::Connection,
    route: Route,
    egress: &mut Egress,
    mut max_packets: usize,
    copy_count: usize,
) -> Outcome {
    while max_packets > 0 {
        let batch_packets = max_packets.min(egress.socket.get_max_batch_packets());
        let Some(transmit) = quic.poll_transmit(now, batch_packets, &mut egress.buffer) else {
            return Outcome::Exhausted;
        };
        max_packets = max_packets.saturating_sub(transmit.segment_size.map_or(1, |size| transmit.size.div_ceil(size)));
        if !egress.send_transmit(&Transmit { src_ip: route.local_ip, ..transmit }, copy_count) {
            return Outcome::SocketFull;
        }
    }
    Outcome::Limited
}
