//! A pool's members, and what a chooser has heard of their health.
//!
//! A member's host answers with a *lease*: its monitor's verdict, and how long that cannot change. A monitored
//! member gets a new connection only under a lease. New connections drive all asking, so an idle pool costs nothing,
//! and a dead host needs nobody to report it. A pool that goes by load has leases too, for its members' counts of connections.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    ops::Bound,
};

use meshgate_model::{Id, Member, Monitor, Pool};
use meshgate_wire::{packet::FlowKey, peer::Health};

use super::spread::{Spread, mix};
use crate::time::{Millis, Time};

/// A question that has no answer is repeated after this.
pub const ASK_GAP: Millis = Millis(50);

/// A member without a lease is passed over once so many questions have had no answer. It is then asked less often.
pub const MAX_UNANSWERED: u8 = 4;
const SILENT_GAP: Millis = Millis(1_000);

/// How long a connection waits for the members that are left out, and how soon they may all be asked again.
const RECALL_WAIT: Millis = Millis(200);
const RECALL_GAP: Millis = Millis(400);

/// How many members besides its own one new connection asks about.
const MAX_FURTHER_ASKED: usize = 8;

/// A lease lasts this much longer than its verdict is sure to, so that a chooser can use even the shortest.
pub const LEASE_SLACK: Millis = Millis(100);

/// How long a chooser goes by a member's count of connections.
const COUNT_LASTS: Millis = Millis(100);

/// What a chooser has last learnt of a member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Heard {
    #[default]
    Nothing,
    Healthy,
    Failed,
    /// Its host has not answered.
    Silent,
}

#[derive(Clone, Copy, Debug, Default)]
struct Lease {
    heard: Heard,
    until: Time,
    ask_at: Time,
    unanswered: u8,
    /// Its host's count, and the connections that this chooser has given it since it asked for that.
    open: u32,
    given_since_asked: u32,
}

/// A pool's parts come in any order, so this exists while any of them does.
#[derive(Debug, Default)]
pub struct PoolTable {
    pub config: Option<Pool>,
    monitor: Option<(Id, Monitor)>,
    members: BTreeMap<Id, (Member, Lease)>,
    by_endpoint: BTreeSet<(IpAddr, u16, Id)>,
    /// For IPv4 and for IPv6: the ordinary members, and the backups.
    spreads: [[Spread; 2]; 2],
    /// The members that are not known to be healthy, by when to ask.
    doubtful: BTreeSet<(Time, Id)>,
    /// Those of them that no connection draws, by the end of their lease.
    left_out: BTreeSet<(Time, Id)>,
    /// When those were last asked together, because leases had ended, and who has yet to answer.
    recalled: (Time, BTreeSet<Id>),
}

impl PoolTable {
    pub fn monitor(&self) -> Option<&Monitor> {
        self.monitor.as_ref().map(|it| &it.1).filter(|it| it.up)
    }

    /// Whether a connection goes to the less loaded of two members.
    pub fn goes_by_load(&self) -> bool {
        self.config.as_ref().is_some_and(|it| it.by_load)
    }

    pub fn needs_leases(&self) -> bool {
        self.monitor().is_some() || self.goes_by_load()
    }

    pub fn member(&self, id: Id) -> Option<&Member> {
        self.members.get(&id).map(|it| &it.0)
    }

    pub fn member_at(&self, address: IpAddr, port: u16) -> Option<Id> {
        let mut found =
            self.by_endpoint.range((address, port, Id(0))..=(address, port, Id(u64::MAX)));
        found.next().map(|it| it.2)
    }

    /// How many members it has.
    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn newest_member(&self) -> Id {
        self.members.last_key_value().map_or(Id(0), |it| *it.0)
    }

    /// Oldest first.
    pub fn members_after(&self, id: Id) -> impl Iterator<Item = Id> {
        self.members.range((Bound::Excluded(id), Bound::Unbounded)).map(|it| *it.0)
    }

    /// `None` if they leave that member.
    pub fn port_that_keeps_datagrams(&self, member: Id) -> Option<Id> {
        self.member(member).filter(|it| it.up && !self.is_out(member))?.port
    }

