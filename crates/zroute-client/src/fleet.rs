//! The state of one agent and of the fleet as that agent sees it.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// The state of one agent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct Status {
    /// The node's name.
    pub node: String,
    /// The node's region.
    pub region: String,
    /// Whether the agent has completed its start and accepts writes.
    pub ready: bool,
    /// Whether lookups are answered as up to date.
    pub fresh: bool,
    /// The number of rows held, routable or not.
    pub row_count: u64,
    /// A hexadecimal digest of every held row's owner, version and content.
    pub digest: String,
    /// This node's highest version.
    pub version: u64,
    /// Whether this node is drained.
    pub drained: bool,
    /// The number of live members, this node included.
    pub alive_count: u64,
    /// The number of dead members whose rows are retained.
    pub dead_count: u64,
    /// The number of live members whose rows are unreadable until this node has caught up with them.
    pub masked_count: u64,
    /// The number of working links to peers.
    pub link_count: u64,
    /// The number of row changes applied since the agent started. Sample it twice for a rate.
    pub change_count: u64,
    /// The number of entries in the quarantine.
    pub quarantine_count: u64,
    /// Conditions that need an operator's attention, one sentence each.
    pub warnings: Vec<String>,
    /// The file that proxies map.
    pub table_path: String,
    /// The address on which the agent listens for peers.
    pub gossip_address: String,
    /// The first address on which the agent serves this API.
    pub api_address: String,
    /// All addresses on which the agent serves this API.
    pub api_addresses: Vec<String>,
    /// The address on which the agent serves DNS.
    pub dns_address: Option<String>,
    /// The address on which the agent serves xDS.
    pub xds_address: Option<String>,
    /// Public fingerprints of the loaded cluster keys, in the order of the key file.
    pub key_fingerprints: Vec<String>,
    /// The agent's release.
    pub agent_version: String,
    /// The newest version of the peer protocol that the agent supports.
    pub protocol_version: u32,
    /// The agent's process id.
    pub process_id: u32,
    /// Seconds since the agent started.
    pub uptime_seconds: u64,
    /// Only on a follower: the agent that it follows, which is empty while it has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upstream: Option<String>,
}

/// Whether a chain of working links leads to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "lowercase")]
pub enum MemberStatus {
    /// The node is reachable.
    Alive,
    /// No live node has a link to the node.
    Dead,
}

impl MemberStatus {
    /// Returns the name that the API uses.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Alive => "alive",
            Self::Dead => "dead",
        }
    }
}

/// One server of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Member {
    /// The node's name.
    pub node: String,
    /// The node's region.
    pub region: String,
    /// The address that peers dial.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
    /// Whether the node is alive.
    pub status: MemberStatus,
    /// Whether the node's running instances are routable here.
    pub routable: bool,
    /// `routable`, or why the node's instances are not.
    pub verdict: crate::Verdict,
    /// The number of the node's rows held here.
    pub row_count: u64,
    /// The highest of the node's versions seen here.
    pub version: u64,
    /// The number of the node's links to other nodes.
    pub link_count: u64,
    /// The number of changes to the node's rows applied here since this agent started.
    pub change_count: u64,
    /// Seconds since the node died.
    pub dead_seconds: Option<u64>,
    /// The age in milliseconds of the node's last heartbeat here. Absent for this node, and before the first one.
    #[serde(default)]
    pub lag_ms: Option<u64>,
}

/// All known servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Members {
    /// Sorted by name.
    pub members: Vec<Member>,
}

/// The working links from one region to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RegionLink {
    /// The region at the other end.
    pub region: String,
    /// The number of links.
    pub link_count: u64,
    /// The lowest round-trip time that a node of the region reports, in milliseconds.
    pub rtt_ms: Option<f64>,
}

/// One region of the fleet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Region {
    /// The region's name.
    pub region: String,
    /// The number of live members.
    pub alive_count: u64,
    /// The number of dead members.
    pub dead_count: u64,
    /// The number of rows that the region's members own.
    pub row_count: u64,
    /// Links to other regions, sorted by name.
    pub links: Vec<RegionLink>,
}

/// All known regions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Regions {
    /// Nearest first.
    pub regions: Vec<Region>,
}

/// One live node's part in a survey.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default)]
pub struct SurveyNode {
    /// The node's name.
    pub node: String,
    /// The node's region.
    pub region: String,
    /// Whether the node answered before the timeout. If not, the remaining fields are empty.
    pub answered: bool,
    /// Whether the node's table is published and fresh.
    pub ready: bool,
    /// The number of rows that the node holds.
    pub row_count: u64,
    /// The node's table digest. Digests differ between healthy nodes while changes are in flight.
    pub digest: String,
    /// The number of owners for which the node lacks versions that the surveying node had when the survey began.
    pub lagging_owner_count: u64,
    /// The number of owners for which the node has seen the same versions as the surveying node but holds other rows.
    pub differing_owner_count: u64,
    /// The node's release and the fingerprints of its keys.
    pub description: String,
}

/// A comparison of every live node's table with the table of the node that was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Survey {
    /// Whether no server is dead or missing, and every node answered, is ready, and neither lags nor differs.
    pub consistent: bool,
    /// Every live node, sorted by name.
    pub nodes: Vec<SurveyNode>,
    /// The dead members, which could not be checked, sorted by name.
    #[serde(default)]
    pub unreachable: Vec<String>,
    /// A lower bound on the servers that are no members because they have missed an upgrade.
    #[serde(default)]
    pub missing_count: u64,
}
