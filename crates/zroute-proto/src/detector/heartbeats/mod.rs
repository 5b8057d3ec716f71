//! Evidence that members are alive, which expires by itself.
//!
//! For each member a node keeps a lower bound, on its own clock, on the last time at which that member ran. Neighbors
//! exchange these times as ages, and the later time wins. They flow along the flooding tree. A node requests those that
//! are overdue from all its neighbors, so a member stays alive as long as any path leads from it.

mod clock;
mod delay;
mod link;
mod packer;
mod summaries;
mod suspension;
mod table;
#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;
use zroute_table::{OwnerIndex, RegionIndex, STALE_TIMEOUT};

use self::clock::{HeartbeatTime, Millis, to_millis, to_time};
use self::delay::merge_delays;
pub(crate) use self::link::{Cadence, LinkRole, Scope};
use self::link::{HeartbeatLink, MIN_REPAIR_INTERVAL, Poll};
use self::summaries::MIN_TAG_INTERVAL;
pub(crate) use self::suspension::SuspensionDetector;
use self::table::{HeartbeatTable, NO_HEARTBEAT};
use crate::data::label::NodeId;
use crate::durations::{DEATH_BOUND, TOLERATED_PAUSE};
use crate::network::ConnectionId;
use crate::timers::{NEVER, Time, millis};
use crate::wire::{HeartbeatPacket, HeartbeatSection, Summary};

/// The regular flow delivers heartbeats below this age. Older ones are requested from every neighbor.
pub const OVERDUE_LAG: Duration = millis(2000);
const OVERDUE_AGE: Millis = to_millis(OVERDUE_LAG);
/// A dead member returns with a heartbeat below this age. The distance to [`DEAD_AGE`] prevents flapping.
const RETURN_AGE: Millis = 5500;
/// A member is dead at this age, not counting this node's own stalls.
const DEAD_AGE: Millis = 6900;
/// Stalls extend that to this age at most, and so does a path in the link map. No older heartbeat keeps a member
/// alive, so even the table of an agent that hangs just before is stale within 14 s of the death.
const MAX_AGE: Millis = 9000;
/// While the fleet has a slow link, a path may have this many.
const SLOW_LINK_COUNT: Millis = 3;
/// Overload also makes links fall silent. A lost path then counts for up to this long, in which records can restore it.
const MAX_PATH_GRACE: Millis = MAX_AGE - OVERDUE_AGE;
/// Interval at which a member is checked while only the link map keeps it alive.
const RECHECK_INTERVAL: Millis = 100;
/// A proven heartbeat can take this long to follow a node's first packet. Meanwhile the node presumes those members alive
/// that have only a claimed one. It routes to none of them before that member has answered.
const CLAIM_PERIOD: Millis = MAX_AGE;
/// The late heartbeats that a node requests in a round, summed over its links. When an overload delays all of them, every
/// neighbor has slightly newer ones, and the replies of all would prolong that overload.
const REQUEST_BUDGET: usize = 2048;
/// The least number of links that a round asks.
const MIN_ASKED_LINK_COUNT: usize = 3;

const _: () = assert!(OVERDUE_AGE + to_millis(TOLERATED_PAUSE) < DEAD_AGE && RETURN_AGE < DEAD_AGE);
const _: () = assert!(MAX_AGE + to_millis(STALE_TIMEOUT) < to_millis(DEATH_BOUND));

/// Whether a member's heartbeats are requested when they are overdue, and what a new one means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Expectation {
    /// It is dead, and the link map has no path to it.
    None,
    /// It is dead, and a new heartbeat may make it alive.
    Return,
    Alive,
}

#[derive(Clone, Copy, Debug)]
struct MemberState {
    /// The member's id and region, while it is in that region's roster.
    listing: Option<(NodeId, RegionIndex)>,
    /// The low bits of the incarnation in its link record.
    incarnation: u32,
    /// Since when the link map has had no working path to it. `Millis::MAX` while it has one.
    path_lost_at: Millis,
    /// Takes the place of an earlier heartbeat on this node. It is never sent.
    presumed_at: Millis,
}

const UNKNOWN_MEMBER: MemberState =
    MemberState { listing: None, incarnation: 0, path_lost_at: NO_HEARTBEAT, presumed_at: NO_HEARTBEAT };

/// What the detector needs to know of a member.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemberInfo<'a> {
    pub index: OwnerIndex,
    pub id: NodeId,
    pub incarnation: u64,
    pub region: RegionIndex,
    pub region_name: &'a str,
}

