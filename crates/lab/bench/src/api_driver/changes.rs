//! Makes the timeline's changes, open loop: each starts when it is due, whatever became of the
//! others, and waits only for earlier changes to its own objects.

use std::{sync::Arc, time::Instant};

use futures_util::future::{BoxFuture, FutureExt, Shared};
use meshgate_client::{Outcome, Request, StatusCode};
use meshgate_guests::{Notice, Step};
use meshgate_workload::{
    Action, Change, ChangeIx, HostIx, Micros, MoveTiming, PREPARE_LEAD, SECOND, VmIx,
};
use serde_json::{Value, json};
use tokio::{sync::SetOnce, task::JoinSet};

use super::{
    ApiDriver, Attempt, AttemptResult, InServer, Polls,
    expected::Resource,
    writer::{Write, WritePolicy},
};
use crate::clock::Clock;

/// A host need never hear of a VM that stays for less than the permitted 3 s.
const SHORT_STAY: Micros = 4 * SECOND;
/// A new port's status is read this often at first, and ever less often.
const STATUS_PAUSE: Micros = 30_000;
/// The least time from one read of a timed boot's status to the next. The timer adds up to a millisecond.
const TIMED_STATUS_GAP: Micros = 1000;

/// Ends when a change is due. An exact timer takes a thread, so the changes of one moment share it.
type Due = Shared<BoxFuture<'static, ()>>;

/// Hears what becomes of changes.
pub(crate) trait ChangeListener: Send + Sync + 'static {
    /// A step of a change happens now, or at `not_before` if that is later.
    fn step(&self, change: ChangeIx, step: Step, not_before: Micros);
    /// A [`Notice::Port`], for this VM's generators.
    fn port(&self, vm: VmIx, notice: Notice);
}

impl ApiDriver {
    /// Returns when every change has an outcome, or has been given up.
    pub async fn play(self: &Arc<Self>, clock: Clock, listener: Arc<dyn ChangeListener>) {
        let _ = self.clock.set(clock);
        let finished: Arc<Vec<SetOnce<()>>> =
            Arc::new(self.plan.changes.iter().map(|_| SetOnce::new()).collect());
        let mut running = JoinSet::new();
        let mut last_due: Option<(Micros, Due)> = None;
        for (index, change) in (0..).zip(&self.plan.changes) {
            last_due.take_if(|(at, _)| *at != change.at);
            let timer = || (change.at, clock.until_exactly(change.at).boxed().shared());
            let due = last_due.get_or_insert_with(timer).1.clone();
            clock.until(change.at.saturating_sub(PREPARE_LEAD)).await;
            let (api_driver, listener, finished) =
                (self.clone(), listener.clone(), finished.clone());
            running.spawn(async move {
                let change = api_driver.plan.change(index);
                for &earlier in &change.after {
                    finished[earlier as usize].wait().await;
                }
                let turn = ChangeRun {
                    api_driver: &api_driver,
                    listener: &*listener,
                    clock,
                    index,
                    change,
                };
                let booted = turn.take(due).await;
                let _ = finished[index as usize].set(());
                if let Some(vm) = booted {
                    tokio::join!(turn.await_active(vm), turn.read_elsewhere(vm));
                }
            });
            while running.try_join_next().is_some() {}
        }
        running.join_all().await;
    }
}

/// One change being made.
struct ChangeRun<'a> {
    api_driver: &'a ApiDriver,
    listener: &'a dyn ChangeListener,
    clock: Clock,
    index: ChangeIx,
    change: &'a Change,
}

