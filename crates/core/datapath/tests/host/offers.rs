//! What an offered table, or a doubtful flow, must not do (C41).

use std::ops::Range;

use meshgate_model::{Floating, Forward, Generation, HostRef, ObjectRef};
use meshgate_schema::{Message, Schema};
use meshgate_wire::tunnel::{self, End, Header};

use crate::{
    late_config::seen_as,
    patience::{restore, resume, talking},
    restored_moves::moved_and_restored,
    world::*,
};

/// The tests speak in this host's name.
const OTHER: usize = 3;

/// As much of `docs/schema.proto` as they need. The pull is that of 0.1.0.
#[derive(Schema)]
#[schema(skip_unknown, reserved(3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13))]
enum Word {
    #[schema(1)]
    Pull(Pull),
    #[schema(2)]
    Chunk(Chunk),
    #[schema(14)]
    Offer,
}

#[derive(Schema)]
#[schema(skip_unknown, reserved(3, 5))]
struct Pull {
    #[schema(1)]
    asker: HostRef,
    #[schema(2)]
    before: u32,
    #[schema(4)]
    round: u64,
    #[schema(6)]
    slots: Vec<Range<u32>>,
}

#[derive(Schema)]
#[schema(skip_unknown, reserved(2))]
struct Chunk {
    #[schema(1)]
    round: u64,
    #[schema(3)]
    holding: Holding,
    #[schema(4)]
    slots: Range<u32>,
    #[schema(5)]
    runs: Vec<(u32, Run)>,
}

#[derive(Schema)]
#[schema(skip_unknown)]
struct Holding {
    #[schema(1)]
    stay: Option<Stay>,
}

#[derive(Schema)]
#[schema(skip_unknown, reserved(1))]
struct Stay {
    #[schema(2)]
    generation: Generation,
}

#[derive(Clone, Copy, Schema)]
#[schema(skip_unknown, reserved(1))]
enum Run {
    #[schema(2)]
    Changed {
        #[schema(1)]
        line: [u8; 64],
    },
}

/// Says that to host 0, and returns what that says back.
fn tell(world: &mut World, vm: ObjectRef, word: Word) -> Vec<Word> {
    let header = Header {
        kind: tunnel::Kind::State,
        tenant: vm.tenant,
        destination: End { port: vm.id, ..End::default() },
        version: world.cloud.tenants[&vm.tenant].0,
        sequence: 1 << 50 | world.capture.len() as u64,
        ..Header::default()
    };
    let start = world.capture.len();
    world.forge((OTHER, 0), header, &word.encode());
    world.settle();
    let back = world.capture[start..].iter().filter(|it| (it.from, it.to) == (0, OTHER));
    let said = back.filter(|it| it.kind() == tunnel::Kind::State);
    said.filter_map(|it| Word::decode(&it.open().1).ok()).collect()
}

fn pull(world: &mut World, vm: ObjectRef) -> Vec<[u8; 64]> {
    let slots = Vec::from_iter(std::iter::once(0..u32::MAX));
    let pull = Pull { asker: host_ref(OTHER), before: u32::MAX, round: 1, slots };
    let runs = tell(world, vm, Word::Pull(pull)).into_iter().flat_map(|word| match word {
        Word::Chunk(chunk) => chunk.runs,
        _ => Vec::new(),
    });
    runs.map(|(_, Run::Changed { line })| line).collect()
}

/// Returns whether host 0 has asked for them.
fn offer(world: &mut World, vm: ObjectRef, lines: &[[u8; 64]]) -> bool {
    world.network = Box::new(|it| (usize::from(it.to != OTHER), false));
    let Some(Word::Pull(Pull { round, .. })) = tell(world, vm, Word::Offer).pop() else {
        return false;
    };
    for (start, some) in (0..).step_by(10).zip(lines.chunks(10)) {
        let end = if start as usize + 10 < lines.len() { start + 10 } else { u32::MAX };
        let runs = (start..).zip(some.iter().map(|&line| Run::Changed { line })).collect();
        let holding = Holding { stay: Some(Stay { generation: Generation::NONE }) };
        tell(world, vm, Word::Chunk(Chunk { round, holding, slots: start..end, runs }));
    }
    true
}

/// A guest on host 0 that has had a call from the outside, and the record of that flow.
fn called(mut world: World, is_restored: bool) -> (World, ObjectRef, Connection, [u8; 64]) {
    let vm = world.vm(0, "10.0.0.5");
    world.vm(OTHER, "10.0.0.7");
    world.edit(|cloud| cloud.float(vm, "198.19.0.1"));
    world.boot(vm, 1);
    world.wait(2_000);
    if is_restored {
        let backup = world.cloud.clone();
        restore(&mut world, &backup);
        world.wait(2_000);
    }
    let call = world.connect(Party::Outside, "198.19.0.1:22", UDP).unwrap();
    let line = pull(&mut world, vm)[0];
    (world, vm, call, line)
}

