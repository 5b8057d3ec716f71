//! The index of one app's routed rows: a copy-on-write burst trie with cumulative weights.
//!
//! A subtree is one record, a list of up to [`MAX_LIST_ENTRIES`] rows, or a branch on the next digit of the [`Key`].
//! Level 0 branches on the region, levels 1 and 2 on the owner, and the others on the hash of the ID. So one check of an
//! owner's state accepts or skips all of its rows, and a change of routability rewrites nothing here.
//!
//! A list is a node header and its [`Entry`]s in ascending order of owner. A branch is a node header, the cumulative [`Total`]
//! of each child, and a word for each child, in ascending order of digit.

use std::ops::{Add, Sub};

use super::record::{RecordHeader, VERSION_WORD};
use crate::{
    error::{InvalidRead, ReadResult},
    shared_memory::Words,
};

/// A list of several owners is short, because a lookup checks the owner of each entry.
pub(crate) const MAX_MIXED_LIST_ENTRIES: usize = 16;
pub(crate) const MAX_LIST_ENTRIES: usize = 48;
pub(crate) const MAX_BRANCH_CHILDREN: usize = 2048;
/// The width in bits of each level's digit.
const DIGIT_WIDTHS: [u32; LEVEL_COUNT] = [8, 5, 11, 4, 4, 4, 4, 4, 4, 4, 4];
const DIGIT_SHIFTS: [u32; LEVEL_COUNT] = [48, 43, 32, 28, 24, 20, 16, 12, 8, 4, 0];
pub(crate) const LEVEL_COUNT: usize = 11;
/// Subtrees at this level and below have a single owner.
pub(crate) const FIRST_ID_LEVEL: usize = 3;
/// The owner of a subtree whose rows may have several owners.
pub(crate) const MIXED_OWNERS: u16 = u16::MAX;

/// A row's path in its app's trie.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(pub(crate) u64);

impl Key {
    #[inline]
    pub(crate) fn new(region: u8, owner: u16, id_hash: u32) -> Self {
        let owner = u64::from(owner);
        Self(u64::from(region) << 48 | (owner & 31) << 43 | (owner >> 5) << 32 | u64::from(id_hash))
    }

    /// Returns the digits above `level`, which all rows of a subtree at that level share.
    #[inline]
    pub(crate) fn get_prefix(self, level: usize) -> u64 {
        level.checked_sub(1).map_or(0, |parent_level| self.0 >> DIGIT_SHIFTS[parent_level])
    }

    /// Returns the prefix of the child with `digit` of a branch at `level`.
    #[inline]
    pub(crate) fn extend_prefix(prefix: u64, level: usize, digit: u16) -> Option<u64> {
        (digit >> DIGIT_WIDTHS[level] == 0).then_some(prefix << DIGIT_WIDTHS[level] | u64::from(digit))
    }

