//! A restore can bring back what has an address that another project has had since. While a host may still deliver
//! that address to the other project, it is *contested*, and no write may put it into use or give it another user.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::{IpNet, Ipv4Net};
use meshgate_model::{Floating, Id};

use crate::{
    Edit, Error, Guard, Resource, Reusable, Tenant,
    http::Result,
    resources::ports::reserved::{delivered, forgotten, subnet_of},
    state::{
        FloatingIp, Key, NatAddress, Port, PortForwarding, Router, Stored, Subnet, lbaas::Balancer,
    },
};

pub(super) fn check(edit: &Edit<'_>) -> Result<()> {
    if !edit.claims.has_erased_ports() {
        return Ok(());
    }
    let mut judge = Judge { edit, ways_out: BTreeMap::new() };
    if !edit.unsettled().any(|(id, old)| judge.adds_user(id, old)) {
        return Ok(());
    }
    let message = "The cloud was restored, and a host may still deliver an address that this request \
                   would use to another project. Try again once that host has caught up, or is retired.";
    Err(Error::conflict("IpAddressInUse", message))
}

struct Judge<'a, 'e> {
    edit: &'a Edit<'e>,
    /// Whether routers join each of these networks to a contested address.
    ways_out: BTreeMap<Id, bool>,
}

impl Judge<'_, '_> {
    /// Whether the change from `old` gives a contested address a user.
    fn adds_user(&mut self, id: Id, old: Option<&Resource>) -> bool {
        let edit = self.edit;
        match edit.resource(id) {
            Some(Resource::Port(new)) => self.port_adds_user(old.and_then(Port::of), new),
            Some(Resource::Balancer(new)) if old.is_none() => {
                edit.get(new.object.port).is_some_and(|port| self.is_contested_vm(port))
            }
            Some(Resource::Router(new)) => {
                old.and_then(Router::of).is_some_and(|old| forwards_more(old, new))
                    && edit.interfaces(id).any(|it| self.has_contested_way_out(it.1))
            }
            Some(Resource::FloatingIp(new)) => {
                let (before, now) = (
                    old.and_then(FloatingIp::of).and_then(|it| target(edit, it)),
                    target(edit, new),
                );
                let was_served = || {
                    before.is_some_and(|(tenant, port)| {
                        edit.tenant(tenant, Guard::Refresh).is_some_and(|it| is_served(&it, port))
                    })
                };
                now.is_some()
                    && now != before
                    && !was_served()
                    && is_contested_floating_ip(edit, new)
            }
            Some(Resource::PortForwarding(new)) => {
                let old = old.and_then(PortForwarding::of);
                let siblings = edit.naming::<PortForwarding>(new.floating_ip);
                let mut earlier = siblings.filter(|it| it.0 != id).map(|it| it.1).chain(old);
                old.is_none_or(|it| (it.port, it.forward) != (new.port, new.forward))
                    && !earlier.any(|it| is_served(edit, it.port))
                    && edit
                        .get(new.floating_ip)
                        .is_some_and(|it| is_contested_floating_ip(edit, it))
            }
            _ => false,
        }
    }

    /// An address that is new to a port is [withheld](crate::Claims::withheld) like any other that was released.
    fn port_adds_user(&mut self, old: Option<&Port>, new: &Port) -> bool {
        let (before, now) = (old.map(|it| &it.object), &new.object);
        let has_new_address = now
            .fixed_ips
            .iter()
            .any(|ip| ip.address.is_ipv4() && before.is_none_or(|it| !it.fixed_ips.contains(ip)));
        if now.router.is_some() {
            return (has_new_address || before.is_none_or(|it| it.router.is_none()))
                && (has_contested_address(self.edit, new) || self.has_contested_way_out(new));
        }
        match old.filter(|it| is_bound(it)) {
            _ if !is_bound(new) => false,
            None => self.is_contested_vm(new),
            Some(old) => {
                let (had, mut gained) = (announceable(old), announceable(new));
                gained.retain(|it| !had.contains(it));
                now.up && !old.object.up && has_contested_address(self.edit, new)
                    || may_take_contested_floating_ip(self.edit, new, &gained)
                    || (has_new_address || !gained.is_empty()) && self.has_contested_way_out(new)
            }
        }
    }

    /// For a port that gets a VM or a load balancer.
    fn is_contested_vm(&mut self, port: &Port) -> bool {
        forgotten(self.edit, &port.object).is_some()
            || has_contested_address(self.edit, port)
            || may_take_contested_floating_ip(self.edit, port, &announceable(port))
            || self.has_contested_way_out(port)
    }

