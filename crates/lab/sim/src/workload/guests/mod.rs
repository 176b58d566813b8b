//! VMs and the outside: where they are, and the connections between them.
//!
//! | file | what it has |
//! |---|---|
//! | this one | how VMs follow the store, migrate, and fare when their hosts lose state |
//! | [`vm`], [`taps`] | one VM, and its devices |
//! | [`connection`] | one connection, and what its ends send and answer |
//! | [`traffic`] | who calls whom, and who speaks next |
//! | [`complications`] | what guests do only in runs that have a [`Complication`] |

mod complications;
mod connection;
mod taps;
mod traffic;
mod vm;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meshgate_model::{Binding, ObjectRef, Port, TenantId, Version};
use meshgate_sync::timing::Now;
use rand::Rng;

pub use self::{
    complications::GuestAction,
    connection::{Callee, Connection, Party, Sent, Side, is_public},
};
use self::{taps::Use, vm::Vm};
use super::{History, MigrationStep, migration, packet::discover};
use crate::{
    nodes::{Io, Message},
    scenario::{Complication, Fleet, Node, RandomExt},
};

pub struct Guests {
    fleet: Fleet,
    vms: BTreeMap<ObjectRef, Vm>,
    rebooted_hosts: BTreeSet<usize>,
    pub connections: Vec<Connection>,
    pub sent: Vec<Sent>,
    /// What guests will do later, each after its delay.
    pub follow_ups: Vec<(Duration, ObjectRef, GuestAction)>,
    /// Guests that have just lost their bindings, each with the host on which it runs on.
    pub strays: Vec<(ObjectRef, usize)>,
}

impl Guests {
    pub fn new(fleet: Fleet) -> Self {
        Self {
            fleet,
            vms: BTreeMap::new(),
            rebooted_hosts: BTreeSet::new(),
            connections: Vec::new(),
            sent: Vec::new(),
            follow_ups: Vec::new(),
            strays: Vec::new(),
        }
    }

    /// Starts, moves and stops a tenant's VMs, to match the store.
    pub fn follow(&mut self, tenant: TenantId, history: &History, io: &mut Io) {
        let Some(state) = history.latest(tenant) else { return };
        for (_, vm) in
            self.vms.iter_mut().filter(|(port, vm)| vm.is_running && history.port(**port).is_none())
        {
            (vm.is_running, vm.stopped_at) = (false, io.now);
        }
        for (id, port) in state.ports() {
            if self.is_adrift(ObjectRef { tenant, id }, port, history, io) {
                continue;
            }
            let Some(recorded) = port.binding else { continue };
            let known = self.vms.get(&ObjectRef { tenant, id }).filter(|vm| vm.is_running);
            let migrated_to = known.and_then(|vm| vm.migrated_to);
            let migrated_to = migrated_to.filter(|to| pending(port, state.version) == Some(*to));
            let binding = migrated_to.unwrap_or(recorded);
            if known.and_then(|vm| vm.migrated_to).is_some_and(|to| to != binding) {
                self.fall_back(ObjectRef { tenant, id });
            }
            let host = Fleet::agent_at(binding.host.tunnel);
            let vm = self.vms.entry(ObjectRef { tenant, id }).or_insert(Vm {
                host,
                generation: binding.generation,
                ..Vm::default()
            });
            let has_ended = vm.migrated_to != migrated_to;
            if std::mem::replace(&mut vm.generation, binding.generation) != binding.generation
                || has_ended
            {
                vm.leave(state.version, io);
            }
            let has_arrived = !vm.hosts_ever.is_empty() && (vm.host != host || !vm.is_running);
            if vm.hosts_ever.is_empty() {
                vm.taps.make(host, Use::Booted);
            }
            (vm.host, vm.migrated_to, vm.is_running) = (host, migrated_to, true);
            // Moves that share a change show only among the earlier bindings.
            let earlier = port.detail.iter().flat_map(|detail| &detail.previous);
            for binding in earlier.chain([&binding]) {
                let mut abandoned = port.detail.iter().flat_map(|detail| &detail.abandoned);
                if !abandoned.any(|&it| it == binding.generation) {
                    vm.hosts_ever.insert(Fleet::agent_at(binding.host.tunnel));
                }
            }
            if has_arrived && self.fleet.has(Complication::Reboots) && io.random.random_ratio(1, 5)
            {
                self.evacuate(ObjectRef { tenant, id }, io);
            } else if has_arrived {
                self.resume(ObjectRef { tenant, id }, history, io);
            }
        }
    }

