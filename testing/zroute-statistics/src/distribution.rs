//! A histogram that result files can hold.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// A histogram of values to within 1%, with an exact maximum.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Buckets", into = "Buckets")]
pub struct Distribution {
    histogram: Histogram<u64>,
    max: u64,
}

#[derive(Serialize, Deserialize)]
struct Buckets {
    /// Each value minus the previous one, and the counts apart from them: both compress far better this way.
    steps: Vec<u64>,
    counts: Vec<u64>,
    max: u64,
}

impl Default for Distribution {
    fn default() -> Self {
        Self { histogram: Histogram::new_with_max(1 << 42, 2).expect("the parameters are valid"), max: 0 }
    }
}

impl Distribution {
    /// Adds one sample.
    pub fn record(&mut self, value: u64) {
        self.histogram.saturating_record(value);
        self.max = self.max.max(value);
    }

    /// Adds the samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.histogram += &other.histogram;
        self.max = self.max.max(other.max);
    }

    /// Returns the number of samples.
    pub fn get_count(&self) -> u64 {
        self.histogram.len()
    }

    /// Returns the value at `quantile`, rounded up; 1.0 gives the exact maximum.
    pub fn get_quantile(&self, quantile: f64) -> u64 {
        self.histogram.value_at_quantile(quantile).min(self.max)
    }
}

impl From<Distribution> for Buckets {
    fn from(Distribution { histogram, max }: Distribution) -> Self {
        let mut previous = 0;
        let (steps, counts) = (histogram.iter_recorded())
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .map(|(value, count)| (value - std::mem::replace(&mut previous, value), count))
            .unzip();
        Self { steps, counts, max }
    }
}

impl From<Buckets> for Distribution {
    fn from(Buckets { steps, counts, max }: Buckets) -> Self {
        let mut distribution = Self { max, ..Self::default() };
        let mut value = 0u64;
        for (step, count) in steps.into_iter().zip(counts) {
            value = value.saturating_add(step);
            distribution.histogram.saturating_record_n(value, count);
        }
        distribution
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serialization_keeps_quantiles_and_the_exact_maximum() {
        let mut original = Distribution::default();
        (1..=100_001).for_each(|value| original.record(value));
        let copy: Distribution = postcard::from_bytes(&postcard::to_stdvec(&original).unwrap()).unwrap();
        assert_eq!((copy.get_count(), copy.get_quantile(1.0)), (100_001, 100_001));
        assert_eq!(copy.get_quantile(0.5), original.get_quantile(0.5));
    }
}
