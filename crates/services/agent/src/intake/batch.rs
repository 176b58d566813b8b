//! Packets that come too few at a time for a turn at the lock of their own, or that have been cut from a larger one.

use std::{net::SocketAddr, time::Duration};

use super::packet::Packet;
use crate::role::Origin;

/// They are copies, so that the next source can be read meanwhile.
#[derive(Default)]
pub struct Batch {
    bytes: Vec<u8>,
    entries: Vec<Entry>,
    /// How many have been taken.
    taken: usize,
}

struct Entry {
    from: From,
    came: Duration,
    doubt: Duration,
    is_decrypted: bool,
    end: usize,
}

/// An [`Origin`] without the room for a proof.
#[derive(Clone, Copy)]
enum From {
    Tunnel(SocketAddr),
    Device(usize),
}

impl Batch {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.taken == self.entries.len()
    }

    /// Returns `false` for a packet that cannot be part of a batch.
    pub fn push(&mut self, packet: &Packet) -> bool {
        let Packet { origin, came, doubt, is_decrypted, tail: None, .. } = *packet else {
            return false;
        };
        let from = match origin {
            Origin::Tunnel(address) => From::Tunnel(address),
            Origin::Device(number) => From::Device(number),
            _ => return false,
        };
        if self.is_empty() {
            self.bytes.clear();
            self.entries.clear();
            self.taken = 0;
        }
        self.bytes.extend_from_slice(packet.bytes);
        self.entries.push(Entry { from, came, doubt, is_decrypted, end: self.bytes.len() });
        true
    }

    pub fn take(&mut self) -> Option<Packet<'_>> {
        let &Entry { from, came, doubt, is_decrypted, end } = self.entries.get(self.taken)?;
        let start = self.entries[..self.taken].last().map_or(0, |it| it.end);
        self.taken += 1;
        let origin = match from {
            From::Tunnel(address) => Origin::Tunnel(address),
            From::Device(number) => Origin::Device(number),
        };
        Some(Packet {
            doubt,
            is_decrypted,
            ..Packet::new(origin, &mut self.bytes[start..end], came)
        })
    }
}
