//! Valid inputs, so that fuzzing starts deep inside the code.

use etherparse::PacketBuilder;
use meshgate_model::{Head, HostId, Id, Mac, ObjectRef, Revision, Secret, Version};
use meshgate_wire::{
    packet::{Arp, ArpOperation, EtherType, Ethernet, Ipv4, icmp},
    stream::{Batch, PREFIX_BYTES, ToAgent, Update, UpdateKind, put_message},
    tunnel::Header,
};

use crate::{
    Target,
    config::{self, MOVER, STAYER, TENANT, mac},
    world::Action,
};

const MOVER_IP: [u8; 4] = [10, 1, 0, 20];
const STAYER_IP: [u8; 4] = [10, 2, 0, 21];
const SERVER: [u8; 4] = [203, 0, 113, 1];

/// At least one for each target.
pub fn seeds() -> Vec<Vec<u8>> {
    let of = |target: Target, bytes: &[u8]| [&[target as u8], bytes].concat();
    let packets = packets(MOVER_IP, SERVER);
    // TCP, to be split into pieces of 16 bytes.
    let virtio = [1, 1, 40, 0, 16, 0, 20, 0, 16, 0];
    let mut seeds = vec![
        of(Target::Offload, &[&virtio[..], &packets[0]].concat()),
        of(Target::Datagram, &Header::default().seal(&Secret([0; 16]), HostId(0), &[])),
        of(Target::Stream, &batch()[PREFIX_BYTES..]),
        of(Target::Stored, &meshgate_model::encode_stored(&Head::default())),
        of(Target::Admin, trace().as_bytes()),
    ];
    seeds.extend(packets.iter().map(|packet| of(Target::Packet, packet)));
    seeds.extend(scripts().iter().map(|steps| of(Target::World, &steps.concat())));
    seeds
}

/// TCP, UDP, a ping, an error about the other direction, and two fragments.
fn packets(from: [u8; 4], to: [u8; 4]) -> Vec<Vec<u8>> {
    let (ip, data) = (|| PacketBuilder::ipv4(from, to, 64), [0; 48]);
    let (mut packets, mut cause) = (vec![Vec::new(); 4], Vec::new());
    let _ = PacketBuilder::ipv4(to, from, 64).udp(1000, 1000).write(&mut cause, &[]);
    let _ = ip().tcp(1000, 1000, 1, 1000).syn().write(&mut packets[0], &data);
    let _ = ip().udp(1000, 1000).write(&mut packets[1], &data);
    let _ = ip().icmpv4_echo_request(1000, 1).write(&mut packets[2], &data);
    let _ = ip().icmpv4_raw(icmp::UNREACHABLE, 3, [0; 4]).write(&mut packets[3], &cause);
    if let Ok(whole) = Ipv4::parse(packets[1].clone()) {
        whole.split(60, |header, piece| packets.push([header, piece].concat()));
    }
    packets
}

fn batch() -> Vec<u8> {
    let (entries, mut message) = (config::tenant(TENANT, 1), Vec::new());
    let frame = Update {
        tenant: TENANT,
        kind: UpdateKind::Snapshot,
        version: Version(1),
        entries: &entries,
    };
    let batch = Batch {
        revision: Revision(1),
        stale_ms: 0,
        confirm: true,
        current: true,
        updates: vec![frame],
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
    step(
        Action::FromVm,
        choice,
        &[&Ethernet::ipv4(mac(port), mac(router)).to_bytes(), packet].concat(),
    )
}

fn local_questions() -> Vec<Vec<u8>> {
    let (source, mut dhcp) = (mac(MOVER), Vec::new());
    let link = Ethernet { source, destination: Mac::BROADCAST, ether_type: EtherType::ARP };
    let mut arp = link.to_bytes().to_vec();
    let (sender_ip, target_ip) = (MOVER_IP.into(), [10, 1, 0, 1].into());
    let operation = ArpOperation::Request;
    let target_mac = Mac::default();
    arp.extend(Arp { operation, sender_mac: source, sender_ip, target_mac, target_ip }.to_bytes());
    let discover =
        [&[1, 1, 6][..], &[0; 25], &source.0, &[0; 202], &[99, 130, 83, 99, 53, 1, 1, 255]];
    let _ =
        PacketBuilder::ipv4([0; 4], [255; 4], 64).udp(68, 67).write(&mut dhcp, &discover.concat());
    vec![
        step(Action::FromVm, 0, &arp),
        from_vm(MOVER, &dhcp),
        step(Action::Trace, 0, trace().as_bytes()),
    ]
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
    for traffic in [through_nat, floating, routed] {
        scripts.extend(upsets.iter().map(|upset| [&traffic[..], upset, &traffic[..]].concat()));
    }
    scripts
}
