//! [`Synchronizer`]: the repair of what flooding missed, by anti-entropy, fetches, and queries to owners.

mod anti_entropy;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use zroute_table::OwnerIndex;

pub(crate) use self::anti_entropy::OwnHeadDiffers;
use self::confirmation::OpenQuery;
use self::disputes::Dispute;
use self::fetch::Fetch;
use self::head_requests::HeadRequests;
pub(crate) use self::holders::HolderCheck;
use self::holders::Holders;
use self::merge_queue::MergeQueue;
use self::page_cache::PageCache;
use self::quarantine::schedule_quarantine_reports;
use self::repair::Repair;
use self::routing::ReversePath;
pub(crate) use self::serve::SnapshotQuery;
use self::survey::PendingSurvey;
use crate::data::label::NodeId;
use crate::detector::FailureDetector;
use crate::encoding::HashMap;
use crate::environment::Environment;
use crate::identity::dots::DotSet;
use crate::link::{LinkEvent, LinkSet};
use crate::network::ConnectionId;
use crate::rate_limiter::RateLimiter;
use crate::replicas::{OwnerState, ReplicaEvent, ReplicaStore};
use crate::state::LifecycleState;
use crate::timers::{Time, Timer, millis};
use crate::topology::Topology;
use crate::wire::{FetchRequest, MapEntry, Routed};

mod bypass;
mod confirmation;
mod disputes;
mod fetch;
mod head_requests;
mod holders;

mod merge_queue;
mod page_cache;
mod quarantine;
mod repair;
mod routing;
mod seeds;
mod serve;
mod survey;
mod writer_queries;

/// Least time between two reports of merged owners.
const MERGE_REPORT_INTERVAL: Duration = millis(10);

/// A node catches up while it waits for more owners than this, and than the members divided by the second.
const MIN_CATCH_UP_OWNERS: usize = 16;
const CATCH_UP_DIVISOR: usize = 16;

/// What the synchronizer uses.
pub(crate) struct Context<'a> {
    pub env: &'a mut Environment,
    pub state: LifecycleState,
    pub links: &'a mut LinkSet,
    pub topology: &'a Topology,
    /// Only for the times since death in link map entries, and that of the last suspension.
    pub detector: &'a FailureDetector,
    pub replicas: &'a mut ReplicaStore,
}

impl Context<'_> {
    fn get_owner(&self, id: NodeId) -> Option<&OwnerState> {
        Some(&self.replicas[self.topology.get_index(id)?])
    }

    fn create_map_entry(&self, index: OwnerIndex) -> MapEntry {
        self.topology[index].to_map_entry(self.detector.report_death(self.env.now, index))
    }
}

/// The synchronizer's state for one link.
#[derive(Debug, Default)]
struct Session {
    digest_answered_at: Option<Time>,
    /// When this node has sent a digest that the neighbor is still to answer.
    digest_sent_at: Option<Time>,
    /// The arrival of the neighbor's last answer to a digest.
    differences_received_at: Option<Time>,
    /// [`Synchronizer::request_seed_maps`] has asked the neighbor.
    is_map_requested: bool,
    fetch_queue: VecDeque<FetchRequest>,
    /// Size of the snapshots sent that the neighbor has not reported as consumed.
    outstanding_reply_bytes: usize,
    /// Size of the neighbor's snapshots that this node has consumed since its last report.
    consumed_reply_bytes: usize,
    /// When the neighbor last answered a fetch request of this node.
    fetch_answered_at: Time,
    /// A fetch request has been overdue since that time.
    is_stalled: bool,
    routed_queue: Vec<Routed>,
    /// Encoded size of `routed_queue`.
    routed_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Synchronizer {
    sessions: BTreeMap<ConnectionId, Session>,
    /// Owners of which this node lacks known versions.
    fetches: BTreeMap<OwnerIndex, Fetch>,
    /// The fetches that had sent a request at the last pass. Flooding ends most others.
    requested_fetch_count: usize,
    /// Paces the fetches of versions that the bulk class may still deliver.
    queued_owner_limiter: RateLimiter,
    /// Masked owners for which a request has used a slow link.
    delayed_owners: BTreeSet<OwnerIndex>,
    /// The link for the next round of anti-entropy, if not a random one.
    preferred_link: Option<ConnectionId>,
    /// What the last round has found, and its link if the round before has found it too.
    dispute: Option<Dispute>,
    disputed_link: Option<ConnectionId>,
    /// The link whose fetch requests were served last.
    served_link: Option<ConnectionId>,
    /// Unanswered queries, at most one from each member.
    snapshot_queries: VecDeque<SnapshotQuery>,

    merges: MergeQueue,
    page_cache: PageCache,
    /// Owners merged since the tree's neighbors were last told.
    merged_owners: Vec<(NodeId, DotSet)>,
    /// This node's own versions at the last two rounds of anti-entropy, oldest first.
    own_coverages: [Option<DotSet>; 2],
    /// The queries of the owners whose confirmation is [`Confirmation::Asking`]. Other entries are outdated.
    open_queries: BTreeMap<OwnerIndex, OpenQuery>,
    head_requests: HeadRequests,
    holders: Holders,
    /// The earliest time of the next head query.
    next_head_query_at: Time,
    /// That query repeats every open one, of this node and of its children.
    repeats_head_queries: bool,
    reverse_paths: HashMap<NodeId, ReversePath>,
    /// The last nonce of a head query or survey. It starts at a random value, so no earlier process's answer matches.
    last_nonce: u64,
    /// The last repair.
    repair: Option<Repair>,
    surveys: Vec<PendingSurvey>,
    /// The driver's text for survey answers.
    description: String,
    /// The last agent with which a handshake has found no common protocol version, and the time of that.
    incompatible_peer: Option<(SocketAddr, Time)>,
}

impl Synchronizer {
    pub(crate) fn new(first_nonce: u64) -> Self {
        Self { last_nonce: first_nonce, ..Self::default() }
    }

