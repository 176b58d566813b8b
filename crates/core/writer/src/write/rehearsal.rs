//! An import's dry run: its writes are applied to a private copy of the store, and never sent.

use std::time::Duration;

use meshgate_model::Commit;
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
        let (steps, view) = (steps?, copy.view());
        let base = view.tenant(steps.tenant()).cloned();
        let base = base.unwrap_or_else(|| Tenant::new(steps.tenant()));
        let mut batch = Batch::new(RequestContext { view, ..context }, base);
        let findings = import::rehearse(&steps, |work| batch.attempt(work));
        let transaction = batch.finish().transaction;
        let (changes, globals) = (transaction.changes, transaction.globals);
        let commit = Commit { revision: view.revision, changes, globals };
        copy.apply(&commit, Duration::ZERO).map_err(|why| Error::unavailable(why.to_string()))?;
        Ok(findings)
    };
    batches.map(rehearse).collect()
}
