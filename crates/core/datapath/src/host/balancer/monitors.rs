//! The health checks of the members on this host: when each runs, and what its results add up to.
//!
//! Nothing here is saved. After a restart or a move, a member's first check decides.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::IpAddr,
    time::Duration,
};

use meshgate_model::{
    HealthReport, HostRef, Id, Monitor, ObjectRef, RangeRequest, TenantId, TokenBucket,
};
use meshgate_wire::peer::{Health, Message};

use super::{
    leases,
    probes::{Probe, Target},
};
use crate::{
    Counter,
    host::{context::Context, verdict::SideEffect},
    ports::{LocalPort, Phase},
    tables::balancers::LEASE_SLACK,
    time::{Millis, Time},
};

/// The lease for a member that has no monitor here.
const UNMONITORED_LEASE: Millis = Millis(1_000);

/// The most checks a second for one tenant on one host. Beyond that they run later.
const CHECKS_PER_S: usize = 2_000;
const CHECKS_AT_ONCE: Duration = Duration::from_millis(50);

/// So many choosers are answered as soon as a member's first check ends. Others ask again.
const MAX_WAITING: usize = 8;

/// How often the host tries again to send a check, while it lacks the guest's device or the proxy.
const RESEND_GAP: Millis = Millis(50);

/// A check that is under way.
#[derive(Clone, Copy, Debug)]
pub(super) struct Running {
    /// Its packets have this.
    pub number: u32,
    pub stage: Stage,
    pub ends_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// The host tries again at that time.
    Unsent(Time),
    Sent,
    /// It passes if nothing more is heard.
    Passing,
}

impl Running {
    fn due(&self) -> Time {
        if let Stage::Unsent(again) = self.stage { again.min(self.ends_at) } else { self.ends_at }
    }
}

#[derive(Debug)]
pub(super) struct Check {
    pub target: Target,
    pub monitor: Monitor,
    /// Oldest first. They overlap if the timeout is over the delay.
    pub running: VecDeque<Running>,
    pub is_healthy: Option<bool>,
    /// How many results in a row have differed from that.
    streak: u8,
    /// When the next check starts. The tenant's share may already have been charged for it.
    next_at: Time,
    is_paid: bool,
    due: Time,
    waiting: Vec<HostRef>,
}

impl Check {
    fn results_to_change(&self, is_healthy: bool) -> u8 {
        if is_healthy { self.monitor.fall } else { self.monitor.rise }
    }

    fn delay(&self) -> Millis {
        Millis::from_secs(self.monitor.delay_s.max(1).into())
    }

    pub fn timeout(&self) -> Millis {
        Millis::from_secs(self.monitor.timeout_s.max(1).into())
    }

    /// Once enough are under way to take the member out, another would tell nothing sooner.
    fn start_at(&self) -> Time {
        if self.running.len() < self.monitor.fall.max(1).into() {
            self.next_at
        } else {
            Time::NEVER
        }
    }

    /// Its results outlast an edit of its monitor's times and counts.
    fn goes_on_under(&self, (target, new): &(Target, Monitor)) -> bool {
        (&self.target, self.monitor.protocol, &self.monitor.http)
            == (target, new.protocol, &new.http)
    }

    /// A first check decides alone, unless the host could not send it: the agent may have just started.
    fn count(&mut self, has_passed: bool, stage: Stage) {
        let needed = match (self.is_healthy, stage) {
            (Some(is_healthy), _) => self.results_to_change(is_healthy),
            (None, Stage::Unsent(_)) if !has_passed => self.monitor.fall.max(2),
            (None, _) => 1,
        };
        self.streak = if self.is_healthy == Some(has_passed) { 0 } else { self.streak + 1 };
        if self.streak >= needed {
            (self.is_healthy, self.streak) = (Some(has_passed), 0);
        }
    }

    /// The verdict, until the first instant at which further results could change it.
    fn lease(&self, member: Id, now: Time) -> Option<Health> {
        let is_healthy = self.is_healthy?;
        let needed = self.results_to_change(is_healthy).saturating_sub(self.streak);
        let starts = needed.saturating_sub(self.running.len() as u8);
        let sure =
            starts.checked_sub(1).map(|more| self.next_at.since(now) + self.delay() * more.into());
        Some(Health { member, is_healthy, lasts: sure.unwrap_or_default() + LEASE_SLACK, open: 0 })
    }
}

#[derive(Debug, Default)]
pub struct Monitors {
    /// By member.
    pub(super) checks: BTreeMap<ObjectRef, Check>,
    /// Members, by their port, their balancer's address and the port that is checked.
    by_target: BTreeSet<(ObjectRef, IpAddr, u16, Id)>,
    /// Members, by their port, whose check waits for a sign that the guest is there.
    pub(super) awaiting_guest: BTreeSet<(ObjectRef, Id)>,
    schedule: BTreeSet<(Time, ObjectRef)>,
    shares: BTreeMap<TenantId, TokenBucket>,
}

