//! Offloads inside a guest's own tunnel, and those that only a veth offers. The pieces must be what its kernel would send if its device did
//! nothing for it, and `etherparse` builds those.

#![cfg(test)]

use etherparse::{
    IpHeaders, IpNumber, Ipv4Header, Ipv6Extensions, Ipv6Header, Ipv6RawExtHeader, PacketBuilder,
    checksum::Sum16BitWords,
};
use meshgate_wire::offload::{Burst, Framing, expand, expand_bare, is_big, split_big};

/// From `linux/virtio_net.h`.
const GSO_TCPV4: u8 = 1;
const GSO_TCPV6: u8 = 4;
const GSO_UDP_L4: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Tunnel {
    None,
    Vxlan,
    VxlanWithoutChecksum,
    Geneve,
    Gre,
    GreTapWithChecksumAndKey,
    IpIp,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Family {
    V4,
    V4WithOptions,
    V6,
    V6WithOptions,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    tunnel: Tunnel,
    family: Family,
    is_tcp: bool,
}

fn cases() -> Vec<Case> {
    use {Family::*, Tunnel::*};
    let mut all = Vec::new();
    for tunnel in [None, Vxlan, VxlanWithoutChecksum, Geneve, Gre, GreTapWithChecksumAndKey, IpIp] {
        for family in [V4, V4WithOptions, V6, V6WithOptions] {
            all.extend([true, false].map(|is_tcp| Case { tunnel, family, is_tcp }));
        }
    }
    all
}

fn ipv4(first_byte: u8, identification: u16, options: &[u8]) -> IpHeaders {
    let (source, destination) = ([first_byte, 0, 0, 1], [first_byte, 0, 0, 2]);
    let options = options.try_into().unwrap();
    let header = Ipv4Header { source, destination, identification, options, ..Default::default() };
    IpHeaders::Ipv4(header, Default::default())
}

impl Case {
    fn is_ipv6(self) -> bool {
        matches!(self.family, Family::V6 | Family::V6WithOptions)
    }

    /// The packet with this number, whose data starts at `offset`.
    fn packet(self, data: &[u8], offset: u32, number: u16) -> Vec<u8> {
        let ipv6 = Ipv6Header { source: [1; 16], destination: [2; 16], ..Default::default() };
        let padding = Ipv6RawExtHeader::new_raw(IpNumber(0), &[1, 4, 0, 0, 0, 0]).ok();
        let ip = PacketBuilder::ip(match self.family {
            Family::V4 => ipv4(172, number, &[]),
            Family::V4WithOptions => ipv4(172, number, &[1; 8]),
            Family::V6 => IpHeaders::Ipv6(ipv6, Default::default()),
            Family::V6WithOptions => IpHeaders::Ipv6(
                ipv6,
                Ipv6Extensions { destination_options: padding, ..Default::default() },
            ),
        });
        let mut inner = Vec::new();
        match self.is_tcp {
            true => ip.tcp(1, 2, 100 + offset, 1_000).ack(2).write(&mut inner, data).unwrap(),
            false => ip.udp(1, 2).write(&mut inner, data).unwrap(),
        }
        self.wrap(inner, number)
    }

    fn wrap(self, inner: Vec<u8>, number: u16) -> Vec<u8> {
        let ether_type = if self.is_ipv6() { [0x86, 0xdd] } else { [8, 0] };
        let frame = [&[0x66; 12][..], &ether_type, &inner].concat();
        let (outer, mut packet) = (PacketBuilder::ip(ipv4(10, number, &[])), Vec::new());
        match self.tunnel {
            Tunnel::None => return inner,
            Tunnel::Vxlan | Tunnel::VxlanWithoutChecksum => {
                let payload = [&[8, 0, 0, 0, 0, 0, 5, 0][..], &frame].concat();
                outer.udp(7, 4_789).write(&mut packet, &payload).unwrap();
                if self.tunnel == Tunnel::VxlanWithoutChecksum {
                    packet[26..28].fill(0);
                }
            }
            Tunnel::Geneve => {
                let header = [2, 0, 0x65, 0x58, 0, 0, 5, 0, 1, 2, 0x80, 1, 0x45, 0, 0, 0];
                outer.udp(7, 6_081).write(&mut packet, &[&header[..], &frame].concat()).unwrap();
            }
            Tunnel::Gre => {
                let payload = [&[0, 0][..], &ether_type, &inner].concat();
                outer.write(&mut packet, IpNumber::GRE, &payload).unwrap();
            }
            Tunnel::GreTapWithChecksumAndKey => {
                let mut gre = [&[0xa0, 0, 0x65, 0x58, 0, 0, 0, 0, 0, 0, 0, 5][..], &frame].concat();
                let checksum = Sum16BitWords::new().add_slice(&gre).ones_complement();
                gre[4..6].copy_from_slice(&checksum.to_ne_bytes());
                outer.write(&mut packet, IpNumber::GRE, &gre).unwrap();
            }
            Tunnel::IpIp => {
                let protocol = if self.is_ipv6() { IpNumber::IPV6 } else { IpNumber::IPV4 };
                outer.write(&mut packet, protocol, &inner).unwrap();
            }
        }
        packet
    }

    /// What the device hands over, to be cut every `step` bytes.
    fn read(self, data: &[u8], step: u16) -> Vec<u8> {
        let packet = self.packet(data, 0, 0);
        let (gso, header_len, checksum_at) = match (self.is_tcp, self.is_ipv6()) {
            (true, false) => (GSO_TCPV4, 20, 16),
            (true, true) => (GSO_TCPV6, 20, 16),
            (false, _) => (GSO_UDP_L4, 8, 6),
        };
        let transport_at = (packet.len() - data.len() - header_len) as u16;
        let words = [0, step, transport_at, checksum_at].map(u16::to_ne_bytes);
        [&[1, gso], words.as_flattened(), &packet].concat()
    }
}

/// Whatever is taken for a burst must give the same pieces.
fn pieces(read: Vec<u8>) -> Option<Vec<Vec<u8>>> {
    let mut pieces = Vec::new();
    let cut =
        expand(&mut read.clone(), Framing::Ip, &mut Vec::new(), |it| pieces.push(it.to_vec()));
    assert!(pieces_of_burst(read).is_none_or(|it| it == pieces));
    cut.ok().map(|()| pieces)
}

fn pieces_of_burst(mut read: Vec<u8>) -> Option<Vec<Vec<u8>>> {
    let (burst, head, data) = Burst::from_device(&mut read, Framing::Ip)?;
    let mut pieces = vec![head.to_vec()];
    for (index, data) in (1..).zip(data.chunks(burst.step())) {
        pieces.push(Vec::new());
        burst.write_segment(index, data, &mut pieces[index]);
    }
    Some(pieces)
}

#[test]
fn only_plain_tcp_of_either_family_is_a_burst_and_its_pieces_join_again() {
    for case in cases() {
        let is_plain =
            case.tunnel == Tunnel::None && matches!(case.family, Family::V4 | Family::V6);
        let cut = pieces_of_burst(case.read(&[7; 2_501], 1_000));
        assert_eq!(cut.is_some(), is_plain && case.is_tcp, "{case:?}");
        let Some(cut) = cut else { continue };
        let burst = Burst::join(&cut[0], cut[1..].iter().map(Vec::as_slice), Framing::Ip).unwrap();
        assert_eq!(pieces([&burst.device_headers()[..], &[7; 2_501]].concat()).unwrap(), cut);
        for at in 0..cut[1].len() {
            let mut other = cut[1].clone();
            other[at] ^= 1;
            assert!(Burst::join(&cut[0], [&other[..]], Framing::Ip).is_none(), "{case:?}: {at}");
        }
    }
}

#[test]
fn tcp_and_udp_in_a_guests_tunnel_are_cut_by_the_inner_header() {
    let data: Vec<u8> = (0..2_501).map(|it| it as u8).collect();
    for case in cases() {
        let piece = |(n, data)| case.packet(data, u32::from(n) * 1_000, n);
        let expected = (0..).zip(data.chunks(1_000)).map(piece).collect();
        assert!(pieces(case.read(&data, 1_000)) == Some(expected), "{case:?}");
    }
}

#[test]
fn big_tcp_of_either_family_is_cut_as_any_other() {
    let data: Vec<u8> = (0..300_500).map(|it| (it % 251) as u8).collect();
    for (family, has_option) in [(Family::V4, false), (Family::V6, false), (Family::V6, true)] {
        let case = Case { tunnel: Tunnel::None, family, is_tcp: true };
        let mut read = [case.read(&[], 1_000), data.clone()].concat();
        let packet = &mut read[10..];
        if family == Family::V4 {
            packet[2..4].fill(0);
            packet[10..12].fill(0);
            let sum = Sum16BitWords::new().add_slice(&packet[..20]).ones_complement();
            packet[10..12].copy_from_slice(&sum.to_ne_bytes());
        } else {
            packet[4..6].fill(0);
        }
        if has_option {
            (read[16], read[6]) = (0, read[6] + 8);
            let length = (data.len() as u32 + 28).to_be_bytes();
            read.splice(50..50, [6, 0, 0xc2, 4].into_iter().chain(length));
        }
        let mut all = Vec::new();
        assert!(is_big(&read) && Burst::from_device(&mut read, Framing::Ip).is_none());
        split_big(&mut read, Framing::Ip, |it| all.extend(pieces(it.to_vec()).unwrap())).unwrap();
        // Each part begins with the next identification.
        let piece = |(n, data): (u16, _)| case.packet(data, u32::from(n) * 1_000, n / 65 + n % 65);
        assert!(all == Vec::from_iter((0..).zip(data.chunks(1_000)).map(piece)), "{case:?}");
    }
}

#[test]
fn an_offload_that_names_no_header_of_its_kind_is_refused() {
    for case in cases() {
        let (mut other_kind, mut other_place) = (case.read(&[0; 99], 9), case.read(&[0; 99], 9));
        other_kind[1] = if case.is_tcp { GSO_UDP_L4 } else { GSO_TCPV4 };
        let transport_at = u16::from_ne_bytes([other_place[6], other_place[7]]);
        other_place[6..8].copy_from_slice(&(transport_at + 4).to_ne_bytes());
        assert_eq!((pieces(other_kind), pieces(other_place)), (None, None), "{case:?}");
    }
}

/// The checksum is that of RFC 3720, B.4, for 32 zeros.
#[test]
fn sctp_gets_its_own_kind_of_checksum() {
    let words = [0, 0, 20, 8].map(u16::to_ne_bytes);
    let read = [&[1, 0], words.as_flattened(), &[0; 20 + 32]].concat();
    assert_eq!(pieces(read).unwrap()[0][28..32], [0xaa, 0x36, 0x91, 0x8a]);
}

/// The pieces of a frame that came without a virtio header.
fn bare_pieces(packet: &[u8], offers_ufo: bool) -> Option<Vec<Vec<u8>>> {
    let (mut frame, mut pieces) = ([&[2; 12][..], &[8, 0], packet].concat(), Vec::new());
    let each = |one: &mut [u8]| pieces.push(one[14..].to_vec());
    expand_bare(&mut frame, offers_ufo, &mut Vec::new(), each).ok()?;
    Some(pieces)
}

#[test]
fn sctp_is_cut_between_its_chunks() {
    let packet = |chunks: &[(u8, u16)]| {
        let mut sctp = vec![0, 1, 0, 2, 9, 9, 9, 9, 0, 0, 0, 0];
        for &(kind, length) in chunks {
            sctp.extend([[kind, 0], length.to_be_bytes()].as_flattened());
            sctp.resize(sctp.len() + usize::from(length).next_multiple_of(4).saturating_sub(4), 7);
        }
        let (crc, mut packet) = (crc32c::crc32c(&sctp), Vec::new());
        sctp[8..12].copy_from_slice(&crc.to_le_bytes());
        PacketBuilder::ip(ipv4(10, 0, &[])).write(&mut packet, IpNumber::SCTP, &sctp).unwrap();
        packet
    };
    let bundles = [&[(3, 16), (0, 101)][..], &[(0, 1_300)], &[(0, 1_299)], &[(0, 200), (0, 200)]];
    assert_eq!(bare_pieces(&packet(&bundles.concat()), false), Some(bundles.map(packet).into()));
    for chunks in [&[][..], &[(0, 0)], &[(15, 28), (0, 100)]] {
        assert_eq!(bare_pieces(&packet(chunks), false), None, "{chunks:?}");
    }
}

#[test]
fn udp_of_an_unknown_segment_size_is_one_datagram_only_if_the_device_offers_ufo() {
    let packet =
        Case { tunnel: Tunnel::None, family: Family::V4, is_tcp: false }.packet(&[0; 1_000], 0, 0);
    assert_eq!(bare_pieces(&packet, true).map(|it| it.len()), Some(2));
    assert_eq!(bare_pieces(&packet, false), None);
}

#[test]
fn no_damage_to_a_guests_tunnel_makes_a_panic_or_a_longer_piece() {
    let mut random = meshgate_model::SplitMix::new(11);
    let (mut below, mut count) = (move |limit: usize| random.next_u64() as usize % limit, 0);
    for case in cases().into_iter().cycle().take(100_000) {
        let mut read = case.read(&[0x45; 120][..below(120)], below(40) as u16);
        if below(4) == 0 {
            read[6..8].copy_from_slice(&(below(300) as u16).to_ne_bytes());
        }
        for _ in 0..below(4) {
            let at = below(read.len());
            read[at] = below(256) as u8;
        }
        let length = read.len();
        let pieces = pieces(read).unwrap_or_default();
        assert!(pieces.iter().all(|it| it.len() < length));
        count += pieces.len();
    }
    assert!(count > 100_000, "{count}");
}
