//! Where a guest runs while a move is prepared, for the API servers, which end a move that Nova has left open.

use std::{collections::BTreeMap, net::IpAddr};

use meshgate_model::{Generation, ObjectRef, Port};
use meshgate_wire::packet::{Arp, EtherType, Ethernet};

use super::view::{Frame, HostView};
use crate::{
    ports::{LocalPort, Phase},
    services::ndp,
    tables::{v4, v6},
    time::{Millis, Time},
};

/// A frame that comes sooner after a freeze may have been sent before the guest left.
const BACK_TIME: Millis = Millis(2_000);

const PROBE_GAP: Millis = Millis(1_000);
const PROBE_MAC: [u8; 6] = super::addresses::PROBE_MAC.0;

/// Each port whose guest is known to run here, with the generation of the move that is prepared.
#[derive(Default)]
pub struct Sightings {
    ports: BTreeMap<ObjectRef, Generation>,
    has_changed: bool,
    /// When each port's device is next probed.
    probes: BTreeMap<ObjectRef, Time>,
}

/// A frame for [`Sink::probe_guest`](crate::Sink::probe_guest) or [`Sink::probe_device`](crate::Sink::probe_device).
pub enum Probe {
    Guest(Vec<u8>),
    Device(Vec<u8>),
}

impl Sightings {
    fn get(&self, port: ObjectRef) -> Option<Generation> {
        self.ports.get(&port).copied()
    }

    pub fn set(&mut self, port: ObjectRef, during: Option<Generation>) {
        let before = match during {
            Some(generation) => self.ports.insert(port, generation),
            None => self.ports.remove(&port),
        };
        self.has_changed |= before != during;
    }

    /// Call it after each event of a port, which is `local` unless it has been removed. Returns the probe that is
    /// due, and when to call again.
    pub fn follow(
        &mut self,
        host: &HostView,
        port: ObjectRef,
        local: Option<&LocalPort>,
    ) -> (Option<Probe>, Time) {
        self.set(port, local.and_then(|it| review(host, it, self.get(port))));
        let attached = local.filter(|it| it.attachment().guest().is_some());
        let frozen = attached.and_then(|it| frozen_for(host, it));
        let unheard = local.and_then(|it| unheard_from(host, it));
        let (is_due, next) = self.poll_probe(port, unheard.or(frozen.map(|it| it.1)), host.now);
        let kind = if unheard.is_some() { Probe::Guest } else { Probe::Device };
        (local.filter(|_| is_due).and_then(probe).map(kind), next)
    }

    /// Whether to probe a port's device now, and when to ask again. `from` is `None` if there is no need.
    fn poll_probe(&mut self, port: ObjectRef, from: Option<Time>, now: Time) -> (bool, Time) {
        let Some(from) = from.filter(|_| self.get(port).is_none()) else {
            self.probes.remove(&port);
            return (false, Time::NEVER);
        };
        let next = self.probes.entry(port).or_insert(from);
        let is_due = now >= *next;
        if is_due {
            *next = now + PROBE_GAP;
        }
        (is_due, *next)
    }

    pub fn take_changed(&mut self) -> Option<BTreeMap<ObjectRef, Generation>> {
        std::mem::take(&mut self.has_changed).then(|| self.ports.clone())
    }
}

/// What holds after a port's event, given what held `before`.
fn review(host: &HostView, local: &LocalPort, before: Option<Generation>) -> Option<Generation> {
    let switchover = host.switchover(local)?;
    // Also while the old host is silent. Only the activation then ends the guest's wait.
    let has_arrived = switchover.unrecorded().is_some() && !matches!(local.phase(), Phase::Away(_));
    let pending = switchover.pending()?.generation;
    if before.is_some() && before == may_have_been_frozen(host, local) {
        return before;
    }
    (has_arrived || before == Some(pending) && switchover.incoming().is_none()).then_some(pending)
}

/// The move that a frame from the port's own device shows to have failed: the guest is back on the
/// host that was frozen for it.
pub fn shown_by(host: &HostView, local: &LocalPort, came: Time) -> Option<Generation> {
    let (pending, from) = frozen_for(host, local)?;
    (came >= from).then_some(pending)
}

