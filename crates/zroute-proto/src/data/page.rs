//! The pages in which a snapshot travels, and the receiver's record of them.
//!
//! The sender keeps no state. It answers each request from its rows at that moment: with a [`Page`] of the lowest
//! versions that the receiver lacks, or with a [`Snapshot`] once the rest fits. That snapshot lists every version that
//! the sender holds, so together with the pages it is the sender's state at one instant.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::change::{Change, ChangeIter};
use super::replica::{Entry, PREFETCH_BATCH_ENTRIES, Replica};
use super::snapshot::Snapshot;
use super::store::Store;
use crate::encoding::HashMap;
use crate::identity::dots::{Dot, DotRange, DotSet, WriterId, deserialize_seen_dots};
use crate::limits::{MAX_PAGE_BYTES, MAX_VERSION_RANGES};
use crate::rejection::{InputError, RejectionReason};
use crate::storage::Usage;
use crate::timers::{Time, millis};

/// Size of a transfer's first page, and the least size of later ones.
const MIN_PAGE_BYTES: usize = 32 << 10;
/// Pages are sized to take this much longer than the smallest, which is how long another owner's reply waits behind one.
const PAGE_TIME: Duration = millis(1000);
/// A short burst says little about a link's rate, so a page is at most this many times the previous one.
const MAX_PAGE_GROWTH: usize = 8;
/// Upper bound on an entry's encoding besides its id, app and metadata.
const ENTRY_OVERHEAD_BYTES: usize = 38;

/// What a receiver asks for next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageRequest {
    /// Dots whose entries the receiver has from earlier pages.
    #[serde(deserialize_with = "deserialize_seen_dots")]
    pub skipped: DotSet,
    /// Size of the entries in the reply, which has at least one. The sender lowers it to [`MAX_PAGE_BYTES`].
    pub max_bytes: u32,
    /// In a repeated query, the milliseconds since the first one.
    pub retry_offset_ms: u32,
}

impl Default for PageRequest {
    fn default() -> Self {
        Self { skipped: DotSet::default(), max_bytes: MIN_PAGE_BYTES as u32, retry_offset_ms: 0 }
    }
}

/// Some entries of a snapshot that does not fit in one reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The entries. Its `held` lists only them.
    pub snapshot: Snapshot,
    /// Versions that the page accounts for. The sender holds no entry of one that is not in the page.
    #[serde(deserialize_with = "deserialize_seen_dots")]
    pub covered: DotSet,
    /// All of the owner's rows at the sender, so that a receiver refuses at once what cannot fit.
    pub owner_usage: Usage,
    /// The [`PageRequest::retry_offset_ms`] of the query that it answers, which tells a lost message from a slow one.
    pub retry_offset_ms: u32,
}

impl Page {
    /// Checks the sets against each other. [`Snapshot::validate`] checks the entries.
    pub(crate) fn validate_sets(&self) -> Result<(), InputError> {
        let Snapshot { seen, held, sent, .. } = &self.snapshot;
        if sent.is_empty() || held != sent || !self.covered.is_superset(sent) || !seen.is_superset(&self.covered) {
            return Err(RejectionReason::Malformed.with_detail("a page's version sets contradict each other"));
        }
        Ok(())
    }

    /// Returns the lowest entries that are not `skipped`: at least one, and otherwise at most `max_bytes`.
    pub(crate) fn select_entries(&self, skipped: &DotSet, max_bytes: usize) -> Option<Self> {
        let Snapshot { owner, sent, .. } = &self.snapshot;
        if skipped.is_superset(sent) {
            return None;
        }
        if !skipped.intersects(&self.covered) && self.snapshot.entries.len() <= max_bytes {
            return Some(self.clone());
        }
        // Subtraction keeps a mismatch between the stored checksums and the entries.
        let (mut entries, mut checksum, mut end) = (Vec::new(), self.snapshot.checksum, Dot::MAX);
        for (dot, change) in self.snapshot.iter_entries() {
            if dot < end && !skipped.contains(dot) {
                let previous_length = entries.len();
                change.encode(&mut entries);
                if previous_length == 0 || entries.len() <= max_bytes {
                    continue;
                }
                entries.truncate(previous_length);
                end = dot;
            }
            checksum = checksum.wrapping_sub(change.compute_checksum(*owner, dot));
        }
        let select_dots = |set: &DotSet| set.difference(skipped).select_below(end);
        let (sent, entries) = (select_dots(sent), entries.into());
        let snapshot = Snapshot { held: sent.clone(), sent, entries, checksum, ..self.snapshot.clone() };
        Some(Self { snapshot, covered: select_dots(&self.covered), ..*self })
    }
}

