//! A model of a start after a power cut: three store members under Raft, their supervisors, and a witness.
//!
//! An entry is known by its place and its term, and each is a write. Any member may stop at any time, and any two may
//! fail to hear the third. Member 0's disk may be put back to an earlier image. The witness stands for the relay,
//! agent or API server that holds the most, and may forget it.

use crate::search::{Offer, shortest_history};

const MEMBERS: [usize; 3] = [0, 1, 2];

/// A condition for starting a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clause {
    /// A member that has rebooted votes only once every member has reported, or has been given up.
    EveryReport,
    /// Members that lag are never a majority by themselves.
    MostAdvanced,
    /// No member is given up while the witness has a longer log than the others.
    Witness,
    /// Nor while it has had a write in a later term than their logs end in.
    Term,
    /// The same holds for an empty replacement.
    Replacement,
    /// A member that was given up keeps a copy of its log, if the others went on from a shorter one.
    KeptCopy,
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug, Default)]
pub struct Setup {
    /// How long a log gets. Each election adds an entry.
    pub entries: usize,
    /// Member 0 may boot on an earlier image of its disk.
    pub has_old_member: bool,
    /// The operator may give a member up, or replace it by an empty one. Beside an old disk, that word is false.
    pub gives_word: bool,
    /// Even a false word may lose no confirmed write. No design meets this.
    pub is_strict: bool,
    /// Go on in histories in which a false word has given one term two leaders. Some of those go wrong.
    pub follows_reused_terms: bool,
    /// The clause that is taken away.
    pub without: Option<Clause>,
}

impl Setup {
    /// By default beside an old disk, with a true word, and with a false one.
    pub fn all(entries: usize) -> [Self; 3] {
        [(true, false), (false, true), (true, true)].map(|(has_old_member, gives_word)| Self {
            entries,
            has_old_member,
            gives_word,
            ..Self::default()
        })
    }

    fn has(&self, clause: Clause) -> bool {
        self.without != Some(clause)
    }
}

/// What can happen. Members are given by their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Step {
    Elect { leader: usize, voter: usize },
    Write(usize),
    Replicate { leader: usize, follower: usize },
    Reboot(usize),
    TakeImage,
    BootOnImage,
    Start(usize),
    StartWithout { me: usize, gone: usize },
    Replace(usize),
    Rejoin(usize),
    Witness,
    Forget,
}

/// The terms of the entries, and then zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log([u8; 6]);

impl Log {
    fn len(self) -> usize {
        self.0.iter().take_while(|&&term| term > 0).count()
    }

    /// In the order that elections use.
    fn end(self) -> (u8, usize) {
        (self.0.into_iter().max().unwrap_or(0), self.len())
    }

    fn holds(self, other: Self) -> bool {
        self.0.starts_with(&other.0[..other.len()])
    }
}

#[derive(Clone, Copy, Default, Hash)]
struct Disk {
    log: Log,
    term: u8,
    /// It has no vote until it has caught up.
    is_empty: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Voting,
    Leading,
    /// It has rebooted, or is off.
    Waiting,
}

#[derive(Clone, Default, Hash)]
struct World {
    disks: [Disk; 3],
    stages: [Stage; 3],
    image: Option<Disk>,
    has_gone_back: bool,
    confirmed: Log,
    witnessed: Log,
    /// For each member that was given up, the most advanced of the other logs then.
    went_on: [Option<Log>; 3],
    /// The confirmed writes that a false word has lost.
    lost: Option<Log>,
    /// The last copy that each member has kept.
    kept: [Log; 3],
    has_word: bool,
    /// A bit for each term that has had a leader, and whether one has had two.
    led_terms: u16,
    has_reused_term: bool,
    wrong: Option<&'static str>,
}

impl World {
    fn require(&mut self, holds: bool, otherwise: &'static str) {
        self.wrong = self.wrong.or((!holds).then_some(otherwise));
    }

