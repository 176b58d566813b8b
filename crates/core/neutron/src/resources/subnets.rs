//! Subnets and their allocation pools.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use meshgate_model::{self as model, Format, Id, Ipv6Mode};
use serde_json::{Value, json};

use super::{
    Call, Collection, View,
    networks::{self, NETWORKS},
    ports::addresses,
    public, rbac,
    routers::routes,
    subnet_pools, uplink,
};
use crate::{
    Caller, Edit, Error, Guard,
    access::Operation,
    http::{Field, Result},
    state::{
        Common, Key, Kind, Network, Pool, Port, Subnet,
        numbers::{address_at, ip_version, number_of, overlap},
    },
};

/// Neutron's defaults, which keep a DHCP reply within one packet.
const MAX_NAME_SERVERS: usize = 5;
const MAX_HOST_ROUTES: usize = 20;
const MAX_SERVICE_TYPES: usize = 32;
const MAX_POOLS: usize = 64;

/// The fewest bits that leave room for a gateway and a VM.
const MIN_HOST_BITS: u8 = 2;

/// No VM can have such an address. For IPv4: "this network", loopback, and multicast with all above it.
/// For IPv6: loopback and those that embed an IPv4 address, link-local, and multicast.
const UNUSABLE: [IpNet; 6] = [
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 8),
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(127, 0, 0, 0)), 8),
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(224, 0, 0, 0)), 3),
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::UNSPECIFIED), 16),
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::from_bits(0xfe80 << 112)), 10),
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::from_bits(0xff00 << 112)), 8),
];

pub static SUBNETS: Collection = Collection {
    kind: Kind::Subnet,
    path: "subnets",
    plural: "subnets",
    singular: "subnet",
    title: "Subnet",
    missing: "SubnetNotFound",
    fixed: &[
        "network_id",
        "cidr",
        "ip_version",
        "subnetpool_id",
        "prefixlen",
        "use_default_subnetpool",
        "ipv6_address_mode",
        "ipv6_ra_mode",
    ],
    editable: &[
        "name",
        "gateway_ip",
        "allocation_pools",
        "enable_dhcp",
        "dns_nameservers",
        "host_routes",
        "service_types",
    ],
    computed: &["router:external", "shared"],
    parent: Some("network_id"),
    embeds: &[],
    actions: &[],
    extensions: &[
        ("subnet-external-network", "The subnets of external networks are visible to all"),
        ("subnet-service-types", "A subnet can be kept for some device owners"),
    ],
    since: Format::FIRST,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    let version = fields.require("ip_version")?.ip_version()?;
    let address_mode = fields.optional("ipv6_address_mode", read_mode)?;
    let ra_mode = fields.optional("ipv6_ra_mode", read_mode)?;
    let pool = subnet_pools::read_origin(edit, call, version)?;
    let cidr = match (&pool, fields.given("prefixlen")) {
        (Some(pool), _) => subnet_pools::allocate(edit, id, pool, call)?,
        (None, Some(length)) => return Err(length.invalid("It needs a subnetpool_id")),
        (None, None) => fields.require("cidr")?.cidr()?,
    };
    require_version("cidr", cidr.addr(), version)?;
    check_cidr("cidr", cidr)?;
    let network = Collection::uuid_text(fields.require("network_id")?)?;
    NETWORKS.find_for(
        call.caller,
        &edit.owner_of(network, |_| Guard::Needless),
        network,
        Operation::Change,
    )?;
    let network = NETWORKS.find(edit, network)?;
    networks::require_room(&edit.copy(network)?, cidr)?;
    if edit.subnet_within(network, cidr).is_some() {
        let message = format!(
            "Invalid input for operation: Requested subnet with cidr: {cidr} for network: {} \
             overlaps with another subnet.",
            edit.uuid(network)
        );
        return Err(Error::new(400, "InvalidInput", message));
    }
    // As in Neutron, an IPv6 subnet with a given `cidr` has its gateway at its very first address.
    let offset = u128::from(version == 4 || fields.given("cidr").is_none());
    let gateway = address_at(number_of(cidr.network()) + offset, cidr.addr());
    let (shared_origin, origin) = match pool {
        Some((at, pool)) if pool.is_shared => (Some(at), None),
        other => (None, other.map(|it| it.0.id)),
    };
    let (dhcp, is_routed) = (true, version == 6 && shared_origin.is_some());
    let object = model::Subnet {
        network,
        cidr,
        gateway,
        dhcp,
        address_mode,
        ra_mode,
        is_routed,
        ..Default::default()
    };
    let mut subnet = Subnet { common, object, origin, shared_origin, ..Subnet::default() };
    assign(&mut subnet, call)?;
    if subnet.pools.is_empty() {
        subnet.pools = default_pools(cidr, subnet.object.gateway);
    }
    check_pools(&subnet)?;
    save(edit, id, subnet);
    addresses::join_automatic(edit, id)
}

