//! The hidden objects by which the datapath carries a proxy's connections, as it does any balancer's.
//!
//! A listener's *front* is a pool of the proxy ports. A *way* is a listener that only proxies may call, with a pool of one member.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
};

use meshgate_model::{
    self as model, Direction, Epoch, Ethertype, Id, Object, Remote, proxy::CHECK_PORT,
};

use super::{are_current, are_of_this_history, ports_of};
use crate::{
    Edit, Tenant,
    http::Result,
    resources::lbaas::{TCP, listeners::MAX_TIMEOUT_MS},
    state::{
        Key, Port,
        lbaas::{Balancer, Listener, Member, MemberPool, Piece, ProxyPart, Purpose},
    },
};

/// The ports of a VIP that ways have. They are taken in turn, so that no proxy reaches another member by an old config.
const WAY_PORTS: RangeInclusive<u16> = 33_000..=65_000;

/// For so long a way outlasts its last request. An idle connection may bring one by the old config until its timeout.
const LINGER_S: u64 = 30;

/// One balancer's, while they are brought up to date.
pub struct Parts {
    id: Id,
    balancer: model::Balancer,
    /// Those that exist, and have yet to be wanted.
    old: BTreeMap<(Purpose, Piece), (Id, ProxyPart)>,
    /// The port of the VIP for each member's port and socket.
    ways: BTreeMap<(Id, SocketAddr), u16>,
    wanted: BTreeSet<(Id, SocketAddr)>,
    last_port: u16,
    linger_s: u64,
    /// See [`Balancer::ways_epoch`].
    ways_epoch: Epoch,
    may_add_ways: bool,
    awaits_ways: bool,
}

impl Parts {
    pub fn of(tenant: &Edit<'_>, id: Id, balancer: &Balancer) -> Self {
        let entry = |(id, it): (Id, &ProxyPart)| ((it.purpose, it.piece), (id, it.clone()));
        let old = BTreeMap::from_iter(tenant.naming::<ProxyPart>(id).map(entry));
        let ways = old.values().filter_map(|(_, part)| match (part.purpose, &part.object) {
            (Purpose::Way(port, to), Some(Object::Listener(it))) => {
                Some(((port, to), it.protocol_port))
            }
            _ => None,
        });
        let ways = ways.collect();
        let served =
            ports_of(tenant, id).filter_map(|it| it.1.object.proxy()).flat_map(|it| &it.frontends);
        let timeouts = served
            .map(|it| Some(it.timeouts.client_data).filter(|&ms| ms > 0).unwrap_or(MAX_TIMEOUT_MS));
        let linger_s = LINGER_S + u64::from(timeouts.max().unwrap_or_default().div_ceil(1_000));
        let epoch = tenant.version().epoch();
        let may_add_ways = are_of_this_history(tenant, id, epoch, tenant.cloud);
        let (mut last_port, mut ways_epoch) = (balancer.last_way_port, balancer.ways_epoch);
        if may_add_ways && ways_epoch != epoch {
            ways_epoch = epoch;
            // A process that is retiring may still have the erased config, whose ways followed this port.
            if let Some(taken) = last_port.checked_sub(*WAY_PORTS.start()) {
                let all = WAY_PORTS.len() as u16;
                last_port = WAY_PORTS.start() + (taken + all / 2) % all;
            }
        }
        let (balancer, wanted, awaits_ways) = (balancer.object.clone(), BTreeSet::new(), false);
        Self {
            id,
            balancer,
            old,
            ways,
            wanted,
            last_port,
            linger_s,
            ways_epoch,
            may_add_ways,
            awaits_ways,
        }
    }

    /// Where proxies call this socket of a port. `None` while no port of the VIP is known to be free.
    pub fn way_to(&mut self, tenant: &Tenant, port: Id, to: SocketAddr) -> Option<SocketAddr> {
        let vip = self.balancer.vip_like(to.ip())?;
        if !self.ways.contains_key(&(port, to)) {
            if !self.may_add_ways {
                self.awaits_ways = true;
                return None;
            }
            let is_free = |it: &u16| {
                !is_listened_at(tenant, self.id, *it)
                    && !self.ways.values().any(|other| other == it)
            };
            let later = (self.last_port + 1).max(*WAY_PORTS.start())..=*WAY_PORTS.end();
            self.last_port = later.chain(WAY_PORTS).find(is_free)?;
            self.ways.insert((port, to), self.last_port);
        }
        self.wanted.insert((port, to));
        Some(SocketAddr::new(vip, self.ways[&(port, to)]))
    }

    /// Writes those that the `listeners` and the ways need, and removes the others.
    pub fn finish(mut self, edit: &mut Edit<'_>, listeners: &[Id]) -> Result<()> {
        let balancer: Balancer = edit.copy(self.id)?;
        let subnets = [Some(balancer.subnet), balancer.additional_subnet];
        let addresses = |(id, port): (Id, &Port)| {
            let own = port.object.fixed_ips.iter().filter(|it| subnets.contains(&Some(it.subnet)));
            Vec::from_iter(own.map(|it| (id, it.address)))
        };
        let proxies = Vec::from_iter(ports_of(edit, self.id).flat_map(addresses));
        let Self { last_port: last_way_port, ways_epoch, awaits_ways, .. } = self;
        edit.put(self.id, Balancer { last_way_port, ways_epoch, awaits_ways, ..balancer });
        self.put_rules(edit);
        for &id in listeners {
            self.put_front(edit, id, &proxies)?;
        }
        for (way, port) in std::mem::take(&mut self.ways) {
            self.put_way(edit, way, port, &proxies);
        }
        self.old.into_values().for_each(|(id, _)| edit.remove(id));
        Ok(())
    }

