//! Settings and initial state of a node.

use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Duration;

use serde::de::value::{Error as ValueError, StrDeserializer};
use serde::{Deserialize, Serialize};
use zroute_table::Writer;

use crate::data::label::InvalidLabel;
use crate::limits::MAX_PAGE_BYTES;
use crate::limits::MAX_WRITERS;
use crate::log::Replay;
use crate::stored_member::{PurgedName, StoredMember};

/// Bound on the flush intervals. A hello may leave one interval early, so they stay well below the hello interval.
const MAX_FLUSH_US: u32 = 100_000;

/// Settings of one node. None of them affects whether a transaction is valid.
#[derive(Clone, Debug)]
pub struct Config {
    /// Node name, unique in the fleet.
    pub node: String,
    /// Region name.
    pub region: String,
    /// Address at which peers reach this node.
    pub advertise_address: SocketAddr,
    /// The driver's socket is bound to `advertise_address`, so no other process of this host receives there.
    pub has_bound_address: bool,
    /// Identifies, within the host's boot, an exclusive lock that this process holds until it ends.
    pub lock_id: Option<u64>,
    /// A hash of the cluster's name. A table or a checkpoint that was written under another is not used.
    pub cluster_id: u32,
    /// [`Replay::get_table_id`] of a log that the driver has accepted for this cluster. That table and the checkpoint
    /// belong to the log, so they are used under any `cluster_id`, as after a rename of the cluster.
    pub logged_table_id: Option<u64>,
    /// The previous process has kept its table at another location, so the one that this process resumes may be outdated.
    pub has_moved_table: bool,
    /// Found a cluster if the disk is empty and no seed answers.
    pub bootstrap: bool,
    /// Addresses to dial in order to join.
    pub seeds: Vec<SocketAddr>,
    /// Further seeds are host names, which the driver resolves and passes to [`crate::Node::set_seeds`].
    pub has_seed_names: bool,
    /// One of those names has had no address yet.
    pub has_unresolved_seeds: bool,
    /// How long the rows of a dead owner are kept. A longer time saves fetching them again, and costs their memory.
    pub retention: Duration,
    /// Sustained rate at which this node accepts changes. Every node applies them, so keep it within what the
    /// smallest server can absorb from several owners at once.
    pub max_changes_per_second: u32,
    /// Number of changes that this node accepts at once above that rate.
    pub max_burst_changes: u32,
    /// Refuses a client's write that ends too many of this node's routes, which contains a faulty orchestrator. It is
    /// off by default because it also delays real stops. See `journal/design/change-history.md`.
    pub max_route_removal: Option<RouteRemovalLimit>,
    /// Fleet-wide row count above which this node refuses its own new rows beyond its fair share. It defers a peer that alone has twice as many.
    pub max_table_rows: usize,
    /// The same limit in bytes of the route table.
    pub max_table_bytes: usize,
    /// With this many writers, the node retires the earliest three quarters. Peers then fetch its rows again. It must
    /// leave a margin to [`MAX_WRITERS`], since a retirement needs a fresh table and a working disk.
    pub writer_retirement_count: usize,
    /// Sizes for snapshots in pages.
    pub page_limits: PageLimits,
    /// Emit [`crate::Event::Applied`].
    pub trace_transactions: bool,
    /// Flooding parameters.
    pub tuning: Tuning,
}

/// The share of a node's routes that clients may end within a sliding window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouteRemovalLimit {
    /// Of the most routes that the node has had within the window.
    pub percent: u8,
    /// The length of the window.
    pub window: Duration,
}

impl std::fmt::Display for RouteRemovalLimit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}%/{:?}", self.percent, self.window)
    }
}

impl Config {
    /// Returns the default settings for a node.
    pub fn new(node: impl Into<String>, region: impl Into<String>, advertise_address: SocketAddr) -> Self {
        Self {
            node: node.into(),
            region: region.into(),
            advertise_address,
            has_bound_address: true,
            lock_id: None,
            cluster_id: 0,
            logged_table_id: None,
            has_moved_table: false,
            bootstrap: false,
            seeds: Vec::new(),
            has_seed_names: false,
            has_unresolved_seeds: false,
            retention: Duration::from_secs(72 * 3600),
            max_changes_per_second: 10_000,
            max_burst_changes: 500_000,
            max_route_removal: None,
            max_table_rows: 10_000_000,
            max_table_bytes: 3 << 30,
            writer_retirement_count: MAX_WRITERS / 4 * 3,
            page_limits: PageLimits::default(),
            trace_transactions: false,
            tuning: Tuning::default(),
        }
    }

