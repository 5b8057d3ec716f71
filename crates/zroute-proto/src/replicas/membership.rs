//! The addition, confirmation, death and purge of owners.

use zroute_table::{CapacityError, MAX_REGIONS, OwnerIndex, RegionIndex};

use super::live_boot::BootEvidence;
use super::owner_state::{Confirmation, OwnerState, Readiness};
use super::{RESTORED_SEQUENCE, ReplicaEvent, ReplicaStore};
use crate::data::label::NodeId;
use crate::durations::{START_BOUND, TABLE_SPACE_RETRY_INTERVAL};
use crate::environment::Environment;
use crate::event::Event;
use crate::identity::dots::{Dot, DotSet};
use crate::state::Liveness;
use crate::timers::{NEVER, Time, Timer};
use crate::wire::{LinkRecord, OwnerHead};

/// A pass copies the hosts to the table's backlog. Those with this charge take about as long as one row.
const HOST_BYTES_PER_ROW_OF_WORK: usize = 1024;

impl ReplicaStore {
    /// Returns the index of a region in the table, which ranks last if it is new.
    pub(crate) fn add_region(&mut self, name: &str) -> Result<RegionIndex, CapacityError> {
        self.store.table.add_region(name)
    }

    pub(crate) fn set_region_order(&mut self, env: &mut Environment, order: &[RegionIndex]) {
        self.store.table.set_region_order(order);
        env.events.extend(self.store.captured.is_some().then_some(Event::RegionOrderChanged));
    }

    /// Takes an index for a new owner. Call [`Self::add_owner`] next.
    pub(crate) fn allocate_owner(&mut self, node: &str, region: RegionIndex) -> Result<OwnerIndex, CapacityError> {
        self.detached.get_index(NodeId::from_name(node)).map_or_else(|| self.store.table.add_owner(node, region), Ok)
    }

    /// Adds an owner, which counts as dead until the failure detector reports its return.
    pub(crate) fn add_owner(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        region: RegionIndex,
        record: &LinkRecord,
    ) {
        let id = NodeId::from_name(&record.node);
        let (is_established, is_muted) = (record.is_established, self.muted.contains(&id));
        let mut member = OwnerState::new(id, index, region, Liveness::Dead);
        member.replica.history.set_live_boot_id(record.boot_id);
        member.replica.history.changes = Default::default();
        member.live_incarnation = record.incarnation;
        self.store.table.set_owner_confirmed(index, index == env.own_index);
        let is_restored = self.detached.attach_replica(&mut member);
        self.insert_owner(OwnerState { is_established, is_muted, announced_writer: record.last_writer, ..member });
        if is_restored {
            self.commit_rows(env, index);
        }
        self.report_member_change(env, index);
    }

    pub(super) fn insert_owner(&mut self, member: OwnerState) {
        self.member_count += 1;
        self.member_revision += 1;
        self.last_known_owner_count += usize::from(member.visibility.is_last_known());
        self.members.insert(member.index, member);
    }

    /// Removes a purged owner.
    pub(crate) fn remove_owner(&mut self, index: OwnerIndex) {
        self.store.table.remove_owner(index);
        self.member_count -= 1;
        self.member_revision += 1;
        self.members.remove(index);
    }

    /// Removes the regions that have neither a member nor rows, and returns them.
    pub(crate) fn remove_unused_regions(&mut self) -> Vec<RegionIndex> {
        let mut is_used = [false; MAX_REGIONS];
        self.iter().for_each(|member| is_used[usize::from(member.region.0)] = true);
        let mut regions = Vec::from_iter(self.store.table.iter_regions().map(|(region, _)| region));
        regions.retain(|region| !is_used[usize::from(region.0)] && self.store.table.remove_region(*region));
        regions
    }

    /// Admits a pass that changes all of an owner's rows, or returns when to ask again.
    pub(crate) fn admit_pass(&self, env: &mut Environment, index: OwnerIndex) -> Result<(), Time> {
        let backup_count =
            self.members[index].state_before_load.as_ref().map_or(0, |backup| backup.get_usage().row_count);
        let host_work = self.store.table.get_owner_host_bytes(index) / HOST_BYTES_PER_ROW_OF_WORK;
        env.pass_budget.admit_pass(env.now, self.store.table.get_row_count(index) + backup_count + host_work)
    }

    /// Records that an owner is in another region. Call [`Self::move_rows`] next.
    pub(crate) fn set_region(&mut self, index: OwnerIndex, region: RegionIndex) {
        self.members[index].region = region;
    }

