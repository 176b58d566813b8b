//! Tenants and what they own.
//!
//! **Firewall.** Every group lets its VMs open anything, and lets anyone in to TCP
//! [`OPEN_TCP_PORT`] and UDP [`OPEN_UDP_PORT`]; those two count towards `rules_per_group`. Each
//! further rule has a port to itself for life: `tenant.rules[i]` alone decides port
//! `FIRST_RULE_PORT + i`. No rule ever allows any other port, such as [`DENIED_PORT`], or ICMP.
//!
//! **Routes.** Route `i` of a tenant sends [`route_destination(i)`](route_destination) to the
//! tenant's [`appliance`](Tenant::appliance), which may use, and answers for, every address in
//! [`ROUTED_RANGE`]. Without the route such a packet follows the default route to the outside,
//! where nobody answers for it.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;

use super::{ChangeIx, HostIx, TenantIx, VmIx};

/// Open on every VM, to anyone.
pub const OPEN_TCP_PORT: u16 = 80;
/// Open on every VM, to anyone.
pub const OPEN_UDP_PORT: u16 = 53;
/// Closed on every VM, for both protocols.
pub const DENIED_PORT: u16 = 23;
/// The port of a tenant's first rule.
pub const FIRST_RULE_PORT: u16 = 1000;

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

/// The MAC of the VM with this address. So MACs are reused when addresses are.
pub fn mac_of(address: Ipv4Addr) -> [u8; 6] {
    let [_, b, c, d] = address.octets();
    // QEMU's prefix. The API draws routers' MACs from OpenStack's, and one could clash.
    [0x52, 0x54, 0x00, b, c, d]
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
    /// The index of the one rule that can allow `port`.
    pub fn rule_of(&self, port: u16) -> Option<u16> {
        port.checked_sub(FIRST_RULE_PORT).filter(|&rule| usize::from(rule) < self.rules.len())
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Protocol {
    Tcp,
    Udp,
}

/// An ingress rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rule {
    /// The group, within the tenant, whose VMs it opens.
    pub group: u16,
    /// The protocol that it opens.
    pub protocol: Protocol,
    /// The port that it opens.
    pub port: u16,
    /// Who may call.
    pub remote: Remote,
    /// Whether it exists at the tenant's start. These carry traffic; the others only probes.
    pub initial: bool,
}

impl Rule {
    /// Whether, while it exists, it lets `caller` in to `callee`, a VM of the same tenant.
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

/// A VM with one port. Only its host ever changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vm {
    /// Its owner.
    pub tenant: TenantIx,
    /// An index into the owner's networks.
    pub network: u32,
    /// Its fixed IP, which a later VM may take over. Its MAC is [`mac_of`] that.
    pub address: Ipv4Addr,
    /// Its groups; the same one twice if it is in only one.
    pub groups: [u16; 2],
    /// Where it first runs.
    pub host: HostIx,
    /// Its boot, its moves and its deletion, in order.
    pub changes: Vec<ChangeIx>,
}

impl Vm {
    /// Whether it is a member of this group.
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
}
