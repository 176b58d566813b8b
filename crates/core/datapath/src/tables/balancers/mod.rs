//! One tenant's balancers, in the shape that packets look them up.

mod pool;
mod route;
mod spread;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    ops::Range,
};

use meshgate_model::{Balancer, Id, Listener, Member, Object, Version};
use meshgate_wire::{packet::FlowKey, peer::Health};
pub use pool::{ASK_GAP, LEASE_SLACK, MAX_UNANSWERED, PoolTable};

use crate::{DropReason, time::Time};

/// An index. The id is part of each entry, because an update may give a key away before it takes it back.
#[derive(Debug)]
struct Ids<K>(BTreeSet<(K, Id)>);

impl<K> Default for Ids<K> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<K: Copy + Ord> Ids<K> {
    fn get(&self, key: K) -> impl Iterator<Item = Id> {
        self.0.range((key, Id(0))..).take_while(move |it| it.0 == key).map(|it| it.1)
    }

    fn replace<I: IntoIterator<Item = K>>(&mut self, id: Id, [old, new]: [I; 2]) {
        old.into_iter().for_each(|key| _ = self.0.remove(&(key, id)));
        self.0.extend(new.into_iter().map(|key| (key, id)));
    }
}

#[derive(Debug, Default)]
pub struct Balancers {
    balancers: BTreeMap<Id, Balancer>,
    listeners: BTreeMap<Id, Listener>,
    pools: BTreeMap<Id, PoolTable>,
    /// The pool of each member and monitor.
    pool_ids: BTreeMap<Id, Id>,
    /// Balancers, by VIP and by floating IP.
    by_address: Ids<IpAddr>,
    /// Listeners, by balancer, protocol and port.
    by_service: Ids<(Id, u8, u16)>,
    /// Listeners that have a connection limit, by protocol and port.
    limited: Ids<(u8, u16)>,
    /// Listeners, by their pool.
    by_pool: Ids<Id>,
    /// Members, by their port and their pool.
    by_port: Ids<(Id, Id)>,
    /// The version of their last edit. Each clears it, and a host then sets it.
    pub edited_at: Option<Version>,
    /// The sorted ports of each balancer's members, once a packet has needed them.
    member_ports: RefCell<BTreeMap<Id, Vec<Id>>>,
}

/// A listener that carries connections, with its balancer and its pool.
#[derive(Clone, Copy)]
pub struct Service<'a> {
    pub balancer: &'a Balancer,
    pub listener_id: Id,
    pub listener: &'a Listener,
    pub pool_id: Id,
    pub pool: &'a PoolTable,
}

impl Balancers {
    /// Takes a part of a balancer, or any deletion. A tenant has tables only while it has something in them.
    pub fn write(tables: &mut Option<Box<Self>>, id: Id, object: Option<Object>) {
        match object {
            Some(object) => tables.get_or_insert_default().put(id, object),
            None => {
                tables.iter_mut().for_each(|it| it.remove(id));
                tables.take_if(|it| {
                    it.balancers.is_empty() && it.listeners.is_empty() && it.pools.is_empty()
                });
            }
        }
    }

    pub fn balancer(&self, id: Id) -> Option<&Balancer> {
        self.balancers.get(&id)
    }

    /// The balancers that have this VIP, each on another network, or this floating IP.
    pub fn with_address(&self, address: IpAddr) -> impl Iterator<Item = (Id, &Balancer)> {
        self.by_address.get(address).filter_map(|id| Some((id, self.balancer(id)?)))
    }

    /// The same, but not by floating IP.
    pub fn with_vip(&self, address: IpAddr) -> impl Iterator<Item = (Id, &Balancer)> {
        self.with_address(address).filter(move |it| it.1.vip_like(address) == Some(address))
    }

    /// Whether a member's flow to that address, with that tag, may have come through this balancer and not its twin.
    pub fn may_own(&self, balancer: &Balancer, (called, tag): (IpAddr, u8)) -> bool {
        tag == balancer.tag() || self.with_address(called).all(|(_, it)| it.tag() != tag)
    }

