//! The keys under which each resource can be found.

use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
    net::IpAddr,
};

use meshgate_model::{self as model, Id, Mac, Object};
use siphasher::sip::SipHasher13;
use smallvec::{SmallVec, smallvec};

use super::{Kind, NamedServer, Port, Resource};

/// A way to find resources. Those that hold a digest can collide, so check what they find.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    /// Everything of a kind.
    Kind(Kind),
    /// Everything of a kind that names this id: a network's subnets, a group's ports, and so on.
    /// With [`Kind::AddressGroup`], the rules of this security group that name one.
    Names(Id, Kind),
    /// The rules whose other end is this security group or address group.
    RemoteGroup(Id),
    /// The port with this address on this subnet.
    Address(Id, IpAddr),
    /// The ports that have [paired](Port::paired) this address on this network.
    Paired(Id, IpAddr),
    /// The ports that have a pair with this MAC on this network, although it is not their own.
    PairedMac(Id, Mac),
    /// The routers that have a route by way of this address.
    NextHop(IpAddr),
    /// The subnets and the ports whose guests are told of a server or a next hop at this address.
    Server(IpAddr),
    /// In place of that, the ports of guest projects that have named this address while nobody had it.
    AbsentServer(IpAddr),
    /// The records of a server that had this address.
    FormerServer(IpAddr),
    /// The reservation of this address on this network.
    ReservesAddress(Id, IpAddr),
    /// The same for a MAC.
    ReservesMac(Id, Mac),
    /// The ports on this network that [may announce](Port::may_announce), by the tenant of their project.
    Announces(Id, model::TenantId),
    /// The [withheld](Port::is_withheld) ports.
    Withheld,
    /// The port with this MAC on this network.
    Mac(Id, Mac),
    /// The interface of this router that has this address.
    Interface(Id, IpAddr),
    /// The router interfaces on this subnet.
    InterfaceOn(Id),
    /// The subnet of this network, or of this subnet pool, that starts at this address.
    SubnetAt(Id, IpAddr),
    /// The subnets of this network and IP version that hand out addresses from a pool, and have one free.
    WithRoom(Id, u8),
    /// The subnets of this network that have service types.
    Reserved(Id),
    /// The ports with this [`tap_number`](model::ObjectRef::tap_number).
    Tap(u64),
    /// The ports that are bound to, or prepared for, this host.
    Host(model::HostId),
    /// The ports with this digest of a `binding:host_id`, which outlives the host's id.
    HostName(u64),
    /// The agents of this role that have this digest of a zone.
    Zone(u8, u64),
    /// The rules with this digest of their meaning.
    RuleLike(u64),
    /// The resources with this digest of a name.
    Named(u64),
    /// The external networks.
    External,
    /// The default subnet pools, the bridged networks, and the policies for every project.
    CloudWide,
    /// The subnets of this shared pool, the pools of this address scope, the routers without an address on this
    /// external network, or the remote floating IPs of this port. That may be another tenant's.
    PartOf(model::ObjectRef),
    /// The routers that have a gateway, and no address there.
    Unaddressed,
    /// The default security group.
    DefaultGroup,
    /// The default QoS policy.
    DefaultQos,
    /// Finds nothing, but marks these ports of this public address as taken.
    NatPorts(IpAddr, u16, u16),
    /// The ports that have a NAT range on this router.
    RangeOn(Id),
    /// The record of this further public address of this router.
    NatAddress(Id, IpAddr),
    /// The listener of this load balancer that has this protocol and port.
    ListenerAt(Id, u8, u16),
    /// The member of this pool that has this address and port.
    MemberIn(Id, IpAddr, u16),
    /// The members with this address on this subnet.
    MemberAt(Id, IpAddr),
    /// The ports of load balancers' proxies on this host.
    ProxyOn(model::HostId),
    /// The hosts that take those.
    TakesProxies,
    /// The [parts](super::lbaas::ProxyPart) that have an end, and the balancers that await ways.
    Lingering,
    /// The resources of another project, by that project's own tenant.
    Guest(model::TenantId),
    /// The policies whose target has this tenant.
    SharedWith(model::TenantId),
    /// Those of them that share this resource.
    Policy(Id, model::TenantId),
    /// The copy of this group or floating IP.
    CopyOf(model::ObjectRef),
}

pub(crate) type Keys = SmallVec<[Key; 12]>;

impl Key {
    /// Finds ports by `binding:host_id`.
    pub fn host_name(name: &str) -> Self {
        Self::HostName(digest(name))
    }

    /// Finds resources by name, and hosts too.
    pub fn named(name: &str) -> Self {
        Self::Named(digest(name))
    }

    pub(crate) fn rule_like(r: &model::Rule) -> Self {
        Self::RuleLike(digest((r.group, r.direction, r.protocol, r.port_min, r.port_max, r.remote)))
    }
}

