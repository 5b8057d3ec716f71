//! Counters of the DNS server.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hickory_proto::op::{Metadata, ResponseCode};

/// Totals since the server started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DnsStatistics {
    /// NOERROR responses, empty ones included.
    pub no_error_count: u64,
    /// NXDOMAIN responses.
    pub name_error_count: u64,
    /// SERVFAIL responses: the table was not yet published.
    pub server_failure_count: u64,
    /// FORMERR, NOTIMP, REFUSED and BADVERS responses, and messages dropped without a response.
    pub rejected_count: u64,
    /// UDP responses with the TC flag.
    pub truncated_count: u64,
    /// TCP connections closed to stay within [`get_tcp_connection_limit`](crate::get_tcp_connection_limit).
    pub evicted_connection_count: u64,
}

#[derive(Default)]
pub(crate) struct Counters {
    no_error: AtomicU64,
    name_error: AtomicU64,
    server_failure: AtomicU64,
    rejected: AtomicU64,
    truncated: AtomicU64,
    evicted_connections: AtomicU64,
}

impl Counters {
    pub(crate) fn count_response(&self, metadata: &Metadata) {
        let counter = match metadata.response_code {
            ResponseCode::NoError => &self.no_error,
            ResponseCode::NXDomain => &self.name_error,
            ResponseCode::ServFail => &self.server_failure,
            _ => &self.rejected,
        };
        counter.fetch_add(1, Relaxed);
        if metadata.truncation {
            self.truncated.fetch_add(1, Relaxed);
        }
    }

    pub(crate) fn count_dropped_message(&self) {
        self.rejected.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_evicted_connection(&self) {
        self.evicted_connections.fetch_add(1, Relaxed);
    }

    pub(crate) fn get_statistics(&self) -> DnsStatistics {
        DnsStatistics {
            no_error_count: self.no_error.load(Relaxed),
            name_error_count: self.name_error.load(Relaxed),
            server_failure_count: self.server_failure.load(Relaxed),
            rejected_count: self.rejected.load(Relaxed),
            truncated_count: self.truncated.load(Relaxed),
            evicted_connection_count: self.evicted_connections.load(Relaxed),
        }
    }
}
