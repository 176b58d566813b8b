//! The steps of a search in a fixed order, on a real TAP.

use std::{
    fs::File,
    io::Write,
    os::fd::AsFd,
    process::{self, Command},
};

use clap::Parser;
use meshgate_model::{Id, TenantId};
use meshgate_sys::tun::{self, Kind};
use meshgate_testkit::skip;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::*;

fn ip(words: &str) -> bool {
    Command::new("ip").args(words.split(' ')).output().is_ok_and(|it| it.status.success())
}

/// Moves this thread into a namespace that ends with it.
fn enter_namespace(case: &str) -> bool {
    let name = format!("meshgate-{}-{case}", process::id());
    let has_entered = ip(&format!("netns add {name}"));
    if has_entered {
        let file = File::open(format!("/run/netns/{name}")).unwrap();
        assert!(ip(&format!("netns delete {name}")));
        move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
    }
    // A container may allow namespaces and still refuse devices.
    let can_run = has_entered && ip("tuntap add probe mode tap");
    if !can_run {
        skip("root, network namespaces and /dev/net/tun");
    }
    can_run
}

/// A virtio header and a broadcast of that protocol.
fn frame(ether_type: u16) -> Vec<u8> {
    [&[0; 10][..], &[0xff; 6], &[2; 6], &ether_type.to_be_bytes(), &[0; 46]].concat()
}

/// Also gives the name of that device.
fn looking_for_a_device() -> (Taps, mio::Poll, String) {
    let flags = "agent --name a --dir d --runtime-dir r --credentials c \
        --tunnel 10.0.0.1:1 --relays 10.0.0.2:1 --role host --taps=link";
    let (args, poll) = (Args::parse_from(flags.split_whitespace()), mio::Poll::new().unwrap());
    let mut taps = Taps::open(&args, TapSide::Link, LastStart::ThisBoot, poll.registry()).unwrap();
    let port = ObjectRef { tenant: TenantId::of_project("a"), id: Id(1) };
    taps.set_present(port, true, Duration::ZERO);
    (taps, poll, port.tap_name())
}

/// A TAP is made during a search, and its guest speaks. Once the finder has opened it, `meanwhile` happens,
/// and only then is the answer taken. Returns whether it counts as unused, each time that it is plugged.
fn plugs(meanwhile: impl FnOnce(&str, &File)) -> Vec<bool> {
    let (mut taps, _poll, name) = looking_for_a_device();
    taps.searching = Some(Vec::new());

    let hypervisor = tun::attach(&name, Kind::Tap).unwrap();
    assert!(ip(&format!("link set {name} up")));
    (&hypervisor).write_all(&frame(0x0806)).unwrap();
    taps.on_link_event(Duration::ZERO);
    let wanted = taps.wanted();
    taps.finder.ask(Job::Search(wanted));
    let found = taps.finder.wait_for_answer().unwrap();
    meanwhile(&name, &hypervisor);
    taps.take_answer(found);

    assert!(taps.readable(0).is_none(), "it was made without a carrier, so it is in question");
    while taps.readable(0).is_none() {
        let answer = taps.finder.wait_for_answer().unwrap();
        taps.take_answer(answer);
    }
    std::iter::from_fn(|| taps.next_plugged()).map(|(_, (device, _))| device.is_unused).collect()
}

#[test]
fn the_news_of_its_making_does_not_make_a_device_a_used_one() {
    if enter_namespace("made") {
        assert_eq!(plugs(|_, _| {}), [true]);
    }
}

#[test]
fn a_device_that_loses_its_carrier_during_a_search_is_a_used_one() {
    // The kernel counts this as it does a hypervisor's closing and another's opening.
    let reopen = |name: &str, _: &File| {
        assert!(ip(&format!("link set {name} carrier off")));
        assert!(ip(&format!("link set {name} carrier on")));
    };
    if enter_namespace("reopened") {
        assert_eq!(plugs(reopen), [true, false]);
    }
}

#[test]
fn a_device_that_is_down_for_a_rarp_during_a_search_is_a_used_one() {
    let lose_rarp = |name: &str, mut hypervisor: &File| {
        assert!(ip(&format!("link set {name} down")));
        hypervisor.write_all(&frame(0x8035)).unwrap_err();
        assert!(ip(&format!("link set {name} up")));
    };
    if enter_namespace("down") {
        assert_eq!(plugs(lose_rarp), [true, false]);
    }
}

/// Two hypervisors close it in turn, and the agent takes both answers in one turn (B171).
#[test]
fn the_later_of_two_answers_about_a_device_stands() {
    if !enter_namespace("twice") {
        return;
    }
    let (mut taps, _poll, name) = looking_for_a_device();
    let _hypervisor = tun::attach(&name, Kind::Tap).unwrap();
    assert!(ip(&format!("link set {name} up")));
    taps.on_timer(Duration::ZERO);
    let (port, _) = taps.next_plugged().unwrap();
    let (ifindex, mut runs) = (tun::index(&name).unwrap(), Vec::new());
    for _ in 0..2 {
        assert!(ip(&format!("link set {name} carrier off")));
        assert!(ip(&format!("link set {name} carrier on")));
        for carrier in [false, true] {
            taps.take_event(LinkEvent::Changed(Link { ifindex, carrier }), |_| true);
        }
        taps.answers.extend(taps.finder.wait_for_answer());
        runs.push((port, search::after_carrier_loss(&name, ifindex, None).unwrap().id));
    }
    taps.on_timer(Duration::ZERO);
    let plugged = std::iter::from_fn(|| taps.next_plugged()).map(|(port, (it, _))| (port, it.id));
    assert_ne!(runs[0], runs[1]);
    assert_eq!(Vec::from_iter(plugged), runs);
}
