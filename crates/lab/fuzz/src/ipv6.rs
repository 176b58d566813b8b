//! IPv6's part: the parser against a second reading of its headers, a dual-stack cloud, and seeds.

use std::net::IpAddr;

use meshgate_model::{Direction, Ethertype, FixedIp, Id, Object, Remote, Rule, Subnet};
use meshgate_testkit::ipv6_for;
use meshgate_wire::packet::{Ip, IpHeader, Transport};

/// An IPv6 subnet or rule has the id of its IPv4 twin, plus this.
const TWIN: u64 = 1000;

/// Makes the length right, and the checksum of an ICMPv6 message that follows at once.
pub fn mend(bytes: &mut [u8]) {
    // An odd second byte leaves it as it was given.
    let (&[0x60..=0x6f, class, ..], Some(length)) = (&*bytes, bytes.len().checked_sub(40)) else {
        return;
    };
    if class % 2 == 0 {
        bytes[4..6].copy_from_slice(&(length as u16).to_be_bytes());
        if let (58, Ok(packet)) = (bytes[6], Ip::parse_bare(&*bytes)) {
            let mended = write((packet.source(), packet.destination()), 58, &[packet.payload()]);
            bytes[42..44].copy_from_slice(&mended[42..44]);
        }
    }
}

/// What the parser accepts must be what a guest would read, and must survive a rewrite.
pub fn check(bytes: &mut [u8]) {
    let Ok(mut packet @ Ip::V6(_)) = Ip::parse_bare(bytes) else { return };
    if packet.transport() != Transport::LaterFragment {
        let (mut next, mut rest) = (packet.bytes()[6], &packet.bytes()[40..]);
        while [0, 43, 44, 60].contains(&next) {
            let units = if next == 44 { 0 } else { usize::from(rest[1]) };
            (next, rest) = (rest[0], &rest[8 + 8 * units..]);
        }
        assert_eq!((packet.protocol(), packet.payload()), (next, rest));
    }
    let (was_bad, key) = (packet.has_bad_checksum(), packet.key());
    if let Some(quoted) = packet.quoted() {
        packet.set_quoted(quoted.reversed());
    }
    packet.set_key(key.reversed());
    assert_eq!(packet.has_bad_checksum(), was_bad, "a rewrite changed the verdict of a checksum");
    assert_eq!(Ip::parse_bare(packet.bytes()).map(|it| it.meta()), Ok(packet.meta()));
    std::hint::black_box(packet.transport_payload());
}

/// Gives each subnet and each address a twin, and lets all IPv6 out, and in from the rules' groups and anywhere.
pub fn add_to(objects: &mut Vec<(Id, Object)>, is_routed: bool) {
    let twin = |address| if let IpAddr::V4(it) = address { ipv6_for(it) } else { address };
    let mut twins = Vec::new();
    for (id, object) in objects.iter_mut() {
        let id = Id(id.0 + TWIN);
        match object {
            Object::Port(port) => {
                let ips = port.fixed_ips.clone().into_iter();
                port.fixed_ips.extend(ips.map(|it| FixedIp {
                    subnet: Id(it.subnet.0 + TWIN),
                    address: twin(it.address),
                }));
            }
            Object::Subnet(it) => {
                let cidr = format!("{}/64", twin(it.cidr.addr())).parse().unwrap_or_default();
                twins.push((
                    id,
                    Object::Subnet(Subnet {
                        cidr,
                        gateway: it.gateway.map(twin),
                        is_routed,
                        // The other tenant must get no frame at all, and so no advertisement of its own.
                        dhcp: is_routed,
                        ..it.clone()
                    }),
                ));
            }
            Object::Rule(it) => {
                let remote = match (it.direction, it.remote) {
                    (Direction::Ingress, group @ Remote::Group(_)) => group,
                    _ => Remote::Cidr("::/0".parse().unwrap_or_default()),
                };
                twins.push((
                    id,
                    Object::Rule(Rule {
                        ethertype: Ethertype::of(ipv6_for([0; 4])),
                        remote,
                        ..it.clone()
                    }),
                ));
            }
            _ => {}
        }
    }
    objects.extend(twins);
}

/// Each transport, each extension header, fragments, an error, neighbour discovery and DHCPv6.
pub fn packets(from: [u8; 4], to: [u8; 4]) -> Vec<Vec<u8>> {
    let ends @ (from, to) = (ipv6_for(from), ipv6_for(to));
    let (udp, syn) =
        ([3, 232, 3, 232, 0, 8, 0, 1], [3, 232, 3, 232, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2]);
    let answer = write((to, from), 17, &[&udp]);
    let (target, own) = (&answer[8..24], &answer[24..40]);
    let chain = [
        [43, 0, 1, 4, 0, 0, 0, 0],
        [44, 0, 4, 0, 0, 0, 0, 0],
        [60, 0, 0, 1, 0, 0, 0, 7],
        [17, 0, 1, 4, 0, 0, 0, 0],
    ];
    let solicit = [1, 7, 7, 7, 0, 1, 0, 2, 9, 9, 0, 3, 0, 40];
    let servers = [0xff02, 0, 0, 0, 0, 0, 1, 2].into();
    vec![
        write(ends, 6, &[&syn, &[0; 6]]),
        write(ends, 17, &[&udp]),
        write(ends, 58, &[&[128, 0, 0, 0, 0, 1, 0, 1]]),
        write(ends, 58, &[&[2, 0, 0, 0, 0, 0, 5, 0], &answer]),
        write(ends, 0, &[chain.as_flattened(), &udp]),
        write(ends, 44, &[&[60, 0, 4, 0, 0, 0, 0, 7], &udp]),
        write(ends, 51, &[&[58, 0, 0, 0, 0, 0, 0, 1], &[128; 8]]),
        write(ends, 60, &[&[58, 0, 1, 4, 0, 0, 0, 0], &[134], &[0; 15]]),
        write(ends, 58, &[&[133], &[0; 7]]),
        write(ends, 58, &[&[135], &[0; 7], target, &[14, 1], &[0; 6]]),
        write(ends, 58, &[&[136], &[0; 7], own]),
        write(
            (from, servers),
            17,
            &[&[2, 34, 2, 35, 0, 0, 0, 0], &solicit, &[0; 12], &[0, 5, 0, 24], own, &[0; 8]],
        ),
    ]
}

fn write((source, destination): (IpAddr, IpAddr), protocol: u8, parts: &[&[u8]]) -> Vec<u8> {
    let mut packet = Vec::new();
    IpHeader { source, destination, protocol, ttl: u8::MAX }.write(&mut packet, parts);
    packet
}
