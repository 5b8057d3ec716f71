//! The entries of the host index, and the change of one.

use super::claims::{Answer, Claim, ClaimKind, ClaimLists, ClaimSample, Deltas, StoredClaims, resolve_claims};
use crate::{
    label::{Label, pack_words},
    layout::{
        directory::{encode_slot, find_slot, get_home_bucket},
        hash_label, header,
        hosts::{HostEntry, HostHeader, HostIndex},
        trie::{Kind, Link},
    },
    writer::{
        directory::{Directory, DirectoryKind},
        heap::Heap,
        trie::VALID_TABLE,
    },
};

/// The changes of more apps than this might not fit in a [`ClaimSample`].
const MAX_UNLISTED_APPS: usize = 2;

pub(super) fn load_key(heap: &Heap, offset: usize) -> &[u8] {
    let header = HostHeader(heap.memory.load(offset));
    &heap.memory.get_bytes(offset + 1, header.get_app_offset() - 1)[..header.get_key_length()]
}

pub(super) fn hash_key(heap: &Heap, key: &[u8]) -> u32 {
    hash_label(key, heap.memory.load(header::SEED))
}

pub(super) fn load_answer(heap: &Heap, entry: HostEntry) -> Answer {
    if entry.header.is_conflict() {
        return Answer::Conflict;
    }
    let mut app = Label::EMPTY;
    entry.load_app(heap.memory.get_words(), &mut app).expect(VALID_TABLE);
    Answer::App(app)
}

pub(super) fn publish_incompleteness(heap: &mut Heap, is_incomplete: bool) {
    let index = HostIndex::load(heap.memory.get_words()).expect(VALID_TABLE);
    if index.is_incomplete != is_incomplete {
        heap.memory.publish(header::WRITER_VERSION, HostIndex { is_incomplete, ..index }.encode());
    }
}

/// The claims on a host after a change, and the list that holds them, if any.
pub(super) struct CountedClaims {
    pub(super) sample: ClaimSample,
    list_id: Option<u32>,
}

pub(in crate::writer) struct Entries {
    pub(in crate::writer) directory: Directory,
    pub(super) word_count: usize,
    lists: ClaimLists,
}

impl Default for Entries {
    fn default() -> Self {
        Self::new(Directory::new(DirectoryKind::Hosts), 0)
    }
}

impl Entries {
    pub(super) fn new(directory: Directory, word_count: usize) -> Self {
        Self { directory, word_count, lists: ClaimLists::default() }
    }

    /// Makes the slot of the entry at `offset` refer to its `copy`.
    pub(in crate::writer) fn redirect_slot(&self, heap: &mut Heap, offset: usize, copy: usize) {
        let key = load_key(heap, offset);
        let (hash, entry) = (hash_key(heap, key), self.find_entry(heap, key).expect(VALID_TABLE));
        heap.memory.publish(entry.slot_offset, encode_slot(hash, Link::new(Kind::Record, copy)));
    }

    pub(super) fn find_entry(&self, heap: &Heap, key: &[u8]) -> Option<HostEntry> {
        HostEntry::find(heap.memory.get_words(), self.directory.buckets, hash_key(heap, key), key).expect(VALID_TABLE)
    }

    /// Returns the offset of the first entry with `hash`, without loading it.
    pub(super) fn find_offset(&self, heap: &Heap, hash: u32) -> Option<usize> {
        let words = heap.memory.get_words();
        find_slot(words, self.directory.buckets, hash, |_, link| Ok(Some(link.get_offset()))).expect(VALID_TABLE)
    }

    pub(super) fn prefetch_bucket(&self, heap: &Heap, hash: u32) {
        heap.memory.get_words().prefetch_batched(get_home_bucket(self.directory.buckets, hash));
    }

    pub(super) fn prefetch_entry(&self, heap: &Heap, hash: u32) {
        self.find_offset(heap, hash).inspect(|&offset| heap.memory.get_words().prefetch_batched_range(offset, 8));
    }

