//! [`PropagationTracker`]: tells an owner's clients when every member's lookups show a write.
//!
//! The owner sends one query for all waits of a round. It splits along the link map, each member answers once it shows
//! the write, and every hop aggregates the answers. Nothing is reliable: the owner asks the silent members again.

mod queries;
mod rounds;

use std::time::Duration;

use self::queries::{LocalAnswers, OpenQueries};
use self::rounds::Rounds;
use crate::data::write_mark::UnknownVersion;
use crate::environment::Environment;
use crate::event::WaitId;
use crate::link::LinkSet;
use crate::network::ConnectionId;
use crate::replicas::ReplicaStore;
use crate::timers::{Timer, millis};
use crate::topology::Topology;
use crate::wire::{PropagationAnswer, PropagationQuery};

/// Least time between two batches of queries and answers, unless a deadline comes first.
const BATCH_INTERVAL: Duration = millis(5);
/// Time after which an owner asks the members that have not confirmed a write again.
const RETRY_INTERVAL: Duration = millis(1000);

/// What a client waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WaitRequest {
    /// The highest version that members must show. `None` is this node's highest.
    pub version: Option<u64>,
    /// The wait ends after this time, whatever the answers.
    pub timeout: Duration,
    /// The wait also ends once all live members have confirmed, and at most this many dead ones have not.
    pub max_unreachable_count: usize,
}

/// What the tracker uses.
pub(crate) struct Context<'a> {
    pub env: &'a mut Environment,
    pub links: &'a mut LinkSet,
    pub topology: &'a Topology,
    pub replicas: &'a ReplicaStore,
}

impl Context<'_> {
    fn schedule_batch(&mut self) {
        self.env.timers.schedule_throttled(Timer::Propagation, BATCH_INTERVAL);
    }
}

#[derive(Debug, Default)]
pub(crate) struct PropagationTracker {
    rounds: Rounds,
    queries: OpenQueries,
}

impl PropagationTracker {
    pub(crate) fn start_wait(
        &mut self,
        cx: &mut Context<'_>,
        id: WaitId,
        request: WaitRequest,
    ) -> Result<(), UnknownVersion> {
        self.rounds.add_wait(cx, id, request)?;
        cx.schedule_batch();
        Ok(())
    }

    pub(crate) fn cancel_wait(&mut self, cx: &mut Context<'_>, id: WaitId) {
        self.rounds.remove_wait(id);
        cx.schedule_batch();
    }

    pub(crate) fn handle_message(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        queries: Vec<PropagationQuery>,
        answers: &[PropagationAnswer],
    ) {
        queries.into_iter().for_each(|query| self.queries.handle_query(cx, connection, query));
        answers.iter().for_each(|answer| self.queries.handle_answer(cx, connection, answer));
    }

    /// Answers the queries for writes that the table now shows, and sends what is due. Call it after the table's changes.
    ///
    /// A table that is not fresh confirms nothing, since proxies may still read an earlier one.
    pub(crate) fn advance(&mut self, cx: &mut Context<'_>, is_fresh: bool) {
        self.queries.check_own_table(cx, is_fresh);
        if self.rounds.has_outdated_members(cx) {
            cx.schedule_batch();
        }
        if !cx.env.timers.take_due(Timer::Propagation, cx.env.now) {
            return;
        }
        self.rounds.update_members(cx);
        for query in self.rounds.take_due_queries(cx) {
            self.queries.start_query(cx, query);
        }
        for LocalAnswers { round, answers } in self.queries.send_batch(cx) {
            self.rounds.record_answers(round, answers);
        }
        self.rounds.finish_waits(cx);
    }
}
