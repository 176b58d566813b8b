//! The health checks of the members on this host: when each runs, and what its results add up to.
//!
//! Nothing here is saved. After a restart or a move, a member's first check decides.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    time::Duration,
};

use meshgate_model::{
    HealthReport, HostRef, Id, Monitor, ObjectRef, RangeRequest, TenantId, TokenBucket,
};

use super::{Event, probes::Target};
use crate::{
    Counter, Sink,
    balancer::Health,
    host::{executor::Executor, queue::Wait},
    migration::Message,
    ports::{LocalPort, Phase},
    time::{Millis, Time},
};

/// A lease lasts this much longer than its verdict is sure to, so that a chooser can use even the shortest.
const LEASE_SLACK: Millis = Millis(100);

/// The lease for a member that has no monitor here.
const UNMONITORED_LEASE: Millis = Millis(1_000);

/// The most checks a second for one tenant on one host. Beyond that they run later.
const CHECKS_PER_S: usize = 2_000;
const CHECKS_AT_ONCE: Duration = Duration::from_millis(50);

/// So many choosers are answered as soon as a member's first check ends. Others ask again.
const MAX_WAITING: usize = 8;

#[derive(Debug)]
pub(super) struct Check {
    pub target: Target,
    pub monitor: Monitor,
    /// The check that is under way. Its packets have this number.
    pub running: Option<u32>,
    /// Whether that passes if nothing more is heard.
    pub passes_in_silence: bool,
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

    fn count(&mut self, has_passed: bool) {
        self.streak = if self.is_healthy == Some(has_passed) { 0 } else { self.streak + 1 };
        if self.is_healthy.is_none_or(|it| self.streak >= self.results_to_change(it)) {
            (self.is_healthy, self.streak) = (Some(has_passed), 0);
        }
    }

    /// The verdict, until the first instant at which further results could change it.
    fn lease(&self, member: Id, now: Time) -> Option<Health> {
        let is_healthy = self.is_healthy?;
        let needed = self.results_to_change(is_healthy).saturating_sub(self.streak);
        let starts = needed.saturating_sub(self.running.is_some().into());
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
    /// When to retry each tenant's connections that wait for a member.
    retries: BTreeMap<TenantId, Time>,
}

impl Monitors {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.checks.is_empty()
    }

    pub fn due(&self) -> Time {
        let retries = self.retries.values().copied();
        retries.chain(self.schedule.first().map(|it| it.0)).min().unwrap_or(Time::NEVER)
    }

    pub(super) fn retry_at(&mut self, tenant: TenantId, time: Time) {
        self.retries.entry(tenant).and_modify(|it| *it = time.min(*it)).or_insert(time);
    }

    pub(super) fn members_at(&self, port: ObjectRef, vip: IpAddr, checked: u16) -> Vec<ObjectRef> {
        let found =
            self.by_target.range((port, vip, checked, Id(0))..=(port, vip, checked, Id(u64::MAX)));
        found.map(|it| ObjectRef { id: it.3, ..port }).collect()
    }

    pub(super) fn wake(&mut self, member: ObjectRef, time: Time) {
        if let Some(check) = self.checks.get_mut(&member) {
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
            running: None,
            passes_in_silence: false,
            is_healthy: None,
            streak: 0,
            next_at: now,
            is_paid: false,
            due: now,
            waiting: Vec::new(),
        };
        self.checks.insert(member, check);
        self.wake(member, now);
    }
}

impl Executor {
    pub(super) fn update_monitor(&mut self, member: ObjectRef) {
        let wanted = Target::of(&self.view(), member).map(|(target, it)| (target, it.clone()));
        self.monitors.set(member, wanted, self.now);
    }

    pub fn run_monitors(&mut self, sink: &mut dyn Sink) {
        let now = self.now;
        for (tenant, _) in self.monitors.retries.extract_if(.., |_, due| *due <= now) {
            self.queues.retry_waiting_for(Wait::Member(tenant));
        }
        while let Some(&(_, member)) = self.monitors.schedule.first().filter(|it| it.0 <= now) {
            // This is how a check learns that its member, its monitor or its port has gone.
            self.update_monitor(member);
            match self.monitors.checks.get(&member) {
                Some(&Check { running: Some(number), passes_in_silence, .. }) => {
                    self.end_check(member, number, passes_in_silence, sink)
                }
                Some(_) => self.start_check(member, sink),
                None => {}
            }
        }
        self.drain(sink);
    }

