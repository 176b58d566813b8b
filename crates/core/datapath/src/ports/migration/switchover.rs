//! A prepared move that the guest completes by sending a frame on its new host.
//!
//! The store learns of that only later, when Nova activates the binding. Until then the move is
//! *unrecorded*, and the old host is the arbiter: the new one serves the port only once the old one
//! has answered its freeze.

use meshgate_model::{Binding, Generation, HostId, HostRef, Port, Version};
use meshgate_wire::{
    packet::{EtherType, Ethernet},
    peer::Message,
};

use crate::{
    conntrack::Ownership,
    ports::effects::{Context, Effect},
    time::{Millis, Time},
};

/// How long after a freeze the old host still passes on the frames that the VM sent before it left.
pub const IN_FLIGHT_TIME: Millis = Millis(1_000);

/// How often a new host repeats where the VM is, until the store has recorded the move.
const ANNOUNCE_GAP: Millis = Millis(1_000);

/// For this long after a move is prepared, only QEMU's RARP announcement can start it.
const LEFTOVER_TIME: Millis = Millis(1_000);

/// What one host can tell of a port's moves, from its config and its own durable record.
#[derive(Clone, Copy)]
pub struct Switchover<'a> {
    pub me: HostId,
    pub port: &'a Port,
    /// Of the config that `port` is from.
    pub version: Version,
    pub ownership: &'a Ownership,
}

impl<'a> Switchover<'a> {
    /// The prepared binding, on whichever host.
    pub fn pending(self) -> Option<Binding> {
        self.port.pending_move(self.version)
    }

    /// The prepared binding, if it is on this host and the guest has sent a frame here.
    pub fn unrecorded(self) -> Option<Binding> {
        self.incoming().filter(|to| self.ownership.holds == to.generation)
    }

    /// Where this host takes the VM to run.
    pub fn binding(self) -> Option<Binding> {
        self.unrecorded().or(self.port.binding)
    }

    /// The bindings before [`binding`](Self::binding), newest first.
    pub fn previous(self) -> impl Iterator<Item = Binding> + use<'a> {
        let recorded = self.port.detail.iter().flat_map(|detail| &detail.previous);
        self.unrecorded().and(self.port.binding).into_iter().chain(recorded.copied())
    }

    /// The binding that a frame from the port's device starts, if it shows that the guest runs here.
    ///
    /// `after` is the time from when this host heard of the move until the frame came, or `None` if
    /// the frame came first. Such a frame, or any but a RARP soon afterwards, may be left over from
    /// an earlier run of the VM on this host. The host's own kernel sends on a TAP device too, but
    /// from another MAC address, or only link-local IPv6, which the caller leaves out.
    pub fn started_by(self, link: Ethernet, after: Option<Millis>) -> Option<Binding> {
        let is_evidence = match link.ether_type {
            EtherType::RARP => after.is_some(),
            EtherType::ARP | EtherType::IPV4 | EtherType::IPV6 => after >= Some(LEFTOVER_TIME),
            _ => false,
        };
        let is_guests = link.source == self.port.mac;
        let is_open = |to: &Binding| self.ownership.fence() < to.generation;
        self.incoming().filter(|to| is_evidence && is_guests && is_open(to))
    }

    /// Whether this is the generation that a rollback of the prepared move would give this host.
    pub fn is_rollback(self, generation: Generation) -> bool {
        self.port.binding.is_some_and(|binding| binding.generation == self.ownership.holds)
            && self.pending().is_some_and(|to| to.rollback_generation() == generation)
    }

    /// The last of those on another host, unless it was only prepared.
    pub fn last_elsewhere(self) -> Option<Binding> {
        let is_abandoned =
            |it| self.port.detail.as_ref().is_some_and(|d| d.abandoned.contains(&it));
        self.previous().find(|it| it.host.id != self.me && !is_abandoned(it.generation))
    }

    /// Every other host on which the guest can have run. Some come more than once.
    pub fn other_hosts(self) -> impl Iterator<Item = HostRef> + use<'a> {
        let bindings = self.previous().chain(self.port.prepared);
        let hosts = bindings.map(|it| it.host).chain(self.port.erased_hosts());
        hosts.filter(move |host| host.id != self.me)
    }

    /// The [`binding`](Self::binding), if it is on this host and has not been overtaken.
    pub fn here(self) -> Option<Binding> {
        let bound = self.binding().filter(|it| it.host.id == self.me);
        bound.filter(|it| it.generation >= self.ownership.fence())
    }

    /// The prepared binding, if it is on this host.
    pub fn incoming(self) -> Option<Binding> {
        self.pending().filter(|to| to.host.id == self.me)
    }
}

