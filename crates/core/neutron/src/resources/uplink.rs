//! The router that joins the VMs on an external network to the gateways. No client sees it.
//!
//! It stands in for the operator's own router: it has each subnet's `gateway_ip`, and translates nothing.

use meshgate_model::{self as model, FixedIp, Id, Mac, Object};

use super::subnets;
use crate::{
    Edit,
    http::Result,
    state::{Network, Port, Subnet},
};

/// The uplink of an external network. It is made with the network's first port.
pub fn ensure(edit: &mut Edit<'_>, id: Id) -> Result<Id> {
    let network: Network = edit.copy(id)?;
    if let Some(uplink) = network.uplink {
        return Ok(uplink);
    }
    let uplink = edit.take_id();
    let router = model::Router { up: true, external: true, is_uplink: true, ..Default::default() };
    edit.put(uplink, Object::Router(router));
    edit.put(id, Network { uplink: Some(uplink), ..network });
    subnets::save_all(edit, id).map(|()| uplink)
}

/// An uplink goes with its network's last port.
pub fn remove_if_unused(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let uplink = edit.get(id).and_then(|it: &Network| it.uplink);
    let Some(uplink) = uplink.filter(|_| edit.naming::<Port>(id).next().is_none()) else {
        return Ok(());
    };
    edit.remove(uplink);
    edit.put(id, Network { uplink: None, ..edit.copy(id)? });
    subnets::save_all(edit, id)
}

/// Makes, moves or removes the uplink's interface on a subnet that is about to be put.
pub fn attach(edit: &mut Edit<'_>, id: Id, subnet: &mut Subnet) {
    let network = subnet.object.network;
    let router = edit.get(network).and_then(|it: &Network| it.uplink);
    let Some(address) = router.and(subnet.object.gateway) else {
        return subnet.uplink_port.take().into_iter().for_each(|port| edit.remove(port));
    };
    let mac = Mac::of_gateway(edit.object_ref(network), address);
    let fixed_ips = [FixedIp { subnet: id, address }].into();
    let port = *subnet.uplink_port.get_or_insert_with(|| edit.take_id());
    edit.put(
        port,
        Object::Port(model::Port {
            network,
            mac,
            fixed_ips,
            router,
            up: true,
            ..Default::default()
        }),
    );
}
