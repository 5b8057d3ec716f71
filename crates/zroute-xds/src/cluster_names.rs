//! The clusters that a wildcard subscription stands for.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use envoy_types::pb::envoy::config::core::v3::Node;
use envoy_types::pb::google::protobuf::{Value, value::Kind};
use tonic::Status;
use zroute_table::{LastKnownReader, LookupError};

use crate::resources::parse_service;
use crate::subscription::MAX_RESOURCE_NAMES;

/// The key in a client's node metadata that lists its apps.
const APPS_METADATA_KEY: &str = "zroute.apps";

/// Shortest time between two listings of the table's apps. Only new apps wait for it, never a stop.
const LISTING_INTERVAL: Duration = Duration::from_secs(1);

/// The apps in the client's node metadata, or else every app of the table.
#[derive(Default)]
pub(crate) struct WildcardClusters {
    /// `None` until the first listing.
    names: Option<BTreeSet<String>>,
    is_configured: bool,
    /// Whether the last listing had too many apps.
    is_oversized: bool,
    listed_stamp: Option<Result<u64, LookupError<u64>>>,
    next_listing_time: Option<Instant>,
}

impl WildcardClusters {
    pub(crate) fn from_node(node: &Node) -> Result<Self, Status> {
        let Some(value) = node.metadata.as_ref().and_then(|metadata| metadata.fields.get(APPS_METADATA_KEY)) else {
            return Ok(Self::default());
        };
        let names = parse_app_list(value).ok_or_else(|| {
            Status::invalid_argument(format!(
                "node.metadata[{APPS_METADATA_KEY:?}] must be a list of at most {MAX_RESOURCE_NAMES} app names"
            ))
        })?;
        Ok(Self { names: Some(names), is_configured: true, ..Self::default() })
    }

    pub(crate) fn is_configured(&self) -> bool {
        self.is_configured
    }

    pub(crate) fn get_names(&self) -> Option<&BTreeSet<String>> {
        self.names.as_ref()
    }

    /// Lists the table's apps if that is due, and returns whether they changed.
    ///
    /// With too many apps the list stays as it is. Ending the stream would also end the endpoint updates.
    pub(crate) fn refresh_names(&mut self, table: &LastKnownReader) -> bool {
        if !table.is_published() || self.next_listing_time.is_some_and(|time| Instant::now() < time) {
            return false;
        }
        let table = table.get_table();
        let stamp = Some(table.get_table_stamp());
        if stamp == self.listed_stamp {
            return false;
        }
        let result = table.list_apps_up_to(MAX_RESOURCE_NAMES + 1);
        let Ok(apps) = result.or_else(LookupError::into_last_known) else { return false };
        self.listed_stamp = stamp;
        self.next_listing_time = Some(Instant::now() + LISTING_INTERVAL);
        let was_oversized = std::mem::replace(&mut self.is_oversized, apps.len() > MAX_RESOURCE_NAMES);
        if self.is_oversized {
            if !was_oversized {
                tracing::warn!(
                    "an xDS client gets no new clusters: the table has over {MAX_RESOURCE_NAMES} apps, the most that a \
                     wildcard subscription covers; list the client's apps in its node.metadata[{APPS_METADATA_KEY:?}]"
                );
            }
            return false;
        }
        let previous_names = self.names.replace(apps.into_iter().collect());
        previous_names != self.names
    }
}

fn parse_app_list(value: &Value) -> Option<BTreeSet<String>> {
    let parse_item = |item: &Value| match &item.kind {
        Some(Kind::StringValue(name)) => parse_service(name),
        _ => None,
    };
    match &value.kind {
        Some(Kind::ListValue(list)) if list.values.len() <= MAX_RESOURCE_NAMES => {
            list.values.iter().map(parse_item).collect()
        }
        _ => None,
    }
}
