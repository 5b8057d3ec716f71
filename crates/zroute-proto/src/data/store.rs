//! The route table as the protocol's row store, with capture of changes for watchers.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use zroute_table::{OwnerIndex, Row, State, Writer};

use super::change::Change;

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
    /// Version of the change that wrote the row.
    pub version: u64,
}

/// A change to the table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowChange {
    /// Instance id.
    pub id: String,
    /// App of the row that was replaced or deleted.
    pub previous_app: Option<String>,
    /// The new row, or `None` for a delete.
    pub row: Option<CapturedRow>,
}

/// This node's own rows, in private memory, while the table has no space for their changes.
pub(crate) struct Overflow {
    pub owner: OwnerIndex,
    pub table: Writer,
    /// The ids whose rows may differ from the table's.
    pub changed_ids: BTreeSet<Box<str>>,
}

pub(crate) struct Store {
    pub table: Writer,
    /// The size to which the table could grow when it was last measured.
    pub capacity_bytes: usize,
    pub overflow: Option<Box<Overflow>>,
    /// Changes since they were last taken, or `None` while nobody watches.
    pub captured: Option<Vec<RowChange>>,
}

impl Store {
    pub(crate) fn new(table: Writer) -> Self {
        Self { capacity_bytes: table.measure_capacity(), table, overflow: None, captured: None }
    }

    /// Returns the table that has the current rows of `owner`.
    #[inline]
    pub(crate) fn get_table(&self, owner: OwnerIndex) -> &Writer {
        self.overflow
            .as_ref()
            .filter(|overflow| overflow.owner == owner)
            .map_or(&self.table, |overflow| &overflow.table)
    }

    /// Overlaps the cache misses of changes that are about to be applied.
    pub(crate) fn prefetch_changes<'a>(&self, changes: impl Iterator<Item = (OwnerIndex, Change<'a>)> + Clone) {
        self.table.prefetch_rows(changes.clone().map(|(owner, change)| (owner, change.id)));
        let contents = changes.filter_map(|(_, change)| change.content);
        self.table.prefetch_texts(contents.map(|content| (content.app, content.metadata)));
    }

    /// Upserts `row`, or deletes `id` if it is `None`.
    #[inline]
    pub(crate) fn write_row(&mut self, owner: OwnerIndex, id: &str, row: Option<&Row<'_>>) {
        let Some(overflow) = self.overflow.as_mut().filter(|overflow| overflow.owner == owner) else {
            return self.write_table_row(owner, id, row);
        };
        overflow.changed_ids.insert(id.into());
        store_row(&mut overflow.table, owner, id, row);
        if row.is_none_or(|row| !row.is_serving()) {
            self.table.withdraw_row(owner, id);
        }
    }

    /// Like [`Self::write_row`], but always in the table that lookups read.
    #[inline]
    pub(crate) fn write_table_row(&mut self, owner: OwnerIndex, id: &str, row: Option<&Row<'_>>) {
        if let Some(captured) = &mut self.captured {
            captured.push(RowChange {
                id: id.to_owned(),
                previous_app: self.table.get_row(owner, id).map(|row| row.app.to_owned()),
                row: row.map(|row| CapturedRow {
                    app: row.app.to_owned(),
                    address: row.address,
                    state: row.state,
                    weight: row.weight,
                    metadata: row.metadata.to_vec(),
                    health: row.health.to_vec(),
                    version: row.version,
                }),
            });
        }
        store_row(&mut self.table, owner, id, row);
    }
}

fn store_row(table: &mut Writer, owner: OwnerIndex, id: &str, row: Option<&Row<'_>>) {
    match row {
        Some(row) => table.upsert_row(owner, row),
        None => table.delete_row(owner, id),
    }
}
