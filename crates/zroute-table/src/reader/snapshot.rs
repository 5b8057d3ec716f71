//! One attempt to read the table, and the check that nothing it read was reused meanwhile.

use std::sync::atomic::{Ordering, fence};

use crate::{
    OwnerVisibility,
    error::{InvalidRead, ReadResult},
    label::{Label, is_stored_at},
    layout::{
        Span,
        directory::{TrieKind, find_slot},
        gaps::{GapList, decode_gap_entry},
        hash_label, header,
        hosts::HostIndex,
        record::{Record, prefetch_record},
        topology::{
            OVERDUE_FIELD, OVERDUE_VALUE, OwnerField, OwnerFilter, OwnerState, RegionEntry, UNCONFIRMED_FIELD,
            UNCONFIRMED_VALUE, decode_owner_table, get_name_slot, get_owner_fields, load_name,
        },
        trie::{Branch, Entry, FIRST_ID_LEVEL, Kind, Link, MIXED_OWNERS, Subtree, load_list},
    },
    shared_memory::Words,
};

/// The longest list whose records are all prefetched.
const MAX_PREFETCHED_ENTRIES: usize = 4;

/// The header's state at the start of a read. What is read through it is meaningless unless [`Self::validate`] passes.
#[derive(Clone, Copy)]
pub(super) struct Snapshot<'a> {
    pub(super) words: Words<'a>,
    pub(super) seed: u64,
    pub(super) topology_sequence: u64,
    pub(super) directory: Span,
    pub(super) gap_list: GapList,
    unlinked_count: u64,
    /// The owners that this snapshot calls routable.
    owner_filter: OwnerFilter,
    owner_states: Words<'a>,
    owners: Span,
    regions: Words<'a>,
}

/// The part of an app's trie that holds its rows in one region, possibly with rows of other regions.
#[derive(Clone, Copy)]
pub(super) struct RegionSubtree {
    pub(super) region: u8,
    pub(super) rank: u8,
    pub(super) subtree: Subtree,
}

/// Whether an answer is known to be right, provided that the table is fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Certainty {
    Known,
    /// The answer has last known routes, or it is empty while rows are missing or its app is in the gap list.
    Unknown,
}

/// Returns the count to pass to [`is_overtaken`]. It must be loaded before any pointer.
#[inline]
pub(super) fn begin_read(words: Words<'_>) -> u64 {
    words.acquire(header::UNLINKED_COUNT).unwrap_or_default()
}

/// Returns whether the writer may have overwritten a word that was loaded since [`begin_read`].
#[inline]
pub(super) fn is_overtaken(words: Words<'_>, unlinked_count: u64) -> bool {
    fence(Ordering::Acquire);
    words.acquire(header::RECLAIMED_COUNT).is_ok_and(|reclaimed_count| reclaimed_count > unlinked_count)
}

impl<'a> Snapshot<'a> {
    #[inline]
    pub(super) fn load(words: Words<'a>, unlinked_count: u64) -> ReadResult<Self> {
        let header = words.slice(0, header::WORD_COUNT)?;
        let gap_list = GapList::load(header)?;
        // The sequence precedes the tables, so that they include every owner that is routable at it, and its region.
        let topology_sequence = gap_list.load_topology_sequence(header)?;
        let owners = decode_owner_table(header.acquire(header::OWNERS)?);
        let regions = Span::decode(header.acquire(header::REGIONS)?);
        Ok(Self {
            words,
            seed: header.load(header::SEED)?,
            topology_sequence,
            directory: Span::decode(header.acquire(header::DIRECTORY)?),
            gap_list,
            unlinked_count,
            owner_filter: OwnerFilter::new_routable(topology_sequence),
            owner_states: words.slice(owners.offset, owners.count)?,
            owners,
            regions: words.slice(regions.offset, regions.count & 255)?,
        })
    }

