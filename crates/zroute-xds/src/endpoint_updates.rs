//! Which endpoint resources a client has, and which it needs next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use envoy_types::pb::google::protobuf::Any;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::assignments::{Assignment, AssignmentCache, AssignmentHandle};

/// A response ends after this many bytes, well below gRPC's default limit of 4 MiB. The rest follows.
const MAX_RESPONSE_BYTES: usize = 1 << 20;

/// After two updates within this time, a gRPC client gets none for as long. It is the example's connection timeout.
///
/// gRPC acknowledges an update at once, but applies it only when the connection attempts from earlier ones have ended,
/// and discards it if another arrives first. Faster updates would delay stops without bound.
const GRPC_UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// One subscribed resource name.
struct Resource {
    handle: AssignmentHandle,
    /// `None` if the resource is to be sent even if it is unchanged.
    sent: Option<Arc<Assignment>>,
    /// Set after the rejection of a response with several resources. This one may be the cause.
    needs_own_response: bool,
    last_update_time: Option<Instant>,
    /// No update is sent before this time.
    next_update_time: Option<Instant>,
}

impl Resource {
    /// Returns the assignment to send, if the client needs any, and records it as sent.
    fn take_update(&mut self) -> Option<Arc<Assignment>> {
        let assignment = self.handle.get_assignment()?;
        let previous = self.sent.replace(assignment.clone());
        let is_unchanged =
            previous.is_some_and(|sent| Arc::ptr_eq(&sent, &assignment) || sent.tiers == assignment.tiers);
        (!is_unchanged).then_some(assignment)
    }
}

/// The endpoint resources of one stream. A scan compares each with the cache, and may span several responses.
#[derive(Default)]
pub(crate) struct EndpointUpdates {
    resources: BTreeMap<String, Resource>,
    is_scan_due: bool,
    /// The name at which the current scan continues.
    scan_cursor: Option<String>,
    last_response_names: Vec<String>,
    is_grpc: bool,
    /// The earliest `next_update_time` of the resources that a scan has skipped.
    next_scan_time: Option<Instant>,
}

impl EndpointUpdates {
    pub(crate) fn set_user_agent(&mut self, user_agent_name: &str) {
        self.is_grpc = user_agent_name.starts_with("gRPC");
    }

    /// Returns the time at which [`Self::schedule_scan`] must be called even without a change.
    pub(crate) fn get_next_scan_time(&self) -> Option<Instant> {
        self.next_scan_time
    }

    /// `changes` is notified when a scan should be scheduled.
    pub(crate) fn set_names(&mut self, names: &BTreeSet<String>, cache: &AssignmentCache, changes: &Arc<Notify>) {
        self.resources.retain(|name, _| names.contains(name));
        for name in names {
            if !self.resources.contains_key(name) {
                self.resources.insert(
                    name.clone(),
                    Resource {
                        handle: cache.subscribe(name, changes),
                        sent: None,
                        needs_own_response: false,
                        last_update_time: None,
                        next_update_time: None,
                    },
                );
                self.is_scan_due = true;
            }
        }
    }

    pub(crate) fn schedule_scan(&mut self) {
        self.next_scan_time = None;
        self.is_scan_due = true;
    }

    /// Sends the resource `name` again even if it is unchanged.
    pub(crate) fn schedule_resend(&mut self, name: &str) {
        if let Some(resource) = self.resources.get_mut(name) {
            resource.sent = None;
            self.is_scan_due = true;
        }
    }

    /// A client may discard a whole response because of one resource. The others can hold stops, so each
    /// is sent again alone. A resource that is rejected alone is not sent again until it changes.
    pub(crate) fn handle_rejection(&mut self) {
        let names = std::mem::take(&mut self.last_response_names);
        if names.len() > 1 {
            for name in names {
                self.schedule_resend(&name);
                self.resources.entry(name).and_modify(|resource| resource.needs_own_response = true);
            }
        }
    }

    /// Returns the resources of the next response, or none if the client is up to date.
    pub(crate) fn collect_updates(&mut self) -> Vec<Any> {
        let (mut updates, mut byte_count, now) = (Vec::new(), 0, Instant::now());
        while updates.is_empty()
            && let Some(cursor) =
                self.scan_cursor.take().or_else(|| std::mem::take(&mut self.is_scan_due).then(String::new))
        {
            self.last_response_names.clear();
            for (name, resource) in self.resources.range_mut(cursor..) {
                if byte_count >= MAX_RESPONSE_BYTES || (resource.needs_own_response && !updates.is_empty()) {
                    self.scan_cursor = Some(name.clone());
                    break;
                }
                if let Some(time) = resource.next_update_time.filter(|time| now < *time) {
                    self.next_scan_time = Some(self.next_scan_time.unwrap_or(time).min(time));
                    continue;
                }
                let Some(assignment) = resource.take_update() else { continue };
                let is_burst =
                    resource.last_update_time.replace(now).is_some_and(|time| now < time + GRPC_UPDATE_INTERVAL);
                // gRPC applies an empty assignment at once.
                resource.next_update_time =
                    (self.is_grpc && is_burst && !assignment.tiers.is_empty()).then_some(now + GRPC_UPDATE_INTERVAL);
                let update = assignment.encode(name);
                byte_count += if resource.needs_own_response { MAX_RESPONSE_BYTES } else { update.value.len() };
                updates.push(update);
                self.last_response_names.push(name.clone());
                resource.needs_own_response = false;
            }
        }
        updates
    }
}
