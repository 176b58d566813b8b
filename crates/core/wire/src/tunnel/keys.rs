//! A packet's key. It takes the secret of its pair of agents, and its tenant's.

use std::collections::BTreeSet;

use meshgate_model::{HostId, Key, KeyMaterial, Keyring, Secret};

use super::{
    BadTunnel,
    cipher::Cipher,
    dealer::{derive, evaluate, outside_secret},
};

/// Which of the keys that two agents share.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyId {
    /// The low two bits of the number of the fleet's key.
    pub fleet: u8,
    /// The same of the tenant's.
    pub tenant: u8,
    /// It is made with the part of the tenant's key that gateways know.
    pub is_outside: bool,
}

fn low_bits(number: u32) -> u8 {
    (number & 0b11) as u8
}

fn is_among(runs: &[(HostId, HostId)], agent: HostId) -> bool {
    runs.iter().any(|&(first, last)| first <= agent && agent <= last)
}

/// What an agent holds of one tenant's keyring.
#[derive(Clone, Copy, Debug)]
pub struct TenantKeys {
    /// The first is for sending. Unless the keys are rotating, the second is the same.
    keys: [(u8, Secret); 2],
    is_outside: bool,
}

impl TenantKeys {
    /// For the fleet's own packets, such as probes, which the pair's secret protects alone.
    pub const FLEET: Self = Self { keys: [(0, Secret([0; 16])); 2], is_outside: true };

    /// `None` if it has no key to send with.
    pub fn new(keyring: &Keyring) -> Option<Self> {
        let read = |key: &Key| match key.material {
            KeyMaterial::Whole(secret) | KeyMaterial::Outside(secret) => {
                Some((low_bits(key.number), secret))
            }
            KeyMaterial::Share { .. } => None,
        };
        let sending = keyring.keys.iter().find(|key| key.number == keyring.sending)?;
        let other = keyring.keys.iter().rfind(|key| key.number != keyring.sending);
        Some(Self {
            keys: [read(sending)?, read(other.unwrap_or(sending))?],
            is_outside: matches!(sending.material, KeyMaterial::Outside(_)),
        })
    }
}

/// The key for one direction between two agents, in one tenant.
#[derive(Clone, Debug)]
pub struct PacketKey {
    pub(super) id: KeyId,
    pub(super) is_from_higher_id: bool,
    pub(super) cipher: Cipher,
}

/// An agent's shares of the fleet's keys, and the packet keys that it has lately made from them.
#[derive(Debug)]
pub struct PairKeys {
    shares: Vec<(u8, Box<[[u8; 16]]>)>,
    sending: u8,
    retired: BTreeSet<HostId>,
    forgotten: Vec<(HostId, HostId)>,
    /// Each key has one place, and takes it from any other. A miss costs about as much as a packet.
    cache: Box<[Option<Cached>]>,
}

#[derive(Debug)]
struct Cached {
    peer: HostId,
    tenant: Secret,
    key: PacketKey,
}

impl PairKeys {
    /// With no share yet, and room for about `cached` packet keys.
    pub fn new(cached: usize) -> Self {
        let cache = (0..cached.next_power_of_two()).map(|_| None).collect();
        let (shares, sending, retired, forgotten) = Default::default();
        Self { shares, sending, retired, forgotten, cache }
    }

    /// Takes the fleet's keyring, as a relay has dealt it to this agent.
    pub fn set(&mut self, keyring: &Keyring) {
        let share = |key: &Key| match &key.material {
            KeyMaterial::Share { coefficients: share } if !share.is_empty() => {
                Some((low_bits(key.number), share.iter().map(|it| it.0).collect()))
            }
            _ => None,
        };
        self.shares = keyring.keys.iter().filter_map(share).collect();
        self.sending = low_bits(keyring.sending);
        self.retired = keyring.keys.iter().flat_map(|key| &key.retired).copied().collect();
        self.forgotten.clone_from(&keyring.forgotten);
        self.cache.fill_with(|| None);
    }

    /// Whether nobody speaks with this agent any more.
    pub fn is_retired(&self, agent: HostId) -> bool {
        self.retired.contains(&agent) || is_among(&self.forgotten, agent)
    }

    /// The key for a packet that `me` sends now. An outside key is for a `peer` that is a gateway.
    pub fn sending(
        &mut self,
        (me, peer): (HostId, HostId),
        tenant: &TenantKeys,
        is_outside: bool,
    ) -> Result<&PacketKey, BadTunnel> {
        let is_outside = is_outside || tenant.is_outside;
        let id = KeyId { fleet: self.sending, tenant: tenant.keys[0].0, is_outside };
        self.key(peer, tenant, id, me > peer)
    }

    /// The key that a packet from `peer` names.
    pub fn receiving(
        &mut self,
        (me, peer): (HostId, HostId),
        tenant: &TenantKeys,
        id: KeyId,
    ) -> Result<&PacketKey, BadTunnel> {
        self.key(peer, tenant, id, peer > me)
    }

    #[inline(always)]
    fn key(
        &mut self,
        peer: HostId,
        keys: &TenantKeys,
        id: KeyId,
        is_from_higher_id: bool,
    ) -> Result<&PacketKey, BadTunnel> {
        let held = keys.keys.iter().find(|(number, _)| *number == id.tenant);
        let &(_, tenant) =
            held.filter(|_| id.is_outside || !keys.is_outside).ok_or(BadTunnel::NoKey)?;
        let spread = peer.0 ^ u128::from_le_bytes(tenant.0) as u64 ^ u64::from(id.fleet) << 5;
        let place = &mut self.cache[spread as usize & (self.cache.len() - 1)];
        if !place.as_ref().is_some_and(|it| (it.peer, it.key.id, it.tenant) == (peer, id, tenant)) {
            if self.retired.contains(&peer) || is_among(&self.forgotten, peer) {
                return Err(BadTunnel::Retired);
            }
            let share = self.shares.iter().find(|(number, _)| *number == id.fleet);
            let pair = evaluate(&share.ok_or(BadTunnel::NoKey)?.1, peer);
            let own =
                if id.is_outside == keys.is_outside { tenant } else { outside_secret(tenant) };
            let cipher = Cipher::new(derive(&[&pair.0, &own.0, b"meshgate packet"]));
            *place =
                Some(Cached { peer, tenant, key: PacketKey { id, is_from_higher_id, cipher } });
        }
        let cached = place.as_mut().ok_or(BadTunnel::NoKey)?;
        cached.key.is_from_higher_id = is_from_higher_id;
        Ok(&cached.key)
    }
}
