//! No packet reaches another tenant's VM.
//!
//! A private address means the sender's own tenant. A public one means whoever was granted it
//! last: calling another tenant there is no leak, and reaching the address's former owner is.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, Ipv4Addr},
    ops::RangeInclusive,
};

use meshgate_model::{Commit, Id, ObjectRef, RangeState, Snapshot, TenantId, Version};
use meshgate_sync::timing::Now;

use super::{Arrival, Verdict, order::Order, require};
use crate::{
    Coverage,
    nodes::HOLD_DOWN,
    workload::{
        Connection, History, Packet, Party, Protocol, Sent, Side, State, ipv6, is_public, paths,
    },
};

/// The time for which a tenant owns an address. It ends when another tenant is granted that
/// address.
struct Ownership {
    tenant: TenantId,
    ended: Option<Now>,
}

/// A floating IP, an IPv6 prefix, or a NAT range with the id of its grant.
#[derive(Clone, Debug)]
pub(super) struct Claim {
    pub address: IpAddr,
    pub ports: RangeInclusive<u16>,
    pub range: Option<Id>,
    pub holder: Id,
    /// Whose floating IP it is, if its VM is on another project's network.
    pub guest: Option<TenantId>,
    /// A range that takes no new connections.
    pub is_resting: bool,
}

#[derive(Default)]
pub struct Isolation {
    ownerships: BTreeMap<IpAddr, Vec<Ownership>>,
    /// What each tenant holds now, and what any has ever held.
    claims: BTreeMap<TenantId, Vec<Claim>>,
    former: Vec<(Claim, meshgate_model::Epoch)>,
    /// What was given up, by a change or by a restore: by whom, and when.
    released: Vec<(TenantId, Claim, Now)>,
    /// Addresses that a restore handed back to an earlier owner. Stale gateways cannot know.
    revived: BTreeSet<IpAddr>,
    /// Each range that was made of ports which another ceded after a restore, with that other.
    ceded: BTreeSet<(TenantId, Option<Id>, Option<Id>)>,
    /// When each such write was, and the restore before it.
    cessions: Vec<(TenantId, Option<Id>, Now, Option<Now>)>,
    epoch: meshgate_model::Epoch,
    restored_at: Option<Now>,
    /// The gateways that forward.
    serving: BTreeSet<usize>,
}

impl Isolation {
    /// The rule behind the promise: nothing is granted that a gateway in service still gives to
    /// another, or that another has had within the hold-down. A tenant may take back a whole
    /// address at once.
    pub fn saved(
        &mut self,
        commit: &Commit,
        (history, order): (&History, &Order),
        now: Now,
        coverage: &mut Coverage,
    ) -> Verdict {
        for address in commit.globals.iter().filter_map(|(key, _)| address_in(key)) {
            self.revived.remove(&address);
        }
        for tenant in commit.changes.iter().map(|change| change.tenant) {
            for claim in self.take_in(tenant, history, now, coverage) {
                self.note_cession(tenant, &claim, now);
                let is_rival = |other, old: &Claim| self.are_rivals((tenant, &claim), (other, old));
                // A range that is born resting is no grant: it keeps what a host had before a restore.
                // The store cannot know who else had it then, so gateways must keep the two apart: see `rests`.
                let is_given_back = claim.is_resting && self.has_had_range(tenant, &claim, now);
                let erased_at = self.restored_at.filter(|_| is_given_back);
                let recent = self.released.iter().filter(|(.., at)| now < *at + HOLD_DOWN);
                let mut recent = recent.filter(|(.., at)| Some(*at) > erased_at);
                let rival = recent.find(|(other, old, _)| is_rival(*other, old));
                require!(rival.is_none(), "no-rest", "{tenant} got {claim:?} just after {rival:?}");
                let serving = self.serving.iter().copied();
                let beliefs = serving.flat_map(|it| order.versions(it));
                let is_erased = |it: Version| erased_at.is_some() && it.epoch() < self.epoch;
                for (other, version) in beliefs.filter(|held| !is_erased(held.1)) {
                    let believed = history.at(other, version).map(claims_of).unwrap_or_default();
                    let rival = believed.iter().find(|old| is_rival(other, old));
                    require!(
                        rival.is_none(),
                        "early-reuse",
                        "{tenant} got {claim:?} while a gateway has {rival:?} of {other} {version}"
                    );
                }
            }
        }
        Ok(())
    }

    /// The other half of that rule: no gateway enters service on config that gives to one what has
    /// since been granted to another.
    pub fn serves(
        &mut self,
        gateway: usize,
        is_serving: bool,
        (history, order): (&History, &Order),
    ) -> Verdict {
        if !is_serving {
            self.serving.remove(&gateway);
        }
        if !is_serving || !self.serving.insert(gateway) {
            return Ok(());
        }
        for (other, version) in order.versions(gateway) {
            let believed = history.at(other, version).map(claims_of).unwrap_or_default();
            // What a restore has erased is not a former grant.
            let current = self.claims.iter().filter(|_| version.epoch() == self.epoch);
            for (tenant, claim) in current.flat_map(|(id, all)| all.iter().map(move |it| (*id, it)))
            {
                let rival =
                    believed.iter().find(|old| self.are_rivals((tenant, claim), (other, old)));
                require!(
                    rival.is_none(),
                    "early-reuse",
                    "agent {gateway} serves {rival:?} of {other} {version}, but {tenant} has {claim:?}"
                );
            }
        }
        Ok(())
    }

