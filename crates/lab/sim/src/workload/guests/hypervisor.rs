//! What hypervisors do to a VM, and what their hooks report of it.

use std::num::NonZeroU32;

use meshgate_datapath::Guest;
use meshgate_model::{HostTag, Life, ObjectRef, Run, RunName, Start};
use rand::Rng;

use super::{
    GuestAction, Guests,
    vm::{Process, Vm},
};
use crate::{
    nodes::{Io, Report},
    scenario::{Complication, Fleet, RandomExt},
    workload::{History, MigrationStep, migration},
};

/// A guest that has said nothing for this long after it was resumed is announced all the same.
const LONGEST_SILENCE_MS: u64 = 1_000;

impl Guests {
    /// Starts a process, which boots its guest or else awaits that of `parent`.
    fn spawn(
        &mut self,
        (id, host): (ObjectRef, usize),
        parent: Option<Process>,
        io: &mut Io,
    ) -> Process {
        let luck = if self.fleet.has(Complication::FailingHooks) { 0..8 } else { 7..8 };
        let luck = io.random.random_range(luck);
        let stale_name = self.vms.get(&id).and_then(|vm| vm.stale_name);
        let carried = parent.map_or(stale_name, |it| it.name);
        let (start, life) = match (parent, carried) {
            (None, _) => (Start::Booted, Life::draw(io.random.random())),
            (Some(_), None) => (Start::Unknown, Life::UNNAMED),
            (Some(_), Some(name)) if luck == 1 => (Start::Unknown, name.life),
            (Some(_), Some(name)) => (Start::From(name), name.life),
        };
        let name = RunName { life, host: HostTag::of(&Fleet::name(host)), id: io.random.random() };
        let run = (luck != 0).then_some(Run { name, start });
        let device = NonZeroU32::MIN.saturating_add(self.devices_made);
        self.devices_made += 1;

        let report = Report { guest: Guest { device, run, server: None }, is_over: false };
        io.reports.entry((host, id)).or_default().push(report);
        self.notify(id, host, io);
        Process {
            host,
            device,
            name: run.map(|it| it.name).or(carried),
            has_hook: run.is_some(),
            knows_past: run.is_some_and(|it| it.start != Start::Unknown)
                && parent.is_none_or(|it| it.has_hook),
        }
    }

    fn end(&mut self, id: ObjectRef, process: Process, io: &mut Io) {
        let reports = io.reports.entry((process.host, id)).or_default().iter_mut();
        reports.filter(|it| it.guest.device == process.device).for_each(|it| it.is_over = true);
        self.notify(id, process.host, io);
    }

    /// An agent hears of a report soon, though often only after the guest's first frame.
    fn notify(&mut self, id: ObjectRef, host: usize, io: &mut Io) {
        let longest = if self.fleet.has(Complication::EarlyDevices) { 1 } else { 200 };
        self.follow_ups.push((io.random.millis(0..longest), id, GuestAction::Notify(host)));
    }

    pub(super) fn end_paused(&mut self, id: ObjectRef, io: &mut Io) {
        if let Some(paused) = self.vms.get_mut(&id).and_then(|vm| vm.paused.take()) {
            self.end(id, paused, io);
        }
    }

    pub(super) fn end_incoming(&mut self, id: ObjectRef, io: &mut Io) {
        if let Some(incoming) = self.vms.get_mut(&id).and_then(|vm| vm.incoming.take()) {
            self.end(id, incoming, io);
        }
    }

    /// Ends all of a VM's processes.
    pub(super) fn stop(&mut self, id: ObjectRef, io: &mut Io) {
        let Some(vm) = self.vms.get_mut(&id).filter(|vm| vm.is_running) else { return };
        (vm.is_running, vm.stopped_at) = (false, io.now);
        let running = vm.running;
        self.end(id, running, io);
        self.end_paused(id, io);
        self.end_incoming(id, io);
    }

