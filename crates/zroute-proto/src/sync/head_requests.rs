//! Aggregation of head queries along a region's tree, so that a region asks an owner once for all its nodes.
//!
//! A node that is not a hub sends its queries to its parent, with the time from which an answer is valid for it. That time
//! travels as an age, so a delay only makes it later. The parent replies with an answer that it holds or awaits, and
//! asks again only if that is too old.
//!
//! A query has one such time for all its owners, the latest that the node has needed, so a repeated request can be
//! stricter than its owner needs. The parent therefore also keeps the first unanswered request, and each round trip
//! yields a reply however often that time rises.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::encoding::{HashMap, HashSet};
use crate::link::Direction;
use crate::network::{Channel, ConnectionId};
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{Message, OwnerHead, Payload};

/// Requests and answers are dropped after this long. A child repeats the requests that it still needs sooner.
const LIFETIME: Duration = millis(10_000);
/// An answer to a query counts for this long. On a route with a longer round trip, no owner can be confirmed.
const QUERY_LIFETIME: Duration = millis(30_000);
/// Least time between two batches of replies.
const REPLY_INTERVAL: Duration = millis(4);
/// A query is taken for lost after this long, plus [`TIMEOUT_PER_OWNER`] for each owner that has not answered.
/// Each answer can bring that time forward, so that a few lost answers to a large query are asked for again soon.
const MIN_QUERY_TIMEOUT: Duration = millis(500);
const TIMEOUT_PER_OWNER: Duration = millis(1);

/// Longer answers are passed down and not kept, which bounds the memory that owners can claim.
const MAX_KEPT_RANGES: usize = 32;

#[derive(Clone, Copy, Debug)]
struct Query {
    nonce: u64,
    /// Every answer is given after this time.
    valid_from: Time,
    expires_at: Time,
    unanswered_count: u32,
}

impl Query {
    fn limit_expiry(&mut self, now: Time) {
        self.expires_at = self.expires_at.min(now + MIN_QUERY_TIMEOUT + TIMEOUT_PER_OWNER * self.unanswered_count);
    }
}

#[derive(Clone, Copy, Debug)]
struct Request {
    nonce: u64,
    /// An answer that is given after this time is valid for the request.
    valid_from: Time,
}

/// A child's unanswered requests for one owner.
#[derive(Clone, Copy, Debug)]
struct PendingRequests {
    first: Request,
    last: Request,
}

#[derive(Debug, Default)]
struct Child {
    requests: HashMap<NodeId, PendingRequests>,
    requested_at: Time,
    replies: Vec<(NodeId, u64, OwnerHead)>,
}

impl Child {
    fn add_request(&mut self, owner: NodeId, request: Request) {
        self.requests.entry(owner).or_insert(PendingRequests { first: request, last: request }).last = request;
    }

    /// Removes the requests for `owner` that an answer after `given_after` serves. Returns the nonce of the last of them.
    fn take_request(&mut self, owner: NodeId, given_after: Time) -> Option<u64> {
        let pending = self.requests.get_mut(&owner)?;
        if pending.last.valid_from <= given_after {
            return self.requests.remove(&owner).map(|pending| pending.last.nonce);
        }
        (pending.first.valid_from <= given_after).then(|| std::mem::replace(&mut pending.first, pending.last).nonce)
    }
}

#[derive(Debug, Default)]
pub(super) struct HeadRequests {
    children: BTreeMap<ConnectionId, Child>,
    /// Owners for this node's next query.
    pub unasked_owners: HashSet<NodeId>,
    /// The latest time from which this node or a child has needed answers.
    pub valid_from: Time,
    /// In ascending order of nonce.
    queries: VecDeque<Query>,
    /// For each owner that has not answered its last query, the nonce of that query.
    outstanding: HashMap<NodeId, u64>,
    /// The last answer of each owner, and its query. A node without children keeps none.
    answers: HashMap<NodeId, (Query, OwnerHead)>,
}

