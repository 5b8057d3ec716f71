//! The state of one connection and of one adjacency. Other components only read them.

use std::net::SocketAddr;
use std::time::Duration;

use super::fragments::Reassembly;
use super::lateness::{NeighborLateness, OwnLateness};
use super::messages::LinkBudgets;
use super::padding::PaddingState;
use super::repair::LiveReceiver;
use super::sender::LiveSender;
use crate::data::label::NodeId;
use crate::durations::{PROBE_TIMEOUT, SILENCE_TIMEOUT};
use crate::network::ConnectionId;
use crate::timers::{Time, millis};

/// A round trip above this is a fault of the path or of the neighbor. The longest one between regions is a third of it.
pub(crate) const SLOW_RTT: Duration = millis(1000);

/// The next supplier replays one second, so a node that is on time waits no longer than this for the last one.
const MAX_REPLAYED_GAP: Duration = millis(850);

/// An answer waits behind those to other neighbors, so it can take this many tolerances, which is 12 s at most.
const BYPASS_DELAY_FACTOR: u32 = 8;
const ANSWER_TOLERANCE_LIFETIME: Duration = millis(3000);

/// What the topology has decided for a link to another region.
#[derive(Debug, Default)]
pub(crate) struct CrossRole {
    /// Other segments whose items this link relays, in ascending order.
    pub relayed_segments: Vec<u16>,
    /// This is the one link from this segment to the peer's that carries the bulk class.
    pub carries_bulk: bool,
    /// Two other links join the same segments, so this one carries no flooded items.
    pub is_spare: bool,
    /// No other link joins the same segments, as between two regions of one server each.
    pub is_sole: bool,
}

impl CrossRole {
    pub(crate) fn relays_segment(&self, segment: Option<u16>) -> bool {
        segment.is_some_and(|segment| self.relayed_segments.binary_search(&segment).is_ok())
    }
}

/// Where a neighbor stands relative to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    /// Same region, lower rank.
    Up,
    /// Same region, higher rank.
    Down,
    /// Another region.
    Across,
}

/// The content of a neighbor's last hello.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Peer {
    pub id: NodeId,
    pub direction: Direction,
    pub incarnation: u64,
    pub(super) nonce: u32,
    pub root: (NodeId, u64),
    pub is_subscribed: bool,
    pub needs_bulk: bool,
    pub is_forwarding: bool,
    pub is_joined: bool,
    pub needs_link: bool,
    pub needs_redundancy: bool,
    pub lacks_members: bool,
}

/// The minimum of the recent round-trip times, which excludes queueing.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RttFilter {
    previous_min: Option<Duration>,
    current_min: Option<Duration>,
    sample_count: u8,
    /// The time of the first of the consecutive samples above [`SLOW_RTT`].
    slow_since: Option<Time>,
    is_slow: bool,
}

impl RttFilter {
    const WINDOW_SAMPLES: u8 = 32;

    pub(super) fn add_sample(&mut self, now: Time, rtt: Duration) {
        self.current_min = Some(self.current_min.map_or(rtt, |current| current.min(rtt)));
        self.sample_count += 1;
        if self.sample_count == Self::WINDOW_SAMPLES {
            (self.previous_min, self.sample_count) = (self.current_min.take(), 0);
        }
        // A backlog that is read at once, as after a pause, has long samples only for a moment.
        self.slow_since = (rtt > SLOW_RTT).then(|| self.slow_since.unwrap_or(now));
        self.is_slow = self.slow_since.is_some_and(|since| now >= since + SILENCE_TIMEOUT || self.get() > SLOW_RTT);
    }

    /// Returns whether every round trip of the last [`SILENCE_TIMEOUT`] has exceeded [`SLOW_RTT`].
    pub(crate) fn is_slow(&self) -> bool {
        self.is_slow
    }

    pub(crate) fn get(&self) -> Duration {
        self.previous_min.into_iter().chain(self.current_min).min().unwrap_or(millis(100))
    }
}