    /// Whether a member that was once picked for this tuple may get it again unasked, although its flow may have ended.
    pub fn may_reopen(&self, key: &FlowKey, id: Id) -> bool {
        let persists = self.config.as_ref().is_some_and(|it| it.by_source);
        self.member(id).is_some_and(|it| it.weight > 0 && !it.is_backup)
            && (!persists || self.candidates(key).contains(&Some(id)))
    }

    /// Whether a monitored member fails its checks, or its host is silent.
    pub fn is_out(&self, id: Id) -> bool {
        self.monitor().is_some()
            && self
                .members
                .get(&id)
                .is_some_and(|it| !matches!(it.1.heard, Heard::Nothing | Heard::Healthy))
    }

    /// Whether each of these members is out. One that has yet to answer is left out, and so is a verdict that has run out.
    pub fn verdicts(&self, members: &[Id], now: Time) -> Vec<(Id, bool)> {
        let is_known = |id: &&Id| {
            self.monitor().is_none() || self.members.get(id).is_none_or(|it| now < it.1.until)
        };
        members.iter().filter(is_known).map(|&id| (id, self.is_out(id))).collect()
    }

    /// Whether [`poll`](Self::poll) has anyone to ask, for a connection that has this member.
    pub fn needs_poll(&self, id: Id, now: Time) -> bool {
        self.needs_leases()
            && (self.is_due(id, now) || self.doubtful.first().is_some_and(|it| it.0 <= now))
    }

    fn is_due(&self, id: Id, now: Time) -> bool {
        self.members.get(&id).is_some_and(|it| it.1.ask_at <= now)
    }

    /// Whether a new connection may go by [`pick`](Self::pick) now. If not, [`poll`](Self::poll) and pick again.
    pub fn has_leases(&self, key: &FlowKey, picked: Id, now: Time) -> bool {
        let is_valid = |it: &Lease| it.heard == Heard::Healthy && now < it.until;
        let has_lease = |id| self.members.get(&id).is_some_and(|it| is_valid(&it.1));
        match self.goes_by_load() {
            _ if (self.needs_recall(now) || self.awaits_recall(now)) && self.needs_all(picked) => {
                false
            }
            true => self.candidates(key).into_iter().flatten().all(has_lease),
            false => self.monitor().is_none() || has_lease(picked),
        }
    }

    /// Whether this pick would be wrong if a member that is left out were back. A mere share of the hash can wait.
    fn needs_all(&self, picked: Id) -> bool {
        self.config.as_ref().is_some_and(|it| it.by_source || it.by_load)
            || self.member(picked).is_some_and(|it| it.is_backup)
    }

    fn needs_recall(&self, now: Time) -> bool {
        self.left_out.first().is_some_and(|it| it.0 <= now) && now >= self.recalled.0 + RECALL_GAP
    }

    fn awaits_recall(&self, now: Time) -> bool {
        !self.recalled.1.is_empty() && now < self.recalled.0 + RECALL_WAIT
    }

    /// The members that are left out by a lease that has ended. They stay out unless they answer.
    fn recall(&mut self, now: Time) -> Vec<Id> {
        let ended =
            Vec::from_iter(self.left_out.iter().take_while(|it| it.0 <= now).map(|it| it.1));
        for &id in &ended {
            self.note_question(id, now);
            self.edit_lease(id, |it| it.until = now + SILENT_GAP * 2);
        }
        self.recalled = (now, ended.iter().copied().collect());
        ended
    }

    /// The one or two members that may get a new connection, among those of its IP version.
    pub fn candidates(&self, key: &FlowKey) -> [Option<Id>; 2] {
        let draw = |spread: &Spread| match self.goes_by_load() {
            true => spread.pick_two(self.hash(key)),
            false if self.config.as_ref().is_some_and(|it| it.by_source) => {
                Some((spread.pick_from_all(self.hash(key))?, None))
            }
            false => Some((spread.pick(self.hash(key))?, None)),
        };
        let drawn = self.spreads[usize::from(key.source.is_ipv6())].iter().find_map(draw);
        drawn.map_or([None; 2], |(first, second)| [Some(first), second])
    }

