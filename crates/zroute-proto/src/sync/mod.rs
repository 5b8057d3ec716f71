//! Everything that repairs what flooding missed: anti-entropy, fetches, and queries to owners.

mod anti_entropy;
pub(crate) mod confirmation;
pub(crate) mod fetch;
mod head_requests;
mod holders;
mod merge;
mod merge_queue;
mod repair;
mod routing;
mod serve;
mod survey;
mod transfers;

use std::collections::{BTreeMap, VecDeque};

use zroute_table::OwnerIndex;

use self::fetch::Fetch;
use self::head_requests::HeadRequests;
use self::holders::Holders;
use self::merge_queue::MergeQueue;
use self::repair::Repair;
use self::serve::SnapshotQuery;
use self::survey::PendingSurvey;
use self::transfers::Transfers;
use crate::data::label::NodeId;
use crate::data::version_set::Coverage;
use crate::encoding::HashMap;
use crate::network::ConnectionId;
use crate::timers::Time;

#[derive(Debug, Default)]
pub(crate) struct Synchronization {
    /// Owners of which this node lacks known versions.
    pub fetches: BTreeMap<OwnerIndex, Fetch>,
    /// The link for the next round of anti-entropy, if not a random one.
    preferred_link: Option<ConnectionId>,
    /// The link whose fetch requests were served last.
    served_link: Option<ConnectionId>,
    /// Unanswered queries, at most one from each member.
    snapshot_queries: VecDeque<SnapshotQuery>,
    transfers: Transfers,
    merges: MergeQueue,
    /// Owners merged since the tree's neighbors were last told.
    merged_owners: Vec<(NodeId, Coverage)>,
    /// This node's own versions at the last two rounds of anti-entropy, oldest first.
    own_coverages: [Option<Coverage>; 2],
    head_requests: HeadRequests,
    pub holders: Holders,
    /// The earliest time of the next head query.
    next_head_query_at: Time,
    /// That query repeats every open one, of this node and of its children.
    repeats_head_queries: bool,
    /// The link on which each node's last query arrived, and when. Answers return along it.
    reverse_paths: HashMap<NodeId, (ConnectionId, Time)>,
    /// The last nonce of a head query or survey. It starts at a random value, so no earlier process's answer matches.
    last_nonce: u64,
    /// The last repair of corruption.
    repair: Option<Repair>,
    surveys: Vec<PendingSurvey>,
    /// The driver's text for survey answers.
    description: String,
}

impl Synchronization {
    pub(crate) fn new(first_nonce: u64) -> Self {
        Self { last_nonce: first_nonce, ..Self::default() }
    }
}
