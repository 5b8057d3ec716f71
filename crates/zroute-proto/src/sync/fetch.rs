//! Decides when to fetch an owner's missing versions. Each node that merges tells its tree neighbors.

mod replies;
mod source;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zroute_table::OwnerIndex;

use self::source::{MAX_COORDINATED_ATTEMPT, get_silence_time};
use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::durations::{FLOOD_GRACE, MERGE_GRACE};
use crate::environment::Environment;
use crate::identity::dots::DotSet;
use crate::link::{Direction, Link};
use crate::network::{Channel, ConnectionId};
use crate::rate_limiter::Rate;
use crate::replicas::Confirmation;
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{FetchReply, FetchRequest, Message};

/// Least time between two passes over the fetches, so that requests are batched.
const PASS_INTERVAL: Duration = millis(10);
/// A pass visits every fetch, so a series of passes has this interval for each.
const PASS_INTERVAL_PER_FETCH: Duration = Duration::from_micros(50);
/// While bulk transactions arrive at most this far apart, missing versions are probably queued behind them.
const BULK_QUIET_TIME: Duration = millis(200);
const MAX_BULK_WAIT: Duration = millis(3000);
/// A fetch costs about 30 times its transaction, and a relay forwards no transaction that it has fetched. So while announced
/// transactions may be queued, their owners are fetched only at this rate.
const QUEUED_OWNER_RATE: Rate = Rate { per_second: 16, burst: 32 };
/// The more owners are missing, the longer their transactions may pause on a busy path.
const QUIET_TIME_PER_FETCH: Duration = millis(1);
const MAX_QUEUED_TIME: Duration = millis(20_000);
const REPLY_TIMEOUT: Duration = millis(20_000);
const BACKOFF_STEP: Duration = millis(250);
const MAX_BACKOFF: Duration = millis(2000);
/// Attempts after which a fetch ends, unless routing waits for it. Anti-entropy restarts it when a neighbor has more.
const MAX_ATTEMPTS: u8 = 8;
/// From this attempt on, a request also names the versions that became known later.
const JOINED_TARGETS_ATTEMPT: u8 = 2;
/// Ranges of missing versions in a request. The reply holds everything unseen in any case.
const MAX_MISSING_RANGES: usize = 16;
/// Ranges that a fetch remembers. Anti-entropy finds the versions of any others again.
const MAX_TARGET_RANGES: usize = 256;
const MAX_MESSAGE_REQUESTS: usize = 512;

/// What one pass over the fetches knows of the bulk class.
#[derive(Clone, Copy, Debug)]
struct BulkActivity {
    /// The arrival of the last flooded item on a bulk channel.
    last_item_time: Option<Time>,
    fetch_count: usize,
}

#[derive(Debug)]
pub(super) struct Fetch {
    target: DotSet,
    /// Versions that became known later. They get their own grace period once `target` is met.
    next_target: DotSet,
    started_at: Time,
    /// Time of the next request, or the timeout of the one in flight.
    due_at: Time,
    /// Until this time, announced bulk transactions may still arrive by flooding.
    bulk_expected_until: Time,
    /// A neighbor that is known to have the target.
    hint: Option<ConnectionId>,
    /// The latest addition to `asked_links`.
    last_source: Option<ConnectionId>,
    /// The neighbors that have been asked in the current pass over all of them.
    asked_links: BTreeSet<ConnectionId>,
    /// The neighbor that is asked for the next page.
    page_source: Option<ConnectionId>,
    /// The neighbor that has made this fetch wait, until the next request.
    awaited_link: Option<ConnectionId>,
    /// A neighbor has made this fetch wait for a page until the limit, so it no longer follows the relay tree.
    has_stalled: bool,
    /// Neighbors that have asked for versions which this node lacked, and are told of the next page.
    waiting_links: BTreeSet<ConnectionId>,
    in_flight: Option<ConnectionId>,
    /// When the request in flight was sent.
    sent_at: Time,
    /// The reply to the request in flight is a snapshot or a page, which is in the merge queue.
    is_merging: bool,
    /// A neighbor has reported a merge since the request in flight was sent, so a refusal is outdated.
    has_new_report: bool,
    /// Until these times, the last `Incoming` from a higher and from a lower rank is passed on.
    incoming_below_until: Time,
    incoming_above_until: Time,
    /// An uplink has asked this node for the owner, so waiting for the parent could close a cycle.
    pub(super) is_awaited_by_uplink: bool,
    /// The last request asked within the region whether the rows are on their way in, so the next may leave it.
    has_asked_region: bool,
    attempt_count: u8,
    wait_count: u8,
}

