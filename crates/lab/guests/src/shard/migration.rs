//! Live migration, from the guest's side. The VM stops on its old host, its connections are sent to
//! the shard of its new host, and it resumes there and announces itself as QEMU does. Frames that
//! the old host delivers while the VM is stopped are sent after it. Later ones are lost.

use std::{collections::VecDeque, mem, net::Ipv4Addr};

use meshgate_workload::{Action, ChangeIx, End, HostIx, Micros, VmIx};
use serde::{Deserialize, Serialize};

use super::{
    Shard,
    connection::{Connection, Role, Slot},
    guest::State,
    probes::{Prober, ProberId},
    run::Run,
    timers::Timer,
};
use crate::{
    Notice,
    call::{MILLISECOND, NEVER, Party, Time},
    packet::{
        Mark, Purpose, Segment,
        ethernet::{self, Mac},
    },
    shard_map::ShardIx,
};

/// QEMU's pauses between its five announcements, in milliseconds.
const ANNOUNCE_GAPS: [Time; 4] = [50, 150, 250, 350];
/// How many of a VM's last frames are checked for a second delivery on its new host.
const MAX_RECENT: usize = 8192;

/// What a shard knows about the moves of one VM.
#[derive(Default)]
pub(super) struct MoveState {
    /// The move that brought it here.
    moved_by: Option<ChangeIx>,
    /// The host of this shard's that it is to move to.
    destination: Option<HostIx>,
    /// The shard that it left for, and when it is to resume there.
    left_for: Option<(ShardIx, Time)>,
    /// Its latest frames, while it is about to leave.
    recent: Option<VecDeque<Mark>>,
    /// Between its arrival and its resuming.
    arrived: Option<Snapshot>,
}

impl MoveState {
    /// Notes a frame that was delivered.
    pub fn note(&mut self, mark: Mark) {
        if let Some(recent) = &mut self.recent {
            recent.drain(..usize::from(recent.len() == MAX_RECENT));
            recent.push_back(mark);
        }
    }
}

/// A stopped VM's memory.
#[derive(Serialize, Deserialize)]
struct Snapshot {
    vm: VmIx,
    change: ChangeIx,
    /// The one that it is to resume in.
    run: Run,
    resume_at: Time,
    router_macs: [Option<Mac>; 2],
    neighbours: Vec<(Ipv4Addr, bool, Mac)>,
    connections: Vec<(Slot, Connection)>,
    probers: Vec<(ProberId, Prober)>,
    probers_timers: Vec<(Time, Timer)>,
}

/// What one shard sends another.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Transfer {
    snapshot: Option<Snapshot>,
    /// Frames that the VM's old host delivered, which its new host must not deliver again.
    delivered: Vec<Mark>,
    /// Those of them that came while it was stopped.
    queued: Vec<(VmIx, Segment)>,
}

impl Shard {
    /// The new host gets a device for the VM, as it does before the memory is copied.
    pub(super) fn prepare_guest(&mut self, change: ChangeIx) {
        let Action::Move { vm, to } = self.world.plan.change(change).action else { return };
        if self.guests.get(vm).is_none() {
            return;
        }
        let move_state = self.guests[vm].move_state.get_or_insert_default();
        move_state.recent.get_or_insert_default();
        if self.world.shard_map.shard_of_host(to) == self.index {
            move_state.destination = Some(to);
            let moves = self.oracle.facts.moves(vm).take_while(|&(it, _)| it <= change);
            let boot = Run::boot(vm, self.world.plan.vm(vm).host);
            let run = moves.fold(boot, |run, (change, to)| run.next(change, to));
            let guest = &mut self.guests[vm];
            guest.next_run = guest.next_run.filter(|it| it.number == run.number).or(Some(run));
            if guest.run_on(to).is_some_and(|it| it.number == run.number) {
                self.attach(vm, to);
            }
        }
    }

    /// The coordinator has said when the VM is to resume.
    pub(super) fn expect_move(&mut self, change: ChangeIx) {
        self.prepare_guest(change);
        if let Some((vm, at)) =
            self.world.plan.change(change).action.vm().zip(self.stops_at(change))
        {
            self.timers.set(at, Timer::Depart(vm));
        }
    }

    fn stops_at(&self, change: ChangeIx) -> Option<Time> {
        let resume_at = self.oracle.facts.outcome(change).sent?;
        Some(resume_at - self.world.plan.move_timing(change).downtime as Time)
    }

