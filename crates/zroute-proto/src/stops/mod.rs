//! [`StopTracker`]: whether this node has applied every stop that an owner's heartbeat proves to exist.
//!
//! Each heartbeat names a [`Summary`] of its owner's stops. An owner is masked while the replica does not cover a
//! summary that is overdue. Until then the summary's deadline limits the table's freshness, so it also holds if this node
//! pauses, ends or restarts. Other changes may be missing for any time.

mod deadline;
mod history;
mod own;
mod replica;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zroute_table::OwnerIndex;

use self::deadline::{MIN_MASK_LEAD, MIN_STOP_GRACE, STOP_TIMEOUT, StopDeadline};
use self::history::identify_history;
use self::own::OwnStops;
use self::replica::ReplicaStops;
use crate::durations::{FLOOD_GRACE, STABLE_FIELD_AGE, TOLERATED_PAUSE, WITHDRAWAL_TIMEOUT, assert_ascending};
use crate::environment::Environment;
use crate::identity::dots::{Dot, DotSet};
use crate::owner_map::OwnerMap;
use crate::replicas::ReplicaStore;
use crate::state::{Class, SummaryUpdate};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{ProcessId, Summary};

/// A mask ends only if no other stop is due within this time, so a replica that stays about one timeout behind does not flap.
const UNMASK_MARGIN: Duration = millis(800);
/// Interval at which the replicas of pending owners are checked, so that a stop which has arrived soon limits no renewal.
const CHECK_INTERVAL: Duration = millis(50);
/// A check visits every owner with an uncovered summary, so a series of checks has this interval for each, up to the maximum.
const CHECK_INTERVAL_PER_OWNER: Duration = Duration::from_micros(250);
const MAX_CHECK_INTERVAL: Duration = millis(400);
/// The owners whose state is prefetched together.
const PREFETCHED_OWNERS: usize = 64;

const _: () = assert_ascending(&[FLOOD_GRACE, UNMASK_MARGIN, MIN_STOP_GRACE, STOP_TIMEOUT]);
const _: () = assert_ascending(&[STOP_TIMEOUT.saturating_add(MIN_STOP_GRACE), STABLE_FIELD_AGE]);
const _: () = assert_ascending(&[
    TOLERATED_PAUSE,
    STOP_TIMEOUT,
    STOP_TIMEOUT.saturating_add(MAX_CHECK_INTERVAL),
    WITHDRAWAL_TIMEOUT,
]);

/// What the tracker uses.
pub(crate) struct Context<'a> {
    pub env: &'a mut Environment,
    pub replicas: &'a mut ReplicaStore,
}

#[derive(Debug)]
pub(crate) struct StopTracker {
    own_index: OwnerIndex,
    own: OwnStops,
    owners: OwnerMap<ReplicaStops>,
    /// The owners that have a summary which the replica did not cover at the last check, with the first one's
    /// [`StopDeadline::expires_at`].
    pending_owners: BTreeMap<OwnerIndex, Time>,
    /// Those that are not masked for it, in the order of that time.
    expiries: BTreeSet<(Time, OwnerIndex)>,
}

impl StopTracker {
    pub(crate) fn new(env: &Environment, replicas: &ReplicaStore) -> Self {
        let (own_index, own) = (env.own_index, OwnStops::default());
        let mut tracker = Self {
            own_index,
            own,
            owners: OwnerMap::default(),
            pending_owners: BTreeMap::new(),
            expiries: BTreeSet::new(),
        };
        tracker.record_inherited_stops(env, replicas);
        tracker
    }

    /// Returns what this node's heartbeats name.
    pub(crate) fn create_own_summary(
        &self,
        env: &Environment,
        replicas: &ReplicaStore,
        list_committed_dots: impl FnOnce() -> DotSet,
    ) -> Summary {
        let (summary, history) = (self.own.get_summary(), &replicas[self.own_index].replica.history);
        Summary {
            process: ProcessId {
                boot: replicas.get_process_stamp().boot_id as u32,
                incarnation: env.incarnation as u32,
            },
            history: identify_history(history, summary.stop_end, list_committed_dots),
            ..summary
        }
    }

    /// Adds the stops among this node's rows that it has restored or recovered, and not committed.
    pub(crate) fn record_inherited_stops(&mut self, env: &Environment, replicas: &ReplicaStore) {
        self.own.add_inherited_stops(replicas.get_own_stop_end(env));
    }

    /// Records that this node has committed a transaction which unroutes a row and ends at the version `end`. If its
    /// `class` is live, call [`Self::record_live_stop`] first.
    pub(crate) fn record_own_stop(&mut self, end: u64, class: Class) {
        self.own.add_stop(end, class);
    }

    /// Records a transaction of any owner, whose last change is `last_dot`, that has been flooded at the priority of stops.
    pub(crate) fn record_live_stop(&mut self, index: OwnerIndex, last_dot: Dot) {
        if index == self.own_index {
            self.own.add_live_stop(last_dot.version + 1)
        } else {
            self.owners.get_or_insert_default(index).add_live_stop(last_dot)
        }
    }

