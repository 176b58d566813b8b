//! A model of the claims by which a load balancer's flow of datagrams keeps its member: one tuple, some members and two witnesses.
//!
//! There are no choosers: any member may get a datagram at any time. Any question or answer may be lost, and a claim
//! may act on an answer long after it was given.

use crate::search::{Offer, shortest_history};

const MAX_MEMBERS: usize = 3;

/// A condition for a lease, or for giving a flow up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clause {
    /// A lease ends.
    Lease,
    /// A witness has noted the claim before any member is asked.
    Noted,
    /// Each member that a note names is asked.
    AskNamed,
    /// All are asked if a witness is silent.
    SilentWitness,
    /// Or has lost notes.
    WholeWitness,
    /// A holder is spared that only if it has not been out.
    HasStayed,
    /// A member that is asked notes the claim too.
    MembersNote,
    /// Of two claims that meet, one ends.
    Withdraw,
    /// Of two holders, the one with the later lease stays.
    LaterLease,
    /// A flow is given up only if it still has the lease that its taker saw.
    Stamp,
    /// A member that may have lost the flow does not say no.
    Unsure,
    /// And is passed over only if it is out, or by a holder that has not been.
    WasUp,
    /// A silent member is passed over only if it is out.
    Out,
    /// And once its noted lease has ended.
    LeaseOver,
}

/// The bounds of a search.
#[derive(Clone, Copy, Debug, Default)]
pub struct Setup {
    /// At most three.
    pub members: usize,
    /// How many are begun.
    pub claims: u8,
    /// How often an agent loses its notes, or a member its flows.
    pub losses: u8,
    /// How often a member is taken out.
    pub outages: u8,
    /// The witnesses are the old and the new host of a client that moves, and each claim has one of them.
    pub is_from_vm: bool,
    /// A member may be passed over although no witness that is heard has the note of its last claim.
    pub may_split: bool,
    /// The clause that is taken away.
    pub without: Option<Clause>,
}

impl Setup {
    /// For flows from the outside, and from a VM.
    pub fn all(members: usize, claims: u8, losses: u8, outages: u8) -> [Self; 2] {
        let base = Self { members, claims, losses, outages, ..Self::default() };
        [base, Self { is_from_vm: true, ..base }]
    }

    fn has(&self, clause: Clause) -> bool {
        self.without != Some(clause)
    }
}

/// One event. Its first number is a member's, unless it names a witness.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each is made in one place, under its own name")]
pub enum Step {
    LeasesEnd,
    Claim(usize),
    AskWitness(usize, usize),
    AskMember(usize, usize),
    LoseAnswerOf(usize, usize),
    Evict(usize, usize),
    EvictLater(usize, usize),
    LateEviction,
    PassOver(usize, usize),
    Win(usize),
    Deliver(usize),
    Out(usize),
    Back(usize),
    Restart(usize),
    LoseTable(usize),
    RestartWitness(usize),
    ClientMoves,
}

