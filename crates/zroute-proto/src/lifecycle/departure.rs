//! [`Departure`]: the end of a process that may be the only holder of acknowledged writes.
//!
//! It is no member any more, but still a replica. It exits once its peers have its dots.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use super::Context;
use crate::data::label::NodeId;
use crate::event::Event;
use crate::identity::dots::{DotSet, WriterId};
use crate::replicas::OwnerState;
use crate::timers::{Time, millis};
use crate::wire::{FetchRequest, Head, Phase};

/// Interval of the comparisons with the neighbors.
const ROUND_INTERVAL: Duration = millis(200);
/// The process exits after this much run time without a request for its own rows, or for a further page of another
/// owner's. Its next start offers them again.
const PROGRESS_TIMEOUT: Duration = millis(10_000);
/// A process that has lost its name waits this long for a second holder, so that the loss of one loses no write.
const SECOND_HOLDER_TIMEOUT: Duration = millis(2000);
/// Peers that must store a leave, so that the loss of one does not undo it.
const MAX_LEAVE_HOLDERS: usize = 2;

/// Returns the number of peers that must store a leave. A dead member counts, since it may only be cut off.
pub(crate) fn count_leave_holders(cx: &Context<'_>) -> usize {
    let is_peer =
        |member: &&OwnerState| member.id != cx.env.id && member.is_listed() && !cx.topology[member.index].is_removed();
    cx.replicas.iter().filter(is_peer).take(MAX_LEAVE_HOLDERS).count()
}

/// Why a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DepartureCause {
    /// It has accepted writes, and the process at this address keeps the name.
    Fenced(SocketAddr),
    /// Its start has found the name alive at this address. Its data directory may be of another cluster.
    Refused(SocketAddr),
    /// An operator retires the server.
    Leave,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    /// The value is the run time of the departure's start, or of the last request that has shown progress.
    Offering(Duration),
    /// One peer has the dots. The value is the run time at which it confirmed them.
    AwaitingSecondHolder(Duration),
    /// No dot needs a further holder.
    Complete,
    /// The exit is reported.
    Ended,
}

#[derive(Debug)]
pub(crate) struct Departure {
    cause: DepartureCause,
    progress: Progress,
    /// The peers that have a complete copy of all the node's dots.
    holders: BTreeSet<NodeId>,
    /// By peer and owner, the dots of the pages that the peer has reported.
    paged_dots: BTreeMap<(NodeId, NodeId), DotSet>,
    /// A peer has lacked dots, so flooding has not delivered them.
    has_offered: bool,
    /// What the node held of the other owners when it began to depart. A departing process may be their last holder too.
    other_dots: BTreeMap<NodeId, DotSet>,
    next_round_at: Time,
}

impl Departure {
    pub(super) fn new(cx: &Context<'_>, cause: DepartureCause, needs_holder: bool) -> Self {
        let others = cx.replicas.iter().filter(|member| member.id != cx.env.id && member.can_serve());
        Self {
            cause,
            progress: if needs_holder { Progress::Offering(cx.get_run_time()) } else { Progress::Complete },
            holders: BTreeSet::new(),
            paged_dots: BTreeMap::new(),
            has_offered: false,
            other_dots: others.map(|member| (member.id, member.replica.get_seen().clone())).collect(),
            next_round_at: Time::ZERO,
        }
    }

    fn is_offering(&self) -> bool {
        matches!(self.progress, Progress::Offering(_) | Progress::AwaitingSecondHolder(_))
    }

    pub(crate) fn is_leave(&self) -> bool {
        self.cause == DepartureCause::Leave
    }

    /// Returns whether the node compares with its neighbors now.
    pub(crate) fn take_due_round(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_round_at && self.is_offering();
        if is_due {
            self.next_round_at = now + ROUND_INTERVAL;
        }
        is_due
    }

    /// Records that a peer has requested the node's own rows.
    pub(crate) fn record_request(&mut self, run_time: Duration) {
        if let Progress::Offering(requested_at) = &mut self.progress {
            *requested_at = run_time;
        }
    }

    /// Records the `requests` of `peer`. One that repeats a transfer, as for a full table, shows no progress.
    pub(crate) fn record_page_requests(&mut self, peer: NodeId, requests: &[FetchRequest], run_time: Duration) {
        let mut has_progress = false;
        for request in requests.iter().filter(|request| self.other_dots.contains_key(&request.owner)) {
            let paged_dots = self.paged_dots.entry((peer, request.owner)).or_insert_with(|| {
                has_progress = true;
                DotSet::default()
            });
            has_progress |= !paged_dots.is_superset(&request.page.skipped);
            paged_dots.insert_all(&request.page.skipped);
        }
        if has_progress {
            self.record_request(run_time);
        }
    }

