//! Short summaries of an agent's tables, to compare them with the store or with another agent's.

use std::net::{IpAddr, SocketAddr};

use meshgate_model::Id;
use serde::{Deserialize, Serialize};

/// One tenant's tables. Each field is a sum over that table's rows, so their order does not matter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digests {
    /// On a host: the VMs' ports, with their hosts and groups.
    pub ports: u64,
    /// On a host: the security group rules.
    pub rules: u64,
    /// On a host: the static routes.
    pub routes: u64,
    /// On a gateway: the floating IPs that lead to a port, with that port's host.
    pub floating_ips: u64,
    /// On a gateway: the routed IPv6 prefixes.
    #[serde(default)]
    pub prefixes: u64,
}

impl Digests {
    /// `host` is the tunnel address of the host that it is bound to.
    pub fn add_port(&mut self, port: Id, host: Option<SocketAddr>, groups: &[Id]) {
        let groups = groups.iter().fold(0, |sum, group| add(sum, &[group.0]));
        self.ports = add(self.ports, &[port.0, of_host(host), groups]);
    }

    /// A rule never changes, so its id is enough.
    pub fn add_rule(&mut self, rule: Id) {
        self.rules = add(self.rules, &[rule.0]);
    }

    /// The route's destination is `network`/`length`.
    pub fn add_route(&mut self, router: Id, network: IpAddr, length: u8, next_hop: IpAddr) {
        self.routes = add(self.routes, &[router.0, of_ip(network), length.into(), of_ip(next_hop)]);
    }

    /// `host` is as for [`add_port`](Self::add_port).
    pub fn add_floating_ip(&mut self, address: IpAddr, port: Id, host: Option<SocketAddr>) {
        self.floating_ips = add(self.floating_ips, &[of_ip(address), port.0, of_host(host)]);
    }

    /// The subnet's prefix never changes, so its first address is enough.
    pub fn add_prefix(&mut self, subnet: Id, network: IpAddr) {
        self.prefixes = add(self.prefixes, &[subnet.0, of_ip(network)]);
    }
}

fn add(sum: u64, row: &[u64]) -> u64 {
    let mix =
        |hash: u64, word: &u64| (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    sum.wrapping_add(row.iter().chain(&[0]).fold(1, mix))
}

fn of_host(host: Option<SocketAddr>) -> u64 {
    host.map_or(0, |host| of_ip(host.ip()) ^ u64::from(host.port()) << 48)
}

fn of_ip(address: IpAddr) -> u64 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => {
            add(0, &[(address.to_bits() >> 64) as u64, address.to_bits() as u64])
        }
    }
}
