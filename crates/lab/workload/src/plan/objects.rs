//! Tenants and what they own.
//!
//! **Firewall.** Every group lets anyone in to TCP [`OPEN_TCP_PORT`] and UDP [`OPEN_UDP_PORT`];
//! those two count towards `rules_per_group`. Each further rule has its ports to itself for life:
//! `tenant.rules[i]` alone decides [`ports_of_rule(i)`](ports_of_rule). [`PING_GROUP`] lets the
//! tenant's own VMs ping its members. No rule ever lets anything else in, such as [`DENIED_PORT`].
//! A VM may open anything, except that some tenants [limit egress](Tenant::limits_egress).
//!
//! **Routes.** Route `i` of a tenant sends [`route_destination(i)`](route_destination) to the
//! tenant's [`appliance`](Tenant::appliance), which may use, and answers for, every address in
//! [`ROUTED_RANGE`]. Without the route such a packet follows the default route to the outside,
//! where nobody answers for it.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use super::{ChangeIx, HostIx, TenantIx, VmIx};

/// Open on every VM, to anyone.
pub const OPEN_TCP_PORT: u16 = 80;
/// Open on every VM, to anyone.
pub const OPEN_UDP_PORT: u16 = 53;
/// Closed on every VM, for both protocols.
pub const DENIED_PORT: u16 = 23;
/// The port that a tenant which limits egress may not call. Its egress rules start just above.
pub const BLOCKED_PORT: u16 = 19;
/// The group that gets egress rules for single TCP ports below [`BLOCKED_PORT`], when those are edited.
pub const EGRESS_GROUP: u16 = 0;
/// The group whose VMs answer pings from their own tenant.
pub const PING_GROUP: u16 = 0;

const FIRST_RULE_PORT: u16 = 1000;
/// So many of a tenant's rules have a block of ports, with closed ones at both its ends.
const SPACED_RULES: u16 = 2000;
const BLOCK_PORTS: u16 = 8;
/// Later rules have one port each, from here on.
const FIRST_SINGLE_PORT: u16 = FIRST_RULE_PORT + SPACED_RULES * BLOCK_PORTS;

/// The first and last port of a tenant's `rule`th rule. Every second rule opens a range.
/// `None` if the ports have run out.
pub fn ports_of_rule(rule: u16) -> Option<(u16, u16)> {
    if let Some(single) = rule.checked_sub(SPACED_RULES) {
        return FIRST_SINGLE_PORT.checked_add(single).map(|port| (port, port));
    }
    let first = FIRST_RULE_PORT + rule * BLOCK_PORTS + 1;
    Some((first, first + rule % 2 * (1 + rule % 5)))
}

/// Holds every subnet.
pub const PRIVATE_RANGE: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(10, 0, 0, 0), 8);
/// Holds the destination of every static route.
pub const ROUTED_RANGE: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(172, 16, 0, 0), 12);
/// The public pool. Floating IPs are taken from its top; Meshgate chooses routers' addresses.
pub const PUBLIC_RANGE: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(198, 18, 0, 0), 15);

const ROUTE_PREFIX: u8 = 28;

/// What a tenant's `route`th static route matches.
pub fn route_destination(route: u16) -> Ipv4Net {
    let first = ROUTED_RANGE.network().to_bits() + (u32::from(route) << (32 - ROUTE_PREFIX));
    Ipv4Net::new_assert(first.into(), ROUTE_PREFIX)
}

/// The route that would match this address.
pub fn route_of(address: Ipv4Addr) -> Option<u16> {
    let offset = address.to_bits().checked_sub(ROUTED_RANGE.network().to_bits())?;
    u16::try_from(offset >> (32 - ROUTE_PREFIX)).ok()
}

/// A project with one router, which joins all its networks and does source NAT.
#[derive(Clone, Debug, PartialEq)]
pub struct Tenant {
    /// Its place by size, 0 for the largest. A new tenant has the rank of the one it replaces.
    pub rank: u32,
    /// One subnet each.
    pub networks: Vec<Network>,
    /// Every VM that it ever has.
    pub vms: Vec<VmIx>,
    /// The next hop of its routes. It may move, but is deleted only with the tenant.
    pub appliance: VmIx,
    /// Every rule that it ever has, apart from the open ones.
    pub rules: Vec<Rule>,
    /// Routes `0..initial_routes` exist at its start. Later ones are added by changes.
    pub initial_routes: u16,
}

