//! The public addresses that a router's ranges lie on: its gateway's, and more as it needs them.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
};

use meshgate_model::{Id, NatRange, ObjectRef, PortRun, RESERVED_PORTS, RangeState};

use crate::{
    ClaimLimits, Claims, Edit, Error, Guard, PublicSubnet, Tenant,
    resources::public,
    state::{
        Blocks, FIRST_PORT, GROWTH_BLOCKS, Key, Kind, NatAddress, PublicAddress, RetiredRanges,
        Router, Subnet,
    },
};

/// The router of retired ports that were a floating IP's.
pub(super) const NO_ROUTER: Id = Id(0);

fn gateway(tenant: &Tenant, router: Id) -> Option<PublicAddress> {
    tenant.get::<Router>(router)?.gateway
}

/// Whether the tenant has fixed the router's addresses, for others' allow-lists.
pub(crate) fn are_fixed(tenant: &Tenant, router: Id) -> bool {
    tenant.get::<Router>(router).is_some_and(|it| it.snat_address_count.is_some())
}

/// Takes addresses, or releases the newest empty ones, until the router has its `snat_address_count`.
pub(crate) fn match_count(edit: &mut Edit<'_>, router: Id) -> Result<(), Error> {
    let wanted = edit.get::<Router>(router).and_then(|it| it.gateway.and(it.snat_address_count));
    let Some(wanted) = wanted.map(usize::from) else { return Ok(()) };
    let further = Vec::from_iter(
        edit.naming::<NatAddress>(router).map(|it| IpAddr::from(it.1.public.address)),
    );
    let held = 1 + further.len();
    for _ in held..wanted {
        take_another(edit, router, false).ok_or_else(|| {
            let message = format!("The router cannot have {wanted} addresses: the public_address quota or the public pool is used up.");
            Error::conflict("OverQuota", message)
        })?;
    }
    let empty =
        Vec::from_iter(further.into_iter().rev().filter(|&it| edit.nat_space.of(it).is_unused()));
    let Some(surplus) = empty.get(..held.saturating_sub(wanted)) else {
        let used = held - empty.len();
        let message = format!(
            "VMs have NAT ports on {used} of the router's addresses, so snat_address_count cannot be less."
        );
        return Err(Error::conflict("SnatAddressInUse", message));
    };
    surplus.iter().for_each(|&address| give_back(edit, Key::NatAddress(router, address)));
    Ok(())
}

/// The addresses of a router that may have a free block, oldest first.
pub(super) fn with_room(tenant: &Tenant, router: Id) -> impl Iterator<Item = IpAddr> {
    gateway(tenant, router).into_iter().flat_map(move |own| {
        std::iter::once(own.address.into()).chain(tenant.nat_space.with_room(router))
    })
}

