//! BIG TCP: a guest on a veth may hand over up to 512 KiB at once, which no IP header has a length for.

use super::{
    Framing, GSO_TCP, GSO_TCP_V6, MAX_DEVICE_BYTES, VIRTIO_BYTES, VirtioHeader,
    segment::{MAX_HEADER_BYTES, MAX_SEGMENTS, segment},
};
use crate::packet::{BadPacket, IPV6_BYTES};

/// A hop-by-hop header that has only the option with the packet's length (RFC 2675), after the number of the next header.
const JUMBO: [u8; 3] = [0, 0xc2, 4];
const JUMBO_BYTES: usize = 8;
const NEXT_HEADER_AT: usize = 6;

/// Whether one read of a device is longer than an IP packet can be.
#[inline]
pub fn is_big(read: &[u8]) -> bool {
    read.len() > MAX_DEVICE_BYTES
}

/// Gives `each` the reads of ordinary size that such a one stands for.
#[cold]
pub fn split_big(
    read: &mut [u8],
    framing: Framing,
    mut each: impl FnMut(&mut [u8]),
) -> Result<(), BadPacket> {
    let (virtio, mut frame) = read.split_first_chunk_mut().ok_or(BadPacket::Truncated)?;
    let mut virtio = VirtioHeader::parse(virtio);
    let ip_at = framing.ip_at(frame).ok_or(BadPacket::Field)?;
    let (step, end) = (usize::from(virtio.segment_len), ip_at + IPV6_BYTES);
    if !matches!(virtio.gso, GSO_TCP | GSO_TCP_V6)
        || !(end + JUMBO_BYTES..=step * MAX_SEGMENTS).contains(&frame.len())
    {
        return Err(BadPacket::Field);
    }
    if frame[ip_at] >> 4 == 6
        && frame[ip_at + NEXT_HEADER_AT] == 0
        && frame[end + 1..].starts_with(&JUMBO)
    {
        frame[ip_at + NEXT_HEADER_AT] = frame[end];
        frame.copy_within(..end, JUMBO_BYTES);
        frame = &mut frame[JUMBO_BYTES..];
        virtio.checksum_from = virtio.checksum_from.saturating_sub(JUMBO_BYTES as u16);
    }
    let segment_len = ((usize::from(u16::MAX) - MAX_HEADER_BYTES) / step * step) as u16;
    let mut part = Vec::with_capacity(VIRTIO_BYTES + usize::from(u16::MAX));
    segment(VirtioHeader { segment_len, ..virtio }, frame, ip_at, &mut Vec::new(), |frame| {
        part.clear();
        part.extend(virtio.to_bytes());
        part.extend_from_slice(frame);
        each(&mut part);
    })
}
