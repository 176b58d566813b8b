//! Reads the pcap file in which an agent keeps a sample of the tunnel packets that it sends.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom},
    net::{IpAddr, SocketAddr},
    path::Path,
};

/// Larger than any record that a sound file has.
const MAX_RECORD_BYTES: u32 = 1 << 18;
const FILE_HEADER_BYTES: u64 = 24;
const RECORD_HEADER_BYTES: u64 = 16;
const LINK_ETHERNET: u32 = 1;

/// One tunnel packet, without its outer headers.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    /// Where it went.
    pub to: SocketAddr,
    /// When, in whole seconds since 1970.
    pub unix_s: u64,
    /// As much of it as was kept.
    pub bytes: &'a [u8],
    /// Whether that is all of it.
    pub is_whole: bool,
}

impl Datagram<'_> {
    /// Whether it is the clear copy that follows each encrypted packet, with a header of Geneve's version 0.
    pub fn is_clear(&self) -> bool {
        self.bytes.first().is_some_and(|first| first >> 6 == 0)
    }
}

/// How far a file that is still growing has been read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Capture {
    records_bytes: u64,
}

impl Capture {
    /// Gives `each` what has been added since the last call. A last record that is cut short waits.
    pub fn read_on(&mut self, pcap: &Path, mut each: impl FnMut(Datagram<'_>)) -> io::Result<()> {
        let mut file = BufReader::new(File::open(pcap)?);
        let Some([magic, .., link]) = read_words::<6>(&mut file)? else { return Ok(()) };
        if !matches!(magic, 0xa1b2_c3d4 | 0xa1b2_3c4d) {
            return Err(io::Error::other("not a little-endian pcap file"));
        }
        file.seek(SeekFrom::Start(FILE_HEADER_BYTES + self.records_bytes))?;
        let mut record = Vec::new();
        while let Some([unix_s, _, kept, whole]) = read_words(&mut file)? {
            record.clear();
            file.by_ref().take(kept.min(MAX_RECORD_BYTES).into()).read_to_end(&mut record)?;
            if record.len() < kept as usize {
                break;
            }
            self.records_bytes += RECORD_HEADER_BYTES + u64::from(kept);
            let packet = record.get(if link == LINK_ETHERNET { 14 } else { 0 }..);
            if let Some((to, bytes)) = packet.and_then(unwrap) {
                each(Datagram { to, unix_s: unix_s.into(), bytes, is_whole: kept == whole });
            }
        }
        Ok(())
    }
}

/// Where an outer IP packet goes, and its UDP payload.
fn unwrap(packet: &[u8]) -> Option<(SocketAddr, &[u8])> {
    let (address, udp) = match packet.first()? >> 4 {
        4 => (IpAddr::from(*packet.get(16..)?.first_chunk::<4>()?), packet.get(20..)?),
        _ => (IpAddr::from(*packet.get(24..)?.first_chunk::<16>()?), packet.get(40..)?),
    };
    let port = u16::from_be_bytes(*udp.get(2..)?.first_chunk()?);
    Some((SocketAddr::new(address, port), udp.get(8..)?))
}

/// `None` at the end of the file.
fn read_words<const N: usize>(file: &mut impl Read) -> io::Result<Option<[u32; N]>> {
    let mut words = [[0; 4]; N];
    match file.read_exact(words.as_flattened_mut()) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        result => result.map(|()| Some(words.map(u32::from_le_bytes))),
    }
}
