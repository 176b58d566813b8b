//! A member's socket calls a VM, while its host may have lost flows. It may be a stream to a client, so that VM's host is asked.

use meshgate_model::{HostRef, Id, ObjectRef};
use meshgate_wire::packet::FlowKey;

use crate::{
    DropReason,
    conntrack::Flow,
    host::{
        queue::Wait,
        verdict::{SideEffect, Verdict},
        view::HostView,
    },
    migration::Message,
};

/// For the new flow of a member's port, whose peer is bound `to` that host. Returns a verdict if it may not open yet.
#[cold]
pub fn check(
    host: &HostView,
    (port, flow): (ObjectRef, &Flow),
    to: HostRef,
    effects: &mut Vec<SideEffect>,
) -> Option<Verdict> {
    let (peer, key) = (ObjectRef { id: flow.peer, ..port }, flow.original);
    if host.untranslated.contains(&(port, key)) || is_no_client(host, peer, (port.id, &key)) {
        return None;
    }
    if Some(to.id) == host.config.id() {
        return Some(DropReason::Unconfirmed.into());
    }
    // An answer wakes all of the socket's packets, and those have asked already.
    if host.untranslated.is_empty() {
        let question = Message::AskBalanced { sender: port.id, connection: key.into() };
        effects.push(SideEffect::Send(to, peer, question));
    }
    Some(Verdict::Defer(Wait::Neighbour(key.source_port), port, DropReason::Unconfirmed))
}

/// What the peer's host says. Any other answer is silence.
pub fn answer(
    host: &HostView,
    peer: ObjectRef,
    (sender, key): (Id, FlowKey),
) -> Option<(ObjectRef, Message)> {
    let message = Message::Untranslated { connection: key.into() };
    is_no_client(host, peer, (sender, &key)).then_some((ObjectRef { id: sender, ..peer }, message))
}

fn is_no_client(host: &HostView, peer: ObjectRef, (sender, key): (Id, &FlowKey)) -> bool {
    host.active_view(peer).is_ok_and(|view| view.is_no_client(sender, key))
}
