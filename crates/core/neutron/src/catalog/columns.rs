//! The attributes that the catalog has, and each resource's values of them.

use std::{io::Write, net::IpAddr};

use meshgate_model::{Id, Mac, ObjectRef};

use super::{Key, place_of};
use crate::{
    Resource, Tenant,
    resources::{lbaas, ports::service_port},
    state::{self, Kind, Port, PortForwarding, Router, Stored, implied},
};

/// An attribute. Its values are bytes, which are in the order of the values that clients see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Column {
    /// Every resource has the same value.
    Every,
    Id,
    Name,
    Project,
    CreatedAt,
    UpdatedAt,
    Tag,
    /// The places of the resources that it refers to, by any attribute.
    Names,
    IsUp,
    Mac,
    DeviceId,
    DeviceOwner,
    Host,
    /// A port's fixed IPs, a subnet's range or a floating IP's own address, as text.
    Address,
    /// Where a floating IP leads.
    FixedAddress,
}

impl Column {
    pub const COUNT: usize = Self::FixedAddress as usize + 1;

    /// The one that has exactly the shown values of an attribute, and so gives their order too.
    pub fn of(kind: Kind, attribute: &str) -> Option<Self> {
        Some(match (kind, attribute) {
            (_, "id") => Self::Id,
            (_, "name") => Self::Name,
            (_, "project_id" | "tenant_id") => Self::Project,
            (_, "created_at") => Self::CreatedAt,
            (_, "updated_at") => Self::UpdatedAt,
            (Kind::Network | Kind::Port | Kind::Router, "admin_state_up") => Self::IsUp,
            (Kind::Port, "mac_address") => Self::Mac,
            (Kind::Port, "device_id") => Self::DeviceId,
            (Kind::Port, "device_owner") => Self::DeviceOwner,
            (Kind::Port, "binding:host_id") => Self::Host,
            (Kind::Subnet, "cidr") | (Kind::FloatingIp, "floating_ip_address") => Self::Address,
            _ => return None,
        })
    }

    /// The value of the resources that show this text, if any can.
    pub fn parse(self, text: &str) -> Option<Key> {
        Some(match self {
            Self::Id => Key::from_slice(text.parse::<uuid::Uuid>().ok()?.as_bytes()),
            Self::CreatedAt | Self::UpdatedAt => {
                let time = crate::serve::parse_time(text)?;
                Key::from_slice(&u64::try_from(time.as_second()).ok()?.to_be_bytes())
            }
            Self::IsUp => Key::from_slice(&[text.parse::<bool>().ok()?.into()]),
            Self::Mac => Key::from_slice(&text.parse::<Mac>().ok()?.0),
            Self::Address | Self::FixedAddress if let Ok(it) = text.parse::<IpAddr>() => shown(it),
            _ => Key::from_slice(text.as_bytes()),
        })
    }
}

fn shown(value: impl std::fmt::Display) -> Key {
    let mut text = std::io::Cursor::new([0; "ffff:".len() * 8 + "/128".len()]);
    write!(text, "{value}").unwrap_or_else(|_| unreachable!("no address or range is longer"));
    Key::from_slice(&text.get_ref()[..text.position() as usize])
}

/// The kind under which a resource is listed.
pub(super) fn listed_as(resource: &Resource) -> Kind {
    if resource.kind() == Kind::ServicePort { Kind::Port } else { resource.kind() }
}

/// The other resource whose values follow from one that has changed so.
pub(super) fn dependant(id: Id, old: Option<&Resource>, new: Option<&Resource>) -> Option<Id> {
    let gateway = |it: Option<&Resource>| {
        Router::of(it?).map(|it| (it.gateway, it.ipv6_address, it.ipv6_gateway))
    };
    match new.or(old)? {
        Resource::Router(_) if gateway(old) != gateway(new) => Some(implied::counterpart(id)),
        Resource::NatAddress(it) => Some(implied::counterpart(it.router)),
        Resource::PortForwarding(it) => Some(it.floating_ip),
        _ => None,
    }
}