impl Monitors {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.checks.is_empty()
    }

    /// `None` if the member is not checked here. It has no verdict until its first check has ended.
    pub fn verdict(&self, member: ObjectRef) -> Option<Option<bool>> {
        self.checks.get(&member).map(|it| it.is_healthy)
    }

    pub fn due(&self) -> Time {
        self.schedule.first().map_or(Time::NEVER, |it| it.0)
    }

    pub(super) fn members_at(&self, port: ObjectRef, vip: IpAddr, checked: u16) -> Vec<ObjectRef> {
        let found =
            self.by_target.range((port, vip, checked, Id(0))..=(port, vip, checked, Id(u64::MAX)));
        found.map(|it| ObjectRef { id: it.3, ..port }).collect()
    }

    /// Call it after any change to a check's times.
    pub(super) fn reschedule(&mut self, member: ObjectRef) {
        if let Some(check) = self.checks.get_mut(&member) {
            let time = check.running.iter().map(Running::due).fold(check.start_at(), Time::min);
            self.schedule.remove(&(std::mem::replace(&mut check.due, time), member));
            self.schedule.insert((time, member));
        }
    }

    fn set(&mut self, member: ObjectRef, wanted: Option<(Target, Monitor)>, now: Time) {
        let place = |it: &Target| (it.port, it.vip, it.called.port(), member.id);
        let old = self.checks.get(&member);
        if old.map(|it| (&it.target, &it.monitor)) == wanted.as_ref().map(|it| (&it.0, &it.1)) {
            return;
        }
        if let Some((check, new)) = self.checks.get_mut(&member).zip(wanted.as_ref())
            && check.goes_on_under(new)
        {
            check.monitor = new.1.clone();
            check.next_at = check.next_at.min(now + check.delay());
            return self.reschedule(member);
        }
        if let Some(old) = self.checks.remove(&member) {
            self.by_target.remove(&place(&old.target));
            self.awaiting_guest.remove(&(old.target.port, member.id));
            self.schedule.remove(&(old.due, member));
        }
        let Some((target, monitor)) = wanted else {
            let mut rest = self.checks.range(ObjectRef { id: Id(0), ..member }..);
            if rest.next().is_none_or(|it| it.0.tenant != member.tenant) {
                self.shares.remove(&member.tenant);
            }
            return;
        };
        self.by_target.insert(place(&target));
        let check = Check {
            target,
            monitor,
            running: VecDeque::new(),
            is_healthy: None,
            streak: 0,
            next_at: now,
            is_paid: false,
            due: now,
            waiting: Vec::new(),
        };
        self.checks.insert(member, check);
        self.reschedule(member);
    }
}

impl Monitors {
    pub(super) fn update_monitor(&mut self, member: ObjectRef, cx: &Context) {
        let wanted = Target::of(&cx.view(), member).map(|(target, it)| (target, it.clone()));
        self.set(member, wanted, cx.now);
    }

    pub fn run(&mut self, cx: &mut Context) {
        let now = cx.now;
        while let Some(&(_, member)) = self.schedule.first().filter(|it| it.0 <= now) {
            // This is how a check learns that its member, its monitor or its port has gone.
            self.update_monitor(member, cx);
            let Some(check) = self.checks.get(&member) else { continue };
            match check.running.iter().find(|it| it.due() <= now) {
                Some(&Running { number, stage, ends_at }) if ends_at <= now => {
                    self.end_check(member, number, stage == Stage::Passing, cx)
                }
                Some(&Running { number, .. }) => self.send_check(member, number, cx),
                None => self.start_check(member, cx),
            }
        }
    }

    fn start_check(&mut self, member: ObjectRef, cx: &mut Context) {
        // Nonces differ only in their high half.
        let (now, number) = (cx.now, (cx.nonces.draw() >> 32) as u32);
        let Some(check) = self.checks.get_mut(&member) else { return };
        if !std::mem::take(&mut check.is_paid) {
            let (share, clock) =
                (self.shares.entry(member.tenant).or_default(), Duration::from_millis(now.0));
            share.charge(1, CHECKS_PER_S, clock);
            if let Some(wait) = share.time_to_fill(clock).checked_sub(CHECKS_AT_ONCE) {
                (check.is_paid, check.next_at) = (true, now + wait.into());
                return self.reschedule(member);
            }
        }
        let ends_at = now + check.timeout();
        check.running.push_back(Running { number, stage: Stage::Unsent(now), ends_at });
        check.next_at = now + check.delay();
        self.send_check(member, number, cx);
    }

    fn send_check(&mut self, member: ObjectRef, number: u32, cx: &mut Context) {
        let (probe, now) = (self.send_probe(member, number, cx), cx.now);
        let Some(check) = self.checks.get_mut(&member) else { return };
        let verdict = check.is_healthy;
        let Some(running) = check.running.iter_mut().find(|it| it.number == number) else { return };
        match probe {
            Some(Probe::Sent) => return self.note_sent(member, number, cx),
            Some(Probe::Unsent) if verdict == Some(false) => {
                running.stage = Stage::Unsent(Time::NEVER)
            }
            Some(Probe::Unsent) => running.stage = Stage::Unsent(now + RESEND_GAP),
            Some(Probe::Denied) => {
                running.stage = Stage::Sent;
                self.end_check(member, number, false, cx);
            }
            // The guest is on another host, which checks it.
            None => (check.running, check.is_healthy, check.streak) = Default::default(),
        }
        self.reschedule(member);
    }

