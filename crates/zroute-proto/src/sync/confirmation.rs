//! Confirmation that a replica has caught up with its owner.
//!
//! A node that has not run has missed changes, and after a reboot it does not even know what it had seen. It asks each
//! owner what it has committed, and gives no fresh route to that owner until it has all of it. The owner answers after
//! the restart, so the answer covers everything seen before it.

use std::time::Duration;

use zroute_table::OwnerIndex;

use super::fetch::MERGE_GRACE;
use crate::data::label::NodeId;
use crate::data::version_set::Coverage;
use crate::node::Node;
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{OwnerHead, Payload, Phase};

const FIRST_RETRY_DELAY: Duration = millis(600);
const MAX_RETRY_DELAY: Duration = millis(2400);
/// Up to this many owners of a query are retried without backoff. Few missing answers mean loss, and not overload.
const MAX_PROMPT_OWNERS: usize = 64;
/// In a larger fleet, a starting node sends no query until it has a parent or is a hub.
const MAX_UNAGGREGATED_MEMBERS: usize = 16;
/// Least time between two queries, plus [`INTERVAL_PER_OWNER`] for each owner in the first of them.
/// While a whole region starts, each query thus serves many requests.
const MIN_QUERY_INTERVAL: Duration = millis(40);
const INTERVAL_PER_OWNER: Duration = Duration::from_micros(100);

