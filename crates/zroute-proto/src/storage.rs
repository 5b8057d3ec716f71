//! How much of the route table each owner may use.
//!
//! Any owner may grow while the whole table is below its limit. Beyond that, only an owner within its fair share may.
//! The shares add up to at most the limit again, and on a small file system to a part of it which other owners
//! leave free. So no owner within its share is refused because of the others.
//!
//! Only owners apply the configured limits to the whole table. Each knows just the writes that have reached it, so together they
//! may exceed them, and a receiver stores that as far as its capacity goes.

use std::ops::Add;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zroute_table::{HOST_OVERHEAD_BYTES, MAX_ROWS, MetadataParts};

use crate::data::change::Change;
use crate::encoding::HashSet;
use crate::limits::{MAX_ATOMIC_CHANGES, MAX_LABEL_BYTES, MAX_OWNER_BYTES, MAX_OWNER_ROWS, MAX_ROW_HOSTS};

/// Bytes of the table that a row takes besides its id, app and metadata.
const ROW_OVERHEAD_BYTES: usize = 70;
/// One part in this many of the file system stays free for the copies that a commit makes.
const WORKING_SPACE_DIVISOR: usize = 8;
/// At least one part in this many of the remainder is kept for the fair shares.
const HEADROOM_DIVISOR: usize = 7;

/// A number of rows and their size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Number of rows.
    pub row_count: usize,
    /// Sum of their id, app and metadata lengths.
    pub byte_count: usize,
}

impl Usage {
    /// Sums the upserts among `changes`.
    pub(crate) fn sum_upserts<'a>(changes: impl Iterator<Item = Change<'a>>) -> Self {
        let upserts = changes.filter(|change| change.content.is_some());
        upserts.map(|change| Self { row_count: 1, byte_count: change.count_bytes() }).fold(Self::default(), Self::add)
    }

    pub(crate) fn saturating_sub(self, other: Self) -> Self {
        let row_count = self.row_count.saturating_sub(other.row_count);
        Self { row_count, byte_count: self.byte_count.saturating_sub(other.byte_count) }
    }

    pub(crate) fn estimate_table_bytes(self) -> usize {
        self.byte_count.saturating_add(self.row_count.saturating_mul(ROW_OVERHEAD_BYTES))
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let row_count = self.row_count.saturating_add(other.row_count);
        Self { row_count, byte_count: self.byte_count.saturating_add(other.byte_count) }
    }
}

/// What the budgets count for some rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Charge {
    pub rows: Usage,
    /// For an owner, the sum of [`Change::estimate_host_bytes`]. That ignores that rows share hosts, since a rewrite can
    /// end it. A receiver counts [`DistinctHosts`], since an owner of 0.4.0 admits rows without that charge.
    pub host_bytes: usize,
}

impl Charge {
    /// Sums the upserts among `changes` as a receiver does.
    pub(crate) fn sum_upserts<'a>(changes: impl Iterator<Item = Change<'a>>) -> Self {
        let mut hosts = DistinctHosts::default();
        let mut host_bytes = 0;
        let rows = Usage::sum_upserts(changes.inspect(|change| host_bytes += hosts.insert_hosts(change)));
        Self { rows, host_bytes }
    }

    /// Returns the most that any rows of the size `rows` are charged. A host takes at least two of their bytes.
    #[inline]
    pub(crate) fn compute_upper_bound(rows: Usage) -> Self {
        let host_count = rows.row_count.saturating_mul(MAX_ROW_HOSTS).min(rows.byte_count / 2);
        let host_bytes = host_count.saturating_mul(MAX_LABEL_BYTES + HOST_OVERHEAD_BYTES);
        Self { rows, host_bytes: host_bytes.saturating_add(rows.byte_count) }
    }

    pub(crate) fn saturating_sub(self, other: Self) -> Self {
        Self {
            rows: self.rows.saturating_sub(other.rows),
            host_bytes: self.host_bytes.saturating_sub(other.host_bytes),
        }
    }

    pub(crate) fn estimate_table_bytes(self) -> usize {
        self.rows.estimate_table_bytes().saturating_add(self.host_bytes)
    }
}

