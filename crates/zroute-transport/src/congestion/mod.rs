//! Delay-based congestion control and pacing of the reliable channels. Datagrams are exempt.
//!
//! A connection has two pacers, one for Bulk and one for Control and Sync, so that a small Bulk message does not lend its
//! high initial rate to a large Sync transfer. `journal/design/transport.md` has the reasons and measurements.

mod feedback;
mod path;
mod policer;
mod rate;
#[cfg(test)]
mod tests;
mod window;

use std::time::{Duration, Instant};

pub(crate) use feedback::{Feedback, FeedbackFactory, FeedbackHandle};
use path::PathEstimator;
use policer::{POLICED_BURST_SECONDS, PolicerLimit};
use rate::{BULK, LOCAL, Profile, RateController, SYNC};
use window::LocalWindow;

use crate::socket::MAX_PACKET_BYTES;

/// Stream bytes that always fit one packet, beside its header, its tag and the frame header.
pub(crate) const PACKET_PAYLOAD_BYTES: usize = MAX_PACKET_BYTES - 42;
/// A path with a lower base RTT is inside a region.
const MAX_LOCAL_RTT: Duration = Duration::from_millis(6);
/// A pacer releases this much time's worth of bytes at once, within [`MAX_BURST_PACKETS`].
const BURST_SECONDS: f64 = 0.002;
const MAX_BURST_PACKETS: usize = 48;
/// A sender that had no data waiting may send this much time's worth of bytes early.
const IDLE_CREDIT: Duration = Duration::from_millis(2);
/// What was learned about a path is forgotten after this time. A rate that has not limited the sender for this long
/// returns to its initial value.
const STATE_LIFETIME: Duration = Duration::from_secs(2);
/// More than this, lost at once, is not random loss.
const MAX_RANDOM_LOSS_BYTES: u64 = 32 * PACKET_PAYLOAD_BYTES as u64;
/// Between regions the window is the bytes that the rate sends in the base RTT plus this time. It stops a sender that
/// gets no feedback.
const WINDOW_MARGIN_SECONDS: f64 = 0.1;
const MIN_WINDOW_BYTES: usize = 32 * PACKET_PAYLOAD_BYTES;

/// Bytes per second at which a node starts to send Bulk to all regions together. A hub sends each transaction to half of
/// them at once, and an overflow of its own uplink would slow the far ones for many round trips.
const NODE_BULK_RATE: f64 = 52e6;
/// The same toward its children, where an overflow would also drop their live datagrams.
const NODE_LOCAL_BULK_RATE: f64 = 80e6;

/// Selects one of a connection's pacers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Bulk,
    Sync,
}

/// The numbers of a node's connections that have data of each class for another region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SenderCounts {
    pub(crate) bulk: usize,
    pub(crate) sync: usize,
    /// The same for Bulk within the region.
    pub(crate) local_bulk: usize,
}

struct Pacer {
    controller: RateController,
    next_send: Instant,
    last_send: Option<Instant>,
    /// When the pacer started or data last had to wait for `next_send`.
    last_wait: Instant,
    /// When a transfer of more than a few packets last had to wait.
    last_backlog: Option<Instant>,
    /// Whether data had to wait for `next_send` since the last measurement.
    is_rate_limited: bool,
    /// Whether data has been waiting for `next_send` since the last burst that emptied the queue.
    is_waiting: bool,
    /// Bytes sent, halved at every measurement.
    recent_bytes: usize,
}

impl Pacer {
    fn new(now: Instant, profile: &'static Profile) -> Self {
        let controller = RateController::new(profile);
        Self {
            controller,
            next_send: now,
            last_send: None,
            last_wait: now,
            last_backlog: None,
            is_rate_limited: false,
            is_waiting: false,
            recent_bytes: 0,
        }
    }

    /// Returns the earliest time from which unused sending time counts.
    fn get_credit_start(&self, now: Instant) -> Instant {
        let max_credit = if self.is_waiting { self.controller.profile.max_catch_up } else { IDLE_CREDIT };
        self.next_send.max(now.checked_sub(max_credit).unwrap_or(now))
    }

