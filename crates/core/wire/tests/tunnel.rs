//! The tunnel header's bytes, and who can open a packet.

#![cfg(test)]

use std::{collections::BTreeSet, time::Duration};

use meshgate_model::{Generation, HostId, Id, Keyring, Secret, TenantId, Version};
use meshgate_wire::tunnel::{
    BadTunnel, BetweenHosts, Dealer, End, Endpoint, HEADER_BYTES, Header, Kind, Marks, OpenedBy,
    PATHS, PairKeys, Peers, PrivateSource, Recipient, Sealed, TUNNEL_FORMAT, TenantKeys,
    Timestamps, for_gateways, is_followed_by, sender_of,
};

const SENDER: HostId = HostId(0x0a0b_0c00_0000_0d06);
const RECEIVER: HostId = HostId(9);
const HEADER: Header = Header {
    kind: Kind::Data,
    forwarded: true,
    objection: None,
    marks: Marks::BetweenHosts(BetweenHosts::HandedBack),
    tenant: TenantId(0x0102_0304_0506_0708),
    source: End { port: Id(2), generation: Generation(3) },
    destination: End { port: Id(4), generation: Generation(5) },
    private_source: None,
    sender: SENDER,
    version: Version(7),
    path: 5,
    is_dated: true,
    sequence: 8,
    timestamps: Timestamps::from_bits(0x5234_5678),
};

fn keyring(byte: u8) -> Keyring {
    Keyring::new(Secret([byte; 16]), 0)
}

fn tenant(byte: u8) -> TenantKeys {
    TenantKeys::new(&keyring(byte)).unwrap()
}

fn share_of(agent: HostId) -> PairKeys {
    let mut keys = PairKeys::new(1);
    keys.set(&Dealer::new(keyring(1)).share(agent));
    keys
}

fn seal(header: Header, keys: &mut PairKeys, tenant: TenantKeys, is_outside: bool) -> Vec<u8> {
    let (key, mut datagram) = (keys.sending((SENDER, RECEIVER), &tenant, is_outside), Vec::new());
    header.seal(key.unwrap(), 0x0a0b_0c0d, b"payload", &mut datagram);
    datagram
}

fn datagram() -> Vec<u8> {
    seal(HEADER, &mut share_of(SENDER), tenant(7), false)
}

fn open(datagram: &[u8], keys: &mut PairKeys, tenant: TenantKeys) -> Result<Header, BadTunnel> {
    let (sealed, mut bytes) = (Sealed::parse(datagram)?, datagram.to_vec());
    let key = keys.receiving((RECEIVER, sealed.claimed().sender), &tenant, sealed.key())?;
    sealed.open(key, &mut bytes).inspect(|_| assert_eq!(&bytes[HEADER_BYTES..], b"payload"))
}

#[test]
fn it_opens_only_with_the_receivers_share_and_the_tenants_key() {
    assert!(!datagram().ends_with(b"payload"));
    assert_eq!(open(&datagram(), &mut share_of(RECEIVER), tenant(7)), Ok(HEADER));
    assert_eq!(open(&datagram(), &mut share_of(RECEIVER), tenant(8)), Err(BadTunnel::Tag));
    assert_eq!(open(&datagram(), &mut share_of(HostId(10)), tenant(7)), Err(BadTunnel::Tag));
}

#[test]
fn another_host_of_the_tenant_cannot_speak_for_the_sender() {
    let forged = seal(HEADER, &mut share_of(HostId(10)), tenant(7), false);
    assert_eq!(open(&forged, &mut share_of(RECEIVER), tenant(7)), Err(BadTunnel::Tag));
}

#[test]
fn what_a_gateway_has_of_a_tenant_opens_only_packets_for_a_gateway() {
    let outside = TenantKeys::new(&for_gateways(&keyring(7))).unwrap();
    let for_gateway = seal(HEADER, &mut share_of(SENDER), tenant(7), true);
    assert_eq!(open(&for_gateway, &mut share_of(RECEIVER), outside), Ok(HEADER));
    assert_eq!(open(&datagram(), &mut share_of(RECEIVER), outside), Err(BadTunnel::NoKey));
}

