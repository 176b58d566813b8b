//! Projects that put VMs on each other's networks, while the owners give and take the shares.

use meshgate_model::{ObjectRef, Port, TenantId};
use rand::{Rng, rngs::SmallRng};
use serde_json::{Value, json};

use super::{History, bootstrap::Project};
use crate::scenario::RandomExt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharingAction {
    /// A member asks for a port on another project's network.
    Join,
    /// Nova gives such a port its addresses and its host.
    Plug,
    /// An owner deletes a guest's port.
    Evict,
    ToggleShare,
}

/// A project's ports, in whichever tenants they are.
pub fn ports_of<'a>(
    project: TenantId,
    all: &'a [Project],
    history: &'a History,
) -> impl Iterator<Item = (ObjectRef, &'a Port)> {
    let held = move |tenant| {
        let ports = history.latest(tenant).into_iter().flat_map(|it| it.ports());
        ports.map(move |(id, port)| (ObjectRef { tenant, id }, port))
    };
    all.iter()
        .map(Project::tenant)
        .flat_map(held)
        .filter(move |(at, port)| guest_of(port).unwrap_or(at.tenant) == project)
}

/// The tenant of a port's project, unless the port is on that project's own network.
pub fn guest_of(port: &Port) -> Option<TenantId> {
    port.detail.as_ref()?.guest
}

pub fn policy(network: &str, guest: &Project) -> Value {
    json!({"object_type": "network", "object_id": network, "action": "access_as_shared", "target_tenant": guest.name})
}

pub fn compose(
    action: SharingAction,
    (project, all): (&Project, &[Project]),
    (history, host): (&History, &str),
    random: &mut SmallRng,
) -> Option<(&'static str, String, Value)> {
    let (tenant, network) = (project.tenant(), random.random_range(0..2));
    let other = random.pick(all.iter().filter(|it| it.name != project.name))?;
    let (state, uuid) = (history.latest(tenant)?, |id| ObjectRef { tenant, id }.uuid().to_string());
    Some(match action {
        SharingAction::Join => {
            let port = json!({"network_id": other.networks[network], "fixed_ips": [], "security_groups": [project.group]});
            ("POST", "ports".into(), json!({"port": port}))
        }
        SharingAction::Plug => {
            let (at, port) = random
                .pick(ports_of(tenant, all, history).filter(|it| it.1.fixed_ips.is_empty()))?;
            let on = ObjectRef { id: port.network, ..at }.uuid().to_string();
            let network = all.iter().find_map(|it| it.networks.iter().position(|it| *it == on))?;
            let mut fields = project.port((network, random.random_range(10..13)), host);
            fields.as_object_mut()?.remove("network_id");
            ("PUT", format!("ports/{}", at.uuid()), json!({"port": fields}))
        }
        SharingAction::Evict => {
            let (id, _) = random.pick(state.ports().filter(|it| guest_of(it.1).is_some()))?;
            ("DELETE", format!("ports/{}", uuid(id)), Value::Null)
        }
        SharingAction::ToggleShare => {
            let network = &project.networks[network];
            match state
                .shares
                .iter()
                .find(|(_, it)| (&uuid(it.0), it.1) == (network, other.tenant()))
            {
                Some((&id, _)) => ("DELETE", format!("rbac-policies/{}", uuid(id)), Value::Null),
                None => {
                    ("POST", "rbac-policies".into(), json!({"rbac_policy": policy(network, other)}))
                }
            }
        }
    })
}
