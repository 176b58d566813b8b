//! The resources. A field named `object` is what hosts are sent; the rest is a record's `meta`.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::{self as model, Id, ObjectRef, Version};
use meshgate_schema::{Schema, Unknown};
use serde::Serialize;

/// Neutron's standard attributes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Common {
    /// Need not be unique.
    #[schema(1)]
    pub name: String,
    /// Free text.
    #[schema(2)]
    pub description: String,
    /// Sorted, each once.
    #[schema(3)]
    pub tags: Vec<String>,
    /// Seconds since 1970.
    #[schema(4)]
    pub created_at: u64,
    /// Seconds since 1970.
    #[schema(5)]
    pub updated_at: u64,
    /// Rises with each edit through the API. `If-Match` compares it.
    #[schema(6)]
    pub revision: u64,
    /// Its project, if that is not its tenant's own: a port on a shared network is in the owner's tenant.
    #[schema(1001, must_understand)]
    pub project: String,
    /// The id that it has kept from Neutron.
    #[schema(1010, must_understand)]
    pub imported: Option<uuid::Uuid>,
    /// It serves a load balancer's VIP on an external network. Only admins see it, and nobody changes it.
    #[schema(1011, must_understand)]
    pub is_balancers: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Common {
    /// Those of a resource made at `now`.
    pub fn new(now: u64) -> Self {
        Self { created_at: now, updated_at: now, revision: 1, ..Self::default() }
    }
}

/// A network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Network {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Network,
    /// Whether it is a pool of public addresses.
    #[schema(2)]
    pub external: bool,
    /// What its new ports start with.
    #[schema(3)]
    pub port_security: bool,
    /// Its `mtu`, if that is less than hosts will use.
    #[schema(4)]
    pub small_mtu: Option<u16>,
    /// The `provider` attributes, if any were given.
    #[schema(10)]
    pub provider: Option<Provider>,
    /// Whether it is the external network that automatic topologies are routed to.
    #[schema(11)]
    pub is_default: bool,
    /// If it is its project's automatic topology, the router that was made with it.
    #[schema(12)]
    pub auto_router: Option<Id>,
    /// Its `availability_zone_hints`.
    #[schema(13)]
    pub zone_hints: Vec<String>,
    /// Being external no longer [implies](super::implied) a policy for every project.
    #[schema(1001, must_understand)]
    pub has_stored_policies: bool,
    /// While an external network has ports, the bare [`model::Router`] that joins it to the gateways.
    #[schema(1002, must_understand)]
    pub uplink: Option<Id>,
    /// Its ports may have a [`community`](model::Port::community).
    #[schema(1071, must_understand)]
    pub is_private_vlan: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A network's `provider` attributes, as they were given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Provider {
    /// As it was given.
    #[schema(1)]
    pub network_type: String,
    /// Only a flat or a VLAN network has one.
    #[schema(2)]
    pub physical_network: Option<String>,
    /// A VLAN's number, or an overlay's label.
    #[schema(3)]
    pub segmentation_id: Option<u32>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A subnet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Subnet {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Subnet,
    /// The addresses that are handed out unasked. They do not overlap.
    #[schema(2)]
    pub pools: Vec<Pool>,
    /// The subnet pool that its range was cut from, unless that is shared.
    #[schema(3)]
    pub origin: Option<Id>,
    /// That pool, if it is. The subnet then has a claim on its range.
    #[schema(10)]
    pub shared_origin: Option<ObjectRef>,
    /// The bare [`model::Port`] that its network's [`uplink`](Network::uplink) has on it.
    #[schema(1001, must_understand)]
    pub uplink_port: Option<Id>,
    /// Unless they name it, only ports with one of these as `device_owner` get its addresses. Empty for all.
    #[schema(1071, must_understand)]
    pub service_types: Vec<String>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Subnet {
    /// For a port that names no subnet, lower is better. `None` if it is for other device owners.
    pub(crate) fn rank_for(&self, owner: &str) -> Option<u8> {
        let is_named = self.service_types.iter().any(|it| it == owner);
        (is_named || self.service_types.is_empty()).then_some(u8::from(!is_named))
    }

    /// Whether a port can have `address`: it is inside, and is neither the first nor the last
    /// of an IPv4 subnet.
    pub fn admits(&self, address: IpAddr) -> bool {
        let cidr = self.object.cidr;
        cidr.contains(&address)
            && (address.is_ipv6() || address != cidr.network() && address != cidr.broadcast())
    }
}

/// Ranges from which subnets are cut. Hosts never hear of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct SubnetPool {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// The ranges, merged and in order.
    #[schema(2)]
    pub prefixes: Vec<ipnet::IpNet>,
    /// The prefix length of a subnet that asks for none.
    #[schema(3)]
    pub default_length: u8,
    /// The shortest prefix that a subnet may have.
    #[schema(4)]
    pub min_length: u8,
    /// The longest.
    #[schema(5)]
    pub max_length: u8,
    /// The most IPv4 addresses or IPv6 /64s that one project's subnets may have together. Zero is no limit.
    #[schema(6)]
    pub quota: Option<u64>,
    /// It has been shared, so its subnets have claims on their ranges. That is never undone.
    #[schema(10)]
    pub is_shared: bool,
    /// It serves `use_default_subnetpool` for its family.
    #[schema(11)]
    pub is_default: bool,
    /// Its address scope.
    #[schema(12)]
    pub scope: Option<ObjectRef>,
    /// For a shared IPv6 pool, the bare [`model::Subnet`] that tells gateways its prefixes.
    #[schema(13)]
    pub announcement: Option<Id>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl SubnetPool {
    /// That of all its prefixes.
    pub fn ip_version(&self) -> u8 {
        self.prefixes.first().map_or(4, |it| super::numbers::ip_version(it.addr()))
    }
}

/// A set of subnet pools that never overlap. Hosts never hear of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct AddressScope {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// 4 or 6.
    #[schema(2)]
    pub ip_version: u8,

    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A run of addresses, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Schema, Serialize)]
