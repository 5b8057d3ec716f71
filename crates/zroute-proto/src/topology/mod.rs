//! [`Topology`]: the link map, and what follows from it: which links to keep, their roles, and the order of regions.

mod dialing;
mod graph;
mod link_map;
mod next_hop;
mod peering;
mod record_pacing;
mod records;
mod region_distance;
mod regions;
mod relay_tree;
mod release;
mod removals;
mod search;
mod segments;
mod standby;
mod stored_members;
#[cfg(test)]
mod tests;

use std::ops::Index;
use std::sync::Arc;
use std::time::Duration;

use zroute_table::{OwnerIndex, RegionIndex};

pub(crate) use self::graph::Graph;
use self::link_map::LinkMap;
pub(crate) use self::link_map::Member;
use self::peering::Peering;
pub use self::records::RecordInterner;
pub(crate) use self::records::{DuplicateName, EntryKind};
use self::records::{OwnRecordState, schedule_record};
use self::regions::Regions;
use self::search::PathSearch;
pub(crate) use self::segments::SegmentId;
use crate::config::Contacts;
use crate::data::label::NodeId;
use crate::environment::Environment;
use crate::limits::HUB_COUNT;
use crate::link::{LinkEvent, LinkSet};
use crate::network::ConnectionId;
use crate::rate_limiter::MemberLimiters;
use crate::state::LifecycleState;
use crate::timers::{Time, Timer, millis};
use crate::wire::LinkRecord;

/// Least time between two updates of the topology, plus [`TOPOLOGY_INTERVAL_PER_MEMBER`] for each member.
const MIN_TOPOLOGY_INTERVAL: Duration = millis(10);
const TOPOLOGY_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(25);
/// An update visits the whole link map. While the map keeps changing, updates are this far apart for each of its links.
const SUSTAINED_INTERVAL_PER_EDGE: Duration = Duration::from_micros(30);
/// The same for each member, between two updates of the stored members.
const CONTACTS_INTERVAL_PER_MEMBER: Duration = millis(2);
/// Least time between two updates of the stored addresses.
const CONTACTS_INTERVAL: Duration = millis(1000);
/// Least time between two selections of neighbors that changes of the links cause.
const MIN_PEERING_INTERVAL: Duration = millis(20);

/// What the topology uses.
pub(crate) struct Context<'a> {
    pub env: &'a mut Environment,
    pub state: LifecycleState,
    pub links: &'a mut LinkSet,
}

/// A link has begun to relay further segments, whose earlier items the neighbor may lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RelayAdded(pub ConnectionId);

pub(crate) struct Topology {
    members: LinkMap,
    regions: Regions,
    graph: Graph,
    own_record: OwnRecordState,
    record_interner: RecordInterner,
    notice_limiters: MemberLimiters,
    peering: Peering,
    /// The earliest time of the next dials of [`Self::dial_bypasses`].
    next_bypass_at: Time,
    search: PathSearch,
}

impl Index<OwnerIndex> for Topology {
    type Output = Member;

    fn index(&self, index: OwnerIndex) -> &Member {
        &self.members[index]
    }
}

impl Topology {
    /// `regions` are those of the table, nearest first. The first is this node's own.
    pub(crate) fn new(
        env: &Environment,
        first_sequence: u64,
        boot_id: u64,
        regions: &[(RegionIndex, String)],
        contacts: Contacts,
    ) -> Self {
        let record = LinkRecord {
            node: env.config.node.clone(),
            region: env.config.region.clone(),
            unknown_fields: Default::default(),
            region_distance: Default::default(),
            address: env.config.advertise_address,
            incarnation: env.incarnation,
            boot_id,
            lock_id: env.config.lock_id,
            sequence: first_sequence,
            uptime_s: 0,
            superseded_incarnations: Vec::new(),
            is_established: false,
            is_ready: false,
            is_provisional: false,
            last_writer: None,
            links: Vec::new(),
        };
        let mut topology = Self {
            members: LinkMap::default(),
            regions: Regions::default(),
            graph: Graph::default(),
            own_record: OwnRecordState::default(),
            record_interner: Box::new(Arc::new),
            notice_limiters: MemberLimiters::default(),
            peering: Peering::new(contacts),
            next_bypass_at: env.now,
            search: PathSearch::default(),
        };
        regions.iter().for_each(|(index, name)| topology.regions.add(*index, name));
        topology.add_member(env.own_index, regions[0].0, record);
        topology
    }

    pub(crate) fn add_region(&mut self, index: RegionIndex, name: &str) {
        self.regions.add(index, name);
    }

    pub(crate) fn remove_region(&mut self, index: RegionIndex) {
        self.regions.remove(index);
    }

    pub(crate) fn add_member(&mut self, index: OwnerIndex, region: RegionIndex, record: LinkRecord) {
        let (id, record) = (NodeId::from_name(&record.node), (self.record_interner)(record));
        self.members.insert(Member {
            id,
            index,
            region,
            removal: self.peering.unlisted_members.remove(&id).and_then(|stored| stored.removal),
            sequence: record.sequence,
            record,
        });
        self.peering.unnamed_member_count = self.peering.unnamed_member_count.saturating_sub(1);
        self.graph.invalidate_all_records();
    }

