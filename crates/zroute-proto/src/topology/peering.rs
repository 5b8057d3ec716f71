//! Which links a node keeps.
//!
//! A node keeps three uplinks. One that cannot keep two is a hub, and links to each other region. In a healthy
//! region those are the two lowest ranks; after deaths or a split, they are the two lowest ranks of each part.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use zroute_table::RegionIndex;

use super::dialing::{Dial, DialPurpose};
use super::release::is_released;
use super::{Context, RelayAdded, Topology};
use crate::config::{Contacts, FloodingTopology};
use crate::data::label::NodeId;
use crate::durations::{WITHDRAWAL_TIMEOUT, assert_ascending};
use crate::encoding::hash_pair;
use crate::limits::HUB_COUNT;
use crate::link::{Direction, Link};
use crate::network::{ConnectionId, Network};
use crate::rate_limiter::RateLimiter;
use crate::stored_member::{PurgedName, StoredMember};
use crate::timers::{Time, Timer, millis};
use crate::wire::Phase;

const UPLINK_COUNT: usize = 3;
/// Links that a node dials under [`FloodingTopology::Uniform`]. With inbound ones it has about twice as many.
const UNIFORM_LINK_COUNT: usize = 6;
/// Time after which an unanswered dial no longer holds back the next candidate.
const REGION_DIAL_WAIT: Duration = millis(400);
const CROSS_DIAL_WAIT: Duration = millis(1000);
/// Members of another region that a hub tries.
const MAX_CROSS_CANDIDATES: usize = 8;
/// Most additional dials at once for a node that is short of uplinks. A substitute hub divides them among all regions.
const MAX_EXTRA_DIALS: usize = 8;
/// Time for which a node with no uplink, or no working path out of its region, looks for uplinks before it becomes a
/// hub. It is well within the withdrawal timeout.
const ORPHAN_HUB_DELAY: Duration = millis(700);
/// The same for a node that is still connected, or has no routes to lose. Overload looks like missing uplinks, and
/// more hubs would add to it.
const SPARE_HUB_DELAY: Duration = millis(5000);
/// The same for a new node with no lower rank in sight. In a cold start most such nodes learn of one meanwhile.
const JOINER_HUB_DELAY: Duration = millis(1200);
/// A substitute hub dials the nearest regions first, and one more region at this interval.
const CROSS_DIAL_RAMP: Duration = millis(150);
/// A link relays only from this age on. Younger ones belong to joining nodes, which fetch the table anyway.
pub(super) const MIN_RELAY_LINK_AGE: Duration = millis(1500);
/// Interval between two probes of dead members by all connected hubs together. Each probe in flight at a heal becomes a
/// surplus link.
const JOINT_PROBE_INTERVAL: Duration = millis(125);
/// Interval between two probes of a node that is not a hub, and the longest one of a hub.
const PROBE_INTERVAL: Duration = millis(10_000);

const _: () = assert_ascending(&[ORPHAN_HUB_DELAY, WITHDRAWAL_TIMEOUT]);

#[derive(Debug)]
pub(crate) struct Peering {
    pub is_hub: bool,
    hub_since: Option<Time>,
    /// Since when this hub has had a working link within its region.
    serving_since: Option<Time>,
    /// Dead members that are not purged, in order of region and rank.
    pub(super) dead_members: Vec<(RegionIndex, NodeId)>,
    pub(super) dials: BTreeMap<SocketAddr, Dial>,
    /// The earliest next attempt after one that has succeeded. A peer can close each new link at once.
    pub(super) redial_times: BTreeMap<SocketAddr, Time>,
    /// Paces the attempts of a node that is late.
    pub(super) dial_limiter: RateLimiter,
    pub(super) contacts: Contacts,
    /// `contacts` are those of the previous run, and may name members that the link map still lacks.
    pub(super) has_pending_members: bool,
    /// Members that an earlier release has only counted, and that have not appeared in the link map.
    pub(super) unnamed_member_count: usize,
    /// The stored members that have a removal and are not in the link map.
    pub(super) unlisted_members: BTreeMap<NodeId, StoredMember>,
    pub(super) purged_addresses: Vec<SocketAddr>,
    /// See [`Contacts::purged_names`].
    pub(super) purged_names: Vec<PurgedName>,
    /// Addresses that were stored at the start and belong to no member of the link map.
    pub(super) unmet_addresses: Vec<SocketAddr>,
    pub(super) searched_at: Option<Time>,
    /// Since when no link has worked.
    pub(super) unlinked_since: Option<Time>,
    /// When the node last dialed its advertised address.
    pub(super) own_address_dialed_at: Time,
    probed_at: Time,
    /// The end of the time slot of that probe.
    probe_slot_end: Time,
    /// Since when the node has had fewer uplinks than there are hubs.
    short_since: Option<Time>,
    has_had_uplinks: bool,
    has_had_peers: bool,
    /// A young link is waiting for its relay role.
    has_pending_roles: bool,
}

