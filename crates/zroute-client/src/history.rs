//! The history of changes, and reverts.

use serde::{Deserialize, Serialize};

use crate::{Route, Verdict};

/// Selects the changes that match every given field.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct HistoryFilter {
    /// The row's app before or after the change.
    pub app: Option<String>,
    /// The row's id.
    pub id: Option<String>,
    /// The row's owner.
    pub node: Option<String>,
    /// The writer's `Zroute-Actor`.
    pub actor: Option<String>,
    /// The greatest age.
    pub since_seconds: Option<f64>,
    /// Only the last this many changes.
    pub limit: Option<usize>,
}

/// A change of one row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HistoryChange {
    /// When this agent applied it, in RFC 3339.
    pub time: String,
    /// The row's owner.
    pub node: String,
    /// The row's id.
    pub id: String,
    /// The writer's `Zroute-Actor`. A health verdict and a change from a catch-up have none.
    pub actor: Option<String>,
    /// The change's version. That of a delete from a catch-up is unknown.
    pub version: Option<u64>,
    /// The row that was replaced or deleted.
    pub before: Option<Route>,
    /// The new row.
    pub after: Option<Route>,
    /// `expired` or `unhealthy`, if the new row is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdict: Option<Verdict>,
}

/// One line of `GET /v1/history`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(untagged)]
#[allow(clippy::large_enum_variant, reason = "most lines are changes")]
pub enum HistoryLine {
    /// This agent may lack changes here.
    Gap {
        /// Always true.
        gap: bool,
    },
    /// A change.
    Change(HistoryChange),
}

/// The body of `POST /v1/revert`. It has either `to_version` or `before_actor`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Revert {
    /// A version of this server.
    pub to_version: Option<u64>,
    /// Selects the version before the first change that this server's history has of this actor.
    pub before_actor: Option<String>,
    /// With `before_actor`: the greatest age of that actor's changes. An older gap then does not prevent the revert.
    pub since_seconds: Option<f64>,
    /// Only report the changes.
    #[serde(default)]
    pub dry_run: bool,
}

/// What a revert does to one row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RevertedRow {
    /// The row's id.
    pub id: String,
    /// The row before the revert.
    pub before: Option<Route>,
    /// The row as it was at `to_version`, with the version that it had.
    pub after: Option<Route>,
}

/// The result of a revert.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct RevertResult {
    /// The owner's highest version.
    pub version: u64,
    /// The version whose rows are restored.
    pub to_version: u64,
    /// Whether nothing was written.
    pub dry_run: bool,
    /// The number of rows that differ.
    pub change_count: u64,
    /// The first 1,000 of them by id.
    pub changes: Vec<RevertedRow>,
}
