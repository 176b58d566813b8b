//! What the pipeline lately decided for each connection, so that its next packets need not ask.
//!
//! A decision reads some thirty places in memory, and an agent that has slept finds them all cold.
//! A shortcut is one place. Any change of config or custody voids them all: most connections are
//! over before the next change, and a longer one pays one decision each way.

use meshgate_model::{HostRef, ObjectRef, Secret, Version};
use meshgate_wire::{
    packet::{Ethernet, Ipv4, Transport, Tuple},
    tunnel::End,
};

use crate::{
    flows::{Bookmark, Side},
    pipeline::Crossing,
};

/// The table grows with the host's flows, of which few are in use at any instant.
const FLOWS_PER_SHORTCUT: usize = 64;
const FEWEST: usize = 16;
const MOST: usize = 1_024;

/// A connection, as its packets show it before they are translated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    port: ObjectRef,
    /// From the VM's end. So without NAT, both directions have one key.
    tuple: Tuple,
}

impl Key {
    /// `None` unless it is a whole TCP segment or UDP datagram.
    #[inline]
    pub fn of(port: ObjectRef, side: Side, packet: &Ipv4<&[u8]>) -> Option<Self> {
        let is_plain = matches!(packet.transport(), Transport::Tcp(_) | Transport::Udp);
        let tuple = if side == Side::Vm { packet.tuple() } else { packet.tuple().reversed() };
        (is_plain && packet.fragment().is_none()).then_some(Self { port, tuple })
    }

    /// A tenant that makes these collide gains nothing: a miss is only the usual way.
    fn hash(&self) -> usize {
        let Tuple { source_port, destination, destination_port, .. } = self.tuple;
        let ports = u32::from(source_port) << 16 | u32::from(destination_port);
        let word = (u64::from(destination.to_bits()) << 32 | u64::from(ports)) ^ self.port.id.0;
        (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - MOST.ilog2())) as usize
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Shortcut {
    pub key: Key,
    pub flow: Bookmark,
    /// Of the tenant.
    pub version: Version,
    pub secret: Secret,
    /// Of the local port's binding.
    pub generation: u64,
    /// Each direction is known once a packet has taken it.
    pub inward: Option<Passed>,
    pub outward: Option<Outward>,
}

/// A packet's way through routers, and the time to live that it had.
#[derive(Clone, Copy, Debug)]
pub struct Passed {
    pub crossing: Crossing,
    pub ttl: u8,
}

impl Passed {
    /// Whether this packet would fare the same.
    pub fn suits(&self, packet: &Ipv4<&[u8]>) -> bool {
        let Crossing { hops, mtu, .. } = self.crossing;
        (hops == 0 || packet.ttl() == self.ttl) && packet.bytes().len() <= mtu.into()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Outward {
    pub passed: Passed,
    /// As the VM sent it.
    pub link: Ethernet,
    pub destination: End,
    /// `None` for a gateway.
    pub to: Option<HostRef>,
}

/// One place for each hash. A newer connection takes it over.
#[derive(Debug, Default)]
pub struct Shortcuts {
    /// Each with the epoch that it was made in.
    places: Vec<Option<(u64, Shortcut)>>,
    epoch: u64,
}

impl Shortcuts {
    /// Call it whenever anything that a decision reads has changed, other than a flow.
    pub fn void_all(&mut self) {
        self.epoch += 1;
    }

    #[inline]
    pub fn find(&self, key: &Key) -> Option<&Shortcut> {
        let (epoch, shortcut) = self.places.get(self.place_of(key))?.as_ref()?;
        (*epoch == self.epoch && shortcut.key == *key).then_some(shortcut)
    }

    /// Keeps what was known of the same flow's other direction. The host has this many `flows`.
    pub fn insert(&mut self, mut new: Shortcut, flows: usize) {
        let wanted = (flows / FLOWS_PER_SHORTCUT).clamp(FEWEST, MOST).next_power_of_two();
        if self.places.len() < wanted {
            self.places = vec![None; wanted];
        }
        if let Some(old) = self.find(&new.key).filter(|old| old.flow == new.flow) {
            (new.inward, new.outward) = (new.inward.or(old.inward), new.outward.or(old.outward));
        }
        let place = self.place_of(&new.key);
        self.places[place] = Some((self.epoch, new));
    }

    fn place_of(&self, key: &Key) -> usize {
        key.hash() & self.places.len().wrapping_sub(1)
    }
}
