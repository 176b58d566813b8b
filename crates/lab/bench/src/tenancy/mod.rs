//! The plan's tenants and operator, as clients of the public API.

mod changes;
mod history;
mod ledger;
mod requests;
mod servers;
mod tenants;
mod writer;

use std::sync::{Arc, OnceLock};

pub(crate) use changes::Audience;
use meshgate_client::Client;
use meshgate_workload::{Plan, VmIx};
use parking_lot::Mutex;
use uuid::Uuid;
pub(crate) use writer::{Attempt, Fate, Journal};

use self::{
    ledger::{Ledger, Thing},
    servers::Servers,
};
use crate::clock::Clock;

/// Makes the plan's objects and changes, and remembers what it was answered.
pub(crate) struct Tenancy {
    plan: Arc<Plan>,
    servers: Arc<Servers>,
    public_network: String,
    ledger: Mutex<Ledger>,
    pub journal: Mutex<Journal>,
    /// Unset while the first objects are loaded.
    clock: OnceLock<Clock>,
}

impl Tenancy {
    pub fn new(plan: Arc<Plan>, admin: Client, public_network: String) -> Self {
        let (ledger, journal, clock) = Default::default();
        Self { plan, servers: Servers::watch(admin), public_network, ledger, journal, clock }
    }

    /// The id of a VM's port, while it has one.
    pub fn port(&self, vm: VmIx) -> Option<Uuid> {
        self.id(Thing::Port(vm))
    }

    fn id(&self, thing: Thing) -> Option<Uuid> {
        self.ledger.lock().id(thing)
    }

    fn state(&self, thing: Thing) -> ledger::State {
        self.ledger.lock().state(thing)
    }
}