fn read_mode(field: Field<'_>) -> Result<Ipv6Mode> {
    serde_json::from_value(field.str()?.into())
        .map_err(|_| field.is_not("slaac, dhcpv6-stateless or dhcpv6-stateful"))
}

fn invalid_input(field: &str, reason: impl std::fmt::Display) -> Error {
    Error::invalid(field, reason).named("InvalidInput")
}

fn require_version(field: &str, address: IpAddr, version: u8) -> Result<()> {
    if ip_version(address) == version {
        return Ok(());
    }
    Err(invalid_input(field, format_args!("'{address}' does not match the ip_version '{version}'")))
}

fn check_modes(subnet: &model::Subnet) -> Result<()> {
    let reason = match (subnet.address_mode, subnet.ra_mode) {
        (None, None) => return Ok(()),
        _ if subnet.cidr.addr().is_ipv4() => "It is not valid when ip_version is 4",
        _ if !subnet.dhcp => "It needs enable_dhcp",
        (Some(a), Some(b)) if a != b => "It must be the same as ipv6_ra_mode, if both are set",
        _ if subnet.is_automatic() && subnet.cidr.prefix_len() != 64 => {
            "Automatic addresses need a /64"
        }
        _ => return Ok(()),
    };
    let field = if subnet.address_mode.is_some() { "ipv6_address_mode" } else { "ipv6_ra_mode" };
    Err(invalid_input(field, reason))
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let mut subnet: Subnet = edit.copy(id)?;
    let old_gateway = subnet.object.gateway;
    assign(&mut subnet, call)?;
    check_pools(&subnet)?;
    if let Some(address) = old_gateway.filter(|&old| subnet.object.gateway != Some(old))
        && edit.find::<Port>(Key::Address(id, address)).any(|(_, p)| p.object.router.is_some())
    {
        let message = format!("Current gateway ip {address} already in use by a router's port.");
        return Err(Error::conflict("GatewayIpInUse", message));
    }
    if let Some(address) = subnet.object.gateway.filter(|&new| old_gateway != Some(new))
        && is_public_and_held(edit, id, address)
    {
        let message = format!("{address} is in use by a port, a router or a floating IP.");
        return Err(Error::conflict("IpAddressInUse", message));
    }
    save(edit, id, subnet);
    Ok(())
}

/// Puts a subnet, with a copy of its pools for the gateways if its network is external.
pub fn save(edit: &mut Edit<'_>, id: Id, mut subnet: Subnet) {
    let is_external = edit.get(subnet.object.network).is_some_and(|n: &Network| n.external);
    let pools = subnet.pools.iter().map(|pool| (pool.start, pool.end));
    // Gateways route IPv6 by whole prefixes.
    let pools = pools.filter(|it| it.0.is_ipv4());
    subnet.object.public_pools =
        is_external.then(|| meshgate_model::PublicPools { ranges: pools.collect() });
    uplink::attach(edit, id, &mut subnet);
    edit.put(id, subnet);
}

/// Brings a network's subnets in line with it.
pub fn save_all(edit: &mut Edit<'_>, network: Id) -> Result<()> {
    for subnet in Vec::from_iter(edit.ids(Key::Names(network, Kind::Subnet))) {
        save(edit, subnet, edit.copy(subnet)?);
    }
    Ok(())
}

