//! The end of a process whose node name another live process keeps.

use std::net::SocketAddr;

use super::Node;
use crate::data::label::NodeId;
use crate::handover::Handover;
use crate::network::Network;
use crate::timers::{Time, Timer};
use crate::wire::{OwnerHead, Payload};

impl Node {
    /// Returns whether another process keeps the node name, so that this one only hands over its rows and exits.
    pub fn is_fenced(&self) -> bool {
        self.handover.is_some()
    }

    /// Leaves the fleet, and gives all further input from peers to a [`Handover`].
    pub(super) fn start_handover(&mut self, survivor_address: SocketAddr) {
        self.with_writer(|writer, cx| writer.discard_recovery_pages(cx));
        let links = self.links.iter().map(|(connection, link)| {
            let member = link.peer.and_then(|peer| self.topology.get_member(peer.id));
            let address = link.dialed_address.or(member.map(|member| member.record.address));
            (connection, address.filter(|_| link.is_working))
        });
        let run_time = self.detector.get_clock().get_run_time(self.env.now);
        let phase = self.get_state().get_phase();
        self.handover.get_or_insert(Handover::new(&self.env, phase, run_time, survivor_address, links.collect()));
    }

    /// Takes the place of [`Self::advance`] in a fenced node. Returns `None` in any other.
    pub(super) fn advance_handover(&mut self, network: &mut dyn Network) -> Option<Time> {
        self.handover.as_ref()?;
        self.apply_live_transactions();
        self.run_if_due(Timer::Staged, Self::apply_staged_slice);
        self.save_state();
        let run_time = self.detector.get_clock().get_run_time(self.env.now);
        let deadline = self.handover.as_mut()?.advance(&mut self.env, run_time, &self.replicas, network);
        Some(deadline.min(self.env.timers.get_deadline(Timer::Staged)))
    }

    /// Recovers what the fenced process `source` holds, and tells it whether it may exit.
    pub(super) fn handle_handover(&mut self, source: NodeId, head: &OwnerHead) {
        if self.get_state().is_joined() {
            let is_complete = self.with_writer(|writer, cx| writer.handle_handover(cx, source, head));
            self.with_sync(|sync, cx| sync.send_routed(cx, &[source], Payload::HandoverAnswer { is_complete }));
        }
    }
}
