//! Converts this node's own records from the order of application to the order of versions.
//!
//! A small transaction or a verdict can overtake an earlier transaction. The earlier change of a row then has no effect,
//! and the later one has a row before it that is not its predecessor.

use zroute_table::Row;

use super::encoding::{HistoryChange, HistoryEntries, HistoryEntry, append_change, append_gap, append_source};
use crate::encoding::HashMap;

fn iter_records(records: &[u8]) -> impl Iterator<Item = (HistoryEntry<'_>, bool)> {
    let mut entries = HistoryEntries::new(records);
    std::iter::from_fn(move || entries.take_record())
}

/// Returns the changes by version, each with the row that the previous version has left.
fn sort_changes(records: &[u8]) -> Vec<HistoryChange<'_>> {
    let (mut changes, mut rows) = (Vec::new(), HashMap::<&str, Option<Row<'_>>>::default());
    let mut highest_versions = HashMap::<&str, Option<u64>>::default();
    for (entry, has_effect) in iter_records(records) {
        let HistoryEntry::Change(change) = entry else { continue };
        let highest_version = highest_versions.entry(change.id).or_default();
        if has_effect {
            rows.entry(change.id).or_insert(change.before);
        }
        // The delete of an absent row takes effect if it has overtaken the row's creation.
        if has_effect || change.version < *highest_version || change.after.is_none() {
            changes.push(change);
        }
        *highest_version = change.version.max(*highest_version);
    }
    changes.sort_by_key(|change| change.version);
    changes.retain_mut(|change| {
        change.before = rows.insert(change.id, change.after).flatten();
        change.before.is_some() || change.after.is_some()
    });
    changes
}

fn encode_changes(changes: &[HistoryChange<'_>]) -> Vec<u8> {
    let mut output = Vec::new();
    for run in changes.chunk_by(|first, second| (first.time_ms, first.actor) == (second.time_ms, second.actor)) {
        append_source(&mut output, run[0].time_ms, run[0].owner, run[0].actor.map(str::as_bytes));
        for HistoryChange { id, version, before, after, .. } in run {
            append_change(&mut output, id, (before.as_ref(), after.as_ref()), version.unwrap_or(0));
        }
    }
    output
}

impl HistoryEntries<'_> {
    /// Returns this node's own `records` in the order of their versions, or `None` if they have that order. They must be
    /// all that has been applied after `start_version`. If they are not, the result ends with a gap.
    pub fn sort_records(records: &[u8], start_version: u64) -> Option<Vec<u8>> {
        let (mut highest_version, mut time_ms) = (start_version, 0);
        let (mut has_gap, mut is_sorted, mut has_earlier_version, mut has_superseded_change) =
            (false, true, false, false);
        for (entry, has_effect) in iter_records(records) {
            time_ms = entry.get_time_ms();
            match entry {
                HistoryEntry::Gap { .. } => has_gap = true,
                HistoryEntry::Change(HistoryChange { version, .. }) => {
                    let version = version.unwrap_or(highest_version);
                    is_sorted &= version > highest_version;
                    has_earlier_version |= version <= start_version;
                    has_superseded_change |= version < highest_version && !has_effect;
                    highest_version = highest_version.max(version);
                }
            }
        }
        // A catch-up has no order. 0.4.0 has stored an overtaken transaction apart, and without its superseded changes.
        if has_gap || has_earlier_version {
            return (!has_gap || has_superseded_change).then(|| {
                let mut records = records.to_vec();
                append_gap(&mut records, time_ms, None);
                records
            });
        }
        (!is_sorted).then(|| encode_changes(&sort_changes(records)))
    }
}
