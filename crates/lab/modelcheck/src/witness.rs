//! For each rule and assumption, a search that fails without it.

use std::fmt;

use crate::{
    Failure, Outcome, Rule, Setup,
    flows::Flow,
    search::{play, search_after},
    store::Write::{Bind, Prepare, Restore, RollBack, Rotate},
    world::{
        Event::{self, Attach, Frame, Learn, LoseTables, ProveBoot, Pull, Reboot},
        Step::{self, BootOn, Host, ResumeOn, Store},
    },
};

/// Where to look for what goes wrong without one rule.
#[derive(Clone, Debug)]
pub struct Witness {
    rule: Rule,
    flags: &'static str,
    /// How the runs begin, where the failure lies too deep for a search of all of them to be quick.
    opening: Vec<Step>,
}

impl Witness {
    /// Finds a shortest failure after the opening.
    pub fn search(&self, threads: usize) -> Outcome {
        let setup = Setup { without: Some(self.rule), ..Setup::from_flags(self.flags) };
        let mut outcome = search_after(&self.opening, &setup, threads);
        // This proves that the opening is possible too.
        outcome.failure = outcome.failure.and_then(|failure| play(&failure.steps, &setup));
        outcome
    }

    /// Whether the rule is what keeps that run from harm.
    pub fn is_harmless_with_all_rules(&self, failure: &Failure) -> bool {
        play(&failure.steps, &Setup::from_flags(self.flags)).is_none()
    }
}

impl fmt::Display for Witness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {} steps given", self.flags, self.opening.len())
    }
}

impl Rule {
    /// The search that shows why it is there.
    pub fn witness(self) -> Witness {
        let flags = match self {
            Self::NewDevice | Self::UnplacedWaits | Self::Consent => {
                "--writes 2 --moves 2 --connections 1"
            }
            Self::UnplacedIsHeld => "--writes 2 --moves 3 --connections 1",
            Self::LateStay => "--writes 4 --moves 2",
            Self::SameDevice => "--writes 3 --moves 3 --faults 1 --only restore",
            Self::UnusedBinding => "--writes 1 --moves 1 --faults 1 --only reboot",
            Self::UnusedAbandoned => {
                "--writes 2 --moves 2 --faults 1 --only reboot --connections 1"
            }
            Self::BootOfOneBinding => {
                "--writes 2 --moves 3 --faults 1 --only reboot --connections 1"
            }
            Self::Freeze => "--protocol tcp --writes 1 --moves 1",
            Self::SilentHost => "--writes 1 --moves 1",
            Self::Fence => "--writes 1 --moves 1 --mishaps 1",
            Self::ForgottenStays | Self::LostTable => "--faults 1",
            Self::Restore => "--writes 2 --moves 1 --faults 1 --only restore --connections 1",
            Self::WholeTable => "--moves 1",
            Self::TrueBoot => "--moves 1 --faults 1",
            Self::NoGap => "--faults 2",
            Self::Disputes => "--moves 1 --faults 2",
            Self::WaitFromArrival => "--writes 3 --moves 1 --faults 2 --connections 1",
            Self::KnownRanges | Self::UnusedSpare => "--protocol tcp --moves 2",
            Self::DistrustSpare => {
                "--protocol tcp --writes 3 --moves 1 --faults 1 --mishaps 1 --connections 3"
            }
            Self::RestoredSpare => "--protocol tcp --writes 2 --moves 1 --faults 2",
            Self::Overtaken => "--faults 1 --mishaps 1",
            Self::UnplacedDistrustsReports | Self::LateMark => {
                "--writes 2 --moves 2 --mishaps 1 --faults 1 --only reboot --connections 1"
            }
            Self::FirstDevice => "--writes 3 --moves 2 --connections 1",
            Self::KeptFreeze => "--protocol tcp --writes 1 --moves 1 --faults 1 --only reboot",
            Self::EarlyTables => "--writes 1 --moves 1 --faults 1 --only reboot",
            Self::TimelyForget => "--writes 1 --moves 2 --faults 1",
            Self::EarlyReports => "--writes 3 --moves 1 --faults 2 --connections 1 --lingers",
            Self::LeavesSoon => "--protocol tcp --writes 1 --moves 1 --faults 2",
            Self::OneTry => {
                "--protocol tcp --writes 4 --moves 3 --faults 2 --mishaps 1 --connections 3"
            }
            Self::ExpectedMove => "--protocol tcp --writes 2 --moves 3",
            Self::UnplacedIsKept => "--writes 2 --moves 2 --faults 1 --only release",
        };
        Witness { rule: self, flags, opening: self.opening() }
    }