fn digest(value: impl Hash) -> u64 {
    let mut hasher = SipHasher13::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Every key that finds `resource`.
#[deny(clippy::wildcard_enum_match_arm)]
pub(crate) fn keys(id: model::ObjectRef, resource: &Resource) -> Keys {
    let kind = resource.kind();
    let names = |id| Key::Names(id, kind);
    let mut keys: Keys = smallvec![Key::Kind(kind)];
    keys.extend(resource.common().filter(|c| !c.name.is_empty()).map(|c| Key::named(&c.name)));
    keys.extend(resource.guest().map(Key::Guest));
    keys.extend(resource.source().map(Key::CopyOf));
    keys.extend(resource.qos_policy().or(resource.qos_terms().map(|it| it.policy)).map(names));
    match resource {
        Resource::Policy(policy) => {
            let target = crate::directory::tenant_id(&policy.target);
            keys.extend([names(policy.resource), Key::SharedWith(target)]);
            keys.push(Key::Policy(policy.resource, target));
            keys.extend((policy.target == super::EVERYONE).then_some(Key::CloudWide));
        }
        Resource::RuleCopy(rule) => {
            keys.push(names(rule.object.group));
            keys.extend(rule.object.remote.group().map(Key::RemoteGroup));
            keys.extend(rule.object.remote.addresses().map(Key::RemoteGroup));
        }
        Resource::FloatingCopy(copy) => {
            keys.push(names(copy.of.to.port));
            keys.extend(copy.is_applied.then(|| names(copy.of.to.router)));
        }
        Resource::Bare(it) if let Object::Host(host) = &**it => {
            keys.extend([Key::named(&host.name), Key::Zone(host.role as u8, digest(&host.zone))]);
            keys.extend((host.proxies > 0).then_some(Key::TakesProxies));
        }
        Resource::Bare(it) if let Object::RetiredName(it) = &**it => {
            keys.push(Key::named(&it.name))
        }
        Resource::Network(network) if network.external => keys.push(Key::External),
        Resource::Network(network) if network.object.segment.is_some() => keys.push(Key::CloudWide),
        Resource::Subnet(subnet) => {
            let model::Subnet { network, cidr, .. } = subnet.object;
            keys.extend((!subnet.service_types.is_empty()).then_some(Key::Reserved(network)));
            keys.extend(subnet.servers().into_iter().map(Key::Server));
            keys.extend(subnet.shared_origin.map(Key::PartOf));
            for parent in std::iter::once(network).chain(subnet.origin) {
                keys.extend([names(parent), Key::SubnetAt(parent, cidr.network())]);
            }
        }
        Resource::SubnetPool(pool) => {
            keys.extend(pool.scope.map(Key::PartOf));
            keys.extend(pool.is_default.then_some(Key::CloudWide));
        }

        Resource::Port(port) => {
            keys.push(Key::Tap(port.common.imported.map_or(id.tap_number(), model::tap_number)));
            let project = port.object.project().guest().unwrap_or(id.tenant);
            keys.extend(
                port.may_announce().then_some(Key::Announces(port.object.network, project)),
            );
            keys.extend(port.is_withheld.then_some(Key::Withheld));
            port_keys(port, &mut keys);
        }
        Resource::Router(router) => {
            let next_hops = router.object.routes.iter().map(|it| Key::NextHop(it.nexthop));
            keys.extend(BTreeSet::from_iter(next_hops));
            keys.extend(router.ipv6_address.map(|it| Key::PartOf(it.subnet)));
            let waits = router.ipv6_gateway.is_some() && router.ipv6_address.is_none();
            keys.extend(waits.then_some(Key::Unaddressed));
            keys.extend(router.ipv6_gateway.map(|it| Key::PartOf(it.network)))
        }
        Resource::QosPolicy(policy) if policy.is_default => keys.push(Key::DefaultQos),
        Resource::Group(group) if group.is_default => keys.push(Key::DefaultGroup),
        Resource::Rule(rule) => {
            keys.extend([names(rule.object.group), Key::rule_like(&rule.object)]);
            keys.extend(
                rule.object
                    .remote
                    .addresses()
                    .map(|_| Key::Names(rule.object.group, Kind::AddressGroup)),
            );
            keys.extend(rule.object.remote.group().map(Key::RemoteGroup));
            keys.extend(rule.object.remote.addresses().map(Key::RemoteGroup));
        }
        Resource::FloatingIp(floating) => {
            keys.extend(floating.association.iter().flat_map(|a| [names(a.port), names(a.router)]));
            let port = |it: super::RemoteAssociation| model::ObjectRef {
                tenant: it.tenant,
                id: it.to.port,
            };
            keys.extend(floating.remote.map(port).map(Key::PartOf));
        }
        Resource::PortForwarding(f) => {
            keys.extend([f.floating_ip, f.port, f.forward.via.router].map(names));
        }
        Resource::NatAddress(it) => {
            keys.extend([names(it.router), Key::NatAddress(it.router, it.public.address.into())]);
        }
        Resource::Balancer(it) => {
            keys.extend([it.object.port, it.subnet].map(names));
            keys.extend(it.awaits_ways.then_some(Key::Lingering));
        }
        Resource::Listener(listener) => {
            let model::Listener { balancer, protocol, protocol_port, .. } = listener.object;
            keys.extend([names(balancer), Key::ListenerAt(balancer, protocol, protocol_port)]);
            keys.extend(listener.pool().map(names));
        }
        Resource::Pool(pool) => keys.push(names(pool.object.balancer)),
        Resource::Member(member) => {
            let model::Member { pool, address, protocol_port, port, .. } = member.object;
            keys.extend([names(pool), Key::MemberIn(pool, address, protocol_port)]);
            keys.extend(port.into_iter().chain(member.named_subnet).map(names));
            keys.push(Key::MemberAt(
                member.subnet.unwrap_or(super::lbaas::Member::NO_SUBNET),
                address,
            ));
        }
        Resource::Monitor(monitor) => keys.push(names(monitor.object.pool)),
        Resource::L7Policy(it) => {
            keys.extend([it.listener].into_iter().chain(it.pool()).map(names))
        }
        Resource::L7Rule(it) => keys.push(names(it.policy)),
        Resource::ProxyPart(it) => {
            keys.push(names(it.balancer));
            keys.extend(it.ends_at.map(|_| Key::Lingering));
        }
        Resource::Trunk(trunk) => keys.push(names(trunk.parent)),
        Resource::Log(log) => {
            keys.extend([log.object.group, log.object.port].into_iter().flatten().map(names))
        }
        Resource::LogCopy(log) => keys.extend(log.object.group.map(names)),
        Resource::FormerServer(it) => keys.push(Key::FormerServer(it.address)),
        Resource::Reservation(it) => keys.push(match it.object.fixed_ips.first() {
            Some(ip) => Key::ReservesAddress(it.object.network, ip.address),
            None => Key::ReservesMac(it.object.network, it.object.mac),
        }),
        Resource::RetiredRanges(retired) => keys.extend(retired.ranges.iter().map(nat_ports)),
        Resource::Bare(_)
        | Resource::Network(_)
        | Resource::Group(_)
        | Resource::Quota(_)
        | Resource::AgentDescription(_)
        | Resource::DefaultRule(_)
        | Resource::AddressScope(_)
        | Resource::Lender(_)
        | Resource::ImportRecord(_)
        | Resource::GroupCopy(_)
        | Resource::AddressGroup(_)
        | Resource::AddressCopy(_)
        | Resource::QosPolicy(_)
        | Resource::QosCopy(_)
        | Resource::BandwidthRule(_)
        | Resource::PacketRateRule(_)
        | Resource::DscpRule(_)
        | Resource::DeletedFloatingIp(_)
        | Resource::Recall(_)
        | Resource::ServicePort(_)
        | Resource::Unknown(_) => {}
    }
    keys
}

fn nat_ports(range: &model::NatRange) -> Key {
    Key::NatPorts(range.address, range.first, range.last)
}

impl Port {
    /// Whether its guest may take an address or a MAC that is not its port's own.
    pub fn may_announce(&self) -> bool {
        let object = &self.object;
        object.router.is_none() && !(object.port_security && object.address_pairs.is_empty())
    }

    /// The single addresses that its pairs name, and those that its guest has announced.
    pub fn paired(&self) -> BTreeSet<IpAddr> {
        let pairs = self.object.address_pairs.iter().map(|it| it.cidr);
        let single = pairs.filter(|it| it.prefix_len() == it.max_prefix_len()).map(|it| it.addr());
        single.chain(self.object.claims.iter().map(|it| it.address)).collect()
    }
}

fn port_keys(port: &Port, keys: &mut Keys) {
    let object = &port.object;
    keys.extend([Key::Names(object.network, Kind::Port), Key::Mac(object.network, object.mac)]);
    let unenforced = port.unenforced.iter().flat_map(|it| &it.groups);
    keys.extend(object.groups.iter().chain(unenforced).map(|&group| Key::Names(group, Kind::Port)));
    keys.extend(object.placed_on().map(Key::Host));
    keys.extend(object.proxy().and(object.binding).map(|it| Key::ProxyOn(it.host.id)));
    keys.extend(port.paired().into_iter().map(|it| Key::Paired(object.network, it)));
    let macs = object.address_pairs.iter().map(|it| it.mac).filter(|&it| it != object.mac);
    keys.extend(BTreeSet::from_iter(macs).into_iter().map(|it| Key::PairedMac(object.network, it)));
    let is_absent = |address| port.others_servers.contains(&NamedServer { address, holder: None });
    let server_key = |it| if is_absent(it) { Key::AbsentServer(it) } else { Key::Server(it) };
    keys.extend(port.servers().into_iter().map(server_key));
    for range in object.detail.iter().flat_map(|detail| &detail.ranges) {
        keys.push(nat_ports(range));
        if !keys.contains(&Key::RangeOn(range.router)) {
            keys.push(Key::RangeOn(range.router));
        }
    }
    if !port.active.host.is_empty() {
        keys.push(Key::host_name(&port.active.host));
    }
    for ip in &object.fixed_ips {
        keys.push(Key::Address(ip.subnet, ip.address));
        if let Some(router) = object.router {
            keys.extend([Key::Interface(router, ip.address), Key::InterfaceOn(ip.subnet)]);
        }
    }
}
