//! The wait until the fleet routes by a write.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The timeout of a wait that names none. It exceeds the time after which a silent server counts as dead.
pub const DEFAULT_WAIT_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest timeout that an agent accepts.
pub const MAX_WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Which members' lookups show a write. Each member is counted or named once, and the names are sorted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Propagation {
    /// Whether all three lists are empty.
    pub complete: bool,
    /// The number of members whose lookups show the write, the owner included.
    pub applied_count: u64,
    /// Live members that have not confirmed the write.
    pub pending: Vec<String>,
    /// Dead members that have not confirmed the write. Their proxies may still serve the routes from before it.
    pub unreachable: Vec<String>,
    /// Live members that have muted the owner, and route to none of its instances.
    pub muted: Vec<String>,
}

impl Propagation {
    /// Returns whether all live members show the write, and at most `max_unreachable_count` dead ones may not.
    pub fn has_arrived(&self, max_unreachable_count: usize) -> bool {
        self.pending.is_empty() && self.muted.is_empty() && self.unreachable.len() <= max_unreachable_count
    }
}
