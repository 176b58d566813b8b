//! Reads a busy device through a mapped ring, and the few frames that must not go there through its socket.
//!
//! A ring drops a frame whose offload no virtio header can express, and on most kernels takes no other after it.
//! So it gets only frames that cannot have such an offload. The two are merged by their timestamps, which keeps their order.

use std::io::{self, ErrorKind};

use meshgate_sys::{
    Note,
    packet_ring::{PacketRing, Rule, step},
    tun,
    udp::Inbox,
};
use meshgate_wire::{offload::is_cut_finely, packet::protocol};

use super::{Buffers, Reading, link::Link};

/// From `linux/filter.h`.
const LOAD: u32 = 0x20;
const LOAD_HALF: u32 = 0x28;
const LOAD_BYTE: u32 = 0x30;
const LOAD_LENGTH: u32 = 0x80;
const IF_EQUAL: u32 = 0x15;
const IF_GREATER: u32 = 0x25;
const IF_ANY_BIT: u32 = 0x45;
const RETURN: u32 = 0x06;
const ETHER_TYPE: u32 = 0xffff_f000;

/// Linux fragments no shorter packet, whatever it hears of a path.
const MIN_IPV4_MTU: u32 = 552;
const MIN_IPV6_MTU: u32 = 1_280;

/// TCP, and UDP that its guest cannot have left to be fragmented.
pub const EXPRESSIBLE: [Rule; 17] = [
    step(LOAD, 0, 0, ETHER_TYPE),
    step(IF_EQUAL, 8, 0, 0x86dd),
    step(IF_EQUAL, 0, 13, 0x0800),
    step(LOAD_BYTE, 0, 0, 9),
    step(IF_EQUAL, 10, 0, protocol::TCP as u32),
    step(IF_EQUAL, 0, 10, protocol::UDP as u32),
    // It may not be fragmented, or is a fragment.
    step(LOAD_HALF, 0, 0, 6),
    step(IF_ANY_BIT, 7, 0, 0x7fff),
    step(LOAD_LENGTH, 0, 0, 0),
    step(IF_GREATER, 6, 5, MIN_IPV4_MTU),
    // IPv6.
    step(LOAD_BYTE, 0, 0, 6),
    step(IF_EQUAL, 3, 0, protocol::TCP as u32),
    step(IF_EQUAL, 0, 3, protocol::UDP as u32),
    step(LOAD_LENGTH, 0, 0, 0),
    step(IF_GREATER, 1, 0, MIN_IPV6_MTU),
    step(RETURN, 0, 0, 1),
    step(RETURN, 0, 0, 0),
];

pub const NONE: [Rule; 1] = [step(RETURN, 0, 0, 0)];

/// The kernel is asked for its drops after so many frames. So a ring that it finds empty then has not been full since.
const COUNTED_FRAMES: usize = PacketRing::FRAMES / 2;

pub struct Ring {
    ring: PacketRing,
    /// The socket's oldest frame waits in `bytes` for those of the ring that came before it.
    held: Option<Held>,
    bytes: Vec<u8>,
    /// How many frames the ring has given since the kernel was asked for its drops.
    uncounted: usize,
}

#[derive(Clone, Copy)]
struct Held {
    note: Note,
    is_bare: bool,
}

impl Ring {
    pub fn new(ring: PacketRing) -> Self {
        Self { ring, held: None, bytes: Vec::new(), uncounted: 0 }
    }

    pub fn read(&mut self, link: &Link, into: &mut Buffers<'_>) -> io::Result<Reading> {
        let (frames, before) = (&mut *into.frames, self.uncounted);
        let (mut reading, mut is_socket_used) = (Reading::default(), false);
        // First, so that any frame which the guest has sent before these is found in the socket.
        let mut waiting = self.ring.waiting(frames.room());
        self.hold_next(link, into.inbox)?;
        loop {
            reading.has_more = frames.room() == 0
                || reading.overflows as usize >= frames.room()
                || reading.ends_bare
                || frames.last().is_some_and(is_cut_finely);
            if reading.has_more {
                break;
            }
            match self.held {
                Some(held) if self.ring.next_came().is_none_or(|it| it > held.note.came) => {
                    frames.push(held.note, &self.bytes);
                    (self.held, reading.ends_bare, is_socket_used) = (None, held.is_bare, true);
                    waiting = self.ring.waiting(frames.room());
                    self.hold_next(link, into.inbox)?;
                }
                None if waiting == 0 => break,
                _ => {
                    reading.overflows += u64::from(!self.ring.take(frames)?);
                    (self.uncounted, waiting) = (self.uncounted + 1, waiting.saturating_sub(1));
                }
            }
        }
        if is_socket_used && reading.has_more {
            reading.overflows += u64::from(tun::take_overflows(&link.socket)?);
        }
        if self.uncounted == before || self.uncounted >= COUNTED_FRAMES {
            self.count_drops(link, &mut reading)?;
        }
        Ok(reading)
    }

    fn hold_next(&mut self, link: &Link, inbox: &mut Inbox) -> io::Result<()> {
        if self.held.is_some() {
            return Ok(());
        }
        match link.peek_and_read(inbox) {
            Ok(is_bare) => {
                self.held = inbox.last_note().map(|note| Held { note, is_bare });
                inbox.drain().for_each(|it| (*it.bytes).clone_into(&mut self.bytes));
                Ok(())
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn count_drops(&mut self, link: &Link, reading: &mut Reading) -> io::Result<()> {
        let drops = u64::from(tun::take_overflows(self.ring.socket())?);
        let may_have_been_full =
            std::mem::take(&mut self.uncounted) >= COUNTED_FRAMES || self.ring.waiting(1) > 0;
        if may_have_been_full {
            reading.overflows += drops;
        } else if drops > 0 {
            // Its guest has asked for an offload that makes no sense for such a frame.
            reading.inexpressible += drops;
            link.orders.iter().for_each(|it| it.give_ring_up());
        }
        Ok(())
    }
}
