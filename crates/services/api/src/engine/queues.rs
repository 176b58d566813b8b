//! A task for each tenant that is being written, which carries out its write queue's steps.

use std::{collections::HashMap, future::pending, pin::Pin, sync::Arc, time::Duration};

use meshgate_model::{Outcome, Revision, TenantId};
use meshgate_writer::{Answer, Step, Write, WriteQueue};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::{MissedTickBehavior, interval, sleep},
};

use super::{Effort, Engine, with_effort};

const TICK: Duration = Duration::from_millis(100);
/// An idle write queue is kept for as long as its write limit remembers anything.
const LINGER: Duration = Duration::from_secs(1);
/// Deciding more writes than this at once is heavy work.
const MAX_LIGHT_WRITES: usize = 32;

type Client = Option<oneshot::Sender<Answer>>;
type Call<T> = Option<Pin<Box<dyn Future<Output = T> + Send>>>;

pub struct Submission {
    pub write: Write,
    pub effort: Effort,
    pub came: Duration,
    pub client: Client,
}

#[derive(Default)]
pub struct WriteQueues(Mutex<Open>);

#[derive(Default)]
struct Open {
    inboxes: HashMap<TenantId, mpsc::UnboundedSender<Submission>>,
    tasks: usize,
    closed: bool,
}

impl WriteQueues {
    pub fn submit(&self, engine: &Arc<Engine>, submission: Submission) {
        let tenant = submission.write.work.tenant();
        let mut open = self.0.lock();
        let Open { inboxes, tasks, closed } = &mut *open;
        if *closed {
            let refusal = Answer::unavailable("This server is shutting down. Try another.");
            return reply(submission.client, refusal);
        }
        let inbox = inboxes.entry(tenant).or_insert_with(|| {
            let (sender, inbox) = mpsc::unbounded_channel();
            *tasks += 1;
            tokio::spawn(Driver::new(engine.clone(), tenant).run(inbox));
            sender
        });
        let _ = inbox.send(submission);
    }

    /// Forgets a write queue, unless a write has just come for it. Returns whether it did.
    fn retire(&self, tenant: TenantId, inbox: &mpsc::UnboundedReceiver<Submission>) -> bool {
        let mut open = self.0.lock();
        let idle = inbox.is_empty();
        if idle {
            open.inboxes.remove(&tenant);
            open.tasks -= 1;
        }
        idle
    }

    pub async fn close(&self) {
        self.0.lock().closed = true;
        self.0.lock().inboxes.clear();
        loop {
            let tasks = self.0.lock().tasks;
            // One more pause after the last write queue lets its answers reach their sockets.
            sleep(TICK / 10).await;
            if tasks == 0 {
                return;
            }
        }
    }
}

struct Driver {
    engine: Arc<Engine>,
    tenant: TenantId,
    queue: WriteQueue<(Client, Effort)>,
    commit: Call<Outcome>,
    confirm: Call<Option<Revision>>,
    unanswered: usize,
    unanswered_heavy: usize,
}

impl Driver {
    fn new(engine: Arc<Engine>, tenant: TenantId) -> Self {
        let queue = WriteQueue::new(tenant);
        let (commit, confirm) = (None, None);
        Self { engine, tenant, queue, commit, confirm, unanswered: 0, unanswered_heavy: 0 }
    }

    async fn run(mut self, mut inbox: mpsc::UnboundedReceiver<Submission>) {
        let mut views = self.engine.views.clone();
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        ticks.reset();
        loop {
            let idle = self.queue.is_idle();
            let rest = if inbox.is_closed() { Duration::ZERO } else { LINGER };
            tokio::select! {
                biased;
                outcome = finish(&mut self.commit) => self.queue.on_outcome(outcome),
                revision = finish(&mut self.confirm) => self.queue.on_confirmed(revision),
                _ = ticks.tick(), if !idle => self.queue.tick(self.engine.now()),
                submission = inbox.recv(), if rest == LINGER || !inbox.is_empty() => {
                    submission.into_iter().for_each(|submission| self.take(submission));
                }
                Ok(()) = views.changed(), if self.queue.awaits_view() => {}
                () = async { sleep(rest).await }, if idle => {
                    if self.engine.queues.retire(self.tenant, &inbox) {
                        return;
                    }
                }
            }
            while let Ok(submission) = inbox.try_recv() {
                self.take(submission);
            }
            // Clients hear of the last transaction before the next is worked out.
            self.deliver();
            let Some(view) = views.borrow_and_update().clone() else { continue };
            while let Some(step) =
                with_effort(self.effort(), || self.queue.poll(self.engine.context(&view, "")))
            {
                self.start(step);
            }
            self.deliver();
        }
    }

    fn take(&mut self, Submission { write, effort, came, client }: Submission) {
        self.unanswered += 1;
        self.unanswered_heavy += usize::from(effort == Effort::Heavy);
        self.queue.submit(write, (client, effort), came, &self.engine.settings);
    }

    fn effort(&self) -> Effort {
        let is_much = self.unanswered_heavy > 0 || self.unanswered > MAX_LIGHT_WRITES;
        Effort::heavy_if(is_much && self.queue.awaits_view())
    }

    fn start(&mut self, step: Step) {
        let engine = self.engine.clone();
        match step {
            Step::Commit(transaction) => self.commit = Some(Box::pin(engine.commit(transaction))),
            Step::Confirm => {
                self.confirm = Some(Box::pin(async move { engine.store.revision().await.ok() }));
            }
            Step::Announce(transaction) => {
                engine.metrics.turns_asked.inc();
                tokio::spawn(async move { engine.send(&transaction).await });
            }
        }
    }

    fn deliver(&mut self) {
        for ((client, effort), answer) in self.queue.answers() {
            self.unanswered -= 1;
            self.unanswered_heavy -= usize::from(effort == Effort::Heavy);
            reply(client, answer);
        }
    }
}

fn reply(client: Client, answer: Answer) {
    // A client that has hung up needs no answer.
    let _ = client.map(|client| client.send(answer));
}

/// The result of the call under way; never, if there is none.
async fn finish<T>(call: &mut Call<T>) -> T {
    let Some(future) = call else { return pending().await };
    let result = future.await;
    *call = None;
    result
}
