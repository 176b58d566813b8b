//! Where an address is, if the config gives it to no single port.
//!
//! A *virtual IP* is in a pair, or is an unbound port's. It goes to the port that has claimed it last, and
//! that is saved. Any other address may be behind a port without port security. Hosts ask for those, and only cache them.
//!
//! ```text
//! claims.rs      makes, spreads and saves the claims of local ports, and takes those of others
//! candidacy.rs   the timers and the damping of one claim
//! fixed.rs       a fixed IP that its guest uses with another MAC
//! wire.rs        the addresses that physical machines have
//! parts.rs       the frames and the messages
//! ```

mod candidacy;
mod claims;
mod fixed;
mod parts;
mod wire;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    time::Duration,
};

use ipnet::IpNet;
use meshgate_model::{HostRef, Id, Mac, ObjectRef, TenantId, TokenBucket};
use meshgate_wire::peer::Message;
pub use parts::Parts;

use self::candidacy::{Candidacy, ROUND, SILENT_ROUNDS};
use super::verdict::{AddressEvent, Review, SideEffect, Statement};
use crate::{
    DropReason,
    tables::Tenant,
    time::{Millis, Time},
    witness::Witness,
};

/// The source of a host's own questions to its guests.
pub const PROBE_MAC: Mac = Mac([0x02, 0, 0, 0, 0, 0xfe]);

/// A statement of this address is only about its MAC.
const NO_ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::UNSPECIFIED);

/// How many of a port's announcements a second go to other hosts, and how many at once.
const NEWS_PER_S: usize = 20;
const NEWS_BURST: usize = 512;

/// For how long a guest's answer goes to the host that asked, and how many such questions a port may have open.
const ANSWER_TIME: Millis = Millis(1_000);
const MAX_ASKERS: usize = 4_096;

/// How often the cached addresses that routers use are asked for again.
const SWEEP_GAP: Millis = Millis(5_000);

pub struct Addresses {
    ports: BTreeMap<ObjectRef, PortState>,
    /// When ports have something to do. An entry may be out of date.
    timers: BTreeSet<(Time, ObjectRef)>,
    sweep_at: Time,
    /// The ports whose guests are asked once more at their next frame.
    silent: BTreeSet<ObjectRef>,
    witness: Witness,
}

/// Only a local port that has had to do with such addresses has one.
#[derive(Default)]
struct PortState {
    candidacies: BTreeMap<IpAddr, Candidacy>,
    /// The hosts that wait for its guest's answer.
    askers: BTreeMap<(IpAddr, HostRef), Question>,
    inquiries: BTreeMap<IpAddr, fixed::Inquiry>,
    news: TokenBucket,
    was_active: bool,
    /// What its guest could announce at the last review.
    allowed: BTreeSet<IpNet>,
}

#[derive(Clone, Copy)]
struct Question {
    asked_at: Time,
    /// How often the guest has had time to answer it, and has not.
    unanswered: u32,
}

impl Question {
    fn is_open(self, now: Time) -> bool {
        now <= self.asked_at + ANSWER_TIME
    }
}

impl Default for Addresses {
    fn default() -> Self {
        Self {
            ports: BTreeMap::new(),
            timers: BTreeSet::new(),
            sweep_at: Time::NEVER,
            silent: BTreeSet::new(),
            witness: Witness::default(),
        }
    }
}

impl PortState {
    fn pay_for_news(&mut self, host: &mut Parts) -> bool {
        let is_paid = self.news.take(1, NEWS_PER_S, NEWS_BURST, Duration::from_millis(host.now.0));
        if !is_paid {
            host.effects.push(SideEffect::CountDrop(DropReason::ClaimDamped));
        }
        is_paid
    }
}

impl Addresses {
    #[inline]
    pub fn due(&self) -> Time {
        self.timers.first().map_or(self.sweep_at, |it| it.0.min(self.sweep_at))
    }

