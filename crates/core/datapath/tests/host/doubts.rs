//! TCP flows that a host has taken before their guest came (register-2, C41).

use std::ops::Range;

use meshgate_model::{HostRef, ObjectRef};
use meshgate_schema::{Message, Schema};
use meshgate_wire::tunnel::{self, End, Header};

use crate::{
    late_config::seen_as,
    patience::{resume, talking},
    world::*,
};

/// The tests speak in this host's name.
const OTHER: usize = 3;

/// As much of `docs/schema.proto` as they need. The pull is that of 0.1.0.
#[derive(Schema)]
#[schema(skip_unknown)]
enum Word {
    #[schema(1)]
    Pull(Pull),
    #[schema(2)]
    Chunk(Chunk),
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
#[schema(skip_unknown, reserved(2, 3))]
struct Chunk {
    #[schema(1)]
    round: u64,
    #[schema(4)]
    slots: Range<u32>,
    #[schema(5)]
    runs: Vec<(u32, Run)>,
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

/// Says that to host 1, and returns what that says back.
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
    world.forge((OTHER, 1), header, &word.encode());
    world.settle();
    let back = world.capture[start..].iter().filter(|it| (it.from, it.to) == (1, OTHER));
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

/// Host 1 takes the table, host 0 dies, and only then does the guest come.
fn late_guest() -> (World, ObjectRef, Vec<Connection>) {
    let (mut world, vm, all) = talking();
    world.vm(OTHER, "10.0.0.7");
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);
    world.hosts[0].kill();
    resume(&mut world, vm, 1);
    (world, vm, all)
}

/// It would trust one.
#[test]
fn a_host_of_the_first_release_is_given_no_doubtful_flow() {
    let (mut world, vm, all) = late_guest();
    let tcp = |world: &mut World| pull(world, vm).iter().filter(|line| line[1] == 6).count();
    assert_eq!(tcp(&mut world), 0);
    assert!(world.works(&all[0]));
    assert_eq!(tcp(&mut world), 1);
}

#[test]
fn either_ends_keepalive_passes_a_doubtful_flow() {
    let (mut world, vm, all) = late_guest();
    let (Connection { request, response, .. }, sent) = (&all[0], world.first_number + 110);
    let probe = Packet::new(response.from, response.to, Kind::tcp("A", 499, sent));
    assert!(world.send(Party::Outside, &probe).is_some());
    let probe = Packet::new(request.from, request.to, Kind::tcp("A", sent - 1, 500));
    assert_eq!(seen_as(&mut world, vm, &probe), Some(response.to));
}

/// Each end repeats its oldest unacknowledged segment, and that is 4 MB behind what the flow has seen.
#[test]
fn a_bulk_transfer_goes_on_although_the_old_host_has_died_since_it_handed_over() {
    for is_upload in [true, false] {
        let (mut world, vm, all) = talking();
        let Connection { request, response, .. } = &all[0];
        let full = |packet: &Packet, sequence, acknowledgement| Packet {
            kind: Kind::tcp("A", sequence, acknowledgement),
            data: vec![1; 1_000],
            ..packet.clone()
        };
        let window = || (0..4_000_000).step_by(1_000);
        for at in window().filter(|_| is_upload) {
            world.send(vm, &full(request, 110 + at, 500)).unwrap();
        }
        world.edit(|cloud| cloud.bind(vm, 1));
        world.wait(2_000);
        for at in window().filter(|_| !is_upload) {
            world.send(Party::Outside, &full(response, 500 + at, 110));
        }
        world.hosts[0].kill();
        resume(&mut world, vm, 1);
        assert!(is_upload || world.send(Party::Outside, &full(response, 500, 110)).is_some());
        assert_eq!(seen_as(&mut world, vm, &full(request, 110, 500)), Some(response.to));
    }
}

/// The VM and the server have each sent so many bytes that never arrived. Each then repeats its oldest segment.
/// Returns whether the VM's passes.
fn goes_on_after_a_loss_of([upload, download]: [u32; 2]) -> bool {
    let (mut world, vm, all) = talking();
    let Connection { request, response, .. } = &all[0];
    let full = |packet: &Packet, sequence, acknowledgement| Packet {
        kind: Kind::tcp("A", sequence, acknowledgement),
        data: vec![1; 1_000],
        ..packet.clone()
    };
    for at in (0..upload).step_by(1_000) {
        world.send(vm, &full(request, 110 + at, 500)).unwrap();
    }
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);
    for at in (0..download).step_by(1_000) {
        world.send(Party::Outside, &full(response, 500 + at, 110));
    }
    world.hosts[0].kill();
    resume(&mut world, vm, 1);
    let is_heard = download == 0 || world.send(Party::Outside, &full(response, 500, 110)).is_some();
    is_heard && seen_as(&mut world, vm, &full(request, 110, 500)) == Some(response.to)
}