    fn append(&mut self, leader: usize) {
        let Disk { log, term, .. } = &mut self.disks[leader];
        log.0[log.len()] = *term;
    }

    fn replicate(&mut self, leader: usize, follower: usize, setup: &Setup) {
        let (log, theirs) = (self.disks[leader].log, self.disks[follower].log);
        if !log.holds(self.confirmed) {
            let is_excused = self.has_word && self.has_gone_back && !setup.is_strict;
            self.require(is_excused, "a confirmed write is lost");
            self.require(log.holds(self.witnessed), "a write that the witness holds is lost");
            self.lost = self.lost.or(Some(self.confirmed));
        }
        if let Some(lost) = self.lost.filter(|&lost| self.kept.iter().all(|it| !it.holds(lost))) {
            let is_last_copy =
                self.went_on[follower].is_some() && theirs.holds(lost) && !log.holds(lost);
            self.require(!is_last_copy, "a member that was given up drops a lost write");
        }
        (self.disks[follower], self.stages[follower]) = (self.disks[leader], Stage::Voting);
        (self.went_on[leader], self.went_on[follower], self.confirmed) = (None, None, log);
    }

    /// What a member does before it takes part again.
    fn keep_copy(&mut self, member: usize, setup: &Setup) {
        let log = self.disks[member].log;
        let Some(from) = self.went_on[member] else { return };
        let others = || MEMBERS.into_iter().filter(|&it| it != member);
        let has_gone_on = others().all(|it| self.stages[it] != Stage::Waiting)
            || others().any(|it| self.disks[it].log.end() > from.end());
        if has_gone_on && log.end() > from.end() && setup.has(Clause::KeptCopy) {
            self.kept[member] = log;
        }
    }

    fn raft_steps(&self, setup: &Setup, offer: Offer<Step, Self>) {
        let runs = |member: &usize| self.stages[*member] != Stage::Waiting;
        for leader in MEMBERS.into_iter().filter(runs) {
            let (own, leads) = (self.disks[leader], self.stages[leader] == Stage::Leading);
            let has_room = own.log.len() < setup.entries;
            if leads && has_room {
                offer(Step::Write(leader), &|it| it.append(leader));
            }
            for other in MEMBERS.into_iter().filter(runs).filter(|&it| it != leader) {
                let theirs = self.disks[other];
                if !leads && has_room && own.log.end() >= theirs.log.end() {
                    offer(Step::Elect { leader, voter: other }, &|it| {
                        let term = own.term.max(theirs.term) + 1;
                        it.has_reused_term |= it.led_terms & 1 << term != 0;
                        it.led_terms |= 1 << term;
                        (it.disks[leader].term, it.disks[other].term) = (term, term);
                        (it.stages[leader], it.stages[other]) = (Stage::Leading, Stage::Voting);
                        it.append(leader);
                    });
                }
                if leads && own.term >= theirs.term {
                    let step = Step::Replicate { leader, follower: other };
                    offer(step, &|it| it.replicate(leader, other, setup));
                    let third = 3 - leader - other;
                    if !runs(&third) {
                        offer(Step::Rejoin(third), &|it| {
                            it.replicate(leader, other, setup);
                            it.keep_copy(third, setup);
                            it.replicate(leader, third, setup);
                        });
                    }
                }
            }
        }
    }

    /// The most advanced log of those that are `heard`, if the supervisors' rule lets `me` start.
    fn may_start(&self, me: usize, heard: &[usize], setup: &Setup) -> Option<Log> {
        let disks = || heard.iter().map(|&it| self.disks[it]).filter(|it| !it.is_empty);
        let best = disks().map(|it| it.log).max_by_key(|it| it.end())?;
        let lags_and_votes =
            |&it: &usize| self.disks[it].log != best && self.stages[it] != Stage::Waiting;
        let outvotes = self.disks[me].log != best && heard.iter().any(lags_and_votes);
        let (term, length) = self.witnessed.end();
        let is_witness_ahead = setup.has(Clause::Witness) && length > best.len()
            || setup.has(Clause::Term) && term > best.end().0;
        let lacks_a_log = heard.len() < 3 || disks().count() < 3 && setup.has(Clause::Replacement);
        let may = !self.disks[me].is_empty
            && disks().count() >= 2
            && heard.iter().all(|&it| self.stages[it] != Stage::Leading)
            && !(outvotes && setup.has(Clause::MostAdvanced))
            && !(lacks_a_log && is_witness_ahead);
        may.then_some(best)
    }

