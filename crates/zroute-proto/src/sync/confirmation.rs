//! Confirmation that a replica has caught up with its owner.
//!
//! A node that has not run has missed changes, and after a reboot it does not even know what it had seen. It asks each
//! owner what it has committed, and gives no fresh route to that owner until it has all of it. The owner answers after
//! the restart, so the answer covers everything seen before it.

use std::time::Duration;

use zroute_table::OwnerIndex;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::durations::MERGE_GRACE;
use crate::replicas::{Confirmation, OwnerState};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{OwnerHead, Payload};

const FIRST_RETRY_DELAY: Duration = millis(600);
const MAX_RETRY_DELAY: Duration = millis(2400);
/// Up to this many owners of a query are retried without backoff. Few missing answers mean loss, and not overload.
pub(super) const MAX_PROMPT_OWNERS: usize = 64;
/// In a larger fleet, a starting node sends no query until it has a parent or is a hub.
const MAX_UNAGGREGATED_MEMBERS: usize = 16;
/// Least time between two queries, plus [`INTERVAL_PER_OWNER`] for each owner in the first of them.
/// While a whole region starts, each query thus serves many requests.
const MIN_QUERY_INTERVAL: Duration = millis(40);
const INTERVAL_PER_OWNER: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct OpenQuery {
    /// Answers given after this time count.
    valid_from: Time,
    ask_at: Time,
    retry_delay: Duration,
}

impl Synchronizer {
    /// Asks an owner until it gives an answer after `valid_from`.
    pub(super) fn open_query(&mut self, cx: &mut Context<'_>, index: OwnerIndex, valid_from: Time) {
        self.open_queries.insert(index, OpenQuery { valid_from, ask_at: cx.env.now, retry_delay: FIRST_RETRY_DELAY });
        self.schedule_head_queries(cx);
    }

    fn get_open_query(&mut self, member: &OwnerState) -> Option<&mut OpenQuery> {
        self.open_queries.get_mut(&member.index).filter(|_| member.confirmation == Confirmation::Asking)
    }

    pub(super) fn schedule_head_queries(&mut self, cx: &mut Context<'_>) {
        cx.env.timers.schedule(Timer::HeadQueries, self.next_head_query_at);
    }

    /// Asks again at once, because the owner has only now become able to answer.
    pub(crate) fn retry_confirmation(&mut self, cx: &mut Context<'_>, index: OwnerIndex) {
        if self.head_requests.forget_query(cx.replicas[index].id) {
            self.schedule_head_queries(cx);
        }
        if let Some(query) = self.get_open_query(&cx.replicas[index]) {
            (query.ask_at, query.retry_delay) = (cx.env.now, FIRST_RETRY_DELAY);
            self.schedule_head_queries(cx);
        }
    }

    pub(crate) fn repeat_head_queries(&mut self, cx: &mut Context<'_>) {
        self.repeats_head_queries = true;
        self.schedule_head_queries(cx);
    }

    pub(crate) fn send_head_queries(&mut self, cx: &mut Context<'_>) {
        let is_detached = cx.links.get_uplinks().is_empty() && !cx.topology.is_hub();
        if is_detached && !cx.state.is_fresh() && cx.topology.count_members() > MAX_UNAGGREGATED_MEMBERS {
            // The node soon has a parent or is a hub. If each joiner asked by itself, the answers would swamp the seeds.
            return cx.env.timers.schedule(Timer::HeadQueries, cx.env.now + MIN_QUERY_INTERVAL);
        }
        let is_repeat = std::mem::take(&mut self.repeats_head_queries);
        if is_repeat {
            self.head_requests.mark_unasked();
        }
        let (requests, mut due_count, mut deadline) = (&mut self.head_requests, 0, NEVER);
        self.open_queries.retain(|index, _| {
            cx.replicas.get(*index).is_some_and(|member| member.confirmation == Confirmation::Asking)
        });
        for (index, OpenQuery { valid_from, ask_at, retry_delay }) in &mut self.open_queries {
            let member = &cx.replicas[*index];
            if member.is_established {
                if *ask_at <= cx.env.now || is_repeat {
                    let expires_at = requests.request_answer(cx.env.now, member.id, *valid_from);
                    due_count += 1;
                    if due_count <= MAX_PROMPT_OWNERS {
                        *retry_delay = FIRST_RETRY_DELAY;
                    }
                    (*ask_at, *retry_delay) = (cx.env.now + *retry_delay, MAX_RETRY_DELAY.min(*retry_delay * 3 / 2));
                    *ask_at = expires_at.min(*ask_at);
                }
                deadline = deadline.min(*ask_at);
            }
        }
        let owners = Vec::from_iter(std::mem::take(&mut requests.unasked_owners));
        self.next_head_query_at = cx.env.now + MIN_QUERY_INTERVAL + INTERVAL_PER_OWNER * owners.len() as u32;
        cx.env.timers.schedule(Timer::HeadQueries, deadline.max(self.next_head_query_at));
        self.ask_owners(cx, owners);
    }

    pub(crate) fn handle_head_answer(&mut self, cx: &mut Context<'_>, owner: NodeId, nonce: u64, head: OwnerHead) {
        let Some(given_after) = self.record_head_answer(cx, owner, nonce, &head) else { return };
        let Some(index) = cx.topology.get_index(owner) else { return };
        let member = &cx.replicas[index];
        if let Some(query) = self.get_open_query(member).filter(|query| query.valid_from <= given_after) {
            if head.boot_id != member.replica.history.get_live_boot_id() {
                // Either the answer or the link record is that of another process.
                query.valid_from = cx.env.now;
            } else {
                let lost =
                    member.replica.get_seen().select_writers(|writer| writer != head.writer).difference(&head.coverage);
                if !lost.is_empty() {
                    self.send_routed(cx, &[owner], Payload::Ahead(lost));
                }
                self.open_queries.remove(&index);
                self.request_fetch(cx, index, &head.coverage, MERGE_GRACE, None);
                cx.replicas.accept_head(cx.env, index, head, given_after);
            }
        }
    }
}