/// The same flow, for a caller with another port.
fn from_port(mut line: [u8; 64], port: u16) -> [u8; 64] {
    for at in [24, 30] {
        line[at..at + 2].copy_from_slice(&port.to_le_bytes());
    }
    line
}

#[test]
fn a_stolen_host_cannot_offer_a_way_past_a_vms_rules() {
    for is_restored in [false, true] {
        let (mut world, vm, call, mut line) = called(World::new(), is_restored);
        world.edit(|cloud| cloud.delete(Cloud::INGRESS));
        let mut knock = call.request.clone();
        knock.from.set_port(2_000);
        // The latest version that is known to allow it.
        line[40..48].fill(0xff);
        let is_asked = offer(&mut world, vm, &[from_port(line, 2_000)]);
        assert!(world.send(Party::Outside, &knock).is_none(), "{is_restored}");
        assert_eq!(is_asked, is_restored);
    }
}

#[test]
fn nor_fill_the_table_that_another_tenant_needs() {
    let (mut world, vm, _, line) = called(World::with_table(1 << 20), true);
    let other = world.edit(|cloud| cloud.boot(1, 0, "10.0.0.9"));
    let copy = |port| from_port(line, port);
    assert!(offer(&mut world, vm, &Vec::from_iter((2_000..22_000).map(copy))));
    assert!(world.connect(other, SERVER, TCP).is_some());
}

/// Two public ports lead to one of the VM's. The offering agent has been down, so its flow seems the younger.
#[test]
fn an_offered_flow_takes_no_live_connections_place() {
    let (mut world, vm, _) = talking();
    world.vm(1, "10.0.0.6");
    let (public, private) = (ip("198.19.0.1").into(), ip("10.0.0.5").into());
    for port in [80, 81] {
        let via = Floating { router: ROUTER, public, private };
        let forward =
            Forward { via, protocol: 6, public_ports: (port, port), private_ports: (80, 80) };
        world.edit(|cloud| cloud.detail(vm).forwards.push(forward));
    }
    let backup = world.cloud.clone();
    world.edit(|cloud| cloud.bind(vm, 1));
    resume(&mut world, vm, 1, 1);
    let old = world.connect(Party::Outside, "198.19.0.1:80", TCP).unwrap();
    world.hosts[1].kill();
    restore(&mut world, &backup);
    resume(&mut world, vm, 0, 2);

    let to = "198.19.0.1:81".parse().unwrap();
    let syn = Packet::new(old.request.from, to, Kind::tcp("S", 7_000_000, 0));
    let seen = world.send(Party::Outside, &syn).unwrap().1;
    let accept = seen.reply(Kind::tcp("SA", 9_000_000, 7_000_001));
    assert_eq!(seen_as(&mut world, vm, &accept), Some(to));
    let ack = Packet { kind: Kind::tcp("A", 7_000_001, 9_000_001), ..syn };
    world.send(Party::Outside, &ack).unwrap();
    world.wait(60_000);
    world.restart(1, Disk::Kept);
    world.wait(3_000);
    let answer = seen.reply(Kind::tcp("A", 9_000_001, 7_000_001));
    assert_eq!(seen_as(&mut world, vm, &answer), Some(to));
}

/// It would trust one.
#[test]
fn a_host_of_the_first_release_is_given_no_doubtful_flow() {
    let (mut world, vm, all) = moved_and_restored();
    world.vm(OTHER, "10.0.0.7");
    resume(&mut world, vm, 0, 2);
    let tcp = |world: &mut World| pull(world, vm).iter().filter(|line| line[1] == 6).count();
    assert_eq!(tcp(&mut world), 0);
    assert!(world.works(&all[0]));
    assert_eq!(tcp(&mut world), 1);
}

#[test]
fn either_ends_keepalive_passes_a_doubtful_flow() {
    let (mut world, vm, all) = moved_and_restored();
    resume(&mut world, vm, 0, 2);
    let (Connection { request, response, .. }, sent) = (&all[0], world.first_number + 110);
    let probe = Packet::new(response.from, response.to, Kind::tcp("A", 499, sent));
    assert!(world.send(Party::Outside, &probe).is_some());
    let probe = Packet::new(request.from, request.to, Kind::tcp("A", sent - 1, 500));
    assert_eq!(seen_as(&mut world, vm, &probe), Some(response.to));
}
