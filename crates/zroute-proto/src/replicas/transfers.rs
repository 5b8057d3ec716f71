//! Fetches that take several pages.
//!
//! A merge deletes by absence and cannot tell which changes shared a transaction, so lookups must see it whole. Pages
//! are therefore staged, and merged in one commit with the last reply. Transactions keep applying meanwhile.
//!
//! The pages of an owner's first snapshot, and of one above the staging limit, are loaded into the table instead. The
//! owner is masked and not served until the last reply records their versions. No part of a load is known to consist of
//! whole transactions, so the replica is copied first, and a load that does not finish is rolled back.

use std::collections::BTreeMap;

use zroute_table::{CapacityError, OwnerIndex};

use super::ReplicaStore;
use crate::data::load_backup::LoadBackup;
use crate::data::page::{Page, PageRequest, Transfer};
use crate::data::snapshot::Snapshot;
use crate::durations::MERGE_GRACE;
use crate::environment::Environment;
use crate::limits::MAX_OWNER_BYTES;
use crate::storage::{Charge, Role, Usage};
use crate::timers::Time;

/// Transfers other than the leading one share one part in this many of [`crate::PageLimits::max_staged_bytes`].
const SHARED_STAGING_DIVISOR: usize = 3;
/// An owner's index is sized for the rows that a page announces, up to this many times those that have arrived.
const MAX_INDEX_FACTOR: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Transfers {
    by_owner: BTreeMap<OwnerIndex, Transfer>,
    /// The transfer that goes on while the shared space is full, so that one always finishes.
    leader: Option<OwnerIndex>,
    staged_bytes: usize,
}

/// What has become of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PageAction {
    Refuse,
    /// It is dropped, and requested again once there is capacity.
    Wait,
    Stage,
    Load,
}

impl Transfers {
    pub(super) fn get(&self, index: OwnerIndex) -> Option<&Transfer> {
        self.by_owner.get(&index)
    }

    pub(super) fn get_mut(&mut self, index: OwnerIndex) -> Option<&mut Transfer> {
        self.by_owner.get_mut(&index)
    }

    pub(super) fn get_or_insert(&mut self, index: OwnerIndex) -> &mut Transfer {
        self.by_owner.entry(index).or_default()
    }

    pub(super) fn stage_page(&mut self, index: OwnerIndex, page: Snapshot) {
        self.staged_bytes += page.count_bytes();
        self.get_or_insert(index).stage_page(page);
    }

    fn take_pages(&mut self, index: OwnerIndex) -> Vec<Snapshot> {
        self.staged_bytes -= self.get_staged_bytes(index);
        self.leader.take_if(|leader| *leader == index);
        self.get_or_insert(index).take_pages()
    }

    pub(super) fn remove(&mut self, index: OwnerIndex) -> Option<Transfer> {
        self.staged_bytes -= self.get_staged_bytes(index);
        self.leader.take_if(|leader| *leader == index);
        self.by_owner.remove(&index)
    }

    fn get_staged_bytes(&self, index: OwnerIndex) -> usize {
        self.get(index).map_or(0, Transfer::get_staged_bytes)
    }

    /// Returns whether `index` may stage another page, and makes it the leader if only that allows it.
    fn claim_capacity(&mut self, index: OwnerIndex, max_staged_bytes: usize) -> bool {
        let shared_bytes = self.staged_bytes - self.leader.map_or(0, |leader| self.get_staged_bytes(leader));
        shared_bytes < max_staged_bytes / SHARED_STAGING_DIVISOR || *self.leader.get_or_insert(index) == index
    }
}

impl ReplicaStore {
    /// Tells the readers' views how much memory the staged pages and transactions take. A merge's count until its commit.
    #[inline]
    pub(super) fn report_staged_bytes(&mut self) {
        let transaction_bytes =
            if self.store.pins.is_empty() { 0 } else { self.staged_bytes - self.count_unexpanded_bytes() };
        self.store
            .pins
            .set_staged_bytes(self.transfers.staged_bytes + transaction_bytes, self.store.captured.is_some());
    }

