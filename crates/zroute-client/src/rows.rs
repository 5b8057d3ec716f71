//! Rows as they are written and read.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The weight of a row that does not state one.
pub const DEFAULT_WEIGHT: u16 = 100;
/// The interval of a check that does not state one.
pub const DEFAULT_CHECK_INTERVAL_SECONDS: u32 = 1;

/// The life-cycle state of an instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Not yet serving.
    Starting,
    /// Serving. This is the only routable state.
    Running,
    /// Finishing its requests and taking no new ones.
    Draining,
    /// Not serving.
    Stopped,
    /// Not serving, and ready to be started by a request.
    Suspended,
}

impl State {
    /// All states.
    pub const ALL: [Self; 5] = [Self::Starting, Self::Running, Self::Draining, Self::Stopped, Self::Suspended];

    /// Returns the name that the API uses.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Running => "running",
            Self::Draining => "draining",
            Self::Stopped => "stopped",
            Self::Suspended => "suspended",
        }
    }
}

impl FromStr for State {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let state = Self::ALL.into_iter().find(|state| state.as_str().eq_ignore_ascii_case(text));
        state.ok_or("expected starting, running, draining, stopped or suspended")
    }
}

impl fmt::Display for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// A check that the owner's agent runs against the row's own address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "type", rename_all = "lowercase", deny_unknown_fields)]
pub enum Check {
    /// Passes if the address accepts a connection.
    Tcp {
        /// The time between two checks, 1 to 3,600.
        #[serde(default = "get_default_interval")]
        interval_seconds: u32,
    },
    /// Passes if a `GET` returns a 2xx status. Redirects are not followed.
    Http {
        /// The request's path and query, percent-encoded, in at most 200 bytes.
        path: String,
        /// The time between two checks, 1 to 3,600.
        #[serde(default = "get_default_interval")]
        interval_seconds: u32,
    },
}

const fn get_default_interval() -> u32 {
    DEFAULT_CHECK_INTERVAL_SECONDS
}

/// An instance as its owner writes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Row {
    /// A DNS label that is unique among the owner's rows.
    pub id: String,
    /// The app that the instance serves, a DNS label.
    pub app: String,
    /// `IP:PORT`.
    #[cfg_attr(feature = "openapi", schema(value_type = String, example = "[fdaa:0:1::3]:8080"))]
    pub address: SocketAddr,
    /// Only `running` is routable.
    pub state: State,
    /// The instance's share of traffic within its region, 1 to 65,535.
    #[serde(default = "get_default_weight")]
    pub weight: u16,
    /// At most 1 KiB of keys and values.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub metadata: BTreeMap<String, String>,
    /// Up to 32 domains of the app, such as `shop.example.com` or `*.example.org`, of 1 KiB in all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
    /// Up to 16 further ports on the row's IP address, by names of up to 15 bytes.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ports: BTreeMap<String, u16>,
    /// The row is unroutable this long after its last write, 1 to 86,400. Repeating the write renews it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ttl_seconds: Option<u32>,
    /// The row is routable only while this check of its address passes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check: Option<Check>,
}

const fn get_default_weight() -> u16 {
    DEFAULT_WEIGHT
}

impl Row {
    /// Creates a running instance with the default weight, and no optional field.
    pub fn new(id: impl Into<String>, app: impl Into<String>, address: SocketAddr) -> Self {
        let (id, app) = (id.into(), app.into());
        Self {
            id,
            app,
            address,
            state: State::Running,
            weight: DEFAULT_WEIGHT,
            metadata: BTreeMap::new(),
            hosts: Vec::new(),
            ports: BTreeMap::new(),
            ttl_seconds: None,
            check: None,
        }
    }
}

/// One change in a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
pub enum Change {
    /// Creates or replaces a row.
    Upsert(Row),
    /// Deletes a row if it exists.
    Delete {
        /// The row's id.
        id: String,
    },
}

/// Changes that are committed together or not at all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    /// At most 250,000 changes, each to a different id.
    pub changes: Vec<Change>,
}

/// The complete set of a node's rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct InstanceList {
    /// At most 250,000 rows, each with a different id.
    pub instances: Vec<Row>,
}

/// The ids of some of a node's rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct IdList {
    /// At most 250,000 different ids.
    pub ids: Vec<String>,
}

/// The response to a durable write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct WriteResult {
    /// The owner's highest version after the write.
    pub version: u64,
    /// The stopped or drained rows that keep their previous metadata, because the new one would exceed a quota.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub dropped_metadata_count: u64,
}

impl WriteResult {
    /// Returns the result of a write that was stored whole.
    pub fn new(version: u64) -> Self {
        Self { version, dropped_metadata_count: 0 }
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// A row as it is read: the written fields with their owner and version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Route {
    /// The instance's id.
    pub id: String,
    /// The app that the instance serves.
    pub app: String,
    /// `IP:PORT`.
    #[cfg_attr(feature = "openapi", schema(value_type = String))]
    pub address: SocketAddr,
    /// The state that the owner wrote.
    pub state: State,
    /// The instance's share of traffic within its region.
    pub weight: u16,
    /// The metadata that the owner wrote.
    pub metadata: BTreeMap<String, String>,
    /// The domains of the app, in ascending order. Routes omit them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
    /// The named ports.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ports: BTreeMap<String, u16>,
    /// The duration of the lease. Routes omit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ttl_seconds: Option<u32>,
    /// The check of the address. Routes omit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check: Option<Check>,
    /// The owner's name.
    pub node: String,
    /// The owner's region.
    pub region: String,
    /// The version of the row's last change, from the owner's counter.
    pub version: u64,
}

impl From<Route> for Row {
    fn from(Route { id, app, address, state, weight, metadata, hosts, ports, ttl_seconds, check, .. }: Route) -> Self {
        Self { id, app, address, state, weight, metadata, hosts, ports, ttl_seconds, check }
    }
}

/// The routable instances of an app.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Routes {
    /// The app's name, in lower case.
    pub app: String,
    /// Nearest region first.
    pub routes: Vec<Route>,
    /// Present and true when the agent is not up to date and the request allowed stale routes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
    /// Present and true when no route matches, and a `starting` or `suspended` instance does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sleeping: bool,
}

/// The app to which a host belongs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct HostApp {
    /// The app's name.
    pub app: String,
    /// Present and true when the answer may be outdated and the request allowed that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
}

/// A row that may or may not be routable. It dereferences to its [`Route`] fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Instance {
    /// The row.
    #[serde(flatten)]
    pub row: Route,
    /// Whether lookups on this node return the row.
    pub routable: bool,
}

impl std::ops::Deref for Instance {
    type Target = Route;

    fn deref(&self) -> &Route {
        &self.row
    }
}

/// Selects the rows that match every given field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct InstanceFilter {
    /// The instance's id.
    pub id: Option<String>,
    /// The app's name.
    pub app: Option<String>,
    /// The owner's name.
    pub node: Option<String>,
    /// The owner's region.
    pub region: Option<String>,
    /// `starting`, `running`, `draining`, `stopped` or `suspended`.
    pub state: Option<String>,
}
