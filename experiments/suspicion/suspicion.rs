//! Members to which no path of working links leads.
//!
//! Link records change only with the links, so an old record looks like a current one. A path through paused or
//! cut-off nodes can therefore outlive a member for as long as such failures follow each other. A suspicion bounds that:
//! it begins when the last working path breaks, and ends when a path has lasted. Until then, only two things show that
//! the member is alive: a working link of a witness whose records are current, and the member's own answer.

use std::time::Duration;

use zroute_table::{OwnerIndex, STALE_TIMEOUT};

use super::{DetectorEvent, FailureDetector, MemberState};
use crate::durations::{DEATH_BOUND, SILENCE_TIMEOUT, TOLERATED_PAUSE, assert_ascending};
use crate::timers::{NEVER, Time, millis};
use crate::topology::Graph;

/// A working path ends a suspicion once it has lasted this long. Old records in it have been replaced by then. A path that
/// opens for a moment, or in one direction, keeps a link working for up to 3 s.
const PATH_SETTLING_TIME: Duration = millis(3500);
/// A path that breaks sooner than this consisted of old records, since a link that starts to work lasts for 1.5 s.
const MIN_PATH_DURATION: Duration = millis(1000);
/// The member is asked if its path would settle later than this into the suspicion. Brief gaps cost no queries.
const PROBE_THRESHOLD: Duration = millis(4500);
const PROBE_INTERVAL: Duration = millis(500);
/// A probe accepts an answer of this age, so that a region's nodes share one.
const MAX_PROBE_ANSWER_AGE: Duration = millis(500);
/// Age of a suspicion from which a member without a working path is unrouted until it answers.
const SUSPICION_TIMEOUT: Duration = millis(7500);
/// Age of a suspicion at which the table of an agent that has hung meanwhile is stale. That leaves 5.7 s of a death's 15 s
/// for the suspicion to begin. A crash of the member ends it after 5 s, and the last renewal can precede a pause by 250 ms,
/// so a pause of 4 s is still tolerated then. After a graceful stop it begins 1.5 s sooner, and only 2.7 s are.
const HUNG_SUSPICION_TIMEOUT: Duration = millis(9300);
/// A running agent's table stays fresh, however old a suspicion is.
const MIN_FRESHNESS_DURATION: Duration = millis(1500);
/// Most time of its own stall that a node counts toward a new suspicion. The remainder covers another node's pause.
const MAX_COUNTED_STALL: Duration = SUSPICION_TIMEOUT.saturating_sub(TOLERATED_PAUSE);
/// This much of that time does not count toward a death. The stalls of an overloaded node thus take no time from a
/// record that restores the path, and a long pause takes at most 1.5 s.
const UNCOUNTED_PATH_STALL: Duration = millis(2000);

const _: () = assert_ascending(&[MIN_PATH_DURATION, SILENCE_TIMEOUT]);
const _: () = assert_ascending(&[
    SILENCE_TIMEOUT.saturating_mul(2),
    PATH_SETTLING_TIME,
    PROBE_THRESHOLD,
    SUSPICION_TIMEOUT,
    HUNG_SUSPICION_TIMEOUT,
    DEATH_BOUND,
]);
const _: () = assert_ascending(&[MIN_FRESHNESS_DURATION, STALE_TIMEOUT]);

#[derive(Clone, Copy, Debug)]
pub(super) struct Suspicion {
    /// When the first working path broke, or the last time since then at which the member is known to have been alive.
    pub(super) since: Time,
    /// When the last working path broke.
    pub(super) path_lost_at: Time,
    /// Since when there has been a working path again.
    path_found_at: Option<Time>,
    probed_at: Time,
    /// The time from which probes need an answer. It stays the same until one arrives, so that a slow answer counts.
    probe_valid_from: Time,
}

impl FailureDetector {
    /// Returns by how much the driver should backdate a renewal of the table's freshness.
    ///
    /// A hung agent cannot unroute a suspected member, so its table must turn stale in time instead.
    pub(crate) fn get_renewal_backdating(&self, now: Time) -> Duration {
        let remaining = self.oldest_suspicion_at.saturating_add(HUNG_SUSPICION_TIMEOUT).saturating_sub(now);
        STALE_TIMEOUT.saturating_sub(remaining.max(MIN_FRESHNESS_DURATION))
    }

