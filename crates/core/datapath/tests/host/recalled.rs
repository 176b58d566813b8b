//! What a host gets back from some of the gateways, while it cannot be sure of the rest.

use meshgate_model::ObjectRef;
use meshgate_wire::peer::{Message, Scope};

use crate::{recovery::LONGEST_WAIT, world::*};

const LOSSES: [fn(&mut World, ObjectRef); 2] = [
    |world, _| world.restart(0, Disk::Blank),
    |world, vm| {
        world.hosts[0].kill();
        world.move_to(vm, 1);
    },
];

/// Long enough for a term, and for the host to find a gateway that is alive.
fn keep_sending(world: &mut World, vm: ObjectRef) {
    for _ in 0..4 {
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        world.inject(vm, &syn.bytes());
        world.wait(500);
    }
}

#[test]
fn a_stream_keeps_its_translation_whichever_gateway_fails_with_its_host() {
    for (lose, gateway) in LOSSES.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        for (minutes, is_dead) in [(0, true), (5, true), (0, false)] {
            let mut world = World::new();
            let vm = world.vm(0, "10.0.0.5");
            let stream = world.connect(vm, SERVER, UDP).unwrap();
            for _ in 0..minutes {
                world.wait(60_000);
                assert!(world.client_speaks(&stream));
            }
            world.gateways[gateway].restart(world.now);
            world.gateways[gateway].is_dead = is_dead;
            lose(&mut world, vm);
            keep_sending(&mut world, vm);
            for _ in 0..3 {
                assert!(world.works(&stream), "{gateway} {minutes} {is_dead}");
                world.wait(LONGEST_WAIT / 2);
                keep_sending(&mut world, vm);
            }
        }
    }
}

#[test]
fn a_stream_lives_from_its_latest_report_whichever_comes_first() {
    for (lose, behind) in LOSSES.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let stream = world.connect(vm, SERVER, UDP).unwrap();
        world.gateways[behind].is_dead = true;
        world.wait(100_000);
        keep_sending(&mut world, vm);
        assert!(world.client_speaks(&stream));
        world.gateways[behind].is_dead = false;
        world.gateways[1 - behind].is_dead = true;
        lose(&mut world, vm);
        keep_sending(&mut world, vm);
        world.gateways[1 - behind].is_dead = false;
        keep_sending(&mut world, vm);
        world.wait(120_000);
        assert!(world.works(&stream), "{behind}");
    }
}

/// Nobody has the flow, and a socket that was opened during the wait looks the same.
#[test]
fn a_stream_that_every_node_has_lost_gets_no_second_translation() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let stream = world.connect(vm, SERVER, UDP).unwrap();
    world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
    world.restart(0, Disk::Blank);
    let mut seen = None;
    for _ in 0..LONGEST_WAIT / 1_000 + 5 {
        seen = world.send(vm, &stream.request).map(|it| it.1.from).or(seen);
        world.wait(1_000);
    }
    meshgate_testkit::expect_failure("a-new-public-port-after-3-minutes-of-drops", || {
        assert!(seen.is_none_or(|it| it == stream.response.to))
    });
}

/// Row 78. To every node this is the history above, so no fix for that may fail here.
#[test]
fn a_socket_that_opens_while_its_table_waits_is_served_after_the_wait() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
    world.restart(0, Disk::Blank);
    let request = world.packet(vm, SERVER, Kind::Udp);
    for _ in 0..LONGEST_WAIT / 1_000 + 5 {
        world.send(vm, &request);
        world.wait(1_000);
    }
    assert!(world.send(vm, &request).is_some());
}

/// The first gateway has the other copy's flow, and the second, which has heard of no term, the later one.
#[test]
fn one_report_resumes_no_flow_whose_successor_a_lagging_gateway_has_carried() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let request = world.packet(vm, SERVER, Kind::Udp);
    world.migrate(vm, 0);
    world.send_rarp(vm);
    let is_on_island = |node: usize| [0, HOSTS + 1].contains(&node);
    world.network =
        Box::new(move |it| (usize::from(is_on_island(it.from) == is_on_island(it.to)), false));
    world.cut(0, true);
    (world.gateways[1].is_cut, world.keeps_sources) = (true, true);
    world.move_to(vm, 1);
    keep_sending(&mut world, vm);
    world.wait(LONGEST_WAIT);
    keep_sending(&mut world, vm);
    let abandoned = world.send(vm, &request).unwrap().1.from;

    world.fall_back(vm);
    world.cloud.runs_on.insert(vm, 0);
    keep_sending(&mut world, vm);
    let live = world.send(vm, &request).unwrap().1.from;
    assert_ne!(live, abandoned);
    world.gateways[1].is_dead = true;
    world.network = Box::new(|_| (1, false));
    world.edit(|cloud| cloud.bind(vm, 0));
    world.cut(0, false);
    keep_sending(&mut world, vm);
    let mut seen = None;
    for _ in 0..LONGEST_WAIT / 1_000 + 5 {
        seen = seen.or(world.send(vm, &request).map(|it| it.1.from));
        world.wait(1_000);
    }
    assert!(seen.is_none_or(|it| [live, abandoned].contains(&it)));
    meshgate_testkit::expect_failure("a-second-port-beside-a-lagging-gateway", || {
        assert!(seen.is_none_or(|it| it == live))
    });
}

