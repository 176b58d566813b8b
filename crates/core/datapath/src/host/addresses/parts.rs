//! What a host says about an address, to its guests and to other agents.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::{
    AddressClaim, Generation, HostRef, Id, Mac, ObjectRef, RangeRequest, TenantId,
};
use meshgate_wire::peer::Message;

use super::PROBE_MAC;
use crate::{
    host::{
        config::Config,
        hints::{Hint, Hints},
        verdict::{Reply, SideEffect},
    },
    ports::{LocalPorts, Phase},
    services::{self, ndp},
    tables::{Ports, Receiver},
    time::Time,
};

/// So many claims fit one datagram, on any underlay.
const CLAIMS_PER_MESSAGE: usize = 24;

/// So many hosts are asked about a silent holder at a time, in a cloud without gateways.
const WITNESSES: usize = 16;

/// What [`Addresses`](super::Addresses) may touch besides its own state. It asks for all else by a [`SideEffect`].
pub struct Parts<'a> {
    pub config: &'a mut Config,
    pub ports: &'a LocalPorts,
    pub hints: &'a mut Hints,
    pub now: Time,
    /// The machine's clock.
    pub uptime: std::time::Duration,
    /// The packet in hand is from the work queue.
    pub is_draining: bool,
    pub effects: &'a mut Vec<SideEffect>,
}

fn announcement(address: IpAddr, mac: Mac) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => services::arp_announcement(address, mac).to_vec(),
        // If the address is a router's, denying that would cost its hearer its routes.
        IpAddr::V6(address) => ndp::advertisement((mac, address), ndp::ALL_NODES, true),
    }
}

