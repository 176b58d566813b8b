//! Scales with round tick values.

/// Maps values onto 0..=1.
#[derive(Debug, PartialEq)]
pub(super) struct Axis {
    low: f64,
    high: f64,
    logarithmic: bool,
    pub ticks: Vec<f64>,
}

impl Axis {
    /// From exactly `low` to exactly `high`.
    pub fn between(low: f64, high: f64) -> Self {
        let high = high.max(low + 1.0);
        let step = round_step((high - low) / 12.0);
        let ticks =
            ((low / step).ceil() as i64..=(high / step).floor() as i64).map(|n| n as f64 * step);
        Self { low, high, logarithmic: false, ticks: ticks.collect() }
    }

    /// From zero to a round value at or above `most`.
    pub fn from_zero(most: f64) -> Self {
        let most = if most > 0.0 { most } else { 1.0 };
        let step = round_step(most / 5.0);
        let steps = (most / step).ceil() as u32;
        let ticks = (0..=steps).map(|nth| f64::from(nth) * step).collect();
        Self { low: 0.0, high: f64::from(steps) * step, logarithmic: false, ticks }
    }

    /// Whole powers of ten around `least` and `most`.
    pub fn logarithmic(least: f64, most: f64) -> Self {
        let first = least.min(most).max(0.01).log10().floor() as i32;
        let last = (most.log10().ceil() as i32).max(first + 1);
        let ticks = (first..=last).map(|power| 10f64.powi(power)).collect();
        Self { low: first.into(), high: last.into(), logarithmic: true, ticks }
    }

    /// Where `value` lies. What is off the scale lies at its end.
    pub fn share(&self, value: f64) -> f64 {
        let value = if self.logarithmic { value.log10() } else { value };
        ((value - self.low) / (self.high - self.low)).clamp(0.0, 1.0)
    }
}

/// The smallest of 1, 2, 5, 10, 20... that is at least `rough`.
fn round_step(rough: f64) -> f64 {
    let unit = 10f64.powf(rough.log10().floor());
    [1.0, 2.0, 5.0]
        .map(|factor| factor * unit)
        .into_iter()
        .find(|&step| step >= rough)
        .unwrap_or(10.0 * unit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_are_round_and_cover_the_data() {
        assert_eq!(Axis::from_zero(12_500.0).ticks, [0.0, 5000.0, 10_000.0, 15_000.0]);
        assert_eq!(Axis::logarithmic(3.0, 140.0).ticks, [1.0, 10.0, 100.0, 1000.0]);
        assert_eq!(Axis::between(-5.0, 60.0).ticks[..2], [0.0, 10.0]);
        assert_eq!(Axis::logarithmic(f64::INFINITY, 0.0).ticks.len(), 2);
    }
}
