//! The rules, and a hostile world around them.
//!
//! There are no hosts, bindings or config here, and that is on purpose: any run may be served at any
//! time, and any step may wait for ever. So one search covers every placement, every stale config,
//! every partition and every outage of the store. Real config can only forbid some of these steps.

mod judge;
mod presumption;
mod rules;
mod steps;

pub use steps::Step;

use self::presumption::Home;
use crate::setup::{Budget, Clause::*, MOST_MOVES, Setup};

// Runs, ports and terms are bytes, since a search holds millions of worlds.
/// No run, or no port.
const NONE: u8 = 255;
/// In place of a port: the gateways' reports of this socket disagree.
const BARRED: u8 = 254;
/// The public port by which the outside calls the first socket.
const FORWARDED: u8 = 2;
/// A run that [`World::renumber`] has forgotten.
const GONE: u8 = 253;
const RUNS: usize = MOST_MOVES as usize + 1;

/// What the hypervisor has reported of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Start {
    /// The report has been used up, or was "unknown".
    Used,
    Booted,
    From(u8),
    /// The host has no hook.
    Unnamed,
}

/// Whether a gateway passes a lower term than the store's.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lag {
    /// It may at any time. The others are for [`Setup::prompt`].
    Free,
    Possible,
    /// One has, so no flow is resumed by one report.
    Seen,
    /// A flow has been so resumed, and none does.
    Excluded,
}

/// One hypervisor process.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Run {
    start: Start,
    /// The name that its guest carries to the next run.
    name: u8,
}

/// A run's flows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Table {
    /// The public port of each socket.
    flows: [u8; 2],
    /// Ports on which reports disagree.
    barred: u8,
    /// The run whose table it still lacks, and that run's child, in whose name it asks.
    lacks: Option<(u8, u8)>,
    /// It is frozen for this child.
    given: Option<u8>,
    /// A boot's table has term 0. Each grant draws the next, with a range of that number.
    term: Option<u8>,
    /// It has every table since the boot.
    complete: bool,
    /// It has every live flow of datagrams.
    whole: bool,
    /// The guest has written a frame since the table began, and since it got its term.
    seen: bool,
    /// While it is presumed, the sockets whose flows are from before that.
    presumed: Option<u8>,
}

/// One state of the guest, its tables, the store and the gateways.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct World {
    runs: [Run; RUNS],
    /// One for each run, at most.
    tables: [Option<Table>; RUNS],
    run_count: u8,
    running: u8,
    /// The source of a migration, to which the guest may fall back.
    paused: u8,
    /// A run that awaits the guest.
    incoming: u8,
    /// The truth: by which port the outside knows each socket's live connection.
    live: [u8; 2],
    /// The sockets whose connections began after the source of a migration was paused.
    new_since_pause: u8,
    store_term: u8,
    /// The gateways' record: a set of ports for each socket.
    record: [u8; 2],
    /// Those that some gateway has, and that are too young to have expired on any host.
    young: [u8; 2],
    /// A gateway has rebooted within the idle time.
    gap: bool,
    /// The gateways refuse lower terms.
    fence: u8,
    lag: Lag,
    /// Its run and socket.
    late_frame: Option<(u8, u8)>,
    /// Its run, socket, port and term.
    late_packet: Option<(u8, u8, u8, u8)>,
    home: Home,
    left: Budget,
    /// Something has happened after which a connection may need the store, the gateways or a wait.
    is_excused: bool,
    pub wrong: Option<&'static str>,
}

impl World {
    pub fn new(setup: &Setup) -> Self {
        let mut world = Self {
            runs: [Run { start: Start::Used, name: NONE }; RUNS],
            tables: [None; RUNS],
            run_count: 0,
            running: 0,
            paused: NONE,
            incoming: NONE,
            live: [NONE; 2],
            new_since_pause: 0,
            store_term: 0,
            record: [0; 2],
            young: [0; 2],
            gap: false,
            fence: 0,
            lag: if setup.prompt { Lag::Possible } else { Lag::Free },
            late_frame: None,
            late_packet: None,
            home: Home::default(),
            left: setup.budget,
            is_excused: false,
            wrong: None,
        };
        world.add_run(Start::Booted);
        world
    }

