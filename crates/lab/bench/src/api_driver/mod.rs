//! Makes the API calls of the plan's tenants and of its operator.

mod attempt;
mod balancers;
mod changes;
mod digests;
mod dual_stack;
mod expected;
mod history;
mod http2;
mod requests;
mod servers;
mod tenants;
mod write_flood;
mod writer;

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
};

pub(crate) use attempt::{Attempt, AttemptResult, InServer, Polls};
pub(crate) use balancers::BalancedProject;
pub(crate) use changes::ChangeListener;
use meshgate_client::Client;
use meshgate_workload::{Plan, TenantIx, VmIx};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use uuid::Uuid;
pub(crate) use write_flood::{FloodResult, WriteFlood};
pub(crate) use writer::Journal;

use self::{
    expected::{ExpectedState, Resource},
    servers::{MAX_UNTIMED_READS, MAX_WRITES_OF_TENANT, Servers},
};
use crate::clock::Clock;

pub(crate) fn project_of(tenant: TenantIx) -> String {
    format!("bench-{tenant}")
}

/// Makes the plan's objects and changes, and remembers what it was answered.
pub(crate) struct ApiDriver {
    plan: Arc<Plan>,
    /// For each VM that takes over an address, the VM that had it last.
    predecessors: HashMap<VmIx, VmIx>,
    servers: Arc<Servers>,
    /// By tenant. Empty if the admin makes all changes.
    members: Vec<Client>,
    /// By tenant.
    write_places: Vec<Semaphore>,
    untimed_reads: Semaphore,
    public_network: String,
    /// The shared pool of a dual-stack plan.
    subnet_pool: OnceLock<Uuid>,
    expected: Mutex<ExpectedState>,
    pub journal: Mutex<Journal>,
    /// Unset while the first objects are loaded.
    clock: OnceLock<Clock>,
}

impl ApiDriver {
    pub fn new(
        plan: Arc<Plan>,
        admin: Client,
        members: Vec<Client>,
        public_network: String,
    ) -> Self {
        let mut holders = HashMap::new();
        let predecessors = (0..).zip(&plan.vms).filter_map(|(index, vm)| {
            Some((index, holders.insert((vm.tenant, vm.address), index)?))
        });
        Self {
            predecessors: predecessors.collect(),
            write_places: plan
                .tenants
                .iter()
                .map(|_| Semaphore::new(MAX_WRITES_OF_TENANT))
                .collect(),
            untimed_reads: Semaphore::new(MAX_UNTIMED_READS),
            plan,
            servers: Servers::watch(admin),
            members,
            public_network,
            subnet_pool: OnceLock::new(),
            expected: Mutex::default(),
            journal: Mutex::default(),
            clock: OnceLock::new(),
        }
    }

    /// The id of a VM's port, while it has one.
    pub fn port(&self, vm: VmIx) -> Option<Uuid> {
        self.id(Resource::Port(vm))
    }

    fn id(&self, resource: Resource) -> Option<Uuid> {
        self.expected.lock().id(resource)
    }

    fn state(&self, resource: Resource) -> expected::State {
        self.expected.lock().state(resource)
    }
}