    fn opening(self) -> Vec<Step> {
        let on = |host, events: &[Event]| Vec::from_iter(events.iter().map(|&it| Host(host, it)));
        let boot_on = |host| [vec![BootOn(host)], on(host, &[Attach, Frame, ProveBoot])].concat();
        let resume_on = |host| [vec![ResumeOn(host)], on(host, &[Attach])].concat();
        let write = |write, host, version| vec![Store(write), Host(host, Learn(version))];
        let send = |port| Event::Send(Flow { socket: 0, port });
        let boot_away = [write(Bind(1), 1, 1), boot_on(1)].concat();
        match self {
            Self::UnplacedIsHeld => vec![boot_on(0), boot_away],
            Self::LateStay => vec![
                vec![Store(Bind(1)), Store(Bind(0))],
                write(Bind(1), 1, 3),
                boot_on(1),
                on(1, &[send(0)]),
                vec![Store(Bind(0))],
                boot_on(0),
                on(0, &[send(1)]),
            ],
            Self::SameDevice => {
                vec![
                    boot_away,
                    on(1, &[send(0)]),
                    write(Restore(0), 0, 2),
                    boot_on(0),
                    on(0, &[send(1)]),
                ]
            }
            Self::DistrustSpare => vec![
                on(0, &[send(0), LoseTables, Attach]),
                write(Prepare(1), 1, 1),
                resume_on(1),
                on(1, &[Frame]),
            ],
            Self::RestoredSpare => vec![
                resume_on(0),
                write(Rotate, 0, 1),
                on(0, &[Frame, Event::Confirm, send(2)]),
                write(Restore(0), 0, 2),
            ],
            Self::UnplacedDistrustsReports | Self::LateMark | Self::UnplacedIsKept => {
                vec![boot_away]
            }
            Self::UnusedAbandoned => vec![
                write(Prepare(1), 1, 1),
                resume_on(1),
                on(1, &[Frame, Pull(0), send(0), Reboot(1)]),
            ],
            Self::BootOfOneBinding => vec![
                vec![Host(0, Reboot(0)), BootOn(0)],
                on(0, &[Attach, Frame]),
                boot_away,
                on(1, &[send(0)]),
                write(Bind(0), 0, 2),
            ],
            Self::FirstDevice => {
                vec![write(Bind(1), 1, 1), on(1, &[Pull(0)]), vec![Store(Bind(2)), BootOn(2)]]
            }
            Self::TimelyForget => {
                vec![on(0, &[send(0)]), boot_on(0), write(Bind(1), 1, 1), boot_on(1)]
            }
            Self::OneTry => vec![
                on(0, &[send(0), LoseTables, Event::TurnToSpare]),
                write(Bind(1), 1, 1),
                resume_on(1),
                on(1, &[Pull(0)]),
                write(Prepare(0), 0, 2),
                on(0, &[Reboot(2)]),
                resume_on(0),
                vec![Host(0, Frame), Store(Rotate), Step::FallBack],
            ],
            // A rebooted host's walk is over before any guest comes, so `EarlyTables` does not cover it.
            Self::EarlyReports | Self::WaitFromArrival => vec![
                write(Prepare(1), 1, 1),
                resume_on(1),
                on(1, &[Frame, Pull(0)]),
                on(0, &[Reboot(0)]),
                vec![Store(RollBack)],
                write(Prepare(1), 0, 3),
            ],
            Self::LeavesSoon => vec![write(Bind(1), 1, 1), on(0, &[Reboot(0), Attach, Frame])],
            Self::ExpectedMove => vec![boot_away, on(1, &[send(0)])],
            _ => Vec::new(),
        }
        .concat()
    }
}
