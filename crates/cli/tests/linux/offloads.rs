//! What a guest's kernel leaves to its device.

use std::{
    fs,
    io::Write,
    net::{Ipv4Addr, UdpSocket},
    time::Duration,
};

use etherparse::{Ipv4Header, UdpHeader, ip_number};
use meshgate_sys::tun::{self, Kind};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    tenant::{OPEN_PORT, Tenant},
};

/// From `linux/virtio_net.h`.
const GSO_NONE: u8 = 0;
const GSO_UDP: u8 = 3;

fn mac_of(guest: &Guest) -> Vec<u8> {
    let text = guest.port["mac_address"].as_str().unwrap();
    text.split(':').map(|byte| u8::from_str_radix(byte, 16).unwrap()).collect()
}

/// Gives `test` a guest's device, to send a datagram with an offload and a length, and its peer's socket.
fn with_old_guest(test: impl FnOnce(&Cloud, &dyn Fn(u8, usize), &UdpSocket)) {
    let Some(mut cloud) = Cloud::start() else { return };
    cloud.kill("host-1");
    cloud.restart_with("host-1", |word| if word == "--taps" { "--taps=link" } else { word });
    let tenant = Tenant::new(&cloud, "a");
    let peer = tenant.boot(&cloud, "10.1.0.10", "host-0");
    let guest = Guest::new(tenant.port(&cloud, "10.1.0.11", "host-1"));
    let hypervisor = tun::attach(&guest.device(), Kind::Tap).unwrap();
    cloud.fleet.run(&format!("ip link set {} up", guest.device()));
    let socket = peer.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, OPEN_PORT)).unwrap());
    socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();

    let send = |gso: u8, length: usize| {
        let (from, to) = (guest.address().octets(), peer.address().octets());
        let mut ip = Ipv4Header::new(length as u16 + 8, 64, ip_number::UDP, from, to).unwrap();
        ip.dont_fragment = false;
        ip.header_checksum = ip.calc_header_checksum();
        let udp = UdpHeader::without_ipv4_checksum(7_000, OPEN_PORT, length).unwrap();
        let (flags, words) = if gso == GSO_NONE { (0, [0; 4]) } else { (1, [42, 1_344, 34, 6]) };
        let virtio = [&[flags, gso], words.map(u16::to_ne_bytes).as_flattened()].concat();
        let link = [mac_of(&peer), mac_of(&guest), vec![8, 0]].concat();
        let frame =
            [&virtio[..], &link, &ip.to_bytes(), &udp.to_bytes(), &vec![0; length]].concat();
        (&hypervisor).write_all(&frame).unwrap();
    };
    eventually("one that needs no offload arrives", || {
        send(GSO_NONE, 2_000);
        has_come(&socket, 2_000)
    });
    test(&cloud, &send, &socket);
}

fn has_come(socket: &UdpSocket, length: usize) -> bool {
    std::iter::from_fn(|| socket.recv(&mut [0; 1 << 16]).ok()).any(|read| read == length)
}

#[test]
fn a_datagram_that_an_old_guest_leaves_to_its_device_to_fragment_arrives() {
    with_old_guest(|_, send, socket| {
        let arrives = |gso, length| {
            send(gso, length);
            has_come(socket, length)
        };
        socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        assert!(arrives(GSO_UDP, 3_000), "the very first that is left to the device");
        socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        eventually("the longest arrives", || arrives(GSO_UDP, 65_000));
        eventually("the others still arrive", || arrives(GSO_NONE, 2_001));
    });
}

#[test]
fn an_old_guests_first_ufo_datagram_arrives_behind_a_backlog() {
    with_old_guest(|cloud, send, socket| {
        let pid = cloud.pid("host-1");
        let agent = Pid::from_raw(pid as i32).unwrap();
        kill_process(agent, Signal::STOP).unwrap();
        let is_stopped = |task: fs::DirEntry| {
            fs::read_to_string(task.path().join("stat")).is_ok_and(|it| it.contains(") T "))
        };
        eventually("it has stopped", || {
            fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().all(is_stopped)
        });
        (0..16).for_each(|_| send(GSO_NONE, 100));
        send(GSO_UDP, 3_000);
        kill_process(agent, Signal::CONT).unwrap();
        // After a pause it may be overdue, so the test asks whether it could be read.
        let malformed = || cloud.drops("host-1", &["malformed"]);
        eventually("the backlog has been read", || {
            send(GSO_NONE, 2_001);
            has_come(socket, 2_001) && malformed().is_some()
        });
        let malformed = malformed();
        meshgate_testkit::expect_failure("first-ufo-datagram-lost", || {
            assert_eq!(malformed, Some(0))
        });
    });
}