impl Peering {
    pub(crate) fn new(contacts: Contacts) -> Self {
        Self {
            is_hub: false,
            hub_since: None,
            serving_since: None,
            dead_members: Vec::new(),
            dials: BTreeMap::new(),
            redial_times: BTreeMap::new(),
            dial_limiter: RateLimiter::default(),
            unmet_addresses: contacts.others.clone(),
            purged_addresses: contacts.purged.clone(),
            purged_names: contacts.purged_names.clone(),
            has_pending_members: !contacts.is_sole_member() || contacts.members.iter().any(StoredMember::is_removed),
            unlisted_members: (contacts.members.iter().filter(|member| member.removal.is_some()))
                .map(|member| (NodeId::from_name(&member.record.node), member.to_stored_fields()))
                .collect(),
            unnamed_member_count: if contacts.members.is_empty() { contacts.alive_count } else { 0 },
            contacts,
            searched_at: None,
            unlinked_since: None,
            own_address_dialed_at: Time::ZERO,
            probed_at: Time::ZERO,
            probe_slot_end: Time::ZERO,
            short_since: None,
            has_had_uplinks: false,
            has_had_peers: false,
            has_pending_roles: false,
        }
    }
}

/// The outcome of [`Topology::select_neighbors`].
struct Selection {
    working: Vec<NodeId>,
    /// A recent first dial may still add a neighbor.
    is_dialing: bool,
}

impl Topology {
    pub(crate) fn update_peering(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) -> Vec<RelayAdded> {
        self.own_record.pacing.own_tolerance = cx.links.get_own_tolerance();
        self.publish_region_distance(cx);
        self.expire_dials(cx);
        self.dial_contacts(cx, network);
        self.peering.has_had_peers |= self.graph.count_reachable() > 1;
        let mut selected = Vec::new();
        // A starting node fetches the table anyway, and in a cold start the ranks that it would dial keep changing.
        if cx.state.get_phase() == Phase::Ready && cx.env.config.tuning.topology == FloodingTopology::Uniform {
            let mut candidates = self.graph.ranked_members.concat();
            candidates.retain(|id| *id != cx.env.id);
            candidates.sort_by_cached_key(|id| hash_pair(cx.env.id.0, id.0));
            selected = self
                .select_neighbors(cx, network, &candidates, UNIFORM_LINK_COUNT, CROSS_DIAL_WAIT, MAX_EXTRA_DIALS)
                .working;
        }
        if self.peering.has_had_peers {
            let uplinks = self.select_uplinks(cx, network);
            if self.peering.is_hub {
                selected.extend(self.select_cross_links(cx, network, uplinks.len()));
            }
            selected.extend(uplinks);
            self.probe_dead_member(cx, network);
        }
        self.cancel_unselected_dials(cx);
        let relays = if self.peering.has_pending_roles { self.assign_cross_link_roles(cx) } else { Vec::new() };
        self.close_unneeded_links(cx, &selected);
        let is_settling = self.peering.short_since.is_some() && !self.peering.is_hub;
        if is_settling || !self.peering.dials.is_empty() || cx.state.get_map_phase() == Phase::Joining {
            cx.env.timers.schedule(Timer::Peering, cx.env.now + millis(100));
        }
        relays
    }

    /// Returns the first `count` of `candidates` that have a working link, and dials the others ahead of them.
    fn select_neighbors(
        &mut self,
        cx: &mut Context<'_>,
        network: &mut dyn Network,
        candidates: &[NodeId],
        count: usize,
        wait: Duration,
        max_extra_dials: usize,
    ) -> Selection {
        let wait = wait + self.own_record.pacing.get_churn_delay(cx.env.now);
        let working: Vec<NodeId> =
            candidates.iter().copied().filter(|id| cx.links.find_working_link(*id).is_some()).take(count).collect();
        let mut extra_dial_count = if working.len() < count.min(HUB_COUNT) && cx.links.get_own_tolerance().is_zero() {
            max_extra_dials
        } else {
            0
        };
        let (mut slot_count, mut is_dialing) = (count, false);
        for &id in candidates {
            if slot_count == 0 {
                break;
            }
            if cx.links.find_working_link(id).is_some() {
                slot_count -= 1;
                continue;
            }
            let Some(address) = self.members.get(id).map(|member| member.record.address) else { continue };
            // A silent neighbor has failed already. One whose connection has closed usually answers a new one.
            let is_silent = cx.links.get_adjacencies().get(&id).is_some_and(|adjacency| adjacency.connection.is_some());
            // A second connection would replace the first in half of the cases, and lose the replies in flight on it.
            let age = self
                .find_inbound_link_age(cx, id)
                .filter(|age| *age < wait)
                .or_else(|| self.dial(cx, network, address, DialPurpose::Selection(cx.env.now)));
            if age.is_some_and(|age| age < wait) && !is_silent {
                (slot_count, is_dialing) = (slot_count - 1, true);
            } else if extra_dial_count > 0 {
                // Failures come in groups, so each one widens the search.
                (slot_count, extra_dial_count) = (slot_count + 1, extra_dial_count - 1);
            }
        }
        Selection { working, is_dialing }
    }

