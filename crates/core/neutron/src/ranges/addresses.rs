//! The public addresses that a router's ranges lie on: its gateway's, and more as it needs them.

use std::{collections::BTreeSet, net::IpAddr};

use meshgate_model::{Id, NatRange, PortRun, RangeState};

use crate::{
    ClaimLimits, Edit, Tenant,
    resources::public,
    state::{Blocks, Key, Kind, NatAddress, PublicAddress, RetiredRanges, Router},
};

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

/// The router whose ranges may lie on this address.
pub(super) fn router_with(tenant: &Tenant, address: IpAddr) -> Option<Id> {
    let has_it = |router: &Router| router.gateway.is_some_and(|own| own.address == address);
    let own = || tenant.all::<Router>().find(|(_, router)| has_it(router)).map(|(id, _)| id);
    tenant.nat_space.router_of(address).or_else(own)
}

/// Frees these ports where a backup has them as retired. A VM has had them since, so their rest is over.
pub(super) fn end_erased_rest(edit: &mut Edit<'_>, ports: PortRun) {
    let overlaps = |it: &NatRange| {
        it.address == ports.address && it.first <= ports.last && ports.first <= it.last
    };
    let records = edit.all::<RetiredRanges>().filter(|(_, retired)| {
        retired.released.epoch() < edit.version().epoch() && retired.ranges.iter().any(overlaps)
    });
    for (id, mut retired) in Vec::from_iter(records.map(|(id, it)| (id, it.clone()))) {
        for old in Vec::from_iter(retired.ranges.extract_if(.., |it| overlaps(it))) {
            if old.first < ports.first {
                retired.ranges.push(NatRange { last: ports.first - 1, ..old });
            }
            if old.last > ports.last {
                retired.ranges.push(NatRange { first: ports.last + 1, ..old });
            }
        }
        if retired.ranges.is_empty() { edit.remove(id) } else { edit.put(id, retired) }
    }
}

/// Claims one more address on the router's external network, if there is one and the quota allows.
/// The quota holds whoever asks, because it is an admin that boots every VM.
pub(super) fn take_another(edit: &mut Edit<'_>, router: Id, is_growth: bool) -> Option<()> {
    let limits = edit.cloud.default_quotas().public_addresses(edit);
    // Packets alone cause growth, so it always leaves the other tenants their share.
    let limits = if is_growth { ClaimLimits { shares_from: Some(0), ..limits } } else { limits };
    let network = gateway(edit, router)?.network;
    let is_own = network.tenant == edit.id();
    let provider = if is_own { Tenant::clone(edit) } else { edit.cloud.tenant(network.tenant)? };
    let owner = edit.object_ref(router);
    let public = provider.ids(Key::Names(network.id, Kind::Subnet)).find_map(|id| {
        let subnet = public::subnet(&provider, id)?;
        let address = edit.claims.claim(&subnet, None, owner, limits).ok()?;
        Some(PublicAddress { network, subnet: subnet.id, address })
    })?;
    let id = edit.take_id();
    edit.put(id, NatAddress { router, public, unknown: Default::default() });
    Some(())
}

/// Frees the oldest retired ranges, up to `most` records, if they have had their rest. Then
/// releases the addresses that their routers can do without.
pub fn reclaim(edit: &mut Edit<'_>, most: usize) {
    let cleared = (edit.all::<RetiredRanges>().take(most))
        .take_while(|(_, retired)| edit.claims.is_cleared(retired.released));
    let (mut records, mut routers) = (Vec::new(), BTreeSet::new());
    for (id, retired) in cleared {
        records.push(id);
        routers.extend(retired.ranges.iter().map(|range| range.router));
    }
    records.into_iter().for_each(|id| edit.remove(id));
    for router in routers {
        for address in surplus(edit, router) {
            give_back(edit, Key::NatAddress(router, address));
        }
    }
}

/// A router's empty addresses, newest first, for as long as the rest leave it half an address's
/// room. With less it would soon take one again.
fn surplus(tenant: &Tenant, router: Id) -> Vec<IpAddr> {
    let free = |address| tenant.nat_space.of(address).free;
    let room: u32 = with_room(tenant, router).map(free).sum();
    let spare = room.saturating_sub(Blocks::ALL / 2) / Blocks::ALL;
    let empty = tenant.nat_space.with_room(router).filter(|&address| free(address) == Blocks::ALL);
    empty.rev().take(spare as usize).collect()
}

/// Releases the further addresses that `key` finds.
fn give_back(edit: &mut Edit<'_>, key: Key) {
    let further = edit.find::<NatAddress>(key).map(|(id, further)| (id, further.public.address));
    for (id, address) in further.collect::<Vec<_>>() {
        edit.claims.release(address);
        edit.remove(id);
    }
}

/// The ports that are taken on a router's addresses, as few ranges.
pub(crate) fn ports_taken(tenant: &Tenant, router: Id) -> Vec<NatRange> {
    let further = tenant.naming::<NatAddress>(router).map(|(_, further)| further.public);
    let mut taken = Vec::new();
    for public in gateway(tenant, router).into_iter().chain(further) {
        let (address, state) = (public.address.into(), RangeState::Resting);
        let range = |(first, last)| NatRange { id: Id(0), router, address, first, last, state };
        taken.extend(tenant.nat_space.of(address).taken().map(range));
    }
    taken
}

/// Releases the further addresses of a router that has been put without a gateway, and whose
/// ports have been settled. The ports that were `taken` on its addresses are retired, because the
/// tenant may have those addresses again at once.
pub(crate) fn gateway_cleared(edit: &mut Edit<'_>, router: Id, taken: Vec<NatRange>) {
    give_back(edit, Key::Names(router, Kind::NatAddress));
    let addresses: BTreeSet<_> = taken.iter().map(|range| range.address).collect();
    let is_covered = |range: &NatRange| addresses.contains(&range.address);
    let covered = edit.all::<RetiredRanges>().filter(|(_, r)| r.ranges.iter().all(is_covered));
    covered.map(|(id, _)| id).collect::<Vec<_>>().into_iter().for_each(|id| edit.remove(id));
    if !taken.is_empty() {
        let (id, released) = (edit.take_id(), edit.version());
        edit.put(id, RetiredRanges { released, ranges: taken, unknown: Default::default() });
    }
}
