//! Everything that can happen next.

use super::{BARRED, FORWARDED, Lag, NONE, Start, Table, World};
use crate::setup::{Clause::*, Setup};

/// One event. Those named `Taken` or `Guessed` happen only without some clause.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each is made in one place, under its own name")]
pub enum Step {
    Boot,
    RebootFromWithin,
    BootWithoutHook { name: u8 },
    BootTakenForSameRun { name: u8 },
    StartIncoming,
    Migrate,
    MigrateTakenForBoot,
    MigrateTakenForRun(u8),
    MigrateWithGuessedParent(u8),
    MigrateWithoutHook,
    PlugBareDevice { run: u8 },
    PlugFirstBareDevice,
    StoreAnswers,
    GatewaysAnswer,
    SourceEnds,
    FallBack,
    GuestSpeaks,
    ActivateSilentGuest,
    Freeze { asker: u8 },
    Take { asker: u8 },
    TakeWithoutRoom { asker: u8, socket: u8 },
    ReopenAfterBoot { socket: u8 },
    Grant { run: u8 },
    Query { run: u8 },
    Resume { run: u8, socket: u8, port: u8 },
    OutsideCalls,
    Connect { socket: u8, port: u8 },
    Send { socket: u8, port: u8 },
    SendLost { socket: u8, port: u8 },
    SendLate { socket: u8, port: u8 },
    LatePacketArrives,
    WriteFrameReadLate { socket: u8 },
    LateFrameIsRead { port: u8 },
    End { socket: u8 },
    Lose { runs: u8 },
    GatewayReboots,
    IdleTimePasses { kept_alive: u8, others_age: bool },
}

/// Takes a step, and the change that it makes.
pub(super) trait Try: FnMut(Step, &dyn Fn(&mut World)) {}
impl<F: FnMut(Step, &dyn Fn(&mut World))> Try for F {}

impl World {
    /// Visits every world that one step leads to.
    pub fn steps(&self, setup: &Setup, visit: &mut impl FnMut(Step, World)) {
        let mut step = |step, change: &dyn Fn(&mut World)| {
            let mut next = self.clone();
            change(&mut next);
            if next == *self {
                return;
            }
            next.judge(setup);
            next.renumber(setup);
            visit(step, next);
        };
        self.hypervisor_steps(setup, &mut step);
        self.agent_steps(setup, &mut step);
        self.packet_steps(setup, &mut step);
        self.fault_steps(setup, &mut step);
        self.time_steps(setup, &mut step);
        if setup.bare {
            self.presumption_steps(setup, &mut step);
        }
    }

