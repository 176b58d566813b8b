//! The one check of what a VM's frame says about its sender: its MAC, its source, and what ARP or neighbour discovery claims.
//!
//! With port security, those must be the port's own. Without it, they must not be taken from a router or another port.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use meshgate_model::{Mac, ObjectRef, Project};
use meshgate_wire::{
    packet::{EtherType, Ethernet, Ip},
    proxy::is_service_address,
};

use super::{
    broadcast::{self, Traffic},
    discovery::{self, Discovery},
    view::Frame,
};
use crate::{
    DropReason,
    pipeline::View,
    services::dhcp,
    tables::{PortEntry, Ports},
};

/// The spare MACs of so many of a network's subnets are kept from guest projects.
const MAX_SUBNETS: usize = 16;

/// How far a frame may go as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Network,
    /// It asks from an address that its port cannot vouch for. The host may answer, since that goes only to the asker's device.
    Host,
}

#[inline(always)]
pub fn check(
    id: ObjectRef,
    view: &View,
    link: Ethernet,
    frame: &Frame,
) -> Result<Scope, DropReason> {
    if link.source == view.port.mac
        && let Some(packet) = frame.packet()
        && view.port.fixed_ips.iter().any(|ip| ip.address == packet.source())
        && discovery::message_type(&packet).is_none()
        && !is_dhcp_request(&packet)
    {
        return Ok(Scope::Network);
    }
    let ports = &view.tenant.ports;
    Guard { id, view, ports, port: ports.get(id.id).ok_or(DropReason::NotHere)? }.check(link, frame)
}

fn is_dhcp_request(packet: &Ip<&[u8]>) -> bool {
    matches!(packet, Ip::V4(it) if dhcp::is_from_client(it))
}

fn require(is_allowed: bool) -> Result<(), DropReason> {
    if is_allowed { Ok(()) } else { Err(DropReason::Spoofed) }
}

#[derive(Clone, Copy)]
struct Guard<'a> {
    id: ObjectRef,
    view: &'a View<'a>,
    ports: &'a Ports,
    port: PortEntry<'a>,
}

