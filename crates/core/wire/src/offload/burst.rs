//! Consecutive segments of one TCP connection, which get one verdict.
//!
//! The first is the burst's *head*, and is an ordinary packet. The others are its *tail*, and are only data:
//! their headers follow from the head's, as in the kernel's GSO and GRO.

use std::ops::Deref;

use super::{
    Framing, GSO_NONE, GSO_TCP, GSO_TCP_V6, NEEDS_CHECKSUM, TCP_CHECKSUM_AT, VIRTIO_BYTES,
    VirtioHeader,
    segment::{IpHeader, advance_tcp},
};
use crate::packet::{
    ETHERNET_BYTES, IPV4_BYTES, IPV6_BYTES, TCP_BYTES, TcpFlags, be32, ecn, protocol, put16, vlan,
};

/// If its head does not pass at once, all of a burst is decided in one go. So it must not be too long.
const MAX_TAIL_SEGMENTS: usize = 127;

/// With one VLAN tag.
const MAX_LINK_BYTES: usize = ETHERNET_BYTES + size_of::<vlan::Tag>();

/// With the most options that TCP can have.
const MAX_HEADER_BYTES: usize = MAX_LINK_BYTES + IPV6_BYTES + 60;

const FLAGS_AT: usize = 13;
const ECE: u8 = 0x40;
const DONT_FRAGMENT: u8 = 0x40;

/// What follows a head. It is empty for a packet that comes alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tail {
    /// How many segments.
    pub segments: u16,
    /// The data of them all.
    pub bytes: u16,
    /// The data of the head, and of each segment but the last.
    step: u16,
    /// The last has the PSH flag.
    is_pushed: bool,
}

impl Tail {
    /// Whether nothing follows.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.segments == 0
    }

    /// The length of all its segments with their headers, behind a head of that length.
    pub fn length_behind(self, head: usize) -> usize {
        usize::from(self.segments) * head.saturating_sub(self.step.into()) + usize::from(self.bytes)
    }
}

/// A burst without its data.
#[derive(Clone, Copy, Debug)]
pub struct Burst {
    /// The head's.
    headers: [u8; MAX_HEADER_BYTES],
    ip: IpHeader,
    data_at: usize,
    tail: Tail,
}

/// A virtio header, and then the headers of one packet with all of a burst's data.
pub struct DeviceHeaders([u8; VIRTIO_BYTES + MAX_HEADER_BYTES], usize);

impl Deref for DeviceHeaders {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0[..self.1]
    }
}

/// Whether one read of a device asks to be cut into more packets than any burst has.
pub fn is_cut_finely(read: &[u8]) -> bool {
    let virtio = read.first_chunk().map(VirtioHeader::parse).unwrap_or_default();
    virtio.gso != GSO_NONE && read.len() > usize::from(virtio.segment_len) * MAX_TAIL_SEGMENTS
}

impl Burst {
    /// One that has no tail yet. `None` unless the frame is plain TCP data, which no router may split.
    fn of_head(frame: &[u8], framing: Framing) -> Option<Self> {
        let ip_at = framing.ip_at(frame).filter(|&it| it <= MAX_LINK_BYTES)?;
        let ip = IpHeader::parse(frame, ip_at).filter(|it| it.protocol == protocol::TCP)?;
        let tcp = frame.get(ip.end..ip.end + TCP_BYTES)?;
        let data_at = ip.end + usize::from(tcp[12] >> 4) * 4;
        let is_plain = ip.end - ip.at == if ip.is_ipv6 { IPV6_BYTES } else { IPV4_BYTES }
            && (ip.is_ipv6 || frame[ip.at + 6] & DONT_FRAGMENT != 0)
            && tcp[FLAGS_AT] & !(TcpFlags::PSH.0 | ECE) == TcpFlags::ACK.0
            && frame.len() - if ip.is_ipv6 { ip.end } else { ip.at } <= u16::MAX.into()
            && (ip.end + TCP_BYTES..frame.len()).contains(&data_at);
        is_plain.then(|| {
            let mut headers = [0; MAX_HEADER_BYTES];
            headers[..data_at].copy_from_slice(&frame[..data_at]);
            let is_pushed = TcpFlags(tcp[FLAGS_AT]).has(TcpFlags::PSH);
            let tail = Tail { step: (frame.len() - data_at) as u16, is_pushed, ..Tail::default() };
            Self { headers, ip, data_at, tail }
        })
    }

