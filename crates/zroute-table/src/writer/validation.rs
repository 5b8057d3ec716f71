//! Checking the blocks, records and tries of a previous writer like untrusted input. Nothing here stores to the table.

use std::io;

use zroute_sys::decode_utf8;

use super::{
    bit_set::BitSet,
    heap::Heap,
    rows::{RowStore, get_app, get_record_owner},
    trie::{get_node_block_size, summarize_branch, summarize_list},
};
use crate::{
    MAX_METADATA_BYTES, MAX_ROWS, OwnerIndex,
    error::InvalidRead,
    label::are_labels_equal,
    layout::{
        Span, header,
        record::{Record, RecordHeader, prefetch_batched_record},
        template::{MAX_TEMPLATES, TemplateHeader, decode_template, find_template},
        trie::{Branch, Entry, Key, Kind, Link, Subtree, decode_node_header, load_list},
    },
    shared_memory::WORD_BYTES,
};

/// Why a table cannot be reopened.
pub(super) struct Defect(&'static str);

pub(super) type Validation<T> = Result<T, Defect>;

impl From<&'static str> for Defect {
    fn from(description: &'static str) -> Self {
        Self(description)
    }
}

impl From<InvalidRead> for Defect {
    fn from(_: InvalidRead) -> Self {
        Self("an offset or a length is out of range")
    }
}

impl From<Defect> for io::Error {
    fn from(Defect(description): Defect) -> Self {
        Self::new(io::ErrorKind::InvalidData, format!("the route table cannot be reopened: {description}"))
    }
}

#[inline]
pub(super) fn require(condition: bool, defect: &'static str) -> Validation<()> {
    if condition { Ok(()) } else { Err(Defect(defect)) }
}

/// The words that belong to a block. Each can be claimed once, which also bounds every traversal.
pub(super) struct Blocks {
    pub(super) used: BitSet,
    /// The number of claimed records with each slot of the template table.
    pub(super) template_record_counts: Vec<u32>,
    end: usize,
}

impl Blocks {
    /// `end` is at least the length of the header, and within the memory.
    pub(super) fn new(end: usize) -> Self {
        let mut used = BitSet::new(end);
        used.insert_range(0, header::WORD_COUNT);
        Self { used, template_record_counts: Vec::new(), end }
    }

    #[inline]
    pub(super) fn claim(&mut self, offset: usize, size: usize) -> Validation<()> {
        require(offset + size <= self.end, "a block is out of bounds")?;
        require(self.used.insert_range(offset, size), "two blocks overlap")
    }

    /// Claims the bytes of an encoded [`Span`].
    pub(super) fn claim_bytes(&mut self, span: u64) -> Validation<()> {
        let span = Span::decode(span);
        self.claim(span.offset, span.count.div_ceil(WORD_BYTES))
    }

    /// Claims the template table, whose encoded [`Span`] is `span`.
    pub(super) fn claim_template_table(&mut self, span: u64) -> Validation<()> {
        let slots = Span::decode(span);
        require(slots.count <= MAX_TEMPLATES, "there are too many templates")?;
        self.template_record_counts = vec![0; slots.count];
        self.claim(slots.offset, slots.count)
    }

    /// Counts a record with the template `index`. For the first, it checks and claims the template.
    fn claim_template(&mut self, heap: &Heap, index: usize) -> Validation<()> {
        let record_count = self.template_record_counts.get_mut(index).ok_or("a row has no template")?;
        *record_count += 1;
        if *record_count > 1 {
            return Ok(());
        }
        let offset = find_template(heap.memory.get_words(), index)?;
        let header = TemplateHeader::decode(heap.memory.get_words().load(offset)?);
        let header = header.filter(|header| header.get_index() == index).ok_or("a template has the wrong header")?;
        self.claim(offset, header.get_word_count())?;
        let (app, metadata) = decode_template(heap.memory.get_bytes(offset, header.get_word_count()));
        require(decode_utf8(app).is_some() && metadata.len() <= MAX_METADATA_BYTES, "a template's text is invalid")
    }

    /// Checks and claims the record at `offset`, with its template.
    pub(super) fn claim_record(&mut self, heap: &Heap, rows: &RowStore, offset: usize) -> Validation<RecordHeader> {
        let header = Record::load(heap.memory.get_words(), offset)?.header;
        self.claim(offset, header.get_word_count())?;
        let bytes = heap.memory.get_bytes(offset, header.get_word_count());
        let [app, id, metadata, _] = header.get_text_offsets();
        require(header.get_weight() > 0, "a row's weight is zero")?;
        header.get_template().map_or(Ok(()), |index| self.claim_template(heap, index))?;
        require(decode_utf8(&bytes[app..id]).and(decode_utf8(&bytes[id..metadata])).is_some(), "a label is not UTF-8")?;
        require(rows.has_owner(OwnerIndex(get_record_owner(heap, offset))), "a row has no owner")?;
        Ok(header)
    }
}