    /// Whether the guest runs on where it is, although the store has it nowhere, or a restore has it elsewhere.
    fn is_adrift(&mut self, id: ObjectRef, port: &Port, history: &History, io: &mut Io) -> bool {
        let Some(vm) = self.vms.get_mut(&id).filter(|vm| vm.is_running) else { return false };
        let is_restore = matches!(history.since(id.tenant, Version::ZERO), [.., before, now]
            if before.version.epoch() != now.version.epoch());
        let is_elsewhere = |it: &Binding| Fleet::agent_at(it.host.tunnel) != vm.host;
        let may_stay = self.fleet.kind.is_adrift() && vm.migrated_to.is_none();
        if is_restore && may_stay && io.random.random() {
            vm.ignores = port.binding.filter(is_elsewhere);
        }
        let is_adrift = port.binding.is_none() || port.binding == vm.ignores;
        if is_adrift && !vm.is_adrift {
            self.strays.push((id, vm.host));
        }
        vm.is_adrift = is_adrift;
        vm.ignores.take_if(|_| !is_adrift);
        is_adrift
    }

    fn close_all(&mut self, id: ObjectRef) {
        for connection in &mut self.connections {
            let ends = [connection.client, connection.callee.and_then(|callee| callee.party)];
            connection.is_closed |= ends.contains(&Some(id));
        }
    }

    /// Returns `None` if the VM's migration has not reached, or is past, this step.
    pub fn migrate(
        &mut self,
        id: ObjectRef,
        step: MigrationStep,
        history: &History,
        io: &mut Io,
    ) -> Option<()> {
        let (port, version) = (history.port(id)?, history.latest(id.tenant)?.version);
        let vm = self.vms.get_mut(&id).filter(|vm| vm.is_running && !vm.is_adrift)?;
        let to = pending(port, version)?;
        let host = Fleet::agent_at(to.host.tunnel);
        match (step, vm.migrated_to) {
            // A guest that has booted here has not just migrated.
            (MigrationStep::Announce, _)
                if vm.booted.is_some_and(|(_, it)| it == vm.generation) =>
            {
                return None;
            }
            (MigrationStep::Announce, _) if vm.owed_rarp.is_some() => return None,
            (MigrationStep::Noise, None) | (MigrationStep::Announce, Some(_)) => {
                let mut device = vm.migrated_to.and_then(|_| vm.taps.send(host, true));
                if step == MigrationStep::Noise && self.fleet.has(Complication::EarlyDevices) {
                    device = vm.prepare_device(host, to.generation, io.now);
                }
                let frame = migration::frame(step, port.mac);
                io.send(Node::Agent(host), Message::FromVm(id, frame, device));
            }
            (MigrationStep::Resume, None) => {
                vm.leave(version, io);
                (vm.paused_on, vm.resumed_at, vm.may_have_died) = (Some(vm.host), io.now, false);
                (vm.host, vm.generation, vm.migrated_to) = (host, to.generation, Some(to));
                vm.hosts_ever.insert(host);
                self.resume(id, history, io);
            }
            (MigrationStep::FallBack, Some(_)) => {
                vm.send_owed_rarp(io);
                vm.lingers = Some((vm.paused_on?, io.now + io.random.millis(0..2_500)));
                self.fall_back(id);
            }
            _ => return None,
        }
        Some(())
    }

    /// How many VMs run where the store has only prepared them.
    pub fn unrecorded_moves(&self) -> usize {
        self.vms.values().filter(|vm| vm.is_running && vm.migrated_to.is_some()).count()
    }

    /// Whether this host alone knows of a move that the store has not recorded, because the other
    /// host of that move has rebooted.
    pub fn alone_knows_of_move(&self, host: usize) -> bool {
        let is_alone = |vm: &Vm| match vm.paused_on {
            None => vm.host == host,
            Some(old) if vm.host == host => self.rebooted_hosts.contains(&old),
            Some(old) => old == host && self.rebooted_hosts.contains(&vm.host),
        };
        self.vms.values().any(|vm| vm.is_running && vm.migrated_to.is_some() && is_alone(vm))
    }

    /// This host has rebooted, so no guest that migrated away can fall back to it.
    pub fn end_paused_copies(&mut self, host: usize) {
        self.rebooted_hosts.insert(host);
        for vm in self.vms.values_mut() {
            if vm.paused_on.take_if(|old| *old == host).is_some() {
                vm.lingers.take_if(|(old, _)| *old == host);
            }
        }
    }

    /// A guest that has just migrated to this host may have died with it.
    pub fn lose_migrated(&mut self, host: usize) {
        for vm in self.vms.values_mut().filter(|vm| vm.host == host && vm.migrated_to.is_some()) {
            vm.may_have_died = true;
        }
    }

