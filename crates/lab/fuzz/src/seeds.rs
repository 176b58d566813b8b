//! Valid inputs, so that fuzzing starts deep inside the code.

use std::net::SocketAddrV4;

use meshgate_datapath::services::arp_request;
use meshgate_model::{Head, HostId, Id, Mac, ObjectRef, Revision, Version};
use meshgate_testkit::{Kind, Packet, ethernet_frame, snapshot};
use meshgate_wire::{
    packet::{Arp, ArpOperation, EtherType, Ethernet},
    stream::{Batch, PREFIX_BYTES, ToAgent, put_message},
    tunnel::Header,
};

use crate::{
    Target,
    config::{self, MOVER, STAYER, TENANT, VIRTUAL_IP, mac},
    ipv6,
    world::Action,
};

const MOVER_IP: [u8; 4] = [10, 1, 0, 20];
const STAYER_IP: [u8; 4] = [10, 2, 0, 21];
const SERVER: [u8; 4] = [203, 0, 113, 1];

/// At least one for each target.
pub fn seeds() -> Vec<Vec<u8>> {
    let of = |target: Target, bytes: &[u8]| [&[target as u8], bytes].concat();
    let packets = [packets(MOVER_IP, SERVER), ipv6::packets(MOVER_IP, SERVER)].concat();
    // TCP, to be split into pieces of 16 bytes.
    let virtio = [1, 1, 40, 0, 16, 0, 20, 0, 16, 0];
    let mut seeds = vec![
        of(Target::Offload, &[&virtio[..], &packets[0]].concat()),
        of(Target::Datagram, &meshgate_testkit::seal(&Header::default(), HostId(0), false, &[])),
        of(Target::Stream, &batch()[PREFIX_BYTES..]),
        of(Target::Stored, &meshgate_model::encode_stored(&Head::default())),
        of(Target::Admin, trace().as_bytes()),
    ];
    seeds.extend(packets.iter().map(|packet| of(Target::Packet, packet)));
    seeds.extend(scripts().iter().map(|steps| of(Target::World, &steps.concat())));
    seeds.extend(crate::proxy::QUERIES.map(|query| of(Target::Query, query)));
    let link = Ethernet::ipv4(mac(MOVER), mac(STAYER)).to_bytes();
    seeds.extend(
        packets.iter().map(|packet| of(Target::ProxyFrame, &[&link, &packet[..]].concat())),
    );
    seeds
}

/// TCP, UDP, a ping, an error about the other direction, and two fragments.
fn packets(from: [u8; 4], to: [u8; 4]) -> Vec<Vec<u8>> {
    let [from, to] = [from, to].map(|address| SocketAddrV4::new(address.into(), 1000));
    let packet = |kind| Packet::new(from, to, kind).with_data([0; 48]);
    let datagram = packet(Kind::Udp);
    let whole = [
        packet(Kind::tcp("S", 1, 0)),
        datagram.clone(),
        packet(Kind::Ping),
        datagram.reply(Kind::Udp).refusal(),
    ];
    let mut packets = Vec::from(whole.map(|packet| packet.bytes()));
    packets.extend(Packet { may_split: true, ..datagram }.pieces(40));
    packets
}

fn batch() -> Vec<u8> {
    let (entries, mut message) = (config::tenant(TENANT, 1), Vec::new());
    let batch = Batch {
        revision: Revision(1),
        stale_ms: 0,
        confirm: true,
        current: true,
        updates: vec![snapshot(TENANT, Version(1), &entries)],
        ..Batch::default()
    };
    put_message(&mut message, &ToAgent::Batch(batch));
    message
}

fn trace() -> String {
    let port = ObjectRef { tenant: TENANT, id: MOVER }.uuid();
    format!(
        r#"{{"query":"trace","entry":{{"from":"vm","port":"{port}"}},"protocol":6,
            "source_port":1,"destination":"203.0.113.1","destination_port":1}}"#
    )
}

fn step(action: Action, choice: u8, bytes: &[u8]) -> Vec<u8> {
    [&[action as u8, choice][..], &(bytes.len() as u16).to_le_bytes(), bytes].concat()
}

