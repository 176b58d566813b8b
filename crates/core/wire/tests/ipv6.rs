//! IPv6's parser and rewrites.

use std::net::IpAddr;

use meshgate_wire::packet::{BadPacket, FlowKey, Ip, IpHeader, Transport, icmpv6, protocol};

const SYN: [u8; 20] = [0x30, 0x39, 0, 22, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 0, 0, 0, 0, 0, 0];
const ADVERTISEMENT: [u8; 8] = [icmpv6::ROUTER_ADVERTISEMENT, 0, 0, 0, 0, 0, 0, 0];

fn address(last: u16) -> IpAddr {
    [0x2001, 0xdb8, 0, 0, 0, 0, 0, last].into()
}

fn packet(protocol: u8, parts: &[&[u8]]) -> Vec<u8> {
    let (mut out, source, destination) = (Vec::new(), address(1), address(2));
    IpHeader { source, destination, protocol, ttl: 64 }.write(&mut out, parts);
    out
}

fn options(next: u8) -> [u8; 8] {
    [next, 0, 1, 4, 0, 0, 0, 0]
}

fn fragment(next: u8, offset: u16, more: bool) -> [u8; 8] {
    let [high, low] = (offset | u16::from(more)).to_be_bytes();
    [next, 0, high, low, 1, 2, 3, 4]
}

#[test]
fn ports_are_read_behind_every_kind_of_extension_header() {
    let routing = [44, 0, 4, 1, 0, 0, 0, 0];
    let bytes = packet(0, &[&options(43), &routing, &fragment(60, 0, true), &options(6), &SYN]);
    let packet = Ip::parse_bare(&bytes[..]).unwrap();
    let meta = packet.meta();
    assert_eq!((meta.key.protocol, meta.key.destination_port), (protocol::TCP, 22));
    assert_eq!(meta.identification, 0x0102_0304);
    assert!(packet.has_source_route() && packet.fragment().is_some());
}

#[test]
fn chains_that_could_hide_a_transport_header_are_refused() {
    let authentication = [58, 1, 0, 0, 0, 0, 0, 1, 0, 0, 0, 1];
    for (bytes, expected) in [
        (packet(44, &[&fragment(60, 0, true), &options(58)]), BadPacket::Truncated),
        (packet(44, &[&fragment(6, 0, true), &SYN[..8]]), BadPacket::Truncated),
        (packet(44, &[&fragment(17, 8, false), &SYN]), BadPacket::Fragment),
        (packet(44, &[&fragment(60, 272, false), &SYN]), BadPacket::Fragment),
        (packet(44, &[&fragment(44, 0, false), &fragment(6, 0, true), &SYN]), BadPacket::Fragment),
        (packet(60, &[&options(0), &options(6), &SYN]), BadPacket::Field),
        (packet(60, &[&options(60).repeat(32), &options(6), &SYN]), BadPacket::Field),
        (packet(43, &[&[6, 0, 0, 1, 0, 0, 0, 0], &SYN]), BadPacket::Field),
        (packet(51, &[&authentication, &ADVERTISEMENT]), BadPacket::Field),
    ] {
        assert_eq!(Ip::parse_bare(&bytes[..]).err(), Some(expected), "{bytes:?}");
    }
}

#[test]
fn an_atomic_fragment_is_whole_and_a_later_one_has_no_ports() {
    let atomic = packet(44, &[&fragment(58, 0, false), &ADVERTISEMENT]);
    let atomic = Ip::parse_bare(&atomic[..]).unwrap();
    assert_eq!(
        (atomic.fragment(), atomic.transport()),
        (None, Transport::Icmp { kind: 134, code: 0 })
    );
    let later = packet(44, &[&fragment(6, 1232, false), &SYN]);
    let later = Ip::parse_bare(&later[..]).unwrap().meta();
    assert_eq!((later.transport, later.key.destination_port), (Transport::LaterFragment, 0));
}

#[test]
fn ipv4s_icmp_is_a_protocol_like_any_in_ipv6() {
    let bytes = packet(protocol::ICMP, &[&[8, 0, 0, 0, 0, 1, 0, 1]]);
    assert_eq!(Ip::parse_bare(&bytes[..]).unwrap().transport(), Transport::Other);
}

#[test]
fn rewrites_keep_checksums_right_in_a_packet_and_in_its_quote() {
    let (udp, ping) = ([0, 1, 0, 2, 0, 0, 0, 0, 7], [icmpv6::ECHO_REQUEST, 0, 0, 0, 0, 9, 0, 1]);
    for mut bytes in [packet(6, &[&SYN]), packet(17, &[&udp]), packet(58, &[&ping])] {
        let mut error = packet(58, &[&[icmpv6::TOO_BIG, 0, 0, 0, 0, 0, 5, 0], &bytes]);
        let mut packet = Ip::parse_bare(&mut bytes[..]).unwrap();
        let new = FlowKey { source: address(77), source_port: 4444, ..packet.key() };
        packet.set_key(new);
        assert_eq!((packet.key(), packet.has_bad_checksum()), (new, false));

        let mut error = Ip::parse_bare(&mut error[..]).unwrap();
        error.set_quoted(new);
        assert_eq!((error.quoted(), error.has_bad_checksum()), (Some(new), false));
        assert_eq!(error.transport_payload(), packet.bytes());
    }
}
