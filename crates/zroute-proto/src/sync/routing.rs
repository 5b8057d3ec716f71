//! Delivery of messages to any member, hop by hop along the link map. Senders retry what is lost.

use std::time::Duration;

use smallvec::SmallVec;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::data::snapshot::Snapshot;
use crate::encoding::count_encoded_bytes;
use crate::identity::dots::DotSet;
use crate::limits::MAX_HOP_COUNT;
use crate::link::{BYTES_PER_WORK_UNIT, Direction};
use crate::network::{Channel, ConnectionId};
use crate::timers::{Time, Timer, millis};
use crate::wire::{Message, Payload, Routed};

/// How long an answer can return along the path of its query. That works before the querier is in the link map.
const REVERSE_PATH_LIFETIME: Duration = millis(4000);
/// For this long, a longer path does not replace a reverse path.
const MAX_LOOP_TIME: Duration = millis(1000);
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
            || matches!(self, Self::HeadAnswer(..) | Self::HolderAnswer { .. } | Self::SurveyAnswer(..))
            || matches!(self, Self::WriterAnswer(..))
    }

    fn is_large(&self) -> bool {
        self.get_snapshot().is_some() || matches!(self, Self::SurveyQuery(..))
    }
}

impl Routed {
    /// Returns whether the message responds to one from its destination, and so returns along the path of that.
    ///
    /// An owner queries its own rows only in response to a peer's statement of what it holds.
    fn is_response(&self) -> bool {
        self.payload.is_answer() || matches!(self.payload, Payload::SnapshotQuery(owner, ..) if owner == self.source)
    }
}

/// The link on which a node's query has arrived. Answers return along it.
#[derive(Clone, Copy, Debug)]
pub(super) struct ReversePath {
    connection: ConnectionId,
    hop_count: u8,
    seen_at: Time,
}

impl Synchronizer {
    pub(crate) fn send_routed(&mut self, cx: &mut Context<'_>, destinations: &[NodeId], payload: Payload) {
        self.forward_routed(cx, Routed { source: cx.env.id, destinations: destinations.into(), hop_count: 0, payload });
    }

    pub(crate) fn find_route(&self, cx: &Context<'_>, destination: NodeId, is_response: bool) -> Option<ConnectionId> {
        let reverse_path =
            self.reverse_paths.get(&destination).and_then(|&ReversePath { connection, seen_at, .. }| {
                (is_response && cx.env.now < seen_at + REVERSE_PATH_LIFETIME).then_some(connection)
            });
        (reverse_path.filter(|connection| cx.links.is_link_working(*connection)))
            .or_else(|| cx.topology.find_link_toward(cx.links, destination))
            // A query can overtake the hello that makes its link work at this end.
            .or(reverse_path.filter(|connection| cx.links.contains(*connection)))
    }

    fn forward_routed(&mut self, cx: &mut Context<'_>, mut message: Routed) {
        let mut branches = SmallVec::<[(ConnectionId, SmallVec<[NodeId; 2]>); 1]>::new();
        for destination in std::mem::take(&mut message.destinations) {
            let Some(connection) = self.find_route(cx, destination, message.is_response()) else { continue };
            match branches.iter_mut().find(|(branch, _)| *branch == connection) {
                Some((_, destinations)) => destinations.push(destination),
                None => branches.push((connection, SmallVec::from_slice(&[destination]))),
            }
        }
        for (connection, destinations) in branches {
            let branch = Routed { destinations, ..message.clone() };
            let byte_count = count_encoded_bytes(&branch);
            if branch.payload.is_large() {
                cx.links.send_message(connection, Channel::Sync, &Message::Routed(vec![branch]));
            } else if let Some(session) = self.sessions.get_mut(&connection)
                && session.routed_bytes + byte_count <= MAX_QUEUED_BYTES
            {
                session.routed_bytes += byte_count;
                session.routed_queue.push(branch);
                cx.env.timers.schedule_throttled(Timer::Messages, BATCH_INTERVAL);
            }
        }
    }

