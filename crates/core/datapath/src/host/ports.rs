//! The ports that run here, are about to, or lately did.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_model::{Binding, ObjectRef, Port, TenantId};
use meshgate_wire::tunnel::End;

use super::{Host, ranges::Demand};
use crate::{
    DropReason,
    flows::{Custody, FlowTable, Millis, Owner},
    handoff::{Announcer, Arrival, Switchover},
    pipeline::{Pool, View},
    recovery::Recovery,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It is bound here, with its flows.
    Active,
    /// It is bound here, and its flows are on their way.
    Arriving,
    /// It is not bound here, and has not been since this time.
    Away(Millis),
}

#[derive(Debug)]
pub struct LocalPort {
    pub phase: Phase,
    /// As in the witness. Change it with [`Host::amend`].
    pub custody: Custody,
    /// `None` while the config has no such port.
    pub config: Option<Port>,
    pub demand: Demand,
    pub arrival: Option<Box<Arrival>>,
    pub announcer: Announcer,
    /// Only while it is active, after a loss of state.
    pub recovery: Option<Box<Recovery>>,
    /// The generation that it already had here when this process first met it, or zero.
    pub found_at: u64,
    /// See [`Mark::era`](crate::handoff::Mark::era).
    pub era: u64,
    /// Its flows are safe on a later host.
    pub handed_over: bool,
    /// What the shell was last told.
    pub present: bool,
}

impl LocalPort {
    fn new(custody: Custody, seed: u64) -> Self {
        Self {
            phase: Phase::Away(0),
            custody,
            config: None,
            demand: Demand::new(seed),
            arrival: None,
            announcer: Announcer::default(),
            recovery: None,
            found_at: custody.holds,
            era: seed,
            handed_over: false,
            present: false,
        }
    }

    /// The later binding that this host's flows are frozen for.
    pub fn successor(&self) -> Option<Binding> {
        self.custody.successor.filter(|binding| binding.generation > self.custody.holds)
    }

    /// Where the VM went, if this host still has the config and flows to serve its last frames.
    pub fn left_for(&self) -> Option<Binding> {
        self.successor().filter(|_| self.config.is_some() && self.custody.holds != 0)
    }

    /// Whether what it holds stands for that binding. A host without its witness claims its newest
    /// one. If that was rolled back nobody may ask for it, so it stands for the earlier ones too.
    pub fn answers_for(&self, generation: u64) -> bool {
        let Custody { holds, settled, .. } = self.custody;
        let mut details = self.config.iter().flat_map(|config| &config.detail);
        holds == generation
            || holds > generation && settled && details.any(|it| it.abandoned.contains(&holds))
    }

    pub fn end(&self) -> End {
        End { port: self.custody.port.id, generation: self.custody.holds }
    }

    pub fn pool(&self) -> Pool {
        let (Custody { doubt, retiring, .. }, demand) = (self.custody, &self.demand);
        // An earlier host that is silent may still be giving out ports from the active ranges.
        let knows_datagrams =
            self.custody.settled && self.recovery.as_ref().is_some_and(|it| it.knows_datagrams());
        Pool {
            doubt,
            knows_datagrams,
            retiring,
            draining: demand.draining,
            is_starved: demand.is_starved,
        }
    }
}

#[derive(Debug, Default)]
pub struct LocalPorts {
    by_owner: Vec<Option<Box<LocalPort>>>,
    owners: HashMap<ObjectRef, Owner, FixedState>,
}

impl LocalPorts {
    pub fn restore(flows: &FlowTable, seed: u64) -> Self {
        let mut ports = Self::default();
        for (owner, custody) in flows.witness.custodies() {
            ports.insert(owner, custody, seed);
        }
        ports
    }

    pub fn owner_of(&self, port: ObjectRef) -> Option<Owner> {
        self.owners.get(&port).copied()
    }

    pub fn find(&self, port: ObjectRef) -> Option<(Owner, &LocalPort)> {
        self.owner_of(port).and_then(|owner| Some((owner, self.get(owner)?)))
    }

    pub fn get(&self, owner: Owner) -> Option<&LocalPort> {
        self.by_owner.get(owner.index())?.as_deref()
    }

    pub fn get_mut(&mut self, owner: Owner) -> Option<&mut LocalPort> {
        self.by_owner.get_mut(owner.index())?.as_deref_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Owner, &LocalPort)> {
        (0..)
            .map(Owner)
            .zip(&self.by_owner)
            .filter_map(|(owner, port)| Some((owner, port.as_deref()?)))
    }

    pub fn of_tenant(&self, tenant: TenantId) -> impl Iterator<Item = Owner> {
        self.iter()
            .filter(move |(_, port)| port.custody.port.tenant == tenant)
            .map(|(owner, _)| owner)
    }

    /// The port's number, which it is given if it has none. `None` if the witness is full.
    pub fn adopt(&mut self, custody: Custody, flows: &FlowTable, seed: u64) -> Option<Owner> {
        self.owner_of(custody.port).or_else(|| {
            let custody = Custody { floor: flows.witness.last_fence(custody.port), ..custody };
            let owner = flows.witness.add(&custody)?;
            self.insert(owner, custody, seed);
            Some(owner)
        })
    }

    pub fn remove(&mut self, owner: Owner) -> Option<Box<LocalPort>> {
        let port = self.by_owner.get_mut(owner.index())?.take()?;
        self.owners.remove(&port.custody.port);
        Some(port)
    }

    fn insert(&mut self, owner: Owner, custody: Custody, seed: u64) {
        self.by_owner.resize_with(self.by_owner.len().max(owner.index() + 1), || None);
        self.by_owner[owner.index()] = Some(Box::new(LocalPort::new(custody, seed)));
        self.owners.insert(custody.port, owner);
    }
}

impl Host {
    /// What the pipeline reads of a port that is up.
    pub(super) fn view<'a>(
        &'a self,
        owner: Owner,
        local: &'a LocalPort,
    ) -> Result<View<'a>, DropReason> {
        let ObjectRef { tenant, id } = local.custody.port;
        let tenant = self.tenants.get(&tenant).ok_or(DropReason::UnknownTenant)?;
        if !tenant.unreadable.is_empty() {
            return Err(DropReason::UnreadableConfig);
        }
        let port = local.config.as_ref().ok_or(DropReason::NotHere)?;
        if !port.up || tenant.mtu(port.network).is_none() {
            return Err(DropReason::AdminDown);
        }
        let (flows, fragments) = (&self.flows, &self.fragments);
        let (pool, port_order) = (local.pool(), &local.demand.order);
        Ok(View { tenant, port, id, owner, pool, port_order, flows, fragments, now: self.now })
    }

    /// `None` until the config has both this host and the port.
    pub(super) fn switchover(&self, owner: Owner) -> Option<Switchover<'_>> {
        let LocalPort { config, custody, .. } = self.ports.get(owner)?;
        let version = self.tenants.get(&custody.port.tenant)?.version;
        Some(Switchover { me: self.id()?, port: config.as_ref()?, version, custody })
    }

    /// Changes a port's custody, in the witness too.
    pub(super) fn amend(&mut self, owner: Owner, change: impl FnOnce(&mut Custody)) {
        let Some(port) = self.ports.get_mut(owner) else { return };
        let before = port.custody;
        change(&mut port.custody);
        if port.custody != before {
            self.flows.witness.write(owner, &port.custody);
        }
    }
}
