//! Subnets and their allocation pools.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::Ipv4Net;
use meshgate_model::{self as model, Format, Id};
use serde_json::{Value, json};

use super::{
    Call, Collection, View,
    networks::{self, NETWORKS},
    public,
    routers::routes,
    subnet_pools::{self, SUBNET_POOLS},
};
use crate::{
    Caller, Edit, Error,
    access::Operation,
    http::{Field, Fields, Result},
    state::{Common, Key, Kind, Network, Pool, Port, Subnet},
};

/// Neutron's defaults, which keep a DHCP reply within one packet.
const MAX_NAME_SERVERS: usize = 5;
const MAX_HOST_ROUTES: usize = 20;
const MAX_POOLS: usize = 64;

/// The longest prefix that leaves room for a gateway and a VM.
const MAX_PREFIX: u8 = 30;

/// "This network", loopback, and multicast with all above it: no VM can have such an address.
const UNUSABLE: [Ipv4Net; 3] = [
    Ipv4Net::new_assert(Ipv4Addr::UNSPECIFIED, 8),
    Ipv4Net::new_assert(Ipv4Addr::new(127, 0, 0, 0), 8),
    Ipv4Net::new_assert(Ipv4Addr::new(224, 0, 0, 0), 3),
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
    extensions: &[(
        "subnet-external-network",
        "The subnets of external networks are visible to all",
    )],
    since: Format::FIRST,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    fields.require("ip_version")?.ip_version()?;
    fields.unset("ipv6_address_mode", "It is not valid when ip_version is 4")?;
    fields.unset("ipv6_ra_mode", "It is not valid when ip_version is 4")?;
    fields.optional("use_default_subnetpool", |it| it.fixed(false, "There is no default pool"))?;
    let origin = fields.optional("subnetpool_id", |pool| SUBNET_POOLS.named_by(edit, pool))?;
    let cidr = match (origin, fields.given("prefixlen")) {
        (Some(pool), _) => subnet_pools::allocate(edit, pool, fields)?,
        (None, Some(length)) => return Err(length.invalid("It needs a subnetpool_id")),
        (None, None) => fields.require("cidr")?.cidr()?,
    };
    check_cidr(cidr)?;
    let network = Collection::uuid_text(fields.require("network_id")?)?;
    NETWORKS.find_for(call.caller, &edit.owner_of(network), network, Operation::Change)?;
    let network = NETWORKS.find(edit, network)?;
    networks::require_room_for_ipv4(&edit.copy(network)?)?;
    if edit.subnet_within(network, cidr.into()).is_some() {
        let message = format!(
            "Invalid input for operation: Requested subnet with cidr: {cidr} for network: {} \
             overlaps with another subnet.",
            edit.uuid(network)
        );
        return Err(Error::new(400, "InvalidInput", message));
    }
    let gateway = cidr.hosts().next().map(IpAddr::V4);
    let object =
        model::Subnet { network, cidr: cidr.into(), gateway, dhcp: true, ..Default::default() };
    let mut subnet =
        Subnet { common, object, pools: Vec::new(), origin, unknown: Default::default() };
    assign(&mut subnet, fields)?;
    if subnet.pools.is_empty() {
        subnet.pools = default_pools(cidr, subnet.object.gateway);
    }
    check_pools(&subnet)?;
    save(edit, id, subnet);
    edit.touch(network);
    Ok(())
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let mut subnet: Subnet = edit.copy(id)?;
    edit.touch(subnet.object.network);
    let old_gateway = subnet.object.gateway;
    assign(&mut subnet, call.fields)?;
    check_pools(&subnet)?;
    if let Some(address) = old_gateway.filter(|&old| subnet.object.gateway != Some(old))
        && edit.find::<Port>(Key::Address(id, address)).any(|(_, p)| p.object.router.is_some())
    {
        let message = format!("Current gateway ip {address} already in use by a router's port.");
        return Err(Error::conflict("GatewayIpInUse", message));
    }
    save(edit, id, subnet);
    Ok(())
}

/// Puts a subnet, with a copy of its pools for the gateways if its network is external.
pub fn save(edit: &mut Edit<'_>, id: Id, mut subnet: Subnet) {
    let is_external = edit.get(subnet.object.network).is_some_and(|n: &Network| n.external);
    let pools = subnet.pools.iter().map(|pool| (pool.start.into(), pool.end.into()));
    subnet.object.public_pools =
        is_external.then(|| meshgate_model::PublicPools { ranges: pools.collect() });
    edit.put(id, subnet);
}