    /// Returns the seeds apart from this node's own address.
    pub(crate) fn iter_other_seeds(&self) -> impl Iterator<Item = SocketAddr> {
        self.seeds.iter().copied().filter(|seed| *seed != self.advertise_address)
    }
}

/// Sizes for snapshots in pages. Tests lower them, so that small owners take many pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageLimits {
    /// Size of the largest page that this node sends, at most [`MAX_PAGE_BYTES`].
    pub max_page_bytes: usize,
    /// Pages of one owner that are kept outside the table, so that lookups see their merge whole. An owner that is
    /// further ahead is masked until its merge ends.
    pub max_staged_bytes: usize,
}

impl Default for PageLimits {
    fn default() -> Self {
        Self { max_page_bytes: MAX_PAGE_BYTES, max_staged_bytes: 48 << 20 }
    }
}

/// Trade-offs between propagation time, CPU and bandwidth. `journal/design/flooding.md` has the measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Which links carry every change.
    pub topology: FloodingTopology,
    /// Interval between the batches that a hub sends into its region, for items that have come the fleet's longest way.
    /// Every node wakes once per batch. Where few members get such items, it is down to a third of this.
    pub tree_flush_us: u32,
    /// The same for items that have come a much shorter way, and between the batches to near regions. Above 30,000,
    /// tails between the batches undo the gain.
    pub max_tree_flush_us: u32,
    /// Interval between the batches that a hub sends to the farthest regions. Nearer ones get fewer, larger batches.
    pub cross_flush_us: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            topology: FloodingTopology::Tree,
            tree_flush_us: 12_000,
            max_tree_flush_us: 30_000,
            cross_flush_us: 4_000,
        }
    }
}

impl Tuning {
    /// Returns the least interval between a hub's batches, if `far_share` of the members are at the ends of the fleet.
    ///
    /// Only those wake at that interval, so their wake-ups add up to no more than at `tree_flush_us` for all.
    pub(crate) fn get_min_tree_interval(&self, far_share: f32) -> Duration {
        Duration::from_micros((self.tree_flush_us as f32 * far_share.max(1.0 / 3.0)) as u64)
    }

    pub(crate) fn get_max_tree_interval(&self) -> Duration {
        Duration::from_micros(self.max_tree_flush_us.max(self.tree_flush_us).into())
    }
}

/// Parses `KEY=VALUE,...` in any letter case. Keys that are left out keep their defaults.
impl FromStr for Tuning {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut tuning = Self::default();
        for assignment in text.to_ascii_lowercase().split(',') {
            let (key, value) = assignment.split_once('=').ok_or("expected KEY=VALUE, such as tree_flush_us=5000")?;
            let (key, value) = (key.trim().replace('-', "_"), value.trim());
            match key.as_str() {
                "topology" => tuning.topology = parse_variant(value)?,
                "tree_flush_us" => tuning.tree_flush_us = parse_flush_interval(value)?,
                "max_tree_flush_us" => tuning.max_tree_flush_us = parse_flush_interval(value)?,
                "cross_flush_us" => tuning.cross_flush_us = parse_flush_interval(value)?,
                _ => {
                    return Err(format!(
                        "unknown field `{key}`, expected topology, tree_flush_us, max_tree_flush_us or cross_flush_us"
                    ));
                }
            }
        }
        Ok(tuning)
    }
}

fn parse_variant<'a, T: Deserialize<'a>>(name: &str) -> Result<T, String> {
    T::deserialize(StrDeserializer::<ValueError>::new(name)).map_err(|error| error.to_string())
}

fn parse_flush_interval(text: &str) -> Result<u32, String> {
    let interval = text.parse().ok().filter(|interval| *interval <= MAX_FLUSH_US);
    interval.ok_or_else(|| format!("invalid flush interval `{text}`, expected 0 to {MAX_FLUSH_US} microseconds"))
}

