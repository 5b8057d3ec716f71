//! Every node's side: it splits a query among its links, answers for itself, and aggregates the answers.
//!
//! Each hop has its own id for a query, so answers return along the exact path of their query, whatever the link maps say.

use std::collections::BTreeMap;
use std::time::Duration;

use super::rounds::{LocalQuery, RoundId};
use super::{Context, RETRY_INTERVAL};
use crate::data::label::NodeId;
use crate::data::write_mark::{MarkVisibility, WriteMark};
use crate::durations::assert_ascending;
use crate::limits::MAX_HOP_COUNT;
use crate::network::{Channel, ConnectionId};
use crate::range_set::RangeSet;
use crate::timers::{Time, Timer, millis};
use crate::wire::{Message, PropagationAnswer, PropagationQuery};

/// Answers wait this long for those of the other destinations, so that a silent member hides no other.
const AGGREGATION_DELAY: Duration = millis(20);
/// Time for which a node watches its table for one query. The owner's retry replaces it.
const WATCH_DURATION: Duration = millis(1500);
/// Time for which a node passes on the answers to a query.
const QUERY_LIFETIME: Duration = millis(5000);
/// Bounds the sum of the open queries' costs. A further query is dropped, and its owner repeats it.
const MAX_TOTAL_COST: usize = 2 << 20;
/// The cost of a query, besides one for each destination.
const QUERY_BASE_COST: usize = 128;

const _: () = assert_ascending(&[RETRY_INTERVAL, WATCH_DURATION, QUERY_LIFETIME]);

/// An index into the destinations of a query as this node has received it. A query has at most `MAX_OWNERS`.
type DestinationIndex = u16;

/// Answers to a query that has started at this node.
#[derive(Debug)]
pub(super) struct LocalAnswers {
    pub round: RoundId,
    pub answers: Vec<(NodeId, MarkVisibility)>,
}

/// Where the answers to a query go.
#[derive(Debug)]
enum Source {
    Local { round: RoundId, destinations: Vec<NodeId> },
    Neighbor { connection: ConnectionId, id: u64 },
}

#[derive(Debug)]
struct OpenQuery {
    source: Source,
    /// For each link that carries a part of the query, the indexes of that part's destinations. An answer takes its index.
    branches: BTreeMap<ConnectionId, Vec<Option<DestinationIndex>>>,
    unanswered_count: usize,
    unsent_answers: Vec<(DestinationIndex, MarkVisibility)>,
    /// When `unsent_answers` leave, even if others are outstanding.
    send_at: Option<Time>,
    expires_at: Time,
    cost: usize,
}

impl OpenQuery {
    fn add_answer(&mut self, cx: &mut Context<'_>, index: DestinationIndex, visibility: MarkVisibility) {
        self.unsent_answers.push((index, visibility));
        self.unanswered_count -= 1;
        if self.unanswered_count == 0 || matches!(self.source, Source::Local { .. }) {
            self.send_at = Some(cx.env.now);
            cx.schedule_batch();
        } else {
            cx.env.timers.schedule(Timer::Propagation, *self.send_at.get_or_insert(cx.env.now + AGGREGATION_DELAY));
        }
    }
}

/// A query of which this node is a destination, and which it has not answered.
#[derive(Debug)]
struct Watch {
    query: u64,
    index: DestinationIndex,
    owner: NodeId,
    mark: WriteMark,
    expires_at: Time,
}

#[derive(Debug, Default)]
pub(super) struct OpenQueries {
    queries: BTreeMap<u64, OpenQuery>,
    last_id: u64,
    total_cost: usize,
    watches: Vec<Watch>,
    /// The content of each link's next message.
    batches: BTreeMap<ConnectionId, (Vec<PropagationQuery>, Vec<PropagationAnswer>)>,
}

fn collect_indexes(answers: &[(DestinationIndex, MarkVisibility)], expected: MarkVisibility) -> RangeSet<u64> {
    answers
        .iter()
        .filter(|(_, visibility)| *visibility == expected)
        .map(|(index, _)| u64::from(*index)..u64::from(*index) + 1)
        .collect()
}

impl OpenQueries {
    pub(super) fn start_query(&mut self, cx: &mut Context<'_>, LocalQuery { round, mark, destinations }: LocalQuery) {
        let source = Source::Local { round, destinations: destinations.clone() };
        self.open_query(cx, source, &PropagationQuery { id: 0, owner: cx.env.id, mark, hop_count: 0, destinations });
    }

    pub(super) fn handle_query(&mut self, cx: &mut Context<'_>, connection: ConnectionId, query: PropagationQuery) {
        let work_units = QUERY_BASE_COST + query.destinations.len();
        if query.hop_count <= MAX_HOP_COUNT && cx.links.admit_work(cx.env, connection, work_units) {
            self.open_query(cx, Source::Neighbor { connection, id: query.id }, &query);
        }
    }

