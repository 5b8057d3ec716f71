//! The route table as the protocol's row store, with capture of changes for watchers.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{CapacityError, OwnerIndex, Row, RowSlot, Standing, State, UpcomingChange, Withdrawal, Writer};

use super::change::Change;
use super::change_history::ChangeRecorder;
use super::pinned_rows::PinRegistry;
use crate::encoding::HashSet;
use crate::identity::dots::{Dot, WriterId};

/// The most memory for the rows of one event. A merge or a purge can change all rows of an owner at once.
pub const MAX_CAPTURED_BYTES: usize = 16 << 20;

/// A row that owns its fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CapturedRow {
    /// App name.
    pub app: String,
    /// Address of the instance.
    pub address: SocketAddr,
    /// Lifecycle state.
    pub state: State,
    /// Share of traffic within the region.
    pub weight: u16,
    /// Encoded metadata, as in [`Row`].
    pub metadata: Vec<u8>,
    /// Encoded lease, check and verdict, as in [`Row`].
    pub health: Vec<u8>,
    /// The version that interfaces report.
    pub version: u64,
    /// As in [`Row`].
    pub standing: Standing,
    /// The writer and the version of the table's row.
    pub dot: Dot,
}

/// A change to the table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowChange {
    /// Instance id.
    pub id: String,
    /// App of the row that was replaced or deleted.
    pub previous_app: Option<String>,
    /// The new row, or `None` for a delete, and for a row that a removal hides.
    pub row: Option<CapturedRow>,
}

impl RowChange {
    /// Returns the memory of the change, with its strings.
    fn count_bytes(&self) -> usize {
        let row_bytes = self.row.as_ref().map_or(0, |row| row.app.len() + row.metadata.len() + row.health.len());
        size_of::<Self>() + self.id.len() + self.previous_app.as_ref().map_or(0, String::len) + row_bytes
    }
}

/// The apps of rows that exceeded [`MAX_CAPTURED_BYTES`]. Their watchers must read the table again.
#[derive(Debug, Default)]
pub struct OmittedApps {
    /// A collision only makes one more app's watchers do so.
    hashes: HashSet<u64>,
}

impl OmittedApps {
    /// Adds `app`.
    pub fn insert(&mut self, app: &str) {
        self.hashes.insert(xxh3_64(app.as_bytes()));
    }

    /// Returns whether `app` may have been added.
    pub fn contains(&self, app: &str) -> bool {
        self.hashes.contains(&xxh3_64(app.as_bytes()))
    }

    /// Returns whether no row was omitted.
    pub fn is_empty(&self) -> bool {
        self.hashes.is_empty()
    }

    /// Returns the memory of the set.
    pub fn count_bytes(&self) -> usize {
        self.hashes.capacity() * size_of::<u64>()
    }
}

/// Changes to one owner's rows.
#[derive(Debug, Default)]
pub struct CapturedChanges {
    /// The first changes, in the order applied.
    pub changes: Vec<RowChange>,
    /// The memory of `changes`.
    pub byte_count: usize,
    /// The number of later changes.
    pub omitted_count: usize,
    /// The previous and new apps of those.
    pub omitted_apps: OmittedApps,
    /// The time since the commit of their transaction, by the clocks of the owner and of this node. It is zero for
    /// verdicts, and `None` if no transaction has brought them, as in a catch-up.
    pub transaction_age: Option<Duration>,
}

impl CapturedChanges {
    fn push_change(&mut self, id: &str, previous_app: Option<&str>, row: Option<&Row<'_>>) {
        if self.byte_count >= MAX_CAPTURED_BYTES {
            self.omitted_count += 1;
            return previous_app
                .into_iter()
                .chain(row.map(|row| row.app))
                .for_each(|app| self.omitted_apps.insert(app));
        }
        let row = row.filter(|row| row.standing != Standing::Removed).map(|row| CapturedRow {
            app: row.app.to_owned(),
            address: row.address,
            state: row.state,
            weight: row.weight,
            metadata: row.metadata.to_vec(),
            health: row.health.to_vec(),
            version: row.version,
            standing: row.standing,
            dot: row.into(),
        });
        let change = RowChange { id: id.to_owned(), previous_app: previous_app.map(str::to_owned), row };
        self.byte_count += change.count_bytes();
        self.changes.push(change);
    }
}

