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
use crate::timers::{Time, millis};
use crate::wire::{Head, Phase};

/// Interval of the comparisons with the neighbors.
const ROUND_INTERVAL: Duration = millis(200);
/// The process exits after this much run time without a request for its own rows. Its next start offers them again.
const PROGRESS_TIMEOUT: Duration = millis(10_000);
/// A process that has lost its name waits this long for a second holder, so that the loss of one loses no write.
const SECOND_HOLDER_TIMEOUT: Duration = millis(2000);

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
    /// The value is the run time of the departure's start, or of the last request for its own rows.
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
    /// The number of peers that must have the node's dots, and those that have them.
    required_count: usize,
    holders: BTreeSet<NodeId>,
    /// A peer has lacked dots, so flooding has not delivered them.
    has_offered: bool,
    /// What the node held of the other owners when it began to depart. A departing process may be their last holder too.
    other_dots: BTreeMap<NodeId, DotSet>,
    next_round_at: Time,
}

impl Departure {
    pub(super) fn new(cx: &Context<'_>, cause: DepartureCause, required_count: usize) -> Self {
        let progress = if required_count > 0 { Progress::Offering(cx.get_run_time()) } else { Progress::Complete };
        let others = cx.replicas.iter().filter(|member| member.id != cx.env.id && member.can_serve());
        let other_dots = others.map(|member| (member.id, member.replica.get_seen().clone())).collect();
        let (holders, next_round_at) = (BTreeSet::new(), Time::ZERO);
        Self { cause, progress, required_count, holders, has_offered: false, other_dots, next_round_at }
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

    /// Compares the node's dots with the `heads` of `peer`, which include those that differ. Returns the owners to offer to it.
    pub(crate) fn compare_heads(
        &mut self,
        (own_id, committed): (NodeId, DotSet),
        peer: NodeId,
        heads: &[Head],
        phase: Phase,
        run_time: Duration,
    ) -> Vec<(NodeId, DotSet)> {
        if !self.is_offering() {
            return Vec::new();
        }
        let no_dots = DotSet::default();
        let held = heads.iter().find(|head| head.owner == own_id).map_or(&no_dots, |head| &head.coverage);
        // The disks of all earlier releases have the same writer.
        if matches!(self.cause, DepartureCause::Refused(_))
            && !committed.select_writers(|writer| writer != WriterId::LEGACY).intersects(held)
        {
            if phase == Phase::Ready {
                self.progress = Progress::Complete;
            }
            return Vec::new();
        }
        let find_lacking = |head: &Head| {
            let dots = self.other_dots.get(&head.owner).filter(|dots| !head.coverage.is_superset(dots))?;
            Some((head.owner, dots.clone()))
        };
        let mut offers = Vec::from_iter(heads.iter().filter_map(find_lacking));
        offers.extend((!held.is_superset(&committed)).then_some((own_id, committed)));
        self.holders.extend(offers.is_empty().then_some(peer));
        self.has_offered |= !offers.is_empty();
        if self.holders.len() >= self.required_count {
            let needs_second_holder = self.holders.len() == 1
                && match self.cause {
                    DepartureCause::Fenced(_) => true,
                    DepartureCause::Refused(_) => self.has_offered,
                    DepartureCause::Leave => false,
                };
            self.progress = match self.progress {
                Progress::Offering(_) if needs_second_holder => Progress::AwaitingSecondHolder(run_time),
                progress if needs_second_holder => progress,
                _ => Progress::Complete,
            };
        }
        offers
    }

    /// Returns the event that ends the process named `node`, once.
    pub(crate) fn poll_exit(&mut self, node: &str, run_time: Duration) -> Option<Event> {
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
