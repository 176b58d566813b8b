//! What the config says of the outside's packets from one of a tenant's own subnets, for a host with any older config.
//!
//! Even a new rule or subnet can make such a source pass for the tenant's own, and that host knows nothing of it.

use meshgate_model::{Ethertype, Id, ObjectRef};
use meshgate_wire::{packet::Ip, tunnel::Objection};

use super::{Config, Tenant};
use crate::{
    pipeline::{Firewall, revocation::ports_of},
    tables::{Service, Topology, balancers},
};

/// The rules of so many members are asked. A pool with more counts as one that does not admit anybody.
const MAX_MEMBERS: usize = 64;

impl Config {
    /// `None` if the port's own rules are all that count. A middlebox's host is the last that knows it for the outside's.
    pub(super) fn objection_to_posing(
        &self,
        to: ObjectRef,
        member: Option<Id>,
        packet: &Ip<&[u8]>,
    ) -> Option<Objection> {
        let key = packet.key();
        if member.is_some() {
            let listener = self.service(to.tenant, key).ok()?.listener;
            return (!listener.allows_anybody(Ethertype::of(key.source)))
                .then_some(Objection::Wholly);
        }
        let (tenant, topology) = self.tenants.get(&to.tenant).zip(self.topology(to.tenant))?;
        if !topology.diverts(key.destination) && self.filtered_vip(to, key.destination).is_none() {
            return None;
        }
        Some(objection_behind(tenant, topology, to.id, packet).unwrap_or(Objection::Unsure(0)))
    }
}

/// `None` if the middlebox, and whoever may get the packet after it, would admit it from anybody.
fn objection_behind(
    tenant: &Tenant,
    topology: &Topology,
    middlebox: Id,
    packet: &Ip<&[u8]>,
) -> Option<Objection> {
    let key = packet.key();
    let (called, _) = ports_of(&key, packet.transport(), false)?;
    let service = |number| Service::new(key.protocol, number);
    let admits_anybody = |port: Id, number| {
        tenant.ports.get(&port).is_some_and(|it| {
            let firewall = Firewall { rules: &tenant.rules, groups: it.groups.as_deref() };
            firewall.admits_anybody(key.source, service(number))
        })
    };
    let is_way_open = |address| {
        admits_anybody(middlebox, called)
            && !topology.has_trusting_middlebox(
                &tenant.rules,
                (key.source, address),
                service(called),
            )
    };
    let is_open = |balancers::Service { balancer, listener, pool, .. }| {
        let mut members = pool.members_after(Id(0)).filter_map(|id| pool.member(id)).enumerate();
        listener.allows_anybody(Ethertype::of(key.source))
            && balancer.vip_like(key.source).is_some_and(is_way_open)
            && (!balancer.keeps_source
                || members.all(|(number, it)| {
                    number < MAX_MEMBERS
                        && (it.address.is_ipv4() != key.source.is_ipv4()
                            || it.port.is_none_or(|port| admits_anybody(port, it.protocol_port)))
                }))
    };
    if let Some(all) = &tenant.balancers
        && all.with_address(key.destination).next().is_some()
    {
        let mut services = all
            .with_address(key.destination)
            .filter_map(|it| all.service(it.0, &key).ok())
            .peekable();
        // No answer goes to a listener.
        return match services.peek() {
            Some(_) => (!services.all(is_open)).then_some(Objection::Wholly),
            None => Some(Objection::AsCall),
        };
    }
    let addressee = topology.addressee(key.destination);
    let is_open =
        addressee.is_some_and(|it| admits_anybody(it.id(), called)) && is_way_open(key.destination);
    (!is_open).then_some(Objection::AsCall)
}
