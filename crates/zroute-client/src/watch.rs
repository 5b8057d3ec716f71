//! The lines of a watch stream.

use serde::{Deserialize, Serialize};

use crate::{Instance, MemberStatus};

/// One line of `GET /v1/watch`.
///
/// A row's key is (`node`, `id`). To derive routes, keep the last `upsert` of each key, and clear `routable` on all
/// rows of a node whose `member` line has `routable: false`. When a node becomes routable, its rows are sent again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "type", rename_all = "lowercase")]
#[allow(clippy::large_enum_variant, reason = "most events are upserts")]
pub enum WatchEvent {
    /// A row was created or changed, or is part of a snapshot.
    Upsert(Instance),
    /// A row was deleted or left the watched app.
    Delete {
        /// The owner's name.
        node: String,
        /// The row's id.
        id: String,
    },
    /// A node's state changed. A snapshot has this line for each unroutable owner of its rows.
    Member {
        /// The node's name.
        node: String,
        /// Whether the node is alive.
        status: MemberStatus,
        /// Whether the node's running instances are routable.
        routable: bool,
    },
    /// The order of the regions changed.
    Regions {
        /// Nearest first.
        order: Vec<String>,
    },
    /// The agent's table became stale or fresh, or incomplete or complete.
    /// While it is stale, the line repeats in place of the heartbeat.
    Freshness {
        /// Whether `GET /v1/routes` answers 503, or lines have waited 5 s for this reader.
        stale: bool,
        /// Whether routes may be missing, so that an app without a routable row may still have instances.
        #[serde(default)]
        incomplete: bool,
    },
    /// The snapshot is complete.
    Synced {
        /// The regions, nearest first.
        regions: Vec<String>,
        /// Whether `GET /v1/routes` answers 503, or lines have waited 5 s for this reader.
        stale: bool,
        /// Whether routes may be missing, so that an app without a routable row may still have instances.
        #[serde(default)]
        incomplete: bool,
        /// Resumes the watch after this line.
        #[serde(default)]
        cursor: String,
    },
    /// The agent runs and its table is fresh. After `synced`, it arrives at least once a second.
    Heartbeat,
    /// The lines since the previous `commit` or `synced` belong together. No transaction of up to 1,000 changes spans one.
    Commit {
        /// The time from the agent's receipt of the request until the rows had this state.
        elapsed_ms: u64,
        /// Resumes the watch after this line.
        #[serde(default)]
        cursor: String,
    },
    /// The reader fell behind, or its cursor has expired. It must discard its state; a new snapshot follows.
    Reset,
    /// A line from a newer agent, which a client can ignore.
    #[serde(other)]
    Unknown,
}
