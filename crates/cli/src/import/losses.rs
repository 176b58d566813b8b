//! Losses that no single resource shows, and that the rehearsal therefore cannot find.

mod members;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::{IpAddr, Ipv4Addr};

use meshgate_neutron::import::Attributes;
use serde_json::Value;

use super::kinds::{BALANCERS, Lists, PORTS, ROUTERS, RULES};
use super::simplify::{INTERFACES, is_amphoras, named_balancer};
use super::source::{owner, text};

pub const ROUTED_SUBNETS: &str = "routed_subnets";
pub const UNREACHED_MEMBERS: &str = "unreached_members";
pub const CROWDED_ROUTERS: &str = "crowded_routers";
pub const PORTLESS_PROTOCOLS: &str = "portless_protocols";
pub const UNLEASED_HARDWARE: &str = "unleased_hardware";

/// How many VMs the NAT ranges of one public address serve, with a margin.
const VMS_PER_ADDRESS: u64 = 100;

/// The project, the word for `--accept` and the resource of each.
pub fn find(lists: &Lists) -> Vec<(String, &'static str, String)> {
    let subnets = routed_subnets(lists).into_iter().map(|it| (ROUTED_SUBNETS, it));
    let vips = unserved_vips(lists).into_iter().map(|it| (BALANCERS, it));
    let members = members::unreached(lists).into_iter().map(|it| (UNREACHED_MEMBERS, it));
    subnets
        .chain(vips)
        .chain(members)
        .chain(crowded_routers(lists).into_iter().map(|it| (CROWDED_ROUTERS, it)))
        .chain(portless_protocols(lists).into_iter().map(|it| (PORTLESS_PROTOCOLS, it)))
        .chain(unleased_hardware(lists).into_iter().map(|it| (UNLEASED_HARDWARE, it)))
        .map(|(word, it)| (owner(it).into(), word, text(it, "id").into()))
        .collect()
}

/// What is lost with a resource that is listed under `word`.
pub fn explain(word: &str) -> &'static str {
    match word {
        BALANCERS => "Only --octavia imports these.",
        ROUTED_SUBNETS => {
            "Neutron routes it to the outside under its own addresses, and Meshgate would not."
        }
        UNREACHED_MEMBERS => {
            "It has its address by a pair, has no way to its load balancer's VIP, or its security groups do not admit that."
        }
        CROWDED_ROUTERS => "It needs a public address for every 100 VMs, and too few are free.",
        PORTLESS_PROTOCOLS => {
            "Its rules name GRE, ESP or the like for the outside, which only a floating IP carries."
        }
        UNLEASED_HARDWARE => {
            "Its subnet has DHCP, but its packets pass no agent that could answer."
        }
        _ => "Meshgate has none of these.",
    }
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

/// Those whose VMs need further public addresses, for which the external network has no room.
fn crowded_routers(lists: &Lists) -> Vec<&Attributes> {
    fn subnets(port: &Attributes) -> impl Iterator<Item = &str> {
        let ips =
            entries(port, "fixed_ips", "subnet_id").zip(entries(port, "fixed_ips", "ip_address"));
        ips.filter(|it| !it.1.contains(':')).map(|it| it.0)
    }
    let (mut on_subnet, mut on_router) = (HashMap::<_, u64>::new(), HashMap::<_, u64>::new());
    let bound = all(lists, PORTS).iter().filter(|it| !text(it, "binding:host_id").is_empty());
    for subnet in
        bound.filter(|it| !text(it, "device_owner").starts_with("network:")).flat_map(subnets)
    {
        *on_subnet.entry(subnet).or_default() += 1;
    }
    for port in all(lists, PORTS).iter().filter(|it| INTERFACES.contains(&text(it, "device_owner")))
    {
        *on_router.entry(text(port, "device_id")).or_default() +=
            subnets(port).filter_map(|it| on_subnet.get(it)).sum::<u64>();
    }
    let mut free = HashMap::new();
    let mut is_short = |router| {
        let further = on_router.get(text(router, "id"))?.checked_sub(1)? / VMS_PER_ADDRESS;
        let gateway =
            router.get("external_gateway_info").filter(|it| it["enable_snat"] != false)?;
        let network = gateway["network_id"].as_str()?;
        let free = free.entry(network).or_insert_with(|| free_addresses(lists, network));
        Some(std::mem::replace(free, free.saturating_sub(further)) < further)
    };
    all(lists, ROUTERS).iter().filter(|&it| is_short(it) == Some(true)).collect()
}

