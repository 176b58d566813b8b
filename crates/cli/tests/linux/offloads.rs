//! What a guest's kernel leaves to its device.

use std::{
    io::Write,
    net::{Ipv4Addr, UdpSocket},
    time::Duration,
};

use etherparse::{Ipv4Header, UdpHeader, ip_number};
use meshgate_sys::tun::{self, Kind};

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

#[test]
fn a_datagram_that_an_old_guest_leaves_to_its_device_to_fragment_arrives() {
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

    let arrives = |gso: u8, length: usize| {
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
        std::iter::from_fn(|| socket.recv(&mut [0; 1 << 16]).ok()).any(|read| read == length)
    };
    eventually("one that needs no offload arrives", || arrives(GSO_NONE, 2_000));
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    assert!(arrives(GSO_UDP, 3_000), "the very first that is left to the device");
    socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    eventually("the longest arrives", || arrives(GSO_UDP, 65_000));
    eventually("the others still arrive", || arrives(GSO_NONE, 2_001));
}
