//! What the host answers by itself: ARP, DHCP, and ICMP in its routers' name.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::{Mac, ObjectRef};
use meshgate_wire::{
    packet::{Arp, ArpOperation, Ethernet, Ipv4, Transport},
    stream::Wanted,
    tunnel::{End, Header},
};

use super::{
    Host,
    gateways::Expectation,
    hold::{DropOrDefer, Wait},
    send::Sender,
};
use crate::{
    DropReason, Sink,
    conntrack::PortIndex,
    pipeline::View,
    services::{self, IcmpError, dhcp},
    tables::v4,
};

/// Answers DHCP on a network without a router. Locally administered, and outside Neutron's prefix.
const DHCP_MAC: Mac = Mac([0x02, 0x4d, 0x47, 0, 0, 0x43]);

/// The MAC that a VM is told for an address on its network.
pub fn resolve(view: &View<'_>, address: Ipv4Addr) -> Option<Mac> {
    let (tenant, network, address) = (view.tenant, view.port.network, address.into());
    if let Some(interface) = tenant.interfaces.with_address(network, address) {
        return Some(interface.mac);
    }
    let mut subnets = view.port.fixed_ips.iter().filter_map(|ip| tenant.cidr(ip.subnet));
    let length = subnets.find(|cidr| cidr.contains(&address)).map_or(31, |cidr| cidr.prefix_len());
    tenant.ports.resolve(network, address, length).map(|(_, mac)| mac)
}

impl Host {
    pub(super) fn answer_arp(
        &mut self,
        sender: Sender,
        link: Ethernet,
        payload: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropOrDefer> {
        let arp = Arp::parse(payload).map_err(|_| DropReason::Malformed)?;
        let view = self.view_of(sender)?;
        let is_probe = arp.sender_ip.is_unspecified();
        if link.source != arp.sender_mac
            || !(is_probe || view.may_send_as(link.source, arp.sender_ip))
        {
            return Err(DropReason::Spoofed.into());
        }
        // Nobody learns from announcements, and a VM that checks for a duplicate must hear nothing.
        if arp.operation == ArpOperation::Reply || is_probe || arp.sender_ip == arp.target_ip {
            return Ok(());
        }
        let Some(mac) = resolve(&view, arp.target_ip) else {
            self.output.want(
                sender.id.tenant,
                Wanted::Address(arp.target_ip.into()),
                self.now,
                sink,
            );
            return Err(DropOrDefer::wait(DropReason::NoSuchAddress, Wait::Config, sender.id));
        };
        self.output.deliver(sender.id, &services::arp_reply(&arp, mac), sink);
        Ok(())
    }

    pub(super) fn answer_dhcp(
        &mut self,
        sender: Sender,
        link: Ethernet,
        request: &dhcp::Request<'_>,
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        let view = self.view_of(sender)?;
        let View { tenant, port, .. } = view;
        if link.source != port.mac {
            return Err(DropReason::Spoofed);
        }
        let offer = port.fixed_ips.iter().find_map(|ip| {
            let subnet = tenant.subnet(ip.subnet, port.network).filter(|subnet| subnet.dhcp)?;
            Some((v4(ip.address)?, subnet))
        });
        let (address, subnet) = offer.ok_or(DropReason::Unsupported)?;
        let options = port.detail.as_ref().map_or(&[][..], |detail| &detail.dhcp_options);
        let mtu = tenant.mtu(port.network).ok_or(DropReason::AdminDown)?;
        let lease = dhcp::Lease { address, subnet: &subnet, mtu, options };
        let mut reply = Vec::new();
        if request.reply(&mut reply, resolve(&view, lease.server()).unwrap_or(DHCP_MAC), &lease) {
            self.output.deliver(sender.id, &reply, sink);
        }
        Ok(())
    }

    /// A packet for one of a router's own addresses.
    pub(super) fn answer_for_router(
        &mut self,
        port: ObjectRef,
        link: Ethernet,
        packet: Ipv4<&[u8]>,
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        let mut reply = Vec::new();
        let is_answered = if services::echo_reply(&mut reply, backwards(link), packet) {
            self.output.deliver(port, &reply, sink);
            true
        } else {
            matches!(packet.transport(), Transport::Udp | Transport::Tcp(_))
                && self.report_to_vm(
                    port,
                    link,
                    packet.destination().into(),
                    IcmpError::PortUnreachable,
                    packet,
                    sink,
                )
        };
        is_answered.then_some(()).ok_or(DropReason::Unsupported)
    }

    /// Returns whether an error may be sent about `cause`.
    pub(super) fn report_to_vm(
        &mut self,
        port: ObjectRef,
        link: Ethernet,
        from: IpAddr,
        error: IcmpError,
        cause: Ipv4<&[u8]>,
        sink: &mut dyn Sink,
    ) -> bool {
        let mut report = Vec::new();
        let is_sent = services::icmp_error(&mut report, backwards(link), from, error, cause);
        if is_sent {
            self.output.deliver(port, &report, sink);
        }
        is_sent
    }

    /// `cause` came from the outside under `header`, and has not been translated.
    pub(super) fn report_outside(
        &mut self,
        port_index: PortIndex,
        header: &Header,
        from: IpAddr,
        error: IcmpError,
        cause: Ipv4<&[u8]>,
        sink: &mut dyn Sink,
    ) {
        let (mut report, link) = (Vec::new(), Ethernet::ipv4(Mac::default(), Mac::default()));
        if let Some((port, sender)) = self.ports.get(port_index).zip(self.id())
            && services::icmp_error(&mut report, link, from, error, cause)
            && let Some(gateway) = self.gateways.choose(Expectation::None, self.now)
        {
            let (source, destination) = (port.end(), End::OUTSIDE);
            let header = Header { source, destination, sender, forwarded: false, ..*header };
            self.dispatch(gateway, header, &mut report, sink);
        }
    }

    fn view_of(&self, sender: Sender) -> Result<View<'_>, DropReason> {
        self.view(sender.port_index, self.ports.get(sender.port_index).ok_or(DropReason::NotHere)?)
    }
}

fn backwards(link: Ethernet) -> Ethernet {
    Ethernet::ipv4(link.destination, link.source)
}
