//! The quantiles that the simulator and the labs report: exact ones of a slice, and a histogram for larger samples.

#![forbid(unsafe_code)]

mod distribution;

pub use distribution::Distribution;

/// Returns the smallest value that at least `quantile` of `values` do not exceed, or `None` without values. It reorders
/// `values`. `quantile` must be above 0 and at most 1.
pub fn select_quantile<T: Copy + Ord>(values: &mut [T], quantile: f64) -> Option<T> {
    let index = ((values.len() as f64 * quantile).ceil() as usize).checked_sub(1)?;
    Some(*values.select_nth_unstable(index).1)
}

#[cfg(test)]
mod tests {
    use super::select_quantile;

    #[test]
    fn quantile_is_the_nearest_rank() {
        assert_eq!(select_quantile::<usize>(&mut [], 0.5), None);
        for count in 1..=1000_usize {
            let mut values = Vec::from_iter((1..=count).rev());
            for percent in [50, 99, 100] {
                assert_eq!(select_quantile(&mut values, percent as f64 / 100.0), Some((count * percent).div_ceil(100)));
            }
        }
    }
}
