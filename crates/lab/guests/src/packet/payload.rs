//! The bytes of each message. They follow from the packet's header, so the receiver can compare
//! them, and they differ from packet to packet, so that one packet's bytes in another are noticed.

use meshgate_workload::Protocol;

use super::{LONGEST_ECHO_BYTES, MARK_BYTES, Segment};

/// Every stream repeats after this many bytes. It is small, to stay in the CPU's cache.
const PERIOD: usize = 1024;

static NOISE: [u8; PERIOD + LONGEST_ECHO_BYTES as usize] = {
    let (mut bytes, mut at) = ([0; _], 0);
    while at < bytes.len() {
        let seed = ((at % PERIOD) as u32 + 1).wrapping_mul(0x9e37_79b9);
        bytes[at] = ((seed ^ seed >> 15).wrapping_mul(0x85eb_ca6b) >> 24) as u8;
        at += 1;
    }
    bytes
};

/// What follows the segment's headers and its mark.
pub(super) fn of(segment: &Segment) -> &'static [u8] {
    let bytes = usize::from(segment.bytes.min(LONGEST_ECHO_BYTES));
    let (position, bytes) = match segment.protocol {
        Protocol::Tcp => (segment.sequence, bytes),
        Protocol::Udp | Protocol::Icmp => (segment.mark.serial, bytes.saturating_sub(MARK_BYTES)),
    };
    &NOISE[position as usize % PERIOD..][..bytes]
}
