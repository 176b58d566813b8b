//! Tells the sender of a TCP segment that its connection is lost, which would otherwise take it a quarter of an hour to learn.
//!
//! A reset cannot be taken back, so none may end a connection whose state is only late. Its sender gets one only if:
//!
//! 1. the config [would admit](crate::pipeline::Stray) the connection;
//! 2. no flow [can still come](LocalPort::awaits_no_flow) to the port;
//! 3. the segment has been repeated, so it is no late copy from a connection that has closed;
//! 4. the store has confirmed the config since it first came, so no change that this host lacks gives it another way.
//!
//! A guest that has booted on this host needs no confirmation for its own segments: no other host has ever seen those.

use std::{collections::BTreeMap, hash::BuildHasher, net::SocketAddrV4, time::Duration};

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use meshgate_model::{Mac, ObjectRef, TokenBucket};
use meshgate_wire::{
    packet::{Ethernet, Ip, TcpFlags, Transport},
    tunnel::{BetweenHosts, End, Header, Kind, Marks, OpenedBy, link_with_source},
};

use super::{
    bridge,
    gateways::Expectation,
    queue::{Entry, Origin},
    verdict::{Reply, SideEffect, Target},
    view::{Frame, HostView},
};
use crate::{
    Counter,
    conntrack::{Flow, Side},
    pipeline::{Heard, Stray, View},
    ports::{LocalPort, Phase},
    services,
    tables::v4,
    time::{Millis, Time},
};

/// A segment that comes sooner after the first is of the same burst. No TCP repeats one sooner than Linux's 200 ms by default.
const REPEAT_GAP: Millis = Millis(100);

/// A port sends so many resets a second, and as many at once. The other senders get theirs at a later repeat.
const RESETS_PER_S: usize = 1_000;

/// A port remembers at least so many connections, and at most twice that. Further ones are noted after [`SHORTEST_MEMORY`].
const MAX_NOTED: usize = 1_792;
const SHORTEST_MEMORY: Millis = Millis(2_000);

/// Linux's longest wait between two repeats is 120 s.
const MEMORY: Millis = Millis(130_000);

/// Between two requests for a confirmation.
const ASK_GAP: Millis = Millis(150);

#[derive(Debug)]
pub struct Resets {
    hasher: FixedState,
    ports: BTreeMap<ObjectRef, Noted>,
    ask_at: Time,
    sweep_at: Time,
}

/// When each of a port's lost connections was first seen, by a hash: the latest, and those before.
#[derive(Debug, Default)]
struct Noted {
    seen: [HashMap<u64, Time, FixedState>; 2],
    turned_at: Time,
    resets: TokenBucket,
}

impl Noted {
    fn first_seen(&mut self, connection: u64, now: Time) -> Time {
        if let Some(&time) = self.seen.iter().find_map(|it| it.get(&connection)) {
            return time;
        }
        let [latest, earlier] = &mut self.seen;
        let memory = if latest.len() < MAX_NOTED { MEMORY } else { SHORTEST_MEMORY };
        if latest.is_empty() || now >= self.turned_at + memory {
            (*earlier, self.turned_at) = (std::mem::take(latest), now);
        }
        if latest.len() < MAX_NOTED {
            latest.insert(connection, now);
        }
        now
    }
}

impl Resets {
    pub fn new(seed: u64) -> Self {
        let hasher = FixedState::with_seed(seed);
        Self { hasher, ports: BTreeMap::new(), ask_at: Time::ZERO, sweep_at: Time::ZERO }
    }

    /// For a frame that has been dropped for want of a flow.
    pub fn consider(
        &mut self,
        host: &HostView,
        (entry, frame): (&Entry, &Frame),
        effects: &mut Vec<SideEffect>,
    ) -> Option<()> {
        let (link, packet) = frame.link.zip(frame.packet())?;
        let Transport::Tcp(tcp) = packet.transport() else { return None };
        let is_plain = tcp.flags.has(TcpFlags::ACK)
            && !tcp.flags.has(TcpFlags::SYN | TcpFlags::RST)
            && packet.fragment().is_none();
        let (port, side) = port_of(entry).filter(|_| is_plain)?;
        let local = host.ports.find(port).filter(|it| it.phase() == Phase::Active)?;
        let view = host.of_port(local).ok().filter(|_| local.awaits_no_flow(host.now))?;
        let Stray { flow, outdated } = judge(host, &view, (entry, side), (link, &packet))?;

        let now = host.now;
        if now >= self.sweep_at {
            self.sweep_at = now + MEMORY;
            self.ports.retain(|_, it| now < it.turned_at + MEMORY + MEMORY);
        }
        // A connection that is alive by another way acknowledges something else each time.
        let connection = (packet.key(), side, tcp.acknowledgement, local.stay_began().0);
        let noted = self.ports.entry(port).or_default();
        let since = noted.first_seen(self.hasher.hash_one(connection), now);
        let is_own = side == Side::Vm && local.table().is_some_and(|it| it.is_booted);
        if !is_own && host.config.freshness.current_at() <= since {
            if now >= self.ask_at {
                self.ask_at = now + ASK_GAP;
                effects.push(SideEffect::ConfirmConfig(port.tenant, since));
            }
            return None;
        }
        let clock = Duration::from_millis(now.0);
        if now < since + REPEAT_GAP || !noted.resets.take(1, RESETS_PER_S, RESETS_PER_S, clock) {
            return None;
        }

        let reset = |link| {
            services::bare_frame(
                link,
                packet.key().reversed(),
                TcpFlags::RST,
                [tcp.acknowledgement, 0],
            )
        };
        effects.push(match entry {
            Entry::Port { header, .. } => {
                let (target, link) = way_back(host, (local, &view), (header, link), &flow)?;
                SideEffect::Emit(target, reset(link))
            }
            Entry::Wire { .. } => SideEffect::ToWire(port, reset(link.reversed())),
            _ => SideEffect::ReportToVm(Reply { port, frame: reset(link.reversed()).into() }),
        });
        effects.extend(outdated.map(SideEffect::RemoveFlow));
        effects.push(SideEffect::Count(Counter::ResetsSent));
        Some(())
    }
}

