//! The bounds of a search, and the clauses that it can take away.

use std::fmt;

use clap::{Args, ValueEnum, value_parser};

/// A set of runs must fit in a byte.
pub const MOST_MOVES: u8 = 6;

/// The searches of `make test`.
pub const SMALL: [Setup; 7] = [
    udp(1, [2, 1, 1, 1, 1]),
    Setup { remembers: true, ..udp(1, [2, 1, 1, 1, 1]) },
    udp(2, [1, 1, 1, 1, 0]),
    tcp(2, [2, 1, 1, 0, 0]),
    bare(udp(1, [2, 1, 1, 1, 0])),
    bare(tcp(1, [3, 0, 1, 0, 0])),
    Setup { called: true, ..udp(1, [2, 1, 1, 1, 0]) },
];

/// The searches of `make model`.
pub const LARGE: [Setup; 10] = [
    tcp(2, [3, 2, 2, 0, 0]),
    tcp(1, [4, 2, 3, 0, 0]),
    prompt(udp(1, [2, 2, 3, 2, 1])),
    prompt(udp(2, [2, 1, 2, 1, 0])),
    prompt(Setup { remembers: true, ..udp(1, [3, 1, 2, 1, 1]) }),
    prompt(udp(1, [4, 0, 2, 1, 0])),
    prompt(udp(1, [3, 2, 2, 1, 1])),
    bare(tcp(1, [4, 1, 2, 0, 0])),
    prompt(bare(udp(1, [3, 1, 2, 1, 0]))),
    bare(udp(2, [2, 1, 1, 1, 0])),
];

/// A part of a rule, which a search can take away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Clause {
    /// Only the hypervisor says that a guest has booted
    BootReport,
    /// Each hypervisor process has a name of its own
    RunName,
    /// The agent ends a run when the device's process changes, with or without a report
    RunEnds,
    /// The guest carries its parent's name with it
    ParentName,
    /// A run without a name gets no NAT
    NoNameNoNat,
    /// A report is used up before its table serves
    ReportOnce,
    /// A handover begins only once the guest has left its parent
    GuestFirst,
    /// The parent opens nothing once it has given its table
    Freeze,
    /// The taker's own flows go first
    NewerFirst,
    /// A table that has had no room for one of its parent's flows inherits nothing else
    Room,
    /// A guest that speaks in a frozen run has fallen back, so the run forgets its datagram flows
    Thaw,
    /// A second child shows a fall back too
    OneTaker,
    /// Only the store's next term lets a table go on without its past
    Grant,
    /// A table without its parent's gets a term only under the active binding
    ActiveOnly,
    /// A table takes a late table's datagram flows only if its own term is the very next
    NextTerm,
    /// A table opens a datagram flow only when it has all live ones
    Whole,
    /// The wait for that counts from the term
    WaitFromTerm,
    /// A frame that was queued earlier does not begin the wait
    FreshFrame,
    /// A gateway's report counts only if its record has no gap
    NoGap,
    /// Flows whose reports disagree are dropped
    Disputes,
    /// One gateway's report counts by itself only for a flow that cannot have expired
    Young,
    /// Gateways refuse a lower term than a query has shown
    Fence,
    /// A rebooted gateway has the latest term from its config
    FenceInStore,
    /// A presumed table passes no datagram, and no segment of an earlier run's flow
    Presume,
    /// It loses those flows if the config shows another host
    Refute,
    /// Gateways that have carried a later host's packet do not confirm it
    LaterHost,
    /// Gateways file their record under the life. This only saves time
    Life,
    /// Gateways keep a record. This only saves time
    Record,
}