    /// Makes one read of a device into a burst, its head and its tail's data. If it is no burst, it is unchanged.
    pub fn from_device(read: &mut [u8], framing: Framing) -> Option<(Self, &mut [u8], &[u8])> {
        let (virtio, frame) = read.split_first_chunk_mut()?;
        let virtio = Some(VirtioHeader::parse(virtio));
        let virtio = virtio.filter(|it| matches!(it.gso, GSO_TCP | GSO_TCP_V6))?;
        let mut burst @ Self { ip, data_at, tail: whole, .. } = Self::of_head(frame, framing)?;
        let (step, bytes) = (virtio.segment_len, whole.step.checked_sub(virtio.segment_len)?);
        let fits = (virtio.gso == GSO_TCP_V6) == ip.is_ipv6
            && (virtio.flags & NEEDS_CHECKSUM == 0 || usize::from(virtio.checksum_from) == ip.end)
            && (1..=usize::from(step) * MAX_TAIL_SEGMENTS).contains(&bytes.into());
        fits.then(|| {
            burst.tail = Tail { segments: bytes.div_ceil(step), bytes, step, ..whole };
            let (head, data) = frame.split_at_mut(burst.head_len());
            advance_tcp(&mut head[ip.end..], 0, false);
            ip.finish_transport(head);
            ip.finish(head, 0);
            burst.headers[..data_at].copy_from_slice(&head[..data_at]);
            (burst, head, &*data)
        })
    }