impl HeadRequests {
    fn find_query_position(&self, nonce: u64) -> Option<usize> {
        self.queries.binary_search_by_key(&nonce, |query| query.nonce).ok()
    }

    fn find_outstanding_query(&self, owner: NodeId) -> Option<&Query> {
        Some(&self.queries[self.find_query_position(*self.outstanding.get(&owner)?)?])
    }

    /// Adds `owner` to the next query, unless an answer that is valid from `valid_from` is on its way.
    ///
    /// Returns when the query for that answer expires, or `NEVER` if `owner` was added.
    pub(super) fn request_answer(&mut self, now: Time, owner: NodeId, valid_from: Time) -> Time {
        self.valid_from = self.valid_from.max(valid_from);
        match self.find_outstanding_query(owner) {
            Some(query) if query.valid_from >= valid_from && query.expires_at > now => query.expires_at,
            _ => {
                self.unasked_owners.insert(owner);
                NEVER
            }
        }
    }

    pub(super) fn is_awaited_by_child(&self, owner: NodeId) -> bool {
        self.children.values().any(|child| child.requests.contains_key(&owner))
    }

    /// Makes the next request for `owner` a new query, since the last one cannot have been answered.
    ///
    /// Returns whether a child waits for `owner`, which is then in the next query.
    pub(super) fn forget_query(&mut self, owner: NodeId) -> bool {
        self.outstanding.remove(&owner);
        let is_awaited = self.is_awaited_by_child(owner);
        self.unasked_owners.extend(is_awaited.then_some(owner));
        is_awaited
    }

    /// Includes every owner that a child waits for in the next query.
    pub(super) fn mark_unasked(&mut self) {
        self.outstanding.clear();
        self.unasked_owners.extend(self.children.values().flat_map(|child| child.requests.keys()));
    }
}

impl Synchronizer {
    /// Asks `owners` through the parent, or directly if this node is a hub or bypasses a slow link.
    pub(super) fn ask_owners(&mut self, cx: &mut Context<'_>, owners: Vec<NodeId>) {
        let parent = cx.links.find_parent_link().filter(|_| !cx.topology.is_hub());
        let (bypassed_owners, other_owners): (Vec<_>, _) = owners.into_iter().partition(|owner| {
            let request = cx.topology.get_index(*owner).zip(parent.or_else(|| self.find_route(cx, *owner, false)));
            request.is_some_and(|(index, usual_link)| self.find_bypass(cx, index, usual_link).is_some())
        });
        for (owners, parent) in [(bypassed_owners, None), (other_owners, parent)] {
            if !owners.is_empty() {
                self.send_head_query(cx, owners, parent);
            }
        }
    }

    /// Sends one query for `owners`: to `parent`, or else to the owners themselves.
    fn send_head_query(&mut self, cx: &mut Context<'_>, mut owners: Vec<NodeId>, parent: Option<ConnectionId>) {
        // An owner without a route is asked at the next request, and not after the timeout of this query.
        owners.retain(|owner| parent.is_some() || self.find_route(cx, *owner, false).is_some());
        self.last_nonce += 1;
        let (nonce, requests) = (self.last_nonce, &mut self.head_requests);
        let valid_from = if parent.is_some() { requests.valid_from } else { cx.env.now };
        let mut query = Query { nonce, valid_from, expires_at: NEVER, unanswered_count: owners.len() as u32 };
        query.limit_expiry(cx.env.now);
        requests.queries.push_back(query);
        requests.outstanding.extend(owners.iter().map(|owner| (*owner, nonce)));
        let max_age_ms = cx.env.now.saturating_sub(valid_from).as_millis() as u64;
        match parent {
            Some(link) => {
                cx.links.send_message(link, Channel::Control, &Message::HeadRequest { nonce, max_age_ms, owners })
            }
            None => self.send_routed(cx, &owners, Payload::HeadQuery(nonce)),
        }
    }

