//! What ARP and neighbour discovery on a wire show: its routers, and the virtual IPs that its machines have taken.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::{Mac, ObjectRef};
use meshgate_wire::packet::{Ethernet, IpHeader, protocol};

use super::Parts;
use crate::host::discovery::{Discovery, Kind};

/// RFC 7600's dummy address, which nobody has.
const NOWHERE: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 0, 8));

/// Makes a router with this MAC speak, if it is behind the port. Its address is unknown, so it is sent an empty datagram
/// that it must refuse, and is asked for the link-local address that follows from its MAC.
pub(super) fn seek_router(port: ObjectRef, mac: Mac, host: &mut Parts) -> Option<()> {
    host.may_ask(port, mac.link_local().into())
        .then(|| host.ask_guest(port, mac.link_local().into()))?;
    let tenant = host.config.tenant(port.tenant)?;
    let first_hop = tenant.first_hops(host.network_of_guest(port)?).next().filter(IpAddr::is_ipv4);
    let own = tenant.ports.fixed_ips(port.id).find(IpAddr::is_ipv4);
    for source in first_hop.into_iter().chain(own) {
        let mut frame = Ethernet::ipv4(super::PROBE_MAC, mac).to_bytes().to_vec();
        IpHeader { source, destination: NOWHERE, protocol: protocol::UDP, ttl: 1 }
            .write(&mut frame, &[&[0, 9, 0, 9, 0, 0, 0, 0]]);
        host.deliver(port, frame);
    }
    Some(())
}

pub(super) fn overhear(port: ObjectRef, message: Discovery, host: &mut Parts) -> Option<()> {
    let (Discovery { address, mac, kind }, network) = (message, host.network_of_guest(port)?);
    let tenant = host.config.tenants.get_mut(&port.tenant)?;
    let is_machines = tenant.ports.owner_of_mac(network, mac).is_none();
    // A guest may have used a router's MAC before that was known.
    let is_unlisted = tenant.ports.project_of_mac(network, mac).is_none();
    if is_machines && kind == Kind::RouterAdvertisement
        || is_unlisted && tenant.is_first_hop(network, address)
    {
        tenant.ports.learn_router(network, address);
        tenant.ports.learn_router(network, mac.link_local().into());
    }
    let (subnet, ports) = (tenant.subnet_holding(network, address)?, &mut tenant.ports);
    ports.owner(network, address, subnet.prefix_len())?;
    if ports.with_address(network, address).is_some() {
        return None;
    }
    let is_news = is_machines && !ports.is_on_machine(network, address);
    ports.set_on_machine(network, address, is_machines);
    // A guest would ignore the machine's answer, so soon after the host's.
    if is_news {
        host.guests_on(port.tenant, network)
            .into_iter()
            .for_each(|it| host.announce(it, address, mac));
    }
    Some(())
}