#[schema(closed)]
pub struct Pool {
    /// The lowest.
    #[schema(1)]
    pub start: IpAddr,
    /// The highest.
    #[schema(2)]
    pub end: IpAddr,
}

impl Pool {
    /// Whether `address` is in it.
    pub fn contains(&self, address: IpAddr) -> bool {
        (self.start..=self.end).contains(&address)
    }

    /// The same run, if it is of that family.
    pub fn ipv4(&self) -> Option<Ipv4Pool> {
        let (IpAddr::V4(start), IpAddr::V4(end)) = (self.start, self.end) else { return None };
        Some(Ipv4Pool { start, end })
    }
}

/// A [`Pool`] of public addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ipv4Pool {
    /// The lowest.
    pub start: Ipv4Addr,
    /// The highest.
    pub end: Ipv4Addr,
}

impl Ipv4Pool {
    /// Whether `address` is in it.
    pub fn contains(&self, address: Ipv4Addr) -> bool {
        (self.start..=self.end).contains(&address)
    }
}

/// A port.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Port {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Port,
    /// The VM or router that uses it.
    #[schema(2)]
    pub device_id: String,
    /// What kind of thing that is.
    #[schema(3)]
    pub device_owner: String,
    /// The active binding. Its host is empty while the port is unbound.
    #[schema(4)]
    pub active: HostBinding,
    /// The bindings that were prepared or left behind, oldest first. While a move is prepared,
    /// its binding is the last.
    #[schema(5)]
    pub inactive: Vec<HostBinding>,
    /// The version that last bound it or brought it up.
    #[schema(6)]
    pub placed_at: Version,
    /// The addresses of its address pairs as they were given, which clients expect back.
    #[schema(7)]
    pub pair_addresses: Vec<String>,
    /// Its DHCP options as they were given.
    #[schema(8)]
    pub dhcp_options: Vec<DhcpOption>,
    /// No other port had its device name when it was made. Release 0.1.0 did not see to that.
    #[schema(9)]
    pub had_unique_name: bool,
    /// Those of a router's interface, which clients expect back. No host applies them.
    #[schema(10)]
    pub unenforced: Option<Box<PortSecurity>>,
    /// The MACs of its address pairs that were given in another spelling than the usual one.
    #[schema(11)]
    pub pair_macs: Vec<(model::Mac, String)>,
    /// It was made with an empty list of addresses, so Nova must not demand one.
    #[schema(20)]
    pub is_unaddressed: bool,
    /// Its DHCPv6 options as they were given.
    #[schema(30)]
    pub dhcpv6_options: Vec<DhcpOption>,
    /// Its `binding:host_id` while it is unbound, if no host had that name.
    #[schema(65)]
    pub failed_host: String,
    /// The addresses in a guest project's DHCP options that were not that project's own when it named them.
    #[schema(66)]
    pub others_servers: Vec<super::NamedServer>,
    /// Its tenant has it up, and hosts are told that it is down: a restore has brought it back while a host may
    /// deliver its address to another project.
    #[schema(67)]
    pub is_withheld: bool,
    /// Its `binding:vnic_type`, unless that is `normal`. Such a port's bindings are only names: to hosts it is unbound.
    #[schema(1001, must_understand)]
    pub hardware: Option<Hardware>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl Port {
    /// Whether it has a binding, active or not. Its guest may run under either.
    pub(crate) fn has_any_binding(&self) -> bool {
        self.object.binding.is_some() || !self.inactive.is_empty() || self.is_bound_hardware()
    }

    /// Whether a machine uses it whose packets pass no agent.
    pub fn is_bound_hardware(&self) -> bool {
        self.hardware.is_some() && !self.active.host.is_empty()
    }

    /// Whether it should have NAT ranges. A guest may run on without a binding, and be bound again.
    pub(crate) fn needs_ranges(&self) -> bool {
        self.has_any_binding() && self.object.proxy().is_none()
            || self.object.detail.as_ref().is_some_and(|it| !it.ranges.is_empty())
    }

    /// Whether it belongs to one of Nova's servers.
    pub fn is_novas(&self) -> bool {
        self.device_owner.starts_with("compute:")
    }

    /// The part that only its own hosts and the gateways are sent.
    pub fn detail_mut(&mut self) -> &mut model::PortDetail {
        self.object.detail.get_or_insert_default()
    }

    /// It was bound or brought up in this version, and is `DOWN` until its host has that.
    pub fn place(&mut self, version: Version) {
        (self.placed_at, self.detail_mut().placement) = (version, version);
    }

    /// Its `admin_state_up`.
    pub fn is_set_up(&self) -> bool {
        self.object.up || self.is_withheld
    }
}

