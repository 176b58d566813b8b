//! A host that lacks a change which took a permission away opens no flow for a sender that has it.
//!
//! Hosts hear late of VMs that come and go, so a lower version alone shows nothing. A [`Trailer`] tells the two apart.

use meshgate_wire::{
    packet::{Ip, Transport},
    tunnel::{BetweenHosts, Header, Marks, Trailer},
};

use crate::{
    pipeline::{CtState, View, can_open},
    tables::{PortEntry, Tenant},
};

/// Whether a packet can open a flow. A SYN with data may lead a burst, which has no place for a trailer.
#[inline]
pub fn needs_trailer(packet: &Ip<&[u8]>) -> bool {
    is_call(packet) && !matches!(packet.transport(), Transport::Tcp(tcp) if tcp.payload_len > 0)
}

#[inline]
fn is_call(packet: &Ip<&[u8]>) -> bool {
    can_open(packet.protocol(), packet.transport())
}

/// That of a packet for a port on another host.
#[inline]
pub fn trailer_for(tenant: &Tenant, port: PortEntry, packet: &Ip<&[u8]>) -> Option<Trailer> {
    (port.has_port_security() && needs_trailer(packet)).then_some(())?;
    Trailer::new(
        (tenant.version, tenant.revoked()),
        packet.bytes().len(),
        tenant.mtu(port.network())?,
    )
}

/// Whether a call that this host's config allows must wait for newer config. Without a trailer, any version
/// that it lacks may have taken something away. But a port that needs no rule gets none.
pub fn must_wait(
    view: &View,
    (header, trailer): (&Header, Option<Trailer>),
    packet: &Ip<&[u8]>,
    ct_state: &CtState,
) -> bool {
    let is_judged_afresh = || match ct_state {
        CtState::New(_) => true,
        CtState::Untracked if !view.port.is_stateful() => {
            is_call(packet) && header.marks != Marks::BetweenHosts(BetweenHosts::Answer)
        }
        _ => false,
    };
    let trailer = trailer.or(view.port.port_security.then(Trailer::default));
    trailer.is_some_and(|it| it.revoked(header.version) > view.tenant.version) && is_judged_afresh()
}
