//! A model of a start after a power cut: three store members under Raft and their supervisors, a gateway and a host.
//!
//! An entry is known by its place and its term, and each is a write. Any member may stop at any time, and any two may
//! fail to hear the third. Member 0's disk may be put back to an earlier image.

use crate::search::{Offer, shortest_history};

const MEMBERS: [usize; 3] = [0, 1, 2];
const GATEWAY: usize = 0;
const HOST: usize = 1;

/// A condition for starting a member, or for putting the interim copy into use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clause {
    /// A member that has rebooted votes only once every member has reported. Without this there is no need of a copy.
    EveryReport,
    /// The copy is made only while a majority waits.
    Majority,
    /// It is that of their most advanced log.
    MostAdvanced,
    /// They pin that log's end, and no member starts if the most advanced log lacks its own pin.
    OwnPin,
    /// Nor if it lacks another member's.
    OthersPins,
    /// No copy is made of a log that lacks a pin.
    PinnedCopy,
    /// The gateway's disk is not ahead of the copy.
    Witness,
    /// Nor is the agent's own.
    OwnDisk,
    /// A disk is also ahead if it has had a write in a later term than the copy ends in.
    Term,
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug, Default)]
pub struct Setup {
    /// How long a log gets. Each election adds an entry.
    pub entries: usize,
    /// Member 0 may boot on an earlier image of its disk.
    pub has_old_member: bool,
    /// The agents may boot on old disks.
    pub has_old_agents: bool,
    /// An agent may never lose what it has used, even if no disk in reach shows that. No design meets this.
    pub is_strict: bool,
    /// The clause that is taken away.
    pub without: Option<Clause>,
}

/// What can happen. Members and agents are given by their numbers.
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
    Rejoin(usize),
    Apply(usize),
    LoseDisk(usize),
    UseInterim { agent: usize, member: usize, other: usize },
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
    pin: Log,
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
    /// What each agent has used last, and what its disk holds.
    used: [Log; 2],
    saved: [Log; 2],
    /// As much of that as came from the running store. An interim copy names no term.
    applied: [Log; 2],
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

    fn replicate(&mut self, leader: usize, follower: usize) {
        self.disks[leader].pin = Log::default();
        (self.disks[follower], self.stages[follower]) = (self.disks[leader], Stage::Voting);
        let log = self.disks[leader].log;
        self.require(log.holds(self.confirmed), "a confirmed write is lost");
        let continues = self.used.iter().all(|it| log.holds(*it));
        self.require(continues, "the store goes on without a write that an agent uses");
        self.confirmed = log;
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
                        (it.disks[leader].term, it.disks[other].term) = (term, term);
                        (it.stages[leader], it.stages[other]) = (Stage::Leading, Stage::Voting);
                        it.append(leader);
                    });
                }
                if leads && own.term >= theirs.term {
                    let step = Step::Replicate { leader, follower: other };
                    offer(step, &|it| it.replicate(leader, other));
                    let third = 3 - leader - other;
                    if !runs(&third) {
                        offer(Step::Rejoin(third), &|it| {
                            it.replicate(leader, other);
                            it.replicate(leader, third);
                        });
                    }
                }
            }
        }
    }

    /// The supervisors' rule, on the reports of those who are `heard`.
    fn may_start(&self, me: usize, heard: &[usize], setup: &Setup) -> bool {
        let logs = || heard.iter().map(|&it| self.disks[it].log);
        let best = logs().max_by_key(|it| it.end()).unwrap_or_default();
        let heeds = |member: &&usize| match setup.without {
            Some(Clause::OwnPin) => false,
            Some(Clause::OthersPins) => **member == me,
            _ => true,
        };
        let lags_and_votes =
            |&it: &usize| self.disks[it].log != best && self.stages[it] != Stage::Waiting;
        heard.iter().all(|&it| self.stages[it] != Stage::Leading)
            && heard.iter().filter(heeds).all(|&it| best.holds(self.disks[it].pin))
            && (self.disks[me].log == best || !heard.iter().any(lags_and_votes))
    }

    fn interim_steps(&self, member: usize, other: usize, setup: &Setup, offer: Offer<Step, Self>) {
        let meets = |clause, holds: bool| holds || setup.without == Some(clause);
        let (copy, theirs) = (self.disks[member].log, self.disks[other]);
        let is_pinned = copy.holds(theirs.pin) && copy.holds(self.disks[member].pin);
        let is_not_ahead = |agent: usize| {
            self.saved[agent].len() <= copy.len()
                && meets(Clause::Term, self.applied[agent].end().0 <= copy.end().0)
        };
        let is_offered = meets(Clause::Majority, self.stages[other] == Stage::Waiting)
            && meets(Clause::MostAdvanced, copy.end() >= theirs.log.end())
            && meets(Clause::PinnedCopy, is_pinned)
            && meets(Clause::Witness, is_not_ahead(GATEWAY));
        let takes = |&agent: &usize| is_offered && meets(Clause::OwnDisk, is_not_ahead(agent));
        for agent in [GATEWAY, HOST].into_iter().filter(takes) {
            offer(Step::UseInterim { agent, member, other }, &|it| {
                let is_whole = copy.holds(it.confirmed) && it.used.iter().all(|it| copy.holds(*it));
                if setup.is_strict || !it.has_gone_back {
                    it.require(is_whole, "an agent goes without a write");
                }
                for witness in [GATEWAY, agent] {
                    it.require(it.saved[witness].len() <= copy.len(), "a disk shows more");
                    it.require(copy.holds(it.applied[witness]), "a disk shows another write");
                }
                it.require(is_pinned, "a member knows of a longer copy");
                (it.disks[member].pin, it.disks[other].pin) = (copy, copy);
                (it.used[agent], it.saved[agent]) = (copy, copy);
            });
        }
    }

    fn steps(&self, setup: &Setup, offer: Offer<Step, Self>) {
        self.raft_steps(setup, offer);
        for me in MEMBERS {
            if self.stages[me] != Stage::Waiting {
                offer(Step::Reboot(me), &|it| it.stages[me] = Stage::Waiting);
                continue;
            }
            let others = || MEMBERS.into_iter().filter(|&it| it != me);
            let two_do = setup.without == Some(Clause::EveryReport)
                && others().any(|other| self.may_start(me, &[me, other], setup));
            if two_do || self.may_start(me, &MEMBERS, setup) {
                offer(Step::Start(me), &|it| it.stages[me] = Stage::Voting);
            }
            if setup.without != Some(Clause::EveryReport) {
                others().for_each(|other| self.interim_steps(me, other, setup, offer));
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
        for agent in [GATEWAY, HOST] {
            if self.confirmed.len() > self.used[agent].len() {
                let log = self.confirmed;
                offer(Step::Apply(agent), &|it| {
                    (it.used[agent], it.saved[agent], it.applied[agent]) = (log, log, log);
                });
            }
            if setup.has_old_agents {
                offer(Step::LoseDisk(agent), &|it| {
                    (it.saved[agent], it.applied[agent]) = Default::default();
                });
            }
        }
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
        if world.disks.iter().all(|it| usize::from(it.term) <= setup.entries) {
            world.steps(setup, offer);
        }
    });
    (states, wrong.get().zip(steps))
}
