//! Gives all ports of a network their addresses on a SLAAC subnet, and takes those away again.
//!
//! Other projects decide how large their ports are, so that may not fit into one change. The subnet then says what is
//! left to do, and is [mended](crate::mending) in steps. Nothing can refuse those any more.

use meshgate_model::{FixedIp, Format, Id, MAX_TRANSACTION_BYTES};

use super::addresses::{follow_mac, is_automatic};
use crate::{
    Edit, Error, Resource, Tenant,
    http::Result,
    resources::subnets,
    state::{Key, Kind, Port, Subnet, Transition, lbaas::Balancer},
};

const WHOLE_BYTES: usize = MAX_TRANSACTION_BYTES / 8 * 7;
const STEP_BYTES: usize = MAX_TRANSACTION_BYTES / 4;
/// A change has a limit on its keys too.
const MIN_PORT_BYTES: usize = 1024;

/// Whether the ports of this tenant could be too much for one change.
pub fn may_take_steps(tenant: &Tenant) -> bool {
    tenant.stored_bytes() + MIN_PORT_BYTES * tenant.count(Kind::Port) as usize > WHOLE_BYTES
}

/// Gives each VM's port on a network its address on a new subnet, if that is automatic.
pub fn join(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let new @ Subnet { object, .. } = &edit.copy(id)?;
    let lacks_one = |it: &Port| {
        it.object.router.is_none()
            && new.rank_for(&it.device_owner).is_some()
            && it.object.fixed_ips.iter().all(|ip| ip.subnet != id)
    };
    let ports = edit.naming::<Port>(object.network).take_while(|_| object.is_automatic());
    let mut joined = Vec::new();
    for (port_id, port) in ports.filter(|it| lacks_one(it.1)) {
        edit.count_copy(port_id);
        let mut port = port.clone();
        port.object.fixed_ips.push(FixedIp { subnet: id, address: object.cidr.network() });
        match follow_mac(edit, port_id, &mut port) {
            Ok(()) => joined.push((port_id, port)),
            Err(_) if new.transition.is_some() => {}
            Err(refusal) => return Err(refusal),
        }
    }
    let count = share_of_change(edit, new, joined.iter().map(|it| it.0));
    let transition = (count < joined.len()).then_some(Transition::Joining);
    joined.into_iter().take(count).for_each(|(id, port)| edit.put(id, port));
    edit.put(id, Subnet { transition, ..new.clone() });
    Ok(())
}

/// Takes those addresses away, and then deletes the subnet. Each of its ports [may leave](may_leave).
pub fn leave(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let subnet: Subnet = edit.copy(id)?;
    // The loss of a VIP is refused, and that must be the first change.
    let (mut ports, others): (Vec<_>, Vec<_>) =
        edit.ports_on(id).partition(|&it| edit.naming::<Balancer>(it).next().is_some());
    let least = if subnet.is_leaving() { 0 } else { ports.len() };
    ports.extend(others);
    let count = share_of_change(edit, &subnet, ports.iter().copied()).max(least);
    for &port_id in &ports[..count] {
        let mut port: Port = edit.copy(port_id)?;
        port.object.fixed_ips.retain(|ip| ip.subnet != id);
        edit.put(port_id, port);
    }
    match count < ports.len() {
        true => edit.put(id, Subnet { transition: Some(Transition::Leaving), ..subnet }),
        false => subnets::remove(edit, id),
    }
    Ok(())
}

/// How many of these ports this change is to take.
fn share_of_change(edit: &Edit<'_>, subnet: &Subnet, ports: impl Iterator<Item = Id>) -> usize {
    let sums = Vec::from_iter(ports.scan(0, |sum, id| {
        *sum += edit.bytes_to_write(id).max(MIN_PORT_BYTES);
        Some(*sum)
    }));
    let is_whole = subnet.transition.is_none()
        && (sums.last() <= Some(&WHOLE_BYTES)
            || edit.is_import
            || edit.cloud.format() < Format::FOURTH);
    if is_whole { sums.len() } else { sums.partition_point(|&it| it <= STEP_BYTES) }
}

/// Whether this port's address on that subnet goes with it.
pub fn may_leave(tenant: &Tenant, id: Id, subnet: Id) -> bool {
    is_automatic(tenant, subnet)
        && tenant.get(id).is_some_and(|it: &Port| it.object.router.is_none())
}

/// For [`Edit::settle`]: refuses a router's interface or a VIP on a subnet that is being deleted.
pub fn settle(edit: &Edit<'_>) -> Result<()> {
    for (id, _) in edit.find::<Subnet>(Key::Unaddressed).filter(|it| it.1.is_leaving()) {
        let is_on_it = |(written, _)| match edit.resource(written) {
            Some(Resource::Port(it)) => {
                it.object.router.is_some() && it.object.fixed_ips.iter().any(|ip| ip.subnet == id)
            }
            Some(Resource::Balancer(it)) => {
                let ips = edit.get::<Port>(it.object.port).into_iter();
                let mut ips = ips.flat_map(|it| &it.object.fixed_ips).filter(|ip| ip.subnet == id);
                ips.any(|ip| it.object.vips().any(|vip| vip == ip.address))
            }
            _ => false,
        };
        if edit.unsettled().any(is_on_it) {
            let message = format!("Subnet {} is being deleted.", edit.uuid(id));
            return Err(Error::conflict("SubnetInUse", message));
        }
    }
    Ok(())
}
