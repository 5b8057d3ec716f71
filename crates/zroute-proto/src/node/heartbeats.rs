//! The dispatch of heartbeats, and of what they reveal.

use std::time::Duration;

use super::{MemberView, Node};
use crate::lifecycle::Lifecycle;
use crate::network::{ConnectionId, Network};
use crate::stops::{self, StopTracker};
use crate::timers::Time;
use crate::wire::HeartbeatPacket;

impl Node {
    pub(super) fn handle_heartbeats(&mut self, connection: ConnectionId, packet: &HeartbeatPacket<'_>) {
        self.links.observe_heartbeats(&mut self.env, connection);
        if self.detector.detect_long_suspension(&mut self.env, &self.links, connection, packet) {
            self.handle_long_pause(Lifecycle::handle_long_suspension);
        }
        self.detector.handle_heartbeats(&mut self.env, &self.links, connection, packet);
        let (state, run_time) = (self.get_state(), self.get_run_time());
        let Self { writer, env, replicas, links, detector, .. } = self;
        let cx = &crate::writer::Context { env, state, run_time, replicas };
        if let Some(link) = links.get(connection) {
            let opening_times = links.iter_links().map(|link| link.opened_at);
            writer.observe_packet(cx, link.opened_at, opening_times, detector.get_last_suspension_time());
        }
    }

    /// Returns the time from which the table must be stale because it lacks a stop of an owner that is not masked, or
    /// `Time::MAX`. It can change in either direction with each [`Self::advance`], and the driver's renewal must follow at once.
    pub fn get_table_expiry(&self) -> Time {
        self.stops.get_table_expiry()
    }

    /// Returns whether the table is known to have all stops that `member` had committed `age` before the last
    /// [`Self::advance`]. No input may have followed that call.
    pub fn has_stops_of_age(&self, member: &MemberView<'_>, age: Duration) -> bool {
        member.index == self.env.own_index
            || member.is_routable
                && member.lag.is_some_and(|lag| lag <= age)
                && !self.stops.is_stop_pending(member.index)
    }

    /// Compares the replicas with the heartbeats' summaries. The table must have no uncommitted rows.
    pub(super) fn check_stops(&mut self) {
        let updates = Vec::from_iter(self.detector.take_summary_updates(self.env.now));
        self.with_stops(|stops, cx| {
            stops.handle_updates(cx, &updates);
            stops.check_pending_owners(cx);
        });
    }

    /// Makes `call` after the tracker has got all stops that have been flooded.
    pub(super) fn with_stops(&mut self, call: impl FnOnce(&mut StopTracker, &mut stops::Context<'_>)) {
        let Self { stops, env, replicas, flooder, .. } = self;
        stops.record_live_stops(flooder.drain_live_stops().as_slice());
        call(stops, &mut stops::Context { env, replicas });
    }

    pub(super) fn send_heartbeats(&mut self, may_be_early: bool, network: &mut dyn Network) {
        if self.get_state().is_joined() {
            let list_committed_dots =
                || self.writer.add_unapplied_dots(self.replicas[self.env.own_index].replica.get_seen());
            let summary = self.stops.create_own_summary(&self.env, &self.replicas, list_committed_dots);
            self.detector.record_own_heartbeat(self.env.now, summary);
        }
        self.detector.send_heartbeats(&mut self.env, &self.links, self.topology.is_hub(), may_be_early, network);
    }
}
