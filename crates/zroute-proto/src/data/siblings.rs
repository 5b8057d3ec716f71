//! Keys with concurrent entries. The table has one row for each key, so theirs is a **rendering** of the entries.

use serde::{Deserialize, Serialize};
use zroute_table::{Row, Standing, State};

use super::change::{Change, ChangeIter, Content};
use super::health::Health;
use super::label::NodeId;
use super::replica::{Entry, Replica};
use super::store::Store;
use crate::encoding::HashMap;
use crate::identity::dots::Dot;
use crate::identity::history::History;
use crate::identity::lineage::Lineage;

/// An [`Entry`] outside the table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnedEntry {
    pub dot: Dot,
    encoded: Vec<u8>,
    checksum: u32,
}

impl OwnedEntry {
    pub(crate) fn new(owner: NodeId, dot: Dot, change: &Change<'_>) -> Self {
        Entry { dot, change: *change, checksum: change.compute_checksum(owner, dot) }.into()
    }

    /// An entry that does not decode has an empty id, so it is not [intact](Entry::is_intact).
    pub(crate) fn to_entry(&self) -> Entry<'_> {
        let change = ChangeIter(&self.encoded).next().unwrap_or(Change::new("", None));
        Entry { dot: self.dot, change, checksum: self.checksum }
    }
}

impl From<Entry<'_>> for OwnedEntry {
    fn from(Entry { dot, change, checksum }: Entry<'_>) -> Self {
        let mut encoded = Vec::new();
        change.encode(&mut encoded);
        Self { dot, encoded, checksum }
    }
}

/// A key with its entries. None means that the table's row is the only one.
pub(crate) type SiblingKey = (Box<str>, Vec<OwnedEntry>);

#[derive(Clone, Debug, Default)]
struct SiblingMap {
    entries_by_id: HashMap<Box<str>, Vec<OwnedEntry>>,
    entry_count: usize,
    byte_count: usize,
    /// The keys that have changed since they were last saved.
    changed_ids: Vec<Box<str>>,
}

/// The entries of the keys whose rows in the table are renderings. Most replicas have none, and spend one word on it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Siblings(Option<Box<SiblingMap>>);

impl Siblings {
    #[inline]
    pub(crate) fn get(&self, id: &str) -> Option<&[OwnedEntry]> {
        self.0.as_ref()?.entries_by_id.get(id).map(Vec::as_slice)
    }

    #[inline]
    pub(crate) fn contains(&self, id: &str) -> bool {
        self.get(id).is_some()
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.0.as_ref().map_or(0, |map| map.entry_count)
    }

    pub(crate) fn count_keys(&self) -> usize {
        self.0.as_ref().map_or(0, |map| map.entries_by_id.len())
    }

    /// Returns the encoded size of the entries.
    pub(crate) fn count_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |map| map.byte_count)
    }

    pub(crate) fn iter_keys(&self) -> impl Iterator<Item = (&Box<str>, &Vec<OwnedEntry>)> {
        self.0.iter().flat_map(|map| &map.entries_by_id)
    }

    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.iter_keys().flat_map(|(_, entries)| entries).map(OwnedEntry::to_entry)
    }

    /// Replaces the entries of `id`.
    pub(crate) fn set_entries(&mut self, id: &str, entries: Vec<OwnedEntry>) {
        if self.get(id).unwrap_or_default() == entries {
            return;
        }
        let measure = |entries: &[OwnedEntry]| entries.iter().map(|entry| entry.encoded.len()).sum::<usize>();
        let map = self.0.get_or_insert_default();
        let previous = map.entries_by_id.remove(id).unwrap_or_default();
        map.entry_count = map.entry_count + entries.len() - previous.len();
        map.byte_count = map.byte_count + measure(&entries) - measure(&previous);
        map.entries_by_id.extend((!entries.is_empty()).then(|| (id.into(), entries)));
        map.changed_ids.push(id.into());
    }

    #[inline]
    pub(crate) fn has_changes(&self) -> bool {
        self.0.as_ref().is_some_and(|map| !map.changed_ids.is_empty())
    }

    /// Returns the keys that have changed since the last call.
    pub(crate) fn take_changes(&mut self) -> Vec<SiblingKey> {
        let ids = self.0.as_mut().map(|map| std::mem::take(&mut map.changed_ids)).unwrap_or_default();
        let changes = ids.into_iter().map(|id| (self.get(&id).unwrap_or_default().to_vec(), id));
        let changes = changes.map(|(entries, id)| (id, entries)).collect();
        self.0.take_if(|map| map.entries_by_id.is_empty());
        changes
    }
}