/// Whether a SYN that is repeated at once after `lose`, and again later, leaves only by its first public port.
fn syn_keeps_its_port(lose: impl FnOnce(&mut World, ObjectRef)) -> bool {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 7 << 20, 0));
    let first = world.send(vm, &syn).unwrap().1;
    lose(&mut world, vm);
    world.inject(vm, &syn.bytes());
    world.wait(2_000);
    let early = world.arrival();
    keep_sending(&mut world, vm);
    let late = world.send(vm, &syn).unwrap().1;
    let answer = late.reply(Kind::tcp("SA", 499, (7 << 20) + 1));
    assert_eq!(world.send(Party::Outside, &answer).unwrap().1.to, syn.from);
    early.is_none_or(|it| it.1.from == first.from) && late.from == first.from
}

#[test]
fn a_repeated_syn_whose_flow_was_lost_keeps_its_public_port() {
    assert_eq!(LOSSES.map(syn_keeps_its_port), [true; 2]);
}

#[test]
fn a_repeated_syn_keeps_its_public_port_although_its_gateway_has_lost_it_too() {
    let is_kept = syn_keeps_its_port(|world, _| {
        world.gateways.iter_mut().for_each(|gateway| gateway.restart(world.now));
        world.restart(0, Disk::Blank);
    });
    meshgate_testkit::expect_failure("a-repeated-syn-from-a-second-port", || assert!(is_kept));
}

/// The port's first host has never run its guest, and has missed that the port has been elsewhere. It has no hook.
/// So many gateways have missed that too, and hear only that host.
#[test]
fn a_repeated_syn_gets_no_second_port_at_a_stale_host_that_presumes_a_first_run() {
    for stale_gateways in 0..2 {
        let mut world = World::new();
        world.hosts[1].hypervisor.lacks_hook = true;
        let is_stale = move |agent| agent == 1 || (HOSTS..HOSTS + stale_gateways).contains(&agent);
        world.network = Box::new(move |it| {
            let is_apart = is_stale(it.from) != is_stale(it.to);
            (usize::from(!is_apart || stale_gateways == 0 && it.from.max(it.to) >= HOSTS), false)
        });
        let vm = world.edit(|cloud| {
            let vm = cloud.boot(0, 1, "10.0.0.5");
            cloud.runs_on.insert(vm, 0);
            vm
        });
        world.gateways.iter_mut().take(stale_gateways).for_each(|it| it.is_cut = true);
        world.cut(1, true);
        world.edit(|cloud| cloud.bind(vm, 0));
        world.boot(vm);
        let syns = [(); 2].map(|()| world.packet(vm, SERVER, Kind::tcp("S", 99, 0)));
        let ports_of = |world: &mut World, syn: &Packet| {
            world.arrived.clear();
            for _ in 0..6 {
                world.inject(vm, &syn.bytes());
                world.wait(500);
                world.settle();
            }
            let left = world.arrived.iter().filter(|it| it.0 == Party::Outside);
            Vec::from_iter(left.map(|it| Packet::parse([&it.2[..]]).from))
        };
        let [_, first] = syns.each_ref().map(|it| ports_of(&mut world, it)[0]);
        world.edit(|cloud| cloud.bind(vm, 1));
        world.migrate(vm, 1);
        let again = ports_of(&mut world, &syns[1]);
        assert!(again.iter().all(|it| *it == first), "{stale_gateways}: {first} {again:?}");
    }
}

