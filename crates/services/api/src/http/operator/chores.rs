//! What a status says of the work that API servers do unasked, and that is refused.

use meshgate_neutron::state::lbaas::Balancer;
use meshgate_wire::operator::{LimitedProject, Status};
use meshgate_writer::{Chore, RequestContext, refused_chores};

use super::proxies::unmarked_hosts_of;

/// A refusal that a project brings on itself, as by its quota or a full subnet, is no problem of the cloud's.
pub fn add_refused(status: &mut Status, context: RequestContext<'_>) {
    let view = context.view;
    for (chore, object, refusal) in refused_chores(context) {
        let Some(tenant) = view.tenant(object.tenant) else { continue };
        let id = view.uuid(object);
        let reason = match chore {
            Chore::Proxy => format!("load balancer {id} gets no further proxy: {refusal}"),
            Chore::Address => format!("router {id} gets no address: {refusal}"),
            Chore::Mend => format!("the record {id} cannot be mended: {refusal}"),
        };
        let is_draining =
            tenant.get(object.id).is_some_and(|it: &Balancer| !it.draining.is_empty());
        let pins_host = !is_draining && !unmarked_hosts_of(view, tenant, object.id).is_empty();
        if chore == Chore::Mend || chore == Chore::Proxy && pins_host {
            status.problems.push(reason);
        } else {
            let project = tenant.project_of(object.id).to_owned();
            status.limited.push(LimitedProject { project, refused_writes: 1, reason });
        }
    }
}
