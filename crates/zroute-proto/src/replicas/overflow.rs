//! This node's own rows while the table has no space for their changes.
//!
//! Peers depend on an owner's epochs, snapshots and verdicts, so none of those waits for the table. The rows move to
//! private memory, and the table keeps its outdated copy, masked like a deferred owner, until the changes fit.

use std::collections::BTreeSet;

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

/// Where changes of this node's own rows come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChangeSource {
    Transaction,
    /// Peers or an earlier process have shown them, so the table's copy must not be read without them.
    Recovery,
}

fn create_private_table(env: &Environment) -> Result<Writer, Box<dyn std::error::Error>> {
    let mut table = Writer::create_anonymous()?;
    let region = table.add_region(&env.config.region)?;
    assert_eq!(table.add_owner(&env.config.node, region)?, env.own_index, "this node is the first owner of a table");
    Ok(table)
}

impl ReplicaStore {
    /// Returns the table that has this node's current rows.
    pub(crate) fn get_own_table(&self, env: &Environment) -> &Writer {
        self.store.get_table(env.own_index)
    }

    /// Returns the ids of this node's rows that the table shows outdated, or `None` if the table is current.
    pub(crate) fn get_outdated_ids(&self) -> Option<&BTreeSet<Box<str>>> {
        self.store.overflow.as_ref().map(|overflow| &overflow.changed_ids)
    }

    /// Returns an error unless the table has capacity for `added`, besides the own changes that it still lacks.
    pub(crate) fn check_capacity(&mut self, added: Usage) -> Result<(), CapacityError> {
        let usage = added + self.measure_overflow(usize::MAX);
        self.store.table.reserve(usage.row_count, usage.byte_count)
    }

    /// Ensures that the next changes of this node's rows succeed, in the table or outside it. `usage` is their size.
    pub(crate) fn reserve_own_rows(&mut self, env: &mut Environment, usage: Usage, source: ChangeSource) {
        let owner = env.own_index;
        if self.store.overflow.is_none() {
            if self.store.table.reserve(usage.row_count, usage.byte_count).is_ok() {
                return;
            }
            let mut table = create_private_table(env).expect("an empty table fits in private memory");
            self.store.table.iter_rows(owner).for_each(|row| table.upsert_row(owner, &row));
            self.store
                .table
                .iter_withdrawn_rows(owner)
                .for_each(|(row, reason)| table.withdraw_row(owner, row.id, reason));
            self.store.overflow = Some(Box::new(Overflow { owner, table, changed_ids: BTreeSet::new() }));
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

    /// Returns the size of the upserts among the first `change_count` changes that the table lacks.
    fn measure_overflow(&self, change_count: usize) -> Usage {
        let Some(Overflow { owner, table, changed_ids }) = self.store.overflow.as_deref() else {
            return Usage::default();
        };
        let rows = changed_ids.iter().take(change_count).filter_map(|id| table.get_row(*owner, id));
        Usage::sum_upserts(rows.map(Change::from))
    }

    /// Copies one slice of the changed rows to the table if it fits, and unmasks this node after the last.
    pub(super) fn drain_overflow(&mut self, env: &mut Environment) {
        let Usage { row_count, byte_count } = self.measure_overflow(MAX_ATOMIC_CHANGES);
        let Some(overflow) = &mut self.store.overflow else { return };
        overflow.table.commit();
        if self.members[env.own_index].staged_bytes > 0 {
            // The transaction's next slice would copy all rows again. Its last slice repeats this call.
            return;
        }
        // Deletes need no space.
        if row_count > 0 && self.store.table.reserve(row_count, byte_count).is_err() {
            return env.timers.schedule(Timer::Staged, env.now + FULL_TABLE_RETRY_INTERVAL);
        }
        if overflow.changed_ids.len() > MAX_ATOMIC_CHANGES {
            // A slice may hold a part of a small transaction.
            self.mask_own_rows(env, true);
        }
        let Some(mut overflow) = self.store.overflow.take() else { return };
        for id in std::iter::from_fn(|| overflow.changed_ids.pop_first()).take(MAX_ATOMIC_CHANGES) {
            self.store.write_table_row(overflow.owner, &id, overflow.table.get_row(overflow.owner, &id).as_ref());
        }
        self.store.overflow = Some(overflow).filter(|overflow| !overflow.changed_ids.is_empty());
        self.commit_rows(env, env.own_index);
        if self.store.overflow.is_none() {
            self.members[env.own_index].deferral = None;
            self.update_visibility(env, env.own_index);
            if self.members[env.own_index].can_serve() {
                env.timers.schedule(Timer::Owner, env.now);
            }
        } else {
            env.timers.schedule(Timer::Staged, env.now);
        }
    }
}