    /// Whether any chain of routers, whatever their routes, leads from a port's network to one whose public address is
    /// contested. The answers to that port's calls would go there.
    fn has_contested_way_out(&mut self, port: &Port) -> bool {
        let (edit, first) = (self.edit, port.object.network);
        if let Some(&known) = self.ways_out.get(&first) {
            return known;
        }
        let (mut networks, mut routers) = (BTreeSet::from([first]), BTreeSet::new());
        let mut unvisited = vec![first];
        while let Some(network) = unvisited.pop() {
            let subnets = edit.naming::<Subnet>(network);
            let interfaces = subnets.flat_map(|it| edit.find::<Port>(Key::InterfaceOn(it.0)));
            for router in interfaces.filter_map(|it| it.1.object.router) {
                if routers.insert(router) {
                    let joined = edit.interfaces(router).map(|it| it.1.object.network);
                    unvisited.extend(joined.filter(|&it| networks.insert(it)));
                }
            }
        }
        let is_contested = routers.into_iter().any(|it| is_contested_router(edit, it));
        self.ways_out.extend(networks.into_iter().map(|it| (it, is_contested)));
        is_contested
    }
}

fn forwards_more(Router { object: old, .. }: &Router, Router { object: new, .. }: &Router) -> bool {
    new.up && !old.up
        || new.snat && !old.snat
        || new.routes.iter().any(|it| !old.routes.contains(it))
}

fn is_bound(port: &Port) -> bool {
    port.object.binding.is_some() || port.is_bound_hardware()
}

fn is_served(tenant: &Tenant, port: Id) -> bool {
    tenant.get(port).is_some_and(is_bound) || tenant.naming::<Balancer>(port).next().is_some()
}

/// The port that a floating IP leads to, after its tenant.
fn target(tenant: &Tenant, floating: &FloatingIp) -> Option<(meshgate_model::TenantId, Id)> {
    let own = floating.association.map(|it| (tenant.id(), it.port));
    own.or(floating.remote.map(|it| (it.tenant, it.to.port)))
}

fn is_contested_floating_ip(edit: &Edit<'_>, floating: &FloatingIp) -> bool {
    delivered(edit, Reusable::Public(floating.public.address.into()), edit.id()).is_some()
        || edit.claims.awaits_restore().is_some()
}

fn is_contested_router(edit: &Edit<'_>, id: Id) -> bool {
    let first = edit.get(id).and_then(|it: &Router| it.gateway);
    let further = edit.naming::<NatAddress>(id).map(|it| it.1.public);
    let mut all = first.into_iter().chain(further).map(|it| Reusable::Public(it.address.into()));
    all.any(|it| delivered(edit, it, edit.id()).is_some())
}

/// The floating IPs that lead to a port, wholly or by a forwarding.
fn floating_ips_of(port: &Port) -> impl Iterator<Item = &Floating> {
    let details = port.object.detail.iter();
    details.flat_map(|it| it.floating.iter().chain(it.forwards.iter().map(|it| &it.via)))
}

/// Any address or MAC that leads to a port: its own, a pair's, or a public one.
fn has_contested_address(edit: &Edit<'_>, port: &Port) -> bool {
    let meshgate_model::Port { network, mac, fixed_ips, address_pairs, .. } = &port.object;
    let private = fixed_ips.iter().map(|it| it.address).chain(port.paired());
    let macs = address_pairs.iter().map(|it| it.mac).chain([*mac]);
    let routed = fixed_ips.iter().filter(|it| subnet_of(edit, **it).is_some_and(|it| it.is_routed));
    let public = routed.map(|it| it.address).chain(floating_ips_of(port).map(|it| it.public));
    let holder = |what| match what {
        Reusable::Private(_, address) => port.object.holder_of(address, edit.tenant_of(port)),
        _ => edit.tenant_of(port),
    };
    (private.map(|it| Reusable::Private(*network, it)))
        .chain(macs.map(|it| Reusable::Mac(*network, it)))
        .chain(public.map(Reusable::Public))
        .any(|it| delivered(edit, it, holder(it)).is_some())
}

/// The IPv4 addresses that a port's guest may announce, beside its own.
fn announceable(port: &Port) -> Vec<Ipv4Net> {
    let pairs = port.object.address_pairs.iter().filter_map(|it| match it.cidr {
        IpNet::V4(cidr) => Some(cidr),
        IpNet::V6(_) => None,
    });
    pairs.chain((!port.object.port_security).then(Ipv4Net::default)).collect()
}

/// The floating IP of a port without a VM goes to whichever guest of its project, or borrower, announces that port's address.
fn may_take_contested_floating_ip(edit: &Edit<'_>, port: &Port, ranges: &[Ipv4Net]) -> bool {
    if ranges.is_empty() {
        return false;
    }
    let project = edit.tenant_of(port);
    let subnets = edit.naming::<Subnet>(port.object.network);
    let idle = subnets.flat_map(|it| edit.ports_on(it.0)).filter(|&id| !is_served(edit, id));
    idle.filter_map(|id| edit.get(id)).any(|idle| {
        let holder = edit.tenant_of(idle);
        floating_ips_of(idle).any(|via| {
            (holder == project || port.object.borrowed.contains(&via.private))
                && ranges.iter().any(|&it| IpNet::V4(it).contains(&via.private))
                && (delivered(edit, Reusable::Public(via.public), holder).is_some()
                    || forgotten(edit, &port.object).is_some())
        })
    })
}
