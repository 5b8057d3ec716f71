//! [`Departure`]: the end of a process that may be the only holder of acknowledged writes.
//!
//! It is no member any more, but still a replica of its name. It exits once its peers have its dots.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use crate::data::label::NodeId;
use crate::event::Event;
use crate::identity::dots::{DotSet, WriterId};
use crate::timers::{Time, millis};
use crate::wire::Phase;

/// Interval of the comparisons with the neighbors.
const ROUND_INTERVAL: Duration = millis(200);
/// The process exits after this much run time without a request for its rows. Its next start offers them again.
const PROGRESS_TIMEOUT: Duration = millis(10_000);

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
    /// The value is the run time of the departure's start, or of the last request for the node's rows.
    Offering(Duration),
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
    next_round_at: Time,
}

impl Departure {
    pub(super) fn new(cause: DepartureCause, required_count: usize, run_time: Duration) -> Self {
        let progress = if required_count > 0 { Progress::Offering(run_time) } else { Progress::Complete };
        Self { cause, progress, required_count, holders: BTreeSet::new(), next_round_at: Time::ZERO }
    }

    pub(crate) fn is_leave(&self) -> bool {
        self.cause == DepartureCause::Leave
    }

    /// Returns whether the node compares with its neighbors now.
    pub(crate) fn take_due_round(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_round_at && matches!(self.progress, Progress::Offering(_));
        if is_due {
            self.next_round_at = now + ROUND_INTERVAL;
        }
        is_due
    }

    /// Records that a peer has requested the node's rows.
    pub(crate) fn record_request(&mut self, run_time: Duration) {
        if let Progress::Offering(requested_at) = &mut self.progress {
            *requested_at = run_time;
        }
    }

    /// Compares the `committed` dots with those that `peer` has `held`. Returns whether to offer them to it.
    pub(crate) fn compare_dots(&mut self, committed: &DotSet, peer: NodeId, held: &DotSet, phase: Phase) -> bool {
        if !matches!(self.progress, Progress::Offering(_)) {
            return false;
        }
        // The disks of all earlier releases have the same writer.
        let is_foreign = matches!(self.cause, DepartureCause::Refused(_))
            && !committed.select_writers(|writer| writer != WriterId::LEGACY).intersects(held);
        let is_holder = held.is_superset(committed);
        self.holders.extend(is_holder.then_some(peer));
        if self.holders.len() >= self.required_count || (is_foreign && phase == Phase::Ready) {
            self.progress = Progress::Complete;
        }
        !is_holder && !is_foreign
    }

    /// Returns the event that ends the process named `node`, once.
    pub(crate) fn poll_exit(&mut self, node: &str, run_time: Duration) -> Option<Event> {
        let is_confirmed = match self.progress {
            Progress::Complete => true,
            Progress::Offering(requested_at) if run_time >= requested_at + PROGRESS_TIMEOUT => false,
            Progress::Offering(_) | Progress::Ended => return None,
        };
        self.progress = Progress::Ended;
        let (DepartureCause::Fenced(address) | DepartureCause::Refused(address)) = self.cause else {
            return Some(Event::Left { is_confirmed });
        };
        let suffix = if is_confirmed { "" } else { "; no peer has confirmed that it has this agent's writes" };
        Some(Event::Fenced(format!("another live agent has the node name {node:?}, at {address}{suffix}")))
    }
}
