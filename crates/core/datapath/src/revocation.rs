//! A change that takes a permission away binds as soon as a packet's sender has it, even if its receiver is cut off.
//!
//! The sender applies the receiver's rules too, and sends the packet on with its [`Objection`]. A receiver with older config
//! then holds it. Any other decides by itself, so its log has the drop, and a sender that is behind refuses nothing.

use meshgate_model::Direction;
use meshgate_wire::{
    packet::{FlowKey, Ip, Transport, icmp},
    tunnel::{Header, Objection},
};

use crate::{
    conntrack::Side,
    pipeline::{CtState, Firewall, View, can_open},
    tables::{RemoteEndpoint, Service},
};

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
        Objection::Unsure(distance) => {
            opens && header.version.0.saturating_sub(distance.into()) > view.tenant.version.0
        }
    }
}
