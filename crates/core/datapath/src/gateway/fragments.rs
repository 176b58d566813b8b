//! Fragments on their way to a shared address, where only the first says which VM they are for.
//!
//! This is a cache, not connection state: losing it loses the datagrams in flight and no more. It
//! needs a datagram's fragments to reach one gateway, which routers that hash on addresses ensure.

use std::{hash::BuildHasher, net::Ipv4Addr, time::Duration};

use foldhash::quality::FixedState;
use meshgate_model::ObjectRef;
use meshgate_wire::packet::Ipv4;

use super::hold::Hold;

/// Each datagram has one slot that it may sit in, and displaces whatever is there.
const SLOTS: usize = 8192;
const LIFETIME: Duration = Duration::from_secs(2);

/// What the fragments of one datagram share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Datagram {
    source: Ipv4Addr,
    destination: Ipv4Addr,
    protocol: u8,
    identification: u16,
}

impl Datagram {
    pub fn of(packet: Ipv4<&[u8]>) -> Self {
        Self {
            source: packet.source(),
            destination: packet.destination(),
            protocol: packet.protocol(),
            identification: packet.identification(),
        }
    }
}

pub(super) struct Fragments {
    hasher: FixedState,
    /// Empty until the first fragment.
    slots: Vec<Option<(Datagram, ObjectRef, Duration)>>,
    /// Fragments that overtook their first.
    pub early: Hold<Datagram, ()>,
}

impl Fragments {
    pub fn new(seed: u64) -> Self {
        Self { hasher: FixedState::with_seed(seed), slots: Vec::new(), early: Hold::default() }
    }

    pub fn remember(&mut self, datagram: Datagram, owner: ObjectRef, now: Duration) {
        self.slots.resize(SLOTS, None);
        let index = self.index(datagram);
        self.slots[index] = Some((datagram, owner, now + LIFETIME));
    }

    pub fn owner(&self, datagram: Datagram, now: Duration) -> Option<ObjectRef> {
        let (held, owner, until) = (*self.slots.get(self.index(datagram))?)?;
        (held == datagram && now < until).then_some(owner)
    }

    fn index(&self, datagram: Datagram) -> usize {
        self.hasher.hash_one(datagram) as usize % SLOTS
    }
}
