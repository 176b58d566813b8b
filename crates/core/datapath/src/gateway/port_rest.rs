//! The rest of public ports after a restore of the store.
//!
//! [`hold_down`](super::hold_down) keeps an address from another tenant. This keeps its ports from another
//! VM of the same tenant. A restored store gives a NAT range or a floating IP to the VM that had it at the
//! backup, or takes it for free, while servers still answer the VM that had it since. So for one range's
//! rest a gateway carries neither unless its config from just before shows that no other VM was using it.
//! That rest is counted from when every gateway has had the restore: one that lacks it still serves the later VM.
//!
//! Of ports that it has not seen in use, it [asks the other gateways](super::port_inquiry).

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    time::Duration,
};

use meshgate_model::{Epoch, HostId, Id, ObjectRef, RANGE_REST, TenantId};
use meshgate_schema::Schema;
use meshgate_wire::packet::protocol;

use super::{
    claims::{Claim, ClaimKind},
    port_inquiry::{Finding, PortInquiry},
};
use crate::time::{Millis, Time};

/// A longer wait would let one dead gateway stop every floating IP.
const ANSWER_TIME: Millis = Millis(1_000);

/// A run of ports, and the VM that had it last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(closed)]
pub(super) struct PortUse {
    #[schema(1)]
    pub address: IpAddr,
    #[schema(2)]
    first: u16,
    #[schema(3)]
    last: u16,
    #[schema(4)]
    pub user: ObjectRef,
    /// Only a NAT range has one.
    #[schema(1001, must_understand)]
    router: Option<Id>,
}

impl PortUse {
    /// A floating IP or a forward changes VMs without a rest.
    pub fn can_move(self) -> bool {
        self.router.is_none()
    }
}

/// Who had which ports just before the last restore. It is empty once they have rested.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(super) struct PortsNote {
    /// In order, and none overlaps another.
    #[schema(1)]
    uses: Vec<PortUse>,
    /// In order: the tenants that may have used more than that, unseen by this gateway.
    #[schema(2)]
    doubted: Vec<TenantId>,
    /// The restore's.
    #[schema(3)]
    pub epoch: Epoch,
    /// In order: the tenants for which an earlier process of this gateway may have carried such a use.
    #[schema(1001, must_understand)]
    forgotten: Vec<TenantId>,
    /// Those that were enrolled just before the restore.
    #[schema(1002, must_understand)]
    pub gateways: Vec<HostId>,
    /// For each tenant in `forgotten`, how many of the highest ports it cannot have used in that way.
    #[schema(1003, must_understand)]
    unused_top_ports: Vec<u16>,
    /// In order, where those `uses` begin that were spares without a connection through this gateway.
    #[schema(1004, must_understand)]
    unused_spares: Vec<(IpAddr, u16)>,
    /// The same for the NAT ranges that it may [ask for](super::erased_ranges). The other `uses` had ended, or are
    /// from before an earlier restore, and another gateway may have served another VM on them since.
    #[schema(1005, must_understand)]
    held: Vec<(IpAddr, u16)>,
    /// It does not know how old the restore is.
    #[schema(1006, must_understand)]
    pub is_undated: bool,
    /// The time of day when it first had the restore.
    #[schema(1007, must_understand)]
    pub seen_at: Option<Duration>,
    /// Like `uses`: ports that an earlier restore still kept from a VM here. Another gateway's rest may have been over.
    #[schema(1008, must_understand)]
    withheld: Vec<PortUse>,
    /// In order, where those `uses` begin that may have ended over a rest ago, so that another VM has had them since.
    #[schema(1009, must_understand)]
    lapsed: Vec<(IpAddr, u16)>,
}

/// Those of `uses`, which are in order, that share a port with `claim`.
fn overlapping(uses: &[PortUse], claim: PortUse) -> impl Iterator<Item = &PortUse> {
    let start = uses.partition_point(|it| (it.address, it.last) < (claim.address, claim.first));
    uses[start..].iter().take_while(move |it| it.address == claim.address && it.first <= claim.last)
}

