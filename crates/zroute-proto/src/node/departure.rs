//! The dispatch of a departure. Peers treat the node like one that checks its name.

use std::net::SocketAddr;

use smallvec::SmallVec;

use super::Node;
use crate::data::change_set::ChangeSet;
use crate::data::label::NodeId;
use crate::event::{Event, Write, WriteId, WriteOptions, WriteRequest};
use crate::lifecycle::count_leave_holders;
use crate::network::{Channel, ConnectionId};
use crate::state::LifecycleState;
use crate::timers::{Time, Timer};
use crate::wire::{Differences, FetchRequest, MapEntry, Message, Payload, Removal, Routed};

/// Neighbors with which a departing node compares in one round.
const MAX_COMPARED_LINKS: usize = 4;

/// Why a leave has not begun. Nothing has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaveError {
    /// Too few peers would learn of the leave.
    #[error(
        "this agent's table is stale, or it has links to too few other members; dead ones count until they are removed"
    )]
    Disconnected,
    /// An earlier call has begun it.
    #[error("this agent is leaving already")]
    InProgress,
}

impl Node {
    /// Returns whether the process has given up its name. It accepts no write, gives no fresh answer and exits soon.
    pub fn is_fenced(&self) -> bool {
        self.get_state() == LifecycleState::Departing
    }

    /// Retires this server: deletes all its rows as the write `id`, and refuses further writes. If that write succeeds,
    /// the node removes itself from the fleet, and [`Event::Left`] follows.
    pub fn start_leave(&mut self, now: Time, id: WriteId) -> Result<(), LeaveError> {
        self.observe_time(now);
        if self.leave_write.is_some() {
            return Err(LeaveError::InProgress);
        }
        let required_count = self.with_lifecycle(|_, cx| count_leave_holders(cx));
        if !self.is_fresh() || required_count > self.list_joined_links(|_| true).len() {
            return Err(LeaveError::Disconnected);
        }
        let options = WriteOptions { is_forced: true, ..WriteOptions::default() };
        self.submit_write(now, id, WriteRequest { write: Write::Replace(ChangeSet::default()), options });
        self.leave_write = Some(id);
        self.advance_leave();
        Ok(())
    }

    /// Continues or cancels a leave whose write has just ended.
    pub(super) fn advance_leave(&mut self) {
        let Some(leave_id) = self.leave_write.filter(|_| !self.is_fenced()) else { return };
        match self.env.events.iter().find(|event| matches!(event, Event::WriteDone { id, .. } if *id == leave_id)) {
            None => {}
            Some(Event::WriteDone { result: Ok(_), .. }) => {
                let index = self.env.own_index;
                let previous = self.topology[index].removal.clone().unwrap_or_default();
                self.topology.merge_removal(&mut self.env, index, &self.replicas.create_removal(index, previous));
                self.with_lifecycle(|lifecycle, cx| lifecycle.leave(cx));
                // A neighbor that leaves too answers no digest, and must not wait for this node.
                for connection in self.links.list_working_links(|_| true) {
                    self.send_final_entry(connection);
                }
                self.links.announce_membership(&mut self.env);
                self.start_departure();
            }
            Some(_) => self.leave_write = None,
        }
    }

    fn send_final_entry(&mut self, connection: ConnectionId) {
        let entry = self.topology[self.env.own_index].to_final_entry();
        self.links.send_message(connection, Channel::Control, &Message::Entries(vec![entry]));
    }

    fn list_joined_links(&self, is_selected: impl Fn(NodeId) -> bool) -> Vec<ConnectionId> {
        self.links.list_working_links(|link| link.peer.is_some_and(|peer| peer.is_joined && is_selected(peer.id)))
    }

    fn start_departure(&mut self) {
        self.with_writer(|writer, cx| writer.cancel_recovery(cx));
        self.replicas.freeze_visibility();
        self.replicas.lend_table().expire_freshness();
        self.env.timers.schedule(Timer::Startup, self.env.now);
    }

