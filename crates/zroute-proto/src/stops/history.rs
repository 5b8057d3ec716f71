//! The name of a process's dots, and the comparison of a replica with it.
//!
//! Versions alone do not name dots, since a name can have several histories. A writer does, except between a merge or a
//! verdict ahead of the log and the next writer. A hash of the dots covers those periods.

use crate::identity::dots::DotSet;
use crate::identity::history::History;
use crate::wire::HistoryId;

fn hash_dots(dots: &DotSet, end: u64) -> u32 {
    dots.select_versions_below(end).compute_hash() as u32
}

/// Names the committed dots below `end` of an owner that has applied `history`.
pub(super) fn identify_history(history: &History, end: u64, list_committed_dots: impl FnOnce() -> DotSet) -> HistoryId {
    let (lineage, writer) = (history.get_lineage(), history.get_lineage().get_last_writer());
    let has_merged_dots = lineage.count_records() > 0 && !lineage.is_after_all_others(writer);
    // A transaction that is still being applied leaves a gap only in `history`.
    let dots = (has_merged_dots || history.has_gap()).then(list_committed_dots);
    let dots = dots.filter(|dots| has_merged_dots || !dots.is_superset(&history.list_missing_dots()));
    HistoryId { writer, dot_hash: dots.map(|dots| hash_dots(&dots, end)) }
}

/// Returns a version below which `replica` has all dots that [`identify_history`] has named `id` for `end`.
pub(super) fn find_complete_end(replica: &History, id: HistoryId, end: u64) -> u64 {
    let (lineage, seen) = (replica.get_lineage(), replica.get_seen());
    match id.dot_hash {
        Some(hash) if hash == hash_dots(seen, end) => end,
        None if lineage.has_base(id.writer) => replica.get_watermark(id.writer),
        None => {
            lineage.compute_base(id.writer).difference(seen).iter_ranges().map(|range| range.start).min().unwrap_or(0)
        }
        Some(_) => 0,
    }
}
