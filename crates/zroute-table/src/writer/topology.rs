//! Writing the owner table and the region table.

use super::heap::Heap;
use crate::{
    CapacityError, MAX_OWNERS, MAX_REGIONS, OwnerIndex, OwnerVisibility, RegionIndex,
    label::{MAX_LABEL_BYTES, pack_words},
    layout::{
        Span, header,
        topology::{NAME_SLOT_WORDS, OwnerState, RegionEntry, get_name_slot},
    },
    shared_memory::WORD_BYTES,
};

/// The most words of one name.
const MAX_NAME_WORDS: usize = MAX_LABEL_BYTES.div_ceil(WORD_BYTES);
const MIN_OWNER_CAPACITY: usize = 8;
/// Keeps the low bit of the topology sequence, which tells whether rows are missing.
const SEQUENCE_STEP: u64 = 2;

struct Region {
    name: String,
    /// The number of owners of each [`OwnerVisibility`].
    owner_counts: [usize; 3],
}

impl Region {
    fn set_flags(&self, entry: RegionEntry) -> RegionEntry {
        RegionEntry {
            has_routable_owner: self.owner_counts[OwnerVisibility::Routable as usize] > 0,
            has_last_known_owner: self.owner_counts[OwnerVisibility::LastKnown as usize] > 0,
            ..entry
        }
    }
}

#[derive(Default)]
pub(super) struct Topology {
    regions: Vec<Region>,
    /// Every region, nearest first.
    region_order: Vec<u8>,
    region_table: Span,
    region_table_size: usize,
    owner_table: Span,
    /// The number of owner indexes that were ever assigned.
    assigned_owner_count: usize,
    released_owners: Vec<OwnerIndex>,
    sequence: u64,
}

fn check_name(name: &str) {
    assert!(name.len() <= MAX_LABEL_BYTES, "name was not validated: it has {} bytes", name.len());
}

fn get_name_size(byte_count: usize) -> usize {
    byte_count.div_ceil(WORD_BYTES)
}

fn fits_name_slot(byte_count: usize) -> bool {
    get_name_size(byte_count) < NAME_SLOT_WORDS
}

fn get_owner_table_size(capacity: usize) -> usize {
    get_name_slot(Span { offset: 1, count: capacity }, capacity)
}

impl Topology {
    pub(super) fn add_region(&mut self, heap: &mut Heap, name: &str) -> Result<RegionIndex, CapacityError> {
        check_name(name);
        if let Some(index) = self.regions.iter().position(|region| region.name == name) {
            return Ok(RegionIndex(index as u8));
        }
        if self.regions.len() == MAX_REGIONS {
            return Err(CapacityError::Regions);
        }
        heap.reserve(0, self.region_table_size + 1 + MAX_NAME_WORDS)?;
        let index = self.regions.len() as u8;
        self.regions.push(Region { name: name.to_owned(), owner_counts: [0; 3] });
        self.region_order.push(index);
        self.write_region_table(heap);
        Ok(RegionIndex(index))
    }

    pub(super) fn set_region_order(&mut self, heap: &mut Heap, order: &[RegionIndex]) {
        let mut region_order = self.region_order.clone();
        region_order
            .sort_by_cached_key(|&region| order.iter().position(|index| index.0 == region).unwrap_or(usize::MAX));
        if region_order != self.region_order {
            self.region_order = region_order;
            self.write_region_table(heap);
            self.advance_sequence(heap, SEQUENCE_STEP);
        }
    }

    pub(super) fn add_owner(
        &mut self,
        heap: &mut Heap,
        node: &str,
        region: RegionIndex,
    ) -> Result<OwnerIndex, CapacityError> {
        assert!(usize::from(region.0) < self.regions.len(), "{region:?} was not returned by add_region");
        check_name(node);
        let is_full = self.released_owners.is_empty() && self.assigned_owner_count == self.owner_table.count;
        if is_full && self.assigned_owner_count == MAX_OWNERS {
            return Err(CapacityError::Owners);
        }
        if is_full {
            self.reserve_owners(heap, (self.owner_table.count * 2).max(MIN_OWNER_CAPACITY))?;
        }
        heap.reserve(MAX_NAME_WORDS, 0)?;
        let owner = self.released_owners.pop().map(|owner| self.clear_name(heap, owner)).unwrap_or_else(|| {
            self.assigned_owner_count += 1;
            OwnerIndex(self.assigned_owner_count as u16 - 1)
        });
        let slot = get_name_slot(self.owner_table, usize::from(owner.0));
        let offset = if fits_name_slot(node.len()) { slot + 1 } else { heap.allocate(get_name_size(node.len())) };
        heap.memory.store_all(offset, pack_words(node.as_bytes()));
        heap.memory.publish(slot, Span { offset, count: node.len() }.encode());
        heap.memory.publish(self.owner_table.offset + usize::from(owner.0), OwnerState::new_hidden(region.0).0);
        self.regions[usize::from(region.0)].owner_counts[OwnerVisibility::Hidden as usize] += 1;
        Ok(owner)
    }

    pub(super) fn reserve_owners(&mut self, heap: &mut Heap, owner_count: usize) -> Result<(), CapacityError> {
        let capacity = owner_count.min(MAX_OWNERS).next_multiple_of(NAME_SLOT_WORDS);
        if capacity > self.owner_table.count {
            heap.reserve(0, get_owner_table_size(capacity))?;
            self.grow_owner_table(heap, capacity);
        }
        Ok(())
    }

