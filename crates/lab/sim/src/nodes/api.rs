//! An API server: the real cache, and a write queue for each tenant.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Outcome, Revision, TenantId, Transaction};
use meshgate_neutron::{ranges::RangeSizes, state::Port};
use meshgate_sync::timing::Now;
use meshgate_writer::{
    Answer, RequestContext, Settings, Step, StoreCache, View, Work, Write, WriteQueue,
};
use rand::Rng;

use super::{Io, Message, Observation, Process};
use crate::{
    checks::status::ActivePorts,
    scenario::{Fleet, Node, ms},
};

const TICK: Duration = ms(100);
const UPKEEP_PERIOD: Duration = ms(1_000);
/// How long the store's client waits for a reply.
const STORE_PATIENCE: Duration = ms(4_000);

/// Short enough for addresses to change hands several times in a run.
pub const HOLD_DOWN: Duration = meshgate_model::MIN_HOLD_DOWN;

/// With ranges so small that a burst of connections outgrows one.
pub fn settings(server: u64) -> Settings {
    let ranges = RangeSizes { active: 64, spare: 64, large_spare: 64, most: 512, addresses: None };
    Settings { server, ranges, hold_down: HOLD_DOWN, ..<_>::default() }
}

/// A request to the store whose reply a write queue waits for.
struct Call {
    tenant: TenantId,
    gives_up: Now,
    is_commit: bool,
}

pub struct Api {
    settings: Settings,
    random: Box<dyn Fn() -> u128>,
    cache: StoreCache,
    /// A host's request has no client to answer.
    queues: BTreeMap<TenantId, WriteQueue<Option<usize>>>,
    calls: BTreeMap<u64, Call>,
    last_call: u64,
    reached: (Revision, Revision),
    next_tick: Now,
    next_upkeep: Now,
}

impl Api {
    pub fn start(fleet: Fleet, io: &mut Io) -> Self {
        io.send(Node::Store, Message::Watch);
        (0..fleet.relays).for_each(|relay| io.send(Node::Relay(relay), Message::Relink));
        let mut settings = settings(io.random.random());
        if fleet.rotates_keys {
            settings.key_lifetime = Duration::ZERO;
        }
        Self {
            random: super::seeded_random(io.random.random(), fleet),
            cache: StoreCache::new(&settings),
            settings,
            queues: BTreeMap::new(),
            calls: BTreeMap::new(),
            // A reply meant for an earlier life must match no call of this one.
            last_call: io.random.random::<u64>() / 2,
            reached: Default::default(),
            next_tick: io.now,
            next_upkeep: io.now,
        }
    }

    fn submit(&mut self, write: Write, client: Option<usize>, io: &mut Io) {
        if self.cache.view().revision() == Revision::ZERO {
            let answer = || Answer::unavailable("starting");
            return client.into_iter().for_each(|c| io.show(Observation::Answered(c, answer())));
        }
        let tenant = write.work.tenant();
        let queue = self.queues.entry(tenant).or_insert_with(|| WriteQueue::new(tenant));
        queue.submit(write, client, io.now, &self.settings);
    }

    fn refresh(&mut self, lender: Option<TenantId>, io: &mut Io) {
        Vec::from_iter(self.cache.view().refreshes(lender))
            .into_iter()
            .for_each(|it| self.submit(it, None, io));
    }

    fn caller(&mut self, number: u64) -> Option<&mut WriteQueue<Option<usize>>> {
        self.queues.get_mut(&self.calls.remove(&number)?.tenant)
    }

    /// Sends what the write queues want of the store, and hands out their answers.
    fn poll(&mut self, io: &mut Io) {
        let Self { settings, random, cache, queues, calls, last_call, .. } = self;
        let context =
            RequestContext { view: cache.view(), settings, random, unix_seconds: 0, base_url: "" };
        for (&tenant, queue) in queues.iter_mut() {
            while let Some(step) = queue.poll(context) {
                *last_call += 1;
                let is_commit = matches!(step, Step::Commit(_));
                let request = match step {
                    Step::Commit(transaction) => Message::Commit(*last_call, transaction.into()),
                    Step::Confirm => Message::Confirm(*last_call),
                    Step::Announce(transaction) => {
                        announce(transaction, io);
                        continue;
                    }
                };
                let gives_up = io.now + STORE_PATIENCE;
                calls.insert(*last_call, Call { tenant, gives_up, is_commit });
                io.send(Node::Store, request);
            }
            for (client, answer) in queue.answers().filter_map(|(c, answer)| Some((c?, answer))) {
                io.show(Observation::Answered(client, answer));
            }
        }
    }
}

