//! The tunnel header's bytes and its tag.

#![cfg(test)]

use meshgate_model::{Generation, HostId, Id, Secret, TenantId, Version};
use meshgate_wire::tunnel::{
    BadTunnel, End, Header, Kind, PrivateSource, Sealed, TUNNEL_FORMAT, Timestamps,
};

const SECRET: Secret = Secret([7; 16]);
const RECEIVER: HostId = HostId(9);
const HEADER: Header = Header {
    kind: Kind::Data,
    forwarded: true,
    marks: 0x55,
    tenant: TenantId(0x0102_0304_0506_0708),
    source: End { port: Id(2), generation: Generation(3) },
    destination: End { port: Id(4), generation: Generation(5) },
    private_source: None,
    sender: HostId(6),
    version: Version(7),
    sequence: 8,
    timestamps: Timestamps::from_bits(0x5234_5678),
};

fn datagram() -> Vec<u8> {
    [&HEADER.seal(&SECRET, RECEIVER, b"payload")[..], b"payload"].concat()
}

fn open(datagram: &[u8], secret: Secret, receiver: HostId) -> Result<Header, BadTunnel> {
    Sealed::parse(datagram)?.verify(&secret, receiver)
}

#[test]
fn it_opens_only_with_the_same_secret_at_the_same_host() {
    assert_eq!(open(&datagram(), SECRET, RECEIVER), Ok(HEADER));
    assert_eq!(open(&datagram(), Secret([8; 16]), RECEIVER), Err(BadTunnel::Tag));
    assert_eq!(open(&datagram(), SECRET, HostId(10)), Err(BadTunnel::Tag));
}

#[test]
fn every_bit_and_the_length_are_covered() {
    let good = datagram();
    for bit in 0..8 * good.len() {
        let mut bad = good.clone();
        bad[bit / 8] ^= 1 << (bit % 8);
        assert!(open(&bad, SECRET, RECEIVER).is_err(), "bit {bit}");
        assert!(open(&good[..bit / 8], SECRET, RECEIVER).is_err());
    }
    assert!(open(&[&good[..], &[0]].concat(), SECRET, RECEIVER).is_err());
}

#[test]
fn a_private_source_is_sent_in_place_of_the_outsides_generation() {
    let address = "10.0.0.5:4660".parse().unwrap();
    let source = PrivateSource { address, is_inbound: true, idle_s: 30 };
    for (private_source, word) in [(Some(source), "0a0000051234801e"), (None, "0000000000000000")] {
        let header = Header { destination: End::OUTSIDE, private_source, ..HEADER };
        let bytes = header.seal(&SECRET, RECEIVER, &[]);
        assert_eq!(hex::encode(&bytes[48..56]), word);
        assert_eq!(open(&bytes, SECRET, RECEIVER), Ok(header));
    }
}

#[test]
fn the_bytes_change_only_with_the_format() {
    let expected = "1440655806070800ff4d801303005501\
        02030405d2345678000000000000000200000000000000030000000000000004\
        0000000000000005000000000000000600000000000000070000000000000008\
        04057f833a2baa81";
    assert_eq!((TUNNEL_FORMAT, hex::encode(&datagram()[..88]).as_str()), (3, expected));
}
