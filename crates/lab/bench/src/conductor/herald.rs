//! Tells the players what happened: at once where a guest waits for it, in batches elsewhere.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use meshgate_guests::{Notice, PlayerIx, Seating, Step};
use meshgate_workload::{ChangeIx, Micros, Plan, VmIx};
use parking_lot::Mutex;

use crate::{
    clock::Clock,
    link::{Down, Hub},
    tenancy::Audience,
};

const BATCH_PERIOD: Duration = Duration::from_millis(100);

pub(super) struct Herald {
    hub: Arc<Hub>,
    plan: Arc<Plan>,
    seating: Seating,
    clock: Clock,
    /// The next batch: each notice with the players that already have it. Times are read under
    /// this lock, so that a batch is complete up to the time that it states.
    waiting: Mutex<Vec<(Notice, BTreeSet<PlayerIx>)>>,
}

impl Herald {
    pub fn new(hub: Arc<Hub>, plan: Arc<Plan>, seating: Seating, clock: Clock) -> Self {
        Self { hub, plan, seating, clock, waiting: Mutex::default() }
    }

    pub fn tell_all(&self, notice: Notice) {
        self.hub.tell_all(Down::Notices(vec![notice]));
    }

    /// Sends the batches.
    pub async fn keep_up(&self) -> Infallible {
        loop {
            tokio::time::sleep(BATCH_PERIOD).await;
            let (batch, through) = {
                let mut waiting = self.waiting.lock();
                (std::mem::take(&mut *waiting), self.clock.now())
            };
            for machine in 0..self.hub.machines() {
                let news = batch.iter().filter(|(_, told)| !told.contains(&(machine as PlayerIx)));
                let news =
                    news.map(|(notice, _)| notice.clone()).chain([Notice::Complete { through }]);
                self.hub.tell(machine, Down::Notices(news.collect()));
            }
        }
    }
}

impl Audience for Herald {
    fn step(&self, change: ChangeIx, step: Step, not_before: Micros) {
        let mut involved = self.seating.players_of(&self.plan, change);
        // Telling machine 0 costs nothing.
        involved.insert(0);
        let mut waiting = self.waiting.lock();
        let notice = Notice::Change { change, step, at: self.clock.now().max(not_before) };
        for &player in &involved {
            self.hub.tell(player as usize, Down::Notices(vec![notice.clone()]));
        }
        waiting.push((notice, involved));
    }

    fn port(&self, vm: VmIx, notice: Notice) {
        for player in self.seating.players_of_vm(&self.plan, vm) {
            self.hub.tell(player as usize, Down::Notices(vec![notice.clone()]));
        }
    }
}
