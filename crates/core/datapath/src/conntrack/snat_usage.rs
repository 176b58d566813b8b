//! What source NAT needs to know of the flows that exist. It is rebuilt from them at each start.
//!
//! Source NAT is only for IPv4, so these maps have IPv4's small keys.

use std::net::{Ipv4Addr, SocketAddrV4};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_wire::packet::{FlowKey, Tuple, protocol};

use super::{Flow, NatKind, PortIndex, Side};

/// Each map has at most one entry for each flow in the table.
pub struct SnatUsage {
    /// How many public ports each VM uses towards each destination.
    by_destination: HashMap<Destination, u32, FixedState>,
    /// The public port of each UDP socket, so that its next flow can have the same (RFC 4787's
    /// endpoint-independent mapping).
    by_socket: HashMap<Socket, Mapping, FixedState>,
}

type Destination = (PortIndex, u8, Ipv4Addr, u16);
type Socket = (PortIndex, Ipv4Addr, u16);

struct Mapping {
    /// That of the socket's first flow.
    public: SocketAddrV4,
    flows: u32,
}

impl SnatUsage {
    pub fn new(seed: u64) -> Self {
        Self {
            by_destination: HashMap::with_hasher(FixedState::with_seed(seed)),
            by_socket: HashMap::with_hasher(FixedState::with_seed(seed)),
        }
    }

    /// How many public ports are taken towards the destination of a packet that the VM sends. It
    /// includes those of flows that have expired and have yet to be swept.
    pub fn ports_towards(&self, port_index: PortIndex, key: FlowKey) -> u32 {
        let count =
            key.ipv4().and_then(|tuple| self.by_destination.get(&destination(port_index, tuple)));
        count.copied().unwrap_or(0)
    }

    /// How the outside already sees the UDP socket that sends this packet.
    pub fn mapping(&self, port_index: PortIndex, key: FlowKey) -> Option<SocketAddrV4> {
        self.by_socket.get(&socket(port_index, key.ipv4()?)?).map(|mapping| mapping.public)
    }

    pub(super) fn add(&mut self, flow: &Flow) {
        let Some((tuple, public)) = source_nat(flow) else { return };
        *self.by_destination.entry(destination(flow.port_index, tuple)).or_default() += 1;
        if let Some(socket) = socket(flow.port_index, tuple) {
            self.by_socket.entry(socket).or_insert(Mapping { public, flows: 0 }).flows += 1;
        }
    }

    pub(super) fn remove(&mut self, flow: &Flow) {
        let Some((tuple, _)) = source_nat(flow) else { return };
        let entry = self.by_destination.entry(destination(flow.port_index, tuple));
        entry.and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
        if let Some(socket) = socket(flow.port_index, tuple) {
            self.by_socket.entry(socket).and_replace_entry_with(|_, mapping| {
                (mapping.flows > 1).then(|| Mapping { flows: mapping.flows - 1, ..mapping })
            });
        }
    }
}

/// What the VM sends, and the public address and port that it gets.
fn source_nat(flow: &Flow) -> Option<(Tuple, SocketAddrV4)> {
    if flow.nat != Some(NatKind::Source) {
        return None;
    }
    flow.sent_by(Side::Vm).ipv4().zip(flow.public())
}

fn destination(port_index: PortIndex, tuple: Tuple) -> Destination {
    (port_index, tuple.protocol, tuple.destination, tuple.destination_port)
}

fn socket(port_index: PortIndex, tuple: Tuple) -> Option<Socket> {
    (tuple.protocol == protocol::UDP).then_some((port_index, tuple.source, tuple.source_port))
}