    /// Records that `owner` has `coverage` itself. If that includes what this node held, no peer needs a copy.
    pub(crate) fn record_owner_head(&mut self, owner: NodeId, coverage: &DotSet) {
        if self.other_dots.get(&owner).is_some_and(|dots| coverage.is_superset(dots)) {
            self.other_dots.remove(&owner);
        }
    }

    pub(crate) fn is_holder(&self, peer: NodeId) -> bool {
        self.holders.contains(&peer)
    }

    /// Compares the node's dots, of which it has `committed` its own, with all `heads` of `peer`. Returns the owners to offer to it.
    pub(crate) fn compare_heads(
        &mut self,
        cx: &Context<'_>,
        committed: DotSet,
        peer: NodeId,
        heads: &[Head],
        phase: Phase,
    ) -> Vec<(NodeId, DotSet)> {
        if !self.is_offering() {
            return Vec::new();
        }
        let (own_id, no_dots) = (cx.env.id, DotSet::default());
        let coverages = BTreeMap::from_iter(heads.iter().map(|head| (head.owner, &head.coverage)));
        let held = coverages.get(&own_id).copied().unwrap_or(&no_dots);
        // The disks of all earlier releases have the same writer.
        if matches!(self.cause, DepartureCause::Refused(_))
            && !committed.select_writers(|writer| writer != WriterId::LEGACY).intersects(held)
        {
            if phase == Phase::Ready {
                self.progress = Progress::Complete;
            }
            return Vec::new();
        }
        // A peer has no head for an owner that it is still loading. It may also have purged one that is not listed.
        let is_listed = |owner| cx.topology.get_index(owner).is_some_and(|index| cx.replicas[index].is_listed());
        let lacking = self.other_dots.iter().filter(|(owner, dots)| {
            coverages.get(owner).map_or_else(|| is_listed(**owner), |coverage| !coverage.is_superset(dots))
        });
        let mut offers = Vec::from_iter(lacking.map(|(owner, dots)| (*owner, dots.clone())));
        offers.extend((!held.is_superset(&committed)).then_some((own_id, committed)));
        self.holders.extend(offers.is_empty().then_some(peer));
        self.has_offered |= !offers.is_empty();
        offers
    }

    /// Compares the holders with the number that the cause and the current members require.
    fn update_progress(&mut self, cx: &Context<'_>) {
        // A peer that has left as well is about to exit.
        self.holders.retain(|peer| cx.topology.get_member(*peer).is_none_or(|member| !member.is_removed()));
        let (required_count, prefers_second_holder) = match self.cause {
            DepartureCause::Fenced(_) => (1, true),
            DepartureCause::Refused(_) => (1, self.has_offered),
            DepartureCause::Leave => (count_leave_holders(cx), false),
        };
        let (run_time, awaits_second_holder) = (cx.get_run_time(), prefers_second_holder && self.holders.len() == 1);
        self.progress = match self.progress {
            Progress::AwaitingSecondHolder(_) if self.holders.is_empty() => Progress::Offering(run_time),
            progress if !self.is_offering() || self.holders.len() < required_count => progress,
            Progress::Offering(_) if awaits_second_holder => Progress::AwaitingSecondHolder(run_time),
            progress if awaits_second_holder => progress,
            _ => Progress::Complete,
        };
    }