    /// Returns the work for a message that scans or copies a large value, and 0 for any other.
    fn estimate_routed_work(&self, cx: &Context<'_>, message: &Routed) -> usize {
        let copy_count = message.destinations.len().min(cx.links.count_links());
        let copy_work = || count_encoded_bytes(&message.payload) * copy_count / BYTES_PER_WORK_UNIT;
        let get_local_index =
            |owner| cx.topology.get_index(owner).filter(|_| message.destinations.contains(&cx.env.id));
        match &message.payload {
            Payload::SnapshotAnswer(snapshot) => {
                get_local_index(snapshot.owner).map_or_else(copy_work, |index| cx.replicas.estimate_scan_work(index))
            }
            Payload::SnapshotPage(_)
            | Payload::SurveyQuery(..)
            | Payload::WriterAnswer(..)
            | Payload::Extension(..) => copy_work(),
            _ => 0,
        }
    }

    /// Returns whether a neighbor's routed message is valid and within its budget, and if so records its path.
    pub(crate) fn admit_routed(&mut self, cx: &mut Context<'_>, connection: ConnectionId, message: &Routed) -> bool {
        let work_units = self.estimate_routed_work(cx, message);
        if work_units > 0 && !cx.links.admit_work(cx.env, connection, work_units) {
            return false;
        }
        if let Some(snapshot) = message.payload.get_snapshot()
            && let Err(error) = snapshot.validate()
        {
            cx.links.reject_from_link(cx.env, connection, error, &snapshot.entries);
            return false;
        }
        if !message.payload.is_answer() && cx.topology.count_members() > self.reverse_paths.len() / 2 {
            // A query that has gone around a loop must not make the reverse path one.
            let is_detour = self.reverse_paths.get(&message.source).is_some_and(|path| {
                path.hop_count < message.hop_count
                    && cx.env.now < path.seen_at + MAX_LOOP_TIME
                    && cx.links.is_link_working(path.connection)
            });
            if !is_detour {
                let path = ReversePath { connection, hop_count: message.hop_count, seen_at: cx.env.now };
                self.reverse_paths.insert(message.source, path);
            }
        }
        true
    }

    /// Passes an admitted message on toward its other destinations.
    pub(crate) fn relay_routed(&mut self, cx: &mut Context<'_>, mut message: Routed) {
        message.destinations.retain(|destination| *destination != cx.env.id);
        if message.hop_count < MAX_HOP_COUNT {
            message.hop_count += 1;
            self.forward_routed(cx, message);
        }
    }

    pub(super) fn expire_reverse_paths(&mut self, cx: &mut Context<'_>) {
        self.reverse_paths.retain(|_, path| cx.env.now < path.seen_at + REVERSE_PATH_LIFETIME);
        self.reverse_paths.shrink_to_fit();
    }

    /// Sends the routed messages, reports of merges and head replies that have accumulated.
    pub(crate) fn send_batched_messages(&mut self, cx: &mut Context<'_>) {
        let merged_owners = std::mem::take(&mut self.merged_owners);
        self.send_head_replies(cx);
        let mut messages = Vec::new();
        for (&connection, session) in &mut self.sessions {
            let link = &cx.links[connection];
            let (mut batch, mut destination_count) = (Vec::new(), 0);
            session.routed_bytes = 0;
            for routed in std::mem::take(&mut session.routed_queue) {
                destination_count += routed.destinations.len();
                batch.push(routed);
                if destination_count >= MAX_MESSAGE_DESTINATIONS {
                    messages.push((connection, Message::Routed(std::mem::take(&mut batch))));
                    destination_count = 0;
                }
            }
            messages.extend((!batch.is_empty()).then_some((connection, Message::Routed(batch))));
            let Some(peer) = link.peer.filter(|_| link.is_working) else { continue };
            let is_tree_link = peer.is_subscribed || link.replay_from.is_some() || peer.root != cx.links.get_root();
            let is_source = |(id, _): &&(NodeId, DotSet)| {
                cx.get_owner(*id).is_some_and(|member| Self::is_regional_source(cx, link, member))
            };
            let owners = match peer.direction {
                // What this node had to fetch has not been flooded or relayed to the other regions either.
                Direction::Across if !link.role.is_spare => merged_owners.iter().filter(is_source).cloned().collect(),
                Direction::Up | Direction::Down if is_tree_link => merged_owners.clone(),
                _ => continue,
            };
            messages.extend((!owners.is_empty()).then_some((connection, Message::Merged(owners))));
        }
        messages.iter().for_each(|(connection, message)| cx.links.send_message(*connection, Channel::Control, message));
    }
}
