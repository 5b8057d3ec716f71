//! Load shedding at a node that cannot keep up with its input.
//!
//! Hellos, heartbeats and reports of congestion wait in one socket buffer with the data. Rate control needs those reports,
//! so it cannot drain a buffer that holds seconds of work. Discarding old data does, and leaves it to sync.
//!
//! The node's links then keep working although it forwards little, so its hellos report the backlog.

use std::time::Duration;

use super::LinkSet;
use super::congestion::RECOVERY_TIME;
use super::connection::{Direction, Link};
use crate::durations::{FLOOD_GRACE, PROBE_TIMEOUT};
use crate::environment::Environment;
use crate::timers::{Time, Timer, millis};
use crate::wire::Load;

/// A step that reads this many `Data` datagrams has found a backlog in the socket. Drivers read up to 256 packets or more.
const BACKLOG_DATAGRAM_COUNT: usize = 64;
/// A backlog that lasts this long is not the result of one pause.
const OVERLOAD_TIME: Duration = PROBE_TIMEOUT.saturating_mul(2);
/// Stops and notices are processed up to this delay, which a heartbeat can meet on each hop.
const MAX_URGENT_DELAY: Duration = millis(1000);
/// A backlog is reported after this time, or up to twice that with long steps. The children's new path then still
/// replays every item that waits in it, since a replay covers one second.
const REPORT_TIME: Duration = millis(400);

#[derive(Debug, Default)]
pub(super) struct InputBacklog {
    /// The `Data` datagrams of the current step.
    datagram_count: usize,
    step_ended_at: Time,
    /// The duration of the consecutive steps with a backlog, without stalls.
    duration: Duration,
    /// A report outlasts its backlog until the neighbors have restored the rates that they lowered for it.
    reported_until: Time,
}

impl InputBacklog {
    pub(super) fn finish_step(&mut self, now: Time) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.step_ended_at, now)).min(PROBE_TIMEOUT);
        let has_backlog = std::mem::take(&mut self.datagram_count) >= BACKLOG_DATAGRAM_COUNT;
        self.duration = if has_backlog { self.duration + elapsed } else { Duration::ZERO };
        if self.duration >= REPORT_TIME {
            self.reported_until = now + RECOVERY_TIME;
        }
    }

    /// Counts a `Data` datagram that has waited in queues for `queue_delay`. Returns whether to process its items.
    pub(super) fn admit_datagram(&mut self, queue_delay: Duration, is_urgent: bool) -> bool {
        self.datagram_count += 1;
        self.duration < OVERLOAD_TIME || queue_delay <= if is_urgent { MAX_URGENT_DELAY } else { FLOOD_GRACE }
    }
}

impl Link {
    pub(crate) fn is_starved(&self) -> bool {
        self.peer.is_some_and(|peer| peer.load == Load::Starved)
    }
}

impl LinkSet {
    pub(crate) fn has_backlog(&self) -> bool {
        self.load != Load::Normal
    }

    /// Ends a step, and announces any change of this node's load.
    pub(super) fn update_load(&mut self, env: &mut Environment) {
        self.backlog.finish_step(env.now);
        let load = if env.now < self.backlog.reported_until { self.classify_backlog() } else { Load::Normal };
        if std::mem::replace(&mut self.load, load) != load {
            self.links.values_mut().for_each(|link| _ = link.request_hello(Duration::ZERO));
            env.timers.schedule(Timer::Links, env.now);
        }
    }

    /// Compares this node with its neighbors in other regions, or else with its uplinks, or else with the other hub.
    fn classify_backlog(&self) -> Load {
        let peers = self.links.values().filter(|link| link.is_working).filter_map(|link| link.peer);
        let count_peers = |direction| {
            let peers = peers.clone().filter(|peer| peer.direction == direction);
            (peers.clone().filter(|peer| peer.load == Load::Normal).count(), peers.count())
        };
        let is_starved = match [Direction::Across, Direction::Up].map(count_peers).iter().find(|(_, count)| *count > 0)
        {
            Some((normal_count, count)) => 2 * normal_count >= *count,
            None => peers.min_by_key(|peer| peer.id).is_some_and(|hub| hub.load == Load::Normal),
        };
        if is_starved { Load::Starved } else { Load::Overloaded }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs one step for each pair of a duration in milliseconds and a number of datagrams.
    fn run_steps(steps: &[(u64, usize)]) -> InputBacklog {
        let (mut backlog, mut now) = (InputBacklog::default(), Time::ZERO);
        for &(duration_ms, datagram_count) in steps {
            (0..datagram_count).for_each(|_| _ = backlog.admit_datagram(Duration::ZERO, false));
            now += millis(duration_ms);
            backlog.finish_step(now);
        }
        backlog
    }

    #[test]
    fn pauses_and_slow_paths_discard_nothing() {
        for steps in [&[(5, 256), (4000, 256), (200, 256), (200, 256)], &[(700, 256), (700, 256), (700, 256), (5, 3)]] {
            assert!(run_steps(steps).admit_datagram(millis(8000), false), "{steps:?}");
        }
    }

    #[test]
    fn lasting_backlog_discards_ordinary_items_before_stops() {
        let mut backlog = run_steps(&[(300, 256); 7]);
        for (delay_ms, expected) in [(100, [true, true]), (1000, [false, true]), (2000, [false, false])] {
            assert_eq!([false, true].map(|is_urgent| backlog.admit_datagram(millis(delay_ms), is_urgent)), expected);
        }
    }
}
