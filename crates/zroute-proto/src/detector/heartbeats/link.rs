//! What one connection carries of heartbeats, and when.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use super::clock::{LinkClock, Millis, to_millis};
use super::delay::LinkDelay;
use super::table::{HeartbeatTable, NAMED_AGE_BYTES};
use crate::durations::PROBE_TIMEOUT;
use crate::network::MAX_DATAGRAM_BYTES;
use crate::wire::{Datagram, DelayReport, HeartbeatPacket, HeartbeatSection, RosterId};

/// Intervals of [`Cadence::Up`] and [`Cadence::Down`].
pub(super) const UP_INTERVAL: Millis = 125;
pub(super) const DOWN_INTERVAL: Millis = 250;
/// Least interval of [`Cadence::AfterParent`]. A node can have several parents, so batches would multiply at each level.
const MIN_RELAY_INTERVAL: Millis = 20;
/// Least time between two requests or replies on a link.
pub(super) const MIN_REPAIR_INTERVAL: Millis = 100;
/// Replies on one link stay below this rate, since an overload makes all heartbeats overdue.
const REPLY_BYTES_PER_MILLISECOND: usize = 4;
/// A request is repeated in each round, and holds for a little longer than one.
const REQUEST_LIFETIME: Millis = 700;
/// An otherwise idle link carries a packet this often, which keeps the drift of its clock offset negligible.
const ECHO_INTERVAL: Millis = 30_000;
/// Bounds on the bytes of a datagram outside its sections, and of a section outside its members.
const PACKET_OVERHEAD_BYTES: usize = 36;
const SECTION_OVERHEAD_BYTES: usize = 14;

/// The heartbeats that a link carries unrequested.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Scope {
    None,
    /// Those of this node's region.
    Region,
    Fleet,
}

/// When a link carries them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cadence {
    /// In each round of hellos.
    Round,
    /// At the interval at which a node passes its children's heartbeats up.
    Up,
    /// At the interval at which a hub starts a batch toward its children.
    Down,
    /// With each batch from a parent, and in a round that has seen none.
    AfterParent,
}

/// A connection's part in the regular flow of heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkRole {
    pub scope: Scope,
    pub cadence: Cadence,
}

/// What has happened since the last poll, and what every link needs to know of the node.
#[derive(Clone, Copy)]
pub(super) struct Poll<'a> {
    pub now: Millis,
    /// A periodic packet may leave this much early.
    pub slack: Millis,
    pub is_round: bool,
    pub has_parent_batch: bool,
    pub own_region: usize,
    pub delay: DelayReport,
    /// The overdue positions of each region, and whether any is new.
    pub overdue: &'a [Vec<u8>],
    pub has_overdue_grown: bool,
    /// The ages of each region at `now`, which the first link that sends them encodes for all.
    pub ages: &'a [OnceCell<Vec<u8>>],
}

#[derive(Debug)]
struct Request {
    roster: RosterId,
    positions: Vec<u8>,
    expires_at: Millis,
    /// The roster's revision and the sum of the requested times as of the last reply to this request.
    replied: Option<(u64, Millis)>,
}

#[derive(Debug)]
pub(super) struct HeartbeatLink {
    clock: LinkClock,
    pub delay: LinkDelay,
    /// The neighbor's requests, by region index.
    requests: BTreeMap<usize, Request>,
    /// Regions for which the neighbor has used another roster since the last packet to it.
    mismatched_regions: Vec<usize>,
    /// The neighbor needs an echo, and then all heartbeats, since it has dropped the earlier ones.
    needs_echo: bool,
    /// The neighbor may have missed this node's request.
    needs_request: bool,
    /// A batch from a parent has arrived since the last regular packet.
    has_pending_batch: bool,
    sent_at: Millis,
    pub polled_at: Millis,
    /// When the last regular packet was sent, and its scope and the table's revision then.
    supplied_at: Millis,
    supplied: (Scope, u64),
    next_reply_at: Millis,
}

/// Fills datagrams with sections.
struct Packer<'a, F> {
    packet: HeartbeatPacket<'a>,
    length: usize,
    total_length: usize,
    send: F,
}

