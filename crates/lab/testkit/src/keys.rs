//! Keys that tests agree on, so that one can read and write what any agent sends.

use std::sync::LazyLock;

use meshgate_model::{HostId, Id, Keyring, Object, Secret, TenantId};
use meshgate_wire::tunnel::{
    Dealer, HEADER_BYTES, Header, PairKeys, Sealed, TenantKeys, for_gateways,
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
    let ((mut pairs, tenant), mut datagram) = (keys_of(header.sender, header.tenant), Vec::new());
    let key = pairs.sending((header.sender, receiver), &tenant, is_outside).unwrap();
    header.seal(key, 0, payload, &mut datagram);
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
