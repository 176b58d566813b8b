//! One tenant's writes on one server: the transactions in flight, and a queue for the next.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use meshgate_model::{Link, Outcome, Refusal, Revision, TenantId, Transaction, Version};
use meshgate_neutron::{Error, Response, Steps, Tenant};

use super::{
    ANSWER_TIME, Answer, Position, Scope, Work, Write,
    addresses::Written,
    batch::{Batch, Decision, Finished},
    contention::{Contention, Move},
    doubts::Doubts,
    jobs::{Job, Jobs},
    pace::Pace,
    rates::{Payers, Percent},
    unobserved::Unobserved,
};
use crate::{
    RequestContext, Settings, View,
    global::{GlobalKey, SavedReply, Ticket},
};

/// A write that has waited this long is refused, rather than sent with no time left to hear back.
const QUEUE_TIME: Duration = Duration::from_millis(4000);
/// A write waits this long for a host to end a conflict. That leaves time to save its refusal under its key.
const PATIENCE: Duration = Duration::from_millis(3000);
/// A [pipelined](WriteQueue::pipelined) queue has at most this many transactions in flight.
const MAX_IN_FLIGHT: usize = 3;

/// What a write queue needs from the store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Commit this, and call [`WriteQueue::on_outcome`].
    Commit(Transaction),
    /// Read the store's revision through a majority, and call [`WriteQueue::on_confirmed`].
    Confirm,
    /// Commit this. The outcome does not matter.
    Announce(Transaction),
}

/// One tenant's writes on one server. `T` is whatever leads an answer back to its client.
///
/// After any call, and after any new view while it [`awaits_view`](Self::awaits_view), call
/// [`poll`](Self::poll) until it gives nothing, and then [`answers`](Self::answers).
pub struct WriteQueue<T> {
    tenant: TenantId,
    rates: Payers,
    /// As of the last decision.
    is_lender: bool,
    pace: Pace,
    /// The latest time that it was told.
    now: Duration,
    queue: Jobs<T>,
    /// Oldest first. Each builds on the one before.
    in_flight: VecDeque<InFlight<T>>,
    is_pipelined: bool,
    batch_size: usize,
    /// No further transaction may follow those in flight.
    must_drain: bool,
    /// Jobs that would write nothing. Each waits until a read shows that the view has every write
    /// which was acknowledged before the job came.
    awaiting_read: Vec<(Check, Job<T>)>,
    /// Jobs that wait for word from a host, each with its refusal and the doubts behind that. They are decided
    /// again only once those have changed, since that takes turns from other writes.
    postponed: Vec<(Job<T>, Response, Doubts)>,
    /// As of the last poll.
    doubts: Doubts,
    /// The last compare-and-swap failed at this version. Retry when the cache has passed it, or after
    /// a linearizable read, in case a global key was the cause.
    conflict: Option<(Check, Version)>,
    confirming: bool,
    /// Changes that this queue has saved and that the cache has not observed yet.
    unobserved: Option<Unobserved>,
    contention: Contention,
    answers: Vec<(T, Answer)>,
}

struct InFlight<T> {
    jobs: Vec<(Job<T>, Response)>,
    base: Version,
    tenant: Tenant,
    saved_replies: Vec<SavedReply>,
    written: Written,
    cost: usize,
    mark: u64,
    /// It was sent while another was in flight.
    is_ahead: bool,
    /// One before it may not have been saved.
    is_orphan: bool,
}

/// How far a wait for a current view has got.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Check {
    Wanted,
    Asked,
    Until(Revision),
}

impl Check {
    fn is_met(self, view: &View) -> bool {
        matches!(self, Self::Until(revision) if revision <= view.revision)
    }
}

impl<T> WriteQueue<T> {
    /// An idle write queue.
    pub fn new(tenant: TenantId) -> Self {
        Self {
            tenant,
            rates: Payers::default(),
            is_lender: false,
            pace: Pace::default(),
            now: Duration::ZERO,
            queue: Jobs::new(),
            in_flight: VecDeque::new(),
            is_pipelined: false,
            batch_size: 0,
            must_drain: false,
            awaiting_read: Vec::new(),
            postponed: Vec::new(),
            doubts: Doubts::default(),
            conflict: None,
            confirming: false,
            unobserved: None,
            contention: Contention::default(),
            answers: Vec::new(),
        }
    }