    /// Records as alive the suspected members whose working path passes only through confirmed, unsuspected ones.
    pub(super) fn record_witnessed_members(
        &mut self,
        now: Time,
        graph: &Graph,
        is_confirmed: impl Fn(OwnerIndex) -> bool,
    ) {
        let is_settling = |member: &&MemberState| member.suspicion.is_some() && graph.has_working_path(member.index);
        let indexes: Vec<_> = self.members.iter().filter(is_settling).map(|member| member.index).collect();
        if indexes.is_empty() {
            return;
        }
        let is_current = |member: &MemberState| member.suspicion.is_none() && is_confirmed(member.index);
        let is_witnessed = graph.find_working_paths(|index| self.members.get(index).is_some_and(is_current));
        for index in indexes.into_iter().filter(|index| is_witnessed[usize::from(index.0)]) {
            // After a stall of this node, the record may have waited in the socket buffer.
            let stall_duration = self.clock.get_stall_duration_since(now.saturating_sub(MIN_PATH_DURATION));
            self.record_alive_time(index, now.saturating_sub(stall_duration));
        }
    }

    /// Begins, ends or acts on the suspicion of a live member. Returns when it is next due.
    pub(super) fn update_suspicion(
        &mut self,
        now: Time,
        index: OwnerIndex,
        has_working_path: bool,
        events: &mut Vec<(OwnerIndex, DetectorEvent)>,
    ) -> Time {
        let member = &mut self.members[index];
        if has_working_path && member.suspicion.is_none() {
            return NEVER;
        }
        let suspicion = member.suspicion.get_or_insert_with(|| {
            // The path may have broken while this node did not run.
            let stall_duration = self.clock.get_stall_duration_since(now.saturating_sub(PATH_SETTLING_TIME));
            let since = now.saturating_sub(stall_duration.min(MAX_COUNTED_STALL)).max(self.clock.get_resume_time());
            Box::new(Suspicion {
                since,
                path_lost_at: now.min(since + UNCOUNTED_PATH_STALL),
                path_found_at: None,
                probed_at: Time::ZERO,
                probe_valid_from: Time::ZERO,
            })
        });
        if has_working_path {
            suspicion.path_found_at.get_or_insert(now);
        } else if suspicion.path_found_at.take().is_some_and(|found_at| now >= found_at + MIN_PATH_DURATION) {
            suspicion.path_lost_at = now;
        }
        let get_settling_end = |found_at| found_at + PATH_SETTLING_TIME + self.clock.get_stall_duration_since(found_at);
        let ends_at = suspicion.path_found_at.map_or(NEVER, get_settling_end);
        if now >= ends_at {
            member.suspicion = None;
            return NEVER;
        }
        let has_timed_out = now >= suspicion.get_timeout_time();
        if has_timed_out {
            suspicion.since = now;
        }
        let is_probe_due = now >= suspicion.get_probe_time(ends_at);
        if is_probe_due {
            suspicion.probed_at = now;
            if suspicion.probe_valid_from <= suspicion.since {
                suspicion.probe_valid_from = now - MAX_PROBE_ANSWER_AGE;
            }
        }
        let deadline = ends_at.min(suspicion.get_probe_time(ends_at)).min(suspicion.get_timeout_time());
        if has_timed_out {
            events.push((index, DetectorEvent::TimedOut));
        } else if is_probe_due {
            events.push((index, DetectorEvent::ProbeDue { valid_from: suspicion.probe_valid_from }));
        }
        deadline
    }

    /// Records that a member was alive at `time` or later.
    pub(crate) fn record_alive_time(&mut self, index: OwnerIndex, time: Time) {
        if let Some(suspicion) = &mut self.members[index].suspicion {
            suspicion.since = suspicion.since.max(time);
        }
    }
}

impl Suspicion {
    fn get_timeout_time(&self) -> Time {
        // A working path soon settles or breaks.
        if self.path_found_at.is_some() { NEVER } else { self.since + SUSPICION_TIMEOUT }
    }

    fn get_probe_time(&self, settles_at: Time) -> Time {
        let is_needed = self.path_found_at.is_some() && settles_at > self.since + PROBE_THRESHOLD;
        if is_needed { self.probed_at + PROBE_INTERVAL } else { NEVER }
    }
}
