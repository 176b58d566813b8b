//! What ARP and neighbour discovery on a wire show: its routers, and the virtual IPs that its machines have taken.

use meshgate_model::ObjectRef;

use super::Parts;
use crate::host::discovery::{Discovery, Kind};

pub(super) fn overhear(port: ObjectRef, message: Discovery, host: &mut Parts) -> Option<()> {
    let (Discovery { address, mac, kind }, network) = (message, host.network_of_guest(port)?);
    let tenant = host.config.tenants.get_mut(&port.tenant)?;
    let is_machines = tenant.ports.owner_of_mac(network, mac).is_none();
    if is_machines && (kind == Kind::RouterAdvertisement || tenant.is_first_hop(network, address)) {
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
