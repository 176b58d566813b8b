//! Source NAT flows that hosts have pushed here. A reply that matches none is dropped.

use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_model::ObjectRef;
use meshgate_wire::packet::Tuple;

/// A host pushes a flow again every 30 s while it is in use, so one push may be lost.
const LIFE: Duration = Duration::from_secs(65);
const SWEEP_GAP: Duration = Duration::from_secs(10);

pub(super) struct Pushed {
    /// By the tuple of the VM's packets, as the outside sees them.
    flows: HashMap<Tuple, (ObjectRef, Duration), FixedState>,
    swept: Duration,
}

impl Pushed {
    pub fn new(seed: u64) -> Self {
        Self { flows: HashMap::with_hasher(FixedState::with_seed(seed)), swept: Duration::ZERO }
    }

    pub fn insert(&mut self, tuple: Tuple, owner: ObjectRef, now: Duration) {
        if now >= self.swept + SWEEP_GAP {
            self.swept = now;
            self.flows.retain(|_, &mut (_, until)| now < until);
        }
        self.flows.insert(tuple, (owner, now + LIFE));
    }

    pub fn owner(&self, tuple: Tuple) -> Option<ObjectRef> {
        self.flows.get(&tuple).map(|&(owner, _)| owner)
    }

    pub fn len(&self) -> usize {
        self.flows.len()
    }
}
