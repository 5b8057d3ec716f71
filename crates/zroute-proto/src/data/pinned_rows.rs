//! Copy-on-write views of an owner's rows, for readers that need one instant and cannot copy all of them.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use zroute_table::{OwnerIndex, Row, Standing, Writer};

use super::change::{Change, ChangeIter};
use super::label::NodeId;
use crate::encoding::HashMap;
use crate::identity::dots::WriterId;

/// The most memory for the replaced rows of all views together with the staged pages and transactions. While a watch is
/// open the replaced rows count twice, since the rows that replace them wait for the watcher.
///
/// Beyond it, the oldest view that holds any rows expires.
const MAX_PRESERVED_BYTES: usize = 32 << 20;
/// What the replaced rows may take in any case, so that ordinary changes end no view during a long catch-up.
const MIN_PRESERVED_BYTES: usize = 4 << 20;

/// Too many of a view's rows were replaced, or their owner was purged.
#[derive(Debug, PartialEq, Eq)]
pub struct PinExpired;

#[derive(Debug, Default)]
struct PinState {
    /// The version of each row, ascending, and the offset of its change in `encoded`.
    entries: Vec<(u64, u32)>,
    /// A change without content for each row, followed by the rows that the table no longer has.
    encoded: Vec<u8>,
    /// The writer and the standing of each of those rows, by its offset.
    preserved_origins: HashMap<u32, (WriterId, Standing)>,
    preserved_bytes: usize,
}

impl PinState {
    fn decode_change(&self, offset: u32) -> Option<Change<'_>> {
        ChangeIter(&self.encoded[offset as usize..]).next()
    }

    fn preserve_row(&mut self, row: Row<'_>) {
        let start = self.entries.partition_point(|&(version, _)| version < row.version);
        let reference = Some(Change::new(row.id, None));
        let mut candidates = self.entries[start..].iter().take_while(|&&(version, _)| version == row.version);
        if let Some(index) = candidates.position(|&(_, offset)| self.decode_change(offset) == reference) {
            let offset = self.encoded.len();
            Change::from(row).encode(&mut self.encoded);
            self.entries[start + index].1 = offset as u32;
            self.preserved_origins.insert(offset as u32, (WriterId(row.writer_id), row.standing));
            self.preserved_bytes += self.encoded.len() - offset;
        }
    }
}

/// Rows of one owner at one instant. It holds their ids and versions, and the content of those that have since changed.
///
/// Pass it to [`crate::Node::pin_rows`] before the table changes again.
#[derive(Debug)]
pub struct PinnedRows {
    pub(crate) owner: NodeId,
    row_count: usize,
    byte_count: usize,
    /// `None` once the view has expired. Only the node's thread locks it.
    state: Mutex<Option<PinState>>,
}

