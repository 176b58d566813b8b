//! Guests of different tenants have equal addresses, so the kernel knows each by an address of its own.

use std::{
    collections::HashMap,
    net::Ipv4Addr,
    time::{Duration, Instant},
};

use meshgate_model::ObjectRef;

use super::{Peer, namespace::KERNEL};

/// A port without port security may send from any address. Its further ones get no answer.
const MAX_PER_PORT: usize = 256;

/// An alias is given up after this long without a packet either way. No socket lasts that long in silence,
/// so its next user cannot come upon a connection of the last.
const IDLE_TIME: Duration = Duration::from_secs(300);

/// How many addresses follow the kernel's in its /8, short of the broadcast address.
const ADDRESSES: u32 = (1 << 24) - 3;

#[derive(Default)]
pub struct Aliases {
    of_peer: HashMap<Peer, Ipv4Addr>,
    /// Each with the time of its last packet.
    peers: HashMap<Ipv4Addr, (Peer, Instant)>,
    counts: HashMap<ObjectRef, usize>,
    last: u32,
}

impl Aliases {
    /// `None` if the peer has none, and its port has as many as it may.
    pub fn alias_of(&mut self, peer: Peer, now: Instant) -> Option<Ipv4Addr> {
        let alias = self.of_peer.get(&peer).copied().or_else(|| self.add(peer))?;
        self.peers.insert(alias, (peer, now));
        Some(alias)
    }

    pub fn peer_of(&mut self, alias: Ipv4Addr, now: Instant) -> Option<Peer> {
        let (peer, used_at) = self.peers.get_mut(&alias)?;
        *used_at = now;
        Some(*peer)
    }

    pub fn forget_idle(&mut self, now: Instant) {
        for (_, (peer, _)) in self.peers.extract_if(|_, (_, used_at)| now > *used_at + IDLE_TIME) {
            self.of_peer.remove(&peer);
            self.counts.entry(peer.occupant.port).and_modify(|count| *count -= 1);
        }
        self.counts.retain(|_, count| *count > 0);
    }

    fn add(&mut self, peer: Peer) -> Option<Ipv4Addr> {
        let count = Some(self.counts.entry(peer.occupant.port).or_default());
        let count = count.filter(|count| **count < MAX_PER_PORT)?;
        let mut in_turn = (0..ADDRESSES).map(|_| {
            self.last = self.last % ADDRESSES + 1;
            Ipv4Addr::from_bits(KERNEL.to_bits() + self.last)
        });
        let alias = in_turn.find(|alias| !self.peers.contains_key(alias))?;
        *count += 1;
        self.of_peer.insert(peer, alias);
        Some(alias)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::tests::peer, *};

    #[test]
    fn a_port_with_many_addresses_displaces_nobody_and_gets_its_room_back_when_they_idle() {
        let (mut aliases, start) = (Aliases::default(), Instant::now());
        let quiet = peer(1, "10.0.0.5", "192.0.2.1");
        let alias = aliases.alias_of(quiet, start).unwrap();
        let many = |n| Peer { guest: Ipv4Addr::from_bits(n).into(), ..peer(2, "::", "192.0.2.1") };
        let given = (0..1_000).filter_map(|n| aliases.alias_of(many(n), start));
        assert_eq!(given.filter(|&it| it != alias).count(), MAX_PER_PORT);

        assert_eq!(aliases.peer_of(alias, start + IDLE_TIME), Some(quiet));
        let later = start + 3 * IDLE_TIME / 2;
        aliases.forget_idle(later);
        aliases.last = ADDRESSES;
        assert!(aliases.alias_of(many(999), later).is_some_and(|it| it != alias));
        assert_eq!(aliases.peer_of(alias, later), Some(quiet));
    }
}