/// Paces a new host's announcements of where the port is.
#[derive(Debug, Default)]
pub struct Announcer {
    generation: Generation,
    next: Time,
}

impl Announcer {
    /// Tells those who would not learn it from the VM's packets: the gateways, and the old host of an
    /// unrecorded move, which may have rebooted.
    pub fn poll(&mut self, cx: &mut Context) {
        let Ownership { holds: generation, has_served, is_imported, .. } = *cx.ownership();
        let from = cx.switchover().and_then(|it| it.unrecorded().and(it.port.binding));
        let message = match from {
            Some(_) => Message::Moved { generation },
            None if !is_imported => Message::BoundHere { generation },
            None => return,
        };
        if from.is_some() {
            cx.emit(Effect::FollowMove(generation));
        }
        if !has_served {
            return;
        }
        if generation != self.generation || cx.host.now >= self.next {
            *self = Self { generation, next: cx.host.now + ANNOUNCE_GAP };
            let is_public = cx.config.is_some_and(Port::is_public);
            let gateways = cx.host.gateways.iter().filter(|_| is_public);
            let gateways = gateways.map(|(&id, &tunnel)| HostRef { id, tunnel });
            for to in gateways.chain(from.map(|it| it.host)) {
                cx.emit(Effect::Send(to, message.clone()));
            }
        }
        cx.emit(Effect::WakeAt(self.next));
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Epoch, Mac};

    use super::*;

    const GUEST: Mac = Mac([0xfa, 0, 0, 0, 0, 1]);
    const TAP: Mac = Mac([0xfe, 0, 0, 0, 0, 1]);

    fn on(host: u64, generation: u64) -> Binding {
        let host = HostRef { id: HostId(host), tunnel: ([1; 4], 1).into() };
        Binding { host, generation: Generation(generation) }
    }

    #[test]
    fn only_the_guest_starts_a_move() {
        let port = Port {
            mac: GUEST,
            binding: Some(on(1, 10)),
            prepared: Some(on(2, 20)),
            ..Port::default()
        };
        let (fresh, restored) = (Version(1), Version::new(Epoch(1), 1));
        for (me, version, source, ether_type, after, starts) in [
            (2, fresh, GUEST, EtherType::RARP, Some(0), true),
            (2, fresh, GUEST, EtherType::RARP, None, false),
            (2, fresh, GUEST, EtherType::IPV4, Some(1_000), true),
            (2, fresh, GUEST, EtherType::ARP, Some(1_000), true),
            (2, fresh, GUEST, EtherType::IPV4, Some(999), false),
            (2, fresh, GUEST, EtherType::IPV6, Some(1_000), true),
            (2, fresh, GUEST, EtherType(0x88cc), Some(1_000), false),
            (2, fresh, TAP, EtherType::IPV4, Some(1_000), false),
            (2, restored, GUEST, EtherType::RARP, Some(1_000), false),
            (3, fresh, GUEST, EtherType::RARP, Some(1_000), false),
        ] {
            let ownership = &Ownership::default();
            let switchover = Switchover { me: HostId(me), port: &port, version, ownership };
            let link = Ethernet { destination: Mac([0xff; 6]), source, ether_type };
            assert_eq!(
                switchover.started_by(link, after.map(Millis)).is_some(),
                starts,
                "{link:?}"
            );
        }
    }
}
