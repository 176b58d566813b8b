//! Moves to and from a host of release 0.2.0, and during its upgrade. The tests write its messages and records.

use std::{num::NonZeroU32, ops::Range, sync::atomic::Ordering::Relaxed};

use meshgate_model::{Binding, Generation, HostRef, ObjectRef};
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
    #[schema(6)]
    device: Option<NonZeroU32>,
    /// 2 if it awaits its guest, and 3 if it has met it.
    #[schema(7)]
    guest: u8,
    #[schema(10)]
    is_complete: bool,
    /// 2 if it has every flow of datagrams, and whether it knows the ranges.
    #[schema(11)]
    knowledge: (u8, (bool, u64)),
    #[schema(12)]
    has_opened: bool,
}

/// A record of the rollback guard.
#[derive(Clone, Copy, Default, Schema)]
#[schema(skip_unknown)]
struct Ownership {
    #[schema(1)]
    port: ObjectRef,
    #[schema(3)]
    stay: Option<Stay>,
    #[schema(4)]
    successor: Option<Binding>,
    #[schema(5)]
    forgotten: (Generation, Generation),
    #[schema(7)]
    is_aside: bool,
}

/// That host starts on its flows, and on the old release's records in place of its own.
fn upgrade(world: &mut World, host: usize, records: &[Ownership]) {
    world.hosts[host].kill();
    let set = |at: usize, word| world.hosts[host].files.guard[at].store(word, Relaxed);
    set(0, u64::from_be_bytes(*b"mgflow\0\x03"));
    set(5, records.len() as u64);
    for (record, block) in records.iter().zip((128..).step_by(64)) {
        let encoded = record.encode();
        let bytes = [&1_u64.to_le_bytes()[..], &[encoded.len() as u8], &encoded, &[0; 7]].concat();
        for (at, word) in (block..).zip(bytes.as_chunks().0) {
            set(at, u64::from_le_bytes(*word));
        }
    }
    world.restart(host, Disk::Kept);
}

/// A whole table and a blank one, for the guest's process on that host and its present binding.
fn stays(world: &mut World, vm: ObjectRef, host: usize) -> (Stay, Stay) {
    let generation = world.cloud.binding(vm).unwrap().generation;
    let device = world.hosts[host].hypervisor.sender(vm).map(|it| it.device);
    let met = Stay { generation, device, guest: 3, ..Stay::default() };
    (
        Stay { is_complete: true, knowledge: (2, (true, 0)), ..met },
        Stay { number: 1, is_unplaced: true, knowledge: (1, (false, 0)), ..met },
    )
}

fn record(port: ObjectRef, stay: Stay) -> Ownership {
    Ownership { port, stay: Some(stay), ..Ownership::default() }
}

fn aside(port: ObjectRef, stay: Stay) -> Ownership {
    Ownership { is_aside: true, ..record(port, stay) }
}

/// A guest that is older than the hook can name no parent.
fn resume_on(world: &mut World, vm: ObjectRef, host: usize, names_parent: bool) {
    if names_parent { world.migrate(vm, host) } else { world.revert(vm, host) }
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
        resume_on(&mut world, vm, 1, is_named);
        world.send_rarp(vm);
        let State::Pull(Pull { round, .. }) = last_heard(&world, 1) else { panic!() };
        tell(&mut world, vm, 1, State::Chunk(Chunk { round, ..chunk }));
        assert_eq!(all.iter().all(|it| world.works(it)), !is_unplaced, "{is_named}");
        assert_eq!(world.connect(vm, SERVER, UDP).is_some(), !is_unplaced, "{is_named}");
    }
}

/// That host has taken the deletion of the guest's device for the coming of another. A caller of the guest's
/// floating IP may then have opened a flow there.
#[test]
fn a_blank_table_on_a_host_of_the_last_release_does_not_hide_the_one_before() {
    for case in 0..4 {
        let [is_unplaced, has_opened] = [1, 2].map(|bit| case & bit != 0);
        let (mut world, vm, all) = talking();
        let (whole, later) =
            leave_old(&mut world, vm, Stay { is_unplaced, has_opened, ..Stay::default() });
        assert_eq!(answer_pull(&mut world, vm, Chunk { runs: Vec::new(), ..later }), u32::MAX);
        assert_eq!(answer_pull(&mut world, vm, whole), 2, "{case}");
        assert!(all.iter().all(|it| world.works(it)), "{case}");
    }
}

#[test]
fn a_table_in_which_the_guest_has_opened_flows_is_not_blank() {
    let (mut world, vm, all) = talking();
    let (_, later) = leave_old(&mut world, vm, Stay { has_opened: true, ..Stay::default() });
    answer_pull(&mut world, vm, later);
    assert!(world.works(&all[0]));
}

