//! A port is `ACTIVE` only with its binding and a device on its host, and once faults have healed,
//! whenever it has one.

use std::collections::BTreeMap;

use meshgate_model::{ObjectRef, Version};

use super::{Verdict, order::Order, require};
use crate::{scenario::Fleet, workload::History};

/// The ports that one API server calls `ACTIVE`, each with the agent that it is bound to, and
/// the version that bound it. Those with a prepared move are left out, since either of two hosts may have the device.
pub type ActivePorts = BTreeMap<(ObjectRef, usize), Version>;

/// One placement in four never gets its device. That changes only what the API says of it.
pub fn has_device(port: ObjectRef, agent: usize) -> bool {
    !(port.id.0 + agent as u64).is_multiple_of(4)
}

pub fn check_each_has_a_device(api: usize, active: &ActivePorts) -> Verdict {
    let without = active.keys().find(|&&(port, agent)| !has_device(port, agent));
    require!(without.is_none(), "status", "API server {api} calls {without:?} ACTIVE");
    Ok(())
}

pub fn check_each_has_its_binding(api: usize, active: &ActivePorts, order: &Order) -> Verdict {
    let lacks = |&(&(port, agent), &placed_at): &(&(ObjectRef, usize), &Version)| {
        !order.has_ever_held(agent, port.tenant, placed_at)
    };
    let early = active.iter().find(lacks);
    require!(early.is_none(), "status", "API server {api} calls {early:?} ACTIVE too early");
    Ok(())
}

pub fn check_none_is_left_out(
    api: usize,
    active: &ActivePorts,
    vms: &[ObjectRef],
    history: &History,
) -> Verdict {
    for &vm in vms {
        let port = history.port(vm).filter(|port| port.placed_on().count() == 1);
        let Some(binding) = port.and_then(|port| port.binding) else { continue };
        let agent = Fleet::agent_at(binding.host.tunnel);
        let is_right = !has_device(vm, agent) || active.contains_key(&(vm, agent));
        require!(is_right, "status", "API server {api} calls {vm:?} on agent {agent} DOWN");
    }
    Ok(())
}
