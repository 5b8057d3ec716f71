//! Converting a table of writer format 2 or 3 in place. A writer that is killed meanwhile leaves the rest to its successor.
//!
//! Both formats have a minimum routable version for each owner instead of standings, and write times instead of writer
//! ids. Format 2 also has its record map in [`header::WRITER_VERSION`], no commit point, and fewer fields for each owner.
//! Their writers accept the table until that word changes, so all space for the conversion is reserved before.

use super::{
    Writer,
    commit_point::is_committing,
    heap::Heap,
    rows::{get_record_owner, get_trie_kind},
    topology::get_owner_table_size,
};
use crate::{
    CapacityError, OwnerIndex, Standing,
    layout::{
        Span,
        directory::TrieKind,
        header,
        hosts::HostIndex,
        record::{PORT_WORD, VERSION_WORD, clear_writer_id, replace_standing},
        topology::OwnerField,
    },
    shared_memory::WORD_BYTES,
};

/// The writer format of release 0.3.0.
pub(super) const FORMAT_3: u64 = 3;
/// The caller replaces an owner's saved state or journal by a new journal. This is the bound on the rest:
/// the journal's new fields and spare words, and the new state.
const MIGRATED_OWNER_EXTRA_WORDS: usize = 80;
/// The bound on a journal's block for each word of the saved state that it replaces. The shortest tombstones grow most.
const MAX_STATE_GROWTH_FACTOR: usize = 6;
/// The bound on the table's state, which the caller converts too.
const MIGRATED_TABLE_STATE_WORDS: usize = 32;

/// Returns the writer format version, or the record map of writer format 2.
pub(super) fn load_writer_version(heap: &Heap) -> u64 {
    HostIndex::strip_from(heap.memory.load(header::WRITER_VERSION))
}

/// Returns whether the header is of writer format 2.
pub(super) fn has_format_2_header(heap: &Heap) -> bool {
    Span::decode(load_writer_version(heap)).count > 0
}

/// Fills the header words that writer format 2 does not use.
pub(super) fn initialize_new_header_words(heap: &mut Heap, record_map: Span) {
    heap.memory.publish(header::RECORD_MAP, record_map.encode());
    heap.memory.publish(header::PENDING_WRITES, 0);
    heap.memory.publish(header::IS_COMMITTING, heap.memory.load(header::OWNERS));
}

impl Writer {
    /// Gives both minimum routable versions of each owner the value that belongs to the last commit, which the writers of
    /// format 3 do with the other transactional fields.
    pub(super) fn resolve_min_routable_versions(&mut self) {
        if load_writer_version(&self.heap) != FORMAT_3 {
            return;
        }
        for owner in Vec::from_iter(self.iter_owners().map(|owner| owner.index)) {
            let fields = [OwnerField::LegacyMinRoutableVersion, OwnerField::LegacyCommittedMinRoutableVersion];
            let [current, committed] = fields.map(|field| self.topology.get_field_offset(owner, field));
            let (source, target) = if is_committing(&self.heap) { (current, committed) } else { (committed, current) };
            self.heap.memory.publish(target, self.heap.memory.load(source));
        }
    }

    /// Converts the records at `current_offsets` and the header of an earlier writer format, after which the writers of
    /// that format refuse the table. After an error they still accept it.
    pub(super) fn migrate_header(&mut self, current_offsets: &[u32]) -> Result<(), CapacityError> {
        if load_writer_version(&self.heap) == header::WRITER_FORMAT_VERSION {
            return Ok(());
        }
        // Startable rows are in no trie yet.
        let is_startable = |offset: &&u32| get_trie_kind(&self.heap, **offset as usize) == TrieKind::Startable;
        let row_count = current_offsets.iter().filter(is_startable).count();
        let trie_words =
            self.tries.get_commit_word_count(row_count, 0) + self.directory.get_growth_word_count(row_count);
        self.heap.reserve_arrays(self.count_migration_words() + trie_words)?;
        for offset in current_offsets.iter().map(|&offset| offset as usize) {
            let owner = get_record_owner(&self.heap, offset);
            let fields = self.topology.load_fields(&self.heap, owner.into());
            if self.heap.memory.load(offset + VERSION_WORD) < fields[OwnerField::LegacyMinRoutableVersion as usize] {
                let port_word = replace_standing(self.heap.memory.load(offset + PORT_WORD), Standing::OtherBoot);
                self.heap.memory.publish(offset + PORT_WORD, port_word);
            }
        }
        self.heap.memory.publish(header::WRITER_VERSION, header::WRITER_FORMAT_VERSION);
        Ok(())
    }

    /// Returns the most words that the conversion of the owner table and of the saved states allocates.
    fn count_migration_words(&self) -> usize {
        let owner_word_counts = self.iter_owners().map(|owner| {
            let fields = self.topology.load_fields(&self.heap, owner.index.0.into());
            let state = Span::decode(fields[OwnerField::SavedState as usize]);
            let journal = Span::decode(fields[OwnerField::JournalRange as usize]);
            // The new journal follows the previous one in a block with spare words.
            let journal_words = 2 * (journal.offset + 2 * journal.count);
            let state_words = MAX_STATE_GROWTH_FACTOR * state.count.div_ceil(WORD_BYTES);
            MIGRATED_OWNER_EXTRA_WORDS + if journal.count > 0 { journal_words } else { state_words }
        });
        let owner_capacity = Span::decode(self.heap.memory.load(header::OWNERS)).count;
        let owner_table_size = if self.topology.has_format_2_owners { get_owner_table_size(owner_capacity) } else { 0 };
        owner_table_size + owner_word_counts.sum::<usize>() + MIGRATED_TABLE_STATE_WORDS
    }

    /// Gives a row of an earlier writer format, whose [`Row::writer_id`](crate::Row::writer_id) is its write time, the
    /// writer id 0 and `checksum`. It is one store, which needs no space and no commit.
    pub fn clear_write_time(&mut self, owner: OwnerIndex, id: &str, checksum: u32) {
        if let Some(offset) = self.rows.find_record(&self.heap, owner, id) {
            self.heap
                .memory
                .publish(offset + PORT_WORD, clear_writer_id(self.heap.memory.load(offset + PORT_WORD), checksum));
        }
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
