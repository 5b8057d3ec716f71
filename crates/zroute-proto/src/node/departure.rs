//! The dispatch of a departure. Peers treat the node like one that checks its name.

use std::net::SocketAddr;

use super::Node;
use crate::data::change_set::ChangeSet;
use crate::event::{Event, Write, WriteId, WriteOptions, WriteRequest};
use crate::network::{Channel, ConnectionId};
use crate::state::LifecycleState;
use crate::timers::{Time, Timer};
use crate::wire::{Differences, MapEntry, Message, Payload, Removal, Routed};

/// Neighbors with which a departing node compares in one round.
const MAX_COMPARED_LINKS: usize = 4;
/// Peers that must store a leave, so that the loss of one does not undo it.
const MAX_LEAVE_HOLDERS: usize = 2;

/// Why a leave has not begun. Nothing has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LeaveError {
    /// No peer would learn of the leave.
    #[error("this agent's table is stale, or it reaches no other member")]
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
        if !self.is_fresh() || self.count_required_holders() > self.list_joined_links().len() {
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
                let (index, required_count) = (self.env.own_index, self.count_required_holders());
                let previous = self.topology[index].removal.clone().unwrap_or_default();
                self.topology.merge_removal(&mut self.env, index, &self.replicas.create_removal(index, previous));
                self.with_lifecycle(|lifecycle, cx| lifecycle.leave(cx, required_count));
                self.links.announce_membership(&mut self.env);
                self.start_departure();
            }
            Some(_) => self.leave_write = None,
        }
    }

    /// Returns the number of peers that must store a leave. Only the last member needs none.
    fn count_required_holders(&self) -> usize {
        let has_peer = self.replicas.iter().any(|member| member.is_listed() && member.id != self.env.id);
        self.list_joined_links().len().clamp(has_peer.into(), MAX_LEAVE_HOLDERS)
    }

    fn list_joined_links(&self) -> Vec<ConnectionId> {
        self.links.list_working_links(|link| link.peer.is_some_and(|peer| peer.is_joined))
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
        let run_time = self.get_run_time();
        let Some(departure) = self.lifecycle.get_departure_mut() else { return };
        self.env.events.extend(departure.poll_exit(&self.env.config.node, run_time));
        if departure.take_due_round(self.env.now) {
            for connection in self.list_joined_links().into_iter().take(MAX_COMPARED_LINKS) {
                self.with_sync(|sync, cx| sync.send_digest(cx, connection, true));
            }
        }
    }

    /// Records that a peer has requested this node's rows.
    pub(super) fn record_own_row_request(&mut self) {
        let run_time = self.get_run_time();
        self.lifecycle.get_departure_mut().into_iter().for_each(|departure| departure.record_request(run_time));
    }

    /// Offers a neighbor the rows that its `differences` show it to lack.
    pub(super) fn offer_rows(&mut self, connection: ConnectionId, differences: &Differences) {
        let (id, run_time) = (self.env.id, self.get_run_time());
        let committed = self.with_writer(|writer, cx| writer.get_committed_coverage(cx));
        let Some(peer) = self.links.get(connection).and_then(|link| link.peer) else { return };
        let (Some(departure), Some(heads)) = (self.lifecycle.get_departure_mut(), &differences.heads) else { return };
        let entry = self.topology[self.env.own_index].to_map_entry(None);
        let has_removal = |other: &MapEntry| {
            other.record.node == entry.record.node && other.removal.as_ref().is_some_and(Removal::is_active)
        };
        if departure.is_leave() && !differences.entries.iter().any(has_removal) {
            return self.links.send_message(connection, Channel::Control, &Message::Entries(vec![entry]));
        }
        let mut offers = departure.compare_heads((id, committed), peer.id, heads, differences.phase, run_time);
        if offers.iter().any(|(owner, _)| *owner == id) {
            self.replicas.share_own_rows(&self.env);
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