    fn is_active(&self, now: Instant) -> bool {
        is_recent(now, self.last_send)
    }
}

fn is_recent(now: Instant, time: Option<Instant>) -> bool {
    time.is_some_and(|time| now.saturating_duration_since(time) < STATE_LIFETIME)
}

pub(crate) struct CongestionController {
    path: PathEstimator,
    pacers: [Pacer; 2],
    local_window: LocalWindow,
    /// See [`Network::set_scheduling_delay`](zroute_network::Network::set_scheduling_delay). Inside a region it can be
    /// a hundred times the base RTT.
    pub(crate) scheduling_delay: Duration,
    policer: PolicerLimit,
    in_flight_bytes: usize,
    last_congestion: Option<Instant>,
    sender_counts: SenderCounts,
    random: fastrand::Rng,
}

impl CongestionController {
    pub(crate) fn new(now: Instant, handshake_rtt: Duration) -> Self {
        Self {
            path: PathEstimator::new(now, handshake_rtt),
            pacers: [Pacer::new(now, &BULK), Pacer::new(now, &SYNC)],
            local_window: LocalWindow::new(now),
            scheduling_delay: Duration::ZERO,
            policer: PolicerLimit::default(),
            in_flight_bytes: 0,
            last_congestion: None,
            sender_counts: SenderCounts { bulk: 1, sync: 1, local_bulk: 1 },
            random: fastrand::Rng::new(),
        }
    }

    pub(crate) fn is_local(&self) -> bool {
        self.path.get_base_rtt() < MAX_LOCAL_RTT
    }

    /// Returns whether recent loss was random: there has been no long queue and no burst of loss.
    pub(crate) fn is_loss_random(&self, now: Instant) -> bool {
        !is_recent(now, self.last_congestion)
    }

    /// Returns whether a policer on the path limits the rate.
    pub(crate) fn is_policed(&self) -> bool {
        self.policer.get_rate().is_some()
    }

    pub(crate) fn set_sender_counts(&mut self, counts: SenderCounts) {
        self.sender_counts =
            SenderCounts { bulk: counts.bulk.max(1), sync: counts.sync.max(1), local_bulk: counts.local_bulk.max(1) };
    }

    pub(crate) fn handle_feedback(&mut self, now: Instant, feedback: &Feedback) {
        let remaining_bytes = self.in_flight_bytes.saturating_sub(feedback.lost_bytes as usize);
        self.in_flight_bytes = feedback.in_flight_bytes.map_or(remaining_bytes, |bytes| bytes as usize);
        let send_interval = 2.0 * PACKET_PAYLOAD_BYTES as f64 / self.get_rate(self.get_dominant_class(now));
        let mut measurement = self.path.handle_feedback(now, feedback, Duration::from_secs_f64(send_interval));
        if let Some(measurement) = measurement.as_mut().filter(|_| self.is_local()) {
            measurement.queue_delay = (measurement.queue_delay - self.scheduling_delay.as_secs_f64()).max(0.0);
        }
        if let Some((rtt, sent_at)) = feedback.best_sample {
            self.local_window.handle_sample(now, rtt, sent_at, self.path.get_base_rtt(), self.scheduling_delay);
        }
        if feedback.lost_bytes > MAX_RANDOM_LOSS_BYTES || measurement.is_some_and(|value| BULK.is_congested(&value)) {
            self.last_congestion = Some(now);
        }
        self.policer.expire(now);
        if let Some(loss) = self.path.take_new_loss() {
            let class = self.get_dominant_class(now);
            let is_lowest = self.pacers[class as usize].controller.is_at_min_rate();
            self.policer.handle_loss(now, loss, self.get_rate(class), is_lowest);
        }
        let Some(measurement) = measurement else { return };
        for pacer in self.pacers.iter_mut().filter(|pacer| pacer.is_active(now)) {
            pacer.controller.handle_measurement(now, &measurement, pacer.is_rate_limited);
            pacer.is_rate_limited = false;
            pacer.recent_bytes /= 2;
        }
    }