    fn put(&mut self, edit: &mut Edit<'_>, key: (Purpose, Piece), object: Object) -> Id {
        self.put_until(edit, key, object, None)
    }

    fn put_until(
        &mut self,
        edit: &mut Edit<'_>,
        key @ (purpose, piece): (Purpose, Piece),
        object: Object,
        ends_at: Option<u64>,
    ) -> Id {
        let (id, old) =
            self.old.remove(&key).unwrap_or_else(|| (edit.take_id(), ProxyPart::default()));
        let guest = edit.resource(self.id).and_then(|it| it.guest());
        let (balancer, object) = (self.id, Some(object));
        edit.put(id, ProxyPart { balancer, purpose, piece, object, ends_at, guest, ..old });
        id
    }

    /// A proxy's port has traffic only with its VIPs. Its rules see each client as the VIP, as any member's do.
    fn put_rules(&mut self, edit: &mut Edit<'_>) {
        for vip in self.balancer.vips() {
            for direction in [Direction::Ingress, Direction::Egress] {
                let rule = model::Rule {
                    group: self.id,
                    direction,
                    ethertype: Ethertype::of(vip),
                    protocol: Some(TCP),
                    remote: Remote::Cidr(vip.into()),
                    ..Default::default()
                };
                self.put(
                    edit,
                    (Purpose::Firewall(vip), Piece::Rule(direction)),
                    Object::Rule(rule),
                );
            }
        }
    }

    fn put_pool(&mut self, edit: &mut Edit<'_>, purpose: Purpose) -> Id {
        let pool = model::Pool { balancer: self.id, up: true, ..Default::default() };
        self.put(edit, (purpose, Piece::Pool), Object::Pool(pool))
    }

    fn put_member(&mut self, edit: &mut Edit<'_>, key: (Purpose, Piece), member: model::Member) {
        let serves_since = match self.old.get(&key).and_then(|it| it.1.object.as_ref()) {
            Some(Object::Member(old)) => old.serves_since,
            _ => edit.version(),
        };
        self.put(edit, key, Object::Member(model::Member { serves_since, ..member }));
    }

    fn put_front(&mut self, edit: &mut Edit<'_>, id: Id, proxies: &[(Id, IpAddr)]) -> Result<()> {
        let (mut listener, front) = (edit.copy::<Listener>(id)?, Purpose::Front(id));
        let pool = self.put_pool(edit, front);
        let (delay_s, timeout_s, rise, fall) = (1, 1, 1, 1);
        let monitor = model::Monitor {
            pool,
            up: true,
            protocol: TCP,
            delay_s,
            timeout_s,
            rise,
            fall,
            ..Default::default()
        };
        self.put(edit, (front, Piece::Monitor), Object::Monitor(monitor));
        let draining = edit.copy::<Balancer>(self.id)?.draining;
        for &(port, address) in proxies {
            let member = model::Member {
                pool,
                address,
                protocol_port: listener.object.protocol_port,
                port: Some(port),
                weight: draining.iter().all(|it| it.0 != port).into(),
                monitor_port: Some(CHECK_PORT),
                ..Default::default()
            };
            self.put_member(edit, (front, Piece::Member(port, address)), member);
        }
        listener.object.pool = Some(pool);
        edit.put(id, listener);
        Ok(())
    }

    fn put_way(
        &mut self,
        edit: &mut Edit<'_>,
        (port, to): (Id, SocketAddr),
        protocol_port: u16,
        proxies: &[(Id, IpAddr)],
    ) {
        let (way, now) = (Purpose::Way(port, to), edit.cloud.now());
        let ended = || self.old.get(&(way, Piece::Listener)).and_then(|it| it.1.ends_at);
        // A member that is up keeps its connections, although no listener sends it new ones.
        let is_up = |(_, Member { object: it, .. }): (Id, &Member)| {
            it.up
                && SocketAddr::new(it.address, it.protocol_port) == to
                && edit
                    .get(it.pool)
                    .is_some_and(|it: &MemberPool| it.object.up && it.object.balancer == self.id)
        };
        let is_kept = self.wanted.contains(&(port, to)) || edit.naming(port).any(is_up);
        let ends_at = (!is_kept).then(|| ended().unwrap_or(now + self.linger_s));
        let has_address = |it: &Port| it.object.fixed_ips.iter().any(|ip| ip.address == to.ip());
        if ends_at.is_some_and(|at| {
            at <= now && are_current(edit, self.id, edit.cloud)
                || !edit.get(port).is_some_and(has_address)
        }) {
            return;
        }
        let pool = self.put_pool(edit, way);
        let member = model::Member {
            pool,
            address: to.ip(),
            protocol_port: to.port(),
            port: Some(port),
            ..Default::default()
        };
        self.put_member(edit, (way, Piece::Member(port, to.ip())), member);
        let allowed = Vec::from_iter(BTreeSet::from_iter(proxies.iter().map(|it| it.1.into())));
        assert!(!allowed.is_empty(), "an empty list would admit everybody");
        let listener = model::Listener {
            balancer: self.id,
            protocol: TCP,
            protocol_port,
            pool: Some(pool),
            up: true,
            allowed,
            is_for_proxies: true,
            ..Default::default()
        };
        self.put_until(edit, (way, Piece::Listener), Object::Listener(listener), ends_at);
    }
}

fn is_listened_at(tenant: &Tenant, balancer: Id, port: u16) -> bool {
    tenant.ids(Key::ListenerAt(balancer, TCP, port)).next().is_some()
}