impl<'a, F: FnMut(&[u8])> Packer<'a, F> {
    fn push_section(&mut self, section: HeartbeatSection<'a>) {
        let length = SECTION_OVERHEAD_BYTES
            + match &section {
                HeartbeatSection::Ages { ages: bytes, .. } | HeartbeatSection::Request { positions: bytes, .. } => {
                    bytes.len()
                }
                HeartbeatSection::NamedAges { ages, .. } => ages.len() * NAMED_AGE_BYTES,
            };
        if PACKET_OVERHEAD_BYTES + self.length + length > MAX_DATAGRAM_BYTES {
            self.send_packet(true);
        }
        (self.length, self.total_length) = (self.length + length, self.total_length + length);
        self.packet.sections.push(section);
    }

    fn send_packet(&mut self, is_continued: bool) {
        let packet =
            HeartbeatPacket { is_continued, sections: std::mem::take(&mut self.packet.sections), ..self.packet };
        (self.send)(&Datagram::Heartbeats(packet).encode());
        self.length = 0;
    }
}

impl HeartbeatLink {
    pub(super) fn new(now: Millis) -> Self {
        Self {
            clock: LinkClock::default(),
            delay: LinkDelay::default(),
            requests: BTreeMap::new(),
            mismatched_regions: Vec::new(),
            needs_echo: true,
            needs_request: true,
            has_pending_batch: false,
            sent_at: now - ECHO_INTERVAL,
            polled_at: now,
            supplied_at: now - ECHO_INTERVAL,
            supplied: (Scope::None, 0),
            next_reply_at: now,
        }
    }

    /// Returns a lower bound on the time at which `packet` was sent, if the link's clock is known.
    pub(super) fn handle_timestamps(&mut self, now: Millis, packet: &HeartbeatPacket<'_>) -> Option<Millis> {
        self.needs_echo |= packet.needs_echo || !self.clock.has_echo();
        self.clock
            .convert_send_time(now, packet)
            .inspect(|sent_at| self.delay.record_packet(now, *sent_at, packet.delay))
    }

    pub(super) fn handle_request(&mut self, now: Millis, region: usize, roster: RosterId, positions: &[u8]) {
        let request =
            Request { roster, positions: positions.into(), expires_at: now + REQUEST_LIFETIME, replied: None };
        self.requests.insert(region, request);
    }

    pub(super) fn record_mismatch(&mut self, region: usize) {
        if !self.mismatched_regions.contains(&region) {
            self.mismatched_regions.push(region);
        }
    }

    /// Returns whether the regular heartbeats are due, and else when they will be.
    fn check_cadence(&self, poll: &Poll<'_>, role: LinkRole) -> (bool, Millis) {
        let interval = match role.cadence {
            _ if role.scope == Scope::None || !self.clock.has_echo() => return (false, Millis::MAX),
            _ if role.scope != self.supplied.0 => 0,
            Cadence::Round => return (poll.is_round, Millis::MAX),
            Cadence::AfterParent if self.has_pending_batch => {
                let due_at = self.supplied_at + MIN_RELAY_INTERVAL;
                return (poll.now >= due_at, due_at);
            }
            Cadence::AfterParent => {
                let is_parent_late = poll.is_round && poll.now > self.supplied_at + 2 * DOWN_INTERVAL;
                return (is_parent_late, Millis::MAX);
            }
            Cadence::Up => UP_INTERVAL,
            Cadence::Down => DOWN_INTERVAL,
        };
        (poll.now + poll.slack >= self.supplied_at + interval, self.supplied_at + interval)
    }

