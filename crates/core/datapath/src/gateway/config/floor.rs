//! A gateway's part in [the rule for stale hosts](crate::floor).

use std::net::{IpAddr, SocketAddrV4};

use meshgate_model::{HostId, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::{Ip, Transport},
    tunnel::{Advice, Header, Objection},
};

use super::Config;
use crate::{DropReason, gateway::claims::Endpoint};

impl Config {
    pub fn raise_floor(&mut self, tenant: TenantId, floor: Version) {
        if let Some(tenant) = self.tenants.get_mut(&tenant) {
            tenant.floor = floor;
        }
    }

    /// Whether its sender is behind this gateway, and yet not below the floor.
    pub fn has_enough(&self, header: &Header) -> bool {
        let tenant = self.tenants.get(&header.tenant);
        tenant.is_some_and(|it| (it.floor..it.version).contains(&header.version))
    }

    /// Refuses a VM's packet if its host is below the floor, or has missed that the port was unbound there.
    #[inline]
    pub fn check_version(&self, header: &Header) -> Result<(), DropReason> {
        let is_ahead = |it: &&super::Tenant| it.version > header.version;
        let Some(tenant) = self.tenants.get(&header.tenant).filter(is_ahead) else { return Ok(()) };
        match tenant.ports.get(&header.source.port) {
            _ if header.version < tenant.floor => Err(DropReason::BelowFloor),
            Some(port) if !port.is_still_bound(header.source.generation) => {
                Err(DropReason::UnknownSource)
            }
            _ => Ok(()),
        }
    }

    /// On an IP packet for a port on that host. `None` if the host has shown that it needs none.
    #[inline]
    pub fn advice(&self, (to, host): (ObjectRef, HostId), packet: &[u8]) -> Option<Advice> {
        let tenant = self.tenants.get(&to.tenant)?;
        let lacks = |version| !self.peers.has((to.tenant, host), version);
        lacks(tenant.floor.max(tenant.repointed)).then(|| Advice {
            floor: lacks(tenant.floor).then(|| Objection::distance(tenant.version, tenant.floor)),
            private: self.private_end(packet),
        })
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