#[test]
fn a_bulk_transfer_that_has_lost_over_16_mib_outlasts_its_old_host() {
    let goes_on = [[17_000_000, 0], [0, 17_000_000]].map(goes_on_after_a_loss_of);
    meshgate_testkit::expect_failure("register-2", || assert!(goes_on.contains(&true)));
}

/// Neither end's repeat has a number that is exactly right.
#[test]
fn a_transfer_that_has_lost_two_segments_each_way_outlasts_its_old_host() {
    assert!(goes_on_after_a_loss_of([1_000, 1_000]));
    let goes_on = goes_on_after_a_loss_of([2_000, 2_000]);
    meshgate_testkit::expect_failure("register-2", || assert!(goes_on));
}

#[test]
fn a_handshake_that_is_under_way_keeps_its_port_and_needs_at_most_one_more_syn() {
    for (is_answered, has_heard) in [(false, false), (true, false), (true, true)] {
        let (mut world, vm, _) = talking();
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        let (_, seen) = world.send(vm, &syn).unwrap();
        let answer = seen.reply(Kind::tcp("SA", 499, 100));
        assert!(!is_answered || world.send(Party::Outside, &answer).is_some());
        world.edit(|cloud| cloud.bind(vm, 1));
        world.wait(2_000);
        world.hosts[0].kill();
        resume(&mut world, vm, 1);
        if !has_heard {
            assert_eq!(seen_as(&mut world, vm, &syn), Some(seen.from), "{is_answered}");
            assert!(world.send(Party::Outside, &answer).is_some());
        }
        let request = Packet { kind: Kind::tcp("A", 100, 500), ..syn };
        assert_eq!(seen_as(&mut world, vm, &request), Some(seen.from));
    }
}

/// TCP Fast Open. The SYN is repeated without its data, which the server has taken and acknowledges.
#[test]
fn a_handshake_whose_syn_had_data_keeps_its_port() {
    let mut stuck = Vec::new();
    for (is_answered, last) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let (mut world, vm, _) = talking();
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        let (_, seen) = world.send(vm, &Packet { data: vec![1; 50], ..syn.clone() }).unwrap();
        let answer = seen.reply(Kind::tcp("SA", 499, 150));
        assert!(!is_answered || world.send(Party::Outside, &answer).is_some());
        for host in 1..=last {
            world.edit(|cloud| cloud.bind(vm, host));
            world.wait(2_000);
        }
        world.hosts[0].kill();
        resume(&mut world, vm, last);
        let syn = Packet { data: Vec::new(), ..syn };
        assert_eq!(seen_as(&mut world, vm, &syn), Some(seen.from));
        let is_heard = world.send(Party::Outside, &answer).is_some();
        let request = Packet { kind: Kind::tcp("A", 150, 500), ..syn };
        if !is_heard || seen_as(&mut world, vm, &request) != Some(seen.from) {
            stuck.push((is_answered, last));
        }
    }
    assert_eq!(stuck, []);
}

/// The guest's ACK was lost in the move. It waits for a greeting, so only the server's repeated answer can mend that.
#[test]
fn a_guest_that_waits_for_a_greeting_hears_the_servers_repeated_answer() {
    let mut stuck = Vec::new();
    for (dies, is_ack_seen) in [(false, false), (true, false), (true, true)] {
        let (mut world, vm, _) = talking();
        let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
        let (_, seen) = world.send(vm, &syn).unwrap();
        let answer = seen.reply(Kind::tcp("SA", 499, 100));
        world.send(Party::Outside, &answer).unwrap();
        let ack = Packet { kind: Kind::tcp("A", 100, 500), ..syn };
        assert!(!is_ack_seen || world.send(vm, &ack).is_some());
        world.edit(|cloud| cloud.bind(vm, 1));
        world.wait(2_000);
        if dies {
            world.hosts[0].kill();
        }
        resume(&mut world, vm, 1);
        let is_heard = world.send(Party::Outside, &answer).is_some();
        if !is_heard || seen_as(&mut world, vm, &ack) != Some(seen.from) {
            stuck.push((dies, is_ack_seen));
        }
    }
    assert_eq!(stuck, []);
}

