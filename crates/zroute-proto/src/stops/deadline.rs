//! How long an owner's routes stay fresh while this node lacks one of its stops.

use std::time::Duration;

use zroute_table::STALE_TIMEOUT;

use crate::timers::{Time, millis};

/// An owner is masked this long after its last heartbeat whose stops the replica has.
pub(super) const STOP_TIMEOUT: Duration = millis(4500);
/// A stop gets this long to follow its heartbeat, also if the previous one is old because a node on the path has paused.
pub(super) const MIN_STOP_GRACE: Duration = millis(900);
/// A mask is due at least this long before the table would expire.
pub(super) const MIN_MASK_LEAD: Duration = millis(100);

/// The deadline of one summary. Its times include this node's stalls, since lookups continue during those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StopDeadline {
    /// The table must be stale from this time on, unless the owner is masked.
    pub expires_at: Time,
    /// A node that runs masks the owner at this earlier time, which keeps the other owners' routes fresh.
    pub masks_at: Time,
}

impl StopDeadline {
    /// Returns the deadline of a summary that has arrived `now`, and whose stops are later than `unchanged_until`.
    pub(super) fn new(now: Time, unchanged_until: Time) -> Self {
        let masks_at = (unchanged_until + STOP_TIMEOUT).max(now + MIN_STOP_GRACE);
        Self { expires_at: (unchanged_until + STALE_TIMEOUT).max(masks_at + MIN_MASK_LEAD), masks_at }
    }
}