    /// Of those, the one with fewer connections for its weight.
    pub fn pick(&self, key: &FlowKey) -> Option<Id> {
        let [first, second] = self.candidates(key);
        let load = |of: Option<Id>, beside: Option<Id>| {
            let weight = self.member(beside?)?.weight;
            Some(u64::from(self.members.get(&of?)?.1.open) * u64::from(weight))
        };
        second.filter(|_| load(second, first) < load(first, second)).or(first)
    }

    /// This chooser has given a member a connection.
    pub fn note_pick(&mut self, id: Id) {
        if self.goes_by_load()
            && let Some((_, lease)) = self.members.get_mut(&id)
        {
            lease.open = lease.open.saturating_add(1);
            lease.given_since_asked = lease.given_since_asked.saturating_add(1);
        }
    }

    /// The first candidate before the member `first_new` was made.
    pub fn pick_before(&self, key: &FlowKey, first_new: Id) -> Option<Id> {
        self.spreads[usize::from(key.source.is_ipv6())]
            .iter()
            .find_map(|it| it.pick_before(self.hash(key), first_new))
    }

    /// The members to ask about for the sake of a connection, which has a `member` or waits for one. Each comes
    /// with its port.
    pub fn poll(&mut self, key: &FlowKey, member: Option<Id>, now: Time) -> Vec<(Id, Id)> {
        if !self.needs_leases() {
            return Vec::new();
        }
        let recalls = member.is_none()
            && self.needs_recall(now)
            && self.pick(key).is_some_and(|it| self.needs_all(it));
        let mut asked = if recalls { self.recall(now) } else { Vec::new() };
        // Twice, because the first may find its member silent, and the connection then waits for another.
        for _ in 0..2 {
            for own in member.map_or_else(|| self.candidates(key), |it| [Some(it), None]) {
                let own = own.filter(|&id| self.is_due(id, now));
                asked.extend(own.inspect(|&id| self.note_question(id, now)));
            }
        }
        for _ in 0..MAX_FURTHER_ASKED {
            let Some(&(_, id)) = self.doubtful.first().filter(|it| it.0 <= now) else { break };
            self.note_question(id, now);
            asked.push(id);
        }
        asked.into_iter().filter_map(|id| Some((id, self.member(id)?.port?))).collect()
    }

    fn note_question(&mut self, id: Id, now: Time) {
        self.edit_lease(id, |lease| {
            let is_silent = lease.heard == Heard::Silent
                || lease.unanswered >= MAX_UNANSWERED && now >= lease.until;
            if is_silent {
                (lease.heard, lease.until) = (Heard::Silent, now + SILENT_GAP * 2);
            }
            lease.ask_at = now + if is_silent { SILENT_GAP } else { ASK_GAP };
            lease.given_since_asked = 0;
            lease.unanswered = lease.unanswered.saturating_add(1);
        });
    }

    /// Takes an answer. Returns whether a connection may have waited for it.
    pub fn hear(&mut self, Health { member, is_healthy, lasts, open }: Health, now: Time) -> bool {
        let mut is_news = false;
        if self.needs_leases() {
            let lasts = lasts.min(self.longest_lease(is_healthy));
            self.edit_lease(member, |lease| {
                let heard = if is_healthy { Heard::Healthy } else { Heard::Failed };
                is_news = lease.heard != heard || now >= lease.until;
                let ask_at = now.saturating_add(lasts / 2);
                let until = now.saturating_add(lasts);
                let open = open.saturating_add(lease.given_since_asked);
                *lease = Lease { heard, until, ask_at, unanswered: 0, open, ..*lease };
            });
        }
        is_news | (self.recalled.1.remove(&member) && self.recalled.1.is_empty())
    }

    /// The member's host may still have an earlier monitor. And a first check decides alone, so a failure can end at any time.
    fn longest_lease(&self, is_healthy: bool) -> Millis {
        match self.monitor() {
            _ if !is_healthy => SILENT_GAP * 2,
            Some(it) if !self.goes_by_load() => {
                Millis::from_secs(it.delay_s.max(1).into()) * it.fall.max(1).into() + LEASE_SLACK
            }
            _ => COUNT_LASTS,
        }
    }