    pub(crate) fn count_fetches(&self) -> usize {
        self.fetches.len()
    }

    /// Returns whether this node waits for the answers or rows of many of the `member_count` members.
    pub(crate) fn is_catching_up(&self, member_count: usize) -> bool {
        self.open_queries.len() + self.requested_fetch_count > MIN_CATCH_UP_OWNERS.max(member_count / CATCH_UP_DIVISOR)
    }

    pub(crate) fn handle_link_event(&mut self, cx: &mut Context<'_>, event: LinkEvent) {
        match event {
            LinkEvent::Opened(connection) => _ = self.sessions.insert(connection, Session::default()),
            LinkEvent::StartedWorking(connection) => {
                self.sync_new_link(cx, connection);
                self.start_bypass(cx, connection);
            }
            LinkEvent::StoppedWorking(connection) => self.release_fetches(cx, connection),
            LinkEvent::Closed(connection) => {
                self.sessions.remove(&connection);
                self.release_fetches(cx, connection);
            }
            LinkEvent::SubscriptionSent { connection, .. } if cx.links.contains(connection) => self.shorten_waits(cx),
            LinkEvent::ItemsShed(connection) => Self::offer_shed_owners(cx, connection),
            LinkEvent::DataLost(connection) => self.request_anti_entropy(cx, connection),
            _ => {}
        }
    }

    pub(crate) fn handle_replica_event(&mut self, cx: &mut Context<'_>, event: ReplicaEvent) {
        match event {
            ReplicaEvent::FetchNeeded { index, target, grace } => self.request_fetch(cx, index, &target, grace, None),
            ReplicaEvent::ConfirmationNeeded { index, valid_from } => self.open_query(cx, index, valid_from),
            ReplicaEvent::WriterNeeded(owner, writer) => self.send_writer_query(cx, owner, writer),
            ReplicaEvent::Cleared(index) => self.discard_fetch(cx, index),
            ReplicaEvent::Merged(owner, coverage) => {
                self.merged_owners.push((owner, coverage));
                cx.env.timers.schedule_throttled(Timer::Messages, MERGE_REPORT_INTERVAL);
            }
            ReplicaEvent::Quarantined => schedule_quarantine_reports(cx.env),
            ReplicaEvent::SpaceNeeded => {
                let owners = cx.replicas.list_owners_with_hidden_rows(cx.env);
                self.send_routed(cx, &owners, crate::wire::Payload::SPACE_SHORTAGE);
            }
        }
    }

    /// Handles the events of the synchronizer's own last call to the replica store, before it goes on with a fetch.
    fn drain_replica_events(&mut self, cx: &mut Context<'_>) {
        while let Some(event) = cx.replicas.poll_event() {
            self.handle_replica_event(cx, event);
        }
    }

    /// Repeats what a rejected message on `connection` may have asked or answered.
    pub(crate) fn repeat_requests(&mut self, cx: &mut Context<'_>, connection: ConnectionId) {
        self.sessions.entry(connection).and_modify(|session| session.digest_sent_at = None);
        self.release_fetches(cx, connection);
        self.repeat_head_queries(cx);
        self.open_reply_window(cx, connection, u64::MAX);
    }
}
