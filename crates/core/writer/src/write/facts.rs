//! The guards between a lender's edit and another tenant's first copy.
//!
//! Each side writes a global key that the other guards, so of two that race, one is decided again. Neither
//! guards the other's whole tenant, whose version may never hold still.

use std::collections::BTreeSet;

use meshgate_model::{Change, Transaction};
use meshgate_neutron::{Resource, Tenant};

use crate::{RequestContext, global::GlobalKey};

/// What one change has assumed about other tenants. A clone is a point to go back to.
#[derive(Clone, Default)]
pub(super) struct CopyGuards {
    /// Once for each time that it was relied on.
    pub lenders: imbl::Vector<meshgate_model::TenantId>,
    /// How often it relied on its own groups having no further copies.
    pub disuses: usize,
}

impl CopyGuards {
    /// For the `change` that makes `after` of `before`.
    pub fn finish(
        &self,
        context: RequestContext<'_>,
        (before, after): (&Tenant, &Tenant),
        change: &Change,
        transaction: &mut Transaction,
    ) {
        let (ties, own) = (&context.view.ties, change.tenant);
        let Transaction { globals, global_guards: guards, .. } = transaction;
        let mut write = |key: GlobalKey| globals.push(key.holding(Some(&context.random_u64())));
        for &lender in BTreeSet::from_iter(&self.lenders) {
            guards.push(GlobalKey::LastLenderEdit(lender).holding(ties.last_edits.get(&lender)));
            write(GlobalKey::LastCopy(lender));
        }
        if self.disuses > 0 {
            guards.push(GlobalKey::LastCopy(own).holding(ties.last_copies.get(&own)));
        }
        let mut written =
            change.records.iter().filter_map(|&(id, _)| before.resource(id).or(after.resource(id)));
        if after.is_lender()
            && written.any(|it| {
                matches!(it, Resource::Group(_) | Resource::FloatingIp(_) | Resource::QosPolicy(_))
            })
        {
            write(GlobalKey::LastLenderEdit(own));
        }
    }
}