    /// Returns the event that ends the process, once.
    pub(crate) fn poll_exit(&mut self, cx: &Context<'_>) -> Option<Event> {
        self.update_progress(cx);
        let (node, run_time) = (&cx.env.config.node, cx.get_run_time());
        let is_confirmed = match self.progress {
            Progress::Complete => true,
            Progress::Offering(requested_at) if run_time >= requested_at + PROGRESS_TIMEOUT => false,
            Progress::AwaitingSecondHolder(since) if run_time >= since + SECOND_HOLDER_TIMEOUT => true,
            Progress::Offering(_) | Progress::AwaitingSecondHolder(_) | Progress::Ended => return None,
        };
        self.progress = Progress::Ended;
        let (DepartureCause::Fenced(address) | DepartureCause::Refused(address)) = self.cause else {
            return Some(Event::Left { is_confirmed });
        };
        let suffix = if is_confirmed { "" } else { "; no peer has confirmed that it has this agent's writes" };
        Some(Event::Fenced(format!("another live agent has the node name {node:?}, at {address}{suffix}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::page::PageRequest;
    use crate::fixture::{Fixture, START, create_coverage};
    use crate::identity::removal::Removal;

    /// Returns a node with the live `peers`, of which it holds one dot each.
    fn create_fleet(peers: &[&str]) -> Fixture {
        let mut fixture = Fixture::new();
        for node in peers {
            let index = fixture.add_named_peer(node);
            fixture.replicas.mark_alive(&mut fixture.env, index, START);
        }
        fixture
    }

    fn get_context(fixture: &mut Fixture) -> Context<'_> {
        let Fixture { env, topology, detector, replicas, .. } = fixture;
        Context { env, topology, detector, replicas }
    }

    /// Reports that `peer` has heads for `owners`, and returns the owners that the departure offers to it.
    fn report_heads(departure: &mut Departure, cx: &Context<'_>, peer: &str, owners: &[&str]) -> Vec<NodeId> {
        let get_head = |node: &&str| cx.replicas[cx.topology.get_index(NodeId::from_name(node)).unwrap()].to_head();
        let heads = Vec::from_iter(owners.iter().map(get_head));
        let offers = departure.compare_heads(cx, DotSet::default(), NodeId::from_name(peer), &heads, Phase::Ready);
        offers.into_iter().map(|(owner, _)| owner).collect()
    }

    fn poll_confirmation(departure: &mut Departure, cx: &Context<'_>) -> Option<bool> {
        departure.poll_exit(cx).map(|event| matches!(event, Event::Left { is_confirmed: true }))
    }

    fn remove_member(fixture: &mut Fixture, node: &str) {
        let index = fixture.topology.get_index(NodeId::from_name(node)).unwrap();
        fixture.topology.merge_removal(&mut fixture.env, index, &Removal { sequence: 1, ..Removal::default() });
    }

    /// K1004.
    #[test]
    fn peer_without_a_head_for_an_owner_is_no_holder() {
        let (mut fixture, owners) = (create_fleet(&["a", "b", "c"]), ["a", "b", "c"]);
        let cx = &get_context(&mut fixture);
        let mut departure = Departure::new(cx, DepartureCause::Leave, true);
        assert_eq!(report_heads(&mut departure, cx, "a", &owners), []);
        assert_eq!(report_heads(&mut departure, cx, "b", &owners[..2]), [NodeId::from_name("c")]);
        assert_eq!(poll_confirmation(&mut departure, cx), None);
        assert_eq!(report_heads(&mut departure, cx, "b", &owners), []);
        assert_eq!(poll_confirmation(&mut departure, cx), Some(true));
    }

    /// K1149.
    #[test]
    fn owner_that_has_its_own_dots_needs_no_holder() {
        for (coverage, expected) in [(DotSet::default(), None), (create_coverage(0), Some(true))] {
            let mut fixture = create_fleet(&["a", "b", "c"]);
            let cx = &get_context(&mut fixture);
            let mut departure = Departure::new(cx, DepartureCause::Leave, true);
            departure.record_owner_head(NodeId::from_name("c"), &coverage);
            report_heads(&mut departure, cx, "a", &["a", "b"]);
            report_heads(&mut departure, cx, "b", &["a", "b"]);
            assert_eq!(poll_confirmation(&mut departure, cx), expected);
        }
    }

    /// K1074.
    #[test]
    fn peer_that_leaves_too_is_neither_a_holder_nor_awaited() {
        let (mut fixture, owners) = (create_fleet(&["a", "b"]), ["a", "b"]);
        let mut departure = Departure::new(&get_context(&mut fixture), DepartureCause::Leave, true);
        report_heads(&mut departure, &get_context(&mut fixture), "a", &owners);
        assert_eq!(poll_confirmation(&mut departure, &get_context(&mut fixture)), None);
        remove_member(&mut fixture, "a");
        let cx = &get_context(&mut fixture);
        assert_eq!(poll_confirmation(&mut departure, cx), None);
        report_heads(&mut departure, cx, "b", &owners);
        assert_eq!(poll_confirmation(&mut departure, cx), Some(true));
    }

    /// K1004.
    #[test]
    fn only_a_request_for_a_further_page_postpones_the_exit() {
        for (second_page_end, expected) in [(10, Some(false)), (20, None)] {
            let (mut fixture, peer) = (create_fleet(&["a"]), NodeId::from_name("a"));
            let cx = &mut get_context(&mut fixture);
            let mut departure = Departure::new(cx, DepartureCause::Leave, true);
            for page_end in [10, second_page_end] {
                let page = PageRequest { skipped: create_coverage(page_end), ..PageRequest::default() };
                let request = FetchRequest { owner: peer, seen: DotSet::default(), missing: DotSet::default(), page };
                departure.record_page_requests(peer, &[request], cx.get_run_time());
                cx.env.now += PROGRESS_TIMEOUT / 2;
            }
            assert_eq!(poll_confirmation(&mut departure, cx), expected);
        }
    }
}