    /// Returns whether a transfer must wait for others to free their staged pages.
    pub(crate) fn is_awaiting_staging_capacity(&mut self, env: &Environment, index: OwnerIndex) -> bool {
        self.transfers.get(index).is_some()
            && !self.members[index].replica.is_loading
            && !self.transfers.claim_capacity(index, env.config.page_limits.max_staged_bytes)
    }

    /// Returns whether the next entries of an owner go straight into the table.
    pub(super) fn loads_pages(&self, index: OwnerIndex) -> bool {
        let member = &self.members[index];
        member.replica.is_loading || (!member.is_monotonic && !member.replica.history.has_changes())
    }

    /// Decides on a valid page. Unless it is refused, the transfer continues from its sender's state.
    pub(super) fn admit_page(&mut self, env: &mut Environment, index: OwnerIndex, page: &Page) -> PageAction {
        // A page of an earlier state is as good as one that had arrived earlier.
        let snapshot = &mut page.snapshot.clone();
        if let Some(transfer) = self.transfers.get(index) {
            snapshot.seen.insert_all(&transfer.basis);
        }
        if !self.accept_writers(env, index, snapshot) || self.members[index].replica.covers(&snapshot.seen) {
            return PageAction::Refuse;
        }
        let growth = page.owner_usage.saturating_sub(self.get_owner_usage(index));
        if let Some(budget) = self.find_storage_excess(env, index, growth.into()) {
            self.defer_snapshot(env, index, snapshot, budget);
            return PageAction::Refuse;
        }
        let max_staged_bytes = env.config.page_limits.max_staged_bytes;
        self.transfers.get_or_insert(index).basis = snapshot.seen.clone();
        let staged_bytes = self.transfers.get_staged_bytes(index);
        let should_load = self.loads_pages(index)
            || (staged_bytes >= max_staged_bytes
                && self.members[index].unfinished_merge.is_none()
                && self.has_budget_for_backup(env, index, growth));
        if !should_load || self.start_loading(env, index).is_err() {
            // Without space for a backup the pages stay staged, as long as the table could hold them.
            if staged_bytes >= max_staged_bytes.max(self.store.capacity_bytes.min(2 * MAX_OWNER_BYTES)) {
                self.defer_snapshot(env, index, snapshot, "table space");
                return PageAction::Refuse;
            }
            return if self.is_awaiting_staging_capacity(env, index) { PageAction::Wait } else { PageAction::Stage };
        }
        // `owner_usage` omits the hosts. Without earlier rows to drop, another load would exceed the budget again.
        if !self.members[index].replica.history.has_changes()
            && snapshot.iter_entries().any(|(_, change)| change.estimate_host_bytes() > 0)
            && let Some(budget) = self.find_page_excess(env, index, snapshot)
        {
            self.defer_snapshot(env, index, snapshot, budget);
            return PageAction::Refuse;
        }
        let staged_pages = self.transfers.take_pages(index);
        // Rows that the last reply would drop can take the capacity that the pages need. A first merge has none.
        if !staged_pages.into_iter().all(|staged| self.load_staged_page(env, index, &staged))
            || self.find_page_excess(env, index, snapshot).is_some()
        {
            self.restart_load(env, index);
            return PageAction::Refuse;
        }
        let known_count = self.store.table.get_row_count(index) + snapshot.sent.count_dots() as usize;
        self.store.table.reserve_owner_rows(index, page.owner_usage.row_count.min(MAX_INDEX_FACTOR * known_count));
        PageAction::Load
    }

    /// Returns whether an owner may grow by `growth` while the table also holds a backup of its rows.
    fn has_budget_for_backup(&self, env: &Environment, index: OwnerIndex, growth: Usage) -> bool {
        let backup = Usage { row_count: 0, byte_count: self.get_owner_usage(index).estimate_table_bytes() };
        let budget = self.get_receiver_budget(env, index).with_table_growth(backup);
        self.find_current_excess(budget, Role::Receiver, growth.into()).is_none()
    }

