//! Continues the timeout of a passing row's first check across restarts, which would otherwise prevent its verdict.
//!
//! From the start of that check until it passes or its failure is stored, the row has a slot in [`LeaseTimes`]. Its age
//! grows only while the check runs.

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

#[derive(Debug)]
struct FirstCheck {
    slot: LeaseSlot,
    /// How long it has run in earlier processes.
    inherited_age: Option<Duration>,
}

#[derive(Debug, Default)]
pub(super) struct FirstChecks {
    running: BTreeMap<Arc<str>, FirstCheck>,
    /// The checks with an inherited age that wait for a connection. They do not age.
    queued: BTreeMap<Arc<str>, FirstCheck>,
}

impl FirstCheck {
    /// Saves that the check has only its inherited age at `reading` of the lease clock.
    fn reset_age(&self, times: &mut LeaseTimes, reading: Duration) {
        times.record_renewal(Some(self.slot), reading.saturating_sub(self.inherited_age.unwrap_or_default()));
    }
}

impl FirstChecks {
    pub(super) fn is_any_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// Adopts a check that earlier processes have left unfinished. Returns how long it has run in them.
    pub(super) fn resume_check(&mut self, times: &mut LeaseTimes, id: &Arc<str>, key: u32) -> Option<Duration> {
        let (slot, saved_age) = times.take_inherited_slot(key)?;
        // The saved age ends at the last tick, and a process may not have lived for one.
        let inherited_age = Some(saved_age + TICK_INTERVAL);
        let check = FirstCheck { slot, inherited_age };
        check.reset_age(times, CLOCK_START);
        self.queued.insert(id.clone(), check);
        inherited_age
    }

    /// `started_at` is a reading of the lease clock.
    pub(super) fn begin_check(&mut self, times: &mut LeaseTimes, id: &Arc<str>, key: u32, started_at: Duration) {
        self.running.entry(id.clone()).or_insert_with(|| {
            let create_check = || FirstCheck { slot: times.allocate_slot(key), inherited_age: None };
            let check = self.queued.remove(id).unwrap_or_else(create_check);
            check.reset_age(times, started_at);
            check
        });
    }

    /// Discards the time that a preempted check has run in this process, since its timeout starts again.
    pub(super) fn requeue_check(&mut self, times: &mut LeaseTimes, id: &str, reading: Duration) {
        match self.running.remove_entry(id) {
            Some((id, check)) if check.inherited_age.is_some() => {
                check.reset_age(times, reading);
                self.queued.insert(id, check);
            }
            entry => times.release_slot(entry.map(|(_, check)| check.slot)),
        }
    }

    /// Must follow each change of the `reading` of the lease clock from which saved ages are computed.
    pub(super) fn keep_queued_ages(&self, times: &mut LeaseTimes, reading: Duration) {
        self.queued.values().for_each(|check| check.reset_age(times, reading));
    }

    pub(super) fn end_check(&mut self, times: &mut LeaseTimes, id: &str) {
        times.release_slot(self.running.remove(id).or_else(|| self.queued.remove(id)).map(|check| check.slot));
    }
}