impl Fetch {
    pub(super) fn get_targets(&self) -> [&DotSet; 2] {
        [&self.target, &self.next_target]
    }

    fn is_in_flight(&self, connection: ConnectionId) -> bool {
        self.in_flight == Some(connection) && !self.is_merging
    }

    pub(super) fn is_overdue(&self, now: Time) -> bool {
        self.attempt_count > 0 && now > self.started_at + MAX_BACKOFF
    }

    /// Returns whether nothing has been requested yet, and an announced transaction may still be on its way.
    fn may_be_queued(&self, now: Time, activity: BulkActivity) -> bool {
        let quiet_since = self.bulk_expected_until.max(activity.last_item_time.unwrap_or_default());
        (self.attempt_count, self.wait_count) == (0, 0)
            && self.started_at < self.bulk_expected_until
            && now < quiet_since + BULK_QUIET_TIME + QUIET_TIME_PER_FETCH * activity.fetch_count as u32
            && now < self.started_at + MAX_QUEUED_TIME
    }

    fn trim_targets(&mut self, seen: &DotSet) {
        for versions in [&mut self.target, &mut self.next_target] {
            if versions.count_ranges() > MAX_TARGET_RANGES {
                *versions = versions.difference(seen);
                versions.keep_highest_ranges(MAX_TARGET_RANGES);
            }
        }
    }

    fn repeat_request(&mut self, env: &mut Environment) {
        (self.in_flight, self.due_at) = (None, env.now);
        env.timers.schedule_throttled(Timer::Fetch, PASS_INTERVAL);
    }

    fn back_off(&mut self, now: Time) {
        self.due_at = now + (BACKOFF_STEP * self.attempt_count.into()).min(MAX_BACKOFF);
        // The parity selects the source, so it must keep alternating at the limit.
        self.attempt_count = self.attempt_count.checked_add(1).unwrap_or(u8::MAX - 1);
    }
}

impl Synchronizer {
    /// Makes sure that the replica covers `target`, fetching it after `grace` if it has not arrived.
    pub(crate) fn request_fetch(
        &mut self,
        cx: &mut Context<'_>,
        index: OwnerIndex,
        target: &DotSet,
        grace: Duration,
        hint: Option<ConnectionId>,
    ) {
        let (now, member) = (cx.env.now, &cx.replicas[index]);
        if index == cx.env.own_index || !member.accepts_rows() || member.replica.covers(target) {
            return;
        }
        let fetch = self.fetches.entry(index).or_insert_with(|| Fetch {
            target: DotSet::default(),
            next_target: DotSet::default(),
            started_at: now,
            due_at: NEVER,
            bulk_expected_until: Time::ZERO,
            hint: None,
            asked_links: BTreeSet::new(),
            page_source: None,
            awaited_link: None,
            has_stalled: false,
            last_source: None,
            waiting_links: BTreeSet::new(),
            in_flight: None,
            sent_at: now,
            is_merging: false,
            has_new_report: false,
            incoming_below_until: Time::ZERO,
            incoming_above_until: Time::ZERO,
            is_awaited_by_uplink: false,
            has_asked_region: false,
            attempt_count: 0,
            wait_count: 0,
        });
        let is_idle = fetch.in_flight.is_none();
        if is_idle && member.replica.covers(&fetch.target) {
            (fetch.target, fetch.started_at, fetch.attempt_count, fetch.wait_count) = (target.clone(), now, 0, 0);
            fetch.due_at = now + grace;
        } else {
            // Attempts for versions that no neighbor has must neither delay nor end the fetch of others.
            let is_new = |seen: &DotSet| !seen.union(&fetch.target).union(&fetch.next_target).is_superset(target);
            if fetch.attempt_count > JOINED_TARGETS_ATTEMPT && member.is_current() && is_new(member.replica.get_seen())
            {
                fetch.attempt_count = JOINED_TARGETS_ATTEMPT;
                fetch.due_at = if is_idle { fetch.due_at.min(now + grace) } else { fetch.due_at };
            }
            fetch.next_target.insert_all(target);
        }
        fetch.trim_targets(member.replica.get_seen());
        let has_oldest_missing = |_: &ConnectionId| {
            let missing = fetch.target.difference(member.replica.get_seen());
            missing
                .iter_ranges()
                .min_by_key(|range| range.start)
                .is_none_or(|range| target.contains(range.writer.get_dot(range.start)))
        };
        fetch.hint = hint.filter(has_oldest_missing).or(fetch.hint);
        let due_at = fetch.due_at;
        self.schedule_fetch_pass(cx, due_at);
    }

