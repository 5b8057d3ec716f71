//! This node's own rows while the table has no space for their changes.
//!
//! Peers depend on an owner's snapshots and verdicts, so none of those waits for the table. The rows move to
//! private memory, and the table keeps its outdated copy, masked like a deferred owner, until the changes fit.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use zroute_table::{CapacityError, Writer};

use super::ReplicaStore;
use super::apply::FULL_TABLE_RETRY_INTERVAL;
use super::deferral::Deferral;
use crate::data::change::Change;
use crate::data::store::Overflow;
use crate::environment::Environment;
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::storage::Usage;
use crate::timers::Timer;

/// Limits the measurement of changes that do not fit to a few percent of the time.
const MEASUREMENT_INTERVAL_PER_CHANGE: Duration = Duration::from_micros(10);

/// Where changes of this node's own rows come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChangeSource {
    Transaction,
    /// Peers or an earlier process have shown them, so the table's copy must not be read without them.
    Recovery,
}

/// Returns a table in private memory whose only owner is this node.
pub(crate) fn create_private_table(env: &Environment) -> Result<Writer, Box<dyn std::error::Error>> {
    let mut table = Writer::create_anonymous()?;
    let region = table.add_region(&env.config.region)?;
    assert_eq!(table.add_owner(&env.config.node, region)?, env.own_index, "this node is the first owner of a table");
    Ok(table)
}

impl Overflow {
    fn get_change<'a>(&'a self, id: &'a str) -> Change<'a> {
        self.table.get_row(self.owner, id).map_or(Change::new(id, None), Change::from)
    }

    /// Iterates over the changes that the table lacks.
    fn iter_changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.changed_ids.iter().map(|id| self.get_change(id))
    }
}

impl ReplicaStore {
    /// Returns the table that has this node's current rows.
    pub(crate) fn get_own_table(&self, env: &Environment) -> &Writer {
        self.store.get_table(env.own_index)
    }

    /// Returns whether the table lacks own changes that may fit. Their writes are acknowledged only afterwards.
    pub(crate) fn is_copying_overflow(&self) -> bool {
        self.store.overflow.as_ref().is_some_and(|overflow| !overflow.is_blocked)
    }

    /// Returns whether the table lacks own changes that have not fitted. Their writes may be acknowledged.
    pub(crate) fn is_overflow_blocked(&self) -> bool {
        self.store.overflow.as_ref().is_some_and(|overflow| overflow.is_blocked)
    }

    /// Returns an error unless the table has capacity for `added`, besides the own changes that it still lacks.
    pub(crate) fn check_capacity(&mut self, added: Usage) -> Result<(), CapacityError> {
        let usage = added + self.measure_overflow();
        self.store.table.reserve(usage.row_count, usage.byte_count)
    }

    /// Ensures that the next changes of this node's rows succeed, in the table or outside it. `usage` is their size.
    pub(crate) fn reserve_own_rows(&mut self, env: &mut Environment, usage: Usage, source: ChangeSource) {
        let owner = env.own_index;
        if self.store.overflow.is_none() {
            let reserve = |table: &mut Writer| table.reserve(usage.row_count, usage.byte_count).is_ok();
            if reserve(&mut self.store.table) || (self.discard_own_transactions() && reserve(&mut self.store.table)) {
                return;
            }
            let mut table = create_private_table(env).expect("an empty table fits in private memory");
            table.set_host_index_paused(true);
            self.store.table.iter_rows(owner).for_each(|row| table.upsert_row(owner, &row));
            self.store
                .table
                .iter_withdrawn_rows(owner)
                .for_each(|(row, reason)| table.withdraw_row(owner, row.id, reason));
            self.store.overflow = Some(Box::new(Overflow {
                owner,
                table,
                changed_ids: BTreeSet::new(),
                drain_order: Vec::new(),
                is_blocked: false,
                retry_at: env.now,
            }));
            self.report_excess(env, owner, "table space");
            env.timers.schedule(Timer::Staged, env.now);
        }
        self.mask_own_rows(env, source == ChangeSource::Recovery);
    }

    fn mask_own_rows(&mut self, env: &mut Environment, hides_rows: bool) {
        let deferral = &mut self.members[env.own_index].deferral;
        deferral.get_or_insert_with(|| Box::new(Deferral::for_overflow())).hides_rows |= hides_rows;
        self.update_visibility(env, env.own_index);
    }