impl Guard<'_> {
    #[inline(never)]
    fn check(self, link: Ethernet, frame: &Frame) -> Result<Scope, DropReason> {
        broadcast::check_tag(self.view, link)?;
        if self.port.has_port_security()
            && frame.packet().is_some_and(|it| broadcast::configures(&it))
        {
            return Err(DropReason::RogueServer);
        }
        let discovery = Discovery::of(link, frame)?;
        require(link.source.is_unicast() && self.may_send_from(link.source))?;
        let scope = match frame.packet() {
            Some(packet) => self.check_packet(link, packet)?,
            None => Scope::Network,
        };
        let Some(message @ Discovery { address, mac, .. }) = discovery else { return Ok(scope) };
        let may_name_another = link.ether_type != EtherType::ARP && !message.is_solicitation();
        require(mac == link.source || may_name_another)?;
        if message.is_solicitation() && (scope == Scope::Host || address.is_unspecified()) {
            return Ok(scope);
        }
        require(self.view.may_send_as(mac, address))?;
        if !self.may_claim(address, mac) {
            return require(message.is_solicitation()).map(|()| Scope::Host);
        }
        let is_true = |(address, mac)| {
            self.may_claim(address, mac) || discovery::resolve(self.view, address) == Some(mac)
        };
        require(message.next_hop().is_none_or(is_true)).map(|()| scope)
    }

    fn check_packet(self, link: Ethernet, packet: Ip<&[u8]>) -> Result<Scope, DropReason> {
        let (view, network, source) = (self.view, self.port.network(), packet.source());
        if is_dhcp_request(&packet) {
            require(broadcast::dhcp_client(&packet).is_none_or(|it| !self.is_other_projects(it)))?;
        }
        // On a wire, only its MAC tells the receivers which project a server is in.
        if self.is_guests() && view.tenant.wire(network).is_some() && broadcast::configures(&packet)
        {
            require(self.ports.has_own_mac(view.id, link.source))?;
        }
        // VRRP with a virtual MAC sends its advertisements from that and the port's own address.
        let is_listed = view.may_send_as(link.source, source)
            || link.destination.is_group() && view.may_send_as(view.port.mac, source);
        // No reverse path filter keeps a broadcast from no address out of the hosts' own kernels.
        let is_anonymous = source.is_unspecified() && view.tenant.wire(network).is_some();
        if is_listed && !is_anonymous && self.may_forward(source, packet.destination()) {
            return Ok(Scope::Network);
        }
        let is_for_servers = matches!(Traffic::of_packet(view, &packet), Traffic::ForServers);
        if source.is_unspecified() {
            return require(is_for_servers).map(|()| Scope::Network);
        }
        // Many guests make a link-local address that does not follow their MAC (RFC 7217).
        let is_opaque = matches!(source, IpAddr::V6(it) if it.is_unicast_link_local())
            && self.ports.reserving(network, source).is_none()
            && (is_for_servers || discovery::message_type(&packet).is_some());
        // A guest may renew a lease for an address that its port has lost.
        require(is_opaque || is_dhcp_request(&packet)).map(|()| Scope::Host)
    }

    /// Only a physical switch learns from a source MAC that is another port's. Elsewhere, a bond of two ports may use either's.
    fn may_send_from(self, mac: Mac) -> bool {
        self.may_have(mac)
            || !self.port.has_port_security()
                && self.view.tenant.wire(self.port.network()).is_none()
                && !(self.is_other_projects(mac) || self.is_guests() && self.is_routers(mac))
    }

    fn may_have(self, mac: Mac) -> bool {
        mac == self.port.mac() || self.ports.may_use_mac(self.port, mac) && !self.is_routers(mac)
    }

    /// Whether its neighbours may learn that `address` is at `mac`.
    fn may_claim(self, address: IpAddr, mac: Mac) -> bool {
        let network = self.port.network();
        let is_free = || {
            self.view.tenant.interfaces.with_address(network, address).is_none()
                && Mac::of_link_local(address).is_none_or(|it| self.may_have(it))
                && self.ports.may_hold(self.port, address)
                && !(self.is_guests() && self.is_kept_for_owner(address, mac))
        };
        let fixed = self.ports.with_address(network, address);
        mac.is_unicast()
            && self.may_have(mac)
            && fixed.map_or_else(is_free, |it| it.id() == self.id.id)
    }

    /// Whether it may be a router's or a service's that no port stands for.
    fn is_kept_for_owner(self, address: IpAddr, mac: Mac) -> bool {
        let network = self.port.network();
        let is_anothers = |it| it != mac && it != self.port.mac();
        self.ports.project_of(network, address).is_none()
            && (self.view.tenant.is_first_hop(network, address)
                || is_service_address(address)
                || self.ports.is_physical_router(network, address)
                || Mac::of_link_local(address).is_some_and(is_anothers))
    }

    /// Only the network's owner passes on the packets of routers and of other projects. None needs that within one subnet.
    fn may_forward(self, source: IpAddr, destination: IpAddr) -> bool {
        let (tenant, network) = (self.view.tenant, self.port.network());
        let is_anothers = self.ports.is_anothers(self.port, source);
        match self.is_guests() {
            true => !is_anothers && tenant.interfaces.with_address(network, source).is_none(),
            false => {
                !is_anothers
                    || tenant
                        .subnet_holding(network, source)
                        .is_none_or(|it| !it.contains(&destination))
            }
        }
    }

    fn is_other_projects(self, mac: Mac) -> bool {
        let project = self.ports.project_of_mac(self.port.network(), mac);
        project.is_some_and(|it| it != self.port.project())
    }

    /// To a guest project, that includes a physical router's, and those at which a host stands in for one.
    fn is_routers(self, mac: Mac) -> bool {
        let (tenant, network) = (self.view.tenant, self.port.network());
        let families: [IpAddr; 2] = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
        let is_spare = |it| mac == Mac::of_gateway(ObjectRef { id: network, ..self.id }, it);
        families.into_iter().any(|it| tenant.interfaces.with_mac(network, mac, it).is_some())
            || self.is_guests()
                && (self.ports.is_physical_router(network, mac.link_local().into())
                    || tenant.first_hops(network).take(MAX_SUBNETS).any(is_spare))
    }

    fn is_guests(self) -> bool {
        self.port.project() != Project::Owner
    }
}
