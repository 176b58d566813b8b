//! Consecutive packets with one header, which a worker seals or opens without its [`Endpoint`].

use std::time::Duration;

use super::{
    BadTunnel, Endpoint, HEADER_BYTES, Header, LANE, PacketKey, Recipient, SENDER_AT, SEQUENCE_AT,
    TAG_AT, TIMESTAMPS_AT, TenantKeys, WORDS_AT, is_control, nonce, path_of, seal_with,
};

/// The right to seal a number of packets. It cannot be copied, so none of its nonces is used twice.
#[derive(Debug)]
pub struct Sealer {
    key: PacketKey,
    /// Of the next packet.
    header: [u8; TAG_AT],
    left: usize,
    may_share: bool,
}

impl Endpoint {
    /// Sets aside the nonces of `count` packets with this header, of that frame's flow.
    pub fn sealer(
        &mut self,
        to: Recipient,
        tenant: &TenantKeys,
        (header, frame, count): (&Header, &[u8], usize),
        now: Duration,
    ) -> Result<Sealer, BadTunnel> {
        let mut header = self.with_path(header, frame);
        let key = self.keys.sending((header.sender, to.id), tenant, to.is_gateway)?.clone();
        let salt = self.peers.number(to.id, &mut header, count.max(1) as u64, now);
        let header = header.to_bytes(&key, salt);
        Ok(Sealer { key, header, left: count, may_share: self.offers.holds(to.id, now) })
    }
}

impl Sealer {
    /// That of all its packets.
    pub fn path(&self) -> u8 {
        path_of(&self.header)
    }

    /// Whether its receiver reads [shared datagrams](super::SharedDatagram).
    #[inline]
    pub fn may_share(&self) -> bool {
        self.may_share
    }

    /// Appends the next datagram to `out`, with the payload that `write` appends. Past its count it does nothing.
    #[inline]
    pub fn seal(&mut self, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let Some(left) = self.left.checked_sub(1) else { return };
        seal_with(&self.header, &self.key, out, write);
        (self.header, self.left) = (next_header(self.header), left);
    }
}

/// Whether two datagrams of tenants have the same header, but for consecutive sequences.
#[inline]
pub fn is_followed_by(datagram: &[u8], next: &[u8]) -> bool {
    let headers = datagram.first_chunk().zip(next.first_chunk());
    next.len() >= HEADER_BYTES
        && !is_control(datagram)
        && headers.is_some_and(|(&first, next)| next_header(first) == *next)
}

/// Whether two datagrams are of one kind and name one key: that of the same sender and tenant, with the same numbers.
#[inline]
pub fn has_same_key(datagram: &[u8], other: &[u8]) -> bool {
    let headers = datagram.first_chunk::<HEADER_BYTES>().zip(other.first_chunk::<HEADER_BYTES>());
    headers.is_some_and(|(a, b)| {
        (a[0], a[1], a[2] & !LANE) == (b[0], b[1], b[2] & !LANE)
            && a[SENDER_AT..TIMESTAMPS_AT] == b[SENDER_AT..TIMESTAMPS_AT]
            && a[WORDS_AT..WORDS_AT + 8] == b[WORDS_AT..WORDS_AT + 8]
    })
}

/// As [`Sealed::open`](super::Sealed::open). `key` must be the one that the datagram names.
#[inline]
pub fn open_with(key: &PacketKey, datagram: &mut [u8]) -> Result<(), BadTunnel> {
    let (header, rest) = datagram.split_first_chunk_mut().ok_or(BadTunnel::Malformed)?;
    let (tag, payload) = rest.split_first_chunk_mut().ok_or(BadTunnel::Malformed)?;
    let is_authentic = key.cipher.decrypt(&nonce(header, key), header, payload, tag);
    if is_authentic { Ok(()) } else { Err(BadTunnel::Tag) }
}

#[inline]
fn next_header(mut header: [u8; TAG_AT]) -> [u8; TAG_AT] {
    let mut word = [0; 8];
    word[1..].copy_from_slice(&header[SEQUENCE_AT..SENDER_AT]);
    let next = u64::from_be_bytes(word) + 1;
    header[SEQUENCE_AT..SENDER_AT].copy_from_slice(&next.to_be_bytes()[1..]);
    header
}