    /// The next move that the coordinator has announced: when the VM stops, and where it goes.
    fn next_move(&self, vm: VmIx) -> Option<(Time, ChangeIx, HostIx)> {
        let made = self.guests[vm].move_state.as_ref()?.moved_by;
        let mut later = self.oracle.facts.moves(vm).filter(|&(change, _)| Some(change) > made);
        later.find_map(|(change, to)| Some((self.stops_at(change)?, change, to)))
    }

    pub(super) fn depart(&mut self, vm: VmIx) {
        let due = self.next_move(vm).filter(|&(at, ..)| at <= self.now);
        let Some((_, change, host)) = due.filter(|_| self.guests[vm].state == State::Running)
        else {
            return;
        };
        let (snapshot, shard) =
            (self.snapshot(vm, change, host), self.world.shard_map.shard_of_host(host));
        let guest = &mut self.guests[vm];
        (guest.state, guest.stream) = (State::Away, None);
        if shard == self.index {
            return self.arrive(snapshot);
        }
        let move_state = guest.move_state.get_or_insert_default();
        (move_state.left_for, move_state.destination) = (Some((shard, snapshot.resume_at)), None);
        let delivered = move_state.recent.take().unwrap_or_default().into();
        self.send_transfer(
            shard,
            &Transfer { snapshot: Some(snapshot), delivered, queued: Vec::new() },
        );
    }

    fn snapshot(&mut self, vm: VmIx, change: ChangeIx, host: HostIx) -> Snapshot {
        let mut connections = self.connections.take_all(Party::Vm(vm));
        // A probe that was sent again would say nothing about the time when it first left.
        connections.retain(|(_, it)| !it.role.is_probe());
        let probers = self.take_probers(Party::Vm(vm));
        let is_theirs = |timer| matches!(timer, Timer::Probe(id) | Timer::Check(id) if probers.iter().any(|it| it.0 == id));
        // Most VMs are not probers, and searching the timers is slow.
        let probers_timers =
            if probers.is_empty() { Vec::new() } else { self.timers.take(is_theirs) };
        let plan = &self.world.plan;
        let callers = plan.change(change).probes.iter().filter_map(|probe| match probe.path.from {
            End::Vm(caller) => Some(plan.vm(caller).address),
            End::Outside(_) => None,
        });
        let peers =
            connections.iter().map(|(_, connection)| *connection.remote.ip()).chain(callers);
        Snapshot {
            vm,
            change,
            run: self.guests[vm].run.next(change, host),
            resume_at: self.oracle.facts.outcome(change).sent.unwrap_or(self.now),
            router_macs: self.guests[vm].router_macs,
            neighbours: peers
                .flat_map(|peer| [(peer, false), (peer, true)])
                .filter_map(|(peer, is_ipv6)| {
                    Some((peer, is_ipv6, self.neighbours.get((vm, peer, is_ipv6))?))
                })
                .collect(),
            connections,
            probers,
            probers_timers,
        }
    }

    fn send_transfer(&mut self, shard: ShardIx, transfer: &Transfer) {
        // Writing these types to a vector has no way to fail.
        let state = postcard::to_extend(transfer, Vec::new()).unwrap_or_default();
        self.post
            .push((self.world.shard_map.generator_of(shard), Notice::Migration { shard, state }));
    }

    pub(super) fn receive_transfer(&mut self, bytes: &[u8]) {
        let Ok(Transfer { snapshot, delivered, queued }) = postcard::from_bytes(bytes) else {
            return;
        };
        delivered.iter().for_each(|mark| self.oracle.delivered_elsewhere(mark));
        snapshot.into_iter().for_each(|snapshot| self.arrive(snapshot));
        for (vm, segment) in queued {
            match self.guests[vm].state {
                State::Running => self.deliver(&segment, self.guests[vm].placement),
                State::Paused => self.guests[vm].enqueue(segment),
                State::Away | State::Off => {}
            }
        }
    }

    fn arrive(&mut self, snapshot: Snapshot) {
        let (vm, change) = (snapshot.vm, snapshot.change);
        self.timers.set(snapshot.resume_at, Timer::Resume(vm));
        let guest = &mut self.guests[vm];
        (guest.state, guest.host) = (State::Paused, snapshot.run.host);
        let expected = guest.next_run.take_if(|it| it.number == snapshot.run.number);
        guest.run = expected.unwrap_or(snapshot.run);
        (guest.placement, guest.router_macs) =
            (self.world.placement(vm, change), snapshot.router_macs);
        let move_state = guest.move_state.get_or_insert_default();
        (move_state.moved_by, move_state.arrived) = (Some(change), Some(snapshot));
        if !guest.run.is_reported {
            self.attach(vm, self.guests[vm].host);
        }
    }

