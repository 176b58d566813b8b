//! `/auto-allocated-topology/PROJECT`: the network, subnet and router that Nova asks for when a
//! project without a network boots a server. One write makes all three, or none.

use std::{fmt::Display, net::Ipv4Addr};

use ipnet::{IpNet, Ipv4Net};
use meshgate_model::Id;
use serde_json::{Value, json};

use super::{Asked, Endpoint, Scope, Serve, Service, project_in};
use crate::{
    Caller, Cloud, Edit, Error, Guard, Response, Role, Tenant,
    access::Operation,
    http::{Fields, Method, Result},
    resources::{
        Call, Collection,
        networks::NETWORKS,
        provider,
        routers::{ROUTERS, interfaces},
        subnet_pools,
        subnets::SUBNETS,
    },
    state::{Common, Network, Router, Subnet},
};

const PATH: &str = "auto-allocated-topology/*";

pub static AUTO_TOPOLOGY: Service = Service {
    extensions: &[("auto-allocated-topology", "A routed network for a project that has none")],
    endpoints: &[
        Endpoint {
            parameter: Some("fields"),
            ..Endpoint::new(Method::Get, PATH, Serve::Read(dry_run))
        },
        Endpoint::new(Method::Get, PATH, Serve::Write(Scope::Project, get)),
        Endpoint::new(Method::Delete, PATH, Serve::Write(Scope::Project, delete)),
    ],
};

/// Projects may overlap, so no subnet pool is needed. The subnet gets the first of these that the
/// external network does not use.
const RANGES: [Ipv4Net; 3] = [
    Ipv4Net::new_assert(Ipv4Addr::new(10, 0, 0, 0), 22),
    Ipv4Net::new_assert(Ipv4Addr::new(172, 16, 0, 0), 22),
    Ipv4Net::new_assert(Ipv4Addr::new(192, 168, 0, 0), 22),
];

/// Nova tells its user of a 409, and answers any other error with 500.
fn failure(reason: impl Display) -> Error {
    Error::conflict("AutoAllocationFailure", format!("Deployment error: {reason}."))
}

fn reply(id: impl Display, project: &str) -> Response {
    let shown = json!({"id": id.to_string(), "project_id": project, "tenant_id": project});
    Response::wrapping(200, "auto_allocated_topology", shown)
}

/// The default external network's UUID, and the range for the subnet.
fn plan(cloud: &dyn Cloud) -> Result<(uuid::Uuid, Ipv4Net)> {
    let (owner, id) = provider::default_network(cloud).ok_or_else(|| {
        failure("No default router:external network. An admin sets one with `openstack network set --default`")
    })?;
    if owner.naming::<Subnet>(id).next().is_none() {
        return Err(failure("The default external network has no subnet"));
    }
    let is_free = |range: &Ipv4Net| owner.subnet_within(id, IpNet::V4(*range)).is_none();
    let range = RANGES.into_iter().find(is_free);
    Ok((
        owner.uuid(id),
        range.ok_or_else(|| failure("The default external network leaves no private range"))?,
    ))
}

fn dry_run(asked: Asked<'_>) -> Result<Response> {
    let project = project_in(asked.segment, asked.caller)?;
    if !asked.query.all("fields").iter().any(|field| field == "dry-run") {
        return Err(Error::senseless("auto_allocate", "Unrecognized field"));
    }
    plan(asked.cloud).map(|_| reply("dry-run=pass", project))
}

/// The network and its router. The router may have been deleted.
fn existing(tenant: &Tenant) -> Option<(Id, Id)> {
    tenant.all::<Network>().find_map(|(id, network)| Some((id, network.auto_router?)))
}

fn get(edit: &mut Edit<'_>, Asked { caller, segment, .. }: Asked<'_>) -> Result<Response> {
    project_in(segment, caller)?;
    if let Some((network, _)) = existing(edit) {
        return Ok(reply(edit.uuid(network), &edit.head().project));
    }
    if caller.role == Role::Reader {
        return Err(Error::forbidden("Changing a project", "the member role"));
    }
    let (external, cidr) = plan(edit.others(Guard::Use(crate::Shared::ExternalNetworks)))?;
    let network = create(edit, caller, &NETWORKS, "network", &json!({}))?;
    let fields = json!({"network_id": edit.uuid(network), "ip_version": 4, "cidr": cidr});
    let subnet = create(edit, caller, &SUBNETS, "subnet_v4", &fields)?;
    let fields = json!({"external_gateway_info": {"network_id": external}});
    let router = create(edit, caller, &ROUTERS, "router", &fields)?;
    let interface = json!({"subnet_id": edit.uuid(subnet)});
    interfaces::add(edit, router, as_fields(&interface)?)?;
    if subnet_pools::default_for(edit, 6).is_some() {
        let fields = json!({"network_id": edit.uuid(network), "ip_version": 6, "use_default_subnetpool": true,
            "ipv6_ra_mode": "slaac", "ipv6_address_mode": "slaac", "prefixlen": 64});
        let subnet = create(edit, caller, &SUBNETS, "subnet_v6", &fields)?;
        let interface = json!({"subnet_id": edit.uuid(subnet)});
        interfaces::add(edit, router, as_fields(&interface)?)?;
    }
    edit.put(network, Network { auto_router: Some(router), ..edit.copy(network)? });
    let created = [network, subnet, router].map(|id| edit.uuid(id)).into();
    Ok(Response { created, ..reply(edit.uuid(network), &edit.head().project) })
}

fn create(
    edit: &mut Edit<'_>,
    caller: &Caller,
    of: &Collection,
    name: &str,
    fields: &Value,
) -> Result<Id> {
    let common = Common { name: format!("auto_allocated_{name}"), ..Common::new(edit.cloud.now()) };
    let id = edit.take_id();
    (of.create)(edit, id, common, Call { caller, fields: as_fields(fields)?, under: None })?;
    Ok(id)
}

fn as_fields(object: &Value) -> Result<Fields<'_>> {
    object.as_object().map(Fields::new).ok_or_else(Error::no_such_path)
}

/// While a server or a floating IP uses any of it, all of it stays.
fn delete(edit: &mut Edit<'_>, Asked { caller, segment, .. }: Asked<'_>) -> Result<Response> {
    project_in(segment, caller)?;
    let Some((network, router)) = existing(edit) else { return Ok(Response::empty(204)) };
    if edit.get::<Router>(router).is_some() {
        let own = edit.interfaces(router).filter(|(_, port)| port.object.network == network);
        for port in own.map(|(id, _)| edit.uuid(id)).collect::<std::collections::BTreeSet<_>>() {
            interfaces::remove(edit, router, as_fields(&json!({"port_id": port}))?)?;
        }
        (ROUTERS.delete)(edit, router, caller)?;
    }
    NETWORKS.find_for(caller, edit, &edit.uuid(network).to_string(), Operation::Change)?;
    (NETWORKS.delete)(edit, network, caller).map(|()| Response::empty(204))
}
