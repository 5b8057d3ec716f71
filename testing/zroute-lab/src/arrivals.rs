//! The time at which each sampled version reached each of a host's nodes.
//!
//! Every host samples the same versions, those that the owner's stride divides, so hosts need not know each other's
//! writes. A sample's index is its version divided by the stride. Samples that arrived together everywhere share a
//! segment, so a bulk write costs as much as a single change.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::time::Micros;

/// Arrivals are rounded up to a multiple of this.
const RESOLUTION: Micros = 250;
const NOT_ARRIVED: u32 = 0;

/// Returns the indexes of the samples among the versions from `first_version` to `last_version`. It may be empty.
pub(crate) fn get_sample_range(first_version: u64, last_version: u64, stride: u64) -> RangeInclusive<u64> {
    first_version.div_ceil(stride)..=last_version / stride
}

/// A segment as a result file holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    owner: usize,
    first: u64,
    length: u64,
    /// Each node's time minus the previous node's. Neighbors are in one region, so most differences take one byte.
    differences: Vec<i32>,
}

#[derive(Clone, Debug)]
struct Entry {
    last: u64,
    times: Box<[u32]>,
}

/// Disjoint segments by owner and first sample.
#[derive(Debug)]
pub(crate) struct Arrivals {
    node_count: usize,
    owners: Vec<BTreeMap<u64, Entry>>,
}

impl Arrivals {
    pub(crate) fn new(owner_count: usize, node_count: usize) -> Self {
        Self { node_count, owners: vec![BTreeMap::new(); owner_count] }
    }

    /// Records that `samples` of `owner` were visible at `time` on the host's node `node_offset`. The first record of a
    /// sample counts.
    pub(crate) fn record(&mut self, owner: usize, samples: RangeInclusive<u64>, node_offset: usize, time: Micros) {
        let ticks = (time.max(1) as u64).div_ceil(RESOLUTION as u64) as u32;
        let (entries, (mut next, last)) = (&mut self.owners[owner], samples.into_inner());
        while next <= last {
            let entry = match entries.range_mut(..=next).next_back() {
                Some((&first, entry)) if first == next && entry.last <= last => entry,
                Some((&first, entry)) if entry.last >= next => {
                    let split = if first < next { next } else { last + 1 };
                    let tail = entry.clone();
                    entry.last = split - 1;
                    entries.insert(split, tail);
                    continue;
                }
                _ => {
                    let gap_end = entries.range(next..=last).next().map_or(last, |(first, _)| first - 1);
                    let times = vec![NOT_ARRIVED; self.node_count].into();
                    entries.entry(next).or_insert(Entry { last: gap_end, times })
                }
            };
            if entry.times[node_offset] == NOT_ARRIVED {
                entry.times[node_offset] = ticks;
            }
            next = entry.last + 1;
        }
    }

    /// Returns, for each of the host's nodes, the time by which all of `samples` had arrived.
    pub(crate) fn get_times(&self, owner: usize, samples: RangeInclusive<u64>) -> Vec<Option<Micros>> {
        let mut times = vec![Some(0); self.node_count];
        let mut next = *samples.start();
        while next <= *samples.end() {
            let found = self.owners[owner].range(..=next).next_back().filter(|(_, entry)| entry.last >= next);
            let Some((_, entry)) = found else { return vec![None; self.node_count] };
            for (time, &ticks) in times.iter_mut().zip(&entry.times) {
                *time = time.filter(|_| ticks != NOT_ARRIVED).map(|time| time.max(Micros::from(ticks) * RESOLUTION));
            }
            next = entry.last + 1;
        }
        times
    }

    pub(crate) fn encode_segments(&self) -> Vec<Segment> {
        let mut segments = Vec::new();
        for (owner, entries) in self.owners.iter().enumerate() {
            for (&first, entry) in entries {
                let previous_times = std::iter::once(&0).chain(&entry.times);
                let differences = entry.times.iter().zip(previous_times).map(|(a, b)| a.wrapping_sub(*b) as i32);
                segments.push(Segment { owner, first, length: entry.last - first, differences: differences.collect() });
            }
        }
        segments
    }

    pub(crate) fn decode_segments(owner_count: usize, node_count: usize, segments: &[Segment]) -> Self {
        let mut arrivals = Self::new(owner_count, node_count);
        for segment in segments {
            let times = segment.differences.iter().scan(0u32, |time, &difference| {
                *time = time.wrapping_add_signed(difference);
                Some(*time)
            });
            let entry = Entry { last: segment.first + segment.length, times: times.collect() };
            arrivals.owners[segment.owner].insert(segment.first, entry);
        }
        arrivals
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn overlapping_ranges_keep_each_samples_first_arrival() {
        for seed in 0..200 {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
            let mut arrivals = Arrivals::new(1, 3);
            let mut expected = vec![vec![None; 3]; 60];
            for step in 1..20 {
                let (first, node) = (random.random_range(0..50), random.random_range(0..3));
                let samples = first..=first + random.random_range(0..10);
                arrivals.record(0, samples.clone(), node, step * 1000);
                samples.for_each(|sample| _ = expected[sample as usize][node].get_or_insert(step * 1000));
            }
            let decoded = Arrivals::decode_segments(1, 3, &arrivals.encode_segments());
            for (sample, times) in (0..).zip(expected) {
                assert_eq!(decoded.get_times(0, sample..=sample), times, "seed {seed}, sample {sample}");
            }
        }
    }

    #[test]
    fn a_range_has_arrived_when_its_last_part_has() {
        let mut arrivals = Arrivals::new(1, 2);
        arrivals.record(0, 5..=9, 0, 900);
        arrivals.record(0, 1..=4, 0, 2000);
        arrivals.record(0, 1..=8, 1, 1000);
        assert_eq!(arrivals.get_times(0, 1..=9), [Some(2000), None]);
        assert!(get_sample_range(11, 19, 10).is_empty());
        assert_eq!(get_sample_range(10, 30, 10), 1..=3);
    }
}
