//! The floating IPs and forwards of unbound ports, which are lent to the ports of their project that use their addresses.
//!
//! Every such port translates alike, whoever has the address at the moment. So a failover changes only
//! where packets go, and gives no connection a second translation.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use ipnet::IpNet;
use meshgate_model::{Id, Port, PortDetail};

use super::Ports;

#[derive(Debug, Default)]
pub(super) struct Lenders {
    ports: BTreeMap<Id, PortDetail>,
    /// Network, a private or a public address, and port.
    by_address: BTreeSet<(Id, IpAddr, Id)>,
}

fn addresses(lent: &PortDetail) -> impl Iterator<Item = IpAddr> {
    let vias = lent.floating.iter().chain(lent.forwards.iter().map(|it| &it.via));
    vias.flat_map(|via| [via.private, via.public])
}

impl Ports {
    /// What is lent on a network with this private or public address, and by which port.
    #[inline]
    pub fn lent(&self, network: Id, address: IpAddr) -> impl Iterator<Item = (Id, &PortDetail)> {
        self.lenders.iter().flat_map(move |lenders| {
            let ports = lenders
                .by_address
                .range((network, address, Id(0))..=(network, address, Id(u64::MAX)));
            ports.filter_map(|&(.., id)| Some((id, lenders.ports.get(&id)?)))
        })
    }

    /// Whether a port translates `private` by what is lent for that. A wide pair is not enough, since a
    /// middlebox has one.
    pub fn may_borrow(&self, port: Id, private: IpAddr) -> bool {
        let extras = self.slot_of(port).and_then(|slot| self.extras.get(&slot));
        let mut pairs = extras.into_iter().flat_map(|it| it.pairs.iter().flatten());
        (pairs.any(|it| it.cidr == IpNet::from(private)) || self.claim_of(port, private).is_some())
            && self.get(port).is_some_and(|it| self.may_hold(it, private))
    }

    /// Whether a port has only its fixed IPs, and neither lends nor borrows.
    pub fn is_plain(&self, port: Id) -> bool {
        let extras = self.slot_of(port).and_then(|slot| self.extras.get(&slot));
        extras.is_none_or(|it| it.pairs.is_none() && it.borrowed.is_empty())
            && self.lenders.as_ref().is_none_or(|it| !it.ports.contains_key(&port))
    }

    #[inline]
    pub(super) fn put_lender(&mut self, id: Id, port: &Port) {
        if let Some(lent) = port.lent_addresses() {
            let lenders = self.lenders.get_or_insert_default();
            lenders.by_address.extend(addresses(lent).map(|it| (port.network, it, id)));
            lenders.ports.insert(id, lent.clone());
        }
    }

    #[inline]
    pub(super) fn remove_lender(&mut self, id: Id, network: Id) {
        let Some(lenders) = &mut self.lenders else { return };
        for address in lenders.ports.remove(&id).iter().flat_map(addresses) {
            lenders.by_address.remove(&(network, address, id));
        }
        self.lenders.take_if(|it| it.ports.is_empty());
    }
}