impl Clause {
    /// The search that shows a wrong answer without this clause, unless it only saves time.
    pub fn refutation(self) -> Option<Setup> {
        use Clause::*;
        let setup = match self {
            RunName | ParentName | NoNameNoNat | ReportOnce | GuestFirst | NewerFirst => {
                tcp(1, [2, 1, 1, 0, 0])
            }
            RunEnds => tcp(1, [3, 0, 0, 0, 0]),
            BootReport | Room | Freeze | Thaw | Grant | Whole | NoGap | Disputes | Young
            | Fence | FenceInStore => SMALL[0],
            ActiveOnly => SMALL[1],
            OneTaker => udp(1, [3, 0, 1, 1, 0]),
            NextTerm => udp(1, [3, 0, 2, 1, 0]),
            WaitFromTerm => udp(1, [2, 1, 2, 1, 0]),
            FreshFrame => udp(1, [2, 0, 2, 1, 1]),
            Presume | Refute | LaterHost => SMALL[5],
            Life | Record => return None,
        };
        Some(Setup { without: Some(self), ..setup })
    }
}

/// What the guest's sockets speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Protocol {
    /// Only a SYN opens a flow
    Tcp,
    /// Any datagram may open a flow
    Udp,
}

/// One search.
#[derive(Clone, Copy, Debug, Args)]
pub struct Setup {
    /// What the guest's sockets speak
    pub protocol: Protocol,
    /// How many sockets it has
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=2))]
    pub sockets: u8,
    /// A guest that falls back remembers its time on the other host, which QEMU's does not. A binding is then
    /// activated only once the source has ended, as with Nova
    #[arg(long)]
    pub remembers: bool,
    /// The guest is a namespace, and may get a device without an alias on one host
    #[arg(long)]
    pub bare: bool,
    /// The outside may call the first socket, by a forwarded port. Only for UDP
    #[arg(long)]
    pub called: bool,
    /// In a life in which one report resumes a flow, gateways have each term at once. Only for UDP
    #[arg(long)]
    pub prompt: bool,
    /// Take this clause away
    #[arg(long)]
    pub without: Option<Clause>,
    /// How much may happen
    #[command(flatten)]
    pub budget: Budget,
}

/// How often each costly step may be taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Args)]
pub struct Budget {
    /// Boots, migrations and falls back
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(..=i64::from(MOST_MOVES)))]
    pub moves: u8,
    /// Losses of any set of tables, and reboots of a gateway
    #[arg(long, default_value_t = 1)]
    pub faults: u8,
    /// Terms that the store grants
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(..=6))]
    pub grants: u8,
    /// Times that UDP's idle time passes
    #[arg(long, default_value_t = 1)]
    pub waits: u8,
    /// Frames that are read late, and packets that arrive late
    #[arg(long, default_value_t = 1)]
    pub lates: u8,
}

const fn udp(sockets: u8, [moves, faults, grants, waits, lates]: [u8; 5]) -> Setup {
    let budget = Budget { moves, faults, grants, waits, lates };
    Setup {
        protocol: Protocol::Udp,
        sockets,
        remembers: false,
        bare: false,
        called: false,
        prompt: false,
        without: None,
        budget,
    }
}

const fn tcp(sockets: u8, budget: [u8; 5]) -> Setup {
    Setup { protocol: Protocol::Tcp, ..udp(sockets, budget) }
}

const fn prompt(setup: Setup) -> Setup {
    Setup { prompt: true, ..setup }
}

const fn bare(setup: Setup) -> Setup {
    Setup { bare: true, ..setup }
}

impl Setup {
    pub(crate) fn has(&self, clause: Clause) -> bool {
        self.without != Some(clause)
    }

    pub(crate) fn is_tcp(&self) -> bool {
        self.protocol == Protocol::Tcp
    }
}

/// As the arguments of `search`.
impl fmt::Display for Setup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Budget { moves, faults, grants, waits, lates } = self.budget;
        write!(f, "{} --sockets {}", if self.is_tcp() { "tcp" } else { "udp" }, self.sockets)?;
        write!(
            f,
            " --moves {moves} --faults {faults} --grants {grants} --waits {waits} --lates {lates}"
        )?;
        if self.remembers {
            write!(f, " --remembers")?;
        }
        if self.bare {
            write!(f, " --bare")?;
        }
        if self.called {
            write!(f, " --called")?;
        }
        if self.prompt {
            write!(f, " --prompt")?;
        }
        let without = self.without.and_then(|it| it.to_possible_value());
        without.map_or(Ok(()), |it| write!(f, " --without {}", it.get_name()))
    }
}
