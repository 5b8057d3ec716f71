//! The dispatch of a departure. Peers treat the node like one that checks its name.

use std::net::SocketAddr;

use super::Node;
use crate::identity::dots::DotSet;
use crate::network::{Channel, ConnectionId};
use crate::state::LifecycleState;
use crate::timers::Timer;
use crate::wire::{Differences, Message, Payload, Routed};

/// Neighbors with which a departing node compares in one round.
const MAX_COMPARED_LINKS: usize = 4;

impl Node {
    /// Returns whether the process has given up its name. It accepts no write, gives no fresh answer and exits soon.
    pub fn is_fenced(&self) -> bool {
        self.get_state() == LifecycleState::Departing
    }

    pub(super) fn start_departure(&mut self, survivor_address: SocketAddr) {
        self.with_writer(|writer, cx| writer.cancel_recovery(cx));
        self.replicas.freeze_visibility();
        self.replicas.lend_table().expire_freshness();
        // A peer has one adjacency for each name, which belongs to the process that keeps it. New links form none.
        for connection in Vec::from_iter(self.links.iter().map(|(connection, _)| connection)) {
            self.links.close_link(&mut self.env, connection);
        }
        self.topology.restart_search_at(survivor_address);
        self.env.timers.schedule(Timer::Peering, self.env.now);
        self.env.timers.schedule(Timer::Startup, self.env.now);
    }

    pub(super) fn advance_departure(&mut self) {
        let run_time = self.get_run_time();
        let Some(departure) = self.lifecycle.get_departure_mut() else { return };
        self.env.events.extend(departure.poll_exit(&self.env.config.node, run_time));
        if departure.take_due_round(self.env.now) {
            let links = self.links.list_working_links(|link| link.peer.is_some_and(|peer| peer.is_joined));
            for connection in links.into_iter().take(MAX_COMPARED_LINKS) {
                self.with_sync(|sync, cx| sync.send_digest(cx, connection, true));
            }
        }
    }

    /// Records that a peer has requested this node's rows.
    pub(super) fn record_own_row_request(&mut self) {
        let run_time = self.get_run_time();
        self.lifecycle.get_departure_mut().into_iter().for_each(|departure| departure.record_request(run_time));
    }

    /// Offers this node's rows to a neighbor whose `differences` show that it lacks some.
    pub(super) fn offer_own_rows(&mut self, connection: ConnectionId, differences: &Differences) {
        let (id, no_dots) = (self.env.id, DotSet::default());
        let committed = self.with_writer(|writer, cx| writer.get_committed_coverage(cx));
        let (Some(departure), Some(heads)) = (self.lifecycle.get_departure_mut(), &differences.heads) else { return };
        let held = heads.iter().find(|head| head.owner == id).map_or(&no_dots, |head| &head.coverage);
        if departure.compare_dots(&committed, held, differences.phase) {
            self.replicas.share_own_rows(&self.env);
            // An owner takes its own rows only by a recovery, whose query returns along this link.
            let message = if self.links.get(connection).and_then(|link| link.peer).is_some_and(|peer| peer.id == id) {
                let payload = Payload::Ahead(committed);
                Message::Routed(vec![Routed { source: id, destinations: [id][..].into(), hop_count: 0, payload }])
            } else {
                Message::Merged(vec![(id, committed)])
            };
            self.links.send_message(connection, Channel::Control, &message);
        }
        self.env.timers.schedule(Timer::Startup, self.env.now);
    }
}
