//! The comparison of one replica with the summaries of its owner's stops.
//!
//! A replica covers a summary if it has all dots of that history below the summary's end. Behind a gap, as during a bulk
//! write or an overload, it does if it has applied as many live stops as the process has counted since its last covered
//! summary, or since its start.
//!
//! A process speaks only for itself: a summary of another boot than the routed one is never covered, and no summary
//! cancels the stops of another process of that boot.

use smallvec::SmallVec;

use super::deadline::StopDeadline;
use super::history::find_complete_end;
use crate::identity::dots::Dot;
use crate::identity::history::History;
use crate::timers::Time;
use crate::wire::{StopOrigin, Summary};

/// Beyond this many uncovered summaries, each replaces the last one and takes over its deadline.
const MAX_PENDING_SUMMARIES: usize = 32;
/// Further live stops are not counted, so the replica then needs all versions.
pub(super) const MAX_LIVE_STOPS: usize = 4096;

#[derive(Clone, Copy, Debug)]
struct PendingSummary {
    /// `None` if only its tag has arrived. A later summary then has to be covered.
    summary: Option<Summary>,
    deadline: StopDeadline,
    arrived_at: Time,
}

#[derive(Debug, Default)]
pub(super) struct ReplicaStops {
    /// The last summary that the replica has covered.
    covered: Option<Summary>,
    /// The last dots of the live stops that have arrived and are later than `covered`, in ascending order of version.
    live_stops: SmallVec<[Dot; 2]>,
    /// In the order of their arrival.
    pending: Vec<PendingSummary>,
    /// The uncovered summaries of other processes that have arrived before `covered`.
    orphaned: Vec<PendingSummary>,
}

fn is_of_live_boot(summary: &Summary, replica: &History) -> bool {
    summary.process.boot == replica.get_live_boot_id() as u32
}

fn has_all_dots(summary: &Summary, replica: &History) -> bool {
    find_complete_end(replica, summary.history, summary.stop_end) >= summary.stop_end
}

impl ReplicaStops {
    pub(super) fn prefetch_live_stops(&self) {
        self.live_stops
            .first()
            .into_iter()
            .chain(self.live_stops.last())
            .for_each(|dot| zroute_sys::prefetch_address(dot));
    }

    pub(super) fn add_live_stop(&mut self, last_dot: Dot) {
        if self.covered.is_none_or(|covered| last_dot.version >= covered.stop_end)
            && self.live_stops.len() < MAX_LIVE_STOPS
            && let Err(position) = self.find_live_stop(last_dot.version)
        {
            self.live_stops.insert(position, last_dot);
        }
    }

    /// Searches `live_stops`. Nearly every new one belongs at the end.
    fn find_live_stop(&self, version: u64) -> Result<usize, usize> {
        match self.live_stops.last() {
            Some(last) if last.version >= version => self.live_stops.binary_search_by_key(&version, |dot| dot.version),
            _ => Err(self.live_stops.len()),
        }
    }

    pub(super) fn add_summary(&mut self, summary: Option<Summary>, arrived_at: Time, deadline: StopDeadline) {
        match self.pending.get_mut(MAX_PENDING_SUMMARIES - 1) {
            Some(last) => (last.summary, last.arrived_at) = (summary, arrived_at),
            None => self.pending.push(PendingSummary { summary, deadline, arrived_at }),
        }
    }

    pub(super) fn clear_summaries(&mut self) {
        (self.pending, self.orphaned) = Default::default();
    }

    /// Removes the summaries of earlier processes if one is due at `time`, and returns whether it was. Their stops may be
    /// lost, which only the owner's answer can tell.
    pub(super) fn take_overdue_orphans(&mut self, time: Time) -> bool {
        self.orphaned.first().is_some_and(|orphan| orphan.deadline.masks_at <= time)
            && !std::mem::take(&mut self.orphaned).is_empty()
    }

    /// Removes each summary that `replica` covers, the earlier ones of its process, and those of earlier processes that
    /// have arrived before the owner's `answer_time`. Returns the first deadline that remains.
    pub(super) fn remove_covered_summaries(&mut self, replica: &History, answer_time: Time) -> Option<StopDeadline> {
        let mut position = 0;
        while let Some(&PendingSummary { summary, .. }) = self.pending.get(position) {
            position += 1;
            if let Some(covered) = summary.filter(|summary| self.cover_summary(*summary, replica)) {
                let earlier = self.pending.drain(..std::mem::take(&mut position));
                self.orphaned.extend(earlier.filter(|pending| pending.summary.is_some()));
                self.orphaned.retain(|orphan| orphan.summary.is_none_or(|summary| summary.process != covered.process));
            }
        }
        let is_missing = |summary: Summary| is_of_live_boot(&summary, replica) && !has_all_dots(&summary, replica);
        self.orphaned.retain(|orphan| orphan.arrived_at >= answer_time && orphan.summary.is_none_or(is_missing));
        if let [first, .., last] = self.orphaned[..]
            && self.orphaned.len() > MAX_PENDING_SUMMARIES
        {
            self.orphaned = vec![PendingSummary { summary: None, deadline: first.deadline, ..last }];
        }
        let deadline = self.orphaned.iter().chain(self.pending.first()).map(|pending| pending.deadline).min();
        if deadline.is_none() {
            self.clear_summaries();
        }
        deadline
    }

    /// Returns whether `replica` covers `summary`, and if so counts from it.
    fn cover_summary(&mut self, summary: Summary, replica: &History) -> bool {
        if !is_of_live_boot(&summary, replica) {
            return false;
        }
        let previous = self.covered.filter(|covered| covered.process == summary.process);
        // A heartbeat over a fast path can replace a later one, whose time was a looser bound.
        if previous.is_some_and(|previous| summary.stop_count < previous.stop_count) {
            return true;
        }
        let stops = &self.live_stops[..self.live_stops.partition_point(|dot| dot.version < summary.stop_end)];
        let has_applied = |dots: &[Dot], count: u64| {
            let is_applied = |dot: &&Dot| dot.writer == summary.history.writer && replica.get_seen().contains(**dot);
            // Under overload, stops are missing from up to 32 summaries of thousands each.
            dots.len() as u64 >= count && dots.iter().filter(is_applied).count() as u64 == count
        };
        let complete_end = find_complete_end(replica, summary.history, summary.stop_end);
        let has_all_since_origin = |origin: StopOrigin| {
            let first_position =
                stops.partition_point(|dot| origin.live_count == 0 || dot.version + 1 < origin.first_end);
            let covered = self.covered.filter(|covered| covered.history == summary.history);
            complete_end.max(covered.map_or(0, |covered| covered.stop_end)) >= origin.inherited_end
                && has_applied(&stops[first_position..], origin.live_count.into())
        };
        let is_covered = complete_end >= summary.stop_end
            || previous.is_some_and(|previous| has_applied(stops, summary.stop_count - previous.stop_count))
            || summary.origin.is_some_and(has_all_since_origin);
        if is_covered {
            self.live_stops = SmallVec::from_slice(&self.live_stops[stops.len()..]);
            self.covered = Some(summary);
        }
        is_covered
    }
}