    pub fn handle(&mut self, port: ObjectRef, event: AddressEvent, host: &mut Parts) {
        match event {
            AddressEvent::Stated(statement) => self.hear_guest(port, statement, host),
            AddressEvent::Witness(asker, address) => {
                self.ask_as_witness((asker, port), address, host)
            }
            AddressEvent::Reported(statement) => {
                self.witness.hear_answer(port, statement.address, host.now);
                self.handle(port, AddressEvent::Answered(statement.address), host);
                self.hear_of_guest(port, statement, host)
            }
            AddressEvent::Answered(address) => self.tell_rivals((port, address), host, |it| {
                it.hear_holder();
                false
            }),
            AddressEvent::Unanswered(address) => {
                self.tell_rivals((port, address), host, |it| it.hear_witness(port.id))
            }
            AddressEvent::Claims(from, claims) => self.hear_claims((from, port), claims, host),
            AddressEvent::WhoHas(asker, address) => self.ask_for((asker, port), address, host),
            AddressEvent::Lacks(address) => {
                self.tell_rivals((port, address), host, |it| it.hear_lack(port.id))
            }
            AddressEvent::Bridged(mac) => {
                host.tables_mut(port.tenant).into_iter().for_each(|it| it.learn_mac(port.id, mac));
            }
            AddressEvent::StatedFixed(statement) => _ = self.hear_fixed(port, statement, host),
            AddressEvent::MissedRouter(mac) => _ = wire::seek_router(port, mac, host),
            AddressEvent::Arrived(mac) => self.follow_nested(port, mac, host),
            AddressEvent::Missed(address) => {
                if host.may_ask(port, address) {
                    host.ask_guest(port, address);
                }
            }
            AddressEvent::Overheard(message) => _ = wire::overhear(port, message, host),
            AddressEvent::Aliased(alias) => {
                host.tables_mut(port.tenant)
                    .into_iter()
                    .for_each(|it| it.set_alias(port.id, alias));
            }
            AddressEvent::Sought(network, address) => self.seek(port, (network, address), host),
            AddressEvent::Reviewed(review) => {
                self.review(port, review, host);
                if review != Review::Nothing {
                    self.review_fixed(port, host);
                }
            }
            AddressEvent::Removed => {
                self.silent.remove(&port);
                if self.ports.contains_key(&port) {
                    host.config.provisional.note_claims(port, host.now);
                    self.timers.insert((host.now, port));
                }
            }
        }
    }

    pub fn on_timer(&mut self, host: &mut Parts) {
        while let Some(&timer @ (_, port)) = self.timers.first().filter(|it| it.0 <= host.now) {
            self.timers.remove(&timer);
            self.review_fixed(port, host);
            self.poll_claims(port, host);
        }
        if host.now >= self.sweep_at {
            self.sweep_at = Time::NEVER;
            for tenant in Vec::from_iter(host.config.tenants.keys().copied()) {
                self.sweep(tenant, host);
            }
        }
    }

    fn hear_guest(&mut self, port: ObjectRef, statement: Statement, host: &mut Parts) {
        let (state, now) = (self.ports.entry(port).or_default(), host.now);
        let askers =
            state.askers.extract_if(.., |key, it| key.0 == statement.address || !it.is_open(now));
        let askers =
            Vec::from_iter(askers.filter(|it| it.1.is_open(now)).map(|((_, asker), _)| asker));
        let answer = Statement { is_announcement: false, ..statement };
        let Some((network, tables)) = host.network_of_guest(port).zip(host.tables(port.tenant))
        else {
            return;
        };
        let is_secured = tables.get(port.id).is_some_and(|it| it.has_port_security());
        // Only a claim tells the gateways where a public address is.
        let is_public = |it: &Tenant| it.routed_network(statement.address) == Some(network);
        if is_secured
            || tables.is_virtual_ip(network, statement.address)
            || statement.is_announcement && host.config.tenant(port.tenant).is_some_and(is_public)
        {
            self.hear_claimant(port, (network, statement), host);
            self.hear_of_guest(port, answer, host);
        } else if statement.is_announcement && state.pay_for_news(host) {
            host.tell_hosts(port, statement.into());
            self.hear_of_guest(port, statement, host);
        } else {
            self.hear_of_guest(port, answer, host);
        }
        for asker in askers {
            if Some(asker.id) != host.config.id() {
                host.send(asker, port, &answer.into());
            }
        }
    }

    /// A nested VM takes along the virtual IPs that it has claimed behind its last port.
    fn follow_nested(&mut self, port: ObjectRef, mac: Mac, host: &mut Parts) {
        if !self.ports.entry(port).or_default().pay_for_news(host) {
            return;
        }
        let statement =
            |address| Statement { address, mac, is_announcement: address != NO_ADDRESS };
        host.tell_hosts(port, statement(NO_ADDRESS).into());
        let Some(tables) = host.tables(port.tenant) else { return };
        let Some(new) = tables.get(port.id).filter(|&it| tables.may_use_mac(it, mac)) else {
            return;
        };
        let old = tables.holder_of_mac(new.network(), mac);
        let mut claims =
            old.filter(|&it| it != port.id).map_or_else(Vec::new, |it| tables.claims_of(it));
        claims.retain(|it| {
            let holder = tables.holder(new.network(), it.address).map(|it| it.port);
            it.mac == mac
                && holder == old
                && tables.with_address(new.network(), it.address).is_none()
                && tables.may_hold(new, it.address)
        });
        claims.into_iter().for_each(|it| self.hear_guest(port, statement(it.address), host));
    }

