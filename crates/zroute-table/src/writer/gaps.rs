//! Maintains the gap list.
//!
//! Rows with a gap are a state that their owner never had. An app that has lost no row since the owner's last commit
//! without a gap still has every row of that state, so an empty answer for it is only late. Any other app is listed.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Writer,
    heap::Heap,
    rows::{decode_row, get_app, get_record_owner},
    trie::{Toggle, VALID_TABLE},
    validation::{Blocks, Validation, require},
};
use crate::{
    MetadataParts, OwnerIndex, Row, Standing,
    layout::{
        Span,
        directory::TrieKind,
        gaps::{MAX_GAP_ENTRIES, decode_gap_entry, encode_gap_entry, find_gap_slot},
        hash_label,
    },
};

/// Above this many pairs of app and owner, every app counts as listed.
const MAX_SET_ENTRIES: usize = 1 << 20;
/// A gap set is replaced once its entries have doubled, so a third of its slots stay empty.
const SET_SLOTS_PER_ENTRY: usize = 3;

#[derive(Default)]
pub(super) struct Gaps {
    /// The owners that have a gap.
    pub(super) owners: BTreeSet<u16>,
    /// A gap has closed since the last [`Writer::release_closed_gaps`].
    has_closed_gap: bool,
    /// The owners of those gaps. A late node has a gap for thousands, and closes one in most steps.
    closed_owners: BTreeSet<u16>,
    /// The listed apps of each owner, and their total number.
    app_hashes: BTreeMap<u16, BTreeSet<u32>>,
    entry_count: usize,
    /// Up to [`MAX_GAP_ENTRIES`] of those entries, sorted but for the latest. Most commits of a late node publish them again.
    cached_entries: Vec<u64>,
    /// The published list or gap set.
    pub(super) block: Span,
    /// The entries that the published gap set can still take.
    spare_slot_count: usize,
    /// The owners whose entries did not fit.
    overflowed_owners: BTreeSet<u16>,
}

impl Gaps {
    /// Returns whether `entry` is new.
    fn insert_entry(&mut self, entry: u64) -> bool {
        let (app_hash, owner) = decode_gap_entry(entry);
        let is_new =
            !self.overflowed_owners.contains(&owner) && self.app_hashes.entry(owner).or_default().insert(app_hash);
        self.entry_count += usize::from(is_new);
        if is_new && self.cached_entries.len() < MAX_GAP_ENTRIES {
            self.cached_entries.push(entry);
        }
        is_new
    }

    /// Returns whether `owner` has a gap, and the loss of a row of the app with `app_hash` would add an entry.
    fn lacks_entry(&self, app_hash: u32, owner: u16) -> bool {
        self.owners.contains(&owner)
            && !self.overflowed_owners.contains(&owner)
            && !self.app_hashes.get(&owner).is_some_and(|hashes| hashes.contains(&app_hash))
    }

    /// Returns the sorted entries, of which there are at most [`MAX_GAP_ENTRIES`].
    fn sort_entries(&mut self) -> &[u64] {
        if self.cached_entries.len() != self.entry_count {
            self.cached_entries = self.iter_entries().map(|(hash, owner)| encode_gap_entry(hash, owner)).collect();
        }
        // The stable sort merges the latest entries into the sorted ones in linear time.
        self.cached_entries.sort();
        &self.cached_entries
    }

    /// Yields the app's hash and the owner of each entry.
    fn iter_entries(&self) -> impl Iterator<Item = (u32, u16)> {
        self.app_hashes.iter().flat_map(|(&owner, hashes)| hashes.iter().map(move |&hash| (hash, owner)))
    }
}

/// The apps whose empty answers are stale because of a gap. See [`Writer::set_owner_gap`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GapApps {
    seed: u64,
    app_hashes: BTreeSet<u32>,
    covers_all_apps: bool,
}

impl GapApps {
    /// Returns whether the set has `app`, or an app with the same 32-bit hash.
    pub fn contains(&self, app: &str) -> bool {
        self.covers_all_apps || self.app_hashes.contains(&hash_label(app.as_bytes(), self.seed))
    }

