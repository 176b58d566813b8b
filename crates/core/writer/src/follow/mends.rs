//! Finds the tenants in which an earlier release has left something to [mend](meshgate_neutron::mending).

use std::collections::VecDeque;

use meshgate_model::{Format, TenantId};
use meshgate_neutron::{Steps, Tenant, mending};

use crate::View;

/// A round looks at no further tenant after this much work, which takes a few milliseconds.
const STEPS_PER_ROUND: usize = 20_000;

#[derive(Debug, Default)]
pub(super) struct Mends {
    /// All tenants are searched after a load, and again when the last older process has gone, or the first has come.
    searched_at: Option<Format>,
    /// Those that are not known to be sound.
    tenants: VecDeque<TenantId>,
}

impl Mends {
    pub fn next_round(&mut self, view: &View) -> Vec<TenantId> {
        if self.searched_at != Some(view.format) {
            self.searched_at = Some(view.format);
            self.tenants = view.tenants().map(Tenant::id).collect();
        }
        let (steps, mut due) = (Steps::from_now(), Vec::new());
        while steps.taken() < STEPS_PER_ROUND
            && let Some(id) = self.tenants.pop_front()
        {
            let is_due = |it: &&Tenant| {
                view.is_unmarked_lender(it) || !mending::leftovers(it, view.format).is_empty()
            };
            due.extend(view.tenant(id).filter(is_due).map(Tenant::id));
        }
        self.tenants.extend(&due);
        due
    }
}

impl View {
    /// The tenants that have [routers](mending::waiting_routers) which can have their first address now.
    pub fn with_waiting_routers(&self) -> impl Iterator<Item = TenantId> {
        let has_any = |it: &&Tenant| !mending::waiting_routers(it, |id| self.tenant(id)).is_empty();
        self.unaddressed.iter().filter_map(|&id| self.tenant(id)).filter(has_any).map(Tenant::id)
    }

    /// Whether another tenant has a copy of one of its groups, although it is no lender.
    pub(crate) fn is_unmarked_lender(&self, tenant: &Tenant) -> bool {
        !tenant.is_lender() && self.ties.has_copies_from(tenant.id())
    }
}
