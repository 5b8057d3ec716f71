//! Counters of the xDS server.

use std::sync::{Arc, Mutex};

use crate::assignments::lock;

/// Totals since the server started.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct XdsStatistics {
    /// ADS streams that are open now.
    pub stream_count: usize,
    /// Responses sent.
    pub response_count: u64,
    /// Responses that a client rejected.
    pub nack_count: u64,
    /// Streams that were closed at the limit of [`MAX_STREAMS`](crate::MAX_STREAMS).
    pub eviction_count: u64,
    /// The client, resource type and error message of the latest rejection, with the client's text escaped.
    pub last_nack: Option<String>,
}

#[derive(Clone, Default)]
pub(crate) struct SharedStatistics(Arc<Mutex<XdsStatistics>>);

impl SharedStatistics {
    pub(crate) fn access<T>(&self, operation: impl FnOnce(&mut XdsStatistics) -> T) -> T {
        operation(&mut lock(&self.0))
    }
}

/// Whether the event number `count` of its kind is logged. A client that repeats one would otherwise fill the log.
pub(crate) fn is_logged_occurrence(count: u64) -> bool {
    const ALWAYS_LOGGED_COUNT: u64 = 32;
    count <= ALWAYS_LOGGED_COUNT || count.is_power_of_two()
}