    /// Returns whether the set has no app.
    pub fn is_empty(&self) -> bool {
        !self.covers_all_apps && self.app_hashes.is_empty()
    }

    /// Adds the apps of `other`, which is of the same table.
    pub fn insert_all(&mut self, other: &Self) {
        self.covers_all_apps |= other.covers_all_apps;
        self.app_hashes.extend(&other.app_hashes);
    }
}

impl Writer {
    /// Declares whether the owner's rows have a change without an earlier one, or without the rest of its transaction.
    ///
    /// A commit that removes a route or a startable row of such an owner makes the empty answers for that app stale. A
    /// host that loses its last row keeps its app, as a stale answer. Both last until the first
    /// [`Self::release_closed_gaps`] after the gap has closed. [`Self::reopen`] keeps both the apps and their gaps.
    #[inline]
    pub fn set_owner_gap(&mut self, owner: OwnerIndex, has_gap: bool) {
        if has_gap {
            self.gaps.owners.insert(owner.0);
        } else if self.gaps.owners.remove(&owner.0) {
            self.gaps.has_closed_gap = true;
            self.gaps.closed_owners.insert(owner.0);
        }
    }

    /// Returns the last value of [`Self::set_owner_gap`].
    pub fn has_owner_gap(&self, owner: OwnerIndex) -> bool {
        self.gaps.owners.contains(&owner.0)
    }

