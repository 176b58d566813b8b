//! What hosts rely on, checked the slow way: by scanning everything, without the indexes.

use std::{collections::BTreeSet, net::IpAddr};

use meshgate_model::{Id, Object, Remote};
use meshgate_neutron::{
    Tenant,
    state::{
        AddressCopy, AddressGroup, FloatingCopy, FloatingIp, Group, GroupCopy, Network, Policy,
        Port, PortForwarding, Router, Rule, RuleCopy, Subnet, SubnetPool, Trunk,
        lbaas::{Balancer, Listener, Member, ProxyPart},
    },
};

use crate::cloud::{Addresses, Memory};

pub fn check(before: &Tenant, tenant: &Tenant, addresses: &Addresses) {
    check_layout(tenant);
    check_ports(before, tenant);
    check_trunks(tenant);
    check_balancers(tenant);
    check_proxies(tenant);
    assert_eq!(
        meshgate_neutron::mending::leftovers(tenant, meshgate_model::Formats::SUPPORTED.newest),
        []
    );
    check_public(tenant, addresses);
    for (_, Rule { object, .. }) in tenant.all() {
        assert!(tenant.get::<Group>(object.group).is_some());
        assert!(object.remote.group().is_none_or(|id| is_group(tenant, id)));
    }
    assert!(tenant.all::<Policy>().all(|(_, it)| tenant.resource(it.resource).is_some()));
}

/// A trunk's ports name each other, have one project, and are on the same hosts.
fn check_trunks(tenant: &Tenant) {
    let mut count = 0;
    for (id, trunk) in tenant.all::<Trunk>() {
        let (parent, mut vlans) = (tenant.get::<Port>(trunk.parent).unwrap(), BTreeSet::new());
        for &member in [&trunk.parent].into_iter().chain(&trunk.subports) {
            let port = &tenant.get::<Port>(member).unwrap().object;
            let place = port.trunk().unwrap();
            assert!(
                place.parent == trunk.parent && vlans.insert(place.vlan) && port.router.is_none()
            );
            assert!(port.placed_on().eq(parent.object.placed_on()));
            assert_eq!(tenant.project_of(member), tenant.project_of(id));
            count += 1;
        }
    }
    assert_eq!(tenant.all::<Port>().filter_map(|it| it.1.object.trunk()).count(), count);
}

/// A VIP has an unused port, and a member has the port with its address.
fn check_balancers(tenant: &Tenant) {
    for (_, Balancer { object, .. }) in tenant.all() {
        let port = &tenant.get::<Port>(object.port).unwrap().object;
        assert!(port.router.is_none() && port.placed_on().count() == 0);
        assert!(object.vips().all(|vip| port.fixed_ips.iter().any(|it| it.address == vip)));
        let mut floating = port.detail.as_ref().unwrap().floating.iter().copied();
        assert_eq!(object.floating, floating.find(|it| object.vips().any(|vip| vip == it.private)));
    }
    let members = || tenant.all::<Member>().map(|it| it.1);
    assert!(members().filter_map(|it| it.object.port).all(|it| tenant.get::<Port>(it).is_some()));
    for (id, Port { object, .. }) in tenant.all() {
        let mut own = members().filter(|it| it.object.port == Some(id)).peekable();
        assert_eq!(
            object.detail.as_ref().unwrap().is_member,
            own.peek().is_some() || object.proxy().is_some()
        );
        assert!(own.all(|it| object.fixed_ips.iter().any(|ip| ip.address == it.object.address)));
    }
}

/// A listener leads to just its balancer's proxies, and each server of theirs leads to its member, for them alone.
fn check_proxies(tenant: &Tenant) {
    let parts = || tenant.all::<ProxyPart>().map(|(_, it)| it.object.as_ref().unwrap());
    let members_of = |pool| {
        let members =
            parts().filter_map(|it| if let Object::Member(it) = it { Some(it) } else { None });
        Vec::from_iter(members.filter(|it| Some(it.pool) == pool))
    };
    let proxies_of = |balancer| {
        let ports = tenant
            .all::<Port>()
            .filter(move |it| it.1.object.proxy().is_some_and(|it| it.balancer == balancer));
        BTreeSet::from_iter(ports.map(|it| it.0))
    };
    assert!(tenant.all::<ProxyPart>().all(|it| !proxies_of(it.1.balancer).is_empty()));
    for (_, Listener { object, .. }) in tenant.all::<Listener>().filter(|it| it.1.proxied.is_some())
    {
        let reached = BTreeSet::from_iter(members_of(object.pool).iter().filter_map(|it| it.port));
        assert!(!reached.is_empty() && reached == proxies_of(object.balancer));
    }
    for (_, Port { object: port, .. }) in tenant.all() {
        let Some(proxy) = port.proxy() else { continue };
        assert!(port.up && port.port_security && port.binding.is_some() && !port.is_stateless);
        assert!(
            port.groups[..] == [proxy.balancer] && port.detail.as_ref().unwrap().ranges.is_empty()
        );
        for server in proxy.backends.iter().flat_map(|it| &it.servers) {
            let member = &tenant.get::<Member>(server.member).unwrap().object;
            let way = parts().find_map(|it| match it {
                Object::Listener(it)
                    if (it.balancer, it.protocol_port) == (proxy.balancer, server.via.port()) =>
                {
                    Some(it)
                }
                _ => None,
            });
            let (way, [end]) = (way.unwrap(), &members_of(way.unwrap().pool)[..]) else {
                panic!("{way:?}")
            };
            assert_eq!(
                (end.port, end.address, end.protocol_port),
                (member.port, member.address, member.protocol_port)
            );
            assert!(port.fixed_ips.iter().any(|it| way.allowed.contains(&it.address.into())));
            assert!(way.allowed.len() <= 2 * proxies_of(proxy.balancer).len());
        }
    }
}

