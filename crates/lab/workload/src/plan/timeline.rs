//! Changes, their probes, and faults.

use serde::{Deserialize, Serialize};
use std::net::Ipv4Addr;

use super::{ChangeIx, FloatingIx, HostIx, Micros, Protocol, SECOND, TenantIx, VmIx};
use crate::spec::{Disk, Target};

/// How long before a moving VM resumes its new binding is prepared: the copy of the VM's memory.
pub const PREPARE_LEAD: Micros = SECOND / 2;

/// The times around the moment when a moving VM resumes on its new host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveTiming {
    /// How long before that it stops on its old host.
    pub downtime: Micros,
    /// How long after that its new binding is activated.
    pub activate_after: Micros,
}

/// One thing that a tenant or the operator does through the API.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// When it is due. For a move, when the VM is to resume on its new host.
    pub at: Micros,
    /// Whose objects it changes.
    pub tenant: TenantIx,
    /// What it does.
    pub action: Action,
    /// Whether it is part of an event, and so is retried when refused. Churn is not.
    pub of_event: bool,
    /// Earlier changes to the same objects, whose outcomes it waits for.
    pub after: Vec<ChangeIx>,
    /// At most 8, and for a boot or a move those through the gateways. Empty if it is not timed.
    pub probes: Vec<Probe>,
    /// Whether it was drawn to be timed. It may still lack probes, if no VM suits.
    pub sampled: bool,
    /// Calls that are each tried only once.
    pub cold: ColdProbes,
}

/// Single calls that test hosts which the repeated probes leave alone. A host that is probed
/// every 2 ms asks for what it lacks, and so may hear of a change first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ColdProbes {
    /// Each is sent this long after the change is due, and decided on another quiet host.
    pub timed: Vec<(Micros, Path)>,
    /// A call that the change decides, on each host of the tenant that can decide one, or through each
    /// gateway. They are sent when every host must have the change.
    pub sweep: Vec<Path>,
    /// For a boot: calls that must work as soon as its port is `ACTIVE`.
    pub when_active: Vec<Path>,
}

/// What a change does. A `rule` indexes the tenant's rules, and a `route` its routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are indices, named for what they index")]
pub enum Action {
    /// A port is made, bound to the VM's first host. Probes lead to the VM, and are to be opened
    /// from either side.
    Boot { vm: VmIx },
    /// The VM's port is deleted. Any floating IP was released first.
    Delete { vm: VmIx },
    /// A live migration. Probes lead to the VM, on connections established beforehand.
    Move { vm: VmIx, to: HostIx },
    /// Probes start to pass. They lead to VMs on different hosts, since the receiver decides.
    AddRule { rule: u16 },
    /// Probes start to fail.
    RemoveRule { rule: u16 },
    /// [`EGRESS_GROUP`](super::EGRESS_GROUP) may now call this port. Probes from VMs on different
    /// hosts to the outside start to pass.
    AddEgress { port: u16 },
    /// Probes start to fail.
    RemoveEgress { port: u16 },
    /// The VM's port gains a security group. Probes start to pass: from the VM through a rule that
    /// names the group, and to the VM through one of the group's own.
    JoinGroup { vm: VmIx, group: u16 },
    /// It loses that group again. Probes start to fail.
    LeaveGroup { vm: VmIx, group: u16 },
    /// Probes start to pass. They come from VMs on different hosts, since the sender decides.
    AddRoute { route: u16 },
    /// Probes start to fail.
    RemoveRoute { route: u16 },
    /// The floating IP is deleted. Probes from outside, each by another gateway, start to fail.
    Release { floating: FloatingIx, vm: VmIx },
    /// The floating IP is made again, for this VM. Probes from outside start to pass.
    Claim { floating: FloatingIx, vm: VmIx },
    /// One call points the floating IP at another VM of its tenant. Probes from outside start to
    /// reach that one.
    Reassign { floating: FloatingIx, from: VmIx, vm: VmIx },
    /// The tenant's router, networks, groups, initial rules and initial routes are made. Its VMs
    /// then boot by changes of their own.
    CreateTenant,
    /// What is left of the tenant is deleted, after its VMs were.
    DeleteTenant,
}

/// The kinds of change that are timed apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum ChangeKind {
    Boot,
    Move,
    Rule,
    Route,
    FloatingIp,
    Group,
}

impl ChangeKind {
    /// Every kind.
    pub const ALL: [Self; 6] =
        [Self::Boot, Self::Move, Self::Rule, Self::Route, Self::FloatingIp, Self::Group];

    /// Its name in a report.
    pub fn name(self) -> &'static str {
        match self {
            Self::Boot => "boot",
            Self::Move => "move",
            Self::Rule => "rule",
            Self::Route => "route",
            Self::FloatingIp => "floating_ip",
            Self::Group => "group",
        }
    }

    /// Whether every host of the tenant enforces it, so that it is not in effect until the last
    /// one has it. The others concern one VM or address, and traffic to it shows their effect.
    pub fn needs_every_host(self) -> bool {
        !matches!(self, Self::Boot | Self::Move | Self::FloatingIp)
    }
}