impl PortsNote {
    /// What it shows of ports that a VM has now.
    pub fn finding(&self, claim: PortUse) -> Finding {
        let owner = claim.user;
        // Another tenant's use is a matter of the whole address.
        let is_rival = |it: &PortUse| it.user != owner && it.user.tenant == owner.tenant;
        let is_doubted = self.doubted.binary_search(&owner.tenant).is_ok();
        let mut unknown = u32::from(claim.last.saturating_sub(claim.first)) + 1;
        for earlier in overlapping(&self.uses, claim) {
            if is_rival(earlier) {
                return Finding::Taken;
            }
            if is_doubted && self.lapsed.binary_search(&(earlier.address, earlier.first)).is_ok() {
                continue;
            }
            let shared =
                earlier.last.min(claim.last).saturating_sub(earlier.first.max(claim.first));
            unknown = unknown.saturating_sub(u32::from(shared) + 1);
        }
        // Routers count only the ranges that are given up, and not floating IPs or forwarded ports.
        let is_forgotten = |unused| {
            u16::MAX - claim.first >= unused
                || claim.router.is_none()
                || !self.had_ranges(claim.address)
        };
        let is_unsure = || self.unforgotten_ports(owner.tenant).is_some_and(is_forgotten);
        match () {
            () if unknown > 0 && is_doubted && is_unsure() => Finding::Unsure,
            () if overlapping(&self.withheld, claim).next().is_some() => Finding::Unseen,
            () if unknown == 0 => Finding::Own,
            () if !is_doubted => Finding::Free,
            () => Finding::Unseen,
        }
    }

    /// Whether this gateway was behind, and so may have missed a [move](PortUse::can_move).
    pub fn may_have_moved(&self, claim: PortUse) -> bool {
        claim.can_move() && self.doubted.binary_search(&claim.user.tenant).is_ok()
    }

    fn had_ranges(&self, address: IpAddr) -> bool {
        let first = self.uses.get(self.uses.partition_point(|it| it.address < address));
        first.is_some_and(|it| it.address == address && it.router.is_some())
    }

    /// For how many of a tenant's highest ports it knows what it has carried, unless it does for all.
    fn unforgotten_ports(&self, tenant: TenantId) -> Option<u16> {
        let at = self.forgotten.binary_search(&tenant).ok()?;
        Some(self.unused_top_ports.get(at).copied().unwrap_or(0))
    }

    /// Takes what VMs had just before the restore. Only unused spares are marked as spares.
    pub fn set_held(&mut self, held: &[(Claim, ObjectRef)]) {
        let ranges = held.iter().filter_map(|&it| use_of(it)).filter(|it| it.router.is_some());
        let ranges = ranges.filter(|it| self.uses.binary_search(it).is_ok());
        self.held = union(ranges.map(|it| (it.address, it.first)), &[]);
        let spares = held.iter().filter(|(claim, _)| claim.is_spare);
        self.unused_spares = union(spares.map(|(claim, _)| (claim.address, claim.first)), &[]);
    }

    /// The NAT ranges among those.
    pub fn as_ranges(&self) -> impl Iterator<Item = (Claim, ObjectRef)> {
        self.uses.iter().filter_map(|&PortUse { address, first, last, user, router }| {
            let (kind, router) = (ClaimKind::Range, router?);
            self.held.binary_search(&(address, first)).ok()?;
            let is_spare = self.unused_spares.binary_search(&(address, first)).is_ok();
            Some((Claim { address, kind, first, last, is_spare, router }, user))
        })
    }

    /// `tenants` are in order. Returns those that were doubted before.
    pub fn replace_doubted(&mut self, tenants: Vec<TenantId>) -> Vec<TenantId> {
        std::mem::replace(&mut self.doubted, tenants)
    }
}

/// The last use of each port, by its address and first port. It has at most one entry for each port.
#[derive(Clone, Debug, Default)]
struct LastUses(BTreeMap<(IpAddr, u16), (PortUse, Time)>);

impl LastUses {
    /// Replaces whatever was known of these ports.
    fn note(&mut self, new: PortUse, now: Time) {
        let below = (new.address, 0)..=(new.address, new.last);
        while let Some((&key, &(old, at))) =
            self.0.range(below.clone()).next_back().filter(|(_, (old, _))| old.last >= new.first)
        {
            self.0.remove(&key);
            if old.first < new.first {
                self.0.insert(key, (PortUse { last: new.first - 1, ..old }, at));
            }
            if old.last > new.last {
                let rest = PortUse { first: new.last + 1, ..old };
                self.0.insert((rest.address, rest.first), (rest, at));
            }
        }
        self.0.insert((new.address, new.first), (new, now));
    }
}

#[derive(Debug)]
pub(super) struct PortRest {
    time: Millis,
    releases: LastUses,
    /// When those that have rested are next forgotten.
    sweep_at: Time,
    /// When this process first heard of each tenant.
    first_seen: BTreeMap<TenantId, Time>,
    /// Of those, the ones that it heard of before its config was first current. An earlier process may have served them.
    inherited: BTreeMap<TenantId, Time>,
    has_been_current: bool,
    /// When all that earlier processes carried has rested.
    inheritance_ends: Time,
    pub inquiry: PortInquiry,
    /// Until then, what [may have moved](PortsNote::may_have_moved) waits for the other gateways' answers.
    answers_due: Option<Time>,
    /// The gateways whose answers it waits for even after that, and even if it took its config for current.
    pub ahead: Vec<HostId>,
    /// While a rest lasts, its earliest end.
    ends: Option<Time>,
    /// When the ports have rested at every gateway.
    pub rested_at: Time,
}