    /// The check with that number has left for its guest.
    pub fn note_sent(&mut self, member: ObjectRef, number: u32, cx: &mut Context) {
        let Some(check) = self.checks.get_mut(&member) else { return };
        let first_ends_at = check.is_healthy.is_none().then(|| cx.now + check.timeout());
        let Some(running) = check.running.iter_mut().find(|it| it.number == number) else { return };
        (running.stage, running.ends_at) = (Stage::Sent, first_ends_at.unwrap_or(running.ends_at));
        cx.effects.push(SideEffect::Count(Counter::HealthChecks));
        self.reschedule(member);
    }

    /// Takes the result of the check with that number.
    pub fn end_check(
        &mut self,
        member: ObjectRef,
        number: u32,
        has_passed: bool,
        cx: &mut Context,
    ) {
        let Some(check) = self.checks.get_mut(&member) else { return };
        let Some(at) = check.running.iter().position(|it| it.number == number) else { return };
        // Results count in order, so a check that a later one has overtaken has failed.
        if check.is_healthy.is_some() {
            (0..at).for_each(|_| check.count(false, Stage::Sent));
        }
        check.count(has_passed, check.running[at].stage);
        check.running.drain(..=at);
        let (port, waiting) = (check.target.port, std::mem::take(&mut check.waiting));
        let report =
            check.is_healthy.map(|is_healthy| HealthReport { member: member.id, is_healthy });
        if report.is_none() && !check.is_paid {
            check.next_at = cx.now;
        }
        if check.running.is_empty() {
            self.awaiting_guest.remove(&(port, member.id));
        }
        self.reschedule(member);
        let request = report.and_then(|it| request_to_save(port, it, cx));
        cx.effects.extend(request.map(|it| SideEffect::AskStore(it.into())));
        waiting.into_iter().for_each(|asker| self.answer_health(asker, member, cx));
    }

    pub(super) fn answer_health(&mut self, asker: HostRef, member: ObjectRef, cx: &mut Context) {
        self.update_monitor(member, cx);
        let (lease, port) = match self.checks.get(&member) {
            Some(check) => (check.lease(member.id, cx.now), check.target.port),
            // One of the two agents has yet to hear that a monitor has come or gone.
            None => {
                let Some(port) = active_port_of(member, cx) else { return };
                (
                    Some(Health {
                        member: member.id,
                        is_healthy: true,
                        lasts: UNMONITORED_LEASE,
                        open: 0,
                    }),
                    port,
                )
            }
        };
        match lease.map(|it| Health { open: cx.view().load_of(member).unwrap_or(0), ..it }) {
            Some(health) if Some(asker.id) == cx.config.id() => {
                leases::hear_health(port, health, cx)
            }
            Some(health) => cx.effects.push(SideEffect::Send(asker, port, Message::Health(health))),
            None => {
                let Some(check) = self.checks.get_mut(&member) else { return };
                if check.waiting.len() < MAX_WAITING && !check.waiting.contains(&asker) {
                    check.waiting.push(asker);
                }
                let is_first = check.streak == 0;
                if is_first && check.running.is_empty() && !check.is_paid {
                    self.start_check(member, cx);
                }
                if is_first {
                    ask_to_wait(asker, member, cx);
                }
            }
        }
    }
}

/// It is repeated after each check, until the config shows it.
fn request_to_save(port: ObjectRef, report: HealthReport, cx: &Context) -> Option<RangeRequest> {
    let tenant = cx.config.tenant(port.tenant)?;
    let saved = tenant.balancers.as_ref()?.member(report.member)?.is_healthy;
    let request = RangeRequest::about(port, cx.ports.find(port)?.ownership().holds, tenant.version);
    (saved != Some(report.is_healthy)).then_some(RangeRequest { health: Some(report), ..request })
}

fn active_port_of(member: ObjectRef, cx: &Context) -> Option<ObjectRef> {
    let id = cx
        .config
        .tenant(member.tenant)?
        .balancers
        .as_ref()?
        .member(member.id)
        .filter(|it| it.up)?
        .port?;
    cx.ports
        .find(ObjectRef { id, ..member })
        .filter(|it| it.phase() == Phase::Active)
        .map(LocalPort::id)
}

/// Keeps a chooser from taking a slow first check for a dead host, if the member runs and has served so far.
fn ask_to_wait(asker: HostRef, member: ObjectRef, cx: &mut Context) -> Option<()> {
    let port = active_port_of(member, cx)?;
    cx.ports.find(port)?.attachment().guest()?;
    let balancers = cx.config.tenant(member.tenant)?.balancers.as_ref()?;
    balancers.pool(balancers.member(member.id)?.pool).filter(|it| it.was_serving(member.id))?;
    if Some(asker.id) == cx.config.id() {
        leases::hear_checking(port, member.id, cx);
    } else {
        let message = Message::Checking { member: member.id };
        cx.effects.push(SideEffect::Send(asker, port, message));
    }
    Some(())
}
