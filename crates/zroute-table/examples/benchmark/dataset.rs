//! The reference table: 3,000 owners in 35 regions, one app of 100,000 instances, and many small apps.

use std::{
    net::{Ipv6Addr, SocketAddr},
    ops::Range,
    path::Path,
};

use anyhow::Result;
use arrayvec::ArrayString;
use zroute_table::{OwnerIndex, OwnerVisibility, Row, State, UpcomingChange, Writer};

pub(crate) const OWNER_COUNT: usize = 3000;
const REGION_COUNT: usize = 35;
/// Rows below this index belong to app 0.
pub(crate) const LARGE_APP_ROWS: usize = 100_000;
pub(crate) const BATCH_ROWS: usize = 1000;
pub(crate) const METADATA_BYTES: usize = 13;

pub(crate) fn hash_index(index: usize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes())
}

fn format_hexadecimal<const LENGTH: usize>(value: u64) -> ArrayString<LENGTH> {
    let digits = std::array::from_fn(|index| b"0123456789abcdef"[(value >> (4 * index)) as usize & 15]);
    ArrayString::from_byte_string(&digits).expect("hexadecimal digits are UTF-8")
}

pub(crate) fn format_app(app: usize) -> ArrayString<10> {
    format_hexadecimal(app as u64)
}

/// Maps a row's index to its app and owner.
#[derive(Clone, Copy)]
pub(crate) struct Dataset {
    pub(crate) row_count: usize,
    /// The apps besides the large one. They are numbered from 1, and the last has one instance.
    pub(crate) small_app_count: usize,
}

impl Dataset {
    pub(crate) fn new(row_count: usize) -> Self {
        Self { row_count, small_app_count: (row_count / 2).min(1_000_000) }
    }

    pub(crate) fn get_app(self, row: usize) -> usize {
        match row.checked_sub(LARGE_APP_ROWS) {
            None => 0,
            Some(index) if index < self.small_app_count => 1 + index,
            Some(index) => 1 + index % (self.small_app_count - 1),
        }
    }

    /// Returns the app that a looked-up address belongs to.
    pub(crate) fn get_app_of_address(self, address: SocketAddr) -> Option<usize> {
        let SocketAddr::V6(address) = address else { return None };
        Some(self.get_app(address.ip().to_bits() as u32 as usize))
    }
}

/// A row's fields, prepared ahead of a timed write.
#[derive(Clone)]
pub(crate) struct PreparedRow {
    pub(crate) owner: OwnerIndex,
    index: usize,
    id: ArrayString<14>,
    app: ArrayString<10>,
}

pub(crate) struct Table {
    pub(crate) writer: Writer,
    pub(crate) dataset: Dataset,
    version: u64,
}

impl Table {
    pub(crate) fn create(path: &Path, dataset: Dataset) -> Result<Self> {
        let mut writer = Writer::create(path)?;
        for owner in 0..OWNER_COUNT {
            let region = writer.add_region(&format!("r{:02}", hash_index(owner) % REGION_COUNT as u64))?;
            let owner = writer.add_owner(&format!("node-{owner}"), region)?;
            writer.set_owner_visibility(owner, OwnerVisibility::Routable);
        }
        let mut table = Self { writer, dataset, version: 0 };
        for start in (0..dataset.row_count).step_by(BATCH_ROWS) {
            let rows = table.prepare_rows(start..dataset.row_count.min(start + BATCH_ROWS));
            table.write_rows(&rows, State::Running, METADATA_BYTES)?;
        }
        table.writer.renew_freshness();
        table.writer.publish()?;
        Ok(table)
    }

    pub(crate) fn prepare_row(&self, index: usize) -> PreparedRow {
        PreparedRow {
            owner: OwnerIndex((hash_index(!index) % OWNER_COUNT as u64) as u16),
            index,
            id: format_hexadecimal(hash_index(index)),
            app: format_app(self.dataset.get_app(index)),
        }
    }

    pub(crate) fn prepare_rows(&self, indexes: Range<usize>) -> Vec<PreparedRow> {
        indexes.map(|index| self.prepare_row(index)).collect()
    }

    /// Writes `rows` in commits of [`BATCH_ROWS`], with the calls that the agent makes.
    pub(crate) fn write_rows(&mut self, rows: &[PreparedRow], state: State, metadata_length: usize) -> Result<()> {
        for batch in rows.chunks(BATCH_ROWS) {
            self.writer.reserve(batch.len(), batch.len() * (24 + metadata_length))?;
            let metadata = &[b'm'; 64][..metadata_length];
            let changes = batch.iter().map(|row| UpcomingChange {
                owner: row.owner,
                id: &row.id,
                text: Some((&row.app, metadata)),
            });
            self.writer.prefetch_changes(changes);
            for PreparedRow { owner, index, id, app } in batch {
                self.version += 1;
                let address = SocketAddr::new(Ipv6Addr::from_bits(0xfdaa << 112 | *index as u128).into(), 8080);
                let version = self.version;
                self.writer.upsert_row(
                    *owner,
                    &Row {
                        id,
                        app,
                        address,
                        state,
                        weight: 100,
                        metadata,
                        version,
                        writer_id: 0,
                        standing: zroute_table::Standing::Current,
                        checksum: 0,
                        health: &[],
                    },
                );
            }
            self.writer.commit();
            while self.writer.run_maintenance() {}
        }
        Ok(())
    }

    /// Makes `dead_percent` of the owners unroutable, and the rest routable.
    pub(crate) fn set_dead_owners(&mut self, dead_percent: usize) {
        for owner in 0..OWNER_COUNT {
            self.writer.set_owner_visibility(
                OwnerIndex(owner as u16),
                if owner % 100 >= dead_percent { OwnerVisibility::Routable } else { OwnerVisibility::Hidden },
            );
        }
    }
}