#[derive(Debug)]
pub(crate) struct Heartbeats {
    own_index: OwnerIndex,
    own_region: usize,
    own_tag: u8,
    own_tag_changed_at: Millis,
    own_summary: Option<Summary>,
    table: HeartbeatTable,
    /// Indexed by owner index.
    members: Vec<MemberState>,
    /// Indexed by owner index. Each packet and round reads all of them, so they are stored apart from `members`.
    expectations: Vec<Expectation>,
    /// The links that have been listed or opened within [`MAX_AGE`].
    links: BTreeMap<ConnectionId, HeartbeatLink>,
    /// This node's stalls within [`MAX_AGE`], in order.
    stalls: VecDeque<Range<Millis>>,
    first_packet_at: Option<Millis>,
    /// The time and the table's revision of each round, from the last one before [`MAX_AGE`] ago on.
    round_revisions: VecDeque<(Millis, u64)>,
    /// The overdue positions of each region, when they were computed, and when they can next grow.
    overdue: Vec<Vec<u8>>,
    scanned_at: Millis,
    next_overdue_at: Millis,
    /// The time that slow links can add to a path.
    path_delay: Millis,
    is_round: bool,
    has_parent_batch: bool,
}

impl Heartbeats {
    /// With a random `initial_tag`, peers tell this process's summaries from its predecessor's.
    pub(crate) fn new(own: MemberInfo<'_>, initial_tag: u8) -> Self {
        let mut table = HeartbeatTable::default();
        table.insert_member(own.index, own.id, own.region, own.region_name);
        Self {
            own_index: own.index,
            own_region: own.region.0.into(),
            own_tag: initial_tag,
            own_tag_changed_at: NO_HEARTBEAT,
            own_summary: None,
            table,
            members: Vec::new(),
            expectations: Vec::new(),
            links: BTreeMap::new(),
            stalls: VecDeque::new(),
            first_packet_at: None,
            round_revisions: [(NO_HEARTBEAT, 0)].into(),
            overdue: Vec::new(),
            scanned_at: NO_HEARTBEAT,
            next_overdue_at: Millis::MAX,
            path_delay: 0,
            is_round: false,
            has_parent_batch: false,
        }
    }

    fn get_state(&self, index: usize) -> MemberState {
        self.members.get(index).copied().unwrap_or(UNKNOWN_MEMBER)
    }

    fn get_state_mut(&mut self, index: OwnerIndex) -> &mut MemberState {
        self.members.resize(self.members.len().max(usize::from(index.0) + 1), UNKNOWN_MEMBER);
        &mut self.members[usize::from(index.0)]
    }

    /// Returns the previous expectation.
    fn replace_expectation(&mut self, index: OwnerIndex, expectation: Expectation) -> Expectation {
        self.expectations.resize(self.expectations.len().max(usize::from(index.0) + 1), Expectation::None);
        std::mem::replace(&mut self.expectations[usize::from(index.0)], expectation)
    }

    /// Adds another member or updates it. A dead one is expected only if the link map leads to it.
    ///
    /// Returns whether [`Self::send_packets`] has a new request to send.
    pub(crate) fn update_member(&mut self, member: MemberInfo<'_>, is_dead: bool, is_reachable: bool) -> bool {
        let listing = (member.id, member.region);
        let previous_listing = self.get_state_mut(member.index).listing.replace(listing);
        if previous_listing != Some(listing) {
            previous_listing.and_then(|(id, region)| self.table.remove_from_roster(id, region));
            self.table.insert_member(member.index, member.id, member.region, member.region_name);
        }
        let incarnation = member.incarnation as u32;
        if std::mem::replace(&mut self.get_state_mut(member.index).incarnation, incarnation) != incarnation {
            self.table.summaries.observe_process(member.index.0.into(), incarnation);
        }
        let expectation = match (is_dead, is_reachable) {
            (false, _) => Expectation::Alive,
            (true, true) => Expectation::Return,
            (true, false) => Expectation::None,
        };
        let previous = self.replace_expectation(member.index, expectation);
        let is_newly_expected = expectation != Expectation::None && previous == Expectation::None;
        if is_newly_expected {
            self.next_overdue_at = NO_HEARTBEAT;
        }
        is_newly_expected
    }

    pub(crate) fn remove_member(&mut self, index: OwnerIndex) {
        self.replace_expectation(index, Expectation::None);
        if let Some((id, region)) = std::mem::replace(self.get_state_mut(index), UNKNOWN_MEMBER).listing {
            self.table.remove_member(id, region);
        }
    }