    /// One that also takes [`poll_ahead`](Self::poll_ahead).
    pub fn pipelined(tenant: TenantId) -> Self {
        Self { is_pipelined: true, ..Self::new(tenant) }
    }

    /// Lets its next transactions have so many records, if that is more than they would.
    pub fn set_batch_size(&mut self, records: usize) {
        self.batch_size = records;
    }

    /// Takes a write that reached the server at `came`. It gets exactly one answer.
    pub fn submit(&mut self, write: Write, client: T, came: Duration, settings: &Settings) {
        self.now = self.now.max(came);
        // A later write may have been charged while this one waited for the store.
        let now = self.now;
        let mut take =
            || self.rates.with(write.work.payer(), now, |it| it.take_request(settings, now));
        let allowed = if write.limited { take() } else { Ok(()) };
        if let Err(refusal) = allowed.and_then(|()| self.check_debt(&write)) {
            return self.answers.push((client, refusal));
        }
        let client = Some(client);
        self.queue.push_back(Job {
            write,
            client,
            came,
            confirmed: false,
            is_patient: true,
            alone: false,
            relied_on: Vec::new(),
            contested: None,
        });
    }

    /// The answers that are ready.
    pub fn answers(&mut self) -> impl Iterator<Item = (T, Answer)> {
        self.answers.drain(..)
    }

    /// Whether a move is among the writes that wait.
    pub fn has_moves(&self) -> bool {
        self.queue.has_moves() || self.awaiting_read.iter().any(|(_, job)| job.write.work.is_move())
    }

    /// How many writes wait for a transaction.
    pub fn waiting(&self) -> usize {
        self.queue.len()
    }

    /// What the transactions in flight cost the store: their keys and their KiB, added up.
    pub fn cost_in_flight(&self) -> Option<usize> {
        self.in_flight.iter().map(|it| it.cost).reduce(|sum, cost| sum + cost)
    }

    /// For how long an idle queue must be kept, because it remembers what its tenant has used.
    pub fn time_to_forget(&self, now: Duration) -> Duration {
        self.rates.time_to_forget(now).max(self.pace.costly_for(now))
    }

    /// Whether its writes have lately been costly to decide, however small they looked.
    pub fn is_costly(&self) -> bool {
        !self.pace.costly_for(self.now).is_zero()
    }

    /// Whether the last poll stopped only to let others run. If so, poll again soon.
    pub fn has_paused(&self) -> bool {
        self.pace.is_cut_short && self.in_flight.is_empty() && !self.queue.is_empty()
    }