impl ChangeRun<'_> {
    /// Returns the VM, if one has booted.
    async fn take(&self, due: Due) -> Option<VmIx> {
        let (api_driver, tenant) = (self.api_driver, self.change.tenant);
        if let Action::Move { vm, to } = self.change.action {
            self.migrate(vm, to).await;
            return None;
        }
        due.await;
        match self.change.action {
            Action::CreateTenant => _ = api_driver.create_tenant(tenant, self.policy()).await,
            Action::DeleteTenant => _ = api_driver.delete_tenant(tenant, self.policy()).await,
            action => match (self.single_write(), action) {
                (None, _) => api_driver.journal.lock().skipped += 1,
                (Some(write), Action::Boot { vm }) => return self.boot(vm, write).await,
                // Only an admin chooses a public address.
                (Some(write), Action::Claim { .. }) => _ = self.commit(write, self.policy()).await,
                (Some(write), _) => {
                    _ = self.commit(Write { is_members: true, ..write }, self.policy()).await
                }
            },
        }
        None
    }

    /// `creation` is the admin's single call. Returns the VM, if it has booted.
    async fn boot(&self, vm: VmIx, creation: Write) -> Option<VmIx> {
        let api_driver = self.api_driver;
        if api_driver.members.is_empty() {
            return self.commit(creation, self.policy()).await.then_some(vm);
        }
        api_driver.write(api_driver.unbound_port(vm)?, self.policy()).await.ok()?;
        // The port exists, so there is no way back.
        let policy = WritePolicy { gives_up: false, ..self.policy() };
        let binding = Write { needed_by: creation.needed_by, ..api_driver.first_binding(vm)? };
        self.commit(binding, policy).await.then_some(vm)
    }

    /// `None` if an earlier refusal has left nothing to do, or no way to do it.
    fn single_write(&self) -> Option<Write> {
        let (api_driver, tenant) = (self.api_driver, self.change.tenant);
        let absent = |resource| api_driver.state(resource).is_none().then_some(resource);
        let floating_of =
            |vm| api_driver.port(vm).map(|port| api_driver.expected.lock().floating_of(port));
        match self.change.action {
            Action::Boot { vm } if !self.address_is_taken(vm) => {
                let write = Write::create(tenant, vec![api_driver.creation(Resource::Port(vm))?])?;
                Some(Write { needed_by: self.needed_by(vm, api_driver.plan.vm(vm).host), ..write })
            }
            Action::Delete { vm } if floating_of(vm)?.is_none() => {
                api_driver.deletion(tenant, Resource::Port(vm))
            }
            Action::AddRule { rule } => Write::create(
                tenant,
                vec![api_driver.creation(absent(Resource::Rule(tenant, rule))?)?],
            ),
            Action::RemoveRule { rule } => {
                api_driver.deletion(tenant, Resource::Rule(tenant, rule))
            }
            Action::AddEgress { port } => Write::create(
                tenant,
                vec![api_driver.creation(absent(Resource::EgressPort(tenant, port))?)?],
            ),
            Action::RemoveEgress { port } => {
                api_driver.deletion(tenant, Resource::EgressPort(tenant, port))
            }
            Action::JoinGroup { vm, .. } => api_driver.membership(vm, true),
            Action::LeaveGroup { vm, .. } => api_driver.membership(vm, false),
            Action::AddRoute { route } => api_driver.routes(tenant, &[route], true),
            Action::RemoveRoute { route } => api_driver.routes(tenant, &[route], false),
            Action::Release { floating, vm }
                if floating_of(vm)? == Some(Resource::Floating(floating)) =>
            {
                api_driver.deletion(tenant, Resource::Floating(floating))
            }
            Action::Claim { floating, vm } if floating_of(vm)?.is_none() => {
                absent(Resource::Floating(floating))?;
                Write::create(tenant, vec![api_driver.claim(floating, vm)?])
            }
            Action::Reassign { floating, from, vm }
                if floating_of(from)? == Some(Resource::Floating(floating))
                    && floating_of(vm)?.is_none() =>
            {
                api_driver.reassignment(floating, vm)
            }
            _ => None,
        }
    }

    /// Whether a VM that was to make way for this one is still there.
    fn address_is_taken(&self, vm: VmIx) -> bool {
        let before = |vm: &VmIx| self.api_driver.predecessors.get(vm).copied();
        std::iter::successors(before(&vm), before)
            .any(|other| self.api_driver.port(other).is_some())
    }

    /// Nova's calls: prepare a binding, let the VM resume on its new host, activate the binding
    /// a little later, and delete the old one.
    async fn migrate(&self, vm: VmIx, to: HostIx) {
        let (api_driver, tenant, new) =
            (self.api_driver, self.change.tenant, self.api_driver.plan.host_name(to));
        let old = api_driver.state(Resource::Port(vm)).filter(|old| *old != new);
        let (Some(port), Some(old)) = (api_driver.port(vm), old) else {
            return api_driver.journal.lock().skipped += 1;
        };
        let bindings = format!("/v2.0/ports/{port}/bindings");
        let prepare = Request::post(&bindings, &json!({"binding": {"host": new}}));
        if !self.call_of_move(Write::new(tenant, prepare, Vec::new()), self.policy()).await {
            return;
        }
        let request = Request::put(format!("{bindings}/{new}/activate"), &json!({}));
        let sets = vec![(Resource::Port(vm), Some(new.clone()))];
        let MoveTiming { downtime, activate_after } = api_driver.plan.move_timing(self.index);
        // If the preparation was slow, the guests still need time to hear of it, and to stop.
        let resume_at = self.change.at.max(self.clock.now() + downtime + downtime / 2);
        self.listener.step(self.index, Step::Sent, resume_at);
        self.clock.until(resume_at + activate_after).await;
        // The VM has gone, so there is no way back.
        let policy = WritePolicy { gives_up: false, ..self.policy() };
        let activate =
            Write { needed_by: self.needed_by(vm, to), ..Write::new(tenant, request, sets) };
        if self.call_of_move(activate, policy).await {
            self.listener.step(self.index, Step::Saved, 0);
            let tidy = Request::delete(format!("{bindings}/{old}"));
            let _ = api_driver.write(Write::new(tenant, tidy, Vec::new()), policy).await;
        }
    }

    /// Makes and times a call that Nova waits for. Returns whether it was saved.
    async fn call_of_move(&self, write: Write, policy: WritePolicy<'_>) -> bool {
        let began = self.clock.now();
        let is_saved = self.api_driver.write(write, policy).await.is_ok();
        let mut journal = self.api_driver.journal.lock();
        let longest = journal.move_calls.entry(self.index).or_default();
        *longest = (self.clock.now() - began).max(*longest);
        is_saved
    }

    /// Makes the write that the guests must hear of. Returns whether it was saved.
    async fn commit(&self, write: Write, policy: WritePolicy<'_>) -> bool {
        let on_step = |step| self.listener.step(self.index, step, 0);
        let policy = WritePolicy { on_step: Some(&on_step), ..policy };
        if self.api_driver.write(write, policy).await.is_err() {
            return false;
        }
        if let Action::Boot { vm } = self.change.action
            && let Some(port) = self.api_driver.port(vm)
        {
            self.listener.port(vm, Notice::Port { vm, port });
        }
        on_step(Step::Saved);
        true
    }

    /// A write that was acknowledged before it was saved would be missing on another API server.
    async fn read_elsewhere(&self, vm: VmIx) {
        let (api_driver, plan) = (self.api_driver, &self.api_driver.plan);
        let Some(port) = api_driver.port(vm).filter(|_| self.change.sampled) else { return };
        let request = Request::get(format!("/v2.0/ports/{port}?fields=id"));
        let (server, outcome) =
            api_driver.servers.attempt(self.change.tenant as usize + 1, &request).await;
        if matches!(outcome, Outcome::Refused(reply) if reply.status == StatusCode::NOT_FOUND)
            && plan.host_at(vm, self.clock.now() + 1).is_some()
        {
            let missing =
                || format!("port {port} was acknowledged, and then api-{server} did not have it");
            api_driver.journal.lock().contradictions.lost_writes.add(missing);
        }
    }

    async fn await_active(&self, vm: VmIx) {
        let (api_driver, mut reads) = (self.api_driver, Vec::<Attempt>::new());
        let active_at = loop {
            self.await_next_read(reads.last()).await;
            let not_yet_at = reads.last().map_or(0, |read| read.sent_at);
            let Some(port) = api_driver.port(vm) else { break not_yet_at };
            if Instant::now() > api_driver.deadline() {
                break Micros::MAX;
            }
            let _place = match self.change.sampled {
                true => None,
                false => Some(api_driver.untimed_reads.acquire().await),
            };
            let (sent_at, request) =
                (self.clock.now(), Request::get(format!("/v2.0/ports/{port}?fields=status")));
            let (server, outcome) =
                api_driver.servers.attempt(self.change.tenant as usize, &request).await;
            let (took, result) = (self.clock.now() - sent_at, AttemptResult::Saved);
            let (change, in_server) = (Some(self.index), InServer::of(&outcome));
            let (previous, last) = (
                reads.last().copied(),
                Attempt { sent_at, took, result, server, change, in_server },
            );
            reads.push(last);
            if let Outcome::Saved(reply) = outcome
                && reply.json::<Value>().is_ok_and(|body| body["port"]["status"] == "ACTIVE")
            {
                self.listener.step(self.index, Step::Active, 0);
                let since_previous = previous.map_or(0, |it| sent_at - it.sent_at);
                let pause = since_previous.saturating_sub(previous.map_or(0, |it| it.took));
                let polls = self.change.sampled.then_some(Polls { last, pause, since_previous });
                api_driver.journal.lock().polls.extend(polls.map(|it| (self.index, it)));
                break sent_at + took;
            }
        };
        let mut journal = api_driver.journal.lock();
        journal.active_at.insert(self.index, active_at);
        journal.status_reads.extend(reads.into_iter().max_by_key(|read| read.took));
    }

    /// A timed boot's status is read at once, and then at the probes' pace, one read at a time.
    async fn await_next_read(&self, previous: Option<&Attempt>) {
        let (now, elapsed) = (self.clock.now(), self.clock.now().saturating_sub(self.change.at));
        let gap = if elapsed < SECOND { elapsed / 20 } else { elapsed / 8 };
        let due = match previous {
            _ if !self.change.sampled => now + STATUS_PAUSE.max(elapsed / 8),
            None => now,
            Some(read) => read.sent_at + TIMED_STATUS_GAP.max(gap),
        };
        self.clock.until(due).await;
    }

    fn policy(&self) -> WritePolicy<'static> {
        WritePolicy {
            change: Some(self.index),
            gives_up: !self.change.of_event,
            awaits_release: matches!(self.change.action, Action::Claim { .. }),
            on_step: None,
        }
    }

    fn needed_by(&self, vm: VmIx, host: HostIx) -> Option<HostIx> {
        let plan = &self.api_driver.plan;
        let next = plan.vm(vm).changes.iter().find(|&&change| change > self.index);
        next.is_none_or(|&next| plan.change(next).at > self.clock.now() + SHORT_STAY)
            .then_some(host)
    }
}
