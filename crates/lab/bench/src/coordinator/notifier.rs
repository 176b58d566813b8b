//! Sends notices to the generators: at once to those where a guest waits for one, and in batches to
//! the rest.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use meshgate_guests::{GeneratorIx, Notice, ShardMap, Step};
use meshgate_workload::{ChangeIx, Micros, Plan, VmIx};
use parking_lot::Mutex;

use crate::{
    api_driver::ChangeListener,
    clock::Clock,
    link::{Down, Hub},
    site::Site,
};

const BATCH_PERIOD: Duration = Duration::from_millis(100);
/// With more machines than this, batches are rarer and larger.
const MACHINES_AT_FULL_RATE: usize = 250;

type Waiting = (Notice, BTreeSet<GeneratorIx>);

pub(super) struct Notifier {
    hub: Arc<Hub>,
    plan: Arc<Plan>,
    shard_map: ShardMap,
    clock: Clock,
    /// The next batch: each notice with the generators that already have it. Times are read under
    /// this lock, so that a batch is complete up to the time that it states.
    waiting: Mutex<Vec<Waiting>>,
}

impl Notifier {
    pub fn new(hub: Arc<Hub>, plan: Arc<Plan>, shard_map: ShardMap, clock: Clock) -> Self {
        Self { hub, plan, shard_map, clock, waiting: Mutex::default() }
    }

    pub fn tell_all(&self, notice: Notice) {
        self.hub.tell_all(Down::Notices(vec![notice]));
    }

    /// Sends the batches.
    pub async fn keep_up(&self, site: &Site) -> Infallible {
        loop {
            tokio::time::sleep(BATCH_PERIOD * site.thrift(MACHINES_AT_FULL_RATE).min(4)).await;
            let (batch, through) = {
                let mut waiting = self.waiting.lock();
                (std::mem::take(&mut *waiting), self.clock.now())
            };
            for machine in 0..self.hub.machines() {
                let news =
                    batch.iter().filter(|(_, told)| !told.contains(&(machine as GeneratorIx)));
                let news =
                    news.map(|(notice, _)| notice.clone()).chain([Notice::Complete { through }]);
                self.hub.tell(machine, Down::Notices(news.collect()));
            }
        }
    }
}

/// The notices of these changes that a generator lacks, which it counts as having from now on. It must hear of a boot before
/// that VM's floating IP, or its probers would take the latter for undone, and stop.
fn take_untold(waiting: &mut [Waiting], changes: &[ChangeIx], to: GeneratorIx) -> Vec<Notice> {
    let is_wanted =
        |it: &Notice| matches!(it, Notice::Change { change, .. } if changes.contains(change));
    let wanted = waiting.iter_mut().filter(|(notice, _)| is_wanted(notice));
    wanted.filter_map(|(notice, told)| told.insert(to).then(|| notice.clone())).collect()
}

impl ChangeListener for Notifier {
    fn step(&self, change: ChangeIx, step: Step, not_before: Micros) {
        let mut involved = self.shard_map.generators_of(&self.plan, change);
        // Telling machine 0 costs nothing.
        involved.insert(0);
        let mut waiting = self.waiting.lock();
        let notice = Notice::Change { change, step, at: self.clock.now().max(not_before) };
        let earlier = &self.plan.change(change).after;
        for &generator in &involved {
            let mut news = take_untold(&mut waiting, earlier, generator);
            news.push(notice.clone());
            self.hub.tell(generator as usize, Down::Notices(news));
        }
        waiting.push((notice, involved));
    }

    fn port(&self, vm: VmIx, notice: Notice) {
        for generator in self.shard_map.generators_of_vm(&self.plan, vm) {
            self.hub.tell(generator as usize, Down::Notices(vec![notice.clone()]));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_generator_gets_what_it_lacks_of_earlier_changes_in_order_and_once() {
        let notice = |change, step| Notice::Change { change, step, at: 0 };
        let all = [notice(1, Step::Sent), notice(2, Step::Sent), notice(1, Step::Saved)];
        let mut waiting = all.clone().map(|it| (it, BTreeSet::from([0])));
        assert_eq!(take_untold(&mut waiting, &[1], 0), []);
        assert_eq!(take_untold(&mut waiting, &[1], 5), [all[0].clone(), all[2].clone()]);
        assert_eq!(take_untold(&mut waiting, &[1], 5), []);
    }
}
