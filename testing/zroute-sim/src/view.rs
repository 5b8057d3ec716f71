//! What one node shows: its rows from the table's writer, and its routes from lookups through a reader.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use zroute_proto::Health;
use zroute_table::{HealthVerdict, InstanceBuffer, LookupError, OwnerVisibility, Query, Standing, State, Withdrawal};

use crate::history::{Key, OwnerHistory};
use crate::host::Process;
use crate::workload::{APP_NAMES, get_address, identify_row, parse_index};
use crate::{HostIndex, Time};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ObservedRow {
    pub(crate) revision: usize,
    pub(crate) version: u64,
    pub(crate) is_routed: bool,
    /// A lookup returns the row as stale, because its app has no other route.
    pub(crate) is_last_known: bool,
    pub(crate) is_healthy: bool,
    /// The row has the verdict `conflict`.
    pub(crate) is_in_conflict: bool,
    /// The row is withdrawn or stopped, and the owner's disk has lost a later stop. P6 then keeps it unrouted.
    pub(crate) has_lost_stop: bool,
}

/// What one node shows of one owner.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OwnerView {
    /// Rises when the node drops its copy of the owner, by the loss of its table or a purge.
    pub(crate) generation: u32,
    pub(crate) address: Option<SocketAddr>,
    pub(crate) is_known: bool,
    pub(crate) is_alive: bool,
    pub(crate) is_readable: bool,
    pub(crate) is_routable: bool,
    pub(crate) is_drained: bool,
    /// The observer reports that it masks the owner for an overdue stop.
    pub(crate) lacks_stop: bool,
    /// If the node is the owner and its changes do not fit in its table, the key and revision of each row in its private memory.
    pub(crate) overflow_revisions: Option<Vec<(Key, usize)>>,
    /// The rows held, by key, whether or not they are readable.
    pub(crate) rows: Vec<Option<ObservedRow>>,
    /// The keys whose rows are unrouted for a stop that the node could not apply.
    pub(crate) withdrawn_keys: Vec<Key>,
    /// For each key whose row this process has seen disappear, a delete that it has applied or superseded.
    pub(crate) deletes: BTreeMap<Key, usize>,
    /// While the node loads a snapshot, the rows that it held before.
    pub(crate) rows_before_load: Option<Vec<(Key, ObservedRow)>>,
    /// A row that matches no write, or a route that matches no row.
    pub(crate) unknown_row: Option<String>,
}

impl OwnerView {
    pub(crate) fn get_row(&self, key: Key) -> Option<ObservedRow> {
        self.rows.get(key).copied().flatten()
    }

    pub(crate) fn get_revision(&self, key: Key) -> Option<usize> {
        self.get_row(key).map(|row| row.revision)
    }

    pub(crate) fn iter_rows(&self) -> impl Iterator<Item = (Key, ObservedRow)> {
        self.rows.iter().enumerate().filter_map(|(key, row)| Some((key, (*row)?)))
    }

    /// Returns the revision of the row of `key`, or else that of the delete which has removed it.
    pub(crate) fn get_held_revision(&self, key: Key) -> Option<usize> {
        self.get_revision(key).or_else(|| self.deletes.get(&key).copied())
    }

    /// Derives `deletes` from the `previous` view. An unfinished load can still be rolled back, so it adds none.
    fn update_deletes(&mut self, previous: &Self, history: &OwnerHistory) {
        if !self.is_readable || !previous.is_readable {
            return;
        }
        let removed_rows = previous
            .iter_rows()
            .filter(|&(key, row)| self.get_row(key).is_none() && !history.may_be_hidden(key, row.revision));
        let new_deletes =
            removed_rows.filter_map(|(key, row)| Some((key, history.find_first_delete(key, row.revision)?)));
        let deletes = previous.deletes.clone().into_iter().chain(new_deletes);
        self.deletes = deletes.filter(|(key, _)| self.get_row(*key).is_none()).collect();
    }

