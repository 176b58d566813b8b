//! A port's MAC and IP addresses.

use std::net::IpAddr;

use meshgate_model::{FixedIp, Id, Mac};

use crate::{
    Edit, Error, Tenant,
    http::{Field, Fields, Result},
    resources::subnets::SUBNETS,
    state::{Key, Port, Subnet},
};

const MAX_FIXED_IPS: usize = 32;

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
        let wishes =
            field.list(MAX_FIXED_IPS, |wish| read_wish(edit, port.object.network, wish))?;
        port.object.fixed_ips = fulfil(edit, id, &port.object.fixed_ips, &wishes)?.into();
        require_public_targets(port)?;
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
    if port.object.binding.is_some() && mac != port.object.mac {
        let message = format!("Port {} is bound, so its mac_address cannot change.", edit.uuid(id));
        return Err(Error::conflict("PortBound", message));
    }
    port.object.mac = mac;
    Ok(())
}

pub fn free_mac(edit: &Edit<'_>, network: Id) -> Result<Mac> {
    let draws = std::iter::repeat_with(|| edit.cloud.random()).take(MAC_TRIES);
    let mut macs = draws.map(|[d, e, f, ..]| Mac::openstack([d, e, f]));
    macs.find(|&mac| edit.ids(Key::Mac(network, mac)).next().is_none()).ok_or_else(|| {
        let message = format!("Unable to generate unique mac on network {}.", edit.uuid(network));
        Error::new(503, "MacAddressGenerationFailure", message)
    })
}

/// An address on the network's oldest subnet that has one, or none if it has no subnets.
pub(super) fn any_address(tenant: &Tenant, network: Id) -> Result<Option<FixedIp>> {
    if tenant.naming::<Subnet>(network).next().is_none() {
        return Ok(None);
    }
    let found =
        tenant.ids(Key::WithRoom(network)).find_map(|subnet| lowest_free(tenant, subnet, &[]));
    found.map(Some).ok_or_else(|| exhausted(tenant, "on network", network))
}

/// `taken` are addresses that the port in hand has been given, and the tenant has not yet seen.
fn lowest_free(tenant: &Tenant, subnet: Id, taken: &[FixedIp]) -> Option<FixedIp> {
    let ip = |number: u32| FixedIp { subnet, address: IpAddr::V4(number.into()) };
    tenant.get::<Subnet>(subnet)?.pools.iter().find_map(|pool| {
        let first = tenant.first_free(subnet, pool.start.into());
        let free = std::iter::successors(first, |n| tenant.first_free(subnet, n.checked_add(1)?));
        free.take_while(|&number| number <= pool.end.into()).map(ip).find(|ip| !taken.contains(ip))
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
fn fulfil(tenant: &Tenant, id: Id, held: &[FixedIp], wishes: &[Wish]) -> Result<Vec<FixedIp>> {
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
        let ip = kept.or_else(|| lowest_free(tenant, wish.subnet, &taken));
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
    let mut routes = detail.floating.iter().chain(detail.forwards.iter().map(|f| &f.via));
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