    /// Returns the size of the upserts that the table lacks.
    fn measure_overflow(&self) -> Usage {
        Usage::sum_upserts(self.store.overflow.iter().flat_map(|overflow| overflow.iter_changes()))
    }

    /// Returns the order in which to copy the changes of `overflow`, last first.
    fn plan_drain(&self, overflow: &Overflow) -> Vec<Box<str>> {
        let mut changes = Vec::from_iter(overflow.iter_changes());
        changes.sort_by_cached_key(|change| Reverse(self.classify_change(overflow.owner, change)));
        changes.iter().map(|change| change.id.into()).collect()
    }

    /// Lets committed writes be acknowledged although the table lacks them. Its rows are then last known, but not read.
    fn block_overflow(&mut self, env: &mut Environment) {
        self.store.overflow.iter_mut().for_each(|overflow| overflow.is_blocked = true);
        let member = &mut self.members[env.own_index];
        if let Some(deferral) = &mut member.deferral {
            deferral.is_partly_copied = true;
            // An undrain must not expose the rows that these changes replace.
            deferral.hides_rows |= member.visibility.is_hidden();
        }
        self.update_visibility(env, env.own_index);
        if self.members[env.own_index].can_serve() {
            env.timers.schedule(Timer::Owner, env.now);
        }
    }

    /// Copies one slice of the changed rows to the table if all of them fit, and unmasks this node after the last.
    pub(super) fn drain_overflow(&mut self, env: &mut Environment) {
        let Some(overflow) = &mut self.store.overflow else { return };
        overflow.table.commit();
        if self.members[env.own_index].staged_bytes > 0 {
            // The transaction's next slice would copy all rows again. Its last slice repeats this call.
            return;
        }
        env.timers.schedule(Timer::Staged, env.now + FULL_TABLE_RETRY_INTERVAL);
        let is_due = |overflow: &mut Box<Overflow>| !overflow.drain_order.is_empty() || env.now >= overflow.retry_at;
        let Some(mut overflow) = self.store.overflow.take_if(is_due) else { return };
        if overflow.drain_order.is_empty() {
            let Usage { row_count, byte_count } = Usage::sum_upserts(overflow.iter_changes());
            let change_count = overflow.changed_ids.len();
            let is_reserved =
                change_count <= MAX_ATOMIC_CHANGES && self.store.table.reserve(row_count, byte_count).is_ok();
            let held_bytes = self.store.table.get_held_bytes();
            if is_reserved || self.has_space_for_result(overflow.owner, overflow.iter_changes(), held_bytes) {
                overflow.drain_order = self.plan_drain(&overflow);
            }
            overflow.retry_at = env.now + MEASUREMENT_INTERVAL_PER_CHANGE * change_count as u32;
        }
        if overflow.drain_order.is_empty() && !overflow.changed_ids.is_empty() {
            self.store.overflow = Some(overflow);
            return self.block_overflow(env);
        }
        let mut is_blocked = false;
        for _ in 0..MAX_ATOMIC_CHANGES {
            let Some(id) = overflow.drain_order.pop() else { break };
            if self.store.reserve_change(&overflow.get_change(&id)).is_err() {
                overflow.drain_order.clear();
                is_blocked = true;
                break;
            }
            self.store.write_table_row(overflow.owner, &id, overflow.table.get_row(overflow.owner, &id).as_ref());
            overflow.changed_ids.remove(&id);
        }
        self.store.overflow = Some(overflow).filter(|overflow| !overflow.changed_ids.is_empty());
        self.commit_rows(env, env.own_index);
        if self.store.overflow.is_none() {
            self.members[env.own_index].deferral = None;
            self.update_visibility(env, env.own_index);
            if self.members[env.own_index].can_serve() {
                env.timers.schedule(Timer::Owner, env.now);
            }
        } else if is_blocked {
            self.block_overflow(env);
        } else {
            self.members[env.own_index].deferral.iter_mut().for_each(|deferral| deferral.is_partly_copied = true);
            self.update_visibility(env, env.own_index);
            env.timers.schedule(Timer::Staged, env.now);
        }
    }
}
