//! Changes of the link map and of liveness, which reach every component that keeps state for a member.

use std::time::Duration;

use zroute_table::{CapacityError, OwnerIndex, RegionIndex};

use super::Node;
use crate::data::label::NodeId;
use crate::detector::{DetectorEvent, MAX_RETURN_ANSWER_AGE, schedule_liveness};
use crate::link::Link;
use crate::network::{Channel, ConnectionId, Network};
use crate::rejection::{InputError, RejectionReason};
use crate::replicas::BootEvidence;
use crate::state::{Death, Liveness};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::topology::{self, DuplicateName, EntryKind};
use crate::wire::{LinkRecord, MapEntry, Message, Notice};

/// Connected nodes date one death less than this far apart, so a smaller difference cancels no purge.
const MAX_DEATH_TIME_SKEW: Duration = millis(9000);

impl Node {
    pub(super) fn issue_own_record(&mut self) {
        let Self { env, links, topology, replicas, lifecycle, detector, .. } = self;
        let now = env.now;
        let cx = &mut topology::Context { env, state: lifecycle.get_state(), links };
        let is_routable = |index| replicas[index].visibility.is_routable();
        if let Some(notice) = topology.issue_own_record(cx, is_routable, |index| detector.get_lag(now, index)) {
            self.flood_notice(&notice, self.env.id, None);
        }
    }

    pub(super) fn save_contacts(&mut self) {
        let Self { env, links, topology, replicas, lifecycle, .. } = self;
        let cx = &mut topology::Context { env, state: lifecycle.get_state(), links };
        topology.save_contacts(cx, |index| !replicas[index].is_listed());
    }

    pub(super) fn update_peering(&mut self, network: &mut dyn Network) {
        let delayed_owners = self.with_sync(|sync, cx| sync.list_delayed_owners(cx));
        self.with_topology(|topology, cx| topology.dial_bypasses(cx, network, &delayed_owners));
        let Self { env, links, topology, detector, lifecycle, .. } = self;
        let now = env.now;
        let get_lag = |index| detector.get_lag(now, index).filter(|_| detector.get_death(index).is_none());
        topology.search_paths(&mut topology::Context { env, state: lifecycle.get_state(), links }, network, get_lag);
        let relay = self.with_topology(|topology, cx| topology.update_peering(cx, network));
        self.dispatch_relay(relay);
    }

    /// Recomputes everything that follows from the link map.
    pub(super) fn update_topology(&mut self) {
        self.topology.update_graph(&mut self.env);
        if !self.replicas.is_frozen()
            && let Some(order) = self.topology.update_region_order()
        {
            self.replicas.set_region_order(&mut self.env, order);
        }
        self.update_liveness();
        let Self { env, links, topology, replicas, lifecycle, .. } = self;
        let cx = &mut topology::Context { env, state: lifecycle.get_state(), links };
        let relay = topology.finish_update(cx, |index| replicas[index].visibility.is_routable());
        self.dispatch_relay(relay);
    }

    /// Updates the failure detector, and applies its verdicts and the retention period to every member.
    pub(super) fn update_liveness(&mut self) {
        self.charge_member_pass(Timer::Liveness);
        let is_purged = |index| !self.replicas[index].is_listed();
        let events = self.detector.update(&mut self.env, &self.topology, self.links.get_last_contact_time(), is_purged);
        let (mut events, mut deadline) = (events.into_iter().peekable(), NEVER);
        for index in self.replicas.list_indexes() {
            if events.next_if_eq(&(index, DetectorEvent::Returned)).is_some() {
                self.dispatch_detector_event(index, DetectorEvent::Returned);
            }
            deadline = deadline.min(self.replicas.follow_pending_boot(&mut self.env, index));
            deadline = deadline.min(self.replicas.follow_history(&mut self.env, index));
            while let Some((_, event)) = events.next_if(|(subject, _)| *subject == index) {
                self.dispatch_detector_event(index, event);
            }
            if self.replicas[index].region != self.replicas[index].table_region {
                deadline = deadline.min(self.replicas.move_rows(&mut self.env, index));
            }
            deadline = deadline.min(self.replicas.update_readiness(
                &mut self.env,
                index,
                self.topology[index].record.is_ready,
            ));
            deadline = deadline.min(self.update_dead_member(index).unwrap_or(NEVER));
            self.dispatch_events();
        }
        self.resolve_purges();
        schedule_liveness(&mut self.env, deadline);
        self.remove_unused_regions();
        // Heartbeats over a standby link keep a member alive, but queries and fetches need a path in the link map.
        let graph = self.topology.get_graph();
        let members = self.replicas.iter().filter(|member| member.is_listed());
        let probed = members.filter(|member| !member.is_alive() || !graph.is_reachable(member.index));
        let probed_indexes: Vec<_> = probed.map(|member| member.index).collect();
        self.topology.set_dead_members(probed_indexes.into_iter());
    }

