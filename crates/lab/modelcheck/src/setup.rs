//! What one search covers: its bounds, and the rule that it goes without.

use clap::{Parser, ValueEnum};

/// Something that can be taken away, to see that the check then fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rule {
    /// A new device begins a new stay
    NewDevice,
    /// So does the first device under a binding, unless a relay has confirmed the config since
    FirstDevice,
    /// An unplaced stay takes no table until a relay has confirmed its config
    UnplacedWaits,
    /// Nor does it believe the gateways until then
    UnplacedDistrustsReports,
    /// A device is marked only once its stay is placed or whole
    LateMark,
    /// An unplaced table is held until the walk has seen every table that may be later
    UnplacedIsHeld,
    /// An unplaced table is not released until a relay has confirmed the config
    UnplacedIsKept,
    /// A stay that begins while an unplaced table awaits config is unplaced too
    LateStay,
    /// A stay outlasts the restore that erases its binding only on the same device
    SameDevice,
    /// The walk passes a reboot only if the gateways have carried nothing under that binding
    UnusedBinding,
    /// The same for an abandoned binding, and every other that its host has had
    UnusedAbandoned,
    /// A host that answers a final pull stops serving
    Freeze,
    /// The walk waits at a silent host
    SilentHost,
    /// The walk ends at a host that has rebooted or has released its tables
    ForgottenStays,
    /// The walk ends at a table that was lost
    LostTable,
    /// The walk ends at a restore
    Restore,
    /// Only a whole table opens datagram flows
    WholeTable,
    /// The gateways make a table whole only if their record has no gap
    NoGap,
    /// What the gateways have reported before the guest came makes no table whole
    EarlyReports,
    /// Nor does a table that was taken before the guest came
    EarlyTables,
    /// Reported flows that contradict each other are all dropped
    Disputes,
    /// A boot counts only for the binding under which it was seen
    BootOfOneBinding,
    /// The 191 s that make a table whole count from the guest's arrival
    WaitFromArrival,
    /// TCP opens only on ranges whose connections the table knows
    KnownRanges,
    /// A stay turns to the spare range only if that is unused
    UnusedSpare,
    /// A spare counts as new only if it was granted after the stay began to serve
    DistrustSpare,
    /// A spare from before a restore never counts as new
    RestoredSpare,
    /// A gateway refuses a binding once a later one has asked
    Fence,
    /// A gateway refuses a datagram that a query has overtaken
    Overtaken,
    /// A stay has the gateways forget only a flow that no later stay can have opened
    TimelyForget,
    /// Under a prepared binding a host serves only once the old host has answered
    Consent,
    /// Assumed: a running guest never passes for one that has just booted
    TrueBoot,
    /// Assumed: a guest does not outlast its host's memory of a freeze, and go on running there
    KeptFreeze,
    /// Assumed: a guest that runs on while its port is bound elsewhere meets no reboot of a gateway together with another fault or move, nor 191 s after a rollback
    LeavesSoon,
    /// Assumed: a guest that has left the host of a prepared binding does not come back under it
    OneTry,
    /// Assumed: a live migration ends only once its new host has the prepared binding
    ExpectedMove,
}

/// They share no port, so they are searched apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Protocol {
    /// Datagrams, behind source NAT
    Udp,
    /// TCP, behind source NAT
    Tcp,
}

/// What may cost connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// The store is restored from a backup
    Restore,
    /// A host loses its tables and its rollback guard, and may have an old disk
    Reboot,
    /// A host loses its tables
    LostTables,
    /// An old host releases its tables, whether or not they were fetched
    Release,
    /// A new host stops waiting for a silent one
    GiveUp,
    /// Datagram flows time out
    Wait,
    /// A gateway loses its record and its fences
    Gateway,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug, Parser)]
pub struct Setup {
    /// What the guest speaks
    #[arg(long, default_value = "udp")]
    pub protocol: Protocol,
    /// Writes to the store
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=7))]
    pub writes: u8,
    /// How often the guest boots, resumes on a new device, or falls back to a paused copy
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=7))]
    pub moves: u8,
    /// Faults of any kind
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=7))]
    pub faults: u8,
    /// Allow only faults of this kind
    #[arg(long)]
    pub only: Option<Fault>,
    /// Connections that the guest opens
    #[arg(long, default_value_t = 2)]
    pub connections: u8,
    /// Restarts of an agent, lost answers, and datagrams that are late, lost or sent after the guest has left
    #[arg(long, default_value_t = 0)]
    pub mishaps: u8,
    /// Clocks show the order of stays wherever they can. Without this they never do
    #[arg(long)]
    pub clocks: bool,
    /// Take the assumption `leaves-soon` away too
    #[arg(long)]
    pub lingers: bool,
    /// Stop after about this many states, which are those that the fewest steps reach
    #[arg(long, default_value_t = usize::MAX, hide_default_value = true)]
    pub states: usize,
    /// Take this rule or assumption away
    #[arg(long)]
    pub without: Option<Rule>,
}

impl Setup {
    pub(crate) fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule) && !(self.lingers && rule == Rule::LeavesSoon)
    }

    pub(crate) fn is_tcp(&self) -> bool {
        self.protocol == Protocol::Tcp
    }
}