    fn hypervisor_steps(&self, setup: &Setup, step: &mut impl Try) {
        if self.paused != NONE {
            step(Step::SourceEnds, &|w| (w.paused, w.new_since_pause) = (NONE, 0));
        }
        if self.incoming != NONE {
            return step(Step::Migrate, &|w| w.switch_to(w.incoming));
        }
        if self.left.moves == 0 {
            return;
        }
        let mut moved = |name, change: &dyn Fn(&mut World)| {
            step(name, &|w| {
                w.left.moves -= 1;
                change(w)
            })
        };
        moved(Step::Boot, &|w| {
            if setup.has(ParentName) && setup.has(RunName) {
                // Nothing names an earlier life's tables.
                let (left, record) = (w.left, w.record);
                *w = World { left, gap: w.gap, ..World::new(setup) };
                w.record = if setup.has(Life) { [0; 2] } else { record };
            } else {
                w.running = w.add_run(Start::Booted);
                (w.paused, w.live, w.record, w.fence) = (NONE, [NONE; 2], [0; 2], 0);
                (w.late_frame, w.late_packet, w.young) = (None, None, [0; 2]);
            }
        });
        // A boot keeps the datagram flows of any earlier table that its host has.
        for old in
            self.tables.iter().flatten().filter(|_| !setup.is_tcp() && setup.without.is_none())
        {
            moved(Step::Boot, &|w| {
                *w = World { left: w.left, gap: w.gap, ..World::new(setup) };
                let flows = old.flows.map(|port| if port == BARRED { NONE } else { port });
                w.table_of(0, setup).into_iter().for_each(|table| table.flows = flows);
            });
            // The guest's socket needs another translation, and only the public port of its old one stays.
            for socket in (0..setup.sockets).filter(|&it| old.flows[it as usize] < BARRED) {
                moved(Step::ReopenAfterBoot { socket }, &|w| {
                    *w = World { left: w.left, gap: w.gap, ..World::new(setup) };
                    let barred = 1 << old.flows[socket as usize];
                    w.table_of(0, setup).into_iter().for_each(|table| table.barred = barred);
                });
            }
        }
        moved(Step::RebootFromWithin, &|w| w.end_connections());
        if self.paused != NONE {
            return moved(Step::FallBack, &|w| {
                for socket in
                    (0..2).filter(|it| !setup.remembers && self.new_since_pause >> it & 1 == 1)
                {
                    w.live[socket] = NONE;
                }
                if !setup.remembers {
                    w.late_frame.take_if(|it| it.0 == self.running);
                    w.late_packet
                        .iter_mut()
                        .filter(|it| it.0 == self.running)
                        .for_each(|it| it.0 = NONE);
                }
                // Once the other copy has spoken, datagrams may need the gateways.
                w.is_excused |= !setup.is_tcp() && w.tables[w.running as usize].is_some();
                (w.running, w.paused, w.new_since_pause) = (w.paused, NONE, 0);
            });
        }
        // libvirt starts a guest from its saved XML, which may have any name that the guest ever had.
        for name in 0..self.run_count {
            let boot = |w: &mut World, run| {
                w.end_connections();
                (w.running, w.runs[run as usize].name, w.is_excused) = (run, name, true);
            };
            moved(Step::BootWithoutHook { name }, &|w| {
                let run = w.add_run(Start::Unnamed);
                boot(w, run);
                // A namespace has no saved XML. With both, a life has two tables of term 0, which no fence parts.
                if setup.bare && w.lag == Lag::Possible {
                    w.lag = Lag::Seen;
                }
            });
            if !setup.has(RunEnds) {
                moved(Step::BootTakenForSameRun { name }, &|w| boot(w, w.running));
            }
        }
        let parent = self.runs[self.running as usize].name;
        let migrate = |w: &mut World, start| {
            let run = w.add_run(start);
            w.switch_to(run);
        };
        moved(Step::Migrate, &|w| migrate(w, Start::From(parent)));
        moved(Step::MigrateWithoutHook, &|w| {
            migrate(w, Start::Unnamed);
            w.runs[w.running as usize].name = parent;
            w.is_excused = true;
        });
        if !setup.has(GuestFirst) {
            moved(Step::StartIncoming, &|w| {
                w.incoming = w.add_run(Start::From(parent));
                w.table_of(w.incoming, setup);
            });
        }
        if !setup.has(BootReport) {
            moved(Step::MigrateTakenForBoot, &|w| migrate(w, Start::Booted));
        }
        for earlier in (0..self.run_count).filter(|&it| it != self.running) {
            if !setup.has(ParentName) {
                moved(Step::MigrateWithGuessedParent(earlier), &|w| {
                    migrate(w, Start::From(earlier))
                });
            }
            if !setup.has(RunName) {
                moved(Step::MigrateTakenForRun(earlier), &|w| w.switch_to(earlier));
            }
        }
    }

    /// The guest has rebooted, so what it sent before belongs to no connection.
    fn end_connections(&mut self) {
        (self.live, self.late_frame) = ([NONE; 2], None);
        self.late_packet.iter_mut().for_each(|it| it.0 = NONE);
    }

