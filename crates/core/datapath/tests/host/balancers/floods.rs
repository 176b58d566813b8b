//! Floods of datagrams that use up a member's ports.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::*;

/// Its table has room for more flows than the member has ports.
fn one_member() -> Site {
    Site::in_world(World::with_table(16 << 20), false, 1)
}

const PORTS: u32 = 60_000 - 1_024;

/// One exchange from that address. Returns the member's answer, if it got the datagram.
fn call(site: &mut Site, address: u32, port: u16) -> Option<Packet> {
    let from = SocketAddrV4::new(Ipv4Addr::from_bits(0x6440_0000 + address), port);
    let packet = Packet::new(from, PUBLIC.parse().unwrap(), Kind::Udp);
    let (member, seen) = site.world.send(Party::Outside, &packet)?;
    let answer = seen.reply(Kind::Udp);
    assert_eq!(site.world.send(member, &answer).unwrap().1.to, from);
    site.world.capture.clear();
    Some(answer)
}

#[test]
fn a_flood_from_some_addresses_leaves_a_members_ports_for_other_clients() {
    let mut site = one_member();
    let flood =
        (0..PORTS + 1_000).filter(|it| call(&mut site, it % 20, 1 + (it / 20) as u16).is_some());
    assert!((PORTS * 3 / 4..PORTS * 9 / 10).contains(&(flood.count() as u32)));
    assert!((1..1_000).all(|port| call(&mut site, 99, port).is_some()));
}

#[test]
fn a_forged_flood_holds_a_members_ports_for_half_a_minute_and_takes_none_from_a_conversation() {
    for (port, rest) in [(8080, 33_000), (53, 3_000)] {
        let mut site = one_member();
        site.edit_member(0, |it| it.protocol_port = port);
        let open = site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
        let first = call(&mut site, 0, 1).unwrap();
        (1..PORTS + 1_000).for_each(|address| _ = call(&mut site, address, 1));
        assert!(site.world.drops(DropReason::NatExhausted) > 1_000);
        let late = site.world.send(site.members[0].1, &first).unwrap().1;
        assert_eq!(*late.to.ip(), Ipv4Addr::new(100, 64, 0, 0), "a second answer finds its client");

        site.wait(rest);
        assert!(
            (0..PORTS * 3 / 4).all(|address| call(&mut site, 100_000 + address, 1).is_some()),
            "{port}"
        );
        assert!(site.world.works(&open));
    }
}
