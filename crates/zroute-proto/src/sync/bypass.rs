//! Requests that go to a masked owner itself, because the usual neighbor is behind a slow link.
//!
//! Links follow ranks, so a node and an owner with a healthy path between them can both have only slow neighbors. Each page
//! then costs seconds at each hop. No slow link means no bypass, so a heal or a start still asks an owner once per region.
//! A link with a late end counts as slow only later, since each bypass would take more of the time that is short.

use std::time::Duration;

use zroute_table::OwnerIndex;

use super::confirmation::MAX_PROMPT_OWNERS;
use super::head_requests::HeadRequests;
use super::{Context, Synchronizer};
use crate::link::{Link, SLOW_RTT};
use crate::network::ConnectionId;
use crate::replicas::OwnerState;
use crate::timers::{NEVER, Time};

/// A link that is not slow delivers a page within this time, since a page is sized to take 1 s longer than the round trip.
/// A direct link stays for this long after a request.
const PAGE_TIMEOUT: Duration = SLOW_RTT.saturating_mul(3);

/// Returns whether only the network keeps an owner's routes from being fresh, on this node or on a child that asks it.
fn is_awaiting_network(cx: &Context<'_>, head_requests: &HeadRequests, member: &OwnerState) -> bool {
    let lacks_capacity = member.is_deferred() && cx.replicas.get_transfer(member.index).is_none();
    let is_catching_up = member.accepts_rows() && !member.is_current() && !lacks_capacity;
    member.is_alive() && (is_catching_up || head_requests.is_awaited_by_child(member.id))
}

impl Synchronizer {
    /// Returns when `connection` counts as slow, unless it answers the request of `sent_at` for a masked owner or any other.
    ///
    /// Loss stalls the reliable channels without raising the round trip of hellos.
    pub(super) fn detect_stall(
        &mut self,
        cx: &Context<'_>,
        index: OwnerIndex,
        connection: ConnectionId,
        sent_at: Time,
    ) -> Time {
        let is_needed =
            cx.links.contains(connection) && is_awaiting_network(cx, &self.head_requests, &cx.replicas[index]);
        let Some(session) = self.sessions.get_mut(&connection) else { return NEVER };
        let delay = cx.links.get(connection).map(Link::get_bypass_delay).unwrap_or_default();
        let stalled_at = sent_at.max(session.fetch_answered_at) + PAGE_TIMEOUT + delay;
        if !is_needed {
            // The owner can return or become masked while the request is outstanding, which starts no pass over the fetches.
            return if stalled_at > cx.env.now { stalled_at } else { cx.env.now + PAGE_TIMEOUT };
        }
        session.is_stalled |= stalled_at <= cx.env.now;
        // The delay can end sooner.
        stalled_at.min(cx.env.now + PAGE_TIMEOUT)
    }

    /// Returns the direct link to an owner if a request for it should use that instead of `usual_link`.
    pub(super) fn find_bypass(
        &mut self,
        cx: &mut Context<'_>,
        index: OwnerIndex,
        usual_link: ConnectionId,
    ) -> Option<ConnectionId> {
        let member = &cx.replicas[index];
        let direct_link = cx.links.find_working_link(member.id).filter(|link| !cx.links[*link].rtt.is_slow());
        let is_stalled = |link| self.sessions.get(&link).is_some_and(|session| session.is_stalled);
        // Another neighbor may be behind the same fault, and would take a further `PAGE_TIMEOUT` to count as slow.
        let is_bypassed = direct_link.is_some_and(|link| link == usual_link || !is_stalled(link))
            && self.delayed_owners.contains(&index);
        let is_slow = is_stalled(usual_link) || cx.links[usual_link].has_slow_path(cx.env.now);
        if (is_bypassed || is_slow) && is_awaiting_network(cx, &self.head_requests, member) {
            self.delayed_owners.insert(index);
            direct_link.inspect(|link| cx.links.retain_link(*link, cx.env.now + PAGE_TIMEOUT))
        } else {
            self.delayed_owners.remove(&index);
            None
        }
    }

    /// Returns the owners to which this node needs a direct link.
    ///
    /// Slow links during a start, or with many masked owners, mean an overload, which more links would add to.
    pub(crate) fn list_delayed_owners(&mut self, cx: &Context<'_>) -> Vec<OwnerIndex> {
        self.delayed_owners.retain(|index| {
            cx.replicas.get(*index).is_some_and(|member| is_awaiting_network(cx, &self.head_requests, member))
        });
        let is_path_fault = cx.state.is_fresh() && self.delayed_owners.len() <= MAX_PROMPT_OWNERS;
        if is_path_fault { self.delayed_owners.iter().copied().collect() } else { Vec::new() }
    }

    /// Repeats the requests for the neighbor on a new link, if they are delayed.
    pub(super) fn start_bypass(&mut self, cx: &mut Context<'_>, connection: ConnectionId) {
        let peer = cx.links.get(connection).filter(|link| !link.rtt.is_slow()).and_then(|link| link.peer);
        let index = peer.and_then(|peer| cx.topology.get_index(peer.id));
        if let Some(index) = index.filter(|index| self.delayed_owners.contains(index)) {
            self.retry_confirmation(cx, index);
            self.repeat_fetch(cx, index);
        }
    }
}