/// An owner that returns may be confirmed by an answer of this age. Nodes see a return at different times, and all
/// of a region's can then share one answer. It is well below the time that a death takes.
const MAX_RETURN_ANSWER_AGE: Duration = millis(2500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct OpenQuery {
    /// Answers given after this time count.
    valid_from: Time,
    ask_at: Time,
    retry_delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Confirmation {
    /// The owner is asked once it is alive.
    Needed,
    Asking(Box<OpenQuery>),
    /// The replica must cover `target`.
    Answered {
        target: Box<Coverage>,
    },
    Confirmed,
    /// This node itself, until it has opened an epoch.
    OwnRecovery,
}

impl Node {
    /// Makes an owner unroutable until the replica covers an answer that it gives after `valid_from`.
    pub(crate) fn require_confirmation(&mut self, index: OwnerIndex, valid_from: Time) {
        let (ask_at, retry_delay) = (self.now, FIRST_RETRY_DELAY);
        self.members[index].confirmation =
            Confirmation::Asking(Box::new(OpenQuery { valid_from, ask_at, retry_delay }));
        self.schedule_head_queries();
    }

    /// Starts the confirmation of a member that has become alive.
    pub(crate) fn confirm_returned_owner(&mut self, index: OwnerIndex) {
        let valid_from = self.now.saturating_sub(MAX_RETURN_ANSWER_AGE).max(self.lifecycle.resumed_at);
        self.require_confirmation(index, valid_from);
        self.reset_dial(self.members[index].record.address);
    }

    /// Asks an owner for an answer that it gives after `valid_from`, and keeps routing to it meanwhile.
    pub(crate) fn probe_owner(&mut self, index: OwnerIndex, valid_from: Time) {
        self.sync.head_requests.request_answer(self.now, self.members[index].id, valid_from);
        self.schedule_head_queries();
    }

    pub(super) fn schedule_head_queries(&mut self) {
        self.timers.schedule(Timer::HeadQueries, self.sync.next_head_query_at);
    }

    /// Asks again at once, because the owner has only now become able to answer.
    pub(crate) fn retry_confirmation(&mut self, index: OwnerIndex) {
        if self.sync.head_requests.forget_query(self.members[index].id) {
            self.schedule_head_queries();
        }
        if let Confirmation::Asking(query) = &mut self.members[index].confirmation {
            (query.ask_at, query.retry_delay) = (self.now, FIRST_RETRY_DELAY);
            self.schedule_head_queries();
        }
    }

    pub(crate) fn repeat_head_queries(&mut self) {
        self.sync.repeats_head_queries = true;
        self.schedule_head_queries();
    }

    pub(crate) fn send_head_queries(&mut self) {
        let is_detached = self.monitor.uplinks.is_empty() && !self.peering.is_hub;
        if is_detached && !self.lifecycle.is_fresh && self.members.len() > MAX_UNAGGREGATED_MEMBERS {
            // The node soon has a parent or is a hub. If each joiner asked by itself, the answers would swamp the seeds.
            return self.timers.schedule(Timer::HeadQueries, self.now + MIN_QUERY_INTERVAL);
        }
        let is_repeat = std::mem::take(&mut self.sync.repeats_head_queries);
        if is_repeat {
            self.sync.head_requests.mark_unasked();
        }
        let (requests, mut due_count, mut deadline) = (&mut self.sync.head_requests, 0, NEVER);
        for member in self.members.iter_mut().filter(|member| member.record.is_established && !member.is_muted) {
            if let Confirmation::Asking(query) = &mut member.confirmation {
                let OpenQuery { valid_from, ask_at, retry_delay } = &mut **query;
                if *ask_at <= self.now || is_repeat {
                    requests.request_answer(self.now, member.id, *valid_from);
                    due_count += 1;
                    if due_count <= MAX_PROMPT_OWNERS {
                        *retry_delay = FIRST_RETRY_DELAY;
                    }
                    (*ask_at, *retry_delay) = (self.now + *retry_delay, MAX_RETRY_DELAY.min(*retry_delay * 3 / 2));
                }
                deadline = deadline.min(*ask_at);
            }
        }
        let owners = Vec::from_iter(std::mem::take(&mut requests.unasked_owners));
        self.sync.next_head_query_at = self.now + MIN_QUERY_INTERVAL + INTERVAL_PER_OWNER * owners.len() as u32;
        self.timers.schedule(Timer::HeadQueries, deadline.max(self.sync.next_head_query_at));
        if !owners.is_empty() {
            self.send_head_query(owners);
        }
    }

    /// Returns what this node has committed, once it has opened an epoch.
    pub(super) fn get_own_head(&self) -> Option<OwnerHead> {
        (self.lifecycle.phase != Phase::Joining)
            .then(|| OwnerHead { coverage: self.get_committed_coverage(), drain: self.get_own_member().drain })
    }

    pub(super) fn handle_head_query(&mut self, source: NodeId, nonce: u64) {
        if let Some(head) = self.get_own_head() {
            self.send_routed(&[source], Payload::HeadAnswer(nonce, head));
        }
    }

    pub(crate) fn handle_head_answer(&mut self, owner: NodeId, nonce: u64, head: OwnerHead) {
        let Some(given_after) = self.record_head_answer(owner, nonce, &head) else { return };
        self.record_alive_time(owner, given_after);
        if let Some(member) = self.members.get(owner)
            && matches!(&member.confirmation, Confirmation::Asking(query) if query.valid_from <= given_after)
        {
            self.accept_owner_head(member.index, head);
        }
    }

    fn accept_owner_head(&mut self, index: OwnerIndex, head: OwnerHead) {
        let member = &mut self.members[index];
        if head.coverage.epoch < member.replica.epoch.start {
            // Either the answer is late, or the owner has lost its disk and its clock is behind.
            let (owner, coverage) = (member.id, member.replica.get_coverage());
            if let Confirmation::Asking(query) = &mut member.confirmation {
                query.valid_from = self.now;
            }
            return self.send_routed(&[owner], Payload::Ahead(coverage));
        }
        member.drain = member.drain.max(head.drain);
        member.confirmation = Confirmation::Answered { target: Box::new(head.coverage.clone()) };
        self.request_fetch(index, &head.coverage, MERGE_GRACE, None);
        self.check_confirmation(index);
        self.update_visibility(index);
    }

    /// Unmasks a live owner whose answer the replica now covers. The table must have no uncommitted rows of it.
    pub(crate) fn check_confirmation(&mut self, index: OwnerIndex) {
        self.check_deferral(index);
        let member = &mut self.members[index];
        if let Confirmation::Answered { target } = &member.confirmation
            && member.replica.covers(target)
            && member.is_alive()
        {
            (member.confirmation, member.is_monotonic) = (Confirmation::Confirmed, true);
            self.update_visibility(index);
        }
    }
}