    /// One write may take ports from a VM that gateways keep off them, for the VM that had them before the
    /// restore. What is left of that range stays with its VM under a new id. Both rest.
    fn note_cession(&mut self, tenant: TenantId, claim: &Claim, now: Now) {
        let earlier =
            self.released.iter().filter(|(of, old, _)| *of == tenant && claim.overlaps(old));
        let is_left = earlier.clone().any(|(_, old, at)| old.holder == claim.holder && *at == now);
        if claim.is_resting && self.restored_at.is_some() && (is_left || self.had_last(claim)) {
            // A range may be ceded piece by piece.
            let was_cut = |(_, old, at): &&(_, Claim, Now)| {
                self.cessions.contains(&(tenant, old.range, *at, self.restored_at))
            };
            let wholes = earlier.clone().filter(was_cut);
            self.ceded.extend(wholes.map(|(_, old, _)| (tenant, claim.range, old.range)));
            let ceded = earlier.filter(|(.., at)| *at == now);
            self.cessions.extend(
                ceded.clone().map(|(_, old, _)| (tenant, old.range, now, self.restored_at)),
            );
            self.ceded.extend(ceded.map(|(_, old, _)| (tenant, claim.range, old.range)));
        }
    }

    /// Whether its VM has had a NAT range with some of these ports, and has lost it to a restore or in this very write.
    fn has_had_range(&self, tenant: TenantId, claim: &Claim, now: Now) -> bool {
        let is_its =
            |it: &Claim| it.holder == claim.holder && it.range.is_some() && it.overlaps(claim);
        self.former.iter().any(|(it, epoch)| *epoch < self.epoch && is_its(it))
            || self.released.iter().any(|(of, it, at)| (*of, *at) == (tenant, now) && is_its(it))
    }

    /// Whether its VM had some of these ports in an earlier epoch, and no other got them later in that epoch.
    fn had_last(&self, claim: &Claim) -> bool {
        let earlier = self.former.iter().filter(|(it, at)| *at < self.epoch && it.overlaps(claim));
        let last_holders = BTreeMap::from_iter(earlier.map(|(it, epoch)| (epoch, it.holder)));
        last_holders.values().any(|&holder| holder == claim.holder)
    }

    fn are_rivals(
        &self,
        (tenant, claim): (TenantId, &Claim),
        (other, old): (TenantId, &Claim),
    ) -> bool {
        match old.guest.unwrap_or(other) == claim.guest.unwrap_or(tenant) {
            true => {
                claim.overlaps(old)
                    && claim.is_another_range_than(old)
                    && !self.ceded.contains(&(tenant, claim.range, old.range))
            }
            false => claim.address == old.address && !self.revived.contains(&old.address),
        }
    }

    pub fn restored(&mut self, snapshot: &Snapshot, history: &History, now: Now) {
        (self.epoch, self.restored_at) = (snapshot.revision.epoch(), Some(now));
        self.revived = snapshot.globals.iter().filter_map(|(key, _)| address_in(key)).collect();
        for change in &snapshot.tenants {
            self.take_in(change.tenant, history, now, &mut Coverage::default());
        }
    }

    pub fn arrived(&self, arrival: &Arrival, history: &History) -> Verdict {
        let Arrival { party, packet, sent, connection, .. } = *arrival;
        let (sender, called) = match (sent.side, connection.callee) {
            (Side::Server, Some(callee)) => (callee.party, *callee.from.ip()),
            _ => (connection.client, *connection.to.ip()),
        };
        // A host routes a tenant's own prefixes by itself, and a stale one its former ones too.
        let stays_inside = connection.is_ipv6()
            && party.zip(sender).is_some_and(|(to, from)| to.tenant == from.tenant);
        if stays_inside {
            return Ok(());
        }
        // A guest's VM has its own project's floating IPs, and NAT ranges of its network's owner.
        let may_use = |vm: ObjectRef, address: Ipv4Addr| {
            let is_its_range = |it: &Claim| {
                (it.holder, it.address) == (vm.id, address.into()) && it.range.is_some()
            };
            self.has_had(address, history.project_of(vm), sent.at)
                || paths::is_floating_ip_of(vm.tenant, address)
                || self.former.iter().any(|it| is_its_range(&it.0))
                    && self.has_had(address, vm.tenant, sent.at)
        };
        let is_permitted = match party {
            Some(vm) if is_public(called) => may_use(vm, called),
            Some(vm) => called.is_private() && sender.is_some_and(|from| from.tenant == vm.tenant),
            None => !called.is_private(),
        };
        require!(
            is_permitted,
            "leak",
            "{sender:?} called {called} and reached {party:?}: {packet:?}"
        );
        let source = *packet.from.ip();
        let is_forged = sender.is_none() && (source.is_private() || is_public(source));
        require!(!is_forged, "spoof", "the outside posed as {source} to {party:?}: {packet:?}");
        let is_private_ipv6 = connection.is_ipv6() && source.is_private();
        require!(
            !is_private_ipv6,
            "leak",
            "{sender:?} left its tenant from a private address: {packet:?}"
        );
        let is_own = sender.is_none_or(|vm| !is_public(source) || may_use(vm, source));
        require!(is_own, "leak", "{sender:?} spoke from another's address: {packet:?}");
        Ok(())
    }

