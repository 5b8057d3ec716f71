//! The budgets that an owner's transactions pass before their validation, and its share of the table.

use bytes::Bytes;
use zroute_table::{OwnerIndex, State};

use super::ReplicaStore;
use crate::data::change::{Change, ChangeIter};
use crate::data::stream::{MAX_WINDOW_BYTES, Validation};
use crate::data::transaction::{Transaction, TransactionHeader};
use crate::environment::Environment;
use crate::limits::{MAX_OWNER_PENDING_BYTES, MAX_PENDING_BYTES, OWNER_LIVE_RATE};
use crate::network::ConnectionId;
use crate::rate_limiter::Rate;
use crate::storage::{Charge, Excess, Role, StorageBudget, Usage};
use crate::timers::Time;

/// Live bytes that a receiver takes from one owner. It leaves a margin for replays, and for stops that overtake their rows.
const RECEIVER_LIVE_RATE: Rate = Rate { per_second: 4 * OWNER_LIVE_RATE.per_second, burst: 16 * OWNER_LIVE_RATE.burst };

/// The part of that budget which exempt transactions may use up.
const UNCONDITIONAL_LIVE_RATE: Rate = Rate { burst: RECEIVER_LIVE_RATE.burst / 64, ..RECEIVER_LIVE_RATE };

/// A longer queue of staged transactions counts as decompressed, so that no input costs a scan of all of it.
const MAX_SCANNED_TRANSACTIONS: usize = 1024;

/// A large transaction that waits for the end of its validation. Its bytes count as staged.
#[derive(Debug)]
pub(crate) struct UnvalidatedTransaction {
    pub index: OwnerIndex,
    pub source: ConnectionId,
    /// The parts that have not been forwarded, or `None` if it has arrived whole.
    pub withheld_parts: Option<Vec<Bytes>>,
    pub staged_bytes: usize,
    pub validation: Validation,
}

impl UnvalidatedTransaction {
    /// Returns whether some of it is forwarded only after its validation.
    fn is_withheld(&self) -> bool {
        self.withheld_parts.as_ref().is_none_or(|parts| !parts.is_empty())
    }
}

