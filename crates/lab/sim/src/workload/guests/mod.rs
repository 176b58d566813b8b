//! VMs and the outside: where they are, and the connections between them.
//!
//! | file | what it has |
//! |---|---|
//! | this one | how VMs follow the store, migrate, and fare when their hosts lose state |
//! | [`vm`], [`hypervisor`] | one VM, its processes, and what the hook reports of them |
//! | [`connection`] | one connection, and what its ends send and answer |
//! | [`traffic`], [`dual_stack`], [`paths`] | who calls whom, and who speaks next |
//! | [`complications`] | what guests do only in runs that have a [`Complication`] |

mod complications;
mod connection;
mod dual_stack;
mod hypervisor;
mod paths;
mod traffic;
mod vm;

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU32,
    time::Duration,
};

use meshgate_model::{Binding, ObjectRef, Port, TenantId, Version};
use meshgate_sync::timing::Now;
use rand::Rng;

use self::vm::Vm;
pub use self::{
    complications::GuestAction,
    connection::{Callee, Connection, Party, Sent, Side, is_public},
};
use super::{History, MigrationStep, migration, packet::discover};
use crate::{
    nodes::Io,
    scenario::{Complication, Fleet, RandomExt, Scenario},
};

/// What decides whether a VM's table needs a term, and whether it can get one.
#[derive(Clone, Copy, Debug)]
pub struct Past {
    pub has_name: bool,
    /// When a table of it was last lost, unless it has booted since.
    pub lost_at: Option<Now>,
    pub has_fallen_back: bool,
    /// The store has drawn a term for it since its last move, which may be for the table that it has left.
    pub has_later_term: bool,
    /// A late table gives its datagram flows only to the very next term. So those from before this version may be gone.
    pub skipped_term: Option<Version>,
    pub has_active_binding: bool,
}

impl Past {
    /// Whether its datagram flows need a new term, which the store gives only to an active binding.
    pub fn awaits_activation(self) -> bool {
        (self.has_later_term || self.has_fallen_back) && !self.has_active_binding
    }
}

