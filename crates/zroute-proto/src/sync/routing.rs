//! Delivery of messages to any member, hop by hop along the link map. Senders retry what is lost.

use std::time::Duration;

use smallvec::SmallVec;

use super::serve::SnapshotQuery;
use crate::budgets::{BYTES_PER_WORK_UNIT, count_encoded_bytes};
use crate::data::label::NodeId;
use crate::data::page::PageReply;
use crate::data::snapshot::Snapshot;
use crate::data::version_set::Coverage;
use crate::event::Event;
use crate::link::Direction;
use crate::network::{Channel, ConnectionId};
use crate::node::Node;
use crate::timers::{Timer, millis};
use crate::wire::{Message, Payload, Routed};

const MAX_HOP_COUNT: u8 = 24;
/// How long an answer can return along the path of its query. That works before the querier is in the link map.
const REVERSE_PATH_LIFETIME: Duration = millis(4000);
/// Least time between two batches, which turns the answers of thousands of owners into few messages.
const BATCH_INTERVAL: Duration = millis(4);
/// Destinations in one message, which keeps it far below the control channel's limit.
const MAX_MESSAGE_DESTINATIONS: usize = 20_000;
/// Encoded size of the messages that wait for one link's next batch. Further ones are dropped.
const MAX_QUEUED_BYTES: usize = 3 << 20;

impl Payload {
    /// Returns the entries of a snapshot or a page.
    pub(crate) fn get_snapshot(&self) -> Option<&Snapshot> {
        match self {
            Self::SnapshotAnswer(snapshot) => Some(snapshot),
            Self::SnapshotPage(page) => Some(&page.snapshot),
            _ => None,
        }
    }

    fn is_answer(&self) -> bool {
        self.get_snapshot().is_some()
            || matches!(self, Self::HeadAnswer(..) | Self::HolderAnswer(..) | Self::SurveyAnswer(..))
    }

    fn is_large(&self) -> bool {
        self.get_snapshot().is_some() || matches!(self, Self::SurveyQuery(..))
    }
}

impl Node {
    pub(crate) fn send_routed(&mut self, destinations: &[NodeId], payload: Payload) {
        self.forward_routed(Routed { source: self.id, destinations: destinations.into(), hop_count: 0, payload });
    }

    pub(crate) fn find_route(&self, destination: NodeId, is_answer: bool) -> Option<ConnectionId> {
        let reverse_path = self.sync.reverse_paths.get(&destination).and_then(|&(connection, seen_at)| {
            (is_answer && self.now < seen_at + REVERSE_PATH_LIFETIME).then_some(connection)
        });
        (reverse_path.filter(|connection| self.is_link_working(*connection)))
            .or_else(|| self.find_working_link(destination))
            .or_else(|| self.find_working_link(self.graph.find_next_hop(self.members.get_index(destination)?)?))
            // A query can overtake the hello that makes its link work at this end.
            .or(reverse_path.filter(|connection| self.links.contains_key(connection)))
    }

    fn forward_routed(&mut self, mut message: Routed) {
        let mut branches = SmallVec::<[(ConnectionId, SmallVec<[NodeId; 2]>); 1]>::new();
        for destination in std::mem::take(&mut message.destinations) {
            let Some(connection) = self.find_route(destination, message.payload.is_answer()) else { continue };
            match branches.iter_mut().find(|(branch, _)| *branch == connection) {
                Some((_, destinations)) => destinations.push(destination),
                None => branches.push((connection, SmallVec::from_slice(&[destination]))),
            }
        }
        for (connection, destinations) in branches {
            let branch = Routed { destinations, ..message.clone() };
            let byte_count = count_encoded_bytes(&branch);
            if branch.payload.is_large() {
                self.send_message(connection, Channel::Sync, &Message::Routed(vec![branch]));
            } else if let Some(link) = self.links.get_mut(&connection)
                && link.routed_bytes + byte_count <= MAX_QUEUED_BYTES
            {
                link.routed_bytes += byte_count;
                link.routed_queue.push(branch);
                self.timers.schedule_throttled(Timer::Messages, BATCH_INTERVAL);
            }
        }
    }

    /// Returns the work for a message that scans or copies a large value, and 0 for any other.
    fn estimate_routed_work(&self, message: &Routed) -> usize {
        let copy_count = message.destinations.len().min(self.links.len());
        let copy_work = || count_encoded_bytes(&message.payload) * copy_count / BYTES_PER_WORK_UNIT;
        let get_local_index = |owner| self.members.get_index(owner).filter(|_| message.destinations.contains(&self.id));
        match &message.payload {
            Payload::SnapshotAnswer(snapshot) => {
                get_local_index(snapshot.owner).map_or_else(copy_work, |index| self.estimate_scan_work(index))
            }
            // A repair scans the owner's rows for each page, and a recovery does not.
            Payload::SnapshotPage(page) => get_local_index(page.snapshot.owner)
                .filter(|index| *index != self.own_index)
                .map_or_else(copy_work, |index| self.estimate_scan_work(index)),
            Payload::SurveyQuery(..) => copy_work(),
            _ => 0,
        }
    }