/// What to report if the guest speaks, on a host that is or may have been frozen for a prepared move, and from when.
#[inline]
fn frozen_for(host: &HostView, local: &LocalPort) -> Option<(Generation, Time)> {
    local.config.as_ref()?.prepared?;
    let Phase::Away(since) = local.phase() else {
        return Some((may_have_been_frozen(host, local)?, host.waking.at + BACK_TIME));
    };
    let switchover = host.switchover(local)?;
    let pending = switchover.pending().filter(|_| switchover.incoming().is_none())?.generation;
    let is_frozen = local.ownership().frozen_for().is_some_and(|to| to.generation == pending);
    is_frozen.then_some((pending, since.max(host.waking.at) + BACK_TIME))
}

/// The generation that a rollback would give this host, if it cannot remember whether the prepared move has
/// happened. Gateways and peers may follow that move, and only a rollback brings them back.
fn may_have_been_frozen(host: &HostView, local: &LocalPort) -> Option<Generation> {
    let switchover = host.switchover(local)?;
    let pending = switchover.pending().filter(|_| switchover.incoming().is_none())?;
    let is_forgotten = pending.generation == local.ownership().forgotten_move;
    (is_forgotten && switchover.here().is_some() && !matches!(local.phase(), Phase::Away(_)))
        .then(|| pending.rollback_generation())
}

/// From when to probe a guest that may run here, but cannot be called until it has sent a frame, because this host
/// has forgotten whether the prepared move has brought it. The answer proves no more than any other frame.
fn unheard_from(host: &HostView, local: &LocalPort) -> Option<Time> {
    let (to, own) = (host.switchover(local)?.incoming()?, local.ownership());
    let may_have_come = own.fence() < to.generation && to.generation == own.forgotten_move;
    (may_have_come && local.attachment().guest().is_some()).then(|| host.now + PROBE_GAP)
}

/// An ARP probe for the guest's address (RFC 5227), which it answers and learns nothing from.
/// A guest that is resumed where it was has no reason of its own to speak.
pub fn probe(local: &LocalPort) -> Option<Vec<u8>> {
    let port = local.config.as_ref()?;
    let Some(address) = port.fixed_ips.iter().find_map(|ip| v4(ip.address)) else {
        // A solicitation from no address would make a booting guest give up its own.
        let (from, target) = (meshgate_model::Mac(PROBE_MAC), v6(port.fixed_ips.first()?.address)?);
        return Some(ndp::solicitation((from, from.link_local()), target));
    };
    let request = [8, 6, 0, 1, 8, 0, 6, 4, 0, 1];
    let addresses = [&PROBE_MAC[..], &[0; 4], &[0; 6], &address.octets()].concat();
    Some([&port.mac.0[..], &PROBE_MAC, &request, &addresses].concat())
}

/// A frame's header with the port's own MAC as its source, if the guest has sent it. The host's own kernel sends on a TAP device
/// too, but from another MAC and from none of the port's addresses, or see [`Frame::link_unless_kernels`].
#[inline(always)]
pub fn link_of_guest(local: &LocalPort, frame: &Frame) -> Option<Ethernet> {
    let (port, link) = local.config.as_ref().zip(frame.link_unless_kernels())?;
    let is_guests = matches!(
        link.ether_type,
        EtherType::IPV4 | EtherType::IPV6 | EtherType::ARP | EtherType::RARP
    ) && (link.source == port.mac || is_from_other_mac_of(port, link, frame));
    is_guests.then_some(Ethernet { source: port.mac, ..link })
}

fn is_from_other_mac_of(port: &Port, link: Ethernet, frame: &Frame) -> bool {
    let source = || match link.ether_type {
        EtherType::ARP => Some(Arp::parse(frame.payload()).ok()?.sender_ip.into()),
        _ => Some(frame.packet()?.source()),
    };
    port.address_pairs.iter().any(|it| it.mac == link.source)
        || !port.port_security
            && source().is_some_and(|it: IpAddr| port.fixed_ips.iter().any(|ip| ip.address == it))
}
