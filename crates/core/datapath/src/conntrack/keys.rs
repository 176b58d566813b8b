//! What flows are looked up by.

use meshgate_wire::packet::Tuple;

use super::{Flow, PortIndex};

pub type Key = (u64, u64);

pub fn key(port_index: PortIndex, tuple: Tuple) -> Key {
    let ports = u64::from(tuple.source_port) << 16 | u64::from(tuple.destination_port);
    (
        u64::from(tuple.source.to_bits()) << 32 | u64::from(tuple.destination.to_bits()),
        ports << 24 | u64::from(tuple.protocol) << 16 | u64::from(port_index.0),
    )
}

pub fn destination_key(port_index: PortIndex, tuple: Tuple) -> Key {
    key(port_index, Tuple { source: 0.into(), source_port: 0, ..tuple })
}

pub fn private_key(flow: &Flow) -> Key {
    key(flow.port_index, flow.tuple)
}

pub fn public_key(flow: &Flow) -> Option<Key> {
    flow.public_tuple().map(|tuple| key(flow.port_index, tuple))
}