impl PortRest {
    /// `hold_down` is that of whole addresses.
    pub fn new(hold_down: Millis) -> Self {
        let time = hold_down.min(RANGE_REST.into());
        Self {
            time,
            releases: LastUses::default(),
            sweep_at: Time::ZERO,
            first_seen: BTreeMap::new(),
            inherited: BTreeMap::new(),
            has_been_current: false,
            inheritance_ends: Time::NEVER,
            inquiry: PortInquiry::default(),
            answers_due: None,
            ahead: Vec::new(),
            ends: None,
            rested_at: Time::NEVER,
        }
    }

    pub fn see_tenant(&mut self, tenant: TenantId, is_stale: bool, now: Time) {
        self.has_been_current |= !is_stale;
        self.inheritance_ends = self.inheritance_ends.min(now + self.time);
        self.first_seen.entry(tenant).or_insert_with(|| {
            self.inherited.extend((!self.has_been_current).then_some((tenant, now)));
            now
        });
    }

    /// Whether a VM may use these ports, for all that is known of other VMs.
    pub fn permits(&self, note: &PortsNote, claim: Claim, owner: ObjectRef) -> bool {
        use_of((claim, owner)).is_none_or(|it| match note.finding(it) {
            Finding::Own if self.answers_due.is_some() && note.may_have_moved(it) => {
                self.inquiry.is_cleared(it)
            }
            Finding::Own if it.can_move() && self.awaits_one_ahead(it) => false,
            // Unless the API servers have ended their hold-down, as for a gateway that starts on an empty disk later.
            Finding::Free if self.rested_at > Time::ZERO && self.awaits_one_ahead(it) => false,
            finding => self.inquiry.permits(it, finding),
        })
    }

    fn awaits_one_ahead(&self, ports: PortUse) -> bool {
        self.ahead.iter().any(|&it| self.inquiry.awaits(&ports, it))
    }

    /// Takes the gateways that are heard now, and were further on before the restore. Returns whether one is new.
    pub fn set_ahead(&mut self, gateways: impl Iterator<Item = HostId>, now: Time) -> bool {
        // One that still lacks the restore has been out of service for a whole rest.
        let lasts = self.ends.is_some_and(|ends| now < ends);
        let old = std::mem::replace(&mut self.ahead, gateways.filter(|_| lasts).collect());
        self.ahead.iter().any(|it| !old.contains(it))
    }

    /// Whether it may not, although no gateway knows of another VM there.
    pub fn doubts(&self, note: &PortsNote, claim: Claim, owner: ObjectRef) -> bool {
        let is_taken = |it| note.finding(it) == Finding::Taken || self.inquiry.is_taken(it);
        !self.permits(note, claim, owner) && !use_of((claim, owner)).is_some_and(is_taken)
    }

    /// Half of a rest. No gateway has ended its own by that long after this one's restore.
    pub fn half_time(&self) -> Millis {
        self.time / 2
    }

    /// Whether this gateway cannot have ended the note's rest by that time of day, if it has a clock.
    pub fn is_young(&self, note: &PortsNote, time_of_day: Option<Duration>) -> bool {
        let is_young = |(now, then): (Duration, _)| {
            now.checked_sub(then).is_some_and(|age| age < self.time.into())
        };
        time_of_day.zip(note.seen_at).is_none_or(is_young)
    }

    /// In order, all that it has heard of.
    pub fn tenants(&self) -> Vec<TenantId> {
        self.first_seen.keys().copied().collect()
    }

    pub fn release(&mut self, claim: Claim, owner: ObjectRef, lag: Millis, now: Time) {
        if now >= self.sweep_at {
            self.forget_rested(lag, now);
        }
        if let Some(released) = use_of((claim, owner)) {
            self.releases.note(released, now);
        }
    }

    fn forget_rested(&mut self, lag: Millis, now: Time) {
        self.releases.0.retain(|_, (_, at)| now < *at + self.time + lag);
        self.sweep_at = now + self.time;
    }