    fn agent_steps(&self, setup: &Setup, step: &mut impl Try) {
        step(Step::GuestSpeaks, &|w| w.meet_guest(w.running, setup));
        // The activation stops the old host, so the table is taken without a frame.
        step(Step::ActivateSilentGuest, &|w| _ = w.table_of(w.running, setup));
        for id in 0..self.run_count {
            let Some(table) = self.tables[id as usize].filter(|it| it.given.is_none()) else {
                continue;
            };
            if table.lacks.is_some() {
                step(Step::Freeze { asker: id }, &|w| w.freeze(id, setup));
                step(Step::Take { asker: id }, &|w| w.take(id, None, setup));
                for socket in (0..setup.sockets).filter(|_| self.left.faults > 0) {
                    step(Step::TakeWithoutRoom { asker: id, socket }, &|w| {
                        (w.left.faults, w.is_excused) = (w.left.faults - 1, true);
                        w.take(id, Some(socket), setup);
                    });
                }
            }
            // Nova activates a binding only once the migration's source has ended.
            let is_prepared = self.paused != NONE && id == self.running;
            // Until then, a table has a term only from its parent, which it has frozen.
            let is_too_soon = is_prepared && table.term.is_none();
            let may_grant = !(is_too_soon && setup.remembers && setup.has(ActiveOnly));
            // A table that has the latest term may have asked before it took that from its parent.
            let may_have_asked = table.term.is_none() || !setup.is_tcp();
            if may_have_asked && table.seen && may_grant && self.left.grants > 0 {
                step(Step::Grant { run: id }, &|w| {
                    w.left.grants -= 1;
                    // After a second grant, or one out of Nova's order, datagrams may need the gateways.
                    w.is_excused |=
                        !setup.is_tcp() && (is_prepared || id != w.running || w.store_term > 0);
                    w.grant(id, setup);
                });
            }
            let may_query = !table.whole && !setup.is_tcp() && setup.has(Record);
            if let Some(term) = table.term.filter(|&it| it >= self.fence && may_query) {
                step(Step::Query { run: id }, &|w| w.query(id, term, setup));
                let may_resume = table.presumed.is_none() && self.lag != Lag::Seen;
                for socket in (0..setup.sockets).filter(|_| may_resume) {
                    for port in self.vouched_ports(&table, socket, setup) {
                        step(Step::Resume { run: id, socket, port }, &|w| {
                            w.at(id).flows[socket as usize] = port;
                            if w.lag == Lag::Possible {
                                (w.lag, w.fence) = (Lag::Excluded, w.store_term);
                            }
                        });
                    }
                }
            }
        }
    }

    fn packet_steps(&self, setup: &Setup, step: &mut impl Try) {
        if let Some((run, socket, port, term)) = self.late_packet {
            step(Step::LatePacketArrives, &|w| {
                w.late_packet = None;
                w.reach_gateway(run, socket, port, term);
            });
        }
        if let Some((id, socket)) = self.late_frame {
            if !setup.has(FreshFrame) {
                step(Step::LateFrameIsRead { port: NONE }, &|w| {
                    w.late_frame = None;
                    w.meet_guest(id, setup);
                });
            }
            for port in self.datagram_ports(id, socket, setup) {
                step(Step::LateFrameIsRead { port }, &|w| {
                    w.late_frame = None;
                    w.at(id).flows[socket as usize] = port;
                    let term = w.at(id).term.unwrap_or_default();
                    w.reach_gateway(id, socket, port, term);
                });
            }
        }
        // A call needs neither a term nor a frame of the guest's.
        let is_unused = |it: Table| it.flows[0] == NONE && self.live[0] == NONE;
        if setup.called && self.tables[self.running as usize].is_some_and(is_unused) {
            step(Step::OutsideCalls, &|w| {
                w.at(self.running).flows[0] = FORWARDED;
                w.reach_gateway(self.running, 0, FORWARDED, u8::MAX);
            });
        }
        let Some((id, table @ Table { term: Some(term), .. })) = self.serving() else { return };
        for socket in 0..setup.sockets {
            let at = socket as usize;
            // A close, or the short timer of a datagram. A gateway's record may outlast it.
            let is_under_way = self.late_packet.is_some_and(|it| it.1 == socket);
            if table.flows[at] < BARRED && !is_under_way && (setup.is_tcp() || term >= self.fence) {
                step(Step::End { socket }, &|w| {
                    w.young[at] &= !1u8.checked_shl(table.flows[at].into()).unwrap_or(0);
                    (w.live[at], w.at(id).flows[at]) = (NONE, NONE);
                });
            }
            if setup.is_tcp() {
                let ranges = if table.complete { [term, self.store_term] } else { [term; 2] };
                for port in ranges
                    .into_iter()
                    .flat_map(|it| [2 * it, 2 * it + 1])
                    .filter(|&it| table.is_free(it))
                {
                    step(Step::Connect { socket, port }, &|w| {
                        (w.live[at], w.at(id).flows[at]) = (NONE, port);
                        w.leave_by(socket, port);
                        w.gateways_hear(id, setup);
                    });
                }
                continue;
            }
            let may_be_late = self.left.lates > 0;
            if may_be_late && self.late_frame.is_none() {
                step(Step::WriteFrameReadLate { socket }, &|w| {
                    w.left.lates -= 1;
                    w.late_frame = Some((w.running, socket));
                });
            }
            for port in self.datagram_ports(id, socket, setup) {
                step(Step::SendLost { socket, port }, &|w| w.at(id).flows[at] = port);
                step(Step::Send { socket, port }, &|w| {
                    w.at(id).flows[at] = port;
                    w.reach_gateway(id, socket, port, term);
                });
                if may_be_late && self.late_packet.is_none() {
                    step(Step::SendLate { socket, port }, &|w| {
                        w.left.lates -= 1;
                        w.at(id).flows[at] = port;
                        w.late_packet = Some((id, socket, port, term));
                    });
                }
            }
        }
    }

