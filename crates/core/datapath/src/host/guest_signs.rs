//! What a port's frames show about its guest.

use meshgate_wire::packet::{EtherType, Transport};

use super::{
    verdict::SideEffect,
    view::{Frame, HostView},
};
use crate::{
    ports::{Event, LocalPort, Phase, Sign},
    time::Time,
};

/// What a frame from a port's own device shows about its guest. The port's state machine must hear
/// that before the frame is [decided](decide). The frame first `came` at that time.
#[inline]
pub fn observe(
    host: &HostView,
    local: &LocalPort,
    frame: &Frame,
    came: Time,
    effects: &mut Vec<SideEffect>,
) {
    let Some(link) = frame.link else { return };
    let is_rarp = link.ether_type == EtherType::RARP;
    // A guest may announce guests of its own.
    if is_rarp && local.config.as_ref().is_none_or(|port| port.mac != link.source) {
        return;
    }
    if let Some(during) = super::sightings::shown_by(host, local, link, came) {
        effects.push(SideEffect::GuestIsBack(local.id(), during));
    }
    let is_segment =
        || frame.packet().is_some_and(|it| matches!(it.transport(), Transport::Tcp(_)));
    let mut is_news = is_rarp || local.awaits_guest(came) || local.awaits_segment() && is_segment();
    if is_rarp || matches!(local.phase(), Phase::Away(_)) && is_expected(host, local) {
        let began = local.import_began().unwrap_or(host.now);
        let after = (came >= began).then(|| came - began);
        if let Some(binding) = host.switchover(local).and_then(|it| it.started_by(link, after)) {
            effects.push(SideEffect::Port(local.index(), Event::GuestArrived(binding.generation)));
            is_news = true;
        }
    }
    if is_news && let Some(sign) = Sign::of(link, frame.payload()) {
        effects.push(SideEffect::Port(local.index(), Event::GuestSign(sign, came)));
    }
}

/// Whether a move to this host is prepared, so that a frame may as well be early as late.
pub fn is_expected(host: &HostView, local: &LocalPort) -> bool {
    let prepared = local.config.as_ref().and_then(|config| config.prepared);
    prepared.is_some_and(|to| Some(to.host.id) == host.config.id())
}
