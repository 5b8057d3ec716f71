//! Adopting the table of a previous writer in place.
//!
//! The record map says which rows exist, and the tries say what readers see. They differ by the changes that the
//! previous writer had committed but not published, so those are published here. Every word that neither reaches is free.

use std::{io, ops::Range, path::Path};

use zroute_sys::map_ranges;

use super::{
    Writer,
    bit_set::{BitSet, iter_set_bits},
    commit_point::{has_commit_flags, is_record_committed},
    directory::{Directory, DirectoryKind},
    file,
    heap::{Heap, MAX_COUNTER},
    hosts::{Hosts, merge_changes},
    migration::{FORMAT_3, has_format_2_header, initialize_new_header_words, load_writer_version},
    rows::get_record_owner,
    templates::Templates,
    topology::Topology,
    trie::{MAX_PATH_WORDS, normalize_toggles},
    trie_validation::{TrieInventory, check_tries},
    validation::{Blocks, Validation, require},
};
use crate::{
    CapacityError, MAX_ROWS,
    layout::{Span, header, topology::OwnerField},
    shared_memory::MemoryWriter,
};

/// The words that are requested from memory ahead of the record being checked.
const PREFETCH_WORDS: usize = 128;

/// The records of the record map, or of a part of it.
#[derive(Default)]
struct MappedRecords {
    current_offsets: Vec<u32>,
    /// The owner of each of those.
    owners: Vec<u16>,
    /// Those of them that have a flag of the interrupted commit.
    flagged_offsets: Vec<u32>,
    /// The records that are not current.
    obsolete_offsets: Vec<u32>,
}

/// What the validation of a table found.
struct Inventory {
    blocks: Blocks,
    records: MappedRecords,
    /// The current records that are in no trie.
    unlisted_records: BitSet,
    tries: TrieInventory,
}

/// Returns the record map.
fn check_header(heap: &Heap) -> Validation<Span> {
    let words = heap.memory.get_words();
    let header = words.slice(0, header::WORD_COUNT)?;
    require(header.load(header::MAGIC)?.to_le_bytes() == header::MAGIC_BYTES, "it is not a route table")?;
    require(header.load(header::VERSION)? == header::FORMAT_VERSION, "it has another format version")?;
    require(
        matches!(load_writer_version(heap), FORMAT_3 | header::WRITER_FORMAT_VERSION) || has_format_2_header(heap),
        "it has another writer format version",
    )?;
    require(header.load(header::SUPERSEDED)? == 0, "a newer table was about to replace it")?;
    require(header.load(header::FILE_WORD_COUNT)? <= words.len() as u64, "it is truncated")?;
    let (unlinked_count, reclaimed_count) =
        (header.load(header::UNLINKED_COUNT)?, header.load(header::RECLAIMED_COUNT)?);
    let largest_counter = unlinked_count.max(header.load(header::COMMIT_SEQUENCE)?);
    require(reclaimed_count <= unlinked_count && largest_counter < MAX_COUNTER, "a counter is out of range")?;
    let has_hosts = load_writer_version(heap) != header.load(header::WRITER_VERSION)?;
    require(!has_hosts || load_writer_version(heap) == header::WRITER_FORMAT_VERSION, "its format has no host index")?;
    let map_word = if has_format_2_header(heap) { header::WRITER_VERSION } else { header::RECORD_MAP };
    let map = Span::decode(header.load(map_word)?);
    let is_map_valid = map.offset >= header::WORD_COUNT && map.count == (map.offset + map.count).div_ceil(65);
    require(is_map_valid && map.offset + map.count <= words.len(), "the record map is out of bounds")?;
    Ok(map)
}

impl Writer {
    /// Continues the table that a previous writer published at `path`, in the same file. That writer must have ended,
    /// at any instruction. Open readers are not disturbed, and the time of the last renewal stays.
    ///
    /// Everything stays as that writer left it, but its uncommitted changes other than withdrawals are rolled back. The
    /// file's structure is validated, but not the values in rows or saved states. Only an error of the kind
    /// [`InvalidData`](io::ErrorKind::InvalidData) means that the table is invalid, and calls for [`Self::create`].
    ///
    /// A table of writer format 2 or 3 is converted, and keeps space for the conversion of its saved states. Without space for
    /// both, the error has the kind [`StorageFull`](io::ErrorKind::StorageFull), and the table stays in its format.
    pub fn reopen(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let memory = MemoryWriter::map_file(file::open_own_table(&path)?)?;
        memory.get_memory().populate_from(0);
        Ok(Self { path: Some(path), is_published: true, ..Self::adopt(Heap::new(memory))? })
    }

