//! A model of the rules by which an agent takes no tunnel packet twice: one sender, one receiver and the store.
//!
//! The network keeps all that was ever sent, and may deliver any of it at any time. No rule about a packet's
//! age is modelled, since those only refuse more.

use crate::search::{Offer, shortest_history};

/// How many sequences one tick of a clock is worth.
const TICK: i8 = 8;

/// A condition for taking a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clause {
    /// Its date is later than a revision that the store has confirmed to this process.
    ConfirmedDate,
    /// The first answer in a dated session lets no earlier packet in.
    DatedFloor,
    /// Nor does the answer to a second process.
    LaterFloor,
    /// An answer is to this process's challenge.
    OwnChallenge,
    /// After a restart, it is above the highest sequence in the table.
    Highest,
    /// The sender's clock, reckoned back from its answer, puts it after the restart.
    Backward,
    /// So does that clock as the table has it.
    Forward,
    /// If the table lacks its session, its date is later than the table.
    TablesDate,
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug, Default)]
pub struct Setup {
    /// How many data packets are sent, and how many answers.
    pub packets: (usize, usize),
    /// How often the receiver restarts or reboots.
    pub starts: u8,
    /// How much time passes.
    pub ticks: i8,
    /// The sender's clock may stand still for a tick, or gain one.
    pub clock: (bool, bool),
    /// The receiver may restart on an earlier copy of its table.
    pub has_old_tables: bool,
    /// Sessions may be dated.
    pub has_dates: bool,
    /// The clause that is taken away.
    pub without: Option<Clause>,
}

impl Setup {
    /// The kinds of fault under which no packet may be taken twice.
    pub fn all(packets: (usize, usize), starts: u8, ticks: i8) -> [Self; 3] {
        let base = Self { packets, starts, ticks, has_dates: true, ..Self::default() };
        [
            Self { clock: (true, true), ..base },
            Self { clock: (false, true), has_old_tables: true, ..base },
            Self { clock: (true, false), has_old_tables: true, has_dates: false, ..base },
        ]
    }

    fn has(&self, clause: Clause) -> bool {
        self.without != Some(clause)
    }
}

/// One event.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each is made in one place, under its own name")]
pub enum Step {
    Tick { senders: i8 },
    Commit,
    Confirm,
    NewSession { is_dated: bool },
    Send,
    Challenge,
    Arrive { packet: usize },
    AnswerArrives { answer: usize },
    CopyTable,
    Restart,
    RestartOnCopy,
    Reboot,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Session {
    salt: u8,
    date: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Answer {
    session: Session,
    sequence: i8,
    floor: i8,
    /// The process that asked, and when.
    to: (u8, i8),
}

/// What outlasts a restart.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Table {
    session: Option<Session>,
    highest: i8,
    /// The receiver's clock less the sender's.
    lag: i8,
    confirmed: Option<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    number: u8,
    started: i8,
    confirmed: Option<u8>,
    /// Once it has opened the table's session: the floor, and a bit for each packet that it has taken.
    window: Option<(i8, u8)>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    now: i8,
    revision: u8,
    clock: i8,
    sequence: i8,
    session: Session,
    /// The process that the sender has last answered, and with which floor.
    answered: (Option<u8>, i8),
    packets: Vec<(Session, i8)>,
    answers: Vec<Answer>,
    table: Table,
    copy: Option<Table>,
    process: Process,
    taken: u8,
    is_wrong: bool,
}

/// Returns how many states it has reached, and a shortest history in which a packet is taken twice.
pub fn search(setup: &Setup) -> (usize, Option<Vec<Step>>) {
    shortest_history(|it: &World| it.is_wrong, |world, step| world.steps(setup, step))
}

impl World {
    fn steps(&self, setup: &Setup, step: Offer<Step, Self>) {
        let rates = u8::from(!setup.clock.0) as i8..=1 + i8::from(setup.clock.1);
        for senders in rates.filter(|_| self.now < setup.ticks * TICK) {
            let tick = |w: &mut Self| (w.now, w.clock) = (w.now + TICK, w.clock + senders * TICK);
            step(Step::Tick { senders }, &tick);
            let mut start = |name, table: Table, copy| {
                step(name, &|w| {
                    tick(w);
                    let (number, started) = (w.process.number + 1, w.now);
                    w.process = Process { number, started, ..Process::default() };
                    (w.table, w.copy) = (table, copy);
                });
            };
            if self.process.number < setup.starts {
                start(Step::Restart, self.table, self.copy);
                start(Step::Reboot, Table::default(), self.copy);
                self.copy.into_iter().for_each(|it| start(Step::RestartOnCopy, it, self.copy));
            }
        }
        if setup.has_old_tables && self.copy.is_none() {
            step(Step::CopyTable, &|w| w.copy = Some(w.table));
        }
        if setup.has_dates {
            step(Step::Commit, &|w| w.revision = 2.min(w.revision + 1));
            step(Step::Confirm, &|w| {
                let stale = u8::from(!setup.has(Clause::ConfirmedDate));
                w.process.confirmed.get_or_insert(w.revision.saturating_sub(stale));
                w.table.confirmed.get_or_insert(w.revision);
            });
        }
        if self.packets.len() < setup.packets.0 {
            step(Step::Send, &Self::send);
            for is_dated in [false, setup.has_dates] {
                step(Step::NewSession { is_dated }, &|w| {
                    let date = is_dated.then_some(w.revision);
                    w.session = Session { salt: w.session.salt + 1, date };
                    w.answered = (None, w.sequence);
                    w.send();
                });
            }
        }
        if self.answers.len() < setup.packets.1 {
            step(Step::Challenge, &|w| w.answer(setup));
        }
        for packet in 0..self.packets.len() {
            step(Step::Arrive { packet }, &|w| w.receive(packet));
        }
        for (answer, &it) in self.answers.iter().enumerate() {
            step(Step::AnswerArrives { answer }, &|w| w.take_answer(it, setup));
        }
    }

