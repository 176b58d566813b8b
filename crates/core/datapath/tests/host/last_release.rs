//! Moves to and from a host of release 0.2.0, whose messages the tests write themselves.

use std::ops::Range;

use meshgate_model::{Generation, HostRef, ObjectRef};
use meshgate_schema::{Message, Schema};
use meshgate_wire::tunnel::{self, End, Header};

use crate::{patience::talking, world::*};

/// The tests speak in this host's name.
const OLD: usize = 3;

/// As much of `tests/formats/0.2.0/schema.proto` as they need.
#[derive(Schema)]
#[schema(skip_unknown)]
enum State {
    #[schema(1)]
    Pull(Pull),
    #[schema(2)]
    Chunk(Chunk),
}

#[derive(Schema)]
#[schema(skip_unknown)]
struct Pull {
    #[schema(1)]
    asker: HostRef,
    #[schema(2)]
    before: u32,
    #[schema(3)]
    freeze: Option<Generation>,
    #[schema(4)]
    round: u64,
    #[schema(6)]
    slots: Vec<Range<u32>>,
}

#[derive(Clone, Schema)]
#[schema(skip_unknown)]
struct Chunk {
    #[schema(1)]
    round: u64,
    #[schema(3)]
    holding: Holding,
    #[schema(4)]
    slots: Range<u32>,
    #[schema(5)]
    runs: Vec<(u32, Vec<u8>)>,
}

#[derive(Clone, Default, PartialEq, Schema)]
#[schema(skip_unknown)]
struct Holding {
    #[schema(1)]
    stay: Option<Stay>,
}

#[derive(Clone, Copy, Default, PartialEq, Schema)]
#[schema(skip_unknown)]
struct Stay {
    #[schema(1)]
    number: u32,
    #[schema(2)]
    generation: Generation,
    #[schema(3)]
    is_unplaced: bool,
    /// 3 if it has met its guest.
    #[schema(7)]
    guest: u8,
    #[schema(10)]
    is_complete: bool,
    /// 2 if it has every flow of datagrams, and whether it knows the ranges.
    #[schema(11)]
    knowledge: (u8, (bool, u64)),
}

fn tell(world: &mut World, vm: ObjectRef, host: usize, state: State) {
    let header = Header {
        kind: tunnel::Kind::State,
        tenant: vm.tenant,
        destination: End { port: vm.id, ..End::default() },
        version: world.cloud.tenants[&vm.tenant].0,
        sequence: 1 << 50 | world.capture.len() as u64,
        ..Header::default()
    };
    world.forge((OLD, host), header, &state.encode());
    world.settle();
}

fn last_heard(world: &World, host: usize) -> State {
    let is_state = |it: &&Datagram| (it.from, it.to, it.kind()) == (host, OLD, tunnel::Kind::State);
    let said = world.capture.iter().filter(is_state);
    said.filter_map(|it| State::decode(&it.open().1).ok()).next_back().unwrap()
}

/// The guest moves from host 0 to the old release's host. Returns what that is given.
fn move_to_old(world: &mut World, vm: ObjectRef) -> Chunk {
    world.hosts[OLD].hypervisor.lacks_hook = true;
    world.hosts[OLD].kill();
    world.move_to(vm, OLD);
    let freeze = world.cloud.binding(vm).map(|it| it.generation);
    let slots = Vec::from_iter(std::iter::once(0..u32::MAX));
    let pull = Pull { asker: host_ref(OLD), before: u32::MAX, freeze, round: 1, slots };
    tell(world, vm, 0, State::Pull(pull));
    let State::Chunk(chunk) = last_heard(world, 0) else { panic!() };
    chunk
}

#[test]
fn a_host_of_the_last_release_is_given_the_table_and_told_whether_that_is_whole() {
    for (disk, flows, knowledge) in
        [(Disk::Kept, 2, (2, (true, 0))), (Disk::Empty, 0, (1, (false, 0)))]
    {
        let (mut world, vm, _) = talking();
        world.ignore_queries();
        world.restart(0, disk);
        let Chunk { holding, runs, .. } = move_to_old(&mut world, vm);
        let stay = holding.stay.unwrap();
        assert!(stay.is_complete && stay.guest == 3);
        assert_eq!((runs.len(), stay.knowledge), (flows, knowledge));
    }
}

#[test]
fn a_guest_from_a_host_of_the_last_release_keeps_its_connections_if_that_is_sure_of_its_table() {
    for (is_named, is_unplaced) in [(false, false), (true, false), (false, true)] {
        let (mut world, vm, all) = talking();
        let mut chunk = move_to_old(&mut world, vm);
        let generation = world.cloud.binding(vm).unwrap().generation;
        chunk.holding.stay = chunk.holding.stay.map(|it| Stay { generation, is_unplaced, ..it });
        world.store_down = true;
        if is_named {
            world.hosts[OLD].hypervisor.lacks_hook = false;
            world.migrate(vm, OLD);
        }
        world.edit(|cloud| cloud.prepare(vm, 1));
        if is_named {
            world.migrate(vm, 1)
        } else {
            world.revert(vm, 1)
        }
        world.send_rarp(vm);
        let State::Pull(Pull { round, .. }) = last_heard(&world, 1) else { panic!() };
        tell(&mut world, vm, 1, State::Chunk(Chunk { round, ..chunk }));
        assert_eq!(all.iter().all(|it| world.works(it)), !is_unplaced, "{is_named}");
        assert_eq!(world.connect(vm, SERVER, UDP).is_some(), !is_unplaced, "{is_named}");
    }
}

/// That host has taken the deletion of the guest's device for the coming of another.
#[test]
fn a_blank_table_on_a_host_of_the_last_release_does_not_hide_the_one_before() {
    let (mut world, vm, all) = talking();
    let mut chunk = move_to_old(&mut world, vm);
    let generation = world.cloud.binding(vm).unwrap().generation;
    chunk.holding.stay = chunk.holding.stay.map(|it| Stay { number: 1, generation, ..it });
    let stay = Stay { number: 2, generation, is_unplaced: true, guest: 3, ..Stay::default() };
    let stay = Some(Stay { knowledge: (1, (false, 0)), ..stay });
    let blank = Chunk { holding: Holding { stay }, runs: Vec::new(), ..chunk.clone() };
    world.store_down = true;
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.revert(vm, 1);
    world.send_rarp(vm);
    for (wanted, chunk) in [(u32::MAX, blank), (2, chunk)] {
        let State::Pull(Pull { round, before, .. }) = last_heard(&world, 1) else { panic!() };
        assert_eq!(before, wanted);
        tell(&mut world, vm, 1, State::Chunk(Chunk { round, ..chunk }));
    }
    assert!(all.iter().all(|it| world.works(it)));
}
