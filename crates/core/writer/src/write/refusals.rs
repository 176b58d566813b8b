//! The upkeep that is due and would be refused. It is tried again each second, and nobody reads those answers.

use meshgate_model::{Id, ObjectRef};
use meshgate_neutron::{Edit, Error, Tenant, due_proxies, mending, tend_proxies};

use super::batch::Batch;
use crate::RequestContext;

/// Of each sort, so that a status stays cheap.
const MAX_TRIED: usize = 100;

/// What is to be done for a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// A load balancer needs another proxy.
    Proxy,
    /// A router needs its first address.
    Address,
    /// An earlier release has left a record wrong.
    Mend,
}

/// Tries each chore on a private copy.
pub fn refused_chores(context: RequestContext<'_>) -> Vec<(Chore, ObjectRef, Error)> {
    let view = context.view;
    let hosts = view.proxy_hosts(None);
    let proxies = view.tenants_with_proxies().map(|it| (it, due_proxies(it, &hosts, &context)));
    let routers = view.with_waiting_routers().filter_map(|it| view.tenant(it));
    let routers = routers.map(|it| (it, mending::waiting_routers(it, |id| view.tenant(id))));
    let unmended = view.unmended.iter().filter_map(|&it| view.tenant(it));
    let unmended = unmended.map(|it| (it, mending::leftovers(it, view.format)));
    let mut refused = refusals(context, Chore::Proxy, proxies, tend_proxies);
    refused.extend(refusals(context, Chore::Address, routers, mending::mend));
    refused.extend(refusals(context, Chore::Mend, unmended, mending::mend));
    refused
}

fn refusals<'a>(
    context: RequestContext<'_>,
    chore: Chore,
    due: impl Iterator<Item = (&'a Tenant, Vec<Id>)>,
    work: fn(&mut Edit<'_>, Id) -> Result<(), Error>,
) -> Vec<(Chore, ObjectRef, Error)> {
    // A few of each tenant, so that one cannot hide the others'.
    let due = due.flat_map(|(tenant, ids)| ids.into_iter().take(4).map(move |id| (tenant, id)));
    let refusal = |(tenant, id): (&Tenant, Id)| {
        let done = Batch::new(context, tenant.clone()).rehearse(|edit| work(edit, id));
        Some((chore, tenant.object_ref(id), done.err()?))
    };
    due.take(MAX_TRIED).filter_map(refusal).collect()
}