    /// Treats a member as if it had a heartbeat of `age`.
    ///
    /// The caller must not route to the member until it has an answer that is no older.
    pub(crate) fn presume_alive(&mut self, now: Time, index: OwnerIndex, age: Duration) {
        self.get_state_mut(index).presumed_at = to_millis(now) - to_millis(age);
    }

    /// Records that this node did not run during `stall`.
    pub(crate) fn record_stall(&mut self, stall: Range<Time>) {
        let stall = to_millis(stall.start)..to_millis(stall.end);
        self.stalls.retain(|earlier| earlier.end + MAX_AGE > stall.end);
        self.stalls.push_back(stall);
    }

    /// Records a stall of `lost_time` that has ended by `now`, and that this node's clock has not counted.
    pub(crate) fn record_suspension(&mut self, now: Time, lost_time: Duration) {
        self.table.age_heartbeats(to_millis(lost_time));
        self.record_stall(now.saturating_sub(lost_time)..now);
        self.next_overdue_at = NO_HEARTBEAT;
    }

    /// Records whether the link map has a path of working links to a member.
    pub(crate) fn observe_path(&mut self, now: Time, index: OwnerIndex, has_working_path: bool) {
        let state = self.get_state_mut(index);
        state.path_lost_at = if has_working_path { Millis::MAX } else { state.path_lost_at.min(to_millis(now)) };
    }

    fn get_evidence_time(&self, index: OwnerIndex) -> Millis {
        self.table.get_alive_time(index.0.into()).max(self.get_state(index.0.into()).presumed_at)
    }

    /// Returns when a live member can next expire, or `None` if it has.
    ///
    /// A member `is_reachable` until its neighbors withdraw it. One that has not done so may be paused with newer heartbeats.
    pub(crate) fn check_expiry(&self, now: Time, index: OwnerIndex, is_reachable: bool) -> Option<Time> {
        let (now, alive_at) = (to_millis(now), self.get_evidence_time(index));
        let stalled_time: Millis = self.stalls.iter().map(|stall| (stall.end - stall.start.max(alive_at)).max(0)).sum();
        let earliest_time = alive_at + MAX_AGE.min(DEAD_AGE + stalled_time);
        if now < earliest_time {
            return Some(to_time(earliest_time));
        }
        let path_ends_at =
            self.get_state(index.0.into()).path_lost_at.saturating_add(self.path_delay.min(MAX_PATH_GRACE));
        let expires_at = (alive_at + MAX_AGE).min(if is_reachable { Millis::MAX } else { path_ends_at });
        (now < expires_at).then(|| to_time(expires_at.min(now + RECHECK_INTERVAL)))
    }

    /// Returns whether a dead member's heartbeat is recent enough for it to count as alive again.
    pub(crate) fn has_returned(&self, now: Time, index: OwnerIndex) -> bool {
        let has_working_path = self.get_state(index.0.into()).path_lost_at == Millis::MAX;
        let extension = if has_working_path { self.path_delay.min(MAX_AGE - DEAD_AGE) } else { 0 };
        to_millis(now) < self.get_evidence_time(index) + RETURN_AGE + extension
    }

    /// Returns an upper bound on the time since another member last ran, if this node has had a heartbeat of it.
    pub(crate) fn get_lag(&self, now: Time, index: OwnerIndex) -> Option<Duration> {
        self.get_heartbeat_age(now, index).filter(|_| index != self.own_index)
    }

    /// Like [`Self::get_lag`], also for this node.
    pub(crate) fn get_heartbeat_age(&self, now: Time, index: OwnerIndex) -> Option<Duration> {
        let alive_at = self.table.get_alive_time(index.0.into());
        (alive_at != NO_HEARTBEAT).then(|| to_time(to_millis(now) - alive_at))
    }

    /// Returns a lower bound on the last time at which a process of `boot` has run under a member's name.
    pub(crate) fn find_boot_time(&self, index: OwnerIndex, boot: u32) -> Option<Time> {
        let (index, alive_at) = (index.0.into(), self.table.get_alive_time(index.0.into()));
        (alive_at != NO_HEARTBEAT).then(|| self.table.summaries.find_boot_time(index, boot, alive_at))?.map(to_time)
    }

    pub(crate) fn record_own_heartbeat(&mut self, now: Time, summary: Summary) {
        let now = to_millis(now);
        if self.own_summary != Some(summary) {
            if now < self.own_tag_changed_at + MIN_TAG_INTERVAL {
                return;
            }
            (self.own_summary, self.own_tag, self.own_tag_changed_at) =
                (Some(summary), self.own_tag.wrapping_add(1), now);
        }
        self.table.record_own_heartbeat(self.own_index, self.own_region, now, (self.own_tag, summary));
    }

