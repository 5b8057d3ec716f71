//! The protocol thread's side of the followers: it encodes each change once for all of them, and answers their requests.

mod fan_out;
mod pings;

use std::collections::{BTreeMap, HashMap};

use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use zroute_proto::{CapturedChanges, Change, Content, Dot, Event, MemberView, Node, NodeId, RowChange};
use zroute_table::{Standing, Writer};

pub(crate) use self::fan_out::{FollowerId, FollowerQueue};
use self::fan_out::{Item, run_fan_out};
use self::pings::Pings;
use super::Driver;
use crate::follow::wire::{
    Extension, Head, Hello, KnownRows, Message, OwnerFlags, Request, RowStatus, RowUpdate, append_frame, append_value,
    collect_dots, encode_frame,
};

/// A page ends with the row at which it reaches this size.
const PAGE_BYTES: usize = 2 << 20;

/// What followers were last told of an owner.
#[derive(Clone, Copy, PartialEq, Eq)]
struct OwnerSummary {
    flags: OwnerFlags,
    /// The withdrawal of a masked owner's row is not captured.
    withdrawal_count: usize,
    /// It changes with the rows of a member that has [`MemberView::has_overflow`], whose stops are not captured either.
    overflow_hash: Option<u64>,
    /// Followers get no rows of such an owner, since those would claim hosts there.
    is_muted: bool,
}

impl OwnerSummary {
    fn new(table: &Writer, member: &MemberView<'_>) -> Self {
        let withdrawal_count = member.withdrawn_dots.map_or(0, |dots| dots.len());
        Self {
            flags: OwnerFlags::load(table, member.index),
            withdrawal_count,
            overflow_hash: member.has_overflow.then(|| member.compute_listing_hash()),
            is_muted: table.are_owner_hosts_muted(member.index),
        }
    }
}

/// It exists only while the agent has a follower and a fresh table. Dropping it disconnects all followers.
pub(super) struct Publisher {
    items: mpsc::UnboundedSender<Item>,
    owners: HashMap<NodeId, OwnerSummary>,
    regions: Vec<String>,
    are_rows_missing: bool,
    /// The encoded rows of each owner that has changed, or `None` if some were not captured.
    changes: BTreeMap<NodeId, Option<Vec<u8>>>,
    pings: Pings,
}

fn create_head(table: &Writer, member: &MemberView<'_>) -> Head {
    let (node, region) = (member.node.to_owned(), member.region.to_owned());
    Head { node, region, versions: member.versions.clone(), flags: OwnerFlags::load(table, member.index) }
}

fn get_row_status(member: &MemberView<'_>, dot: Dot, standing: Standing) -> RowStatus {
    RowStatus::new(standing, member.withdrawn_dots.is_some_and(|dots| dots.contains(&dot)))
}

fn iter_region_names(node: &Node) -> impl Iterator<Item = &str> {
    node.table().iter_regions().map(|(_, name)| name)
}

impl Publisher {
    fn start(node: &Node, runtime: &Handle) -> Self {
        let (items, receiver) = mpsc::unbounded_channel();
        runtime.spawn(run_fan_out(receiver));
        Self {
            items,
            owners: node.iter_members().map(|member| (member.id, OwnerSummary::new(node.table(), &member))).collect(),
            regions: iter_region_names(node).map(str::to_owned).collect(),
            are_rows_missing: node.table().are_rows_missing(),
            changes: BTreeMap::new(),
            pings: Pings::default(),
        }
    }

    pub(super) fn record_event(&mut self, node: &Node, event: &Event) {
        match event {
            Event::RowsChanged { owner, changes } => self.record_rows(node, *owner, changes),
            Event::MemberChanged { id, .. } => self.record_owner(*id),
            _ => {}
        }
    }

    fn record_owner(&mut self, id: NodeId) {
        self.changes.entry(id).or_insert(Some(Vec::new()));
    }

