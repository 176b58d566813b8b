//! How hosts and gateways alike take a datagram from another agent.

use std::net::SocketAddr;

use meshgate_model::HostRef;
use meshgate_wire::tunnel::{BadTunnel, Endpoint, Header, Outgoing, Recipient, Sealed, TenantKeys};

use crate::{DropReason, overload::Admission};

/// Decrypts `datagram` in place, if it is authentic, the first copy, and not too old. Its sender may be
/// owed an answer about its sequence or its clock, which `reply` then gets.
#[inline]
pub fn receive(
    (endpoint, admission): (&mut Endpoint, &mut Admission),
    (me, from): (HostRef, SocketAddr),
    (sealed, keys): (&Sealed, &TenantKeys),
    datagram: &mut [u8],
    reply: impl FnOnce(Outgoing<'_>),
) -> Result<Header, DropReason> {
    let header = endpoint.open(me.id, keys, sealed, datagram)?;
    let (peers, mut answer) = (&mut endpoint.peers, None);
    let verdict = match peers.accept(&header, me.id, |it| answer = Some(it)) {
        true => admission.check_age(peers, (&header, from.ip()), me, |it| answer = Some(it)),
        false => Err(DropReason::Replayed),
    };
    if let Some(answer) = answer {
        let to = Recipient { id: header.sender, is_gateway: sealed.key().is_outside };
        endpoint.seal(to, keys, &answer, &[]).map(reply)?;
    }
    verdict.map(|()| header)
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