    /// Returns the other members whose heartbeats have named another summary since the last call, each with the time of
    /// its previous heartbeat and the summary, if those are known.
    pub(crate) fn take_summary_changes(&mut self) -> impl Iterator<Item = (OwnerIndex, Option<Time>, Option<Summary>)> {
        let changes = self.table.summaries.take_changes().into_iter().filter(|(index, _)| *index != self.own_index);
        changes.map(|(index, previous_time)| {
            let previous_time = (previous_time != NO_HEARTBEAT).then(|| to_time(previous_time));
            (index, previous_time, self.table.summaries.get_summary(index.0.into()))
        })
    }

    /// Makes the next [`Self::send_packets`] send what accompanies a round of hellos.
    pub(crate) fn start_round(&mut self) {
        self.is_round = true;
    }

    /// Records that `connection` leads to the process `incarnation`. Call it before [`Self::handle_packet`].
    pub(crate) fn identify_link(&mut self, now: Time, connection: ConnectionId, incarnation: u64) {
        if self.links.get(&connection).is_some_and(|link| link.incarnation == Some(incarnation)) {
            return;
        }
        let predecessors = self.links.values().filter(|link| link.incarnation == Some(incarnation));
        let predecessor = predecessors.filter_map(|link| Some((link.polled_at, link.clock.derive_successor()?)));
        let clock = predecessor.max_by_key(|(polled_at, _)| *polled_at).map(|(_, clock)| clock);
        let link = self.links.entry(connection).or_insert_with(|| HeartbeatLink::new(to_millis(now)));
        link.incarnation = Some(incarnation);
        if let Some(clock) = clock.filter(|_| !link.clock.has_echo()) {
            link.clock = clock;
        }
    }

    /// Handles a packet. Call [`Self::send_packets`] next. Returns whether a dead member has a newer heartbeat.
    pub(crate) fn handle_packet(
        &mut self,
        now: Time,
        connection: ConnectionId,
        is_from_parent: bool,
        packet: &HeartbeatPacket<'_>,
    ) -> bool {
        let (now, mut has_return, mut late_count) = (to_millis(now), false, 0);
        let link = self.links.entry(connection).or_insert_with(|| HeartbeatLink::new(now));
        link.handle_timestamps(now, packet);
        let accepts_claims = now < *self.first_packet_at.get_or_insert(now) + CLAIM_PERIOD;
        for section in &packet.sections {
            let (HeartbeatSection::Ages { roster, .. }
            | HeartbeatSection::NamedAges { roster, .. }
            | HeartbeatSection::Request { roster, .. }
            | HeartbeatSection::SummaryRequest { roster, .. }) = *section;
            let Some(region) = self.table.find_region(roster) else { continue };
            if let HeartbeatSection::Request { positions, .. } = section {
                link.handle_request(now, region, roster, positions);
                continue;
            }
            if let HeartbeatSection::SummaryRequest { positions, .. } = section {
                link.handle_summary_request(region, roster, positions);
                continue;
            }
            if roster != self.table.rosters[region].id {
                link.record_mismatch(region);
            }
            let Some(clock) = link.get_packet_clock() else { continue };
            // Every batch has the sender's whole region, so one for each received packet would multiply at each level.
            self.has_parent_batch |= is_from_parent && !packet.is_continued;
            let lacks_summary = self.table.merge_section(now, region, clock, section, |index, time, previous_time| {
                late_count += usize::from(previous_time + OVERDUE_AGE <= now);
                if let HeartbeatTime::Claimed(alive_at) = time {
                    let Some(member) = self.members.get_mut(index).filter(|_| accepts_claims) else { return };
                    member.presumed_at = member.presumed_at.max(alive_at);
                }
                has_return |= self.expectations.get(index) == Some(&Expectation::Return);
            });
            if lacks_summary {
                link.record_missing_summary(region);
            }
        }
        link.record_late_heartbeats(late_count);
        has_return
    }

    /// Chooses the links on which the next round requests overdue heartbeats: all of them, unless many arrive late. Then
    /// it keeps the one that has supplied most, and the others take turns.
    fn select_asked_links(&mut self, now: Millis, connections: impl Iterator<Item = ConnectionId>) {
        let late_count: usize = self.links.values().map(HeartbeatLink::count_late_heartbeats).sum();
        let mut turns = Vec::from_iter(connections.filter_map(|connection| {
            let link = self.links.get(&connection)?;
            Some((link.get_request_time(), link.count_late_heartbeats(), connection))
        }));
        if let Some((request_time, ..)) = turns.iter_mut().max_by_key(|(_, late_count, _)| *late_count) {
            *request_time = NO_HEARTBEAT;
        }
        turns.sort_unstable();
        let skipped = turns.get(MIN_ASKED_LINK_COUNT.max(REQUEST_BUDGET / late_count.max(1))..).unwrap_or_default();
        for (connection, link) in &mut self.links {
            link.start_round(now, skipped.iter().all(|(.., other)| other != connection));
        }
    }