/// The state of one connection.
#[derive(Debug)]
pub(crate) struct Link {
    /// `None` until the first hello.
    pub peer: Option<Peer>,
    /// Hellos have passed in both directions within the silence timeout.
    pub is_working: bool,
    pub(super) sender: LiveSender,
    /// The least time between two small batches to another region.
    pub(super) flush_delay: Duration,
    pub(super) receiver: LiveReceiver,
    pub(super) reassembly: Reassembly,
    /// This node has subscribed to the uplink's items from this time on.
    pub replay_from: Option<Time>,
    /// This is the one uplink from which the node receives the bulk class.
    pub is_bulk_parent: bool,
    /// Last datagram of any kind.
    pub last_heard_at: Time,
    pub(super) lateness: NeighborLateness,
    /// The usual lateness of peers, as the neighbor reports it.
    pub(super) baseline: Duration,
    /// What the lateness of either end adds to the timeouts for silence.
    pub(super) tolerance: Duration,
    /// The silence after which the neighbor supplies this node no longer, whatever the tolerance.
    pub(super) max_supply_gap: Duration,
    /// The greatest recent tolerance for slow answers, and until when it counts.
    answer_tolerance: (Duration, Time),
    /// The neighbor is probed when its next packet is overdue.
    pub(super) is_watched: bool,
    pub role: CrossRole,
    pub rtt: RttFilter,
    pub opened_at: Time,
    pub dialed_address: Option<SocketAddr>,
    pub(super) nonce: u32,
    /// `sent_at_us` of the last hello received, and its arrival time.
    pub last_hello: Option<(u64, Time)>,
    /// Arrival of the last hello that showed that the peer hears this node.
    pub(super) confirmed_at: Option<Time>,
    pub(super) hello_sent_at: Time,
    pub(super) hello_due_at: Time,
    pub(super) padding: PaddingState,
    /// Until this time the node needs the link, whatever the topology selects.
    pub(super) retained_until: Time,
    /// Since when this node has not needed the link.
    pub(super) unneeded_since: Option<Time>,

    pub(super) budgets: LinkBudgets,
}

impl Link {
    /// Returns since when this node has not needed the link.
    pub(crate) fn get_unneeded_time(&self) -> Option<Time> {
        self.unneeded_since
    }

    pub(super) fn new(now: Time, dialed_address: Option<SocketAddr>, nonce: u32) -> Self {
        Self {
            peer: None,
            is_working: false,
            sender: LiveSender::new(),
            flush_delay: Duration::ZERO,
            receiver: LiveReceiver::default(),
            reassembly: Reassembly::default(),
            replay_from: None,
            is_bulk_parent: false,
            last_heard_at: now,
            lateness: NeighborLateness::default(),
            baseline: Duration::ZERO,
            tolerance: Duration::ZERO,
            max_supply_gap: MAX_REPLAYED_GAP,
            answer_tolerance: Default::default(),
            is_watched: false,
            role: CrossRole::default(),
            rtt: RttFilter::default(),
            opened_at: now,
            dialed_address,
            nonce,
            last_hello: None,
            confirmed_at: None,
            hello_sent_at: Time::ZERO,
            hello_due_at: now,
            padding: PaddingState::default(),
            retained_until: now,
            unneeded_since: None,

            budgets: LinkBudgets::default(),
        }
    }

    pub(crate) fn get_direction(&self) -> Option<Direction> {
        self.peer.map(|peer| peer.direction)
    }

    pub(crate) fn is_in_region(&self) -> bool {
        matches!(self.get_direction(), Some(Direction::Up | Direction::Down))
    }

    /// Returns when the neighbor has missed a hello, unless it is heard.
    pub(crate) fn get_hello_deadline(&self) -> Time {
        self.last_heard_at + PROBE_TIMEOUT + self.tolerance
    }

    pub(super) fn update_tolerance(&mut self, now: Time, own_lateness: &OwnLateness) {
        self.tolerance = own_lateness.get_link_tolerance(&self.lateness);
        self.max_supply_gap = SILENCE_TIMEOUT.min(MAX_REPLAYED_GAP + own_lateness.get_tolerance());
        let tolerance = own_lateness.get_answer_tolerance(&self.lateness, self.baseline);
        if tolerance >= self.answer_tolerance.0 || now >= self.answer_tolerance.1 {
            self.answer_tolerance = (tolerance, now + ANSWER_TOLERANCE_LIFETIME);
        }
    }

    /// Returns for how much longer the link must be slow before its path counts as the cause, and not a lack of CPU time.
    pub(crate) fn get_bypass_delay(&self) -> Duration {
        BYPASS_DELAY_FACTOR * self.answer_tolerance.0
    }

    /// Returns whether the round trips have been slow for longer than the lateness of either end explains.
    pub(crate) fn has_slow_path(&self, now: Time) -> bool {
        self.rtt.is_slow && self.rtt.slow_since.is_some_and(|since| now >= since + self.get_bypass_delay())
    }

    /// Sends a hello soon, since a field has changed. Returns when.
    pub(super) fn request_hello(&mut self, min_interval: Duration) -> Time {
        self.hello_due_at = self.hello_due_at.min(self.hello_sent_at + min_interval);
        self.hello_due_at
    }
}

/// A neighbor as listed in this node's link record.
///
/// It is withdrawn after silence, not when its connection closes, so that an agent's restart unroutes nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Adjacency {
    pub connection: Option<ConnectionId>,
    pub confirmed_at: Time,
    /// The published round-trip time, which follows the measured one with hysteresis. 0 within the region.
    pub rtt_ms: u16,
    pub is_selected: bool,
    /// The connection of one process has replaced that of another with the same name.
    pub has_replaced_process: bool,
}
