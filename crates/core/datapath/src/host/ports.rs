//! The ports that run here, are about to, or lately did.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_model::{Binding, ObjectRef, Port, TenantId};
use meshgate_wire::tunnel::End;

use super::{Host, ranges::SnatDemand};
use crate::{
    DropReason,
    conntrack::{FlowTable, Millis, Ownership, PortIndex},
    migration::{Announcer, BindingStatus, Import, Pull, Switchover},
    pipeline::{SnatPool, View},
    recovery::{Attachment, Recovery},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It is bound here, with its flows.
    Active,
    /// It is bound here, and its flows are on their way.
    Importing,
    /// It is not bound here, and has not been since this time.
    Away(Millis),
}

#[derive(Debug)]
pub struct LocalPort {
    pub phase: Phase,
    /// As in the rollback guard. Change it with [`Host::update_ownership`].
    pub ownership: Ownership,
    /// `None` while the config has no such port.
    pub config: Option<Port>,
    pub demand: SnatDemand,
    pub import: Option<Box<Import>>,
    pub announcer: Announcer,
    /// Only while it is active, after a loss of state.
    pub recovery: Option<Box<Recovery>>,
    pub attachment: Attachment,
    /// See [`Cursor::sync_epoch`](crate::migration::Cursor::sync_epoch).
    pub sync_epoch: u64,
    /// Its flows are safe on a later host.
    pub handed_over: bool,
    /// The round of the pull that froze it, if that came to this process.
    pub frozen_in: Option<u64>,
    /// What the shell was last told.
    pub present: bool,
}

impl LocalPort {
    fn new(ownership: Ownership, seed: u64) -> Self {
        Self {
            phase: Phase::Away(0),
            ownership,
            config: None,
            demand: SnatDemand::new(seed),
            import: None,
            announcer: Announcer::default(),
            recovery: None,
            attachment: Attachment::default(),
            sync_epoch: seed,
            handed_over: false,
            frozen_in: None,
            present: false,
        }
    }

    /// The later binding that this host's flows are frozen for.
    pub fn successor(&self) -> Option<Binding> {
        self.ownership.successor.filter(|binding| binding.generation > self.ownership.holds)
    }

    /// Where the VM went, if this host still has the config and flows to serve its last frames.
    pub fn left_for(&self) -> Option<Binding> {
        self.successor().filter(|_| self.config.is_some() && self.ownership.holds != 0)
    }

    /// Whether what it holds stands for that binding. A host without its rollback guard claims its newest
    /// one. If that was rolled back nobody may ask for it, so it stands for the earlier ones too.
    pub fn answers_for(&self, generation: u64) -> bool {
        let Ownership { holds, settled, .. } = self.ownership;
        let mut details = self.config.iter().flat_map(|config| &config.detail);
        holds == generation
            || holds > generation && settled && details.any(|it| it.abandoned.contains(&holds))
    }

    /// Whether the guest's next frame may show that it has just booted.
    pub fn awaits_guest(&self) -> bool {
        if self.attachment.has_device() {
            self.attachment.awaits_guest()
        } else {
            self.recovery.as_ref().is_some_and(|recovery| recovery.awaits_guest())
        }
    }

    /// What goes with its flows, in the answer to this pull.
    pub fn status_for(&self, pull: &Pull) -> BindingStatus {
        let (status, Ownership { holds, unknown_move, .. }) =
            (BindingStatus::of(&self.ownership), self.ownership);
        let is_first_freeze = self.frozen_in == Some(pull.round) && unknown_move <= holds;
        BindingStatus { never_stopped: status.never_stopped || is_first_freeze, ..status }
    }

    pub fn end(&self) -> End {
        End { port: self.ownership.port.id, generation: self.ownership.holds }
    }

    pub fn pool(&self) -> SnatPool {
        let (Ownership { state_loss, retiring, .. }, demand) = (self.ownership, &self.demand);
        // An earlier host that is silent may still be giving out ports from the active ranges.
        let knows_datagrams =
            self.ownership.settled && self.recovery.as_ref().is_some_and(|it| it.knows_datagrams());
        SnatPool {
            state_loss,
            knows_datagrams,
            retiring,
            draining: demand.draining,
            is_starved: demand.is_starved,
        }
    }
}