    /// Returns the rows without the pages of an unfinished load, which may hold a part of a transaction.
    pub(crate) fn list_recoverable_rows(&self) -> Vec<(Key, ObservedRow)> {
        self.rows_before_load.clone().unwrap_or_else(|| self.iter_rows().collect())
    }

    pub(crate) fn has_routes(&self) -> bool {
        self.iter_rows().any(|(_, row)| row.is_routed)
    }

    fn reset(&mut self, generation: u32) {
        self.rows.clear();
        *self = Self { generation, rows: std::mem::take(&mut self.rows), ..Self::default() };
    }
}

impl fmt::Display for OwnerView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "known={} alive={} readable={}", self.is_known, self.is_alive, self.is_readable)?;
        self.iter_rows().try_for_each(|(key, row)| {
            write!(
                formatter,
                " k{key}=r{}@{}{}{}",
                row.revision,
                row.version,
                if row.is_in_conflict { "(conflict)" } else { "" },
                [["", "(last known)"], ["(routed)"; 2]][usize::from(row.is_routed)][usize::from(row.is_last_known)]
            )
        })
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct NodeView {
    /// Whether the process has published its table. Before that, only a resumed table is observed.
    pub(crate) is_ready: bool,
    /// The first scan of the ready process.
    pub(crate) first_scan_time: Time,
    pub(crate) first_renewal_time: Time,
    pub(crate) last_renewal_time: Time,
    pub(crate) fresh_until: Time,
    /// A missing stop has shortened the last renewal, and the process has had no step since `fresh_until` to mask its owner.
    pub(crate) is_expiry_pending: bool,
    /// When the process lost its node name to another, and began its handover.
    pub(crate) fenced_at: Option<Time>,
    pub(crate) digest: u64,
    /// Whether an app without a route gets a stale answer, and not a fresh empty one.
    pub(crate) is_incomplete: bool,
    /// Some app has lost a route to a change that overtook another.
    pub(crate) has_gap_apps: bool,
    pub(crate) has_conflict: bool,
    pub(crate) owners: Vec<OwnerView>,
    /// The table's mutation count at the last scan, or `None` if a member has changed since.
    pub(crate) mutation_count: Option<u64>,
    /// A planted fault: the table's freshness is no longer renewed.
    pub(crate) is_renewal_ignored: bool,
}

impl NodeView {
    pub(crate) fn new(host_count: usize) -> Self {
        Self { owners: vec![OwnerView::default(); host_count], ..Self::default() }
    }

    /// Forgets the view of a process that has ended. Proxies can still read its table, but that no longer changes.
    pub(crate) fn reset(&mut self) {
        self.owners.iter_mut().for_each(|owner| owner.reset(owner.generation));
        *self = Self { owners: std::mem::take(&mut self.owners), ..Self::default() };
    }
}

/// Reads tables into views, and reuses its buffers.
#[derive(Default)]
pub(crate) struct Scanner {
    /// After [`Self::scan`], the views that were replaced.
    pub(crate) previous: Vec<OwnerView>,
    /// Whether a member's retention period can end within the run. Otherwise only a removal unlists it, which deletes nothing.
    may_purge: bool,
    routes: InstanceBuffer,
}

impl Scanner {
    pub(crate) fn new(may_purge: bool) -> Self {
        Self { may_purge, ..Self::default() }
    }

