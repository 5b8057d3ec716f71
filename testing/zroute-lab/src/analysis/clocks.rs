//! The conversion of each host's times to host 0's clock.

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::history::{ClockSample, History};
use crate::time::{Micros, convert_to_milliseconds};

/// The differences between the hosts' clocks, and how well they are known.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct ClockSummary {
    pub(crate) max_offset_ms: f64,
    /// Half the largest round trip of an echo used for a correction: the error if one direction took no time.
    pub(crate) error_bound_ms: f64,
    /// The p99 of the difference between a pair's measured offset and the one derived through host 0.
    pub(crate) residual_p99_ms: f64,
    /// Half the round trip between two hosts: the median and maximum over pairs and intervals of its mean.
    pub(crate) one_way_median_ms: f64,
    pub(crate) one_way_max_ms: f64,
}

#[derive(Debug)]
pub(crate) struct Clocks {
    /// Each host's samples of host 0, in order of time.
    samples: Vec<Vec<ClockSample>>,
}

impl Clocks {
    pub(crate) fn build(histories: &[History]) -> Result<Self> {
        let mut samples = Vec::new();
        for history in histories {
            let own: Vec<_> = history.clock_samples.iter().filter(|sample| sample.peer == 0).copied().collect();
            ensure!(
                history.host == 0 || history.is_missing || !own.is_empty(),
                "host {} never measured the clock of host 0",
                history.host
            );
            samples.push(own);
        }
        Ok(Self { samples })
    }

    /// Converts `time` on `host` to host 0's clock, interpolating the drift between samples.
    pub(crate) fn correct_time(&self, host: usize, time: Micros) -> Micros {
        let samples = &self.samples[host];
        let index = samples.partition_point(|sample| sample.time <= time);
        time + match (samples[..index].last(), samples.get(index)) {
            (Some(before), Some(after)) => {
                let fraction = (time - before.time) as f64 / (after.time - before.time) as f64;
                before.offset + ((after.offset - before.offset) as f64 * fraction) as Micros
            }
            (before, after) => before.or(after).map_or(0, |sample| sample.offset),
        }
    }

    pub(crate) fn summarize(&self, histories: &[History]) -> ClockSummary {
        let (mut residuals, mut delays) = (Vec::new(), Vec::new());
        for history in histories {
            for sample in history.clock_samples.iter().filter(|sample| sample.time >= 0) {
                let through_peer = self.correct_time(sample.peer, sample.time + sample.offset);
                residuals.push((through_peer - self.correct_time(history.host, sample.time)).abs());
                delays.push(sample.mean_round_trip / 2);
            }
        }
        let used = || self.samples.iter().flatten().filter(|sample| sample.time >= 0);
        let get_quantile = |values: &mut [Micros], quantile| {
            convert_to_milliseconds(super::select_quantile(values, quantile).unwrap_or(0))
        };
        ClockSummary {
            max_offset_ms: convert_to_milliseconds(used().map(|sample| sample.offset.abs()).max().unwrap_or(0)),
            error_bound_ms: convert_to_milliseconds(used().map(|sample| sample.round_trip / 2).max().unwrap_or(0)),
            residual_p99_ms: get_quantile(&mut residuals, 0.99),
            one_way_median_ms: get_quantile(&mut delays, 0.5),
            one_way_max_ms: get_quantile(&mut delays, 1.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drift_is_interpolated_between_samples_and_held_outside_them() {
        let build_sample = |time, offset| ClockSample { peer: 0, time, offset, round_trip: 100, mean_round_trip: 100 };
        let clocks = Clocks { samples: vec![vec![], vec![build_sample(1000, -300), build_sample(2000, -100)]] };
        assert_eq!(clocks.correct_time(0, 1500), 1500);
        assert_eq!([0, 1500, 9000].map(|time| clocks.correct_time(1, time)), [-300, 1300, 8900]);
    }
}
