//! Which [meter](crate::host::meters) a packet counts on.

use std::net::{IpAddr, Ipv4Addr};

use meshgate_model::ObjectRef;
use meshgate_wire::{
    ledger::Scope,
    offload::Tail,
    packet::{Ip, vlan},
    tunnel::End,
};

use super::{
    commit::FlowUpdate,
    config::Config,
    meters::{Meters, outside},
    queue::Entry,
    verdict::Target,
    view::Frame,
};
use crate::{
    conntrack::{PortIndex, Side},
    overload::Admission,
    ports::LocalPorts,
};

/// The meters, with all that says which of them a packet counts on.
pub struct Metering<'a> {
    pub meters: &'a mut Meters,
    pub config: &'a Config,
    pub ports: &'a LocalPorts,
    /// It has the time, and the tail of the packet in hand.
    pub admission: &'a Admission,
}

impl Metering<'_> {
    /// The scope of a port's packet that is not yet translated, unless it is for the outside.
    #[inline(always)]
    pub fn scope_on_arrival(
        &self,
        port: ObjectRef,
        entry: &Entry,
        packet: &Ip<&mut [u8]>,
    ) -> Scope {
        match entry {
            Entry::Port { header, .. } if header.source == End::OUTSIDE => {
                outside(packet.destination())
            }
            Entry::Wire { .. } => self.scope_on_wire(port, packet.destination()),
            _ => Scope::Inside,
        }
    }

    /// Any address but a fixed IP counts under the first of those, or a guest could make meters without end.
    fn scope_on_wire(&self, port: ObjectRef, address: IpAddr) -> Scope {
        let fixed =
            self.config.tenant(port.tenant).into_iter().flat_map(|it| it.ports.fixed_ips(port.id));
        let own = fixed.filter(IpAddr::is_ipv4).min_by_key(|&it| it != address);
        outside(if address.is_ipv4() {
            own.unwrap_or(Ipv4Addr::UNSPECIFIED.into())
        } else {
            address
        })
    }

    /// Counts a packet that a port has accepted, and that has been translated.
    #[inline(always)]
    pub fn count(
        &mut self,
        update: &FlowUpdate,
        (arrival, target): (Scope, &Target),
        packet: &Ip<&mut [u8]>,
    ) {
        let way = match target {
            Target::Host(_, header) if header.destination == End::OUTSIDE => {
                (outside(packet.source()), Side::Vm)
            }
            Target::Wire(..) => (self.scope_on_wire(update.port, packet.source()), Side::Vm),
            _ => (arrival, update.side),
        };
        let size = (packet.bytes().len(), self.admission.tail());
        self.count_on_meter((update.port, update.port_index), way, size);
    }

    /// Counts a frame that a port gets without a flow: a copy, or any from the wire if it has no port security.
    pub fn count_delivery(&mut self, port: ObjectRef, entry: &Entry, bytes: &mut [u8]) {
        let frame = Frame::parse(bytes);
        let is_unicast = frame.link.is_some_and(|it| !it.destination.is_group());
        match (entry, frame.packet(), self.ports.index_of(port)) {
            (Entry::Wire { .. }, Some(packet), Some(index)) if is_unicast => {
                let way = (self.scope_on_wire(port, packet.destination()), Side::Peer);
                let size = (packet.bytes().len(), self.admission.tail());
                self.count_on_meter((port, index), way, size);
            }
            _ => self.count_copy(port, Side::Peer, bytes),
        }
    }

    /// Counts an IP packet that is copied within its network, also in a guest's own VLAN: once for its sender, and once for each receiver.
    pub fn count_copy(&mut self, port: ObjectRef, sender: Side, bytes: &[u8]) {
        let Some(index) = self.ports.index_of(port) else { return };
        let Some((ether_type, start)) = vlan::payload(bytes) else { return };
        let Ok(packet) = Ip::parse(ether_type, &bytes[start..]) else { return };
        let size = (packet.bytes().len(), Tail::default());
        self.count_on_meter((port, index), (Scope::Inside, sender), size);
    }

    #[inline(always)]
    fn count_on_meter(
        &mut self,
        (port, index): (ObjectRef, PortIndex),
        way: (Scope, Side),
        size: (usize, Tail),
    ) {
        let payer = || {
            let project = self.ports.get(index)?.config.as_ref()?.project();
            Some(project.guest().unwrap_or(port.tenant))
        };
        self.meters.count((port, index), way, size, self.admission.now(), payer);
    }
}