/// For rows without hosts.
impl From<Usage> for Charge {
    fn from(rows: Usage) -> Self {
        Self { rows, host_bytes: 0 }
    }
}

/// The hashes of pairs of app and host. The host index stores each pair once, however many rows list it.
#[derive(Default)]
pub(crate) struct DistinctHosts(HashSet<u64>);

impl DistinctHosts {
    /// Adds the hosts of `change`. Returns the part of [`Change::estimate_host_bytes`] for those that are new.
    pub(crate) fn insert_hosts(&mut self, change: &Change<'_>) -> usize {
        let Some(content) = change.content else { return 0 };
        let parts = MetadataParts::split(content.metadata);
        let app_hash = xxh3_64(content.app.as_bytes());
        let new_hosts = parts.iter_hosts().filter(|host| self.0.insert(xxh3_64_with_seed(host.as_bytes(), app_hash)));
        new_hosts.map(|host| 1 + host.len() + content.app.len() + HOST_OVERHEAD_BYTES).sum()
    }
}

/// Who applies the limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Owner,
    /// The owner of a write that only stops, drains or deletes rows, and may add metadata to them. A refusal leaves them
    /// routed, so it may use a part of the receivers' margin.
    StoppingOwner,
    /// A receiver allows each owner twice what that admits: it may see new rows before the deletes of old ones, and a
    /// recovery unites two histories.
    Receiver,
}

/// A limit that a growth would exceed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Excess {
    pub budget: &'static str,
    pub total: usize,
    pub limit: usize,
}

/// The use of the table and its limits, as they apply to one owner.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StorageBudget {
    pub owner: Usage,
    /// The owner's [`Charge::host_bytes`].
    pub owner_host_bytes: usize,
    pub table_rows: usize,
    /// The part of the table's file that is not free for reuse. For an owner, the host index counts at its charge.
    pub live_bytes: usize,
    pub max_table_rows: usize,
    pub max_table_bytes: usize,
    /// The size to which the table's file can grow.
    pub capacity_bytes: usize,
    pub member_count: usize,
}

impl StorageBudget {
    /// Counts the owner as it will be once its admitted changes are stored.
    pub(crate) fn with_owner_usage(self, planned: impl Into<Charge>) -> Self {
        let planned = planned.into();
        let growth = planned.saturating_sub(self.get_owner_charge());
        Self { owner: planned.rows, owner_host_bytes: planned.host_bytes, ..self.with_table_growth(growth) }
    }

    fn get_owner_charge(&self) -> Charge {
        Charge { rows: self.owner, host_bytes: self.owner_host_bytes }
    }

    pub(crate) fn with_table_growth(self, pending: impl Into<Charge>) -> Self {
        let pending = pending.into();
        Self {
            table_rows: self.table_rows.saturating_add(pending.rows.row_count),
            live_bytes: self.live_bytes.saturating_add(pending.estimate_table_bytes()),
            ..self
        }
    }

    /// Counts each of `other_owners` as if it used at least its fair share of the file system.
    pub(crate) fn with_full_shares(self, other_owners: impl Iterator<Item = impl Into<Charge>>) -> Self {
        let (_, byte_share) = self.divide_capacity(usize::MAX, self.get_row_capacity());
        let used_bytes = other_owners.map(|charge| charge.into().estimate_table_bytes().min(byte_share)).sum();
        let byte_count = (byte_share * (self.member_count - 1)).saturating_sub(used_bytes);
        self.with_table_growth(Usage { row_count: 0, byte_count })
    }

    /// Returns the part of `capacity` that is open to all owners, and one owner's fair share. With a receiver's
    /// margin, that part and all shares together fit in `capacity`.
    #[inline]
    fn divide_capacity(&self, limit: usize, capacity: usize) -> (usize, usize) {
        let capacity = capacity / 5 * 4;
        let open = limit.min(capacity - capacity / HEADROOM_DIVISOR);
        (open, limit.min(capacity - open) / self.member_count.max(1))
    }