/// Only the answer that the flow has carried passes, and it proves nothing.
#[test]
fn no_other_answer_passes_a_doubtful_handshake() {
    let (mut world, vm, _) = talking();
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let (_, seen) = world.send(vm, &syn).unwrap();
    world.send(Party::Outside, &seen.reply(Kind::tcp("SA", 499_999, 100))).unwrap();
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);
    world.hosts[0].kill();
    resume(&mut world, vm, 1);
    for (number, acknowledged) in [(500_000, 100), (400_000, 100), (499_999, 101), (499_999, 99)] {
        let other = seen.reply(Kind::tcp("SA", number, acknowledged));
        assert!(world.send(Party::Outside, &other).is_none(), "{number} {acknowledged}");
    }
    world.send(Party::Outside, &seen.reply(Kind::tcp("SA", 499_999, 100))).unwrap();
    assert!(world.send(vm, &Packet { kind: Kind::tcp("A", 100, 400_000), ..syn }).is_none());
}

/// The server takes all of the SYN's data or none, and the guest's numbers wrap or cross the flipped bit.
#[test]
fn a_handshake_ends_on_its_port_whatever_its_numbers() {
    let mut stuck = Vec::new();
    for first in [0x7fff_fff0_u32, 0xffff_fff0, u32::MAX] {
        for (sent, taken) in [(0, 0), (50, 0), (50, 50)] {
            for (is_answered, last) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
                let (mut world, vm, _) = talking();
                let syn = world.packet(vm, SERVER, Kind::tcp("S", first, 0));
                let (_, seen) =
                    world.send(vm, &Packet { data: vec![1; sent], ..syn.clone() }).unwrap();
                let next = first.wrapping_add(1 + taken);
                let answer = seen.reply(Kind::tcp("SA", u32::MAX, next));
                assert!(!is_answered || world.send(Party::Outside, &answer).is_some());
                world.edit(|cloud| cloud.bind(vm, 1));
                world.wait(2_000);
                world.hosts[0].kill();
                resume(&mut world, vm, 1);
                if last == 1 {
                    world.restart(1, Disk::Kept);
                } else {
                    world.edit(|cloud| cloud.bind(vm, 2));
                    world.wait(2_000);
                    resume(&mut world, vm, 2);
                }
                let syn = Packet { data: Vec::new(), ..syn };
                let keeps = (0..2).all(|_| seen_as(&mut world, vm, &syn) == Some(seen.from));
                let is_heard = world.send(Party::Outside, &answer).is_some();
                let request = Packet { kind: Kind::tcp("A", next, 0), ..syn };
                if !keeps || !is_heard || seen_as(&mut world, vm, &request) != Some(seen.from) {
                    stuck.push((first, sent, taken, is_answered, last));
                }
            }
        }
    }
    assert_eq!(stuck, []);
}

/// A Fast Open server fills the SYN's whole window while the guest is away. The guest has heard only the answer.
#[test]
fn a_first_ack_may_lag_by_a_whole_first_window() {
    let (mut world, vm, _) = talking();
    let syn = world.packet(vm, SERVER, Kind::tcp("S", 99, 0));
    let (_, seen) = world.send(vm, &Packet { data: vec![1; 50], ..syn.clone() }).unwrap();
    world.send(Party::Outside, &seen.reply(Kind::tcp("SA", 499, 150))).unwrap();
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);
    world.hosts[0].kill();
    resume(&mut world, vm, 1);
    for at in (0..65_535).step_by(1_285) {
        let data = Packet { data: vec![1; 1_285], ..seen.reply(Kind::tcp("A", 500 + at, 150)) };
        assert!(world.send(Party::Outside, &data).is_some());
    }
    let ack = Packet { kind: Kind::tcp("A", 150, 500), ..syn };
    assert_eq!(seen_as(&mut world, vm, &ack), Some(seen.from));
}