    /// Returns the ages that answer the neighbor's requests, if any is new. Otherwise returns when to try again.
    fn collect_replies(&mut self, now: Millis, table: &HeartbeatTable) -> Result<Vec<(usize, Vec<u8>)>, Millis> {
        let mut replies = Vec::new();
        for (&region, request) in self.requests.iter_mut().filter(|(_, request)| !request.positions.is_empty()) {
            let roster = &table.rosters[region];
            if request.replied.is_some_and(|(revision, _)| revision == roster.revision) {
                continue;
            }
            if now < self.next_reply_at {
                return Err(self.next_reply_at);
            }
            // The positions of another roster could mean any member.
            let positions = (request.roster == roster.id).then_some(request.positions.as_slice());
            let sum = positions.map_or(now, |positions| table.sum_alive_times(region, positions));
            if request.replied.replace((roster.revision, sum)).is_none_or(|(_, replied_sum)| replied_sum != sum) {
                replies.push((region, table.encode_ages(region, now, positions)));
            }
        }
        Ok(replies)
    }

    /// Sends what is due. Returns the time of the next call, unless a packet or a round comes first.
    pub(super) fn send_packets(
        &mut self,
        poll: &Poll<'_>,
        role: LinkRole,
        table: &HeartbeatTable,
        send: impl FnMut(&[u8]),
    ) -> Millis {
        let now = poll.now;
        self.requests.retain(|_, request| request.expires_at > now);
        let is_echo_due = self.needs_echo || (poll.is_round && self.clock.needs_echo());
        // After a pause of either end the link has no role yet, and both may run only for a moment.
        let has_resumed = now > std::mem::replace(&mut self.polled_at, now) + to_millis(PROBE_TIMEOUT);
        let role = LinkRole { scope: role.scope.max(if has_resumed { Scope::Region } else { Scope::None }), ..role };
        if std::mem::take(&mut self.needs_echo) || has_resumed {
            (self.supplied.0, self.needs_request) = (Scope::None, true);
        }
        self.has_pending_batch |= poll.has_parent_batch;
        let mut regular = Vec::new();
        if self.check_cadence(poll, role).0 {
            let is_new =
                |region: usize| role.scope != self.supplied.0 || table.rosters[region].revision > self.supplied.1;
            let is_due = |region: &usize| *region == poll.own_region || (role.scope == Scope::Fleet && is_new(*region));
            let regions = (0..table.rosters.len()).filter(is_due);
            let get_ages = |region: usize| poll.ages[region].get_or_init(|| table.encode_ages(region, now, None));
            regular.extend(regions.map(|region| (region, get_ages(region))));
            (self.supplied_at, self.supplied.1, self.has_pending_batch) = (now, table.revision, false);
        }
        self.supplied.0 = role.scope;
        let (replies, reply_deadline) =
            self.collect_replies(now, table).map_or_else(|time| (Vec::new(), time), |replies| (replies, Millis::MAX));

        let mut packer = Packer { packet: self.clock.create_packet(now, poll.delay), length: 0, total_length: 0, send };
        let is_shared =
            |region| self.requests.get(&region).is_none_or(|request| request.roster == table.rosters[region].id);
        for (region, ages) in replies.iter().filter(|(region, _)| regular.iter().all(|(other, _)| other != region)) {
            table.split_sections(*region, ages, is_shared(*region), |section| packer.push_section(section));
        }
        if packer.total_length > 0 {
            let interval = (packer.total_length / REPLY_BYTES_PER_MILLISECOND) as Millis;
            self.next_reply_at = now + interval.max(MIN_REPAIR_INTERVAL);
        }
        for (region, ages) in &regular {
            table.split_sections(*region, ages, is_shared(*region), |section| packer.push_section(section));
        }
        if self.clock.has_echo() && (poll.is_round || poll.has_overdue_grown || self.needs_request) {
            for (region, (roster, positions)) in table.rosters.iter().zip(poll.overdue).enumerate() {
                if !positions.is_empty() || self.mismatched_regions.contains(&region) {
                    packer.push_section(HeartbeatSection::Request { roster: roster.id, positions });
                }
            }
            (self.needs_request, self.mismatched_regions) = (false, Vec::new());
        }
        if packer.total_length > 0 || is_echo_due || now >= self.sent_at + ECHO_INTERVAL {
            packer.send_packet(false);
            self.sent_at = now;
        }
        self.check_cadence(poll, role).1.min(reply_deadline)
    }
}
