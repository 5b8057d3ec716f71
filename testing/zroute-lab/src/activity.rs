//! How a host and its agents' `protocol` threads spent their time, in short intervals from the launch on.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::time::{Micros, convert_to_milliseconds};

/// The milliseconds of one thread in one interval.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ThreadTimes {
    pub(crate) running: u32,
    /// The part of `running` in system calls and page faults.
    pub(crate) kernel: u32,
    /// In the run queue, waiting for a core.
    pub(crate) runnable: u32,
}

/// The milliseconds of all of a host's cores in one interval.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HostTimes {
    pub(crate) busy: u32,
    /// The part of `busy` that the agents used, with all their threads.
    pub(crate) agents: u32,
    /// The part of `busy` that the lab used.
    pub(crate) lab: u32,
    pub(crate) steal: u32,
    /// Idle while a disk request was outstanding.
    pub(crate) disk_wait: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ActivitySample {
    pub(crate) time: Range<Micros>,
    pub(crate) host: HostTimes,
    /// In the order of the host's nodes.
    pub(crate) protocol_threads: Vec<ThreadTimes>,
}

/// Returns the share of `time` that `get_milliseconds` accounts for. A sample that `time` covers in part counts in proportion.
pub(crate) fn compute_share(
    samples: &[ActivitySample],
    time: &Range<Micros>,
    get_milliseconds: impl Fn(&ActivitySample) -> u32,
) -> f64 {
    let first = samples.partition_point(|sample| sample.time.end <= time.start);
    let (mut used, mut elapsed) = (0.0, 0.0);
    for sample in samples[first..].iter().take_while(|sample| sample.time.start < time.end) {
        let overlap = sample.time.end.min(time.end) - sample.time.start.max(time.start);
        used += f64::from(get_milliseconds(sample)) * overlap as f64 / (sample.time.end - sample.time.start) as f64;
        elapsed += convert_to_milliseconds(overlap);
    }
    if elapsed > 0.0 { used / elapsed } else { 0.0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SECOND;

    #[test]
    fn a_partly_covered_sample_counts_in_proportion() {
        let build_sample = |second, busy| ActivitySample {
            time: second * SECOND..(second + 1) * SECOND,
            host: HostTimes { busy, ..HostTimes::default() },
            protocol_threads: Vec::new(),
        };
        let samples = [build_sample(0, 1000), build_sample(1, 250), build_sample(2, 1000)];
        let get_share = |time| compute_share(&samples, &time, |sample| sample.host.busy);
        assert_eq!(get_share(SECOND / 2..2 * SECOND), 0.5);
        assert_eq!(get_share(2 * SECOND..9 * SECOND), 1.0, "time without a sample does not count");
    }
}
