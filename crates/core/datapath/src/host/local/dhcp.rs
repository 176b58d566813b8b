//! Answers a VM's DHCP requests.

use super::{arp::resolve, build};

use meshgate_model::{Mac, ObjectRef};
use meshgate_wire::packet::Ethernet;

use crate::host::verdict::{Reply, Verdict};
use crate::{DropReason, pipeline::View, services::dhcp, tables::v4};

/// Answers DHCP on a network without a router. Locally administered, and outside Neutron's prefix.
const DHCP_MAC: Mac = Mac([0x02, 0x4d, 0x47, 0, 0, 0x43]);

pub fn answer(
    view: &View,
    id: ObjectRef,
    link: Ethernet,
    request: &dhcp::Request<'_>,
) -> Result<Verdict, DropReason> {
    let View { tenant, port, .. } = *view;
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
    let server = resolve(view, lease.server()).unwrap_or(DHCP_MAC);
    let frame = build(|out| request.reply(out, server, &lease));
    Ok(Verdict::Local(frame.map(|frame| Reply { port: id, frame: frame.into() })))
}
