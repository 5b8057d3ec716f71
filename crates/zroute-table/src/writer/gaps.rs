//! Maintains the gap list.
//!
//! Rows with a gap are a state that their owner never had. An app that has lost no route since the owner's last commit
//! without a gap still has every route of that state, so an empty answer for it is only late. Any other app is listed.

use std::collections::BTreeSet;

use super::{
    Writer,
    rows::decode_row,
    validation::{Blocks, Validation, require},
};
use crate::{
    OwnerIndex, Row,
    layout::{
        Span,
        directory::TrieKind,
        gaps::{MAX_GAP_ENTRIES, decode_gap_entry, encode_gap_entry},
        hash_label,
    },
};

#[derive(Default)]
pub(super) struct Gaps {
    /// The owners that have a gap.
    owners: BTreeSet<u16>,
    /// A gap has closed since the last [`Writer::release_closed_gaps`].
    has_closed_gap: bool,
    entries: BTreeSet<u64>,
    /// The owners whose entries did not fit.
    overflowed_owners: BTreeSet<u16>,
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
    /// A commit that removes a route of such an owner makes the empty answers for that app stale, until the first
    /// [`Self::release_closed_gaps`] after the gap has closed. [`Self::reopen`] keeps both the apps and their gaps.
    #[inline]
    pub fn set_owner_gap(&mut self, owner: OwnerIndex, has_gap: bool) {
        if has_gap {
            self.gaps.owners.insert(owner.0);
        } else {
            self.gaps.has_closed_gap |= self.gaps.owners.remove(&owner.0);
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
        let Gaps { owners, has_closed_gap, entries, overflowed_owners } = &mut self.gaps;
        if std::mem::take(has_closed_gap) {
            let previous_count = entries.len() + overflowed_owners.len();
            entries.retain(|&entry| owners.contains(&decode_gap_entry(entry).1));
            overflowed_owners.retain(|owner| owners.contains(owner));
            if entries.len() + overflowed_owners.len() < previous_count {
                self.publish_gap_list();
            }
        }
    }

    /// Returns the apps whose empty answers are stale because of a gap.
    pub fn get_gap_apps(&self) -> GapApps {
        GapApps {
            seed: self.rows.seed,
            app_hashes: self.gaps.entries.iter().map(|&entry| decode_gap_entry(entry).0).collect(),
            covers_all_apps: self.topology.gap_list.covers_all_apps,
        }
    }

    /// Lists the apps from which the uncommitted changes of owners with a gap remove a route.
    pub(super) fn record_removals_in_gaps(&mut self) {
        if self.gaps.owners.is_empty() {
            return;
        }
        let removals = self.rows.toggles.iter().filter(|toggle| {
            let owner = toggle.entry.get_owner();
            toggle.is_removal
                && toggle.kind == TrieKind::Routes
                && self.gaps.owners.contains(&owner)
                && !self.gaps.overflowed_owners.contains(&owner)
                && !self.has_equivalent_route(OwnerIndex(owner), &decode_row(&self.heap, toggle.entry.get_offset()))
        });
        self.add_gap_entries(
            removals.map(|toggle| encode_gap_entry(toggle.app_hash, toggle.entry.get_owner())).collect(),
        );
    }

    /// Returns whether the row that has replaced `previous` is a route of every lookup that selected `previous`.
    fn has_equivalent_route(&self, owner: OwnerIndex, previous: &Row<'_>) -> bool {
        self.get_row(owner, previous.id).is_some_and(|row| {
            (row.app, row.metadata) == (previous.app, previous.metadata)
                && row.is_serving()
                && self.get_withdrawal(owner, row.id).is_none()
        })
    }

    fn add_gap_entries(&mut self, entries: Vec<u64>) {
        let previous_count = self.gaps.entries.len();
        self.gaps.entries.extend(entries);
        if self.gaps.entries.len() > previous_count {
            self.publish_gap_list();
        }
    }

    pub(super) fn publish_gap_list(&mut self) {
        let (entry_count, insertion_count) = (self.gaps.entries.len(), self.rows.pending_insertion_count);
        // The list must not take the space that the uncommitted changes have reserved.
        if entry_count > MAX_GAP_ENTRIES
            || entry_count > 0 && self.reserve_words(0, entry_count, insertion_count, self.rows.toggles.len()).is_err()
        {
            let entries = std::mem::take(&mut self.gaps.entries);
            self.gaps.overflowed_owners.extend(entries.into_iter().map(|entry| decode_gap_entry(entry).1));
        }
        let (covers_all_apps, mut entries) = (!self.gaps.overflowed_owners.is_empty(), Span::default());
        if entry_count > 0 && !covers_all_apps {
            entries = Span { offset: self.heap.allocate(entry_count), count: entry_count };
            self.heap.memory.store_all(entries.offset, self.gaps.entries.iter().copied());
        }
        let previous = self.topology.gap_list.entries;
        self.topology.set_gap_list(&mut self.heap, entries, covers_all_apps);
        if previous.count > 0 {
            self.heap.retire(previous.offset, previous.count);
            self.heap.finish_update();
        }
    }

    /// Takes over the gap list of the previous writer, and claims its block. It stores nothing.
    pub(super) fn load_gaps(&self, blocks: &Blocks) -> Validation<Gaps> {
        let list = self.topology.gap_list;
        blocks.claim(list.entries.offset, list.entries.count)?;
        let entries = BTreeSet::from_iter(list.load_entries(self.heap.memory.get_words())?.iter());
        let overflowed_owners =
            BTreeSet::from_iter(self.iter_owners().filter(|_| list.covers_all_apps).map(|owner| owner.index.0));
        let mut owners = BTreeSet::from_iter(entries.iter().map(|&entry| decode_gap_entry(entry).1));
        owners.extend(&overflowed_owners);
        // The removal of an owner closes its gap.
        owners.retain(|&owner| self.rows.has_owner(OwnerIndex(owner)));
        require(entries.len() <= MAX_GAP_ENTRIES, "the gap list is too long")?;
        Ok(Gaps { owners, has_closed_gap: true, entries, overflowed_owners })
    }
}