    #[inline]
    pub(crate) fn get_digit(self, level: usize) -> u16 {
        (self.0 >> DIGIT_SHIFTS[level]) as u16 & ((1 << DIGIT_WIDTHS[level]) - 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Record = 0,
    List = 1,
    Branch = 2,
}

/// The kind (2 bits) and offset (30 bits) of a subtree.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link(pub(crate) u32);

impl Link {
    #[inline]
    pub(crate) fn new(kind: Kind, offset: usize) -> Self {
        Self((kind as u32) << 30 | offset as u32)
    }

    #[inline]
    pub(crate) fn get_kind(self) -> Kind {
        match self.0 >> 30 {
            0 => Kind::Record,
            1 => Kind::List,
            _ => Kind::Branch,
        }
    }

    #[inline]
    pub(crate) fn get_offset(self) -> usize {
        self.0 as usize & ((1 << 30) - 1)
    }

    /// Returns the offset of any one of the subtree's records.
    #[inline]
    pub(crate) fn find_first_record(mut self, words: Words<'_>) -> ReadResult<usize> {
        for level in 0..=LEVEL_COUNT {
            match self.get_kind() {
                Kind::Record => return Ok(self.get_offset()),
                Kind::List => return Ok(Entry(words.load(self.get_offset() + 1)?).get_offset()),
                Kind::Branch => self = Branch::load(words, self, level)?.load_child(0)?.link,
            }
        }
        Err(InvalidRead)
    }
}

/// A row in a list. From the low bit: weight (16), record offset (32), owner (16).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry(pub(crate) u64);

impl Entry {
    #[inline]
    pub(crate) fn new(owner: u16, offset: usize, weight: u16) -> Self {
        Self(u64::from(owner) << 48 | (offset as u64) << 16 | u64::from(weight))
    }

    #[inline]
    pub(crate) fn get_owner(self) -> u16 {
        (self.0 >> 48) as u16
    }

    #[inline]
    pub(crate) fn get_offset(self) -> usize {
        (self.0 >> 16) as u32 as usize
    }

    #[inline]
    pub(crate) fn get_weight(self) -> u64 {
        u64::from(self.0 as u16)
    }

    #[inline]
    pub(crate) fn to_subtree(self) -> Subtree {
        let total = Total(self.get_weight() << 24 | 1);
        Subtree { link: Link::new(Kind::Record, self.get_offset()), owner: self.get_owner(), total }
    }
}

/// A sum of weights (high 40 bits) and a row count (low 24 bits).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Total(pub(crate) u64);

impl Total {
    #[inline]
    pub(crate) fn get_weight(self) -> u64 {
        self.0 >> 24
    }

    #[inline]
    pub(crate) fn get_row_count(self) -> usize {
        self.0 as usize & ((1 << 24) - 1)
    }
}

// Wrapping, because a reader may compute with reused words before it discards the result.
impl Add for Total {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl Sub for Total {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

/// A subtree with the summary that its parent holds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Subtree {
    pub(crate) link: Link,
    /// The owner of all its rows, or [`MIXED_OWNERS`].
    pub(crate) owner: u16,
    pub(crate) total: Total,
}

impl Subtree {
    /// A root has no parent, so a root list or branch has a zero `total`.
    #[inline]
    pub(crate) fn load_root(words: Words<'_>, link: Link) -> ReadResult<Self> {
        Ok(match link.get_kind() {
            Kind::Record => {
                let (offset, header) = (link.get_offset(), RecordHeader(words.load(link.get_offset())?));
                Entry::new(header.get_owner(words.load(offset + VERSION_WORD)?), offset, header.get_weight())
                    .to_subtree()
            }
            Kind::List | Kind::Branch => Self { link, owner: MIXED_OWNERS, total: Total::default() },
        })
    }

    /// Starts loading all of a list, or the start of a record or branch.
    #[inline]
    pub(crate) fn prefetch(self, words: Words<'_>) {
        let word_count = if self.link.get_kind() == Kind::List { self.total.get_row_count() + 1 } else { 16 };
        words.prefetch_range(self.link.get_offset(), word_count.min(MAX_LIST_ENTRIES + 1));
    }

    /// Converts a subtree of [`Kind::Record`].
    #[inline]
    pub(crate) fn to_entry(self) -> Entry {
        Entry::new(self.owner, self.link.get_offset(), self.total.get_weight() as u16)
    }

    pub(crate) fn encode_child(self, digit: u16) -> u64 {
        u64::from(digit) << 48 | u64::from(self.owner) << 32 | u64::from(self.link.0)
    }
}

/// The commit sequence makes a root's header differ from that of any earlier root at the same offset.
pub(crate) fn encode_node_header(length: usize, body_word_count: usize, commit_sequence: u64) -> u64 {
    commit_sequence << 16 | u64::from(body_word_count != length) << 15 | length as u64
}

/// Returns the kind and the length of a node.
#[inline]
pub(crate) fn decode_node_header(word: u64) -> (Kind, usize) {
    (if word >> 15 & 1 == 0 { Kind::List } else { Kind::Branch }, word as usize & 0x7fff)
}

#[inline]
pub(crate) fn load_node_length(words: Words<'_>, link: Link) -> ReadResult<usize> {
    let length = decode_node_header(words.load(link.get_offset())?).1;
    if (1..=MAX_BRANCH_CHILDREN).contains(&length) { Ok(length) } else { Err(InvalidRead) }
}

/// Returns the words of a list's entries.
#[inline]
pub(crate) fn load_list(words: Words<'_>, link: Link) -> ReadResult<Words<'_>> {
    words.slice(link.get_offset() + 1, load_node_length(words, link)?)
}

#[derive(Clone, Copy)]
pub(crate) struct Branch<'a> {
    totals: Words<'a>,
    children: Words<'a>,
}

impl<'a> Branch<'a> {
    /// Checks `level`, so that a cycle through reused words ends the read.
    #[inline]
    pub(crate) fn load(words: Words<'a>, link: Link, level: usize) -> ReadResult<Self> {
        if level >= LEVEL_COUNT {
            return Err(InvalidRead);
        }
        let (length, start) = (load_node_length(words, link)?, link.get_offset() + 1);
        Ok(Self { totals: words.slice(start, length)?, children: words.slice(start + length, length)? })
    }

    #[inline]
    pub(crate) fn len(self) -> usize {
        self.children.len()
    }

    #[inline]
    pub(crate) fn load_digit(self, index: usize) -> ReadResult<u16> {
        Ok((self.children.load(index)? >> 48) as u16)
    }

    /// Returns the total of the children before `index`.
    #[inline]
    pub(crate) fn load_preceding_total(self, index: usize) -> Total {
        Total(self.totals.load(index.wrapping_sub(1)).unwrap_or_default())
    }

    #[inline]
    pub(crate) fn load_child(self, index: usize) -> ReadResult<Subtree> {
        let word = self.children.load(index)?;
        let total = Total(self.totals.load(index)?) - self.load_preceding_total(index);
        Ok(Subtree { link: Link(word as u32), owner: (word >> 32) as u16, total })
    }

    /// Yields each child with its digit.
    #[inline]
    pub(crate) fn iter_children(self) -> impl Iterator<Item = ReadResult<(u16, Subtree)>> + 'a {
        (0..self.len()).map(move |index| Ok((self.load_digit(index)?, self.load_child(index)?)))
    }

    #[inline]
    pub(crate) fn find_by_digit(self, digit: u16) -> Option<usize> {
        let index = count_below(self.children, u64::from(digit) << 48);
        self.load_digit(index).is_ok_and(|found| found == digit).then_some(index)
    }

    /// Returns the index of the child whose range of cumulative weight contains `target`.
    #[inline]
    pub(crate) fn find_by_weight(self, target: u64) -> usize {
        count_below(self.totals, target.wrapping_add(1) << 24)
    }
}

/// Counts the ascending `words` below `bound`, by a binary search without unpredictable branches.
#[inline]
fn count_below(words: Words<'_>, bound: u64) -> usize {
    let is_below = |index| words.load(index).is_ok_and(|word| word < bound);
    let (mut start, mut length) = (0, words.len());
    while length > 1 {
        let half = length / 2;
        start = std::hint::select_unpredictable(is_below(start + half), start + half, start);
        length -= half;
    }
    start + usize::from(is_below(start))
}