    pub(crate) fn handle_routed(&mut self, connection: ConnectionId, messages: Vec<Routed>) {
        for mut message in messages {
            let work_units = self.estimate_routed_work(&message);
            if work_units > 0 && !self.admit_work(connection, work_units) {
                continue;
            }
            if let Some(snapshot) = message.payload.get_snapshot()
                && let Err(error) = snapshot.validate()
            {
                self.reject_from_link(connection, error, &snapshot.entries);
                continue;
            }
            if !message.payload.is_answer() && self.members.len() > self.sync.reverse_paths.len() / 2 {
                self.sync.reverse_paths.insert(message.source, (connection, self.now));
            }
            let destination_count = message.destinations.len();
            message.destinations.retain(|destination| *destination != self.id);
            if message.destinations.len() < destination_count {
                self.handle_payload(message.source, message.payload.clone());
            }
            if message.hop_count < MAX_HOP_COUNT {
                message.hop_count += 1;
                self.forward_routed(message);
            }
        }
    }

    fn handle_payload(&mut self, source: NodeId, payload: Payload) {
        match payload {
            Payload::HeadQuery(nonce) => self.handle_head_query(source, nonce),
            Payload::HeadAnswer(nonce, head) => self.handle_head_answer(source, nonce, head),
            Payload::Ahead(coverage) => self.handle_ahead_peer(source, &coverage),
            Payload::Quarantined(coverage) => self.void_versions(&coverage),
            Payload::HolderQuery(incarnation) => self.handle_holder_query(source, incarnation),
            Payload::HolderAnswer(incarnation, held) => self.handle_holder_answer(source, incarnation, &held),
            Payload::Drain(drain) => self.recover_drain(drain),
            Payload::SnapshotQuery(owner, request) => {
                self.queue_snapshot_query(SnapshotQuery { source, owner, request })
            }
            Payload::SnapshotAnswer(snapshot) if snapshot.owner == self.id => self.handle_recovery_snapshot(*snapshot),
            Payload::SnapshotAnswer(snapshot) => self.handle_repair_reply(source, &PageReply::Last(snapshot)),
            Payload::SnapshotPage(page) if page.snapshot.owner == self.id => self.handle_recovery_page(source, *page),
            Payload::SnapshotPage(page) => self.handle_repair_reply(source, &PageReply::Page(page)),
            Payload::SurveyQuery(survey, heads) => self.handle_survey_query(source, survey, heads),
            Payload::SurveyAnswer(survey, report) => {
                self.events.push_back(Event::SurveyAnswer { survey, node: source, report: *report })
            }
        }
    }

    pub(super) fn expire_reverse_paths(&mut self) {
        self.sync.reverse_paths.retain(|_, (_, seen_at)| self.now < *seen_at + REVERSE_PATH_LIFETIME);
        self.sync.reverse_paths.shrink_to_fit();
    }

    /// Sends the routed messages, reports of merges and head replies that have accumulated.
    pub(crate) fn send_batched_messages(&mut self) {
        let merged_owners = std::mem::take(&mut self.sync.merged_owners);
        let is_regional =
            |(id, _): &&(NodeId, Coverage)| self.members.get(*id).is_some_and(|member| self.is_regional_source(member));
        let regional_owners: Vec<_> = merged_owners.iter().filter(is_regional).cloned().collect();
        self.send_head_replies();
        let mut messages = Vec::new();
        for (&connection, link) in &mut self.links {
            let (mut batch, mut destination_count) = (Vec::new(), 0);
            link.routed_bytes = 0;
            for routed in std::mem::take(&mut link.routed_queue) {
                destination_count += routed.destinations.len();
                batch.push(routed);
                if destination_count >= MAX_MESSAGE_DESTINATIONS {
                    messages.push((connection, Message::Routed(std::mem::take(&mut batch))));
                    destination_count = 0;
                }
            }
            messages.extend((!batch.is_empty()).then_some((connection, Message::Routed(batch))));
            let Some(peer) = link.peer.filter(|_| link.is_working) else { continue };
            let is_tree_link = peer.is_subscribed || link.subscription.is_some() || peer.root != self.monitor.root;
            let owners = match peer.direction {
                // What this region's hub had to fetch has not been flooded to the other regions either.
                Direction::Across if !link.is_spare => &regional_owners,
                Direction::Up | Direction::Down if is_tree_link => &merged_owners,
                _ => continue,
            };
            messages.extend((!owners.is_empty()).then(|| (connection, Message::Merged(owners.clone()))));
        }
        messages.iter().for_each(|(connection, message)| self.send_message(*connection, Channel::Control, message));
    }
}
