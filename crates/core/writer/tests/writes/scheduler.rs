//! Overload, against a model of a store that serves transactions in the order of their arrival.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meshgate_model::TenantId;
use meshgate_writer::{Scheduler, Scope, Settings, Share, Work};
use serde_json::json;

use crate::rig::write;

/// What the store gets through in a millisecond. A write costs 1, and a transaction 4 more.
const CAPACITY: usize = 20;
const MAX_BATCH: usize = 500;

#[derive(Default)]
struct Tenant {
    /// When each waiting write came, and whether it is a move.
    waiting: VecDeque<(u32, bool)>,
    in_flight: Vec<(u32, bool)>,
    sent_at: u32,
    refused: usize,
    /// How long each saved write took, and each move.
    took: Vec<u32>,
    moves_took: Vec<u32>,
}

struct Model {
    scheduler: Scheduler,
    tenants: BTreeMap<u64, Tenant>,
    store: VecDeque<(u64, usize)>,
    /// How long an answer takes to come back from the store.
    latency: u32,
    /// Each with the time at which it comes.
    answers: VecDeque<(u32, u64)>,
    now: u32,
}

impl Model {
    fn new() -> Self {
        let scheduler = Scheduler::new(&Settings::default());
        let (tenants, store, answers) = Default::default();
        Self { scheduler, tenants, store, latency: 0, answers, now: 0 }
    }

    fn offer(&mut self, id: u64, writes: usize) {
        let tenant = self.tenants.entry(id).or_default();
        let work = Work::Reclaim(TenantId(id));
        let now = Duration::from_millis(self.now.into());
        let admitted = (0..writes).take_while(|_| self.scheduler.admit(&work, now).is_ok()).count();
        tenant.waiting.extend(std::iter::repeat_n((self.now, false), admitted));
        tenant.refused += writes - admitted;
        self.ask(id);
    }

    fn offer_move(&mut self, id: u64) {
        let work = write("admin", "PUT", "ports/p/bindings/h/activate", json!({}), None).work;
        assert_eq!(self.scheduler.admit(&work, Duration::ZERO), Ok(false));
        self.tenants.entry(id).or_default().waiting.push_front((self.now, true));
        self.ask(id);
    }

    fn ask(&mut self, id: u64) {
        let tenant = self.tenants.get_mut(&id).unwrap();
        let Some(&(_, is_move)) = tenant.waiting.front() else { return };
        if tenant.in_flight.is_empty()
            && let Some(scope) = self.scheduler.ask(TenantId(id), is_move)
        {
            let taken = tenant.waiting.iter().take_while(|it| it.1 || scope == Scope::All).count();
            tenant.in_flight = tenant.waiting.drain(..taken.min(MAX_BATCH)).collect();
            self.scheduler.sent(TenantId(id), tenant.in_flight.len());
            tenant.sent_at = self.now;
            self.store.push_back((id, 4 + tenant.in_flight.len()));
        }
    }

    fn pass_a_millisecond(&mut self) {
        self.now += 1;
        for _ in 0..CAPACITY {
            self.store.front_mut().into_iter().for_each(|(_, left)| *left -= 1);
            let done = self.store.pop_front_if(|(_, left)| *left == 0);
            self.answers.extend(done.map(|(id, _)| (self.now + self.latency, id)));
            let Some((_, id)) = self.answers.pop_front_if(|(at, _)| *at <= self.now) else {
                continue;
            };
            let tenant = self.tenants.get_mut(&id).unwrap();
            for (came, is_move) in tenant.in_flight.drain(..) {
                self.scheduler.answered(Share::Writes(TenantId(id)), usize::from(!is_move));
                if is_move { &mut tenant.moves_took } else { &mut tenant.took }
                    .push(self.now - came);
            }
            self.scheduler
                .saved(TenantId(id), Duration::from_millis((self.now - tenant.sent_at).into()));
            self.scheduler.end_turn(TenantId(id));
            while let Some(next) = self.scheduler.grant() {
                self.ask(next.0);
            }
            self.ask(id);
        }
    }
}

#[test]
fn at_ten_times_the_capacity_tenants_get_equal_shares_and_moves_and_bystanders_go_first() {
    for flooders in [1, 10, 200] {
        let mut model = Model::new();
        for _ in 0..10_000 {
            // The first offers ten times as much as each of the others.
            model.offer(0, 9 * 10 * CAPACITY / flooders);
            (0..flooders).for_each(|id| model.offer(id as u64, 10 * CAPACITY / flooders));
            // Until the flooders have used up their credit, nothing tells them from the bystander.
            if model.now >= 1000 && model.now.is_multiple_of(200) {
                model.offer(1000, 1);
                model.offer_move(0);
            }
            model.pass_a_millisecond();
        }
        let bystander = model.tenants.remove(&1000).unwrap();
        assert_eq!((bystander.refused, bystander.took.len()), (0, 45));
        let slowest = |times: &[u32]| times.iter().copied().max().unwrap();
        let (write, moved) = (slowest(&bystander.took), slowest(&model.tenants[&0].moves_took));
        assert!(write < 100 && moved < 200, "{flooders} flooders: {write} and {moved} ms");

        let saved: Vec<_> = model.tenants.values().map(|tenant| tenant.took.len()).collect();
        let (least, most) = (saved.iter().min().unwrap(), saved.iter().max().unwrap());
        assert!(*most < least * 3 / 2, "{flooders} flooders: from {least} to {most}");
        assert!(saved.iter().sum::<usize>() > CAPACITY * 8000);
        assert!(model.tenants.values().all(|tenant| *tenant.took.last().unwrap() < 1000));
    }
}

