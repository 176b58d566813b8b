//! Keeps a [released](crate::releases) address or MAC from other projects' guests too.
//!
//! The API withholds it from requests. But a guest with an address pair, or without port security, can take one by
//! announcing it. So beside such a guest each release has a [`Reservation`], which hosts take for an unbound port.

use std::collections::BTreeSet;

use meshgate_model::{self as model, FixedIp, Id, Mac, PortDetail, TenantId};
use meshgate_neutron::{
    Edit, Resource, Tenant,
    state::{Key, Kind, Network, Port, Reservation, Stored},
};

use crate::releases::{self, Held, Releases};

/// An address or a MAC, after its network.
pub(crate) type Item = (Id, Held);

/// The project that it should be reserved for. The fleet's tenant stands for none.
fn wanted(tenant: &Tenant, releases: &Releases, (network, held): Item) -> Option<TenantId> {
    let pending = releases::of(releases, held, Some(tenant.object_ref(network)));
    let projects = pending.filter(|it| !it.1.hosts.is_empty()).map(|it| it.0.project);
    let project = projects.reduce(|one, other| if one == other { one } else { TenantId::FLEET })?;

    let all = Key::Announces(network, TenantId(0))..=Key::Announces(network, TenantId(u64::MAX));
    let own = Key::Announces(network, project);
    let ends = [tenant.scan(all.clone()).next(), tenant.scan(all).next_back()];
    let has_rival = ends.into_iter().flatten().any(|it| it.0 != own);
    // No guest can hold a free IPv4 address of an external network.
    let is_public = matches!(held, Held::Address(it) if it.is_ipv4())
        && tenant.get(network).is_some_and(|it: &Network| it.external);
    // Hosts keep a pair's MAC from announcers already, and several projects may share one.
    let is_paired =
        matches!(held, Held::Mac(it) if tenant.ids(Key::PairedMac(network, it)).next().is_some());
    let is_free = || !is_paired && releases::ports_with(tenant, (network, held)).next().is_none();
    let is_wanted = has_rival && held != Held::Segment && !is_public && is_free();
    is_wanted.then(|| {
        if grants_more(tenant, (network, held), project) { TenantId::FLEET } else { project }
    })
}

/// Whether a reservation would let the project's guests announce what they otherwise could not. A host that missed its
/// end would go on allowing that.
fn grants_more(tenant: &Tenant, (network, held): Item, project: TenantId) -> bool {
    let Held::Address(address) = held else { return false };
    let subnet = tenant.subnet_within(network, address.into());
    let mut paired = tenant.find::<Port>(Key::Paired(network, address));
    project != tenant.id()
        && subnet.is_some_and(|it| !it.1.object.is_automatic())
        && paired.all(|it| it.1.object.project().guest() != Some(project))
}

fn stored(tenant: &Tenant, (network, held): Item) -> Option<(Id, TenantId)> {
    let key = match held {
        Held::Address(address) => Key::ReservesAddress(network, address),
        Held::Mac(mac) => Key::ReservesMac(network, mac),
        Held::Segment => return None,
    };
    let (id, it) = tenant.find::<Reservation>(key).next()?;
    Some((id, it.object.project().guest().unwrap_or(tenant.id())))
}

pub(crate) fn is_wrong(tenant: &Tenant, releases: &Releases, item: Item) -> bool {
    stored(tenant, item).map(|it| it.1) != wanted(tenant, releases, item)
}

/// Makes, replaces or deletes the reservation of one item.
pub(crate) fn mend(edit: &mut Edit<'_>, releases: &Releases, item @ (network, held): Item) {
    if let Some((id, _)) = stored(edit, item) {
        edit.remove(id);
    }
    let Some(project) = wanted(edit, releases, item) else { return };
    let [.., b, c, d, e, f] = edit.cloud.random();
    // An address needs some MAC. This one is locally administered.
    let mut object = model::Port { network, mac: Mac([0x06, b, c, d, e, f]), ..Default::default() };
    match held {
        Held::Address(address) => {
            let subnet = releases::subnet_with(edit, network, address).unwrap_or_default();
            object.fixed_ips.push(FixedIp { subnet, address });
        }
        Held::Mac(mac) => object.mac = mac,
        Held::Segment => {}
    }
    let guest = Some(project).filter(|&it| it != edit.id());
    object.detail = Some(Box::new(PortDetail { guest, ..PortDetail::default() }));
    object.port_security = true;
    let id = edit.take_id();
    edit.put(id, Reservation { object, unknown: Default::default() });
}

/// All that a tenant has reserved.
pub(crate) fn reserved(tenant: &Tenant) -> impl Iterator<Item = Item> {
    tenant.all::<Reservation>().map(|(_, Reservation { object, .. })| {
        let address = object.fixed_ips.first().map(|it| Held::Address(it.address));
        (object.network, address.unwrap_or(Held::Mac(object.mac)))
    })
}

/// All that has been released in a tenant.
pub(crate) fn released(tenant: TenantId, releases: &Releases) -> impl Iterator<Item = Item> {
    releases.keys().filter(move |it| it.network.tenant == tenant).map(|it| (it.network.id, it.held))
}

/// The items whose reservation a write has made wrong. Each id that it has `written` comes with what it held.
pub(crate) fn outdated_by<'a>(
    tenant: &Tenant,
    releases: &Releases,
    written: impl Iterator<Item = (Id, Option<&'a Resource>)>,
) -> BTreeSet<Item> {
    if !tenant.has_ties() && tenant.count(Kind::Reservation) == 0 {
        return BTreeSet::new();
    }
    let (mut items, mut has_new_rival) = (BTreeSet::new(), false);
    for (id, old) in written {
        let (old, new) = (old.and_then(Port::of), tenant.get::<Port>(id));
        has_new_rival |=
            new.is_some_and(Port::may_announce) && !old.is_some_and(Port::may_announce);
        // What the port has lost, and what it has gained.
        for (port, other) in [(old, new), (new, old)] {
            let Some(port) = port else { continue };
            items.extend(
                releases::lost(port, other).into_iter().map(|it| (port.object.network, it)),
            );
        }
    }
    if has_new_rival {
        items.extend(released(tenant.id(), releases));
    }
    items.retain(|&it| is_wrong(tenant, releases, it));
    items
}
