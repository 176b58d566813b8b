//! A packet from the outside for a balancer, and a member's reply.

mod cache;
mod datagrams;
mod diverted;
mod search;

use std::{net::IpAddr, time::Duration};

use meshgate_model::{Balancer, Id, ObjectRef, TenantId, Version};
use meshgate_wire::{
    packet::{FlowKey, Ip, Transport, protocol},
    peer::{Health, Message, link_to},
    tunnel::{End, Header, Kind},
};

use self::cache::Entry;
pub(super) use self::{cache::Cache, datagrams::Datagrams};
use super::{
    Gateway, GatewaySink,
    claims::Claim,
    config::Config,
    forward::{flow_of, is_opening},
    queues::{Outbound, Seeker, defer_until, millis},
};
use crate::{
    Counter, DropReason,
    pending::Waiting,
    tables::balancers::{ASK_GAP, PoolTable, Service},
    time::{Millis, Time},
    timeouts::CLAIM_WAIT,
};

/// How long a packet waits for its member. A client repeats its SYN after a second.
const MEMBER_WAIT: Millis = Millis(900);

/// A balancer, as the outside knows it.
#[derive(Clone, Copy)]
pub(super) struct Front {
    /// That of its floating IP or its VIP's prefix, with its owner.
    pub claim: (Claim, ObjectRef),
    pub balancer: ObjectRef,
    /// A static route leads its new connections [to a middlebox](diverted).
    pub is_diverted: bool,
}

impl Config {
    /// The balancer that has this floating IP, or this VIP in a routed prefix.
    #[inline]
    pub(super) fn balancer_at(&self, address: IpAddr) -> Option<Front> {
        let claim = match address {
            IpAddr::V4(_) => self.claims.first_on(address)?,
            IpAddr::V6(_) => self.claims.prefix_with(address)?,
        };
        let (id, is_diverted) = self.front_of(claim.1, address)?;
        Some(Front { claim, balancer: ObjectRef { id, ..claim.1 }, is_diverted })
    }

    /// The same, once the port or subnet that owns the address is known. `None` if it is diverted.
    #[inline]
    pub(super) fn balancer_of(&self, owner: ObjectRef, address: IpAddr) -> Option<Id> {
        self.front_of(owner, address).filter(|&(_, is_diverted)| !is_diverted).map(|it| it.0)
    }

    /// With whether it [is diverted](Front::is_diverted).
    #[inline]
    pub(super) fn front_of(&self, owner: ObjectRef, address: IpAddr) -> Option<(Id, bool)> {
        let topology = || self.topology(owner.tenant);
        let is_reached = |it: &Balancer| match address {
            IpAddr::V4(_) => it.port == owner.id,
            IpAddr::V6(_) => topology().is_some_and(|all| all.leads_to_balancer(it, address)),
        };
        let mut balancers = self.balancers(owner.tenant)?.with_address(address);
        let (id, balancer) = balancers.find(|it| is_reached(it.1))?;
        Some((
            id,
            address.is_ipv4() && topology().and_then(|all| all.filter_of(balancer)).is_some(),
        ))
    }

    fn pool_mut(&mut self, pool: ObjectRef) -> Option<&mut PoolTable> {
        self.balancers_mut(pool.tenant)?.pool_mut(pool.id)
    }

    /// What serves the packets that a client on the outside sends with this tuple.
    pub(super) fn service(
        &self,
        tenant: TenantId,
        tuple: FlowKey,
    ) -> Result<Service<'_>, DropReason> {
        let front = self.balancer_at(tuple.destination).filter(|it| it.balancer.tenant == tenant);
        let (balancers, front) = self.balancers(tenant).zip(front).ok_or(DropReason::NotOwner)?;
        balancers.service(front.balancer.id, &tuple)
    }
}

