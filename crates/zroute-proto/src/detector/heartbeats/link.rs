//! What one connection carries of heartbeats, and when.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use super::clock::{LinkClock, Millis, PacketClock, to_millis};
use super::delay::LinkDelay;
use super::packer::Packer;
use super::summaries::Selection;
use super::table::{HeartbeatTable, NO_AGE};
use crate::durations::PROBE_TIMEOUT;
use crate::wire::{DelayReport, HeartbeatPacket, HeartbeatSection, RosterId};

/// Intervals of [`Cadence::Up`] and [`Cadence::Down`].
pub(super) const UP_INTERVAL: Millis = 125;
pub(super) const DOWN_INTERVAL: Millis = 250;
/// Least interval of [`Cadence::AfterParent`]. A node can have several parents, so batches would multiply at each level.
const MIN_RELAY_INTERVAL: Millis = 20;
/// Least time between two requests or replies on a link.
pub(super) const MIN_REPAIR_INTERVAL: Millis = 100;
/// Replies on one link stay below this rate, since an overload makes all heartbeats overdue.
const REPLY_BYTES_PER_MILLISECOND: usize = 8;
/// The same for requested summaries, of which a start needs all.
const SUMMARY_BYTES_PER_MILLISECOND: usize = 96;
/// A reply with up to this many heartbeats has their recently changed summaries, which would delay a larger one.
const MAX_SUMMARIZED_REPLIES: usize = 32;
/// A request is repeated in each round, and holds for a little longer than one.
const REQUEST_LIFETIME: Millis = 700;
/// An otherwise idle link carries a packet this often, so that its neighbor can be a witness of a suspension.
pub(super) const ECHO_INTERVAL: Millis = 3000;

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
    /// A neighbor that counts a member as alive has normally had its summaries up to this revision of the table.
    pub settled_revision: u64,
    /// The ages of each region at `now`, which the first link that sends them encodes for all.
    pub ages: &'a [OnceCell<Vec<[u8; 2]>>],
}

/// A region index, and the result of [`HeartbeatTable::encode_ages`].
type RegionAges = (usize, Vec<[u8; 2]>);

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
    pub clock: LinkClock,
    /// The neighbor's process, once a packet has arrived. A standby link has none.
    pub incarnation: Option<u64>,
    pub delay: LinkDelay,
    /// The neighbor's requests, by region index.
    requests: BTreeMap<usize, Request>,
    /// The neighbor's unanswered requests for summaries, by region index, and the earliest time of the next answer.
    summary_requests: BTreeMap<usize, (RosterId, Vec<u8>)>,
    next_summaries_at: Millis,
    /// Regions of which the neighbor has named a summary that this node lacks, since the last packet to it.
    incomplete_regions: BTreeSet<usize>,
    /// Regions for which the neighbor has used another roster since the last packet to it.
    mismatched_regions: Vec<usize>,
    /// The neighbor needs an echo, and then all heartbeats, since it has dropped the earlier ones.
    needs_echo: bool,
    /// The neighbor may have missed this node's request.
    needs_request: bool,
    /// This round requests overdue heartbeats from the neighbor, and when the last such round began.
    is_asked: bool,
    asked_at: Millis,
    /// The heartbeats with which the neighbor has replaced overdue ones. Each round halves it.
    late_count: usize,
    /// A batch from a parent has arrived since the last regular packet.
    has_pending_batch: bool,
    sent_at: Millis,
    pub polled_at: Millis,
    /// When the last regular packet was sent, and its scope and the table's revision then.
    supplied_at: Millis,
    supplied: (Scope, u64),
    next_reply_at: Millis,
}

impl HeartbeatLink {
    pub(super) fn new(now: Millis) -> Self {
        Self {
            clock: LinkClock::default(),
            incarnation: None,
            delay: LinkDelay::default(),
            requests: BTreeMap::new(),
            summary_requests: BTreeMap::new(),
            next_summaries_at: now,
            incomplete_regions: BTreeSet::new(),
            mismatched_regions: Vec::new(),
            needs_echo: true,
            needs_request: true,
            is_asked: true,
            asked_at: now,
            late_count: 0,
            has_pending_batch: false,
            sent_at: now - ECHO_INTERVAL,
            polled_at: now,
            supplied_at: now - ECHO_INTERVAL,
            supplied: (Scope::None, 0),
            next_reply_at: now,
        }
    }

    pub(super) fn handle_timestamps(&mut self, now: Millis, packet: &HeartbeatPacket<'_>) {
        self.needs_echo |= packet.needs_echo || !self.clock.has_echo();
        self.clock.record_packet(now, packet);
        if let Some(clock) = self.clock.get_packet_clock() {
            self.delay.record_packet(now, clock.get_send_time(), packet.delay);
        }
    }

