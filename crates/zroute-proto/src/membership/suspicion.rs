//! Members to which no chain of working links leads.
//!
//! Link records change only with the links, so an old record looks like a current one. A chain through paused or
//! cut-off nodes can therefore outlive a member for as long as such failures follow each other. A suspicion bounds that:
//! it begins when the last working chain breaks, and only a lasting chain or the member's own answer counts against it.

use std::time::Duration;

use zroute_table::OwnerIndex;

use crate::data::label::NodeId;
use crate::node::Node;
use crate::sync::confirmation::Confirmation;
use crate::timers::{NEVER, Time, millis};

/// A working chain ends a suspicion once it has lasted this long. Old records in it have been replaced by then. A path that
/// opens for a moment, or in one direction, keeps a link working for up to 3 s.
const CHAIN_SETTLING_TIME: Duration = millis(3500);
/// A chain that breaks sooner than this consisted of old records, since a link that starts to work lasts for 1.5 s.
const MIN_CHAIN_DURATION: Duration = millis(1000);
/// Age of a suspicion from which the member is asked whenever a working chain leads to it.
const PROBE_DELAY: Duration = millis(4000);
const PROBE_INTERVAL: Duration = millis(500);
/// A probe accepts an answer of this age, so that a region's nodes share one.
const MAX_PROBE_ANSWER_AGE: Duration = millis(500);
/// Age of a suspicion at which the member is unrouted until it answers, whatever the link map says.
const SUSPICION_TIMEOUT: Duration = millis(9000);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Suspicion {
    /// When the first working chain broke, or the member's last answer since then.
    since: Time,
    /// When the last working chain broke.
    pub(super) chain_lost_at: Time,
    /// Since when there has been a working chain again.
    chain_found_at: Option<Time>,
    probed_at: Time,
}

impl Node {
    /// Begins, ends or acts on the suspicion of a live member. Returns when it is next due.
    pub(super) fn update_suspicion(&mut self, index: OwnerIndex) -> Time {
        let (now, has_working_chain) = (self.now, self.graph.has_working_chain(index));
        let member = &mut self.members[index];
        if has_working_chain && member.suspicion.is_none() {
            return NEVER;
        }
        let suspicion = member.suspicion.get_or_insert_with(|| {
            // The chain may have broken while this node did not run.
            let stall_duration = self.monitor.get_stall_duration_since(now.saturating_sub(CHAIN_SETTLING_TIME));
            let since = now.saturating_sub(stall_duration).max(self.lifecycle.resumed_at);
            Box::new(Suspicion { since, chain_lost_at: now, chain_found_at: None, probed_at: Time::ZERO })
        });
        if has_working_chain {
            suspicion.chain_found_at.get_or_insert(now);
        } else if suspicion.chain_found_at.take().is_some_and(|found_at| now >= found_at + MIN_CHAIN_DURATION) {
            suspicion.chain_lost_at = now;
        }
        let ends_at = suspicion.chain_found_at.map_or(NEVER, |found_at| found_at + CHAIN_SETTLING_TIME);
        if now >= ends_at {
            member.suspicion = None;
            return NEVER;
        }
        let has_timed_out = now >= suspicion.since + SUSPICION_TIMEOUT;
        if has_timed_out {
            suspicion.since = now;
        }
        let is_probe_due = now >= suspicion.get_probe_time();
        if is_probe_due {
            suspicion.probed_at = now;
        }
        let deadline = ends_at.min(suspicion.get_probe_time()).min(suspicion.since + SUSPICION_TIMEOUT);
        let is_confirmed = member.confirmation == Confirmation::Confirmed;
        if has_timed_out {
            self.counters.suspicion_timeouts += u64::from(is_confirmed);
            self.require_confirmation(index, now);
            self.update_visibility(index);
        } else if is_probe_due && is_confirmed {
            self.probe_owner(index, now - MAX_PROBE_ANSWER_AGE);
        }
        deadline
    }

    /// Records that `owner` has answered a query, and so was alive after `time`.
    pub(crate) fn record_answer_time(&mut self, owner: NodeId, time: Time) {
        if let Some(suspicion) = self.members.get_mut(owner).and_then(|member| member.suspicion.as_mut()) {
            suspicion.since = suspicion.since.max(time);
        }
    }
}

impl Suspicion {
    fn get_probe_time(&self) -> Time {
        self.chain_found_at.map_or(NEVER, |_| (self.since + PROBE_DELAY).max(self.probed_at + PROBE_INTERVAL))
    }
}