/// The report may be of a connection that has ended by another gateway, and whose port a lost one has taken since.
#[test]
fn a_reported_handshake_lets_nothing_in_until_its_vm_repeats_the_syn() {
    for loss in LOSSES {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        let seen = world.send(vm, &syn).unwrap().1;
        loss(&mut world, vm);
        world.wait(2_000);
        for flags in ["S", "R", "A", "RA", "SA"] {
            let other = seen.reply(Kind::tcp(flags, 7_000, 9_000));
            assert!(world.send(Party::Outside, &other).is_none(), "{flags}");
        }
        assert_eq!(world.send(vm, &syn).unwrap().1.from, seen.from);
        assert!(world.send(Party::Outside, &seen.reply(Kind::tcp("SA", 499, 100))).is_some());
    }
}

#[test]
fn a_late_table_brings_a_connection_of_which_a_gateway_has_seen_only_the_syn() {
    [false, true].into_iter().for_each(wait_for_a_late_table);
}

fn wait_for_a_late_table(has_forged_syn: bool) {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let seen = world.send(vm, &syn).unwrap().1;
    world.send(Party::Outside, &seen.reply(Kind::tcp("SA", 499, 100))).unwrap();
    world.hosts[0].kill();
    world.move_to(vm, 1);
    world.wait(2_000);
    if has_forged_syn {
        world.send(Party::Outside, &seen.reply(Kind::tcp("S", 1 << 20, 0)));
    }
    world.restart(0, Disk::Kept);
    world.wait(2_000);
    let ack = Packet { kind: Kind::tcp("A", 100, 500), ..syn };
    assert_eq!(world.send(vm, &ack).unwrap().1.from, seen.from);
}

#[test]
fn a_host_that_has_lost_its_state_beside_a_dead_gateway_opens_a_flow_of_datagrams() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.gateways[1].is_dead = true;
    world.restart(0, Disk::Blank);
    keep_sending(&mut world, vm);
    let opens = world.connect(vm, SERVER, UDP).is_some();
    meshgate_testkit::expect_failure("new-udp-waits-beside-a-dead-gateway", || assert!(opens));
}

#[test]
fn a_dns_socket_asks_from_no_second_port_while_a_dead_gateway_may_have_its_first() {
    const QUERY: &[u8] = b"\x12\x34\x01\0\0\x01\0\0\0\0\0\0\x07example\0\0\x01\0\x01";
    for gateway in 0..2 {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let query = world.packet(vm, "203.0.113.9:53", Kind::Udp).with_data(QUERY);
        let (_, first) = world.send(vm, &query).unwrap();
        world.gateways[gateway].is_dead = true;
        world.restart(0, Disk::Blank);
        keep_sending(&mut world, vm);
        assert!(world.send(vm, &query).is_none_or(|(_, seen)| seen.from == first.from));
        let another = world.packet(vm, "203.0.113.9:53", Kind::Udp).with_data(QUERY);
        assert!(world.send(vm, &another).is_none());
    }
}

#[test]
fn a_boot_reserves_no_port_of_a_flow_that_has_expired() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.store_down = true;
    let passed = |world: &mut World| {
        let all = Vec::from_iter((0..60).map(|_| world.packet(vm, SERVER, Kind::Udp)));
        all.iter().filter(|it| world.send(vm, it).is_some()).count()
    };
    for _ in 0..4 {
        assert_eq!(passed(&mut world), 60);
        world.wait(35_000);
    }
    world.hosts[0].kill();
    world.cloud.bind(vm, 1);
    world.power_on(vm);
    world.publish();
    world.wait(1_000);
    assert_eq!(passed(&mut world), 60);
}

#[test]
fn a_boot_asks_for_the_last_lifes_ports_until_the_gateways_answer() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let connect = |world: &mut World| {
        Vec::from_iter((0..200).map(|_| world.connect(vm, SERVER, UDP).unwrap().response.to))
    };
    let old = connect(&mut world);
    world.hosts[0].kill();
    world.ignore_queries();
    world.edit(|cloud| cloud.bind(vm, 1));
    world.boot(vm);
    world.wait(5_000);
    world.gateways.iter_mut().for_each(|gateway| gateway.ignores_queries = false);
    world.wait(2_000);
    assert!(!connect(&mut world).iter().any(|it| old.contains(it)));
}

