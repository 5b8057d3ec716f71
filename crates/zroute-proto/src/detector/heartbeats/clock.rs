//! Conversion of a neighbor's times to lower bounds on this node's clock.
//!
//! A packet that echoes this node's time `e` was not sent before `e`. That bounds the offset between the two clocks,
//! and the bound holds for later times too. A packet that waits in a queue or a socket buffer thus gains no age credit.
//!
//! The bound does not hold for earlier times, since the neighbor's clock may have stopped in between, as in a suspended
//! virtual machine. So each time is converted by the offset that was known then, and none that precedes the process's first echo.

use std::collections::VecDeque;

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
/// Rises of the offset are recorded once their sum has this size, which is the resolution of an age.
const MIN_RISE: Millis = 32;
/// Beyond this many recorded rises, no time before the earliest one is converted.
const MAX_RISE_COUNT: usize = 8;

pub(super) const fn to_millis(time: Time) -> Millis {
    time.as_millis() as Millis
}

pub(super) fn to_time(millis: Millis) -> Time {
    Time::from_millis(millis.max(0) as u64)
}

/// A lower bound on this node's time at a time of the neighbor's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockPair {
    pub own_time: Millis,
    pub neighbor_time: Millis,
}

impl ClockPair {
    /// Returns the pair that the echo of `packet` proves. An echo from the future shows only that this node's clock has
    /// stopped.
    pub(super) fn from_echo(now: Millis, packet: &HeartbeatPacket<'_>) -> Option<Self> {
        let own_time = packet.echo_ms?.min(MAX_TIMESTAMP_MS) as Millis - ROUNDING_MARGIN;
        (own_time <= now).then_some(Self { own_time, neighbor_time: get_send_time(packet) })
    }

    /// Returns a lower bound on this node's time at `neighbor_time`, if neither clock has stopped in between.
    pub(super) fn convert_time(self, neighbor_time: Millis) -> Millis {
        let elapsed = neighbor_time - self.neighbor_time;
        self.own_time + elapsed - elapsed.abs() / DRIFT_DIVISOR
    }
}

/// Returns the time at which `packet` was sent, on the neighbor's clock.
pub(super) fn get_send_time(packet: &HeartbeatPacket<'_>) -> Millis {
    packet.sent_at_ms.min(MAX_TIMESTAMP_MS) as Millis
}

/// An increase of the offset, by a faster round trip or because the neighbor's clock has stopped.
#[derive(Clone, Copy, Debug)]
struct Rise {
    neighbor_time: Millis,
    amount: Millis,
}

#[derive(Debug, Default)]
pub(super) struct LinkClock {
    /// `sent_at_ms` of the last packet, and when it was read.
    last_packet: Option<(Millis, Millis)>,
    /// The pair with the highest offset. It is `None` before the first echo, and after this node's clock has stopped.
    best_pair: Option<ClockPair>,
    /// The neighbor's time from which on the offset is known: that of the first echo, or of the last forgotten rise.
    known_since: Option<Millis>,
    /// The last value of `best_pair`, which outlasts a stop of this node's clock.
    last_pair: Option<ClockPair>,
    rises: VecDeque<Rise>,
    unrecorded_rise: Millis,
}

/// Converts the ages of one packet.
#[derive(Clone, Copy, Debug)]
pub(super) struct PacketClock<'a> {
    link: &'a LinkClock,
    sent_at: ClockPair,
}

/// The time of a neighbor's heartbeat on this node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum HeartbeatTime {
    /// A lower bound, whatever the neighbor's clock has done.
    Proven(Millis),
    /// It precedes the first echo, so it holds only if the neighbor's clock has not stopped since.
    Claimed(Millis),
}

impl PacketClock<'_> {
    /// Returns a lower bound on the time at which the packet was sent.
    pub(super) fn get_send_time(&self) -> Millis {
        self.sent_at.own_time
    }

    #[inline]
    pub(super) fn convert_age(&self, age: Millis) -> HeartbeatTime {
        let neighbor_time = self.sent_at.neighbor_time - age;
        let later_rises = self.link.rises.iter().rev().take_while(|rise| rise.neighbor_time > neighbor_time);
        let time = self.sent_at.own_time - age - later_rises.map(|rise| rise.amount).sum::<Millis>();
        if self.link.known_since <= Some(neighbor_time) {
            HeartbeatTime::Proven(time)
        } else {
            HeartbeatTime::Claimed(time)
        }
    }
}

impl LinkClock {
    /// Returns a clock for another connection to the same process, if this one has had an echo. It converts the same times.
    pub(super) fn derive_successor(&self) -> Option<Self> {
        self.known_since.map(|_| Self { last_packet: None, best_pair: None, rises: self.rises.clone(), ..*self })
    }

    pub(super) fn needs_echo(&self) -> bool {
        self.best_pair.is_none()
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

    pub(super) fn record_packet(&mut self, now: Millis, packet: &HeartbeatPacket<'_>) {
        let sent_at = get_send_time(packet);
        self.last_packet = Some((sent_at, now));
        // A time in the future means that this node's clock has stopped.
        self.best_pair.take_if(|pair| pair.convert_time(sent_at) > now);
        let Some(pair) = ClockPair::from_echo(now, packet) else { return };
        if self.best_pair.is_none_or(|best_pair| pair.own_time > best_pair.convert_time(sent_at)) {
            self.best_pair = Some(pair);
            // The clock of a reverted process goes back.
            self.known_since = Some(self.known_since.map_or(sent_at, |time| time.min(sent_at)));
            if let Some(last_pair) = self.last_pair.replace(pair) {
                self.record_rise(sent_at, pair.own_time - last_pair.convert_time(sent_at));
            }
        }
    }

    fn record_rise(&mut self, neighbor_time: Millis, amount: Millis) {
        self.unrecorded_rise += amount.max(0);
        if self.unrecorded_rise >= MIN_RISE {
            self.rises.push_back(Rise { neighbor_time, amount: std::mem::take(&mut self.unrecorded_rise) });
        }
        if self.rises.len() > MAX_RISE_COUNT {
            self.known_since = self.rises.pop_front().map(|rise| rise.neighbor_time);
        }
    }

    /// Returns the clock of the packet that was recorded last, once the offset is known.
    pub(super) fn get_packet_clock(&self) -> Option<PacketClock<'_>> {
        let (neighbor_time, _) = self.last_packet?;
        let own_time = self.best_pair?.convert_time(neighbor_time);
        Some(PacketClock { link: self, sent_at: ClockPair { own_time, neighbor_time } })
    }
}