/// What a last reply must tell of the dots that its receiver has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReplyScope {
    /// Which of them the sender holds, as a comparison of two replicas needs.
    State,
    /// Only what the unseen dots have ended, so the reply may be a [difference](super::difference).
    Changes,
}

/// The answer to a [`PageRequest`].
#[derive(Debug)]
pub(crate) enum PageReply {
    Page(Box<Page>),
    Last(Box<Snapshot>),
}

impl PageReply {
    pub(crate) fn get_snapshot(&self) -> &Snapshot {
        match self {
            Self::Page(page) => &page.snapshot,
            Self::Last(snapshot) => snapshot,
        }
    }
}

/// An entry that a page may hold.
pub(crate) struct EntryKey<'a> {
    pub dot: Dot,
    pub id: &'a str,
    pub byte_count: usize,
}

impl<'a> From<Entry<'a>> for EntryKey<'a> {
    fn from(Entry { dot, change, .. }: Entry<'a>) -> Self {
        Self { dot, id: change.id, byte_count: change.count_bytes() + ENTRY_OVERHEAD_BYTES }
    }
}

impl Replica {
    /// Builds the reply for a peer that has the dots `seen`. The entries of `skipped`, which includes those, are left out.
    pub(crate) fn build_page(
        &self,
        store: &Store,
        seen: &DotSet,
        skipped: &DotSet,
        max_bytes: usize,
        scope: ReplyScope,
    ) -> PageReply {
        let max_bytes = max_bytes.min(MAX_PAGE_BYTES);
        let is_selected = |writer_id, version| !skipped.contains(WriterId(writer_id).get_dot(version));
        let start = self.get_seen().difference(skipped).iter().next().unwrap_or(Dot::MAX);
        let (table, page_row_count) = (store.get_table(self.index), max_bytes / ENTRY_OVERHEAD_BYTES);
        let rows = table.iter_ordered_rows(self.index, (start.writer.0, start.version), is_selected, page_row_count);
        let mut rows = rows.filter(|row| !self.siblings.contains(row.id)).map(Entry::from).peekable();
        let mut siblings = Vec::from_iter(self.siblings.iter_entries().filter(|entry| !skipped.contains(entry.dot)));
        siblings.sort_unstable_by_key(|entry| Reverse(entry.dot));
        let mut take_entry =
            || siblings.pop_if(|sibling| rows.peek().is_none_or(|row| sibling.dot < row.dot)).or_else(|| rows.next());

        let (mut builder, mut byte_count) = (PageBuilder::default(), 0);
        while let Some(entry) = take_entry() {
            byte_count += EntryKey::from(entry).byte_count;
            if byte_count > max_bytes && !builder.entries.is_empty() {
                let page = self.convert_to_page(store, builder.finish(self), skipped);
                return PageReply::Page(Box::new(Page { covered: page.covered.select_below(entry.dot), ..page }));
            }
            builder.push_entry(&entry);
        }
        let last = builder.finish(self);
        let history = self.history.copy_unseen(seen);
        let held = if skipped.is_empty() {
            last.sent.clone()
        } else if scope == ReplyScope::Changes && skipped == seen && self.can_send_difference(&history) {
            last.seen.difference(&history.described).union(&last.sent)
        } else {
            self.list_held_dots(store)
        };
        PageReply::Last(Box::new(Snapshot { held, history, ..last }))
    }

    /// Applies the staged entries that the sender of `last` still holds. Each page is freed once it is applied, since
    /// the rows that are captured for watchers and preserved for readers grow meanwhile.
    pub(crate) fn apply_pages(&mut self, store: &mut Store, mut transfer: Transfer, last: &Snapshot) {
        for page in transfer.take_pages() {
            self.apply_entries(store, page.iter_entries().filter(|(dot, _)| last.held.contains(*dot)));
        }
    }

    /// Returns the dots of all entries, without decoding any row unless there are siblings.
    fn list_held_dots(&self, store: &Store) -> DotSet {
        let mut dots = Vec::new();
        if self.siblings.count_entries() > 0 {
            dots.extend(self.iter_entries(store, |_| true).map(|entry| entry.dot));
        } else {
            let record_dot = |writer_id, version| {
                dots.push(WriterId(writer_id).get_dot(version));
                false
            };
            store.get_table(self.index).iter_selected_rows(self.index, record_dot).for_each(drop);
        }
        dots.sort_unstable();
        dots.into_iter().collect()
    }

    /// Converts the last reply for `skipped` into a page, which another last reply must follow. It has all writers, so
    /// that any requester can use it.
    pub(crate) fn convert_to_page(&self, store: &Store, last: Snapshot, skipped: &DotSet) -> Page {
        let snapshot =
            Snapshot { held: last.sent.clone(), history: self.history.copy_writers(&DotSet::default()), ..last };
        let owner_usage =
            Usage { row_count: store.get_table(self.index).get_row_count(self.index), byte_count: self.row_bytes };
        Page { snapshot, covered: self.get_seen().difference(skipped), owner_usage, retry_offset_ms: 0 }
    }

