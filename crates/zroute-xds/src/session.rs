//! The protocol state of one ADS stream, without I/O.

use std::collections::BTreeSet;
use std::sync::Arc;

use envoy_types::pb::envoy::service::discovery::v3::{DiscoveryRequest, DiscoveryResponse};
use envoy_types::pb::google::protobuf::Any;
use tokio::sync::Notify;
use tokio::time::Instant;
use tonic::Status;

use crate::assignments::AssignmentCache;
use crate::cluster_names::WildcardClusters;
use crate::endpoint_updates::EndpointUpdates;
use crate::resources::{ResourceType, build_cluster, build_listener, build_route, parse_service};
use crate::statistics::{SharedStatistics, is_logged_occurrence};
use crate::subscription::{Acknowledgement, Subscription};

/// Most characters of a client's node ID or error message that are logged.
const MAX_QUOTED_CHARACTERS: usize = 512;

/// Pass each request to `handle_request`, and call `handle_change` when `changes` is notified and at `get_next_scan_time`.
/// After either, and periodically while `lists_apps`, call `poll_response` until it returns `None`. An error is the final
/// status of the stream.
pub(crate) struct Session {
    cache: AssignmentCache,
    changes: Arc<Notify>,
    statistics: SharedStatistics,
    /// From the first request that carries a node, which need be the only one.
    node_id: Option<String>,
    /// Indexed by [`ResourceType`].
    subscriptions: [Subscription; ResourceType::ALL.len()],
    wildcard_clusters: WildcardClusters,
    sent_clusters: BTreeSet<String>,
    endpoints: EndpointUpdates,
}

impl Session {
    pub(crate) fn new(cache: AssignmentCache, changes: Arc<Notify>, statistics: SharedStatistics) -> Self {
        Self {
            cache,
            changes,
            statistics,
            node_id: None,
            subscriptions: ResourceType::ALL.map(Subscription::new),
            wildcard_clusters: WildcardClusters::default(),
            sent_clusters: BTreeSet::new(),
            endpoints: EndpointUpdates::default(),
        }
    }

    pub(crate) fn handle_request(&mut self, request: &DiscoveryRequest) -> Result<(), Status> {
        if self.node_id.is_none()
            && let Some(node) = &request.node
        {
            self.node_id = Some(quote_text(&node.id));
            self.endpoints.set_user_agent(&node.user_agent_name);
            self.wildcard_clusters = WildcardClusters::from_node(node)?;
        }
        // Envoy sends every type on its one ADS stream, so an unknown type must not end the stream.
        let Some(resource_type) = ResourceType::from_url(&request.type_url) else { return Ok(()) };
        let subscription = &mut self.subscriptions[resource_type as usize];
        let acknowledgement = subscription.handle_request(request)?;

        match resource_type {
            ResourceType::Endpoints => {
                self.endpoints.set_names(subscription.get_names(), &self.cache, &self.changes);
                if acknowledgement == Acknowledgement::Rejected {
                    self.endpoints.handle_rejection();
                }
            }
            ResourceType::Cluster if !subscription.is_wildcard() => {
                self.sent_clusters.retain(|name| subscription.get_names().contains(name));
            }
            _ => {}
        }
        if let (Acknowledgement::Rejected, Some(detail)) = (acknowledgement, &request.error_detail) {
            self.report_rejection(resource_type, &detail.message);
        }
        Ok(())
    }

    pub(crate) fn handle_change(&mut self) {
        self.endpoints.schedule_scan();
    }

    pub(crate) fn get_next_scan_time(&self) -> Option<Instant> {
        self.endpoints.get_next_scan_time()
    }

    /// Returns the client's node ID in quotes.
    pub(crate) fn get_node_id(&self) -> &str {
        self.node_id.as_deref().unwrap_or("without a node")
    }

    pub(crate) fn count_names(&self) -> usize {
        self.sent_clusters.len()
            + self.subscriptions.iter().map(|subscription| subscription.get_names().len()).sum::<usize>()
    }

    /// Whether the client's clusters are all the apps of the table.
    pub(crate) fn lists_apps(&self) -> bool {
        self.subscriptions[ResourceType::Cluster as usize].is_wildcard() && !self.wildcard_clusters.is_configured()
    }

    pub(crate) fn poll_response(&mut self) -> Option<DiscoveryResponse> {
        for resource_type in ResourceType::ALL {
            if !self.subscriptions[resource_type as usize].can_send() {
                continue;
            }
            let resources = match resource_type {
                ResourceType::Cluster => self.collect_clusters(),
                ResourceType::Endpoints => Some(self.endpoints.collect_updates()).filter(|updates| !updates.is_empty()),
                ResourceType::Listener => self.collect_constant_resources(resource_type, build_listener),
                ResourceType::Route => self.collect_constant_resources(resource_type, build_route),
            };
            if let Some(resources) = resources {
                self.statistics.access(|statistics| statistics.response_count += 1);
                return Some(self.subscriptions[resource_type as usize].create_response(resources));
            }
        }
        None
    }

    /// Builds resources that depend on their name alone. They exist for every app name, with or without instances.
    fn collect_constant_resources(
        &self,
        resource_type: ResourceType,
        build: fn(&str, &str) -> Any,
    ) -> Option<Vec<Any>> {
        let subscription = &self.subscriptions[resource_type as usize];
        let names = subscription.needs_response().then(|| subscription.get_names())?;
        Some(names.iter().filter_map(|name| Some(build(name, &parse_service(name)?))).collect())
    }

    fn collect_clusters(&mut self) -> Option<Vec<Any>> {
        let subscription = &self.subscriptions[ResourceType::Cluster as usize];
        let has_changed = self.lists_apps() && self.wildcard_clusters.refresh_names(self.cache.get_table());
        if !has_changed && !subscription.needs_response() {
            return None;
        }
        let mut names = BTreeSet::new();
        if subscription.is_wildcard() {
            // Absence deletes a cluster, so nothing is sent until the list is known.
            names.clone_from(self.wildcard_clusters.get_names()?);
        }
        names.extend(subscription.get_names().iter().filter(|name| parse_service(name).is_some()).cloned());
        // Envoy warms a new cluster until endpoints arrive after it, and may hold back its acknowledgement until then.
        names.difference(&self.sent_clusters).for_each(|name| self.endpoints.schedule_resend(name));
        self.sent_clusters = names;
        Some(self.sent_clusters.iter().map(|name| build_cluster(name)).collect())
    }

    fn report_rejection(&self, resource_type: ResourceType, message: &str) {
        let node_id = self.get_node_id();
        let description = format!("xDS client {node_id} rejected {}: {}", resource_type.as_url(), quote_text(message));
        let nack_count = self.statistics.access(|statistics| {
            statistics.last_nack = Some(description.clone());
            statistics.nack_count += 1;
            statistics.nack_count
        });
        if is_logged_occurrence(nack_count) {
            tracing::warn!(nack_count, "{description}");
        }
    }
}

/// Shortens a client's text and escapes its control characters.
fn quote_text(text: &str) -> String {
    format!("{:?}", text.chars().take(MAX_QUOTED_CHARACTERS).collect::<String>())
}