    pub(crate) fn remove_member(&mut self, index: OwnerIndex) {
        self.retain_removal(index);
        self.members.remove(index);
        self.graph.invalidate_all_records();
    }

    pub(crate) fn set_member_region(&mut self, env: &mut Environment, index: OwnerIndex, region: RegionIndex) {
        self.members[index].region = region;
        self.graph.invalidate_all_records();
        self.schedule_update(env);
    }

    pub(crate) fn get_index(&self, id: NodeId) -> Option<OwnerIndex> {
        self.members.get_index(id)
    }

    pub(crate) fn get_member(&self, id: NodeId) -> Option<&Member> {
        self.members.get(id)
    }

    /// Iterates in ascending order of index.
    pub(crate) fn iter_members(&self) -> impl Iterator<Item = &Member> {
        self.members.iter()
    }

    pub(crate) fn count_members(&self) -> usize {
        self.members.len()
    }

    /// Returns the highest index plus one.
    pub(crate) fn get_index_end(&self) -> usize {
        self.members.get_index_end()
    }

    pub(crate) fn get_graph(&self) -> &Graph {
        &self.graph
    }

    pub(crate) fn get_regions(&self) -> &Regions {
        &self.regions
    }

    pub(crate) fn is_hub(&self) -> bool {
        self.peering.is_hub
    }

    /// Returns the lowest reachable ranks of this node's region.
    pub(crate) fn list_regional_hubs(&self, env: &Environment) -> [Option<NodeId>; HUB_COUNT] {
        let ranked = self.graph.ranked_members.get(usize::from(self[env.own_index].region.0));
        std::array::from_fn(|rank| ranked?.get(rank).copied())
    }

    /// Returns the most nodes that this one has seen join at once.
    pub(crate) fn get_peak_joiner_count(&self) -> usize {
        self.own_record.pacing.get_peak_joiner_count()
    }

    pub(crate) fn handle_link_event(&mut self, env: &mut Environment, event: LinkEvent) {
        match event {
            LinkEvent::Opened(connection) if self.is_speculative_dial(connection) => {
                self.search.has_new_connection = true;
                env.timers.schedule(Timer::Peering, env.now);
            }
            LinkEvent::StartedWorking(connection) => self.complete_dial(connection),
            LinkEvent::Closed(connection) | LinkEvent::Aborted(connection) => self.fail_dial(env, connection),
            LinkEvent::Changed { adjacency_count } => {
                env.timers.schedule_throttled(Timer::Peering, MIN_PEERING_INTERVAL);
                schedule_record(env, adjacency_count);
            }
            _ => {}
        }
    }

    /// Schedules the replacement of a member that has died as a neighbor and as a contact.
    pub(crate) fn handle_death(&self, env: &mut Environment) {
        env.timers.schedule(Timer::Peering, env.now);
        env.timers.schedule_throttled(Timer::Contacts, CONTACTS_INTERVAL);
    }

    /// Sets the dead members that are not purged, which this node probes.
    pub(crate) fn set_dead_members(&mut self, indexes: impl Iterator<Item = OwnerIndex>) {
        self.peering.dead_members.clear();
        self.peering.dead_members.extend(indexes.map(|index| (self.members[index].region, self.members[index].id)));
        self.peering.dead_members.sort_unstable();
    }

    pub(crate) fn schedule_update(&self, env: &mut Environment) {
        let interval = MIN_TOPOLOGY_INTERVAL + TOPOLOGY_INTERVAL_PER_MEMBER * self.members.len() as u32;
        env.timers.schedule_throttled(Timer::Topology, interval);
    }

    /// Recomputes the graph and the distances of regions. Update liveness next, and then call [`Self::finish_update`].
    pub(crate) fn update_graph(&mut self, env: &mut Environment) {
        self.graph.rebuild(&self.members, env.own_index, self.regions.len());
        env.timers.charge_run(Timer::Topology, env.now, SUSTAINED_INTERVAL_PER_EDGE * self.graph.count_edges() as u32);
        env.timers.schedule(Timer::Topology, self.regions.update_rtts(env.now, &self.graph, &self.members));
        self.own_record.pacing.observe_joiners(self.graph.joining_count);
        if self.peering.is_hub {
            self.regions.update_lead_times(&self.graph);
        }
    }

    /// Sorts the regions by their distances. Returns the order if it has changed.
    pub(crate) fn update_region_order(&mut self) -> Option<&[RegionIndex]> {
        self.regions.update_order()
    }

    /// Applies the new graph to this node's own links.
    pub(crate) fn finish_update(
        &mut self,
        cx: &mut Context<'_>,
        is_routable: impl Fn(OwnerIndex) -> bool,
    ) -> Vec<RelayAdded> {
        if self.has_unpublished_path(cx, is_routable) {
            self.schedule_own_record(cx);
        }
        cx.env.timers.schedule(Timer::Links, cx.env.now);
        cx.env.timers.schedule(Timer::Peering, cx.env.now);
        // Until the first peer is stored, the next start would not wait for it.
        let contacts_interval =
            if self.peering.contacts.member_count == 1 { Duration::ZERO } else { CONTACTS_INTERVAL };
        cx.env.timers.schedule_throttled(Timer::Contacts, contacts_interval);
        self.assign_cross_link_roles(cx)
    }
}
