//! The owner table, the region table and the names that they point to.
//!
//! The owner table of capacity `n` is `n` [`OwnerState`]s followed by `n` name slots and `n` sets of
//! [`OwnerField`]s. The region table is one
//! [`RegionEntry`] for each region, followed by their names. A name is a [`Span`] of bytes at a word offset.

use super::Span;
use crate::{
    OwnerVisibility,
    error::ReadResult,
    label::Label,
    shared_memory::{WORD_BYTES, Words},
};

/// A name slot is the name's [`Span`] and room for a name of up to 24 bytes, which is then in the same cache line.
pub(crate) const NAME_SLOT_WORDS: usize = 4;

/// The readers of releases before 0.4.0 would take a higher index for a lower one.
pub(crate) const MAX_NARROW_OWNERS: usize = 1 << 14;
/// Puts the offset of a larger owner table beyond any file, so that those readers get an error.
const WIDE_FLAG: u64 = 1 << 31;

pub(crate) fn encode_owner_table(owners: Span) -> u64 {
    owners.encode() | if owners.count > MAX_NARROW_OWNERS { WIDE_FLAG } else { 0 }
}

#[inline]
pub(crate) fn decode_owner_table(word: u64) -> Span {
    Span::decode(word & !WIDE_FLAG)
}

/// Returns the offset of an owner's name slot. The capacity is a multiple of the slot size, so slots are aligned.
#[inline]
pub(crate) fn get_name_slot(owners: Span, owner: usize) -> usize {
    owners.offset.next_multiple_of(NAME_SLOT_WORDS) + owners.count + owner * NAME_SLOT_WORDS
}

/// The words of an owner that readers ignore, but for [`OVERDUE_FIELD`] and [`UNCONFIRMED_FIELD`].
#[derive(Clone, Copy)]
pub(crate) enum OwnerField {
    /// Only writer formats 2 and 3 use it. Their rows below this version are of an earlier boot.
    LegacyMinRoutableVersion,
    Watermark,
    /// The [`Span`] of the bytes of [`Writer::set_owner_state`](crate::Writer::set_owner_state).
    SavedState,
    /// Nonzero once the owner's removal has begun.
    IsRemoved,
    /// The [`Span`] of the bytes of [`Writer::allocate_owner_archive`](crate::Writer::allocate_owner_archive).
    Archive,
    /// The [`Span`] of the bytes of the block that holds the journal.
    Journal,
    /// The [`Span`] of the journal's words within that block.
    JournalRange,
    /// Only writer format 3 uses it for that.
    LegacyCommittedMinRoutableVersion,
    CommittedWatermark,
    CommittedJournalRange,
    /// The [`Span`] of the bytes of [`Writer::grow_owner_words`](crate::Writer::grow_owner_words).
    SavedWords,
}

/// From writer format 4, this field has [`OVERDUE_VALUE`] while the owner is overdue. No version has that value.
pub(crate) const OVERDUE_FIELD: OwnerField = OwnerField::LegacyCommittedMinRoutableVersion;
pub(crate) const OVERDUE_VALUE: u64 = u64::MAX;

/// From writer format 4, this field has [`UNCONFIRMED_VALUE`] while the owner's rows are unconfirmed. No version has that value.
pub(crate) const UNCONFIRMED_FIELD: OwnerField = OwnerField::LegacyMinRoutableVersion;
pub(crate) const UNCONFIRMED_VALUE: u64 = u64::MAX;
/// The value of [`UNCONFIRMED_FIELD`] while the owner's rows claim no host. Readers treat it like 0.
pub(crate) const MUTED_VALUE: u64 = u64::MAX - 1;

pub(crate) const OWNER_FIELD_COUNT: usize = 11;
/// Writer format 2 has only the fields before [`OwnerField::Journal`].
pub(crate) const FORMAT_2_OWNER_FIELD_COUNT: usize = OwnerField::Journal as usize;
/// The fields that point to bytes.
pub(crate) const OWNER_BYTE_FIELDS: [OwnerField; 4] =
    [OwnerField::SavedState, OwnerField::Archive, OwnerField::Journal, OwnerField::SavedWords];
/// The fields that are committed with the rows, each with the field that has its value at the last commit.
pub(crate) const TRANSACTIONAL_FIELDS: [[OwnerField; 2]; 2] = [
    [OwnerField::Watermark, OwnerField::CommittedWatermark],
    [OwnerField::JournalRange, OwnerField::CommittedJournalRange],
];

/// Returns the offset of an owner's first [`OwnerField`].
#[inline]
pub(crate) fn get_owner_fields(owners: Span, owner: usize) -> usize {
    get_name_slot(owners, owners.count) + owner * OWNER_FIELD_COUNT
}

