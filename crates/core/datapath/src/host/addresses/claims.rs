//! A port's own host answers for its claims. It tells the tenant's hosts and the gateways at once, and
//! goes on until the config shows the claim. So a failover waits for no store.

use std::{collections::BTreeSet, net::IpAddr};

use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use meshgate_model::{AddressClaim, HostRef, Id, MAX_CLAIMS, Mac, ObjectRef, Port, TenantId};

use super::{Addresses, Parts, PortState, Review, Statement, candidacy::Candidacy};
use crate::{
    Counter, DropReason,
    claim_file::WITHDRAWN,
    host::{hints::Hint, verdict::SideEffect},
    tables::{Holder, Ports},
    time::Time,
};

/// A guest that has been paused for a move is told where so many virtual IPs of its network are.
const ANNOUNCED_ON_ARRIVAL: usize = 64;

impl PortState {
    fn candidacy(&mut self, address: IpAddr, mac: Mac, now: Time) -> &mut Candidacy {
        if self.candidacies.len() >= 2 * MAX_CLAIMS && !self.candidacies.contains_key(&address) {
            let oldest = self.candidacies.iter().min_by_key(|(_, it)| it.used_at).map(|it| *it.0);
            oldest.map(|it| self.candidacies.remove(&it));
        }
        self.candidacies.entry(address).or_insert_with(|| Candidacy::new(mac, now))
    }

    /// Takes the address from its holder, if it has one. Returns whether it could.
    fn take_over(&mut self, port: ObjectRef, statement: Statement, host: &mut Parts) -> bool {
        let is_taken = self.pay_for_news(host) && add_claim(port, statement, host);
        if is_taken {
            host.effects.push(SideEffect::Count(Counter::AddressesClaimed));
            self.candidacy(statement.address, statement.mac, host.now).win(host.now);
        }
        is_taken
    }
}

/// Makes a claim that outranks all others. Returns whether there was room for it.
fn add_claim(port: ObjectRef, statement: Statement, host: &mut Parts) -> bool {
    let Statement { address, mac, is_announcement } = statement;
    let Some(tenant) = host.config.tenants.get_mut(&port.tenant) else { return false };
    // With the time in its number, it also outranks the earlier claims that this host has missed.
    let unix_time = host.config.settings.clock_origin.map(|it| it + host.uptime);
    let time = unix_time.map_or(0, |it| it.as_millis() as u64);
    let number = tenant.ports.next_number(port.id, address, mac).max(time);
    let last_announced = tenant.ports.claim_of(port.id, address).map_or(0, |it| it.announced);
    let announced = if is_announcement { number } else { last_announced };
    let claim = AddressClaim { address, mac, number, announced };
    let is_added = host.config.claims.add(port, claim, &mut tenant.ports);
    if !is_added {
        host.effects.push(SideEffect::CountDrop(DropReason::TableFull));
    }
    is_added
}

/// Whether the port's guest has announced the address later than the holder's has.
fn has_precedence(tables: &Ports, port: Id, holder: Holder) -> bool {
    let own = tables.claim_of(port, holder.claim.address);
    own.is_some_and(|it| it.announced > holder.claim.announced)
}

/// Whether another port has the address, by its claim or as the oldest with a pair.
fn is_elsewhere(tables: &Ports, port: Id, (network, address): (Id, IpAddr)) -> bool {
    let by_pair = || {
        let (oldest, _) = tables.exact_owner(network, address)?;
        tables.with_address(network, address).is_none().then(|| oldest.id())
    };
    tables.holder(network, address).map(|it| it.port).or_else(by_pair).is_some_and(|it| it != port)
}

/// Those that a port may announce, of the addresses that a pair of its own or anybody's claim names.
fn virtual_ips_for(port: &Port, tables: &Ports) -> impl Iterator<Item = IpAddr> {
    let pairs = || port.address_pairs.iter().map(|it| it.cidr);
    let is_allowed = move |it: &IpAddr| !port.port_security || pairs().any(|net| net.contains(it));
    let exact = pairs().filter(|it| *it == it.addr().into()).map(|it| it.addr());
    exact.chain(tables.claimed_addresses(port.network).filter(is_allowed))
}

/// The prefixes in which a port may announce addresses.
fn allowed_for(id: Id, port: &Port, tables: &Ports) -> BTreeSet<IpNet> {
    if !port.port_security {
        return [Ipv4Net::default().into(), Ipv6Net::default().into()].into();
    }
    let is_withheld = |it: &IpNet| {
        *it == it.addr().into()
            && tables.get(id).is_some_and(|port| !tables.may_hold(port, it.addr()))
    };
    port.address_pairs.iter().map(|it| it.cidr).filter(|it| !is_withheld(it)).collect()
}

