//! The frames of physical networks.

use meshgate_model::ObjectRef;
use meshgate_wire::packet::{Ethernet, vlan};

use crate::{
    Arrival, Host, Sink,
    tables::{PhysicalNetwork, Wire},
};

impl Host {
    /// An Ethernet frame from the device of a physical network, with its VLAN tag if it has one.
    pub fn from_wire(
        &mut self,
        network: PhysicalNetwork,
        frame: &mut [u8],
        arrival: impl Into<Arrival>,
        sink: &mut impl Sink,
    ) {
        let arrival = arrival.into();
        self.wake(arrival.now, sink);
        self.executor.run_from_wire(network, frame, arrival, sink);
    }

    /// The local port whose own MAC such a frame is for.
    pub fn receiver_on_wire(&self, network: PhysicalNetwork, frame: &[u8]) -> Option<ObjectRef> {
        let wire = Wire { network, vlan: vlan::number(frame) };
        self.executor.bridge.members.with_mac(wire, Ethernet::parse(frame).ok()?.destination)
    }
}
