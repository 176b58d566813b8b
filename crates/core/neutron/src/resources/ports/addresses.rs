//! A port's MAC and IP addresses.

use std::net::IpAddr;

use meshgate_model::{FixedIp, Id, Mac, Project};

use super::reserved;
use crate::{
    Edit, Error, Tenant,
    http::{Field, Fields, Result},
    resources::subnets::SUBNETS,
    state::{
        Draw, Key, Port, Subnet,
        numbers::{address_at, ip_version, number_of},
    },
};

/// A port may have as many automatic ones besides, or a guest could keep the owner from adding such a subnet.
const MAX_FIXED_IPS: usize = 32;

/// After so many free addresses that a port may not have, the search goes on from a random one.
const MAX_PASSED_OVER: usize = 2 * MAX_FIXED_IPS;

/// Each try fails with a chance of under 1% on a network of 100,000 ports.
const MAC_TRIES: usize = 16;

pub(super) fn assign(edit: &Edit<'_>, id: Id, port: &mut Port, fields: Fields<'_>) -> Result<()> {
    if let Some(field) = fields.get("mac_address") {
        // Null asks for a new one.
        let mac = if field.value.is_null() {
            free_mac(edit, port.object.network)?
        } else {
            field.mac()?
        };
        set_mac(edit, id, port, mac)?;
    }
    if let Some(field) = fields.given("fixed_ips") {
        let mut wishes =
            field.list(2 * MAX_FIXED_IPS, |wish| read_wish(edit, port.object.network, wish))?;
        if port.object.router.is_none() {
            wishes.iter_mut().try_for_each(|wish| check_wish(edit, port, wish))?;
        }
        let mut ips = fulfil(edit, id, port, &wishes)?;
        let is_barred = |ip: &FixedIp| {
            edit.get(ip.subnet).is_some_and(|it: &Subnet| it.rank_for(&port.device_owner).is_none())
                && !port.object.fixed_ips.contains(ip)
        };
        // Neutron may have had the port before the subnet got its types.
        if !edit.is_import && ips.iter().any(is_barred) {
            return Err(no_matching_subnet(edit, port.object.network, &port.device_owner));
        }
        // As in Neutron, a list that leaves out an automatic address does not take it away.
        let held = port.object.fixed_ips.iter().filter(|ip| is_automatic(edit, ip.subnet));
        let kept =
            Vec::from_iter(held.filter(|held| ips.iter().all(|ip| ip.subnet != held.subnet)));
        ips.extend(kept);
        port.object.fixed_ips = ips.into();
        require_public_targets(port)?;
    }
    follow_mac(edit, id, port)
}

fn is_automatic(tenant: &Tenant, subnet: Id) -> bool {
    tenant.get(subnet).is_some_and(|it: &Subnet| it.object.is_automatic())
}

/// A guest makes its own address on an automatic subnet.
fn check_wish(tenant: &Tenant, port: &Port, wish: &mut Wish) -> Result<()> {
    let Some(Subnet { object: subnet, .. }) = tenant.get(wish.subnet) else { return Ok(()) };
    let automatic = subnet.automatic_address(port.object.mac);
    let is_held = |address| port.object.fixed_ips.iter().any(|ip| ip.address == address);
    if let Some(address) =
        wish.address.filter(|&it| !is_held(it) && automatic.is_some_and(|own| own != it))
    {
        let message = format!(
            "IPv6 address {address} cannot be directly assigned to a port on subnet {}, as the \
             subnet is configured for automatic addresses.",
            tenant.uuid(wish.subnet)
        );
        return Err(Error::new(400, "AllocationOnAutoAddressSubnet", message));
    }
    wish.address = automatic.or(wish.address);
    Ok(())
}

/// Brings a port's automatic addresses in line with its MAC.
fn follow_mac(tenant: &Tenant, id: Id, port: &mut Port) -> Result<()> {
    let ips = &port.object.fixed_ips;
    let automatic =
        ips.iter().filter(|it| it.address.is_ipv6() && is_automatic(tenant, it.subnet)).count();
    if automatic.max(ips.len() - automatic) > MAX_FIXED_IPS {
        let reason =
            format!("A port may have {MAX_FIXED_IPS} addresses, and as many automatic ones");
        return Err(Error::invalid("fixed_ips", reason));
    }
    let (mac, is_vms) = (port.object.mac, port.object.router.is_none());
    for ip in port.object.fixed_ips.iter_mut().filter(|ip| is_vms && ip.address.is_ipv6()) {
        if let Some(address) =
            tenant.get(ip.subnet).and_then(|it: &Subnet| it.object.automatic_address(mac))
        {
            ip.address = address;
            require_free(tenant, id, *ip)?;
        }
    }
    Ok(())
}

