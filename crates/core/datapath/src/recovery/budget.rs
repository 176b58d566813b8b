//! How many renewals a host may ask for, and how many new flows a gateway takes by them.

use std::collections::BTreeMap;

use meshgate_model::TenantId;

use crate::time::{Millis, Time};

/// Renewals skip the fair queue, and a stranger's packets can cause them. So there are at most
/// [`MAX_RENEWALS`] in this time.
const BUDGET_PERIOD: Millis = Millis(500);
const MAX_RENEWALS: usize = 8_192;

/// The renewals of the present period.
#[derive(Default)]
pub struct Budget {
    period_ends: Time,
    total: usize,
    by_tenant: BTreeMap<TenantId, usize>,
}

impl Budget {
    /// Whether a period has begun. The first renewal does that.
    fn is_running(&self) -> bool {
        self.total > 0
    }

    #[inline]
    pub fn is_over(&self, now: Time) -> bool {
        self.is_running() && now >= self.period_ends
    }

    pub fn count(&mut self, tenant: TenantId, now: Time) {
        if !self.is_running() {
            self.period_ends = now + BUDGET_PERIOD;
        }
        self.total += 1;
        *self.by_tenant.entry(tenant).or_default() += 1;
    }

    pub fn of(&self, tenant: TenantId) -> usize {
        self.by_tenant.get(&tenant).copied().unwrap_or_default()
    }

    /// Whether more is left than `factor` times what the tenant has had.
    pub fn has_room(&self, tenant: TenantId, factor: usize) -> bool {
        self.total + self.of(tenant) * factor < MAX_RENEWALS
    }

    /// Counts one if the tenant has had fewer than are left, and returns whether it had.
    pub fn take(&mut self, tenant: TenantId, now: Time) -> bool {
        if self.is_over(now) {
            *self = Self::default();
        }
        let has_room = self.has_room(tenant, 1);
        if has_room {
            self.count(tenant, now);
        }
        has_room
    }
}