    fn has_had(&self, address: Ipv4Addr, tenant: TenantId, since: Now) -> bool {
        let mut ownerships = self.ownerships.get(&ipv6::grant_of(address)).into_iter().flatten();
        ownerships.any(|ownership| {
            ownership.tenant == tenant && ownership.ended.is_none_or(|end| since <= end)
        })
    }

    /// Notes a tenant's latest version, and returns the claims that are new in it.
    fn take_in(
        &mut self,
        tenant: TenantId,
        history: &History,
        now: Now,
        coverage: &mut Coverage,
    ) -> Vec<Claim> {
        let mut claims = history.latest(tenant).map(claims_of).unwrap_or_default();
        let before = self.claims.insert(tenant, claims.clone()).unwrap_or_default();
        let released = before.iter().filter(|claim| !claims.contains(claim));
        self.released.extend(released.map(|claim| (tenant, claim.clone(), now)));
        claims.retain(|claim| !before.contains(claim));
        for claim in &claims {
            let tenant = claim.guest.unwrap_or(tenant);
            let ownerships = self.ownerships.entry(claim.address).or_default();
            let is_grant = !self.revived.contains(&claim.address);
            for other in ownerships
                .iter_mut()
                .filter(|t| is_grant && t.tenant != tenant && t.ended.is_none())
            {
                other.ended = Some(now);
                coverage.count(match claim.address {
                    _ if claim.guest.is_some() => "sharing: public address passed to a guest",
                    IpAddr::V4(_) => "public address passed to another tenant",
                    IpAddr::V6(_) => "IPv6: prefix passed to another tenant",
                });
            }
            if !ownerships
                .iter()
                .any(|ownership| ownership.tenant == tenant && ownership.ended.is_none())
            {
                ownerships.push(Ownership { tenant, ended: None });
            }
            if claim.range.is_some() && self.former.iter().any(|(old, _)| old.overlaps(claim)) {
                coverage.count("NAT range granted again");
            }
            self.former.push((claim.clone(), self.epoch));
        }
        claims
    }
}

/// A grant stays the same one whatever its state, and a floating IP whichever VM has it.
impl PartialEq for Claim {
    fn eq(&self, other: &Self) -> bool {
        (self.address, &self.ports, self.range, self.guest)
            == (other.address, &other.ports, other.range, other.guest)
    }
}

impl Claim {
    /// The other may be a floating IP, whose ports rest too before they are a range.
    fn is_another_range_than(&self, other: &Self) -> bool {
        self.range.is_some() && self.range != other.range
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.address == other.address
            && self.ports.start() <= other.ports.end()
            && other.ports.start() <= self.ports.end()
    }
}

/// Whether this is an echo reply with a ping's own mark. A VM's reply would have another.
pub fn is_routers_answer(packet: Packet, sent: Sent) -> bool {
    packet.protocol == Protocol::Icmp && sent.side == Side::Client && packet.to.port() != 0
}

/// It comes from the public address that was called, and reaches only the socket that called.
pub fn check_routers_answer(party: Party, packet: Packet, connection: &Connection) -> Verdict {
    let Connection { client, from, to, .. } = *connection;
    let is_right = (party, packet.from, packet.to) == (client, to, from) && is_public(*to.ip());
    require!(is_right, "leak", "{party:?} got {packet:?} for {connection:?}");
    Ok(())
}

pub(super) fn claims_of(state: &State) -> Vec<Claim> {
    let mut claims = Vec::new();
    for (holder, detail) in state.ports().filter_map(|(id, it)| Some((id, it.detail.as_deref()?))) {
        for floating in &detail.floating {
            let (address, ports) = (floating.public, 0..=u16::MAX);
            claims.push(Claim {
                address,
                ports,
                range: None,
                holder,
                guest: detail.guest,
                is_resting: false,
            });
        }
        for range in &detail.ranges {
            let (ports, is_resting) =
                (range.first..=range.last, range.state == RangeState::Resting);
            claims.push(Claim {
                address: range.address,
                ports,
                range: Some(range.id),
                holder,
                guest: None,
                is_resting,
            });
        }
    }
    for (holder, address) in ipv6::prefixes(state) {
        claims.push(Claim {
            address,
            ports: 0..=u16::MAX,
            range: None,
            holder,
            guest: None,
            is_resting: false,
        });
    }
    claims
}

fn address_in(side_key: &str) -> Option<IpAddr> {
    let prefix = || side_key.strip_prefix("prefix/")?.strip_suffix("/64");
    side_key.strip_prefix("address/").or_else(prefix)?.parse().ok()
}
