//! The standings of rows whose writer lacked dots of an earlier one.

use std::ops::Range;

use zroute_table::Standing;

use super::deletes::WriterDeletes;
use super::dots::{DotSet, WriterId};
use super::history::{History, HistoryDelta};
use super::lineage::WriterRecord;
use crate::fixture::{BOOT_ID, WRITER, create_writer_record};

const SUCCESSOR: WriterId = WriterId(8);

/// [`WRITER`] has forgotten a delete at version 1025, and the base of [`SUCCESSOR`] lacks `missing_versions`.
fn create_history(missing_versions: Range<u64>) -> History {
    let (first, dots) = (create_writer_record(), DotSet::from(WRITER.get_dots(999..1030)));
    let added = dots.difference(&WRITER.get_dots(missing_versions).into());
    let second = WriterRecord { id: SUCCESSOR, start: 2000, parent: Some(WRITER), added, ..first.clone() };
    let deletes = vec![WriterDeletes { writer: WRITER, forgotten: 1025, ..WriterDeletes::default() }];
    let delta = HistoryDelta { records: vec![first, second], deletes, ..HistoryDelta::default() };
    let mut history = History::default();
    history.set_live_boot_id(BOOT_ID);
    assert!(history.join(&dots.union(&SUCCESSOR.get_dots(2000..2003).into()), &delta));
    history
}

#[test]
fn write_supersedes_the_forgotten_deletes_in_a_gap_of_its_base_and_a_verdict_does_not() {
    let (write, verdict) = (SUCCESSOR.get_dot(2001), SUCCESSOR.get_dot(2002));
    for (missing_versions, expected) in [(1010..1020, Standing::Current), (1020..1030, Standing::Conflict)] {
        let history = create_history(missing_versions);
        assert_eq!(history.get_standing("row", write, write), expected);
        assert_eq!(history.get_standing("row", verdict, write), expected);
        assert_eq!(history.get_standing("row", verdict, WRITER.get_dot(1005)), Standing::Conflict);
    }
}
