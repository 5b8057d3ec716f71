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