impl Gateway {
    /// Sends a packet to its connection's member, or holds it until that is known. It first `came` at that time.
    pub(super) fn balance(
        &mut self,
        tenant: TenantId,
        packet: Ip<&[u8]>,
        (came, now): (Time, Duration),
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        let tuple = flow_of(packet);
        if tuple.destination != packet.destination() {
            return Err(DropReason::Spoofed);
        }
        let entry = self.connections.get(tenant, tuple);
        let service = self.config.service(tenant, tuple)?;
        let can_open = is_opening(packet) || packet.transport() == Transport::Udp;
        let (pool, is_tcp) =
            (ObjectRef { tenant, id: service.pool_id }, tuple.protocol == protocol::TCP);
        let is_kept = |id| service.member(id).is_some() && !(can_open && service.pool.is_out(id));
        let known = match entry {
            // A SYN may begin another connection with the same tuple, which a draining member must not get.
            Some(Entry::Known(id, _))
                if is_opening(packet) && !service.pool.candidates(&tuple).contains(&Some(id)) =>
            {
                None
            }
            Some(it) if it.member().is_some_and(is_kept) => it.member(),
            // Its member has not gone, but has yet to come to this gateway's config.
            Some(Entry::Known(id, version) | Entry::Held(id, version, _))
                if service.member(id).is_none() && self.config.keys(tenant)?.1 < version =>
            {
                return Err(DropReason::NoMember);
            }
            _ if can_open || !is_tcp => None,
            _ => return self.search(tenant, packet, now, sink),
        };
        let may_be_held = !is_tcp
            && match entry {
                _ if known.is_none() && !can_open => true,
                None => {
                    !self.has_whole_notes(pool, millis(now)) || service.pool.pick(&tuple).is_none()
                }
                Some(it) => matches!(it, Entry::Picked(_, at) if millis(now) >= at + CLAIM_WAIT),
            };
        let may_have_ended = |&id: &Id| match entry {
            Some(Entry::Picked(..)) => false,
            Some(Entry::Held(.., until)) if millis(now) < until => false,
            _ => !is_tcp && can_open && !service.pool.may_reopen(&tuple, id),
        };
        let only = known.filter(may_have_ended);
        if (may_be_held || only.is_some())
            && self.search_datagrams((pool, tuple), only, millis(now), sink)
        {
            let seeker = if known.is_some() { Seeker::Known } else { Seeker::NewDatagram };
            return self.queues.await_member(
                (tenant, tuple, came),
                (packet.bytes(), seeker),
                (came + MEMBER_WAIT, DropReason::NoMember),
            );
        }
        if known.is_none() && !can_open {
            return Err(DropReason::NoFlow);
        }
        let service = self.config.service(tenant, tuple)?;
        let chosen = match known.filter(|_| !is_opening(packet)) {
            Some(id) => Some(id),
            None => known
                .or_else(|| service.pool.pick(&tuple))
                .filter(|&id| service.pool.has_leases(&tuple, id, millis(now))),
        };
        let needs_leases = service.pool.needs_leases();
        if can_open && chosen.is_none_or(|id| service.pool.needs_poll(id, millis(now))) {
            self.poll_pool(pool, &tuple, chosen, millis(now), sink);
        }
        let Some(id) = chosen else {
            if !needs_leases {
                return Err(DropReason::NoMember);
            }
            self.queues.members_due.get_or_insert(millis(now) + ASK_GAP);
            let queue = &mut self.queues.for_member;
            return defer_until(
                queue,
                (tenant, pool, came),
                packet.bytes(),
                DropReason::NoMember,
                came + MEMBER_WAIT,
            );
        };
        self.send_to_member(ObjectRef { tenant, id }, packet, now, sink)?;
        if known.is_none() {
            let entry = if is_tcp {
                Entry::Known(id, Version::ZERO)
            } else {
                Entry::Picked(id, millis(now))
            };
            self.connections.set(tenant, tuple, entry, millis(now));
            self.config.pool_mut(pool).into_iter().for_each(|it| it.note_pick(id));
            self.stats.count(Counter::Balanced);
        }
        Ok(())
    }

    pub(super) fn send_to_member(
        &mut self,
        member: ObjectRef,
        packet: Ip<&[u8]>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        let port = self.config.balancers(member.tenant).and_then(|it| it.member(member.id)?.port);
        let port = ObjectRef { id: port.ok_or(DropReason::NoMember)?, ..member };
        let link = link_to(member.id, &packet.key());
        self.admit(port, packet)?;
        self.send_by(port, (link, packet.bytes()), false, sink)?;
        if packet.fragment().is_some_and(|it| it.offset == 0) {
            for later in self.pass_first_fragment(member, packet, now) {
                let result = self.send_by(port, (link, &later.bytes), false, sink);
                self.count(result);
            }
        }
        Ok(())
    }

    fn poll_pool(
        &mut self,
        pool: ObjectRef,
        key: &FlowKey,
        member: Option<Id>,
        now: Time,
        sink: &mut impl GatewaySink,
    ) {
        let Some(asker) = self.config.me() else { return };
        let table = self.config.pool_mut(pool);
        for (member, _) in table.map(|it| it.poll(key, member, now)).unwrap_or_default() {
            self.ask_member(
                ObjectRef { id: member, ..pool },
                &Message::AskHealth { asker, member },
                sink,
            );
        }
    }

