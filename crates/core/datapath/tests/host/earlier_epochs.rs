//! The signature of an earlier epoch that a host keeps, and shows to a gateway that has skipped it (B320).

use std::time::Duration;

use meshgate_model::{Epoch, Id, Object, Revocations, Secret, TenantId, Version};
use meshgate_schema::Message;
use meshgate_testkit::expect_failure;
use meshgate_wire::tunnel::Escrow;

use crate::{
    witnesses::{ADDRESS, serve, tell},
    world::*,
};

const HOLD_DOWN: Duration = Duration::from_secs(6);

/// Gateway 0 is alone, and has long been current.
fn cloud(has_address: bool) -> World {
    let mut world = World::new();
    world.edit(|cloud| cloud.objects(TenantId::FLEET).remove(&Id(host_ref(HOSTS + 1).id.0)));
    (world.gateways[1].is_dead, world.gateways[1].is_cut) = (true, true);
    if has_address {
        give_address(&mut world);
    }
    world.gateways[0].reinstall(HOLD_DOWN, &world.cloud, world.now);
    tell(&mut world, [HOSTS], &Revocations::default());
    served(&mut world, 150);
    world
}

fn give_address(world: &mut World) {
    // A gateway asks only the hosts that have a VM.
    for host in 1..HOSTS {
        world.vm(host, &format!("10.0.0.1{host}"));
    }
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.float(vm, ADDRESS));
}

fn restore(world: &mut World, epoch: u32, is_heard: bool) {
    world.gateways[0].is_cut = !is_heard;
    let version = Version::new(Epoch(epoch), 1);
    world.edit(|cloud| cloud.tenants.values_mut().for_each(|it| it.0 = version));
}

/// For each of so many tenths of a second, whether `ADDRESS` led to a VM.
fn served(world: &mut World, tenths: usize) -> Vec<bool> {
    let step = |_| {
        world.gateways[0].gateway.heard_relay(Duration::ZERO, world.now);
        !serve(world, 100).is_empty()
    };
    (0..tenths).map(step).collect()
}

fn note_of(world: &mut World, host: usize) -> Vec<u8> {
    world.hosts[host].host.as_mut().unwrap().take_unsaved_testimony().unwrap()
}

/// These hosts start with that note, and get only the present config.
fn restart(world: &mut World, hosts: std::ops::Range<usize>, note: &[u8]) {
    for node in &mut world.hosts[hosts] {
        node.restart_with_testimony(Disk::Empty, note, world.now);
    }
}

/// B380.
#[test]
fn a_gateway_that_had_no_address_asks_too() {
    for is_missed in [false, true] {
        let mut world = cloud(false);
        if is_missed {
            restore(&mut world, 5, false);
        }
        restore(&mut world, 9, true);
        give_address(&mut world);
        assert_eq!(served(&mut world, 10)[2..], [!is_missed; 8], "{is_missed}");
        served(&mut world, 70);
        world.capture.clear();
        assert_eq!(served(&mut world, 5), [true; 5]);
        assert!(!world.capture.iter().any(|it| (it.from, it.to) == (HOSTS, 3)), "it asks no more");
    }
}

/// B381.
#[test]
fn an_old_log_does_not_take_the_word_from_a_host() {
    let mut world = cloud(true);
    let old = world.hosts[1].log.clone();
    restore(&mut world, 5, false);
    restore(&mut world, 9, false);
    let note = note_of(&mut world, 1);
    restart(&mut world, 0..HOSTS, &[]);
    world.hosts[1].log = old;
    world.hosts[1].restart_with_testimony(Disk::Kept, &note, world.now);
    restore(&mut world, 9, true);
    assert_eq!(served(&mut world, 10)[5..], [false; 5]);
}