    fn dispatch_detector_event(&mut self, index: OwnerIndex, event: DetectorEvent) {
        let now = self.env.now;
        match event {
            DetectorEvent::Returned => {
                let valid_from =
                    now.saturating_sub(MAX_RETURN_ANSWER_AGE).max(self.detector.get_clock().get_resume_time());
                self.replicas.mark_alive(&mut self.env, index, valid_from);
            }
            DetectorEvent::Reached => {
                self.with_topology(|topology, cx| topology.reset_dial(cx, topology[index].record.address));
            }
            DetectorEvent::Died => {
                self.env.counters.member_deaths += 1;
                self.topology.handle_death(&mut self.env);
            }
        }
    }

    /// Once a death is verified, purges the rows after the retention period, and forgets the record after a second one.
    ///
    /// Returns when the next of those is due, or `None` for a live member.
    fn update_dead_member(&mut self, index: OwnerIndex) -> Option<Time> {
        let (dead_for, retention) = (self.detector.get_dead_time(self.env.now, index)?, self.env.config.retention);
        let liveness = self.detector.get_liveness(index);
        self.replicas.mark_dead(&mut self.env, index, liveness);
        if dead_for < retention && !self.topology[index].is_removed() {
            self.replicas.cancel_purge(&mut self.env, index);
        }
        if liveness == Liveness::Unverified {
            return Some(NEVER);
        }
        if self.get_state().is_fresh() {
            self.replicas.list_restored_rows(&mut self.env, index);
        }
        let is_removed = self.topology[index].is_removed();
        // A member that has left frees its space by its deletes, which a purged replica would refuse.
        let may_purge_early = is_removed && !self.topology[index].has_left();
        if !self.replicas[index].is_purged
            && (dead_for >= retention || (may_purge_early && self.replicas.is_short_of_space(self.env.now)))
        {
            if let Err(retry_at) = self.replicas.admit_pass(&mut self.env, index) {
                return Some(retry_at);
            }
            if !is_removed {
                self.topology.remember_address(self.topology[index].record.address);
                self.remember_purge(index);
            }
            self.replicas.start_purge(&mut self.env, index);
            self.env.timers.schedule(Timer::Contacts, self.env.now);
        }
        let expiry = if self.replicas[index].is_purged { retention.saturating_mul(2) } else { retention };
        if dead_for >= expiry {
            self.forget_member(index);
            return Some(NEVER);
        }
        Some(self.env.now.saturating_add(expiry - dead_for))
    }

    fn forget_member(&mut self, index: OwnerIndex) {
        self.replicas.purge_rows(&mut self.env, index);
        self.dispatch_events();
        self.replicas.remove_owner(index);
        self.topology.remove_member(index);
        self.detector.remove_member(index);
        self.with_stops(|stops, _| stops.remove_owner(index));
    }

    fn remove_unused_regions(&mut self) {
        self.replicas.remove_unused_regions().into_iter().for_each(|region| self.topology.remove_region(region));
    }

    /// Stores entries from sync, and floods the new ones unless this node is only catching up with its neighbors.
    pub(super) fn handle_entries(&mut self, connection: ConnectionId, entries: Vec<MapEntry>) {
        for entry in entries {
            let origin = NodeId::from_name(&entry.record.node);
            let notice = self.get_state().is_joined().then(|| Notice::Record { origin, entry: entry.clone() });
            match (self.accept_entry(entry), notice) {
                (Ok(true), Some(notice)) => {
                    self.flood_notice(&notice, origin, Some(connection));
                    if self.sync.is_disputed_link(connection) {
                        self.send_to_issuer(&notice, origin, connection);
                    }
                }
                (Ok(_), _) => {}
                (Err(error), _) => self.links.reject_from_link(&mut self.env, connection, error, &[]),
            }
            self.dispatch_events();
        }
    }

