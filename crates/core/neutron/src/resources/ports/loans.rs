//! Addresses that a service's port borrows from another project, as an amphora does a load balancer's VIP.
//!
//! A loan is of one address of one idle port. It ends in the write that takes the address from that port,
//! and its pair goes with it. So hosts never have the one without the other, and the address is then withheld
//! like any other that a pair has given up. The port stays idle until no host can have a loan of it.

use std::net::IpAddr;

use ipnet::IpNet;
use meshgate_model::{Format, Id};

use super::reserved;
use crate::{
    Caller, Edit, Error, Reusable, Tenant,
    http::Result,
    state::{Key, Port, lbaas::Balancer},
};

/// For a port that is about to be put. Only a new pair borrows: one that a client merely sends back was meant
/// for whoever had the address when it was written.
pub(super) fn assign(edit: &Edit<'_>, id: Id, port: &mut Port, caller: &Caller) -> Result<()> {
    let pairs = Vec::from_iter(single_pairs(port));
    port.object.borrowed.retain(|it| pairs.contains(it));
    if !caller.is_admin() || super::project(edit, port) != caller.project || edit.is_import {
        return Ok(());
    }
    let had = Vec::from_iter(edit.get(id).into_iter().flat_map(single_pairs));
    for address in pairs {
        let is_new = !had.contains(&address) && !port.object.borrowed.contains(&address);
        if is_new && has_lender(edit, port, address) {
            edit.require_format(Format::FIFTH, "a pair for another project's address", caller)?;
            port.object.borrowed.push(address);
        }
    }
    Ok(())
}

/// Ends the loans that a port, which was `old`, no longer makes.
pub fn follow(edit: &mut Edit<'_>, id: Id, old: &Port) {
    let is_kept = |ip| edit.get::<Port>(id).is_some_and(|it| it.object.fixed_ips.contains(ip));
    // Most ports that change are VMs', and many ports may have a pair for one's address.
    let lost = old.object.fixed_ips.iter().filter(|ip| !old.has_any_binding() && !is_kept(ip));
    for address in Vec::from_iter(lost.map(|it| it.address)) {
        let borrowers = borrowers(edit, old.object.network, address);
        for (id, mut port) in Vec::from_iter(borrowers.map(|(id, it)| (id, it.clone()))) {
            end(&mut port, address);
            edit.put(id, port);
        }
    }
}

/// For an idle port that is put to use. A host that missed the loan's end would give its traffic to the borrower.
pub fn require_none(edit: &Edit<'_>, id: Id, port: &Port) -> Result<()> {
    let network = port.object.network;
    for address in port.object.fixed_ips.iter().map(|it| it.address) {
        let reason = if borrowers(edit, network, address).next().is_some() {
            "is lent to a service's port. Delete its load balancer, or remove that port's pair"
        } else if reserved::delivered(edit, Reusable::Lent(network, address), edit.id()).is_some() {
            "has been lent to a service's port. Try again once that port's host has caught up, or is retired"
        } else {
            continue;
        };
        let message = format!("Address {address} of port {} {reason}.", edit.uuid(id));
        return Err(Error::conflict("PortInUse", message));
    }
    Ok(())
}

fn borrowers(tenant: &Tenant, network: Id, address: IpAddr) -> impl Iterator<Item = (Id, &Port)> {
    let paired = tenant.find::<Port>(Key::Paired(network, address));
    paired.filter(move |it| it.1.object.borrowed.contains(&address))
}

fn end(port: &mut Port, address: IpAddr) {
    let Port { object, pair_addresses, .. } = port;
    let pairs = object.address_pairs.drain(..).zip(pair_addresses.drain(..));
    (object.address_pairs, *pair_addresses) =
        pairs.filter(|it| it.0.cidr != address.into()).unzip();
    object.borrowed.retain(|it| *it != address);
    object.claims.retain(|it| it.address != address);
}

fn single_pairs(port: &Port) -> impl Iterator<Item = IpAddr> {
    let all = port.object.address_pairs.iter().map(|it| it.cidr);
    all.filter(|it| *it == IpNet::from(it.addr())).map(|it| it.addr())
}

fn has_lender(tenant: &Tenant, borrower: &Port, address: IpAddr) -> bool {
    let subnet = tenant.subnet_within(borrower.object.network, address.into());
    let mut holders =
        subnet.into_iter().flat_map(|it| tenant.find::<Port>(Key::Address(it.0, address)));
    holders
        .any(|(id, it)| it.object.project() != borrower.object.project() && is_idle(tenant, id, it))
}

/// Whether it only reserves its addresses.
fn is_idle(tenant: &Tenant, id: Id, port: &Port) -> bool {
    !is_attached(port) && tenant.naming::<Balancer>(id).next().is_none()
}

/// Whether a VM, a machine or a router has it.
pub fn is_attached(port: &Port) -> bool {
    port.has_any_binding() || port.object.router.is_some()
}