    /// Yields the node name to the process at `survivor_address`.
    pub(super) fn handle_fence(&mut self, survivor_address: SocketAddr) {
        self.start_departure();
        // A peer has one adjacency for each name, which belongs to the process that keeps it. New links form none.
        for connection in Vec::from_iter(self.links.iter().map(|(connection, _)| connection)) {
            self.links.close_link(&mut self.env, connection);
        }
        self.topology.restart_search_at(survivor_address);
        self.env.timers.schedule(Timer::Peering, self.env.now);
    }

    pub(super) fn advance_departure(&mut self) {
        let exit = self.with_lifecycle(|lifecycle, cx| lifecycle.get_departure_mut()?.poll_exit(cx));
        self.env.events.extend(exit);
        if self.lifecycle.get_departure_mut().is_some_and(|departure| departure.take_due_round(self.env.now)) {
            let is_holder = |peer| self.lifecycle.get_departure().is_some_and(|departure| departure.is_holder(peer));
            for connection in self.list_joined_links(|peer| !is_holder(peer)).into_iter().take(MAX_COMPARED_LINKS) {
                self.with_sync(|sync, cx| sync.send_digest(cx, connection, true));
            }
        }
    }

    /// Records the `requests` of the neighbor on `connection`.
    pub(super) fn record_page_requests(&mut self, connection: ConnectionId, requests: &[FetchRequest]) {
        let (run_time, peer) = (self.get_run_time(), self.links.get(connection).and_then(|link| link.peer));
        if let Some((departure, peer)) = self.lifecycle.get_departure_mut().zip(peer) {
            departure.record_page_requests(peer.id, requests, run_time);
        }
    }

    /// Records that a peer has requested this node's rows.
    pub(super) fn record_own_row_request(&mut self) {
        let run_time = self.get_run_time();
        self.lifecycle.get_departure_mut().into_iter().for_each(|departure| departure.record_request(run_time));
    }

    /// Offers a neighbor the rows that its `differences` show it to lack.
    pub(super) fn offer_rows(&mut self, connection: ConnectionId, differences: Differences) {
        let (id, Differences { phase, entries, entry_stamps, heads, .. }) = (self.env.id, differences);
        let committed = self.with_writer(|writer, cx| writer.get_committed_coverage(cx));
        let Some((peer, heads)) = self.links.get(connection).and_then(|link| link.peer).zip(heads) else { return };
        let is_leave = self.lifecycle.get_departure().is_some_and(|departure| departure.is_leave());
        if is_leave {
            let is_final_entry = |entry: &MapEntry| {
                entry.record.node == self.env.config.node
                    && entry.record.is_final()
                    && entry.removal.as_ref().is_some_and(Removal::is_active)
            };
            if !entries.iter().any(is_final_entry) {
                return self.send_final_entry(connection);
            }
            // No record is flooded to this node any more, but the leaves of other members lower the number of holders.
            self.handle_entries(connection, entries);
            self.with_sync(|sync, cx| sync.request_entries(cx, connection, entry_stamps));
        }
        let offers = self.with_lifecycle(|lifecycle, cx| {
            Some(lifecycle.get_departure_mut()?.compare_heads(cx, committed, peer.id, &heads, phase))
        });
        let mut offers = offers.unwrap_or_default();
        if offers.iter().any(|(owner, _)| *owner == id) {
            self.replicas.share_own_rows(&self.env);
        }
        // The peer may have no space for rows that their owner has. After a fence, an answer could reach the name's other process.
        let destinations = SmallVec::from_iter(offers.iter().map(|(owner, _)| *owner).filter(|owner| *owner != id));
        if is_leave && !destinations.is_empty() {
            let routed = Routed { source: id, destinations, hop_count: 0, payload: Payload::HeadQuery(0) };
            self.links.send_message(connection, Channel::Control, &Message::Routed(vec![routed]));
        }
        // An owner takes its own rows only by a recovery, whose query returns along this link.
        for (owner, dots) in offers.extract_if(.., |(owner, _)| *owner == peer.id) {
            let routed =
                Routed { source: id, destinations: [owner][..].into(), hop_count: 0, payload: Payload::Ahead(dots) };
            self.links.send_message(connection, Channel::Control, &Message::Routed(vec![routed]));
        }
        if !offers.is_empty() {
            self.links.send_message(connection, Channel::Control, &Message::Merged(offers));
        }
        self.env.timers.schedule(Timer::Startup, self.env.now);
    }
}
