//! Rewrites and offloads, against packets that an independent library builds from scratch.

#![cfg(test)]

use etherparse::{IpHeaders, Ipv4Header, PacketBuilder, PacketBuilderStep};
use meshgate_wire::{
    offload::{Burst, Framing, VIRTIO_BYTES, expand},
    packet::{BadPacket, Ipv4, Transport, Tuple, checksum::Sum, icmp, protocol},
};
use proptest::{collection::vec, prelude::*};

fn ip(tuple: Tuple, ttl: u8, identification: u16) -> PacketBuilderStep<IpHeaders> {
    let (source, destination) = (tuple.source.octets(), tuple.destination.octets());
    let header =
        Ipv4Header { source, destination, time_to_live: ttl, identification, ..Default::default() };
    PacketBuilder::ip(IpHeaders::Ipv4(header, Default::default()))
}

fn build(tuple: Tuple, ttl: u8, data: &[u8]) -> Vec<u8> {
    let (ip, mut out) = (ip(tuple, ttl, 7), Vec::new());
    let (from, to) = (tuple.source_port, tuple.destination_port);
    match tuple.protocol {
        protocol::TCP => ip.tcp(from, to, 1, 1000).ack(2).write(&mut out, data),
        protocol::UDP => ip.udp(from, to).write(&mut out, data),
        _ => ip.icmpv4_echo_request(from, 9).write(&mut out, data),
    }
    .unwrap();
    out
}

fn error_about(cause: &[u8]) -> Vec<u8> {
    let (mut out, ip) = (Vec::new(), PacketBuilder::ipv4([1; 4], [2; 4], 64));
    ip.icmpv4_raw(icmp::TIME_EXCEEDED, 0, [0; 4]).write(&mut out, cause).unwrap();
    out
}

/// Two tuples of one protocol.
fn tuples() -> impl Strategy<Value = (Tuple, Tuple)> {
    let protocols = prop::sample::select(vec![protocol::TCP, protocol::UDP, protocol::ICMP]);
    (protocols, any::<[(u32, u16, u32, u16); 2]>()).prop_map(|(protocol, ends)| {
        let tuple = |(source, source_port, destination, port): (u32, u16, u32, u16)| Tuple {
            protocol,
            source: source.into(),
            source_port,
            destination: destination.into(),
            destination_port: if protocol == protocol::ICMP { 0 } else { port },
        };
        ends.map(tuple).into()
    })
}

const FLOW: Tuple = Tuple {
    protocol: protocol::TCP,
    source: std::net::Ipv4Addr::new(10, 0, 0, 1),
    source_port: 1000,
    destination: std::net::Ipv4Addr::new(10, 0, 0, 2),
    destination_port: 80,
};

/// `data` as the segments of one connection, whose sequence numbers wrap.
fn segments(data: &[u8], size: usize) -> Vec<Vec<u8>> {
    let segment = |(index, piece): (usize, &[u8])| {
        let (sequence, mut out) =
            ((u32::MAX - 999).wrapping_add((index * size) as u32), Vec::new());
        let tcp = ip(FLOW, 64, index as u16).tcp(1000, 80, sequence, 1000).ack(2);
        let is_last = (index + 1) * size >= data.len();
        if is_last { tcp.psh() } else { tcp }.write(&mut out, piece).unwrap();
        out
    };
    data.chunks(size).enumerate().map(segment).collect()
}

/// What a device is given for these packets.
fn coalesce(mut packets: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut writes = Vec::new();
    while let Some((head, rest)) = packets.split_first() {
        let burst = Burst::join(head, rest.iter().map(Vec::as_slice), Framing::Ip);
        let joined;
        (joined, packets) = packets.split_at(1 + burst.map_or(0, |it| it.tail().segments.into()));
        let mut write = burst.map_or(vec![0; VIRTIO_BYTES], |it| it.device_headers().to_vec());
        joined.iter().for_each(|it| write.extend(&it[burst.map_or(0, |it| it.data_at())..]));
        writes.push(write);
    }
    writes
}

