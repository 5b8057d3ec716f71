//! Tells the table which members have been silent, long before they count as dead.

use std::time::Duration;

use super::Node;
use crate::timers::{Time, millis};

/// A lookup can choose to avoid a member whose last heartbeat has this age.
const AVOIDANCE_LAG: Duration = millis(3500);

impl Node {
    /// Marks the members that lookups may avoid from `next_call_time` at the latest, and unmarks the others.
    pub fn mark_overdue_members(&mut self, next_call_time: Time) {
        for index in self.replicas.list_indexes() {
            let is_overdue = self.detector.get_lag(next_call_time, index).is_some_and(|lag| lag >= AVOIDANCE_LAG);
            self.table_mut().set_owner_overdue(index, is_overdue);
        }
    }
}
