//! Weighted random sampling from any range of a list.

use std::ops::Range;

use rand::{Rng, seq::SliceRandom};

use super::Random;

/// Enough for the largest weight to come within a percent of its limit, where that is possible.
pub(super) const FITTING_ROUNDS: usize = 40;

/// Positions with weights, kept as running sums.
pub(super) struct Sampler(Vec<f64>);

impl Sampler {
    pub fn new(weights: impl IntoIterator<Item = f64>) -> Self {
        let sums = weights.into_iter().scan(0.0, |sum, weight| {
            *sum += weight;
            Some(*sum)
        });
        Self(std::iter::once(0.0).chain(sums).collect())
    }

    pub fn all(&self) -> Range<usize> {
        0..self.0.len() - 1
    }

    pub fn weight(&self, run: &Range<usize>) -> f64 {
        self.0[run.end] - self.0[run.start]
    }

    pub fn draw(&self, run: &Range<usize>, random: &mut Random) -> Option<usize> {
        self.draw_except(run, &(run.end..run.end), random)
    }

    /// A position in `run` but not in `hole`, which lies within it.
    pub fn draw_except(
        &self,
        run: &Range<usize>,
        hole: &Range<usize>,
        random: &mut Random,
    ) -> Option<usize> {
        let (before, after) = (run.start..hole.start, hole.end..run.end);
        let point = random.random::<f64>() * (self.weight(&before) + self.weight(&after));
        let (side, point) = match point - self.weight(&before) {
            beyond if beyond >= 0.0 => (after, beyond),
            _ => (before, point),
        };
        let point = point + self.0[side.start];
        let passed = self.0[side.clone()].partition_point(|&sum| sum <= point);
        Some(side.start + passed.checked_sub(1)?)
    }
}

/// Zipf weights for `count` items. The first `ranked` take the ranks in a random order; each of
/// the rest, which come to exist later, is like one of those.
pub(super) fn zipf(count: usize, ranked: usize, skew: f64, random: &mut Random) -> Vec<f64> {
    let mut ranks: Vec<_> = (1..=ranked).collect();
    ranks.shuffle(random);
    ranks.extend((ranked..count).map(|_| random.random_range(1..=ranked.max(count / 2).max(1))));
    ranks.into_iter().map(|rank| (rank as f64).powf(-skew)).collect()
}

/// Lowers the largest weights until none is more than `share` of the first `counted` together.
/// That comes to the same as redrawing the excess, and needs no count across machines.
pub(super) fn limit(weights: &mut [f64], counted: usize, share: f64) {
    for _ in 0..FITTING_ROUNDS {
        let most = share * weights[..counted].iter().sum::<f64>();
        if weights.iter().all(|&weight| weight <= most) {
            break;
        }
        weights.iter_mut().for_each(|weight| *weight = weight.min(most));
    }
    let total: f64 = weights.iter().sum();
    weights.iter_mut().for_each(|weight| *weight /= total);
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn draws_follow_the_weights_and_avoid_the_hole() {
        let (sampler, random) =
            (Sampler::new([9.0, 1.0, 50.0, 3.0, 9.0]), &mut Random::seed_from_u64(1));
        let mut counts = [0; 5];
        for _ in 0..4000 {
            counts[sampler.draw_except(&(1..4), &(2..3), random).unwrap()] += 1;
        }
        assert!(matches!(counts, [0, 900..1100, 0, _, 0]), "{counts:?}");
        assert_eq!(sampler.draw_except(&(1..2), &(1..2), random), None);
    }

    #[test]
    fn no_share_stays_above_its_limit() {
        let mut weights = zipf(1000, 1000, 1.1, &mut Random::seed_from_u64(1));
        limit(&mut weights, 1000, 0.01);
        assert!(weights.iter().all(|&weight| weight < 0.0101));
    }
}