/// Whether a segment of a later connection from the same socket gets this one's translation.
fn trusts(world: &mut World, connection: &Connection) -> bool {
    let segment = Packet { kind: Kind::tcp("A", 8, 1), ..connection.request.clone() };
    world.send(connection.client, &segment).is_some()
}

#[test]
fn a_doubt_outlasts_a_restart_and_another_move_and_ends_with_the_guests_proof() {
    let (mut world, vm, all) = late_guest();
    world.restart(1, Disk::Kept);
    assert!(world.server_speaks(&all[0]));
    assert!(!trusts(&mut world, &all[0]));
    world.edit(|cloud| cloud.bind(vm, 2));
    resume(&mut world, vm, 2);
    assert!(!trusts(&mut world, &all[0]));
    assert!(world.works(&all[0]));
    assert!(trusts(&mut world, &all[0]));
}

#[test]
fn a_doubtful_flow_carries_no_other_connection_and_keeps_none_from_its_socket() {
    let (mut world, vm, all) = late_guest();
    let stray = Packet { kind: Kind::tcp("A", 9_000, 9_000), ..all[0].response.clone() };
    assert!(world.send(Party::Outside, &stray).is_none());
    let syn = Packet { kind: Kind::tcp("S", 99, 0), ..all[0].request.clone() };
    assert_ne!(seen_as(&mut world, vm, &syn).unwrap(), all[0].response.to);
}

/// A FIN that is out of order takes the place of the VM's own number.
#[test]
fn a_forged_fin_does_not_keep_a_connection_from_proving_itself() {
    let (mut world, vm, all) = talking();
    let fin = Packet { kind: Kind::tcp("AF", 1_049_070, 90), ..all[0].response.clone() };
    assert!(world.send(Party::Outside, &fin).is_some());
    world.edit(|cloud| cloud.bind(vm, 1));
    world.wait(2_000);
    world.hosts[0].kill();
    resume(&mut world, vm, 1);
    assert!(!trusts(&mut world, &all[0]));
    assert!(world.client_speaks(&all[0]));
}

/// The guest's ACK is lost in the move, and the server repeats its answer before each further fault.
#[test]
fn a_repeated_answer_passes_after_any_further_fault_and_ends_no_doubt() {
    let mut stuck = Vec::new();
    for (first, own) in [(99_u32, 499_u32), (u32::MAX, u32::MAX), (0x7fff_ffff, 0x7fff_ffff)] {
        for (sent, greeting) in [(0, 0), (50, 0), (50, 1_000)] {
            for last in [1, 2] {
                let (mut world, vm, _) = talking();
                let syn = world.packet(vm, SERVER, Kind::tcp("S", first, 0));
                let data = vec![1; sent as usize];
                let (_, seen) = world.send(vm, &Packet { data, ..syn.clone() }).unwrap();
                let (next, owns_next) = (first.wrapping_add(1 + sent), own.wrapping_add(1));
                let answer = seen.reply(Kind::tcp("SA", own, next));
                world.send(Party::Outside, &answer).unwrap();
                let early = seen.reply(Kind::tcp("A", owns_next, next));
                world.send(Party::Outside, &Packet { data: vec![1; greeting], ..early }).unwrap();
                world.edit(|cloud| cloud.bind(vm, 1));
                world.wait(2_000);
                world.hosts[0].kill();
                resume(&mut world, vm, 1);
                let mut is_heard = world.send(Party::Outside, &answer).is_some();
                if last == 1 {
                    world.restart(1, Disk::Kept);
                } else {
                    world.edit(|cloud| cloud.bind(vm, 2));
                    world.wait(2_000);
                    resume(&mut world, vm, 2);
                }
                is_heard &= world.send(Party::Outside, &answer).is_some();
                let ack = |number| Packet { kind: Kind::tcp("A", next, number), ..syn.clone() };
                let takes_twin = seen_as(&mut world, vm, &ack(own ^ 1 << 20)).is_some();
                let goes_on = seen_as(&mut world, vm, &ack(owns_next)) == Some(seen.from);
                if !is_heard || takes_twin || !goes_on {
                    stuck.push((first, sent, greeting, last, is_heard, takes_twin));
                }
            }
        }
    }
    assert_eq!(stuck, []);
}