    /// Recomputes the overdue positions. Returns whether any is new.
    fn update_overdue(&mut self, now: Millis) -> bool {
        let mut next_overdue_at = Millis::MAX;
        let mut is_overdue = |index: usize| {
            if matches!(self.expectations.get(index), None | Some(Expectation::None)) {
                return false;
            }
            let overdue_at = self.table.get_alive_time(index) + OVERDUE_AGE;
            if overdue_at > now {
                next_overdue_at = next_overdue_at.min(overdue_at);
            }
            overdue_at <= now
        };
        let overdue: Vec<_> =
            self.table.rosters.iter().map(|roster| roster.select_positions(&mut is_overdue)).collect();
        let get_previous = |region: usize, offset: usize| self.overdue.get(region)?.get(offset).copied();
        let has_grown = overdue.iter().enumerate().any(|(region, bits)| {
            bits.iter().enumerate().any(|(offset, byte)| byte & !get_previous(region, offset).unwrap_or(0) != 0)
        });
        (self.overdue, self.scanned_at, self.next_overdue_at) = (overdue, now, next_overdue_at);
        has_grown
    }

    /// Makes the summaries of new processes count as new on every link.
    fn repeat_summaries(&mut self) {
        let revision = self.table.revision + 1;
        let listings =
            self.table.summaries.repeat_summaries(revision).filter_map(|index| self.members.get(index)?.listing);
        for (_, region) in listings {
            let roster = &mut self.table.rosters[usize::from(region.0)];
            roster.summary_revision = roster.summary_revision.max(revision);
        }
    }

    /// Sends what is due on `links`, or will be within `slack`. Returns the time of the next call.
    ///
    /// The caller lists only neighbors that it hears. A node or a group that hears nobody thus expires.
    pub(crate) fn send_packets(
        &mut self,
        now: Time,
        slack: Duration,
        links: impl Iterator<Item = (ConnectionId, LinkRole)>,
        mut send: impl FnMut(ConnectionId, &[u8]),
    ) -> Time {
        let (now, slack, links) = (to_millis(now), to_millis(slack), SmallVec::<[_; 16]>::from_iter(links));
        let (is_round, has_parent_batch) =
            (std::mem::take(&mut self.is_round), std::mem::take(&mut self.has_parent_batch));
        self.links.retain(|_, link| now < link.polled_at + MAX_AGE);
        if is_round {
            self.table.summaries.remove_expired_entries(now);
            self.select_asked_links(now, links.iter().map(|(connection, _)| *connection));
        }
        self.repeat_summaries();
        let (excess_delay, delay) = merge_delays(now, self.links.values().map(|link| &link.delay));
        self.path_delay = SLOW_LINK_COUNT * excess_delay;
        let get_scan_time = |this: &Self| this.next_overdue_at.max(this.scanned_at + MIN_REPAIR_INTERVAL);
        let has_overdue_grown = (is_round || now >= get_scan_time(self)) && self.update_overdue(now);
        let mut deadline = get_scan_time(self);
        self.round_revisions.extend(is_round.then_some((now, self.table.revision)));
        while self.round_revisions.get(1).is_some_and(|(time, _)| time + MAX_AGE <= now) {
            self.round_revisions.pop_front();
        }
        let (_, settled_revision) = self.round_revisions[0];
        let (own_region, overdue) = (self.own_region, self.overdue.as_slice());
        let ages = &vec![OnceCell::new(); self.table.rosters.len()];
        let poll = Poll {
            now,
            slack,
            is_round,
            has_parent_batch,
            own_region,
            delay,
            overdue,
            has_overdue_grown,
            settled_revision,
            ages,
        };
        for (connection, role) in links {
            let link = self.links.entry(connection).or_insert_with(|| HeartbeatLink::new(now));
            deadline = deadline.min(link.send_packets(&poll, role, &self.table, |packet| send(connection, packet)));
            deadline = deadline.min(link.exchange_summaries(&poll, &self.table, |packet| send(connection, packet)));
        }
        if deadline == Millis::MAX { NEVER } else { millis(deadline.max(now + 1) as u64) }
    }
}
