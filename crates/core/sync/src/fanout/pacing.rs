//! How often a tenant's edits go to all its hosts.
//!
//! An edit goes at once, unless the tenant's last fan-outs have yet to be paid for. It then goes as soon as they
//! are, with whatever has come meanwhile. So the wait grows with the rate, up to the price of one fan-out.

use std::{collections::VecDeque, time::Duration};

use meshgate_model::TenantId;

use super::{Fanout, dispatch::SMALL_TENANT_HOSTS, queues::Priority};
use crate::timing::Now;

/// Twice what a send takes, so that one tenant can have half of the relay's core.
const PRICE_OF_HOST: Duration = Duration::from_micros(60);

/// The least price, which limits how often hosts are woken, and the most. A relay that takes longer merges by itself.
const PRICES: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));

/// A large edit costs more: each host gets 400 KB of them a second.
const PRICE_OF_BYTE: Duration = Duration::from_nanos(2_500);

/// What all large tenants together pay to wake every agent, which therefore happens 50 times a second at most.
const SHARED_PRICE: Duration = Duration::from_millis(20);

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
    waiting: VecDeque<TenantId>,
}

impl Fanout {
    /// Has an edit of so many bytes sent to all the tenant's hosts, now or soon. Returns when at the earliest.
    pub(super) fn fan_out(&mut self, id: TenantId, bytes: usize, now: Now) -> Now {
        let Some(followers) = self.followers.get_mut(&id) else { return now };
        if price(followers.hosts.len(), bytes) > CREDIT {
            return now;
        }
        let waiting = followers.pace.waiting.unwrap_or_default().max(bytes);
        if followers.pace.waiting.replace(waiting).is_none() {
            self.shared_pace.waiting.push_back(id);
        }
        (followers.pace.paid_at + price(followers.hosts.len(), waiting))
            .saturating_sub(CREDIT)
            .max(now)
    }

    /// Begins the fan-outs that can be afforded. Their edits must have been marked as lacking.
    pub(super) fn begin_fan_outs(&mut self, now: Now) {
        let mut waiting = std::mem::take(&mut self.shared_pace.waiting);
        waiting.retain(|&id| !self.try_fan_out(id, now));
        self.shared_pace.waiting = waiting;
    }

    fn try_fan_out(&mut self, id: TenantId, now: Now) -> bool {
        let Some(followers) = self.followers.get_mut(&id) else { return true };
        let (Some(bytes), hosts) = (followers.pace.waiting, followers.hosts.len()) else {
            return true;
        };
        let is_large = hosts > SMALL_TENANT_HOSTS;
        let paid_at = followers.pace.paid_at.max(now) + price(hosts, bytes);
        if paid_at > now + CREDIT || is_large && self.shared_pace.paid_at > now + CREDIT {
            return false;
        }
        followers.pace = Pace { paid_at, waiting: None };
        let lacks = |it: &_| self.subscribers.get(it).is_some_and(|it| it.updates.is_dirty(id));
        let lacking = Vec::from_iter(followers.hosts.iter().copied().filter(lacks));
        if is_large {
            let share = SHARED_PRICE * lacking.len() as u32 / self.subscribers.len().max(1) as u32;
            self.shared_pace.paid_at = self.shared_pace.paid_at.max(now) + share;
        }
        lacking.into_iter().for_each(|stream| self.enqueue_for(id, stream, Priority::Prompt));
        true
    }
}

fn price(hosts: usize, bytes: usize) -> Duration {
    let of_bytes = PRICE_OF_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX);
    (PRICE_OF_HOST * hosts as u32).clamp(PRICES.0, PRICES.1).max(of_bytes)
}