    /// Sends the `notice` of the new record of `origin` to the process that it names, if that is another neighbor than `source`.
    /// A copy of that process's memory may have issued it, and flooding leads away from a record's origin.
    fn send_to_issuer(&mut self, notice: &Notice, origin: NodeId, source: ConnectionId) {
        let Some(member) = self.topology.get_member(origin) else { return };
        let is_issuer = |link: &Link| {
            link.peer.is_some_and(|peer| peer.id == origin && peer.incarnation == member.record.incarnation)
        };
        for connection in self.links.list_working_links(is_issuer).into_iter().filter(|other| *other != source) {
            self.links.send_message(connection, Channel::Control, &Message::Notice(notice.encode()));
        }
    }

    /// Stores an entry from a peer. Returns whether it was new.
    pub(super) fn accept_entry(&mut self, entry: MapEntry) -> Result<bool, InputError> {
        match self.topology.admit_entry(&self.env, &entry)? {
            EntryKind::Outdated => {
                self.extend_retention(&entry);
                Ok(false)
            }
            EntryKind::Own => {
                self.handle_own_entry(&entry);
                Ok(false)
            }
            EntryKind::Removal(index) => {
                self.merge_removal(index, entry.removal.as_ref());
                self.extend_retention(&entry);
                Ok(true)
            }
            EntryKind::Update(index) => {
                if self.replicas.has_refused_member() {
                    self.replicas.set_member_refused(self.replicas[index].id, false);
                }
                self.update_member(index, entry);
                Ok(true)
            }
            EntryKind::Moved(index) => {
                let region = self.allocate_for_entry(&entry, Self::add_region)?;
                self.topology.set_member_region(&mut self.env, index, region);
                self.replicas.set_region(index, region);
                // The next update of liveness repeats a move that has to wait.
                self.replicas.move_rows(&mut self.env, index);
                self.update_member(index, entry);
                Ok(true)
            }
            EntryKind::New => self.add_member(entry),
        }
    }

    /// Resumes a retention period that has ended here, if the member of an outdated `entry` has lived on across a cut.
    fn extend_retention(&mut self, entry: &MapEntry) {
        let Some(index) = self.topology.get_index(NodeId::from_name(&entry.record.node)) else { return };
        let min_dead_time = self.env.config.retention.max(entry.get_dead_time().saturating_add(MAX_DEATH_TIME_SKEW));
        if !self.topology[index].is_removed() && self.detector.get_dead_time(self.env.now, index) >= Some(min_dead_time)
        {
            self.revise_death(index, entry);
            self.topology.schedule_update(&mut self.env);
        }
    }

    fn revise_death(&mut self, index: OwnerIndex, entry: &MapEntry) {
        let dead_for = self.detector.revise_death(self.env.now, index, entry.get_dead_time());
        // All nodes keep a member's rows for the same period after the last one saw it alive.
        if !self.topology[index].is_removed() && dead_for.is_some_and(|dead_for| dead_for < self.env.config.retention) {
            self.replicas.cancel_purge(&mut self.env, index);
        }
    }

    fn update_member(&mut self, index: OwnerIndex, entry: MapEntry) {
        self.merge_removal(index, entry.removal.as_ref());
        self.revise_death(index, &entry);
        self.send_to_displaced_processes(index, &entry);
        let live_boot_id = self.replicas[index].replica.history.get_live_boot_id();
        let (previous, record) = (&self.topology[index].record, &entry.record);
        let is_new_copy =
            |other: &u64| *other > record.incarnation && !previous.superseded_incarnations.contains(other);
        let evidence = BootEvidence {
            has_met_copy: record.superseded_incarnations.iter().any(is_new_copy),
            is_reported_dead: entry.death.is_some(),
            live_boot_time: self.detector.find_boot_time(index, live_boot_id),
        };
        let is_newly_established = self.topology.replace_entry(&mut self.env, index, entry);
        self.replicas.observe_record(&mut self.env, index, &self.topology[index].record, evidence);
        if is_newly_established {
            self.replicas.repeat_confirmation(&mut self.env, index);
            self.with_sync(|sync, cx| sync.retry_confirmation(cx, index));
        }
    }

