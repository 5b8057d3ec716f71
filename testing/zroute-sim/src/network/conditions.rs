//! The loss, delay and bandwidth that apply to each path.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{HostIndex, Time};

/// Longest time that a datagram waits behind reliable channels at a bandwidth cap. The transport's congestion control
/// keeps that queue short; the simulator assumes so and does not model the controller.
const MAX_DATAGRAM_QUEUE_DELAY: Duration = Duration::from_millis(10);

/// Conditions of the whole network. Probabilities are from 0 to 1 and apply to each packet.
#[derive(Clone, Debug, Default)]
pub struct NetworkProfile {
    /// Probability that a packet between regions is lost.
    pub cross_region_loss: f64,
    /// Probability that a datagram arrives twice.
    pub duplication: f64,
    /// Probability that a datagram is held for up to 30 ms, so that later ones pass it.
    pub reordering: f64,
    /// Upper bound of a uniform random delay that is added to each packet.
    pub jitter: Duration,
    /// Cap on the traffic that leaves a region, and on the traffic that enters it.
    pub region_bits_per_second: Option<u64>,
    /// Whether a process answers a packet for an unknown connection with a reset. Otherwise it is silent.
    pub sends_stateless_resets: bool,
}

/// What a [`LinkFault`] does to a packet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkEffect {
    /// Drops every packet.
    Cut,
    /// Drops a packet with this probability, which is below 1.
    Loss(f64),
    /// Delays every packet.
    Delay(Duration),
    /// Damages a datagram or message with this probability, in a way that the transport does not detect.
    Corruption(f64),
}

/// A fault on the paths between two sets of hosts.
#[derive(Clone, Debug)]
pub struct LinkFault {
    /// The hosts whose packets are affected.
    pub sources: Vec<HostIndex>,
    /// The hosts to which those packets go.
    pub destinations: Vec<HostIndex>,
    /// Whether the packets from `destinations` to `sources` are affected too.
    pub is_bidirectional: bool,
    /// What happens to the packets.
    pub effect: LinkEffect,
}

impl LinkFault {
    /// Creates a fault that affects both directions between `left` and `right`.
    pub fn new(left: &[HostIndex], right: &[HostIndex], effect: LinkEffect) -> Self {
        Self { sources: left.to_vec(), destinations: right.to_vec(), is_bidirectional: true, effect }
    }
}

/// The combined effect of all link faults on one direction of a path.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct PathFaults {
    pub(crate) is_cut: bool,
    pub(crate) loss: f64,
    pub(crate) delay: Duration,
    pub(crate) corruption: f64,
}

struct ActiveFault {
    fault: LinkFault,
    is_source: Vec<bool>,
    is_destination: Vec<bool>,
}

/// The link faults in force, by the identifier that the scenario gave them.
#[derive(Default)]
pub(crate) struct LinkFaults(BTreeMap<u32, ActiveFault>);

impl LinkFaults {
    pub(crate) fn insert(&mut self, id: u32, fault: LinkFault, host_count: usize) {
        let create_mask = |hosts: &[HostIndex]| {
            let mut mask = vec![false; host_count];
            hosts.iter().for_each(|&host| mask[host] = true);
            mask
        };
        let (is_source, is_destination) = (create_mask(&fault.sources), create_mask(&fault.destinations));
        self.0.insert(id, ActiveFault { fault, is_source, is_destination });
    }

    pub(crate) fn remove(&mut self, id: u32) {
        self.0.remove(&id);
    }

    pub(crate) fn get_path_faults(&self, source: HostIndex, destination: HostIndex) -> PathFaults {
        let mut path = PathFaults::default();
        for ActiveFault { fault, is_source, is_destination } in self.0.values() {
            if is_source[source] && is_destination[destination]
                || fault.is_bidirectional && is_source[destination] && is_destination[source]
            {
                match fault.effect {
                    LinkEffect::Cut => path.is_cut = true,
                    LinkEffect::Loss(loss) => path.loss = path.loss.max(loss),
                    LinkEffect::Delay(delay) => path.delay = path.delay.max(delay),
                    LinkEffect::Corruption(corruption) => path.corruption = path.corruption.max(corruption),
                }
            }
        }
        path
    }
}

/// One direction of a region's bandwidth cap.
#[derive(Clone, Default)]
pub(super) struct Shaper {
    busy_until: Time,
    datagrams_busy_until: Time,
}

impl Shaper {
    /// Returns how long a datagram would wait for the earlier datagrams.
    pub(super) fn get_datagram_backlog(&self, now: Time) -> Duration {
        self.datagrams_busy_until.saturating_sub(now)
    }

    /// Occupies the link for `duration` after everything queued, and returns when the segment has passed.
    pub(super) fn reserve_segment(&mut self, now: Time, duration: Duration) -> Time {
        self.busy_until = self.busy_until.max(now) + duration;
        self.busy_until
    }

    /// Occupies the link for `duration` ahead of most queued segments, and returns when the datagram has passed.
    pub(super) fn reserve_datagram(&mut self, now: Time, duration: Duration) -> Time {
        self.datagrams_busy_until = self.datagrams_busy_until.max(now) + duration;
        self.reserve_segment(now, duration).min(self.datagrams_busy_until + MAX_DATAGRAM_QUEUE_DELAY)
    }
}
