//! Later fragments have no ports, so they follow the verdict on their first.

use std::net::IpAddr;

use meshgate_model::{Id, TenantId};
use meshgate_wire::packet::PacketMeta;

use crate::{
    conntrack::{PortIndex, Side},
    fragments::{Datagram, FragmentTable},
    time::Time,
};

/// The most datagrams that a host remembers.
const MAX_DATAGRAMS: usize = 1_024;

/// A local port, whether its VM sent the datagram, and the datagram.
type Key = (PortIndex, bool, Datagram);

/// What was decided for a first fragment.
#[derive(Clone, Copy, Debug)]
pub struct First {
    pub peer: Id,
    /// The VM's address, after any translation.
    pub address: IpAddr,
}

#[derive(Debug, Default)]
pub struct Fragments(FragmentTable<Key, First, MAX_DATAGRAMS>);

impl Fragments {
    /// `packet` is not yet translated, and `address` is what the VM's address will become.
    pub fn remember(
        &mut self,
        (tenant, port_index, side): (TenantId, PortIndex, Side),
        packet: &PacketMeta,
        (peer, address): (Id, IpAddr),
        now: Time,
    ) {
        self.0.insert(tenant, key(port_index, side, packet), First { peer, address }, now);
    }

    pub fn find(
        &self,
        port_index: PortIndex,
        side: Side,
        packet: &PacketMeta,
        now: Time,
    ) -> Option<First> {
        self.0.get(key(port_index, side, packet), now)
    }

    /// Call it before a port's index goes to another port.
    pub fn forget(&mut self, port_index: PortIndex) {
        self.0.retain(|key| key.0 != port_index);
    }
}

fn key(port_index: PortIndex, side: Side, packet: &PacketMeta) -> Key {
    (port_index, side == Side::Vm, Datagram::of(packet))
}