    /// If so, the paused copy that takes over never had the connections that it opened on its new host.
    fn fall_back(&mut self, id: ObjectRef) {
        let Some(vm) = self.vms.get(&id).filter(|vm| vm.may_have_died) else { return };
        let own = self.connections.iter_mut().filter(|it| it.client == Some(id));
        own.filter(|it| it.opened_at >= vm.resumed_at).for_each(|it| it.is_closed = true);
    }

    pub fn vms(&self) -> Vec<ObjectRef> {
        self.vms.iter().filter(|(_, vm)| vm.is_running).map(|(&port, _)| port).collect()
    }

    /// Whether it runs on a host that the store has bound or prepared.
    pub fn is_bound(&self, party: Party) -> bool {
        party.and_then(|vm| self.vms.get(&vm)).is_none_or(|vm| !vm.is_adrift)
    }

    pub fn host_of(&self, vm: ObjectRef, now: Now) -> Option<usize> {
        self.vms.get(&vm).filter(|vm| vm.is_running).map(|vm| vm.place(now))
    }

    /// Whether a VM runs elsewhere, and can never read what this host writes to its device. A guest that
    /// has yet to resume there, or may still fall back to it, would find such frames queued.
    pub fn has_left(&self, id: ObjectRef, host: usize, history: &History, now: Now) -> bool {
        let target = history.port(id).and_then(|port| port.prepared);
        self.vms.get(&id).is_some_and(|vm| {
            let target = target.filter(|to| vm.awaited_under == Some(to.generation));
            let target = target.map(|to| Fleet::agent_at(to.host.tunnel));
            let paused_on = vm.migrated_to.and(vm.paused_on);
            ![Some(vm.host), Some(vm.place(now)), paused_on, target].contains(&Some(host))
        })
    }

    /// Whether the guest has come back to this host on another device, which the agent has yet to notice.
    pub fn has_closed(&self, id: ObjectRef, host: usize, device: std::num::NonZeroU32) -> bool {
        let current = self.vms.get(&id).and_then(|vm| vm.taps.find(host, false));
        current.is_some_and(|current| current.id != device)
    }

    pub fn has_run_on(&self, vm: Party, host: usize) -> bool {
        vm.and_then(|vm| self.vms.get(&vm)).is_some_and(|vm| vm.hosts_ever.contains(&host))
    }

    /// The connections of every VM that has run on this host may be gone, unless they `have_followed` its last move.
    pub fn forget(&mut self, host: usize, have_followed: impl Fn(Now) -> bool, history: &History) {
        let mut harmed = BTreeSet::new();
        for (&id, vm) in self.vms.iter_mut().filter(|(_, vm)| vm.hosts_ever.contains(&host)) {
            let is_elsewhere = vm.host != host && vm.migrated_to.is_none() && !vm.is_adrift;
            if !(is_elsewhere && vm.last_move().is_some_and(&have_followed)) {
                vm.harmed_at = history.latest(id.tenant).map_or(Version::ZERO, |it| it.version);
                harmed.insert(Some(id));
            }
        }
        for connection in &mut self.connections {
            let ends = [connection.client, connection.callee.and_then(|callee| callee.party)];
            connection.is_forgotten |= ends.iter().any(|end| harmed.contains(end));
        }
    }

    /// The VMs on this host lose all their connections, and ask for their addresses again.
    pub fn reboot(&mut self, host: usize, now: Now) {
        let is_here = |vm: &Vm| vm.is_running && vm.host == host && vm.has_settled(now);
        let here = self.vms.iter().filter(|(_, vm)| is_here(vm)).map(|(&id, _)| id);
        Vec::from_iter(here).into_iter().for_each(|id| self.boot(id, now));
    }

    /// A VM boots on a new device.
    fn boot(&mut self, id: ObjectRef, now: Now) {
        let Some(vm) = self.vms.get_mut(&id) else { return };
        (vm.stopped_at, vm.booted, vm.needs_lease) = (now, Some((now, vm.generation)), true);
        vm.taps.make(vm.host, Use::Booted);
        (vm.owed_rarp, vm.outlasted_reboot_at) = (None, None);
        self.close_all(id);
    }

    /// Whether a VM has been saved over a reboot of its host since that time.
    pub fn has_outlasted_reboot(&self, vm: ObjectRef, since: Now) -> bool {
        self.vms.get(&vm).is_some_and(|vm| vm.outlasted_reboot_at >= Some(since))
    }

