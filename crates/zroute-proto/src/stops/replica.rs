//! The comparison of one replica with the summaries of its owner's stops.
//!
//! A replica covers a summary if it has all versions below the summary's end. Behind a gap, as during a bulk write or an
//! overload, it does if it has applied as many live stops as the owner has counted since the last covered summary,
//! or since the start of its process.

use std::time::Duration;

use crate::identity::dots::{Dot, DotSet};
use crate::wire::{StopOrigin, Summary};

/// Beyond this many uncovered summaries, each replaces the last one and takes over its deadline.
const MAX_PENDING_SUMMARIES: usize = 32;
/// Further live stops are not counted, so the replica then needs all versions.
const MAX_LIVE_STOPS: usize = 4096;
/// A heartbeat over a fast path can replace a later one, whose time was a looser bound. A summary that is further behind
/// is of another process.
const MAX_REORDERED_STOPS: u16 = 256;

#[derive(Clone, Copy, Debug)]
struct PendingSummary {
    /// `None` if only its tag has arrived. A later summary then has to be covered.
    summary: Option<Summary>,
    deadline: Duration,
}

#[derive(Debug, Default)]
pub(super) struct ReplicaStops {
    /// The last summary that the replica has covered.
    covered: Option<Summary>,
    /// The last dots of the live stops that have arrived and are later than `covered`, in ascending order of version.
    live_stops: Vec<Dot>,
    /// In the order of their arrival.
    pending: Vec<PendingSummary>,
}

impl ReplicaStops {
    pub(super) fn add_live_stop(&mut self, last_dot: Dot) {
        if self.covered.is_none_or(|covered| last_dot.version >= covered.stop_end)
            && self.live_stops.len() < MAX_LIVE_STOPS
            && let Err(position) = self.live_stops.binary_search_by_key(&last_dot.version, |dot| dot.version)
        {
            self.live_stops.insert(position, last_dot);
        }
    }

    pub(super) fn add_summary(&mut self, summary: Option<Summary>, deadline: Duration) {
        match self.pending.get_mut(MAX_PENDING_SUMMARIES - 1) {
            Some(last) => last.summary = summary,
            None => self.pending.push(PendingSummary { summary, deadline }),
        }
    }

    pub(super) fn clear_summaries(&mut self) {
        self.pending = Vec::new();
    }

    /// Removes each summary that a replica with the dots `seen`, and all below `complete_end`, covers, and all earlier ones. Returns the
    /// deadline of the first that remains.
    pub(super) fn remove_covered_summaries(&mut self, complete_end: u64, seen: &DotSet) -> Option<Duration> {
        let mut covered_count = 0;
        for position in 0..self.pending.len() {
            if self.pending[position].summary.is_some_and(|summary| self.cover_summary(summary, complete_end, seen)) {
                covered_count = position + 1;
            }
        }
        self.pending.drain(..covered_count);
        if self.pending.is_empty() {
            self.clear_summaries();
        }
        self.pending.first().map(|pending| pending.deadline)
    }

    /// Returns whether the replica covers `summary`, and if so counts from it.
    fn cover_summary(&mut self, summary: Summary, complete_end: u64, seen: &DotSet) -> bool {
        let is_earlier = |covered: Summary| {
            summary.stop_end < covered.stop_end
                && covered.stop_count.wrapping_sub(summary.stop_count) < MAX_REORDERED_STOPS
        };
        if self.covered.is_some_and(is_earlier) {
            return true;
        }
        let stops = &self.live_stops[..self.live_stops.partition_point(|dot| dot.version < summary.stop_end)];
        let has_applied =
            |dots: &[Dot], count: u16| dots.len() == usize::from(count) && dots.iter().all(|dot| seen.contains(*dot));
        let has_all_since_origin = |origin: StopOrigin| {
            let first_position =
                stops.partition_point(|dot| origin.live_count == 0 || dot.version + 1 < origin.first_end);
            complete_end.max(self.covered.map_or(0, |covered| covered.stop_end)) >= origin.inherited_end
                && has_applied(&stops[first_position..], origin.live_count.into())
        };
        let is_covered = complete_end >= summary.stop_end
            || self
                .covered
                .is_some_and(|covered| has_applied(stops, summary.stop_count.wrapping_sub(covered.stop_count)))
            || summary.origin.is_some_and(has_all_since_origin);
        if is_covered {
            self.live_stops = self.live_stops[stops.len()..].to_vec();
            self.covered = Some(summary);
        }
        is_covered
    }
}
