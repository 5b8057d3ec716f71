//! The owner's side: its clients' waits, and the members that have yet to confirm each write.
//!
//! A wait joins the round that has not sent its first query, so every answer that it counts is later than its start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::{Context, RETRY_INTERVAL, WaitRequest};
use crate::data::label::NodeId;
use crate::data::write_mark::{MarkVisibility, UnknownVersion, WriteMark};
use crate::encoding::HashMap;
use crate::event::{Event, PropagationReport, WaitId};
use crate::timers::{NEVER, Time, Timer, millis};

/// Least time between the first queries of two rounds. It bounds an owner's traffic, however many clients wait.
const ROUND_INTERVAL: Duration = millis(25);

pub(super) type RoundId = u64;

/// A query that starts at this node.
#[derive(Debug)]
pub(super) struct LocalQuery {
    pub round: RoundId,
    pub mark: WriteMark,
    pub destinations: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum MemberState {
    Pending,
    Muted,
    Unreachable,
}

#[derive(Debug)]
struct Wait {
    id: WaitId,
    deadline: Time,
    max_unreachable_count: usize,
}

#[derive(Debug)]
struct Round {
    /// The highest version of the waits.
    version: u64,
    /// `None` until the first query.
    mark: Option<WriteMark>,
    query_at: Time,
    /// The members that have not confirmed the write.
    unconfirmed: HashMap<NodeId, MemberState>,
    waits: Vec<Wait>,
}

impl Round {
    /// Returns the number of unconfirmed members, or `None` if any of them is alive.
    fn count_unreachable_members(&self) -> Option<usize> {
        self.unconfirmed.values().all(|state| *state == MemberState::Unreachable).then_some(self.unconfirmed.len())
    }

