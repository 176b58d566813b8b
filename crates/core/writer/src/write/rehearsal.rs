//! An import's dry run: its writes are applied to a private copy of the store, and never sent.

use std::time::Duration;

use meshgate_model::{Commit, TenantId, Transaction};
use meshgate_neutron::{Error, Tenant, import};

use super::batch::Batch;
use crate::{RequestContext, StoreCache};

/// What is wrong with each of `batches`, once all before it have been carried out as far as they work.
pub fn rehearse_import<'a>(
    context: RequestContext<'_>,
    batches: impl Iterator<Item = Result<import::Batch<'a>, Error>>,
) -> Result<Vec<Vec<import::Finding>>, Error> {
    let mut copy = StoreCache::starting_at(context.view.clone(), context.settings);
    let rehearse = |steps: Result<import::Batch<'_>, Error>| {
        let steps = steps?;
        let findings = write(&mut copy, context, steps.tenant(), |batch| {
            import::rehearse(&steps, |work| batch.rehearse(work))
        })?;
        // First the copies in other tenants, and then the addresses that those have let go.
        for _ in 0..2 {
            for refresh in Vec::from_iter(copy.view().refreshes(Some(steps.tenant()))) {
                write(&mut copy, context, refresh.work.tenant(), |it| {
                    it.decide(&refresh, true, false)
                })?;
            }
        }
        Ok(findings)
    };
    batches.map(rehearse).collect()
}

fn write<T>(
    copy: &mut StoreCache,
    context: RequestContext<'_>,
    tenant: TenantId,
    work: impl FnOnce(&mut Batch<'_>) -> T,
) -> Result<T, Error> {
    let view = copy.view();
    let base = view.tenant(tenant).cloned().unwrap_or_else(|| Tenant::new(tenant));
    let mut batch = Batch::new(RequestContext { view, ..context }, base);
    let result = work(&mut batch);
    let Transaction { changes, globals, .. } = batch.finish().transaction;
    let commit = Commit { revision: view.revision, changes, globals };
    copy.apply(&commit, Duration::ZERO).map_err(|why| Error::unavailable(why.to_string()))?;
    Ok(result)
}
