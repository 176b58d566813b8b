//! A VM that forwards a neighbour's datagrams to the outside, while its host may have lost some that it has handed back.
//!
//! The neighbour's own host translates those, and this one must not give them a second translation. So it asks that
//! host before it opens a flow, until all that it may have lost have expired.

use meshgate_model::{Id, ObjectRef};
use meshgate_wire::{packet::FlowKey, peer::Message, tunnel::Header};

use super::{
    queue::Wait,
    verdict::{SideEffect, Verdict},
    view::HostView,
};
use crate::{
    DropReason,
    conntrack::Flow,
    ports::{LocalPort, Phase},
};

/// The neighbours' sockets that forwarding ports have been told of. An answer counts only within its own event.
#[derive(Default)]
pub struct Neighbours {
    untranslated: Vec<(ObjectRef, FlowKey)>,
}

impl Neighbours {
    pub fn note_untranslated(&mut self, port: ObjectRef, key: FlowKey) {
        self.untranslated.push((port, key));
    }

    #[inline]
    pub fn forget(&mut self) {
        self.untranslated.clear();
    }

    /// For a new translated flow of datagrams. Returns a verdict if it may not open yet.
    #[cold]
    pub fn check(
        &self,
        host: &HostView,
        local: &LocalPort,
        flow: &Flow,
        effects: &mut Vec<SideEffect>,
    ) -> Option<Verdict> {
        let (port, key) = (local.id(), flow.original);
        let vm = host.of_port(local).ok()?.neighbour_behind(flow)?;
        let neighbour = ObjectRef { id: vm.id(), ..port };
        if self.untranslated.contains(&(port, key)) || has_no_translation(host, neighbour, &key) {
            return None;
        }
        let Some(to) = host.location(neighbour).filter(|it| Some(it.host.id) != host.config.id())
        else {
            return Some(DropReason::FlowCut.into());
        };
        let question = Message::AskTranslated { forwarder: port.id, connection: key.into() };
        effects.push(SideEffect::Send(to.host, neighbour, question));
        Some(Verdict::Defer(Wait::Neighbour(key.source_port), port, DropReason::FlowCut))
    }
}

/// What the neighbour's host says. Any other answer is silence.
pub fn answer(
    host: &HostView,
    neighbour: ObjectRef,
    (forwarder, key): (Id, FlowKey),
) -> Option<(ObjectRef, Message)> {
    let message = Message::Untranslated { connection: key.into() };
    has_no_translation(host, neighbour, &key)
        .then_some((ObjectRef { id: forwarder, ..neighbour }, message))
}

/// A host that still has a route which is gone may yet translate a datagram that was handed back.
pub fn hear(
    host: &HostView,
    header: &Header,
    (port, key): (ObjectRef, FlowKey),
) -> Option<SideEffect> {
    (!host.config.has_revoked_since(header)).then_some(SideEffect::Untranslated(port, key))
}

/// Whether the port is here, and is sure to have had no live translation for that socket.
fn has_no_translation(host: &HostView, port: ObjectRef, key: &FlowKey) -> bool {
    let local = host.ports.find(port).filter(|it| it.phase() == Phase::Active);
    local.and_then(|it| host.of_port(it).ok()).is_some_and(|view| view.has_no_translation(key))
}
