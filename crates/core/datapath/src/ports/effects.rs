//! What a port's state machines may read, and the effects that they ask for.
//!
//! The machines ([`ports`](crate::ports), [`migration`](crate::ports::migration)) send nothing and forward
//! no packet. They return [`Effect`]s, which the host carries out afterwards. The one thing that they
//! change directly is the crash-safe memory: the flow table and the port's [`Ownership`] record.
//! The order of those writes decides what a restart finds, so it has to be visible in the machine.

use std::{collections::BTreeMap, net::SocketAddr};

use meshgate_model::{
    Binding, Epoch, Generation, HostId, HostRef, HostTag, NatRange, Port, RangeRequest, Version,
};
use meshgate_wire::peer::Message;

use super::{Turns, migration::Switchover};
use crate::{
    Counter, DropReason,
    conntrack::{FlowTable, NatTable, Ownership, PortIndex},
    tables::Tenant,
    time::Time,
};

/// Something that the host must do for the port whose machine returned it.
#[derive(Debug, PartialEq, Eq)]
pub enum Effect {
    /// Send a state message about the port to another agent.
    Send(HostRef, Message),
    /// Send a request about the port's SNAT ranges to the relay.
    RequestRanges(RangeRequest),
    /// Ask the store whether the config lacks any change, unless that has been asked after this time.
    ConfirmConfigAfter(Time),
    /// Tell the agent whether the port needs a device on this host.
    SetPlacement(Option<Version>),
    /// See [`Sink::port_imported`](crate::Sink::port_imported).
    SetImported(uuid::Uuid, bool),
    /// Have the guest send a frame, if it runs here.
    ProbeGuest,
    /// Route packets for the port to its prepared binding, which has this generation.
    FollowMove(Generation),
    /// Route them here again. That move has been called off, and this is the binding since.
    FollowRollback(Binding),
    /// Ask some other agents whether the port has stayed here since this generation.
    AskStay(Generation),
    /// Put the port's pending packets on the work queue.
    RetryPackets,
    /// Reconcile the port again no later than this.
    WakeAt(Time),
    /// Remove the port from memory. Its flows and its record in the rollback guard are gone already.
    Remove,
    Count(Counter),
    CountDrop(DropReason),
}

/// Numbers that no earlier process on this host has used.
#[derive(Debug)]
pub struct Nonces(u64);

impl Nonces {
    /// `seed` must be random.
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    /// They are far apart, so that a migration can number its rounds by counting up from one.
    pub fn draw(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(1 << 32);
        self.0
    }
}

/// The parts of the host that a port's machines work with.
pub struct HostParts<'a> {
    /// `None` until the fleet's config names this host.
    pub me: Option<HostRef>,
    pub tag: HostTag,
    /// The port's tenant, if this host holds it.
    pub tenant: Option<&'a Tenant>,
    pub gateways: &'a BTreeMap<HostId, SocketAddr>,
    /// A relay has proved that the config was the store's at this time.
    pub config_current_at: Time,
    pub flows: &'a mut FlowTable,
    pub nonces: &'a mut Nonces,
    pub turns: &'a mut Turns,
    pub now: Time,
    /// The machine's clock. Unlike the host's own, it runs on while the agent is paused or down.
    pub uptime: Time,
    /// When the agent last started or woke from a pause.
    pub woke_at: Time,
}

/// What a port has in the rollback guard, and what goes with that.
#[derive(Debug)]
pub struct Records {
    pub ownership: Ownership,
    /// The tables of its earlier runs, oldest first, each with the index of its record and its flows.
    pub aside: Vec<(PortIndex, NatTable)>,
    /// See [`Cursor::sync_epoch`](meshgate_wire::peer::Cursor::sync_epoch).
    pub sync_epoch: u64,
}

/// One port, for the duration of one event.
pub struct Context<'a> {
    pub host: HostParts<'a>,
    pub index: PortIndex,
    /// `None` while the config has no such port.
    pub config: Option<&'a Port>,
    records: &'a mut Records,
    effects: Vec<Effect>,
}

impl<'a> Context<'a> {
    pub fn new(
        host: HostParts<'a>,
        index: PortIndex,
        config: Option<&'a Port>,
        records: &'a mut Records,
    ) -> Self {
        Self { host, index, config, records, effects: Vec::new() }
    }

    pub fn emit(&mut self, effect: Effect) {
        self.effects.push(effect);
    }

    pub fn into_effects(self) -> Vec<Effect> {
        self.effects
    }

    pub fn ownership(&self) -> &Ownership {
        &self.records.ownership
    }

