//! The public addresses that a router's ranges lie on: its gateway's, and more as it needs them.

use std::net::IpAddr;

use ipnet::IpNet;
use meshgate_model::{Id, NatRange};

use crate::{
    Edit, PublicSubnet, Tenant,
    state::{Blocks, NatAddress, PublicAddress, RetiredRanges, Router, Subnet},
};

/// How many retirements one grant ends. More than it can cause, so that they never pile up.
const MAX_RECLAIMED: usize = 32;

fn gateway(tenant: &Tenant, router: Id) -> Option<PublicAddress> {
    tenant.get::<Router>(router)?.gateway
}

/// A router's addresses, oldest first.
pub(super) fn of(tenant: &Tenant, router: Id) -> impl Iterator<Item = IpAddr> {
    gateway(tenant, router).into_iter().flat_map(move |own| {
        let further = tenant.naming::<NatAddress>(router).map(|(_, further)| further.public);
        let usable = further.filter(move |public| public.network == own.network);
        [own].into_iter().chain(usable).map(|public| public.address.into())
    })
}

/// Whether a range's router still has its address.
pub(super) fn belongs(tenant: &Tenant, range: &NatRange) -> bool {
    of(tenant, range.router).any(|address| address == range.address)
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
                give_back(edit, range.router, |public| public.address == range.address);
            }
        }
    }
}

/// Whether an address is empty, and the others have so much room that it won't soon be missed.
fn is_surplus(tenant: &Tenant, router: Id, address: IpAddr) -> bool {
    let free = |address| tenant.nat_space.of(address).free;
    free(address) == Blocks::ALL && of(tenant, router).map(free).sum::<u32>() >= Blocks::ALL * 3 / 2
}

fn give_back(edit: &mut Edit<'_>, router: Id, unwanted: impl Fn(&PublicAddress) -> bool) {
    let further = edit.naming::<NatAddress>(router).map(|(id, further)| (id, further.public));
    for (id, public) in further.filter(|(_, public)| unwanted(public)).collect::<Vec<_>>() {
        edit.claims.release(public.address);
        edit.remove(id);
    }
}

/// Releases the further addresses that a router can no longer use. It has been put with its new
/// gateway, or none, or removed; and its ports have been settled.
pub(crate) fn gateway_cleared(edit: &mut Edit<'_>, router: Id) {
    let network = gateway(edit, router).map(|public| public.network);
    give_back(edit, router, |public| Some(public.network) != network);
    let is_moot = |range: &NatRange| range.router == router && !belongs(edit, range);
    let moot = edit.all::<RetiredRanges>().filter(|(_, r)| r.ranges.iter().all(is_moot));
    moot.map(|(id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| edit.remove(id));
}