/// Gives a resource's values of the attributes that all kinds have.
pub(super) fn standard_values(
    tenant: &Tenant,
    (id, resource): (Id, &Resource),
    give: &mut impl FnMut(Column, &[u8]),
) {
    let Some(common) = resource.common() else { return };
    let project = match resource {
        Resource::ServicePort(_) => "",
        _ if common.project.is_empty() => &tenant.head().project,
        _ => &common.project,
    };
    let own = tenant.object_ref(id);
    give(Column::Every, &[]);
    give(Column::Id, common.imported.unwrap_or_else(|| crate::directory::encode(own)).as_bytes());
    give(Column::Name, common.name.as_bytes());
    give(Column::Project, project.as_bytes());
    give(Column::CreatedAt, &common.created_at.to_be_bytes());
    give(Column::UpdatedAt, &common.updated_at.to_be_bytes());
    common.tags.iter().for_each(|it| give(Column::Tag, it.as_bytes()));
}

/// Gives each value of a resource. They follow from its own tenant alone, and one may come twice.
pub(super) fn values(
    tenant: &Tenant,
    (id, resource): (Id, &Resource),
    give: &mut impl FnMut(Column, &[u8]),
) {
    standard_values(tenant, (id, resource), give);
    match resource {
        _ if resource.common().is_none() => return,
        Resource::Port(port) => return of_port(tenant, tenant.id(), port, give),
        Resource::ServicePort(_) if let Some((network, port)) = service_port(tenant, id) => {
            return of_port(tenant, network.tenant, &port, give);
        }
        Resource::Network(it) => give(Column::IsUp, &[it.object.up.into()]),
        Resource::Router(it) => give(Column::IsUp, &[it.object.up.into()]),
        Resource::Subnet(it) => give(Column::Address, &shown(it.object.cidr)),
        Resource::Balancer(it) if let Some(vip) = lbaas::public::address_of(tenant, it) => {
            name(vip.subnet, give)
        }
        Resource::FloatingIp(it) => {
            give(Column::Address, &shown(it.public.address));
            [it.public.network, it.public.subnet].into_iter().for_each(|it| name(it, give));
            let local = it.association.map(|to| (tenant.id(), to));
            for (tenant, to) in local.into_iter().chain(it.remote.map(|it| (it.tenant, it.to))) {
                give(Column::FixedAddress, &shown(to.address));
                [to.port, to.router]
                    .into_iter()
                    .for_each(|id| name(ObjectRef { tenant, id }, give));
            }
            if let Some((_, first)) = tenant.naming::<PortForwarding>(id).next() {
                name(tenant.object_ref(first.forward.via.router), give);
            }
        }
        _ => {}
    }
    for key in state::keys(tenant.object_ref(id), resource) {
        if let state::Key::Names(named, _) = key {
            name(tenant.object_ref(named), give);
        }
    }
}

fn name(named: ObjectRef, give: &mut impl FnMut(Column, &[u8])) {
    give(Column::Names, &place_of(named).to_be_bytes());
}

/// `owner` has its network.
fn of_port(
    tenant: &Tenant,
    owner: meshgate_model::TenantId,
    port: &Port,
    give: &mut impl FnMut(Column, &[u8]),
) {
    let host = if port.active.host.is_empty() { &port.failed_host } else { &port.active.host };
    give(Column::IsUp, &[port.is_set_up().into()]);
    give(Column::Mac, &port.object.mac.0);
    give(Column::DeviceId, port.device_id.as_bytes());
    give(Column::DeviceOwner, port.device_owner.as_bytes());
    give(Column::Host, host.as_bytes());
    name(ObjectRef { tenant: owner, id: port.object.network }, give);
    for ip in &port.object.fixed_ips {
        give(Column::Address, &shown(ip.address));
        name(ObjectRef { tenant: owner, id: ip.subnet }, give);
    }
    let unenforced = port.unenforced.iter().flat_map(|it| &it.groups);
    let has_copies = tenant.count(Kind::GroupCopy) > 0;
    for &group in port.object.groups.iter().chain(unenforced) {
        name(if has_copies { tenant.original(group) } else { tenant.object_ref(group) }, give);
    }
}
