//! Losses that no single resource shows, and that the rehearsal therefore cannot find.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;

use meshgate_neutron::import::Attributes;
use serde_json::Value;

use super::kinds::{BALANCERS, Lists, PORTS, ROUTERS};
use super::simplify::{INTERFACES, is_amphoras, named_balancer};
use super::source::{owner, text};

pub const ROUTED_SUBNETS: &str = "routed_subnets";

/// The project, the word for `--accept` and the resource of each.
pub fn find(lists: &Lists) -> Vec<(String, &'static str, String)> {
    let subnets = routed_subnets(lists).into_iter().map(|it| (ROUTED_SUBNETS, it));
    let vips = unserved_vips(lists).into_iter().map(|it| (BALANCERS, it));
    subnets.chain(vips).map(|(word, it)| (owner(it).into(), word, text(it, "id").into())).collect()
}

fn all<'a>(lists: &'a Lists, kind: &str) -> &'a [Attributes] {
    lists.get(kind).map_or(&[], Vec::as_slice)
}

fn by_id<'a>(lists: &'a Lists, kind: &str) -> HashMap<&'a str, &'a Attributes> {
    all(lists, kind).iter().map(|it| (text(it, "id"), it)).collect()
}

fn entries<'a>(
    row: &'a Attributes,
    list: &str,
    name: &'a str,
) -> impl Iterator<Item = &'a str> + use<'a> {
    let list = row.get(list).and_then(Value::as_array);
    list.into_iter().flatten().filter_map(move |it| it[name].as_str())
}

/// Those that Neutron routes to the outside under their own addresses, and Meshgate would not.
fn routed_subnets(lists: &Lists) -> Vec<&Attributes> {
    let [routers, networks, subnets, pools] =
        [ROUTERS, "networks", "subnets", "subnetpools"].map(|it| by_id(lists, it));
    let is_lost = |router: &str, subnet: &Attributes| {
        let gateway = routers.get(router)?.get("external_gateway_info")?;
        let outer = networks.get(gateway["network_id"].as_str()?)?;
        let scopes =
            |name| Some([text(outer, name), text(networks.get(text(subnet, "network_id"))?, name)]);
        Some(match text(subnet, "cidr").parse::<ipnet::IpNet>().ok()?.addr() {
            IpAddr::V4(_) => {
                let [outer, own] = scopes("ipv4_address_scope")?;
                gateway["enable_snat"] == false || !own.is_empty() && own == outer
            }
            IpAddr::V6(address) => {
                let [outer, own] = scopes("ipv6_address_scope")?;
                let pool = pools.get(text(subnet, "subnetpool_id"));
                let mut ips = entries(gateway.as_object()?, "external_fixed_ips", "ip_address");
                own == outer
                    && ips.any(|it| it.contains(':'))
                    && !address.is_unique_local()
                    && pool.and_then(|it| it.get("shared")) != Some(&Value::Bool(true))
            }
        })
    };
    let mut found = Vec::new();
    for port in all(lists, PORTS).iter().filter(|it| INTERFACES.contains(&text(it, "device_owner")))
    {
        let own = entries(port, "fixed_ips", "subnet_id").filter_map(|it| subnets.get(it).copied());
        found.extend(own.filter(|it| is_lost(text(port, "device_id"), it) == Some(true)));
    }
    found
}

/// The ports of the VIPs that an amphora serves, if they have no other sign of a load balancer and that is not imported.
fn unserved_vips(lists: &Lists) -> Vec<&Attributes> {
    let imported =
        HashSet::<&str>::from_iter(all(lists, BALANCERS).iter().map(|it| text(it, "vip_port_id")));
    let places = |port, list| {
        entries(port, list, "ip_address").map(move |it| (text(port, "network_id"), it))
    };
    let amphorae = all(lists, PORTS).iter().filter(|it| is_amphoras(it));
    let served =
        HashSet::<_>::from_iter(amphorae.flat_map(|it| places(it, "allowed_address_pairs")));
    let unknown = all(lists, PORTS)
        .iter()
        .filter(|it| !imported.contains(text(it, "id")) && named_balancer(it).is_none());
    unknown.filter(|it| places(it, "fixed_ips").any(|it| served.contains(&it))).collect()
}