    /// Opens a gap, and lists the apps of the rows `ids` at once. Withdrawals need that, since they survive a kill
    /// without a commit. It may use up an earlier [`Self::reserve`].
    pub fn open_gap_for_rows<'a>(&mut self, owner: OwnerIndex, ids: impl IntoIterator<Item = &'a str>) {
        self.set_owner_gap(owner, true);
        let rows = ids.into_iter().filter_map(|id| self.get_row(owner, id));
        let entries = rows.map(|row| encode_gap_entry(hash_label(row.app.as_bytes(), self.rows.seed), owner.0));
        self.add_gap_entries(entries.collect());
    }

    /// Lets empty answers be fresh again where all gaps have closed. The changes that closed them must be committed.
    pub fn release_closed_gaps(&mut self) {
        let Gaps {
            owners,
            has_closed_gap,
            closed_owners,
            app_hashes,
            entry_count,
            cached_entries,
            overflowed_owners,
            ..
        } = &mut self.gaps;
        if !std::mem::take(has_closed_gap) {
            return;
        }
        let closed_owners = std::mem::take(closed_owners).into_iter().filter(|owner| !owners.contains(owner));
        let released = BTreeMap::from_iter(closed_owners.filter_map(|owner| app_hashes.remove_entry(&owner)));
        if !released.is_empty() {
            cached_entries.retain(|&entry| !released.contains_key(&decode_gap_entry(entry).1));
        }
        let released = Vec::from_iter(released.into_values().flatten());
        *entry_count -= released.len();
        let has_ended_overflow = overflowed_owners.extract_if(.., |owner| !owners.contains(owner)).count() > 0;
        if !released.is_empty() && *entry_count > MAX_GAP_ENTRIES && self.topology.gap_list.get_set_offset().is_some() {
            self.count_in_gap_set(released.into_iter(), -1);
        } else if !released.is_empty() || has_ended_overflow {
            self.publish_gap_list();
        }
        if let Some(hosts) = self.hosts.release_claims(&self.gaps.owners) {
            self.change_answers(|writer| writer.hosts.apply_selected(&mut writer.heap, hosts, writer.host_allowance));
        }
    }

    /// Returns the apps whose empty answers are stale because of a gap, or all above 4,096 pairs of app and owner.
    pub fn get_gap_apps(&self) -> GapApps {
        let covers_all_apps = self.topology.gap_list.covers_all_apps;
        let app_hashes = self.gaps.iter_entries().take_while(|_| !covers_all_apps).map(|(hash, _)| hash).collect();
        GapApps { seed: self.rows.seed, app_hashes, covers_all_apps }
    }

    /// Lists the apps from which the uncommitted changes of owners with a gap remove a route, a startable row or a host,
    /// and retains those hosts.
    pub(super) fn record_removals_in_gaps(&mut self) {
        if self.gaps.owners.is_empty() {
            return;
        }
        let claims = self.rows.host_changes.iter().filter(|change| change.delta > 0 && change.kind.is_some());
        let claiming_owners = claims.map(|change| get_record_owner(&self.heap, change.offset as usize));
        self.hosts.claiming_gap_owners.extend(claiming_owners.filter(|owner| self.gaps.owners.contains(owner)));
        // A bulk write mostly rewrites rows of one app, and no row of a listed app has to be read.
        let lacks_entry = |toggle: &Toggle| {
            self.gaps.lacks_entry(toggle.kind.convert_hash(toggle.app_hash), toggle.entry.get_owner())
        };
        let unindexed = self.rows.toggles.iter().filter(|toggle| toggle.is_removal && lacks_entry(toggle));
        let unindexed = unindexed.map(|toggle| (toggle.entry.get_offset(), toggle.kind)).filter(|&(offset, kind)| {
            self.is_lost_in_gap(offset, |previous, row| {
                row.metadata == previous.metadata
                    && (row.is_serving() || (kind == TrieKind::Startable && row.is_indexed()))
                    && self.get_withdrawal(OwnerIndex(get_record_owner(&self.heap, offset)), row.id).is_none()
            })
        });
        let has_same_hosts = |previous: &Row<'_>, row: &Row<'_>| {
            MetadataParts::split(row.metadata).hosts == MetadataParts::split(previous.metadata).hosts
                && row.standing != Standing::Removed
        };
        let unclaimed = self.rows.host_changes.iter().filter(|change| change.delta < 0 && change.kind.is_some());
        let unclaimed = unclaimed.map(|change| change.offset as usize);
        let unclaimed = Vec::from_iter(unclaimed.filter(|&offset| self.is_lost_in_gap(offset, has_same_hosts)));
        let entries = unindexed.map(|(offset, _)| offset).chain(unclaimed.iter().copied()).map(|offset| {
            encode_gap_entry(
                hash_label(get_app(&self.heap, offset), self.rows.seed),
                get_record_owner(&self.heap, offset),
            )
        });
        self.add_gap_entries(entries.collect());
        unclaimed.into_iter().for_each(|offset| self.hosts.retain_claims(&self.heap, offset as u32));
    }

    /// Returns whether the owner of the record at `offset` has a gap, and no row of the same ID and app for which
    /// `is_equivalent` holds. That gets the record's row and the current one.
    fn is_lost_in_gap(&self, offset: usize, is_equivalent: impl FnOnce(&Row<'_>, &Row<'_>) -> bool) -> bool {
        let owner = get_record_owner(&self.heap, offset);
        self.gaps.owners.contains(&owner) && {
            let previous = decode_row(&self.heap, offset);
            let row = self.get_row(OwnerIndex(owner), previous.id);
            !row.is_some_and(|row| row.app == previous.app && is_equivalent(&previous, &row))
        }
    }

    fn add_gap_entries(&mut self, mut entries: Vec<u64>) {
        entries.retain(|&entry| self.gaps.insert_entry(entry));
        if entries.is_empty() {
            return;
        }
        if entries.len() > self.gaps.spare_slot_count {
            return self.publish_gap_list();
        }
        self.gaps.spare_slot_count -= entries.len();
        self.count_in_gap_set(entries.into_iter().map(|entry| decode_gap_entry(entry).0), 1);
    }

    /// Changes the owner count of each of `app_hashes` in the published gap set by `delta`.
    fn count_in_gap_set(&mut self, app_hashes: impl Iterator<Item = u32>, delta: i16) {
        let list = self.topology.gap_list;
        let release_revision = (delta < 0).then_some(list.revision.wrapping_add(1).max(1));
        app_hashes.for_each(|hash| update_gap_slot(&mut self.heap, list.entries.offset, hash, delta, release_revision));
        self.topology.set_gap_list(&mut self.heap, list.entries, true);
    }

    pub(super) fn publish_gap_list(&mut self) {
        let (entry_count, insertion_count) = (self.gaps.entry_count, self.rows.pending_insertion_count);
        let needs_set = entry_count > MAX_GAP_ENTRIES;
        let word_count = if needs_set { SET_SLOTS_PER_ENTRY * entry_count + 1 } else { entry_count };
        // The list must not take the space that the uncommitted changes have reserved.
        if entry_count > MAX_SET_ENTRIES
            || entry_count > 0 && self.reserve_words(0, word_count, insertion_count, self.rows.toggles.len()).is_err()
        {
            self.gaps.overflowed_owners.extend(std::mem::take(&mut self.gaps.app_hashes).into_keys());
            (self.gaps.entry_count, self.gaps.cached_entries) = Default::default();
        }
        let (mut covers_all_apps, mut entries) = (!self.gaps.overflowed_owners.is_empty(), Span::default());
        let previous = std::mem::take(&mut self.gaps.block);
        self.gaps.spare_slot_count = 0;
        if entry_count > 0 && !covers_all_apps {
            let offset = self.heap.allocate(word_count);
            self.gaps.block = Span { offset, count: word_count };
            if needs_set {
                self.heap.memory.store_all(offset, std::iter::repeat_n(0, word_count));
                self.heap.memory.store(offset, word_count as u64 - 1);
                self.gaps.iter_entries().for_each(|(hash, _)| update_gap_slot(&mut self.heap, offset, hash, 1, None));
                (covers_all_apps, entries, self.gaps.spare_slot_count) = (true, Span { offset, count: 0 }, entry_count);
            } else {
                self.heap.memory.store_all(offset, self.gaps.sort_entries().iter().copied());
                entries = self.gaps.block;
            }
        }
        self.topology.set_gap_list(&mut self.heap, entries, covers_all_apps);
        if previous.count > 0 {
            self.heap.retire(previous.offset, previous.count);
            self.heap.finish_update();
        }
    }

    /// Takes over the gap list of the previous writer, and claims its block. It stores nothing.
    ///
    /// A gap set names no owners, so [`Self::publish_gap_list`] must replace it before the next commit.
    pub(super) fn load_gaps(&self, blocks: &Blocks) -> Validation<Gaps> {
        let (list, words) = (self.topology.gap_list, self.heap.memory.get_words());
        let block = match list.get_set_offset() {
            Some(offset) => Span { offset, count: words.load(offset)? as u32 as usize + 1 },
            None => list.entries,
        };
        blocks.claim(block.offset, block.count)?;
        require(list.entries.count <= MAX_GAP_ENTRIES, "the gap list is too long")?;
        let mut gaps = Gaps { block, has_closed_gap: true, ..Gaps::default() };
        list.load_entries(words)?.iter().for_each(|entry| _ = gaps.insert_entry(entry));
        gaps.overflowed_owners.extend(self.iter_owners().filter(|_| list.covers_all_apps).map(|owner| owner.index.0));
        // The removal of an owner closes its gap.
        gaps.closed_owners = gaps.app_hashes.keys().copied().collect();
        let owners = gaps.app_hashes.keys().chain(&gaps.overflowed_owners).copied();
        gaps.owners = owners.filter(|&owner| self.rows.has_owner(OwnerIndex(owner))).collect();
        Ok(gaps)
    }
}

fn update_gap_slot(heap: &mut Heap, set_offset: usize, app_hash: u32, delta: i16, release_revision: Option<u16>) {
    let (offset, mut slot) = find_gap_slot(heap.memory.get_words(), set_offset, app_hash).expect(VALID_TABLE);
    slot.owner_count = slot.owner_count.wrapping_add_signed(delta);
    slot.release_revision = release_revision.unwrap_or(slot.release_revision);
    heap.memory.publish(offset, slot.encode());
}
