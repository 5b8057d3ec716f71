//! The replay of a checkpoint into detached replicas. A record that does not apply is skipped, like a lost message.

use zroute_table::MAX_OWNERS;

use super::detached::{DETACHED_STATE, DetachedReplica};
use crate::checkpoint::{Author, Frame, Origin, Record, RowPage, ShutdownRecord};
use crate::data::change::ChangeIter;
use crate::data::label::NodeId;
use crate::data::replica::Replica;
use crate::data::snapshot::Snapshot;
use crate::encoding::{HashMap, HashSet};
use crate::environment::Environment;
use crate::identity::dots::{DotRange, DotSet};
use crate::limits::{MAX_REPLICA_TOMBSTONES, MAX_VERSION_RANGES};
use crate::replicas::ReplicaStore;
use crate::replicas::saved_state::PADDED_OWNER_BYTES;
use crate::storage::{Role, StorageBudget, Usage};

impl ReplicaStore {
    /// Restores the owners that are no members. Returns the shutdown record, if nothing follows it.
    pub(super) fn restore_frames(
        &mut self,
        env: &mut Environment,
        frames: impl Iterator<Item = Frame>,
    ) -> Option<ShutdownRecord> {
        let member_ids: HashSet<NodeId> = self.iter().map(|member| member.id).collect();
        let (mut pages, mut shutdown) = (HashMap::<NodeId, Vec<Snapshot>>::default(), None);
        self.saved_state.needs_checkpoint = false;
        for Frame { author, records } in frames {
            shutdown = None;
            let is_own = |Author { cluster_id, node }| {
                node == env.id && (cluster_id == env.config.cluster_id || env.config.logged_table_id.is_some())
            };
            if !author.is_some_and(is_own) {
                continue;
            }
            self.prefetch_transactions(&records);
            for record in records {
                match record {
                    Record::Transaction { origin: Origin { owner, dots }, changes } => {
                        self.restore_transaction(env, owner, dots, &changes);
                    }
                    Record::LargeTransaction(transaction) => {
                        let Some((header, changes)) = transaction.as_deref() else { continue };
                        self.restore_transaction(env, header.owner, header.get_dots(), changes);
                    }
                    Record::Page(page) if !member_ids.contains(&page.snapshot.owner) => {
                        let owner_pages = pages.entry(page.snapshot.owner).or_default();
                        self.restore_page(env, *page, owner_pages);
                    }
                    Record::Page(_) => {}
                    Record::Shutdown(record) => shutdown = Some(record),
                }
            }
            self.store.table.commit();
            while self.run_maintenance(env) {}
        }
        // Little remains to be fetched, so the tries are built while the node waits for its peers.
        if self.count_detached_rows() > 0 {
            self.finish_first_load(env);
        }
        env.counters.restored_replicas += self.detached.by_owner.len() as u64;
        shutdown
    }

    fn prefetch_transactions(&self, records: &[Record]) {
        self.store.prefetch_changes(records.iter().filter_map(|record| match record {
            Record::Transaction { origin, changes } => {
                self.detached.get_index(origin.owner).zip(ChangeIter(changes).next())
            }
            _ => None,
        }));
    }

    /// Reserves the space for `added`, within the part of the table that is open to all owners. The fair shares stay free.
    fn reserve_restored_rows(&mut self, env: &Environment, added: Usage) -> Option<()> {
        let budget = self.get_receiver_budget(env, env.own_index);
        let budget = StorageBudget { owner: Usage::default(), member_count: MAX_OWNERS, ..budget };
        budget.find_excess(Role::Receiver, added).is_none().then_some(())?;
        let result = self.store.table.reserve(added.row_count, added.byte_count);
        self.check_allocation(result)
    }

    /// After a failed allocation in the table, the checkpoint still has rows that the table lacks.
    fn check_allocation<T, E>(&mut self, result: Result<T, E>) -> Option<T> {
        self.saved_state.needs_checkpoint |= result.is_err();
        result.ok()
    }

