//! Keys that tests agree on, so that one can read and write what any agent sends.

use std::sync::LazyLock;

use meshgate_model::{HostId, Id, Keyring, Object, Secret, TenantId};
use meshgate_wire::tunnel::{
    Dealer, Endpoint, HEADER_BYTES, Handshake, Header, Kind, Marks, PairKeys, Peers, Recipient,
    Sealed, Sealer, TenantKeys, for_gateways,
};

static DEALER: LazyLock<Dealer> = LazyLock::new(|| Dealer::new(keyring(TenantId::FLEET)));

/// A tenant's or the fleet's keyring, as the store has it.
pub fn keyring(tenant: TenantId) -> Keyring {
    Keyring::new(Secret((!u128::from(tenant.0)).to_le_bytes()), 0)
}

/// The object that a relay sends of that to a host.
pub fn host_keys(tenant: TenantId, host: HostId) -> (Id, Object) {
    let keyring = if tenant == TenantId::FLEET { DEALER.share(host) } else { keyring(tenant) };
    (Id::SECRET, Object::Keyring(keyring))
}

/// The same to a gateway.
pub fn gateway_keys(tenant: TenantId, gateway: HostId) -> (Id, Object) {
    match tenant {
        TenantId::FLEET => host_keys(tenant, gateway),
        _ => (Id::SECRET, Object::Keyring(for_gateways(&keyring(tenant)))),
    }
}

fn keys_of(agent: HostId, tenant: TenantId) -> (PairKeys, TenantKeys) {
    let mut pairs = PairKeys::new(1);
    pairs.set(&DEALER.share(agent));
    match tenant {
        TenantId::FLEET => (pairs, TenantKeys::FLEET),
        _ => (pairs, TenantKeys::new(&keyring(tenant)).unwrap()),
    }
}

/// The datagram with this very header. It `is_outside` if either end is a gateway.
pub fn seal(header: &Header, receiver: HostId, is_outside: bool, payload: &[u8]) -> Vec<u8> {
    seal_with_salt(header, receiver, (is_outside, 0), payload)
}

/// What a worker is given to seal one packet for a host, which may have offered to read shared datagrams.
pub fn sealer(header: &Header, receiver: HostId, has_offered: bool) -> Sealer {
    let (mut endpoint, now) = (Endpoint::new(Peers::in_memory(1, 0), 1, 0), Default::default());
    let tenant;
    (endpoint.keys, tenant) = keys_of(header.sender, header.tenant);
    let marks = if has_offered { Marks::Offer } else { Marks::None };
    let timestamp = Header { kind: Kind::Timestamp, marks, sender: receiver, ..Header::default() };
    endpoint.exchange_offers(&timestamp, now, now);
    let to = Recipient { id: receiver, is_gateway: false };
    endpoint.sealer(to, &tenant, (header, &[], 1), now).unwrap()
}

/// The sequence of a sender's packet with this number, if that is sent at `now`. A receiver drops a packet whose
/// sequence has not kept up with the clock.
pub fn sequence_at(now: std::time::Duration, number: u64) -> u64 {
    (now.as_nanos() / 16) as u64 + number
}

/// A datagram of the same session as `original`.
pub fn reseal(original: &[u8], header: &Header, receiver: HostId, payload: &[u8]) -> Vec<u8> {
    let sealed = Sealed::parse(original).unwrap();
    seal_with_salt(header, receiver, (sealed.key().is_outside, sealed.salt()), payload)
}

fn seal_with_salt(
    header: &Header,
    receiver: HostId,
    (is_outside, salt): (bool, u32),
    payload: &[u8],
) -> Vec<u8> {
    let ((mut pairs, tenant), mut datagram) = (keys_of(header.sender, header.tenant), Vec::new());
    let key = pairs.sending((header.sender, receiver), &tenant, is_outside).unwrap();
    header.seal(key, salt, payload, &mut datagram);
    datagram
}

/// The header and the clear payload of a datagram, if it is an authentic one for `receiver`.
pub fn open(datagram: &[u8], receiver: HostId) -> Option<(Header, Vec<u8>)> {
    let (sealed, mut bytes) = (Sealed::parse(datagram).ok()?, datagram.to_vec());
    let Header { sender, tenant, .. } = *sealed.claimed();
    let (mut pairs, tenant) = keys_of(receiver, tenant);
    let key = pairs.receiving((receiver, sender), &tenant, sealed.key()).ok()?;
    Some((sealed.open(key, &mut bytes).ok()?, bytes.split_off(HEADER_BYTES)))
}

fn handshake_from(sender: HostId) -> Header {
    Header { kind: Kind::Handshake, sender, ..Header::default() }
}

/// If `datagram` is a handshake for `me`, the answer that makes its sender take what [`seal`] writes.
pub fn answer(datagram: &[u8], me: HostId) -> Option<Vec<u8>> {
    let (header, payload) = open(datagram, me).filter(|it| it.0.kind == Kind::Handshake)?;
    let answer = Handshake::answering(&Handshake::parse(&payload)?, 0);
    Some(seal(&handshake_from(me), header.sender, true, answer.payload()))
}

/// The table once `senders` have answered its challenges, for all that [`seal`] writes in their names.
pub fn introduced(mut peers: Peers, senders: impl IntoIterator<Item = u64>) -> Peers {
    for header in senders.into_iter().map(HostId).map(handshake_from) {
        let (probe, mut reply) = (Header { kind: Kind::Probe, ..header }, None);
        peers.accept((&probe, 0, &[]), Default::default(), &mut reply).unwrap_err();
        let answer = Handshake::answering(&Handshake::parse(reply.unwrap().payload()).unwrap(), 0);
        peers.accept((&header, 0, answer.payload()), Default::default(), &mut None).unwrap();
    }
    peers
}
