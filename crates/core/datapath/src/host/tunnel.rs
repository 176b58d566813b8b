//! The first step for a datagram from another agent: who sent it, is it the first copy, and how old is it?
//!
//! Unlike the stages after it, this one keeps state: the replay window, and what every authentic
//! packet shows about its sender.

use std::net::SocketAddr;

use meshgate_model::{ObjectRef, TenantId};
use meshgate_wire::{
    stream::Wanted,
    tunnel::{End, Header, Kind, Sealed},
};

use super::{
    config::Config,
    gateways::Gateways,
    output::Output,
    queue::Wait,
    verdict::{SideEffect, Verdict},
};
use crate::{DropReason, Sink, time::Time};

#[inline]
pub fn authenticate(
    config: &Config,
    Output { peers, admission, .. }: &mut Output,
    from: SocketAddr,
    datagram: &[u8],
    sink: &mut dyn Sink,
) -> Result<Header, DropReason> {
    let sealed = Sealed::parse(datagram).map_err(|_| DropReason::MalformedTunnel)?;
    let secret = config.secret(sealed.claimed().tenant);
    let (secret, me) = secret.zip(config.fleet.me).ok_or(DropReason::UnknownTenant)?;
    let header = sealed.verify(secret, me.id).map_err(|_| DropReason::Forged)?;
    let mut reply = |it: Header| sink.tunnel(from, &it.seal(secret, header.sender, &[]), &[]);
    if !peers.accept(&header, me.id, &mut reply) {
        return Err(DropReason::Replayed);
    }
    admission.check_age(peers, (&header, from.ip()), me, reply)?;
    Ok(header)
}

/// The verdict on a datagram that was not authenticated, for `reason`.
pub fn reject(
    config: &Config,
    reason: DropReason,
    datagram: &[u8],
    effects: &mut Vec<SideEffect>,
) -> Verdict {
    if reason != DropReason::UnknownTenant {
        return Verdict::Drop(reason);
    }
    // A VM may have come and gone before this host got its tenant. Its next host needs an answer.
    if let Ok(sealed) = Sealed::parse(datagram)
        && sealed.claimed().kind == Kind::State
        && config.secret(sealed.claimed().tenant).is_none()
    {
        effects.push(SideEffect::Want(sealed.claimed().tenant, Wanted::Tenant));
    }
    // Anyone could have sent it, so all such datagrams share the allowance of one port.
    Verdict::Defer(Wait::Config, ObjectRef::default(), reason)
}

/// An authentic packet shows how its gateway is, or where its VM now runs.
pub fn learn(header: &Header, config: &mut Config, gateways: &mut Gateways, now: Time) {
    let is_withdrawn = header.marks & Header::WITHDRAWN != 0;
    match header.kind {
        Kind::ProbeReply if is_withdrawn => gateways.withdrawn(header.sender, now),
        Kind::ProbeReply => gateways.replied(header.sender, now),
        Kind::Data if header.forwarded || header.tenant == TenantId::FLEET => {}
        Kind::Data if header.source != End::OUTSIDE => config.learn_location(header),
        Kind::Data if is_withdrawn => gateways.withdrawn(header.sender, now),
        Kind::Data => gateways.heard(header.sender, now),
        Kind::State | Kind::Probe | Kind::Resync | Kind::Timestamp => {}
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{HostId, Secret};

    use super::*;
    use crate::Settings;

    #[test]
    fn only_a_state_message_makes_a_host_ask_for_an_unknown_tenant() {
        let config = Config::new(Settings { name: "a".into(), seed: 0 });
        for (kind, asks) in [(Kind::State, true), (Kind::Data, false)] {
            let header = Header { kind, tenant: TenantId(7), ..Header::default() };
            let (datagram, mut effects) =
                (header.seal(&Secret([0; 16]), HostId(1), &[]), Vec::new());
            let verdict = reject(&config, DropReason::UnknownTenant, &datagram, &mut effects);
            assert!(matches!(verdict, Verdict::Defer(Wait::Config, ..)), "{kind:?}");
            assert_eq!(
                matches!(effects[..], [SideEffect::Want(TenantId(7), Wanted::Tenant)]),
                asks
            );
        }
    }
}
