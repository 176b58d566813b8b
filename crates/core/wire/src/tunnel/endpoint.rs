//! One worker's end of all the tunnels.

use std::time::Duration;

use meshgate_model::HostId;

use super::{BadTunnel, Header, PairKeys, Peers, Sealed, TenantKeys, dealer::derive};

/// Seals and opens packets. Every packet that it seals gets a nonce of its own.
#[derive(Debug)]
pub struct Endpoint {
    /// Its sequences and replay windows.
    pub peers: Peers,
    /// Its part of the fleet's keys.
    pub keys: PairKeys,
    /// The last datagram that it sealed.
    datagram: Vec<u8>,
}

/// Whom a packet is sealed for.
#[derive(Clone, Copy, Debug)]
pub struct Recipient {
    /// The agent.
    pub id: HostId,
    /// It has only the tenant's outside key.
    pub is_gateway: bool,
}

/// A packet for another agent.
#[derive(Clone, Copy, Debug)]
pub struct Outgoing<'a> {
    /// What to send over UDP.
    pub datagram: &'a [u8],
    /// Its payload before it was encrypted. This is for captures, and must not leave the machine.
    pub clear: &'a [u8],
    /// See [`Header::path`].
    pub path: u8,
}

impl Endpoint {
    /// `seed` must be random, and different at each start. The wire shows only a hash of it.
    pub fn new(peers: Peers, cached_keys: usize, seed: u64) -> Self {
        let seed = u128::from_le_bytes(derive(&[&seed.to_le_bytes(), b"meshgate salt"]).0) as u64;
        Self {
            peers: peers.with_seed(seed),
            keys: PairKeys::new(cached_keys),
            datagram: Vec::new(),
        }
    }

    /// Gives the packet its nonce, and encrypts it.
    #[inline]
    pub fn seal<'a>(
        &'a mut self,
        to: Recipient,
        tenant: &TenantKeys,
        header: &Header,
        clear: &'a [u8],
        now: Duration,
    ) -> Result<Outgoing<'a>, BadTunnel> {
        let key = self.keys.sending((header.sender, to.id), tenant, to.is_gateway)?;
        let mut header = *header;
        let salt = self.peers.number(to.id, &mut header, 1, now);
        self.datagram.clear();
        header.seal(key, salt, clear, &mut self.datagram);
        Ok(Outgoing { datagram: &self.datagram, clear, path: header.path })
    }

    /// As [`Sealed::open`], for agent `me`. Unless the error is [`BadTunnel::Tag`], `datagram` is untouched.
    #[inline]
    pub fn open(
        &mut self,
        me: HostId,
        tenant: &TenantKeys,
        sealed: &Sealed,
        datagram: &mut [u8],
    ) -> Result<Header, BadTunnel> {
        let key = self.keys.receiving((me, sealed.claimed().sender), tenant, sealed.key())?;
        sealed.open(key, datagram)
    }
}
