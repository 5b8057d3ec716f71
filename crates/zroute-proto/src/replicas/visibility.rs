//! What lookups and readers see of each owner.
//!
//! A fresh route says that an instance runs, and a fresh empty answer that none does. An owner about which the node
//! cannot say either keeps its rows as last known, and makes the table incomplete.

use zroute_table::{MAX_OWNERS, OwnerIndex, OwnerVisibility};

use super::ReplicaStore;
use super::owner_state::{Confirmation, OwnerState, Readiness};
use crate::data::label::NodeId;
use crate::environment::Environment;
use crate::event::Event;
use crate::state::Liveness;

/// Why none of an owner's rows is routed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnroutableReason {
    /// No path of links leads to the owner.
    Dead,
    /// An operator has muted the owner on this node.
    Muted,
    /// The owner has not ended its start in time, so it can accept no stop and end no lease.
    OwnerStarting,
    /// A change that the owner has committed exceeds this budget here.
    OverBudget(&'static str),
    /// This node has not caught up with the owner since its own start.
    Masked,
    /// An operator has drained the owner.
    Drained,
    /// The owner has returned, and this node is fetching what it missed.
    CatchingUp,
    /// The owner's heartbeats prove a stop that has not arrived in time.
    MissingStop,
}

impl UnroutableReason {
    /// Returns whether the owner's rows would be routed if this node's replica were current.
    pub(crate) fn is_masked(self) -> bool {
        !matches!(self, Self::Dead | Self::Muted | Self::Drained)
    }
}

/// What lookups and readers were last told about an owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Visibility {
    pub routes: OwnerVisibility,
    pub is_alive: bool,
    pub is_readable: bool,
    /// The owner may run instances of which this node holds no row.
    pub may_lack_rows: bool,
    pub is_listed: bool,
}

impl Visibility {
    pub(crate) const HIDDEN: Self = Self {
        routes: OwnerVisibility::Hidden,
        is_alive: false,
        is_readable: false,
        may_lack_rows: false,
        is_listed: true,
    };

    pub(crate) fn is_routable(&self) -> bool {
        self.routes == OwnerVisibility::Routable
    }

    pub(crate) fn is_hidden(&self) -> bool {
        self.routes == OwnerVisibility::Hidden
    }

    pub(crate) fn is_last_known(&self) -> bool {
        self.routes == OwnerVisibility::LastKnown
    }
}

impl OwnerState {
    /// Returns whether the replica follows the owner's commits.
    pub(crate) fn is_current(&self) -> bool {
        self.confirmation == Confirmation::Confirmed
            && !self.has_outdated_standings()
            && self.deferral.is_none()
            && self.unfinished_merge.is_none()
            && self.region == self.table_region
            && !self.replica.is_loading
            && !self.is_awaiting_catch_up()
    }

    /// Returns whether the member is alive, or counts as dead only because this node has heard no peer.
    pub(crate) fn may_be_alive(&self) -> bool {
        self.liveness != Liveness::Dead
    }

    /// Returns whether this node's answers are meant to include the owner's rows.
    pub(super) fn shows_rows(&self) -> bool {
        self.is_listed() && !self.is_muted
    }

    pub(crate) fn is_readable(&self) -> bool {
        self.deferral.as_ref().is_none_or(|deferral| !deferral.is_partly_copied)
            && self.unfinished_merge.is_none()
            && !self.is_masked()
            && !self.has_outdated_standings()
            && self.shows_rows()
    }

    /// Returns whether the rows could show a version going back, or a part of a transaction.
    fn is_masked(&self) -> bool {
        !self.is_monotonic
            || self.replica.is_loading
            || self.deferral.as_ref().is_some_and(|deferral| deferral.hides_rows)
    }

    /// Returns whether the rows wait for a pass that may end their routes, as after a reboot of the owner's host.
    pub(crate) fn has_outdated_standings(&self) -> bool {
        self.replica.history.changes.has_new_standings
    }