impl Action {
    /// What its time to effect counts as, if it has one.
    pub fn kind(self) -> Option<ChangeKind> {
        match self {
            Self::Boot { .. } => Some(ChangeKind::Boot),
            Self::Move { .. } => Some(ChangeKind::Move),
            Self::AddRule { .. }
            | Self::RemoveRule { .. }
            | Self::AddEgress { .. }
            | Self::RemoveEgress { .. } => Some(ChangeKind::Rule),
            Self::AddRoute { .. } | Self::RemoveRoute { .. } => Some(ChangeKind::Route),
            Self::Release { .. } | Self::Claim { .. } | Self::Reassign { .. } => {
                Some(ChangeKind::FloatingIp)
            }
            Self::JoinGroup { .. } | Self::LeaveGroup { .. } => Some(ChangeKind::Group),
            Self::Delete { .. } | Self::CreateTenant | Self::DeleteTenant => None,
        }
    }

    /// The VM that it is about.
    pub fn vm(self) -> Option<VmIx> {
        match self {
            Self::Boot { vm }
            | Self::Delete { vm }
            | Self::Move { vm, .. }
            | Self::JoinGroup { vm, .. }
            | Self::LeaveGroup { vm, .. }
            | Self::Release { vm, .. }
            | Self::Reassign { vm, .. }
            | Self::Claim { vm, .. } => Some(vm),
            _ => None,
        }
    }

    /// Whether its probes pass once it has taken effect. If not, they fail.
    pub fn opens(self) -> bool {
        !matches!(
            self,
            Self::RemoveRule { .. }
                | Self::RemoveEgress { .. }
                | Self::RemoveRoute { .. }
                | Self::Release { .. }
                | Self::LeaveGroup { .. }
        )
    }
}

/// One prober's part in timing a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    /// The call whose outcome the change decides.
    pub path: Path,
    /// For a path that must fail: a call from the same end that must pass.
    pub control: Option<Path>,
}

/// A call from one end to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    /// Who opens it.
    pub from: End,
    /// Who answers. `Outside` only for a boot, a move or an egress rule.
    pub to: End,
    /// The address called, if it is not `to`'s own: a floating IP, or one behind a route.
    pub via: Option<Ipv4Addr>,
    /// The protocol.
    pub protocol: Protocol,
    /// The port called.
    pub port: u16,
}

/// An end of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// A VM.
    Vm(VmIx),
    /// Any outside server, sending by this gateway (`0..fleet.gateways`) while that is in service.
    Outside(u32),
}

/// A failure that lasts a while.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// When it starts.
    pub at: Micros,
    /// When the processes are restarted, resumed or reconnected.
    pub until: Micros,
    /// What is done.
    pub kind: FaultKind,
    /// To whom.
    pub victims: Victims,
    /// The event, in a few words.
    pub label: String,
}

impl Fault {
    /// Whether it is the agents' part of a power cut. The control plane's parts begin with it.
    pub fn is_power_cut(&self) -> bool {
        self.kind == FaultKind::Kill(Disk::Rebooted) && matches!(self.victims, Victims::Agents(_))
    }
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultKind {
    /// SIGKILL, then a restart on this disk.
    Kill(Disk),
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Cut off from the control plane, without a reset.
    Cut,
    /// Starved of CPU: it may run for only one part in this many of the time.
    Slow(f64),
    /// Its datagrams leave late, by a time that wanders between these milliseconds.
    Delay([u32; 2]),
    /// This share of the datagrams between agents is lost.
    Lose(f64),
}

/// Whom a fault hits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Victims {
    /// These hosts or gateways.
    Agents(Vec<HostIx>),
    /// The agents in this range that have carried the most connections by then.
    Busiest {
        /// The hosts, or the gateways.
        among: std::ops::Range<HostIx>,
        /// How many of them.
        count: u32,
    },
    /// Part of the store or of the rest of the control plane.
    Control(Target),
}

/// A time of more connections.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Surge {
    /// When it starts.
    pub at: Micros,
    /// When it ends.
    pub until: Micros,
    /// What the rate is multiplied by.
    pub factor: f64,
    /// It is meant to be more than the fleet can carry.
    pub overload: bool,
}

/// Some VMs send SYNs that they never complete.
#[derive(Clone, Debug, PartialEq)]
pub struct Flood {
    /// When it starts.
    pub at: Micros,
    /// When it ends.
    pub until: Micros,
    /// The senders.
    pub vms: Vec<VmIx>,
    /// For all of them together.
    pub packets_per_s: f64,
}