    /// Returns the clock of the last packet, if the link's offset is known.
    pub(super) fn get_packet_clock(&self) -> Option<PacketClock<'_>> {
        self.clock.get_packet_clock()
    }

    pub(super) fn handle_request(&mut self, now: Millis, region: usize, roster: RosterId, positions: &[u8]) {
        let request =
            Request { roster, positions: positions.into(), expires_at: now + REQUEST_LIFETIME, replied: None };
        self.requests.insert(region, request);
    }

    pub(super) fn handle_summary_request(&mut self, region: usize, roster: RosterId, positions: &[u8]) {
        self.summary_requests.insert(region, (roster, positions.into()));
    }

    pub(super) fn record_late_heartbeats(&mut self, count: usize) {
        self.late_count += count;
    }

    pub(super) fn count_late_heartbeats(&self) -> usize {
        self.late_count
    }

    pub(super) fn get_request_time(&self) -> Millis {
        self.asked_at
    }

    pub(super) fn start_round(&mut self, now: Millis, is_asked: bool) {
        (self.is_asked, self.late_count) = (is_asked, self.late_count / 2);
        if is_asked {
            self.asked_at = now;
        }
    }

    pub(super) fn record_missing_summary(&mut self, region: usize) {
        self.incomplete_regions.insert(region);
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
    fn collect_replies(&mut self, now: Millis, table: &HeartbeatTable) -> Result<Vec<RegionAges>, Millis> {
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

    /// Sends the summaries that the neighbor has requested, and requests those that it has named. Returns the time of
    /// the next call.
    pub(super) fn exchange_summaries(
        &mut self,
        poll: &Poll<'_>,
        table: &HeartbeatTable,
        send: impl FnMut(&[u8]),
    ) -> Millis {
        let (now, mut replies) = (poll.now, Vec::new());
        if now >= self.next_summaries_at {
            replies.extend(std::mem::take(&mut self.summary_requests).into_iter().map(
                |(region, (roster, positions))| {
                    let positions = (roster == table.rosters[region].id).then_some(positions.as_slice());
                    (region, table.encode_summarized_ages(region, now, positions), positions.is_some())
                },
            ));
        }
        let requests = Vec::from_iter(std::mem::take(&mut self.incomplete_regions).into_iter().map(|region| {
            let roster = &table.rosters[region];
            (roster.id, roster.select_positions(|index| table.summaries.lacks_summary(index)))
        }));
        let mut packer = Packer::new(self.clock.create_packet(now, poll.delay), send);
        replies.iter().for_each(|(region, ages, is_shared)| {
            packer.push_ages(table, *region, ages, *is_shared, Selection::ArrivedAfter(0))
        });
        if packer.get_total_length() > 0 {
            let interval = (packer.get_total_length() / SUMMARY_BYTES_PER_MILLISECOND) as Millis;
            self.next_summaries_at = now + interval.max(MIN_REPAIR_INTERVAL);
        }
        for (roster, positions) in requests.iter().filter(|(_, positions)| !positions.is_empty()) {
            packer.push_section(HeartbeatSection::SummaryRequest { roster: *roster, positions }, positions.len());
        }
        if packer.get_total_length() > 0 {
            // It ends no batch, which a child would pass on.
            packer.send_packet(true);
        }
        if self.summary_requests.is_empty() { Millis::MAX } else { self.next_summaries_at }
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
        // A neighbor that has had none of the previous summaries requests those that it lacks.
        let (mut regular, supplied_revision) =
            (Vec::new(), if role.scope == self.supplied.0 { self.supplied.1 } else { table.revision });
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

        let mut packer = Packer::new(self.clock.create_packet(now, poll.delay), send);
        let is_shared =
            |region| self.requests.get(&region).is_none_or(|request| request.roster == table.rosters[region].id);
        let replied_count = replies.iter().flat_map(|(_, ages)| ages).filter(|[age, _]| *age != NO_AGE).count();
        let replied_revision =
            if replied_count <= MAX_SUMMARIZED_REPLIES { poll.settled_revision } else { table.revision };
        for (region, ages) in replies.iter().filter(|(region, _)| regular.iter().all(|(other, _)| other != region)) {
            packer.push_ages(table, *region, ages, is_shared(*region), Selection::ChangedAfter(replied_revision));
        }
        if packer.get_total_length() > 0 {
            let interval = (packer.get_total_length() / REPLY_BYTES_PER_MILLISECOND) as Millis;
            self.next_reply_at = now + interval.max(MIN_REPAIR_INTERVAL);
        }
        for (region, ages) in &regular {
            packer.push_ages(table, *region, ages, is_shared(*region), Selection::ArrivedAfter(supplied_revision));
        }
        if self.clock.has_echo() && (poll.is_round || poll.has_overdue_grown || self.needs_request) {
            for (region, (roster, positions)) in table.rosters.iter().zip(poll.overdue).enumerate() {
                let positions = if self.is_asked { positions.as_slice() } else { &[] };
                if !positions.is_empty() || self.mismatched_regions.contains(&region) {
                    packer.push_section(HeartbeatSection::Request { roster: roster.id, positions }, positions.len());
                }
            }
            (self.needs_request, self.mismatched_regions) = (false, Vec::new());
        }
        if packer.get_total_length() > 0 || is_echo_due || now >= self.sent_at + ECHO_INTERVAL {
            packer.send_packet(false);
            self.sent_at = now;
        }
        self.check_cadence(poll, role).1.min(reply_deadline)
    }
}