    /// Like [`Self::record_live_stop`] for each of `stops`, with their cache misses overlapped.
    pub(crate) fn record_live_stops(&mut self, stops: &[(OwnerIndex, Dot)]) {
        for batch in stops.chunks(PREFETCHED_OWNERS) {
            self.prefetch_owners(batch.iter().map(|(index, _)| *index));
            batch.iter().for_each(|&(index, last_dot)| self.record_live_stop(index, last_dot));
        }
    }

    fn prefetch_owners(&self, indexes: impl Iterator<Item = OwnerIndex> + Clone) {
        indexes.clone().for_each(|index| self.owners.prefetch(index));
        indexes.filter_map(|index| self.owners.get(index)).for_each(ReplicaStops::prefetch_live_stops);
    }

    pub(crate) fn remove_owner(&mut self, index: OwnerIndex) {
        if self.owners.get(index).is_some() {
            self.owners.remove(index);
        }
        self.remove_pending_owner(index);
    }

    /// Like [`Self::handle_update`] for each of `updates`, with their cache misses overlapped.
    pub(crate) fn handle_updates(&mut self, cx: &mut Context<'_>, updates: &[SummaryUpdate]) {
        for batch in updates.chunks(PREFETCHED_OWNERS) {
            batch.iter().for_each(|update| cx.replicas.prefetch_member(update.index));
            self.prefetch_owners(batch.iter().map(|update| update.index));
            batch.iter().for_each(|update| self.handle_update(cx, *update));
        }
    }

    /// Handles a heartbeat that names another summary than its owner's previous one.
    pub(crate) fn handle_update(&mut self, cx: &mut Context<'_>, update: SummaryUpdate) {
        let deadline = StopDeadline::new(cx.env.now, update.unchanged_until);
        self.owners.get_or_insert_default(update.index).add_summary(update.summary, cx.env.now, deadline);
        self.check_owner(cx, update.index);
    }

    /// Returns the time from which the table must be stale because it routes to an owner whose stop it lacks, or `NEVER`.
    pub(crate) fn get_table_expiry(&self) -> Time {
        self.expiries.first().map_or(NEVER, |(expires_at, _)| *expires_at)
    }

    /// Returns whether the heartbeats of the owner `index` have named a stop that its replica lacks.
    pub(crate) fn is_stop_pending(&self, index: OwnerIndex) -> bool {
        self.pending_owners.contains_key(&index)
    }

    /// Returns when [`Self::check_pending_owners`] has to mask an owner, however many are pending.
    pub(crate) fn get_mask_deadline(&self) -> Time {
        self.expiries.first().map_or(NEVER, |(expires_at, _)| *expires_at - MIN_MASK_LEAD)
    }

    /// Masks the owners whose stops are overdue, and unmasks those whose stops have arrived.
    pub(crate) fn check_pending_owners(&mut self, cx: &mut Context<'_>) {
        if cx.env.timers.take_due(Timer::Stops, cx.env.now) {
            let interval = MAX_CHECK_INTERVAL.min(CHECK_INTERVAL_PER_OWNER * self.pending_owners.len() as u32);
            cx.env.timers.charge_run(Timer::Stops, cx.env.now, interval);
            self.expiries.clear();
            std::mem::take(&mut self.pending_owners).into_keys().for_each(|index| self.check_owner(cx, index));
        }
        let last_due = (cx.env.now + MIN_MASK_LEAD, OwnerIndex(u16::MAX));
        for (_, index) in Vec::from_iter(self.expiries.range(..=last_due).copied()) {
            self.check_owner(cx, index);
        }
    }

    fn remove_pending_owner(&mut self, index: OwnerIndex) {
        if let Some(expires_at) = self.pending_owners.remove(&index) {
            self.expiries.remove(&(expires_at, index));
        }
    }

    fn check_owner(&mut self, cx: &mut Context<'_>, index: OwnerIndex) {
        self.remove_pending_owner(index);
        let (now, stops, member) = (cx.env.now, &mut self.owners[index], &cx.replicas[index]);
        let mut deadline = stops.remove_covered_summaries(&member.replica.history, member.answer_time);
        if !member.is_alive() && deadline.take_if(|deadline| deadline.masks_at <= now).is_some() {
            // Its return needs a confirmation, which covers these stops.
            stops.clear_summaries();
        }
        let margin = if member.lacks_stop { UNMASK_MARGIN } else { Duration::ZERO };
        if stops.take_overdue_orphans(now + margin) && member.is_alive() {
            cx.replicas.require_confirmation(cx.env, index, now);
        }
        let is_overdue = deadline.is_some_and(|deadline| deadline.masks_at <= now + margin);
        cx.replicas.set_stop_missing(cx.env, index, is_overdue);
        if let Some(deadline) = deadline {
            self.pending_owners.insert(index, deadline.expires_at);
            self.expiries.extend((!is_overdue).then_some((deadline.expires_at, index)));
            cx.env.timers.schedule(Timer::Stops, now + CHECK_INTERVAL);
        }
    }
}