    fn next_sequence(&mut self) -> i8 {
        self.sequence = self.sequence.max(self.clock) + 1;
        self.sequence
    }

    fn send(&mut self) {
        let sequence = self.next_sequence();
        self.packets.push((self.session, sequence));
    }

    fn answer(&mut self, setup: &Setup) {
        let (asker, session) = (self.process.number, self.session);
        let may_be_taken = match self.answered.0 {
            None => session.date.is_some() && setup.has(Clause::DatedFloor),
            Some(last) => last != asker && setup.has(Clause::LaterFloor),
        };
        let floor = if may_be_taken { self.sequence } else { self.answered.1 };
        self.answered = (Some(asker), floor);
        let sequence = self.next_sequence();
        self.answers.push(Answer { session, sequence, floor, to: (asker, self.now) });
    }

    fn is_later_than(session: Session, confirmed: Option<u8>) -> bool {
        confirmed.is_some() && session.date > confirmed
    }

    fn is_open(&self, session: Session) -> bool {
        self.process.window.is_some() && self.table.session == Some(session)
    }

    fn open(&mut self, session: Session, floor: i8, sequence: i8) {
        self.table.highest = self.table.highest.max(floor);
        (self.table.session, self.table.lag) = (Some(session), self.now - sequence);
        self.process.window = Some((self.table.highest, 0));
    }

    fn receive(&mut self, packet: usize) {
        let ((session, sequence), bit) = (self.packets[packet], 1 << packet);
        if !self.is_open(session) && Self::is_later_than(session, self.process.confirmed) {
            self.open(session, 0, sequence);
        }
        let window = self.process.window.filter(|_| self.is_open(session));
        if let Some((floor, seen)) = window.filter(|it| sequence > it.0 && it.1 & bit == 0) {
            self.process.window = Some((floor, seen | bit));
            self.table.highest = self.table.highest.max(sequence);
            self.table.lag = self.table.lag.min(self.now - sequence);
            self.is_wrong |= self.taken & bit != 0;
            self.taken |= bit;
        }
    }

    fn take_answer(&mut self, Answer { session, sequence, floor, to }: Answer, setup: &Setup) {
        let Process { number, started, .. } = self.process;
        if self.is_open(session) || to.0 != number && setup.has(Clause::OwnChallenge) {
            return;
        }
        let unless = |clause, floor| if setup.has(clause) { floor } else { 0 };
        let backward = unless(Clause::Backward, sequence - (to.1 - started));
        let since_start = if self.process.window.is_some() {
            floor
        } else if self.table.session == Some(session) {
            backward.max(unless(Clause::Forward, started - self.table.lag))
        } else if Self::is_later_than(session, self.table.confirmed)
            || !setup.has(Clause::TablesDate)
        {
            backward
        } else {
            floor
        };
        if self.process.window.is_none() {
            self.table.highest = unless(Clause::Highest, self.table.highest);
        }
        self.open(session, floor.min(since_start), sequence);
        // The answer was sent after the challenge, so this lag is not too long.
        self.table.lag = to.1 - sequence;
    }
}
