//! The retirement of a name's earliest writers, which keeps their number below the limit.
//!
//! The owner first writes again whatever those writers still hold, so that its history means the same without them. It
//! then drops their records and dots, and publishes the bound in the name's [removal](super::removal). No replica accepts
//! a retired writer again, and one that has any is fetched anew.

use super::dots::{DotSet, WriterId};
use super::history::{History, HistoryDelta};
use super::lineage::WriterRecord;
use crate::encoding::{HashMap, HashSet};

impl HistoryDelta {
    /// Drops the writers that start below `retired_end`, and returns their ids. The delta must have all records.
    pub(crate) fn retire_writers(&mut self, retired_end: u64) -> HashSet<WriterId> {
        let retired = self.records.extract_if(.., |record| record.start < retired_end);
        let retired: HashMap<WriterId, WriterRecord> = retired.map(|record| (record.id, record)).collect();
        let is_kept = |id| !retired.contains_key(&id);
        for record in &mut self.records {
            record.added = record.added.select_writers(is_kept);
            // Of a retired parent's base, only the writer without a record remains.
            let mut parent = record.parent.take_if(|parent| !is_kept(*parent));
            while let Some(ancestor) = parent.and_then(|id| retired.get(&id)) {
                record.added.insert_all(&ancestor.added.select_writer(WriterId::LEGACY));
                parent = ancestor.parent;
            }
        }
        self.described = self.described.select_writers(is_kept);
        self.deletes.retain(|deletes| is_kept(deletes.writer));
        self.settings.retain(|entry| is_kept(entry.dot.writer));
        retired.into_keys().collect()
    }
}

impl History {
    /// Returns whether it still has a writer that its removal retires.
    pub(crate) fn has_retired_writers(&self) -> bool {
        let retired_end = self.get_retired_end();
        retired_end > 0 && self.get_lineage().iter_records().any(|record| record.start < retired_end)
    }

    /// Drops those writers. No entry may have one of their dots.
    pub(crate) fn drop_retired_writers(&mut self) {
        let mut delta = self.copy_unseen(&DotSet::default());
        delta.retire_writers(self.get_retired_end());
        self.clear();
        self.join(&delta.described, &delta);
    }

    /// Returns whether `writer` has a record that starts below `version`.
    pub(crate) fn starts_below(&self, writer: WriterId, version: u64) -> bool {
        self.get_lineage().find_record(writer).is_some_and(|record| record.start < version)
    }
}
