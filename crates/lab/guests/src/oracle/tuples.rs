//! Which tuples callers have used lately. Source ports are random, so tuples come up again, and a
//! host cannot tell a new UDP exchange from an earlier one on the same tuple. Addresses come up
//! again too, so a new VM can have a tuple that a deleted one had.

use std::net::SocketAddrV4;

use meshgate_workload::{FaultKind, Plan, Protocol, VmIx, spec::Disk};

use crate::{
    call::{Call, Party, Time},
    expiring::Expiring,
    timeouts,
};

/// The longest that a host keeps a flow that is not an established TCP connection, and some more.
const REMEMBERED: Time = timeouts::UDP_STREAM * 9 / 8;

/// It holds only the few tuples that a verdict can depend on.
pub(super) struct UsedTuples {
    /// When each was first used, in a row of uses that were less than [`REMEMBERED`] apart.
    first_uses: Expiring<(Party, u16, SocketAddrV4, Protocol), Time>,
    loses_disks: bool,
    /// VMs from this index on boot during the run, perhaps with a deleted VM's address.
    first_booted: VmIx,
}

impl UsedTuples {
    pub fn new(plan: &Plan) -> Self {
        let loses_disk = |kind| matches!(kind, FaultKind::Kill(disk) if disk != Disk::Kept);
        Self {
            first_uses: Expiring::default(),
            first_booted: plan.spec.tenants.vms,
            loses_disks: plan.faults.iter().any(|it| loses_disk(it.kind)),
        }
    }

    pub fn note(&mut self, call: &Call, port: u16, now: Time) {
        let may_be_lost =
            self.loses_disks && call.protocol != Protocol::Tcp && call.needs_gateway();
        if may_be_lost || call.caller.vm().is_some_and(|vm| vm >= self.first_booted) {
            let first = self.first_use(call, port, now).unwrap_or(now);
            self.first_uses.insert(
                (call.caller, port, call.dialled, call.protocol),
                first,
                now + REMEMBERED,
            );
        }
    }

    pub fn first_use(&mut self, call: &Call, port: u16, now: Time) -> Option<Time> {
        self.first_uses.get(&(call.caller, port, call.dialled, call.protocol), now).copied()
    }

    pub fn sweep_some(&mut self, now: Time) {
        self.first_uses.sweep_some(now);
    }
}
