//! Where a guest runs while a move is prepared, for the API servers, which end a move that Nova has left open.

use std::collections::BTreeMap;

use meshgate_model::{Generation, ObjectRef};
use meshgate_wire::packet::{EtherType, Ethernet};

use super::view::HostView;
use crate::{
    ports::{LocalPort, Phase},
    time::{Millis, Time},
};

/// A frame that comes sooner after a freeze may have been sent before the guest left.
const BACK_TIME: Millis = Millis(2_000);

/// Each port whose guest is known to run here, with the generation of the move that is prepared.
#[derive(Default)]
pub struct Sightings {
    ports: BTreeMap<ObjectRef, Generation>,
    has_changed: bool,
}

impl Sightings {
    pub fn get(&self, port: ObjectRef) -> Option<Generation> {
        self.ports.get(&port).copied()
    }

    pub fn set(&mut self, port: ObjectRef, during: Option<Generation>) {
        let before = match during {
            Some(generation) => self.ports.insert(port, generation),
            None => self.ports.remove(&port),
        };
        self.has_changed |= before != during;
    }

    pub fn take_changed(&mut self) -> Option<BTreeMap<ObjectRef, Generation>> {
        std::mem::take(&mut self.has_changed).then(|| self.ports.clone())
    }
}

/// What holds after a port's event, given what held `before`.
pub fn review(
    host: &HostView,
    local: &LocalPort,
    before: Option<Generation>,
) -> Option<Generation> {
    let switchover = host.switchover(local)?;
    let has_arrived = switchover.unrecorded().is_some() && local.phase() == Phase::Active;
    let pending = switchover.pending()?.generation;
    (has_arrived || before == Some(pending) && switchover.incoming().is_none()).then_some(pending)
}

/// The move that a frame from the port's own device shows to have failed: the guest is back on the
/// host that was frozen for it.
pub fn shown_by(
    host: &HostView,
    local: &LocalPort,
    link: Ethernet,
    came: Time,
) -> Option<Generation> {
    let Phase::Away(since) = local.phase() else { return None };
    let switchover = host.switchover(local)?;
    let pending = switchover.pending().filter(|_| switchover.incoming().is_none())?.generation;
    let is_guests = link.source == switchover.port.mac
        && matches!(link.ether_type, EtherType::RARP | EtherType::ARP | EtherType::IPV4);
    let is_frozen = local.ownership().frozen_for().is_some_and(|to| to.generation == pending);
    (is_guests && is_frozen && came >= since.max(host.awake_since) + BACK_TIME).then_some(pending)
}