#[test]
fn the_window_keeps_a_near_store_and_a_far_one_busy_and_their_queues_short() {
    for latency in [2, 20] {
        let mut model = Model { latency, ..Model::new() };
        for _ in 0..5000 {
            if model.now >= 100 {
                (0..200).for_each(|id| model.offer(id, 1));
            }
            if model.now.is_multiple_of(250) {
                model.offer(1000, 1);
            }
            model.pass_a_millisecond();
        }
        let took = model.tenants.remove(&1000).unwrap().took;
        // For half a second the flooders still have credit, and so the wider window.
        let limit = |nth| 2 * latency + if nth <= 2 { 50 } else { 10 };
        assert!((0..).zip(&took).all(|(nth, &ms)| ms <= limit(nth)), "{latency}: {took:?}");
        let saved: usize = model.tenants.values().map(|tenant| tenant.took.len()).sum();
        assert!(saved > CAPACITY * 4000, "{latency}: {saved}");
    }
}

#[test]
fn the_busiest_tenant_before_a_flood_is_a_bystander_in_it() {
    let mut model = Model { latency: 2, ..Model::new() };
    for _ in 0..5000 {
        if model.now >= 1000 {
            (0..200).for_each(|id| model.offer(id, 1));
        }
        if model.now.is_multiple_of(40) {
            model.offer(1000, 1);
        }
        model.pass_a_millisecond();
    }
    let Tenant { refused, took, .. } = &model.tenants[&1000];
    assert!(*refused == 0 && took.iter().all(|&ms| ms < 100), "{refused} refused; {took:?}");
}

#[test]
fn a_burst_of_3000_writes_and_3000_moves_is_not_refused() {
    let mut model = Model::new();
    model.offer(0, 3000);
    (0..3000).for_each(|id| model.offer_move(id % 300));
    (0..1000).for_each(|_| model.pass_a_millisecond());
    let done = model.tenants.values().map(|tenant| tenant.took.len() + tenant.moves_took.len());
    assert_eq!((done.sum::<usize>(), model.scheduler.backlog()), (6000, 0));
}

#[test]
fn past_its_limit_a_server_refuses_what_would_wait_long_and_saves_as_much() {
    // One transaction of 500 writes in 250 ms.
    let mut model = Model { latency: 225, ..Model::new() };
    for _ in 0..10_000 {
        model.offer(0, 3);
        model.pass_a_millisecond();
    }
    let Tenant { refused, took, .. } = &model.tenants[&0];
    let slowest = took.iter().max().unwrap();
    assert!(*refused > 0 && took.len() > 18_000 && *slowest < 1000, "{}, {slowest} ms", took.len());
}

#[test]
fn an_uneven_network_does_not_close_the_window() {
    let mut scheduler = Scheduler::new(&Settings::default());
    let mut send = |id, took| {
        let id = TenantId(id);
        assert_eq!(scheduler.ask(id, false), Some(Scope::All), "{id} waits");
        scheduler.sent(id, 4);
        if let Some(ms) = took {
            scheduler.saved(id, Duration::from_millis(ms));
            scheduler.end_turn(id);
        }
    };
    // One tenant writes much, beside one more transaction in flight after every eight of its own.
    send(0, Some(4));
    for other in 1..40 {
        [5, 30, 12, 9, 40, 15, 11, 25].into_iter().for_each(|ms| send(0, Some(ms)));
        send(other, None);
    }
}

#[test]
fn a_way_to_the_store_that_slows_down_under_load_does_not_lower_the_rate() {
    let mut model = Model { latency: 2, ..Model::new() };
    model.offer(0, 1);
    (0..10).for_each(|_| model.pass_a_millisecond());
    model.latency = 30;
    for _ in 0..5000 {
        model.offer(0, 3);
        model.offer(1 + u64::from(model.now) % 500, 1);
        model.pass_a_millisecond();
    }
    let Tenant { refused, took, .. } = &model.tenants[&0];
    let slowest = took.iter().max().unwrap();
    assert!(*refused == 0 && *slowest < 150, "{refused} refused, {slowest} ms");
    assert!(model.scheduler.batch_size() >= 300);
}

#[test]
fn a_tenant_whose_boots_are_refused_can_still_revoke() {
    let mut scheduler = Scheduler::new(&Settings::default());
    let boot = write("a", "POST", "ports", json!({"port": {}}), None).work;
    while scheduler.admit(&boot, Duration::ZERO).is_ok() {}
    let revocation = write("a", "DELETE", "security-group-rules/r", json!(null), None).work;
    assert!((0..100).all(|_| scheduler.admit(&revocation, Duration::ZERO).is_ok()));
}