/// A NIC that is on a physical network by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum Hardware {
    /// A physical machine's.
    #[schema(1)]
    BareMetal,
    /// An SR-IOV function that a VM has for itself.
    #[schema(2)]
    Direct,
}

/// A port's firewall and anti-spoofing settings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct PortSecurity {
    /// `port_security_enabled`.
    #[schema(1)]
    pub is_enabled: bool,
    /// Its security groups.
    #[schema(2)]
    pub groups: Vec<Id>,
    /// Its allowed address pairs.
    #[schema(3)]
    pub address_pairs: Vec<model::AddressPair>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A port's binding to a host, as Nova sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct HostBinding {
    /// The host's name.
    #[schema(1)]
    pub host: String,
    /// Nova's notes: a JSON object, or empty.
    #[schema(2)]
    pub profile: String,
    /// The hosts' word made it the active one, and Nova has yet to activate or delete it.
    #[schema(3)]
    pub is_unclaimed: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// An extra DHCP option as it was given.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct DhcpOption {
    /// Its name or number.
    #[schema(1)]
    pub name: String,
    /// Its value in dnsmasq's notation.
    #[schema(2)]
    pub value: String,
}

/// A router.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Router {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Router,
    /// Its address on an external network.
    #[schema(2)]
    pub gateway: Option<PublicAddress>,
    /// Its `availability_zone_hints`.
    #[schema(10)]
    pub zone_hints: Vec<String>,
    /// A client has chosen its `gateway`, and expects no further one in the list that it has written.
    #[schema(11)]
    pub is_gateway_chosen: bool,
    /// In place of `gateway`, on an external network without IPv4.
    #[schema(1001, must_understand)]
    pub ipv6_gateway: Option<Ipv6Gateway>,
    /// It keeps just so many public addresses. Without it, it takes and releases them as its VMs need.
    #[schema(1070, must_understand)]
    pub snat_address_count: Option<u16>,
    /// Its IPv6 address on that network. It is only reserved, since routing needs none.
    #[schema(1080, must_understand)]
    pub ipv6_address: Option<ExternalIpv6>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A claimed address of an external IPv6 subnet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct ExternalIpv6 {
    /// The subnet.
    #[schema(1)]
    pub subnet: ObjectRef,
    /// The address.
    #[schema(2)]
    pub address: IpAddr,
}

/// A router's gateway on a network without IPv4. It carries only IPv6.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Ipv6Gateway {
    /// The external network.
    #[schema(1)]
    pub network: ObjectRef,
    /// Its `enable_snat`, which is only shown.
    #[schema(2)]
    pub enable_snat: bool,
}

/// A claimed address on an external network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct PublicAddress {
    /// The external network.
    #[schema(1)]
    pub network: ObjectRef,
    /// Its subnet.
    #[schema(2)]
    pub subnet: ObjectRef,
    /// The address.
    #[schema(3)]
    pub address: Ipv4Addr,
}

