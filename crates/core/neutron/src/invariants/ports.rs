//! What must hold of a port, whatever has written it.

use meshgate_model::Id;

use crate::{
    Edit, Error, Resource,
    http::Result,
    resources::{
        logs,
        ports::{hardware, loans, restored},
    },
    state::{Port, Stored},
};

pub(super) fn follow(edit: &mut Edit<'_>, id: Id, old: Option<&Resource>) -> Result<()> {
    follow_loans(edit, id, old);
    hardware::check(edit, id, old)?;
    let old = old.and_then(Port::of);
    let Some(new) = edit.get::<Port>(id) else {
        if old.is_some() {
            logs::remove_those_of(edit, id);
        }
        return Ok(());
    };
    let has_become = |test: fn(&Port) -> bool| test(new) && !old.is_some_and(test);
    if has_become(is_limited_interface) {
        return Err(Error::invalid("qos_policy_id", "Only a VM's port can have one"));
    }
    if has_become(|it| it.object.binding.is_some()) {
        restored::check_first_binding(edit, new)?;
    }
    Ok(())
}

/// A load balancer puts its port to use, and need not change that.
fn follow_loans(edit: &mut Edit<'_>, id: Id, old: Option<&Resource>) {
    match (old, edit.resource(id)) {
        (Some(Resource::Port(old)), _) => loans::follow(edit, id, old),
        (None, Some(Resource::Balancer(it))) if let Ok(port) = edit.copy(it.object.port) => {
            loans::follow(edit, it.object.port, &port)
        }
        _ => {}
    }
}

fn is_limited_interface(Port { object, .. }: &Port) -> bool {
    object.router.is_some() && object.detail.as_ref().is_some_and(|it| it.qos_policy.is_some())
}
