//! The writes that clients sent, by row, and the conditions in which one may be lost.

use foldhash::HashMap;

use super::Run;
use super::intervals::Intervals;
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

    /// Returns whether no node that the owner can reach at `time` need hold `write`. That needs the loss of the owner's
    /// disk and table after the write, and that no node known to hold the write is up and connected with its table.
    /// Besides, the write may not have left the owner, or all tables were lost before it had recovered.
    pub(super) fn may_be_lost(&self, write: &Write, time: Time) -> bool {
        let mut losses = self.timeline.get_node(write.owner).copy_losses.iter();
        losses.any(|&loss| write.sent < loss && loss <= time && self.may_be_lost_at(write, loss, time))
    }

    fn may_be_lost_at(&self, write: &Write, loss: Time, time: Time) -> bool {
        let owner = self.timeline.get_node(write.owner);
        let recovery_start = loss.max(time - RECOVERY_TIME);
        let mut holders = self.holders.get(&(write.owner, write.stamp)).into_iter().flatten();
        let is_available = |&(node, since): &(u16, Time)| {
            let holder = self.timeline.get_node(node);
            since < recovery_start
                && !holder.has_lost_table(holder.find_table_time(since), time)
                && !holder.impaired.overlaps(recovery_start, time)
                && !self.timeline.is_separated(node, write.owner, recovery_start - RECOVERY_TIME, time)
        };
        if holders.any(is_available) {
            return false;
        }
        let network_faults = owner.cut_off.iter().chain(owner.lossy.iter());
        let unreachable: Intervals =
            owner.impaired.iter().chain(network_faults.map(|(start, end)| (start, end + RECOVERY_TIME))).collect();
        unreachable.find_gap(write.finished, loss, REPLICATION_TIME).is_none()
            || self.timeline.are_all_tables_lost(write.sent.max(loss - RECOVERY_TIME), loss + RECOVERY_TIME)
                && !self.has_copy_during_recovery(write, loss)
    }

    /// Returns whether another node and the network had no fault from before `write` until the start at `loss` was
    /// ready, and the owner's disk could store what it recovered.
    fn has_copy_during_recovery(&self, write: &Write, loss: Time) -> bool {
        let owner = self.timeline.get_node(write.owner);
        let ready_time = owner.down.list_overlapping(loss, loss).last().map_or(NEVER, |down| down.1);
        let is_absent = |faults: &Intervals| !faults.overlaps(write.sent - RECOVERY_TIME, ready_time);
        let mut nodes = self.list_nodes().map(|node| self.timeline.get_node(node));
        is_absent(&owner.disk_faults)
            && is_absent(&self.timeline.network_faults)
            && is_absent(&self.timeline.peak_loads)
            && nodes.any(|node| is_absent(&node.impaired) && is_absent(&node.full_tables))
    }
}
