//! Asks the store for the SNAT ports that a restore has taken from under a VM's connections.
//!
//! The flow table is the evidence, so this outlasts a restart of the agent.

use meshgate_model::{Epoch, NatRange, PortClass, PortRun};

use super::effects::{Context, Effect};
use crate::time::{Millis, Time};

/// A request is repeated after this, and then half as often each time. It gets no answer if the backup
/// has the ports as another VM's, and is then repeated until the connections have expired.
const FIRST_REPEAT: Millis = Millis(100);
const LAST_REPEAT: Millis = Millis(10_000);

/// The most runs of ports that are asked for. The store lets a VM have no more ranges than this.
const MAX_RUNS: usize = 64;

#[derive(Debug, Default)]
pub struct ErasedRanges {
    /// The epoch of the last request, when to repeat it, and the time between the two.
    asked: Option<(Epoch, Time, Millis)>,
    /// The port's ranges at the last look, their epoch, and when the table had last taken in flows.
    seen: (Vec<NatRange>, Epoch, Time),
}

impl ErasedRanges {
    /// The ports to ask for now.
    pub fn poll(&mut self, cx: &mut Context) -> Vec<PortRun> {
        let (epoch, now) = (cx.epoch(), cx.host.now);
        self.follow_config(cx);
        let runs = runs(cx);
        self.asked.take_if(|(asked_in, ..)| *asked_in != epoch || runs.is_empty());
        let gap = match self.asked {
            _ if runs.is_empty() => return runs,
            Some((_, repeat_at, _)) if now < repeat_at => {
                cx.emit(Effect::WakeAt(repeat_at));
                return Vec::new();
            }
            Some((.., gap)) => (gap * 2).min(LAST_REPEAT),
            None => FIRST_REPEAT,
        };
        // Flows that have expired count until they are swept.
        cx.host.flows.sweep_all(now);
        self.asked = Some((epoch, now + gap, gap));
        cx.emit(Effect::WakeAt(now + gap));
        self::runs(cx)
    }

    /// Looks at the flows again whenever the ranges have changed, or flows have come from elsewhere.
    fn follow_config(&mut self, cx: &mut Context) {
        let (held, earlier, imported_at) = &self.seen;
        let (epoch, latest_import) = (cx.epoch(), cx.host.flows.exact_since(cx.index));
        if (*earlier, *imported_at) != (epoch, latest_import) || !held.iter().eq(cx.ranges()) {
            let ranges = Vec::from_iter(cx.ranges().copied());
            cx.host.flows.snat.follow_ranges(cx.index, &ranges, (*earlier, epoch));
            self.seen = (ranges, epoch, latest_import);
        }
    }
}

/// The blocks that lie in none of the port's ranges, and whose flows no config since the restore has allowed.
fn runs(cx: &Context) -> Vec<PortRun> {
    let mut runs: Vec<PortRun> = Vec::new();
    for block in cx.host.flows.snat.blocks_from_before(cx.index, cx.epoch()) {
        let overlaps = |it: &NatRange| {
            it.address == block.address && it.first <= block.last && block.first <= it.last
        };
        if cx.ranges().any(overlaps) {
            continue;
        }
        let continues = |run: &PortRun| {
            run.address == block.address
                && run.last + 1 == block.first
                && PortClass::of(run.last) == PortClass::of(block.first)
        };
        match runs.last_mut() {
            Some(run) if continues(run) => {
                run.last = block.last;
            }
            _ => runs.push(block),
        }
    }
    runs.truncate(MAX_RUNS);
    runs
}