    /// Returns a snapshot without a history that holds and sends the entries of `keys`, which must ascend by dot.
    ///
    /// `replaced_rows` has the encoded entries of `keys` that the replica no longer holds.
    pub(crate) fn copy_page(
        &self,
        store: &Store,
        keys: &[EntryKey<'_>],
        replaced_rows: &HashMap<Dot, Vec<u8>>,
    ) -> Snapshot {
        let mut builder = PageBuilder::default();
        for batch in keys.chunks(PREFETCH_BATCH_ENTRIES) {
            store.get_table(self.index).prefetch_rows(batch.iter().map(|key| (self.index, key.id)));
            for &EntryKey { dot, id, .. } in batch {
                let find_replaced_entry = || {
                    let change = ChangeIter(replaced_rows.get(&dot)?).next()?;
                    Some(Entry { dot, change, checksum: change.compute_checksum(self.owner, dot) })
                };
                let held = self.list_key_entries(store, id).into_iter().find(|entry| entry.dot == dot);
                let entry =
                    held.or_else(find_replaced_entry).expect("each key is held, or was preserved when it was replaced");
                builder.push_entry(&entry);
            }
        }
        builder.finish(self)
    }
}

/// Encodes entries that ascend by dot.
#[derive(Default)]
struct PageBuilder {
    dots: DotSet,
    /// The last consecutive dots, which are not yet in `dots`.
    run: DotRange,
    entries: Vec<u8>,
    checksum: u32,
}

impl PageBuilder {
    #[inline]
    fn push_entry(&mut self, entry: &Entry<'_>) {
        if self.run.writer.get_dot(self.run.end) == entry.dot {
            self.run.end += 1;
        } else {
            self.dots.insert(std::mem::replace(&mut self.run, entry.dot.into()));
        }
        entry.change.encode(&mut self.entries);
        self.checksum = self.checksum.wrapping_add(entry.checksum);
    }

    /// Returns a snapshot without a history that holds and sends the entries.
    fn finish(mut self, replica: &Replica) -> Snapshot {
        self.dots.insert(self.run);
        let (sent, entries, checksum) = (self.dots, self.entries.into(), self.checksum);
        let (owner, seen, held) = (replica.owner, replica.get_seen().clone(), sent.clone());
        Snapshot { owner, seen, held, sent, entries, checksum, history: Default::default() }
    }
}

/// The pages that a receiver has of one snapshot.
#[derive(Debug, Default)]
pub(crate) struct Transfer {
    /// The union of the pages' states. A last reply that lacks part of it may hold entries which the pages left out.
    pub basis: DotSet,
    /// Versions that the pages account for.
    pub received: DotSet,
    /// The pages that are not in the table.
    pages: Vec<Snapshot>,
    staged_bytes: usize,
    page_bytes: usize,
    requested_at: Time,
    /// The part of a reply's delay that no smaller page avoids: the round trip, scheduling delays and the sender's scan.
    /// It is the least delay since the last request for [`MIN_PAGE_BYTES`].
    base_delay: Duration,
}

impl Transfer {
    /// Returns whether `snapshot` can follow the pages so far.
    pub(crate) fn is_continued_by(&self, snapshot: &Snapshot) -> bool {
        snapshot.seen.is_superset(&self.basis)
    }

    /// Returns the request for the next page.
    pub(crate) fn request_page(&mut self, now: Time) -> PageRequest {
        self.requested_at = now;
        self.repeat_request()
    }

    /// Returns the last request again. The page's delay still counts from the first, which it may be answering.
    pub(crate) fn repeat_request(&self) -> PageRequest {
        PageRequest {
            skipped: self.received.clone(),
            max_bytes: self.page_bytes.max(MIN_PAGE_BYTES) as u32,
            retry_offset_ms: 0,
        }
    }

    /// Records that the entries of `covered` are staged or loaded, and sizes the next page by the time that they took.
    ///
    /// Returns false, and changes nothing, if that is no progress or leaves too many ranges.
    pub(crate) fn record_page(&mut self, now: Time, covered: &DotSet) -> bool {
        let mut received = self.received.clone();
        received.insert_all(covered);
        if received == self.received || received.count_ranges() > MAX_VERSION_RANGES {
            return false;
        }
        let delay = now - self.requested_at;
        self.base_delay = if self.page_bytes <= MIN_PAGE_BYTES { delay } else { delay.min(self.base_delay) };
        let factor = (self.base_delay + PAGE_TIME).div_duration_f64(delay).min(MAX_PAGE_GROWTH as f64);
        let page_bytes = self.page_bytes.max(MIN_PAGE_BYTES) as f64 * factor;
        (self.received, self.page_bytes) = (received, (page_bytes as usize).min(MAX_PAGE_BYTES));
        true
    }

