//! The route table as the protocol's row store, with capture of changes for watchers.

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

pub(crate) struct Store {
    pub table: Writer,
    /// The size to which the table could grow when it was last measured.
    pub capacity_bytes: usize,
    /// Changes since they were last taken, or `None` while nobody watches.
    pub captured: Option<Vec<RowChange>>,
}

impl Store {
    pub(crate) fn new(table: Writer) -> Self {
        Self { capacity_bytes: table.measure_capacity(), table, captured: None }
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
        match row {
            Some(row) => self.table.upsert_row(owner, row),
            None => self.table.delete_row(owner, id),
        }
    }
}