    fn fault_steps(&self, setup: &Setup, step: &mut impl Try) {
        if self.left.faults > 0 {
            // A reboot, an empty disk or a lost runtime folder, of any hosts at once.
            for runs in 1..1u8 << self.run_count {
                step(Step::Lose { runs }, &|w| {
                    w.left.faults -= 1;
                    // Only the guest's own past counts. The host of an abandoned move may lose anything.
                    w.is_excused |= runs & (w.past_of(w.running) | w.past_of(w.paused)) != 0;
                    let is_hit = |run: u8| runs >> run & 1 == 1;
                    for id in (0..w.run_count).filter(|&it| is_hit(it)) {
                        let run = &mut w.runs[id as usize];
                        w.tables[id as usize] = None;
                        if setup.has(ReportOnce) && run.start != Start::Unnamed {
                            run.start = Start::Used;
                        }
                    }
                    w.late_frame.take_if(|it| is_hit(it.0) && setup.has(FreshFrame));
                });
            }
            if !setup.is_tcp() {
                step(Step::GatewayReboots, &|w| {
                    w.left.faults -= 1;
                    (w.record, w.gap) = ([0; 2], true);
                    w.fence =
                        if setup.has(FenceInStore) && setup.has(Fence) { w.store_term } else { 0 };
                });
            }
        }
    }

    fn time_steps(&self, setup: &Setup, step: &mut impl Try) {
        if self.left.waits == 0 || setup.is_tcp() {
            return;
        }
        let served = self.serving().filter(|it| it.1.term >= Some(self.fence));
        let passes = |it: usize| {
            served.is_some_and(|(_, table)| {
                table.flows[it] < BARRED && table.flows[it] == self.live[it]
            })
        };
        for kept_alive in (0..4u8).filter(|set| (0..2).all(|it| set >> it & 1 == 0 || passes(it))) {
            // An agent that is down or paused expires nothing.
            for others_age in [false, true] {
                step(Step::IdleTimePasses { kept_alive, others_age }, &|w| {
                    w.left.waits -= 1;
                    (w.gap, w.late_frame, w.late_packet) = (false, None, None);
                    // A gateway that has missed every query for so long has the term from its config.
                    if let Some((_, table)) = served.filter(|it| kept_alive != 0 && !it.1.whole) {
                        w.fence = table.term.unwrap_or(w.fence);
                    }
                    for socket in 0..2 {
                        let is_kept = kept_alive >> socket & 1 == 1;
                        w.record[socket] = if is_kept { 1 << w.live[socket] } else { 0 };
                        w.young[socket] = w.record[socket];
                        w.live[socket] = if is_kept { w.live[socket] } else { NONE };
                    }
                    for (id, table) in w.tables.iter_mut().enumerate() {
                        let is_serving = served.is_some_and(|it| it.0 == id as u8);
                        let Some(table) = table.as_mut().filter(|_| is_serving || others_age)
                        else {
                            continue;
                        };
                        for socket in (0..2).filter(|it| !is_serving || kept_alive >> it & 1 == 0) {
                            table.flows[socket] = NONE;
                        }
                        table.barred = 0;
                        table.whole |= table.has_waited(setup);
                    }
                    // The wait of a table that the guest is on runs although it serves nothing yet.
                    let id = w.running;
                    if w.tables[id as usize]
                        .is_some_and(|it| it.has_waited(setup) && it.given.is_none())
                    {
                        w.at(id).whole = true;
                    }
                });
            }
        }
    }
}
