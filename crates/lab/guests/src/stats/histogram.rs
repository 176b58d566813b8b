//! A histogram that can be sent between machines, which `hdrhistogram`'s cannot through serde.

use serde::{Deserialize, Serialize};

/// Each doubling has 2^5 buckets, so a quantile is at most 3% too high.
const PRECISION_BITS: u32 = 5;

/// Durations in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    buckets: Vec<u64>,
    max: u64,
}

impl Histogram {
    /// Counts one duration.
    pub fn record(&mut self, micros: u64) {
        let shift = (micros | 1).ilog2().saturating_sub(PRECISION_BITS);
        let bucket = ((u64::from(shift) << PRECISION_BITS) + (micros >> shift)) as usize;
        if self.buckets.len() <= bucket {
            self.buckets.resize(bucket + 1, 0);
        }
        self.buckets[bucket] += 1;
        self.max = self.max.max(micros);
    }

    /// Counts all of `other`'s.
    pub fn merge(&mut self, other: &Self) {
        self.buckets.resize(self.buckets.len().max(other.buckets.len()), 0);
        self.buckets.iter_mut().zip(&other.buckets).for_each(|(mine, theirs)| *mine += theirs);
        self.max = self.max.max(other.max);
    }

    /// How many were counted.
    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }

    /// The longest, in milliseconds.
    pub fn max_ms(&self) -> f64 {
        self.max as f64 / 1e3
    }

    /// The duration in milliseconds that this share does not exceed, rounded up. 0 if empty.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        let wanted = ((self.count() as f64 * share).ceil() as u64).max(1);
        let mut seen = 0;
        let bucket = self.buckets.iter().position(|count| {
            seen += count;
            seen >= wanted
        });
        bucket.map_or(0, |bucket| highest_in(bucket as u64).min(self.max)) as f64 / 1e3
    }
}

fn highest_in(bucket: u64) -> u64 {
    let shift = (bucket >> PRECISION_BITS).saturating_sub(1);
    ((bucket - (shift << PRECISION_BITS)) << shift) | ((1 << shift) - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_quantiles_err_a_little_and_only_upwards() {
        let (mut odd, mut even) = (Histogram::default(), Histogram::default());
        for micros in 1..=100_000 {
            if micros % 2 == 0 { even.record(micros) } else { odd.record(micros) }
        }
        odd.merge(&even);
        for share in [0.0001, 0.01, 0.5, 0.99, 1.0] {
            let ratio = odd.quantile_ms(share) / (share * 100.0);
            assert!((0.9999..1.032).contains(&ratio), "{share}: {ratio}");
        }
    }
}
