//! The writes that clients sent, by row.

use foldhash::HashMap;

use super::Run;
use super::timeline::NEVER;
use crate::history::{Event, Outcome, Record};
use crate::plan::{SECOND, Time, format_time};
use crate::rows::{RowKey, Stamp, is_malformed};

/// By P3, a write has left an owner that was healthy for this long after it.
pub(super) const REPLICATION_TIME: Time = 2 * SECOND;
/// The time that a node may need to reconnect after a fault.
pub(super) const RECOVERY_TIME: Time = 10 * SECOND;

#[derive(Debug)]
pub(super) struct Write {
    pub owner: u16,
    pub stamp: Stamp,
    pub indexes: Vec<u32>,
    pub sent: Time,
    /// [`NEVER`] if the recorder ended first.
    pub finished: Time,
    pub outcome: Outcome,
}

impl Write {
    pub(super) fn is_acknowledged_by(&self, time: Time) -> bool {
        matches!(self.outcome, Outcome::Acknowledged { .. }) && self.finished <= time
    }

    pub(super) fn may_take_effect(&self) -> bool {
        !is_malformed(self.stamp) && !matches!(self.outcome, Outcome::Refused { status: 400..500, .. })
    }

    pub(super) fn describe(&self) -> String {
        format!("write {} (sent at {}, {:?})", self.stamp, format_time(self.sent), self.outcome)
    }
}

#[derive(Default)]
pub(super) struct Writes {
    /// In the order in which they were sent.
    pub all: Vec<Write>,
    /// For each owner and row index, the positions in `all` of the writes that may take effect.
    rows: HashMap<u16, HashMap<u32, Vec<usize>>>,
}

impl Writes {
    pub(super) fn build(records: &[Record]) -> Self {
        let mut writes = Self::default();
        let mut positions = HashMap::default();
        for &Record { time, node: owner, ref event } in records {
            match *event {
                Event::WriteSent { stamp, ref indexes } => {
                    positions.insert((owner, stamp), writes.all.len());
                    let (indexes, outcome) = (indexes.to_vec(), Outcome::Unknown);
                    writes.all.push(Write { owner, stamp, indexes, sent: time, finished: NEVER, outcome });
                }
                Event::WriteFinished { stamp, ref outcome } => {
                    let write = &mut writes.all[positions[&(owner, stamp)]];
                    (write.finished, write.outcome) = (time, outcome.clone());
                }
                _ => {}
            }
        }
        for (position, write) in writes.all.iter().enumerate().filter(|(_, write)| write.may_take_effect()) {
            let rows = writes.rows.entry(write.owner).or_default();
            write.indexes.iter().for_each(|&index| rows.entry(index).or_default().push(position));
        }
        writes
    }

    /// Returns the writes of a row that may take effect, from the stamp `first_stamp` on.
    pub(super) fn list_row_writes(&self, key: RowKey, first_stamp: Stamp) -> impl DoubleEndedIterator<Item = &Write> {
        let positions = self.rows.get(&key.owner).and_then(|rows| rows.get(&key.index)).map_or(&[][..], Vec::as_slice);
        let first = positions.partition_point(|&position| self.all[position].stamp < first_stamp);
        positions[first..].iter().map(|&position| &self.all[position])
    }

    pub(super) fn find_write(&self, key: RowKey, stamp: Stamp) -> Option<&Write> {
        self.list_row_writes(key, stamp).next().filter(|write| write.stamp == stamp)
    }

    pub(super) fn list_written_indexes(&self, owner: u16) -> impl Iterator<Item = u32> {
        self.rows.get(&owner).into_iter().flat_map(|rows| rows.keys().copied())
    }
}

impl Run<'_> {
    /// Returns the last delete of the row with a stamp of at least `first_stamp` that was sent by `time`.
    pub(super) fn find_delete(&self, key: RowKey, first_stamp: Stamp, time: Time) -> Option<&Write> {
        let mut writes = self.writes.list_row_writes(key, first_stamp).rev();
        writes.find(|write| write.sent <= time && self.model.get_state(key, write.stamp).is_none())
    }
}