    /// Ends a long read early, before it follows reused words any further.
    #[inline]
    pub(super) fn validate(&self) -> ReadResult<()> {
        if is_overtaken(self.words, self.unlinked_count) { Err(InvalidRead) } else { Ok(()) }
    }

    /// Runs `select` on the routable owners and, if it returns `None`, on the last known ones. Both calls must read
    /// the same root, so that they see the same commit.
    #[inline(always)]
    pub(super) fn select_routes<T>(
        &self,
        app: &[u8],
        mut select: impl FnMut(&Self) -> ReadResult<Option<T>>,
    ) -> ReadResult<(Option<T>, Certainty)> {
        match select(self)? {
            Some(found) => Ok((Some(found), Certainty::Known)),
            None => self.select_last_known_routes(app, select),
        }
    }

    /// The second half of [`Self::select_routes`].
    #[cold]
    #[inline(never)]
    pub(super) fn select_last_known_routes<T>(
        &self,
        app: &[u8],
        select: impl FnOnce(&Self) -> ReadResult<Option<T>>,
    ) -> ReadResult<(Option<T>, Certainty)> {
        // An owner that was just seen to be no longer routable must be seen as last known, with its region's flag.
        fence(Ordering::Acquire);
        let found = select(&Self { owner_filter: OwnerFilter::LAST_KNOWN, ..*self })?;
        let certainty = self.get_certainty_of_absence(app)?;
        let certainty = if found.is_some() { Certainty::Unknown } else { certainty };
        Ok((found, certainty))
    }

    /// Call it after finding no live route. It fails, so that the read is repeated, if a visibility changed meanwhile.
    pub(super) fn get_certainty_of_absence(&self, app: &[u8]) -> ReadResult<Certainty> {
        let certainty = self.get_certainty_of_owners()?;
        Ok(if self.is_in_gap_list(app)? { Certainty::Unknown } else { certainty })
    }

    pub(super) fn is_in_gap_list(&self, app: &[u8]) -> ReadResult<bool> {
        Ok(!self.gap_list.is_empty() && self.gap_list.contains_app(self.words, hash_label(app, self.seed))?)
    }

    /// Returns whether the directory may lack an app of the gap list.
    pub(super) fn lacks_app_of_gap_list(&self) -> ReadResult<bool> {
        for (app_hash, _) in self.gap_list.load_entries(self.words)?.iter().map(decode_gap_entry) {
            if find_slot(self.words, self.directory, app_hash, |_, _| Ok(Some(())))?.is_none() {
                return Ok(true);
            }
        }
        Ok(self.gap_list.covers_all_apps)
    }

    /// The part of [`Self::get_certainty_of_absence`] that is the same for all apps.
    pub(super) fn get_certainty_of_owners(&self) -> ReadResult<Certainty> {
        if self.has_topology_changed() {
            return Err(InvalidRead);
        }
        // The writer may have expired the table since the start of the read, and then have deleted the rows.
        let is_expired = self.words.load(header::RENEWAL_TIME)? == 0;
        Ok(if self.are_rows_missing() || is_expired { Certainty::Unknown } else { Certainty::Known })
    }

    pub(super) fn are_rows_missing(&self) -> bool {
        self.topology_sequence & 1 != 0
    }

    pub(super) fn load_topology_sequence(&self) -> ReadResult<u64> {
        GapList::load(self.words)?.load_topology_sequence(self.words)
    }

    pub(super) fn has_topology_changed(&self) -> bool {
        fence(Ordering::Acquire);
        self.load_topology_sequence().is_ok_and(|sequence| sequence != self.topology_sequence)
    }

    /// If it returns false, the gap list belongs to every root that has been loaded. Only that short part of a read is
    /// checked, so that frequent gaps cannot starve a long one.
    pub(super) fn has_gap_list_changed(&self) -> bool {
        fence(Ordering::Acquire);
        GapList::load(self.words).is_ok_and(|list| list.revision != self.gap_list.revision)
    }

