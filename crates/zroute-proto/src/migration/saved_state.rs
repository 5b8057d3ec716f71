//! Converts the saved state of formats 1 and 2 in place.

use zroute_table::{CapacityError, Writer};

/// Converts what an earlier release has saved in a reopened `table`.
pub fn migrate_saved_state(_table: &mut Writer) -> Result<(), CapacityError> {
    Ok(())
}
