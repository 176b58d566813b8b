//! Repeats what a stage has decided about the last packet of an established flow, in place of that stage.
//!
//! A verdict is learnt from the stage, and is carried out like any other. So the flow's state, its timer, the
//! meters and the limits see every packet. It is repeated only while all that it was made from is as it was:
//!
//! | what the stage reads | how a change is noticed |
//! |---|---|
//! | the packet | its tuple is the flow's, and its port, MACs, TTL and tunnel header are the [`Way`]'s |
//! | its flow | [`Mark`](crate::conntrack::Mark) and [`Scrutiny`] |
//! | the tenant's config | [`Tenants`](super::tenants::Tenants) notes each change's subjects |
//! | the local port | [`LocalPort::edition`] |
//! | the clock, the floor, the gateways and the features | the stage's own checks of those are called again |
//!
//! With debug assertions, the stage is asked all the same, and must agree.

use meshgate_model::{HostId, Id, Version};
use meshgate_wire::{
    packet::{ETHERNET_BYTES, Ethernet, Ip, TcpFlags, Transport, protocol},
    tunnel::{BetweenHosts, End, Header, Kind, Marks},
};
use smallvec::{SmallVec, smallvec};

use super::{
    broadcast::traffic::has_dhcp_port,
    commit::FlowUpdate,
    egress, floor,
    gateways::Expectation,
    recovery::{self, Source},
    stage::StageView,
    verdict::{Action, SideEffect, Target, Verdict},
    view::Frame,
};
use crate::{
    PersistentMemory, Prefetch,
    cache::{Cache, Entry, Key, Scrutiny},
    changes::{Place, Subject},
    conntrack::{Flow, NatKind, PortIndex, Side, State},
    pipeline::{self, CtState, FILTERED, Rewrite},
    ports::LocalPort,
    slab::Slot,
    tables::{Lag, Tenant},
};

/// The verdicts that one worker may repeat.
pub struct VerdictCache(pub(super) Cache<Way>);

impl VerdictCache {
    pub(super) fn new(max_entries: usize, flows: PersistentMemory, seed: u64) -> Self {
        Self(Cache::new(max_entries, flows, seed))
    }

    /// For tests: only a change then voids a verdict, so none that has been missed is hidden.
    pub fn end_leases(&mut self) {
        self.0.end_leases();
    }

    /// Names what these frames' verdicts will read. Each is a VM's own, or else has come through the tunnel.
    #[inline]
    pub fn prefetch<'a>(
        &self,
        frames: impl Iterator<Item = (bool, &'a [u8])>,
        cache: &impl Prefetch,
    ) {
        let keys = frames.filter_map(|(is_from_vm, frame)| {
            let side = if is_from_vm { Side::Vm } else { Side::Peer };
            self.0.key(side, Ethernet::parse(frame).ok()?.ether_type, &frame[ETHERNET_BYTES..])
        });
        let keys =
            SmallVec::<[_; 64]>::from_iter(keys.inspect(|&it| self.0.prefetch_entry(it, cache)));
        keys.into_iter().for_each(|it| self.0.prefetch_flow(it, cache));
    }

    /// Call it now and then, outside the lock. `advise` gets the memory of a larger table, which is best kept in huge pages.
    #[inline]
    pub fn grow_if_crowded(&mut self, advise: impl FnOnce(&[u128])) {
        self.0.grow_if_crowded(advise);
    }
}

/// A packet that a stage is to decide on.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    pub local: &'a LocalPort,
    /// `None` if the port's guest has just sent it.
    pub header: Option<&'a Header>,
    pub link: Ethernet,
    pub packet: Ip<&'a [u8]>,
    key: Key,
    tenant: &'a Tenant,
}

