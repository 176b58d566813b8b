//! Which [meter](crate::host::meters) a packet counts on.

use meshgate_wire::{
    ledger::Scope,
    offload::Tail,
    packet::{ETHERNET_BYTES, Ip},
    tunnel::End,
};

use super::Executor;
use crate::{
    conntrack::Side,
    host::{commit::FlowUpdate, meters::outside, queue::Entry, verdict::Target},
};

/// The scope of a packet that is not yet translated, unless it is for the outside.
#[inline]
pub(super) fn scope_on_arrival(entry: &Entry, packet: &Ip<&mut [u8]>) -> Scope {
    match entry {
        Entry::Port { header, .. } if header.source == End::OUTSIDE => {
            outside(packet.destination())
        }
        _ => Scope::Inside,
    }
}

impl Executor {
    /// Counts a packet that a port has accepted, and that has been translated.
    #[inline]
    pub(super) fn meter(
        &mut self,
        update: &FlowUpdate,
        (arrival, target): (Scope, &Target),
        packet: &Ip<&mut [u8]>,
    ) {
        let way = match target {
            Target::Host(_, header) if header.destination == End::OUTSIDE => {
                (outside(packet.source()), Side::Vm)
            }
            _ => (arrival, update.side),
        };
        let admission = &self.output.admission;
        let size = (packet.bytes().len(), admission.tail());
        self.meters.count((update.port, update.port_index), way, size, admission.now());
    }

    /// Counts a frame that is copied within its network: once for its sender, and once for each receiver.
    pub(super) fn meter_copy(
        &mut self,
        port: meshgate_model::ObjectRef,
        sender: Side,
        frame: &[u8],
    ) {
        let Some(index) = self.ports.index_of(port) else { return };
        let size = (frame.len().saturating_sub(ETHERNET_BYTES), Tail::default());
        self.meters.count(
            (port, index),
            (Scope::Inside, sender),
            size,
            self.output.admission.now(),
        );
    }
}