    fn record_rows(&mut self, node: &Node, id: NodeId, captured: &CapturedChanges) {
        let rows = self.changes.entry(id).or_insert(Some(Vec::new()));
        rows.take_if(|rows| captured.omitted_count > 0 || rows.len() > fan_out::MAX_QUEUED_BYTES / 4);
        let Some((rows, member)) = rows.as_mut().zip(node.get_member(id)) else { return };
        for RowChange { id, row, .. } in &captured.changes {
            let update = row.as_ref().map_or(RowUpdate::new_delete(id), |row| {
                let (app, metadata, health) = (&row.app, &row.metadata, &row.health);
                let content =
                    Content { app, address: row.address, state: row.state as u8, weight: row.weight, metadata, health };
                let status = get_row_status(&member, row.dot, row.standing);
                RowUpdate { change: Change::new(id, Some(content)), dot: row.dot, status }
            });
            append_value(rows, &update);
        }
    }

    /// Records the owners whose flags have changed without an event.
    fn record_changed_owners(&mut self, node: &Node) {
        for member in node.iter_members() {
            if self.owners.get(&member.id) != Some(&OwnerSummary::new(node.table(), &member)) {
                self.record_owner(member.id);
            }
        }
        let absent_ids = Vec::from_iter(self.owners.keys().copied().filter(|&id| node.get_member(id).is_none()));
        absent_ids.into_iter().for_each(|id| self.record_owner(id));
    }

    fn publish_changes(&mut self, node: &Node) {
        let (mut frames, table) = (Vec::new(), node.table());
        let were_rows_missing = std::mem::replace(&mut self.are_rows_missing, table.are_rows_missing());
        if self.are_rows_missing && !were_rows_missing {
            append_frame(&mut frames, &Message::RowsMissing(true));
        }
        if !iter_region_names(node).eq(&self.regions) {
            self.regions = iter_region_names(node).map(str::to_owned).collect();
            append_frame(&mut frames, &Message::Regions(self.regions.clone()));
        }
        for (id, rows) in std::mem::take(&mut self.changes) {
            let Some(member) = node.get_member(id) else {
                self.owners.remove(&id);
                append_frame(&mut frames, &Message::Absent(id));
                continue;
            };
            let (head, summary) = (create_head(table, &member), OwnerSummary::new(table, &member));
            let is_continued = self.owners.insert(id, summary).is_some_and(|previous| {
                [0, previous.withdrawal_count].contains(&summary.withdrawal_count)
                    && [None, previous.overflow_hash].contains(&summary.overflow_hash)
                    && previous.is_muted == summary.is_muted
            });
            match if summary.is_muted { Some(Vec::new()) } else { rows }.filter(|_| is_continued) {
                Some(rows) => append_frame(&mut frames, &Message::Changes { head, rows: &rows }),
                None => append_frame(&mut frames, &Message::OmittedChanges(head)),
            }
        }
        if were_rows_missing && !self.are_rows_missing {
            append_frame(&mut frames, &Message::RowsMissing(false));
        }
        if !frames.is_empty() {
            let _ = self.items.send(Item::Broadcast(frames));
        }
    }
}

fn encode_page(node: &Node, id: NodeId, known_rows: &KnownRows) -> Vec<u8> {
    let Some(member) = node.get_member(id) else { return encode_frame(&Message::Absent(id)) };
    let (mut rows, mut row_dots) = (Vec::new(), Vec::new());
    let is_muted = node.table().are_owner_hosts_muted(member.index);
    for row in
        node.table().iter_rows(member.index).take_while(|_| !is_muted).filter(|row| row.standing != Standing::Removed)
    {
        if rows.len() >= PAGE_BYTES {
            return encode_frame(&Message::Page { owner: id, rows: &rows });
        }
        let dot = Dot::from(&row);
        let status = if member.has_overflow {
            RowStatus::new(row.standing, node.table().get_withdrawal(member.index, row.id).is_some())
        } else {
            get_row_status(&member, dot, row.standing)
        };
        if !known_rows.get(&status).is_some_and(|dots| dots.contains(dot)) {
            append_value(&mut rows, &RowUpdate::new_upsert(row, status));
        }
        row_dots.push(dot);
    }
    let (head, row_dots) = (create_head(node.table(), &member), collect_dots(row_dots));
    encode_frame(&Message::LastPage { head, rows: &rows, row_dots })
}