/// What the packets of many flows have in common, as they come and as they leave.
#[derive(PartialEq)]
pub struct Way {
    arrival: Arrival,
    peer: Id,
    is_from_gateway: bool,
    rewrite: Rewrite,
    /// Without what may differ from one packet to the next.
    target: Target,
    /// In the table of hosts, if the target is one.
    host: Slot,
    /// Its flows rely on their own addresses too.
    relies_on: SmallVec<[Place; 16]>,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Arrival {
    port: (PortIndex, u64),
    link: [u8; 14],
    ttl: u8,
    /// The tunnel header's ends, sender and marks.
    tunnel: Option<(End, End, HostId, Marks)>,
}

impl<'a> Question<'a> {
    /// `None` unless it is the kind of packet whose verdict may be repeated.
    #[inline(always)]
    pub fn new(
        (cache, host): (&Cache<Way>, &StageView<'a>),
        (local, header): (&'a LocalPort, Option<&'a Header>),
        frame: &'a Frame,
    ) -> Option<Self> {
        let (link, packet) = frame.link.zip(frame.packet())?;
        let side = if header.is_some() { Side::Peer } else { Side::Vm };
        let key = cache.key(side, link.ether_type, packet.bytes())?;
        let tenant = host.config.tenant(local.id().tenant)?;
        let is_own = || {
            let mut own = local.config.iter().flat_map(|it| &it.fixed_ips);
            own.any(|it| it.address == packet.destination())
        };
        let is_plain = |header: &Header| {
            (header.kind, header.forwarded) == (Kind::Data, false)
                && header.objection.or(frame.trailer).is_none()
                && is_direct(header.marks)
                && header.version >= tenant.floor
                && match tenant.lag_of(header.version) {
                    Lag::Level => true,
                    Lag::Behind => {
                        header.source == End::OUTSIDE
                            || is_own() && !host.config.has_rebound_since(header, host.now)
                    }
                    Lag::Ahead | Lag::Stale => false,
                }
        };
        let goes_on = match packet.transport() {
            Transport::Tcp(tcp) => {
                let controls = (TcpFlags::SYN | TcpFlags::FIN | TcpFlags::RST | TcpFlags::ACK).0;
                tcp.flags.0 & controls == TcpFlags::ACK.0
            }
            transport => transport == Transport::Udp && !has_dhcp_port(&packet.key()),
        };
        (goes_on && header.is_none_or(is_plain)).then_some(Self {
            local,
            header,
            link,
            packet,
            key,
            tenant,
        })
    }

    #[inline(always)]
    fn side(&self) -> Side {
        if self.header.is_some() { Side::Peer } else { Side::Vm }
    }

    #[inline(always)]
    fn arrival(&self) -> Arrival {
        Arrival {
            port: (self.local.index(), self.local.edition()),
            link: self.link.to_bytes(),
            ttl: self.packet.ttl(),
            tunnel: self.header.map(|it| (it.source, it.destination, it.sender, it.marks)),
        }
    }

    #[inline(always)]
    fn scrutiny(&self, flow: &Flow) -> Scrutiny {
        match flow.validated {
            it if it >= self.tenant.version => Scrutiny::Trusting,
            it if it >= self.tenant.revoked() => Scrutiny::Rules,
            _ => Scrutiny::Full,
        }
    }

    /// Whether the packet is of this flow, which is steady, and goes on in one piece.
    #[inline(always)]
    fn fits(&self, flow: &Flow, rewrite: &Rewrite) -> bool {
        flow.port_index == self.local.index()
            && flow.state() == State::Established
            && !flow.proto.is_cut()
            && *flow.sent_by(self.side()) == self.packet.key()
            && rewrite.fragments_of(self.packet.bytes().len()) == 0
    }
}

/// What the stage would decide, if that is known.
#[inline(always)]
pub fn recall(
    cache: &mut Cache<Way>,
    host: &StageView,
    question: &Question,
    effects: &mut Vec<SideEffect>,
) -> Option<Action> {
    let Question { local, header, ref packet, tenant, .. } = *question;
    let (arrival, side, port) = (question.arrival(), question.side(), local.id());
    let (at, entry, way) = cache.find(question.key, host.now, |it| it.arrival == arrival)?;
    let found = host.flows.recall(entry.slot, entry.mark, host.now)?;
    if !question.fits(&found.flow, &way.rewrite)
        || question.scrutiny(&found.flow) > entry.scrutiny
        || pipeline::is_stray(host.flows, (side, packet.transport()), &found.flow)
    {
        return None;
    }
    let changes = host.config.tenants.changes();
    let is_recent = entry.since == changes.now();
    if !is_recent {
        let of_flow = addresses(&found.flow).map(|it| changes.place(port.tenant, it));
        let mut places = way.relies_on.iter().copied().chain(of_flow);
        places.all(|it| !changes.has_changed(it, entry.since)).then_some(())?;
    }

    let (ct_state, before) = (CtState::Established(found), effects.len());
    let source = header.map_or(Source::Guest(host.now), Source::Peer);
    let to_member = Marks::BetweenHosts(BetweenHosts::ToMember);
    let is_for_member = matches!(way.target, Target::Host(_, it) if it.marks == to_member);
    let is_cut_off = |header: &Header, effects: &mut _| {
        host.contact.is_in_doubt(host.now)
            && host
                .of_port(local)
                .ok()
                .is_none_or(|it| host.contact.check((&it, header), effects).is_some())
    };
    if header.is_some_and(|it| is_cut_off(it, effects))
        || recovery::check_flow(host, local, (source, packet), &ct_state, effects).is_some()
        || is_for_member
            && host.balancer.check_lease(host, (port, tenant), &ct_state, effects).is_some()
        || effects.len() > before
    {
        effects.truncate(before);
        return None;
    }
    let (sender, version) = (host.config.id()?, tenant.version);
    let target = match way.target {
        Target::Host(_, header) if !tenant.ports.needs_locating(way.peer, host.now) => {
            let (to, header) =
                (host.config.hosts.get(way.host), Header { sender, version, ..header });
            let is_current = host.config.objection((&header, to.id), || false).is_none()
                && !floor::is_unsettled(host, host.gate, (port.tenant, to.id));
            is_current.then_some(Target::Host(to, header))?
        }
        Target::Gateway(header, _) if !host.gateways.needs_check(host.now) => {
            let private_source = egress::source_to_record(&ct_state, packet, host.now);
            let header = Header { sender, version, private_source, ..header };
            Target::Gateway(header, egress::expectation(&ct_state, packet))
        }
        target @ Target::Vm(_) => target,
        _ => return None,
    };
    let stays = matches!(way.target, Target::Host(to, _) if floor::stays_unvalidated(host, (port.tenant, to.id), &ct_state));
    let update = FlowUpdate {
        port,
        port_index: local.index(),
        side,
        peer: way.peer,
        ct_state,
        version: if stays { Version::ZERO } else { version },
        is_from_gateway: way.is_from_gateway,
        sender: local.table().filter(|_| side == Side::Vm).map(|_| local.ownership().lineage().own),
    };
    let action = Action { flow: Some((update, way.rewrite)), target };
    if !is_recent {
        cache.confirm(at, changes.now());
    }
    Some(action)
}

/// Keeps the verdict that the stage has just given without any side effect, if it can be repeated.
pub fn learn(
    cache: &mut Cache<Way>,
    host: &StageView,
    question: &Question,
    verdict: &Verdict,
) -> Option<()> {
    let Verdict::Forward(Action { flow: Some((update, rewrite)), target }) = verdict else {
        return None;
    };
    let CtState::Established(found) = &update.ct_state else { return None };
    let flow = &found.flow;
    // Whether any other port's packets use a flow at all depends on the clock.
    let is_tracked = flow.is_translated() || question.local.config.as_ref()?.is_stateful();
    (is_tracked && flow.peer != FILTERED && question.fits(flow, rewrite)).then_some(())?;
    let blank = |header| Header { version: Version::ZERO, private_source: None, ..header };
    let (target, slot) = match (*target, update.side) {
        (Target::Host(to, header), Side::Vm)
            if header.objection.is_none() && is_direct(header.marks) =>
        {
            (Target::Host(to, blank(header)), host.config.hosts.slot_of(to.id)?)
        }
        (Target::Gateway(header, _), _) => (Target::Gateway(blank(header), Expectation::None), 0),
        (target @ Target::Vm(_), _) => (target, 0),
        _ => return None,
    };
    let changes = host.config.tenants.changes();
    let subjects = subjects(question, (update.peer, &target), flow);
    let way = Way {
        arrival: question.arrival(),
        peer: update.peer,
        is_from_gateway: update.is_from_gateway,
        rewrite: *rewrite,
        target,
        host: slot,
        relies_on: subjects.iter().map(|&it| changes.place(update.port.tenant, it)).collect(),
    };
    let name = (way.arrival, way.peer, rewrite.link().map(Ethernet::to_bytes));
    let (mark, scrutiny) = (host.flows.mark(found.slot), question.scrutiny(flow));
    let entry = Entry { since: changes.now(), slot: found.slot, mark, scrutiny };
    cache.learn((question.key, entry), (name, way), (host.flows.used(), host.now));
    Some(())
}

/// All but the flow's addresses.
fn subjects(
    Question { local, header, link, tenant, .. }: &Question,
    (peer, target): (Id, &Target),
    flow: &Flow,
) -> SmallVec<[Subject; 16]> {
    let mut subjects = smallvec![Subject::Tenant];
    subjects.extend([link.source, link.destination].map(Subject::Mac));
    let groups = tenant.ports.get(local.id().id).map_or(&[][..], |it| it.groups());
    subjects.extend([local.id().id, peer].iter().chain(groups).map(|&it| Subject::Object(it)));
    let marks =
        if let Target::Host(_, it) = target { Some(it) } else { *header }.map(|it| it.marks);
    let is_balanced = flow.nat == Some(NatKind::Balanced)
        || matches!(
            marks,
            Some(Marks::BetweenHosts(BetweenHosts::ToMember | BetweenHosts::FromMember))
        );
    // A balancer's own port has a say, and so has any middlebox that the outside might pose to.
    let may_pose =
        peer == End::OUTSIDE.port && flow.opener == Side::Peer && tenant.ports.has_forwarders();
    // A direct return relies on the director, and on the way there.
    if is_balanced || may_pose || peer != flow.peer {
        subjects.push(Subject::Anything);
    }
    // Only datagrams leave a member that has failed.
    if is_balanced && flow.protocol() != protocol::TCP {
        subjects.push(Subject::Members);
    }
    subjects
}

#[inline(always)]
fn addresses(flow: &Flow) -> impl Iterator<Item = Subject> {
    let tuples = [Some(flow.original), flow.nat.map(|_| flow.reply)].into_iter().flatten();
    tuples.flat_map(|it| [it.source, it.destination]).map(Subject::Address)
}

/// The two legs through a middlebox rely on routes and flows of other ports.
#[inline(always)]
fn is_direct(marks: Marks) -> bool {
    !matches!(marks, Marks::BetweenHosts(BetweenHosts::HandedBack | BetweenHosts::Translated))
}
