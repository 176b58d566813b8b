//! One worker's end of all the tunnels.

use std::time::Duration;

use meshgate_model::HostId;

use super::{
    BadTunnel, Header, Kind, Marks, PairKeys, Peers, Sealed, TenantKeys, dealer::derive,
    offers::Offers, paths::path_for, seal_with,
};

/// Seals and opens packets. Every packet that it seals gets a nonce of its own.
#[derive(Debug)]
pub struct Endpoint {
    /// Its sequences and replay windows.
    pub peers: Peers,
    /// Its part of the fleet's keys.
    pub keys: PairKeys,
    /// Whether its agent can send from the port of every [path](Header::path).
    pub has_paths: bool,
    /// Who reads shared datagrams.
    pub(super) offers: Offers,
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
}

impl Endpoint {
    /// `seed` must be random, and different at each start. The wire shows only a hash of it.
    pub fn new(peers: Peers, cached_keys: usize, seed: u64) -> Self {
        let seed = u128::from_le_bytes(derive(&[&seed.to_le_bytes(), b"meshgate salt"]).0) as u64;
        Self {
            peers: peers.with_seed(seed),
            keys: PairKeys::new(cached_keys),
            has_paths: false,
            offers: Offers::default(),
            datagram: Vec::new(),
        }
    }

    /// Gives the packet its nonce, and encrypts it.
    #[inline(always)]
    pub fn seal<'a>(
        &'a mut self,
        to: Recipient,
        tenant: &TenantKeys,
        header: &Header,
        clear: &'a [u8],
        now: Duration,
    ) -> Result<Outgoing<'a>, BadTunnel> {
        let (given, mut header) = (header, self.with_path(header, clear));
        let key = self.keys.sending((header.sender, to.id), tenant, to.is_gateway)?;
        let salt = self.peers.number(to.id, &mut header, 1, now);
        self.datagram.clear();
        let unmarked = given.objection.filter(|_| header.objection_as_marks().is_none());
        seal_with(&header.to_bytes(key, salt), key, &mut self.datagram, |out| {
            out.extend_from_slice(clear);
            if let Some(trailer) = unmarked.and_then(|it| it.trailer_for(given, clear)) {
                out.extend(trailer);
            }
        });
        Ok(Outgoing { datagram: &self.datagram, clear })
    }

    /// Notes a packet that has been accepted, and that reached this machine at `came`. Returns the offer of
    /// shared datagrams that its sender is owed, if any.
    #[inline]
    pub fn exchange_offers(
        &mut self,
        header: &Header,
        came: Duration,
        now: Duration,
    ) -> Option<Header> {
        if header.marks == Marks::Offer {
            self.offers.hear(header.sender, came);
        }
        let is_due =
            header.kind == Kind::Data && self.offers.is_due(header.sender, header.sequence, now);
        is_due.then(|| Header {
            kind: Kind::Timestamp,
            marks: Marks::Offer,
            tenant: header.tenant,
            timestamps: self.peers.answer(header, came, now),
            ..Header::default()
        })
    }

    #[inline]
    pub(super) fn with_path(&self, header: &Header, frame: &[u8]) -> Header {
        let is_spread = self.has_paths && header.kind == Kind::Data;
        Header { path: if is_spread { path_for(frame) } else { 0 }, ..*header }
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