/// The same for those that may have more free blocks than are kept for growth.
pub(super) fn open(tenant: &Tenant, router: Id) -> impl Iterator<Item = IpAddr> {
    gateway(tenant, router).into_iter().flat_map(move |own| {
        std::iter::once(own.address.into()).chain(tenant.nat_space.open(router))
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

pub(super) fn overlaps(range: &NatRange, ports: PortRun) -> bool {
    range.address == ports.address && range.first <= ports.last && ports.first <= range.last
}

/// The parts of a range on either side of `ports`, which overlap it.
pub(super) fn without(range: NatRange, ports: PortRun) -> impl Iterator<Item = NatRange> {
    let below = (range.first < ports.first).then(|| NatRange { last: ports.first - 1, ..range });
    let above = (range.last > ports.last).then(|| NatRange { first: ports.last + 1, ..range });
    below.into_iter().chain(above)
}

/// Frees these ports where a backup has them as retired. A VM has had them since, so their quarantine is over.
pub(super) fn end_erased_rest(edit: &mut Edit<'_>, ports: PortRun) {
    let overlaps = |it: &NatRange| overlaps(it, ports);
    let records = edit.all::<RetiredRanges>().filter(|(_, retired)| {
        retired.released.epoch() < edit.version().epoch() && retired.ranges.iter().any(overlaps)
    });
    for (id, mut retired) in Vec::from_iter(records.map(|(id, it)| (id, it.clone()))) {
        for old in Vec::from_iter(retired.ranges.extract_if(.., |it| overlaps(it))) {
            retired.ranges.extend(without(old, ports));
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
    let space = edit.nat_space.clone();
    let has_room = |address: Ipv4Addr| space.of(address.into()).free > 0;
    add(edit, router, |claims, subnet, owner| {
        claims.claim_with_room(subnet, &has_room, owner, limits).ok()
    })
}

/// Records the first address that `claim` gets on a subnet of the router's external network.
fn add(
    edit: &mut Edit<'_>,
    router: Id,
    claim: impl Fn(&mut dyn Claims, &PublicSubnet, ObjectRef) -> Option<Ipv4Addr>,
) -> Option<()> {
    let PublicAddress { network, subnet: first, .. } = gateway(edit, router)?;
    let is_own = network.tenant == edit.id();
    let provider = if is_own {
        Tenant::clone(edit)
    } else {
        edit.others(Guard::Derived).tenant(network.tenant)?
    };
    let owner = edit.object_ref(router);
    // An admin may have put the router on a subnet that is kept for others.
    let may_use = |(id, it): &(Id, &Subnet)| {
        *id == first.id || it.rank_for("network:router_gateway").is_some()
    };
    let ids = Vec::from_iter(provider.naming::<Subnet>(network.id).filter(may_use).map(|it| it.0));
    let kept = crate::invariants::former_servers::kept_public(edit, network, edit.id());
    let public = public::drawable(&provider, &ids, &kept).into_iter().find_map(|subnet| {
        let address = claim(edit.claims, &subnet, owner)?;
        Some(PublicAddress { network, subnet: subnet.id, address })
    })?;
    let id = edit.take_id();
    edit.put(id, NatAddress { router, public, unknown: Default::default() });
    Some(())
}

/// Begins the quarantine of these ranges. It takes the place of the `earlier` records', which they cover.
pub(super) fn retire(edit: &mut Edit<'_>, ranges: Vec<NatRange>, earlier: Vec<Id>) {
    let was_shared = edit.has_ties()
        || earlier.iter().any(|&id| edit.get::<RetiredRanges>(id).is_some_and(|it| it.was_shared));
    earlier.into_iter().for_each(|id| edit.remove(id));
    if !ranges.is_empty() {
        let (id, released) = (edit.take_id(), edit.version());
        edit.put(id, RetiredRanges { released, ranges, was_shared, unknown: Default::default() });
    }
}

/// Frees the oldest retired ranges, up to `most` records, if their quarantine is over. Then
/// releases the addresses that their routers can do without.
pub fn reclaim(edit: &mut Edit<'_>, most: usize) {
    let cleared = (edit.all::<RetiredRanges>().take(most))
        .take_while(|(_, retired)| edit.claims.is_cleared(retired, edit));
    let (mut records, mut routers) = (Vec::new(), BTreeSet::new());
    for (id, retired) in cleared {
        records.push(id);
        routers.extend(retired.ranges.iter().map(|range| range.router));
    }
    records.into_iter().for_each(|id| edit.remove(id));
    routers.retain(|&router| !are_fixed(edit, router));
    routers.into_iter().for_each(|router| give_back_surplus(edit, router));
}

/// Releases the addresses that a router can do without.
pub(crate) fn give_back_surplus(edit: &mut Edit<'_>, router: Id) {
    for address in surplus(edit, router) {
        give_back(edit, Key::NatAddress(router, address));
    }
}

/// A router's empty addresses, newest first, for as long as the rest leave it half an address's
/// room. With less it would soon take one again.
fn surplus(tenant: &Tenant, router: Id) -> Vec<IpAddr> {
    let free = |address| tenant.nat_space.of(address).free;
    let room: u32 = open(tenant, router).map(|it| free(it).saturating_sub(GROWTH_BLOCKS)).sum();
    let whole = Blocks::ALL - GROWTH_BLOCKS;
    let spare = room.saturating_sub(Blocks::ALL / 2 - GROWTH_BLOCKS) / whole;
    let empty =
        tenant.nat_space.open(router).filter(|&address| tenant.nat_space.of(address).is_unused());
    empty.rev().take(spare as usize).collect()
}

/// Releases the further addresses that `key` finds.
fn give_back(edit: &mut Edit<'_>, key: Key) {
    let further = edit.find::<NatAddress>(key).map(|(id, it)| (id, it.public.address));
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

/// Retires all ports of a floating IP that is deleted, because one of the tenant's routers may have the
/// address at once. Servers still answer the VMs that it has led to.
pub(crate) fn floating_ip_deleted(edit: &mut Edit<'_>, address: IpAddr) {
    let (router, state) = (NO_ROUTER, RangeState::Resting);
    let range = |(first, last)| NatRange { id: Id(0), router, address, first, last, state };
    let ranges = [RESERVED_PORTS.into_inner(), (FIRST_PORT as u16, u16::MAX)].map(range).to_vec();
    // One record for each address, however often it is taken and released.
    let mut earlier = Vec::new();
    if edit.nat_space.of(address).free < Blocks::ALL {
        earlier.extend(
            edit.all().filter(|it: &(_, &RetiredRanges)| it.1.ranges == ranges).map(|it| it.0),
        );
    }
    retire(edit, ranges, earlier);
}

/// Releases the further addresses of a router that has been put without a gateway, and whose
/// ports have been settled. The ports that were `taken` on its addresses are retired, because the
/// tenant may have those addresses again at once.
pub(crate) fn gateway_cleared(edit: &mut Edit<'_>, router: Id, taken: Vec<NatRange>) {
    give_back(edit, Key::Names(router, Kind::NatAddress));
    let addresses: BTreeSet<_> = taken.iter().map(|range| range.address).collect();
    let is_covered = |range: &NatRange| addresses.contains(&range.address);
    let covered = edit.all::<RetiredRanges>().filter(|(_, r)| r.ranges.iter().all(is_covered));
    let covered = Vec::from_iter(covered.map(|(id, _)| id));
    retire(edit, taken, covered);
}