    fn schedule_fetch_pass(&mut self, cx: &mut Context<'_>, due_at: Time) {
        match due_at > cx.env.now + PASS_INTERVAL {
            true => cx.env.timers.schedule(Timer::Fetch, due_at),
            false => cx.env.timers.schedule_throttled(Timer::Fetch, PASS_INTERVAL),
        }
    }

    /// Gives announced bulk transactions `delay` to arrive before anything of their owner is fetched.
    pub(crate) fn expect_bulk(&mut self, cx: &mut Context<'_>, index: OwnerIndex, target: &DotSet, delay: Duration) {
        self.request_fetch(cx, index, target, delay, None);
        if let Some(fetch) = self.fetches.get_mut(&index) {
            fetch.bulk_expected_until = fetch.bulk_expected_until.max(cx.env.now + delay);
        }
    }

    /// Handles a neighbor's report of the owners that it has merged.
    pub(crate) fn handle_merged(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        owners: &[(NodeId, DotSet)],
    ) {
        let is_in_region = cx.links.get(connection).is_some_and(Link::is_in_region);
        for (owner, coverage) in owners {
            let Some(index) = cx.topology.get_index(*owner) else { continue };
            let member = &cx.replicas[index];
            // A starting node fetches an owner once it has answered, and then from within the region if possible.
            let is_deferred = !cx.state.is_fresh() && member.confirmation != Confirmation::Confirmed;
            let is_source = self.fetches.get(&index).is_some_and(|fetch| fetch.page_source == Some(connection));
            if member.replica.covers(coverage) || (is_deferred && !is_in_region && !is_source) {
                continue;
            }
            self.request_fetch(cx, index, coverage, MERGE_GRACE, Some(connection));
            self.fetches.entry(index).and_modify(|fetch| {
                fetch.asked_links.remove(&connection);
                fetch.has_new_report = true;
            });
            if let Some(fetch) = self.fetches.get_mut(&index).filter(|fetch| fetch.in_flight.is_none()) {
                fetch.target.insert_all(coverage);
                fetch.trim_targets(cx.replicas[index].replica.get_seen());
                fetch.due_at = fetch.due_at.min(cx.env.now + MERGE_GRACE);
                self.schedule_fetch_pass(cx, cx.env.now + MERGE_GRACE);
            }
        }
    }

    /// Sends the requests that were in flight on a failed link elsewhere.
    pub(crate) fn release_fetches(&mut self, cx: &mut Context<'_>, connection: ConnectionId) {
        for fetch in self.fetches.values_mut().filter(|fetch| fetch.is_in_flight(connection)) {
            fetch.repeat_request(cx.env);
        }
    }

    /// Sends an owner's request again at once, unless its reply has arrived.
    pub(super) fn repeat_fetch(&mut self, cx: &mut Context<'_>, index: OwnerIndex) {
        if let Some(fetch) = self.fetches.get_mut(&index).filter(|fetch| !fetch.is_merging) {
            fetch.attempt_count += u8::from(fetch.is_rotating());
            fetch.repeat_request(cx.env);
        }
    }

    pub(crate) fn is_fetch_in_flight(&self, index: OwnerIndex, connection: ConnectionId) -> bool {
        self.fetches.get(&index).is_some_and(|fetch| fetch.is_in_flight(connection))
    }

    /// Makes the next page of an owner that is being loaded wake the fetch of the neighbor on `connection`.
    pub(super) fn add_waiting_link(&mut self, cx: &Context<'_>, index: OwnerIndex, connection: ConnectionId) {
        if let Some(fetch) = self.fetches.get_mut(&index) {
            fetch.waiting_links.retain(|link| cx.links.contains(*link));
            fetch.waiting_links.insert(connection);
        }
    }