    /// Changes the port's ownership record. When this returns, the change would survive a kill.
    pub fn update_ownership(&mut self, change: impl FnOnce(&mut Ownership)) {
        let ownership = &mut self.records.ownership;
        let before = *ownership;
        change(ownership);
        if *ownership != before {
            self.host.flows.guard.write(self.index, ownership);
        }
    }

    /// The table of the latest run, if that [serves](NatTable::is_serving).
    pub fn serving(&self) -> Option<NatTable> {
        self.ownership().table.filter(NatTable::is_serving)
    }

    /// All the port's tables, oldest first, each with the index of its record and its flows.
    pub fn tables(&self) -> impl Iterator<Item = (PortIndex, NatTable)> {
        let latest = self.ownership().table.map(|table| (self.index, table));
        self.records.aside.iter().copied().chain(latest)
    }

    /// Changes the table under that index, as durably as [`update_ownership`](Self::update_ownership).
    pub fn update_table(&mut self, index: PortIndex, change: impl FnOnce(&mut NatTable)) {
        let Records { ownership, aside, .. } = self.records;
        if let Some((_, table)) = aside.iter_mut().find(|it| it.0 == index) {
            change(table);
            self.host.flows.guard.write(index, &ownership.aside(*table));
        } else if index == self.index {
            self.update_ownership(|it| it.table.as_mut().map_or((), change));
        }
    }

    /// `None` if the rollback guard is full.
    pub fn add_aside(&mut self, table: NatTable) -> Option<PortIndex> {
        let index = self.host.flows.guard.add(&self.ownership().aside(table))?;
        self.records.aside.push((index, table));
        Some(index)
    }

    /// Drops a table and its flows.
    pub fn drop_table(&mut self, index: PortIndex) {
        // First, so that a kill leaves no record that claims missing flows.
        self.update_table(index, |table| *table = table.lost());
        self.host.flows.retain(index, |flow| !flow.belongs_to_run());
        if index == self.index {
            self.update_ownership(|it| it.table = None);
        } else {
            self.records.aside.retain(|it| it.0 != index);
            self.host.flows.guard.free(index);
        }
    }

    pub fn drop_aside(&mut self) {
        self.drop_aside_if(|_| true);
    }

    pub fn drop_aside_if(&mut self, is_needless: impl Fn(&NatTable) -> bool) {
        while let Some(&(index, _)) = self.records.aside.iter().rfind(|it| is_needless(&it.1)) {
            self.drop_table(index);
        }
    }

    /// It changes with a pause too, through which a copy's flows have aged, and these have not. Its low 17 bits never change.
    pub fn sync_epoch(&self) -> u64 {
        self.records.sync_epoch.wrapping_add(self.host.woke_at.0 << 17)
    }

    /// Makes every host that is copying from this one fetch all the flows again. Flows that have
    /// come from elsewhere have times in the past, so the next round would skip them.
    pub fn invalidate_copies(&mut self) {
        self.records.sync_epoch = self.host.nonces.draw();
    }

    /// Of the config, or of the port's record while there is none.
    pub fn epoch(&self) -> Epoch {
        self.host.tenant.map_or(self.ownership().known_at, |tenant| tenant.version).epoch()
    }

    /// Whether a move to this host is prepared.
    pub fn is_expected(&self) -> bool {
        self.config.and_then(|port| port.prepared).is_some_and(|to| self.is_me(to.host))
    }

    /// Whether this host holds the binding that its config has as active.
    pub fn is_activated(&self) -> bool {
        self.config
            .and_then(|it| it.binding)
            .is_some_and(|it| it.generation == self.ownership().holds)
    }

    pub fn is_me(&self, host: HostRef) -> bool {
        self.host.me.is_some_and(|me| me.id == host.id)
    }

    /// `None` until the config has both this host and the port.
    pub fn switchover(&self) -> Option<Switchover<'_>> {
        let (me, version) = (self.host.me?.id, self.host.tenant?.version);
        Some(Switchover { me, port: self.config?, version, ownership: self.ownership() })
    }

    /// The port's SNAT ranges, in every state.
    pub fn ranges(&self) -> impl Iterator<Item = &'a NatRange> + Clone + use<'a> {
        self.config.and_then(|port| port.detail.as_ref()).into_iter().flat_map(|it| &it.ranges)
    }

    /// A request to the store that asks for nothing yet.
    pub fn request(&self) -> RangeRequest {
        let seen = self.host.tenant.map(|tenant| tenant.version).unwrap_or_default();
        RangeRequest::about(self.ownership().port, self.ownership().holds, seen)
    }
}