    fn start_steps(&self, me: usize, setup: &Setup, offer: Offer<Step, Self>) {
        let start = |it: &mut Self| {
            it.keep_copy(me, setup);
            it.stages[me] = Stage::Voting;
        };
        if self.may_start(me, &MEMBERS, setup).is_some() {
            offer(Step::Start(me), &start);
        }
        for gone in MEMBERS.into_iter().filter(|&it| it != me) {
            // With intact disks it does no harm if the silent member runs.
            let is_off = self.stages[gone] == Stage::Waiting || !setup.has_old_member;
            let may = setup.gives_word && is_off || !setup.has(Clause::EveryReport);
            if let Some(best) = self.may_start(me, &[me, 3 - me - gone], setup).filter(|_| may) {
                offer(Step::StartWithout { me, gone }, &|it| {
                    it.went_on[gone] =
                        it.went_on[gone].into_iter().chain([best]).min_by_key(|it| it.end());
                    it.has_word = setup.gives_word;
                    start(it);
                });
            }
        }
        if setup.gives_word && self.disks.iter().all(|it| !it.is_empty) {
            offer(Step::Replace(me), &|it| {
                (it.disks[me], it.has_word) = (Disk { is_empty: true, ..Disk::default() }, true);
            });
        }
    }

    fn steps(&self, setup: &Setup, offer: Offer<Step, Self>) {
        self.raft_steps(setup, offer);
        for me in MEMBERS {
            if self.stages[me] == Stage::Waiting {
                self.start_steps(me, setup, offer);
            } else {
                offer(Step::Reboot(me), &|it| it.stages[me] = Stage::Waiting);
            }
        }
        match self.image {
            None if setup.has_old_member => {
                offer(Step::TakeImage, &|it| it.image = Some(it.disks[0]));
            }
            Some(image) if !self.has_gone_back => offer(Step::BootOnImage, &|it| {
                (it.disks[0], it.stages[0]) = (image, Stage::Waiting);
                (it.image, it.has_gone_back) = (Some(Disk::default()), true);
            }),
            _ => {}
        }
        // A leader answers no read until it has committed an entry in its own term.
        let serves = |it: usize| {
            self.stages[it] == Stage::Leading
                && self.disks[it].log.holds(self.confirmed)
                && self.disks[it].term == self.confirmed.end().0
        };
        if MEMBERS.into_iter().any(serves) {
            offer(Step::Witness, &|it| it.witnessed = it.confirmed);
        }
        offer(Step::Forget, &|it| it.witnessed = Log::default());
    }
}

/// How many states a search has reached, and a shortest history that goes wrong.
pub fn search(setup: &Setup) -> (usize, Option<(&'static str, Vec<Step>)>) {
    let wrong = std::cell::Cell::new(None);
    let is_wrong = |world: &World| {
        wrong.set(world.wrong);
        world.wrong.is_some()
    };
    // Terms are bounded too, since elections can overwrite each other's entries for ever.
    let (states, steps) = shortest_history(is_wrong, |world: &World, offer| {
        // A false word beside a forgotten vote can give a term two leaders. No rule can then compare their logs.
        let is_beyond_rules = world.has_reused_term && world.has_word && world.has_gone_back;
        if (setup.follows_reused_terms || !is_beyond_rules)
            && world.disks.iter().all(|it| usize::from(it.term) <= setup.entries)
        {
            world.steps(setup, offer);
        }
    });
    (states, wrong.get().zip(steps))
}