pub struct Guests {
    fleet: Fleet,
    vms: BTreeMap<ObjectRef, Vm>,
    rebooted_hosts: BTreeSet<usize>,
    devices_made: u32,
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
            devices_made: 0,
            connections: Vec::new(),
            sent: Vec::new(),
            follow_ups: Vec::new(),
            strays: Vec::new(),
        }
    }

    /// Starts, moves and stops a tenant's VMs, to match the store.
    pub fn follow(&mut self, tenant: TenantId, history: &History, io: &mut Io) {
        let Some(state) = history.latest(tenant) else { return };
        for id in self.vms().into_iter().filter(|&id| history.port(id).is_none()) {
            self.stop(id, io);
        }
        for (id, port) in state.ports().map(|(id, port)| (ObjectRef { tenant, id }, port)) {
            let term = (id.id, port.term());
            self.vms.entry(id).and_modify(|vm| vm.note_term(term, state.version, io.now));
            if !self.is_adrift(id, port, history, io) {
                self.follow_port(id, port, pending(port, state.version), io);
            }
        }
    }

    fn follow_port(&mut self, id: ObjectRef, port: &Port, pending: Option<Binding>, io: &mut Io) {
        let Some(recorded) = port.binding else { return };
        let host_of = |binding: Binding| Fleet::agent_at(binding.host.tunnel);
        let Some(vm) = self.vms.get_mut(&id).filter(|vm| vm.is_running) else {
            self.vms.entry(id).and_modify(|vm| vm.migrated_to = None);
            return self.boot(id, host_of(recorded), io);
        };
        let has_ended = vm.migrated_to.take_if(|to| Some(*to) != pending).is_some();
        let host = host_of(vm.migrated_to.unwrap_or(recorded));
        let has_moved = std::mem::replace(&mut vm.host, host) != host;
        let is_awaited = |on| on == host || pending.map(host_of) == Some(on);
        let is_given_up = vm.incoming.is_some_and(|it| !is_awaited(it.host));
        // A guest that is to go back falls back, or else migrates once more.
        let may_fall_back = vm.paused.is_some_and(|it| it.host == host);
        if has_ended && !(may_fall_back && io.random.random_ratio(3, 4)) || has_moved && !has_ended
        {
            self.end_paused(id, io);
        }
        if is_given_up {
            self.end_incoming(id, io);
        }
        if has_moved && self.fleet.has(Complication::Reboots) && io.random.random_ratio(1, 5) {
            self.boot(id, host, io);
        } else if has_moved {
            self.leave(id, io);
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
        self.connections.iter_mut().for_each(|it| it.is_closed |= it.has_end(id));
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
        let to = pending(port, version).filter(|_| vm.running.host == vm.host)?;
        let host = Fleet::agent_at(to.host.tunnel);
        match (step, vm.migrated_to) {
            (MigrationStep::Announce, Some(_)) if !vm.owes_rarp => {
                self.announce(id, history, io)?
            }
            (MigrationStep::Noise, None) if host != vm.host => {
                self.incoming(id, host, io)?.send(id, migration::frame(step, port.mac), io);
            }
            (MigrationStep::Resume, None) if host != vm.host => {
                (vm.host, vm.migrated_to) = (host, Some(to));
                self.resume((id, host), history, io)?;
            }
            (MigrationStep::FallBack, Some(_)) => {
                (vm.host, vm.migrated_to) = (vm.paused?.host, None);
                self.fall_back(id, io)?;
                self.follow_ups.push((io.random.millis(0..2_500), id, GuestAction::MigrateAgain));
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
        let is_alone = |vm: &Vm| match vm.paused.map(|it| it.host) {
            None => vm.host == host,
            Some(old) if vm.host == host => self.rebooted_hosts.contains(&old),
            Some(old) => old == host && self.rebooted_hosts.contains(&vm.host),
        };
        self.vms.values().any(|vm| vm.is_running && vm.migrated_to.is_some() && is_alone(vm))
    }

    pub fn vms(&self) -> Vec<ObjectRef> {
        self.vms.iter().filter(|(_, vm)| vm.is_running).map(|(&port, _)| port).collect()
    }

    /// Whether it runs on a host that the store has bound or prepared.
    pub fn is_bound(&self, party: Party) -> bool {
        party.and_then(|vm| self.vms.get(&vm)).is_none_or(|vm| !vm.is_adrift)
    }

    pub fn host_of(&self, vm: ObjectRef) -> Option<usize> {
        self.vms.get(&vm).filter(|vm| vm.is_running).map(|vm| vm.running.host)
    }

    /// Whether a VM runs on this host, or is reached through it because its move is unrecorded.
    pub fn needs_host(&self, id: ObjectRef, host: usize) -> bool {
        self.vms.get(&id).is_some_and(|vm| {
            vm.host == host || vm.migrated_to.is_some() && vm.hosts.contains(&host)
        })
    }

    /// Whether a VM can never read what this host writes to that device. A guest that has yet to resume
    /// there, or may still fall back to it, would find such frames queued.
    pub fn has_left(&self, id: ObjectRef, host: usize, device: Option<NonZeroU32>) -> bool {
        self.vms.get(&id).is_some_and(|vm| {
            vm.process_on(host).is_none_or(|it| device.is_some_and(|device| device != it.device))
        })
    }

    /// The connections of every VM that has run on this host may be gone, unless they `have_followed` its last move.
    pub fn forget(&mut self, host: usize, have_followed: impl Fn(Now) -> bool, now: Now) {
        let is_harmed = |vm: &Vm| {
            let is_elsewhere =
                vm.process_on(host).is_none() && vm.migrated_to.is_none() && !vm.is_adrift;
            vm.hosts.contains(&host) && !(is_elsewhere && vm.moved_at.is_some_and(&have_followed))
        };
        let harmed = self.vms.iter().filter(|(_, vm)| is_harmed(vm)).map(|(&id, _)| id);
        for id in Vec::from_iter(harmed) {
            self.lose_past(id, now);
            let own = self.connections.iter_mut().filter(|it| it.client == Some(id));
            own.for_each(|it| it.displaced_at = Some(Now::ZERO));
        }
    }

    fn lose_past(&mut self, id: ObjectRef, now: Now) {
        self.vms.entry(id).and_modify(|vm| (vm.lost_past_at, vm.lost_table_at) = (Some(now), now));
        self.connections.iter_mut().for_each(|it| it.is_forgotten |= it.has_end(id));
    }

    /// What a VM's table may lack.
    pub fn past_of(&self, id: ObjectRef, scenario: &Scenario) -> Option<Past> {
        let vm = self.vms.get(&id)?;
        Some(Past {
            has_name: vm.running.has_hook,
            lost_at: vm.lost_past_at,
            has_fallen_back: vm.has_fallen_back,
            has_later_term: vm.term_at_move.is_some_and(|it| it != vm.term),
            skipped_term: vm.skipped_term(scenario),
            has_active_binding: !vm.is_adrift && vm.migrated_to.is_none(),
        })
    }

    pub fn seek_leases(&mut self, history: &History, io: &mut Io) {
        for (&id, vm) in self.vms.iter().filter(|(_, vm)| vm.is_running && vm.needs_lease) {
            history
                .port(id)
                .into_iter()
                .for_each(|port| vm.running.send(id, discover(port.mac), io));
        }
    }

    /// A guest that runs on that host, and has its address, answers its ARP probe.
    pub fn answer_probe(&mut self, id: ObjectRef, host: usize, history: &History, io: &mut Io) {
        let is_there = |vm: &&mut Vm| vm.is_running && !vm.needs_lease && vm.running.host == host;
        let Some((vm, port)) = self.vms.get_mut(&id).filter(is_there).zip(history.port(id)) else {
            return;
        };
        let Some(std::net::IpAddr::V4(address)) = port.fixed_ips.first().map(|ip| ip.address)
        else {
            return;
        };
        let (reply, mac) = ([8, 6, 0, 1, 8, 0, 6, 4, 0, 2], &port.mac.0[..]);
        let frame = [&[0xff; 6], mac, &reply, mac, &address.octets(), &[0; 10]].concat();
        vm.running.send(id, frame, io);
    }

    /// Whether it runs where the store has it, and has its address.
    pub fn can_talk(&self, id: ObjectRef) -> bool {
        self.vms.get(&id).is_some_and(|vm| vm.is_running && !vm.needs_lease && !vm.is_adrift)
    }

    pub fn send_frame(&self, id: ObjectRef, frame: Vec<u8>, io: &mut Io) {
        if let Some(vm) = self.vms.get(&id).filter(|_| self.can_talk(id)) {
            vm.running.send(id, frame, io);
        }
    }

    pub fn take_lease(&mut self, vm: ObjectRef) {
        self.vms.entry(vm).and_modify(|vm| vm.needs_lease = false);
    }

    /// When each VM of a connection came to its device, if the connection has carried nothing since.
    pub fn silent_moves(&self, connection: &Connection) -> impl Iterator<Item = Now> {
        let ends = [connection.client, connection.callee.and_then(|callee| callee.party)];
        let vms = ends.into_iter().flatten().filter_map(|vm| self.vms.get(&vm));
        vms.filter_map(|vm| vm.moved_at).filter(|&at| connection.passed_at <= at)
    }
}

/// After a restore a VM runs where the store has it bound, until a new request moves it.
fn pending(port: &Port, version: Version) -> Option<Binding> {
    port.prepared.filter(|to| to.generation.epoch() == version.epoch())
}
