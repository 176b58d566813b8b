//! How often a tenant's edits go to all its hosts.
//!
//! An edit goes at once, unless the tenant's last fan-outs have yet to be paid for. It then goes as soon as they
//! are, with whatever has come meanwhile. So the wait grows with the rate, up to the price of one fan-out.
//!
//! Large tenants are on the same hosts, and a batch has all that its host lacks. So all of them that wait go in one
//! *round*, which pays for each host once.

use std::time::Duration;

use meshgate_model::TenantId;

use super::{Fanout, dispatch::SMALL_TENANT_HOSTS, queues::Priority};
use crate::timing::Now;

/// The least that a tenant pays for a fan-out, which limits how often it wakes its hosts.
const LEAST_PRICE: Duration = Duration::from_millis(10);

/// A large edit costs more: each host gets 400 KB of them a second.
const PRICE_OF_BYTE: Duration = Duration::from_nanos(2_500);

/// Three times what a send takes, so that rounds leave most of the relay's core and link to what a port waits for.
const PRICE_OF_HOST: Duration = Duration::from_micros(90);

/// The least and the most for a round that wakes every agent. A relay that takes longer merges by itself.
const ROUND_PRICES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(100));

/// So much may be unpaid. An edit that costs more by itself is left to the periodic round.
const CREDIT: Duration = Duration::from_millis(250);

/// One tenant's account.
#[derive(Debug, Default)]
pub(super) struct Pace {
    paid_at: Now,
    /// The bytes of the edits that wait.
    waiting: Option<usize>,
}

/// That of all large tenants.
#[derive(Debug, Default)]
pub(super) struct SharedPace {
    paid_at: Now,
    /// The tenants whose edits wait, longest first.
    waiting: Vec<TenantId>,
}

impl Fanout {
    /// Has an edit of so many bytes sent to all the tenant's hosts, now or soon. Returns when at the earliest.
    pub(super) fn fan_out(&mut self, id: TenantId, bytes: usize, now: Now) -> Now {
        let Some(followers) = self.followers.get_mut(&id) else { return now };
        if price(bytes) > CREDIT {
            return now;
        }
        let waiting = followers.pace.waiting.unwrap_or_default().max(bytes);
        if followers.pace.waiting.replace(waiting).is_none() {
            self.shared_pace.waiting.push(id);
        }
        let is_large = followers.hosts.len() > SMALL_TENANT_HOSTS;
        let round = if is_large { self.shared_pace.paid_at } else { Now::ZERO };
        (followers.pace.paid_at + price(waiting)).max(round).saturating_sub(CREDIT).max(now)
    }

    /// Begins the fan-outs that can be afforded. Their edits must have been marked as lacking.
    pub(super) fn begin_fan_outs(&mut self, now: Now) {
        let has_round = self.shared_pace.paid_at <= now + CREDIT;
        let mut waiting = std::mem::take(&mut self.shared_pace.waiting);
        waiting.retain(|&id| !self.try_fan_out(id, has_round, now));
        self.shared_pace.waiting = waiting;
    }

    fn try_fan_out(&mut self, id: TenantId, has_round: bool, now: Now) -> bool {
        let Some(followers) = self.followers.get_mut(&id) else { return true };
        let Some(bytes) = followers.pace.waiting else { return true };
        let is_large = followers.hosts.len() > SMALL_TENANT_HOSTS;
        let paid_at = followers.pace.paid_at.max(now) + price(bytes);
        if paid_at > now + CREDIT || is_large && !has_round {
            return false;
        }
        followers.pace = Pace { paid_at, waiting: None };
        let (mut lacking, mut woken) = (Vec::new(), 0);
        for stream in &followers.hosts {
            if let Some(host) = self.subscribers.get(stream).filter(|it| it.updates.is_dirty(id)) {
                lacking.push(*stream);
                woken += u32::from(host.priority.is_none());
            }
        }
        if is_large {
            let agents = self.subscribers.len().max(1) as u32;
            let whole = (PRICE_OF_HOST * agents).clamp(ROUND_PRICES.0, ROUND_PRICES.1);
            self.shared_pace.paid_at = self.shared_pace.paid_at.max(now) + whole * woken / agents;
        }
        lacking.into_iter().for_each(|stream| self.enqueue_for(id, stream, Priority::Prompt));
        true
    }
}

fn price(bytes: usize) -> Duration {
    LEAST_PRICE.max(PRICE_OF_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX))
}
