//! Keeps the gateways' record of a flow alive for as long as packets from the outside keep the flow,
//! and has a second gateway record each stream.

use meshgate_model::{HostRef, Life, ObjectRef};
use meshgate_wire::{
    packet::Transport,
    peer::{Message, Translation},
    tunnel::{Header, Stamp},
};

use super::{
    gateways::Gateways,
    queue::Wait,
    verdict::{SideEffect, Verdict},
    view::HostView,
};
use crate::{
    DropReason,
    conntrack::{Flow, FlowTable, Found, NatKind, PortIndex, Renewal, Side, State},
    pipeline::CtState,
    recovery::{Renewals, TranslationExt},
    time::Time,
};

/// Asks for a renewal if this inbound packet makes one due. Returns a verdict if the packet must wait
/// for the answer.
#[inline]
pub fn request(
    renewals: &Renewals,
    (host, gateways): (&HostView, &Gateways),
    (header, life): (&Header, Life),
    ct_state: &CtState,
    transport: impl FnOnce() -> Transport,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    let (flow, renewal) = match *ct_state {
        CtState::New(flow) if flow.nat == Some(NatKind::Forward) => (flow, Renewal::Due),
        CtState::Established(Found { flow, .. }) if flow.is_translated_datagram() => {
            let proto = flow.proto_after(Side::Peer, transport(), host.now);
            (Flow { proto, ..flow }, flow.renewal(proto, host.waking.at, host.now))
        }
        _ => return None,
    };
    let port = ObjectRef { tenant: header.tenant, id: header.destination.port };
    if renewal == Renewal::NotDue {
        return None;
    }
    let translation = Translation { life, ..Translation::of(&flow)? };
    let is_new = matches!(ct_state, CtState::New(_));
    let has_room = renewals.has_room(port.tenant, is_new);
    if is_new && !has_room {
        // It would count as recorded, and no gateway would know of it.
        return Some(DropReason::Overloaded.into());
    }
    if is_new || has_room && !renewals.is_under_way(port, translation.key, host.now) {
        effects.push(SideEffect::Renewing(port, translation.key));
        // The gateway that brought the packet is alive, and the usual one is known to hear this host.
        let sender = host.config.fleet.gateways.get(&header.sender);
        let sender = sender.map(|&tunnel| HostRef { id: header.sender, tunnel });
        let usual = gateways.peek(host.now).filter(|&it| Some(it) != sender);
        let send = |to| SideEffect::Send(to, port, Message::Renew(translation, host.now));
        effects.extend(sender.into_iter().chain(usual).map(send));
    }
    // A floating IP gives a forgotten flow the same translation again.
    let must_wait = renewal == Renewal::Overdue && flow.nat != Some(NatKind::Floating);
    must_wait.then_some(Verdict::Defer(
        Wait::Renewal(translation.key),
        port,
        DropReason::Unconfirmed,
    ))
}

/// A gateway has acknowledged a renewal that was sent at that time.
pub fn note_answer(
    flows: &mut FlowTable,
    port_index: PortIndex,
    (translation, sent_at): (Translation, Time),
    now: Time,
) {
    let renewed = translation.flow(port_index, now);
    let found = flows.find(port_index, renewed.sent_by(Side::Vm), now);
    if let Some(found) = found.filter(|it| it.flow.public() == renewed.public() && sent_at <= now) {
        let mut flow = found.flow;
        flow.note_recorded(sent_at, renewed.proto.is_stream());
        flows.update(&found, &flow);
    }
}

/// For a translated flow of datagrams that has changed its state, or has had its timer restarted. With a copy at
/// a second gateway, it outlives the loss of this host's table together with either gateway.
/// The usual one is told only of the first answer, which has made it a stream.
pub fn copy_to_second_gateway(
    renewals: &mut Renewals,
    (host, gateways): (&HostView, &Gateways),
    flow: &Flow,
    is_first_answer: bool,
    effects: &mut Vec<SideEffect>,
) -> Option<()> {
    let is_stream = flow.state() == State::Established
        && (flow.proto.is_stream() || !flow.is_short_service())
        && !flow.is_from_last_life();
    let copy = Translation::of(flow).filter(|it| is_stream && it.is_latest())?;
    let usual = gateways.peek(host.now)?;
    let second = host.config.fleet.second_gateway(usual.id);
    let usual = (is_first_answer && flow.proto.is_stream()).then_some(usual);
    let local = host.ports.get(flow.port_index)?;
    let (port, Stamp { life, term }) = (local.id(), local.stamp(flow));
    let message = Message::Keep { flow: Translation { life, ..copy }, term };
    for to in second.into_iter().chain(usual) {
        if renewals.copies.take(port.tenant, host.now) {
            effects.push(SideEffect::Send(to, port, message.clone()));
        }
    }
    Some(())
}
