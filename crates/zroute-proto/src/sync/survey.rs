//! Comparison of the whole fleet's tables with one node's, which also works while changes are in flight.

use std::net::SocketAddr;
use std::time::Duration;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::event::Event;
use crate::replicas::OwnerState;
use crate::timers::{Time, Timer, millis};
use crate::wire::{Head, Payload, SurveyReport};

/// A node compares this long after the query, so that only versions that are later than the propagation target count.
const COMPARISON_DELAY: Duration = millis(1500);
/// Bounds the memory of pending surveys. Each counts as one more head than it holds.
const MAX_PENDING_HEADS: usize = zroute_table::MAX_OWNERS + 1;
/// Owners that a report names in each list.
const MAX_REPORTED_OWNERS: usize = 64;
/// Time for which reports name an agent of another protocol version. One that still runs keeps dialing its former peers.
const INCOMPATIBLE_PEER_DURATION: Duration = millis(60_000);

#[derive(Debug)]
pub(super) struct PendingSurvey {
    source: NodeId,
    survey: u64,
    /// Those that this node did not agree with when the query arrived.
    heads: Vec<Head>,
    due_at: Time,
}

enum Disagreement {
    Lags,
    Differs,
}

fn compare_head(cx: &Context<'_>, head: &Head) -> Option<Disagreement> {
    match cx.get_owner(head.owner).map(|member| &member.replica) {
        Some(replica) if *replica.get_seen() == head.coverage && replica.digest != head.digest => {
            Some(Disagreement::Differs)
        }
        Some(replica) if replica.covers(&head.coverage) => None,
        _ => Some(Disagreement::Lags),
    }
}

impl Synchronizer {
    pub(crate) fn handle_survey_query(
        &mut self,
        cx: &mut Context<'_>,
        source: NodeId,
        survey: u64,
        mut heads: Vec<Head>,
    ) {
        heads.retain(|head| compare_head(cx, head).is_some());
        heads.shrink_to_fit();
        // A source runs one survey at a time, and a repeated query must not postpone the answer.
        self.surveys.retain(|pending| pending.source != source || pending.survey == survey);
        let head_count: usize = self.surveys.iter().map(|pending| pending.heads.len() + 1).sum();
        if head_count + heads.len() < MAX_PENDING_HEADS && self.surveys.iter().all(|pending| pending.source != source) {
            let due_at = cx.env.now + COMPARISON_DELAY;
            self.surveys.push(PendingSurvey { source, survey, heads, due_at });
            cx.env.timers.schedule(Timer::Surveys, due_at);
        }
    }

    pub(crate) fn answer_surveys(&mut self, cx: &mut Context<'_>) {
        let due_count = self.surveys.partition_point(|survey| survey.due_at <= cx.env.now);
        for PendingSurvey { source, survey, heads, .. } in self.surveys.drain(..due_count).collect::<Vec<_>>() {
            let report = self.build_survey_report(cx, &heads);
            if source == cx.env.id {
                cx.env.events.push_back(Event::SurveyAnswer { survey, node: source, report });
            } else {
                self.send_routed(cx, &[source], Payload::SurveyAnswer(survey, Box::new(report)));
            }
        }
        if let Some(next) = self.surveys.first() {
            cx.env.timers.schedule(Timer::Surveys, next.due_at);
        }
    }

    fn build_survey_report(&self, cx: &Context<'_>, heads: &[Head]) -> SurveyReport {
        let overdue = self.fetches.iter().filter(|(_, fetch)| fetch.is_overdue(cx.env.now));
        let mut lagging_owners: Vec<NodeId> = overdue.map(|(index, _)| cx.replicas[*index].id).collect();
        // The heads of a survey omit the owners for which its source is in one of these states.
        let unsettled =
            cx.replicas.iter().filter(|member| member.replica.is_loading || member.unfinished_merge.is_some());
        lagging_owners.extend(unsettled.map(|member| member.id));
        lagging_owners.extend(cx.replicas.is_overflow_blocked().then_some(cx.env.id));
        let mut differing_owners = Vec::new();
        for head in heads {
            match compare_head(cx, head) {
                Some(Disagreement::Differs) => differing_owners.push(head.owner),
                Some(Disagreement::Lags) => lagging_owners.push(head.owner),
                None => {}
            }
        }
        lagging_owners.sort_unstable();
        lagging_owners.dedup();
        lagging_owners.truncate(MAX_REPORTED_OWNERS);
        differing_owners.truncate(MAX_REPORTED_OWNERS);
        let incompatible_peer = self.incompatible_peer.filter(|&(address, time)| {
            cx.env.now < time + INCOMPATIBLE_PEER_DURATION
                && cx.topology.iter_members().all(|member| member.record.address != address)
        });

        SurveyReport {
            description: self.description.clone(),
            is_ready: cx.state.is_fresh(),
            row_count: cx.replicas.count_listed_rows() as u64,
            digest: cx.replicas.compute_digest(),
            lagging_owners,
            differing_owners,
            incompatible_peer: incompatible_peer.map(|(address, _)| address),
        }
    }

    pub(crate) fn record_incompatible_peer(&mut self, now: Time, address: SocketAddr) {
        self.incompatible_peer = Some((address, now));
    }

    pub(crate) fn set_description(&mut self, description: String) {
        self.description = description;
    }

    pub(crate) fn allocate_survey_id(&mut self) -> u64 {
        self.last_nonce += 1;
        self.last_nonce
    }

    /// Sends the query of `survey` to `nodes`, with this node's current versions.
    pub(crate) fn send_survey(&mut self, cx: &mut Context<'_>, survey: u64, mut nodes: Vec<NodeId>) {
        let heads: Vec<Head> = cx
            .replicas
            .iter()
            .filter(|member| member.can_serve() && member.is_listed())
            .map(OwnerState::to_head)
            .collect();
        if let Some(index) = nodes.iter().position(|id| *id == cx.env.id) {
            nodes.remove(index);
            self.handle_survey_query(cx, cx.env.id, survey, heads.clone());
        }
        self.send_routed(cx, &nodes, Payload::SurveyQuery(survey, heads));
    }
}