    /// Does to the table of `previous` what a kill and [`Self::reopen`] do to a file. Its readers and limit stay.
    pub fn reopen_anonymous(previous: Self) -> io::Result<Self> {
        Self::adopt(previous.heap.restart())
    }

    /// Like [`Self::reopen`], for a copy of a table file's content in private memory.
    #[doc(hidden)]
    pub fn reopen_anonymous_copy(content: &[u8]) -> io::Result<Self> {
        let (words, mut memory) = (content.as_chunks().0, MemoryWriter::create_private());
        memory.grow(words.len())?;
        memory.store_all(0, words.iter().copied().map(u64::from_le_bytes));
        Self::adopt(Heap::new(memory))
    }

    pub(super) fn adopt(mut heap: Heap) -> io::Result<Self> {
        let record_map = check_header(&heap)?;
        if has_format_2_header(&heap) {
            initialize_new_header_words(&mut heap, record_map);
        }
        let mut writer = Self::from_heap(heap);
        let inventory = writer.load_structures(record_map)?;
        writer.heap.record_map = record_map;
        if !writer.topology.has_format_2_owners {
            writer.resolve_min_routable_versions();
            writer.resolve_interrupted_changes(&inventory.records.flagged_offsets, &inventory.records.obsolete_offsets);
        }
        writer.heap.adopt(&inventory.blocks.used);
        writer.migrate_header(&inventory.records.current_offsets)?;
        writer.migrate_owner_table()?;
        for owner in Vec::from_iter(writer.iter_owners().map(|owner| owner.index)) {
            // No record is adopted yet, so the host index does not change.
            writer.rows.set_claim_kind(&writer.heap, owner, writer.load_claim_kind(owner));
        }
        let Self { heap, rows, tries, directory, topology, .. } = &mut writer;
        topology.resume(heap);
        directory.resume(heap);
        // An interrupted commit has published some apps under the next sequence.
        tries.commit_sequence = heap.memory.load(header::COMMIT_SEQUENCE) + 1;
        heap.memory.publish(header::COMMIT_SEQUENCE, tries.commit_sequence);
        heap.memory.publish(header::IS_CHANGING_ROUTES, 0);
        let MappedRecords { current_offsets, owners, .. } = inventory.records;
        rows.adopt_records(heap, &current_offsets, &owners, &inventory.unlisted_records);
        inventory.tries.replaced_records.into_iter().for_each(|offset| rows.adopt_replaced_record(heap, offset));
        let mut host_records = std::mem::take(&mut rows.host_changes);
        merge_changes(&mut host_records, |offset| offset);
        if writer.topology.gap_list.get_set_offset().is_some() {
            writer.publish_gap_list();
        }
        writer.commit_interrupted_changes()?;
        writer.change_answers(|writer| writer.hosts.resume(&mut writer.heap, host_records, &writer.gaps.owners));

        let owners = writer.iter_owners().map(|owner| owner.index);
        let is_removed =
            |&owner: &_| writer.heap.memory.load(writer.get_field_offset(owner, OwnerField::IsRemoved)) != 0;
        Vec::from_iter(owners.filter(is_removed)).into_iter().for_each(|owner| writer.remove_owner(owner));
        Ok(writer)
    }

