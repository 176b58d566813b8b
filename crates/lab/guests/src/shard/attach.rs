//! Tells hosts where their VMs' frames go, and repeats that until they confirm it.

use std::collections::BTreeSet;

use meshgate_workload::{FaultKind, HostIx, VmIx, spec::Disk};

use super::{
    Shard,
    guest::{State, Tag},
    timers::Timer,
};
use crate::call::Time;

/// The most that are sent in one round, so that a whole fleet's do not overrun a socket.
const MAX_ATTACHES_PER_ROUND: usize = 2000;

#[derive(Default)]
pub(super) struct Attachments {
    unconfirmed: BTreeSet<(VmIx, HostIx)>,
    /// Where the next round starts, so that those of a dead host do not fill every round.
    cursor: (VmIx, HostIx),
}

impl Shard {
    pub(super) fn attach(&mut self, vm: VmIx, host: HostIx) {
        // A VM whose boot was refused has no port.
        if self.guests[vm].tag == Tag::default() {
            return;
        }
        self.attachments.unconfirmed.insert((vm, host));
        if self.attachments.unconfirmed.len() <= MAX_ATTACHES_PER_ROUND {
            self.send_attach(vm, host);
        }
    }

    fn send_attach(&mut self, vm: VmIx, host: HostIx) {
        let Some(run) = self.guests[vm].run_on(host).copied() else {
            self.attachments.unconfirmed.remove(&(vm, host));
            return;
        };
        self.out.push(host, |out| {
            out.extend_from_slice(&self.guests[vm].tag);
            run.write_report(&self.world.plan, out);
        });
    }

    pub(super) fn confirm_attach(&mut self, vm: VmIx, host: HostIx) {
        let guest = &mut self.guests[vm];
        if self.attachments.unconfirmed.remove(&(vm, host))
            && let Some(run) = guest.run_on(host)
        {
            run.is_reported = true;
        }
    }

    pub fn repeat_attaches(&mut self) {
        let Attachments { unconfirmed, cursor } = &self.attachments;
        let round = unconfirmed.range(*cursor..).chain(unconfirmed.range(..*cursor));
        for (vm, host) in Vec::from_iter(round.take(MAX_ATTACHES_PER_ROUND).copied()) {
            self.send_attach(vm, host);
            self.attachments.cursor = (vm, host);
        }
    }

    /// A host that has yet to confirm a VM.
    pub fn unattached(&self) -> Option<HostIx> {
        self.attachments.unconfirmed.first().map(|&(_, host)| host)
    }

    /// An agent that loses its disk forgets its attachments. A real VM's TAP would still be
    /// there, so they are offered again from when it is due back.
    pub(super) fn expect_restarts(&mut self, fault: u32) {
        let until = self.world.plan.faults[fault as usize].until;
        self.timers.set(until as Time, Timer::Restart(fault));
    }

    pub(super) fn reattach(&mut self, fault: u32) {
        let kind = self.world.plan.faults[fault as usize].kind;
        if !matches!(kind, FaultKind::Kill(Disk::Empty | Disk::Old)) {
            return;
        }
        let victims = self.oracle.facts.victims(fault);
        let placed = self.guests.iter().filter(|(_, guest)| guest.state != State::Away);
        let placed = placed.map(|(vm, guest)| (vm, guest.host));
        let hit: Vec<_> = placed.filter(|(_, host)| victims.binary_search(host).is_ok()).collect();
        hit.into_iter().for_each(|(vm, host)| self.attach(vm, host));
    }
}