    /// Makes the index of a hidden owner without rows available for reuse.
    pub(super) fn release_owner(&mut self, heap: &Heap, owner: OwnerIndex) {
        let region = self.load_state(heap, owner).get_region();
        self.regions[usize::from(region)].owner_counts[OwnerVisibility::Hidden as usize] -= 1;
        self.released_owners.push(owner);
    }

    pub(super) fn load_state(&self, heap: &Heap, owner: OwnerIndex) -> OwnerState {
        OwnerState(heap.memory.load(self.owner_table.offset + usize::from(owner.0)))
    }

    /// The sequence rises before and after the change. A read that sees one sequence throughout therefore overlaps
    /// either commits or one change of visibility, and never both.
    pub(super) fn set_owner_visibility(&mut self, heap: &mut Heap, owner: OwnerIndex, visibility: OwnerVisibility) {
        let state = self.load_state(heap, owner);
        if state.get_visibility() == visibility {
            return;
        }
        let region = usize::from(state.get_region());
        self.advance_sequence(heap, SEQUENCE_STEP);
        // The region's flags cover both the previous and the new visibility until the change is complete.
        self.regions[region].owner_counts[visibility as usize] += 1;
        self.publish_region_flags(heap, region);
        let changed = state.change_visibility(visibility, self.sequence + SEQUENCE_STEP);
        heap.memory.publish(self.owner_table.offset + usize::from(owner.0), changed.0);
        self.advance_sequence(heap, SEQUENCE_STEP);
        self.regions[region].owner_counts[state.get_visibility() as usize] -= 1;
        self.publish_region_flags(heap, region);
    }

    pub(super) fn set_rows_missing(&mut self, heap: &mut Heap, are_missing: bool) {
        if self.sequence % SEQUENCE_STEP != u64::from(are_missing) {
            self.advance_sequence(heap, 1);
        }
    }

    fn publish_region_flags(&self, heap: &mut Heap, region: usize) {
        let offset = self.region_table.offset + region;
        let entry = self.regions[region].set_flags(RegionEntry::decode(heap.memory.load(offset)));
        heap.memory.publish(offset, entry.encode());
    }

    fn advance_sequence(&mut self, heap: &mut Heap, step: u64) {
        self.sequence += step;
        heap.memory.publish(header::TOPOLOGY_SEQUENCE, self.sequence);
    }

    /// Prepares a released index for another owner. A read in progress could pair old rows with the new name.
    fn clear_name(&self, heap: &mut Heap, owner: OwnerIndex) -> OwnerIndex {
        heap.invalidate_reads();
        let name = Span::decode(heap.memory.load(get_name_slot(self.owner_table, usize::from(owner.0))));
        if !fits_name_slot(name.count) {
            heap.retire(name.offset, get_name_size(name.count));
        }
        owner
    }

    fn grow_owner_table(&mut self, heap: &mut Heap, capacity: usize) {
        let (old, new) =
            (self.owner_table, Span { offset: heap.allocate(get_owner_table_size(capacity)), count: capacity });
        let memory = &mut heap.memory;
        memory.store_all(new.offset, std::iter::repeat_n(OwnerState::UNUSED.0, capacity));
        for owner in 0..old.count {
            memory.store(new.offset + owner, memory.load(old.offset + owner));
            let (old_slot, new_slot) = (get_name_slot(old, owner), get_name_slot(new, owner));
            (0..NAME_SLOT_WORDS).for_each(|index| memory.store(new_slot + index, memory.load(old_slot + index)));
            let name = Span::decode(memory.load(old_slot));
            if fits_name_slot(name.count) {
                memory.store(new_slot, Span { offset: new_slot + 1, ..name }.encode());
            }
        }
        memory.publish(header::OWNERS, new.encode());
        if old.count > 0 {
            // The old table misses later changes, so a read could pair its routable owner with rows that never were routable.
            heap.invalidate_reads();
            heap.retire(old.offset, get_owner_table_size(old.count));
        }
        self.owner_table = new;
    }

    fn write_region_table(&mut self, heap: &mut Heap) {
        let size = self.regions.iter().map(|region| 1 + get_name_size(region.name.len())).sum();
        let table = Span { offset: heap.allocate(size), count: self.regions.len() };
        let mut name_offset = table.offset + table.count;
        for (rank, index) in self.region_order.iter().map(|&region| usize::from(region)).enumerate() {
            let region @ Region { name, .. } = &self.regions[index];
            let entry = RegionEntry {
                name: Span { offset: name_offset, count: name.len() },
                rank: rank as u8,
                region_at_rank: self.region_order[index],
                ..RegionEntry::decode(0)
            };
            heap.memory.store(table.offset + index, region.set_flags(entry).encode());
            heap.memory.store_all(name_offset, pack_words(name.as_bytes()));
            name_offset += get_name_size(name.len());
        }
        heap.memory.publish(header::REGIONS, table.encode());
        if self.region_table_size > 0 {
            heap.retire(self.region_table.offset, self.region_table_size);
        }
        (self.region_table, self.region_table_size) = (table, size);
    }
}
