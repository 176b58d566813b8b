//! The public port of each UDP socket behind source NAT, so that its next flow can have the same
//! (RFC 4787's endpoint-independent mapping). It is an index, rebuilt from the flows at each start.

use std::net::SocketAddrV4;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_wire::packet::{Tuple, protocol};

use super::{Flow, NatKind, PortIndex};

/// Has at most one entry for each flow in the table.
pub struct Mappings(HashMap<u64, Mapping, FixedState>);

struct Mapping {
    /// That of the socket's first flow.
    public: SocketAddrV4,
    flows: u32,
}

impl Mappings {
    pub fn new(seed: u64) -> Self {
        Self(HashMap::with_hasher(FixedState::with_seed(seed)))
    }

    /// How the outside already sees the socket that sends `tuple`.
    pub fn get(&self, port_index: PortIndex, tuple: Tuple) -> Option<SocketAddrV4> {
        self.0.get(&socket(port_index, tuple)?).map(|mapping| mapping.public)
    }

    pub fn add(&mut self, flow: &Flow) {
        if let Some((socket, public)) = translated_socket(flow) {
            self.0.entry(socket).or_insert(Mapping { public, flows: 0 }).flows += 1;
        }
    }

    pub fn remove(&mut self, flow: &Flow) {
        if let Some((socket, _)) = translated_socket(flow) {
            self.0.entry(socket).and_replace_entry_with(|_, mapping| {
                (mapping.flows > 1).then(|| Mapping { flows: mapping.flows - 1, ..mapping })
            });
        }
    }
}

fn socket(port_index: PortIndex, tuple: Tuple) -> Option<u64> {
    let (address, port) = (u64::from(tuple.source.to_bits()), u64::from(tuple.source_port));
    (tuple.protocol == protocol::UDP)
        .then_some(address << 32 | port << 16 | u64::from(port_index.0))
}

fn translated_socket(flow: &Flow) -> Option<(u64, SocketAddrV4)> {
    let nat = flow.nat.filter(|nat| nat.kind == NatKind::Source)?;
    Some((socket(flow.port_index, flow.tuple)?, nat.public))
}