#[test]
fn many_boots_on_a_host_ask_a_silent_gateway_no_more_than_one_does_and_all_get_their_answers() {
    let mut world = World::new();
    let vms = Vec::from_iter((5..35).map(|n| world.vm(0, &format!("10.0.0.{n}"))));
    let connect = |world: &mut World| {
        let flows = vms.iter().flat_map(|&vm| [vm; 20]);
        Vec::from_iter(flows.map(|vm| world.connect(vm, SERVER, UDP).unwrap().response.to))
    };
    let old = connect(&mut world);
    world.hosts[0].kill();
    world.ignore_queries();
    for &vm in &vms {
        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
    }
    world.wait(5_000);
    world.capture.clear();
    world.wait(10_000);
    let is_query =
        |it: &&Datagram| matches!(Message::decode(&it.open().1), Some(Message::Query(_)));
    assert_eq!(world.capture.iter().filter(is_query).count(), 2 * 10);
    world.gateways.iter_mut().for_each(|gateway| gateway.ignores_queries = false);
    world.wait(1_100);
    assert!(!connect(&mut world).iter().any(|it| old.contains(it)));
}

#[test]
fn many_lost_tables_of_a_host_ask_a_gateway_one_after_another_and_all_get_their_flows() {
    let mut world = World::new();
    let vms = Vec::from_iter((5..35).map(|n| world.vm(0, &format!("10.0.0.{n}"))));
    let streams = Vec::from_iter(vms.iter().map(|&vm| world.connect(vm, SERVER, UDP).unwrap()));
    world.ignore_queries();
    world.capture.clear();
    world.restart(0, Disk::Blank);
    for &vm in &vms {
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        world.inject(vm, &syn.bytes());
    }
    world.wait(2_000);
    assert_eq!(world.count("terms_begun"), 30);
    let asks_for_flows = |it: &&Datagram| matches!(Message::decode(&it.open().1), Some(Message::Query(it)) if it.scope == Scope::Datagrams);
    // Turns of 20, 40, ... 1,000 ms at each of two gateways.
    assert!(world.capture.iter().filter(asks_for_flows).count() <= 2 * 7);
    world.gateways.iter_mut().for_each(|gateway| gateway.ignores_queries = false);
    world.wait(1_200);
    world.arrived.clear();
    assert!(streams.iter().all(|it| world.works(it)));
}

#[test]
fn idle_ports_that_have_lost_their_tables_ask_about_no_handshake_and_share_their_messages() {
    let mut world = World::new();
    let vms = Vec::from_iter((5..65).map(|n| world.vm(0, &format!("10.0.0.{n}"))));
    let streams = Vec::from_iter(vms.iter().map(|&vm| world.connect(vm, SERVER, UDP).unwrap()));
    world.ignore_queries();
    world.restart(0, Disk::Blank);
    for &vm in &vms {
        let local = world.packet(vm, "10.0.0.250:9", Kind::Udp);
        world.inject(vm, &local.bytes());
    }
    world.wait(2_000);
    world.capture.clear();
    world.gateways.iter_mut().for_each(|gateway| gateway.ignores_queries = false);
    world.wait(1_200);
    let scopes = |it: &Datagram| match Message::decode(&it.open().1)? {
        Message::Query(it) => Some(vec![it.scope]),
        Message::Queries { all } => Some(all.iter().map(|it| it.1.scope).collect()),
        _ => None,
    };
    let messages = Vec::from_iter(world.capture.iter().filter_map(scopes));
    assert_eq!(messages.concat(), [Scope::Datagrams; 2 * 60]);
    assert!(messages.len() <= 2 * 7, "{}", messages.len());
    assert!(streams.iter().all(|it| world.works(it)));
}

#[test]
fn a_repeated_syn_keeps_its_public_port_although_the_store_answers_before_its_gateway() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let first = world.send(vm, &syn).unwrap();
    world.ignore_queries();
    world.restart(0, Disk::Blank);
    world.inject(vm, &syn.bytes());
    world.wait(200);
    assert_eq!((world.count("terms_begun"), world.arrival()), (1, None));
    world.gateways.iter_mut().for_each(|gateway| gateway.ignores_queries = false);
    world.wait(500);
    assert_eq!(world.arrival(), Some(first));
}

#[test]
fn a_repeated_syn_keeps_its_public_port_although_its_agent_restarts_after_the_loss() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let first = world.send(vm, &syn).unwrap();
    world.restart(0, Disk::Blank);
    let inside = world.packet(vm, "10.0.0.99:53", Kind::Udp);
    world.inject(vm, &inside.bytes());
    world.wait(3_000);
    assert_eq!(world.count("terms_begun"), 1);
    world.restart(0, Disk::Kept);
    world.inject(vm, &syn.bytes());
    world.wait(1_000);
    assert_eq!(world.arrival(), Some(first));
}