pub(super) fn check_cidr(field: &str, cidr: IpNet) -> Result<()> {
    let longest = cidr.max_prefix_len() - MIN_HOST_BITS;
    if cidr.prefix_len() > longest {
        return Err(Error::invalid(field, format_args!("The prefix may be at most /{longest}")));
    }
    match UNUSABLE.iter().find(|&&bad| overlap(bad, cidr)) {
        Some(bad) => {
            Err(Error::invalid(field, format_args!("It overlaps the reserved range {bad}")))
        }
        None => Ok(()),
    }
}

fn assign(subnet: &mut Subnet, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    if let Some(field) = fields.get("gateway_ip") {
        subnet.object.gateway = fields.optional("gateway_ip", Field::address)?;
        if subnet.object.gateway.is_some_and(|gateway| !subnet.admits(gateway)) {
            return Err(field.is_not(format_args!("a host address of {}", subnet.object.cidr)));
        }
    }
    let object = &mut subnet.object;
    fields.assign("enable_dhcp", &mut object.dhcp, Field::boolean)?;
    fields.assign("dns_nameservers", &mut object.dns, |f| {
        f.empty_as_null().set(MAX_NAME_SERVERS, Field::address)
    })?;
    fields
        .assign("host_routes", &mut object.host_routes, |f| f.set(MAX_HOST_ROUTES, routes::read))?;
    let version = ip_version(object.cidr.addr());
    object.dns.iter().try_for_each(|&it| require_version("dns_nameservers", it, version))?;
    object
        .host_routes
        .iter()
        .try_for_each(|it| require_version("host_routes", it.nexthop, version))?;
    check_modes(object)?;
    fields.assign("service_types", &mut subnet.service_types, |it| {
        it.empty_as_null().set(MAX_SERVICE_TYPES, read_service_type)
    })?;
    fields.assign("allocation_pools", &mut subnet.pools, |f| {
        f.empty_as_null().list(MAX_POOLS, read_pool)
    })?;
    subnet.pools.sort_unstable();
    Ok(())
}

fn read_service_type(field: Field<'_>) -> Result<String> {
    let text = Some(field.text()?).filter(|it| it.contains(':'));
    text.ok_or_else(|| {
        field.is_not("a device owner, such as compute:nova").named("InvalidSubnetServiceType")
    })
}

fn read_pool(field: Field<'_>) -> Result<Pool> {
    let ends = field.object(&["start", "end"])?;
    let pool =
        Pool { start: ends.require("start")?.address()?, end: ends.require("end")?.address()? };
    if pool.start > pool.end {
        let message = format!("The allocation pool {} is not valid.", field.shown());
        return Err(Error::new(400, "InvalidAllocationPool", message));
    }
    Ok(pool)
}

/// Every host address but the gateway's.
fn default_pools(cidr: IpNet, gateway: Option<IpAddr>) -> Vec<Pool> {
    let first = number_of(cidr.network()) + 1;
    let last = number_of(cidr.broadcast()) - u128::from(cidr.addr().is_ipv4());
    let runs = match gateway.map(number_of) {
        Some(gateway) => vec![(first, gateway - 1), (gateway + 1, last)],
        None => vec![(first, last)],
    };
    let at = |number| address_at(number, cidr.addr());
    let runs = runs.into_iter().filter(|(start, end)| start <= end);
    runs.filter_map(|(start, end)| Some(Pool { start: at(start)?, end: at(end)? })).collect()
}

fn check_pools(subnet: &Subnet) -> Result<()> {
    let cidr = subnet.object.cidr;
    let mut previous: Option<&Pool> = None;
    for pool @ &Pool { start, end } in &subnet.pools {
        if !(subnet.admits(start) && subnet.admits(end)) {
            let message =
                format!("The allocation pool {start}-{end} spans beyond the subnet cidr {cidr}.");
            return Err(Error::new(400, "OutOfBoundsAllocationPool", message));
        }
        if previous.replace(pool).is_some_and(|previous| previous.end >= start) {
            let message = format!("Found overlapping allocation pools at {start} for {cidr}.");
            return Err(Error::conflict("OverlappingAllocationPools", message));
        }
        if let Some(gateway) = subnet.object.gateway
            && pool.contains(gateway)
        {
            let message =
                format!("Gateway ip {gateway} conflicts with allocation pool {start}-{end}.");
            return Err(Error::conflict("GatewayConflictWithAllocationPools", message));
        }
    }
    Ok(())
}