    /// Returns the age of the newest connection that `id` has opened to this node.
    fn find_inbound_link_age(&self, cx: &Context<'_>, id: NodeId) -> Option<Duration> {
        let is_inbound = |link: &&Link| link.dialed_address.is_none() && link.peer.is_some_and(|peer| peer.id == id);
        cx.links.iter_links().filter(is_inbound).map(|link| cx.env.now - link.opened_at).min()
    }

    fn select_uplinks(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) -> Vec<NodeId> {
        let candidates = std::mem::take(&mut self.graph.uplink_candidates);
        let Selection { working, is_dialing } =
            self.select_neighbors(cx, network, &candidates, UPLINK_COUNT, REGION_DIAL_WAIT, MAX_EXTRA_DIALS);
        let (peering, extension) = (&mut self.peering, self.own_record.pacing.get_churn_delay(cx.env.now));
        if working.len() >= HUB_COUNT {
            (peering.hub_since, peering.short_since, peering.has_had_uplinks) = (None, None, true);
        } else {
            let delay = match (peering.has_had_uplinks, candidates.len() < HUB_COUNT) {
                (false, true) if peering.contacts.neighbors.is_empty() => JOINER_HUB_DELAY + extension,
                (_, true) => Duration::ZERO,
                (true, false) if working.is_empty() && !is_dialing => Duration::ZERO,
                (true, false) if working.is_empty() => ORPHAN_HUB_DELAY + extension,
                (true, false) if !is_dialing && candidates.len() <= 2 * HUB_COUNT => ORPHAN_HUB_DELAY,
                (_, false) if self.graph.is_losing_other_regions() => ORPHAN_HUB_DELAY + extension,
                (_, false) => SPARE_HUB_DELAY + 2 * extension,
            };
            if cx.env.now >= *peering.short_since.get_or_insert(cx.env.now) + delay {
                peering.hub_since.get_or_insert(cx.env.now);
            }
        }
        peering.is_hub = peering.hub_since.is_some();
        let is_serving = peering.is_hub && cx.links.iter_links().any(|link| link.is_working && link.is_in_region());
        peering.serving_since = is_serving.then(|| peering.serving_since.unwrap_or(cx.env.now));
        self.graph.uplink_candidates = candidates;
        working
    }

    /// Keeps one link to each other region. The first hub prefers even ranks there, and the second odd ones.
    ///
    /// A hub with several lower ranks in sight is a substitute. An outage within a region makes all its nodes substitutes
    /// at once, so each keeps only two links, over which relays supply it, until it serves a neighbor in the region.
    fn select_cross_links(
        &mut self,
        cx: &mut Context<'_>,
        network: &mut dyn Network,
        hub_position: usize,
    ) -> Vec<NodeId> {
        let (mut selected, regions) = (Vec::new(), self.regions.list_remote_regions());
        let get_ramp_count = |since: Option<Time>| {
            HUB_COUNT + (cx.env.now - since.unwrap_or(cx.env.now)).div_duration_f32(CROSS_DIAL_RAMP) as usize
        };
        let (mut region_count, mut link_count, mut max_extra_dials) = (usize::MAX, usize::MAX, MAX_EXTRA_DIALS);
        if self.graph.uplink_candidates.len() >= 2 * HUB_COUNT {
            region_count = get_ramp_count(self.peering.hub_since);
            link_count = get_ramp_count(self.peering.serving_since);
            max_extra_dials /= regions.len().max(1);
        }
        for region in regions.into_iter().take(region_count) {
            if selected.len() == link_count {
                break;
            }
            let Some(ranked) = self.graph.ranked_members.get(region) else { continue };
            let mut candidates: Vec<_> = ranked.iter().copied().enumerate().take(MAX_CROSS_CANDIDATES).collect();
            candidates.sort_by_key(|(rank, _)| rank % HUB_COUNT != hub_position);
            let mut candidates: Vec<NodeId> = candidates.into_iter().map(|(_, id)| id).collect();
            if candidates.is_empty() {
                let dead = &self.peering.dead_members;
                let first = dead.partition_point(|(dead_region, _)| usize::from(dead_region.0) < region);
                let in_region =
                    dead[first..].iter().take_while(|(dead_region, _)| usize::from(dead_region.0) == region);
                candidates.extend(in_region.take(hub_position + 1).last().map(|(_, id)| *id));
            }
            selected
                .extend(self.select_neighbors(cx, network, &candidates, 1, CROSS_DIAL_WAIT, max_extra_dials).working);
        }
        selected
    }