fn check_cidr(cidr: Ipv4Net) -> Result<()> {
    if cidr.prefix_len() > MAX_PREFIX {
        return Err(Error::invalid(
            "cidr",
            format_args!("The prefix may be at most /{MAX_PREFIX}"),
        ));
    }
    match UNUSABLE.iter().find(|bad| bad.contains(&cidr) || cidr.contains(*bad)) {
        Some(bad) => {
            Err(Error::invalid("cidr", format_args!("It overlaps the reserved range {bad}")))
        }
        None => Ok(()),
    }
}

fn assign(subnet: &mut Subnet, fields: Fields<'_>) -> Result<()> {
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
    if let Some(types) = fields.filled("service_types") {
        return Err(types.invalid("Any port may use any subnet, so leave it empty"));
    }
    fields.assign("allocation_pools", &mut subnet.pools, |f| {
        f.empty_as_null().list(MAX_POOLS, read_pool)
    })?;
    subnet.pools.sort_unstable();
    Ok(())
}

fn read_pool(field: Field<'_>) -> Result<Pool> {
    let ends = field.object(&["start", "end"])?;
    let pool = Pool { start: ends.require("start")?.ipv4()?, end: ends.require("end")?.ipv4()? };
    if pool.start > pool.end {
        let message = format!("The allocation pool {} is not valid.", field.shown());
        return Err(Error::new(400, "InvalidAllocationPool", message));
    }
    Ok(pool)
}

/// Every host address but the gateway's.
fn default_pools(cidr: Ipv4Net, gateway: Option<IpAddr>) -> Vec<Pool> {
    let (first, last) = (u32::from(cidr.network()) + 1, u32::from(cidr.broadcast()) - 1);
    let runs = match gateway {
        Some(IpAddr::V4(gateway)) => {
            vec![(first, u32::from(gateway) - 1), (u32::from(gateway) + 1, last)]
        }
        _ => vec![(first, last)],
    };
    let runs = runs.into_iter().filter(|(start, end)| start <= end);
    runs.map(|(start, end)| Pool { start: start.into(), end: end.into() }).collect()
}

fn check_pools(subnet: &Subnet) -> Result<()> {
    let cidr = subnet.object.cidr;
    let mut previous: Option<&Pool> = None;
    for pool @ &Pool { start, end } in &subnet.pools {
        if !(subnet.admits(start.into()) && subnet.admits(end.into())) {
            let message =
                format!("The allocation pool {start}-{end} spans beyond the subnet cidr {cidr}.");
            return Err(Error::new(400, "OutOfBoundsAllocationPool", message));
        }
        if previous.replace(pool).is_some_and(|previous| previous.end >= start) {
            let message = format!("Found overlapping allocation pools at {start} for {cidr}.");
            return Err(Error::conflict("OverlappingAllocationPools", message));
        }
        if let Some(IpAddr::V4(gateway)) = subnet.object.gateway
            && pool.contains(gateway)
        {
            let message =
                format!("Gateway ip {gateway} conflicts with allocation pool {start}-{end}.");
            return Err(Error::conflict("GatewayConflictWithAllocationPools", message));
        }
    }
    Ok(())
}

/// Whether this is an external subnet of which some tenant holds an address.
pub fn is_claimed(edit: &Edit<'_>, id: Id) -> bool {
    public::subnet(edit, id).is_some_and(|subnet| edit.claims.in_use(&subnet))
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    if edit.ports_on(id).next().is_some() || is_claimed(edit, id) {
        let message = format!(
            "Unable to complete operation on subnet {}: One or more ports have an IP allocation \
             from this subnet.",
            edit.uuid(id)
        );
        return Err(Error::conflict("SubnetInUse", message));
    }
    edit.touch(edit.copy::<Subnet>(id)?.object.network);
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let Subnet { object, pools, origin, .. } = view.tenant.get(id)?;
    Some(json!({
        "allocation_pools": pools,
        "cidr": object.cidr,
        "dns_nameservers": object.dns,
        "enable_dhcp": object.dhcp,
        "gateway_ip": object.gateway,
        "host_routes": object.host_routes,
        "ip_version": 4,
        "ipv6_address_mode": null,
        "ipv6_ra_mode": null,
        "network_id": view.tenant.uuid(object.network),
        "router:external": view.tenant.get::<Network>(object.network)?.external,
        "service_types": [],
        "shared": false,
        "subnetpool_id": origin.map(|pool| view.tenant.uuid(pool)),
    }))
}
