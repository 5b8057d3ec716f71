//! The reusable buffer into which a lookup copies its instances.

use super::{Instance, InstanceRef, Route, lookup::Scratch, snapshot::Snapshot};
use crate::{
    error::ReadResult,
    label::Label,
    layout::{
        record::{Record, RecordHeader, decode_record, prefetch_record},
        trie::Entry,
    },
    shared_memory::WORD_BYTES,
};

/// The records that are requested from memory ahead of the one being copied.
const PREFETCH_DISTANCE: usize = 16;

/// Holds the answer of [`Reader::lookup_into`](crate::Reader::lookup_into). Reusing it avoids allocation.
#[derive(Default)]
pub struct InstanceBuffer {
    pub(super) answer: Answer,
    pub(super) scratch: Scratch,
}

#[derive(Default)]
pub(super) struct Answer {
    /// Copies of the records, each followed by its template. They are decoded only after the read has been validated.
    records: Vec<[u8; WORD_BYTES]>,
    pub(super) owners: Vec<AnswerOwner>,
    pub(super) regions: Vec<(Label, u8)>,
    pub(super) items: Vec<Item>,
    /// The named port that the addresses are to have.
    pub(super) port: Option<Label>,
}

pub(super) struct AnswerOwner {
    pub(super) name: Label,
    pub(super) owner: u16,
    /// An index into [`Answer::regions`].
    pub(super) region: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Item {
    /// An offset into the table, and after [`Answer::copy_records`] an index into [`Answer::records`].
    record: u32,
    /// An index into [`Answer::owners`].
    owner: u32,
}

impl Item {
    pub(super) fn new(entry: Entry, owner: usize) -> Self {
        Self { record: entry.get_offset() as u32, owner: owner as u32 }
    }
}

impl Answer {
    pub(super) fn clear(&mut self) {
        self.records.clear();
        self.owners.clear();
        self.regions.clear();
        self.items.clear();
        self.port = None;
    }

    pub(super) fn copy_records(&mut self, snapshot: &Snapshot<'_>) -> ReadResult<()> {
        for item in self.items.iter().take(PREFETCH_DISTANCE) {
            prefetch_record(snapshot.words, item.record as usize);
        }
        for index in 0..self.items.len() {
            if let Some(item) = self.items.get(index + PREFETCH_DISTANCE) {
                prefetch_record(snapshot.words, item.record as usize);
            }
            let offset = std::mem::replace(&mut self.items[index].record, self.records.len() as u32);
            self.records.extend(Record::load(snapshot.words, offset as usize)?.iter_all_words()?.map(u64::to_le_bytes));
            snapshot.validate()?;
        }
        Ok(())
    }

    fn decode(&self, item: Item) -> InstanceRef<'_> {
        let words = &self.records[item.record as usize..];
        let get_template = |_| words[RecordHeader(u64::from_le_bytes(words[0])).get_word_count()..].as_flattened();
        let row = decode_record(words.as_flattened(), get_template);
        let owner = &self.owners[item.owner as usize];
        let (region, region_rank) = &self.regions[owner.region];
        let instance = InstanceRef {
            id: row.id,
            node: owner.name.as_str(),
            region: region.as_str(),
            region_rank: *region_rank,
            address: row.address,
            weight: row.weight,
            version: row.version,
            state: row.state,
            metadata: row.metadata,
        };
        let address = self.port.as_ref().and_then(|name| instance.find_port_address(name.as_str()));
        InstanceRef { address: address.unwrap_or(instance.address), ..instance }
    }
}

impl InstanceBuffer {
    /// Returns the number of instances.
    pub fn len(&self) -> usize {
        self.answer.items.len()
    }

    /// Returns whether the answer has no instance.
    pub fn is_empty(&self) -> bool {
        self.answer.items.is_empty()
    }

    /// Returns the instances, nearest region first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = InstanceRef<'_>> + Clone {
        self.answer.items.iter().map(|&item| self.answer.decode(item))
    }

    /// Returns owned copies of the instances.
    pub fn to_instances(&self) -> Vec<Instance> {
        let convert = |(instance, item): (InstanceRef<'_>, &Item)| {
            let owner = &self.answer.owners[item.owner as usize];
            let route = Route {
                address: instance.address,
                weight: instance.weight,
                version: instance.version,
                state: instance.state,
                owner: owner.owner,
                id: Label::new(instance.id).unwrap_or(Label::EMPTY),
                node: owner.name,
                region: self.answer.regions[owner.region].0,
            };
            Instance { route, region_rank: instance.region_rank, metadata: instance.metadata.to_vec() }
        };
        self.iter().zip(&self.answer.items).map(convert).collect()
    }
}

impl std::fmt::Debug for InstanceBuffer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}