    /// Sends a member's new `entry` to the neighbors that are other processes of its name. Flooding leads away from a
    /// record's origin, so each step toward the exit of one of them would wait for anti-entropy.
    fn send_to_displaced_processes(&mut self, index: OwnerIndex, entry: &MapEntry) {
        let (member, record) = (&self.topology[index], &entry.record);
        if record.incarnation == member.record.incarnation && record.superseded_incarnations.is_empty() {
            return;
        }
        let is_displaced = |link: &Link| {
            link.peer
                .is_some_and(|peer| peer.id == member.id && peer.is_joined && peer.incarnation != record.incarnation)
        };
        for connection in self.links.list_working_links(is_displaced) {
            self.links.send_message(connection, Channel::Control, &Message::Entries(vec![entry.clone()]));
        }
    }

    fn add_region(&mut self, record: &LinkRecord) -> Result<RegionIndex, CapacityError> {
        let region = self.replicas.add_region(&record.region)?;
        self.topology.add_region(region, &record.region);
        Ok(region)
    }

    fn allocate_owner(&mut self, record: &LinkRecord) -> Result<(RegionIndex, OwnerIndex), CapacityError> {
        let region = self.add_region(record)?;
        Ok((region, self.replicas.allocate_owner(&record.node, region)?))
    }

    /// Takes the table's capacity for the record of `entry` by `allocate`. A live member without it makes the table incomplete.
    fn allocate_for_entry<T>(
        &mut self,
        entry: &MapEntry,
        allocate: fn(&mut Self, &LinkRecord) -> Result<T, CapacityError>,
    ) -> Result<T, InputError> {
        let (record, id) = (&entry.record, NodeId::from_name(&entry.record.node));
        let result = allocate(self, record).or_else(|_| {
            // Purged and removed members give way to one that may have rows.
            let purged = self.replicas.iter().filter(|member| !member.is_listed() && member.id != id);
            Vec::from_iter(purged.map(|member| member.index)).into_iter().for_each(|index| self.forget_member(index));
            self.replicas.delete_detached_replicas(|_, _| true);
            self.remove_unused_regions();
            allocate(self, record)
        });
        let is_refused = entry.death.is_none() && matches!(result, Err(CapacityError::Storage { .. }));
        self.replicas.set_member_refused(id, is_refused);
        result.map_err(|error| RejectionReason::OverBudget.with_detail(format!("member {:?}: {error}", record.node)))
    }

    fn add_member(&mut self, entry: MapEntry) -> Result<bool, InputError> {
        let dead_for = entry.get_dead_time();
        if entry.death.is_some() && dead_for >= self.env.config.retention {
            return Ok(false);
        }
        let (region, index) = self.allocate_for_entry(&entry, Self::allocate_owner)?;
        let MapEntry { record, removal, death } = entry;
        self.replicas.add_owner(&mut self.env, index, region, &record);
        let is_unverified = death.is_some_and(|death| death.is_unverified);
        self.detector.add_member(index, Death { as_of: self.env.now, dead_for }, is_unverified);
        self.replicas.mark_dead(&mut self.env, index, self.detector.get_liveness(index));
        if death.is_none() {
            self.detector.presume_alive(self.env.now, index);
        }
        self.topology.add_member(index, region, record);
        self.merge_removal(index, removal.as_ref());
        self.topology.schedule_update(&mut self.env);
        Ok(true)
    }

    fn handle_own_entry(&mut self, entry: &MapEntry) {
        if self.is_fenced() {
            return;
        }
        self.with_lifecycle(|lifecycle, cx| lifecycle.observe_own_entry(cx, entry));
        self.replicas.verify_shutdown_record(&self.env, &entry.record);
        if let Some(removal) = &entry.removal {
            self.handle_own_removal(removal);
        }
        if self.with_topology(|topology, cx| topology.supersede_entry(cx, entry))
            == Some(DuplicateName { must_fence: true })
        {
            let event = self.with_lifecycle(|lifecycle, cx| lifecycle.fence(cx, entry.record.address));
            self.dispatch_lifecycle_event(event);
        }
    }
}