/// Which links carry every change. All nodes of a fleet must use the same value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FloodingTopology {
    /// A node receives from one uplink, and subscribes to the next when that one stalls.
    #[default]
    Tree,
    /// Every node also links to random members of any region, and every link carries every small transaction.
    /// At 140 nodes it is 4 ms faster than `Tree`, and a failed neighbor causes no failover. It is off because it takes 4
    /// times the CPU and 150 times the cross-region bytes. Turn it on in small fleets whose servers stall often. See
    /// `journal/design/flooding.md`.
    Uniform,
}

pub(crate) const MAX_STORED_ADDRESSES: usize = 64;

/// Addresses that a node stores in order to find the fleet after a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contacts {
    /// Its neighbors, which it redials first.
    pub neighbors: Vec<SocketAddr>,
    /// A sample of the other members.
    pub others: Vec<SocketAddr>,
    /// Former members that were not removed, latest first. They may be running across a long cut.
    #[serde(default)]
    pub purged: Vec<SocketAddr>,
    /// Number of live members, the node included. After a restart of the whole fleet it waits for as many.
    pub alive_count: usize,
    /// Number of members that are not purged, the node included. A start without a table must reach most of them.
    #[serde(default)]
    pub member_count: usize,
    /// Those members, and the removed ones. Releases up to 0.2.0 stored none.
    #[serde(default)]
    pub members: Vec<StoredMember>,
    /// The last names that this node has purged without a removal, oldest first.
    #[serde(default)]
    pub purged_names: Vec<PurgedName>,
    /// The driver has read these from a copy of the file that it wrote, so the disk may be a backup.
    #[serde(skip)]
    pub is_copy: bool,
}

impl Contacts {
    /// Returns whether the node was the whole fleet, which lets it start without a peer.
    pub fn is_sole_member(&self) -> bool {
        self.alive_count <= 1 && self.neighbors.is_empty()
    }
}

/// What the driver read from its environment before the start.
pub struct Startup {
    /// An empty, unpublished table, or the previous process's if [`crate::can_resume_table`] accepts it.
    pub table: Writer,
    /// The replayed log, if the file exists.
    pub replay: Option<Replay>,
    /// The last [`crate::Event::SaveContacts`], if any.
    pub contacts: Option<Contacts>,
    /// Wall-clock time. It orders link records, is a floor for versions and serves diagnostics. It orders no writes.
    pub unix_time_us: u64,
    /// The host's monotonic clock, which also runs between two processes.
    pub host_time: Duration,
    /// Hash of the kernel's boot ID.
    pub boot_id: u64,
    /// Seed of all random choices. It must differ between starts.
    pub seed: u64,
}

/// Why a node cannot start. Nothing has been written.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The node or region name is invalid.
    #[error("{field} {value:?} is invalid: {source}")]
    InvalidName {
        /// `node` or `region`.
        field: &'static str,
        /// The name.
        value: String,
        /// The rule that it breaks.
        source: InvalidLabel,
    },
    /// The log was written by another node.
    #[error("the log belongs to node {0:?}")]
    ForeignLog(String),
    /// The log cannot be read a second time.
    #[error(transparent)]
    Log(#[from] crate::log::LogError),
    /// The log's rows do not fit in the table.
    #[error("cannot store the log's rows: {0}")]
    Capacity(#[from] zroute_table::CapacityError),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_tuning_field_is_parsed() {
        let text = "Topology=Uniform,tree-flush-us=1,max_tree_flush_us=2, cross_flush_us = 3";
        let expected =
            Tuning { topology: FloodingTopology::Uniform, tree_flush_us: 1, max_tree_flush_us: 2, cross_flush_us: 3 };
        assert_eq!(text.parse(), Ok(expected));
    }

    #[test]
    fn tuning_error_names_the_invalid_text() {
        for (text, expected) in [("flsh=fixed", "flsh"), ("topology=ring", "ring"), ("tree_flush_us=100001", "100001")]
        {
            assert!(text.parse::<Tuning>().unwrap_err().contains(expected));
        }
    }
}
