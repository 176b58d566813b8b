//! What the outside sees, and what counts as wrong.

use super::{BARRED, Lag, NONE, RUNS, Table, World};
use crate::setup::Setup;

impl World {
    /// The table that translates the guest's packets now.
    pub(super) fn serving(&self) -> Option<(u8, Table)> {
        let (id, table) = (self.running, self.tables[self.running as usize]?);
        (table.given.is_none() && table.seen && table.term.is_some()).then_some((id, table))
    }

    /// The outside sees a socket by this port.
    pub(super) fn leave_by(&mut self, socket: u8, port: u8) {
        let socket = socket as usize;
        if self.live[socket] == NONE {
            self.new_since_pause |= ((self.paused != NONE) as u8) << socket;
        } else if self.live[socket] != port {
            self.wrong = Some("a second translation");
        }
        if self.live[1 - socket] == port {
            self.wrong = Some("two live connections share a port");
        }
        self.live[socket] = port;
    }

    /// `run` is `NONE` for a copy that was destroyed in a fall back. Its packets belong to no connection.
    pub(super) fn reach_gateway(&mut self, run: u8, socket: u8, port: u8, term: u8) {
        if term >= self.fence {
            self.record[socket as usize] |= 1 << port;
            self.young[socket as usize] |= 1 << port;
            if self.lag == Lag::Possible && term < self.store_term {
                self.lag = Lag::Seen;
            }
            if run != NONE {
                self.leave_by(socket, port);
            }
        }
    }

    /// Any segment or reply may come at any time, so a wrong entry counts as a wrong packet.
    pub(super) fn judge(&mut self, setup: &Setup) {
        let Some((_, table)) =
            self.serving().filter(|it| setup.is_tcp() || it.1.term >= Some(self.fence))
        else {
            return;
        };
        for (socket, port) in table
            .flows
            .into_iter()
            .enumerate()
            .filter(|it| it.1 < BARRED && !table.is_doubted(it.0))
        {
            if ![NONE, port].contains(&self.live[socket]) {
                self.wrong = Some("a second translation");
            } else if self.live[1 - socket] == port {
                self.wrong = Some("a reply reaches another socket");
            }
        }
    }

    /// Unless a table of its past was lost, the hosts alone give the guest all its connections and let it open more:
    /// no store, no gateway, no wait.
    pub fn is_whole_without_help(&self, setup: &Setup) -> bool {
        // QEMU has no guest that remembers a connection from a destroyed copy, so none is owed.
        if self.is_excused || setup.is_tcp() && setup.remembers {
            return true;
        }
        let mut world = self.clone();
        world.meet_guest(world.running, setup);
        let id = world.running;
        for _ in 0..RUNS {
            if world.at(id).lacks.is_none() {
                break;
            }
            world.freeze(id, setup);
            world.take(id, None, setup);
        }
        let table = *world.at(id);
        let has = |it: usize| {
            [NONE, table.flows[it]].contains(&world.live[it]) || table.flows[it] == BARRED
        };
        table.complete && table.whole && table.term >= Some(world.fence) && has(0) && has(1)
    }
}
