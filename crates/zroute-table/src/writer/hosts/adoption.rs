//! Continuing the host index of a previous writer, whose claims were in its private memory.

use std::collections::BTreeSet;

use super::{
    Allowance, Hosts, MAX_COMMIT_HOSTS, RecordChange,
    backlog::{AppHosts, list_first_changes},
    claims::{Answer, ClaimKind, StoredClaims},
    entries::{Entries, hash_key, load_answer, load_key, publish_incompleteness},
};
use crate::{
    layout::{
        directory::{EMPTY_SLOT, decode_slot, iter_slots},
        hosts::{HostHeader, HostIndex},
        record::RecordHeader,
    },
    writer::{
        directory::{Directory, DirectoryKind},
        heap::Heap,
        trie::VALID_TABLE,
        validation::{Blocks, Validation, require},
    },
};

/// Sums the changes with equal values of `get_identity`, and removes those that cancel out.
pub(in crate::writer) fn merge_changes<K: Ord>(changes: &mut Vec<RecordChange>, get_identity: impl Fn(usize) -> K) {
    let get_key = |change: &RecordChange| (get_identity(change.offset as usize), change.kind);
    changes.sort_by_cached_key(get_key);
    changes.dedup_by(|change, previous| {
        let is_same = get_key(change) == get_key(previous);
        previous.delta += if is_same { change.delta } else { 0 };
        is_same
    });
    changes.retain(|change| change.delta != 0);
}

impl Hosts {
    /// Checks and claims the index of a previous writer. It stores nothing.
    pub(in crate::writer) fn load(heap: &Heap, blocks: &Blocks) -> Validation<Self> {
        let (directory, mut word_count) = (Directory::load(DirectoryKind::Hosts, heap, blocks)?, 0);
        for (hash, link) in directory.iter_used_slots(heap).map(|(_, slot)| decode_slot(slot)) {
            let header = HostHeader::decode(heap.memory.get_words().load(link.get_offset())?);
            let entry_word_count = header.ok_or("a host has the wrong header")?.get_word_count();
            blocks.claim(link.get_offset(), entry_word_count)?;
            require(hash_key(heap, load_key(heap, link.get_offset())) == hash, "a host has the wrong hash")?;
            word_count += entry_word_count;
        }
        let entries = Entries::new(directory, word_count);
        for (slot_offset, slot) in entries.directory.iter_used_slots(heap) {
            let entry = entries.find_entry(heap, load_key(heap, decode_slot(slot).1.get_offset()));
            require(entry.is_some_and(|entry| entry.slot_offset == slot_offset), "a host has two entries")?;
        }
        Ok(Self { entries, ..Self::default() })
    }

    /// Makes the index follow `records`, which are all that claim hosts. It lacks the retained claims of `gap_owners`.
    pub(in crate::writer) fn resume(
        &mut self,
        heap: &mut Heap,
        mut records: Vec<RecordChange>,
        gap_owners: &BTreeSet<u16>,
    ) {
        self.entries.directory.resume(heap);
        let was_incomplete = HostIndex::load(heap.memory.get_words()).expect(VALID_TABLE).is_incomplete;
        if was_incomplete || self.entries.word_count > 0 {
            self.unretained_owners.clone_from(gap_owners);
        }
        self.visit_entries(heap, |_, heap, offset| {
            let header = HostHeader(heap.memory.load(offset));
            heap.memory.store(offset, header.with_claim_bits(StoredClaims::NONE.encode()).0);
        });
        records.retain(|record| record.kind.is_some());
        merge_changes(&mut records, |offset| RecordHeader(heap.memory.load(offset)).get_template().ok_or(offset));
        records.into_iter().for_each(|record| self.recount_record(heap, record));
        // The additions of an interrupted commit precede its removals, so that no host that has moved is unknown.
        publish_incompleteness(heap, was_incomplete || !self.unretained_owners.is_empty());
        let batch =
            self.backlog.take_selected(list_first_changes(&self.backlog.additions, MAX_COMMIT_HOSTS), usize::MAX);
        self.apply_batch(heap, batch, Allowance::UNRESERVED);
        self.visit_entries(heap, |hosts, heap, offset| {
            let header = HostHeader(heap.memory.load(offset));
            let is_current = matches!(
                StoredClaims::decode(header.get_claim_bits()),
                StoredClaims::Single(kind, 1..) if header.is_confirmed() == (kind == ClaimKind::Confirmed)
            );
            if !is_current {
                let key = load_key(heap, offset).to_vec();
                hosts.entries.update_host(heap, &key, &[], |_| {});
            }
        });
    }

    /// Calls `visit` with the offset of each entry. It may remove that entry, and add none.
    fn visit_entries(&mut self, heap: &mut Heap, mut visit: impl FnMut(&mut Self, &mut Heap, usize)) {
        for slot_offset in iter_slots(self.entries.directory.buckets, 0) {
            let slot = heap.memory.load(slot_offset);
            if slot != EMPTY_SLOT {
                visit(self, heap, decode_slot(slot).1.get_offset());
            }
        }
    }

    /// Counts the claims of `record` without changing an answer, or queues them if some entry does not admit them.
    fn recount_record(&mut self, heap: &mut Heap, record: RecordChange) {
        let hosts = AppHosts::load(heap, record.offset);
        hosts.iter_keys().for_each(|key| self.entries.prefetch_bucket(heap, hash_key(heap, key)));
        hosts.iter_keys().for_each(|key| self.entries.prefetch_entry(heap, hash_key(heap, key)));
        let has_entry = |key| {
            self.entries.find_entry(heap, key).is_some_and(|entry| match load_answer(heap, entry) {
                Answer::App(app) => app.as_str() == hosts.get_app(),
                Answer::Conflict => true,
            })
        };
        if !hosts.iter_keys().all(has_entry) {
            return self.backlog.add_change(hosts, record.to_deltas());
        }
        for key in hosts.iter_keys() {
            let entry = self.entries.find_entry(heap, key).expect(VALID_TABLE);
            let claims = self.entries.count_claims(heap, Some(entry), &[(hosts.get_app(), record.to_deltas())]);
            let claim_bits = self.entries.store_claims(&claims, load_answer(heap, entry));
            heap.memory.store(entry.offset, entry.header.with_claim_bits(claim_bits).0);
        }
    }
}
