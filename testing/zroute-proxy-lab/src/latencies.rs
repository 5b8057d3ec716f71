//! A latency distribution and its table cells.

use std::time::Duration;

use hdrhistogram::Histogram;

/// In microseconds, to three significant digits.
pub(crate) struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new_with_max(1 << 30, 3).expect("the parameters are valid"))
    }
}

impl Latencies {
    /// The column titles of [`Self::format_cells`].
    pub(crate) const TITLES: &str = "p50 µs | p99.99 µs | max µs";

    pub(crate) fn record_latency(&mut self, latency: Duration) {
        self.0.saturating_record(latency.as_micros() as u64);
    }

    pub(crate) fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub(crate) fn get_max(&self) -> Duration {
        Duration::from_micros(self.0.max())
    }

    pub(crate) fn format_cells(&self) -> String {
        [0.5, 0.9999, 1.0].map(|quantile| self.0.value_at_quantile(quantile).to_string()).join(" | ")
    }
}
