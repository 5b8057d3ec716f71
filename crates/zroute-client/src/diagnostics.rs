//! Answers to an operator's questions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Route;

/// Whether an instance is routed on the node that was asked, and if not, the first cause that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Lookups return the instance.
    Routable,
    /// The instance's state is not `running`.
    NotRunning,
    /// The owner is dead.
    Dead,
    /// The owner is drained.
    Drained,
    /// This node has not caught up with the owner.
    Masked,
    /// The owner's host rebooted and the row has not been written since.
    HostRebooted,
    /// An operator muted the owner on this node.
    Muted,
    /// The row's lease was not renewed.
    Expired,
    /// The row's check does not pass.
    Unhealthy,
    /// Two histories of the owner disagree on the row, and it has not been written since.
    Conflict,
    /// A cause that only a newer agent knows.
    #[serde(other)]
    Unknown,
}

impl Verdict {
    /// Returns the name that the API uses.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Routable => "routable",
            Self::NotRunning => "not_running",
            Self::Dead => "dead",
            Self::Drained => "drained",
            Self::Masked => "masked",
            Self::HostRebooted => "host_rebooted",
            Self::Muted => "muted",
            Self::Expired => "expired",
            Self::Unhealthy => "unhealthy",
            Self::Conflict => "conflict",
            Self::Unknown => "unknown",
        }
    }
}

/// Why one instance is or is not routed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ExplainedInstance {
    /// The owner's name.
    pub node: String,
    /// Whether lookups on this node return the instance.
    pub routable: bool,
    /// The cause, for programs.
    pub verdict: Verdict,
    /// The cause, as a sentence.
    pub reason: String,
    /// The row. It is absent while the owner is masked, because the copy on this node may be outdated.
    pub row: Option<Route>,
    /// The age in milliseconds of the owner's last heartbeat here. Absent for this node, and before the first one.
    #[serde(default)]
    pub lag_ms: Option<u64>,
    /// Whether the row's check passes. Present if the row has a check and is `starting` or `running`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check_passes: Option<bool>,
    /// Present if the instance is running, and another running row of its owner has the same address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

/// The instances with one id (one per owner), or of one app.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Explanation {
    /// At most `limit` instances, the unroutable ones first.
    pub instances: Vec<ExplainedInstance>,
    /// The number of matching instances.
    pub instance_count: u64,
    /// The number of matching instances that are routable.
    pub routable_count: u64,
    /// Quarantined updates that mention the id or app, or that came from one of the owners.
    pub quarantine: Vec<QuarantineEntry>,
    /// Up to 100 owners whose current rows this node may lack, such as muted and masked ones, each with the cause.
    #[serde(default)]
    pub missing_owners: BTreeMap<String, Verdict>,
    /// Whether the table is stale or incomplete, so that further instances may exist.
    #[serde(default)]
    pub stale: bool,
    /// If no instance matches, the last 10 changes of the id or app.
    #[serde(default)]
    pub history: Vec<crate::HistoryChange>,
}

/// Rejected updates with the same reason, source and detail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct QuarantineEntry {
    /// The kind of rejection, in `snake_case`.
    pub reason: String,
    /// `local` for a write through this agent's API, otherwise the peer.
    pub source: String,
    /// The latest occurrence, in RFC 3339.
    pub time: String,
    /// The number of occurrences.
    pub count: u64,
    /// The first occurrence, in RFC 3339.
    pub first_time: String,
    /// What was wrong. This may quote untrusted input.
    pub detail: String,
    /// The first bytes of the latest occurrence, with non-printable bytes escaped. This is untrusted input.
    pub sample: String,
}

/// The most recently rejected updates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Quarantine {
    /// Latest first.
    pub entries: Vec<QuarantineEntry>,
}

/// The number of changes to one owner's or one app's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ChangeCount {
    /// The owner's or the app's name.
    pub name: String,
    /// The number of row changes that were written during the sample.
    pub change_count: u64,
    /// The number of other changes that the agent applied: those written earlier, and those of a catch-up.
    #[serde(default)]
    pub late_change_count: u64,
}

/// The owners and apps with the most changes during a sample.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Top {
    /// The duration of the sample.
    pub seconds: f64,
    /// The number of row changes that were written during the sample in the whole fleet.
    pub change_count: u64,
    /// The number of other changes that the agent applied: those written earlier, and those of a catch-up.
    #[serde(default)]
    pub late_change_count: u64,
    /// Most changes first, including late ones.
    pub owners: Vec<ChangeCount>,
    /// Most changes first, including late ones.
    pub apps: Vec<ChangeCount>,
}

/// The size of one app.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct AppSummary {
    /// The app's name.
    pub app: String,
    /// The number of rows.
    pub instance_count: u64,
    /// The number of routable rows.
    pub routable_count: u64,
}

/// The result of an app search.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Apps {
    /// The first `limit` matching apps: an exact match, then the others by name.
    pub apps: Vec<AppSummary>,
    /// Whether more apps match.
    pub truncated: bool,
    /// Up to 100 owners whose current rows this node may lack, such as muted and masked ones, each with the cause.
    #[serde(default)]
    pub missing_owners: BTreeMap<String, Verdict>,
}
