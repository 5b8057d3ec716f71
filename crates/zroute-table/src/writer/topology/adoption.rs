//! Validating the owner table and the region table of a previous writer.

use super::{Region, SEQUENCE_STEP, Topology, fits_name_slot, get_name_size};
use crate::{
    MAX_OWNERS, MAX_REGIONS, OwnerIndex, OwnerVisibility,
    label::MAX_LABEL_BYTES,
    layout::{
        Span,
        gaps::GapList,
        header,
        topology::{
            NAME_SLOT_WORDS, OWNER_BYTE_FIELDS, OwnerField, OwnerFilter, OwnerState, RegionEntry, decode_owner_table,
            get_name_slot,
        },
    },
    shared_memory::WORD_BYTES,
    writer::{
        heap::{Heap, MAX_COUNTER},
        validation::{Blocks, Validation, require},
    },
};

/// Returns a name whose words are known to be in bounds.
fn load_name(heap: &Heap, name: Span) -> Validation<&str> {
    require(name.count <= MAX_LABEL_BYTES, "a name is too long")?;
    let bytes = &heap.memory.get_bytes(name.offset, get_name_size(name.count))[..name.count];
    str::from_utf8(bytes).map_err(|_| "a name is not UTF-8".into())
}

impl Topology {
    /// Reads both tables and claims their blocks. It stores nothing.
    pub(in crate::writer) fn load(heap: &Heap, blocks: &Blocks) -> Validation<Self> {
        let gap_list = GapList::load(heap.memory.get_words())?;
        let sequence = gap_list.load_topology_sequence(heap.memory.get_words())?;
        let mut topology = Self { sequence, gap_list, ..Self::default() };
        require(topology.sequence < MAX_COUNTER, "the topology sequence is out of range")?;
        topology.load_regions(heap, blocks)?;
        topology.load_owners(heap, blocks)?;
        Ok(topology)
    }

    /// Completes a change of visibility that the previous writer had begun.
    pub(in crate::writer) fn resume(&mut self, heap: &mut Heap) {
        self.finish_change(heap);
        (0..self.regions.len()).for_each(|region| self.publish_region_flags(heap, region));
    }

    fn load_regions(&mut self, heap: &Heap, blocks: &Blocks) -> Validation<()> {
        let table = Span::decode(heap.memory.load(header::REGIONS));
        require(table.count <= MAX_REGIONS, "there are too many regions")?;
        blocks.claim(table.offset, table.count)?;
        let entries =
            Vec::from_iter(heap.memory.get_words().slice(table.offset, table.count)?.iter().map(RegionEntry::decode));
        (self.region_table, self.region_table_size) = (table, table.count);
        for (index, entry) in entries.iter().enumerate() {
            let ranked = entries.get(usize::from(entry.rank)).map(|ranked| usize::from(ranked.region_at_rank));
            require(ranked == Some(index), "the ranks of the regions are not a permutation")?;
            require(entry.name.offset == table.offset + self.region_table_size, "a region's name is misplaced")?;
            blocks.claim(entry.name.offset, get_name_size(entry.name.count))?;
            self.region_table_size += get_name_size(entry.name.count);
            let name = if entry.is_unused { "" } else { load_name(heap, entry.name)? };
            let is_duplicate = self.regions.iter().any(|region| !region.is_unused && region.name == name);
            require(entry.is_unused || !is_duplicate, "two regions have one name")?;
            self.regions.push(Region { name: name.to_owned(), is_unused: entry.is_unused, owner_counts: [0; 3] });
            self.region_order.push(entry.region_at_rank);
        }
        Ok(())
    }

    fn load_owners(&mut self, heap: &Heap, blocks: &Blocks) -> Validation<()> {
        let table = decode_owner_table(heap.memory.load(header::OWNERS));
        require(
            table.count <= MAX_OWNERS.next_multiple_of(NAME_SLOT_WORDS) && table.count.is_multiple_of(NAME_SLOT_WORDS),
            "the owner capacity is invalid",
        )?;
        self.owner_table = table;
        self.has_format_2_owners = table.count > 0 && heap.memory.load(header::IS_COMMITTING) == table.encode();
        blocks.claim(table.offset, self.get_owner_block_size())?;
        require(table.count > 0 || table.offset == 0, "an empty owner table has an offset")?;
        let routable_owners = OwnerFilter::new_routable(self.sequence + SEQUENCE_STEP);
        for owner in 0..table.count {
            let state = self.load_state(heap, OwnerIndex(owner as u16));
            if state.0 == OwnerState::UNUSED.0 {
                continue;
            }
            let visibility = state.get_visibility();
            require(self.has_region(state.get_region()), "an owner has no region")?;
            let is_routable = visibility == OwnerVisibility::Routable;
            require(
                is_routable == routable_owners.accepts_owner(state),
                "an owner is routable from a future sequence",
            )?;
            self.regions[usize::from(state.get_region())].owner_counts[visibility as usize] += 1;
            let slot = get_name_slot(table, owner);
            let name = Span::decode(heap.memory.load(slot));
            if fits_name_slot(name.count) {
                require(name.offset == slot + 1, "an owner's name is misplaced")?;
            } else {
                blocks.claim_bytes(heap.memory.load(slot))?;
            }
            load_name(heap, name)?;
            let values = self.load_fields(heap, owner);
            for field in OWNER_BYTE_FIELDS {
                blocks.claim_bytes(values[field as usize])?;
            }
            let fields = [OwnerField::Journal, OwnerField::JournalRange, OwnerField::CommittedJournalRange];
            let [journal, ranges @ ..] = fields.map(|field| Span::decode(values[field as usize]));
            let is_in_block = |range: &Span| range.offset + range.count <= journal.count.div_ceil(WORD_BYTES);
            require(ranges.iter().all(is_in_block), "a journal exceeds its block")?;
            self.released_owners.extend((self.assigned_owner_count..owner).map(|index| OwnerIndex(index as u16)));
            self.assigned_owner_count = owner + 1;
        }
        Ok(())
    }
}