/// This node's own rows, in private memory, while the table has no space for their changes.
pub(crate) struct Overflow {
    pub owner: OwnerIndex,
    pub table: Writer,
    /// The ids whose rows may differ from the table's.
    pub changed_ids: BTreeSet<Box<str>>,
    /// Those that are known to fit, with the next one to copy last.
    pub drain_order: Vec<Box<str>>,
    /// The changes have not fitted at some attempt to copy them.
    pub is_blocked: bool,
    /// The earliest time at which the changes are measured again.
    pub retry_at: Duration,
}

pub(crate) struct Store {
    pub table: Writer,
    /// The size to which the table could grow when it was last measured.
    pub capacity_bytes: usize,
    pub overflow: Option<Box<Overflow>>,
    /// Changes since they were last taken, or `None` while nobody watches.
    pub captured: Option<CapturedChanges>,
    /// `None` unless the driver keeps a history.
    pub recorder: Option<Box<ChangeRecorder>>,
    pub pins: PinRegistry,
    /// The number of calls of [`Self::set_standing`].
    pub standing_revision: u64,
}

impl Store {
    pub(crate) fn new(table: Writer) -> Self {
        Self {
            capacity_bytes: table.measure_capacity(),
            table,
            overflow: None,
            captured: None,
            recorder: None,
            pins: PinRegistry::default(),
            standing_revision: 0,
        }
    }

    /// Returns the table that has the current rows of `owner`.
    #[inline]
    pub(crate) fn get_table(&self, owner: OwnerIndex) -> &Writer {
        self.overflow
            .as_ref()
            .filter(|overflow| overflow.owner == owner)
            .map_or(&self.table, |overflow| &overflow.table)
    }