    /// The longest that `head` makes with the first of these frames, if it has a tail at all.
    ///
    /// The kernel takes a burst's data on trust. So a segment with a wrong checksum stays alone, for the guest to refuse.
    pub fn join<'a>(
        head: &[u8],
        frames: impl IntoIterator<Item = &'a [u8]>,
        framing: Framing,
    ) -> Option<Self> {
        let mut burst = Self::of_head(head, framing).filter(|it| !it.is_tagged())?;
        for frame in frames {
            if !burst.is_continued_by(frame) {
                break;
            }
            burst.tail.segments += 1;
            burst.tail.bytes += (frame.len() - burst.data_at) as u16;
            burst.tail.is_pushed = TcpFlags(frame[burst.ip.end + FLAGS_AT]).has(TcpFlags::PSH);
        }
        (!burst.tail.is_empty() && burst.has_right_checksum(head)).then_some(burst)
    }

    /// The burst of a head that may have been rewritten. `None` if this cannot be that tail's head.
    #[inline]
    pub fn led_by(head: &[u8], framing: Framing, tail: Tail) -> Option<Self> {
        if tail.is_empty() {
            return None;
        }
        let burst = Self::of_head(head, framing)
            .filter(|it| it.tail.step == tail.step && !it.is_tagged())?;
        Some(Self { tail, ..burst })
    }

    /// The same frames in that VLAN. `None` if they are in one already.
    pub fn in_vlan(mut self, number: u16) -> Option<Self> {
        let (tag, at) = (vlan::tag(number), vlan::ADDRESS_BYTES);
        (self.ip.at == ETHERNET_BYTES).then(|| {
            self.headers.copy_within(at..self.data_at, at + tag.len());
            self.headers[at..][..tag.len()].copy_from_slice(&tag);
            for offset in [&mut self.ip.at, &mut self.ip.end, &mut self.data_at] {
                *offset += tag.len();
            }
            self
        })
    }

    /// Frames that keep their tag have no flow, so each needs a verdict of its own.
    fn is_tagged(&self) -> bool {
        self.ip.at > ETHERNET_BYTES
    }

    /// What follows its head.
    pub fn tail(&self) -> Tail {
        self.tail
    }

    /// The [ECN bits](ecn::of) of all its Ethernet frames.
    pub fn ecn(&self) -> u8 {
        ecn::of(&self.headers)
    }

    /// Where the data is in each of its frames.
    pub fn data_at(&self) -> usize {
        self.data_at
    }

    /// The data of each segment but the last.
    pub fn step(&self) -> usize {
        self.tail.step.into()
    }

    /// The length of its first frame.
    pub fn head_len(&self) -> usize {
        self.data_at + self.step()
    }

    /// Appends the frame of the segment that has this `data`. The head's `index` is zero.
    pub fn write_segment(&self, index: usize, data: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&self.headers[..self.data_at]);
        out.extend_from_slice(data);
        let frame = &mut out[start..];
        frame[self.ip.end + FLAGS_AT] |= self.push_flag();
        let is_last = index == usize::from(self.tail.segments);
        advance_tcp(&mut frame[self.ip.end..], index * self.step(), is_last);
        self.ip.finish_transport(frame);
        self.ip.finish(frame, index);
    }

    /// What a device must be given before the data of all its segments.
    pub fn device_headers(&self) -> DeviceHeaders {
        let Self { ip, data_at, tail, .. } = *self;
        let virtio = VirtioHeader {
            flags: NEEDS_CHECKSUM,
            gso: if ip.is_ipv6 { GSO_TCP_V6 } else { GSO_TCP },
            headers_len: data_at as u16,
            segment_len: tail.step,
            checksum_from: ip.end as u16,
            checksum_at: TCP_CHECKSUM_AT as u16,
        };
        let mut bytes = [0; VIRTIO_BYTES + MAX_HEADER_BYTES];
        let (prefix, headers) = bytes.split_at_mut(VIRTIO_BYTES);
        prefix.copy_from_slice(&virtio.to_bytes());
        headers.copy_from_slice(&self.headers);
        let length = self.head_len() + usize::from(tail.bytes);
        ip.describe(headers, length, 0);
        headers[ip.end + FLAGS_AT] |= self.push_flag();
        put16(headers, ip.end + TCP_CHECKSUM_AT, ip.pseudo_header(headers, length).fold());
        DeviceHeaders(bytes, VIRTIO_BYTES + data_at)
    }

    fn push_flag(&self) -> u8 {
        if self.tail.is_pushed { TcpFlags::PSH.0 } else { 0 }
    }

    fn is_continued_by(&self, frame: &[u8]) -> bool {
        let Self { ref headers, ip, data_at, tail } = *self;
        let offset = self.step() + usize::from(tail.bytes);
        let is_open = !tail.is_pushed
            && offset == self.step() * (usize::from(tail.segments) + 1)
            && usize::from(tail.segments) < MAX_TAIL_SEGMENTS;
        is_open
            && (data_at + 1..=self.head_len()).contains(&frame.len())
            && offset + frame.len() <= u16::MAX.into()
            && be32(frame, ip.end + 4) == be32(headers, ip.end + 4).wrapping_add(offset as u32)
            && self.has_same_headers(frame)
            && IpHeader::parse(frame, ip.at).is_some()
            && self.has_right_checksum(frame)
    }

    /// Whether they differ only in length, identification, sequence, PSH and checksums.
    fn has_same_headers(&self, frame: &[u8]) -> bool {
        let (ip, tcp) = (self.ip.at, self.ip.end);
        let same = |from: usize, to: usize| self.headers[from..to] == frame[from..to];
        let has_same_ip = match self.ip.is_ipv6 {
            true => same(0, ip + 4) && same(ip + 6, tcp + 4),
            false => same(0, ip + 2) && same(ip + 6, ip + 10) && same(ip + 12, tcp + 4),
        };
        has_same_ip
            && same(tcp + 8, tcp + FLAGS_AT)
            && frame[tcp + FLAGS_AT] & !TcpFlags::PSH.0 == self.headers[tcp + FLAGS_AT]
            && same(tcp + 14, tcp + TCP_CHECKSUM_AT)
            && same(tcp + 18, self.data_at)
    }

    fn has_right_checksum(&self, frame: &[u8]) -> bool {
        self.ip.pseudo_header(frame, frame.len()).bytes(&frame[self.ip.end..]).checksum() == 0
    }
}
