//! A port's rules, applied to the outside's packets in case its host [is behind](crate::revocation).

use meshgate_model::{Id, ObjectRef};
use meshgate_wire::{
    packet::Ip,
    tunnel::{Header, Objection},
};

use super::Config;
use crate::{
    gateway::claims::{ClaimKind, Endpoint},
    pipeline::{Firewall, can_open},
    revocation,
    tables::RemoteEndpoint,
};

/// A gateway has no flows, and so judges every packet. It gives up on rules that name more address groups than this.
const MAX_ADDRESS_GROUPS: usize = 16;

impl Config {
    /// Notes how far the host is that has sent a port's packet.
    #[inline]
    pub fn note_version(&mut self, header: &Header) {
        let tenant = self.tenants.get_mut(&header.tenant);
        if let Some(port) = tenant.and_then(|it| it.ports.get_mut(&header.source.port))
            && port.binding.is_some_and(|it| it.host.id == header.sender)
        {
            port.host_version = header.version;
        }
    }

    /// To an IP packet for a port, or for a balancer's `member` there.
    #[inline]
    pub fn objection(&self, to: ObjectRef, member: Option<Id>, packet: &[u8]) -> Option<Objection> {
        let tenant = self.tenants.get(&to.tenant)?;
        let (revoked, topology) = (tenant.revoked?, tenant.topology.as_ref()?);
        let port = tenant.ports.get(&to.id).filter(|it| it.host_version < revoked)?;
        let packet = Ip::parse_bare(packet).ok()?;
        let (mut key, transport) = (packet.key(), packet.transport());
        let (mut groups, mut has_plain_way) = (topology.groups_at(key.source), true);
        if let Some(member) = member {
            let service = self.service(to.tenant, key).ok()?;
            key.destination_port = service.member(member)?.0.protocol_port;
            if !service.balancer.keeps_source {
                key.source = service.balancer.vip_like(key.source)?;
                groups = self.groups(ObjectRef { id: service.balancer.port, ..to });
            }
        } else if key.destination.is_ipv4()
            && let Some((claim, owner)) = self.claims.owner(Endpoint::destination(key))
        {
            // Such rules see the VM's own port, which only its host knows.
            if claim.kind == ClaimKind::Range && port.is_stateless {
                return None;
            }
            let forwarded = self.forwarded_port(owner, claim, key.destination_port);
            key.destination_port = forwarded.unwrap_or(key.destination_port);
            let owner = self.port(owner)?;
            has_plain_way = claim.kind == ClaimKind::Range
                || owner
                    .routers_with(claim.address)
                    .all(|router| owner.addresses().all(|it| !topology.is_diverted(router, it)));
        }
        let firewall = Firewall { rules: &tenant.rules, groups: port.groups.as_deref() };
        let named = tenant.rules.count_address_groups(firewall.groups.unwrap_or_default());
        let unsure = || {
            let length = packet.bytes().len() + Objection::TRAILER_BYTES;
            let has_room = topology.mtu(port.network).is_some_and(|mtu| length <= mtu.into());
            let since = if has_room { revoked } else { tenant.version };
            can_open(key.protocol, transport).then(|| Objection::unsure(tenant.version, since))
        };
        if named > MAX_ADDRESS_GROUPS {
            return unsure();
        }
        let from = RemoteEndpoint { address: key.source, groups };
        revocation::objection((firewall, port.is_stateless), from, (&key, transport))
            .or_else(|| (!has_plain_way).then(unsure)?)
    }
}
