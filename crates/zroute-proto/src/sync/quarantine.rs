//! Reports to owners of their versions that this node has quarantined.

use std::time::Duration;

use super::{Context, Synchronizer};
use crate::environment::Environment;
use crate::timers::{Timer, millis};
use crate::wire::Payload;

/// Interval at which a quarantine is reported again, and the least interval when there are new ones.
const QUARANTINE_REPORT_INTERVAL: Duration = millis(500);
const MIN_QUARANTINE_REPORT_INTERVAL: Duration = millis(100);

/// Reports a new quarantine to its owner soon.
pub(super) fn schedule_quarantine_reports(env: &mut Environment) {
    env.timers.schedule_throttled(Timer::Quarantines, MIN_QUARANTINE_REPORT_INTERVAL);
}

impl Synchronizer {
    /// Tells each owner which of its versions this node has quarantined, until the replica covers them.
    pub(crate) fn report_quarantines(&mut self, cx: &mut Context<'_>) {
        for (owner, quarantined) in cx.replicas.update_quarantines() {
            self.send_routed(cx, &[owner], Payload::Quarantined(quarantined));
            cx.env.timers.schedule(Timer::Quarantines, cx.env.now + QUARANTINE_REPORT_INTERVAL);
        }
    }
}