/// A verdict has a dot of its own, but supersedes only what the client's write that it repeats has superseded, and
/// that write's entries from its own table. One from another table stays, as the proof that no other history has
/// deleted the row.
fn is_superseded(lineage: &Lineage, earlier: &Entry<'_>, later: &Entry<'_>) -> bool {
    let write_dot = later.change.get_write_dot(later.dot);
    let is_same_line = earlier.dot.writer == later.dot.writer
        || (earlier.change.get_write_dot(earlier.dot) == write_dot
            && !lineage.have_different_tables(earlier.dot.writer, later.dot.writer));
    lineage.is_before(earlier.dot, if is_same_line { later.dot } else { write_dot })
}

/// Returns whether the boot of `dot` has ended before that of its sibling `other`. That holds if only the latter is the live
/// boot, or if neither is and only the latter has learned of both dots.
fn is_of_earlier_boot(history: &History, dot: Dot, other: Dot) -> bool {
    let (boot_id, other_boot_id) = (history.find_boot_id(dot), history.find_boot_id(other));
    let is_known = |dot, boot_id: Option<u64>| boot_id.is_some_and(|boot_id| history.is_known_to_boot(dot, boot_id));
    boot_id != other_boot_id
        && !history.is_of_live_boot(dot)
        && (history.is_of_live_boot(other) || (is_known(dot, other_boot_id) && !is_known(other, boot_id)))
}

/// Returns the entry that the key's row shows, and its standing. `entries` must not be empty.
///
/// Concurrent entries agree if all have one state, and the running ones differ only in verdicts, apart from those of an
/// [earlier boot](is_of_earlier_boot).
pub(crate) fn choose_shown_entry<'a>(history: &History, entries: &[Entry<'a>]) -> (Entry<'a>, Standing) {
    let get_write_dot = |entry: &Entry<'_>| entry.change.get_write_dot(entry.dot);
    let get_state = |entry: &Entry<'_>| entry.change.content.map(|content| content.state);
    let get_standing = |entry: &Entry<'_>| {
        let (id, write_dot) = (entry.change.id, get_write_dot(entry));
        let mut repeats = entries.iter().filter(|other| get_write_dot(other) == write_dot);
        let may_be_deleted = repeats.all(|repeat| history.may_be_deleted(id, repeat.dot, write_dot));
        entry.change.get_standing(history.derive_standing(entry.dot, write_dot, may_be_deleted))
    };
    // A verdict on a write that another has superseded counts only for the key's version. That write may be unseen.
    let is_obsolete = |entry: &&Entry<'_>| {
        entries.iter().any(|other| {
            let (lineage, write_dot) = (history.get_lineage(), get_write_dot(entry));
            lineage.is_unseen_dot_before(write_dot, get_write_dot(other))
                || history.is_superseded_by_successor(write_dot, get_write_dot(other))
                || (write_dot == get_write_dot(other) && lineage.is_before(entry.dot, other.dot))
        })
    };
    let candidates = || entries.iter().filter(|entry| !is_obsolete(entry));
    let is_of_last_boot = |entry: &Entry<'_>| {
        history.is_of_live_boot(entry.dot)
            || (get_standing(entry) != Standing::Removed
                && !candidates().any(|other| is_of_earlier_boot(history, entry.dot, other.dot)))
    };
    let get_priority = |entry: &&Entry<'_>| {
        let (standing, is_running) = (get_standing(entry), get_state(entry) == Some(State::Running as u8));
        let is_failing = !entry.change.is_routable();
        (
            standing != Standing::Removed,
            !is_running,
            standing == Standing::Current,
            is_of_last_boot(entry),
            is_failing,
            entry.dot.version,
            entry.dot,
        )
    };
    let shown = *candidates().max_by_key(get_priority).unwrap_or(&entries[0]);
    let get_written_fields = |entry: &Entry<'a>| {
        let Health { ttl_seconds, check, .. } = Health::decode(entry.change.content?.health);
        Some((Content { health: &[], ..entry.change.content? }, ttl_seconds, check))
    };
    let disagrees = |other: &Entry<'a>| {
        let is_rival = get_state(other) == Some(State::Running as u8) && is_of_last_boot(other);
        get_state(other) != get_state(&shown)
            || other.change.has_conflict_verdict()
            || (is_rival && get_written_fields(other) != get_written_fields(&shown))
    };
    match get_standing(&shown) {
        standing if standing == Standing::Removed || !candidates().any(disagrees) => (shown, standing),
        _ => (shown, Standing::Conflict),
    }
}