    #[allow(clippy::expect_used, reason = "only a step of a run with a table asks")]
    fn at(&mut self, id: u8) -> &mut Table {
        self.tables[id as usize].as_mut().expect("a table")
    }

    fn add_run(&mut self, start: Start) -> u8 {
        let id = self.run_count;
        self.runs[id as usize] = Run { start, name: id };
        self.run_count += 1;
        id
    }

    /// A run, and those whose tables it has yet to take.
    fn past_of(&self, run: u8) -> u8 {
        let Some(Run { start, .. }) = self.runs.get(run as usize) else { return 0 };
        let parent = match (self.tables[run as usize], *start) {
            (Some(Table { lacks: Some((parent, _)), .. }), _) | (None, Start::From(parent))
                if parent < run =>
            {
                parent
            }
            _ => NONE,
        };
        1 << run | self.past_of(parent)
    }

    fn switch_to(&mut self, run: u8) {
        (self.paused, self.running, self.incoming, self.new_since_pause) =
            (self.running, run, NONE, 0);
    }

    /// Forgets the runs that no step can reach any more, and numbers the rest anew.
    fn renumber(&mut self, setup: &Setup) {
        let reaches_any = [RunName, RunEnds, ParentName, ReportOnce, Freeze, FreshFrame];
        // Two moves can bring any name back: a boot without the hook, and a migration.
        if self.left.moves >= 2
            || setup.bare
            || setup.without.is_some_and(|it| reaches_any.contains(&it))
        {
            return;
        }
        let bit = |run: u8| 1u16.checked_shl(run.into()).unwrap_or(0);
        let mut needed = bit(self.running) | bit(self.paused) | bit(self.incoming);
        for run in (0..self.run_count).rev() {
            let (Run { start, name }, table) = (self.runs[run as usize], self.tables[run as usize]);
            // An agent may go on acting for a run that has ended.
            if needed & bit(run) != 0 || table.is_some_and(|it| it.given.is_none()) {
                needed |= bit(run)
                    | bit(name)
                    | if let Start::From(parent) = start { bit(parent) } else { 0 };
                needed |= table
                    .and_then(|it| it.lacks)
                    .map_or(0, |(parent, child)| bit(parent) | bit(child));
            }
        }
        if needed.count_ones() == self.run_count.into() {
            return;
        }
        let new = |run: u8| match run {
            NONE => NONE,
            _ if needed & bit(run) == 0 => GONE,
            _ => (needed & (bit(run) - 1)).count_ones() as u8,
        };
        let old = self.clone();
        (self.runs, self.tables) = ([Run { start: Start::Used, name: NONE }; RUNS], [None; RUNS]);
        for run in (0..old.run_count).filter(|&it| new(it) != GONE) {
            let Run { start, name } = old.runs[run as usize];
            let start =
                if let Start::From(parent) = start { Start::From(new(parent)) } else { start };
            self.runs[new(run) as usize] = Run { start, name: new(name) };
            self.tables[new(run) as usize] = old.tables[run as usize].map(|it| Table {
                lacks: it.lacks.map(|(parent, child)| (new(parent), new(child))),
                given: it.given.map(new),
                ..it
            });
        }
        self.run_count = needed.count_ones() as u8;
        (self.running, self.paused, self.incoming) =
            (new(old.running), new(old.paused), new(old.incoming));
        self.late_frame = old.late_frame.map(|it| (new(it.0), it.1)).filter(|it| it.0 != GONE);
        self.late_packet = old.late_packet.map(|it| (new(it.0), it.1, it.2, it.3));
    }

    /// What may still happen to it, and the world without that. A world with less left shows nothing new.
    pub fn split(&self) -> ([u8; 6], World) {
        let Budget { moves, faults, grants, waits, lates } = self.left;
        let rest = World { left: Budget::default(), is_excused: false, ..self.clone() };
        ([moves, faults, grants, waits, lates, !self.is_excused as u8], rest)
    }
}
