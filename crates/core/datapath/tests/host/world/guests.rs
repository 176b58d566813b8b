//! The hypervisors: which process has each guest's memory, and what their hooks report.
//!
//! A guest is wherever [`Cloud::runs_on`](super::Cloud::runs_on) says. If that host has its paused copy, it has
//! fallen back, unless it has spoken elsewhere and been bound there anew. Otherwise it has migrated.

use std::{collections::BTreeMap, net::SocketAddr, num::NonZeroU32, time::Duration};

use meshgate_datapath::{DropReason, FirewallEvent, Guest, Host, Sink, Wire};
use meshgate_model::{HostTag, Life, ObjectRef, RangeRequest, Run, RunName, Start, Version};
use meshgate_testkit::Outputs;
use meshgate_wire::{stream::Want, tunnel::Outgoing};

use super::{Packet, World, host_ref};

/// A migration's source ends this long after the guest has left it, once the store has activated the move.
const SOURCE_LINGERS: Duration = Duration::from_secs(2);

/// One host's.
#[derive(Default)]
pub struct Hypervisor {
    /// Without it, no new process gets a name.
    pub lacks_hook: bool,
    processes: BTreeMap<ObjectRef, Process>,
    /// The processes that have ended, each with its report if the agent has yet to take that.
    ended: Vec<(ObjectRef, Option<Run>)>,
    /// The agent has something to look at.
    pub has_news: bool,
    pub firewall_log: Vec<FirewallEvent>,
}

#[derive(Clone, Copy)]
struct Process {
    guest: Guest,
    /// What the guest carries to the next process.
    name: RunName,
    has_spoken: bool,
}

/// Where a guest runs.
#[derive(Clone, Copy)]
pub struct Place {
    host: usize,
    since: Duration,
    is_activated: bool,
    /// The host that has its paused copy.
    source: Option<usize>,
}

impl Hypervisor {
    /// What an agent does about its hook's reports.
    pub fn report(&mut self, host: &mut Host, now: Duration, outputs: &mut Outputs) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        self.ended.retain(|&(vm, run)| {
            if !self.processes.contains_key(&vm) {
                host.detach(vm, now, outputs);
            }
            run.is_some_and(|run| !host.note_past_run(vm, run, now, outputs))
        });
        for (&vm, Process { guest, .. }) in &mut self.processes {
            if host.attach(vm, *guest, now, outputs) {
                guest.run.iter_mut().for_each(|run| run.start = Start::Unknown);
            }
        }
    }

    /// The process that is about to send a frame.
    pub fn sender(&mut self, vm: ObjectRef) -> Option<Guest> {
        let process = self.processes.get_mut(&vm)?;
        process.has_spoken = true;
        Some(process.guest)
    }

    /// An agent watches no process of a port that is not placed on its host.
    pub fn end_unseen(&mut self, vm: ObjectRef) {
        self.processes.remove(&vm);
    }

    pub fn end(&mut self, vm: ObjectRef) {
        if let Some(Process { guest, .. }) = self.processes.remove(&vm) {
            self.ended.push((vm, guest.run.filter(|it| it.start != Start::Unknown)));
            self.has_news = true;
        }
    }
}

/// A sink that has the hook's reports too.
pub struct Agent<'a>(pub &'a mut Outputs, pub &'a mut Hypervisor);

impl Sink for Agent<'_> {
    fn deliver(&mut self, port: ObjectRef, frame: &[u8]) {
        self.0.deliver(port, frame);
    }
    fn tunnel(&mut self, to: SocketAddr, packet: Outgoing<'_>) {
        self.0.tunnel(to, packet);
    }
    fn log_firewall(&mut self, event: FirewallEvent) {
        self.1.firewall_log.push(event);
    }
    fn send_to_wire(&mut self, wire: Wire, frame: &[u8]) -> Result<(), DropReason> {
        self.0.send_to_wire(wire, frame)
    }
    fn want(&mut self, want: Want) {
        self.0.want(want);
    }
    fn ask_ranges(&mut self, ask: RangeRequest) {
        self.0.ask_ranges(ask);
    }
    fn port_placed(&mut self, _: ObjectRef, _: Option<Version>) {}
    fn probe_device(&mut self, port: ObjectRef, frame: &[u8]) {
        self.0.probe_device(port, frame);
    }
    fn take_report(&mut self, _: ObjectRef, id: u64) -> Option<Run> {
        let running = self.1.processes.values_mut().map(|it| &mut it.guest.run);
        let mut reports = running.chain(self.1.ended.iter_mut().map(|it| &mut it.1)).flatten();
        let run = reports.find(|it| it.name.id == id)?;
        Some(Run { start: std::mem::replace(&mut run.start, Start::Unknown), ..*run })
    }
}