    /// Validates all structures and fills the private state of all but the heap and the rows. It stores nothing.
    fn load_structures(&mut self, record_map: Span) -> Validation<Inventory> {
        let (heap, words, end) = (&self.heap, self.heap.memory.get_words(), record_map.offset);
        let mut blocks = Blocks::new(end);
        blocks.claim_bytes(heap.memory.load(header::TABLE_STATE))?;
        blocks.claim_bytes(heap.memory.load(header::PENDING_WRITES))?;
        blocks.claim_template_table(heap.memory.load(header::TEMPLATES))?;
        self.topology = Topology::load(heap, &blocks)?;
        self.directory = Directory::load(DirectoryKind::Apps, heap, &blocks)?;
        self.hosts = Hosts::load(heap, &blocks)?;
        self.topology.iter_owners(heap).for_each(|owner| self.rows.add_owner(owner.index, owner.region));
        self.gaps = self.load_gaps(&blocks)?;

        let map_words = words.slice(record_map.offset, record_map.count)?;
        let record_count = map_words.iter().map(|word| word.count_ones() as usize).sum();
        let mut records = MappedRecords::default();
        for part in map_ranges(record_map.count, record_count, |range| self.claim_records(&blocks, record_map, range)) {
            let MappedRecords { current_offsets, owners, flagged_offsets, obsolete_offsets } = part?;
            records.current_offsets.extend(current_offsets);
            records.owners.extend(owners);
            records.flagged_offsets.extend(flagged_offsets);
            records.obsolete_offsets.extend(obsolete_offsets);
        }
        let row_count = records.current_offsets.len();
        require(row_count == record_count || !self.topology.has_format_2_owners, "a record has an unknown flag")?;
        require(row_count <= MAX_ROWS, "there are too many rows")?;
        blocks.check_templates(heap)?;

        let unlisted_records = BitSet::from_words(map_words.iter());
        records.obsolete_offsets.iter().for_each(|&offset| _ = unlisted_records.remove(offset as usize));
        let slots = self.directory.iter_used_slots(heap).map(|(_, slot)| slot).collect();
        let tries = check_tries(heap, &self.rows, &blocks, slots, (&unlisted_records, row_count))?;
        self.tries.word_count = tries.node_word_count;
        self.rows.templates = Templates::adopt(heap, &blocks.claim_templates(heap)?, row_count);
        self.heap.record_app_size(tries.largest_trie.1, tries.largest_trie.0);
        Ok(Inventory { blocks, records, unlisted_records, tries })
    }

    /// Checks and claims the current records in the words `range` of `record_map`.
    fn claim_records(&self, blocks: &Blocks, record_map: Span, range: Range<usize>) -> Validation<MappedRecords> {
        let (heap, words, mut records) = (&self.heap, self.heap.memory.get_words(), MappedRecords::default());
        let bits = iter_set_bits(words.slice(record_map.offset + range.start, range.len())?.iter());
        for offset in bits.map(|bit| 64 * range.start + bit) {
            words.prefetch_range(offset + PREFETCH_WORDS, 9);
            if !is_record_committed(heap, offset)? {
                records.obsolete_offsets.push(offset as u32);
                continue;
            }
            blocks.claim_record(heap, &self.rows, offset)?;
            records.current_offsets.push(offset as u32);
            records.owners.push(get_record_owner(heap, offset));
            records.flagged_offsets.extend(has_commit_flags(heap, offset).then_some(offset as u32));
        }
        Ok(records)
    }

    /// The interrupted commit may have used so much of its reservation that the rest cannot be reserved again as a
    /// whole. It still fits, so it is then checked and applied row by row.
    fn commit_interrupted_changes(&mut self) -> Result<(), CapacityError> {
        if self.reserve(0, 0).is_err() {
            let mut toggles = std::mem::take(&mut self.rows.toggles);
            let replaced_records = std::mem::take(&mut self.rows.replaced_records);
            normalize_toggles(&mut toggles);
            self.heap.reserve_from_slack(MAX_PATH_WORDS, 0)?;
            for row in toggles.chunk_by(|left, right| (left.app_hash, left.key) == (right.app_hash, right.key)) {
                let insertion_count = row.iter().filter(|toggle| !toggle.is_removal).count();
                let word_count = self.tries.get_commit_word_count(insertion_count, 0) + MAX_PATH_WORDS;
                self.heap.reserve_from_slack(word_count, self.directory.get_growth_word_count(insertion_count))?;
                self.rows.toggles.extend(row);
                self.commit();
            }
            self.rows.replaced_records = replaced_records;
        }
        self.commit();
        Ok(())
    }
}