#[test]
fn a_stream_that_has_been_quiet_since_its_first_answer_is_resumed_by_either_gateway() {
    for dead in [0, 1] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let request = world.packet(vm, SERVER, Kind::Udp);
        let seen = world.send(vm, &request).unwrap();
        world.send(Party::Outside, &seen.1.reply(Kind::Udp)).unwrap();
        world.wait(40_000);
        world.gateways[dead].is_dead = true;
        world.restart(0, Disk::Blank);
        keep_sending(&mut world, vm);
        assert_eq!(world.send(vm, &request), Some(seen), "{dead}");
    }
}

#[test]
fn a_gateway_that_returns_with_an_expired_flow_does_not_end_its_sockets_stream() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let request = world.packet(vm, SERVER, Kind::Udp);
    let send_without = |world: &mut World, dead: usize| {
        (0..2).for_each(|at| world.gateways[at].is_dead = at == dead);
        keep_sending(world, vm);
        world.send(vm, &request).unwrap()
    };
    let unanswered = send_without(&mut world, 1);
    world.wait(35_000);
    let live = send_without(&mut world, 0);
    assert_ne!(live, unanswered);
    world.send(Party::Outside, &live.1.reply(Kind::Udp)).unwrap();
    world.restart(0, Disk::Blank);
    assert_eq!(send_without(&mut world, 0), live);
    world.gateways[0].is_dead = false;
    world.wait(3_000);
    assert_eq!(world.send(vm, &request), Some(live));
}

/// One report cannot show that the flow is its socket's latest, so it waits for the dead gateway.
#[test]
fn a_stream_that_has_waited_out_a_dead_gateway_goes_on_from_its_reported_port() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let [stream, silent, called] = [(); 3].map(|()| world.connect(vm, SERVER, UDP).unwrap());
    world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
    world.gateways[1].is_dead = true;
    world.restart(0, Disk::Blank);
    keep_sending(&mut world, vm);
    // That may be the socket's later flow, which only the dead gateway has seen.
    let mut call = called.response.clone();
    call.to = std::net::SocketAddrV4::new(ip("198.19.0.1"), called.request.from.port());
    assert!(world.send(Party::Outside, &call).is_some());
    assert_eq!(world.send(vm, &called.request).unwrap().1.from, call.to);
    for _ in 0..185 {
        assert!(world.is_dead(&stream));
        world.wait(1_000);
    }
    world.wait(LONGEST_WAIT - 185_000);
    keep_sending(&mut world, vm);
    assert!(world.works(&stream) && !world.server_speaks(&silent));
}

/// Simulator seeds 6000024004694 and 5000024006253.
#[test]
fn a_late_table_that_lacks_a_resumed_call_from_the_outside_does_not_end_it() {
    for keeps_address in [false, true] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
        let call = world.connect(Party::Outside, "198.19.0.1:7000", UDP).unwrap();
        world.hosts[0].kill();
        world.move_to(vm, 1);
        keep_sending(&mut world, vm);
        assert_eq!(world.count("flows_recovered"), 1);
        world.edit(|cloud| match keeps_address {
            true => cloud.delete(Cloud::EGRESS),
            false => cloud.detail(vm).floating.clear(),
        });
        world.restart(0, Disk::Empty);
        world.wait(3_000);
        assert_eq!(world.server_speaks(&call), keeps_address);
    }
}

/// The gateway that is silent at the boot is the only one left after the fall back.
#[test]
fn a_late_answer_about_the_last_life_holds_up_no_stream_of_this_one() {
    for delay in (0..1_000).step_by(100) {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.gateways[0].ignores_queries = true;
        world.hosts[0].kill();
        world.edit(|cloud| cloud.bind(vm, 1));
        world.boot(vm);
        world.wait(2_000);
        let stream = world.connect(vm, SERVER, UDP).unwrap();
        world.edit(|cloud| cloud.prepare(vm, 2));
        world.migrate(vm, 2);
        world.send_rarp(vm);
        world.gateways[1].is_dead = true;
        world.fall_back(vm);
        keep_sending(&mut world, vm);
        world.wait(300);
        world.edit(|cloud| cloud.roll_back(vm));
        keep_sending(&mut world, vm);
        world.wait(5_000 + delay);
        world.gateways[0].ignores_queries = false;
        keep_sending(&mut world, vm);
        assert!(world.works(&stream), "{delay}");
    }
}
