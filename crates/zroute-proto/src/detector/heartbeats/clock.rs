//! Conversion of a neighbor's times to lower bounds on this node's clock.
//!
//! A packet that echoes this node's time `e` was not sent before `e`. That bounds the offset between the two clocks,
//! and the bound holds for later packets too. A packet that waits in a queue or a socket buffer thus gains no age credit.

use crate::timers::Time;
use crate::wire::{DelayReport, HeartbeatPacket};

/// Milliseconds on this node's clock. Converted times can precede the clock's origin.
pub(super) type Millis = i64;

/// Two clocks drift apart by at most one part in this many.
const DRIFT_DIVISOR: i64 = 1000;
/// Covers the rounding of timestamps, so that a heartbeat that circulates never gets younger.
const ROUNDING_MARGIN: Millis = 2;
/// Bounds the timestamps of a packet, which keeps sums of them from overflowing.
const MAX_TIMESTAMP_MS: u64 = 1 << 48;

pub(super) const fn to_millis(time: Time) -> Millis {
    time.as_millis() as Millis
}

pub(super) fn to_time(millis: Millis) -> Time {
    Time::from_millis(millis.max(0) as u64)
}

#[derive(Debug, Default)]
pub(super) struct LinkClock {
    /// `sent_at_ms` of the last packet, and when it was read.
    last_packet: Option<(Millis, Millis)>,
    /// A lower bound on this node's time minus the neighbor's, and the neighbor's time at which it was measured.
    offset: Option<(Millis, Millis)>,
}

impl LinkClock {
    pub(super) fn needs_echo(&self) -> bool {
        self.offset.is_none()
    }

    /// Returns whether this node's packets carry an echo, without which the neighbor drops their ages.
    pub(super) fn has_echo(&self) -> bool {
        self.last_packet.is_some()
    }

    /// Returns a packet with timestamps and no sections.
    pub(super) fn create_packet<'a>(&self, now: Millis, delay: DelayReport) -> HeartbeatPacket<'a> {
        let get_echo = |(sent_at, read_at)| (sent_at + (now - read_at) - (now - read_at) / DRIFT_DIVISOR) as u64;
        HeartbeatPacket {
            sent_at_ms: now as u64,
            echo_ms: self.last_packet.map(get_echo),
            needs_echo: self.needs_echo(),
            is_continued: false,
            delay,
            sections: Vec::new(),
        }
    }

    /// Returns a lower bound on the time at which `packet` was sent, once any packet has had an echo.
    pub(super) fn convert_send_time(&mut self, now: Millis, packet: &HeartbeatPacket<'_>) -> Option<Millis> {
        let sent_at = packet.sent_at_ms.min(MAX_TIMESTAMP_MS) as Millis;
        self.last_packet = Some((sent_at, now));
        let by_echo = packet.echo_ms.map(|echo| echo.min(MAX_TIMESTAMP_MS) as Millis - ROUNDING_MARGIN);
        let by_offset =
            self.offset.map(|(offset, measured_at)| sent_at + offset - (sent_at - measured_at).abs() / DRIFT_DIVISOR);
        // A time in the future means that this node's clock has stopped, as in a suspended virtual machine.
        let (by_echo, by_offset) = (by_echo.filter(|time| *time <= now), by_offset.filter(|time| *time <= now));
        if by_echo > by_offset || by_offset.is_none() {
            self.offset = by_echo.map(|time| (time - sent_at, sent_at));
        }
        by_echo.max(by_offset)
    }
}
