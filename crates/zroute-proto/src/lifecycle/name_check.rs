//! [`NameCheck`]: whether another live process has the name of a starting node.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use super::FLEET_TIMEOUT;
use crate::durations::{WITHDRAWAL_TIMEOUT, assert_ascending};
use crate::timers::millis;
use crate::wire::{MapEntry, Phase};

/// A node that has heard for this long that another process with its name is alive refuses to start. A dead one is gone.
pub(super) const NAME_CONFLICT_TIMEOUT: Duration = millis(12_000);
/// Link maps after which a node takes a name whose last holder no peer has verified as dead, and the least time from the
/// first to the last of them. A peer that has just restarted has that long to find the holder.
const MAX_UNVERIFIED_MAP_COUNT: usize = 6;
const MIN_UNVERIFIED_MAP_SPAN: Duration = millis(2000);

const _: () = assert_ascending(&[WITHDRAWAL_TIMEOUT, NAME_CONFLICT_TIMEOUT]);

/// Peers' reports that another process with this node's name is alive.
#[derive(Clone, Copy, Debug)]
struct NameConflict {
    address: SocketAddr,
    /// The run times of the first and the last report.
    first_reported_at: Duration,
    last_reported_at: Duration,
    /// A peer has had a current heartbeat of it, [`NAME_CONFLICT_TIMEOUT`] after the first report.
    is_proven: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NameStatus {
    /// The link maps so far are too few.
    Unknown,
    Free,
    /// Peers count another process as alive.
    Contested,
    /// Another process runs at this address.
    Taken(SocketAddr),
}

#[derive(Debug)]
pub(super) struct NameCheck {
    conflict: Option<NameConflict>,
    /// The name last ran on this host, by the table, the disk's own record of it or a peer's.
    is_previous_host: bool,
    /// A peer's last entry under this node's name had an unverified death.
    is_predecessor_unverified: bool,
    map_count: usize,
    /// The run times of the first and the last link map.
    map_times: Range<Duration>,
}

impl NameCheck {
    pub(super) fn new(is_previous_host: bool) -> Self {
        Self {
            conflict: None,
            is_previous_host,
            is_predecessor_unverified: false,
            map_count: 0,
            map_times: Range::default(),
        }
    }

    pub(super) fn get_conflicting_address(&self) -> Option<SocketAddr> {
        self.conflict.map(|conflict| conflict.address)
    }

    pub(super) fn record_map(&mut self, run_time: Duration) {
        self.map_times = if self.map_count == 0 { run_time } else { self.map_times.start }..run_time;
        self.map_count += 1;
    }

    /// Records a peer's `entry` under this node's name. With `is_replaced`, its process is known to have ended.
    pub(super) fn observe_entry(&mut self, entry: &MapEntry, is_replaced: bool, run_time: Duration) {
        self.is_previous_host |= is_replaced;
        self.is_predecessor_unverified = entry.death.is_some_and(|death| death.is_unverified);
        if is_replaced || entry.death.is_some_and(|death| !death.is_unverified) {
            self.conflict = None;
        } else if entry.death.is_none() {
            let (address, last_reported_at) = (entry.record.address, run_time);
            let first = NameConflict { address, first_reported_at: run_time, last_reported_at, is_proven: false };
            self.conflict = Some(NameConflict { address, last_reported_at, ..self.conflict.unwrap_or(first) });
        }
    }

    /// Records that a peer has a current heartbeat under this node's name. Its entries alone prove nothing, since a peer
    /// that has paused presumes its members alive.
    pub(super) fn observe_heartbeat(&mut self, run_time: Duration) {
        if let Some(conflict) = &mut self.conflict {
            conflict.is_proven = run_time >= conflict.first_reported_at + NAME_CONFLICT_TIMEOUT;
        }
    }

    /// Ends a conflict that no peer has reported for long. Returns whether it has, which voids the link maps so far.
    ///
    /// A node that is cut off learns nothing more. If the other process lives, one of the two exits after the heal.
    pub(super) fn expire_conflict(&mut self, run_time: Duration) -> bool {
        let is_expired =
            self.conflict.take_if(|conflict| run_time >= conflict.last_reported_at + FLEET_TIMEOUT).is_some();
        if is_expired {
            self.map_count = 0;
        }
        is_expired
    }

    /// `neighbor_phase` is the most advanced one among the senders of the link maps.
    pub(super) fn get_status(&self, neighbor_phase: Option<Phase>) -> NameStatus {
        // A peer that is starting does not know yet who is alive. In a cold start none knows, so the wait is bounded.
        let is_verified = neighbor_phase == Some(Phase::Ready) && !self.is_predecessor_unverified;
        let has_waited = self.map_count >= MAX_UNVERIFIED_MAP_COUNT
            && self.map_times.end >= self.map_times.start + MIN_UNVERIFIED_MAP_SPAN;
        match self.conflict {
            Some(conflict) if conflict.is_proven => NameStatus::Taken(conflict.address),
            Some(_) => NameStatus::Contested,
            None if has_waited || (self.map_count > 0 && (self.is_previous_host || is_verified)) => NameStatus::Free,
            None => NameStatus::Unknown,
        }
    }
}
