//! One tenant's writes through several servers, each of which is a round trip from the store.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meshgate_model::{Outcome, SplitMix, TenantId, Transaction};
use meshgate_writer::{RequestContext, Step, WriteQueue};
use serde_json::json;

use crate::rig::*;

const ROUND_TRIP: Duration = Duration::from_millis(10);

enum Event {
    Call,
    Tick,
    /// A transaction reaches the leader. A ticket has no number.
    Arrival(Option<usize>, Transaction),
    Outcome(usize, Outcome),
    Confirmation,
    /// The watch brings this entry of the store's log.
    Commit(usize),
}

struct Model {
    rig: Rig,
    random: SplitMix,
    /// By their time and number, each with its server.
    events: BTreeMap<(Duration, usize), (usize, Event)>,
    count: usize,
    /// When the last message on each server's connection arrives: at the store, and from it.
    last_due: [[Duration; 3]; 2],
    in_flight: [VecDeque<(usize, Option<Outcome>)>; 3],
    unanswered: Vec<(usize, Duration)>,
    /// In round trips, in order.
    times: Vec<f64>,
    conflicts: usize,
    tickets: usize,
}

impl Model {
    /// So many `writes` come at random times, `rate` in each round trip, and at random `servers`.
    fn run(servers: usize, rate: f64, writes: usize) -> Self {
        let mut model = Self {
            rig: Rig::new("198.18.0.0/16"),
            random: SplitMix::new(1),
            events: BTreeMap::new(),
            count: 0,
            last_due: Default::default(),
            in_flight: Default::default(),
            unanswered: Vec::new(),
            times: Vec::new(),
            conflicts: 0,
            tickets: 0,
        };
        let (network, tenant) =
            (model.rig.create("a", "network", json!({})), TenantId::of_project("a"));
        model.rig.call("admin", "PUT", "quotas/a", json!({"quota": {"port": -1}}));
        model.rig.confirm(&GATEWAYS);
        model.rig.pass(100);
        model.rig.keep_up();
        let mut due = model.rig.now;
        for _ in 0..writes {
            due += ROUND_TRIP.mul_f64(-model.uniform().ln() / rate);
            let server = model.random.next_u64() as usize % servers;
            model.plan(due, server, Event::Call);
        }
        for server in 0..servers {
            model.rig.feed(server);
            model.rig.servers[server].queues.insert(tenant, WriteQueue::pipelined(tenant));
            model.plan(model.rig.now, server, Event::Tick);
        }
        while model.times.len() < writes {
            let ((now, _), (server, event)) = model.events.pop_first().unwrap();
            model.rig.now = now;
            model.handle(server, event, servers, &network);
            model.advance(server);
        }
        model.times.sort_by(f64::total_cmp);
        model
    }

    fn uniform(&mut self) -> f64 {
        (self.random.next_u64() | 1) as f64 / u64::MAX as f64
    }

    fn plan(&mut self, due: Duration, server: usize, event: Event) {
        self.count += 1;
        self.events.insert((due, self.count), (server, event));
    }

    /// It leaves after a `wait`, and takes from a quarter to three quarters of a round trip.
    fn send(&mut self, wait: Duration, server: usize, event: Event) {
        let due = self.rig.now + wait + ROUND_TRIP.mul_f64(0.25 + self.uniform() / 2.0);
        let last = &mut self.last_due[usize::from(matches!(event, Event::Arrival(..)))][server];
        *last = due.max(*last);
        let due = *last;
        self.plan(due, server, event);
    }