impl PinnedRows {
    /// Creates a view of `rows`, which are current rows of `owner`.
    pub fn new<'a>(owner: NodeId, rows: impl Iterator<Item = Row<'a>>) -> Self {
        let mut state = PinState::default();
        for row in rows {
            state.entries.push((row.version, state.encoded.len() as u32));
            Change::new(row.id, None).encode(&mut state.encoded);
        }
        state.entries.sort_unstable_by_key(|&(version, _)| version);
        let byte_count = size_of_val(&*state.entries) + state.encoded.len();
        Self { owner, row_count: state.entries.len(), byte_count, state: Mutex::new(Some(state)) }
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the memory of the ids and versions.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Passes the rows from `start_index` to `visit`, until it returns false.
    pub(crate) fn visit_rows(
        &self,
        (table, owner_index): (&Writer, OwnerIndex),
        start_index: usize,
        mut visit: impl FnMut(Row<'_>) -> bool,
    ) -> Result<(), PinExpired> {
        let guard = self.lock_state();
        let state = guard.as_ref().ok_or(PinExpired)?;
        for &(version, offset) in &state.entries[start_index..] {
            let row = state.decode_change(offset).and_then(|change| match state.preserved_origins.get(&offset) {
                Some(&(writer, standing)) => change.to_row(self.owner, writer.get_dot(version), standing),
                None => table.get_row(owner_index, change.id),
            });
            if !visit(row.filter(|row| row.version == version).ok_or(PinExpired)?) {
                break;
            }
        }
        Ok(())
    }

    fn lock_state(&self) -> MutexGuard<'_, Option<PinState>> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The views that readers hold, oldest first.
#[derive(Default)]
pub(crate) struct PinRegistry {
    views: Vec<(OwnerIndex, Weak<PinnedRows>)>,
    staged_bytes: usize,
}

impl PinRegistry {
    pub(crate) fn add_view(&mut self, owner: OwnerIndex, view: &Arc<PinnedRows>) {
        self.views.retain(|(_, view)| view.strong_count() > 0);
        self.views.push((owner, Arc::downgrade(view)));
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.views.is_empty()
    }

    #[inline]
    pub(super) fn contains_owner(&self, owner: OwnerIndex) -> bool {
        self.views.iter().any(|(view_owner, _)| *view_owner == owner)
    }

    /// Copies `row` into the views that have it, before it is replaced or deleted.
    #[cold]
    pub(super) fn preserve_row(&mut self, owner: OwnerIndex, row: Row<'_>, is_watched: bool) {
        self.update_views(is_watched, |view_owner, state| {
            if view_owner == owner {
                state.preserve_row(row);
            }
        });
    }

    /// Records the memory of all staged pages and transactions, which counts toward the bound.
    #[inline]
    pub(crate) fn set_staged_bytes(&mut self, staged_bytes: usize, is_watched: bool) {
        if std::mem::replace(&mut self.staged_bytes, staged_bytes) < staged_bytes {
            self.update_views(is_watched, |_, _| {});
        }
    }

    /// Passes each view to `update`, and expires those that exceed the bound.
    fn update_views(&mut self, is_watched: bool, update: impl Fn(OwnerIndex, &mut PinState)) {
        self.views.retain(|(_, view)| view.strong_count() > 0);
        let available_bytes = MAX_PRESERVED_BYTES.saturating_sub(self.staged_bytes) / (1 + usize::from(is_watched));
        let mut remaining_bytes = available_bytes.max(MIN_PRESERVED_BYTES);
        for (view_owner, view) in self.views.iter().rev() {
            let Some(view) = view.upgrade() else { continue };
            let mut guard = view.lock_state();
            let Some(state) = guard.as_mut() else { continue };
            update(*view_owner, state);
            match remaining_bytes.checked_sub(state.preserved_bytes) {
                Some(byte_count) => remaining_bytes = byte_count,
                None => *guard = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::State;

    use super::*;

    /// Returns a registry with one view that has just over 6 MiB of replaced rows, and the view.
    fn preserve_rows(staged_bytes: usize, is_watched: bool) -> (PinRegistry, Arc<PinnedRows>) {
        let row = Row {
            id: "a",
            app: "web",
            address: ([10, 0, 0, 1], 80).into(),
            state: State::Running,
            weight: 1,
            metadata: &[0; 1024],
            health: &[],
            version: 1,
            writer_id: 1,
            standing: Standing::Current,
            checksum: 0,
        };
        let rows = (1..=6 << 10).map(|version| Row { version, ..row });
        let (mut registry, owner) = (PinRegistry::default(), OwnerIndex(0));
        let view = Arc::new(PinnedRows::new(NodeId::from_name("nrt-1"), rows.clone()));
        registry.add_view(owner, &view);
        registry.set_staged_bytes(staged_bytes, is_watched);
        rows.for_each(|row| registry.preserve_row(owner, row, is_watched));
        (registry, view)
    }

    #[test]
    fn staged_pages_and_a_watch_count_toward_the_bound_of_the_replaced_rows() {
        for (staged_mib, is_watched, is_expired) in
            [(25, false, false), (26, false, true), (19, true, false), (20, true, true)]
        {
            let (_, view) = preserve_rows(staged_mib << 20, is_watched);
            assert_eq!(view.lock_state().is_none(), is_expired, "{staged_mib} MiB, is_watched {is_watched}");
        }
    }

    #[test]
    fn pages_that_are_staged_later_expire_a_view() {
        let (mut registry, view) = preserve_rows(0, false);
        registry.set_staged_bytes(25 << 20, false);
        assert!(view.lock_state().is_some());
        registry.set_staged_bytes(26 << 20, false);
        assert!(view.lock_state().is_none());
    }
}
