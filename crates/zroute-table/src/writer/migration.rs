//! Converting a table of writer format 2 in place. A writer that is killed meanwhile leaves the rest to its successor.
//!
//! That format has its record map in [`header::WRITER_VERSION`], no commit point, and fewer fields for each owner.

use super::{Writer, heap::Heap};
use crate::{
    CapacityError,
    layout::{Span, header},
};

/// Returns whether the header is of writer format 2.
pub(super) fn has_format_2_header(heap: &Heap) -> bool {
    Span::decode(heap.memory.load(header::WRITER_VERSION)).count > 0
}

/// Converts a header of writer format 2, after which the writers of that format refuse the table.
pub(super) fn migrate_header(heap: &mut Heap, record_map: Span) {
    heap.memory.publish(header::RECORD_MAP, record_map.encode());
    heap.memory.publish(header::PENDING_WRITES, 0);
    heap.memory.publish(header::IS_COMMITTING, heap.memory.load(header::OWNERS));
    heap.memory.publish(header::WRITER_VERSION, header::WRITER_FORMAT_VERSION);
}

impl Writer {
    /// Replaces an owner table of writer format 2 with a copy that has all fields.
    pub(super) fn migrate_owner_table(&mut self) -> Result<(), CapacityError> {
        if self.topology.has_format_2_owners {
            self.topology.copy_owner_table(&mut self.heap)?;
            self.heap.memory.publish(header::IS_COMMITTING, 0);
        }
        Ok(())
    }
}
