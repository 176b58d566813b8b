//! One VM: where it runs, and what has happened to its hosts.

use std::{collections::BTreeSet, num::NonZeroU32};

use meshgate_model::{Binding, Id, ObjectRef, RunName, Term, Version};
use meshgate_sync::timing::Now;

use crate::{
    nodes::{Io, Message},
    scenario::{Node, Scenario, ms},
};

/// A hypervisor process. A host has at most one for each VM.
#[derive(Clone, Copy, Debug)]
pub struct Process {
    pub host: usize,
    pub device: NonZeroU32,
    /// The name that its guest takes to the next process. Without a hook that is an earlier one's.
    pub name: Option<RunName>,
    pub has_hook: bool,
    /// Whether its report says truly where its guest's connections are.
    pub knows_past: bool,
}

#[derive(Debug)]
pub struct SeenTerm {
    /// The tenant's first that has it.
    pub version: Version,
    pub drawn_at: Now,
    /// When the guest next moved, or got another term.
    pub left_at: Option<Now>,
    /// The store cannot rule out a term between the guest's last and this one.
    pub may_skip: bool,
}

#[derive(Debug)]
pub struct Vm {
    /// Where it runs, or will in a few milliseconds.
    pub host: usize,
    /// The prepared binding that it runs under, which the store has yet to activate.
    pub migrated_to: Option<Binding>,
    pub running: Process,
    /// The source of that migration, to which the guest can still fall back.
    pub paused: Option<Process>,
    /// The process that awaits it.
    pub incoming: Option<Process>,
    /// The name in its saved XML, which a boot without a hook brings back.
    pub stale_name: Option<RunName>,
    /// When it last came to another process while it ran.
    pub moved_at: Option<Now>,
    /// The store's latest term for it then.
    pub term_at_move: Option<Id>,
    /// The latest term that it has seen in the store, and each that it has seen since it booted.
    pub term: Id,
    pub terms: Vec<SeenTerm>,
    /// The hosts whose tables may have some of its connections.
    pub hosts: BTreeSet<usize>,
    /// When it last stopped. A restore may bring its port back, but not its connections.
    pub stopped_at: Now,
    /// When it last lost a table, in any life.
    pub lost_table_at: Now,
    pub is_running: bool,
    /// It runs on without a binding on its host.
    pub is_adrift: bool,
    /// The binding that a restore has brought back, and that it has not followed.
    pub ignores: Option<Binding>,
    /// When one of its tables was last lost, or cut off from its past, unless it has booted since.
    pub lost_past_at: Option<Now>,
    /// It has fallen back since it booted.
    pub has_fallen_back: bool,
    /// It has booted or restarted its DHCP client, and sends nothing but DHCP until it has an
    /// answer.
    pub needs_lease: bool,
    /// It has been resumed, and its hypervisor has yet to announce it.
    pub owes_rarp: bool,
}

impl Process {
    pub fn send(self, port: ObjectRef, frame: Vec<u8>, io: &mut Io) {
        io.send(Node::Agent(self.host), Message::FromVm(port, frame, self.device));
    }
}

impl Vm {
    pub fn new(running: Process) -> Self {
        Self {
            host: running.host,
            migrated_to: None,
            running,
            paused: None,
            incoming: None,
            stale_name: None,
            moved_at: None,
            term_at_move: None,
            term: Id(0),
            terms: Vec::new(),
            hosts: BTreeSet::from([running.host]),
            stopped_at: Now::ZERO,
            lost_table_at: Now::ZERO,
            is_running: true,
            is_adrift: false,
            ignores: None,
            lost_past_at: (!running.knows_past).then_some(Now::ZERO),
            has_fallen_back: false,
            needs_lease: false,
            owes_rarp: false,
        }
    }

    pub fn note_term(&mut self, (port, term): (Id, Term), version: Version, now: Now) {
        if std::mem::replace(&mut self.term, term.number) != term.number {
            self.leave_term(now);
            let follows_unnamed_life = self.terms.is_empty() && term.follows != Id(0);
            let follows_restore = Version(term.follows.max(port).0).epoch() != version.epoch();
            let may_skip = follows_unnamed_life || follows_restore;
            self.terms.push(SeenTerm { version, drawn_at: now, left_at: None, may_skip });
        }
    }

    pub fn leave_term(&mut self, now: Now) {
        self.terms.last_mut().map(|it| it.left_at.get_or_insert(now));
    }

    /// The version of the last term that may never have got the datagram flows of the table before it.
    pub fn skipped_term(&self, scenario: &Scenario) -> Option<Version> {
        let was_short = |it: &&SeenTerm| {
            !it.left_at.is_some_and(|left| scenario.has_time_for_handover(it.drawn_at..left))
        };
        let short = self.terms.split_last()?.1.iter().rfind(was_short);
        self.terms.iter().filter(|it| it.may_skip).chain(short).map(|it| it.version).max()
    }

    pub fn process_on(&self, host: usize) -> Option<Process> {
        let all = [Some(self.running), self.paused, self.incoming];
        all.into_iter().flatten().find(|it| it.host == host)
    }

    /// A guest that has only just come may still have frames on their way from its old host.
    pub fn has_settled(&self, now: Now) -> bool {
        self.running.host == self.host && self.moved_at.is_none_or(|at| at + ms(1_000) < now)
    }
}
