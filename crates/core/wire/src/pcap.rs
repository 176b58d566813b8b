//! The headers of a pcap file (draft-ietf-opsawg-pcap), for Wireshark to read.

const MAGIC_MICROSECONDS: u32 = 0xa1b2_c3d4;
/// 2.4, as two little-endian halves.
const VERSION: u32 = 4 << 16 | 2;
const SNAP_LENGTH: u32 = 1 << 18;

/// What each record starts with.
#[derive(Clone, Copy, Debug)]
pub enum LinkType {
    /// An Ethernet header.
    Ethernet = 1,
    /// An IP header.
    Raw = 101,
}

/// The start of the file.
pub fn file_header(link: LinkType) -> Vec<u8> {
    [MAGIC_MICROSECONDS, VERSION, 0, 0, SNAP_LENGTH, link as u32].map(u32::to_le_bytes).concat()
}

/// What goes before the first `kept` bytes of a packet that had `length`.
pub fn record_header(unix_us: u64, kept: usize, length: usize) -> impl Iterator<Item = u8> {
    let fields = [unix_us / 1_000_000, unix_us % 1_000_000, kept as u64, length as u64];
    fields.into_iter().flat_map(|field| (field as u32).to_le_bytes())
}