    /// Moves an owner's rows to its region if they are in another, or else masks it. Returns when to try again.
    pub(crate) fn move_rows(&mut self, env: &mut Environment, index: OwnerIndex) -> Time {
        let OwnerState { region, table_region, .. } = self.members[index];
        let mut retry_at = NEVER;
        if region != table_region {
            match self.admit_pass(env, index).map(|()| self.store.table.set_owner_region(index, region)) {
                Ok(Ok(())) => self.members[index].table_region = region,
                Ok(Err(_)) => {
                    self.report_excess(env, index, "table space");
                    retry_at = env.now + TABLE_SPACE_RETRY_INTERVAL;
                }
                Err(admitted_at) => retry_at = admitted_at,
            }
        }
        self.update_visibility(env, index);
        self.report_member_change(env, index);
        retry_at
    }

    /// Adopts what an owner's new link record says.
    pub(crate) fn observe_record(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        record: &LinkRecord,
        evidence: BootEvidence,
    ) {
        self.members[index].is_established = record.is_established;
        // A peer has derived a restored record from its table or its disk.
        if record.sequence != RESTORED_SEQUENCE {
            self.observe_boot(env, index, record, evidence);
        }
        let overdue_at = self.update_readiness(env, index, record.is_ready);
        env.timers.schedule(Timer::Liveness, overdue_at);
        self.update_visibility(env, index);
    }

    /// Masks a peer whose start has lasted for [`START_BOUND`], until it `is_ready`. Returns when that is due.
    pub(crate) fn update_readiness(&mut self, env: &mut Environment, index: OwnerIndex, is_ready: bool) -> Time {
        let readiness = match self.members[index].readiness {
            _ if is_ready || index == env.own_index => Readiness::Ready,
            Readiness::Ready => Readiness::StartingUntil(env.now + START_BOUND),
            Readiness::StartingUntil(deadline) if env.now < deadline => Readiness::StartingUntil(deadline),
            _ => Readiness::Overdue,
        };
        if std::mem::replace(&mut self.members[index].readiness, readiness) != readiness {
            self.update_visibility(env, index);
        }
        if let Readiness::StartingUntil(deadline) = readiness { deadline } else { NEVER }
    }

    /// Asks an owner again if the replica waits for dots, which the owner may have lost.
    pub(crate) fn repeat_confirmation(&mut self, env: &mut Environment, index: OwnerIndex) {
        let member = &self.members[index];
        let is_waiting = !member.is_current() || member.replica.iter_deferred_changes().next().is_some();
        if is_waiting && member.is_alive() && member.confirmation != Confirmation::Asking {
            self.require_confirmation(env, index, env.now);
        }
    }

    /// Makes an owner unroutable until the replica covers an answer that it gives after `valid_from`.
    pub(crate) fn require_confirmation(&mut self, env: &mut Environment, index: OwnerIndex, valid_from: Time) {
        self.mark_unconfirmed(index, valid_from);
        self.update_visibility(env, index);
    }

    pub(super) fn mark_unconfirmed(&mut self, index: OwnerIndex, valid_from: Time) {
        self.members[index].confirmation = Confirmation::Asking;
        self.replica_events.push_back(ReplicaEvent::ConfirmationNeeded { index, valid_from });
    }

    /// Records an owner's answer from after `given_after`, which confirms it once the replica covers it.
    pub(crate) fn accept_head(&mut self, env: &mut Environment, index: OwnerIndex, head: OwnerHead, given_after: Time) {
        self.forget_lost_dots(env, index, &head);
        self.members[index].answer_time = given_after;
        self.members[index].confirmation =
            Confirmation::Answered { target: Box::new(head.coverage), writer: head.writer };
        self.check_confirmation(env, index);
        self.update_visibility(env, index);
    }

    /// Stops waiting for the dots that the owner has lost. They are still merged if any node turns out to hold them.
    fn forget_lost_dots(&mut self, env: &mut Environment, index: OwnerIndex, head: &OwnerHead) {
        let keep_existing = |dots: &DotSet| {
            dots.difference(&dots.select_writers(|writer| writer != head.writer).difference(&head.coverage))
        };
        self.drop_lost_transactions(index, |writer| writer != head.writer && head.coverage.get_writer_end(writer) == 0);
        let member = &mut self.members[index];
        member.replica.forget_deferred_changes(|dot: Dot| dot.writer != head.writer && !head.coverage.contains(dot));
        member.deferral.iter_mut().for_each(|deferral| deferral.target = keep_existing(&deferral.target));
        member.quarantined =
            member.quarantined.as_deref().map(keep_existing).filter(|dots| !dots.is_empty()).map(Box::new);
        if member.unfinished_merge.as_deref().is_some_and(|merged| keep_existing(merged) != *merged) {
            self.discard_unfinished_merge(env, index);
        }
    }

