//! Sharing things out by weight.

/// The weights of ranks `1..=count` under "Zipf `exponent`".
pub(super) fn zipf(count: u32, exponent: f64) -> Vec<f64> {
    (1..=count).map(|rank| f64::from(rank).powf(-exponent)).collect()
}

/// Splits `total` by descending `weights`, so that each gets from 1 to `most` and the parts still
/// descend. `total` must allow that.
pub(super) fn apportion(total: u32, weights: &[f64], most: u32) -> Vec<u32> {
    let part = |weight: f64, unit: f64| ((weight * unit) as u32).clamp(1, most);
    let sum = |unit| weights.iter().map(|&weight| u64::from(part(weight, unit))).sum::<u64>();
    // The largest multiplier that hands out no more than there is, found by its logarithm.
    let (mut low, mut high) = (-64.0_f64, 1000.0_f64);
    for _ in 0..60 {
        let middle = (low + high) / 2.0;
        *if sum(middle.exp2()) <= u64::from(total) { &mut low } else { &mut high } = middle;
    }
    let mut parts: Vec<u32> = weights.iter().map(|&weight| part(weight, low.exp2())).collect();
    let left = total.saturating_sub(parts.iter().sum()) as usize;
    parts.iter_mut().filter(|part| **part < most).take(left).for_each(|part| *part += 1);
    parts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_sum_to_the_total_within_their_bounds() {
        assert_eq!(apportion(10, &zipf(4, 0.0), 10), [3, 3, 2, 2]);
        assert_eq!(apportion(110, &zipf(3, 1.0), 110), [60, 30, 20]);
        assert_eq!(apportion(110, &zipf(3, 1.0), 50), [50, 36, 24]);
        assert_eq!(apportion(5, &zipf(4, 10.0), 5), [2, 1, 1, 1]);
    }
}