    /// Updates `view` from the table of `process`, and returns the owners whose view is new or has changed.
    pub(crate) fn scan(
        &mut self,
        now: Time,
        process: &Process,
        histories: &[OwnerHistory],
        view: &mut NodeView,
    ) -> Vec<HostIndex> {
        let is_first_scan = view.is_ready && view.first_scan_time.is_zero();
        if is_first_scan {
            view.first_scan_time = now;
        }
        self.previous.resize_with(view.owners.len(), OwnerView::default);
        std::mem::swap(&mut self.previous, &mut view.owners);
        view.owners.iter_mut().zip(&self.previous).for_each(|(owner, previous)| owner.reset(previous.generation));
        for member in process.node.iter_members() {
            let index = parse_index(member.node).expect("every member is a simulated host");
            let (owner, history) = (&mut view.owners[index], &histories[index]);
            (owner.is_known, owner.is_alive, owner.is_readable) = (true, member.is_alive, member.is_readable);
            owner.is_routable = process.node.table().get_owner_visibility(member.index) == OwnerVisibility::Routable;
            owner.overflow_revisions = process.node.is_overflow_blocked(member.id).then(|| {
                let rows = process.node.get_own_table().iter_rows(member.index);
                rows.filter_map(|row| identify_row(history, &row)).collect()
            });
            owner.is_drained = member.is_drained;
            owner.lacks_stop = member.unroutable_reason == Some(zroute_proto::UnroutableReason::MissingStop);
            owner.rows_before_load = member.is_loading.then(|| self.previous[index].list_recoverable_rows());
            owner.address = Some(member.address);
            for row in process.node.table().iter_rows(member.index).filter(|row| row.standing != Standing::Removed) {
                let Some((key, revision)) = identify_row(history, &row) else {
                    owner.unknown_row = Some(format!("{row:?}"));
                    continue;
                };
                let is_withdrawn = process.node.table().get_withdrawal(member.index, row.id) == Some(Withdrawal::Stop);
                owner.withdrawn_keys.extend(is_withdrawn.then_some(key));
                owner.rows.resize(owner.rows.len().max(key + 1), None);
                owner.rows[key] = Some(ObservedRow {
                    revision,
                    version: member.get_shown_version(&row),
                    is_routed: false,
                    is_last_known: false,
                    is_healthy: HealthVerdict::decode(row.health) == HealthVerdict::Healthy,
                    is_in_conflict: row.standing == Standing::Conflict || Health::decode(row.health).is_conflict(),
                    has_lost_stop: history.has_lost_stop(key, revision)
                        && (row.state != State::Running || is_withdrawn),
                });
            }
        }
        for (app, app_name) in APP_NAMES.iter().enumerate() {
            // The table's own freshness follows the real clock, so the simulator tracks it in virtual time instead.
            let result = process.reader.lookup_into(app_name, Query::default(), &mut self.routes);
            result.or_else(LookupError::into_last_known).expect("the table is intact");
            for route in self.routes.iter() {
                let index = parse_index(route.node).expect("every member is a simulated host");
                let (owner, key) = (&mut view.owners[index], parse_index(route.id).unwrap_or(usize::MAX));
                match owner.rows.get_mut(key).and_then(Option::as_mut) {
                    Some(row)
                        if !(row.is_routed || row.is_last_known)
                            && route.version == row.version
                            && route.address == get_address(key, row.revision)
                            && histories[index].keys[key].revisions[row.revision].app == app =>
                    {
                        (row.is_routed, row.is_last_known) = (owner.is_routable, !owner.is_routable);
                    }
                    _ => owner.unknown_row = Some(format!("{route:?}")),
                }
            }
        }
        for ((owner, previous), history) in view.owners.iter_mut().zip(&self.previous).zip(histories) {
            owner.update_deletes(previous, history);
            owner.generation += u32::from(previous.is_known && !owner.is_known && self.may_purge);
        }
        view.is_incomplete = process.reader.are_rows_missing();
        view.has_gap_apps = !process.node.table().get_gap_apps().is_empty();
        view.has_conflict = view.owners.iter().flat_map(OwnerView::iter_rows).any(|(_, row)| row.is_in_conflict);
        view.digest = process.node.get_status().digest;
        view.mutation_count = Some(process.node.table().get_mutation_count());
        (0..view.owners.len()).filter(|&owner| is_first_scan || view.owners[owner] != self.previous[owner]).collect()
    }
}