    /// Sends a question to a member's host. Returns whether it has one.
    fn ask_member(
        &mut self,
        member: ObjectRef,
        question: &Message,
        sink: &mut impl GatewaySink,
    ) -> bool {
        let port = self.config.balancers(member.tenant).and_then(|it| it.member(member.id)?.port);
        let Some(port) = port.map(|id| ObjectRef { id, ..member }) else { return false };
        let destination = End { port: port.id, ..End::OUTSIDE };
        let header =
            Header { kind: Kind::State, tenant: port.tenant, destination, ..Header::default() };
        let binding = self.binding_of(port);
        binding.and_then(|to| self.send_sealed(to.host, header, &question.encode(), sink)).is_ok()
    }

    pub(super) fn hear_health(
        &mut self,
        ObjectRef { tenant, id: port }: ObjectRef,
        health: Health,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        let Some(balancers) = self.config.balancers_mut(tenant) else { return };
        let pool = balancers.member(health.member).map(|it| ObjectRef { tenant, id: it.pool });
        if let Some(pool) = pool.filter(|_| balancers.hear(port, health, millis(now))) {
            let waiting = self.queues.for_member.take_key(pool);
            self.balance_again(waiting, now, sink);
        }
    }

    pub(super) fn hear_checking(&mut self, port: ObjectRef, member: Id) {
        let balancers = self.config.balancers_mut(port.tenant);
        balancers.into_iter().for_each(|it| it.hear_checking(port.id, member));
    }

    /// Tries the connections again that wait for a member, so that a silent one is asked again, and then passed over.
    pub(super) fn retry_balancing(&mut self, now: Duration, sink: &mut impl GatewaySink) {
        if self.queues.members_due.take_if(|due| *due <= millis(now)).is_some() {
            self.advance_searches(now, sink);
            let waiting = self.queues.for_member.take(|_| true);
            self.balance_again(waiting, now, sink);
        }
    }

    fn balance_again<K>(
        &mut self,
        waiting: Vec<Waiting<K, Time>>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        for Waiting { tenant, context: came, bytes, .. } in waiting {
            let result =
                Ip::parse_bare(&bytes[..]).map_err(|_| DropReason::Malformed).and_then(|packet| {
                    match self.check_front(tenant, packet.destination())? {
                        Front { is_diverted: true, claim: (_, owner), .. } => {
                            self.divert(owner, packet, now, sink)
                        }
                        _ => self.balance(tenant, packet, (came, now), sink),
                    }
                });
            self.count(result);
        }
    }

    /// Whether that tenant may use a public address for a balancer.
    pub(super) fn check_front(
        &self,
        tenant: TenantId,
        address: IpAddr,
    ) -> Result<Front, DropReason> {
        let front = self.config.balancer_at(address).filter(|it| it.balancer.tenant == tenant);
        let front @ Front { claim: (claim, owner), .. } = front.ok_or(DropReason::NotOwner)?;
        self.hold_down.check_claim(claim, owner).map(|()| front)
    }

    /// The verdict on a host's packet, if its source is the public address of one of that tenant's balancers.
    pub(super) fn check_reply(
        &self,
        Outbound { header, member, .. }: &Outbound,
        packet: Ip<&[u8]>,
    ) -> Option<Result<(Claim, ObjectRef), DropReason>> {
        let balancers = self.config.balancers(header.tenant)?;
        let front = self.config.balancer_at(packet.source());
        // Any other packet from a diverted balancer's address is its middlebox's.
        let is_direct = member.is_some() && flow_of(packet).protocol == protocol::TCP;
        let Front { claim: (claim, owner), balancer, .. } = front
            .filter(|it| it.balancer.tenant == header.tenant && (is_direct || !it.is_diverted))?;
        let (port, request) =
            (ObjectRef { id: header.source.port, ..owner }, flow_of(packet).reversed());
        let check = || {
            self.hold_down.check_claim(claim, owner)?;
            self.binding_of(port)?;
            if packet.transport() == Transport::LaterFragment {
                return Ok(());
            }
            if (request.destination, request.source) != (packet.source(), packet.destination()) {
                return Err(DropReason::Spoofed);
            }
            let service = balancers.service(balancer.id, &request)?;
            let member = member.and_then(|id| service.member(id)).filter(|it| it.1 == port.id);
            member.map(drop).ok_or(DropReason::NotOwner)
        };
        Some(check().map(|()| (claim, owner)))
    }
}