    fn hear_of_guest(&mut self, port: ObjectRef, statement: Statement, host: &mut Parts) {
        let Statement { address, mac, is_announcement } = statement;
        let Some(tables) = host.tables_mut(port.tenant) else { return };
        let Some(network) = tables.get(port.id).map(|it| it.network()) else { return };
        if address == NO_ADDRESS {
            return tables.learn_mac(port.id, mac);
        }
        let is_news = tables.learnt_mac(network, address) != Some(mac);
        if tables.is_virtual_ip(network, address) || !tables.learn_address(port.id, address, mac) {
            return;
        }
        self.sweep_at = self.sweep_at.min(host.now + SWEEP_GAP);
        // Two of a guest's waiting questions would otherwise wake each other without end.
        if !(host.is_draining && host.network_of_guest(port).is_some()) {
            host.effects.push(SideEffect::RetryUnaddressed(port.tenant));
        }
        // Until now, the host has answered for a subnet's first hop itself.
        let is_first_hop = |it: &Tenant| it.is_first_hop(network, address);
        if is_announcement || is_news && host.config.tenant(port.tenant).is_some_and(is_first_hop) {
            for guest in host.guests_on(port.tenant, network).into_iter().filter(|&it| it != port) {
                host.announce(guest, address, mac);
            }
        }
    }

    fn seek(&mut self, payer: ObjectRef, (network, address): (Id, IpAddr), host: &mut Parts) {
        let may_ask = host.may_ask(ObjectRef { id: network, ..payer }, address);
        let Some(tables) = host.tables(payer.tenant).filter(|_| may_ask) else { return };
        let unsecured = tables.receivers(network).filter(|it| it.0.is_none()).flat_map(|it| it.1);
        self.ask(payer, &Vec::from_iter(unsecured.map(|it| it.port)), address, host);
    }

    /// Asks the guests of those ports, wherever they run, whether they have an address.
    fn ask(&mut self, payer: ObjectRef, ports: &[Id], address: IpAddr, host: &mut Parts) {
        let Some((me, tables)) = host.config.fleet.me.zip(host.tables(payer.tenant)) else {
            return;
        };
        let receivers = ports.iter().filter_map(|&id| tables.get(id)?.receiver()).collect();
        host.send_to_each(payer, receivers, Message::WhoHas { address });
        ports.iter().for_each(|&id| self.ask_for((me, ObjectRef { id, ..payer }), address, host));
    }

    fn ask_for(&mut self, (asker, port): (HostRef, ObjectRef), address: IpAddr, host: &mut Parts) {
        let Some(network) = host.network_of_guest(port) else {
            // No config may tell the asker of a move.
            let moved = host.ports.find(port).and_then(|it| it.ownership().frozen_for());
            if let Some(to) = moved.filter(|_| Some(asker.id) != host.config.id()) {
                host.send(asker, port, &Message::Moved { generation: to.generation });
            }
            return;
        };
        let askers = &mut self.ports.entry(port).or_default().askers;
        if askers.len() >= MAX_ASKERS {
            askers.retain(|_, it| it.is_open(host.now));
        }
        if askers.len() >= MAX_ASKERS {
            return;
        }
        // Questions that were held up come all at once, and count as one.
        let last = askers.get(&(address, asker)).filter(|it| it.is_open(host.now));
        let unanswered =
            last.map_or(0, |it| it.unanswered + u32::from(host.now >= it.asked_at + ROUND / 2));
        askers.insert((address, asker), Question { asked_at: host.now, unanswered });
        host.ask_guest(port, address);
        let is_virtual_ip =
            host.tables(port.tenant).is_some_and(|it| it.is_virtual_ip(network, address));
        if unanswered < SILENT_ROUNDS || !is_virtual_ip {
            return;
        }
        if Some(asker.id) == host.config.id() {
            self.tell_rivals((port, address), host, |it| it.hear_lack(port.id));
        } else {
            host.send(asker, port, &Message::Lacks { address });
        }
    }

    fn ask_as_witness(
        &mut self,
        (asker, port): (HostRef, ObjectRef),
        address: IpAddr,
        host: &mut Parts,
    ) {
        let binding =
            host.tables(port.tenant).and_then(|it| it.get(port.id)?.binding(&host.config.hosts));
        let Some(holder) = binding.map(|it| it.host).filter(|it| Some(it.id) != host.config.id())
        else {
            return;
        };
        host.send(holder, port, &Message::WhoHas { address });
        if let Some(answer) = self.witness.ask(port, address, host.now) {
            host.send(asker, port, &answer);
        }
    }

    fn sweep(&mut self, tenant: TenantId, host: &mut Parts) {
        let Some(used) = host.tables_mut(tenant).and_then(|it| it.sweep_neighbours()) else {
            return;
        };
        self.sweep_at = host.now + SWEEP_GAP;
        for (id, address) in used {
            self.ask(ObjectRef { tenant, id }, &[id], address, host);
        }
    }
}