impl World {
    /// The guest starts afresh, and its DHCP client asks for an address. No relay speaks.
    pub fn boot(&mut self, vm: ObjectRef) {
        self.power_on(vm);
        self.discover(vm);
    }

    pub fn discover(&mut self, vm: ObjectRef) {
        self.inject(vm, &Packet::dhcp_discover(self.cloud.read(vm).mac).bytes());
        self.settle();
    }

    /// It starts afresh, and has yet to send a frame.
    pub fn power_on(&mut self, vm: ObjectRef) {
        self.hosts.iter_mut().for_each(|node| node.hypervisor.end(vm));
        self.places.remove(&vm);
        self.start_process(vm, self.cloud.runs_on[&vm], |_| Start::Booted);
    }

    /// The guest goes on in a new process on that host, which may be the same. It has yet to send a frame.
    pub fn migrate(&mut self, vm: ObjectRef, host: usize) {
        self.start_process(vm, host, Start::From);
    }

    /// A process on that host awaits the guest, which runs on where it is.
    pub fn start_incoming(&mut self, vm: ObjectRef, host: usize) {
        let home = self.places[&vm].host;
        self.migrate(vm, host);
        self.place(vm, home, None);
    }

    /// The guest goes on in that process.
    pub fn enter_incoming(&mut self, vm: ObjectRef, host: usize) {
        self.place(vm, host, Some(self.places[&vm].host));
    }

    /// As [`migrate`](Self::migrate), on the host where it is to run, unless a process there has yet to run it.
    pub fn resume(&mut self, vm: ObjectRef) {
        let (host, last) = (self.cloud.runs_on[&vm], self.places[&vm].host);
        if host != last || self.hosts[host].hypervisor.processes[&vm].has_spoken {
            self.migrate(vm, host);
        }
        self.settle();
    }

    /// The same, if the hook cannot tell where it comes from.
    pub fn revert(&mut self, vm: ObjectRef, host: usize) {
        self.start_process(vm, host, |_| Start::Unknown);
    }

    /// The guest is a namespace, and is given a device without an alias on that host.
    pub fn plug_bare_device(&mut self, vm: ObjectRef, host: usize) {
        self.hosts.iter_mut().for_each(|node| node.hypervisor.end(vm));
        self.places.remove(&vm);
        self.start_process(vm, host, |_| Start::Unreported);
    }

    /// The hook gives the running process another name.
    pub fn rename(&mut self, vm: ObjectRef) {
        let hypervisor = &mut self.hosts[self.places[&vm].host].hypervisor;
        let process = hypervisor.processes.get_mut(&vm).unwrap();
        process.name.id += 1 << 32;
        process.guest.run = Some(Run { name: process.name, start: Start::Unknown });
        hypervisor.has_news = true;
    }

    /// The agent sees the process end, and then one without a name on a device of the same id.
    pub fn replace_process_unreported(&mut self, vm: ObjectRef) {
        let host = self.places[&vm].host;
        let process = self.hosts[host].hypervisor.processes[&vm];
        self.hosts[host].hypervisor.end(vm);
        self.settle();
        let (hypervisor, guest) =
            (&mut self.hosts[host].hypervisor, Guest { run: None, ..process.guest });
        hypervisor.processes.insert(vm, Process { guest, ..process });
        hypervisor.has_news = true;
    }

    /// The port is bound to that host with no move prepared, and the guest is announced there at once.
    pub fn move_to(&mut self, vm: ObjectRef, host: usize) {
        self.edit(|cloud| cloud.bind(vm, host));
        self.send_rarp(vm);
    }

    /// The port is bound to that host, whose guest stays silent for so long. No relay confirms that binding meanwhile, so its run takes no table.
    pub fn bind_unconfirmed(&mut self, vm: ObjectRef, host: usize, millis: u64) {
        let was_down = std::mem::replace(&mut self.store_down, true);
        self.edit(|cloud| cloud.bind(vm, host));
        self.wait(millis);
        self.store_down = was_down;
    }