/// Host 1 answers every question with each signature that there has been, and with some of its own.
#[test]
fn a_thief_gets_one_hold_down_for_a_skipped_epoch_and_none_otherwise() {
    for first in [None, Some(true), Some(false)] {
        let mut world = cloud(true);
        first.into_iter().for_each(|is_heard| restore(&mut world, 5, is_heard));
        served(&mut world, 3);
        restore(&mut world, 9, true);
        let Object::Keyring(keyring) = world.cloud.objects(TenantId::FLEET)[&Id::SECRET].clone()
        else {
            unreachable!()
        };
        restart(&mut world, 0..HOSTS, &[]);
        world.publish();
        let mut words = vec![(7, 0), (7, 9), (8, 7), (8, 12)];
        words.extend(first.map(|_| (7, 5)));
        let mut dark = 0;
        for _ in 0..200 {
            world.capture.clear();
            dark += usize::from(!served(&mut world, 1)[0]);
            let asked = world.capture.iter().filter(|it| (it.from, it.to) == (HOSTS, 1));
            for tag in Vec::from_iter(asked.filter_map(|it| Some(it.bytes.get(80..88)?.to_vec()))) {
                for &(signer, epoch) in &words {
                    let word = Escrow(Secret([signer; 16])).attest(Epoch(epoch), &keyring).unwrap();
                    let numbers = [epoch, word.oldest].map(u32::to_be_bytes).concat();
                    let head = [&b"M\xc7W1"[..], &tag, &[0; 12]].concat();
                    let bytes = [head, numbers, word.signature].concat();
                    world.receive(Datagram { from: 1, to: HOSTS, bytes });
                }
            }
        }
        let expected = if first == Some(false) { 50..=65 } else { 0..=0 };
        assert!(expected.contains(&dark), "{first:?} {dark}");
    }
}

#[test]
fn a_damaged_note_makes_no_gateway_wait() {
    let mut world = cloud(true);
    restore(&mut world, 9, true);
    let note = note_of(&mut world, 1);
    for at in 0..note.len() {
        for flip in [None, Some(1), Some(5), Some(0x80)] {
            let mut damaged = note.clone();
            match flip {
                Some(bits) => damaged[at] ^= bits,
                None => damaged.truncate(at),
            }
            restart(&mut world, 1..2, &damaged);
            world.publish();
            world.gateways[0].restart(world.now);
            tell(&mut world, [HOSTS], &Revocations::default());
            world.gateways[0].gateway.set_trust(meshgate_model::Trust::Confirmed);
            assert!(served(&mut world, 4)[3], "{at} {flip:?}");
        }
    }
}

/// Whether it serves in each tenth of a second after it has skipped an epoch, if so many hosts have lost their notes since.
fn served_after_reboots(hosts: usize) -> Vec<bool> {
    let mut world = cloud(true);
    restore(&mut world, 5, false);
    restore(&mut world, 9, false);
    restart(&mut world, 0..hosts, &[]);
    restore(&mut world, 9, true);
    served(&mut world, 10)
}

/// They keep only what the agent writes to the config disk.
fn reboot_hosts(world: &mut World) {
    for host in 0..HOSTS {
        let note = world.hosts[host].host.as_ref().unwrap().lasting_testimony();
        restart(world, host..host + 1, &note.unwrap_or_default());
    }
    world.publish();
}

/// B420.
#[test]
fn hosts_that_have_all_rebooted_still_name_the_epoch() {
    for has_address in [true, false] {
        let mut world = cloud(has_address);
        restore(&mut world, 5, false);
        restore(&mut world, 9, false);
        (0..2).for_each(|_| reboot_hosts(&mut world));
        restore(&mut world, 9, true);
        if !has_address {
            give_address(&mut world);
        }
        assert_eq!(served(&mut world, 10)[2..], [false; 8]);
        assert_eq!(served(&mut world, 70)[60..], [true; 10]);
    }
}

/// B440. A rebooted agent that reaches a relay in time takes no config from its old log.
#[test]
fn so_do_hosts_that_were_switched_off_during_the_second_restore() {
    let mut world = cloud(true);
    restore(&mut world, 5, false);
    for host in 0..HOSTS {
        let note = world.hosts[host].host.as_ref().unwrap().lasting_testimony();
        restart(&mut world, host..host + 1, &note.unwrap_or_default());
    }
    restore(&mut world, 9, true);
    assert_eq!(served(&mut world, 10)[2..], [false; 8]);
    assert_eq!(served(&mut world, 70)[60..], [true; 10]);
}