impl Driver {
    /// Returns the queue of a new follower, which starts with the [`Hello`]. It ends at once if the table is stale.
    pub(crate) fn add_follower(&mut self, runtime: &Handle) -> FollowerQueue {
        self.publish_to_followers();
        if self.followers.is_none() && self.is_serving_followers() {
            self.followers = Some(Publisher::start(&self.node, runtime));
            self.node.set_change_capture(true);
        }
        let (queue, sender) = FollowerQueue::new();
        if let Some(Publisher { items, regions, are_rows_missing, .. }) = &self.followers {
            let heads = self.node.iter_members().map(|member| create_head(self.node.table(), &member)).collect();
            let (cluster, regions) = (self.agent.cluster.clone(), regions.clone());
            let extension = Some(self.create_extension());
            let hello = Hello { cluster, are_rows_missing: *are_rows_missing, regions, heads, extension };
            let _ = items.send(Item::Join(sender, encode_frame(&hello)));
        }
        queue
    }

    /// Queues the answer to `request` after all changes so far. It holds `permit` until it is written.
    pub(crate) fn answer_follower(&mut self, id: FollowerId, request: &Request, permit: OwnedSemaphorePermit) {
        self.publish_to_followers();
        let Some(publisher) = &mut self.followers else { return };
        match request {
            // The process may have been paused since the state machine last ran.
            Request::Ping(time) => publisher.pings.add_ping(id, *time, permit),
            Request::VerifyOwners { age, owners } => {
                let is_verified = |id: &NodeId| {
                    self.node.get_member(*id).is_some_and(|member| self.node.has_stops_of_age(&member, *age))
                };
                let frame =
                    encode_frame(&Message::VerifiedOwners(owners.iter().copied().filter(is_verified).collect()));
                let _ = publisher.items.send(Item::Answer(id, frame, Some(permit)));
            }
            Request::Fetch(owner, known_rows) => {
                let frame = encode_page(&self.node, *owner, known_rows);
                let _ = publisher.items.send(Item::Answer(id, frame, Some(permit)));
            }
        }
    }

    /// Answers the pings that have preceded the last step of the state machine, whose changes must have been published.
    pub(super) fn answer_pings(&mut self) {
        let Some(publisher) = &mut self.followers else { return };
        let pongs = publisher.pings.take_pongs(self.advance_time, self.node.get_table_expiry());
        if pongs.iter().any(|pong| pong.permit.is_none()) {
            // The mask that has raised the expiry must precede a repeated pong.
            self.publish_owner_flags();
        }
        let Some(publisher) = &self.followers else { return };
        for pong in pongs {
            let frame = encode_frame(&Message::Pong(pong.time, Some(self.create_extension())));
            let _ = publisher.items.send(Item::Answer(pong.follower, frame, pong.permit));
        }
    }

    fn create_extension(&self) -> Extension {
        Extension { key_fingerprints: self.key_fingerprints.clone() }
    }

    pub(crate) fn send_keepalive(&mut self, id: FollowerId) {
        if let Some(publisher) = &self.followers {
            let _ = publisher.items.send(Item::Answer(id, encode_frame(&Message::Keepalive), None));
        }
    }

    fn is_serving_followers(&self) -> bool {
        self.agent.is_published() && self.node.is_fresh() && self.agent.table.is_fresh()
    }

    /// Publishes the recorded changes. It must follow all events of the state machine.
    pub(super) fn publish_to_followers(&mut self) {
        let is_ended = |publisher: &Publisher| publisher.items.is_closed() || !self.is_serving_followers();
        if self.followers.as_ref().is_some_and(is_ended) {
            self.followers = None;
            self.node.set_change_capture(self.outputs.feed.published.is_some());
        }
        if let Some(publisher) = &mut self.followers {
            publisher.publish_changes(&self.node);
        }
    }

    pub(super) fn publish_owner_flags(&mut self) {
        if let Some(publisher) = &mut self.followers {
            publisher.record_changed_owners(&self.node);
            self.publish_to_followers();
        }
    }
}
