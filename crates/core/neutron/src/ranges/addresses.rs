//! The public addresses that a router's ranges lie on: its gateway's, and more as it needs them.

use std::net::IpAddr;

use ipnet::IpNet;
use meshgate_model::{Id, NatRange};

use crate::{
    Edit, PublicSubnet, Tenant,
    state::{Blocks, Key, Kind, NatAddress, PublicAddress, RetiredRanges, Router, Subnet},
};

/// How many retirements one grant ends. More than it can cause, so that they never pile up.
const MAX_RECLAIMED: usize = 32;

fn gateway(tenant: &Tenant, router: Id) -> Option<PublicAddress> {
    tenant.get::<Router>(router)?.gateway
}

/// The addresses of a router that may have a free block, oldest first.
pub(super) fn with_room(tenant: &Tenant, router: Id) -> impl Iterator<Item = IpAddr> {
    gateway(tenant, router).into_iter().flat_map(move |own| {
        std::iter::once(own.address.into()).chain(tenant.nat_space.with_room(router))
    })
}

/// Whether a range's router still has its address.
pub(super) fn belongs(tenant: &Tenant, range: &NatRange) -> bool {
    gateway(tenant, range.router).is_some_and(|own| {
        own.address == range.address
            || tenant.nat_space.router_of(range.address) == Some(range.router)
    })
}

/// Claims one more address on the router's external network, if there is one.
pub(super) fn take_another(edit: &mut Edit<'_>, router: Id) -> Option<()> {
    let network = gateway(edit, router)?.network;
    let is_own = network.tenant == edit.id();
    let provider = if is_own { Tenant::clone(edit) } else { edit.cloud.tenant(network.tenant)? };
    let owner = edit.object_ref(router);
    let public = provider.naming::<Subnet>(network.id).find_map(|(id, subnet)| {
        let IpNet::V4(cidr) = subnet.object.cidr else { return None };
        let subnet =
            PublicSubnet { id: provider.object_ref(id), cidr, pools: subnet.pools.clone() };
        let address = edit.claims.claim(&subnet, None, owner).ok()?;
        Some(PublicAddress { network, subnet: subnet.id, address })
    })?;
    let id = edit.take_id();
    edit.put(id, NatAddress { router, public });
    Some(())
}

/// Frees the retired ranges that every gateway has forgotten, and addresses that this empties.
pub(super) fn reclaim(edit: &mut Edit<'_>) {
    let cleared: Vec<_> = (edit.all::<RetiredRanges>().take(MAX_RECLAIMED))
        .take_while(|(_, retired)| edit.claims.is_cleared(retired.released))
        .map(|(id, retired)| (id, retired.ranges.clone()))
        .collect();
    for (id, ranges) in cleared {
        edit.remove(id);
        for range in ranges {
            if is_surplus(edit, range.router, range.address) {
                give_back(edit, Key::NatAddress(range.router, range.address));
            }
        }
    }
}

/// Whether an address is empty, and the others have so much room that it won't soon be missed.
fn is_surplus(tenant: &Tenant, router: Id, address: IpAddr) -> bool {
    let free = |address| tenant.nat_space.of(address).free;
    free(address) == Blocks::ALL
        && with_room(tenant, router).map(free).sum::<u32>() >= Blocks::ALL * 3 / 2
}

/// Releases the further addresses that `key` finds.
fn give_back(edit: &mut Edit<'_>, key: Key) {
    let further = edit.find::<NatAddress>(key).map(|(id, further)| (id, further.public.address));
    for (id, address) in further.collect::<Vec<_>>() {
        edit.claims.release(address);
        edit.remove(id);
    }
}

/// Releases the further addresses of a router that has been put without a gateway, and whose
/// ports have been settled.
pub(crate) fn gateway_cleared(edit: &mut Edit<'_>, router: Id) {
    give_back(edit, Key::Names(router, Kind::NatAddress));
    let is_moot = |range: &NatRange| range.router == router;
    let moot = edit.all::<RetiredRanges>().filter(|(_, r)| r.ranges.iter().all(is_moot));
    moot.map(|(id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| edit.remove(id));
}