    /// Returns whether the host has certainly rebooted since its last change. A running process supersedes an earlier one's
    /// record long before that start is overdue.
    fn has_verified_reboot(&self) -> bool {
        let history = &self.replica.history;
        (self.has_died || self.readiness == Readiness::Overdue)
            && history.has_changes()
            && !history.has_changes_of_live_boot()
            && (self.readiness == Readiness::Overdue || !self.is_record_outdated(history.get_live_boot_id()))
    }

    /// Returns whether none of the rows may be routed, not even as last known.
    fn must_hide_rows(&self) -> bool {
        !self.shows_rows()
            || self.is_masked()
            || self.has_outdated_standings()
            || self.has_unverified_boot()
            || self.replica.is_drained()
            || self.is_awaiting_catch_up()
    }

    /// Returns why none of the owner's rows is routed.
    pub(crate) fn get_unroutable_reason(&self) -> Option<UnroutableReason> {
        if !self.is_alive() {
            Some(UnroutableReason::Dead)
        } else if self.is_muted {
            Some(UnroutableReason::Muted)
        } else if let Some(deferral) = &self.deferral {
            Some(UnroutableReason::OverBudget(deferral.budget))
        } else if self.is_masked() {
            Some(UnroutableReason::Masked)
        } else if self.replica.is_drained() {
            Some(UnroutableReason::Drained)
        } else if self.has_unmonitored_routes() {
            Some(UnroutableReason::OwnerStarting)
        } else if !self.is_current() {
            Some(UnroutableReason::CatchingUp)
        } else {
            self.lacks_stop.then_some(UnroutableReason::MissingStop)
        }
    }

    fn derive_visibility(&self) -> Visibility {
        // After a heal, old records can make a dead owner look alive. Only its answer brings hidden rows back.
        let has_answered = matches!(self.confirmation, Confirmation::Answered { .. } | Confirmation::Confirmed);
        let is_last_known = has_answered || self.visibility.routes != OwnerVisibility::Hidden;
        let routes = match self.get_unroutable_reason() {
            None => OwnerVisibility::Routable,
            Some(_) if is_last_known && self.may_be_alive() && !self.must_hide_rows() => OwnerVisibility::LastKnown,
            Some(_) => OwnerVisibility::Hidden,
        };
        // A server that has just joined has no rows, so it makes no table incomplete.
        let may_have_rows = match &self.confirmation {
            // A rebooted host has no routable row before its first write, however long its start waits. Pages of that
            // write can overtake its link record.
            _ if self.is_alive() && !self.is_established && self.has_verified_reboot() => self.replica.is_loading,
            _ if self.is_awaited || self.liveness == Liveness::Unverified || self.deferral.is_some() => true,
            _ if self.unfinished_merge.is_some() => true,
            _ if !self.replica.get_seen().is_empty() || self.replica.is_loading => true,
            Confirmation::Answered { target, .. } => !target.is_empty(),
            _ => self.is_established && self.announced_writer.is_some(),
        };
        Visibility {
            routes,
            is_alive: self.is_alive(),
            is_readable: self.is_readable(),
            may_lack_rows: self.may_be_alive()
                && self.shows_rows()
                && may_have_rows
                && (!self.is_current()
                    || self.lacks_stop
                    || self.pending_boot.is_some()
                    || self.has_unmonitored_routes()),
            is_listed: self.is_listed(),
        }
    }
}

impl ReplicaStore {
    /// Publishes whether an owner's rows are routed and read.
    pub(super) fn update_visibility(&mut self, env: &mut Environment, index: OwnerIndex) {
        self.saved_state.mark_changed(index);
        self.update_gap(index);
        let member = &self.members[index];
        if member.is_muted || (member.is_unmute_pending && member.may_be_alive()) {
            self.store.table.mute_owner_hosts(index);
        } else if !self.purging_owners.contains(&index) {
            // A change visits all of the owner's hosts, which a purge is about to remove.
            self.store.table.set_owner_confirmed(index, member.is_monotonic || index == env.own_index);
        }
        // A routable member that stays so is the common case: it has issued a link record.
        self.member_revision += u64::from(!member.visibility.is_routable() || member.get_unroutable_reason().is_some());
        let is_own_and_current = index == env.own_index && member.confirmation == Confirmation::Confirmed;
        if self.is_frozen && !is_own_and_current && member.is_readable() && !member.must_hide_rows() {
            // The table's last renewal can still be valid, and an owner that has returned since then has hidden routes.
            let is_hidden = member.visibility.routes == OwnerVisibility::Hidden && index != env.own_index;
            if is_hidden && member.is_alive() && !member.replica.get_seen().is_empty() {
                self.store.table.set_rows_missing(true);
            }
            return;
        }
        self.publish_visibility(env, index, member.derive_visibility());
    }

