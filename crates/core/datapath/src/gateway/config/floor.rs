//! A gateway's part in [the rule for stale hosts](crate::floor).

use std::net::{IpAddr, SocketAddrV4};

use meshgate_model::{HostId, Id, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::{Ip, Transport},
    peer::Message,
    tunnel::{Advice, Header, Marks, Objection, OpenedBy},
};

use super::{Config, PublicPort, Tenant};
use crate::{
    DropReason,
    conntrack::Side,
    floor,
    gateway::claims::{Claim, ClaimKind, Endpoint},
    pipeline::{Allowed, FarEnd, Firewall},
    tables::Rules,
};

impl Config {
    pub fn raise_floor(&mut self, tenant: TenantId, floor: Version) {
        if let Some(tenant) = self.tenants.get_mut(&tenant) {
            tenant.floor = floor;
        }
    }

    pub fn learn_revocation(&mut self, tenant: TenantId, revoked: Version) {
        if let Some(tenant) = self.tenants.get_mut(&tenant) {
            tenant.revoked = revoked;
        }
    }

    /// What to tell the sender of this header about its version.
    pub fn answer_version(&self, header: &Header) -> Option<Message> {
        let tenant = self.tenants.get(&header.tenant)?;
        floor::answer(header.version, (tenant.floor, tenant.version))
    }

    /// Refuses a VM's packet if its host is below the floor, or has missed that the port was unbound there.
    #[inline]
    pub fn check_version(&self, header: &Header) -> Result<(), DropReason> {
        let is_ahead = |it: &&Tenant| it.version > header.version;
        let Some(tenant) = self.tenants.get(&header.tenant).filter(is_ahead) else { return Ok(()) };
        match tenant.ports.get(&header.source.port) {
            _ if header.version < tenant.floor => Err(DropReason::BelowFloor),
            Some(port) if !port.is_still_bound(header.source.generation) => {
                Err(DropReason::UnknownSource)
            }
            _ => Ok(()),
        }
    }

    /// Refuses a VM's packet, which leaves by that claim of `owner`, if its host lacks a revocation that forbids it.
    #[cold]
    pub fn check_far_sender(
        &self,
        header: &Header,
        (claim, owner): (Claim, ObjectRef),
        packet: Ip<&[u8]>,
    ) -> Result<(), DropReason> {
        let tenant = self.tenants.get(&header.tenant).ok_or(DropReason::UnknownTenant)?;
        let opener = match header.marks {
            Marks::ToGateway(OpenedBy::Vm) => Some(Side::Vm),
            Marks::ToGateway(OpenedBy::Outside) => Some(Side::Peer),
            _ => None,
        };
        let way = (claim, self.port(owner));
        let is_refused = header.version < tenant.revoked
            && tenant.judge((header.source.port, way), (Side::Vm, opener), packet).is_err();
        if is_refused { Err(DropReason::StalePeer) } else { Ok(()) }
    }

    /// On an IP packet for a port on that host. `None` if the host has shown that it needs none. The port's rules
    /// are asked too if the gateway `judges` for it.
    #[inline]
    pub fn advice(
        &self,
        (to, host): (ObjectRef, HostId),
        packet: &[u8],
        judges: bool,
    ) -> Option<Advice> {
        let tenant = self.tenants.get(&to.tenant)?;
        let lacks = |version| !self.peers.has((to.tenant, host), version);
        let judges = judges && tenant.floor < tenant.revoked && lacks(tenant.revoked);
        (judges || lacks(tenant.floor.max(tenant.repointed))).then(|| {
            let verdict = judges.then(|| self.judge_receiver((tenant, to.id), packet)).flatten();
            let distance = |version| Objection::distance(tenant.version, version);
            Advice {
                floor: match verdict {
                    Some(Err(_)) => Some(distance(tenant.revoked)),
                    _ => lacks(tenant.floor).then(|| distance(tenant.floor)),
                },
                for_call: (verdict == Some(Ok(Allowed::AsAnswer)))
                    .then(|| distance(tenant.revoked)),
                private: self.private_end(packet),
            }
        })
    }

    #[cold]
    fn judge_receiver(
        &self,
        (tenant, port): (&Tenant, Id),
        packet: &[u8],
    ) -> Option<Result<Allowed, DropReason>> {
        let packet = Ip::parse_bare(packet).ok()?;
        let (claim, owner) = match packet {
            Ip::V4(_) => self.claims.owner(Endpoint::destination(packet.key())),
            Ip::V6(_) => self.claims.prefix_with(packet.destination()),
        }?;
        let opener = (claim.kind == ClaimKind::Range).then_some(Side::Vm);
        Some(tenant.judge((port, (claim, self.port(owner))), (Side::Peer, opener), packet))
    }

    /// Where a floating IP or a forward leads a packet. Only the port's own host is sent a change of that, so no floor covers it.
    fn private_end(&self, packet: &[u8]) -> Option<SocketAddrV4> {
        let packet = Ip::parse_bare(packet).ok().filter(|it| it.destination().is_ipv4())?;
        if let Transport::LaterFragment | Transport::IcmpError { .. } = packet.transport() {
            return None;
        }
        let end = Endpoint::destination(packet.key());
        let (claim, owner) = self.claims.owner(end)?;
        let (address, port) =
            self.port(owner)?.private_end(claim, packet.key().destination_port)?;
        if let IpAddr::V4(address) = address {
            Some(SocketAddrV4::new(address, port))
        } else {
            None
        }
    }
}

impl Tenant {
    /// What the config says at a port of a packet that passes by that claim, of that owner.
    fn judge(
        &self,
        (port, (claim, owner)): (Id, (Claim, Option<&PublicPort>)),
        (sender, opener): (Side, Option<Side>),
        packet: Ip<&[u8]>,
    ) -> Result<Allowed, DropReason> {
        let Some((port, topology)) = self.ports.get(&port).zip(self.topology.as_deref()) else {
            return Ok(Allowed::Surely);
        };
        let mut outwards = if sender == Side::Vm { packet.key() } else { packet.key().reversed() };
        let via = owner.and_then(|it| it.vias().find(|it| it.public == claim.address));
        let router = if claim.kind == ClaimKind::Range {
            Some(claim.router)
        } else {
            via.map(|it| it.router)
        };
        if !topology.is_up(port.network, router) {
            return Err(DropReason::AdminDown);
        }
        match claim.kind {
            // Such rules see the VM's own port, which only its host knows.
            ClaimKind::Range if port.is_stateless && sender == Side::Peer => {
                return Ok(Allowed::Surely);
            }
            ClaimKind::Forward(_) => {
                let end = owner.and_then(|it| it.private_end(claim, outwards.source_port));
                outwards.source_port = end.map_or(outwards.source_port, |it| it.1);
            }
            ClaimKind::Range | ClaimKind::Floating | ClaimKind::Prefix => {}
        }
        let none = Rules::default();
        let firewall = Firewall {
            rules: self.rules.as_deref().unwrap_or(&none),
            groups: port.groups.as_deref(),
        };
        let peer_groups = topology.groups_at(outwards.destination);
        let key = if sender == Side::Vm { outwards } else { outwards.reversed() };
        FarEnd { firewall, is_stateless: port.is_stateless, peer_groups }
            .judge((sender, opener), (key, packet.transport()))
    }
}
