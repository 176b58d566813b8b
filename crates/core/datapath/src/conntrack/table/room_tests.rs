//! Floods of new flows, and idle connections, in a table that runs short.

use std::net::{IpAddr, Ipv6Addr};

use meshgate_model::ObjectRef;
use meshgate_wire::packet::{Transport, Tuple, icmp};

use super::*;
use crate::{
    FlowMemory,
    conntrack::{Ownership, ProtoState, proto_state::flag},
    timeouts::{TCP_ESTABLISHED, TCP_WITH_ROOM},
};

const NOW: Time = Time(1 << 20);

/// With so many slots, and one port for each of these tenants.
fn table(slots: usize, tenants: &[u64]) -> FlowTable {
    let [table, guard] =
        [slots * 64, 64 << 10].map(FlowMemory::heap_words).map(crate::PersistentMemory::Heap);
    let table = FlowTable::open(FlowMemory { table, guard }, 0);
    for &tenant in tenants {
        let port = ObjectRef { tenant: TenantId(tenant), ..ObjectRef::default() };
        table.guard.add(&Ownership { port, ..Ownership::default() }).unwrap();
    }
    table
}

#[derive(Clone, Copy, Debug)]
struct Kind {
    protocol: u8,
    is_ipv6: bool,
}

const TCP: Kind = Kind { protocol: protocol::TCP, is_ipv6: false };

impl Kind {
    /// Both sides have sent one packet. In TCP they have exchanged data.
    fn flow(self, port: u16, opener: Side, number: u32, now: Time) -> Flow {
        let address = |it: u32| match self.is_ipv6 {
            true => IpAddr::V6(Ipv6Addr::from_bits(it.into())),
            false => IpAddr::V4(it.into()),
        };
        let (protocol, source, destination) = (self.protocol, address(number), address(u32::MAX));
        let key = Tuple { protocol, source, source_port: 1, destination, destination_port: 2 };
        let proto =
            ProtoState { bits: ProtoState::ANSWERED.bits | flag::MATURE, ..Default::default() };
        Flow { proto, ..Flow::new(PortIndex(port), opener, key, now) }
    }

    fn after_one_more(self, flow: Flow, side: Side, now: Time) -> Flow {
        let transport = match self.protocol {
            protocol::UDP => Transport::Udp,
            protocol::ICMP => Transport::Icmp { kind: icmp::ECHO_REQUEST, code: 0 },
            _ => Transport::Other,
        };
        Flow { proto: flow.proto_after(side, transport, now), ..flow }
    }
}

fn has(table: &FlowTable, flow: &Flow, now: Time) -> bool {
    table.find(flow.port_index, flow.sent_by(Side::Vm), now).is_some()
}

#[test]
fn a_flood_of_single_exchanges_locks_nobody_out_and_replaces_only_its_own_kind() {
    const GRE: u8 = 47;
    // The first fills a VM's quota, and the others its tenant's share of the table.
    for (slots, protocol, is_ipv6) in [
        (1 << 20, protocol::UDP, false),
        (1 << 13, protocol::UDP, true),
        (1 << 13, protocol::ICMP, false),
        (1 << 13, GRE, true),
    ] {
        let (mut table, kind) = (table(slots, &[1, 1, 2]), Kind { protocol, is_ipv6 });
        let called = |number| kind.flow(0, Side::Peer, number, NOW);
        let kept = [
            kind.after_one_more(called(0), Side::Peer, NOW),
            kind.after_one_more(called(1), Side::Vm, NOW + Millis(1_000)),
            kind.flow(0, Side::Vm, 2, NOW),
            TCP.flow(0, Side::Peer, 3, NOW),
            kind.flow(2, Side::Peer, 4, NOW),
        ];
        kept.iter().for_each(|it| table.open_flow(it, NOW).unwrap());
        for number in 10..(slots as u32).min(FLOWS_PER_VM + 1_000) {
            // An answer may be several datagrams.
            let flow = kind.after_one_more(called(number), Side::Vm, NOW);
            assert_eq!(table.open_flow(&flow, NOW), Ok(()), "{kind:?} {number}");
        }
        assert!(!has(&table, &called(10), NOW), "{kind:?}");
        for (port, opener) in (0..3).flat_map(|it| [(it, Side::Vm), (it, Side::Peer)]) {
            assert_eq!(table.open_flow(&TCP.flow(port, opener, 5, NOW), NOW), Ok(()), "{kind:?}");
        }
        assert_eq!(kept.map(|it| has(&table, &it, NOW)), [true; 5], "{kind:?}");
    }
}

#[test]
fn a_vm_still_calls_out_when_real_connections_to_it_have_filled_its_quota_or_its_tenants_share() {
    for (slots, own) in [(1 << 20, OWN_FLOWS_PER_VM), (1 << 15, MODEST_FLOWS)] {
        let mut table = table(slots, &[1]);
        let mut fill = |opener| {
            (0..)
                .take_while(|&it| table.open_flow(&TCP.flow(0, opener, it, NOW), NOW).is_ok())
                .count()
        };
        assert!(fill(Side::Peer) >= (slots / 2).min(FLOWS_PER_VM as usize));
        assert_eq!(fill(Side::Vm), own as usize);
    }
}

#[test]
fn an_idle_connection_lives_for_days_unless_its_room_is_needed() {
    let hours_later = NOW + TCP_ESTABLISHED * 9 / 8;
    // Who opens how many connections then, and whether the first two ports keep their idle ones.
    for (slots, port, count, now, kept) in [
        (1 << 12, 0, 1_000, NOW + TCP_WITH_ROOM, [true, true]),
        (1 << 12, 0, 1, NOW + TCP_WITH_ROOM * 9 / 8, [false, false]),
        (1 << 12, 2, 2_700, NOW + TCP_ESTABLISHED, [true, true]),
        (1 << 12, 2, 2_700, hours_later, [false, false]),
        (1 << 20, 0, FLOWS_PER_VM, hours_later, [false, true]),
    ] {
        let mut table = table(slots, &[1, 2, 3]);
        let idle = [0, 1].map(|port| TCP.flow(port, Side::Peer, 0, NOW));
        idle.iter().for_each(|it| table.open_flow(it, NOW).unwrap());
        // Only a VM with few flows may use the last eighth.
        let opened = (1..=count)
            .filter(|&it| table.open_flow(&TCP.flow(port, Side::Peer, it, now), now).is_ok());
        assert!(opened.count() >= count.min(2_300) as usize);
        assert_eq!(idle.map(|it| has(&table, &it, now)), kept, "{count} at {now:?}");
    }
}