proptest! {
    #[test]
    fn a_rewritten_packet_equals_a_new_one((old, new) in tuples(), data in vec(any::<u8>(), 0..99)) {
        let mut packet = Ipv4::parse(build(old, 64, &data)).unwrap();
        prop_assert_eq!(packet.tuple(), old);
        packet.set_tuple(new);
        packet.set_ttl(3);
        prop_assert_eq!(packet.bytes(), build(new, 3, &data));
    }

    #[test]
    fn a_rewritten_quote_equals_a_new_one((old, new) in tuples(), quoted in 28..60_usize) {
        let error = |tuple| error_about(&build(tuple, 1, &[5; 32])[..quoted]);
        // A quote that ends inside TCP's checksum cannot be mended.
        prop_assume!(quoted != 37);
        let mut packet = Ipv4::parse(error(old)).unwrap();
        packet.set_quoted(new);
        prop_assert_eq!(packet.bytes(), error(new));
        prop_assert_eq!(packet.meta(), Ipv4::parse(error(new)).unwrap().meta());
        prop_assert_eq!(packet.meta().quoted, Some(new.into()));
    }

    #[test]
    fn expanding_undoes_coalescing(length in 1..200_000_usize, size in 500..1500_usize) {
        let packets = segments(&(0..length).map(|at| (at % 251) as u8).collect::<Vec<_>>(), size);
        let writes = coalesce(&packets);
        prop_assert!(writes.len() <= length / 60_000 + 1);
        let mut expanded = Vec::new();
        for mut write in writes {
            expand(&mut write, Framing::Ip, &mut Vec::new(), |one| expanded.push(one.to_vec()))?;
        }
        // A zero checksum has two spellings.
        let without_checksum = |packet: &Vec<u8>| [&packet[..36], &packet[38..]].concat();
        prop_assert!(expanded.iter().map(without_checksum).eq(packets.iter().map(without_checksum)));
        prop_assert!(expanded.iter().all(|packet| tcp_checksum_holds(packet)));
    }
}

fn tcp_checksum_holds(packet: &[u8]) -> bool {
    let pseudo =
        Sum::pseudo(FLOW.source, FLOW.destination, protocol::TCP, packet.len() as u16 - 20);
    pseudo.bytes(&packet[20..]).checksum() == 0
}

#[test]
fn a_damaged_or_missing_segment_is_not_hidden_in_a_run() {
    let mut packets = segments(&[1; 5000], 1000);
    packets[2][500] ^= 1;
    let writes = coalesce(&packets);
    assert_eq!((writes.len(), &writes[1][VIRTIO_BYTES..]), (3, &packets[2][..]));
    packets.remove(2);
    assert_eq!(coalesce(&packets).len(), 2);
}

#[test]
fn fragments_carry_the_whole_payload_and_only_the_first_has_ports() {
    let whole = build(Tuple { protocol: protocol::UDP, ..FLOW }, 64, &[3; 3000]);
    let (whole, mut pieces) = (Ipv4::parse(whole).unwrap(), Vec::new());
    whole.split(1370, |header, data| pieces.push(Ipv4::parse([header, data].concat()).unwrap()));
    let places: Vec<_> =
        pieces.iter().flat_map(Ipv4::fragment).map(|f| (f.offset, f.more)).collect();
    assert_eq!(places, [(0, true), (1344, true), (2688, false)]);
    assert_eq!(pieces.iter().map(Ipv4::payload).collect::<Vec<_>>().concat(), whole.payload());
    assert_eq!((pieces[0].tuple(), pieces[1].tuple().source_port), (whole.tuple(), 0));
    assert_eq!(pieces[1].transport(), Transport::LaterFragment);
}

#[test]
fn impossible_packets_are_refused() {
    let good = build(FLOW, 64, b"data");
    let edited = |at: usize, value: u8| {
        let mut bytes = good.clone();
        bytes[at] = value;
        bytes[10..12].fill(0);
        let checksum = Sum::of(&bytes[..20]).checksum();
        bytes[10..12].copy_from_slice(&checksum.to_be_bytes());
        Ipv4::parse(bytes).err()
    };
    assert_eq!(edited(8, 1), None);
    assert_eq!(edited(0, 0x65), Some(BadPacket::Field));
    assert_eq!(edited(3, 200), Some(BadPacket::Truncated));
    assert_eq!(edited(7, 1), Some(BadPacket::Fragment), "it would overwrite TCP's flags");
    assert_eq!(edited(32, 0x40), Some(BadPacket::Field));
    assert_eq!(edited(32, 0xf0), Some(BadPacket::Truncated));
    assert_eq!(Ipv4::parse([&[0x45, 1], &good[2..]].concat()).err(), Some(BadPacket::Checksum));
    assert_eq!(Ipv4::parse(error_about(&good[..27])).err(), Some(BadPacket::Truncated));
}

#[test]
fn a_sum_of_any_length_equals_that_of_its_words() {
    for length in (0..200).chain([1_400, 65_535, 300_001]) {
        for bytes in [vec![0xff; length], (0..length).map(|at| (at % 251) as u8).collect()] {
            let expected = etherparse::checksum::Sum16BitWords::new().add_slice(&bytes);
            assert_eq!(Sum::of(&bytes).checksum(), expected.ones_complement().to_be(), "{length}");
        }
    }
}