    /// What to remember of the config that the restore of `epoch` is about to replace. `earlier` is from the restore
    /// before. At `caught_up_at` the gateway may have missed a short use of some ports. Another gateway that is `lag`
    /// behind has served each VM for that much longer.
    pub fn note(
        &mut self,
        (claims, unused_top_ports): (
            impl Iterator<Item = (Claim, ObjectRef)>,
            impl Fn(TenantId) -> u16,
        ),
        (epoch, earlier, caught_up_at): (Epoch, &PortsNote, Option<Time>),
        (gateways, lag): (Vec<HostId>, Millis),
        now: Time,
    ) -> PortsNote {
        let memory = self.time + lag;
        self.forget_rested(lag, now);
        let mut all = self.releases.clone();
        // Through this gateway, a VM has not used what an earlier restore still keeps from it.
        let (mut used, kept): (Vec<_>, Vec<_>) = claims
            .filter_map(use_of)
            .partition(|&it| self.inquiry.permits(it, earlier.finding(it)));
        let released = self.releases.0.values().map(|(it, _)| it);
        let released = released.filter(|&&it| earlier.finding(it) == Finding::Taken);
        used.sort_unstable_by_key(|it| (it.address, it.first, it.user));
        let mut withheld = LastUses::default();
        earlier.withheld.iter().chain(released).chain(&kept).for_each(|&it| withheld.note(it, now));
        for &ports in &used {
            withheld.note(ports, now);
            withheld.0.remove(&(ports.address, ports.first));
        }
        earlier.uses.iter().for_each(|&it| all.note(it, Time::ZERO));
        used.iter().for_each(|&it| all.note(it, Time::NEVER));
        // A release that came late, or from the log, may be long past.
        let long_ago = now.saturating_sub(self.time).max(caught_up_at.unwrap_or(Time::ZERO));
        let lapsed = all.0.iter().filter(|(_, (_, at))| *at <= long_ago);

        let gap = caught_up_at.filter(|&at| now < at + memory);
        let unseen = self.first_seen.iter().filter(|&(_, &since)| Some(since) <= gap);
        let recent = self.inherited.iter().filter(|&(_, &since)| now < since + self.time);
        let forgotten = union(recent.map(|(&id, _)| id), &earlier.forgotten);
        // An earlier restore has wound back what the config says.
        let unused =
            |&id| unused_top_ports(id).min(earlier.unforgotten_ports(id).unwrap_or(u16::MAX));
        PortsNote {
            unused_top_ports: forgotten.iter().map(unused).collect(),
            lapsed: lapsed.map(|(&start, _)| start).collect(),
            uses: all.0.into_values().map(|(it, _)| it).collect(),
            doubted: union(unseen.map(|(&id, _)| id), &earlier.doubted),
            epoch,
            forgotten,
            withheld: withheld.0.into_values().map(|(it, _)| it).collect(),
            gateways: union(gateways, &earlier.gateways),
            ..PortsNote::default()
        }
    }

    pub fn begin(&mut self, now: Time) {
        (self.ends, self.rested_at) = (Some(now + self.time), Time::NEVER);
        (self.inquiry, self.answers_due) = (PortInquiry::default(), Some(now + ANSWER_TIME));
        self.ahead.clear();
    }

    pub fn all_have_restored(&mut self, now: Time) {
        self.rested_at = self.rested_at.min(now + self.time);
    }

    /// Empties the note once the rest is over. Returns whether that has changed it.
    pub fn expire(&mut self, note: &mut PortsNote, now: Time) -> bool {
        self.answers_due.take_if(|due| *due <= now);
        if self.ends.take_if(|ends| (*ends).max(self.rested_at) <= now).is_none() {
            let recalls_all = self.inheritance_ends <= now && !note.forgotten.is_empty();
            if recalls_all {
                (note.forgotten, note.unused_top_ports) = Default::default();
            }
            return recalls_all;
        }
        self.inquiry = PortInquiry::default();
        std::mem::take(note) != PortsNote::default()
    }
}

/// In order.
pub(super) fn union<T: Copy + Ord>(some: impl IntoIterator<Item = T>, others: &[T]) -> Vec<T> {
    BTreeSet::from_iter(some.into_iter().chain(others.iter().copied())).into_iter().collect()
}

pub(super) fn use_of((claim, user): (Claim, ObjectRef)) -> Option<PortUse> {
    let Claim { address, first, last, .. } = claim;
    let router = (claim.kind == ClaimKind::Range).then_some(claim.router);
    (takes_replies(claim) && first <= last).then_some(PortUse {
        address,
        first,
        last,
        user,
        router,
    })
}

/// A forwarded TCP port takes only a SYN, which answers nobody. It may have the number of another VM's UDP port.
fn takes_replies(claim: Claim) -> bool {
    !matches!(claim.kind, ClaimKind::Forward(it) if it != protocol::UDP)
}
