//! What the config says of the outside's packets for a port, in case its host [is behind](crate::pipeline::revocation).

use std::net::{IpAddr, SocketAddrV4};

use meshgate_model::{Id, ObjectRef, Version};
use meshgate_wire::{
    packet::{Ip, Transport},
    tunnel::{Advice, Header, Objection, PrivateEnd},
};
use smallvec::SmallVec;

use super::Config;
use crate::{
    gateway::claims::{ClaimKind, Endpoint},
    pipeline::{Firewall, can_open, revocation},
    tables::{RemoteEndpoint, WayIn},
};

/// Of a port with more addresses, any may be routed elsewhere.
const MAX_ROUTED_ADDRESSES: usize = 8;

impl Config {
    /// Notes how far the host is that has sent a port's packet, or a message about it.
    #[inline]
    pub fn note_version(&mut self, port: Id, header: &Header) {
        let tenant = self.tenants.get_mut(&header.tenant);
        if let Some(port) = tenant.and_then(|it| it.ports.get_mut(&port))
            && port.binding.is_some_and(|it| it.host.id == header.sender)
        {
            port.host_version = header.version;
        }
    }

    /// On an IP packet for a port, or for a balancer's `member` there. `None` if that port's host needs none.
    #[inline]
    pub fn advice(&self, to: ObjectRef, member: Option<Id>, packet: &[u8]) -> Option<Advice> {
        let tenant = self.tenants.get(&to.tenant)?;
        let revoked = tenant.revoked.unwrap_or(tenant.version);
        let port = tenant.ports.get(&to.id)?;
        let topology = tenant.topology.as_ref().filter(|_| port.host_version < tenant.version)?;
        let packet = Ip::parse_bare(packet).ok()?;
        if topology.is_private(packet.source())
            && let Some(objection) = self.objection_to_posing(to, member, &packet)
        {
            let doubt = Objection::distance(tenant.version, revoked);
            return Some(Advice { objection: Some(objection), private: None, doubt: Some(doubt) });
        }
        if port.host_version >= revoked.max(tenant.repointed) {
            return None;
        }
        let (mut key, transport) = (packet.key(), packet.transport());
        let mut groups = topology.groups_at(key.source);
        let mut owner_id = to.id;
        // Datagrams follow a new route, and TCP stays on its old one.
        let follows_routes = !matches!(transport, Transport::Tcp(_));
        let may_have_ended =
            |way| way > WayIn::Diverted || way == WayIn::Diverted && follows_routes;
        let for_open = |owner| {
            let [own, owners] = [to.id, owner].map(|it| tenant.unjudged.last_for_open(it, revoked));
            own.max(owners)
        };
        let (mut way, mut private, mut can_judge) = (WayIn::Plain, None, true);
        let has_ports =
            !matches!(transport, Transport::LaterFragment | Transport::IcmpError { .. });
        if let Some(member) = member {
            let service = self.service(to.tenant, key).ok()?;
            let (balancer, vip) = (service.balancer, service.balancer.vip_like(key.source)?);
            let member = service.member(member)?.0;
            key.destination_port = member.protocol_port;
            owner_id = balancer.port;
            if let Some(via) = balancer.floating.filter(|it| it.public == key.destination) {
                way = topology.way_in(via.router, vip);
            }
            if topology.is_parted_from(balancer, port.network, member.address) {
                way = WayIn::Down;
            }
            if !balancer.keeps_source {
                (key.source, groups) = (vip, self.groups(ObjectRef { id: balancer.port, ..to }));
            }
        } else if key.destination.is_ipv4()
            && has_ports
            && let Some((claim, owner)) = self.claims.owner(Endpoint::destination(key))
        {
            owner_id = owner.id;
            let owner = self.port(owner)?;
            let forward = owner.forward(claim, key.destination_port);
            let floating = || owner.vias().find(|it| it.public == claim.address);
            if claim.kind == ClaimKind::Range {
                // Such rules see the VM's own port, which only its host knows.
                can_judge = !port.is_stateless;
                let is_own = |address| owner.addresses().any(|it| address == it);
                let addresses = owner.addresses().take(MAX_ROUTED_ADDRESSES + 1).enumerate();
                let ways: SmallVec<[_; MAX_ROUTED_ADDRESSES + 1]> = addresses
                    .map(|(number, it)| match number {
                        ..MAX_ROUTED_ADDRESSES => (
                            it,
                            topology.way_to(
                                claim.router,
                                (owner_id, owner.network),
                                it.into(),
                                is_own,
                            ),
                        ),
                        _ => (it, WayIn::Diverted),
                    })
                    .collect();
                let &(likely, its_way) = ways.iter().min_by_key(|it| it.1)?;
                let since = match ways.iter().any(|it| may_have_ended(it.1))
                    || follows_routes && owner.has_unlisted_addresses()
                {
                    true => for_open(owner_id),
                    false => owner.shrunk.min(revoked),
                };
                let displaced = if follows_routes { owner.displaced } else { Version::ZERO };
                let distance =
                    Objection::distance(tenant.version, since.max(displaced.min(revoked)));
                (private, way) = (Some(PrivateEnd::Likely(likely, distance)), its_way);
            } else if let Some(via) = forward.map(|it| &it.0.via).or_else(floating)
                && let IpAddr::V4(address) = via.private
            {
                key.destination_port = forward.map_or(key.destination_port, |it| it.1);
                private = Some(PrivateEnd::Only(SocketAddrV4::new(
                    address,
                    forward.map_or(0, |it| it.1),
                )));
                way = topology.way_in(via.router, via.private);
            }
        }
        let firewall = Firewall { rules: &tenant.rules, groups: port.groups.as_deref() };
        let needed_if_open = match can_judge {
            true => may_have_ended(way).then(|| for_open(owner_id)),
            false => Some(for_open(owner_id).max(tenant.unjudged.last_of_rules(revoked))),
        };
        let for_new = |port| tenant.unjudged.last_for(port, revoked);
        let needed = match way {
            // A middlebox has rules too.
            WayIn::Diverted | WayIn::Lost => revoked,
            _ => for_new(to.id).max(for_new(owner_id)),
        };
        let mtu = topology.mtu(port.network);
        let refusal = || {
            let lacks_pair = || match private {
                Some(PrivateEnd::Only(it)) => !port.may_have(*it.ip()),
                _ => {
                    member.is_none()
                        && has_ports
                        && key.destination.is_ipv6()
                        && topology.lacks(to.id, key.destination)
                }
            };
            if way == WayIn::Down || mtu.is_none() || lacks_pair() {
                return Some(Objection::Wholly);
            }
            let from = can_judge.then_some(RemoteEndpoint { address: key.source, groups })?;
            let (rules, call) = ((firewall, port.is_stateless), (&key, transport));
            let overlaps = key.source == packet.source() && topology.is_private(key.source);
            let poses = || overlaps && revocation::refuses_somebody(rules, call);
            revocation::objection(rules, from, call)
                .or_else(|| poses().then_some(Objection::AsCall))
        };
        let unsure = || {
            let has_room = member.is_none() || revocation::has_room(packet.bytes().len(), mtu);
            let since = if has_room { needed } else { tenant.version };
            (port.host_version < needed && can_open(key.protocol, transport))
                .then(|| Objection::unsure(tenant.version, since))
        };
        let doubt = needed_if_open.map(|it| Objection::distance(tenant.version, it));
        Some(Advice { objection: refusal().or_else(unsure), private, doubt })
    }
}