    /// Makes an unroutable owner's rows last known, if only the frozen table still routes them.
    pub(super) fn mask_frozen_routes(&mut self, env: &mut Environment, index: OwnerIndex) {
        let member = &self.members[index];
        if self.is_frozen && member.visibility.is_routable() && member.get_unroutable_reason().is_some() {
            let masked = Visibility { routes: OwnerVisibility::LastKnown, may_lack_rows: true, ..member.visibility };
            self.publish_visibility(env, index, masked);
        }
    }

    fn publish_visibility(&mut self, env: &mut Environment, index: OwnerIndex, visibility: Visibility) {
        let previous = std::mem::replace(&mut self.members[index].visibility, visibility);
        if previous == visibility {
            return;
        }
        self.incomplete_owner_count += usize::from(visibility.may_lack_rows);
        self.incomplete_owner_count -= usize::from(previous.may_lack_rows);
        self.last_known_owner_count += usize::from(visibility.is_last_known());
        self.last_known_owner_count -= usize::from(previous.is_last_known());
        self.save_visibility_inputs(index);
        let table = &mut self.store.table;
        // No lookup may find the owner's rows hidden while the table counts as complete.
        if visibility.may_lack_rows {
            table.set_rows_missing(true);
        }
        table.set_owner_visibility(index, visibility.routes);
        self.update_rows_missing();
        self.report_member_change(env, index);
    }

    /// Records whether a live member is missing because the table has no space for its name.
    pub(crate) fn set_member_refused(&mut self, id: NodeId, is_refused: bool) {
        if is_refused && self.refused_members.len() < MAX_OWNERS {
            self.refused_members.insert(id);
        } else {
            self.refused_members.remove(&id);
        }
        self.update_rows_missing();
    }

    pub(crate) fn has_refused_member(&self) -> bool {
        !self.refused_members.is_empty()
    }

    pub(crate) fn count_incomplete_owners(&self) -> usize {
        self.incomplete_owner_count + self.refused_members.len()
    }

    pub(crate) fn has_last_known_owner(&self) -> bool {
        self.last_known_owner_count > 0
    }

    pub(crate) fn get_member_revision(&self) -> u64 {
        self.member_revision
    }

    pub(super) fn update_rows_missing(&mut self) {
        if !self.is_frozen {
            self.store.table.set_rows_missing(self.count_incomplete_owners() > 0);
        }
    }

    /// Publishes everything that has changed while the table was frozen.
    pub(crate) fn unfreeze_visibility(&mut self, env: &mut Environment) {
        // The count is too low until every owner has been visited.
        self.incomplete_owner_count += 1;
        self.is_frozen = false;
        self.list_indexes().into_iter().for_each(|index| self.update_visibility(env, index));
        self.incomplete_owner_count -= 1;
        self.update_rows_missing();
    }

    pub(super) fn report_member_change(&self, env: &mut Environment, index: OwnerIndex) {
        if self.store.captured.is_some() {
            let node = self.store.table.get_owner_name(index).to_owned();
            env.events.push_back(Event::MemberChanged { id: self.members[index].id, node });
        }
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.is_frozen
    }

    /// Keeps routability as it is until [`Self::unfreeze_visibility`], so that lookups keep the last routes.
    pub(crate) fn freeze_visibility(&mut self) {
        self.is_frozen = true;
    }

    /// Sets the owners that the node's start waits for.
    pub(crate) fn set_awaited(&mut self, is_awaited: impl Fn(&OwnerState) -> bool) {
        self.members.iter_mut().for_each(|member| member.is_awaited = is_awaited(member));
    }
}