/// Gives each VM's port on a network its address on a new automatic subnet.
pub fn join_automatic(edit: &mut Edit<'_>, subnet: Id) -> Result<()> {
    let new @ Subnet { object, .. } = &edit.copy(subnet)?;
    let ports = edit.naming::<Port>(object.network).take_while(|_| object.is_automatic());
    let ports = ports
        .filter(|(_, it)| it.object.router.is_none() && new.rank_for(&it.device_owner).is_some());
    for id in Vec::from_iter(ports.map(|it| it.0)) {
        let mut port: Port = edit.copy(id)?;
        port.object.fixed_ips.push(FixedIp { subnet, address: object.cidr.network() });
        follow_mac(edit, id, &mut port)?;
        edit.put(id, port);
    }
    Ok(())
}

/// Takes those addresses away again, before that subnet is deleted.
pub fn leave_automatic(edit: &mut Edit<'_>, subnet: Id) -> Result<()> {
    let is_automatic = is_automatic(edit, subnet);
    for id in Vec::from_iter(edit.ports_on(subnet).take_while(|_| is_automatic)) {
        let mut port: Port = edit.copy(id)?;
        if port.object.router.is_none() {
            port.object.fixed_ips.retain(|ip| ip.subnet != subnet);
            edit.put(id, port);
        }
    }
    Ok(())
}

fn set_mac(edit: &Edit<'_>, id: Id, port: &mut Port, mac: Mac) -> Result<()> {
    if edit.ids(Key::Mac(port.object.network, mac)).any(|other| other != id) {
        let network = edit.uuid(port.object.network);
        let message = format!(
            "Unable to complete operation for network {network}. The mac address {mac} is in use."
        );
        return Err(Error::conflict("MacAddressInUse", message));
    }
    if (port.object.binding.is_some() || port.is_bound_hardware()) && mac != port.object.mac {
        let message = format!("Port {} is bound, so its mac_address cannot change.", edit.uuid(id));
        return Err(Error::conflict("PortBound", message));
    }
    port.object.mac = mac;
    Ok(())
}

pub fn free_mac(edit: &Edit<'_>, network: Id) -> Result<Mac> {
    let draws = std::iter::repeat_with(|| edit.cloud.random()).take(MAC_TRIES);
    let macs = draws.map(|[d, e, f, ..]| Mac::openstack([d, e, f]));
    let mut macs = macs.filter(|&mac| reserved::may_draw_mac(edit, network, mac));
    macs.find(|&mac| edit.ids(Key::Mac(network, mac)).next().is_none()).ok_or_else(|| {
        let message = format!("Unable to generate unique mac on network {}.", edit.uuid(network));
        Error::new(503, "MacAddressGenerationFailure", message)
    })
}

/// For each IP version that the network hands out, an address on its oldest subnet that has one. One that is
/// reserved for this device `owner` comes first.
pub fn default_addresses(
    tenant: &Edit<'_>,
    network: Id,
    (project, owner): (Project, &str),
) -> Result<Vec<FixedIp>> {
    let mut ips = Vec::new();
    for version in [4, 6] {
        if tenant.subnets_of(network, version).any(|(_, it)| !it.object.is_automatic()) {
            let found = Draw::IN_ORDER.into_iter().find_map(|draw| {
                let reserved = tenant.find::<Subnet>(Key::Reserved(network)).filter(|(_, it)| {
                    ip_version(it.object.cidr.addr()) == version && !it.object.is_automatic()
                });
                (reserved.chain(tenant.find(Key::WithRoom(network, version))))
                    .filter(|(_, it)| it.rank_for(owner).is_some())
                    .find_map(|(id, _)| lowest_free(tenant, id, (project, draw), &[]))
            });
            if found.is_none()
                && tenant.subnets_of(network, version).all(|it| it.1.rank_for(owner).is_none())
            {
                continue;
            }
            ips.push(found.ok_or_else(|| exhausted(tenant, "on network", network))?);
        }
    }
    let subnets = tenant.naming::<Subnet>(network).take_while(|_| ips.is_empty());
    if subnets.map(|it| it.1.rank_for(owner).is_none()).min() == Some(true) {
        return Err(no_matching_subnet(tenant, network, owner));
    }
    Ok(ips)
}

fn no_matching_subnet(tenant: &Tenant, network: Id, owner: &str) -> Error {
    let message = format!(
        "No valid service subnet for the device owner '{owner}' on network {}.",
        tenant.uuid(network)
    );
    Error::conflict("IpAddressGenerationFailureNoMatchingSubnet", message)
}

/// A new port gets these besides, whatever it asks for.
pub(super) fn automatic_addresses(
    tenant: &Tenant,
    (network, owner): (Id, &str),
    mac: Mac,
) -> impl Iterator<Item = FixedIp> {
    tenant.subnets_of(network, 6).filter_map(move |(subnet, it)| {
        it.rank_for(owner)?;
        Some(FixedIp { subnet, address: it.object.automatic_address(mac)? })
    })
}

