//! The table cells of a distribution of latencies in microseconds.

use zroute_statistics::Distribution;

/// The column titles of [`format_latencies`].
pub(crate) const LATENCY_TITLES: &str = "p50 µs | p99.99 µs | max µs";

pub(crate) fn format_latencies(latencies_us: &Distribution) -> String {
    [0.5, 0.9999, 1.0].map(|quantile| latencies_us.get_quantile(quantile).to_string()).join(" | ")
}