    /// When a VM booted afresh, if it has not moved since.
    pub fn booted_at(&self, vm: ObjectRef) -> Option<Now> {
        let vm = self.vms.get(&vm)?;
        vm.booted.filter(|&(_, generation)| generation == vm.generation).map(|(at, _)| at)
    }

    pub fn seek_leases(&mut self, history: &History, io: &mut Io) {
        for id in self.vms() {
            let vm = self.vms.get(&id).filter(|vm| vm.needs_lease);
            let Some((vm, port)) = vm.zip(history.port(id)) else { continue };
            let host = vm.place(io.now);
            let device = vm.taps.find(host, false);
            io.send(Node::Agent(host), Message::FromVm(id, discover(port.mac), device));
            if vm.taps.state(host) == Some(Use::Unannounced) {
                self.overtake_rarp(id, io);
            }
        }
    }

    /// A guest that runs on that host, and has its address, answers its ARP probe.
    pub fn answer_probe(&mut self, id: ObjectRef, host: usize, history: &History, io: &mut Io) {
        let is_there = |vm: &&mut Vm| vm.is_running && !vm.needs_lease && vm.place(io.now) == host;
        let Some((vm, port)) = self.vms.get_mut(&id).filter(is_there).zip(history.port(id)) else {
            return;
        };
        let Some(std::net::IpAddr::V4(address)) = port.fixed_ips.first().map(|ip| ip.address)
        else {
            return;
        };
        let (reply, mac) = ([8, 6, 0, 1, 8, 0, 6, 4, 0, 2], &port.mac.0[..]);
        let frame = [&[0xff; 6], mac, &reply, mac, &address.octets(), &[0; 10]].concat();
        io.send(Node::Agent(host), Message::FromVm(id, frame, vm.taps.send(host, false)));
    }

    /// Agents notice the devices of guests that have been silent.
    pub fn show_devices(&self, io: &mut Io) {
        for (&id, vm) in self.vms.iter().filter(|(_, vm)| vm.is_running) {
            let host = vm.place(io.now);
            io.send(Node::Agent(host), Message::FromVm(id, Vec::new(), vm.taps.find(host, false)));
        }
    }

    /// The VMs on this host keep their connections, though they may look new: some were saved over
    /// its reboot and announced before the agent was there, and some restart their DHCP clients.
    pub fn disguise(&mut self, host: usize, history: &History, io: &mut Io) {
        for id in self.vms() {
            let Some(vm) = self.vms.get_mut(&id).filter(|vm| vm.host == host) else { continue };
            vm.send_owed_rarp(io);
            let was_saved = !vm.needs_lease && io.random.random();
            if was_saved {
                vm.outlasted_reboot_at = Some(io.now);
            }
            vm.needs_lease |= io.random.random::<bool>();
            if was_saved {
                self.resume(id, history, io);
            }
        }
    }

    /// `known` is the binding in the answering host's config. If that is from before the VM's last
    /// move or a restore, the host cannot tell later whether the VM booted before that move or after it.
    pub fn take_lease(&mut self, vm: ObjectRef, known: Option<Binding>, now: Now) {
        self.vms.entry(vm).and_modify(|vm| {
            let is_behind =
                vm.migrated_to.is_none() && known.map(|it| it.generation) < Some(vm.generation);
            vm.booted.take_if(|_| vm.needs_lease && is_behind);
            (vm.needs_lease, vm.leased_at) = (false, now);
            vm.taps.send(vm.host, false);
        });
    }

    /// When each VM of a connection came to its device, if the connection has carried nothing since.
    pub fn silent_moves(&self, connection: &Connection) -> impl Iterator<Item = Now> {
        let ends = [connection.client, connection.callee.and_then(|callee| callee.party)];
        let vms = ends.into_iter().flatten().filter_map(|vm| self.vms.get(&vm));
        vms.filter_map(Vm::last_move).filter(|&at| connection.passed_at <= at)
    }

    /// Whether a connection's state may be gone. A host that opened it on config from before the
    /// loss gives it up when it hears of a move that it had missed.
    pub fn is_lost(&self, connection: &Connection) -> bool {
        let ends = [connection.client, connection.callee.and_then(|callee| callee.party)];
        let predates = |(vm, since): (Party, Version)| {
            vm.and_then(|vm| self.vms.get(&vm))
                .is_some_and(|vm| since < vm.harmed_at.min(vm.moved_at))
        };
        connection.is_forgotten || ends.into_iter().zip(connection.since).any(predates)
    }
}

/// After a restore a VM runs where the store has it bound, until a new request moves it.
fn pending(port: &Port, version: Version) -> Option<Binding> {
    port.prepared.filter(|to| to.generation.epoch() == version.epoch())
}
