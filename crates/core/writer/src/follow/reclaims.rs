//! Finds the tenants that have NAT ranges to free, so that none has to boot a VM for that.

use std::collections::BTreeSet;

use meshgate_model::TenantId;
use meshgate_neutron::{
    Tenant,
    state::{Kind, RetiredRanges},
};

use crate::View;

/// A server looks at each tenant once in this many rounds. That spreads the writes, and servers
/// mostly look at different times, so the first leaves nothing for the others to race for.
const ROUNDS: u64 = 8;

#[derive(Debug)]
pub(super) struct Reclaims {
    /// The tenants that have retired ranges.
    tenants: BTreeSet<TenantId>,
    round: u64,
}

impl Reclaims {
    pub fn new(server: u64) -> Self {
        Self { tenants: BTreeSet::new(), round: server % ROUNDS }
    }

    pub fn on_change(&mut self, tenant: &Tenant) {
        match tenant.count(Kind::RetiredRanges) {
            0 => self.tenants.remove(&tenant.id()),
            _ => self.tenants.insert(tenant.id()),
        };
    }

    /// The tenants whose turn it is, and whose oldest retired ranges have had their rest.
    pub fn next_round(&mut self, view: &View) -> Vec<TenantId> {
        self.round = (self.round + 1) % ROUNDS;
        let is_due = |id: &TenantId| {
            let Some(tenant) = view.tenant(*id) else { return false };
            let oldest = tenant.all::<RetiredRanges>().next();
            oldest.is_some_and(|(_, old)| view.hold_downs.have_cleared(old, tenant))
        };
        let in_turn = self.tenants.iter().copied().filter(|id| id.0 % ROUNDS == self.round);
        in_turn.filter(is_due).collect()
    }
}