    /// Returns the reply for the neighbor on `requester`, which needs versions that this node lacks too.
    pub(super) fn describe_fetch(&self, cx: &Context<'_>, index: OwnerIndex, requester: ConnectionId) -> FetchReply {
        let Some(fetch) = self.fetches.get(&index) else { return FetchReply::Unavailable };
        let source = fetch.in_flight.and_then(|connection| cx.links.get(connection));
        // A fetch that depends on `requester` cannot supply it, and each would wait for the other.
        if !fetch.is_merging && fetch.in_flight.or(fetch.page_source).or(fetch.awaited_link) == Some(requester) {
            return FetchReply::Unavailable;
        }
        let is_receiving = fetch.is_merging
            || (fetch.attempt_count <= 1 && fetch.wait_count == 0 && cx.replicas.get_transfer(index).is_some());
        // After a heal any node may be the one that fetches. That news travels up and then down, so it closes no cycle.
        let is_awaiting_region = match cx.links.get(requester).and_then(Link::get_direction) {
            Some(Direction::Up) => cx.env.now < fetch.incoming_below_until,
            Some(Direction::Down) => cx.env.now < fetch.incoming_below_until.max(fetch.incoming_above_until),
            _ => false,
        };
        let is_crossing =
            source.is_some_and(|link| !link.is_in_region()) || (is_awaiting_region && fetch.wait_count > 0);
        if is_receiving || (fetch.attempt_count <= MAX_COORDINATED_ATTEMPT && is_crossing) {
            FetchReply::Incoming
        } else if fetch.attempt_count == 1 && (source.is_some() || fetch.wait_count > 0) {
            FetchReply::InProgress
        } else {
            FetchReply::Unavailable
        }
    }

    /// `last_bulk_time` is the arrival of the last flooded item on a bulk channel.
    pub(crate) fn send_fetch_requests(&mut self, cx: &mut Context<'_>, last_bulk_time: Option<Time>) {
        cx.env.timers.charge_run(Timer::Fetch, cx.env.now, PASS_INTERVAL_PER_FETCH * self.fetches.len() as u32);
        let activity = BulkActivity { last_item_time: last_bulk_time, fetch_count: self.fetches.len() };
        let mut fetches = std::mem::take(&mut self.fetches);
        let mut requests = BTreeMap::<ConnectionId, Vec<FetchRequest>>::new();
        let (mut deadline, mut ended_transfers) = (NEVER, Vec::new());
        fetches.retain(|&index, fetch| {
            let member = &cx.replicas[index];
            let has_ended =
                fetch.attempt_count >= MAX_ATTEMPTS || !member.accepts_rows() || member.replica.covers(&fetch.target);
            if fetch.due_at <= cx.env.now && has_ended && cx.replicas.get_transfer(index).is_some() {
                ended_transfers.push(index);
                deadline = cx.env.now;
                return true;
            }
            let source = fetch.in_flight.filter(|_| !fetch.is_merging);
            if source.is_some_and(|connection| get_silence_time(cx, connection) <= cx.env.now) {
                (fetch.in_flight, fetch.due_at) = (None, cx.env.now);
            }
            let is_active = fetch.due_at > cx.env.now || self.advance_fetch(cx, index, fetch, activity, &mut requests);
            if let Some(connection) = fetch.in_flight.filter(|_| is_active && !fetch.is_merging) {
                deadline = deadline.min(get_silence_time(cx, connection));
                let stalled_at = self.detect_stall(cx, index, connection, fetch.sent_at);
                if stalled_at > cx.env.now {
                    deadline = deadline.min(stalled_at);
                } else if let Some(bypass) = self.find_bypass(cx, index, connection).filter(|link| *link != connection)
                {
                    (fetch.in_flight, fetch.page_source, fetch.due_at) = (None, Some(bypass), cx.env.now);
                }
            }
            deadline = deadline.min(if is_active { fetch.due_at } else { NEVER });
            is_active
        });
        self.requested_fetch_count =
            fetches.values().filter(|fetch| fetch.in_flight.is_some() || fetch.attempt_count > 0).count();
        self.fetches = fetches;
        for index in ended_transfers {
            // The next pass over the fetches repeats a rollback that has to wait.
            if !cx.replicas[index].replica.is_loading || cx.replicas.admit_pass(cx.env, index).is_ok() {
                cx.replicas.abandon_transfer(cx.env, index);
                self.drain_replica_events(cx);
            }
        }
        cx.env.timers.schedule(Timer::Fetch, deadline.max(cx.env.now + PASS_INTERVAL));
        for (connection, requests) in requests {
            for requests in requests.chunks(MAX_MESSAGE_REQUESTS) {
                cx.links.send_message(connection, Channel::Control, &Message::FetchRequests(requests.to_vec()));
            }
        }
    }