    fn create_report(&self, cx: &Context<'_>, member_count: usize) -> PropagationReport {
        let list_names = |expected: MemberState| {
            let ids = self.unconfirmed.iter().filter(|(_, state)| **state == expected);
            let members = ids.filter_map(|(id, _)| cx.topology.get_member(*id));
            let mut names = Vec::from_iter(members.map(|member| member.record.node.clone()));
            names.sort_unstable();
            names
        };
        PropagationReport {
            applied_count: member_count - self.unconfirmed.len(),
            pending: list_names(MemberState::Pending),
            unreachable: list_names(MemberState::Unreachable),
            muted: list_names(MemberState::Muted),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Rounds {
    rounds: BTreeMap<RoundId, Round>,
    last_id: RoundId,
    /// The earliest time of a new round's first query.
    next_round_at: Time,
    /// Each member's state in a new round. It is kept only while there are rounds.
    members: HashMap<NodeId, MemberState>,
    /// The replica store's member revision as of `members`.
    member_revision: Option<u64>,
}

impl Rounds {
    pub(super) fn add_wait(
        &mut self,
        cx: &Context<'_>,
        id: WaitId,
        WaitRequest { version, timeout, max_unreachable_count }: WaitRequest,
    ) -> Result<(), UnknownVersion> {
        let highest_version = cx.replicas.get_highest_own_version(cx.env);
        let version = version.unwrap_or(highest_version);
        if !cx.replicas.has_own_version(cx.env, version) {
            return Err(UnknownVersion { highest_version });
        }
        if self.rounds.get(&self.last_id).is_none_or(|round| round.mark.is_some()) {
            self.last_id += 1;
        }
        let round = self.rounds.entry(self.last_id).or_insert_with(|| Round {
            version,
            mark: None,
            query_at: self.next_round_at,
            unconfirmed: self.members.clone(),
            waits: Vec::new(),
        });
        round.version = round.version.max(version);
        round.waits.push(Wait { id, deadline: cx.env.now.saturating_add(timeout), max_unreachable_count });
        Ok(())
    }

    /// [`Self::finish_waits`] removes a round that has no wait left.
    pub(super) fn remove_wait(&mut self, id: WaitId) {
        self.rounds.values_mut().for_each(|round| round.waits.retain(|wait| wait.id != id));
    }

    pub(super) fn has_outdated_members(&self, cx: &Context<'_>) -> bool {
        !self.rounds.is_empty() && self.member_revision != Some(cx.replicas.get_member_revision())
    }

    /// Applies joins, deaths, returns and purges to all rounds. A member that has confirmed a write stays confirmed.
    pub(super) fn update_members(&mut self, cx: &Context<'_>) {
        if !self.has_outdated_members(cx) {
            return;
        }
        self.member_revision = Some(cx.replicas.get_member_revision());
        let mut previous_members = std::mem::take(&mut self.members);
        for member in cx.replicas.iter().filter(|member| member.is_listed()) {
            let state = if member.is_alive() { MemberState::Pending } else { MemberState::Unreachable };
            self.members.insert(member.id, state);
            let previous_state = previous_members.remove(&member.id);
            for round in self.rounds.values_mut().take_while(|_| previous_state != Some(state)) {
                if previous_state.is_none() || round.unconfirmed.contains_key(&member.id) {
                    round.unconfirmed.insert(member.id, state);
                }
            }
        }
        for id in previous_members.keys() {
            self.rounds.values_mut().for_each(|round| _ = round.unconfirmed.remove(id));
        }
    }

    /// Returns the first queries and the retries that are due.
    pub(super) fn take_due_queries(&mut self, cx: &Context<'_>) -> Vec<LocalQuery> {
        let mut queries = Vec::new();
        for (&id, round) in self.rounds.iter_mut().filter(|(_, round)| round.query_at <= cx.env.now) {
            let mark = round
                .mark
                .get_or_insert_with(|| {
                    self.next_round_at = cx.env.now + ROUND_INTERVAL;
                    cx.replicas.create_write_mark(cx.env, round.version)
                })
                .clone();
            round.query_at = cx.env.now + RETRY_INTERVAL;
            let live_members = round.unconfirmed.iter().filter(|(_, state)| **state != MemberState::Unreachable);
            let mut destinations = Vec::from_iter(live_members.map(|(id, _)| *id));
            // A region's members answer together, and consecutive indexes encode as one range.
            destinations.sort_by_cached_key(|id| (cx.topology.get_member(*id).map(|member| member.region), *id));
            queries.push(LocalQuery { round: id, mark, destinations });
        }
        queries
    }

    pub(super) fn record_answers(&mut self, round: RoundId, answers: Vec<(NodeId, MarkVisibility)>) {
        let Some(Round { unconfirmed, .. }) = self.rounds.get_mut(&round) else { return };
        for (id, visibility) in answers {
            if visibility == MarkVisibility::Shown {
                unconfirmed.remove(&id);
            } else if let Some(state @ MemberState::Pending) = unconfirmed.get_mut(&id) {
                *state = MemberState::Muted;
            }
        }
        unconfirmed.shrink_to_fit();
    }

    /// Reports the waits that are satisfied or have timed out, and schedules the next deadline.
    pub(super) fn finish_waits(&mut self, cx: &mut Context<'_>) {
        let mut deadline = NEVER;
        for round in self.rounds.values_mut() {
            let unreachable_count = round.count_unreachable_members();
            let is_finished = |wait: &mut Wait| {
                wait.deadline <= cx.env.now
                    || unreachable_count.is_some_and(|count| count <= wait.max_unreachable_count)
            };
            let finished_ids = Vec::from_iter(round.waits.extract_if(.., is_finished).map(|wait| wait.id));
            if !finished_ids.is_empty() {
                let report = Arc::new(round.create_report(cx, self.members.len()));
                cx.env.events.extend(finished_ids.into_iter().map(|id| Event::WaitDone { id, report: report.clone() }));
            }
            deadline = round.waits.iter().map(|wait| wait.deadline.min(round.query_at)).fold(deadline, Time::min);
        }
        self.rounds.retain(|_, round| !round.waits.is_empty());
        if self.rounds.is_empty() {
            (self.members, self.member_revision) = Default::default();
        }
        cx.env.timers.schedule(Timer::Propagation, deadline);
    }
}