impl Parts<'_> {
    pub(super) fn tables(&self, tenant: TenantId) -> Option<&Ports> {
        self.config.tenant(tenant).map(|it| &it.ports)
    }

    pub(super) fn tables_mut(&mut self, tenant: TenantId) -> Option<&mut Ports> {
        self.config.tenants.get_mut(&tenant).map(|it| &mut it.ports)
    }

    /// The network of a port whose guest runs here.
    pub(super) fn network_of_guest(&self, port: ObjectRef) -> Option<Id> {
        let local = self.ports.find(port).filter(|it| it.phase() == Phase::Active)?;
        let network = local.config.as_ref().filter(|it| it.up)?.network;
        self.config.tenant(port.tenant)?.mtu(network).map(|_| network)
    }

    pub(super) fn guests_on(&self, tenant: TenantId, network: Id) -> Vec<ObjectRef> {
        let all = self.ports.of_tenant(tenant).filter_map(|it| Some(self.ports.get(it)?.id()));
        all.filter(|&it| self.network_of_guest(it) == Some(network)).collect()
    }

    pub(super) fn deliver(&mut self, port: ObjectRef, frame: Vec<u8>) {
        self.effects.push(SideEffect::ReportToVm(Reply { port, frame: frame.into() }));
    }

    /// Corrects a guest's cache of neighbours.
    pub(super) fn announce(&mut self, guest: ObjectRef, address: IpAddr, mac: Mac) {
        self.deliver(guest, announcement(address, mac));
    }

    /// The same for the machines on a guest's wire, if it has one.
    pub(super) fn announce_on_wire(&mut self, guest: ObjectRef, address: IpAddr, mac: Mac) {
        let place = self.config.tenant(guest.tenant).zip(self.network_of_guest(guest));
        if let Some(wire) = place.and_then(|(tenant, network)| tenant.wire(network)) {
            self.effects.push(SideEffect::AnnounceOnWire(wire, announcement(address, mac)));
        }
    }

    /// Whether a port or a network has not just been asked for an address.
    pub(super) fn may_ask(&mut self, whom: ObjectRef, address: IpAddr) -> bool {
        self.hints.take(Hint::WhoHas(whom, address), self.now)
    }

    /// Asks a guest whether it has an address. It learns nothing of use from the question.
    pub(super) fn ask_guest(&mut self, guest: ObjectRef, address: IpAddr) {
        let frame = match address {
            IpAddr::V4(it) => {
                services::arp_request((PROBE_MAC, Ipv4Addr::UNSPECIFIED), it).to_vec()
            }
            IpAddr::V6(it) => ndp::solicitation((PROBE_MAC, PROBE_MAC.link_local()), it),
        };
        self.deliver(guest, frame);
    }

    pub(super) fn send(&mut self, to: HostRef, about: ObjectRef, message: &Message) {
        self.effects.push(SideEffect::Send(to, about, message.clone()));
    }

    /// Sends a message about each of those ports to its host, unless that is this one. `payer` is charged.
    pub(super) fn send_to_each(
        &mut self,
        payer: ObjectRef,
        mut receivers: Vec<Receiver>,
        message: Message,
    ) {
        let own = self.config.id().and_then(|me| self.config.hosts.slot_of(me));
        receivers.retain(|it| Some(it.host) != own);
        self.effects.push(SideEffect::SendToEach(payer, receivers, message));
    }

    /// Every host of a tenant may route to any of its networks, so all of them are told.
    pub(super) fn tell_hosts(&mut self, about: ObjectRef, message: Message) {
        let hosts = self.tables(about.tenant).map(Ports::hosts).unwrap_or_default();
        let receivers = hosts.into_iter().map(|host| Receiver { host, port: about.id });
        self.send_to_each(about, receivers.collect(), message);
    }

    pub(super) fn tell_gateways(&mut self, about: ObjectRef, message: &Message) {
        for (&id, &tunnel) in &self.config.fleet.gateways {
            self.effects.push(SideEffect::Send(HostRef { id, tunnel }, about, message.clone()));
        }
    }

    /// Has the gateways, or else a few of the tenant's other hosts, ask a holder whose host is silent.
    pub(super) fn call_witnesses(&mut self, holder: ObjectRef, address: IpAddr, panel: u32) {
        if !self.config.fleet.gateways.is_empty() {
            return self.tell_gateways(holder, &Message::WhoHas { address });
        }
        let Some(tables) = self.tables(holder.tenant) else { return };
        let own = self.config.id().and_then(|me| self.config.hosts.slot_of(me));
        let parties = [own, tables.get(holder.id).and_then(|it| Some(it.receiver()?.host))];
        let others = tables.hosts().into_iter().filter(|&it| !parties.contains(&Some(it)));
        let receivers =
            panel_of(others.collect(), panel).map(|host| Receiver { host, port: holder.id });
        self.send_to_each(holder, receivers.collect(), Message::Witness { address });
    }

    pub(super) fn spread(&mut self, port: ObjectRef, claims: &[AddressClaim]) {
        for claims in claims.chunks(CLAIMS_PER_MESSAGE) {
            let message = Message::Claims { claims: claims.to_vec() };
            self.tell_gateways(port, &message);
            self.tell_hosts(port, message);
        }
    }

    pub(super) fn save(&mut self, port: ObjectRef, claim: AddressClaim) {
        let seen = self.config.tenant(port.tenant).map(|it| it.version).unwrap_or_default();
        let request = RangeRequest {
            claim: Some(claim),
            ..RangeRequest::about(port, Generation::NONE, seen)
        };
        self.effects.push(SideEffect::AskStore(request.into()));
    }
}

/// Each panel is spread over all the `hosts`, since neighbours fail together, and each host is on one of the first few.
fn panel_of<T>(hosts: Vec<T>, number: u32) -> impl Iterator<Item = T> {
    let panels = hosts.len().div_ceil(WITNESSES).max(1);
    hosts.into_iter().skip(number as usize % panels).step_by(panels)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_host_is_a_witness_in_turn() {
        for count in [0, 4, 16, 17, 100] {
            let panel = |number| Vec::from_iter(panel_of(Vec::from_iter(0..count), number));
            assert!((0..7).all(|it| panel(it).len() <= WITNESSES));
            assert_eq!(std::collections::BTreeSet::from_iter((0..7).flat_map(panel)).len(), count);
        }
    }
}