#[test]
fn every_bit_and_the_length_are_covered() {
    let (good, keys) = (datagram(), &mut share_of(RECEIVER));
    for bit in 0..8 * good.len() {
        let mut bad = good.clone();
        bad[bit / 8] ^= 1 << (bit % 8);
        assert!(open(&bad, keys, tenant(7)).is_err(), "bit {bit}");
        assert!(open(&good[..bit / 8], keys, tenant(7)).is_err());
    }
    assert!(open(&[&good[..], &[0]].concat(), keys, tenant(7)).is_err());
}

/// The payloads are all zeros, so each ciphertext is a key stream.
#[test]
fn no_two_directions_or_lives_share_a_key_stream() {
    let mut streams = std::collections::BTreeSet::new();
    for (sender, id) in [(SENDER, RECEIVER), (RECEIVER, SENDER)] {
        for seed in [1, 2] {
            let mut endpoint = Endpoint::new(Peers::in_memory(4, 0), 1, seed);
            endpoint.keys = share_of(sender);
            for _ in 0..2 {
                let (to, header) =
                    (Recipient { id, is_gateway: false }, Header { sender, ..HEADER });
                let sent =
                    endpoint.seal(to, &tenant(7), &header, &[0; 16], Default::default()).unwrap();
                assert!(streams.insert(sent.datagram[HEADER_BYTES..].to_vec()));
            }
        }
    }
}

#[test]
fn a_private_source_is_sent_in_place_of_the_outsides_generation() {
    let address = "10.0.0.5:4660".parse().unwrap();
    let source = PrivateSource { address, is_inbound: true, idle_s: 30 };
    for (private_source, word) in [(Some(source), "0a0000051234801e"), (None, "0000000000000000")] {
        let marks = Marks::ToGateway(OpenedBy::Vm);
        let header = Header { destination: End::OUTSIDE, private_source, marks, ..HEADER };
        let bytes = seal(header, &mut share_of(SENDER), tenant(7), false);
        assert_eq!(hex::encode(&bytes[56..64]), word);
        assert_eq!(open(&bytes, &mut share_of(RECEIVER), tenant(7)), Ok(header));
    }
}

#[test]
fn the_bytes_change_only_with_the_format() {
    let expected = "c404030a0b0c0d000000000000080a0b0c000d06d2345678\
        010203040506070800000000000000020000000000000003\
        000000000000000400000000000000050000000000000007\
        1ccec7b262a307e301d63777ac699fdd17fd22fb14f52b";
    assert_eq!((TUNNEL_FORMAT, hex::encode(datagram()).as_str()), (4, expected));
}

#[test]
fn sealers_that_are_used_in_any_order_repeat_no_nonce() {
    let (mut endpoint, now) = (Endpoint::new(Peers::in_memory(4, 0), 1, 1), Duration::from_secs(1));
    endpoint.keys = share_of(SENDER);
    let (to, mut datagrams) = (Recipient { id: RECEIVER, is_gateway: false }, Vec::new());
    let mut sealers =
        [(); 2].map(|()| endpoint.sealer(to, &tenant(7), (&HEADER, &[], 300), now).unwrap());
    datagrams
        .push(endpoint.seal(to, &tenant(7), &HEADER, b"payload", now).unwrap().datagram.to_vec());
    for turn in 1..700 {
        let mut datagram = Vec::new();
        sealers[turn % 2].seal(&mut datagram, |out| out.extend(b"payload"));
        datagrams.extend(Some(datagram).filter(|it| !it.is_empty()));
    }
    let mut keys = share_of(RECEIVER);
    let sequences = datagrams.iter().map(|it| open(it, &mut keys, tenant(7)).unwrap().sequence);
    assert_eq!((BTreeSet::from_iter(sequences).len(), datagrams.len()), (601, 601));
    assert!(datagrams[1..].windows(3).all(|it| is_followed_by(&it[0], &it[2])));
    assert!(!is_followed_by(&datagrams[1], &datagrams[1]));
}

#[test]
fn an_answer_goes_to_the_senders_own_port_whichever_path_it_used() {
    for path in 0..PATHS {
        let datagram = seal(Header { path, ..HEADER }, &mut share_of(SENDER), tenant(7), false);
        let from = ([10, 0, 0, 1], 6081 + u16::from(path)).into();
        assert_eq!(sender_of(&datagram, from).port(), 6081);
    }
}