/// A security group. Hosts know it only as an id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Group {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// Whether ports that name no group join it.
    #[schema(2)]
    pub is_default: bool,
    /// See [`model::Port::is_stateless`]. It changes only while the group has no port.
    #[schema(1071, must_understand)]
    pub is_stateless: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// An address group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct AddressGroup {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::AddressGroup,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A firewall log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Log {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Log,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A security group rule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct Rule {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// What hosts are sent.
    #[schema(skip)]
    pub object: model::Rule,
    /// The protocol as it was given, which clients expect back.
    #[schema(2)]
    pub protocol: Option<String>,
    /// The prefix as it was given.
    #[schema(3)]
    pub prefix: Option<String>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// The template of a rule that new security groups get.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct DefaultRule {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// No host is sent it. The new group takes the place of any group that it names.
    #[schema(2)]
    pub object: model::Rule,
    /// As in [`Rule`].
    #[schema(3)]
    pub protocol: Option<String>,
    /// As in [`Rule`].
    #[schema(4)]
    pub prefix: Option<String>,
    /// Whether a project's default group gets it.
    #[schema(5)]
    pub in_default: bool,
    /// Whether other groups do.
    #[schema(6)]
    pub in_others: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl DefaultRule {
    pub(crate) fn new(rule: Rule, in_default: bool, in_others: bool) -> Self {
        let Rule { common, object, protocol, prefix, unknown } = rule;
        Self { common, object, protocol, prefix, in_default, in_others, unknown }
    }

    pub(crate) fn to_rule(&self) -> Rule {
        let Self { common, object, protocol, prefix, .. } = self.clone();
        Rule { common, object, protocol, prefix, unknown: Unknown::NONE }
    }
}

/// A floating IP. Hosts learn of it through the port that it leads to.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct FloatingIp {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// Its address.
    #[schema(2)]
    pub public: PublicAddress,
    /// Where it leads.
    #[schema(3)]
    pub association: Option<Association>,
    /// It has led to a port in another tenant, so a copy of it may be left.
    #[schema(10)]
    pub was_remote: bool,
    /// Where it leads instead, if that port is in another tenant.
    #[schema(1001, must_understand)]
    pub remote: Option<super::RemoteAssociation>,
    /// Its policy, or the copy of that.
    #[schema(1071, must_understand)]
    pub qos_policy: Option<Id>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// The private side of a floating IP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Association {
    /// The port.
    #[schema(1)]
    pub port: Id,
    /// One of its addresses.
    #[schema(2)]
    pub address: IpAddr,
    /// The router between them.
    #[schema(3)]
    pub router: Id,
}

/// Some ports of a floating IP that lead to a VM.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct PortForwarding {
    /// The standard attributes.
    #[schema(1)]
    pub common: Common,
    /// The floating IP.
    #[schema(2)]
    pub floating_ip: Id,
    /// The VM's port, which holds a copy of `forward`.
    #[schema(3)]
    pub port: Id,
    /// The translation.
    #[schema(4)]
    pub forward: model::Forward,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A further public address that a router took because its VMs needed more NAT ports.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct NatAddress {
    /// The router.
    #[schema(1)]
    pub router: Id,
    /// The address.
    #[schema(2)]
    pub public: PublicAddress,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// NAT ranges that a port gave up, and that a gateway may still send to it.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct RetiredRanges {
    /// The version that took them from the port.
    #[schema(1)]
    pub released: Version,
    /// The ranges.
    #[schema(2)]
    pub ranges: Vec<model::NatRange>,
    /// The tenant had [ties](super::Tenant::has_ties) to other projects then, so they may have been one of theirs.
    #[schema(3)]
    pub was_shared: bool,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl RetiredRanges {
    /// Whether their next VM may be of another project than their last. They then rest as long as an address does.
    pub fn may_change_projects(&self, tenant: &super::Tenant) -> bool {
        self.was_shared || tenant.has_ties()
    }
}

/// The limits that an admin set for this tenant. A negative one is no limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct QuotaOverrides {
    /// Each by its name in `/quotas`, so that one for a newer kind is kept too.
    #[schema(1)]
    pub limits: Vec<(String, i64)>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// What an admin has said of a host or gateway. It is in the fleet, and no agent is sent it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct AgentDescription {
    /// Free text.
    #[schema(1)]
    pub text: String,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl AgentDescription {
    /// Where an agent's is. The fleet's own counter orders its agents, and never gets this far.
    pub fn id_for(agent: model::HostId) -> Id {
        Id(agent.0 | model::HostId::PER_EPOCH)
    }
}

/// What the last import has left of its tenant's project.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct ImportRecord {
    /// That import is under way, or was interrupted.
    #[schema(1)]
    pub is_unfinished: bool,
    /// Of all that Neutron had.
    #[schema(2)]
    pub digest: String,
    /// Nothing of that was left out.
    #[schema(3)]
    pub is_whole: bool,
    /// Of the ids and revisions that the imported resources then had.
    #[schema(4)]
    pub fingerprint: u64,
    /// The quotas that it has set. Any others were set in Meshgate.
    #[schema(5)]
    pub quotas: Vec<String>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}