/// `taken` are addresses that the port in hand has been given, and the tenant has not yet seen.
fn lowest_free(
    edit: &Edit<'_>,
    subnet: Id,
    (project, draw): (Project, Draw),
    taken: &[FixedIp],
) -> Option<FixedIp> {
    edit.get::<Subnet>(subnet)?.pools.iter().find_map(|pool| {
        let ip = move |number| Some(FixedIp { subnet, address: address_at(number, pool.start)? });
        let free_from = |start| {
            let next = move |n: &u128| edit.first_free(subnet, n.checked_add(1)?);
            let free = std::iter::successors(edit.first_free(subnet, start), next);
            free.map_while(ip).take_while(|ip| ip.address <= pool.end)
        };
        let will_do =
            |ip: &FixedIp| !taken.contains(ip) && reserved::may_draw(edit, project, *ip, draw);
        let (start, end) = (number_of(pool.start), number_of(pool.end));
        let mut in_order = free_from(start).peekable();
        in_order.by_ref().take(MAX_PASSED_OVER).find(will_do).or_else(|| {
            in_order.peek()?;
            let anywhere = start + u128::from_le_bytes(edit.cloud.random()) % (end - start);
            free_from(anywhere).chain(in_order).find(will_do)
        })
    })
}

fn exhausted(tenant: &Tenant, place: &str, id: Id) -> Error {
    let message = format!("No more IP addresses available {place} {}.", tenant.uuid(id));
    Error::conflict("IpAddressGenerationFailure", message)
}

/// One entry of `fixed_ips`.
struct Wish {
    subnet: Id,
    address: Option<IpAddr>,
}

fn read_wish(tenant: &Tenant, network: Id, field: Field<'_>) -> Result<Wish> {
    let fields = field.object(&["subnet_id", "ip_address"])?;
    let address = fields.optional("ip_address", Field::address)?;
    let named = fields.optional("subnet_id", |id| SUBNETS.named_by(tenant, id))?;
    let found = match (named, address) {
        (Some(id), _) => tenant.get::<Subnet>(id).map(|subnet| (id, subnet)),
        (None, Some(address)) => tenant.subnet_within(network, address.into()),
        (None, None) => return Err(field.invalid("Each entry needs subnet_id or ip_address")),
    };
    match (found, address) {
        (Some((_, subnet)), _) if subnet.object.network != network => {
            Err(field.invalid("The subnet is not on the port's network"))
        }
        (Some((subnet, s)), _) if address.is_none_or(|a| s.admits(a)) => {
            Ok(Wish { subnet, address })
        }
        _ => {
            let (kind, place) = match named {
                Some(_) => ("InvalidIpForSubnet", "the specified subnet"),
                None => ("InvalidIpForNetwork", "any of the subnets on the specified network"),
            };
            let message = format!("fixed_ips: {} is not a valid IP for {place}.", field.shown());
            Err(Error::new(400, kind, message))
        }
    }
}

/// An entry that names only a subnet keeps an address that the port holds there, if one is left.
fn fulfil(tenant: &Edit<'_>, id: Id, port: &Port, wishes: &[Wish]) -> Result<Vec<FixedIp>> {
    let held = &port.object.fixed_ips;
    let exact = |wish: &Wish| Some(FixedIp { subnet: wish.subnet, address: wish.address? });
    let mut taken = Vec::new();
    for ip in wishes.iter().filter_map(exact) {
        if taken.contains(&ip) {
            return Err(Error::invalid(
                "fixed_ips",
                format!("Duplicate IP address '{}'", ip.address),
            ));
        }
        require_free(tenant, id, ip)?;
        taken.push(ip);
    }
    let choose = |wish: &Wish| {
        if let Some(ip) = exact(wish) {
            return Ok(ip);
        }
        let kept = held.iter().find(|ip| ip.subnet == wish.subnet && !taken.contains(ip)).copied();
        let free = |draw| lowest_free(tenant, wish.subnet, (port.object.project(), draw), &taken);
        let ip = kept.or_else(|| Draw::IN_ORDER.into_iter().find_map(free));
        taken.extend(ip);
        ip.ok_or_else(|| exhausted(tenant, "for subnet", wish.subnet))
    };
    wishes.iter().map(choose).collect()
}

/// Fails if a port other than `id` has the address.
pub fn require_free(tenant: &Tenant, id: Id, ip: FixedIp) -> Result<()> {
    if tenant.ids(Key::Address(ip.subnet, ip.address)).any(|other| other != id) {
        let subnet = tenant.uuid(ip.subnet);
        let message = format!("IP address {} already allocated in subnet {subnet}.", ip.address);
        return Err(Error::conflict("IpAddressAlreadyAllocated", message));
    }
    Ok(())
}

/// A floating IP must not outlive the address that it leads to, which another port may get next.
fn require_public_targets(port: &Port) -> Result<()> {
    let Some(detail) = &port.object.detail else { return Ok(()) };
    // An address of the port's own on an external network leads to itself.
    let floating = detail.floating.iter().filter(|it| it.public != it.private);
    let mut routes = floating.chain(detail.forwards.iter().map(|f| &f.via));
    match routes.find(|via| port.object.fixed_ips.iter().all(|ip| ip.address != via.private)) {
        Some(via) => {
            let message = format!(
                "fixed_ips cannot lose {}: floating IP {} leads to it. Disassociate that first.",
                via.private, via.public
            );
            Err(Error::conflict("FixedIpInUseByFloatingIP", message))
        }
        None => Ok(()),
    }
}
