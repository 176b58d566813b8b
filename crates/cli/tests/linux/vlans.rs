//! A tenant's own VLANs. The test holds each TAP as a hypervisor does, and so sees every byte of a frame.

use std::{fs::File, io::Write};

use etherparse::PacketBuilder;
use meshgate_client::Request;
use meshgate_sys::tun::{self, Kind};
use meshgate_testkit::ReadSome;
use meshgate_wire::{
    offload::VIRTIO_BYTES,
    packet::{checksum::Sum, protocol},
};
use serde_json::json;

use crate::{
    cloud::Cloud,
    eventually,
    guest::Guest,
    offloads::mac_of,
    tenant::{OPEN_PORT, Tenant, id},
};

/// The data of a segment that fills the network's MTU.
const FULL: usize = 1_330;

const VLAN_5: [u8; 4] = [0x81, 0, 0x60, 5];
const SERVICE_VLAN: [u8; 4] = [0x88, 0xa8, 0x45, 7];
const PRIORITY_ONLY: [u8; 4] = [0x81, 0, 0xa0, 0];

struct Vm {
    guest: Guest,
    tap: File,
}

impl Vm {
    fn start(cloud: &Cloud, port: serde_json::Value, has_port_security: bool) -> Self {
        if !has_port_security {
            let open = json!({"port": {"port_security_enabled": false, "security_groups": []}});
            cloud.call(Request::put(format!("/v2.0/ports/{}", id(&port)), &open));
        }
        let guest = Guest::new(port);
        let tap = tun::attach(&guest.device(), Kind::Tap).unwrap();
        cloud.fleet.run(&format!("ip link set {} mtu 1370 up", guest.device()));
        Self { guest, tap }
    }

    /// Segment `index` of a stream of segments that are `length` long.
    fn segment(&self, to: &Self, tags: &[[u8; 4]], (index, length): (u16, usize)) -> Vec<u8> {
        let [source, destination] = [self, to].map(|it| it.guest.address().octets());
        let mut ip =
            etherparse::Ipv4Header::new(0, 64, protocol::TCP.into(), source, destination).unwrap();
        ip.identification = index;
        let mut frame =
            [&mac_of(&to.guest), &mac_of(&self.guest), tags.as_flattened(), &[8, 0]].concat();
        PacketBuilder::ip(etherparse::IpHeaders::Ipv4(ip, Default::default()))
            .tcp(7_000, OPEN_PORT, u32::from(index) * length as u32, 1_000)
            .ack(1)
            .write(&mut frame, &vec![7; length])
            .unwrap();
        frame
    }

    /// Sends so many segments as one, and leaves their checksums to the device.
    fn send(&self, to: &Self, tags: &[[u8; 4]], (count, length): (u16, usize)) {
        let data = usize::from(count) * length;
        let mut frame = self.segment(to, tags, (0, data));
        let tcp_at = frame.len() - data - 20;
        let pseudo =
            Sum::pseudo(self.guest.address(), to.guest.address(), protocol::TCP, 20 + data as u16);
        frame[tcp_at + 16..][..2].copy_from_slice(&pseudo.fold().to_be_bytes());
        let words = [tcp_at + 20, length, tcp_at, 16].map(|it| (it as u16).to_ne_bytes());
        let virtio = [&[1, u8::from(count > 1)], words.as_flattened()].concat();
        (&self.tap).write_all(&[virtio, frame].concat()).unwrap();
    }

    fn send_whole(&self, frame: &[u8]) {
        (&self.tap).write_all(&[&[0; VIRTIO_BYTES], frame].concat()).unwrap();
    }

    /// The frames that have come since the last call.
    fn received(&self) -> Vec<Vec<u8>> {
        let mut buffer = [0; 1 << 16];
        let next = || {
            (&self.tap).read_some(&mut buffer).ok().map(|end| buffer[VIRTIO_BYTES..end].to_vec())
        };
        std::iter::from_fn(next).collect()
    }

    fn ask_for_router(&self, tags: &[[u8; 4]]) {
        let (mac, address) = (mac_of(&self.guest), self.guest.address().octets());
        let arp = [&[8, 6, 0, 1, 8, 0, 6, 4, 0, 1][..], &mac, &address, &[0; 6], &[10, 1, 0, 1]];
        self.send_whole(&[&[0xff; 6][..], &mac, tags.as_flattened(), &arp.concat()].concat());
    }
}

fn cloud_with_links() -> Option<Cloud> {
    let mut cloud = Cloud::start()?;
    for host in ["host-0", "host-1"] {
        cloud.kill(host);
        cloud.restart_with(host, |word| if word == "--taps" { "--taps=link" } else { word });
    }
    Some(cloud)
}

#[test]
fn a_full_size_frame_with_two_tags_arrives() {
    let Some(cloud) = cloud_with_links() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [sender, receiver] = &["10.1.0.10", "10.1.0.11"]
        .map(|it| Vm::start(&cloud, tenant.port(&cloud, it, "host-0"), false));
    cloud.settle();
    let [full, short] =
        [FULL, FULL - 8].map(|it| sender.segment(receiver, &[SERVICE_VLAN, VLAN_5], (0, it)));
    let mut frames = Vec::new();
    eventually("a shorter one that follows it arrives, twice", || {
        [&full, &short].into_iter().for_each(|it| sender.send_whole(it));
        frames.extend(receiver.received());
        frames.iter().filter(|&it| *it == short).count() > 1
    });
    meshgate_testkit::expect_failure("a-guests-nic-drops-tagged-frames", || {
        assert!(frames.contains(&full))
    });
}

#[test]
fn a_vlans_frames_keep_their_tags_and_stay_out_of_the_plain_network() {
    let Some(cloud) = cloud_with_links() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [sender, near, far, secured] =
        &[(0, "host-0"), (1, "host-0"), (2, "host-1"), (3, "host-1")].map(|(n, host)| {
            Vm::start(&cloud, tenant.port(&cloud, &format!("10.1.0.1{n}"), host), n == 3)
        });
    cloud.settle();
    let is_from_sender = |frame: &Vec<u8>| frame[6..12] == mac_of(&sender.guest);
    let is_arp_reply = |frame: &Vec<u8>| frame[12..22] == [8, 6, 0, 1, 8, 0, 6, 4, 0, 2];

    for (tags, length) in [
        (&[VLAN_5][..], FULL),
        (&[SERVICE_VLAN, VLAN_5], FULL - 8),
        (&[VLAN_5, PRIORITY_ONLY], FULL - 4),
    ] {
        for (receiver, count) in [(near, 1), (far, 1), (near, 30), (far, 30)] {
            let expected =
                Vec::from_iter((0..count).map(|n| sender.segment(receiver, tags, (n, length))));
            let mut missing = expected.clone();
            eventually(&format!("{count} segments arrive with the tags {tags:x?}"), || {
                sender.ask_for_router(tags);
                sender.send(secured, tags, (count, length));
                sender.send(receiver, tags, (count, length));
                let frames = Vec::from_iter(receiver.received().into_iter().filter(is_from_sender));
                assert!(frames.iter().all(|it| it[12] != 8), "a frame has lost its tag");
                missing.retain(|it| !frames.contains(it));
                missing.is_empty()
            });
        }
    }
    assert!(!secured.received().iter().any(is_from_sender));
    assert!(!sender.received().iter().any(is_arp_reply), "the router has answered in a VLAN");

    eventually("VLAN 0 is the plain network", || {
        secured.ask_for_router(&[PRIORITY_ONLY; 2]);
        secured.received().iter().any(is_arp_reply)
    });
}