    pub(super) fn find_root(&self, app: &[u8], kind: TrieKind) -> ReadResult<Option<Subtree>> {
        let root = find_slot(self.words, self.directory, kind.convert_hash(hash_label(app, self.seed)), |_, link| {
            let root = self.load_root(link)?;
            Ok(self.load_first_record(link)?.has_app(app)?.then_some(root))
        })?;
        if self.has_gap_list_changed() { Err(InvalidRead) } else { Ok(root) }
    }

    /// Also prefetches all that a lookup may need of a small app, so that it waits for one cache miss and not for four.
    #[inline]
    pub(super) fn load_root(&self, link: Link) -> ReadResult<Subtree> {
        prefetch_record(self.words, link.get_offset());
        let root = Subtree::load_root(self.words, link)?;
        match link.get_kind() {
            Kind::Record => self.prefetch_owner(root.owner),
            Kind::List => {
                let list = load_list(self.words, link)?;
                if list.len() <= MAX_PREFETCHED_ENTRIES {
                    list.iter().for_each(|word| self.prefetch_entry(Entry(word)));
                }
            }
            Kind::Branch => {}
        }
        Ok(root)
    }

    #[inline]
    pub(super) fn prefetch_entry(&self, entry: Entry) {
        prefetch_record(self.words, entry.get_offset());
        self.prefetch_owner(entry.get_owner());
    }

    #[inline]
    pub(super) fn prefetch_owner(&self, owner: u16) {
        self.words.prefetch(get_name_slot(self.owners, usize::from(owner)));
    }