    pub(super) fn resume(&mut self, vm: VmIx) {
        let guest = &mut self.guests[vm];
        let arrived = guest.move_state.as_mut().and_then(|move_state| move_state.arrived.take());
        let Some(snapshot) = arrived.filter(|_| guest.state == State::Paused) else { return };
        let (plan, facts) = (&self.world.plan, &self.oracle.facts);
        let is_deleted = plan.vm(vm).changes.last().is_some_and(|&last| {
            matches!(plan.change(last).action, Action::Delete { .. })
                && facts.outcome(last).saved.is_some()
        });
        if is_deleted {
            return guest.stop();
        }
        guest.state = State::Running;
        let (queue, placement) = (mem::take(&mut guest.queue), guest.placement);
        self.oracle.stats.resumed.insert(snapshot.change, self.now.max(0) as Micros);
        self.oracle.stats.resume_lag.record((self.now - snapshot.resume_at).max(0) as u64);
        self.announce(vm, 0);
        self.restore(snapshot);
        queue.iter().for_each(|segment| self.deliver(segment, placement));
        match self.next_move(vm) {
            Some((at, ..)) => self.timers.set(at, Timer::Depart(vm)),
            None => self.guests[vm]
                .move_state
                .iter_mut()
                .for_each(|move_state| move_state.recent = None),
        }
    }

    fn restore(&mut self, snapshot: Snapshot) {
        let vm = snapshot.vm;
        for (address, is_ipv6, mac) in snapshot.neighbours {
            self.neighbours.learn((vm, address, is_ipv6), mac);
        }
        let (stream, mut slots) = (self.resume_offers(vm, snapshot.resume_at), Vec::new());
        for (old_slot, mut connection) in snapshot.connections {
            if let Role::Standing(its_stream) = &mut connection.role {
                *its_stream = stream;
            }
            let due = connection.due;
            connection.armed = NEVER;
            if let Some(slot) = self.connections.insert(connection) {
                self.wake_at(slot, due);
                // An answer that is on its way names the old slot, and will not be recognised.
                self.transmit_turn(slot);
                slots.push((old_slot, slot));
            }
        }
        snapshot.probers_timers.into_iter().for_each(|(due, timer)| self.timers.set(due, timer));
        for (id, prober) in snapshot.probers {
            self.adopt_prober(id, prober, |old| slots.iter().find(|it| it.0 == old).map(|it| it.1));
        }
    }

    pub(super) fn announce(&mut self, vm: VmIx, nth: u8) {
        let guest = &self.guests[vm];
        if guest.state != State::Running {
            return;
        }
        if guest.may_send() {
            self.oracle.stats.work.frames_sent += 1;
            self.out.push(guest.host, |out| {
                guest.write_prefix(out);
                ethernet::write_announcement(out, guest.mac);
            });
        }
        if let Some(gap) = ANNOUNCE_GAPS.get(usize::from(nth)) {
            self.timers.set(self.now + gap * MILLISECOND, Timer::Announce(vm, nth + 1));
        }
    }

    /// A frame from a host on which the VM does not run. On its next host the frame waits in the
    /// device's queue.
    pub(super) fn receive_in_transit(&mut self, vm: VmIx, host: HostIx, segment: Segment) {
        let guest = &mut self.guests[vm];
        let move_state = guest.move_state.get_or_insert_default();
        // An answer to a probe must prove that the new host delivered it.
        let may_follow = segment.mark.purpose != Purpose::Probe;
        match (guest.state, move_state.left_for) {
            (State::Paused, _) if host == guest.host || may_follow => {
                return guest.enqueue(segment);
            }
            (State::Away, _) if Some(host) == move_state.destination => {
                return guest.enqueue(segment);
            }
            (State::Away, Some((shard, resume_at))) => {
                let transfer = self.transfers.entry(shard).or_default();
                transfer.delivered.push(segment.mark);
                if may_follow && self.now <= resume_at {
                    return transfer.queued.push((vm, segment));
                }
            }
            _ => move_state.note(segment.mark),
        }
        self.oracle.stats.work.frames_stranded += 1;
    }

    pub(super) fn send_transfers(&mut self) {
        while let Some((shard, transfer)) = self.transfers.pop_first() {
            self.send_transfer(shard, &transfer);
        }
    }
}
