//! Hosts that are behind, while addresses are reused.

use meshgate_datapath::DropReason;
use meshgate_model::{Id, Object, Remote, Rule};
use meshgate_schema::Value;
use meshgate_wire::stream::{Update, UpdateKind, Wanted, put_entry};

use crate::world::*;

fn wanted(world: &mut World, host: usize) -> Vec<Wanted> {
    world.wants.drain(..).filter(|want| want.0 == host).map(|want| want.1.what).collect()
}

#[test]
fn a_call_to_a_vm_that_the_sender_has_not_heard_of_waits_briefly() {
    for (delay, arrives) in [(150, true), (250, false)] {
        let mut world = World::new();
        let client = world.vm(0, "10.0.0.5");
        world.cut(0, true);
        world.vm(1, "10.0.1.5");
        assert!(world.connect(client, "10.0.1.5:80", TCP).is_none());
        assert_eq!(wanted(&mut world, 0), [Wanted::Address(ip("10.0.1.5").into())]);
        world.wait(delay);
        world.cut(0, false);
        assert_eq!(world.arrival().is_some(), arrives);
        assert_eq!(world.drops(DropReason::NoSuchAddress), u64::from(!arrives));
    }
}

#[test]
fn a_receiver_that_is_behind_delivers_what_it_can_allow_and_holds_the_rest() {
    let mut world = World::new();
    let server = world.vm(0, "10.0.0.5");
    let by_group = Rule { group: GROUP, remote: Remote::Group(GROUP), ..Rule::default() };
    let by_port = Rule { group: GROUP, protocol: Some(17), ..Rule::default() };
    world.edit(|cloud| cloud.put(0, Cloud::INGRESS, Object::Rule(by_group)));
    world.edit(|cloud| cloud.put(0, Id(9), Object::Rule(by_port)));
    world.cut(0, true);
    let client = world.vm(1, "10.0.0.6");
    let [udp, syn] =
        [Kind::Udp, Kind::tcp("S", 0, 0)].map(|kind| world.packet(client, "10.0.0.5:80", kind));
    assert!(world.send(client, &udp).is_some() && world.send(client, &syn).is_none());
    assert!(matches!(wanted(&mut world, 0)[..], [Wanted::Version(_)]));
    world.cut(0, false);
    assert_eq!(world.arrival(), Some((server.into(), syn)));
}

#[test]
fn a_stale_host_learns_where_a_vm_went_from_its_packets() {
    let mut world = World::new();
    let (stale, mover) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.vm(2, "10.0.0.7");
    let connection = world.connect(stale, "10.0.0.6:80", TCP).unwrap();
    world.cut(0, true);
    world.edit(|cloud| cloud.bind(mover, 2));
    world.hosts[1].kill();
    assert!(world.works(&connection));
}

#[test]
fn a_reused_address_inherits_nothing_and_a_stale_sender_is_told() {
    let mut world = World::new();
    let (client, old) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let connection = world.connect(client, "10.0.0.6:80", TCP).unwrap();
    world.cut(0, true);
    world.edit(|cloud| cloud.delete(old.id));
    world.edit(|cloud| cloud.boot(1, 1, "10.0.0.6"));
    let new = world.vm(1, "10.0.0.6");
    assert!(!world.client_speaks(&connection));
    assert!(matches!(wanted(&mut world, 0)[..], [Wanted::Version(_)]));

    world.cut(0, false);
    world.edit(|cloud| cloud.port(new).port_security = false);
    assert!(world.is_dead(&Connection { server: new.into(), ..connection }));
    assert_eq!(world.connect(client, "10.0.0.6:80", TCP).unwrap().server, new.into());
}

#[test]
fn a_deleted_vm_on_a_stale_host_reaches_nobody() {
    let mut world = World::new();
    let ghost = world.vm(0, "10.0.0.5");
    world.vm(1, "10.0.0.6");
    world.edit(|cloud| cloud.float(ghost, "198.19.0.1"));
    let frames = ["10.0.0.6:53", SERVER].map(|to| {
        let packet = world.packet(ghost, to, Kind::Udp);
        world.frame(ghost, &packet.bytes())
    });
    world.cut(0, true);
    world.edit(|cloud| cloud.delete(ghost.id));
    let heir = world.edit(|cloud| cloud.boot(1, 2, "10.0.0.5"));
    world.edit(|cloud| cloud.float(heir, "198.19.0.1"));
    frames.into_iter().for_each(|frame| world.hosts[0].send(ghost, frame, world.now));
    assert_eq!(world.arrival(), None);
    assert_eq!(world.drops(DropReason::UnknownSource), 1);
}

#[test]
fn a_packet_is_passed_on_once_at_most() {
    [true, false].into_iter().for_each(is_passed_on_once);
}

fn is_passed_on_once(has_guest_come: bool) {
    let mut world = World::new();
    let (client, vm) = (world.vm(3, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    world.cut(3, true);
    world.edit(|cloud| cloud.bind(vm, 1));
    if has_guest_come {
        world.send_rarp(vm);
    }
    world.cut(0, true);
    world.edit(|cloud| cloud.bind(vm, 2));
    let call = world.packet(client, "10.0.0.6:53", Kind::Udp);
    assert_eq!(world.send(client, &call), None);
    assert_eq!((world.count("redirected"), world.drops(DropReason::AlreadyForwarded)), (1, 1));
}

#[test]
fn an_object_that_must_be_understood_stops_its_tenant_until_it_is_deleted() {
    let mut world = World::new();
    let (client, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let apply = |world: &mut World, entries: &[u8]| {
        let node = &mut world.hosts[0];
        let host = node.host.as_mut().unwrap();
        let (tenant, version) = host.versions().find(|held| held.0 == client.tenant).unwrap();
        let frame = Update { tenant, kind: UpdateKind::Delta(version), version, entries };
        host.apply(&frame, world.now, &mut node.outputs).unwrap();
    };
    let entry_of_kind = |number| {
        let (mut object, mut entry) = (Vec::new(), Vec::new());
        "from a newer release".put(number, &mut object);
        (Id(999), object).put(1, &mut entry);
        entry
    };
    apply(&mut world, &entry_of_kind(99));
    assert!(world.connect(client, "10.0.0.6:80", TCP).is_some());
    apply(&mut world, &entry_of_kind(1099));
    assert!(world.connect(client, "10.0.0.6:80", TCP).is_none());
    assert_eq!(world.drops(DropReason::UnreadableConfig), 1);
    let says_so = |world: &World| world.hosts[0].host.as_ref().unwrap().has_unreadable_config();
    assert!(says_so(&world));
    let mut delete = Vec::new();
    put_entry(&mut delete, Id(999), None);
    apply(&mut world, &delete);
    assert!(!says_so(&world));
    assert!(world.connect(client, "10.0.0.6:80", TCP).is_some());
}