/// Claims are numbered from 1, in the order of their starts. Zero stands for none.
type Stamp = u8;
type Notes = [Stamp; MAX_MEMBERS];

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Answer {
    #[default]
    None,
    RuledOut,
    Unsure,
    Holds(Stamp),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Claim {
    stamp: Stamp,
    /// Whether each witness that has answered is whole.
    witnesses: [Option<bool>; 2],
    named: Notes,
    answers: [Answer; MAX_MEMBERS],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Member {
    /// The claim that gave its flow the last lease.
    flow: Stamp,
    claim: Option<Claim>,
    notes: Notes,
    has_lost: bool,
    is_out: bool,
    was_out: bool,
    /// The tunnel brings no datagram from before a restart, so none from its client's old host.
    knows_move: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    members: [Member; MAX_MEMBERS],
    /// Their notes, and whether they have lost any.
    witnesses: [(Notes, bool); 2],
    begun: Stamp,
    /// The leases of the claims up to this one have ended.
    ended: Stamp,
    losses: u8,
    outages: u8,
    has_moved: bool,
    late_eviction: Option<(usize, Stamp)>,
    /// Who got the last datagram, and whether that member has been out since.
    served: Option<(usize, bool)>,
    is_wrong: bool,
}

/// Returns how many states it has reached, and a shortest history in which a flow leaves a member that has stayed.
pub fn search(setup: &Setup) -> (usize, Option<Vec<Step>>) {
    shortest_history(|it: &World| it.is_wrong, |world, step| world.steps(setup, step))
}

impl World {
    fn steps(&self, setup: &Setup, step: Offer<Step, Self>) {
        step(Step::LeasesEnd, &|w| {
            w.ended = w.begun;
            w.members.iter_mut().for_each(|it| it.claim = None);
        });
        if let Some((rival, stamp)) = self.late_eviction {
            step(Step::LateEviction, &|w| {
                w.late_eviction = None;
                w.evict(rival, stamp, setup);
            });
        }
        if setup.is_from_vm && !self.has_moved {
            step(Step::ClientMoves, &|w| (w.has_moved, w.witnesses[1].1) = (true, true));
        }
        for witness in (0..2).filter(|_| self.losses < setup.losses) {
            step(Step::RestartWitness(witness), &|w| {
                (w.witnesses[witness], w.losses) = ((Notes::default(), true), w.losses + 1);
            });
        }
        for at in 0..setup.members {
            self.faults_of(at, setup, step);
            let Member { flow, claim, .. } = self.members[at];
            if flow > self.ended || flow > 0 && !setup.has(Clause::Lease) {
                step(Step::Deliver(at), &|w| w.deliver(at));
            }
            match claim {
                Some(claim) => self.steps_of_claim((at, claim), setup, step),
                None if self.begun < setup.claims => step(Step::Claim(at), &|w| {
                    w.begun += 1;
                    w.members[at].claim = Some(Claim { stamp: w.begun, ..Claim::default() });
                    w.hear(at, w.members[at].notes, |_| {});
                }),
                None => {}
            }
        }
    }

    fn faults_of(&self, at: usize, setup: &Setup, step: Offer<Step, Self>) {
        if self.members[at].is_out {
            step(Step::Back(at), &|w| w.members[at].is_out = false);
        } else if self.outages < setup.outages {
            step(Step::Out(at), &|w| {
                (w.members[at].is_out, w.members[at].was_out) = (true, true);
                w.served = w.served.map(|it| (it.0, it.1 || it.0 == at));
                w.outages += 1;
            });
        }
        let restart = |w: &mut Self| {
            let it = &mut w.members[at];
            (it.claim, it.notes, it.knows_move) = (None, Notes::default(), w.has_moved);
            w.losses += 1;
        };
        if self.losses < setup.losses {
            step(Step::Restart(at), &restart);
            step(Step::LoseTable(at), &|w| {
                restart(w);
                (w.members[at].flow, w.members[at].has_lost) = (0, true);
            });
        }
    }

    fn steps_of_claim(&self, (at, claim): (usize, Claim), setup: &Setup, step: Offer<Step, Self>) {
        let me = self.members[at];
        let heard = Vec::from_iter(claim.witnesses.into_iter().flatten());
        let may_ask = |&witness: &usize| match witness {
            _ if !setup.is_from_vm => true,
            0 if self.has_moved && me.was_out && !setup.may_split => false,
            0 => heard.is_empty() && !me.knows_move,
            _ => heard.is_empty() && self.has_moved,
        };
        for witness in (0..2).filter(may_ask) {
            step(Step::AskWitness(at, witness), &|w| {
                w.witnesses[witness].0[at] = claim.stamp;
                let (notes, has_lost) = w.witnesses[witness];
                let is_whole = !has_lost || !setup.has(Clause::WholeWitness);
                w.hear(at, notes, |it| it.witnesses[witness] = Some(is_whole));
            });
        }
        let rivals = || (0..setup.members).filter(move |&it| it != at);
        if heard.is_empty() && setup.has(Clause::Noted) {
            return;
        }
        for rival in rivals().filter(|&it| claim.answers[it] != Answer::RuledOut) {
            step(Step::AskMember(at, rival), &|w| w.ask(at, rival, setup));
            step(Step::LoseAnswerOf(at, rival), &|w| {
                w.ask(at, rival, setup);
                w.members[at].claim = Some(claim);
            });
            let other = self.members[rival];
            let is_passed = match claim.answers[rival] {
                Answer::Holds(stamp) => {
                    if other.is_out
                        || me.flow > stamp
                        || me.flow > 0 && !setup.has(Clause::LaterLease)
                    {
                        step(Step::EvictLater(at, rival), &|w| {
                            w.late_eviction = Some((rival, stamp))
                        });
                        step(Step::Evict(at, rival), &|w| {
                            w.evict(rival, stamp, setup);
                            w.ask(at, rival, setup);
                        });
                    }
                    false
                }
                Answer::Unsure => {
                    other.is_out || me.flow > 0 && !(me.was_out && setup.has(Clause::WasUp))
                }
                _ if me.flow > 0 && !me.was_out => true,
                _ => {
                    let last = other.claim.map_or(other.flow, |it| it.stamp);
                    let is_split = claim.named[rival] < last && last > me.flow;
                    (other.is_out || !setup.has(Clause::Out))
                        && (claim.named[rival] <= self.ended || !setup.has(Clause::LeaseOver))
                        && (setup.may_split || !is_split)
                }
            };
            if is_passed {
                step(Step::PassOver(at, rival), &|w| {
                    w.hear(at, Notes::default(), |it| it.answers[rival] = Answer::RuledOut)
                });
            }
        }
        let needed = if setup.is_from_vm || !setup.has(Clause::SilentWitness) { 1 } else { 2 };
        let is_vouched = heard.len() >= needed && !heard.contains(&false);
        let is_sure =
            me.flow > self.ended || me.flow > 0 && !(me.was_out && setup.has(Clause::HasStayed));
        let must_ask = |&it: &usize| {
            !(is_vouched || is_sure) || claim.named[it] > 0 && setup.has(Clause::AskNamed)
        };
        if rivals().filter(must_ask).all(|it| claim.answers[it] == Answer::RuledOut) {
            step(Step::Win(at), &|w| {
                let it = &mut w.members[at];
                (it.flow, it.claim, it.was_out) = (claim.stamp, None, it.is_out);
                w.deliver(at);
            });
        }
    }

    /// A holder's last claim has dealt with the notes before it.
    fn hear(&mut self, at: usize, notes: Notes, then: impl FnOnce(&mut Claim)) {
        let Member { flow, claim: Some(claim), .. } = &mut self.members[at] else { return };
        for rival in (0..MAX_MEMBERS).filter(|&it| it != at && notes[it] > *flow) {
            if claim.named[rival] == 0 && claim.answers[rival] == Answer::RuledOut {
                claim.answers[rival] = Answer::None;
            }
            claim.named[rival] = claim.named[rival].max(notes[rival]);
        }
        then(claim);
    }

    fn ask(&mut self, at: usize, rival: usize, setup: &Setup) {
        let (me, other) = (self.members[at], &mut self.members[rival]);
        other.notes[at] =
            me.claim.filter(|_| setup.has(Clause::MembersNote)).map_or(0, |it| it.stamp);
        let may_withdraw = other.flow == 0 && other.claim.is_some() && setup.has(Clause::Withdraw);
        if may_withdraw && me.flow == 0 && rival < at && !other.is_out {
            return;
        }
        other.claim.take_if(|_| may_withdraw);
        let answer = match other.flow {
            0 if other.has_lost && setup.has(Clause::Unsure) => Answer::Unsure,
            0 => Answer::RuledOut,
            stamp => Answer::Holds(stamp),
        };
        let notes = other.notes;
        self.hear(at, notes, |it| it.answers[rival] = answer);
    }

    fn evict(&mut self, at: usize, stamp: Stamp, setup: &Setup) {
        let it = &mut self.members[at];
        if it.flow == stamp || it.flow > 0 && !setup.has(Clause::Stamp) {
            self.is_wrong |= self.served.is_some_and(|served| served.0 == at) && !it.was_out;
            (it.flow, it.claim) = (0, None);
            self.served = self.served.map(|it| (it.0, it.1 || it.0 == at));
        }
    }

    fn deliver(&mut self, at: usize) {
        self.is_wrong |= self.served.is_some_and(|(last, was_out)| last != at && !was_out);
        self.served = Some((at, self.members[at].is_out));
    }
}
