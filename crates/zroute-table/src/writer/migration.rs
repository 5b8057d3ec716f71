//! Converting a table of writer format 2 in place. A writer that is killed meanwhile leaves the rest to its successor.
//!
//! That format has its record map in [`header::WRITER_VERSION`], no commit point, and fewer fields for each owner.
//! Its writers accept the table until that word changes, so all space for the conversion is reserved before.

use super::{Writer, heap::Heap, topology::get_owner_table_size};
use crate::{
    CapacityError,
    layout::{Span, header, topology::OwnerField},
    shared_memory::WORD_BYTES,
};

/// The caller converts an owner's saved state to a journal, whose block has up to twice as many words. This is the bound
/// on the rest: the journal's new fields and spare words, and the new state.
const MIGRATED_OWNER_EXTRA_WORDS: usize = 80;
/// The bound on the table's state, which the caller converts too.
const MIGRATED_TABLE_STATE_WORDS: usize = 32;

/// Returns whether the header is of writer format 2.
pub(super) fn has_format_2_header(heap: &Heap) -> bool {
    Span::decode(heap.memory.load(header::WRITER_VERSION)).count > 0
}

/// Fills the header words that writer format 2 does not use.
pub(super) fn initialize_new_header_words(heap: &mut Heap, record_map: Span) {
    heap.memory.publish(header::RECORD_MAP, record_map.encode());
    heap.memory.publish(header::PENDING_WRITES, 0);
    heap.memory.publish(header::IS_COMMITTING, heap.memory.load(header::OWNERS));
}

impl Writer {
    /// Converts a header of writer format 2, after which the writers of that format refuse the table. After an error
    /// they still accept it.
    pub(super) fn migrate_header(&mut self) -> Result<(), CapacityError> {
        if !has_format_2_header(&self.heap) {
            return Ok(());
        }
        let owner_word_counts = self.iter_owners().map(|owner| {
            let fields = self.topology.load_fields(&self.heap, owner.index.0.into());
            let state = Span::decode(fields[OwnerField::SavedState as usize]);
            2 * state.count.div_ceil(WORD_BYTES) + MIGRATED_OWNER_EXTRA_WORDS
        });
        let owner_table_size = get_owner_table_size(Span::decode(self.heap.memory.load(header::OWNERS)).count);
        self.heap.reserve_arrays(owner_table_size + owner_word_counts.sum::<usize>() + MIGRATED_TABLE_STATE_WORDS)?;
        self.heap.memory.publish(header::WRITER_VERSION, header::WRITER_FORMAT_VERSION);
        Ok(())
    }

    /// Replaces an owner table of writer format 2 with a copy that has all fields.
    pub(super) fn migrate_owner_table(&mut self) -> Result<(), CapacityError> {
        if self.topology.has_format_2_owners {
            self.topology.copy_owner_table(&mut self.heap)?;
            self.heap.memory.publish(header::IS_COMMITTING, 0);
        }
        Ok(())
    }
}
