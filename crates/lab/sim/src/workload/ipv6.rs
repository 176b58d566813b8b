//! IPv6 in dual-stack runs.
//!
//! Guests and checks name each IPv6 address by an IPv4 *alias*, so one model of connections serves both versions.
//! A VM's addresses are what SLAAC makes of its MAC, `fa:16:3e:00:c:d`.
//!
//! | alias | prefix | |
//! |---|---|---|
//! | `172.16.c.d` | `fd00:0:0:c::/64` | private, and the same in every tenant |
//! | `100.b.c.d` | `2001:db8:100:b::/64` | public: tenants take these from each other |
//! | `192.0.2.d` | `2001:db8:ffff::/64` | the outside |

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use meshgate_model::{Id, Object, ObjectRef, Port, TenantId};
use rand::{Rng, rngs::SmallRng};
use serde_json::{Value, json};

use super::{State, bootstrap::Project};

pub const POOL: &str = "2001:db8:100::/48";
/// So few of it are asked for that tenants keep getting each other's.
pub const PREFIXES: u8 = 3;
pub const OUTSIDE_SERVER: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 9);
pub const OUTSIDE_CLIENT: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 7);

/// `None` if it is no alias.
pub fn address(alias: Ipv4Addr) -> Option<Ipv6Addr> {
    let [a, b, c, d] = alias.octets().map(u128::from);
    let prefix = match (a, b) {
        (172, 16) => 0xfd00 << 48 | c,
        (100, _) => 0x2001_0db8_0100 << 16 | b,
        (192, 0) => 0x2001_0db8_ffff << 16,
        _ => return None,
    };
    Some((prefix << 64 | 0xf816_3eff_fe00 << 16 | c << 8 | d).into())
}

pub fn alias(real: Ipv6Addr) -> Option<Ipv4Addr> {
    let [.., b, _, _, _, _, _, _, c, d] = real.octets();
    let candidates = [[172, 16, c, d], [100, b, c, d], [192, 0, c, d]].map(Ipv4Addr::from);
    candidates.into_iter().find(|&it| address(it) == Some(real))
}

pub fn is_alias(name: Ipv4Addr) -> bool {
    address(name).is_some()
}

/// The address that a name stands for, in either version.
pub fn resolve(name: Ipv4Addr) -> IpAddr {
    address(name).map_or(name.into(), Into::into)
}

/// What a tenant is granted in order to have a public address: that address, or its prefix.
pub fn grant_of(name: Ipv4Addr) -> IpAddr {
    address(name).map_or(name.into(), |it| Ipv6Addr::from(it.to_bits() >> 64 << 64).into())
}

/// The aliases of a VM's IPv6 addresses.
pub fn aliases(port: &Port) -> impl Iterator<Item = Ipv4Addr> {
    port.fixed_ips
        .iter()
        .filter_map(|ip| if let IpAddr::V6(it) = ip.address { alias(it) } else { None })
}

/// A guest prefers a source of the destination's kind, and otherwise tries what it has.
pub fn source_for(port: &Port, destination: Ipv4Addr) -> Option<Ipv4Addr> {
    aliases(port).max_by_key(|it| it.is_private() == destination.is_private())
}

/// A tenant's public prefixes, each with its subnet.
pub fn prefixes(state: &State) -> impl Iterator<Item = (Id, IpAddr)> {
    let is_public = |prefix| (0..PREFIXES).any(|number| public_prefix(number) == prefix);
    state.objects.iter().filter_map(move |(&id, object)| match &**object {
        Object::Subnet(subnet) if is_public(subnet.cidr.addr()) => Some((id, subnet.cidr.addr())),
        _ => None,
    })
}

pub fn is_on_router(state: &State, subnet: Id) -> bool {
    state
        .ports()
        .any(|(_, it)| it.router.is_some() && it.fixed_ips.iter().any(|ip| ip.subnet == subnet))
}

/// Whether a port has a public address, and the outside leads to it.
pub fn is_routed_to(state: &State, port: &Port, name: Ipv4Addr) -> bool {
    let own = port.fixed_ips.iter().find(|ip| ip.address == resolve(name));
    own.is_some_and(|ip| {
        !name.is_private() && state.is_external() && is_on_router(state, ip.subnet)
    })
}

fn public_prefix(number: u8) -> IpAddr {
    grant_of(Ipv4Addr::new(100, number, 0, 0))
}

/// A network's private subnet, or the public one with this number.
pub fn subnet(project: &Project, network: usize, public: Option<u8>) -> Value {
    let prefix = public.map_or(grant_of(Ipv4Addr::new(172, 16, network as u8, 0)), public_prefix);
    json!({
        "network_id": project.networks[network],
        "ip_version": 6,
        "cidr": format!("{prefix}/64"),
        "use_default_subnetpool": public.is_some(),
        "ipv6_ra_mode": "slaac",
        "ipv6_address_mode": "slaac",
    })
}

/// The next request of a tenant that wants a public prefix, or wants to be rid of it. Either takes two.
pub fn next_request(
    project: &Project,
    (number, is_wanted): (u8, bool),
    state: &State,
    random: &mut SmallRng,
) -> Option<(&'static str, String, Value)> {
    let Some((id, _)) = prefixes(state).find(|it| it.1 == public_prefix(number)) else {
        let body = json!({"subnet": subnet(project, random.random_range(0..2), Some(number))});
        return is_wanted.then(|| ("POST", "subnets".into(), body));
    };
    let uuid = ObjectRef { tenant: TenantId::of_project(&project.name), id }.uuid();
    let action = match (is_wanted, is_on_router(state, id)) {
        (true, true) => return None,
        (false, false) => return Some(("DELETE", format!("subnets/{uuid}"), Value::Null)),
        (true, false) => "add_router_interface",
        (false, true) => "remove_router_interface",
    };
    Some(("PUT", format!("routers/{}/{action}", project.router), json!({"subnet_id": uuid})))
}