    /// Takes the next step of a fetch that is due. Returns whether the fetch continues.
    fn advance_fetch(
        &mut self,
        cx: &mut Context<'_>,
        index: OwnerIndex,
        fetch: &mut Fetch,
        activity: BulkActivity,
        requests: &mut BTreeMap<ConnectionId, Vec<FetchRequest>>,
    ) -> bool {
        let (now, member) = (cx.env.now, &cx.replicas[index]);
        let is_needed_for_routing = member.is_alive() && !member.is_current();
        if !member.accepts_rows() || (fetch.attempt_count >= MAX_ATTEMPTS && !is_needed_for_routing) {
            return false;
        }
        // The owner may have lost what no neighbor has. Its answer then ends the wait.
        if fetch.attempt_count == MAX_ATTEMPTS && fetch.in_flight.is_none() && !member.is_deferred() {
            cx.replicas.repeat_confirmation(cx.env, index);
        }
        let member = &cx.replicas[index];
        if fetch.in_flight.take().is_some() {
            fetch.back_off(now);
            return true;
        }
        if member.replica.covers(&fetch.target) {
            fetch.target = std::mem::take(&mut fetch.next_target);
            let grace = if member.is_current() { FLOOD_GRACE } else { MERGE_GRACE };
            (fetch.started_at, fetch.attempt_count, fetch.wait_count) = (now, 0, 0);
            fetch.due_at = fetch.bulk_expected_until.max(now + grace);
            return !member.replica.covers(&fetch.target);
        }
        let is_first_request = fetch.page_source.is_none();
        let is_applying = member.staged_bytes > 0 && !cx.replicas.is_awaiting_table_space(index);
        if (is_first_request && (is_applying || self.is_awaiting_hub_links(cx, index, fetch)))
            || cx.replicas.is_awaiting_staging_capacity(cx.env, index)
        {
            fetch.due_at = now + MERGE_GRACE;
            return true;
        }
        let member = &cx.replicas[index];
        let is_bulk_arriving = activity.last_item_time.is_some_and(|time| now < time + BULK_QUIET_TIME);
        if is_first_request
            && !is_needed_for_routing
            && ((is_bulk_arriving && now < fetch.started_at + MAX_BULK_WAIT)
                || (fetch.may_be_queued(now, activity)
                    && self.queued_owner_limiter.admit(now, QUEUED_OWNER_RATE, 1).is_err()))
        {
            fetch.due_at = now + BULK_QUIET_TIME;
            return true;
        }
        if fetch.attempt_count >= JOINED_TARGETS_ATTEMPT {
            // The target may be lost with its owner, and must not hide later versions that a neighbor has.
            fetch.target.insert_all(&std::mem::take(&mut fetch.next_target));
            fetch.trim_targets(member.replica.get_seen());
        }
        let mut missing = fetch.target.difference(member.replica.get_seen());
        missing.fill_gaps_above(MAX_MISSING_RANGES);
        let page = cx.replicas.request_page(now, index);
        let member = &cx.replicas[index];
        let request = FetchRequest { owner: member.id, seen: member.replica.get_seen().clone(), missing, page };
        fetch.awaited_link = None;
        let page_source = fetch.page_source.take().filter(|connection| {
            cx.links.is_link_working(*connection) && cx.env.now < get_silence_time(cx, *connection)
        });
        match page_source.or_else(|| self.choose_source(cx, index, fetch)) {
            Some(usual_link) => {
                let bypass = self.find_bypass(cx, index, usual_link).filter(|_| !fetch.is_rotating());
                let connection = bypass.unwrap_or(usual_link);
                (fetch.in_flight, fetch.due_at) = (Some(connection), now + REPLY_TIMEOUT);
                (fetch.has_new_report, fetch.sent_at) = (false, now);
                requests.entry(connection).or_default().push(request);
            }
            None => fetch.due_at = now + BACKOFF_STEP,
        }
        true
    }

    /// Returns the size of the snapshot entries in `message`, and of those that this node has requested on the link.
    pub(crate) fn count_entry_bytes(
        &self,
        cx: &Context<'_>,
        connection: ConnectionId,
        message: &Message,
    ) -> (usize, usize) {
        let (mut entry_bytes, mut requested_bytes) = (0, 0);
        match message {
            Message::FetchReplies(replies) => {
                for (owner, reply) in replies {
                    let Some(snapshot) = reply.get_snapshot() else { continue };
                    entry_bytes += snapshot.entries.len();
                    if cx.topology.get_index(*owner).is_some_and(|index| self.is_fetch_in_flight(index, connection)) {
                        requested_bytes += snapshot.entries.len();
                    }
                }
            }
            Message::Routed(messages) => {
                for routed in messages {
                    let Some(snapshot) = routed.payload.get_snapshot() else { continue };
                    entry_bytes += snapshot.entries.len();
                }
            }
            _ => {}
        }
        (entry_bytes, requested_bytes)
    }
}