impl Addresses {
    /// A local guest has said that it has a virtual IP.
    pub(super) fn hear_claimant(
        &mut self,
        port: ObjectRef,
        (network, statement): (Id, Statement),
        host: &mut Parts,
    ) {
        let (Statement { address, mac, is_announcement }, now) = (statement, host.now);
        let Some(tables) = host.tables(port.tenant) else { return };
        let holder = tables.holder(network, address);
        let state = self.ports.entry(port).or_default();
        let candidacy = state.candidacy(address, mac, now);
        let is_claim = is_announcement || holder.is_none();
        if is_claim || tables.claim_of(port.id, address).is_none() {
            candidacy.mac = mac;
        }
        let rival = holder.filter(|it| it.port != port.id);
        let must_yield =
            |it: Holder| candidacy.is_given_up_by(it.port) || has_precedence(tables, port.id, it);
        if is_claim && tables.has_highest_claim(port.id, address, mac) {
            // Others may know of a rival's claim that this host has missed.
            if candidacy.renew(now) {
                add_claim(port, statement, host);
            }
        } else if rival.is_some_and(must_yield) || is_claim && candidacy.pay_for_announcement(now) {
            let statement = Statement { mac: candidacy.mac, ..statement };
            // Physical machines hear of nothing but announcements.
            let is_untold =
                rival.is_some() && !is_announcement && !tables.is_on_machine(network, address);
            if state.take_over(port, statement, host) && is_untold {
                host.announce_on_wire(port, address, statement.mac);
            }
        } else if rival.is_some() || holder.is_none() {
            candidacy.begin_contest(now);
            candidacy.hear_own_guest();
            if is_claim {
                host.effects.push(SideEffect::CountDrop(DropReason::ClaimDamped));
            }
        }
        self.set_timer(port);
        self.follow(port.tenant, host);
    }

    /// Call it for each frame of a local guest.
    #[inline]
    pub fn hear_frame(&mut self, port: ObjectRef, now: Time) {
        if !self.silent.is_empty()
            && self.silent.remove(&port)
            && let Some(state) = self.ports.get_mut(&port)
        {
            state.candidacies.values_mut().for_each(|it| it.hear_frame(now));
            self.set_timer(port);
        }
    }

    /// Gives news of a port's address to the local ports that want it. Where `hear` says so, their guests are asked again:
    /// if that port lacks the address, one that still answers for it then gets it.
    pub(super) fn tell_rivals(
        &mut self,
        (port, address): (ObjectRef, IpAddr),
        host: &mut Parts,
        hear: impl Fn(&mut Candidacy) -> bool,
    ) {
        let network = host.tables(port.tenant).and_then(|it| Some(it.get(port.id)?.network()));
        for guest in network.map(|it| host.guests_on(port.tenant, it)).unwrap_or_default() {
            let candidacy =
                self.ports.get_mut(&guest).and_then(|it| it.candidacies.get_mut(&address));
            if candidacy.is_some_and(&hear) {
                host.ask_guest(guest, address);
            }
        }
    }

    pub(super) fn hear_claims(
        &mut self,
        (from, port): (HostRef, ObjectRef),
        mut claims: Vec<AddressClaim>,
        host: &mut Parts,
    ) {
        // Only the host that has the guest now can know that it lacks an address.
        let is_local = host.network_of_guest(port).is_some();
        claims.retain(|it| !is_local || it.number != WITHDRAWN);
        let Some(tenant) = host.config.tenants.get_mut(&port.tenant) else { return };
        let later = host.config.claims.hear(port, &claims, &mut tenant.ports);
        if host.config.claims.has(port) {
            host.config.provisional.note_claims(port, host.now);
        }
        if let Some((holder, message)) = later
            && host.hints.take(Hint::Outranked(from.id, holder), host.now)
        {
            host.send(from, holder, &message);
        }
        self.review(port, Review::Claims, host);
        self.follow(port.tenant, host);
    }

    /// Tells the local guests of each address that has moved, and asks those that have lost one.
    pub fn follow(&mut self, tenant: TenantId, host: &mut Parts) {
        let moved = host
            .config
            .tenants
            .for_bookkeeping(tenant)
            .map(|it| it.ports.take_moved_addresses())
            .unwrap_or_default();
        for &(network, address) in &moved {
            let Some(tables) = host.tables(tenant) else { return };
            let Some((holder, mac)) = tables.exact_owner(network, address) else { continue };
            let holder = holder.id();
            for guest in host.guests_on(tenant, network).into_iter().filter(|it| it.id != holder) {
                host.announce(guest, address, mac);
                if let Some(mac) =
                    host.tables(tenant).and_then(|it| it.mac_in_line(guest.id, network, address))
                {
                    let state = self.ports.entry(guest).or_default();
                    state.candidacy(address, mac, host.now).begin_contest(host.now);
                    self.set_timer(guest);
                }
            }
        }
        if !moved.is_empty() {
            host.effects.push(SideEffect::RetryUnaddressed(tenant));
        }
    }