/// B440. It knows no earlier epoch, and one of its processes never gets a config.
#[test]
fn so_does_a_host_that_joined_in_the_missed_epoch() {
    let mut world = cloud(true);
    restore(&mut world, 5, false);
    restart(&mut world, 1..2, &[]);
    world.hosts[1].host.as_mut().unwrap().take_unsaved_testimony();
    world.publish();
    // The agent writes to the config disk only when there is such a note.
    note_of(&mut world, 1);
    for _ in 0..2 {
        let note = world.hosts[1].host.as_ref().unwrap().lasting_testimony().unwrap();
        restart(&mut world, 0..HOSTS, &[]);
        restart(&mut world, 1..2, &note);
    }
    restore(&mut world, 9, true);
    assert_eq!(served(&mut world, 10)[5..], [false; 5]);
}

#[test]
fn hosts_that_were_off_during_a_restore_make_no_gateway_wait_that_has_skipped_nothing() {
    let mut world = cloud(true);
    assert_eq!(world.hosts[0].host.as_ref().unwrap().lasting_testimony(), None);
    for epoch in [5, 9, 12] {
        for host in 0..HOSTS {
            let note = world.hosts[host].host.as_ref().unwrap().lasting_testimony();
            restart(&mut world, host..host + 1, &note.unwrap_or_default());
        }
        restore(&mut world, epoch, true);
        assert_eq!(served(&mut world, 80)[3..], [true; 77], "{epoch}");
    }
}

/// After a first install and after each restore that it has heard, with or without a power cut.
#[test]
fn a_lone_gateway_that_has_skipped_nothing_waits_for_no_host() {
    for (has_address, epochs) in
        [true, false].into_iter().flat_map(|it| [&[][..], &[9], &[5, 9]].map(|epochs| (it, epochs)))
    {
        for is_power_cut in [false, true] {
            let mut world = cloud(has_address);
            for &epoch in epochs {
                served(&mut world, 70);
                restore(&mut world, epoch, true);
            }
            if is_power_cut {
                served(&mut world, 3);
                reboot_hosts(&mut world);
                world.gateways[0].restart(world.now);
                tell(&mut world, [HOSTS], &Revocations::default());
                world.gateways[0].gateway.set_trust(meshgate_model::Trust::Confirmed);
            }
            if !has_address {
                give_address(&mut world);
            }
            let case = format!("{has_address} {epochs:?} {is_power_cut}");
            assert_eq!(served(&mut world, 80)[3..], [true; 77], "{case}");
        }
    }
}

#[test]
fn hosts_that_have_all_lost_their_disks_still_name_the_epoch() {
    let served = served_after_reboots(HOSTS);
    expect_failure("B100", || assert!(!served[9]));
}

#[test]
fn a_gateway_serves_nothing_before_it_has_asked_the_host_that_knows() {
    let served = served_after_reboots(HOSTS - 1);
    assert_eq!(served[5..], [false; 5]);
    expect_failure("B100", || assert_eq!(served[..5], [false; 5]));
}

/// Its folders were not emptied when it left a store whose last epoch was 7.
#[test]
fn a_note_from_another_store_hides_no_epoch() {
    let serves = |is_foreign: bool| {
        let mut world = cloud(true);
        let Object::Keyring(keyring) = world.cloud.objects(TenantId::FLEET)[&Id::SECRET].clone()
        else {
            unreachable!()
        };
        let word = Escrow(Secret([8; 16])).attest(Epoch(7), &keyring).unwrap().encode();
        // Field 12 of a testimony.
        let note = [&[12 << 3 | 2, word.len() as u8], &word[..]].concat();
        restart(&mut world, 0..HOSTS, if is_foreign { &note } else { &[] });
        restore(&mut world, 5, false);
        restore(&mut world, 9, false);
        restore(&mut world, 9, true);
        served(&mut world, 10)[9]
    };
    assert!(!serves(false));
    let is_served = serves(true);
    expect_failure("B100", || assert!(!is_served));
}
