//! From ordinary packets to what a device takes.

use super::{Framing, GSO_TCP, NEEDS_CHECKSUM, TCP_CHECKSUM_AT, VIRTIO_BYTES, VirtioHeader};
use crate::packet::{
    IPV4_BYTES, Ipv4, Tcp, TcpFlags, Transport, checksum::Sum, fill_checksum, protocol, put16,
};

/// Where TCP's flags are, from the start of an IP header without options.
const FLAGS_AT: usize = IPV4_BYTES + 13;

/// Joins consecutive segments of one TCP connection into one write, as the kernel's GRO does.
#[derive(Debug)]
pub struct Coalescer {
    ip_at: usize,
    /// The next write, or nothing.
    pending: Vec<u8>,
    /// Present while the pending packet is plain TCP data.
    run: Option<Run>,
}

#[derive(Clone, Copy, Debug)]
struct Run {
    first: Tcp,
    /// The data so far.
    length: u32,
    /// A short or pushed segment ends a run.
    open: bool,
}

impl Coalescer {
    /// For a device with this framing.
    pub fn new(framing: Framing) -> Self {
        Self { ip_at: framing.ip_at(), pending: Vec::new(), run: None }
    }

    /// Takes a packet. If it cannot join the pending one, `write` gets that first.
    pub fn push(&mut self, frame: &[u8], write: impl FnOnce(&[u8])) {
        let segment = frame.get(self.ip_at..).and_then(plain_data);
        if segment.is_some_and(|tcp| self.join(frame, tcp)) {
            return;
        }
        self.flush(write);
        self.pending.extend([0; VIRTIO_BYTES]);
        self.pending.extend_from_slice(frame);
        self.run = segment.map(|first| Run {
            first,
            length: first.payload_len.into(),
            open: !first.flags.has(TcpFlags::PSH),
        });
    }

    /// Gives `write` the pending packet, if there is one.
    pub fn flush(&mut self, write: impl FnOnce(&[u8])) {
        if let Some(run) = self.run.take().filter(|run| run.length > run.first.payload_len.into()) {
            self.describe(run.first);
        }
        if !self.pending.is_empty() {
            write(&self.pending);
            self.pending.clear();
        }
    }

    fn join(&mut self, frame: &[u8], tcp: Tcp) -> bool {
        let Some(run) = self.run.as_mut().filter(|run| run.open) else { return false };
        let pending = &mut self.pending[VIRTIO_BYTES..];
        let data_at = self.ip_at + IPV4_BYTES + usize::from(tcp.header_len);
        let follows = tcp.sequence == run.first.sequence.wrapping_add(run.length)
            && tcp.header_len == run.first.header_len
            && tcp.payload_len <= run.first.payload_len
            && pending.len() + usize::from(tcp.payload_len) <= u16::MAX.into()
            && same_headers(&pending[..data_at], &frame[..data_at], self.ip_at);
        if follows {
            pending[self.ip_at + FLAGS_AT] |= tcp.flags.0;
            self.pending.extend_from_slice(&frame[data_at..]);
            run.length += u32::from(tcp.payload_len);
            run.open = tcp.payload_len == run.first.payload_len && !tcp.flags.has(TcpFlags::PSH);
        }
        follows
    }

    /// Makes the first segment's headers describe the whole run.
    fn describe(&mut self, first: Tcp) {
        let tcp_at = (self.ip_at + IPV4_BYTES) as u16;
        let header = VirtioHeader {
            flags: NEEDS_CHECKSUM,
            gso: GSO_TCP,
            headers_len: tcp_at + u16::from(first.header_len),
            segment_len: first.payload_len,
            checksum_from: tcp_at,
            checksum_at: TCP_CHECKSUM_AT as u16,
        };
        self.pending[..VIRTIO_BYTES].copy_from_slice(&header.to_bytes());
        let (ip, tcp) = self.pending[VIRTIO_BYTES + self.ip_at..].split_at_mut(IPV4_BYTES);
        put16(ip, 2, (ip.len() + tcp.len()) as u16);
        fill_checksum(ip);
        let pseudo = Sum::of(&ip[12..]).word(protocol::TCP.into()).word(tcp.len() as u16);
        put16(tcp, TCP_CHECKSUM_AT, pseudo.fold());
    }
}

/// The TCP header, if the packet may be part of a run. The kernel takes a run's data on trust, so
/// a segment with a wrong checksum goes alone, for the guest to refuse.
fn plain_data(bytes: &[u8]) -> Option<Tcp> {
    let packet = Ipv4::parse(bytes).ok()?;
    let Transport::Tcp(tcp) = packet.transport() else { return None };
    let length = packet.payload().len() as u16;
    let pseudo = Sum::pseudo(packet.source(), packet.destination(), protocol::TCP, length);
    let is_plain = tcp.payload_len > 0
        && tcp.flags.0 & !TcpFlags::PSH.0 == TcpFlags::ACK.0
        && packet.dont_fragment()
        && packet.fragment().is_none()
        && IPV4_BYTES + usize::from(length) == bytes.len()
        && pseudo.bytes(packet.payload()).checksum() == 0;
    is_plain.then_some(tcp)
}

/// Whether two segments differ only in length, identification, sequence, flags and checksums.
fn same_headers(a: &[u8], b: &[u8], ip_at: usize) -> bool {
    let same = |from: usize, to: usize| a[ip_at + from..ip_at + to] == b[ip_at + from..ip_at + to];
    a[..ip_at + 2] == b[..ip_at + 2]
        && same(6, 10)
        && same(12, 24)
        && same(28, 33)
        && same(34, 36)
        && same(38, a.len() - ip_at)
}