    fn handle(&mut self, server: usize, event: Event, servers: usize, network: &str) {
        let now = self.rig.now;
        match event {
            Event::Call => {
                let port = json!({"port": {"network_id": network}});
                let number = self.rig.submit(server, write("admin", "POST", "ports", port, None));
                self.unanswered.push((number, now));
            }
            Event::Tick => {
                self.rig.servers[server].cache.tick(now);
                self.rig.queue(server, "a").tick(now);
                self.plan(now + Duration::from_millis(100), server, Event::Tick);
            }
            Event::Arrival(number, transaction) => {
                let outcome = self.rig.store.commit(&transaction);
                let is_saved = matches!(outcome, Outcome::Saved(_));
                self.conflicts += usize::from(!is_saved);
                self.tickets += usize::from(number.is_none());
                if let Some(number) = number {
                    self.send(ROUND_TRIP, server, Event::Outcome(number, outcome));
                }
                for watcher in (0..servers).filter(|_| is_saved) {
                    self.send(ROUND_TRIP, watcher, Event::Commit(self.rig.store.log.len() - 1));
                }
            }
            Event::Outcome(number, outcome) => {
                let sent = &mut self.in_flight[server];
                sent.iter_mut()
                    .filter(|it| it.0 == number)
                    .for_each(|it| it.1 = Some(outcome.clone()));
                while let Some((_, outcome)) = sent.pop_front_if(|it| it.1.is_some()) {
                    self.rig.queue(server, "a").on_outcome(outcome.unwrap());
                }
            }
            Event::Confirmation => {
                let revision = self.rig.servers[server].cache.view().revision();
                self.rig.queue(server, "a").on_confirmed(Some(revision));
            }
            Event::Commit(at) => {
                self.rig.servers[server].cache.apply(&self.rig.store.log[at], now).unwrap();
            }
        }
    }

    /// As the API server's driver does it.
    fn advance(&mut self, server: usize) {
        loop {
            let Server { cache, settings, queues, random } = &mut self.rig.servers[server];
            let context = RequestContext {
                view: cache.view(),
                settings,
                random,
                unix_seconds: 0,
                base_url: "",
            };
            let queue = queues.get_mut(&TenantId::of_project("a")).unwrap();
            if queue.take_back_lost(context) {
                self.in_flight[server].clear();
            }
            let ahead = queue.can_go_ahead().then(|| queue.poll_ahead(context)).flatten();
            match ahead.map(Step::Commit).or_else(|| queue.poll(context)) {
                Some(Step::Commit(transaction)) => {
                    self.in_flight[server].push_back((self.count, None));
                    self.send(
                        Duration::ZERO,
                        server,
                        Event::Arrival(Some(self.count), transaction),
                    );
                }
                Some(Step::Announce(it)) => {
                    self.send(Duration::ZERO, server, Event::Arrival(None, it))
                }
                Some(Step::Confirm) => self.send(ROUND_TRIP / 2, server, Event::Confirmation),
                None => break,
            }
        }
        assert_eq!(self.rig.poll(server), []);
        self.unanswered.retain(|&(number, came)| {
            let Some(answer) = self.rig.answer(number) else { return true };
            assert_eq!(answer.response.status, 201);
            self.times.push((self.rig.now - came).div_duration_f64(ROUND_TRIP));
            false
        });
    }

    fn percentile(&self, percent: usize) -> f64 {
        self.times[self.times.len() * percent / 100]
    }
}

#[test]
fn a_tenants_writes_take_a_few_round_trips_at_any_rate_and_through_any_number_of_servers() {
    for (servers, rate) in (1..=3).flat_map(|servers| [0.4, 5.0, 100.0].map(|it| (servers, it))) {
        let model = Model::run(servers, rate, if rate > 50.0 { 6000 } else { 1000 });
        let [p50, p99] = [50, 99].map(|it| model.percentile(it));
        let (conflicts, tickets) = (model.conflicts, model.tickets);
        println!(
            "{servers} servers, {rate}: {p50:.1}, {p99:.1}; {conflicts} conflicts, {tickets} tickets"
        );
        assert!(p99 < [4.5, 7.5, 10.0][servers - 1]);
        // Busy servers hand the turn on with their changes.
        assert!(rate < 1.0 || conflicts + tickets < 40);
    }
}

/// Its server polls a contested queue at every view, and never drops it.
#[test]
fn an_idle_queue_stops_being_contested_although_it_gets_no_ticks() {
    let (mut rig, tenant) = (Rig::new("198.18.0.0/24"), TenantId::of_project("a"));
    let creation = || write("a", "POST", "networks", json!({"network": {}}), None);
    rig.feed(1);
    rig.run(0, creation());
    rig.run(1, creation());
    let queue = &rig.servers[1].queues[&tenant];
    assert!(queue.is_idle() && queue.is_contested(rig.now));
    assert!(!queue.is_contested(rig.now + Duration::from_secs(60)));
}
