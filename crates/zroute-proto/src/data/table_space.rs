//! The space of changes that are stored one by one, because the table cannot hold them beside the rows that they replace.

use zroute_table::{CapacityError, OwnerIndex, Writer};

use super::change::Change;
use crate::limits::MAX_ATOMIC_CHANGES;

/// What a change does to the table's free space, in the order of application.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpaceEffect {
    /// It frees a row.
    Delete,
    /// It replaces a row of at least its size.
    NoGrowth,
    /// It adds a row, or replaces a smaller one.
    Growth,
}

impl Change<'_> {
    /// Returns what this change of `owner` does to the free space of `table`.
    pub fn get_space_effect(&self, table: &Writer, owner: OwnerIndex) -> SpaceEffect {
        match table.get_row(owner, self.id) {
            _ if self.content.is_none() => SpaceEffect::Delete,
            Some(previous) if Change::from(previous).count_bytes() >= self.count_bytes() => SpaceEffect::NoGrowth,
            _ => SpaceEffect::Growth,
        }
    }

    /// Reserves the space for one of many changes that need not be atomic. It may commit the earlier ones, which frees
    /// the rows that they replace, and compact the table.
    pub fn reserve_space(&self, table: &mut Writer) -> Result<(), CapacityError> {
        if table.count_uncommitted_records() >= 2 * MAX_ATOMIC_CHANGES {
            table.commit();
        }
        let reserve = |table: &mut Writer| match self.content {
            None => Ok(()),
            Some(_) if self.is_indexed() => table.reserve(1, self.count_bytes()),
            Some(_) => table.reserve_unrouted_row(self.count_bytes()),
        };
        reserve(table).or_else(|_| {
            table.commit();
            reserve(table).or_else(|_| {
                while table.reclaim_space() {}
                reserve(table)
            })
        })
    }
}
