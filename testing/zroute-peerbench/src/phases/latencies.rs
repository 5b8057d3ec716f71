//! The summary of a set of times.

use serde::Serialize;
use zroute_statistics::select_quantile;

/// The time of something that did not happen before the timeout.
pub(super) const INFINITE_US: u64 = u64::MAX;

/// Quantiles in milliseconds. An infinite one is `None`.
#[derive(Debug, PartialEq, Serialize)]
pub(super) struct Latencies {
    p50: Option<f64>,
    pub(super) p99: Option<f64>,
    max: Option<f64>,
    count: usize,
    infinite_count: usize,
}

pub(super) fn summarize_latencies(mut values_us: Vec<u64>) -> Latencies {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| {
        let value_us = select_quantile(&mut values_us, quantile).filter(|&value_us| value_us != INFINITE_US)?;
        Some(value_us as f64 / 1000.0)
    });
    let infinite_count = values_us.iter().filter(|&&value_us| value_us == INFINITE_US).count();
    Latencies { p50, p99, max, count: values_us.len(), infinite_count }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_among_infinite_times_is_none() {
        let expected = Latencies { p50: Some(2.0), p99: None, max: None, count: 4, infinite_count: 1 };
        assert_eq!(summarize_latencies(vec![3000, INFINITE_US, 1000, 2000]), expected);
    }
}