#[derive(Debug, Default)]
pub struct LocalPorts {
    by_index: Vec<Option<Box<LocalPort>>>,
    port_indexes: HashMap<ObjectRef, PortIndex, FixedState>,
}

impl LocalPorts {
    pub fn restore(flows: &FlowTable, seed: u64) -> Self {
        let mut ports = Self::default();
        for (port_index, ownership) in flows.guard.ownerships() {
            ports.insert(port_index, ownership, seed);
        }
        ports
    }

    pub fn index_of(&self, port: ObjectRef) -> Option<PortIndex> {
        self.port_indexes.get(&port).copied()
    }

    pub fn find(&self, port: ObjectRef) -> Option<(PortIndex, &LocalPort)> {
        self.index_of(port).and_then(|port_index| Some((port_index, self.get(port_index)?)))
    }

    pub fn get(&self, port_index: PortIndex) -> Option<&LocalPort> {
        self.by_index.get(port_index.as_usize())?.as_deref()
    }

    pub fn get_mut(&mut self, port_index: PortIndex) -> Option<&mut LocalPort> {
        self.by_index.get_mut(port_index.as_usize())?.as_deref_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (PortIndex, &LocalPort)> {
        (0..)
            .map(PortIndex)
            .zip(&self.by_index)
            .filter_map(|(port_index, port)| Some((port_index, port.as_deref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut LocalPort> {
        self.by_index.iter_mut().filter_map(Option::as_deref_mut)
    }

    pub fn of_tenant(&self, tenant: TenantId) -> impl Iterator<Item = PortIndex> {
        self.iter()
            .filter(move |(_, port)| port.ownership.port.tenant == tenant)
            .map(|(port_index, _)| port_index)
    }

    /// The port's number, which it is given if it has none. `None` if the rollback guard is full.
    pub fn adopt(
        &mut self,
        ownership: Ownership,
        flows: &FlowTable,
        seed: u64,
    ) -> Option<PortIndex> {
        self.index_of(ownership.port).or_else(|| {
            let ownership =
                Ownership { floor: flows.guard.last_fence(ownership.port), ..ownership };
            let port_index = flows.guard.add(&ownership)?;
            self.insert(port_index, ownership, seed);
            Some(port_index)
        })
    }

    pub fn remove(&mut self, port_index: PortIndex) -> Option<Box<LocalPort>> {
        let port = self.by_index.get_mut(port_index.as_usize())?.take()?;
        self.port_indexes.remove(&port.ownership.port);
        Some(port)
    }

    fn insert(&mut self, port_index: PortIndex, ownership: Ownership, seed: u64) {
        self.by_index.resize_with(self.by_index.len().max(port_index.as_usize() + 1), || None);
        self.by_index[port_index.as_usize()] = Some(Box::new(LocalPort::new(ownership, seed)));
        self.port_indexes.insert(ownership.port, port_index);
    }
}

impl Host {
    /// What the pipeline reads of a port that is up.
    pub(super) fn view<'a>(
        &'a self,
        port_index: PortIndex,
        local: &'a LocalPort,
    ) -> Result<View<'a>, DropReason> {
        let ObjectRef { tenant, id } = local.ownership.port;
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
        Ok(View { tenant, port, id, port_index, pool, port_order, flows, fragments, now: self.now })
    }

    /// `None` until the config has both this host and the port.
    pub(super) fn switchover(&self, port_index: PortIndex) -> Option<Switchover<'_>> {
        let LocalPort { config, ownership, .. } = self.ports.get(port_index)?;
        let version = self.tenants.get(&ownership.port.tenant)?.version;
        Some(Switchover { me: self.id()?, port: config.as_ref()?, version, ownership })
    }

    /// Changes a port's ownership record, in the rollback guard too.
    pub(super) fn update_ownership(
        &mut self,
        port_index: PortIndex,
        change: impl FnOnce(&mut Ownership),
    ) {
        let Some(port) = self.ports.get_mut(port_index) else { return };
        let before = port.ownership;
        change(&mut port.ownership);
        if port.ownership != before {
            self.flows.guard.write(port_index, &port.ownership);
        }
    }
}
