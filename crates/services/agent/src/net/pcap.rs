//! A sample of the tunnel packets sent, as a pcap file of raw IP.
//!
//! Each is recorded twice: as it was sent, and then in the clear behind a Geneve header (RFC 8926), which
//! packet analysers can read.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::NonZeroU16,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    time::SystemTime,
};

use anyhow::Context;
use meshgate_wire::{
    packet::{ETHERNET_BYTES, IPV4_BYTES, Ipv4Header, UDP_BYTES, protocol},
    pcap,
    tunnel::{HEADER_BYTES, Kind, Outgoing, Sealed},
};

/// The longest inner headers, and 64 bytes after them.
const KEPT_PAYLOAD_BYTES: usize = ETHERNET_BYTES + 60 + 60 + 64;

pub struct TunnelCapture {
    file: File,
    from: SocketAddr,
    sample: NonZeroU16,
    /// Whole records, written together so that a killed agent leaves none torn.
    pending: Vec<u8>,
}

impl TunnelCapture {
    pub fn open(path: &Path, from: SocketAddr, sample: NonZeroU16) -> anyhow::Result<Self> {
        let open = || {
            let mut file = OpenOptions::new().create(true).append(true).mode(0o600).open(path)?;
            if file.metadata()?.len() == 0 {
                file.write_all(&pcap::file_header(pcap::LinkType::Raw))?;
            }
            io::Result::Ok(file)
        };
        let file = open().with_context(|| {
            format!("cannot write to {}; choose another --tunnel-capture", path.display())
        })?;
        Ok(Self { file, from, sample, pending: Vec::new() })
    }

    /// Every agent samples by the inner packet, so a packet is seen on all of its hops or none.
    pub fn offer(&mut self, to: SocketAddr, Outgoing { datagram, clear }: Outgoing<'_>) {
        // IPv6's flow label, or IPv4's identification.
        let Some(&[0x60..0x70, _, high, low, ..] | &[_, _, _, _, high, low, ..]) =
            clear.get(ETHERNET_BYTES..)
        else {
            return;
        };
        if u16::from_be_bytes([high, low]) % self.sample == 0
            && let Ok(sealed) = Sealed::parse(datagram)
            && sealed.claimed().kind == Kind::Data
        {
            let (header, encrypted) = datagram.split_at(HEADER_BYTES);
            self.record(to, header, encrypted);
            let [.., a, b, c] = sealed.claimed().tenant.0.to_be_bytes();
            self.record(to, &[0, 0, 0x65, 0x58, a, b, c, 0], clear);
        }
    }

    fn record(&mut self, to: SocketAddr, header: &[u8], payload: &[u8]) {
        let kept = &payload[..payload.len().min(KEPT_PAYLOAD_BYTES)];
        let udp_len = UDP_BYTES + header.len() + payload.len();
        let whole_len = IPV4_BYTES + udp_len;
        let kept_len = whole_len - payload.len() + kept.len();
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let (source, destination) = (as_v4(self.from), as_v4(to));
        let ip = Ipv4Header { source, destination, protocol: protocol::UDP, ttl: 64 };
        let udp = [self.from.port(), to.port(), udp_len as u16, 0];
        self.pending.extend(pcap::record_header(time.as_micros() as u64, kept_len, whole_len));
        self.pending.extend(ip.to_bytes(udp_len));
        self.pending.extend(udp.map(u16::to_be_bytes).as_flattened());
        self.pending.extend(header);
        self.pending.extend(kept);
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.file.write_all(&self.pending)?;
        self.pending.clear();
        Ok(())
    }
}

/// The kernel adds the outer headers, so these are made up. IPv6 shows as its last four bytes.
fn as_v4(address: SocketAddr) -> Ipv4Addr {
    match address.ip() {
        IpAddr::V4(address) => address,
        IpAddr::V6(address) => Ipv4Addr::from_bits(address.to_bits() as u32),
    }
}
