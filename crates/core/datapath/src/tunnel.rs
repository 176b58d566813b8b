//! How hosts and gateways alike take a datagram from another agent.

use std::{net::SocketAddr, time::Duration};

use meshgate_model::{HostRef, TenantId};
use meshgate_wire::{
    admin::Counters,
    tunnel::{
        BadTunnel, Endpoint, HEADER_BYTES, Header, Kind, Outgoing, Recipient, Refusal, Sealed,
        TenantKeys,
    },
};

use crate::{DropReason, overload::Admission, time::Millis};

/// For how long a packet waits for its sender to answer a challenge.
pub const MAX_HANDSHAKE: Millis = Millis(900);

/// Beyond so many held packets, a sender gets only a small part of its tenant's room. It may hear no
/// challenge, and must not then keep out the first packets of all others.
pub const FIRST_PACKETS: usize = 16;

/// An authentic datagram, whose payload is now in the clear.
#[derive(Clone, Copy, Debug)]
pub struct Opened {
    pub sealed: Sealed,
    pub from: SocketAddr,
    /// When it reached this machine.
    came: Duration,
    /// It has waited for an answer already.
    is_retry: bool,
}

/// What becomes of an authentic datagram that is not dropped.
pub enum Taken {
    /// It is the first copy, and not too old.
    Packet(Header),
    /// Keep it, and offer it again with this once its sender has answered.
    Held(Opened),
    /// It was that answer.
    Answer,
    /// It was some other handshake.
    Nothing,
}

/// Decrypts `datagram` in place, if it is authentic.
#[inline]
pub fn open(
    (endpoint, admission): (&mut Endpoint, &Admission),
    (me, from): (HostRef, SocketAddr),
    (sealed, keys): (Sealed, &TenantKeys),
    datagram: &mut [u8],
) -> Result<Opened, DropReason> {
    if admission.is_decrypted() {
        // Its key may have been withdrawn meanwhile.
        endpoint.keys.receiving((me.id, sealed.claimed().sender), keys, sealed.key())?;
    } else {
        endpoint.open(me.id, keys, &sealed, datagram)?;
    }
    Ok(Opened { sealed, from, came: admission.came(), is_retry: false })
}

/// The next step. The sender may be owed a reply about its session or its clock, which `reply` then gets.
#[inline]
pub fn accept(
    (endpoint, admission): (&mut Endpoint, &mut Admission),
    me: HostRef,
    (opened, keys): (&Opened, &TenantKeys),
    datagram: &[u8],
    mut reply: impl FnMut(Outgoing<'_>),
) -> Result<Taken, DropReason> {
    let Opened { sealed, from, came, is_retry } = opened;
    let (header, now) = (sealed.claimed(), admission.now());
    let (peers, mut owed, mut echo) = (&mut endpoint.peers, None, None);
    let packet = (header, sealed.salt(), datagram.get(HEADER_BYTES..).unwrap_or_default());
    let verdict = match peers.accept(packet, (*came, now), &mut owed) {
        Ok(()) if header.kind == Kind::Handshake => Ok(Taken::Answer),
        Err(_) if header.kind == Kind::Handshake => Ok(Taken::Nothing),
        verdict @ (Ok(()) | Err(Refusal::Late)) => {
            let (arrival, is_late) = ((header, from.ip(), *came), verdict.is_err());
            let owe = |it: Header| echo = Some(it.into());
            let in_time = admission.check_age(peers, arrival, (me, is_late), owe);
            in_time.and(verdict.or(Err(DropReason::TooOld))).map(|()| Taken::Packet(*header))
        }
        // Its sender has answered for another session.
        Err(Refusal::Unproved) if *is_retry => return Err(DropReason::Replayed),
        Err(Refusal::Unproved) => Ok(Taken::Held(Opened { is_retry: true, ..*opened })),
        Err(Refusal::Replayed) => Err(DropReason::Replayed),
    };
    if echo.is_none() && matches!(verdict, Ok(Taken::Packet(_))) {
        echo = endpoint.exchange_offers(header, *came, now).map(Into::into);
    }
    for owed in owed.iter().chain(&echo) {
        let keys = if owed.header.tenant == TenantId::FLEET { &TenantKeys::FLEET } else { keys };
        let to = Recipient { id: header.sender, is_gateway: sealed.key().is_outside };
        let header = Header { sender: me.id, ..owed.header };
        endpoint.seal(to, keys, &header, owed.payload(), now).map(&mut reply)?;
    }
    verdict
}

pub fn report(endpoint: &Endpoint, report: &mut Counters) {
    let help = "1 once the store has confirmed a revision, by which it tells new sessions from replayed ones";
    report.gauge("sessions_dated", help, endpoint.peers.has_heard_store().into());
}

impl From<BadTunnel> for DropReason {
    fn from(error: BadTunnel) -> Self {
        match error {
            BadTunnel::Malformed | BadTunnel::Format(_) => Self::MalformedTunnel,
            BadTunnel::Tag => Self::Forged,
            BadTunnel::NoKey => Self::NoKey,
            BadTunnel::Retired => Self::Retired,
        }
    }
}