fn is_group(tenant: &Tenant, id: Id) -> bool {
    tenant.get::<Group>(id).is_some() || tenant.get::<GroupCopy>(id).is_some()
}

/// Hosts are sent just the rules of each group that a port is in, and no copy is left over.
pub fn check_copies(cloud: &Memory) {
    let sent = |tenant: &Tenant| -> Vec<meshgate_model::Rule> {
        let own = tenant.all::<Rule>().map(|(_, it)| it.object.clone());
        own.chain(tenant.all::<RuleCopy>().map(|(_, it)| it.object.clone())).collect()
    };
    let meaning = |tenant: &Tenant, group| -> BTreeSet<String> {
        let rules = sent(tenant).into_iter().filter(|it| it.group == group);
        let show = |it: meshgate_model::Rule| {
            let remote = it
                .remote
                .group()
                .or(it.remote.addresses())
                .map(|id| tenant.original(id))
                .ok_or(it.remote);
            format!(
                "{remote:?} {:?}",
                meshgate_model::Rule { group: Id(0), remote: Remote::default(), ..it }
            )
        };
        rules.map(show).collect()
    };
    for holder in cloud.tenants.values() {
        for (id, GroupCopy { source, .. }) in holder.all() {
            let lender = &cloud.tenants[&source.tenant];
            assert!(lender.get::<Group>(source.id).is_some());
            if holder.naming::<Port>(id).next().is_some() {
                assert_eq!(meaning(holder, id), meaning(lender, source.id));
            } else {
                assert!(
                    meaning(holder, id).is_empty()
                        && sent(holder).iter().any(|it| it.remote == Remote::Group(id))
                );
            }
        }
        for (id, AddressCopy { source, object, .. }) in holder.all() {
            let lender = &cloud.tenants[&source.tenant];
            assert_eq!(lender.get::<AddressGroup>(source.id).unwrap().object, *object);
            assert!(sent(holder).iter().any(|it| it.remote == Remote::Addresses(id)));
        }
        let mut named = sent(holder).into_iter().filter_map(|it| it.remote.addresses());
        assert!(named.all(|it| holder.resource(it).is_some()));
        for (_, RuleCopy { object, .. }) in holder.all() {
            assert!(
                [object.group]
                    .into_iter()
                    .chain(object.remote.group())
                    .all(|it| is_group(holder, it))
            );
        }
    }
}

fn disjoint(subnets: &[&Subnet]) -> bool {
    let inside =
        |a: &Subnet| subnets.iter().filter(|b| b.object.cidr.contains(&a.object.cidr)).count();
    subnets.iter().all(|subnet| inside(subnet) == 1)
}

fn subnets_of(tenant: &Tenant, router: Id) -> Vec<&Subnet> {
    let ports = tenant.all::<Port>().filter(|(_, port)| port.object.router == Some(router));
    let ips = ports.flat_map(|(_, port)| &port.object.fixed_ips);
    ips.map(|ip| tenant.get(ip.subnet).unwrap()).collect()
}

fn check_layout(tenant: &Tenant) {
    let subnets = || tenant.all::<Subnet>().map(|(_, subnet)| subnet);
    assert!(subnets().all(|subnet| tenant.get::<Network>(subnet.object.network).is_some()));
    for (id, _) in tenant.all::<Network>() {
        assert!(disjoint(&subnets().filter(|s| s.object.network == id).collect::<Vec<_>>()));
    }
    for pool in subnets().filter_map(|subnet| subnet.origin) {
        assert!(tenant.get::<SubnetPool>(pool).is_some());
        assert!(disjoint(&subnets().filter(|s| s.origin == Some(pool)).collect::<Vec<_>>()));
    }
    for (id, router) in tenant.all::<Router>() {
        let connected = subnets_of(tenant, id);
        assert!(disjoint(&connected));
        assert!(router.object.routes.iter().all(|r| connected.iter().any(|s| s.admits(r.nexthop))));
        let has_gateway =
            router.gateway.is_some() || router.common.is_balancers || router.ipv6_gateway.is_some();
        assert_eq!(router.object.external, has_gateway);
    }
}