    /// Unmasks a live owner whose answer the replica now covers. The table must have no uncommitted rows of it.
    pub(super) fn check_confirmation(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.check_deferral(env, index);
        let member = &mut self.members[index];
        if let Confirmation::Answered { target, .. } = &member.confirmation
            && member.replica.covers(target)
            && member.is_alive()
        {
            (member.confirmation, member.is_monotonic) = (Confirmation::Confirmed, true);
            (member.is_unmute_pending, member.has_died) = (false, false);
            self.shown_dots.forget_owner(member.id);
            self.update_visibility(env, index);
        }
    }

    /// Handles the return of an owner, which an answer after `valid_from` confirms.
    pub(crate) fn mark_alive(&mut self, env: &mut Environment, index: OwnerIndex, valid_from: Time) {
        self.finish_purge(env, index);
        let member = &mut self.members[index];
        (member.liveness, member.is_purged) = (Liveness::Alive, false);
        member.replica.history.set_unlisted(false);
        // The duration of a start verifies a reboot only if this node has followed it.
        if !member.replica.history.has_changes_of_live_boot() {
            member.readiness = Readiness::Ready;
        }
        self.require_confirmation(env, index, valid_from);
        self.publish_history(env, index);
    }

    /// Applies the verdict on a dead owner, at its death and at each later update of liveness. A removal takes effect once
    /// the death is verified.
    pub(crate) fn mark_dead(&mut self, env: &mut Environment, index: OwnerIndex, liveness: Liveness) {
        let member = &mut self.members[index];
        if member.is_alive() {
            member.confirmation = Confirmation::Needed;
            // Another process may follow the starting one unseen, and its heartbeats revive that one's record.
            member.has_died &= member.is_established;
        }
        member.liveness = liveness;
        member.has_died |= liveness == Liveness::Dead && member.is_established;
        let has_removal = member.replica.history.get_removal().is_some_and(|removal| removal.is_active());
        let is_removed = has_removal && (liveness == Liveness::Dead || member.is_removed());
        if member.is_removed() != is_removed {
            member.replica.history.set_unlisted(is_removed);
            env.timers.schedule(Timer::Contacts, env.now);
            self.publish_history(env, index);
        }
        self.update_visibility(env, index);
        if liveness == Liveness::Dead {
            self.discard_unfinished_merge(env, index);
        }
    }

    pub(crate) fn purge_rows(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.finish_purge(env, index);
        self.mark_purged(env, index);
    }

    pub(super) fn mark_purged(&mut self, env: &mut Environment, index: OwnerIndex) {
        let member = &mut self.members[index];
        (member.is_purged, member.confirmation) = (true, Confirmation::Needed);
        member.is_monotonic = false;
        self.update_visibility(env, index);
        self.held.take_transactions(index);
        self.clear_replica(env, index);
    }

    /// Accepts rows of a purged owner again, because it has lived for longer than this node knew.
    pub(crate) fn cancel_purge(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.finish_purge(env, index);
        self.member_revision += u64::from(std::mem::take(&mut self.members[index].is_purged));
    }

    /// Hides an owner, forgets its rows and dots, and fetches them again.
    pub(super) fn discard_replica(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.members[index].is_monotonic = false;
        if self.members[index].is_alive() {
            self.mark_unconfirmed(index, env.now);
        }
        self.save_visibility_inputs(index);
        self.update_visibility(env, index);
        self.clear_replica(env, index);
    }

    /// Forgets the rows and dots of an owner that is not routed.
    pub(super) fn clear_replica(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.members[index].state_before_load = None;
        self.checkpoint.iter_mut().for_each(|recorder| recorder.forget_owner(index));
        self.clear_rows(env, index);
    }

    /// Like [`Self::clear_replica`], but keeps [`OwnerState::state_before_load`], also for the next process.
    pub(super) fn clear_rows(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.discard_transactions(index);
        self.transfers.remove(index);
        self.replica_events.push_back(ReplicaEvent::Cleared(index));
        let member = &mut self.members[index];
        if self.purging_owners.contains(&index) {
            member.replica.forget_dots();
            member.replica.is_loading = true;
        } else {
            member.replica.clear(&mut self.store);
        }
        (member.quarantined, member.deferral, member.unfinished_merge) = (None, None, None);
        self.commit_rows(env, index);
    }
}