    pub(crate) fn handle_head_request(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        nonce: u64,
        max_age_ms: u64,
        owners: &[NodeId],
        own_head: Option<OwnerHead>,
    ) {
        // Requests travel only toward lower ranks, so they form no cycle.
        let Some(link) = cx.links.get(connection).filter(|link| link.get_direction() == Some(Direction::Down)) else {
            return;
        };
        // An earlier answer can be older than this node's clock shows. No link survives a restore or a long suspension.
        let running_since = link.opened_at.max(cx.detector.get_last_suspension_time().unwrap_or_default());
        let valid_from = cx.env.now.saturating_sub(millis(max_age_ms)).max(running_since);
        let requests = &mut self.head_requests;
        let mut child = requests.children.remove(&connection).unwrap_or_default();
        child.requested_at = cx.env.now;
        for &owner in owners.iter().filter(|owner| cx.topology.get_index(**owner).is_some()) {
            let answer = requests.answers.get(&owner).filter(|(query, _)| query.valid_from >= valid_from);
            let head = if owner == cx.env.id { own_head.as_ref() } else { answer.map(|(_, head)| head) };
            match head {
                Some(head) if child.replies.len() < cx.topology.count_members() => {
                    child.replies.push((owner, nonce, head.clone()))
                }
                None if owner != cx.env.id => {
                    child.add_request(owner, Request { nonce, valid_from });
                    requests.request_answer(cx.env.now, owner, valid_from);
                }
                _ => {}
            }
        }
        requests.children.insert(connection, child);
        cx.env.timers.schedule_throttled(Timer::Messages, REPLY_INTERVAL);
        self.schedule_head_queries(cx);
    }

    /// Passes an owner's answer to the children that it serves. Returns the time after which it was given.
    pub(super) fn record_head_answer(
        &mut self,
        cx: &mut Context<'_>,
        owner: NodeId,
        nonce: u64,
        head: &OwnerHead,
    ) -> Option<Time> {
        let requests = &mut self.head_requests;
        let position = requests.find_query_position(nonce)?;
        cx.topology.get_index(owner)?;
        let query = &mut requests.queries[position];
        query.unanswered_count = query.unanswered_count.saturating_sub(1);
        query.limit_expiry(cx.env.now);
        let query = *query;
        if requests.find_outstanding_query(owner).is_some_and(|last| last.valid_from <= query.valid_from) {
            requests.outstanding.remove(&owner);
        }
        for child in requests.children.values_mut() {
            if let Some(child_nonce) = child.take_request(owner, query.valid_from) {
                child.replies.push((owner, child_nonce, head.clone()));
                cx.env.timers.schedule_throttled(Timer::Messages, REPLY_INTERVAL);
            }
        }
        if !requests.children.is_empty() && head.coverage.count_ranges() <= MAX_KEPT_RANGES {
            requests.answers.insert(owner, (query, head.clone()));
        }
        Some(query.valid_from)
    }

    pub(super) fn send_head_replies(&mut self, cx: &mut Context<'_>) {
        let mut children = std::mem::take(&mut self.head_requests.children);
        for (&connection, child) in children.iter_mut().filter(|(_, child)| !child.replies.is_empty()) {
            cx.links.send_message(
                connection,
                Channel::Control,
                &Message::HeadReplies(std::mem::take(&mut child.replies)),
            );
        }
        self.head_requests.children = children;
    }

    pub(super) fn expire_head_requests(&mut self, cx: &mut Context<'_>) {
        let (now, requests) = (cx.env.now, &mut self.head_requests);
        requests.children.retain(|link, child| now < child.requested_at + LIFETIME && cx.links.contains(*link));
        requests.queries.retain(|query| now < query.expires_at + QUERY_LIFETIME);
        let first_nonce = requests.queries.front().map_or(u64::MAX, |query| query.nonce);
        requests.outstanding.retain(|_, nonce| *nonce >= first_nonce);
        requests.answers.retain(|_, (query, _)| now < query.expires_at + LIFETIME);
        requests.outstanding.shrink_to_fit();
        requests.answers.shrink_to_fit();
    }
}