/// The guest comes to host 1 by way of the old release's. Returns its table, and a later one with the same
/// flows that knows nothing.
fn leave_old(world: &mut World, vm: ObjectRef, later: Stay) -> (Chunk, Chunk) {
    let mut chunk = move_to_old(world, vm);
    let generation = world.cloud.binding(vm).unwrap().generation;
    chunk.holding.stay = chunk.holding.stay.map(|it| Stay { number: 1, generation, ..it });
    world.store_down = true;
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.revert(vm, 1);
    world.send_rarp(vm);
    let stay = Some(Stay { number: 2, generation, guest: 3, knowledge: (1, (false, 0)), ..later });
    (chunk.clone(), Chunk { holding: Holding { stay }, ..chunk })
}

/// Returns the number below which host 1 had asked for a table.
fn answer_pull(world: &mut World, vm: ObjectRef, chunk: Chunk) -> u32 {
    let State::Pull(Pull { round, before, .. }) = last_heard(world, 1) else { panic!() };
    tell(world, vm, 1, State::Chunk(Chunk { round, ..chunk }));
    before
}

/// The old release had taken the table ahead of the guest, and had set it aside when the device came.
#[test]
fn a_guest_that_arrives_just_before_its_hosts_upgrade_keeps_its_connections() {
    for (names_parent, has_rebooted, has_opened) in
        [(true, false, false), (false, false, false), (false, true, false), (false, false, true)]
    {
        let (mut world, vm, all) = talking();
        world.hosts[OLD].kill();
        world.edit(|cloud| cloud.prepare(vm, OLD));
        resume_on(&mut world, vm, OLD, names_parent);
        move_to_old(&mut world, vm);
        let (whole, blank) = stays(&mut world, vm, OLD);
        let ahead = Stay { guest: 2, device: None, is_complete: false, ..whole };
        let mut own = record(vm, Stay { has_opened, ..blank });
        if has_rebooted {
            own.forgotten.0 = blank.generation;
        }
        upgrade(&mut world, OLD, &[own, aside(vm, ahead)]);
        world.send_rarp(vm);
        world.wait(2_000);
        // After a reboot, the table on the last host may be older than one that this host has lost.
        assert_eq!(world.works(&all[0]), !has_rebooted, "{names_parent}");
        assert!(world.works(&all[1]), "{names_parent}");
    }
}

#[test]
fn a_guest_that_leaves_during_its_hosts_upgrade_keeps_its_connections() {
    for case in 0..16 {
        let [names_parent, is_frozen, is_hidden, has_opened] =
            [1, 2, 4, 8].map(|bit| case & bit != 0);
        let (mut world, vm, all) = talking();
        let (whole, blank) = stays(&mut world, vm, 0);
        world.hosts[0].kill();
        world.edit(|cloud| cloud.prepare(vm, 1));
        resume_on(&mut world, vm, 1, names_parent);
        world.move_to(vm, 1);
        world.hosts[0].hypervisor.end(vm);
        let successor = world.cloud.binding(vm).filter(|_| is_frozen);
        let own = |stay| Ownership { successor, ..record(vm, Stay { has_opened, ..stay }) };
        match is_hidden {
            true => upgrade(&mut world, 0, &[aside(vm, whole), own(blank)]),
            false => upgrade(&mut world, 0, &[own(whole)]),
        }
        world.wait(2_000);
        assert!(all.iter().all(|it| world.works(it)), "{case}");
    }
}

#[test]
fn a_table_without_a_name_is_not_taken_for_that_of_a_later_visit() {
    let (mut world, vm, all) = talking();
    let (whole, _) = stays(&mut world, vm, 0);
    for host in [0, 1] {
        world.hosts[host].kill();
    }
    for host in [1, 0, 2] {
        world.move_to(vm, host);
    }
    world.hosts[0].hypervisor = Default::default();
    upgrade(&mut world, 0, &[record(vm, whole)]);
    world.wait(2_000);
    assert!(!world.works(&all[0]));
}

#[test]
fn a_guest_that_is_older_than_the_hook_keeps_its_connections_if_both_hosts_are_upgraded_in_its_move()
 {
    let (mut world, vm, all) = talking();
    world.replace_process_unreported(vm);
    let (whole, _) = stays(&mut world, vm, 0);
    world.edit(|cloud| cloud.prepare(vm, 1));
    upgrade(&mut world, 0, &[record(vm, whole)]);
    upgrade(&mut world, 1, &[Ownership { port: vm, ..Ownership::default() }]);
    world.revert(vm, 1);
    world.send_rarp(vm);
    assert!(all.iter().all(|it| world.works(it)));
}

/// That release leaves the flows without source NAT in its latest table.
#[test]
fn the_private_flows_of_a_blank_table_outlast_the_table_before() {
    let mut world = World::new();
    let (vm, _) = (world.vm(0, "10.0.0.5"), world.vm(2, "10.0.0.6"));
    world.boot(vm);
    world.wait(2_000);
    let private = world.connect(vm, "10.0.0.6:80", TCP).unwrap();
    let (whole, later) = leave_old(&mut world, vm, Stay::default());
    answer_pull(&mut world, vm, later);
    answer_pull(&mut world, vm, Chunk { runs: Vec::new(), ..whole });
    // Until then the peer sends to the old host, which these tests only speak for.
    world.edit(|cloud| cloud.bind(vm, 1));
    assert!(world.works(&private));
}
