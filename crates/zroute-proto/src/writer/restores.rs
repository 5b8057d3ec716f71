//! The restore of a virtual machine's memory, after which the current writer would assign its versions a second time.
//!
//! If the hypervisor reports it, the next write creates a writer, and the two runs are an ordinary fork. Otherwise dots
//! can be [reused](crate::data::forks). No connection survives a restore, so an unbroken series of overlapping links
//! proves that there was none. A node whose clock has lost time since that proof knows which versions both runs share.

use std::time::Duration;

use rand::RngExt;

use super::{Context, LocalWriter};
use crate::identity::dots::DotSet;
use crate::timers::{Time, millis};
use crate::wire::Phase;

/// A packet proves nothing about this time before it, since a snapshot also has the socket's buffer.
const BUFFERED_PACKET_AGE: Duration = millis(50);
/// Within this time, anti-entropy reports what any live member holds of an abandoned run.
const COMPARISON_PERIOD: Duration = millis(10_000);
/// Interval at which a node that is in a [`COMPARISON_PERIOD`] checks that all members are alive.
const MEMBER_CHECK_INTERVAL: Duration = millis(1000);

#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    time: Time,
    next_version: u64,
}

#[derive(Debug, Default)]
pub(super) struct Continuity {
    /// The arrival of the last packet of the current series of links, if there has been any.
    last_packet_at: Option<Time>,
    /// No restore has preceded it.
    verified: Sample,
    /// The next version as of the last proof by the current series, and that by the previous one.
    series_version: u64,
    previous_series_version: u64,
    /// The last packet was not of the current series, whose links may have ended unnoticed.
    is_series_in_doubt: bool,
    /// What a packet from `next_update_at` on verifies.
    candidate: Sample,
    next_update_at: Time,
    /// When a write last repeated a row, which leaves no version.
    last_repeat_at: Option<Time>,
    last_suspension_at: Option<Time>,
    /// The hypervisor has reported a restore since `verified`.
    has_reported_restore: bool,
    /// After a break in the series: since when all members have been able to report an abandoned run.
    comparison_start: Option<Time>,
    /// The ids that this process's table had before the reported restores.
    former_table_ids: Vec<u64>,
}

impl Continuity {
    /// Returns the version from which on this process may have assigned versions after a restore.
    pub(super) fn get_min_unverified_version(&self) -> u64 {
        self.verified.next_version
    }

    /// Returns whether this process may have been restored without a report. If not, any other run is a copy of it.
    pub(super) fn may_be_restored(&self) -> bool {
        self.last_suspension_at > Some(self.verified.time) && !self.has_reported_restore
    }

    /// Returns a version that each write after the snapshot has reached. It is 0 if that is unknown.
    pub(super) fn get_min_fork_version(&self) -> u64 {
        let is_known = self.may_be_restored() && self.last_repeat_at < Some(self.verified.time);
        if is_known { self.verified.next_version } else { 0 }
    }

    /// Returns a version that precedes the last break in the series of links, and so any restore. It can be 0.
    pub(super) fn get_break_version(&self) -> u64 {
        if self.is_series_in_doubt { self.series_version } else { self.previous_series_version }
    }

    pub(super) fn is_former_table(&self, table_id: u64) -> bool {
        self.former_table_ids.contains(&table_id)
    }

    pub(super) fn record_repeat(&mut self, now: Time) {
        self.last_repeat_at = Some(now);
    }
}

impl LocalWriter {
    /// Makes the restored table another one than that of the abandoned run, which has its assigned dots too.
    pub(crate) fn handle_restore(&mut self, cx: &mut Context<'_>) {
        // A threshold that covers no writer would otherwise rise above this table's own at the next merge.
        let min_verified_version = Self::get_min_verified_version(cx.replicas, cx.env);
        let writers = cx.replicas.get_table_writers_mut();
        writers.min_verified_version = min_verified_version;
        self.continuity.former_table_ids.push(writers.table_id);
        writers.table_id = cx.env.rng.random_range(1..=u64::MAX);
        writers.assigned.clear();
        self.continuity.has_reported_restore = true;
        self.abandon_writer(cx);
    }

    /// Handles a peer's request for `dots` of this node. It can know unassigned ones only from an abandoned run.
    pub(crate) fn observe_requested_dots(&mut self, cx: &mut Context<'_>, dots: &DotSet) {
        if !self.identity.has_ended && dots.get_writer_end(self.identity.writer) > self.next_version {
            self.abandon_writer(cx);
        }
    }

    fn abandon_writer(&mut self, cx: &mut Context<'_>) {
        self.identity.announces_next_writer |= cx.state.get_phase() != Phase::Joining;
        self.end_writer(cx, false);
    }

    /// Handles a packet on a link from `opened_at`. `opening_times` has that time of all links, and `last_suspension_at`
    /// is when peers last showed that this node had lost time.
    pub(crate) fn observe_packet(
        &mut self,
        cx: &Context<'_>,
        opened_at: Time,
        mut opening_times: impl Iterator<Item = Time>,
        last_suspension_at: Option<Time>,
    ) {
        let (continuity, now) = (&mut self.continuity, cx.env.now);
        continuity.last_suspension_at = last_suspension_at;
        let continues_series = |opened_at: Time| continuity.last_packet_at.is_some_and(|time| opened_at <= time);
        if !continues_series(opened_at) {
            if opening_times.any(continues_series) {
                continuity.is_series_in_doubt = true;
                return;
            }
            continuity.previous_series_version = continuity.series_version;
            let has_writer =
                cx.state.get_phase() != Phase::Joining || !cx.replicas.get_table_writers().assigned.is_empty();
            continuity.comparison_start = has_writer.then_some(now);
        }
        (continuity.last_packet_at, continuity.is_series_in_doubt) = (Some(now), false);
        if now < continuity.next_update_at {
            return;
        }
        let sample =
            std::mem::replace(&mut continuity.candidate, Sample { time: now, next_version: self.next_version });
        continuity.series_version = sample.next_version;
        if let Some(start) = continuity.comparison_start {
            let is_comparing = cx.state.is_fresh()
                && !self.recovery.is_active()
                && cx.replicas.iter().all(|member| member.is_alive() || !member.is_listed());
            continuity.comparison_start =
                Some(if is_comparing { start } else { now }).filter(|start| now < *start + COMPARISON_PERIOD);
            continuity.next_update_at = now + MEMBER_CHECK_INTERVAL;
            return;
        }
        continuity.next_update_at = now + BUFFERED_PACKET_AGE;
        (continuity.verified, continuity.has_reported_restore) = (sample, false);
    }
}