    /// Iterates over the current rows of `owner` whose dots satisfy `is_selected`, and decodes no other.
    pub(crate) fn iter_rows(
        &self,
        owner: OwnerIndex,
        is_selected: impl Fn(Dot) -> bool,
    ) -> impl Iterator<Item = Row<'_>> {
        self.get_table(owner)
            .iter_selected_rows(owner, move |writer_id, version| is_selected(WriterId(writer_id).get_dot(version)))
    }

    /// Like [`Writer::reserve`], for changes of `owner`. Rows in private memory need no reservation.
    pub(crate) fn reserve(
        &mut self,
        owner: OwnerIndex,
        change_count: usize,
        byte_count: usize,
    ) -> Result<(), CapacityError> {
        let is_private = self.overflow.as_ref().is_some_and(|overflow| overflow.owner == owner);
        if is_private { Ok(()) } else { self.table.reserve(change_count, byte_count) }
    }

    /// Returns whether [`Self::reserve`] succeeds.
    pub(crate) fn try_reserve(&mut self, owner: OwnerIndex, change_count: usize, byte_count: usize) -> bool {
        self.reserve(owner, change_count, byte_count).is_ok()
    }

    /// Gives the current row of `id` another standing. The table's outdated copy follows unless that would route it.
    pub(crate) fn set_standing(&mut self, owner: OwnerIndex, id: &str, standing: Standing) {
        self.standing_revision += 1;
        if let Some(overflow) = self.overflow.as_mut().filter(|overflow| overflow.owner == owner) {
            overflow.changed_ids.insert(id.into());
            overflow.table.set_row_standing(owner, id, standing);
            if standing == Standing::Current {
                return;
            }
        }
        self.preserve_pinned_row(owner, id);
        self.table.set_row_standing(owner, id, standing);
        self.capture_row(owner, id);
    }

    /// Overlaps the cache misses of changes that are about to be applied.
    #[inline]
    pub(crate) fn prefetch_changes<'a>(&self, changes: impl Iterator<Item = (OwnerIndex, Change<'a>)>) {
        self.table.prefetch_changes(changes.map(|(owner, Change { id, content })| UpcomingChange {
            owner,
            id,
            text: content.map(|content| (content.app, content.metadata)),
        }));
    }

    /// See [`Change::reserve_space`].
    pub(crate) fn reserve_change(&mut self, change: &Change<'_>) -> Result<(), CapacityError> {
        change.reserve_space(&mut self.table)
    }

    /// Upserts `row`, or deletes `id` if it is `None`.
    pub(crate) fn write_row(&mut self, owner: OwnerIndex, id: &str, row: Option<&Row<'_>>) {
        self.write_slot(self.get_table(owner).find_row(owner, id), id, row);
    }

    /// Like [`Self::write_row`], with the `slot` of `id` in [`Self::get_table`].
    #[inline]
    pub(crate) fn write_slot(&mut self, slot: RowSlot, id: &str, row: Option<&Row<'_>>) {
        let owner = slot.get_owner();
        let overflow = self.overflow.as_mut().filter(|overflow| overflow.owner == owner);
        if let Some(recorder) = &mut self.recorder {
            recorder.record_change(overflow.as_ref().map_or(&self.table, |overflow| &overflow.table), slot, id, row);
        }
        let Some(overflow) = overflow else { return self.write_table_slot(slot, id, row) };
        overflow.changed_ids.insert(id.into());
        overflow.table.write_slot(slot, row);
        if let Some(reason) = find_withdrawal_reason(row.map_or(Change::new(id, None), |row| (*row).into())) {
            self.table.withdraw_row(owner, id, reason);
        } else if let Some(row) = row.filter(|row| row.standing != Standing::Current) {
            self.table.set_row_standing(owner, id, row.standing);
        }
    }

    /// Withdraws the current row of `id`, and the table's outdated copy if there is one.
    pub(crate) fn withdraw_row(&mut self, owner: OwnerIndex, id: &str, reason: Withdrawal) {
        self.table.withdraw_row(owner, id, reason);
        if let Some(overflow) = self.overflow.as_mut().filter(|overflow| overflow.owner == owner) {
            overflow.table.withdraw_row(owner, id, reason);
        }
    }

    /// Marks the captured changes as those of a transaction whose header has `commit_time_ms`.
    #[inline]
    pub(crate) fn set_captured_transaction_age(&mut self, commit_time_ms: u64, get_now_ms: impl FnOnce() -> u64) {
        if let Some(captured) = self.captured.as_mut().filter(|captured| !captured.changes.is_empty()) {
            let age_ms = if commit_time_ms == 0 { 0 } else { get_now_ms().saturating_sub(commit_time_ms) };
            captured.transaction_age = Some(Duration::from_millis(age_ms));
        }
    }

    /// Sends the current row of `id` to watchers again, if it exists.
    pub(crate) fn capture_row(&mut self, owner: OwnerIndex, id: &str) {
        if let Some((captured, row)) = self.captured.as_mut().zip(self.table.get_row(owner, id)) {
            captured.push_change(id, Some(row.app), Some(&row));
        }
    }

    /// Like [`Self::write_row`], but always in the table that lookups read.
    pub(crate) fn write_table_row(&mut self, owner: OwnerIndex, id: &str, row: Option<&Row<'_>>) {
        self.write_table_slot(self.table.find_row(owner, id), id, row);
    }

    #[inline]
    fn write_table_slot(&mut self, slot: RowSlot, id: &str, row: Option<&Row<'_>>) {
        if let Some(captured) = &mut self.captured {
            captured.push_change(id, self.table.get_slot_row(slot).map(|row| row.app), row);
        }
        self.preserve_pinned_row(slot.get_owner(), id);
        self.table.write_slot(slot, row);
    }

    /// Copies the table's row of `id` into the views that have it, before it changes.
    #[inline]
    fn preserve_pinned_row(&mut self, owner: OwnerIndex, id: &str) {
        if self.pins.contains_owner(owner)
            && let Some(previous) = self.table.get_row(owner, id)
        {
            self.pins.preserve_row(owner, previous, self.captured.is_some());
        }
    }
}

/// Returns why the row that `replacement` replaces must leave the routes, if it must.
pub(crate) fn find_withdrawal_reason(replacement: Change<'_>) -> Option<Withdrawal> {
    match replacement.content {
        Some(content) if content.state == State::Running as u8 => {
            (!replacement.is_routable()).then_some(Withdrawal::Failure)
        }
        _ => Some(Withdrawal::Stop),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn captured_changes_count_their_metadata_and_stop_at_the_memory_bound() {
        let metadata = vec![0; 1 << 20];
        let row = Row {
            id: "a",
            app: "web",
            address: ([10, 0, 0, 1], 80).into(),
            state: zroute_table::State::Running,
            weight: 1,
            metadata: &metadata,
            health: &[],
            version: 1,
            writer_id: 1,
            standing: Standing::Current,
            checksum: 0,
        };
        let mut captured = CapturedChanges::default();
        (0..100).for_each(|_| captured.push_change(row.id, None, Some(&row)));
        let expected_count = MAX_CAPTURED_BYTES / metadata.len();
        assert_eq!((captured.changes.len(), captured.omitted_count), (expected_count, 100 - expected_count));
        assert!((MAX_CAPTURED_BYTES..MAX_CAPTURED_BYTES + metadata.len()).contains(&captured.byte_count));
    }
}