/// The local port that has judged a frame, and who has sent it.
fn port_of(entry: &Entry) -> Option<(ObjectRef, Side)> {
    match *entry {
        Entry::Vm { port, origin: Origin::Device(_) } => Some((port, Side::Vm)),
        Entry::Port { header, .. }
            if header.kind == Kind::Data && !header.marks.is_handed_back() =>
        {
            Some((ObjectRef { tenant: header.tenant, id: header.destination.port }, Side::Peer))
        }
        Entry::Wire { port } => Some((port, Side::Peer)),
        _ => None,
    }
}

fn judge(
    host: &HostView,
    view: &View,
    (entry, side): (&Entry, Side),
    (link, packet): (Ethernet, &Ip<&[u8]>),
) -> Option<Stray> {
    let segment = (side, &packet.meta());
    let stray = match entry {
        Entry::Port { header, .. } => {
            let heard = Heard::of(header, link, view.tenant.lag_of(header.version));
            // A gateway only guesses which member has a connection.
            let is_guess = heard.member.is_some() && header.source == End::OUTSIDE;
            if is_guess || host.config.is_behind(header) {
                return None;
            }
            view.stray(segment, |syn| view.receive(heard, link, syn))
        }
        Entry::Wire { .. } => view.stray(segment, |syn| view.ingress_from_wire(syn)),
        _ => view.stray(segment, |syn| match bridge::wire_for(view, link) {
            Some(_) => view.egress_to_wire(link, syn),
            None => view.egress(link, syn),
        }),
    };
    stray.filter(|it| side == Side::Vm || view.may_have(it.flow.sent_by(Side::Vm).source))
}

/// Where the VM's own answer would go, to a segment that came with that header and would have opened `flow`.
fn way_back(
    host: &HostView,
    (local, view): (&LocalPort, &View),
    (came, link): (&Header, Ethernet),
    flow: &Flow,
) -> Option<(Target, Ethernet)> {
    let header = Header {
        tenant: came.tenant,
        source: local.end(),
        destination: End::OUTSIDE,
        sender: host.config.id()?,
        version: view.tenant.version,
        ..Header::default()
    };
    let caller = flow.original.source;
    if came.source == End::OUTSIDE {
        let private = v4(flow.sent_by(Side::Vm).source).filter(|_| flow.is_translated());
        let link = private.map_or(Ethernet::ip(Mac::default(), Mac::default(), caller), |it| {
            link_with_source(SocketAddrV4::new(it, 0))
        });
        let header = Header { marks: Marks::ToGateway(OpenedBy::Outside), ..header };
        return Some((Target::Gateway(header, Expectation::None), link));
    }
    let peer = view.tenant.ports.get(came.source.port)?;
    let to = peer.binding(&host.config.hosts)?;
    // The address may be in a pair that has a MAC of its own.
    let pair =
        view.tenant.ports.owner(peer.network(), caller, 0).filter(|it| it.0.id() == peer.id());
    let direct = Ethernet::ip(view.port.mac, pair.map_or(peer.mac(), |it| it.1), caller);
    let (marks, link) = match came.marks {
        Marks::BetweenHosts(BetweenHosts::ToMember) => {
            (Marks::BetweenHosts(BetweenHosts::FromMember), direct)
        }
        Marks::BetweenHosts(BetweenHosts::Translated) => {
            (Marks::BetweenHosts(BetweenHosts::HandedBack), link.reversed())
        }
        _ if peer.network() == view.port.network && !flow.turns_at_router => {
            (Marks::None, link.reversed())
        }
        _ => (Marks::None, direct),
    };
    let header =
        Header { destination: End { port: peer.id(), generation: to.generation }, ..header };
    let objection = host.config.objection((&header, to.host.id), || false);
    Some((Target::Host(to.host, Header { marks, objection, ..header }), link))
}
