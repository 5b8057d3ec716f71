//! The addition, confirmation, death and purge of owners.

use zroute_table::{CapacityError, MAX_REGIONS, OwnerIndex, RegionIndex};

use super::owner_state::{Confirmation, OwnerState, Readiness};
use super::{RESTORED_SEQUENCE, ReplicaEvent, ReplicaStore};
use crate::data::label::NodeId;
use crate::durations::{START_BOUND, TABLE_SPACE_RETRY_INTERVAL};
use crate::environment::Environment;
use crate::event::Event;
use crate::state::Liveness;
use crate::timers::{NEVER, Time, Timer};
use crate::wire::{DrainState, LinkRecord, OwnerHead};

/// Returns the boot ID of `record`, unless a peer has derived the record from its table.
fn get_issued_boot_id(record: &LinkRecord) -> Option<u64> {
    (record.sequence != RESTORED_SEQUENCE).then_some(record.boot_id)
}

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
        self.store.table.add_owner(node, region)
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
        self.insert_owner(OwnerState {
            is_established,
            is_muted,
            drain: record.drain,
            record_boot_id: get_issued_boot_id(record),
            ..OwnerState::new(id, index, region, Liveness::Dead)
        });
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
        let member = &self.members[index];
        let archive = member.lost_state.as_ref().map(|state| &state.1).or(member.state_before_load.as_deref());
        let archived_count = archive.map_or(0, |archive| archive.get_usage().row_count);
        env.pass_budget.admit_pass(env.now, self.store.table.get_row_count(index) + archived_count)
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
    pub(crate) fn observe_record(&mut self, env: &mut Environment, index: OwnerIndex, record: &LinkRecord) {
        self.members[index].is_established = record.is_established;
        self.members[index].set_record_boot_id(get_issued_boot_id(record));
        // Until it has opened an epoch, the owner may still recover changes that precede an undrain.
        let committed_end = if record.is_established { record.committed_end } else { u64::MAX };
        self.members[index].observe_drain(record.drain, committed_end);
        let overdue_at = self.update_readiness(env, index, record.is_ready);
        env.timers.schedule(Timer::Liveness, overdue_at);
        self.update_visibility(env, index);
    }

    /// Masks a peer whose start has lasted for [`START_BOUND`], until it `is_ready`. Returns when that is due.
    pub(crate) fn update_readiness(&mut self, env: &mut Environment, index: OwnerIndex, is_ready: bool) -> Time {
        let readiness = match self.members[index].readiness {
            _ if is_ready || index == env.own_index => Readiness::Ready,
            Readiness::Ready => Readiness::StartingSince(env.now),
            Readiness::StartingSince(since) if env.now < since + START_BOUND => Readiness::StartingSince(since),
            _ => Readiness::Overdue,
        };
        if std::mem::replace(&mut self.members[index].readiness, readiness) != readiness {
            self.update_visibility(env, index);
        }
        if let Readiness::StartingSince(since) = readiness { since + START_BOUND } else { NEVER }
    }

    /// Adopts `drain` unless a later drain state is known.
    pub(crate) fn raise_drain(&mut self, env: &mut Environment, index: OwnerIndex, drain: DrainState) {
        self.members[index].drain = self.members[index].drain.max(drain);
        self.update_visibility(env, index);
    }

    /// Mutes or unmutes an owner, which has `index` if it is a member.
    pub(crate) fn set_muted(&mut self, env: &mut Environment, id: NodeId, index: Option<OwnerIndex>, is_muted: bool) {
        let has_changed = id != env.id && if is_muted { self.muted.insert(id) } else { self.muted.remove(&id) };
        let Some(index) = index.filter(|_| has_changed) else { return };
        let member = &mut self.members[index];
        member.is_muted = is_muted;
        if !is_muted && member.may_be_alive() {
            // The correction that has preceded the unmute may still be on its way, so the rows stay hidden until confirmed.
            member.is_unmute_pending = true;
            if member.is_alive() {
                self.mark_unconfirmed(index, env.now);
            }
        }
        self.update_visibility(env, index);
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

    /// Records an owner's answer, which confirms it once the replica covers it.
    pub(crate) fn accept_head(&mut self, env: &mut Environment, index: OwnerIndex, head: OwnerHead) {
        let member = &mut self.members[index];
        member.observe_drain(head.drain, head.coverage.get_end());
        member.confirmation = Confirmation::Answered { target: Box::new(head.coverage) };
        self.check_confirmation(env, index);
        self.update_visibility(env, index);
    }

    /// Unmasks a live owner whose answer the replica now covers. The table must have no uncommitted rows of it.
    pub(super) fn check_confirmation(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.check_deferral(env, index);
        let member = &mut self.members[index];
        if let Confirmation::Answered { target } = &member.confirmation
            && member.replica.covers(target)
            && member.is_alive()
        {
            (member.confirmation, member.is_monotonic) = (Confirmation::Confirmed, true);
            (member.is_witnessed, member.is_unmute_pending) = (true, false);
            member.death_epoch = None;
            self.update_visibility(env, index);
        }
    }

    /// Records that this node may have missed the last changes of any owner that has not answered since.
    pub(crate) fn clear_witnessed(&mut self) {
        self.members
            .iter_mut()
            .for_each(|member| member.is_witnessed &= member.confirmation == Confirmation::Confirmed);
    }

    /// Handles the return of an owner, which an answer after `valid_from` confirms.
    pub(crate) fn mark_alive(&mut self, env: &mut Environment, index: OwnerIndex, valid_from: Time) {
        let member = &mut self.members[index];
        (member.liveness, member.is_purged) = (Liveness::Alive, false);
        self.require_confirmation(env, index, valid_from);
    }

    /// Applies the verdict on a dead owner, at its death and at each later update of liveness.
    pub(crate) fn mark_dead(&mut self, env: &mut Environment, index: OwnerIndex, liveness: Liveness) {
        let member = &mut self.members[index];
        if member.is_alive() {
            member.confirmation = Confirmation::Needed;
        }
        member.liveness = liveness;
        if liveness == Liveness::Dead && !member.predates_reboot() {
            member.death_epoch = Some(member.replica.epoch.start);
        }
        self.update_visibility(env, index);
        if liveness == Liveness::Dead {
            self.discard_unfinished_merge(env, index);
        }
        self.save_lost_state(env, index);
    }

    pub(crate) fn purge_rows(&mut self, env: &mut Environment, index: OwnerIndex) {
        let member = &mut self.members[index];
        (member.is_purged, member.confirmation) = (true, Confirmation::Needed);
        member.is_monotonic = false;
        (member.ahead_of_epoch, member.lost_state) = (None, None);
        self.update_visibility(env, index);
        self.held.take_transactions(index);
        self.clear_replica(env, index);
    }

    /// Accepts rows of a purged owner again, because it has lived for longer than this node knew.
    pub(crate) fn cancel_purge(&mut self, index: OwnerIndex) {
        self.member_revision += u64::from(std::mem::take(&mut self.members[index].is_purged));
    }

    /// Forgets the rows and versions of an owner that is not routed.
    pub(super) fn clear_replica(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.members[index].state_before_load = None;
        self.clear_rows(env, index);
    }

    /// Like [`Self::clear_replica`], but keeps [`OwnerState::state_before_load`], also for the next process.
    pub(super) fn clear_rows(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.discard_transactions(index);
        self.transfers.remove(index);
        self.replica_events.push_back(ReplicaEvent::Cleared(index));
        let member = &mut self.members[index];
        member.replica.clear(&mut self.store);
        (member.quarantined, member.deferral, member.unfinished_merge) = (None, None, None);
        member.successors = None;
        self.commit_rows(env, index);
    }
}
