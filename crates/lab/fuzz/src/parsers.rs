//! Each parser alone, with every accessor of what it accepts.

use std::hint::black_box;

use meshgate_model::{Head, HostId, Mac, Record, Revision, decode_stored};
use meshgate_schema::Message;
use meshgate_sync::follow::{
    Follower,
    log::{Replay, RollbackGuard, header, put_record},
};
use meshgate_wire::{
    admin::{Answer, Query},
    offload::{Burst, Framing, VIRTIO_BYTES, expand, expand_bare},
    packet::{Arp, Ethernet, Ipv4, checksum::Sum},
    stream::{FromAgent, FromApi, RelayCall, RelayProbe, ToAgent, ToApi, take_message},
    tunnel::packets_in,
    vm::{Announcement, VmDatagram},
};

/// Makes the length and checksum of an IP header right, which a fuzzer would take ages to do.
pub fn mend(bytes: &mut [u8]) {
    crate::ipv6::mend(bytes);
    let (header_len, length) =
        (bytes.first().map_or(0, |first| first & 15) * 4, bytes.len() as u16);
    if let Some(header) = bytes.get_mut(..header_len.into()).filter(|header| header.len() >= 20) {
        // An odd service byte leaves the length as it was given.
        if header[1] % 2 == 0 {
            header[2..4].copy_from_slice(&length.to_be_bytes());
        }
        header[10..12].fill(0);
        let checksum = Sum::of(header).checksum();
        header[10..12].copy_from_slice(&checksum.to_be_bytes());
    }
}

pub fn packet(input: &[u8]) {
    let _ = black_box((Ethernet::parse(input), Arp::parse(input), Ipv4::parse(input)));
    let mut bytes = input.to_vec();
    assert_eq!(packets_in(&mut bytes.clone()).map(|it| it.len()).sum::<usize>(), input.len());
    mend(&mut bytes);
    crate::ipv6::check(&mut bytes);
    let Ok(mut packet) = Ipv4::parse(bytes) else { return };
    black_box((packet.transport_payload(), packet.has_source_route()));
    let mut pieces = Vec::new();
    packet.split(input.len() / 2, |_, piece| pieces.extend_from_slice(piece));
    assert_eq!(pieces, packet.payload());

    if let Some(quoted) = packet.quoted() {
        packet.set_quoted(quoted.reversed());
    }
    packet.set_tuple(packet.tuple().reversed());
    packet.set_ttl(packet.ttl().wrapping_sub(1));
    let again = Ipv4::parse(packet.bytes()).map(|again| again.meta());
    assert_eq!(again, Ok(packet.meta()), "a rewrite spoiled the packet");
}

pub fn offload(input: &[u8]) {
    let (mut bytes, mut pieces) = (input.to_vec(), Vec::new());
    mend(bytes.get_mut(10..).unwrap_or_default());
    let _ = expand(&mut bytes.clone(), Framing::Ethernet, &mut Vec::new(), |_| {});
    let mut bare = [&[0; 14], bytes.get(VIRTIO_BYTES..).unwrap_or_default()].concat();
    let _ = expand_bare(&mut bare, true, &mut Vec::new(), |_| {});
    black_box(Burst::from_device(&mut bytes.clone(), Framing::Ip).map(|it| it.0.device_headers()));
    let _ = expand(&mut bytes, Framing::Ip, &mut Vec::new(), |one| pieces.push(one.to_vec()));
    if let Some((head, rest)) = pieces.split_first() {
        let burst = Burst::join(head, rest.iter().map(Vec::as_slice), Framing::Ip);
        black_box(burst.map(|it| it.device_headers()));
    }
}

pub fn datagram(input: &[u8]) {
    assert_eq!(meshgate_testkit::open(input, HostId(9)), None, "a tag was forged");
    black_box((VmDatagram::parse(input), Announcement::parse(input), RelayProbe::decode(input)));
    black_box(RelayCall::decode(input));
}

pub fn stream(input: &[u8]) {
    fn message<'a, T: Message<'a>>(bytes: &'a [u8]) -> Option<T> {
        Some(take_message(bytes, 1 << 20).ok()??.0)
    }
    let framed = [&(input.len() as u32).to_le_bytes(), input].concat();
    black_box((message::<ToAgent>(input), message::<FromAgent>(&framed)));
    black_box((message::<FromApi>(&framed), message::<ToApi>(&framed)));

    let mut log = header(1);
    if let Some(ToAgent::Batch(batch)) = message(&framed) {
        black_box(Follower::default().check(&batch).is_ok());
        batch
            .updates
            .iter()
            .flat_map(|frame| frame.entries())
            .for_each(|entry| drop(entry.object()));
        put_record(&mut log, &batch);
    }
    log.extend(input);
    let guard = RollbackGuard { log: 1, revision: Revision::ZERO, is_confirmed: true };
    black_box(Replay::read(&log, guard).map(|replay| replay.checkpoint(1)).is_ok());
}

pub fn stored(input: &[u8]) {
    let _ = black_box((decode_stored::<Head>(input), decode_stored::<Record>(input)));
}

pub fn admin(input: &[u8]) {
    let _ = black_box(serde_json::from_slice::<Query>(input));
    let _ = black_box(serde_json::from_slice::<Answer>(input));
    let _ = black_box(String::from_utf8_lossy(input).parse::<Mac>());
}
