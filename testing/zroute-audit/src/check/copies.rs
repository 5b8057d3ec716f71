//! What an owner must recover after the loss of its disk and its table, and which of its rows may be in conflict.
//!
//! These are the limits K13 and K27 of docs/guarantees.md, and its section on conflicts.

use std::cell::RefCell;

use foldhash::HashMap;

use super::Run;
use super::intervals::Intervals;
use super::timeline::NEVER;
use super::writes::{RECOVERY_TIME, REPLICATION_TIME, Write};
use crate::plan::{SECOND, Time};
use crate::rows::{RowKey, Stamp};

/// A healthy node's checkpoint has a change after 1 s, and further rows at 100,000 a second.
const CHECKPOINT_TIME: Time = 10 * SECOND;
/// A checkpoint that has failed is attempted again within this time.
const CHECKPOINT_RETRY_TIME: Time = 60 * SECOND;

/// The results of `may_be_lost_at` by owner, stamp, loss and time. The rows of a bulk write share one.
pub(super) type LossVerdicts = RefCell<HashMap<(u16, Stamp, Time, Time), bool>>;

fn extend_by_recovery((start, end): (Time, Time)) -> (Time, Time) {
    (start, end + RECOVERY_TIME)
}

impl Run<'_> {
    /// Returns the times at which `owner` cannot reach `node`. Starvation and loss do not count.
    fn find_silences(&self, owner: u16, node: u16) -> Intervals {
        let timeline = self.timeline.get_node(node);
        let cuts = self.timeline.cuts.iter().filter(|cut| cut.separates(node, owner));
        let cuts = cuts.map(|cut| extend_by_recovery((cut.start, cut.end)));
        timeline.dead.iter().chain(timeline.down.iter()).chain(cuts).collect()
    }

    /// Returns the time by which `owner`, whose start was at `loss`, has merged what `node` has held from `since` on.
    fn find_merge_time(&self, owner: u16, loss: Time, (node, since): (u16, Time)) -> Time {
        let (timeline, silences) = (self.timeline.get_node(owner), self.find_silences(owner, node));
        let ready_time = timeline.find_ready_time(loss);
        if since < loss && !silences.overlaps(loss, ready_time) && !timeline.disk_faults.overlaps(loss, ready_time) {
            return ready_time;
        }
        let obstacles: Intervals =
            silences.iter().chain(timeline.dead.iter()).chain(timeline.disk_faults.iter()).collect();
        obstacles.find_gap(since.max(loss), NEVER, RECOVERY_TIME).map_or(NEVER, |start| start + RECOVERY_TIME)
    }

    /// Returns whether `holder`, a node and the time from which it has a copy, has supplied that to `owner` by `time`.
    fn has_supplied_copy(&self, owner: u16, loss: Time, holder: (u16, Time), time: Time) -> bool {
        let (timeline, merge_time) = (self.timeline.get_node(holder.0), self.find_merge_time(owner, loss, holder));
        let mut table_losses =
            timeline.table_losses.iter().filter(|&&start| start >= timeline.find_table_time(holder.1));
        merge_time <= time && table_losses.all(|&start| start > merge_time || self.is_in_checkpoint(holder, start))
    }

    /// Returns whether the start of `node` at `start` finds in its checkpoint what it has held from `since` on.
    fn is_in_checkpoint(&self, (node, since): (u16, Time), start: Time) -> bool {
        let timeline = self.timeline.get_node(node);
        let (earliest_attempt, ready_time) = (since - CHECKPOINT_RETRY_TIME, timeline.find_ready_time(start));
        timeline.impaired.find_gap(since, start, CHECKPOINT_TIME).is_some()
            && !timeline.disk_losses.iter().any(|loss| (since..=start).contains(loss))
            && !timeline.disk_faults.overlaps(earliest_attempt, ready_time)
            && !timeline.full_tables.overlaps(since, ready_time)
    }

    /// Returns the time before `loss` by which P3 requires `node` to hold `write`.
    fn infer_arrival(&self, write: &Write, node: u16, loss: Time) -> Option<Time> {
        let (owner, holder) = (self.timeline.get_node(write.owner), self.timeline.get_node(node));
        let faults = [&holder.impaired, &holder.full_tables, &self.timeline.network_faults, &self.timeline.peak_loads];
        let faults: Intervals =
            faults.into_iter().flat_map(Intervals::iter).map(extend_by_recovery).chain(owner.impaired.iter()).collect();
        faults.find_gap(write.finished, loss, REPLICATION_TIME).map(|start| start + REPLICATION_TIME)
    }

    /// Returns whether the owner need not have `write` at `time`. That needs the loss of its disk and table after the
    /// write, and that every holder has lost its table and its checkpoint, or is out of reach.
    pub(super) fn may_be_lost(&self, write: &Write, time: Time) -> bool {
        let mut losses = self.timeline.get_node(write.owner).copy_losses.iter();
        losses.any(|&loss| write.sent < loss && loss <= time && self.may_be_lost_at(write, loss, time))
    }

    fn may_be_lost_at(&self, write: &Write, loss: Time, time: Time) -> bool {
        let mut verdicts = self.loss_verdicts.borrow_mut();
        let key = (write.owner, write.stamp, loss, time);
        *verdicts.entry(key).or_insert_with(|| self.may_lack_supplied_copy(write, loss, time))
    }

    fn may_lack_supplied_copy(&self, write: &Write, loss: Time, time: Time) -> bool {
        let owner = self.timeline.get_node(write.owner);
        let network_faults = owner.cut_off.iter().chain(owner.lossy.iter()).map(extend_by_recovery);
        let unreachable: Intervals = owner.impaired.iter().chain(network_faults).collect();
        // A write that has left its owner passes from table to table, so it ends only with all of them.
        if unreachable.find_gap(write.finished, loss, REPLICATION_TIME).is_some()
            && !self.timeline.are_all_tables_lost(write.sent.max(loss - RECOVERY_TIME), loss + RECOVERY_TIME)
        {
            return false;
        }
        let observed = self.holders.get(&(write.owner, write.stamp)).into_iter().flatten().copied();
        let inferred = self.list_nodes().filter_map(|node| Some((node, self.infer_arrival(write, node, loss)?)));
        !observed.chain(inferred).any(|holder| self.has_supplied_copy(write.owner, loss, holder, time))
    }

    /// Lists the starts at which `owner` had lost its disk and table, and no peer with an older table was in reach.
    pub(super) fn list_total_losses(&self, owner: u16) -> impl Iterator<Item = Time> {
        let timeline = self.timeline.get_node(owner);
        timeline.copy_losses.iter().copied().filter(move |&loss| {
            let is_supplied = |node| {
                self.has_supplied_copy(owner, loss, (node, loss - RECOVERY_TIME), timeline.find_ready_time(loss))
            };
            !self.list_nodes().any(is_supplied)
        })
    }

    /// Lists the periods in which `owner` routes no row from before the period, because it has lost its table without a reboot
    /// and cannot ask enough members: all after the loss of its disk, and otherwise a majority.
    pub(super) fn list_unverified_periods(&self, owner: u16) -> impl Iterator<Item = (Time, Time)> {
        let timeline = self.timeline.get_node(owner);
        let first_ready_time = timeline.find_ready_time(0);
        let losses = timeline.table_losses.iter().copied();
        losses.filter(move |loss| *loss > first_ready_time && !timeline.reboots.contains(loss)).filter_map(
            move |loss| {
                let peers = self.list_nodes().filter(|&node| node != owner);
                let mut times = Vec::from_iter(peers.map(|node| self.find_merge_time(owner, loss, (node, loss - 1))));
                times.sort_unstable();
                let required_count =
                    if timeline.copy_losses.contains(&loss) { times.len() } else { times.len().div_ceil(2) };
                Some((loss, times[required_count - 1])).filter(|(_, end)| *end > timeline.find_ready_time(loss))
            },
        )
    }

    /// Returns whether two histories may disagree on the row at `time`: its owner became ready while a node that had
    /// kept its table was out of reach, one history has written the row, and nobody has written it since they met.
    pub(super) fn may_conflict(&self, key: RowKey, time: Time) -> bool {
        let timeline = self.timeline.get_node(key.owner);
        let Some(latest) = self.writes.list_row_writes(key, 0).rfind(|write| write.is_acknowledged_by(time)) else {
            return false;
        };
        timeline.copy_losses.iter().filter(|&&loss| loss <= time).any(|&loss| {
            let ready_time = timeline.find_ready_time(loss);
            let is_late_holder = |node: u16| {
                let merge_time = self.find_merge_time(key.owner, loss, (node, loss - 1));
                ready_time < merge_time
                    && latest.sent < merge_time
                    && !self.timeline.get_node(node).has_lost_table(loss, ready_time)
            };
            (loss < latest.sent || self.may_be_lost_at(latest, loss, ready_time))
                && self.list_nodes().any(is_late_holder)
        })
    }
}
