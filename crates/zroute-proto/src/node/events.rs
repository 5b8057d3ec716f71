//! The dispatch of the components' events.

use super::Node;
use crate::data::label::NodeId;
use crate::environment::RejectedInput;
use crate::event::{Event, Rejection};
use crate::lifecycle::LifecycleEvent;
use crate::link::{Link, LinkEvent};
use crate::network::ConnectionId;
use crate::rate_limiter::Rate;
use crate::timers::Timer;
use crate::topology::{RelayAdded, Topology};
use crate::wire::{Notice, Payload};
use crate::writer::WriterEvent;

/// Reported rejections of one source and reason. Further ones are only counted.
const REJECTION_RATE: Rate = Rate { per_second: 100, burst: 1000 };

impl Node {
    /// Dispatches events until no component has any.
    pub(super) fn dispatch_events(&mut self) {
        loop {
            if let Some(event) = self.links.poll_event() {
                self.dispatch_link_event(event);
            } else if let Some(event) = self.replicas.poll_event() {
                self.with_sync(|sync, cx| sync.handle_replica_event(cx, event));
            } else if let Some(event) = self.writer.poll_event() {
                self.dispatch_writer_event(event);
            } else if let Some(rejected) = self.env.rejections.pop_front() {
                self.report_rejection(rejected);
            } else {
                return;
            }
        }
    }

    fn dispatch_link_event(&mut self, event: LinkEvent) {
        self.topology.handle_link_event(&mut self.env, event);
        self.detector.handle_link_event(&mut self.env, event);
        self.with_flooder(|flooder, cx| flooder.handle_link_event(cx, event));
        self.with_sync(|sync, cx| sync.handle_link_event(cx, event));
        if let LinkEvent::StoppedWorking(connection) | LinkEvent::Closed(connection) = event {
            self.writer.release_recovery_request(self.env.now, connection);
        }
    }

    fn dispatch_writer_event(&mut self, event: WriterEvent) {
        let id = self.env.id;
        match event {
            WriterEvent::Committed { transaction, encoded, class } => {
                self.with_flooder(|flooder, cx| flooder.flood_own_transaction(cx, &transaction, encoded, class))
            }
            WriterEvent::Unrouted { end, class } => self.with_stops(|stops, _| stops.record_own_stop(end, class)),
            WriterEvent::Merged => self.with_stops(|stops, cx| stops.record_inherited_stops(cx.env, cx.replicas)),
            WriterEvent::RemovalChanged => self.publish_own_removal(),
            WriterEvent::Announced(notice) => {
                if matches!(notice, Notice::WriterCreated { .. }) {
                    // The writer may follow a merge of unverified rows.
                    self.env.timers.schedule(Timer::Startup, self.env.now);
                }
                self.flood_notice(&notice, id, None)
            }
            WriterEvent::RecoveryNeeded { peer, seen, request } => {
                let connection = self.with_sync(|sync, cx| sync.find_route(cx, peer, true));
                self.writer.set_recovery_link(self.env.now, connection);
                self.with_sync(|sync, cx| sync.send_routed(cx, &[peer], Payload::SnapshotQuery(id, seen, request)));
            }
            WriterEvent::RecoveryAnswered => self.sync.repeat_holder_queries(self.env.now),
        }
    }

    pub(super) fn dispatch_lifecycle_event(&mut self, event: LifecycleEvent) {
        let uptime_ms = (self.env.now - self.env.started_at).as_millis() as u64;
        tracing::debug!(step = ?event, uptime_ms, "the start or catch-up has advanced");
        match event {
            LifecycleEvent::Joined => {
                self.links.announce_membership(&mut self.env);
                self.with_topology(Topology::invalidate_own_record);
                // The neighbors that connected meanwhile have not been compared with.
                for connection in self.links.list_working_links(Link::is_in_region) {
                    self.with_sync(|sync, cx| sync.sync_new_link(cx, connection));
                }
            }
            LifecycleEvent::Established => {
                // An earlier release has purged any later stops without a trace.
                if self.lifecycle.has_backup_of_purged_name() {
                    self.replicas.unroute_legacy_rows(&mut self.env);
                }
                self.with_topology(Topology::mark_established);
                self.establish_writer();
                self.env.timers.schedule(Timer::Contacts, self.env.now);
            }
            LifecycleEvent::CaughtUp => {
                self.restore_stored_members();
                // The links that started to work while the table was not fresh have had no offer.
                for connection in self.links.list_working_links(|link| !link.is_in_region()) {
                    self.with_sync(|sync, cx| sync.offer_regional_owners(cx, connection));
                }
                self.topology.schedule_update(&mut self.env);
                self.env.timers.schedule(Timer::Contacts, self.env.now);
                self.env.timers.schedule(Timer::Owner, self.env.now);
            }
            LifecycleEvent::Fenced(address) => self.handle_fence(address),
            LifecycleEvent::Published => {
                while !self.replicas.finish_first_load(&mut self.env) {}
                self.env.events.push_back(Event::Published);
            }
            LifecycleEvent::Ready => self.env.events.push_back(Event::Ready),
        }
        self.dispatch_events();
    }

    pub(super) fn dispatch_relay(&mut self, relays: Vec<RelayAdded>) {
        for RelayAdded(connection) in relays {
            self.with_sync(|sync, cx| sync.start_relay(cx, connection));
        }
    }

    pub(super) fn flood_notice(&mut self, notice: &Notice, origin: NodeId, source: Option<ConnectionId>) {
        self.with_flooder(|flooder, cx| flooder.flood_notice(cx, notice, origin, source));
    }

    fn report_rejection(&mut self, RejectedInput { source, error, sample }: RejectedInput) {
        let member = source.and_then(|id| self.topology.get_member(id));
        let limiters = self.rejection_limiters.entry(error.reason).or_default();
        if !limiters.admit(self.env.now, REJECTION_RATE, member.map(|member| member.id), 1) {
            return;
        }
        let source = match (member, source) {
            (Some(member), _) => member.record.node.clone(),
            (None, Some(id)) => format!("peer {id:?}"),
            (None, None) => "unidentified peer".into(),
        };
        self.env.events.push_back(Event::Rejected(Rejection {
            reason: error.reason,
            detail: error.detail,
            source,
            sample,
        }));
    }
}