    fn open_query(&mut self, cx: &mut Context<'_>, source: Source, query: &PropagationQuery) {
        let &PropagationQuery { owner, ref mark, .. } = query;
        let cost = QUERY_BASE_COST + query.destinations.len() + 4 * mark.dots.count_ranges();
        if self.total_cost + cost > MAX_TOTAL_COST {
            return;
        }
        self.last_id += 1;
        let (id, mut branches, mut own_index) = (self.last_id, BTreeMap::<_, Vec<_>>::new(), None);
        for (&destination, index) in query.destinations.iter().zip(0..=DestinationIndex::MAX) {
            if destination == cx.env.id {
                own_index = Some(index);
            } else if let Some(connection) = cx.topology.find_link_toward(cx.links, destination) {
                branches.entry(connection).or_default().push(Some(index));
            }
        }
        for (&connection, indexes) in &branches {
            let destinations = indexes.iter().flatten().map(|index| query.destinations[usize::from(*index)]).collect();
            let branch =
                PropagationQuery { id, owner, mark: mark.clone(), hop_count: query.hop_count + 1, destinations };
            self.batches.entry(connection).or_default().0.push(branch);
            cx.schedule_batch();
        }
        let expires_at = cx.env.now + WATCH_DURATION;
        self.watches.extend(own_index.map(|index| Watch { query: id, index, owner, mark: mark.clone(), expires_at }));
        let unanswered_count = branches.values().map(Vec::len).sum::<usize>() + usize::from(own_index.is_some());
        let expires_at = cx.env.now + QUERY_LIFETIME;
        cx.env.timers.schedule(Timer::Propagation, expires_at);
        self.total_cost += cost;
        let unsent_answers = Vec::new();
        let open_query =
            OpenQuery { source, branches, unanswered_count, unsent_answers, send_at: None, expires_at, cost };
        self.queries.insert(id, open_query);
    }

    pub(super) fn handle_answer(&mut self, cx: &mut Context<'_>, connection: ConnectionId, answer: &PropagationAnswer) {
        let Some(query) = self.queries.get_mut(&answer.id) else { return };
        let Some(mut indexes) = query.branches.remove(&connection) else { return };
        let destination_count = indexes.len() as u64;
        for (set, visibility) in [(&answer.shown, MarkVisibility::Shown), (&answer.muted, MarkVisibility::Muted)] {
            let branch_indexes = Vec::from_iter(
                set.get_ranges().iter().cloned().flatten().take_while(|index| *index < destination_count),
            );
            if cx.links.admit_work(cx.env, connection, branch_indexes.len()) {
                let new_indexes = branch_indexes.into_iter().filter_map(|index| indexes[index as usize].take());
                new_indexes.for_each(|index| query.add_answer(cx, index, visibility));
            }
        }
        query.branches.insert(connection, indexes);
    }

    /// Answers the queries whose write this node's table shows, or whose owner it has muted.
    pub(super) fn check_own_table(&mut self, cx: &mut Context<'_>, is_fresh: bool) {
        self.watches.retain(|watch| {
            // An owner cannot ask a member for whose name its table has no space, so it leaves itself pending.
            let can_answer = is_fresh && !(watch.owner == cx.env.id && cx.replicas.has_refused_member());
            let index = cx.topology.get_index(watch.owner).filter(|_| can_answer);
            let visibility = index.map(|index| cx.replicas.get_mark_visibility(index, &watch.mark));
            let Some(visibility) = visibility.filter(|visibility| *visibility != MarkVisibility::Pending) else {
                return cx.env.now < watch.expires_at;
            };
            if let Some(query) = self.queries.get_mut(&watch.query) {
                query.add_answer(cx, watch.index, visibility);
            }
            false
        });
    }

    /// Sends the queries and answers that are due. Returns the answers that have reached their owner.
    pub(super) fn send_batch(&mut self, cx: &mut Context<'_>) -> Vec<LocalAnswers> {
        let (now, mut local_answers) = (cx.env.now, Vec::new());
        self.queries.retain(|_, query| {
            let is_closed = query.unanswered_count == 0 || query.expires_at <= now;
            if query.send_at.take_if(|send_at| *send_at <= now || is_closed).is_some() {
                let mut answers = std::mem::take(&mut query.unsent_answers);
                match query.source {
                    Source::Local { round, ref destinations } => {
                        let answers = answers.iter().map(|&(index, answer)| (destinations[usize::from(index)], answer));
                        local_answers.push(LocalAnswers { round, answers: answers.collect() });
                    }
                    Source::Neighbor { connection, id } => {
                        answers.sort_unstable_by_key(|(index, _)| *index);
                        let shown = collect_indexes(&answers, MarkVisibility::Shown);
                        let muted = collect_indexes(&answers, MarkVisibility::Muted);
                        self.batches.entry(connection).or_default().1.push(PropagationAnswer { id, shown, muted });
                    }
                }
            }
            if is_closed {
                self.total_cost -= query.cost;
            } else {
                cx.env.timers.schedule(Timer::Propagation, query.send_at.unwrap_or(query.expires_at));
            }
            !is_closed
        });
        for (connection, (queries, answers)) in std::mem::take(&mut self.batches) {
            if cx.links.contains(connection) {
                cx.links.send_message(connection, Channel::Control, &Message::Propagation(queries, answers));
            }
        }
        local_answers
    }
}