    /// Returns what to reserve before a write that adds `added`. A reservation has the working space for one commit of all of it.
    ///
    /// The open part and the shares leave working space free, and the slices of a write reuse it. So within them one slice is enough.
    pub(crate) fn get_reservation(&self, added: Usage) -> Usage {
        let (open_bytes, byte_share) = self.divide_capacity(usize::MAX, self.get_row_capacity());
        let is_within_quotas = self.with_table_growth(added).live_bytes <= open_bytes + byte_share * self.member_count;
        let slice_count = if is_within_quotas { added.row_count.div_ceil(MAX_ATOMIC_CHANGES).max(1) } else { 1 };
        Usage { row_count: added.row_count.div_ceil(slice_count), byte_count: added.byte_count.div_ceil(slice_count) }
    }

    /// Returns the bytes of the file system without the working space.
    fn get_row_capacity(&self) -> usize {
        self.capacity_bytes - self.capacity_bytes / WORKING_SPACE_DIVISOR
    }

    /// Returns the limit that the owner would exceed if it grew by `added`.
    #[inline]
    pub(crate) fn find_excess(&self, role: Role, added: impl Into<Charge>) -> Option<Excess> {
        let Charge { rows: added, host_bytes: added_host_bytes } = added.into();
        let host_bytes = self.owner_host_bytes.saturating_add(added_host_bytes);
        let grown = self.with_owner_usage(Charge { rows: self.owner + added, host_bytes });
        // The percentages of the configured limits and of the capacity's parts. A receiver may count other members, and lay
        // out its table differently.
        let (limit_percent, capacity_percent) = match role {
            Role::Owner => (100, 100),
            Role::StoppingOwner => (150, 120),
            Role::Receiver => (200, 125),
        };
        let scale_limit = |limit: usize| limit.saturating_mul(limit_percent) / 100;
        let add_margin = |limit: usize| limit.saturating_mul(capacity_percent) / 100;
        // What the configured limits count, and the limits that divide the capacity.
        let ((row_count, byte_count), (max_rows, max_bytes)) = match role {
            Role::Owner => ((grown.table_rows, grown.live_bytes), (self.max_table_rows, self.max_table_bytes)),
            _ => ((grown.owner.row_count, grown.get_owner_charge().estimate_table_bytes()), (usize::MAX, usize::MAX)),
        };
        let divide_rows = || self.divide_capacity(max_rows, MAX_ROWS);
        let divide_bytes = || self.divide_capacity(max_bytes, self.get_row_capacity());
        let (open_rows, open_bytes) = (divide_rows().0, divide_bytes().0);
        let (adds_rows, adds_bytes) = (added.row_count > 0, added.byte_count > 0 || added_host_bytes > 0);
        let exceeds_row_share = || adds_rows && grown.owner.row_count > add_margin(divide_rows().1);
        let exceeds_byte_share =
            || adds_bytes && grown.get_owner_charge().estimate_table_bytes() > add_margin(divide_bytes().1);
        // Each received transaction is checked, so a share is computed only if a total is above its limit.
        let check = |budget, total, limit| (total > limit).then_some(Excess { budget, total, limit });
        let limits_rows = |_: &Excess| if role == Role::Owner { exceeds_row_share() } else { adds_rows };
        let limits_bytes = |_: &Excess| if role == Role::Owner { exceeds_byte_share() } else { adds_bytes };
        (check("owner rows", grown.owner.row_count, scale_limit(MAX_OWNER_ROWS)).filter(|_| adds_rows))
            .or_else(|| {
                check("owner bytes", grown.owner.byte_count, scale_limit(MAX_OWNER_BYTES))
                    .filter(|_| added.byte_count > 0)
            })
            .or_else(|| check("table rows", row_count, scale_limit(self.max_table_rows)).filter(limits_rows))
            .or_else(|| check("table bytes", byte_count, scale_limit(self.max_table_bytes)).filter(limits_bytes))
            .or_else(|| check("table rows", grown.table_rows, add_margin(open_rows)).filter(|_| exceeds_row_share()))
            .or_else(|| check("table space", grown.live_bytes, add_margin(open_bytes)).filter(|_| exceeds_byte_share()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const MEMBER_COUNT: usize = 13;
    const EMPTY: StorageBudget = StorageBudget {
        owner: Usage { row_count: 0, byte_count: 0 },
        owner_host_bytes: 0,
        table_rows: 0,
        live_bytes: 0,
        max_table_rows: 13_000,
        max_table_bytes: 3 << 30,
        capacity_bytes: usize::MAX,
        member_count: MEMBER_COUNT,
    };

    fn create_rows(row_count: usize, row_bytes: usize) -> Usage {
        Usage { row_count, byte_count: row_count * row_bytes }
    }

    fn find_budget(budget: StorageBudget, role: Role, added: Usage) -> Option<&'static str> {
        budget.find_excess(role, added).map(|excess| excess.budget)
    }

    #[test]
    fn one_owner_may_use_the_whole_table() {
        assert_eq!(find_budget(EMPTY, Role::Owner, create_rows(13_000, 10)), None);
        assert_eq!(find_budget(EMPTY, Role::Owner, create_rows(13_001, 10)), Some("table rows"));
        assert_eq!(find_budget(EMPTY, Role::Receiver, create_rows(26_000, 10)), None);
        assert_eq!(find_budget(EMPTY, Role::Receiver, create_rows(26_001, 10)), Some("table rows"));
    }

    #[test]
    fn default_limits_admit_ten_million_rows_of_any_owner() {
        let config = crate::Config::new("local", "home", crate::fixture::create_address(1));
        let (max_table_rows, max_table_bytes) = (config.max_table_rows, config.max_table_bytes);
        let budget = StorageBudget { max_table_rows, max_table_bytes, member_count: 65_535, ..EMPTY };
        let budget = budget.with_table_growth(create_rows(9_900_000, 100));
        assert_eq!(find_budget(budget, Role::Owner, create_rows(100_000, 100)), None);
        assert_eq!(find_budget(budget, Role::Owner, create_rows(100_001, 100)), Some("table rows"));
        assert_eq!(find_budget(budget, Role::Receiver, create_rows(100_001, 100)), None);
    }

    #[test]
    fn full_table_admits_an_owner_up_to_its_share() {
        let full = EMPTY.with_table_growth(create_rows(20_000, 200_000));
        assert_eq!(find_budget(full, Role::Owner, create_rows(1000, 10)), None);
        assert_eq!(find_budget(full, Role::Owner, create_rows(1001, 10)), Some("table rows"));
        assert_eq!(find_budget(full, Role::Owner, create_rows(1000, 250_000)), Some("table bytes"));
        assert_eq!(find_budget(full, Role::Receiver, create_rows(1250, 10)), None);
    }

    #[test]
    fn receiver_stores_what_owners_have_admitted_at_the_same_time() {
        let table = EMPTY.with_table_growth(create_rows(12 * 13_000, 10));
        assert_eq!(find_budget(table, Role::Receiver, create_rows(13_000, 10)), None);
    }

    #[test]
    fn stop_may_grow_beyond_every_quota_but_not_beyond_what_receivers_store() {
        let owner =
            StorageBudget { capacity_bytes: 1000 << 20, ..EMPTY }.with_owner_usage(create_rows(1, MAX_OWNER_BYTES));
        let full = StorageBudget { live_bytes: 700 << 20, ..owner };
        let is_admitted = |role, byte_count| find_budget(full, role, Usage { row_count: 0, byte_count }).is_none();
        assert!(!is_admitted(Role::Owner, 1) && is_admitted(Role::StoppingOwner, 19 << 20));
        assert!(!is_admitted(Role::StoppingOwner, 21 << 20) && is_admitted(Role::Receiver, 49 << 20));
    }

    #[test]
    fn stop_leaves_space_for_the_unused_shares_of_other_owners() {
        let owner = create_rows(1, 100 << 20);
        let table =
            StorageBudget { owner, live_bytes: 650 << 20, capacity_bytes: 1000 << 20, member_count: 4, ..EMPTY };
        // Each share is 25 MiB, so 15 and 25 MiB are unused.
        let budget = table.with_full_shares([create_rows(1, 200 << 20), create_rows(1, 10 << 20)].into_iter());
        assert_eq!(find_budget(budget, Role::StoppingOwner, create_rows(1, 29 << 20)), None);
        assert_eq!(find_budget(budget, Role::StoppingOwner, create_rows(1, 31 << 20)), Some("table space"));
    }

    /// K1011.
    #[test]
    fn hosts_count_against_the_file_system_and_the_fair_share() {
        let (budget, rows) = (StorageBudget { capacity_bytes: 256 << 20, ..EMPTY }, create_rows(1000, 500));
        let find_budget = |budget: StorageBudget, role, added: Charge| Some(budget.find_excess(role, added)?.budget);
        assert_eq!(find_budget(budget, Role::Owner, Charge { rows, host_bytes: 150 << 20 }), None);
        assert_eq!(find_budget(budget, Role::Owner, Charge { rows, host_bytes: 160 << 20 }), Some("table space"));
        assert_eq!(find_budget(budget, Role::Receiver, Charge { rows, host_bytes: 200 << 20 }), Some("table space"));
        let full = budget.with_owner_usage(Charge { rows, host_bytes: 160 << 20 });
        assert_eq!(find_budget(full, Role::Owner, Charge { host_bytes: 1, ..Charge::default() }), Some("table space"));
        assert_eq!(find_budget(full, Role::Owner, Charge::default()), None);
    }

    /// K1222.
    #[test]
    fn receiver_charges_each_pair_of_app_and_host_once() {
        let (template, mut metadata) = (crate::fixture::create_changes("a"), Vec::new());
        MetadataParts::append_trailer(&mut metadata, ["a.test", "b.test"], []);
        let content = template.iter().next().unwrap().content.unwrap();
        let changes = [("1", "shop"), ("2", "shop"), ("3", "blog")].map(|(id, app)| {
            Change::new(id, Some(crate::data::change::Content { app, metadata: &metadata, ..content }))
        });
        let row_host_bytes = changes[0].estimate_host_bytes();
        assert!(row_host_bytes > 0);
        assert_eq!(Charge::sum_upserts(changes.into_iter()).host_bytes, 2 * row_host_bytes);
    }

    #[test]
    fn change_that_adds_nothing_passes_every_limit() {
        let full = StorageBudget { capacity_bytes: 0, ..EMPTY.with_owner_usage(create_rows(1 << 20, 1 << 20)) };
        assert_eq!(find_budget(full, Role::Owner, Usage::default()), None);
        assert_eq!(find_budget(full, Role::Owner, create_rows(1, 1)), Some("owner rows"));
    }

    proptest! {
        #[test]
        fn admitted_rows_fit_the_file_system(writes in prop::collection::vec((0..MEMBER_COUNT, 1..200usize), 0..2000)) {
            let (mut table, mut owners) = (StorageBudget { capacity_bytes: 4 << 20, ..EMPTY }, [Usage::default(); MEMBER_COUNT]);
            for (owner, row_count) in writes {
                let (added, budget) = (create_rows(row_count, 500), StorageBudget { owner: owners[owner], ..table });
                if budget.find_excess(Role::Receiver, added).is_none() {
                    (table, owners[owner]) = (table.with_table_growth(added), owners[owner] + added);
                } else {
                    prop_assert!((owners[owner] + added).estimate_table_bytes() > (4 << 20) / 10 / MEMBER_COUNT);
                }
                prop_assert!(table.live_bytes <= table.capacity_bytes);
            }
        }
    }
}
