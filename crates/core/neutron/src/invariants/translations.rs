//! No write gives up a public address while a port still translates it. Its next owner's packets would go there.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::{Floating, Id};

use crate::{
    Edit, Error, Resource, Tenant,
    http::Result,
    state::{FloatingCopy, FloatingIp, Key, NatAddress, Port, Router},
};

/// For a resource that was `old` before. A port forwarding names its floating IP, and so keeps that from going.
pub(super) fn check(edit: &Edit<'_>, id: Id, old: Option<&Resource>) -> Result<()> {
    let by_port = |port, address: Ipv4Addr| {
        orphans(edit, port).any(|it| it.public == address).then_some(address)
    };
    let by_ranges = |router, address| has_orphan_range(edit, router, address).then_some(address);
    let translated = match old {
        Some(Resource::FloatingIp(it)) => {
            it.association.and_then(|to| by_port(to.port, it.public.address))
        }
        Some(Resource::FloatingCopy(it)) => by_port(it.of.to.port, it.address),
        Some(Resource::NatAddress(it)) => by_ranges(it.router, it.public.address),
        Some(Resource::Router(it)) => it.gateway.and_then(|it| by_ranges(id, it.address)),
        _ => None,
    };
    let Some(address) = translated else { return Ok(()) };
    Err(Error::conflict("IpAddressInUse", format!("{address} still leads to a port.")))
}

/// A port's translations that no floating IP stands for. Release 0.5.0 could leave one on a VIP's port.
pub(crate) fn orphans(tenant: &Tenant, port: Id) -> impl Iterator<Item = &Floating> {
    let detail = tenant.get::<Port>(port).and_then(|it| it.object.detail.as_deref());
    detail.into_iter().flat_map(|it| &it.floating).filter(move |via| {
        let own = tenant.naming::<FloatingIp>(port).map(|it| it.1.public.address);
        let copied = tenant.naming::<FloatingCopy>(port).map(|it| it.1.address);
        // A port on an external network has its public address itself.
        via.public != via.private && own.chain(copied).all(|it| it != via.public)
    })
}

fn has_orphan_range(tenant: &Tenant, router: Id, public: Ipv4Addr) -> bool {
    let address = IpAddr::V4(public);
    let first = tenant.get::<Router>(router).and_then(|it| it.gateway);
    let is_held = first.is_some_and(|it| it.address == public)
        || tenant.find::<NatAddress>(Key::NatAddress(router, address)).next().is_some();
    if is_held || tenant.nat_space.of(address).is_unused() {
        return false;
    }
    let details = tenant.find::<Port>(Key::RangeOn(router)).flat_map(|it| &it.1.object.detail);
    details.flat_map(|it| &it.ranges).any(|it| (it.router, it.address) == (router, address))
}
