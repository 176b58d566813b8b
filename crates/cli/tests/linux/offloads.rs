//! What a guest's kernel leaves to its device.

use std::{
    io::Write,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    time::Duration,
};

use etherparse::{Ipv4Header, UdpHeader, ip_number};
use meshgate_sys::tun::{self, Kind};
use meshgate_testkit::Receive;
use nix::sys::socket::{setsockopt, sockopt::UdpGsoSegment};

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    stalls::{pause, resume},
    tenant::{OPEN_PORT, Tenant},
};

/// From `linux/virtio_net.h`.
const GSO_NONE: u8 = 0;
const GSO_UDP: u8 = 3;

pub fn mac_of(guest: &Guest) -> Vec<u8> {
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

fn while_stopped(cloud: &Cloud, agent: &str, act: impl FnOnce()) {
    let pid = cloud.pid(agent);
    pause(pid);
    act();
    resume(pid);
}

fn has_come(socket: &UdpSocket, length: usize) -> bool {
    std::iter::from_fn(|| socket.receive(&mut [0; 1 << 16]).ok()).any(|read| read == length)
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
        while_stopped(cloud, "host-1", || {
            // All in one batch: a slow agent would take the time between two for a pause, and peek again.
            (0..8).for_each(|_| send(GSO_NONE, 100));
            send(GSO_UDP, 3_000);
        });
        // After a pause it may be overdue, so the test asks whether it could be read.
        let malformed = || cloud.drops("host-1", &["malformed"]);
        eventually("the backlog has been read", || {
            send(GSO_NONE, 2_001);
            has_come(socket, 2_001) && malformed().is_some()
        });
        assert_eq!(malformed(), Some(0));
    });
}

/// Two guests on different hosts, each on a veth.
fn guests_on_veths(cloud: &Cloud) -> [Guest; 2] {
    let tenant = Tenant::new(cloud, "a");
    [("10.1.0.10", "host-0"), ("10.1.0.11", "host-1")].map(|(address, host)| {
        let guest = Guest::new(tenant.port(cloud, address, host));
        guest.plug_veth(cloud);
        guest.configure("eth0");
        guest
    })
}

#[test]
fn segmented_udp_and_tcp_cross_a_guests_own_vxlan() {
    const DATAGRAM_BYTES: usize = 1_200;
    let Some(cloud) = Cloud::start_if_installed(&["ethtool"]) else { return };
    let [one, other] = &guests_on_veths(&cloud);
    assert!(one.run("ethtool -k eth0").contains("tx-udp_tnl-segmentation: on"));
    for (net, checksum) in [(1, "udpcsum"), (2, "noudpcsum")] {
        for (guest, peer, last) in [(one, other, 1), (other, one, 2)] {
            guest.run(&format!(
                "ip link del vx || true
                 ip link add vx up type vxlan id 5 remote {} dstport {OPEN_PORT} {checksum} dev eth0
                 ip address add 172.16.{net}.{last}/24 dev vx
                 ip address add fd00:{net}::{last}/64 dev vx nodad",
                peer.address()
            ));
        }
        for to in [format!("172.16.{net}.2"), format!("fd00:{net}::2")] {
            one.run(&format!("ping -n -c 1 -i 0.2 -w 60 {to}"));
            let to = SocketAddr::new(to.parse().unwrap(), 443);
            let receiver = other.inside(|| UdpSocket::bind(to).unwrap());
            receiver.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
            let sender = one.inside(|| UdpSocket::bind("[::]:0").unwrap());
            setsockopt(&sender, UdpGsoSegment, &(DATAGRAM_BYTES as i32)).unwrap();
            let sent = Vec::from_iter((0..10 * DATAGRAM_BYTES - 1).map(|it| (it % 251) as u8));
            // A busy machine may drop some, and counts those.
            eventually("all ten datagrams arrive", || {
                sender.send_to(&sent, to).unwrap();
                let mut buffer = [0; 1 << 16];
                let next =
                    || receiver.receive(&mut buffer).ok().map(|length| buffer[..length].to_vec());
                Vec::from_iter(std::iter::from_fn(next)).iter().eq(sent.chunks(DATAGRAM_BYTES))
            });
        }
        assert_eq!(one.exchange([172, 16, net, 2], other), format!("172.16.{net}.1"));
    }
    assert_eq!(cloud.drops("host-0", &["malformed"]), Some(0));
}

#[test]
fn frames_that_a_paused_agent_has_no_room_for_are_counted() {
    const SENT: u64 = 20_000;
    let Some(cloud) = Cloud::start() else { return };
    let [one, other] = &guests_on_veths(&cloud);
    one.ping(other.address(), "");
    let accounted = || {
        let counters = cloud.counters("host-0").unwrap();
        let drops = ["queue_full", "overdue", "overloaded"].map(|it| &counters["drops"][it]);
        let fates = drops.into_iter().chain([&counters["counters"]["tunnel_sent"]]);
        fates.map(|it| it.as_u64().unwrap()).sum::<u64>()
    };
    let socket = one.inside(|| UdpSocket::bind("0.0.0.0:0").unwrap());
    // After the longer pause, those that had room are overdue.
    for pause in [0, 1_100].map(Duration::from_millis) {
        let before = accounted();
        while_stopped(&cloud, "host-0", || {
            (0..SENT).for_each(|_| _ = socket.send_to(&[0; 1_000], (other.address(), 9)).unwrap());
            std::thread::sleep(pause);
        });
        eventually("every frame is sent on or counted", || accounted() >= before + SENT);
        assert!(cloud.drops("host-0", &["queue_full"]) > Some(SENT / 4));
    }
}