    /// What serves a client's packet for a balancer.
    pub fn service(&self, balancer: Id, key: &FlowKey) -> Result<Service<'_>, DropReason> {
        let ids = self.by_service.get((balancer, key.protocol, key.destination_port));
        let fit = |id: &Id| match self.listeners.get(id) {
            Some(it) if it.is_for_proxies => {
                if it.allows(key.source) {
                    0
                } else {
                    2
                }
            }
            _ => 1,
        };
        let id = ids.reduce(|one, other| std::cmp::min_by_key(one, other, fit));
        let id = id.ok_or(DropReason::NoListener)?;
        self.service_of(id, Some(key.source))
    }

    /// The same by its listener, for any client.
    pub fn listener(&self, id: Id) -> Option<Service<'_>> {
        self.service_of(id, None).ok()
    }

    pub fn has_limits(&self) -> bool {
        !self.limited.0.is_empty()
    }

    /// Whether a client's tuple may be for one with a connection limit, even if its address has gone.
    pub fn may_limit(&self, key: &FlowKey) -> bool {
        self.limited.get((key.protocol, key.destination_port)).next().is_some()
    }

    /// The listeners that use this pool.
    pub fn listeners_of(&self, pool: Id) -> impl Iterator<Item = Service<'_>> {
        self.by_pool.get(pool).filter_map(|id| self.listener(id))
    }

    fn service_of(
        &self,
        listener_id: Id,
        client: Option<IpAddr>,
    ) -> Result<Service<'_>, DropReason> {
        let listener = self.listeners.get(&listener_id).ok_or(DropReason::NoListener)?;
        let balancer = self.balancer(listener.balancer).ok_or(DropReason::NoListener)?;
        if client.is_some_and(|it| !listener.allows(it)) {
            return Err(DropReason::SourceNotAllowed);
        }
        let pool = listener.pool.and_then(|id| self.pools.get_key_value(&id));
        let (&pool_id, pool) = pool.ok_or(DropReason::NoMember)?;
        if !(balancer.up && listener.up && pool.config.as_ref().is_some_and(|it| it.up)) {
            return Err(DropReason::AdminDown);
        }
        Ok(Service { balancer, listener_id, listener, pool_id, pool })
    }

    pub fn pool(&self, id: Id) -> Option<&PoolTable> {
        self.pools.get(&id)
    }

    pub fn pool_ids(&self) -> impl Iterator<Item = Id> {
        self.pools.keys().copied()
    }

    pub fn pool_mut(&mut self, id: Id) -> Option<&mut PoolTable> {
        self.pools.get_mut(&id)
    }

    /// That of a member or a monitor.
    pub fn pool_id_of(&self, id: Id) -> Option<Id> {
        self.pool_ids.get(&id).copied()
    }

    pub fn member(&self, id: Id) -> Option<&Member> {
        self.pool(*self.pool_ids.get(&id)?)?.member(id)
    }

    /// The IP identifications that no other member's port uses in answers from a balancer's `address`.
    pub fn identifications(&self, address: IpAddr, port: Id) -> Option<Range<u32>> {
        let mut known = self.member_ports.borrow_mut();
        self.with_address(address).find_map(|(id, _)| {
            let ports = known.entry(id).or_insert_with(|| self.ports_behind(id));
            let (place, count) = (ports.binary_search(&port).ok()? as u32, ports.len() as u32);
            let size = ((1 << u16::BITS) / count).max(1);
            Some(place * size..(place + 1) * size)
        })
    }

    fn ports_behind(&self, balancer: Id) -> Vec<Id> {
        let listeners = self
            .by_service
            .0
            .range(((balancer, 0, 0), Id(0))..)
            .take_while(|it| it.0.0 == balancer);
        let pools = BTreeSet::from_iter(listeners.filter_map(|it| self.listeners.get(&it.1)?.pool));
        let members =
            pools.into_iter().filter_map(|id| self.pool(id)).flat_map(|it| it.members_after(Id(0)));
        Vec::from_iter(BTreeSet::from_iter(members.filter_map(|id| self.member(id)?.port)))
    }

    pub fn members_on(&self, port: Id, pool: Id) -> impl Iterator<Item = Id> {
        self.by_port.get((port, pool))
    }

    /// See [`PoolTable::hear`].
    pub fn hear(&mut self, port: Id, health: Health, now: Time) -> bool {
        self.pool_with(port, health.member).is_some_and(|it| it.hear(health, now))
    }

    /// See [`PoolTable::hear_checking`].
    pub fn hear_checking(&mut self, port: Id, member: Id) {
        self.pool_with(port, member).into_iter().for_each(|it| it.hear_checking(member));
    }

    /// Another port may have got the member's address since the question.
    fn pool_with(&mut self, port: Id, member: Id) -> Option<&mut PoolTable> {
        let pool = self.pools.get_mut(self.pool_ids.get(&member)?);
        pool.filter(|it| it.member(member).is_some_and(|it| it.port == Some(port)))
    }

    /// See [`PoolTable::doubt_failure`].
    pub fn doubt_failure(&mut self, member: Id) {
        let pool = self.pool_ids.get(&member).and_then(|id| self.pools.get_mut(id));
        pool.into_iter().for_each(|it| it.doubt_failure(member));
    }

    /// The members that `id` stands for: a member itself, or those of a monitor, or those on a port.
    pub fn members_of(&self, id: Id) -> Vec<Id> {
        match self.pool_ids.get(&id).and_then(|&pool| self.pool(pool)) {
            Some(pool) if pool.member(id).is_some() => vec![id],
            Some(pool) => pool.members_after(Id(0)).collect(),
            None => {
                let from = self.by_port.0.range(((id, Id(0)), Id(0))..);
                from.take_while(|it| it.0.0 == id).map(|it| it.1).collect()
            }
        }
    }

    fn put(&mut self, id: Id, object: Object) {
        self.edited_at = None;
        self.member_ports.get_mut().clear();
        match object {
            Object::Balancer(balancer) => self.set_balancer(id, Some(balancer)),
            Object::Listener(listener) => self.set_listener(id, Some(listener)),
            Object::Pool(pool) => self.pools.entry(id).or_default().set_config(pool),
            Object::Member(member) => {
                self.pool_ids.insert(id, member.pool);
                self.set_member(member.pool, id, Some(member));
            }
            Object::Monitor(monitor) => {
                self.pool_ids.insert(id, monitor.pool);
                self.pools.entry(monitor.pool).or_default().set_monitor(id, Some(monitor));
            }
            _ => {}
        }
    }

    /// A delete does not say which kind it is of.
    fn remove(&mut self, id: Id) {
        if self.balancers.contains_key(&id)
            || self.listeners.contains_key(&id)
            || self.pool_ids.contains_key(&id)
        {
            self.edited_at = None;
        }
        self.set_balancer(id, None);
        self.set_listener(id, None);
        let pool_id = self.pool_ids.remove(&id).unwrap_or(id);
        let Some(pool) = self.pools.get_mut(&pool_id) else { return };
        self.member_ports.get_mut().clear();
        pool.config.take_if(|_| pool_id == id);
        pool.set_monitor(id, None);
        self.set_member(pool_id, id, None);
        if self.pools[&pool_id].is_empty() {
            self.pools.remove(&pool_id);
        }
    }

    fn set_balancer(&mut self, id: Id, new: Option<Balancer>) {
        let old = self.balancers.remove(&id);
        self.by_address.replace(id, [&old, &new].map(|it| it.iter().flat_map(Balancer::addresses)));
        self.balancers.extend(new.map(|it| (id, it)));
    }

    fn set_listener(&mut self, id: Id, new: Option<Listener>) {
        let service = |it: &Listener| (it.balancer, it.protocol, it.protocol_port);
        let old = self.listeners.remove(&id);
        old.iter().for_each(|it| drop(self.member_ports.get_mut().remove(&it.balancer)));
        self.by_service.replace(id, [&old, &new].map(|it| it.as_ref().map(service)));
        let limited =
            |it: &Listener| it.connection_limit.and(Some((it.protocol, it.protocol_port)));
        self.limited.replace(id, [&old, &new].map(|it| it.as_ref().and_then(limited)));
        self.by_pool.replace(id, [&old, &new].map(|it| it.as_ref().and_then(|it| it.pool)));
        self.listeners.extend(new.map(|it| (id, it)));
    }

    fn set_member(&mut self, pool: Id, id: Id, new: Option<Member>) {
        let port = new.as_ref().and_then(|it| it.port);
        let old = self.pools.entry(pool).or_default().set_member(id, new);
        self.by_port.replace(id, [old.and_then(|it| it.port), port].map(|it| it.zip(Some(pool))));
    }
}

impl<'a> Service<'a> {
    /// A member that may carry connections, with its port.
    pub fn member(self, id: Id) -> Option<(&'a Member, Id)> {
        let member = self.pool.member(id).filter(|it| it.up)?;
        Some((member, member.port?))
    }
}