fn check_ports(before: &Tenant, tenant: &Tenant) {
    let (mut macs, mut ips) = (BTreeSet::new(), BTreeSet::new());
    for (own, port @ Port { object, .. }) in tenant.all() {
        let network = tenant.get::<Network>(object.network).unwrap();
        assert_eq!(network.external, network.uplink.is_some());
        assert!(macs.insert((object.network, object.mac)));
        for ip in &object.fixed_ips {
            let subnet = tenant.get::<Subnet>(ip.subnet).unwrap();
            assert!(subnet.object.network == object.network && subnet.admits(ip.address));
            assert!(ips.insert((object.network, ip.address)));
        }
        assert!(object.proxy().is_some() || object.groups.iter().all(|&id| is_group(tenant, id)));
        assert!(object.port_security || object.groups.is_empty());
        assert_eq!(
            object.binding.is_none(),
            port.active.host.is_empty() || port.hardware.is_some()
        );
        assert!(object.borrowed.iter().all(|it| port.paired().contains(it)));
        if let Some(router) = object.router {
            assert!(tenant.get::<Router>(router).is_some() && object.placed_on().count() == 0);
        }
        let detail = object.detail.as_ref().unwrap();
        assert!(
            object.prepared.zip(object.binding).is_none_or(|(to, from)| {
                to.host != from.host && to.generation > from.generation
            })
        );
        assert!(
            detail.abandoned.iter().all(|&g| detail.previous.iter().any(|b| b.generation == g))
        );
        let ranged: BTreeSet<_> = detail.ranges.iter().map(|range| range.router).collect();
        // A router with static routes may translate for a port beyond its own subnets.
        let serves_afar = |id| {
            let router = &tenant.get::<Router>(id).unwrap().object;
            // Removing the last route writes no port. Such a range goes when its port's binding or addresses change.
            let is_left = |old: &Port| {
                (&old.object.fixed_ips, old.object.binding) == (&object.fixed_ips, object.binding)
                    && !before.snat_routers(old).contains(&id)
                    && old.object.detail.as_ref().unwrap().ranges.iter().any(|it| it.router == id)
            };
            let may_serve = !router.routes.is_empty() || before.get(own).is_some_and(is_left);
            router.external && router.snat && may_serve
        };
        assert!(
            ranged.iter().all(|&id| tenant.snat_routers(port).contains(&id) || serves_afar(id))
        );
    }
}

/// A port carries just the translations that floating IPs stand for, on addresses that the tenant holds.
fn check_public(tenant: &Tenant, addresses: &Addresses) {
    let holds = |address: IpAddr| {
        addresses.0.iter().any(|(held, &owner)| {
            *held == address && (owner.tenant == tenant.id() || tenant.copy_of(owner).is_some())
        })
    };
    let (mut floating, mut forwards) = (0, 0);
    for (_, Port { object, .. }) in tenant.all() {
        let detail = object.detail.as_ref().unwrap();
        if tenant.get::<Network>(object.network).unwrap().external {
            let own = object.fixed_ips.iter().map(|ip| ip.address).filter(IpAddr::is_ipv4);
            assert!(
                own.eq(detail
                    .floating
                    .iter()
                    .filter(|it| it.public == it.private && holds(it.public))
                    .map(|it| it.public))
            );
            continue;
        }
        for via in detail.floating.iter().chain(detail.forwards.iter().map(|f| &f.via)) {
            assert!(holds(via.public) && tenant.get::<Router>(via.router).unwrap().object.external);
            assert!(object.fixed_ips.iter().any(|ip| ip.address == via.private));
            assert!(subnets_of(tenant, via.router).iter().any(|s| s.admits(via.private)));
        }
        assert!(detail.ranges.iter().all(|range| holds(range.address)));
        floating += detail.floating.len();
        forwards += detail.forwards.len();
    }
    let associated = tenant.all::<FloatingIp>().filter(|(_, ip)| ip.association.is_some());
    let copied = tenant.all::<FloatingCopy>().filter(|(_, it)| it.is_applied).count();
    assert_eq!(
        (floating, forwards),
        (associated.count() + copied, tenant.all::<PortForwarding>().count())
    );
    let mut owners = addresses.0.values().filter(|owner| owner.tenant == tenant.id());
    assert!(owners.all(|owner| tenant.resource(owner.id).is_some()), "a public address leaked");
}
