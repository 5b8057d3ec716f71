//! [`Departure`]: the end of a process that may be the only holder of acknowledged writes.
//!
//! It is no member any more, but still a replica of its name. It exits once a peer has its dots.

use std::net::SocketAddr;
use std::time::Duration;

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
    next_round_at: Time,
}

impl Departure {
    /// Without `has_changes`, the node has nothing to offer.
    pub(super) fn new(cause: DepartureCause, has_changes: bool, run_time: Duration) -> Self {
        let progress = if has_changes { Progress::Offering(run_time) } else { Progress::Complete };
        Self { cause, progress, next_round_at: Time::ZERO }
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

    /// Compares the `committed` dots with those that a peer in `phase` has `held`. Returns whether to offer them to it.
    pub(crate) fn compare_dots(&mut self, committed: &DotSet, held: &DotSet, phase: Phase) -> bool {
        if !matches!(self.progress, Progress::Offering(_)) {
            return false;
        }
        // The disks of all earlier releases have the same writer.
        let is_foreign = matches!(self.cause, DepartureCause::Refused(_))
            && !committed.select_writers(|writer| writer != WriterId::LEGACY).intersects(held);
        if held.is_superset(committed) || (is_foreign && phase == Phase::Ready) {
            self.progress = Progress::Complete;
        }
        self.progress != Progress::Complete && !is_foreign
    }

    /// Returns the event that ends the process named `node`, once.
    pub(crate) fn poll_exit(&mut self, node: &str, run_time: Duration) -> Option<Event> {
        let suffix = match self.progress {
            Progress::Complete => "",
            Progress::Offering(requested_at) if run_time >= requested_at + PROGRESS_TIMEOUT => {
                "; no peer has confirmed that it has this agent's writes"
            }
            Progress::Offering(_) | Progress::Ended => return None,
        };
        self.progress = Progress::Ended;
        let (DepartureCause::Fenced(address) | DepartureCause::Refused(address)) = self.cause;
        Some(Event::Fenced(format!("another live agent has the node name {node:?}, at {address}{suffix}")))
    }
}
