//! The members that an amphora reaches, and a VIP would not.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;

use ipnet::IpNet;
use meshgate_neutron::import::{Attributes, INNER_RANGE};
use serde_json::Value;

use super::super::kinds::{ADDRESS_GROUPS, BALANCERS, Lists, MEMBERS, PORTS, RULES};
use super::{INTERFACES, all, by_id, entries, owner, text};

/// Those that have their address by a pair, that have no way to the VIP, or whose ports admit only other sources.
pub fn unreached(lists: &Lists) -> Vec<&Attributes> {
    let [balancers, pools, networks, subnets, address_groups] =
        [BALANCERS, "pools", "networks", "subnets", ADDRESS_GROUPS].map(|it| by_id(lists, it));
    let (mut owners, mut pairs) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    let (mut rules, mut routed) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
    for port in all(lists, PORTS) {
        entries(port, "fixed_ips", "ip_address")
            .for_each(|it| owners.entry((owner(port), it)).or_default().push(port));
        for pair in entries(port, "allowed_address_pairs", "ip_address").filter_map(prefix) {
            pairs.entry(owner(port)).or_default().push((port, pair));
        }
        if INTERFACES.contains(&text(port, "device_owner")) {
            routed.extend(entries(port, "fixed_ips", "subnet_id"));
        }
    }
    for rule in all(lists, RULES).iter().filter(|it| text(it, "direction") == "ingress") {
        rules.entry(text(rule, "security_group_id")).or_default().push(rule);
    }
    // The source that it will see in place of an amphora.
    let vip_of = |member: &Attributes| {
        let pool = pools.get(text(member, "pool_id"))?;
        let balancer = balancers
            .get(entries(pool, "loadbalancers", "id").next()?)
            .filter(|it| text(it, "provider") != "ovn")?;
        let network = networks.get(text(balancer, "vip_network_id"));
        if network.is_some_and(|it| it.get("router:external") == Some(&Value::Bool(true))) {
            // Its address in this range is not chosen yet.
            return Some(INNER_RANGE.broadcast().into());
        }
        let mut vips = entries(balancer, "additional_vips", "ip_address")
            .chain([text(balancer, "vip_address")]);
        vips.find(|it| it.contains(':') == text(member, "address").contains(':'))?
            .parse::<IpAddr>()
            .ok()
    };
    let is_shut = |member: &Attributes, port: &Attributes| {
        let (pool, vip) = (pools.get(text(member, "pool_id"))?, vip_of(member)?);
        let groups = port.get("security_groups")?.as_array()?;
        let own = Vec::from_iter(
            groups.iter().filter_map(|it| rules.get(it.as_str()?)).flatten().copied(),
        );
        let protocol = if text(pool, "protocol") == "UDP" { ["udp", "17"] } else { ["tcp", "6"] };
        let mut numbers =
            ["protocol_port", "monitor_port"].into_iter().filter_map(|it| member.get(it)?.as_u64());
        Some(
            numbers.any(|number| admit_only_others(&own, &address_groups, (protocol, number), vip)),
        )
    };
    // Without a router, a host answers for a subnet's gateway only as its DHCP server.
    let has_no_way = |member: &Attributes, subnet: &Attributes| {
        let (vip, cidr) = (vip_of(member)?, prefix(text(subnet, "cidr"))?);
        let has_dhcp = vip.is_ipv4() && subnet.get("enable_dhcp") != Some(&Value::Bool(false));
        Some(!cidr.contains(&vip) && !routed.contains(text(subnet, "id")) && !has_dhcp)
    };
    let is_lost = |member: &&Attributes| {
        let (address, subnet) = (text(member, "address"), subnets.get(text(member, "subnet_id")));
        let is_near = |port: &Attributes| {
            subnet.is_none_or(|it| text(it, "network_id") == text(port, "network_id"))
        };
        let ports = owners.get(&(owner(member), address)).into_iter().flatten();
        let ports = Vec::from_iter(ports.filter(|it| is_near(it)));
        let is_paired = || {
            let mut pairs = pairs.get(owner(member)).into_iter().flatten();
            pairs.any(|(port, pair)| {
                is_near(port) && prefix(address).is_some_and(|it| pair.contains(&it))
            })
        };
        ports.iter().all(|it| {
            text(it, "device_id").is_empty() && text(it, "binding:host_id").is_empty()
                || text(it, "binding:vif_type") == "virtual"
        }) && is_paired()
            || ports.iter().any(|it| is_shut(member, it) == Some(true))
            || subnet.is_some_and(|it| has_no_way(member, it) == Some(true))
    };
    all(lists, MEMBERS).iter().filter(is_lost).collect()
}

fn prefix(text: &str) -> Option<IpNet> {
    text.parse().ok().or_else(|| Some(text.parse::<IpAddr>().ok()?.into()))
}

/// Whether ingress rules open a port to some prefixes, but to none that has `source`.
fn admit_only_others(
    rules: &[&Attributes],
    address_groups: &HashMap<&str, &Attributes>,
    (protocol, port): ([&str; 2], u64),
    source: IpAddr,
) -> bool {
    let applies = |rule: &&&Attributes| {
        let [low, high] = ["port_range_min", "port_range_max"]
            .map(|it| rule.get(it).and_then(Value::as_u64).unwrap_or(port));
        (text(rule, "ethertype") == "IPv6") == source.is_ipv6()
            && ["", protocol[0], protocol[1]].contains(&text(rule, "protocol"))
            && (low..=high).contains(&port)
            && text(rule, "remote_group_id").is_empty()
    };
    let admits =
        |rule: &&Attributes| match address_groups.get(text(rule, "remote_address_group_id")) {
            Some(group) => {
                let listed = group.get("addresses").and_then(Value::as_array).into_iter().flatten();
                listed.filter_map(|it| prefix(it.as_str()?)).any(|it| it.contains(&source))
            }
            None => prefix(text(rule, "remote_ip_prefix")).is_none_or(|it| it.contains(&source)),
        };
    rules.iter().filter(applies).map(admits).max() == Some(false)
}