impl Replica {
    /// Returns whether an entry of `boot_id` has a sibling of another boot that no writer of `boot_id` has in its past.
    pub(crate) fn has_unordered_siblings(&self, boot_id: u64) -> bool {
        let is_of_boot = |entry: &OwnedEntry| self.history.find_boot_id(entry.dot) == Some(boot_id);
        let is_unordered =
            |entry: &OwnedEntry| !is_of_boot(entry) && !self.history.is_known_to_boot(entry.dot, boot_id);
        self.siblings.iter_keys().any(|(_, entries)| entries.iter().any(is_of_boot) && entries.iter().any(is_unordered))
    }

    /// Passes the entries of `id` to `modify`, drops those that are then superseded, and writes the key's row.
    #[cold]
    pub(super) fn update_key(&mut self, store: &mut Store, id: &str, modify: impl FnOnce(&mut Vec<OwnedEntry>)) {
        let previous = Vec::from_iter(self.list_key_entries(store, id).into_iter().map(OwnedEntry::from));
        let mut candidates = previous.clone();
        modify(&mut candidates);
        // Of two entries with one dot, the first stays. The digests then expose the fork.
        candidates.sort_by_key(|entry| entry.dot);
        candidates.dedup_by_key(|entry| entry.dot);
        let candidates = Vec::from_iter(candidates.iter().map(OwnedEntry::to_entry));
        let is_kept = |entry: &Entry<'_>| {
            !self.history.is_deleted(id, entry.dot)
                && !candidates.iter().any(|later| is_superseded(self.history.get_lineage(), entry, later))
        };
        let entries = Vec::from_iter(candidates.iter().copied().filter(is_kept));
        previous.iter().for_each(|entry| self.account_replacement(Some(entry.to_entry().summarize()), None));
        entries.iter().for_each(|entry| self.account_replacement(None, Some(entry.summarize())));
        let is_row_the_entry = self.write_rendering(store, id, &entries) && entries.len() <= 1;
        self.siblings.set_entries(id, entries.into_iter().filter(|_| !is_row_the_entry).map(Into::into).collect());
    }

    /// Returns false if the table has no space for the row. Its outdated one is then a conflict until a later attempt.
    fn write_rendering(&mut self, store: &mut Store, id: &str, entries: &[Entry<'_>]) -> bool {
        let stored = store.get_table(self.index).get_row(self.index, id);
        if entries.is_empty() {
            if stored.is_some() {
                store.write_row(self.index, id, None);
            }
            return true;
        }
        let (shown, standing) = choose_shown_entry(&self.history, entries);
        let Some(mut row) = shown.change.to_row(self.owner, shown.dot, standing) else { return true };
        if entries.len() > 1 {
            // The checksum keeps a restart from taking the rendering for an entry, should it lack the siblings.
            row.version = entries.iter().map(|entry| entry.dot.version).max().unwrap_or(row.version);
            row.checksum = !shown.change.compute_checksum(self.owner, Dot::from(&row));
        }
        let has_content = stored.is_some_and(|stored| row == Row { standing, ..stored });
        if stored == Some(row) {
            return true;
        }
        if (!has_content || row.is_indexed()) && !store.try_reserve(self.index, 1, shown.change.count_bytes()) {
            store.set_standing(self.index, id, Standing::Conflict);
            self.history.changes.has_new_standings = true;
            return false;
        }
        if has_content {
            store.set_standing(self.index, id, standing)
        } else {
            self.store_row(store, store.get_table(self.index).find_row(self.index, row.id), &row)
        }
        true
    }
}
