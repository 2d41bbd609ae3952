//! Reduces time series to the figures by which a day is judged.

use serde::{Deserialize, Serialize};

/// A saving over time, in bytes or pages.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavingSummary {
    pub mean: f64,
    /// The saving at the 95th percentile of memory, which is the 5th percentile of the saving.
    pub at_peak: f64,
}

impl SavingSummary {
    /// `savings` are samples at equal intervals. Panics if there is none.
    pub fn from_samples(savings: impl IntoIterator<Item = f64>) -> Self {
        let mut savings = Vec::from_iter(savings);
        savings.sort_by(f64::total_cmp);
        Self {
            at_peak: savings[savings.len() / 20],
            mean: savings.iter().sum::<f64>() / savings.len() as f64,
        }
    }

    pub fn divide_by(self, reference: Self) -> Self {
        Self { mean: self.mean / reference.mean, at_peak: self.at_peak / reference.at_peak }
    }
}

/// Returns the largest mean of `window_length` consecutive values, or the mean of all if there are fewer.
/// Panics if `values` is empty.
pub fn compute_worst_window_mean(values: &[f64], window_length: usize) -> f64 {
    let window_length = window_length.min(values.len());
    let sums = values.windows(window_length).map(|window| window.iter().sum::<f64>());
    sums.fold(f64::NEG_INFINITY, f64::max) / window_length as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peak_is_the_fifth_percentile_of_the_saving() {
        let summary = SavingSummary::from_samples((0..=100).rev().map(f64::from));
        assert_eq!(summary, SavingSummary { mean: 50.0, at_peak: 5.0 });
        let reference = SavingSummary { mean: 100.0, at_peak: 20.0 };
        assert_eq!(summary.divide_by(reference), SavingSummary { mean: 0.5, at_peak: 0.25 });
    }

    #[test]
    fn the_worst_window_starts_at_any_value() {
        assert_eq!(compute_worst_window_mean(&[0.0, 4.0, 2.0, 0.0], 2), 3.0);
        assert_eq!(compute_worst_window_mean(&[0.0, 4.0, 2.0, 0.0], 30), 1.5);
    }
}