    /// Applies `changes`, of which no two have one app, to the claims of `entry`. [`Self::store_claims`] must follow.
    pub(super) fn count_claims(
        &mut self,
        heap: &Heap,
        entry: Option<HostEntry>,
        changes: &[(&str, Deltas)],
    ) -> CountedClaims {
        let (mut sample, mut list_id) = (ClaimSample::new(), None);
        match entry.map(|entry| (StoredClaims::decode(entry.header.get_claim_bits()), load_answer(heap, entry))) {
            Some((StoredClaims::List(id), _)) => list_id = Some(id),
            Some((StoredClaims::Single(kind, row_count), Answer::App(app))) if row_count > 0 => {
                sample.push(Claim { kind, app, row_count });
            }
            _ => {}
        }
        if changes.len() > MAX_UNLISTED_APPS {
            list_id.get_or_insert_with(|| self.lists.create_list(&sample));
        }
        for &(app, deltas) in changes {
            for (kind, delta) in ClaimKind::ALL.into_iter().zip(deltas).filter(|(_, delta)| *delta != 0) {
                if let Some(id) = list_id {
                    self.lists.add_rows(id, kind, app, delta);
                } else if let Some(claim) =
                    sample.iter_mut().find(|claim| claim.kind == kind && claim.app.as_str() == app)
                {
                    claim.row_count = claim.row_count.saturating_add_signed(delta);
                } else {
                    let app = Label::new(app).expect(VALID_TABLE);
                    sample.push(Claim { kind, app, row_count: delta.max(0) as u32 });
                }
            }
        }
        sample.retain(|claim| claim.row_count > 0);
        CountedClaims { sample: list_id.map_or(sample, |id| self.lists.sample_claims(id)), list_id }
    }

    /// Returns the claim bits for an entry that has `answer`.
    pub(super) fn store_claims(&mut self, claims: &CountedClaims, answer: Answer) -> u32 {
        let stored = match claims.sample[..] {
            [Claim { kind, app, row_count }] if answer == Answer::App(app) => {
                claims.list_id.inspect(|&id| self.lists.add_rows(id, kind, app.as_str(), -(row_count as i32)));
                StoredClaims::Single(kind, row_count)
            }
            _ => StoredClaims::List(claims.list_id.unwrap_or_else(|| self.lists.create_list(&claims.sample))),
        };
        stored.encode()
    }

    /// Changes the claims on a host, which readers see with one store. Only an [addition](super::backlog::is_addition)
    /// needs space. `announce_conflict` is called before readers see a new conflict.
    pub(super) fn update_host(
        &mut self,
        heap: &mut Heap,
        key: &[u8],
        changes: &[(&str, Deltas)],
        announce_conflict: impl FnOnce(&mut Heap),
    ) {
        let entry = self.find_entry(heap, key);
        let claims = self.count_claims(heap, entry, changes);
        let Some(first_claim) = claims.sample.first() else {
            if let Some(entry) = entry {
                self.directory.remove(heap, entry.slot_offset);
                self.retire_entry(heap, entry);
            }
            return;
        };
        let (answer, is_confirmed) = resolve_claims(&claims.sample);
        // A host with only retained claims keeps its last known answer.
        let previous = entry.map(|entry| (entry, load_answer(heap, entry)));
        let answer = answer.or(previous.map(|previous| previous.1)).unwrap_or(Answer::App(first_claim.app));
        let claim_bits = self.store_claims(&claims, answer);
        let finish_header = |header: HostHeader| header.with_claim_bits(claim_bits).with_confirmation(is_confirmed);
        match (previous, answer) {
            (Some((entry, previous)), _) if previous == answer => {
                heap.memory.publish(entry.offset, finish_header(entry.header).0);
            }
            (Some((entry, Answer::Conflict)), Answer::App(app)) => {
                heap.memory.store_all(entry.offset + entry.header.get_app_offset(), pack_words(app.as_bytes()));
                heap.memory.publish(entry.offset, finish_header(entry.header.resolve_conflict(app.as_bytes().len())).0);
            }
            (_, Answer::App(app)) => {
                let header = finish_header(HostHeader::new(key.len(), app.as_bytes().len()));
                self.write_entry(heap, entry, header, key, app.as_bytes());
            }
            (_, Answer::Conflict) => {
                announce_conflict(heap);
                self.write_entry(heap, entry, finish_header(HostHeader::new_conflict(key.len())), key, &[]);
            }
        }
    }

    fn write_entry(
        &mut self,
        heap: &mut Heap,
        previous: Option<HostEntry>,
        header: HostHeader,
        key: &[u8],
        app: &[u8],
    ) {
        let offset = heap.allocate(header.get_word_count());
        self.word_count += header.get_word_count();
        heap.memory.store_all(offset, [header.0].into_iter().chain(pack_words(key)).chain(pack_words(app)));
        let slot = encode_slot(hash_key(heap, key), Link::new(Kind::Record, offset));
        match previous {
            Some(previous) => {
                heap.memory.publish(previous.slot_offset, slot);
                self.retire_entry(heap, previous);
            }
            None => self.directory.insert(heap, slot),
        }
    }

    fn retire_entry(&mut self, heap: &mut Heap, entry: HostEntry) {
        self.word_count -= entry.header.get_word_count();
        heap.retire(entry.offset, entry.header.get_word_count());
    }
}