    fn restore_transaction(&mut self, env: &Environment, owner: NodeId, dots: DotRange, changes: &[u8]) -> Option<()> {
        let replica = &self.detached.by_owner.get(&owner)?.replica;
        let is_admitted = replica.history.knows_writer(dots)
            && !replica.get_seen().contains_range(dots)
            && replica.get_seen().count_ranges() < MAX_VERSION_RANGES - 1
            && replica.count_extra_entries() < MAX_REPLICA_TOMBSTONES;
        is_admitted.then_some(())?;
        let byte_count = changes.len() + replica.siblings.count_bytes();
        self.reserve_restored_rows(env, Usage { row_count: (dots.end - dots.start) as usize, byte_count })?;
        let (replica, dot_set) = (&mut self.detached.by_owner.get_mut(&owner)?.replica, DotSet::from(dots));
        replica.history.expect_dots(&dot_set);
        let entries = dots.iter().zip(ChangeIter(changes));
        if dots.end - dots.start == 1 {
            // `prefetch_transactions` has covered it.
            entries.for_each(|(dot, change)| replica.apply_change(&mut self.store, dot, change));
        } else {
            self.store.table.reserve_owner_rows(replica.index, (dots.end - dots.start) as usize);
            replica.apply_entries(&mut self.store, entries);
        }
        replica.history.record_dots(&dot_set);
        Some(())
    }

    /// Adds `page` to the earlier `pages` of its owner, and merges all of them with the last.
    fn restore_page(&mut self, env: &Environment, page: RowPage, pages: &mut Vec<Snapshot>) -> Option<()> {
        pages.retain(|earlier| !page.is_first && !earlier.sent.intersects(&page.snapshot.sent));
        let detached = self.get_or_add_detached(&page)?;
        detached.replica.history.set_live_boot_id(page.live_boot_id);
        // Transactions between two pages need the writers.
        detached.replica.history.insert_writers(&page.snapshot.history);
        pages.push(page.snapshot);
        if page.is_last { self.merge_restored_pages(env, &std::mem::take(pages)) } else { None }
    }

    fn get_or_add_detached(&mut self, page: &RowPage) -> Option<&mut DetachedReplica> {
        let (owner, table) = (page.snapshot.owner, &mut self.store.table);
        if !self.detached.by_owner.contains_key(&owner) {
            let result =
                table.add_region(&page.region).and_then(|region| Ok((region, table.add_owner(&page.node, region)?)));
            let (region, index) = self.check_allocation(result)?;
            let table = &mut self.store.table;
            table.set_owner_confirmed(index, false);
            // The member's state later takes the same space.
            let mut state = DETACHED_STATE.to_vec();
            state.resize(PADDED_OWNER_BYTES, 0);
            let _ = table.set_owner_state(index, &state);
            let detached = DetachedReplica { replica: Replica::new(owner, index), region };
            self.detached.by_owner.insert(owner, detached);
        }
        self.detached.by_owner.get_mut(&owner)
    }

    fn merge_restored_pages(&mut self, env: &Environment, pages: &[Snapshot]) -> Option<()> {
        let last = pages.last()?;
        let replica = &self.detached.by_owner.get(&last.owner)?.replica;
        let received = pages.iter().fold(DotSet::default(), |received, page| received.union(&page.sent));
        (replica.has_seen_omitted_entries(last, &received) && !replica.covers(&last.seen)).then_some(())?;
        let iter_entries = || pages.iter().flat_map(Snapshot::iter_entries).filter(|(dot, _)| last.held.contains(*dot));
        let sibling_usage =
            Usage { row_count: replica.siblings.count_entries(), byte_count: replica.siblings.count_bytes() };
        let (index, seen) = (replica.index, replica.get_seen().clone());
        // The upper bound needs no decoding, and is close for a first merge.
        let byte_count = pages.iter().map(|page| page.entries.len()).sum();
        let upper_bound = Usage { row_count: received.count_dots() as usize, byte_count };
        self.reserve_restored_rows(env, upper_bound + sibling_usage).or_else(|| {
            let unseen = iter_entries().filter(|(dot, _)| !seen.contains(*dot));
            self.reserve_restored_rows(env, Usage::sum_upserts(unseen.map(|(_, change)| change)) + sibling_usage)
        })?;
        let replica = &mut self.detached.by_owner.get_mut(&last.owner)?.replica;
        replica.prepare_entries(last).then_some(())?;
        // New rows get their standings as they are stored.
        replica.history.changes.has_new_standings &= self.store.table.get_row_count(index) > 0;
        self.store.table.reserve_owner_rows(index, upper_bound.row_count);
        replica.apply_entries(&mut self.store, iter_entries());
        replica.finish_merge(&mut self.store, last);
        Some(())
    }
}