/// Checks tries, after the current records have been claimed.
pub(super) struct TrieValidator<'a> {
    pub(super) heap: &'a Heap,
    pub(super) rows: &'a RowStore,
    pub(super) blocks: &'a mut Blocks,
    pub(super) current_records: &'a BitSet,
    /// The records that are in a trie.
    pub(super) indexed_records: BitSet,
    /// Those of them that an interrupted commit has replaced or deleted.
    pub(super) replaced_records: Vec<usize>,
    pub(super) node_word_count: usize,
    /// The app of the trie that is being checked, once one of its records has been.
    pub(super) app: Option<&'a [u8]>,
    /// The hash of that trie's slot.
    pub(super) app_hash: u32,
}

impl<'a> TrieValidator<'a> {
    /// Returns the name and the row count of the app.
    pub(super) fn check_app(&mut self, app_hash: u32, root: Link) -> Validation<(&'a [u8], usize)> {
        self.app_hash = app_hash;
        let row_count = self.check_subtree(root, 0, 0)?.total.get_row_count();
        Ok((self.app.take().ok_or("a trie has no row")?, row_count))
    }

    /// Returns the summary that the parent must have. All keys of the subtree must start with `prefix`.
    fn check_subtree(&mut self, link: Link, level: usize, prefix: u64) -> Validation<Subtree> {
        let (words, offset) = (self.heap.memory.get_words(), link.get_offset());
        match link.get_kind() {
            Kind::Record => Ok(self.check_row(offset, level, prefix)?.to_subtree()),
            Kind::List => {
                let entries = Vec::from_iter(load_list(words, link)?.iter().map(Entry));
                self.claim_node(link, entries.len())?;
                require(
                    entries.len() > 1 && entries.is_sorted_by_key(|entry| entry.get_owner()),
                    "a list is too short or not sorted",
                )?;
                entries.iter().for_each(|entry| prefetch_batched_record(words, entry.get_offset()));
                for &entry in &entries {
                    require(
                        self.check_row(entry.get_offset(), level, prefix)? == entry,
                        "an entry differs from its row",
                    )?;
                }
                Ok(summarize_list(offset, &entries))
            }
            Kind::Branch => {
                let children = Branch::load(words, link, level)?.iter_children().collect::<Result<Vec<_>, _>>()?;
                self.claim_node(link, 2 * children.len())?;
                require(children.is_sorted_by(|left, right| left.0 < right.0), "a branch is not sorted")?;
                for &(digit, child) in &children {
                    let prefix = Key::extend_prefix(prefix, level, digit).ok_or("a digit is out of range")?;
                    let actual = self.check_subtree(child.link, level + 1, prefix)?;
                    require(
                        (actual.owner, actual.total) == (child.owner, child.total),
                        "a branch has a wrong summary",
                    )?;
                }
                Ok(summarize_branch(offset, &children))
            }
        }
    }

    fn claim_node(&mut self, link: Link, body_word_count: usize) -> Validation<()> {
        let (offset, kind) = (link.get_offset(), decode_node_header(self.heap.memory.load(link.get_offset())).0);
        require(link.0 == Link::new(kind, offset).0, "a link has the wrong kind")?;
        let size = get_node_block_size(1 + body_word_count);
        self.node_word_count += size;
        self.blocks.claim(offset, size)
    }

    fn check_row(&mut self, offset: usize, level: usize, prefix: u64) -> Validation<Entry> {
        if !self.current_records.contains(offset) {
            self.blocks.claim_record(self.heap, self.rows, offset)?;
            self.replaced_records.push(offset);
            require(self.replaced_records.len() <= MAX_ROWS, "there are too many rows")?;
        }
        require(self.indexed_records.insert_range(offset, 1), "a row is indexed twice")?;
        let app = get_app(self.heap, offset);
        require(are_labels_equal(self.app.get_or_insert(app), app), "a trie has rows of two apps")?;
        let toggle = self.rows.create_toggle(self.heap, offset);
        require(toggle.app_hash == self.app_hash, "an app has the wrong hash")?;
        require(toggle.key.get_prefix(level) == prefix, "a row is on the wrong path")?;
        Ok(toggle.entry)
    }
}
