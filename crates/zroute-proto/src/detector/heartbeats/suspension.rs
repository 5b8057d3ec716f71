//! Detection of the time for which this node's own clock has stopped, as in a suspended or reverted virtual machine.
//!
//! A monotonic clock can stop, but does not run ahead. So a neighbor's clock that has advanced further than this node's
//! measures the time that this node has lost. The offsets are kept by process, since a long suspension ends all links.

use std::collections::BTreeMap;
use std::time::Duration;

use super::MAX_AGE;
use super::clock::{ClockPair, Millis, get_send_time, to_millis, to_time};
use super::link::ECHO_INTERVAL;
use crate::durations::WITHDRAWAL_TIMEOUT;
use crate::timers::Time;
use crate::wire::HeartbeatPacket;

/// A smaller loss is added to the next one.
const MIN_LOST_TIME: Millis = 250;
/// Losses that are found within this time belong to one suspension. Buffered packets reveal only its beginning.
const DETECTION_PERIOD: Millis = 10_000;
/// A process is a witness for this long after its clock last matched. By then every heartbeat from before a suspension
/// has expired or been replaced.
const WITNESS_LIFETIME: Millis = MAX_AGE + ECHO_INTERVAL;

/// Time that this node's clock has not counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Suspension {
    /// The part that is newly known.
    pub lost_time: Duration,
    /// It has lasted for so long that the neighbors have withdrawn this node.
    pub is_long: bool,
}

#[derive(Debug)]
struct Witness {
    /// Its `own_time` includes the time that was lost before it.
    pair: ClockPair,
    /// A lower bound on the total time that this node has lost, as of the last packet.
    lost_time: Millis,
    /// When its clock last showed no further loss.
    matched_at: Millis,
}

#[derive(Debug, Default)]
pub(crate) struct SuspensionDetector {
    /// By the incarnation of the neighbor.
    witnesses: BTreeMap<u64, Witness>,
    lost_time: Millis,
    /// When the current [`DETECTION_PERIOD`] began, and `lost_time` before it.
    period: Option<(Millis, Millis)>,
}

impl SuspensionDetector {
    /// Compares the clock of the process `incarnation`, which has sent `packet`, with this node's.
    ///
    /// While the node `hears_other_peer` on a link that is open since the given time, a second witness must agree, so that
    /// one faulty clock has no effect.
    pub(crate) fn observe_packet(
        &mut self,
        now: Time,
        incarnation: u64,
        packet: &HeartbeatPacket<'_>,
        hears_other_peer: impl FnOnce(Time) -> bool,
    ) -> Option<Suspension> {
        let (now, sent_at) = (to_millis(now), get_send_time(packet));
        let by_echo = ClockPair::from_echo(now, packet)
            .map(|pair| ClockPair { own_time: pair.own_time + self.lost_time, ..pair });
        let is_recent = |witness: &Witness| now < witness.matched_at + WITNESS_LIFETIME;
        let known = self.witnesses.get(&incarnation).filter(|witness| is_recent(witness));
        let pairs = [by_echo, known.map(|witness| witness.pair)];
        let pair = pairs.into_iter().flatten().max_by_key(|pair| pair.convert_time(sent_at))?;
        let lost_time = pair.convert_time(sent_at) - now;
        let is_match = lost_time < self.lost_time + MIN_LOST_TIME;
        let matched_at = known.filter(|_| !is_match).map_or(now, |witness| witness.matched_at);
        if self.witnesses.insert(incarnation, Witness { pair, lost_time, matched_at }).is_some() && is_match {
            return None;
        }
        self.witnesses.retain(|_, witness| is_recent(witness));
        let others = self.witnesses.iter().filter(|(other, _)| **other != incarnation);
        let other_time = others.map(|(_, witness)| witness.lost_time).max().unwrap_or(0);
        let agreed_time = if hears_other_peer(to_time(matched_at)) { other_time.min(lost_time) } else { lost_time };
        (agreed_time >= self.lost_time + MIN_LOST_TIME).then(|| self.raise_lost_time(now, agreed_time))
    }

    fn raise_lost_time(&mut self, now: Millis, lost_time: Millis) -> Suspension {
        let previous_time = std::mem::replace(&mut self.lost_time, lost_time);
        self.period.take_if(|(started_at, _)| now >= *started_at + DETECTION_PERIOD);
        let (_, initial_time) = *self.period.get_or_insert((now, previous_time));
        let is_long = lost_time - initial_time >= to_millis(WITHDRAWAL_TIMEOUT);
        self.period.take_if(|_| is_long);
        Suspension { lost_time: to_time(lost_time - previous_time), is_long }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timers::millis;

    /// Passes a packet that `incarnation` has sent at `now_ms` plus `lead_ms` by its clock, and that echoes `now_ms`.
    fn observe_lead(detector: &mut SuspensionDetector, incarnation: u64, now_ms: u64, lead_ms: u64) -> Option<bool> {
        let packet = HeartbeatPacket {
            sent_at_ms: now_ms + lead_ms,
            echo_ms: Some(now_ms),
            needs_echo: false,
            is_continued: false,
            delay: Default::default(),
            sections: Vec::new(),
        };
        detector.observe_packet(millis(now_ms), incarnation, &packet, |_| true).map(|suspension| suspension.is_long)
    }

    fn create_detector() -> SuspensionDetector {
        let mut detector = SuspensionDetector::default();
        (0..3).for_each(|incarnation| assert_eq!(observe_lead(&mut detector, incarnation, 1000, 0), None));
        detector
    }

    #[test]
    fn suspension_is_reported_once_and_its_parts_add_up() {
        let mut detector = create_detector();
        for (now_ms, lead_ms, is_long) in [(1100, 3000, false), (2000, 6000, true)] {
            let results = [0, 1, 2].map(|incarnation| observe_lead(&mut detector, incarnation, now_ms, lead_ms));
            assert_eq!(results, [None, Some(is_long), None]);
        }
    }

    #[test]
    fn clocks_that_jump_at_different_times_are_no_suspension() {
        let mut detector = create_detector();
        for now_ms in (2000..40_000).step_by(1000) {
            for (incarnation, jump_at_ms) in [(0, 2000), (1, 20_000), (2, u64::MAX)] {
                let lead_ms = if now_ms >= jump_at_ms { 60_000 } else { 0 };
                assert_eq!(observe_lead(&mut detector, incarnation, now_ms, lead_ms), None, "at {now_ms} ms");
            }
        }
    }
}