/// Hosts answer for an external subnet's `gateway_ip` themselves, so nothing else may have it.
fn is_public_and_held(edit: &Edit<'_>, id: Id, address: IpAddr) -> bool {
    let has_it = |tenant: &crate::Tenant| {
        let mut routers = tenant.find::<crate::state::Router>(Key::PartOf(edit.object_ref(id)));
        routers.any(|it| it.1.ipv6_address.is_some_and(|it| it.address == address))
    };
    match address {
        IpAddr::V4(address) => is_claimed_except(edit, id, &|it| it != address),
        IpAddr::V6(_) if !public::is_external(edit, id) => false,
        IpAddr::V6(_) => {
            edit.ids(Key::Address(id, address)).next().is_some()
                || edit.external_users().iter().any(has_it)
        }
    }
}

/// Whether this is an external subnet of which some tenant holds an address.
pub fn is_claimed(edit: &Edit<'_>, id: Id) -> bool {
    is_claimed_except(edit, id, &|_| false)
}

/// The same, apart from some addresses.
pub fn is_claimed_except(edit: &Edit<'_>, id: Id, except: &dyn Fn(Ipv4Addr) -> bool) -> bool {
    if !public::is_external(edit, id) {
        return false;
    }
    edit.claims.exclude_new_users(crate::Shared::ExternalNetworks);
    let routers = Key::PartOf(edit.object_ref(id));
    match public::subnet(edit, id) {
        Some(ipv4) => edit.claims.in_use(&ipv4, except),
        None => edit.external_users().iter().any(|it| it.ids(routers).next().is_some()),
    }
}

fn delete(edit: &mut Edit<'_>, id: Id, caller: &Caller) -> Result<()> {
    let network = edit.copy::<Subnet>(id)?.object.network;
    super::ports::dismiss_servers(edit, network, Some(id), caller)?;
    addresses::leave_automatic(edit, id)?;
    if edit.ports_on(id).next().is_some() || is_claimed(edit, id) {
        let message = format!(
            "Unable to complete operation on subnet {}: One or more ports have an IP allocation \
             from this subnet.",
            edit.uuid(id)
        );
        return Err(Error::conflict("SubnetInUse", message));
    }
    remove(edit, id);
    Ok(())
}

/// Deletes an unused subnet, and gives its range back to its pool.
pub fn remove(edit: &mut Edit<'_>, id: Id) {
    if let Some((pool, cidr)) =
        edit.get(id).and_then(|it: &Subnet| Some((it.shared_origin?, it.object.cidr)))
    {
        edit.claims.release_prefix(pool, cidr);
    }
    if let Some(port) = edit.get(id).and_then(|it: &Subnet| it.uplink_port) {
        edit.remove(port);
    }
    edit.remove(id);
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let Subnet { object, pools, origin, shared_origin, .. } = view.tenant.get(id)?;
    Some(json!({
        "allocation_pools": pools,
        "cidr": object.cidr,
        "dns_nameservers": object.dns,
        "enable_dhcp": object.dhcp,
        "gateway_ip": object.gateway,
        "host_routes": object.host_routes,
        "ip_version": ip_version(object.cidr.addr()),
        "ipv6_address_mode": object.address_mode,
        "ipv6_ra_mode": object.ra_mode,
        "network_id": view.tenant.uuid(object.network),
        "router:external": view.tenant.get::<Network>(object.network)?.external,
        "service_types": view.tenant.get::<Subnet>(id)?.service_types,
        "shared": rbac::show_shared(view, object.network),
        "subnetpool_id": origin.map(|pool| view.tenant.uuid(pool)).or(shared_origin.map(|it| view.uuid(it))),
    }))
}