    /// The member's host is there, and has no verdict yet. Its guest may hang, so it is waited for only if no other member would be right.
    pub(super) fn hear_checking(&mut self, id: Id) {
        let Some(member) = self.member(id) else { return };
        let is_last =
            self.spreads[usize::from(member.address.is_ipv6())][0].pick_two(0) == Some((id, None));
        if is_last || self.config.as_ref().is_some_and(|it| it.by_source) {
            self.edit_lease(id, |lease| lease.unanswered = 0);
        }
    }

    /// Whether a monitored member has had connections until now: it was last saved as healthy, or is older than its monitor.
    pub fn was_serving(&self, id: Id) -> bool {
        let is_older = self.monitor.as_ref().is_some_and(|it| id < it.0);
        self.member(id).is_some_and(|it| it.is_healthy.unwrap_or(is_older))
    }

    /// Another chooser has just picked this member. If it is out here, its host must say so again.
    pub(super) fn doubt_failure(&mut self, member: Id) {
        if self.is_out(member) {
            self.edit_lease(member, |lease| *lease = Lease::default());
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.config.is_none() && self.monitor.is_none() && self.members.is_empty()
    }

    /// Leases follow from a monitor's times, so they end with it.
    pub(super) fn set_monitor(&mut self, id: Id, monitor: Option<Monitor>) {
        // One update may bring a monitor before it deletes the last.
        if monitor.is_some() || self.monitor.as_ref().is_some_and(|it| it.0 == id) {
            self.monitor = monitor.map(|it| (id, it));
            self.end_leases();
        }
    }

    pub(super) fn set_config(&mut self, pool: Pool) {
        if pool.by_load != self.goes_by_load() {
            self.end_leases();
        }
        self.config = Some(pool);
    }

    fn end_leases(&mut self) {
        for member in Vec::from_iter(self.members_after(Id(0))) {
            self.edit_lease(member, |lease| *lease = Lease::default());
        }
    }

    /// Returns what it replaces.
    pub(super) fn set_member(&mut self, id: Id, member: Option<Member>) -> Option<Member> {
        self.index(id, false);
        let old = self.members.remove(&id);
        if let Some((old, _)) = &old {
            self.by_endpoint.remove(&(old.address, old.protocol_port, id));
        }
        if let Some(member) = member {
            let checked = |it: &Member| (it.port, it.monitor_address, it.monitor_port);
            let kept = old.as_ref().filter(|old| checked(&old.0) == checked(&member));
            self.by_endpoint.insert((member.address, member.protocol_port, id));
            self.members.insert(id, (member, kept.map(|it| it.1).unwrap_or_default()));
            self.index(id, true);
        }
        old.map(|it| it.0)
    }

    fn edit_lease(&mut self, id: Id, edit: impl FnOnce(&mut Lease)) {
        self.index(id, false);
        self.members.entry(id).and_modify(|it| edit(&mut it.1));
        self.index(id, true);
    }

    fn index(&mut self, id: Id, is_in: bool) {
        let takes_connections = |it: &Member| it.up && it.port.is_some() && it.weight > 0;
        let Some((member, lease)) = self.members.get(&id).filter(|it| takes_connections(&it.0))
        else {
            return;
        };
        if matches!(lease.heard, Heard::Failed | Heard::Silent) {
            match is_in {
                true => self.left_out.insert((lease.until, id)),
                false => self.left_out.remove(&(lease.until, id)),
            };
        } else {
            self.spreads[usize::from(member.address.is_ipv6())][usize::from(member.is_backup)].set(
                id,
                (member.block, member.weight),
                is_in,
            );
        }
        if is_in && lease.heard != Heard::Healthy {
            self.doubtful.insert((lease.ask_at, id));
        } else {
            self.doubtful.remove(&(lease.ask_at, id));
        }
    }

    /// Agents of all releases should agree on it, or gateways must search for their connections.
    fn hash(&self, key: &FlowKey) -> u64 {
        let address = match key.source {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => address.to_bits(),
        };
        let by_source = self.config.as_ref().is_some_and(|it| it.by_source);
        let port = if by_source { 0 } else { key.source_port.into() };
        [(address >> 64) as u64, address as u64, port]
            .into_iter()
            .fold(0, |hash, word| mix(hash ^ word))
    }
}