/// A frame from the mover on the first host, or the stayer on the second, to its router.
fn from_vm(port: Id, packet: &[u8]) -> Vec<u8> {
    let (choice, router) = if port == MOVER { (0, Id(11)) } else { (3, Id(12)) };
    step(Action::FromVm, choice, &ethernet_frame(mac(port), mac(router), packet))
}

fn local_questions() -> Vec<Vec<u8>> {
    let source = mac(MOVER);
    let link = Ethernet { source, destination: Mac::BROADCAST, ether_type: EtherType::ARP };
    let mut arp = link.to_bytes().to_vec();
    let (sender_ip, target_ip) = (MOVER_IP.into(), [10, 1, 0, 1].into());
    let operation = ArpOperation::Request;
    let target_mac = Mac::default();
    arp.extend(Arp { operation, sender_mac: source, sender_ip, target_mac, target_ip }.to_bytes());
    vec![
        step(Action::FromVm, 0, &arp),
        from_vm(MOVER, &Packet::dhcp_discover(source).bytes()),
        step(Action::Trace, 0, trace().as_bytes()),
    ]
}

/// Announcements, questions, broadcasts and a copy, and calls to the addresses that they are about.
fn on_the_segment() -> Vec<Vec<u8>> {
    let (nested, unlisted) = (Mac([6; 6]), [10, 1, 0, 200]);
    let mut steps = vec![from_vm(STAYER, &packets(STAYER_IP, unlisted)[1])];
    for (choice, mac, address) in
        [(0, mac(MOVER), VIRTUAL_IP), (7, nested, VIRTUAL_IP), (4, nested, unlisted)]
    {
        for target in [address, [10, 1, 0, 201]] {
            steps.push(step(
                Action::FromVm,
                choice,
                &arp_request((mac, address.into()), target.into()),
            ));
        }
        let broadcast = ethernet_frame(mac, Mac::BROADCAST, &packets(address, [255; 4])[4]);
        steps.push(step(Action::FromVm, choice, &broadcast));
        steps.push(step(
            Action::Replicated,
            1,
            &[&[0, 1, 0, 2, 0, 0, 0, 0], &broadcast[..]].concat(),
        ));
    }
    steps.push(step(Action::FromOutside, 0, &packets(SERVER, [198, 18, 0, 3])[1]));
    steps
}

fn scripts() -> Vec<Vec<Vec<u8>>> {
    let sent =
        |port, from, to| packets(from, to).iter().map(|one| from_vm(port, one)).collect::<Vec<_>>();
    let came = |to| {
        packets(SERVER, to).iter().map(|one| step(Action::FromOutside, 0, one)).collect::<Vec<_>>()
    };
    let through_nat = [sent(MOVER, MOVER_IP, SERVER), came([198, 18, 0, 1])].concat();
    let floating = [came([198, 18, 0, 2]), sent(STAYER, STAYER_IP, SERVER)].concat();
    let routed = [sent(MOVER, MOVER_IP, STAYER_IP), sent(STAYER, STAYER_IP, MOVER_IP)].concat();
    let (wait, moves) = (step(Action::Wait, 10, &[]), step(Action::Move, 0, &[]));
    let upsets = [
        vec![
            step(Action::Tamper, 0, &[1; 1]),
            moves.clone(),
            wait.clone(),
            moves.clone(),
            wait.clone(),
            moves,
        ],
        vec![step(Action::Restart, 0, &[0; 128]), step(Action::Restart, 2, &[0; 256]), wait],
        vec![step(Action::Configure, 0, &config::tenant(TENANT, 1))],
        vec![step(Action::State, 1, &[1, 2, 1]), step(Action::Data, 3, &routed[0][4..])],
    ];
    let mut scripts = vec![local_questions()];
    let sent = [STAYER_IP, SERVER].into_iter().flat_map(|to| ipv6::packets(MOVER_IP, to));
    let mut by_ipv6 = Vec::from_iter(sent.map(|one| from_vm(MOVER, &one)));
    by_ipv6.extend(
        ipv6::packets(SERVER, MOVER_IP).iter().map(|one| step(Action::FromOutside, 0, one)),
    );
    for traffic in [by_ipv6, through_nat, floating, routed, on_the_segment()] {
        scripts.extend(upsets.iter().map(|upset| [&traffic[..], upset, &traffic[..]].concat()));
    }
    scripts
}