    /// The guest's new process is destroyed, and its paused copy runs on.
    pub fn fall_back(&mut self, vm: ObjectRef) {
        let Place { host, source, .. } = self.places[&vm];
        self.hosts[host].hypervisor.end(vm);
        self.place(vm, source.expect("it has no paused copy"), None);
    }

    /// As QEMU does for a guest that it has resumed.
    pub fn send_rarp(&mut self, vm: ObjectRef) {
        let frame = [&[0xff; 6][..], &self.cloud.read(vm).mac.0, &[0x80, 0x35], &[0; 46]].concat();
        self.send_frame(self.cloud.runs_on[&vm], vm, frame);
        self.settle();
    }

    /// A frame from the guest's process on that host, which may be a late one from its paused copy.
    pub fn send_frame(&mut self, host: usize, vm: ObjectRef, frame: Vec<u8>) {
        self.follow_guests();
        let arrival = self.arrival_now();
        self.hosts[host].send(vm, frame, arrival);
    }

    pub(super) fn answer_probe(&mut self, host: usize, vm: ObjectRef, probe: &[u8]) {
        if self.answers_probes && self.places.get(&vm).is_some_and(|it| it.host == host) {
            let (guest, prober, address) = (&probe[..6], &probe[6..12], &probe[38..42]);
            let reply =
                [prober, guest, &[8, 6, 0, 1, 8, 0, 6, 4, 0, 2], guest, address, prober, &[0; 4]];
            self.send_frame(host, vm, reply.concat());
        }
    }

    /// Brings the processes in line with the cloud.
    pub(super) fn follow_guests(&mut self) {
        let is_settled =
            |vm, host| self.places.get(vm).is_some_and(|it| it.host == host && it.source.is_none());
        let unsettled = self.cloud.runs_on.iter().filter(|&(vm, &host)| !is_settled(vm, host));
        for (vm, host) in Vec::from_iter(unsettled.map(|(&vm, &host)| (vm, host))) {
            let Some(place) = self.places.get_mut(&vm) else {
                self.start_process(vm, host, |_| Start::Booted);
                continue;
            };
            place.is_activated |=
                self.cloud.binding(vm).is_some_and(|it| it.host == host_ref(place.host));
            let has_spoken = self.hosts[place.host].hypervisor.processes[&vm].has_spoken;
            if place.source == Some(host) && !(has_spoken && self.cloud.rebound.contains(&vm)) {
                self.fall_back(vm);
            } else if place.host != host {
                self.migrate(vm, host);
            } else if place.is_activated && has_spoken && self.now >= place.since + SOURCE_LINGERS {
                let ended = place.source.take_if(|_| !self.keeps_sources);
                ended.into_iter().for_each(|it| self.hosts[it].hypervisor.end(vm));
            }
        }
        self.cloud.rebound.clear();
    }

    fn start_process(&mut self, vm: ObjectRef, host: usize, start: impl FnOnce(RunName) -> Start) {
        let last = self.places.get(&vm).copied();
        let carried = last.map(|it| self.hosts[it.host].hypervisor.processes[&vm].name);
        for ended in last.and_then(|it| it.source).into_iter().chain([host]) {
            self.hosts[ended].hypervisor.end(vm);
        }
        self.last_process += 1;
        let (id, hypervisor) = (self.last_process, &mut self.hosts[host].hypervisor);
        let start = start(carried.unwrap_or_default());
        let new = if start == Start::Unreported { Life::UNNAMED } else { Life::draw(id.into()) };
        let life = carried.map_or(new, |it| it.life);
        let name = RunName { life, host: HostTag::of(&format!("agent-{host}")), id: id.into() };
        let run = (!hypervisor.lacks_hook).then_some(Run { name, start });
        let guest = Guest { device: NonZeroU32::new(id).unwrap(), run, server: None };
        let name = if run.is_some() { name } else { carried.unwrap_or_default() };
        hypervisor.processes.insert(vm, Process { guest, name, has_spoken: false });
        hypervisor.has_news = true;
        self.place(vm, host, last.map(|it| it.host).filter(|&it| it != host));
    }

    fn place(&mut self, vm: ObjectRef, host: usize, source: Option<usize>) {
        let is_activated = self.cloud.binding(vm).is_some_and(|it| it.host == host_ref(host));
        self.places.insert(vm, Place { host, since: self.now, is_activated, source });
        self.cloud.runs_on.insert(vm, host);
    }
}
