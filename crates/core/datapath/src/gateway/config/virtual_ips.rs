//! An unbound port's floating IPs and forwards lead to whichever port holds its private address.

use std::net::IpAddr;

use meshgate_model::{AddressClaim, Id, ObjectRef};

use super::Config;
use crate::{tables::Ports, time::Time};

impl Config {
    /// The port that gets the packets for a public address of `owner`'s.
    #[inline]
    pub fn receiver_for(&self, owner: ObjectRef, public: IpAddr) -> ObjectRef {
        let holder = self
            .loan(owner, public)
            .and_then(|(ports, network, private)| ports.exact_owner(network, private));
        let receiver =
            holder.map(|it| it.0.id()).or_else(|| Some(self.filtered_vip(owner, public)?.1));
        receiver.map_or(owner, |id| ObjectRef { id, ..owner })
    }

    /// The unbound port from which `port` borrows a public address, or else `port` itself.
    #[inline]
    pub fn owner_for(&self, port: ObjectRef, public: IpAddr) -> ObjectRef {
        let lender = || {
            let ports = self.virtual_ports(port)?;
            let (id, _) = ports.lent(ports.get(port.id)?.network(), public).find(|&(id, _)| {
                self.loan(ObjectRef { id, ..port }, public)
                    .is_some_and(|(.., private)| ports.may_borrow(port.id, private))
            })?;
            Some(ObjectRef { id, ..port })
        };
        let vip = || self.filtered_vip(port, public).filter(|it| it.1 == port.id);
        lender().or_else(|| Some(ObjectRef { id: vip()?.0, ..port })).unwrap_or(port)
    }

    /// The port of the balancer that has this floating IP, and the VM that a route leads its VIP to.
    #[inline]
    pub(super) fn filtered_vip(&self, of: ObjectRef, public: IpAddr) -> Option<(Id, Id)> {
        let mut balancers = self.balancers(of.tenant)?.with_address(public).map(|it| it.1);
        let balancer = balancers.find(|it| it.floating.is_some_and(|it| it.public == public))?;
        Some((balancer.port, self.topology(of.tenant)?.filter_of(balancer)?))
    }

    /// It answers with no later claim, because a gateway may not speak for a VM.
    pub fn hear_claims(&mut self, port: ObjectRef, claims: &[AddressClaim], now: Time) {
        let Some(topology) = self.tenants.get_mut(&port.tenant).and_then(|it| it.topology.as_mut())
        else {
            return;
        };
        topology.edit_ports(|ports| drop(self.address_claims.hear(port, claims, ports)));
        if self.address_claims.has(port) {
            self.provisional.note_claims(port, now);
        }
    }

    /// Goes back to those that the config has.
    pub fn forget_claims(&mut self, port: ObjectRef) {
        match self.tenants.get_mut(&port.tenant).and_then(|it| it.topology.as_mut()) {
            Some(topology) => topology.edit_ports(|it| self.address_claims.forget(port, Some(it))),
            None => self.address_claims.forget(port, None),
        }
    }

    /// The network and the private address that a lent public one leads to.
    #[inline]
    fn loan(&self, owner: ObjectRef, public: IpAddr) -> Option<(&Ports, Id, IpAddr)> {
        let ports = self.virtual_ports(owner)?;
        let network = ports.get(owner.id)?.network();
        let (_, lent) = ports.lent(network, public).find(|it| it.0 == owner.id)?;
        let mut vias = lent.floating.iter().chain(lent.forwards.iter().map(|it| &it.via));
        Some((ports, network, vias.find(|via| via.public == public)?.private))
    }

    #[inline]
    fn virtual_ports(&self, of: ObjectRef) -> Option<&Ports> {
        Some(self.tenants.get(&of.tenant)?.topology.as_ref()?.ports())
    }
}