    /// Returns any record of an app, for its name.
    pub(super) fn load_first_record(&self, root: Link) -> ReadResult<Record<'a>> {
        Record::load(self.words, root.find_first_record(self.words)?)
    }

    /// Returns the region of an owner that has been routable since the start of the read.
    #[inline]
    pub(super) fn get_routable_region(&self, owner: u16) -> Option<u8> {
        let state = OwnerState(self.owner_states.load(usize::from(owner)).ok()?);
        self.owner_filter.accepts_owner(state).then_some(state.get_region())
    }

    #[inline]
    pub(super) fn is_routable_in(&self, owner: u16, region: u8) -> bool {
        self.get_routable_region(owner) == Some(region)
    }

    /// Returns the region of an owner with any visibility. A change of it invalidates the read.
    pub(super) fn load_owner_region(&self, owner: u16) -> ReadResult<u8> {
        let state = OwnerState(self.owner_states.load(usize::from(owner))?);
        // The removal of an owner hides it first, and so changes the topology.
        if state.0 == OwnerState::UNUSED.0 { Err(InvalidRead) } else { Ok(state.get_region()) }
    }

    pub(super) fn is_overdue(&self, owner: u16) -> bool {
        self.has_field_value(owner, OVERDUE_FIELD, OVERDUE_VALUE)
    }

    /// Returns whether `subtree`, which is at `level`, has a row of a confirmed owner.
    pub(super) fn has_confirmed_row(&self, subtree: Subtree, level: usize) -> ReadResult<bool> {
        let is_confirmed = |owner| !self.has_field_value(owner, UNCONFIRMED_FIELD, UNCONFIRMED_VALUE);
        if subtree.owner != MIXED_OWNERS {
            return Ok(is_confirmed(subtree.owner));
        }
        if subtree.link.get_kind() != Kind::Branch {
            return Ok(load_list(self.words, subtree.link)?.iter().any(|word| is_confirmed(Entry(word).get_owner())));
        }
        if level >= FIRST_ID_LEVEL {
            return Err(InvalidRead);
        }
        self.validate()?;
        for child in Branch::load(self.words, subtree.link, level)?.iter_children() {
            if self.has_confirmed_row(child?.1, level + 1)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Earlier writer formats have versions in `field`, so it is false for those.
    fn has_field_value(&self, owner: u16, field: OwnerField, expected: u64) -> bool {
        let offset = get_owner_fields(self.owners, usize::from(owner)) + field as usize;
        self.words.load(offset).is_ok_and(|value| value == expected)
            && self
                .words
                .load(header::WRITER_VERSION)
                .map(HostIndex::strip_from)
                .is_ok_and(|version| version == header::WRITER_FORMAT_VERSION)
    }

    pub(super) fn load_region_rank(&self, region: u8) -> ReadResult<u8> {
        Ok(self.load_region(usize::from(region))?.rank)
    }

    #[inline(always)]
    pub(super) fn load_node_name(&self, owner: u16, label: &mut Label) -> ReadResult<()> {
        load_name(self.words, Span::decode(self.words.acquire(get_name_slot(self.owners, usize::from(owner)))?), label)
    }

    /// Returns the index of the routable or last known owner that is named `node`. It tries `likely_owner` first.
    pub(super) fn find_visible_owner(&self, node: &Label, likely_owner: u16) -> ReadResult<Option<u16>> {
        for owner in std::iter::once(likely_owner).chain((0..self.owner_states.len()).map(|owner| owner as u16)) {
            let state = self.owner_states.load(usize::from(owner)).map_or(OwnerState::UNUSED, OwnerState);
            if state.get_visibility() != OwnerVisibility::Hidden {
                let mut name = Label::EMPTY;
                self.load_node_name(owner, &mut name)?;
                if name == *node {
                    return Ok(Some(owner));
                }
            }
        }
        Ok(None)
    }

    #[inline(always)]
    pub(super) fn load_region_name(&self, region: u8, label: &mut Label) -> ReadResult<()> {
        load_name(self.words, self.load_region(usize::from(region))?.name, label)
    }

    #[inline]
    fn load_region(&self, index: usize) -> ReadResult<RegionEntry> {
        self.regions.load(index).map(RegionEntry::decode)
    }

    pub(super) fn find_region_rank(&self, name: &[u8]) -> ReadResult<Option<u8>> {
        for entry in self.regions.iter().map(RegionEntry::decode) {
            if entry.name.count == name.len() && is_stored_at(self.words, entry.name.offset, name)? {
                return Ok(Some(entry.rank));
            }
        }
        Ok(None)
    }

    /// Returns the nearest region from `first_rank` on in which the app may have a routable row.
    #[inline]
    pub(super) fn find_next_region(&self, root: Subtree, first_rank: usize) -> ReadResult<Option<RegionSubtree>> {
        let mut nearest: Option<RegionSubtree> = None;
        let mut consider = |owner: u16| {
            if let Some(region) = self.get_routable_region(owner) {
                let rank = self.load_region(usize::from(region))?.rank;
                if usize::from(rank) >= first_rank && nearest.is_none_or(|nearest| rank < nearest.rank) {
                    nearest = Some(RegionSubtree { region, rank, subtree: root });
                }
            }
            Ok(())
        };
        match root.link.get_kind() {
            Kind::Record => consider(root.owner)?,
            Kind::List => {
                load_list(self.words, root.link)?.iter().try_for_each(|word| consider(Entry(word).get_owner()))?
            }
            Kind::Branch => return self.find_next_child(Branch::load(self.words, root.link, 0)?, first_rank),
        }
        Ok(nearest)
    }

    fn find_next_child(&self, root: Branch<'_>, first_rank: usize) -> ReadResult<Option<RegionSubtree>> {
        for rank in first_rank..self.regions.len() {
            let region = self.load_region(rank)?.region_at_rank;
            if self.owner_filter.accepts_region(self.load_region(usize::from(region))?)
                && let Some(index) = root.find_by_digit(u16::from(region))
            {
                return Ok(Some(RegionSubtree { region, rank: rank as u8, subtree: root.load_child(index)? }));
            }
        }
        Ok(None)
    }
}
