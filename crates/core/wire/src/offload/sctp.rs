//! SCTP's checksum and segmentation (RFC 9260), which a veth offers and virtio does not.

use crate::packet::{self, BadPacket, ETHERNET_BYTES, Ipv4, be16, put16};

pub(super) const PROTOCOL: u8 = 132;

/// No other protocol has its checksum there.
pub(super) const CHECKSUM_AT: usize = 8;

const HEADER_BYTES: usize = 12;
const CHUNK_HEADER_BYTES: usize = 4;

/// It signs the rest of its packet, whose end is no longer known (RFC 4895).
const AUTH_CHUNK: u8 = 15;

/// So many bytes of chunks fit on every network. A longer chunk goes alone, as the guest has sized it.
const BUNDLE_BYTES: usize = 480;

pub(super) fn fill_checksum(sctp: &mut [u8]) -> Option<()> {
    sctp.get_mut(CHECKSUM_AT..HEADER_BYTES)?.fill(0);
    let crc = crc32c::crc32c(sctp);
    sctp[CHECKSUM_AT..HEADER_BYTES].copy_from_slice(&crc.to_le_bytes());
    Some(())
}

/// Cuts an Ethernet frame between its chunks.
pub(super) fn segment(
    frame: &[u8],
    scratch: &mut Vec<u8>,
    mut each: impl FnMut(&mut [u8]),
) -> Result<(), BadPacket> {
    let whole = Ipv4::parse(&frame[ETHERNET_BYTES..])?;
    let mut chunks = whole.payload().get(HEADER_BYTES..).filter(|it| !it.is_empty());
    let headers = frame.get(..ETHERNET_BYTES + whole.header_len() + HEADER_BYTES);
    let (headers, rest) = headers.zip(chunks.as_mut()).ok_or(BadPacket::Truncated)?;
    while !rest.is_empty() {
        let bundle = rest.split_off(..bundle_len(rest)?).ok_or(BadPacket::Truncated)?;
        scratch.clear();
        scratch.extend_from_slice(headers);
        scratch.extend_from_slice(bundle);
        let (ip, sctp) = scratch[ETHERNET_BYTES..].split_at_mut(whole.header_len());
        put16(ip, 2, (ip.len() + sctp.len()) as u16);
        packet::fill_checksum(ip);
        fill_checksum(sctp);
        each(scratch);
    }
    Ok(())
}

/// The bytes of the first chunks, which go in one packet.
fn bundle_len(chunks: &[u8]) -> Result<usize, BadPacket> {
    let mut end = 0;
    while end < chunks.len() {
        let header = chunks.get(end..end + CHUNK_HEADER_BYTES).ok_or(BadPacket::Truncated)?;
        let length = usize::from(be16(header, 2));
        if length < CHUNK_HEADER_BYTES || header[0] == AUTH_CHUNK {
            return Err(BadPacket::Field);
        }
        if end > 0 && end + length > BUNDLE_BYTES {
            break;
        }
        end += length.next_multiple_of(4);
    }
    Ok(end)
}