impl Tenant {
    /// The index of the one rule whose range has `port`.
    pub fn rule_of(&self, port: u16) -> Option<u16> {
        let index = match port.checked_sub(FIRST_SINGLE_PORT) {
            Some(single) => SPACED_RULES + single,
            None => port.checked_sub(FIRST_RULE_PORT)? / BLOCK_PORTS,
        };
        let rule = self.rules.get(usize::from(index))?;
        (rule.port..=rule.last_port).contains(&port).then_some(index)
    }

    /// Whether its groups' egress rules leave out [`BLOCKED_PORT`]. One tenant in four does so,
    /// the largest among them. The rest keep the rule that a new group comes with.
    pub fn limits_egress(&self) -> bool {
        self.rank.is_multiple_of(4)
    }
}

/// A network and its subnet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Network {
    /// The subnet.
    pub cidr: Ipv4Net,
    /// The router's address on it.
    pub gateway: Ipv4Addr,
}

/// A transport protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Protocol {
    Tcp,
    Udp,
    /// An echo request and its reply. Its "port" is 0.
    Icmp,
}

impl Protocol {
    /// The port that every VM has open to anyone. ICMP is not open to all.
    pub fn open_port(self) -> Option<u16> {
        match self {
            Self::Tcp => Some(OPEN_TCP_PORT),
            Self::Udp => Some(OPEN_UDP_PORT),
            Self::Icmp => None,
        }
    }
}

/// An ingress rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rule {
    /// The group, within the tenant, whose VMs it opens.
    pub group: u16,
    /// The protocol that it opens.
    pub protocol: Protocol,
    /// The first port that it opens.
    pub port: u16,
    /// The last one.
    pub last_port: u16,
    /// Who may call.
    pub remote: Remote,
    /// Whether it exists at the tenant's start. These carry traffic; the others only probes.
    pub initial: bool,
    /// Whether a change ever adds or removes it.
    pub edited: bool,
}

impl Rule {
    /// Whether, while it exists, it lets `caller` in to `callee`, a VM of the same tenant, by
    /// the groups that they are always in.
    pub fn admits(&self, caller: &Vm, callee: &Vm) -> bool {
        callee.is_in(self.group)
            && match self.remote {
                Remote::Cidr(cidr) => cidr.contains(&caller.address),
                Remote::Group(group) => caller.is_in(group),
            }
    }
}

/// Whom a rule admits. Never an outside address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remote {
    /// [`PRIVATE_RANGE`], or one of the tenant's subnets.
    Cidr(Ipv4Net),
    /// The VMs of one of the tenant's groups.
    Group(u16),
}

/// A VM with one port. Only its host changes, and whether it is in the group that it `joins`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vm {
    /// Its owner.
    pub tenant: TenantIx,
    /// An index into the owner's networks.
    pub network: u32,
    /// Its fixed IP, which a later VM may take over. Its [MAC](super::Plan::mac) follows from it.
    pub address: Ipv4Addr,
    /// Its groups; the same one twice if it is in only one.
    pub groups: [u16; 2],
    /// A further group, which changes put it in and take it out of.
    pub joins: Option<u16>,
    /// Where it first runs.
    pub host: HostIx,
    /// Its boot, its moves and its deletion, in order.
    pub changes: Vec<ChangeIx>,
}

impl Vm {
    /// Whether it is a member of this group all its life.
    pub fn is_in(&self, group: u16) -> bool {
        self.groups.contains(&group)
    }
}

/// A public address that leads to one VM at a time. A VM has at most one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FloatingIp {
    /// The address.
    pub address: Ipv4Addr,
    /// Who has it at the start.
    pub vm: VmIx,
    /// Whether it only forwards the two open ports to that VM. Such a one never changes.
    pub is_forward: bool,
}
