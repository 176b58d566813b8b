//! A rate limit.

use std::time::Duration;

/// A token bucket, kept as the time at which it will be full again. It starts full.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_at: Duration,
}

impl TokenBucket {
    /// Takes `count` tokens if that many are left, from a bucket that holds `burst` and gains
    /// `per_s` each second. A rate of 0 counts as 1.
    pub fn take(&mut self, count: usize, per_s: usize, burst: usize, now: Duration) -> bool {
        let full_at = self.full_at.max(now) + time_of(count, per_s);
        let has_enough = full_at <= now + time_of(burst, per_s);
        if has_enough {
            self.full_at = full_at;
        }
        has_enough
    }

    /// Takes `count` tokens even if that leaves a debt. It is for work whose cost is known only afterwards.
    pub fn charge(&mut self, count: usize, per_s: usize, now: Duration) {
        self.full_at = self.full_at.max(now) + time_of(count, per_s);
    }

    /// How long it is until the bucket is full, and so remembers nothing.
    pub fn time_to_fill(&self, now: Duration) -> Duration {
        self.full_at.saturating_sub(now)
    }
}

fn time_of(tokens: usize, per_s: usize) -> Duration {
    Duration::from_nanos((tokens as u64).saturating_mul(1_000_000_000) / per_s.max(1) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_allows_a_burst_and_then_its_rate() {
        let mut bucket = TokenBucket::default();
        // It holds 5 and gains one each 100 ms.
        for (ms, count, taken) in [
            (0, 6, false),
            (0, 5, true),
            (99, 1, false),
            (100, 1, true),
            (100, 1, false),
            (60_000, 6, false),
            (60_000, 5, true),
        ] {
            assert_eq!(bucket.take(count, 10, 5, Duration::from_millis(ms)), taken, "{ms} {count}");
        }
    }
}