    /// Dials one dead member in each time slot: a hub any of them, and another node those of its region.
    ///
    /// All probers rotate through the same order from evenly spaced offsets. So each dials every member in one rotation, as
    /// a partial cut requires, and n of them do so together in 1/n of that time. Clock skew only makes the offsets uneven.
    fn probe_dead_member(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) {
        if self.peering.dead_members.is_empty() {
            return;
        }
        let (is_hub, own_region) = (self.peering.is_hub, self.members[cx.env.own_index].region);
        let regions = &self.graph.ranked_members;
        let (probers, interval) = if is_hub {
            let hubs: Vec<NodeId> = regions.iter().flat_map(|ids| ids.iter().copied().take(HUB_COUNT)).collect();
            let interval = PROBE_INTERVAL.min(JOINT_PROBE_INTERVAL * hubs.len().max(HUB_COUNT) as u32);
            (Cow::Owned(hubs), interval)
        } else {
            (Cow::Borrowed(&regions[usize::from(own_region.0)]), PROBE_INTERVAL)
        };
        if cx.env.now < self.peering.probe_slot_end.min(self.peering.probed_at + interval) {
            return;
        }
        // Each node's slots have their own phase, so that a heal does not meet the probes of all nodes at once.
        let interval_us = interval.as_micros() as u64;
        let time_us = cx.env.get_unix_time_us().wrapping_add(cx.env.id.0 % interval_us);
        self.peering.probed_at = cx.env.now;
        self.peering.probe_slot_end = cx.env.now + Duration::from_micros(interval_us - time_us % interval_us);

        let dead = self.peering.dead_members.iter().filter(|(region, _)| is_hub || *region == own_region);
        let mut targets: Vec<NodeId> = dead.map(|(_, id)| *id).collect();
        let offset = probers.iter().filter(|id| **id < cx.env.id).count() * targets.len() / probers.len();
        let Some(position) = (time_us / interval_us + offset as u64).checked_rem(targets.len() as u64) else { return };
        if let Some(member) = self.members.get(*targets.select_nth_unstable(position as usize).1) {
            self.dial(cx, network, member.record.address, DialPurpose::Discovery);
        }
    }

    /// Tells each link to another region whose items it relays, and whether it carries the bulk class.
    pub(super) fn assign_cross_link_roles(&mut self, cx: &mut Context<'_>) -> Vec<RelayAdded> {
        self.peering.has_pending_roles = false;
        let (near, mut new_relays) = (usize::from(cx.env.own_index.0), Vec::new());
        let describe_link = |(connection, link): (ConnectionId, &Link)| {
            let far = self.members.get_index(link.peer.filter(|peer| peer.direction == Direction::Across)?.id)?;
            Some((connection, usize::from(far.0), link.opened_at, link.is_working, is_released(link, cx.env.now)))
        };
        for (connection, far, opened_at, is_working, is_released) in
            cx.links.iter().filter_map(describe_link).collect::<Vec<_>>()
        {
            let Some(role) = cx.links.get_role_mut(connection) else { continue };
            let segments = self.graph.get_segments();
            role.carries_bulk = segments.is_bulk_link(near, far);
            role.is_sole = segments.is_sole_link(near, far);
            role.is_spare = segments.is_spare_link(near, far) || is_released;
            if cx.env.now < opened_at + MIN_RELAY_LINK_AGE {
                self.peering.has_pending_roles = true;
                continue;
            }
            let target = segments.get_segment(far).filter(|_| is_working);
            let relayed_segments = target.map(|target| segments.list_relayed_segments(target)).unwrap_or_default();
            if relayed_segments.len() > role.relayed_segments.len() {
                new_relays.push(RelayAdded(connection));
            }
            role.relayed_segments = relayed_segments;
        }
        new_relays
    }
}