    pub(crate) fn stage_page(&mut self, page: Snapshot) {
        self.staged_bytes += page.count_bytes();
        self.pages.push(page);
    }

    pub(crate) fn get_staged_bytes(&self) -> usize {
        self.staged_bytes
    }

    pub(crate) fn get_pages(&self) -> &[Snapshot] {
        &self.pages
    }

    pub(crate) fn take_pages(&mut self) -> Vec<Snapshot> {
        self.staged_bytes = 0;
        std::mem::take(&mut self.pages)
    }

    /// Iterates over the staged entries that the sender of `last` still holds.
    pub(crate) fn iter_held_entries<'a>(&'a self, last: &'a Snapshot) -> impl Iterator<Item = (Dot, Change<'a>)> {
        let entries = self.pages.iter().flat_map(Snapshot::iter_entries);
        entries.filter(|(dot, _)| last.held.contains(*dot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{WRITER, create_changes};

    /// Returns the page size after one page for each of `fixed_delays_ms`, on a link with this rate.
    fn get_settled_page_bytes(bytes_per_second: f64, fixed_delays_ms: &[u64]) -> u32 {
        let (mut transfer, mut now) = (Transfer::default(), Time::ZERO);
        for (version, delay_ms) in (0..).zip(fixed_delays_ms) {
            let page_bytes = f64::from(transfer.request_page(now).max_bytes);
            now += millis(*delay_ms) + Duration::from_secs_f64(page_bytes / bytes_per_second);
            assert!(transfer.record_page(now, &WRITER.get_dot(version).into()));
        }
        transfer.request_page(now).max_bytes
    }

    #[test]
    fn selected_entries_are_valid_pages_that_add_up_to_the_original() {
        let (owner, ids) = (crate::NodeId(1), ["a", "b", "c", "d", "e"]);
        let (sent, mut entries, mut checksum) =
            (DotSet::from_iter([1, 3, 4, 6, 8].map(|version| WRITER.get_dot(version))), Vec::new(), 0u32);
        let upsert = create_changes("a");
        let content = upsert.iter().next().unwrap().content;
        for (dot, change) in sent.iter().zip(ids.map(|id| Change::new(id, content))) {
            change.encode(&mut entries);
            checksum = checksum.wrapping_add(change.compute_checksum(owner, dot));
        }
        let (max_bytes, seen, history) =
            (2 * entries.len() / ids.len(), WRITER.get_dots(1..20).into(), Default::default());
        let snapshot = Snapshot { owner, seen, held: sent.clone(), sent, entries: entries.into(), checksum, history };
        let mut page = Page {
            snapshot,
            covered: WRITER.get_dots(1..10).into(),
            owner_usage: Usage::default(),
            retry_offset_ms: 0,
        };
        let (mut skipped, mut selected_ids) = (DotSet::from(WRITER.get_dot(3)), Vec::new());
        while let Some(selected) = page.select_entries(&skipped, max_bytes) {
            assert!(selected.validate_sets().is_ok() && selected.snapshot.validate().is_ok());
            selected_ids.push(String::from_iter(selected.snapshot.iter_entries().map(|(_, change)| change.id)));
            skipped.insert_all(&selected.covered);
        }
        assert_eq!((selected_ids, skipped), (vec!["ac".to_owned(), "de".to_owned()], WRITER.get_dots(1..10).into()));

        page.snapshot.checksum ^= 1;
        let selected = page.select_entries(&DotSet::default(), 0).expect("a page has at least one entry");
        assert!(selected.snapshot.validate().is_err());
    }

    #[test]
    fn page_size_follows_the_rate_of_the_link() {
        let get_added_bytes = |rate| get_settled_page_bytes(rate, &[0; 10]) - MIN_PAGE_BYTES as u32;
        assert!((990..1010).contains(&get_added_bytes(1e3)));
        assert!((124_000..126_000).contains(&get_added_bytes(125e3)));
        assert_eq!(get_settled_page_bytes(1e9, &[0; 10]), MAX_PAGE_BYTES as u32);
    }

    #[test]
    fn page_size_does_not_depend_on_a_fixed_delay() {
        for delays_ms in [[2000; 40].to_vec(), [&[0; 10][..], &[2000; 40]].concat(), [&[9000][..], &[0; 10]].concat()] {
            assert_eq!(get_settled_page_bytes(1e9, &delays_ms), MAX_PAGE_BYTES as u32, "{delays_ms:?}");
            let page_bytes = get_settled_page_bytes(125e3, &delays_ms);
            assert!((150_000..165_000).contains(&page_bytes), "{page_bytes} bytes after {delays_ms:?}");
        }
    }
}
