//! A change that takes a permission away binds as soon as a packet's sender has it, even if its receiver is cut off.
//!
//! The sender applies the receiver's rules too, and sends the packet on with its [`Objection`]. A receiver with older config
//! then holds it. Any other decides by itself, so its log has the drop, and a sender that is behind refuses nothing.
//!
//! Any other kind of change is in [`Unjudged`](crate::tables::unjudged::Unjudged), whatever it is. A receiver that lacks such a one opens no flow.

use meshgate_model::Direction;
use meshgate_wire::{
    packet::{FlowKey, Ip, Transport, icmp},
    tunnel::{Header, Objection, PrivateEnd},
};

use crate::{
    conntrack::Side,
    pipeline::{CtState, Firewall, View, can_open},
    tables::{RemoteEndpoint, Service},
};

/// Whether a trailer leaves a packet of that length within the MTU.
pub fn has_room(length: usize, mtu: Option<u16>) -> bool {
    mtu.is_some_and(|mtu| length + Objection::TRAILER_BYTES <= mtu.into())
}

/// What the rules of a packet's receiver have against it. It comes `from` there with that tuple.
#[inline]
pub fn objection(
    (firewall, is_stateless): (Firewall, bool),
    from: RemoteEndpoint,
    (key, transport): (&FlowKey, Transport),
) -> Option<Objection> {
    let (called, answering) = ports_of(key, transport, is_stateless)?;
    let allows = |way, port| firewall.require(way, from, Service::new(key.protocol, port)).is_ok();
    match () {
        () if allows(Direction::Ingress, called) => None,
        () if !is_stateless && allows(Direction::Egress, answering) => Some(Objection::AsCall),
        () => Some(Objection::Wholly),
    }
}

/// Whether the rules of a packet's receiver would refuse it as a call from some address.
pub fn refuses_somebody(
    (firewall, is_stateless): (Firewall, bool),
    (key, transport): (&FlowKey, Transport),
) -> bool {
    let admits = |port| firewall.admits_anybody(key.source, Service::new(key.protocol, port));
    ports_of(key, transport, is_stateless).is_some_and(|(called, _)| !admits(called))
}

/// The port that rules see in a packet, and in the call that it would answer.
#[inline]
pub fn ports_of(key: &FlowKey, transport: Transport, is_stateless: bool) -> Option<(u16, u16)> {
    match transport {
        Transport::IcmpError { kind, code } if is_stateless => {
            Some((u16::from_be_bytes([kind, code]), 0))
        }
        // The rules have judged the first fragment, or the packet that is quoted.
        Transport::LaterFragment | Transport::IcmpError { .. } => None,
        Transport::Icmp { kind, code } => {
            // Each type of answer follows that of its request, but for IPv4's echo.
            let request = if kind == icmp::ECHO_REPLY { icmp::ECHO_REQUEST } else { kind - 1 };
            Some((u16::from_be_bytes([kind, code]), u16::from_be_bytes([request, 0])))
        }
        Transport::Tcp(_) | Transport::Udp | Transport::Other => {
            Some((key.destination_port, key.source_port))
        }
    }
}

/// Whether a packet that this host's config allows must wait for the sender's, which is newer.
pub fn must_wait(
    view: &View,
    (header, objection): (&Header, Objection),
    packet: &Ip<&[u8]>,
    ct_state: &CtState,
) -> bool {
    let opens = match ct_state {
        CtState::New(_) => true,
        CtState::Untracked => {
            !view.port.is_stateful() && can_open(packet.protocol(), packet.transport())
        }
        _ => false,
    };
    match objection {
        Objection::Wholly => true,
        Objection::AsCall => ct_state.flow().map_or(opens, |it| it.opener == Side::Peer),
        Objection::Unsure(distance) => opens && lacks(view, header, distance),
    }
}

/// Whether this host lacks the version that is so far before the header's.
pub fn lacks(view: &View, header: &Header, distance: u16) -> bool {
    header.version.0.saturating_sub(distance.into()) > view.tenant.version.0
}

/// Whether this host would give a packet from the outside to another address or port than its gateway's config names.
pub fn is_misled(view: &View, (header, end): (&Header, PrivateEnd), ct_state: &CtState) -> bool {
    ct_state.flow().map(|it| it.sent_by(Side::Vm)).is_some_and(|own| match end {
        PrivateEnd::Only(it) => {
            own.source != *it.ip() || it.port() != 0 && own.source_port != it.port()
        }
        PrivateEnd::Likely(address, distance) => {
            own.source != address && lacks(view, header, distance)
        }
    })
}