    /// A VM stops wherever it is, and boots on this host.
    pub(super) fn boot(&mut self, id: ObjectRef, host: usize, io: &mut Io) {
        self.stop(id, io);
        let new = Vm::new(self.spawn((id, host), None, io));
        let vm = match self.vms.remove(&id) {
            None => new,
            Some(Vm {
                migrated_to, stale_name, is_adrift, ignores, term, lost_table_at, ..
            }) => {
                let (stopped_at, needs_lease) = (io.now, true);
                let lost_past_at = new.lost_past_at.and(Some(io.now));
                Vm {
                    migrated_to,
                    stale_name,
                    is_adrift,
                    ignores,
                    term,
                    stopped_at,
                    lost_table_at,
                    needs_lease,
                    lost_past_at,
                    ..new
                }
            }
        };
        self.vms.insert(id, vm);
        self.close_all(id);
    }

    /// The process that awaits the guest on this host. It is started if there is none.
    pub(super) fn incoming(&mut self, id: ObjectRef, host: usize, io: &mut Io) -> Option<Process> {
        let vm = self.vms.get(&id)?;
        if let Some(incoming) = vm.incoming.filter(|it| it.host == host) {
            return Some(incoming);
        }
        let parent = vm.running;
        self.end_paused(id, io);
        self.end_incoming(id, io);
        let incoming = self.spawn((id, host), Some(parent), io);
        self.vms.get_mut(&id)?.incoming = Some(incoming);
        Some(incoming)
    }

    /// The guest is paused, and goes on in a new process on this host.
    pub(super) fn resume(
        &mut self,
        (id, host): (ObjectRef, usize),
        history: &History,
        io: &mut Io,
    ) -> Option<()> {
        self.send_owed_rarp(id, history, io);
        let new = self.incoming(id, host, io)?;
        let vm = self.vms.get_mut(&id)?;
        let old = std::mem::replace(&mut vm.running, new);
        (vm.incoming, vm.paused, vm.stale_name) = (None, Some(old), old.name);
        (vm.moved_at, vm.term_at_move) = (Some(io.now), Some(vm.term));
        vm.hosts.insert(host);
        vm.leave_term(io.now);
        if self.fleet.has(Complication::LateRarps) && io.random.random() {
            vm.owes_rarp = true;
            let soon = io.random.among([60, 500]);
            self.follow_ups.push((io.random.millis(0..soon), id, GuestAction::Speak));
            let late = io.random.among([2, 50, LONGEST_SILENCE_MS]);
            self.follow_ups.push((io.random.millis(0..late), id, GuestAction::LateRarp));
        } else if io.random.random() {
            self.announce(id, history, io);
        }
        for connection in self.connections.iter_mut().filter(|it| it.client == Some(id)) {
            connection.displaced_at.get_or_insert(io.now);
        }
        if !new.knows_past {
            self.lose_past(id, io.now);
        }
        self.plan_repeats(id, io);
        Some(())
    }

    /// A guest that goes on in another process repeats its unanswered SYNs.
    fn plan_repeats(&mut self, id: ObjectRef, io: &mut Io) {
        for after in [0..50, 1_000..2_000, 3_000..5_000] {
            self.follow_ups.push((io.random.millis(after), id, GuestAction::RepeatSyns));
        }
    }

    /// The guest goes on in its paused copy. As under QEMU, that knows nothing of its time on the other host.
    /// But half of the time it goes on with datagrams to the outside, since their sockets may be older.
    pub(super) fn fall_back(&mut self, id: ObjectRef, io: &mut Io) -> Option<()> {
        let vm = self.vms.get_mut(&id)?;
        let other = std::mem::replace(&mut vm.running, vm.paused.take()?);
        let paused_at = vm.moved_at.replace(io.now)?;
        (vm.owes_rarp, vm.has_fallen_back) = (false, true);
        let keeps_datagrams = io.random.random();
        for connection in self.connections.iter_mut().filter(|it| it.has_end(id)) {
            if connection.client == Some(id) {
                connection.rewind_client(paused_at, keeps_datagrams);
            }
            // Its old table has not seen all of that handshake.
            connection.is_forgotten |=
                !connection.is_established || connection.established_at >= paused_at;
            // Nor does that table keep the datagram flows that it had translated.
            connection.is_forgotten |=
                connection.client == Some(id) && connection.is_translated_datagram();
        }
        self.disown_syns(id, paused_at);
        self.end(id, other, io);
        self.plan_repeats(id, io);
        Some(())
    }