    /// Whether it has nothing to do or to wait for.
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
            && !self.confirming
            && !self.awaits_view()
            && self.postponed.is_empty()
    }

    /// Whether a newer view may let it go on.
    pub fn awaits_view(&self) -> bool {
        self.in_flight.is_empty() && !(self.queue.is_empty() && self.awaiting_read.is_empty())
    }

    /// Whether it holds a copy of its tenant, which a poll frees once the view has caught up.
    pub fn is_ahead_of_view(&self) -> bool {
        self.in_flight.is_empty() && self.unobserved.is_some()
    }

    /// Whether other servers have lately written the tenant too. If so, poll it after every new view.
    ///
    /// It takes the time, since an idle queue gets no ticks, and would stay contested for ever.
    pub fn is_contested(&self, now: Duration) -> bool {
        self.contention.is_contested(now)
    }

    /// Takes back the writes in flight, if the view shows that another server has written the version that the
    /// first of them needs. Returns whether it did, in which case their outcomes must not be given.
    pub fn take_back_lost(&mut self, context: RequestContext<'_>) -> bool {
        let stored = context.view.tenant(self.tenant).map(Tenant::head);
        let is_lost = self.in_flight.front().zip(stored).is_some_and(|(first, stored)| {
            stored.version == first.tenant.head().version
                && stored.writer != context.settings.server
        });
        if is_lost {
            let jobs = Vec::from_iter(self.in_flight.drain(..).flat_map(|it| it.jobs));
            self.requeue(jobs.into_iter().map(|(job, _)| job));
            self.contention.on_conflict(self.now);
        }
        is_lost
    }

    /// The next thing to ask of the store.
    pub fn poll(&mut self, context: RequestContext<'_>) -> Option<Step> {
        self.poll_within(Scope::All, context)
    }

    /// The same, for a turn that a [`Scheduler`](super::Scheduler) has given.
    pub fn poll_within(&mut self, scope: Scope, context: RequestContext<'_>) -> Option<Step> {
        self.doubts = Doubts::of(context.view);
        let step = self.in_flight.is_empty().then(|| self.next_batch(scope, context)).flatten();
        step.or_else(|| self.ask_to_confirm())
    }

    /// Whether [`poll_ahead`](Self::poll_ahead) may give anything.
    pub fn can_go_ahead(&self) -> bool {
        self.is_pipelined
            && (1..MAX_IN_FLIGHT).contains(&self.in_flight.len())
            && self.contention.may_go_ahead()
            && !(self.must_drain || self.queue.is_empty())
    }

    /// A transaction to commit beside those in flight. It is saved only if they are. Give their outcomes
    /// to [`on_outcome`](Self::on_outcome) in the order in which they were made.
    pub fn poll_ahead(&mut self, context: RequestContext<'_>) -> Option<Transaction> {
        self.catch_up(context.view);
        self.must_drain |= !self.contention.is_my_turn(self.tenant, context);
        self.can_go_ahead().then(|| self.decide_on_own_changes(Scope::All, context))?
    }

    fn next_batch(&mut self, scope: Scope, context: RequestContext<'_>) -> Option<Step> {
        let view = context.view;
        (self.pace.is_cut_short, self.must_drain) = (false, false);
        self.catch_up(view);
        let announce = |ticket: Ticket| {
            let globals = vec![GlobalKey::Ticket.holding(Some(&ticket))];
            Step::Announce(Transaction { basis: view.revision, globals, ..Transaction::default() })
        };
        if self.conflict.is_some() {
            return None;
        }
        if !self.queue.is_empty() {
            match self.contention.next_move(self.tenant, self.now, context) {
                Move::Write => {}
                Move::Ask(ticket) => return Some(announce(ticket)),
                Move::Wait => return None,
            }
            if let Some(transaction) = self.decide_on_own_changes(scope, context) {
                return Some(Step::Commit(transaction));
            }
        }
        let is_done = self.queue.is_empty();
        is_done.then(|| self.contention.pass(self.tenant, context))?.map(announce)
    }

    fn decide_on_own_changes(
        &mut self,
        scope: Scope,
        context: RequestContext<'_>,
    ) -> Option<Transaction> {
        if self.unobserved.is_none() && self.in_flight.is_empty() {
            return self.decide(scope, context);
        }
        let mut view = context.view.clone();
        self.unobserved.iter().for_each(|it| it.add_to(&mut view));
        self.in_flight.iter().for_each(|it| it.written.add_to(&it.tenant, &mut view));
        self.decide(scope, RequestContext { view: &view, ..context })
    }

    /// Ends the waits that this view meets.
    fn catch_up(&mut self, view: &View) {
        self.unobserved.take_if(|unobserved| unobserved.revision <= view.revision);
        self.unobserved.iter_mut().for_each(|it| it.forget_up_to(view.revision));
        let ended = self
            .conflict
            .take_if(|(check, lost)| check.is_met(view) || view.version(self.tenant) > *lost);
        if ended.is_some_and(|(_, lost)| view.version(self.tenant) == lost) {
            // A global key was the cause. A project that keeps editing its groups must delay only its own writes.
            let changed = |job: &Job<T>| {
                let mut all = job.relied_on.iter();
                all.find(|(fact, value)| view.facts.get(fact) != value.as_ref()).map(|it| it.0)
            };
            for job in self.queue.extract(|job| changed(job).is_some()) {
                self.queue.push_last(Job {
                    contested: changed(&job),
                    relied_on: Vec::new(),
                    ..job
                });
            }
        }
        let met: Vec<_> =
            self.awaiting_read.extract_if(.., |(check, _)| check.is_met(view)).collect();
        self.requeue(met.into_iter().map(|(_, job)| Job { confirmed: true, ..job }));
    }

    /// Decides queued jobs until they make a transaction, run out, or have taken a turn's work.
    fn decide(&mut self, scope: Scope, context: RequestContext<'_>) -> Option<Transaction> {
        debug_assert!(self.conflict.is_none());
        let is_ahead = !self.in_flight.is_empty();
        let tenant = context.view.tenant(self.tenant).cloned();
        let base = context.view.version(self.tenant);
        let revision = self
            .unobserved
            .as_ref()
            .map_or(context.view.revision, |unobserved| unobserved.revision);
        let mut batch = Batch::new(context, tenant.unwrap_or_else(|| Tenant::new(self.tenant)));
        let mut jobs: Vec<(Job<T>, Response)> = Vec::new();
        self.is_lender = batch.tenant().is_lender();
        let turn = Steps::from_now();
        while self.pace.allows(turn.taken(), self.now)
            && (jobs.is_empty() || !batch.is_full(self.batch_size))
            && let Some(job) = self.queue.pop_front_if(scope, |job| fits(job, &batch, &jobs))
        {
            if is_ahead && (job.confirmed || self.has_key_in_flight(&job.write)) {
                self.drain_before(job);
                break;
            }
            self.learn_rates(&job.write, context);
            let steps = Steps::from_now();
            // Again, because the writes ahead of it may have run up a debt.
            if let Err(refusal) = self.check_debt(&job.write) {
                self.answer(job, refusal);
                continue;
            }
            if let Some(answer) = self.replay(&job.write, context) {
                // It shows resources as they are now, so it needs a current view as any read does.
                if !job.confirmed {
                    self.awaiting_read.push((Check::Wanted, job));
                    continue;
                }
                self.charge(&job.write, steps, &answer.response, batch.tenant());
                self.answer(job, answer);
                continue;
            }
            // A host repeats its request, so it needs no more than what it has seen itself.
            let seen = matches!(job.write.work, Work::Ranges(_, ask) if ask.seen <= base)
                || matches!(&job.write.work, Work::Terms(_, all) if all.iter().all(|it| it.1.seen <= base))
                || matches!(
                    job.write.work,
                    Work::Reclaim(_)
                        | Work::Rebind(_)
                        | Work::Mend(_)
                        | Work::KeepAddresses(_)
                        | Work::TendProxies(_)
                        | Work::Refresh(..)
                        | Work::EndMove(..)
                        | Work::Rotate(..)
                        | Work::TakeBack(..)
                );
            let decision = batch.decide(&job.write, job.confirmed || seen, job.is_patient);
            // No answer may rest on a change in flight, unless it waits for one that follows that.
            let waits = match decision {
                Decision::Made(_) => batch.is_dirty(),
                Decision::Unconfirmed(_) => true,
                Decision::NoRoom(_) | Decision::NotYet(_) => false,
            };
            if is_ahead && !waits {
                self.drain_before(job);
                break;
            }
            let with_value = |fact| (fact, context.view.facts.get(&fact).copied());
            let relied_on = batch.take_relied_on().into_iter().map(with_value).collect();
            let job = Job { relied_on, ..job };
            self.is_lender = batch.tenant().is_lender();
            let (Decision::Made(response)
            | Decision::Unconfirmed(response)
            | Decision::NotYet(response)
            | Decision::NoRoom(Answer { response, .. })) = &decision;
            self.charge(&job.write, steps, response, batch.tenant());
            match decision {
                Decision::NoRoom(refusal) => self.answer(job, refusal),
                Decision::Unconfirmed(_) => self.awaiting_read.push((Check::Wanted, job)),
                Decision::NotYet(refusal) => self.postponed.push((job, refusal, self.doubts)),
                // Even a refusal waits for the transaction if it may rest on writes in it.
                Decision::Made(response) if batch.is_dirty() => jobs.push((job, response)),
                Decision::Made(response) => {
                    let position = Position { tenant: self.tenant, version: base, revision };
                    self.answer(job, Answer::at(response, position));
                }
            }
        }
        if jobs.is_empty() {
            return None;
        }
        let has_more =
            (batch.is_full(self.batch_size) || self.pace.is_cut_short) && !self.queue.is_empty();
        let Finished { mut transaction, tenant, saved_replies, written, usage, cost } =
            batch.finish();
        debug_assert!(tenant.head().version > base, "a change must raise its tenant's version");
        for (payer, usage) in usage {
            self.rates.with(payer, self.now, |it| it.charge(usage, context.settings, self.now));
        }
        let made = (self.tenant, tenant.head().version);
        let ticket = self.contention.ticket_with(made, (jobs.len(), has_more), context);
        transaction.globals.extend(ticket.map(|it| GlobalKey::Ticket.holding(Some(&it))));
        let mark = if self.is_pipelined { context.random_u64() } else { 0 };
        let follows = self.in_flight.back().map(|it| (it.tenant.head().clone(), it.mark));
        transaction.links.extend(self.is_pipelined.then_some(Link {
            tenant: self.tenant,
            mark,
            follows,
        }));
        let is_orphan = false;
        self.in_flight.push_back(InFlight {
            jobs,
            base,
            tenant,
            saved_replies,
            written,
            cost,
            mark,
            is_ahead,
            is_orphan,
        });
        Some(transaction)
    }

    fn has_key_in_flight(&self, write: &Write) -> bool {
        let mut replies = self.in_flight.iter().flat_map(|it| &it.saved_replies);
        write.key.as_ref().is_some_and(|key| replies.any(|it| it.key == key.digest))
    }

    fn drain_before(&mut self, job: Job<T>) {
        self.must_drain = true;
        self.queue.push_front(job);
    }

    fn learn_rates(
        &mut self,
        write: &Write,
        RequestContext { view, settings, .. }: RequestContext<'_>,
    ) {
        if write.limited {
            let payer = write.work.payer();
            let percent = Percent(settings.quotas.write_rate_percent(view.tenant(payer)));
            self.rates.with(payer, self.now, |it| it.percent = percent);
        }
    }

    fn check_debt(&mut self, write: &Write) -> Result<(), Answer> {
        let mut check = || {
            self.rates.with(write.work.payer(), self.now, |it| {
                it.check_debt(write.work.is_delete(), self.now)
            })
        };
        if write.limited { check() } else { Ok(()) }
    }

    /// A reply costs as much to make if `fields` or a refusal then leaves most of it out.
    fn charge(&mut self, write: &Write, steps: Steps, response: &Response, tenant: &Tenant) {
        if let (true, Work::Request(request)) = (write.limited, &write.work) {
            let bytes = response.body.len().max(request.shown_bytes(tenant, usize::MAX));
            self.rates.with(request.payer(), self.now, |rates| {
                rates.charge_steps(steps.taken(), self.now);
                rates.charge_reply(bytes, self.now);
            });
        }
    }

    fn replay(&self, write: &Write, context: RequestContext<'_>) -> Option<Answer> {
        let key = write.key.as_ref()?;
        let stored = context.view.saved_replies.get(&(self.tenant, key.digest)).map(Arc::as_ref);
        let mut own = self.unobserved.iter().flat_map(|unobserved| &unobserved.saved_replies);
        let saved_reply =
            stored.or_else(|| own.find(|(_, saved_reply)| saved_reply.key == key.digest))?;
        Some(key.replay(saved_reply, &context))
    }

    /// The store's answer to [`Step::Commit`].
    pub fn on_outcome(&mut self, outcome: Outcome) {
        let Some(in_flight) = self.in_flight.pop_front() else { return };
        if in_flight.jobs.is_empty() {
            return;
        }
        if !matches!(outcome, Outcome::Saved(_)) {
            self.must_drain = true;
            self.in_flight.iter_mut().for_each(|it| it.is_orphan = true);
        }
        if matches!(outcome, Outcome::Conflict | Outcome::Refused(_)) {
            // Those that follow it can never be saved, whatever their outcomes say.
            let later = Vec::from_iter(self.in_flight.iter_mut().flat_map(|it| it.jobs.drain(..)));
            self.requeue(later.into_iter().map(|(job, _)| job));
        }
        // etcd may have taken two in the wrong order. Sending it again would not do: all that are sent
        // meanwhile would overtake it in turn, for as long as the tenant stays busy.
        let was_early = in_flight.is_ahead && !in_flight.is_orphan;
        match outcome {
            Outcome::Saved(_) => self.contention.on_saved(in_flight.tenant.head().version),
            Outcome::Conflict if !was_early => self.contention.on_conflict(self.now),
            _ => self.contention.on_failure(),
        }
        let (base, shared) = (in_flight.base, in_flight.jobs.len() > 1);
        if let Outcome::Saved(revision) = outcome {
            return self.on_saved(in_flight, revision);
        }
        let jobs = in_flight.jobs.into_iter().map(|(job, _)| job);
        let answer = match outcome {
            Outcome::Conflict => {
                self.conflict = (!was_early).then_some((Check::Wanted, base));
                return self.requeue(jobs);
            }
            Outcome::Refused(Refusal::TooLarge | Refusal::OverEtcdLimit) if shared => {
                return self.requeue(jobs.map(|job| Job { alone: true, ..job }));
            }
            Outcome::Refused(why @ (Refusal::TooLarge | Refusal::OverEtcdLimit)) => {
                Error::new(413, "ChangeTooLarge", why.to_string()).into()
            }
            Outcome::Refused(why) => Answer::unavailable(why),
            Outcome::Saved(_) | Outcome::Unknown => Answer::unknown(),
        };
        jobs.for_each(|job| self.answer(job, answer.clone()));
    }

    fn on_saved(&mut self, in_flight: InFlight<T>, revision: Revision) {
        let version = in_flight.tenant.head().version;
        let position = Position { tenant: self.tenant, version, revision };
        for (job, response) in in_flight.jobs {
            self.answer(job, Answer::at(response, position));
        }
        // Without the saved replies of the change before, a key could be decided twice. So it waits for the feed.
        if !in_flight.is_orphan {
            let InFlight { tenant, saved_replies, written, .. } = in_flight;
            let earlier = self.unobserved.take();
            self.unobserved =
                Some(Unobserved::new(earlier, position, tenant, saved_replies, written));
        }
    }

    fn checks(&mut self) -> impl Iterator<Item = &mut Check> {
        let conflict = self.conflict.iter_mut().map(|(check, _)| check);
        conflict.chain(self.awaiting_read.iter_mut().map(|(check, _)| check))
    }

    fn ask_to_confirm(&mut self) -> Option<Step> {
        if self.confirming {
            return None;
        }
        debug_assert!(self.checks().all(|check| *check != Check::Asked), "nobody will answer it");
        let mut is_wanted = false;
        for check in self.checks().filter(|check| **check == Check::Wanted) {
            *check = Check::Asked;
            is_wanted = true;
        }
        self.confirming = is_wanted;
        is_wanted.then_some(Step::Confirm)
    }

    /// The store's answer to [`Step::Confirm`]: `None` if no majority gave one.
    pub fn on_confirmed(&mut self, revision: Option<Revision>) {
        self.confirming = false;
        if let Some(revision) = revision {
            let asked = self.checks().filter(|check| **check == Check::Asked);
            return asked.for_each(|check| *check = Check::Until(revision));
        }
        self.conflict.take_if(|(check, _)| *check == Check::Asked);
        for (_, job) in self.awaiting_read.extract_if(.., |(check, _)| *check == Check::Asked) {
            self.answers.extend(job.client.zip(Some(Answer::unavailable(Refusal::NoMajority))));
        }
    }

    /// Answers what has waited too long. Call it about ten times a second unless idle.
    pub fn tick(&mut self, now: Duration) {
        self.now = self.now.max(now);
        self.contention.tick();
        let flying = self.in_flight.iter_mut().flat_map(|in_flight| &mut in_flight.jobs);
        for (job, _) in flying.filter(|(job, _)| now >= job.came + ANSWER_TIME) {
            self.answers.extend(job.client.take().zip(Some(Answer::unknown())));
        }
        let is_late = |job: &Job<T>| now >= job.came + QUEUE_TIME;
        for (job, response, doubts) in std::mem::take(&mut self.postponed) {
            if response.status == 409 && now >= job.came + PATIENCE {
                self.queue.push_back(Job { is_patient: false, ..job });
            } else if is_late(&job) {
                self.answer(job, response.into());
            } else if doubts == self.doubts {
                self.postponed.push((job, response, doubts));
            } else {
                self.queue.push_back(job);
            }
        }
        let mut late = self.queue.extract(is_late);
        late.extend(self.awaiting_read.extract_if(.., |(_, job)| is_late(job)).map(|(_, job)| job));
        for job in late {
            let why = "The store is too slow or has no majority. Nothing was changed; try again.";
            self.answer(job, Answer::unavailable(why));
        }
    }

    /// Puts jobs first in the queue, unless their clients have been told that time ran out.
    fn requeue(&mut self, jobs: impl DoubleEndedIterator<Item = Job<T>>) {
        jobs.rev().filter(|job| job.client.is_some()).for_each(|job| self.queue.push_front(job));
    }

    fn answer(&mut self, job: Job<T>, answer: Answer) {
        let awaits_copies = self.is_lender
            && !matches!(answer.response.status, 429 | 500..)
            && matches!(&job.write.work, Work::Request(it) if it.may_outdate_copies());
        self.answers.extend(job.client.zip(Some(Answer { awaits_copies, ..answer })));
    }
}

fn fits<T>(job: &Job<T>, batch: &Batch<'_>, taken: &[(Job<T>, Response)]) -> bool {
    let Some((first, _)) = taken.first() else { return true };
    first.contested == job.contested && !(first.alone || job.alone || batch.has_key_of(&job.write))
}