    /// Copies and masks an owner whose pages are about to be loaded. After an error nothing has changed.
    pub(crate) fn start_loading(&mut self, env: &mut Environment, index: OwnerIndex) -> Result<(), CapacityError> {
        let member = &mut self.members[index];
        if member.replica.is_loading {
            return Ok(());
        }
        if member.replica.history.has_changes() {
            member.state_before_load = Some(Box::new(LoadBackup::create(&member.replica, &mut self.store)?));
        }
        member.replica.is_loading = true;
        self.update_visibility(env, index);
        self.commit_replica(index);
        Ok(())
    }

    /// Deletes the rows of a loading owner, and fetches all of them. The last reply must cover what they have covered.
    fn restart_load(&mut self, env: &mut Environment, index: OwnerIndex) {
        let mut basis = self.transfers.remove(index).unwrap_or_default().basis;
        basis.insert_all(self.members[index].get_recoverable_dots());
        self.clear_rows(env, index);
        self.members[index].replica.is_loading = true;
        self.transfers.get_or_insert(index).basis = basis.clone();
        // The transactions that have arrived during the load are gone too.
        if self.members[index].is_alive() {
            self.mark_unconfirmed(index, env.now);
        }
        self.request_fetch(index, basis, MERGE_GRACE);
    }

    fn load_staged_page(&mut self, env: &mut Environment, index: OwnerIndex, page: &Snapshot) -> bool {
        let change_count = page.sent.count_dots() as usize;
        if self.find_page_excess(env, index, page).is_some()
            || self.store.table.reserve(change_count, page.entries.len()).is_err()
            || !self.members[index].replica.prepare_entries(page)
        {
            return false;
        }
        self.members[index].replica.apply_entries(&mut self.store, page.iter_entries());
        self.commit_rows(env, index);
        true
    }

    /// Returns the budget that loading `page` exceeds.
    fn find_page_excess(&self, env: &Environment, index: OwnerIndex, page: &Snapshot) -> Option<&'static str> {
        let changes = || page.iter_entries().map(|(_, change)| change);
        self.find_tombstone_excess(index, page).or_else(|| {
            let upper_bound = Usage { row_count: page.sent.count_dots() as usize, byte_count: page.entries.len() };
            self.find_storage_excess(env, index, Charge::compute_upper_bound(upper_bound))?;
            let added = Charge::sum_upserts(changes());
            self.find_storage_excess(env, index, added)?;
            let replaced = changes().filter_map(|change| self.store.table.get_row(index, change.id));
            self.find_storage_excess(env, index, added.saturating_sub(Charge::sum_upserts(replaced.map(Into::into))))
        })
    }

    /// Ends a transfer without its last reply.
    ///
    /// A load is rolled back, unless its versions have arrived otherwise. Without table space for that, it starts again.
    pub(crate) fn abandon_transfer(&mut self, env: &mut Environment, index: OwnerIndex) {
        let Some(transfer) = self.transfers.get(index) else { return };
        let replica = &self.members[index].replica;
        if replica.is_loading && !replica.covers(&transfer.basis) {
            env.counters.abandoned_loads += 1;
            self.restart_load(env, index);
            let member = &mut self.members[index];
            if let Some(backup) = &member.state_before_load
                && backup.restore(&mut member.replica, &mut self.store).is_err()
            {
                return self.report_excess(env, index, "table space");
            }
            self.commit_rows(env, index);
        }
        self.transfers.remove(index);
        if self.members[index].complete_load() {
            self.commit_replica(index);
        }
        self.publish_history(env, index);
        self.update_visibility(env, index);
    }

    pub(crate) fn get_transfer(&self, index: OwnerIndex) -> Option<&Transfer> {
        self.transfers.get(index)
    }

    /// Returns the request for an owner's next page.
    pub(crate) fn request_page(&mut self, now: Time, index: OwnerIndex) -> PageRequest {
        self.transfers.get_mut(index).map(|transfer| transfer.request_page(now)).unwrap_or_default()
    }
}