    /// Returns the class that most likely sent a lost packet.
    pub(crate) fn get_dominant_class(&self, now: Instant) -> Class {
        let [bulk, sync] = &self.pacers;
        if bulk.is_active(now) && bulk.recent_bytes >= sync.recent_bytes { Class::Bulk } else { Class::Sync }
    }

    /// Returns whether the bytes in flight are below `multiple` windows.
    pub(crate) fn has_window(&self, now: Instant, class: Class, multiple: usize) -> bool {
        if self.is_local() {
            return self.in_flight_bytes < multiple * self.local_window.get_bytes();
        }
        let other = if class == Class::Bulk { Class::Sync } else { Class::Bulk };
        let other_rate = if self.pacers[other as usize].is_active(now) { self.get_rate(other) } else { 0.0 };
        let seconds = self.path.get_base_rtt().as_secs_f64() + WINDOW_MARGIN_SECONDS;
        let window_bytes = ((self.get_rate(class) + other_rate) * seconds) as usize;
        self.in_flight_bytes < multiple * window_bytes.max(MIN_WINDOW_BYTES)
    }

    /// Returns the number of packets that `class` may send now, or else the time at which it may send.
    pub(crate) fn request_burst(&mut self, now: Instant, class: Class) -> Result<usize, Instant> {
        let profile = match class {
            _ if self.is_local() => &LOCAL,
            Class::Bulk => &BULK,
            Class::Sync => &SYNC,
        };
        if !self.pacers.iter().any(|pacer| pacer.is_active(now)) {
            self.path.restart();
            self.local_window = LocalWindow::new(now);
        }
        let pacer = &mut self.pacers[class as usize];
        if !is_recent(now, Some(pacer.last_wait)) || pacer.controller.profile != profile {
            (pacer.controller, pacer.last_wait) = (RateController::new(profile), now);
        }
        if class == Class::Bulk && !is_recent(now, pacer.last_backlog) {
            let share = match profile == &LOCAL {
                true => NODE_LOCAL_BULK_RATE / self.sender_counts.local_bulk as f64,
                false => NODE_BULK_RATE / self.sender_counts.bulk as f64,
            };
            pacer.controller.rate = pacer.controller.rate.min(share);
        }
        if pacer.next_send > now && self.in_flight_bytes > MIN_WINDOW_BYTES {
            pacer.last_backlog = Some(now);
        }
        if pacer.next_send > now {
            (pacer.is_rate_limited, pacer.is_waiting, pacer.last_wait) = (true, true, now);
            return Err(pacer.next_send);
        }
        let min_seconds = if self.policer.get_rate().is_some() { POLICED_BURST_SECONDS } else { BURST_SECONDS };
        let seconds = min_seconds.max((now - pacer.get_credit_start(now)).as_secs_f64());
        let window_bytes = if self.is_local() { self.local_window.get_bytes() } else { usize::MAX };
        let byte_count = ((self.get_rate(class) * seconds) as usize).min(window_bytes / 2);
        Ok((byte_count / PACKET_PAYLOAD_BYTES).clamp(1, MAX_BURST_PACKETS))
    }

    /// Records that `byte_count` new or retransmitted bytes of `class` are being sent.
    pub(crate) fn record_send(&mut self, now: Instant, class: Class, byte_count: usize) {
        // Jitter keeps connections that started together from sending their packets in one burst.
        let seconds = byte_count as f64 / self.get_rate(class) * (0.5 + self.random.f64());
        let pacer = &mut self.pacers[class as usize];
        pacer.next_send = pacer.get_credit_start(now) + Duration::from_secs_f64(seconds);
        pacer.last_send = Some(now);
        pacer.recent_bytes += byte_count;
        self.in_flight_bytes += byte_count;
        self.local_window.record_send(self.in_flight_bytes);
    }

    /// Records that `class` has sent all of its data.
    pub(crate) fn record_drain(&mut self, class: Class) {
        self.pacers[class as usize].is_waiting = false;
    }

    fn get_rate(&self, class: Class) -> f64 {
        let controller = &self.pacers[class as usize].controller;
        let rate = controller.rate / if controller.profile == &SYNC { self.sender_counts.sync as f64 } else { 1.0 };
        self.policer.get_rate().map_or(rate, |limit| rate.min(limit))
    }
}