/// From the low bit: an owner's region (8), whether its rows are not last known routes (1), and the topology sequence
/// from which it is routable (55).
///
/// A read ignores owners that became routable after its start. Otherwise it could combine rows from before a commit
/// with routability from after it, and return an instance that was never routable. For such a read, an owner that was
/// [`OwnerVisibility::LastKnown`] before it became routable still is.
#[derive(Clone, Copy)]
pub(crate) struct OwnerState(pub(crate) u64);

const NOT_LAST_KNOWN: u64 = 1 << 8;
const SEQUENCE_SHIFT: u32 = 9;

impl OwnerState {
    pub(crate) const UNUSED: Self = Self(u64::MAX);

    pub(crate) fn new_hidden(region: u8) -> Self {
        Self(u64::MAX << 8 | u64::from(region))
    }

    /// Returns the state after a change to `visibility` that is complete at `topology_sequence`.
    pub(crate) fn change_visibility(self, visibility: OwnerVisibility, topology_sequence: u64) -> Self {
        let hidden = Self::new_hidden(self.get_region());
        match visibility {
            OwnerVisibility::Hidden => hidden,
            OwnerVisibility::LastKnown => Self(hidden.0 & !NOT_LAST_KNOWN),
            OwnerVisibility::Routable => Self(topology_sequence << SEQUENCE_SHIFT | self.0 & (NOT_LAST_KNOWN | 255)),
        }
    }

    #[inline]
    pub(crate) fn get_region(self) -> u8 {
        self.0 as u8
    }

    pub(crate) fn get_visibility(self) -> OwnerVisibility {
        match (self.0 >> SEQUENCE_SHIFT == u64::MAX >> SEQUENCE_SHIFT, self.0 & NOT_LAST_KNOWN == 0) {
            (false, _) => OwnerVisibility::Routable,
            (true, true) => OwnerVisibility::LastKnown,
            (true, false) => OwnerVisibility::Hidden,
        }
    }
}

/// Selects either the routable or the last known owners, without a branch.
#[derive(Clone, Copy)]
pub(crate) struct OwnerFilter {
    mask: u64,
    bound: u64,
}

impl OwnerFilter {
    /// Also accepts routable owners that were last known before, so it applies only where none of them has a row.
    pub(crate) const LAST_KNOWN: Self = Self { mask: NOT_LAST_KNOWN, bound: 0 };

    #[inline]
    pub(crate) fn new_routable(topology_sequence: u64) -> Self {
        Self { mask: u64::MAX << SEQUENCE_SHIFT, bound: topology_sequence << SEQUENCE_SHIFT }
    }

    #[inline]
    pub(crate) fn accepts_owner(self, state: OwnerState) -> bool {
        state.0 & self.mask <= self.bound
    }

    #[inline]
    pub(crate) fn accepts_region(self, entry: RegionEntry) -> bool {
        if self.mask == NOT_LAST_KNOWN { entry.has_last_known_owner } else { entry.has_routable_owner }
    }
}

/// Entry `i` of the region table describes region `i`, and also names the region of rank `i`.
#[derive(Clone, Copy)]
pub(crate) struct RegionEntry {
    pub(crate) name: Span,
    pub(crate) rank: u8,
    /// Lets a lookup skip a region that is cut off without visiting its owners.
    pub(crate) has_routable_owner: bool,
    pub(crate) has_last_known_owner: bool,
    /// The region was removed, and its index may be reused.
    pub(crate) is_unused: bool,
    pub(crate) region_at_rank: u8,
}

impl RegionEntry {
    pub(crate) fn encode(self) -> u64 {
        self.name.encode()
            | u64::from(self.rank) << 40
            | u64::from(self.region_at_rank) << 48
            | u64::from(self.has_routable_owner) << 56
            | u64::from(self.has_last_known_owner) << 57
            | u64::from(self.is_unused) << 58
    }

    #[inline]
    pub(crate) fn decode(word: u64) -> Self {
        Self {
            name: Span::decode(word & ((1 << 40) - 1)),
            rank: (word >> 40) as u8,
            region_at_rank: (word >> 48) as u8,
            has_routable_owner: word >> 56 & 1 != 0,
            has_last_known_owner: word >> 57 & 1 != 0,
            is_unused: word >> 58 & 1 != 0,
        }
    }
}

#[inline(always)]
pub(crate) fn load_name(words: Words<'_>, name: Span, label: &mut Label) -> ReadResult<()> {
    label.fill(words, name.offset * WORD_BYTES, name.count)
}