impl ReplicaStore {
    /// Charges an owner for a live `transaction` of `byte_count` bytes. Returns whether it is within the owner's rate.
    ///
    /// As at the owner, one that only stops, drains, unroutes or deletes stored rows is exempt. The rows bound their number.
    pub(crate) fn admit_live_transaction(
        &mut self,
        now: Time,
        index: OwnerIndex,
        transaction: &Transaction,
        byte_count: usize,
    ) -> bool {
        let is_exempt = |change: Change<'_>| {
            !change.is_routable()
                && self.store.table.get_row(index, change.id).is_some_and(|row| {
                    row.is_serving()
                        || change
                            .content
                            .is_none_or(|content| State::ALL[usize::from(content.state)].continues_stop(row.state))
                })
        };
        // Reading the rows misses the cache, so an owner with most of its burst left is charged for stops too.
        self.members[index].live_limiter.admit(now, UNCONDITIONAL_LIVE_RATE, byte_count).is_ok()
            || ChangeIter(&transaction.changes).all(is_exempt)
            || self.members[index].live_limiter.admit(now, RECEIVER_LIVE_RATE, byte_count).is_ok()
    }

    /// A transaction whose validation `has_begun` stays first, so that the ids of the others take no memory yet. Those that
    /// other nodes wait for follow it.
    pub(crate) fn push_unvalidated(&mut self, pending: UnvalidatedTransaction, has_begun: bool) {
        self.members[pending.index].staged_bytes += pending.staged_bytes;
        self.staged_bytes += pending.staged_bytes;
        let position = match has_begun {
            true => Some(0),
            false if pending.is_withheld() => {
                (1..self.unvalidated.len()).find(|&position| !self.unvalidated[position].is_withheld())
            }
            false => None,
        };
        self.unvalidated.insert(position.unwrap_or(self.unvalidated.len()), pending);
    }

    pub(crate) fn pop_unvalidated(&mut self) -> Option<UnvalidatedTransaction> {
        let pending = self.unvalidated.pop_front()?;
        self.members[pending.index].staged_bytes -= pending.staged_bytes;
        self.staged_bytes -= pending.staged_bytes;
        Some(pending)
    }

    pub(crate) fn has_unvalidated(&self) -> bool {
        !self.unvalidated.is_empty()
    }

    /// Returns whether the transaction of `header` waits for validation or application.
    pub(crate) fn has_pending_transaction(&self, index: OwnerIndex, header: &TransactionHeader) -> bool {
        let unvalidated = self.unvalidated.iter().map(|pending| &pending.validation.header);
        self.members[index].staged_bytes > 0
            && unvalidated.chain(self.staged.iter().map(|staged| &staged.header)).any(|other| other == header)
    }

    /// Returns the compressed length of the large transactions that wait for validation or application.
    pub(crate) fn count_compressed_bytes(&self) -> usize {
        let unvalidated = self.unvalidated.iter().map(|pending| pending.validation.get_encoded().len());
        unvalidated.chain(self.staged.iter().map(|staged| staged.changes.count_compressed_bytes())).sum()
    }

    pub(crate) fn has_staging_capacity(&self, index: OwnerIndex, byte_count: usize) -> bool {
        self.members[index].staged_bytes + byte_count <= MAX_OWNER_PENDING_BYTES && self.has_staging_memory(byte_count)
    }

    /// Like [`Self::has_staging_capacity`] for a transaction whose parts have had their memory reserved. It may exceed its
    /// owner's budget, so that a largest transaction can follow another.
    pub(crate) fn has_capacity_for_parts(&self, index: OwnerIndex, byte_count: usize) -> bool {
        self.members[index].staged_bytes < MAX_OWNER_PENDING_BYTES && self.has_staging_memory(byte_count)
    }

    fn has_staging_memory(&self, byte_count: usize) -> bool {
        self.staged_bytes + byte_count <= MAX_PENDING_BYTES
            || self.staged_bytes + byte_count <= MAX_PENDING_BYTES + self.count_unexpanded_bytes()
    }

    /// Returns the staged bytes that take no memory, because their transactions stay compressed but for one slice.
    pub(super) fn count_unexpanded_bytes(&self) -> usize {
        let unvalidated =
            self.unvalidated.iter().map(|pending| (pending.staged_bytes, pending.validation.get_encoded()));
        let staged = self.staged.iter().take(MAX_SCANNED_TRANSACTIONS);
        let staged = staged.filter_map(|staged| Some((staged.staged_bytes, staged.changes.get_compressed_bytes()?)));
        let streams = unvalidated.chain(staged);
        streams.map(|(staged_bytes, encoded)| staged_bytes.saturating_sub(encoded.len() + MAX_WINDOW_BYTES)).sum()
    }

    #[inline]
    pub(crate) fn get_owner_usage(&self, index: OwnerIndex) -> Usage {
        Usage {
            row_count: self.store.get_table(index).get_row_count(index),
            byte_count: self.members[index].replica.row_bytes,
        }
    }

    #[inline]
    pub(crate) fn get_owner_charge(&self, index: OwnerIndex) -> Charge {
        Charge {
            rows: self.get_owner_usage(index),
            host_bytes: self.store.get_table(index).get_owner_host_bytes(index),
        }
    }

    #[inline]
    pub(crate) fn get_storage_budget(&self, env: &Environment, index: OwnerIndex) -> StorageBudget {
        // A rewrite of the same size passes every budget, and can end the sharing of a row's text or hosts.
        let shared_bytes = self.store.table.get_shared_bytes() + self.store.table.get_unused_host_bytes();
        let Charge { rows: owner, host_bytes: owner_host_bytes } = self.get_owner_charge(index);
        let budget = StorageBudget {
            owner,
            owner_host_bytes,
            table_rows: self.store.table.get_total_row_count(),
            live_bytes: self.store.table.get_live_bytes() + shared_bytes,
            max_table_rows: env.config.max_table_rows,
            max_table_bytes: env.config.max_table_bytes,
            capacity_bytes: self.store.capacity_bytes,
            member_count: self.member_count,
        };
        budget.with_table_growth(self.estimate_admitted_growth())
    }

    /// Like [`Self::get_storage_budget`], with the host index at its actual size. No owner's hosts take more than that.
    #[inline]
    pub(crate) fn get_receiver_budget(&self, env: &Environment, index: OwnerIndex) -> StorageBudget {
        let (budget, table) = (self.get_storage_budget(env, index), &self.store.table);
        StorageBudget {
            owner_host_bytes: budget.owner_host_bytes.min(table.get_host_index_bytes()),
            live_bytes: budget.live_bytes - table.get_unused_host_bytes(),
            ..budget
        }
    }

    /// Adds to this node's `budget` the bytes that other owners may still write on a full table.
    pub(crate) fn reserve_unused_shares(&self, env: &Environment, budget: StorageBudget) -> StorageBudget {
        let other_owners = self.iter().filter(|member| member.index != env.own_index);
        budget.with_full_shares(other_owners.map(|member| self.get_owner_charge(member.index)))
    }

    /// Returns the limit of `budget` that a growth by `added` exceeds. The cached capacity saves a system call for each
    /// admitted transaction, but only a new measurement refuses one.
    #[inline]
    pub(crate) fn find_current_excess(&self, budget: StorageBudget, role: Role, added: Charge) -> Option<Excess> {
        budget.find_excess(role, added)?;
        StorageBudget { capacity_bytes: self.store.table.measure_capacity(), ..budget }.find_excess(role, added)
    }

    /// Returns the receiver's budget that another owner exceeds if it grows by `added`.
    #[inline]
    pub(crate) fn find_storage_excess(
        &self,
        env: &Environment,
        index: OwnerIndex,
        added: Charge,
    ) -> Option<&'static str> {
        self.find_current_excess(self.get_receiver_budget(env, index), Role::Receiver, added)
            .map(|excess| excess.budget)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::change::Content;
    use crate::data::change_set::ChangeSet;
    use crate::fixture::{Fixture, WRITER, create_changes, create_writer_record};

    #[test]
    fn deleted_rows_no_longer_count_against_the_byte_limit() {
        let (Fixture { env, replicas, .. }, template) = (&mut Fixture::new(), create_changes("a"));
        env.config.max_table_bytes = 4 << 20;
        replicas.add_writers(env, env.own_index, &[create_writer_record()]);
        let steps = [(1000..11_000, template.iter().next().unwrap().content), (11_000..21_000, None)];
        let excesses = steps.map(|(versions, content)| {
            let mut changes = ChangeSet::default();
            for index in 0..10_000 {
                let metadata = format!("{index:0800}");
                let content = content.map(|content| Content { metadata: metadata.as_bytes(), ..content });
                changes.push(&Change::new(&index.to_string(), content));
            }
            let header = TransactionHeader {
                owner: env.id,
                writer: WRITER,
                first_version: versions.start,
                change_count: changes.change_count as u32,
                commit_time_ms: 0,
                replaces_route: false,
                actor: None,
            };
            replicas.apply_changes(env, env.own_index, WRITER.get_dots(versions), &header, &changes.encoded).unwrap();
            replicas.store.table.commit();
            let budget = StorageBudget { member_count: 3000, ..replicas.get_storage_budget(env, env.own_index) };
            budget.find_excess(Role::Owner, Usage { row_count: 100, byte_count: 10_000 }).map(|excess| excess.budget)
        });
        assert_eq!(excesses, [Some("table bytes"), None]);
    }
}
