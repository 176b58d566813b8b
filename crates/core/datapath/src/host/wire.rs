//! Whether a local port gets a frame from the wire.

use std::net::IpAddr;

use meshgate_model::{Direction, Id, ObjectRef, Project, has_link_scope};
use meshgate_wire::packet::Ethernet;

use super::{
    bridge::{is_group_query, port_with, verdict},
    broadcast::Traffic,
    discovery::{Discovery, Kind},
    local::opaque,
    segment,
    stage::StageView,
    verdict::{Action, AddressEvent, SideEffect, Target, Verdict},
    view::Frame,
};
use crate::{
    DropReason, conntrack::Side, fragments::Datagram, pipeline::View, tables::RemoteEndpoint,
};

/// Most of what a wire carries is for others, which counts as no drop.
const NOT_FOR_IT: Verdict = Verdict::Local(None);

/// `None` if the port gets it only with a [proof](super::proofs).
pub fn decide(
    host: &StageView,
    port: ObjectRef,
    frame: &Frame,
    effects: &mut Vec<SideEffect>,
) -> Result<Option<Verdict>, DropReason> {
    let (view, link) = (&host.active_view(port)?, frame.link.ok_or(DropReason::Malformed)?);
    let (ports, is_secured) = (&view.tenant.ports, view.port.port_security);
    let (taker, sender) = (taker(view, link, frame), port_with(view, link.source));
    let is_addressed = taker == Some(port.id);
    if !(is_addressed || link.destination.is_group()) {
        let missed =
            (!is_secured && taker.is_none()).then(|| wanted_address(link, frame)).flatten();
        let is_routed = |it| view.tenant.subnet_holding(view.port.network, it).is_none();
        if sender.is_none() && missed.is_some_and(is_routed) {
            effects.push(SideEffect::Address(port, AddressEvent::MissedRouter(link.destination)));
        }
        let missed = missed.filter(|&it| may_be_behind(view, it, sender));
        effects.extend(missed.map(|it| SideEffect::Address(port, AddressEvent::Missed(it))));
        return Ok(Some(NOT_FOR_IT));
    }
    if is_addressed
        && let Some((own, packet)) = ports.get(port.id).zip(frame.packet())
        && view.tenant.is_misdirected(own, packet.source(), packet.destination())
    {
        return Err(DropReason::NoSuchAddress);
    }
    let discovery = Discovery::of(link, frame)?;
    // Another port's unicast would have come through the tunnel.
    if sender.is_some() && ports.has_own_mac(port.id, link.destination)
        || discovery.is_some_and(|it| it.is_false(view))
    {
        return Err(DropReason::Spoofed);
    }
    if let Some(project) = sender.and_then(|it| ports.get(it)).map(|it| it.project())
        && project != view.project()
    {
        segment::check_border(view, project, (link, frame))?;
    }
    if let Some(answer) = discovery.and_then(|it| opaque::answer_server(view, it)) {
        effects.push(SideEffect::ToWire(port, answer));
        return Ok(Some(NOT_FOR_IT));
    }
    if let Some(verdict) = opaque::to_client((port, view), frame) {
        return Ok(Some(verdict));
    }
    let is_wanted = match Traffic::of(view, link, frame)? {
        _ if !is_secured => true,
        Traffic::Ruled(meta, _) | Traffic::LaterFragment(meta) if is_addressed => {
            let decision = view.ingress_from_wire(&meta).and_then(|plan| {
                Ok((plan, Target::vm((port, view), frame, Some(&plan.ct_state))?))
            });
            return Ok(Some(verdict((port, view, Side::Peer), decision, effects)));
        }
        Traffic::Ruled(meta, service) => {
            let admits = |groups: &[Id]| {
                let other = RemoteEndpoint { address: meta.key.source, groups };
                view.tenant.rules.allow(&view.port.groups, Direction::Ingress, other, service)
            };
            let admits_anyone = admits(&[]);
            if !admits_anyone
                && sender.is_some_and(|it| admits(&view.groups_of(it, meta.key.source)))
            {
                return Ok(None);
            }
            admits_anyone
        }
        // The wire's routers and DHCP servers are the operator's.
        Traffic::FromServer { client } => client.is_none_or(|it| ports.has_own_mac(port.id, it)),
        Traffic::LaterFragment(meta) => {
            let has_first = host.replicator.has_taken_first(port, Datagram::of(&meta), host.now);
            if !has_first && sender.is_some() {
                return Ok(None);
            }
            has_first
        }
        Traffic::ForServers => discovery.map_or_else(
            || link.destination.is_group() && frame.packet().is_some_and(is_group_query),
            |it| concerns(view, it),
        ),
        Traffic::NotIp => false,
    };
    Ok(Some(if is_wanted {
        Verdict::Forward(Action { flow: None, target: Target::vm((port, view), frame, None)? })
    } else {
        NOT_FOR_IT
    }))
}

/// The one port that a unicast is for.
fn taker(view: &View, link: Ethernet, frame: &Frame) -> Option<Id> {
    let (ports, network) = (&view.tenant.ports, view.port.network);
    let mac = Some(link.destination).filter(|it| !it.is_group())?;
    let switched = frame.packet().and_then(|it| ports.switch(network, mac, it.destination()));
    switched.or_else(|| ports.owner_of_mac(network, mac)).map(|it| it.id())
}

fn wanted_address(link: Ethernet, frame: &Frame) -> Option<IpAddr> {
    match Discovery::of(link, frame).ok()? {
        Some(Discovery { kind: Kind::Question(target), .. }) => Some(target),
        _ => frame.packet().map(|it| it.destination()),
    }
}

/// Whether a packet for a MAC that this host has not seen may be for a guest of the port's guest. That is only asked,
/// since the packet may as well be another project's.
fn may_be_behind(view: &View, address: IpAddr, sender: Option<Id>) -> bool {
    let (tenant, network) = (view.tenant, view.port.network);
    // A VM's packets for other subnets are for its router. A guest project is not told where anybody's go.
    let may_be_unlisted = sender.is_none() && view.project() == Project::Owner;
    (may_be_unlisted || tenant.subnet_holding(network, address).is_some())
        && !tenant.is_first_hop(network, address)
        && tenant.ports.get(view.id).is_some_and(|it| tenant.ports.may_hold(it, address))
}

/// Whether it is an announcement, or asks for an address that the port may have.
fn concerns(view: &View, message: Discovery) -> bool {
    match message.kind {
        Kind::Question(it) => has_link_scope(it) || view.tenant.ports.has_address(view.id, it),
        kind => kind == Kind::Answer,
    }
}
