//! Continues the timeout of a passing row's first check across restarts, which would otherwise prevent its verdict.
//!
//! From the start of that check until it passes or its failure is stored, the row has a slot in [`LeaseTimes`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lease_times::{CHECK_KEY_BIT, LeaseSlot, LeaseTimes};
use super::monitor::{CLOCK_START, TICK_INTERVAL};

/// Identifies the check of one instance, whichever versions its row takes.
pub(super) fn compute_check_key(id: &str, instance_hash: u64) -> u32 {
    xxh3_64_with_seed(id.as_bytes(), instance_hash) as u32 | CHECK_KEY_BIT
}

#[derive(Debug, Default)]
pub(super) struct FirstChecks {
    slots: BTreeMap<Arc<str>, LeaseSlot>,
}

impl FirstChecks {
    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Adopts a check that earlier processes have left unfinished. Returns how long it has run in them.
    pub(super) fn resume_check(&mut self, times: &mut LeaseTimes, id: &Arc<str>, key: u32) -> Option<Duration> {
        let (slot, saved_age) = times.take_inherited_slot(key)?;
        // The saved age ends at the last tick, and a process may not have lived for one.
        let age = saved_age + TICK_INTERVAL;
        times.record_renewal(Some(slot), CLOCK_START.saturating_sub(age));
        self.slots.insert(id.clone(), slot);
        Some(age)
    }

    /// `started_at` is a reading of the lease clock. A check that has begun earlier keeps its time.
    pub(super) fn begin_check(&mut self, times: &mut LeaseTimes, id: &Arc<str>, key: u32, started_at: Duration) {
        self.slots.entry(id.clone()).or_insert_with(|| {
            let slot = times.allocate_slot(key);
            times.record_renewal(Some(slot), started_at);
            slot
        });
    }

    pub(super) fn end_check(&mut self, times: &mut LeaseTimes, id: &str) {
        times.release_slot(self.slots.remove(id));
    }
}
