//! Rule 8: a run that nobody reports.
//!
//! Only the port's first host can have config that shows no other. The model calls that the *home*, and lets any one
//! table be the home's. Its config may be of any age, so the guest may have been anywhere since.

use super::{NONE, Start, Step, Table, World, steps::Try};
use crate::setup::{Clause::*, Setup};

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Home {
    /// Whose table it has, once the guest has had a bare device.
    run: Option<u8>,
    /// The port has been on another host.
    is_stale: bool,
    /// The runs whose SYNs or queries the gateways have had.
    heard: u8,
}

impl World {
    pub(super) fn presumption_steps(&self, setup: &Setup, step: &mut impl Try) {
        let is_quiet = self.late_frame.is_none() && self.late_packet.is_none();
        if self.left.moves > 0 && self.paused == NONE && is_quiet {
            let is_whole = |it: Table| it.given.is_none() && it.has_whole_term(setup);
            let is_usable = |&run: &u8| {
                self.tables[run as usize].is_some_and(is_whole)
                    && self.home.run.is_none_or(|it| it == run)
            };
            for run in (0..self.run_count).filter(is_usable) {
                step(Step::PlugBareDevice { run }, &|w| w.plug(run, setup));
            }
            if self.home.run.is_none() {
                step(Step::PlugFirstBareDevice, &|w| {
                    let run = w.add_run(Start::Booted);
                    w.table_of(run, setup);
                    w.plug(run, setup);
                });
            }
        }
        let is_presumed = |it: Table| it.presumed.is_some() && it.given.is_none();
        let Some(run) =
            self.home.run.filter(|&it| self.tables[it as usize].is_some_and(is_presumed))
        else {
            return;
        };
        step(Step::StoreAnswers, &|w| match w.home.is_stale && setup.has(Refute) {
            true => w.at(run).refute(setup),
            false => w.at(run).presumed = None,
        });
        let is_refused = self.home.is_stale && self.home.heard & !(1 << run) != 0;
        let term = self.tables[run as usize].and_then(|it| it.term);
        if let Some(term) = term.filter(|&it| it >= self.fence)
            && !(self.gap || is_refused && setup.has(LaterHost))
        {
            step(Step::GatewaysAnswer, &|w| {
                w.at(run).presumed = None;
                w.query(run, term, setup);
            });
        }
    }

    /// The run keeps its table's number, which only lets more children find it.
    fn plug(&mut self, run: u8, setup: &Setup) {
        self.left.moves -= 1;
        self.home.is_stale |= run != self.running;
        (self.home.run, self.running, self.is_excused) = (Some(run), run, true);
        self.at(run).presumed = setup.has(Presume).then_some((1 << setup.sockets) - 1);
    }

    pub(super) fn gateways_hear(&mut self, run: u8, setup: &Setup) {
        if setup.bare {
            self.home.heard |= 1 << run;
        }
    }
}

impl Table {
    fn has_whole_term(self, setup: &Setup) -> bool {
        self.term.is_some() && self.lacks.is_none() && (self.whole || setup.is_tcp())
    }

    pub(super) fn is_doubted(&self, socket: usize) -> bool {
        self.presumed.is_some_and(|it| it >> socket & 1 == 1)
    }

    /// What it has from before may be outdated. A child shows another host as the config does.
    pub(super) fn refute(&mut self, setup: &Setup) {
        if self.presumed.is_some() {
            self.flows = [0, 1].map(|it| if self.is_doubted(it) { NONE } else { self.flows[it] });
            (self.presumed, self.complete, self.term) = (None, false, None);
            self.forget_datagrams(setup);
        }
    }
}
