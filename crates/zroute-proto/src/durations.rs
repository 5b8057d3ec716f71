//! The durations on which several components depend. Each other duration is a constant of its component, which derives
//! it from these or asserts its relation to them.

use std::time::Duration;

use crate::timers::millis;

pub(crate) const HELLO_INTERVAL: Duration = millis(500);
/// After this much silence, hellos ask for a reply and repeat quickly, so that loss is not mistaken for a failure.
///
/// A node is called at least once in each hello interval, so a longer gap between two calls is a stall.
pub(crate) const PROBE_TIMEOUT: Duration = millis(700);
/// After this much silence a link stops working, and the node looks for a replacement.
pub(crate) const SILENCE_TIMEOUT: Duration = HELLO_INTERVAL.saturating_mul(3);
/// After this much silence a neighbor leaves the link record.
pub(crate) const WITHDRAWAL_TIMEOUT: Duration = HELLO_INTERVAL.saturating_mul(10);
/// Time for flooding and link repair to deliver versions that are known to exist.
pub(crate) const FLOOD_GRACE: Duration = millis(500);
/// The same where only the tree's batching can be in the way.
pub(crate) const MERGE_GRACE: Duration = millis(30);
/// Interval at which a pass over all of an owner's rows is repeated if the table had no space for it.
pub(crate) const TABLE_SPACE_RETRY_INTERVAL: Duration = millis(5000);
/// A pause of a node up to this long unroutes nothing.
pub(crate) const TOLERATED_PAUSE: Duration = millis(4000);
/// A live transaction may omit the fields that its row has had for this long. A node that lacks a stop of that age has masked its owner.
pub(crate) const STABLE_FIELD_AGE: Duration = millis(6000);
/// The promised time from a server's death until no fresh table routes to it.
pub(crate) const DEATH_BOUND: Duration = millis(15_000);
/// Peers mask an owner whose start takes longer. One that only timeouts delay ends earlier, with time for its record to arrive.
pub(crate) const START_BOUND: Duration = millis(25_000);

/// Fails the compilation of a constant unless each of `durations` is shorter than the next.
pub(crate) const fn assert_ascending(durations: &[Duration]) {
    if let [first, rest @ ..] = durations
        && let [second, ..] = rest
    {
        assert!(first.as_nanos() < second.as_nanos(), "expected durations in ascending order");
        assert_ascending(rest);
    }
}

const _: () = assert_ascending(&[
    HELLO_INTERVAL,
    PROBE_TIMEOUT,
    SILENCE_TIMEOUT,
    TOLERATED_PAUSE,
    WITHDRAWAL_TIMEOUT,
    DEATH_BOUND,
]);
const _: () = assert_ascending(&[MERGE_GRACE, FLOOD_GRACE]);
