//! Where a host's outputs go.

use std::{net::SocketAddr, time::Duration};

use meshgate_model::{ObjectRef, RangeRequest, Run, Version};
use meshgate_wire::{
    offload::{Burst, Tail},
    proxy::Occupant,
    stream::Want,
    tunnel::Outgoing,
};

/// Takes the datapath's outputs. No call may block.
pub trait Sink {
    /// An Ethernet frame for the VM on a port of this host.
    fn deliver(&mut self, port: ObjectRef, frame: &[u8]);

    /// One UDP datagram for another agent.
    fn tunnel(&mut self, to: SocketAddr, packet: Outgoing<'_>);

    /// An Ethernet frame from this guest, for the host's proxy.
    fn send_to_proxy(&mut self, _from: Occupant, _frame: Vec<u8>) -> Result<(), crate::DropReason> {
        Err(crate::DropReason::NoProxy)
    }

    /// Every segment of the burst in hand, for a VM. Returns `false` if they must go one by one.
    fn deliver_burst(&mut self, _port: ObjectRef, _burst: Burst) -> bool {
        false
    }

    /// Keeps a frame with its tail, and gives it to [`Host::resume`](crate::Host::resume) at that time.
    fn delay(
        &mut self,
        _: crate::Delayed,
        _: (&[u8], Tail),
        _until: Duration,
    ) -> Result<(), crate::DropReason> {
        Err(crate::DropReason::QosLimit)
    }

    /// An untagged Ethernet frame for a physical network.
    fn send_to_wire(&mut self, _wire: crate::Wire, _frame: &[u8]) -> Result<(), crate::DropReason> {
        Err(crate::DropReason::NoPhysicalNetwork)
    }

    /// As [`deliver_burst`](Self::deliver_burst), for a physical network.
    fn send_burst_to_wire(&mut self, _wire: crate::Wire, _burst: Burst) -> bool {
        false
    }

    /// `None` if packets for other agents must go one by one.
    fn burst_tunnel(&mut self) -> Option<&mut dyn crate::BurstTunnel> {
        None
    }

    /// A verdict that a firewall log selects.
    fn log_firewall(&mut self, _event: FirewallEvent) {}

    /// A hint for the relay. It may be lost.
    fn want(&mut self, want: Want);

    /// A request for the relay. It may be lost, and is repeated while it matters.
    fn ask_ranges(&mut self, ask: RangeRequest);

    /// The port that is about to be [placed](Self::port_placed) has kept this id of Neutron's, which names its device.
    fn port_imported(&mut self, _port: ObjectRef, _id: uuid::Uuid, _is_switched: bool) {}

    /// From now on a port's frames are in this VLAN of that parent's device. With `None`, it needs its own.
    fn port_trunked(&mut self, _port: ObjectRef, _place: Option<(ObjectRef, u16)>) {}

    /// A port is bound or prepared here, with this [`placement`](meshgate_model::Port::placement).
    /// With `None`, it no longer has any use for this host.
    fn port_placed(&mut self, port: ObjectRef, placement: Option<Version>);

    /// Another host asks for the table of the run with this id, which this host has never been told of. If the
    /// hook has reported it, use the report up as for [`Host::attach`](crate::Host::attach), and return it.
    fn take_report(&mut self, _port: ObjectRef, _run: u64) -> Option<Run> {
        None
    }

    /// Has the host's proxy make a request, and give its result to [`Host::end_check`](crate::Host::end_check).
    fn check_http(&mut self, _check: meshgate_wire::proxy::Check) -> Result<(), crate::DropReason> {
        Err(crate::DropReason::NoProxy)
    }

    /// A frame that a guest answers if it is on the port's TAP. An emulated VM says by itself where it is.
    fn probe_device(&mut self, _port: ObjectRef, _frame: &[u8]) {}

    /// The same for an emulated VM too, since it cannot know that its host waits for a frame.
    fn probe_guest(&mut self, port: ObjectRef, frame: &[u8]) {
        self.probe_device(port, frame);
    }
}

/// A connection that a port's rules have accepted, or a packet that they have dropped.
#[derive(Clone, Copy, Debug)]
pub struct FirewallEvent {
    /// Whose rules.
    pub port: uuid::Uuid,
    /// The log that selects it.
    pub log: uuid::Uuid,
    /// Or else it was dropped.
    pub is_accepted: bool,
    /// Whether the port's VM sent it.
    pub is_egress: bool,
    /// As it came, before any translation.
    pub packet: meshgate_wire::packet::FlowKey,
    /// How many of the tenant's were left out since the last.
    pub skipped: u64,
}