    /// Takes up the claims of a port that has come here, or that a restart or a restore has left unsaved.
    pub(super) fn review(&mut self, port: ObjectRef, review: Review, host: &mut Parts) {
        let (network, now) = (host.network_of_guest(port), host.now);
        let Some(config) = host.ports.find(port).and_then(|it| it.config.as_ref()) else { return };
        let state = self.ports.entry(port).or_default();
        let has_arrived =
            !std::mem::replace(&mut state.was_active, network.is_some()) || review == Review::Guest;
        let Some(network) = network.filter(|_| review == Review::Claims || has_arrived) else {
            return;
        };
        let Some(tenant) = host.config.tenants.get_mut(&port.tenant) else { return };
        host.config.claims.mirror(port, &mut tenant.ports);
        for claim in tenant.ports.claims_of(port.id) {
            let is_new = !state.candidacies.contains_key(&claim.address);
            let candidacy = state.candidacy(claim.address, claim.mac, now);
            if !tenant.ports.is_saved(port.id, claim) {
                candidacy.repeat(now);
            }
            if has_arrived || is_new {
                candidacy.begin_contest(now);
            }
        }
        // The guest may have announced an address that no claim here shows.
        let before =
            std::mem::replace(&mut state.allowed, allowed_for(port.id, config, &tenant.ports));
        if has_arrived || !state.allowed.is_subset(&before) {
            let lacked = virtual_ips_for(config, &tenant.ports)
                .filter(|&it| is_elsewhere(&tenant.ports, port.id, (network, it)));
            for address in lacked.take(MAX_CLAIMS) {
                state.candidacy(address, config.mac, now).begin_contest(now);
            }
        }
        self.set_timer(port);
        if has_arrived && config.own_hosts().nth(1).is_some() {
            let held = tenant.ports.claimed_addresses(network).take(ANNOUNCED_ON_ARRIVAL);
            let holders = held.filter_map(|it| Some((it, tenant.ports.exact_owner(network, it)?)));
            let others = holders.filter(|(_, (holder, _))| holder.id() != port.id);
            for (address, mac) in Vec::from_iter(others.map(|(address, (_, mac))| (address, mac))) {
                host.announce(port, address, mac);
            }
        }
    }

    pub(super) fn poll_claims(&mut self, port: ObjectRef, host: &mut Parts) {
        self.poll_contests(port, host);
        let (state, tables) = (self.ports.get_mut(&port), host.tables(port.tenant));
        let Some((state, tables)) = state.zip(tables) else {
            return drop(self.ports.remove(&port));
        };
        // A host that the port has left goes on, because the next one may not have heard of the claim.
        let is_bound = tables.get(port.id).is_some_and(|it| it.receiver().is_some());
        let (network, mut news, mut unsaved) =
            (tables.get(port.id).map(|it| it.network()), Vec::new(), Vec::new());
        for (&address, candidacy) in &mut state.candidacies {
            let claim = tables.claim_of(port.id, address);
            let is_done = !is_bound || claim.is_none_or(|it| tables.is_saved(port.id, it));
            candidacy.pay_for_write(tables.saved_number(port.id, address), host.now);
            let Some(should_save) = candidacy.poll_spread(is_done, host.now) else { continue };
            let holder = network.and_then(|it| tables.holder(it, address));
            let none =
                AddressClaim { address, mac: candidacy.mac, number: WITHDRAWN, announced: 0 };
            let held = claim.filter(|_| holder.is_some_and(|it| it.port == port.id));
            news.extend(held.or(candidacy.awaits_frame().then_some(none)));
            unsaved.extend(claim.filter(|_| should_save));
        }
        host.spread(port, &news);
        unsaved.into_iter().for_each(|claim| host.save(port, claim));
        if !self.set_timer(port) && host.ports.find(port).is_none() {
            self.ports.remove(&port);
        }
    }

    fn poll_contests(&mut self, port: ObjectRef, host: &mut Parts) {
        let Some(state) = self.ports.get_mut(&port) else { return };
        let (place, mut rounds) =
            (host.network_of_guest(port).zip(host.tables(port.tenant)), Vec::new());
        for (&address, candidacy) in &mut state.candidacies {
            let place = place.filter(|it| is_elsewhere(it.1, port.id, (it.0, address)));
            let Some((network, tables)) = place else {
                candidacy.end_contest();
                continue;
            };
            let holder = tables.holder(network, address);
            let has_precedence = holder.is_some_and(|it| has_precedence(tables, port.id, it));
            if candidacy.poll_contest(has_precedence, host.now) {
                rounds.push((
                    address,
                    holder.filter(|_| !has_precedence).map(|it| it.port),
                    candidacy.panel(),
                ));
            } else if candidacy.awaits_frame() {
                self.silent.insert(port);
            }
        }
        for (address, holder, panel) in rounds {
            host.ask_guest(port, address);
            let Some(id) = holder else { continue };
            self.ask(port, &[id], address, host);
            let holder = ObjectRef { id, ..port };
            if let Some(panel) = panel.filter(|_| host.network_of_guest(holder).is_none()) {
                host.call_witnesses(holder, address, panel);
            }
        }
    }

    /// Returns whether anything is due at all.
    fn set_timer(&mut self, port: ObjectRef) -> bool {
        let due =
            self.ports.get(&port).and_then(|it| it.candidacies.values().map(Candidacy::due).min());
        due.filter(|&it| it != Time::NEVER).map(|it| self.timers.insert((it, port))).is_some()
    }
}