    /// The guest follows the store's last change.
    pub(super) fn arrive(&mut self, id: ObjectRef, history: &History, io: &mut Io) -> Option<()> {
        let vm = self.vms.get(&id).filter(|vm| vm.is_running && vm.running.host != vm.host)?;
        let host = vm.host;
        if vm.paused.is_some_and(|it| it.host == host) {
            return self.fall_back(id, io);
        }
        // A move back may be prepared already. A RARP would complete it, and nothing here would call it off:
        // these agents do not tell the API servers where they see a guest.
        let prepared = history.port(id).and_then(|it| it.prepared);
        if prepared
            .is_some_and(|it| crate::scenario::Fleet::agent_at(it.host.tunnel) == vm.running.host)
        {
            self.vms.get_mut(&id)?.owes_rarp = false;
        }
        self.resume((id, host), history, io)?;
        self.end_paused(id, io);
        Some(())
    }

    /// The guest has moved by the store's account, and follows within a few milliseconds.
    pub(super) fn leave(&mut self, id: ObjectRef, io: &mut Io) {
        let longest = io.random.among([1, 30]);
        self.follow_ups.push((io.random.millis(0..longest), id, GuestAction::Arrive));
    }

    pub(super) fn announce(&mut self, id: ObjectRef, history: &History, io: &mut Io) -> Option<()> {
        let vm = self.vms.get_mut(&id).filter(|vm| vm.is_running)?;
        vm.owes_rarp = false;
        vm.running.send(id, migration::frame(MigrationStep::Announce, history.port(id)?.mac), io);
        Some(())
    }

    pub(super) fn send_owed_rarp(
        &mut self,
        id: ObjectRef,
        history: &History,
        io: &mut Io,
    ) -> Option<()> {
        self.vms.get(&id).filter(|vm| vm.owes_rarp)?;
        self.announce(id, history, io)
    }

    /// This host has lost its runtime folder, perhaps in a reboot. Its reports are gone, and so are the migrations
    /// that it had a part in. Each guest boots afresh, was saved and is resumed, or runs on with an unknown past.
    pub fn lose_runtime_folder(&mut self, host: usize, history: &History, io: &mut Io) {
        self.rebooted_hosts.insert(host);
        io.reports.retain(|&(on, _), _| on != host);
        let do_all_boot = io.random.random();
        for id in self.vms() {
            let Some(vm) = self.vms.get_mut(&id) else { continue };
            vm.paused.take_if(|it| it.host == host);
            vm.incoming.take_if(|it| it.host == host);
            if vm.running.host != host {
                continue;
            }
            self.end_incoming(id, io);
            let Some(vm) = self.vms.get_mut(&id) else { continue };
            if do_all_boot && vm.has_settled(io.now) {
                self.boot(id, host, io);
                continue;
            }
            vm.needs_lease |= io.random.random::<bool>();
            if vm.paused.is_none() && io.random.random() {
                self.resume((id, host), history, io);
                self.end_paused(id, io);
                continue;
            }
            // The hook finds the name in the guest's XML, or else gives it a new one.
            let Process { device, name, has_hook, .. } = &mut vm.running;
            if let Some(name) = name.as_mut().filter(|_| *has_hook && io.random.random()) {
                name.id = io.random.random();
            }
            let run = name.filter(|_| *has_hook).map(|name| Run { name, start: Start::Unknown });
            let report =
                Report { guest: Guest { device: *device, run, server: None }, is_over: false };
            io.reports.insert((host, id), vec![report]);
        }
    }
}
