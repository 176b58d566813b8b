//! The processes and their disks, and what killing or pausing does to them.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use meshgate_sync::timing::Now;
use rand::Rng;

use super::network::Envelope;
use crate::{
    nodes::{Agent, Api, Disk, Files, Io, Message, Process, Relay, Store},
    scenario::{Damage, DiskFault, Fleet, Node},
};

#[derive(Default)]
struct Machine {
    process: Option<Box<dyn Process>>,
    life: u32,
    is_paused: bool,
    has_lost_uplink: bool,
    deadline: Now,
    clock: Clock,
}

/// A machine's monotonic clock. Each agent's has its own origin, and a reboot starts it again.
#[derive(Clone, Copy, Default)]
struct Clock {
    /// When it was last set, by the run's time, and to what.
    set_at: Now,
    uptime: Now,
}

impl Clock {
    fn read(self, now: Now) -> Now {
        self.uptime + (now - self.set_at)
    }

    /// Lets a process act by this clock, and returns its next deadline by the run's.
    fn run(
        self,
        process: &mut dyn Process,
        io: &mut Io,
        act: impl FnOnce(&mut dyn Process, &mut Io),
    ) -> Now {
        self.during(io, |io| act(process, io));
        self.set_at.saturating_add(process.deadline().saturating_sub(self.uptime))
    }

    fn during<T>(self, io: &mut Io, act: impl FnOnce(&mut Io) -> T) -> T {
        (io.time_of_day, io.now) = (io.now, self.read(io.now));
        let result = act(io);
        io.now = io.time_of_day;
        result
    }
}

pub struct Machines {
    fleet: Fleet,
    pub store: Store,
    machines: BTreeMap<Node, Machine>,
    /// Each agent's, with the last copy taken of it.
    disks: Vec<(Rc<RefCell<Disk>>, Files)>,
}

impl Machines {
    pub fn new(fleet: Fleet) -> Self {
        let disk = |_| (Rc::new(RefCell::new(Disk::blank())), Files::default());
        let disks = fleet.agents().map(disk).collect();
        Self { fleet, store: Store::new(fleet), machines: BTreeMap::new(), disks }
    }

    pub fn start(&mut self, node: Node, io: &mut Io) {
        let clock = self.machines.get(&node).map(|it| it.clock).unwrap_or_default();
        let mut process: Box<dyn Process> = match node {
            Node::Api(_) => Box::new(Api::start(self.fleet, io)),
            Node::Relay(_) => Box::new(Relay::start(self.fleet, io)),
            Node::Agent(at) => {
                let disk = self.disks[at].0.clone();
                Box::new(clock.during(io, |io| Agent::start(self.fleet, at, disk, io)))
            }
            Node::Store | Node::Users => return,
        };
        let has_lost_uplink = self.has_lost_uplink(node);
        if has_lost_uplink {
            process.lose_uplink();
        }
        let (life, deadline) = (self.life(node) + 1, clock.run(&mut *process, io, |_, _| {}));
        self.machines.insert(
            node,
            Machine {
                process: Some(process),
                life,
                is_paused: false,
                has_lost_uplink,
                deadline,
                clock,
            },
        );
    }

    /// For an agent's machine, before the agent starts.
    pub fn set_uptime(&mut self, node: Node, uptime: Now, now: Now) {
        self.machines.entry(node).or_default().clock = Clock { set_at: now, uptime };
    }

    pub fn kill(&mut self, node: Node, io: &mut Io) {
        self.machines.entry(node).or_default().process = None;
        self.fleet.processes().for_each(|peer| io.send(peer, Message::Gone));
    }

    pub fn set_paused(&mut self, node: Node, is_paused: bool) {
        self.machines.entry(node).or_default().is_paused = is_paused;
    }

    pub fn lose_uplink(&mut self, node: Node) {
        let machine = self.machines.entry(node).or_default();
        machine.has_lost_uplink = true;
        machine.process.iter_mut().for_each(|process| process.lose_uplink());
    }

    pub fn has_lost_uplink(&self, node: Node) -> bool {
        self.machines.get(&node).is_some_and(|machine| machine.has_lost_uplink)
    }

    pub fn is_paused(&self, node: Node) -> bool {
        self.machines.get(&node).is_some_and(|machine| machine.is_paused)
    }

    pub fn life(&self, node: Node) -> u32 {
        self.machines.get(&node).map_or(0, |machine| machine.life)
    }

    pub fn drops(&self, node: Node, now: Now) -> BTreeMap<String, u64> {
        let drops = |it: &Machine| Some(it.process.as_ref()?.drops(it.clock.read(now)));
        self.machines.get(&node).and_then(drops).unwrap_or_default()
    }

    /// What a listener's statistics would show.
    pub fn connections(&self, listener: meshgate_model::ObjectRef, now: Now) -> u64 {
        let of =
            |it: &Machine| Some(it.process.as_ref()?.connections(listener, it.clock.read(now)));
        self.machines.values().filter_map(of).sum()
    }

    pub fn set_disk_fault(&mut self, agent: usize, fault: DiskFault, is_on: bool) {
        let faults = &mut self.disks[agent].0.borrow_mut().config.faults;
        faults.retain(|other| *other != fault);
        faults.extend(is_on.then_some(fault));
    }

    pub fn copy_disk(&mut self, agent: usize) {
        let (disk, copy) = &mut self.disks[agent];
        *copy = disk.borrow().copy();
    }

    pub fn damage(&mut self, agent: usize, damage: Damage, io: &mut Io) {
        let (disk, copy) = &self.disks[agent];
        let files = match damage {
            Damage::None => return,
            Damage::Empty => Files::default(),
            Damage::Old | Damage::NoGuard => copy.clone(),
            Damage::PowerLoss => disk.borrow().after_power_loss(&mut io.random),
            Damage::Torn => disk.borrow().copy().torn(copy, &mut io.random),
            Damage::Foreign => {
                self.disks[io.random.random_range(self.fleet.agents())].0.borrow().copy()
            }
        };
        disk.borrow_mut().replace(files);
        if damage.loses_guard() {
            disk.borrow_mut().lose_guards();
        }
        if self.fleet.loses_clocks {
            disk.borrow_mut().lose_peers();
        }
    }

    pub fn receive(&mut self, envelope: Envelope, io: &mut Io) {
        let is_datagram = envelope.is_datagram();
        let Envelope { from, to, life, message, .. } = envelope;
        let Some(machine) = self.machines.get_mut(&to) else {
            return self.store.receive(from, message, io);
        };
        match (&mut machine.process, message) {
            (Some(process), message) if is_datagram || life == machine.life => {
                machine.deadline =
                    machine.clock.run(&mut **process, io, |it, io| it.receive(from, message, io));
            }
            (_, Message::Up(stream, _)) => io.send(from, Message::Closed(stream)),
            _ => {}
        }
    }

    pub fn next_timer(&self) -> (Node, Now) {
        let running = self.machines.iter().filter(|(_, m)| m.process.is_some() && !m.is_paused);
        let sooner = |a: (Node, Now), b: (Node, Now)| if b.1 < a.1 { b } else { a };
        let timers = running.map(|(&node, machine)| (node, machine.deadline));
        timers.fold((Node::Store, self.store.deadline()), sooner)
    }

    pub fn on_timer(&mut self, node: Node, io: &mut Io) {
        match self.machines.get_mut(&node) {
            Some(Machine { process: Some(process), deadline, clock, .. }) => {
                *deadline = clock.run(&mut **process, io, |it, io| it.on_timer(io));
            }
            _ => self.store.on_timer(io),
        }
    }
}