/// In the IPv4 allocation pools of a network.
fn free_addresses(lists: &Lists, network: &str) -> u64 {
    let number = |it: &str| it.parse().ok().map(Ipv4Addr::to_bits);
    let on_it = |kind| all(lists, kind).iter().filter(|it| text(it, "network_id") == network);
    let gateways =
        all(lists, ROUTERS).iter().filter_map(|it| it.get("external_gateway_info")?.as_object());
    let used = (on_it(PORTS).flat_map(|it| entries(it, "fixed_ips", "ip_address")))
        .chain(gateways.flat_map(|it| entries(it, "external_fixed_ips", "ip_address")))
        .chain(all(lists, "floatingips").iter().map(|it| text(it, "floating_ip_address")));
    let used = BTreeSet::from_iter(used.filter_map(number));
    let ends = |subnet, end| entries(subnet, "allocation_pools", end).filter_map(number);
    let pools = on_it("subnets").flat_map(|it| ends(it, "start").zip(ends(it, "end")));
    let free = |(start, end): (u32, u32)| {
        Some(u64::from(end.checked_sub(start)?) + 1 - used.range(start..=end).count() as u64)
    };
    pools.filter_map(free).sum()
}

/// The ports that leave by source NAT, and whose rules name a protocol that it does not carry. A rule for all protocols shows nothing.
fn portless_protocols(lists: &Lists) -> Vec<&Attributes> {
    const NAMES: [&str; 12] = [
        "gre",
        "47",
        "esp",
        "50",
        "sctp",
        "132",
        "dccp",
        "33",
        "udplite",
        "136",
        "ipv6-encap",
        "41",
    ];
    let is_inside = |it: ipnet::Ipv4Net| it.addr().is_private();
    let rules = all(lists, RULES).iter().filter(|it| {
        NAMES.contains(&text(it, "protocol").to_lowercase().as_str())
            && text(it, "ethertype") != "IPv6"
            && text(it, "remote_group_id").is_empty()
            && !text(it, "remote_ip_prefix").parse().is_ok_and(is_inside)
    });
    let groups = HashSet::<_>::from_iter(rules.map(|it| text(it, "security_group_id")));
    let floating =
        HashSet::<_>::from_iter(all(lists, "floatingips").iter().map(|it| text(it, "port_id")));
    let routers = by_id(lists, ROUTERS);
    let has_snat = |port: &&Attributes| {
        let gateway =
            routers.get(text(port, "device_id")).and_then(|it| it.get("external_gateway_info"));
        gateway.is_some_and(|it| it.is_object() && it["enable_snat"] != false)
    };
    let ports = all(lists, PORTS);
    let subnets =
        ports.iter().filter(has_snat).flat_map(|it| entries(it, "fixed_ips", "subnet_id"));
    let subnets = HashSet::<_>::from_iter(subnets);
    let is_lost = |port: &&Attributes| {
        let own = port.get("security_groups").and_then(Value::as_array).into_iter().flatten();
        own.filter_map(Value::as_str).any(|it| groups.contains(it))
            && !floating.contains(text(port, "id"))
            && entries(port, "fixed_ips", "subnet_id").any(|it| subnets.contains(it))
    };
    ports.iter().filter(is_lost).collect()
}

/// The bare-metal and SR-IOV ports whose leases Neutron's DHCP server may be renewing.
fn unleased_hardware(lists: &Lists) -> Vec<&Attributes> {
    let subnets = by_id(lists, "subnets");
    let has_dhcp =
        |id| subnets.get(id).is_some_and(|it| it.get("enable_dhcp") != Some(&Value::Bool(false)));
    let ports = all(lists, PORTS).iter();
    let hardware =
        ports.filter(|it| ["baremetal", "direct"].contains(&text(it, "binding:vnic_type")));
    hardware.filter(|it| entries(it, "fixed_ips", "subnet_id").any(has_dhcp)).collect()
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