    fn start_check(&mut self, member: ObjectRef, sink: &mut dyn Sink) {
        let (now, number) = (self.now, self.nonces.draw() as u32);
        let Some(check) = self.monitors.checks.get_mut(&member) else { return };
        if !std::mem::take(&mut check.is_paid) {
            let (share, clock) = (
                self.monitors.shares.entry(member.tenant).or_default(),
                Duration::from_millis(now.0),
            );
            share.charge(1, CHECKS_PER_S, clock);
            if let Some(wait) = share.time_to_fill(clock).checked_sub(CHECKS_AT_ONCE) {
                check.is_paid = true;
                return self.monitors.wake(member, now + wait.into());
            }
        }
        (check.running, check.passes_in_silence, check.next_at) =
            (Some(number), false, now + check.delay());
        let timeout = check.timeout();
        self.monitors.wake(member, now + timeout);
        match self.send_probe(member, number, sink) {
            Some(true) => self.output.stats.count(Counter::HealthChecks),
            Some(false) => self.end_check(member, number, false, sink),
            // The guest is on another host, which checks it.
            None => {
                let Some(check) = self.monitors.checks.get_mut(&member) else { return };
                (check.running, check.is_healthy) = (None, None);
                let next_at = check.next_at;
                self.monitors.wake(member, next_at);
            }
        }
    }

    /// Takes the result of the check with that number.
    pub fn end_check(
        &mut self,
        member: ObjectRef,
        number: u32,
        has_passed: bool,
        sink: &mut dyn Sink,
    ) {
        let check = self.monitors.checks.get_mut(&member);
        let Some(check) = check.filter(|it| it.running == Some(number)) else { return };
        check.running = None;
        check.count(has_passed);
        let (port, next_at, waiting) =
            (check.target.port, check.next_at, std::mem::take(&mut check.waiting));
        let report = HealthReport { member: member.id, is_healthy: check.is_healthy == Some(true) };
        self.monitors.awaiting_guest.remove(&(port, member.id));
        self.monitors.wake(member, next_at);
        self.request_to_save(port, report).into_iter().for_each(|it| sink.ask_ranges(it));
        waiting.into_iter().for_each(|asker| self.answer_health(asker, member, sink));
    }

    /// It is repeated after each check, until the config shows it.
    fn request_to_save(&self, port: ObjectRef, report: HealthReport) -> Option<RangeRequest> {
        let tenant = self.config.tenant(port.tenant)?;
        let saved = tenant.balancers.as_ref()?.member(report.member)?.is_healthy;
        let request =
            RangeRequest::about(port, self.ports.find(port)?.ownership().holds, tenant.version);
        (saved != Some(report.is_healthy))
            .then_some(RangeRequest { health: Some(report), ..request })
    }

    fn active_port_of(&self, member: ObjectRef) -> Option<ObjectRef> {
        let id = self
            .config
            .tenant(member.tenant)?
            .balancers
            .as_ref()?
            .member(member.id)
            .filter(|it| it.up)?
            .port?;
        self.ports
            .find(ObjectRef { id, ..member })
            .filter(|it| it.phase() == Phase::Active)
            .map(LocalPort::id)
    }

    pub(super) fn answer_health(&mut self, asker: HostRef, member: ObjectRef, sink: &mut dyn Sink) {
        self.update_monitor(member);
        let (lease, port) = match self.monitors.checks.get(&member) {
            Some(check) => (check.lease(member.id, self.now), check.target.port),
            // One of the two agents has yet to hear that a monitor has come or gone.
            None => {
                let Some(port) = self.active_port_of(member) else { return };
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
        match lease.map(|it| Health { open: self.view().load_of(member).unwrap_or(0), ..it }) {
            Some(health) if Some(asker.id) == self.config.id() => {
                self.balancer_event(Event::Heard(port, health), sink)
            }
            Some(health) => {
                self.output.state_message(&self.config, asker, port, &Message::Health(health), sink)
            }
            None => {
                let Some(check) = self.monitors.checks.get_mut(&member) else { return };
                if check.waiting.len() < MAX_WAITING && !check.waiting.contains(&asker) {
                    check.waiting.push(asker);
                }
                if check.running.is_none() && !check.is_paid {
                    self.start_check(member, sink);
                }
            }
        }
    }
}
