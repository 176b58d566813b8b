//! How fast one tenant's members may write through one server.
//!
//! One write can cost a thousand times as much as another, so bytes are limited as well as requests.
//! Bytes are known only after the write, so a tenant may run into debt, and is refused until that is paid.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{TenantId, TokenBucket};

use super::Answer;
use crate::Settings;

/// A tenant may use this much of each rate at once.
const STORED_BURST: Duration = Duration::from_secs(4);
const SENT_BURST: Duration = Duration::from_secs(16);
const REPLY_BURST: Duration = Duration::from_secs(2);

/// A tenant on fewer hosts is charged for this many. So the limit on all that is sent also limits
/// what each host gets: to 512 KiB a second, by default.
const MIN_HOSTS: usize = 512;

/// A write that changes nothing can still have a reply of megabytes.
const REPLY_BYTES_PER_SECOND: usize = 32 << 20;

/// The work of deciding writes, refused ones too: about a quarter of a core.
const STEPS_PER_SECOND: usize = 1_500_000;
const STEPS_BURST: Duration = Duration::from_secs(2);
/// An ordinary write takes fewer, and the limit on requests covers those.
const FREE_STEPS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Rates {
    requests: TokenBucket,
    stored: TokenBucket,
    sent: TokenBucket,
    replies: TokenBucket,
    steps: TokenBucket,
    /// As of its last write that was decided.
    pub percent: Percent,
}

/// A project's `write_rate_percent`. `None` is no limit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Percent(pub Option<usize>);

impl Default for Percent {
    fn default() -> Self {
        Self(Some(100))
    }
}

impl Percent {
    fn of(self, rate: usize) -> usize {
        self.0.map_or(usize::MAX, |percent| (rate.saturating_mul(percent.max(1)) / 100).max(1))
    }
}

/// What the members' writes in one transaction come to.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usage {
    pub stored_bytes: usize,
    pub bytes_to_each_host: usize,
    /// What only a few hosts and the gateways are sent.
    pub detail_bytes: usize,
    pub hosts: usize,
}

impl Rates {
    pub fn take_request(&mut self, settings: &Settings, now: Duration) -> Result<(), Answer> {
        // A tenant may use a whole second's writes at once.
        let rate = self.percent.of(settings.writes_per_second as usize).min(u32::MAX as usize);
        if self.requests.take(1, rate, rate, now) {
            return Ok(());
        }
        Err(Answer::too_many(format!("This project is over {rate} writes a second. Slow down.")))
    }

    /// A deletion passes whatever was stored or sent before, so that a rule can always be revoked.
    pub fn check_debt(&self, is_delete: bool, now: Duration) -> Result<(), Answer> {
        let debts = [
            (!is_delete, &self.stored, STORED_BURST, "put too many bytes into the store"),
            (!is_delete, &self.sent, SENT_BURST, "send too many bytes to its hosts"),
            (true, &self.replies, REPLY_BURST, "have too large replies"),
            (true, &self.steps, STEPS_BURST, "take too much work"),
        ];
        for (applies, bucket, burst, what) in debts {
            if let Some(wait) = bucket.time_to_fill(now).checked_sub(burst).filter(|_| applies) {
                let seconds = wait.as_secs() + 1;
                let message = format!("This project's writes {what}. Try again in {seconds} s.");
                return Err(Answer::too_many(message));
            }
        }
        Ok(())
    }

    pub fn charge(&mut self, usage: Usage, settings: &Settings, now: Duration) {
        self.stored.charge(
            usage.stored_bytes,
            self.percent.of(settings.stored_bytes_per_second),
            now,
        );
        let sent = usage.bytes_to_each_host.saturating_mul(usage.hosts.max(MIN_HOSTS));
        let sent = sent.saturating_add(usage.detail_bytes * MIN_HOSTS);
        self.sent.charge(sent, self.percent.of(settings.sent_bytes_per_second), now);
    }

    pub fn charge_reply(&mut self, bytes: usize, now: Duration) {
        self.replies.charge(bytes, self.percent.of(REPLY_BYTES_PER_SECOND), now);
    }

    pub fn charge_steps(&mut self, steps: usize, now: Duration) {
        self.steps.charge(steps.saturating_sub(FREE_STEPS), self.percent.of(STEPS_PER_SECOND), now);
    }

    /// How long it is until all that was used is forgotten.
    pub fn time_to_forget(&self, now: Duration) -> Duration {
        let all = [self.requests, self.stored, self.sent, self.replies, self.steps];
        all.iter().map(|bucket| bucket.time_to_fill(now)).max().unwrap_or_default()
    }
}

/// The rates of each project that writes to one tenant: its own, and those that have ports on its networks.
#[derive(Debug, Default)]
pub(super) struct Payers {
    rates: BTreeMap<TenantId, Rates>,
    /// When all that they have used is forgotten.
    forgotten_at: Duration,
    /// How many were left the last time that the idle ones were dropped.
    kept: usize,
}

impl Payers {
    pub fn with<T>(
        &mut self,
        payer: TenantId,
        now: Duration,
        work: impl FnOnce(&mut Rates) -> T,
    ) -> T {
        if self.rates.len() > 2 * self.kept + 1 {
            self.rates.retain(|_, rates| !rates.time_to_forget(now).is_zero());
            self.kept = self.rates.len();
        }
        let rates = self.rates.entry(payer).or_default();
        let result = work(rates);
        self.forgotten_at = self.forgotten_at.max(now + rates.time_to_forget(now));
        result
    }

    pub fn time_to_forget(&self, now: Duration) -> Duration {
        self.forgotten_at.saturating_sub(now)
    }
}
