//! The summary that each member's latest heartbeat names.
//!
//! Every age travels with a one-byte tag, which its member changes with its summary. The summary itself crosses a link
//! once, or again on request. So liveness never waits for a summary, and a node knows when it lacks one.
//!
//! Two equal tags name one summary only if they are of one process and too close in time for the tag to have wrapped. A new
//! process can draw its predecessor's tag, so a node that sees the process change repeats the summary with every age, until
//! a neighbor that has had none of them counts the member as dead.

use std::collections::BTreeMap;

use zroute_table::OwnerIndex;

use super::MAX_AGE;
use super::clock::Millis;
use crate::wire::Summary;

/// A process changes its tag at most once in this time, and its heartbeat stands still until it may.
pub(super) const MIN_TAG_INTERVAL: Millis = 100;
/// So no tag repeats within this time.
pub(super) const TAG_LIFETIME: Millis = 250 * MIN_TAG_INTERVAL;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Tag {
    value: u8,
    /// The link map has a newer process, which may have drawn the same value.
    is_outdated: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    summary: Option<Summary>,
    /// The table's revision when `summary` arrived or was last repeated.
    revision: u64,
    /// Of the last summary that has arrived, or before the first, of the link record.
    incarnation: Option<u32>,
    /// The number of summaries that have arrived, up to its maximum.
    arrival_count: u8,
}

/// The summaries that accompany ages, by a revision of the table.
#[derive(Clone, Copy, Debug)]
pub(super) enum Selection {
    ArrivedAfter(u64),
    /// Without a member's first. After a start all summaries are recent, and repeating them would fill a slow link.
    ChangedAfter(u64),
}

impl Selection {
    pub(super) fn get_revision(self) -> u64 {
        let (Self::ArrivedAfter(revision) | Self::ChangedAfter(revision)) = self;
        revision
    }
}

/// A member whose tag or summary has changed, and the time of its previous heartbeat.
pub(super) type Change = (OwnerIndex, Millis);

/// Its lists are indexed by owner index.
#[derive(Debug, Default)]
pub(super) struct SummaryTable {
    /// Each packet reads these, so they are stored apart from `entries`. `None` for a member without a heartbeat.
    tags: Vec<Option<Tag>>,
    entries: Vec<Entry>,
    changes: Vec<Change>,
    /// The members whose summaries are repeated, and until when.
    repeated: BTreeMap<usize, Millis>,
    /// By owner index and boot, the last heartbeat within [`MAX_AGE`] before one of another or an unknown boot.
    displaced_times: BTreeMap<(usize, u32), Millis>,
}

impl SummaryTable {
    pub(super) fn insert_member(&mut self, index: usize) {
        self.tags.resize(self.tags.len().max(index + 1), None);
        self.entries.resize(self.tags.len(), Entry::default());
    }

    pub(super) fn remove_member(&mut self, index: usize) {
        (self.tags[index], self.entries[index]) = (None, Entry::default());
        self.changes.retain(|(changed, _)| usize::from(changed.0) != index);
        self.repeated.remove(&index);
        self.displaced_times.retain(|(displaced, _), _| *displaced != index);
    }

    pub(super) fn get_tag(&self, index: usize) -> Option<u8> {
        self.tags[index].map(|tag| tag.value)
    }

    /// Records that a member's link record has changed to the process `incarnation`.
    pub(super) fn observe_process(&mut self, index: usize, incarnation: u32) {
        if let (Some(tag), Some(summary)) = (&mut self.tags[index], &self.entries[index].summary) {
            tag.is_outdated = summary.process.incarnation != incarnation;
        }
        self.entries[index].incarnation.get_or_insert(incarnation);
    }

    pub(super) fn get_summary(&self, index: usize) -> Option<Summary> {
        self.entries[index].summary
    }

    /// Returns a member's summary if it is in `selection`. This node's own and the repeated ones are in each.
    pub(super) fn select_summary(&self, index: usize, selection: Selection) -> Option<Summary> {
        let entry = &self.entries[index];
        let is_first = || entry.arrival_count == 1 && entry.revision != u64::MAX && !self.repeated.contains_key(&index);
        let is_selected = entry.revision > selection.get_revision()
            && !(matches!(selection, Selection::ChangedAfter(_)) && is_first());
        entry.summary.filter(|_| is_selected)
    }

    /// Returns whether a member has a heartbeat whose summary has not arrived.
    pub(super) fn lacks_summary(&self, index: usize) -> bool {
        self.tags[index].is_some() && self.entries[index].summary.is_none()
    }

    pub(super) fn set_summary(&mut self, index: usize, tag: u8, summary: Option<Summary>, revision: u64) {
        self.tags[index] = Some(Tag { value: tag, is_outdated: false });
        let incarnation = summary.map(|summary| summary.process.incarnation).or(self.entries[index].incarnation);
        let arrival_count = self.entries[index].arrival_count.saturating_add(summary.is_some().into());
        self.entries[index] = Entry { summary, revision, incarnation, arrival_count };
    }

    /// Returns the time of a member's last heartbeat that named `boot`. The latest one has the time `alive_at`.
    pub(super) fn find_boot_time(&self, index: usize, boot: u32, alive_at: Millis) -> Option<Millis> {
        let is_latest = self.entries[index].summary.is_some_and(|summary| summary.process.boot == boot);
        is_latest.then_some(alive_at).or_else(|| self.displaced_times.get(&(index, boot)).copied())
    }

    /// Gives the repeated summaries the table's next `revision`, and returns their members.
    pub(super) fn repeat_summaries(&mut self, revision: u64) -> impl Iterator<Item = usize> {
        self.repeated.keys().for_each(|index| self.entries[*index].revision = revision);
        self.repeated.keys().copied()
    }

    pub(super) fn remove_expired_entries(&mut self, now: Millis) {
        self.repeated.retain(|_, ends_at| now < *ends_at);
        self.displaced_times.retain(|_, time| now < *time + MAX_AGE);
    }

    /// Records that a heartbeat with `summary` replaces one of `previous_time`.
    fn observe_replacement(&mut self, index: usize, summary: Option<Summary>, previous_time: Millis, now: Millis) {
        let (entry, process) = (self.entries[index], summary.map(|summary| summary.process));
        if process.zip(entry.incarnation).is_some_and(|(process, previous)| process.incarnation != previous) {
            self.repeated.insert(index, now + MAX_AGE);
        }
        if let Some(previous) = entry.summary.map(|summary| summary.process.boot)
            && process.is_none_or(|process| process.boot != previous)
        {
            self.displaced_times.insert((index, previous), previous_time);
        }
    }

    /// Takes the tag and the summary of a heartbeat of `time`. Unless that is after the `previous_time` of its member, it
    /// can only supply a missing summary. Returns whether anything has changed.
    #[inline]
    pub(super) fn merge_summary(
        &mut self,
        index: usize,
        (tag, summary): (u8, Option<Summary>),
        (time, previous_time): (Millis, Millis),
        now: Millis,
        revision: u64,
    ) -> bool {
        let (is_newer, may_have_wrapped) = (time > previous_time, time.min(previous_time) + TAG_LIFETIME <= now);
        let is_new = if self.tags[index] == Some(Tag { value: tag, is_outdated: false }) && !may_have_wrapped {
            summary.is_some() && self.entries[index].summary.is_none_or(|held| is_newer && Some(held) != summary)
        } else {
            is_newer
        };
        if is_new {
            self.observe_replacement(index, summary, previous_time, now);
            self.set_summary(index, tag, summary, revision);
            self.changes.push((OwnerIndex(index as u16), previous_time));
        }
        is_new
    }

    pub(super) fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }
}