impl Process for Api {
    fn receive(&mut self, from: Node, message: Message, io: &mut Io) {
        let now = io.now;
        let mut followed = Ok(());
        match (from, message) {
            (_, Message::Reset(snapshot)) => followed = self.cache.reset(&snapshot, now),
            // The feed of its last life.
            (Node::Store, _) if self.cache.view().revision() == Revision::ZERO => {}
            (_, Message::Committed(commit)) => {
                followed = self.cache.apply(&commit, now);
                // A server refreshes the copies of its own writes at once, and any others in its upkeep.
                // Half of the servers are as if they had died in between, so that copies stay stale for longer.
                let own = commit.changes.iter().map(|it| it.tenant).find(|it| {
                    self.queues.contains_key(it) && self.settings.server.is_multiple_of(2)
                });
                own.into_iter().for_each(|lender| self.refresh(Some(lender), io));
            }
            (_, Message::Fresh { .. }) => self.cache.on_fresh(now),
            (_, Message::Outcome(number, outcome)) => {
                self.caller(number).into_iter().for_each(|queue| queue.on_outcome(outcome.clone()));
            }
            (_, Message::Confirmed(number, revision)) => {
                self.caller(number).into_iter().for_each(|queue| queue.on_confirmed(revision));
            }
            (Node::Relay(relay), Message::Progress(progress)) => {
                self.cache.on_progress(relay, &progress, now);
            }
            (Node::Relay(relay), Message::Gone | Message::Relink) => self.cache.on_link_lost(relay),
            (_, Message::Ranges(host, ask)) => {
                let write = Write { work: Work::Ranges(host, ask), key: None, limited: false };
                self.submit(write, None, io);
            }
            (_, Message::Request(client, write)) => self.submit(*write, Some(client), io),
            _ => {}
        }
        if let Err(error) = followed {
            io.show(Observation::Rejected(error.to_string()));
        }
        self.poll(io);
    }

    fn deadline(&self) -> Now {
        self.next_tick
    }

    fn on_timer(&mut self, io: &mut Io) {
        let now = io.now;
        self.next_tick = now + TICK;
        for (_, call) in self.calls.extract_if(.., |_, call| call.gives_up <= now) {
            match self.queues.get_mut(&call.tenant) {
                Some(queue) if call.is_commit => queue.on_outcome(Outcome::Unknown),
                Some(queue) => queue.on_confirmed(None),
                None => {}
            }
        }
        self.cache.tick(now);
        self.queues.values_mut().for_each(|queue| queue.tick(now));
        self.poll(io);
        self.queues.retain(|_, queue| !queue.is_idle());
        if now >= self.next_upkeep {
            self.next_upkeep = now + UPKEEP_PERIOD;
            self.cache.upkeep().into_iter().for_each(|upkeep| announce(upkeep, io));
            self.refresh(None, io);
            self.cache.reclaims().into_iter().for_each(|write| self.submit(write, None, io));
            self.cache.rotations(0).into_iter().for_each(|write| self.submit(write, None, io));
            io.show(Observation::Active(active_ports(self.cache.view())));
        }
        let view = self.cache.view();
        let (live, cleared) = (view.live_revision(), view.cleared_revision());
        if std::mem::replace(&mut self.reached, (live, cleared)) != (live, cleared) {
            io.show(Observation::Reached { live, cleared });
        }
    }
}

fn active_ports(view: &View) -> ActivePorts {
    let ports = view
        .tenants()
        .flat_map(|tenant| tenant.all::<Port>().map(|(id, port)| (tenant.object_ref(id), port)));
    (ports.filter(|&(id, port)| view.is_active(id, port) && port.object.placed_on().count() == 1))
        .filter_map(|(id, port)| {
            Some(((id, Fleet::agent_at(port.object.binding?.host.tunnel)), port.placed_at))
        })
        .collect()
}

/// Commits something whose outcome does not matter.
fn announce(transaction: Transaction, io: &mut Io) {
    io.send(Node::Store, Message::Commit(0, transaction.into()));
}
