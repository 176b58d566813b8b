//! `/network-ip-availabilities`: how many addresses each network has, and how many are in use.

use std::{collections::BTreeSet, net::IpAddr};

use ipnet::IpNet;
use meshgate_model::{Id, ObjectRef};
use serde_json::{Value, json};

use super::{Asked, Endpoint, Listing, Serve, Service};
use crate::{
    Cloud, Response, Tenant, directory,
    http::{Method, Result},
    resources::networks::NETWORKS,
    state::{
        Key, Network, Router, Subnet,
        numbers::{number_of, size_of_range},
    },
};

pub static IP_AVAILABILITY: Service = Service {
    extensions: &[
        ("network-ip-availability", "The used and total addresses of each network"),
        ("network-ip-availability-details", "The same, for the pools and for the whole subnet"),
    ],
    endpoints: &[
        Endpoint::list("network-ip-availabilities", &LISTING),
        Endpoint::new(Method::Get, "network-ip-availabilities/*", Serve::Read(read)),
    ],
};

static LISTING: Listing = Listing {
    plural: "network_ip_availabilities",
    attributes: &[
        "network_id",
        "network_name",
        "project_id",
        "tenant_id",
        "total_ips",
        "used_ips",
        "subnet_ip_availability",
        "ip_availability_details",
    ],
    hidden: &["ip_version"],
    rows,
};

fn rows(asked: Asked<'_>) -> Vec<(ObjectRef, Value)> {
    let tenants = if asked.caller.is_admin() { asked.cloud.tenants() } else { Vec::new() };
    let versions = asked.query.all("ip_version");
    let counts = |subnet: &Subnet| {
        versions.is_empty() || versions.iter().any(|it| it.parse() == Ok(ip_version(subnet)))
    };
    let mut rows = Vec::new();
    for tenant in &tenants {
        for (id, network) in tenant.all::<Network>() {
            let mut shown = show(asked.cloud, tenant, (id, network), &counts);
            let versions = tenant.naming(id).map(|(_, subnet)| ip_version(subnet));
            shown["ip_version"] = json!(BTreeSet::from_iter(versions));
            rows.push((tenant.object_ref(id), shown));
        }
    }
    rows
}

fn read(asked: Asked<'_>) -> Result<Response> {
    let missing = || NETWORKS.not_found(asked.segment);
    let found = directory::locate(asked.cloud, asked.segment).filter(|_| asked.caller.is_admin());
    let ObjectRef { tenant, id } = found.ok_or_else(missing)?;
    let tenant = asked.cloud.tenant(tenant).ok_or_else(missing)?;
    let shown = show(asked.cloud, &tenant, (id, tenant.get(id).ok_or_else(missing)?), &|_| true);
    Ok(Response::wrapping(200, "network_ip_availability", asked.query.select(shown)))
}

/// Of one subnet, or of several.
#[derive(Clone, Copy, Default)]
struct Counts {
    total_ips_in_subnet: u128,
    total_ips_in_allocation_pool: u128,
    used_ips_in_subnet: u128,
    used_ips_in_allocation_pool: u128,
    /// Neutron's older figure: that of the pools, or of the whole range if there is no pool.
    total_ips: u128,
}

impl Counts {
    fn of(subnet: &Subnet, used: &[IpAddr]) -> Self {
        let cidr = subnet.object.cidr;
        let range = size_of_range(cidr);
        let pooled =
            subnet.pools.iter().map(|it| number_of(it.end) - number_of(it.start) + 1).sum();
        let is_pooled = |address: &&IpAddr| subnet.pools.iter().any(|it| it.contains(**address));
        Self {
            total_ips_in_subnet: if cidr.addr().is_ipv4() { range - 2 } else { range },
            total_ips_in_allocation_pool: pooled,
            used_ips_in_subnet: used.len() as u128,
            used_ips_in_allocation_pool: used.iter().filter(is_pooled).count() as u128,
            total_ips: if subnet.pools.is_empty() { range } else { pooled },
        }
    }

    fn add(&mut self, other: Self) {
        self.total_ips_in_subnet += other.total_ips_in_subnet;
        self.total_ips_in_allocation_pool += other.total_ips_in_allocation_pool;
        self.used_ips_in_subnet += other.used_ips_in_subnet;
        self.used_ips_in_allocation_pool += other.used_ips_in_allocation_pool;
        self.total_ips += other.total_ips;
    }

    fn beside(self, mut shown: Value) -> Value {
        shown["ip_availability_details"] = json!({
            "total_ips_in_subnet": count(self.total_ips_in_subnet),
            "total_ips_in_allocation_pool": count(self.total_ips_in_allocation_pool),
            "used_ips_in_subnet": count(self.used_ips_in_subnet),
            "used_ips_in_allocation_pool": count(self.used_ips_in_allocation_pool),
        });
        shown["total_ips"] = count(self.total_ips);
        shown["used_ips"] = count(self.used_ips_in_subnet);
        shown
    }
}

/// A count beyond 64 bits is rounded, as most JSON readers would do anyway.
fn count(number: u128) -> Value {
    u64::try_from(number).map_or(json!(number as f64), Value::from)
}

fn ip_version(subnet: &Subnet) -> u8 {
    if matches!(subnet.object.cidr, IpNet::V4(_)) { 4 } else { 6 }
}

/// What the routers of all tenants have of an external IPv6 subnet.
fn routers_addresses(cloud: &dyn Cloud, subnet: ObjectRef) -> Vec<IpAddr> {
    let tenants = cloud.tenants();
    let routers = tenants.iter().flat_map(|it| it.find::<Router>(Key::PartOf(subnet)));
    routers.filter_map(|(_, it)| Some(it.ipv6_address?.address)).collect()
}

fn show(
    cloud: &dyn Cloud,
    tenant: &Tenant,
    (id, network): (Id, &Network),
    counts: &dyn Fn(&Subnet) -> bool,
) -> Value {
    let (mut sum, mut subnets) = (Counts::default(), Vec::new());
    for (id, subnet) in tenant.naming::<Subnet>(id).filter(|it| counts(it.1)) {
        let used: Vec<_> = match subnet.object.cidr {
            IpNet::V4(cidr) if network.external => cloud
                .held_addresses(cidr.network(), cidr.broadcast())
                .into_iter()
                .map(IpAddr::V4)
                .collect(),
            _ if network.external => {
                let routers = routers_addresses(cloud, tenant.object_ref(id));
                tenant.addresses_on(id).chain(routers).collect()
            }
            _ => tenant.addresses_on(id).collect(),
        };
        let counts = Counts::of(subnet, &used);
        sum.add(counts);
        subnets.push(counts.beside(json!({
            "cidr": subnet.object.cidr,
            "ip_version": ip_version(subnet),
            "subnet_id": tenant.uuid(id),
            "subnet_name": subnet.common.name,
        })));
    }
    sum.beside(json!({
        "network_id": tenant.uuid(id),
        "network_name": network.common.name,
        "project_id": tenant.head().project,
        "subnet_ip_availability": subnets,
        "tenant_id": tenant.head().project,
    }))
}
