//! What agents, the store and the gateways do. The numbers are those of the rules in the README.

use super::{BARRED, FORWARDED, Lag, NONE, Start, Table, World};
use crate::setup::{Clause::*, Setup};

impl World {
    /// Rules 1 and 2: a run's first table is made from the hypervisor's report, which is then used up.
    pub(super) fn table_of(&mut self, run: u8, setup: &Setup) -> Option<&mut Table> {
        let start = self.runs[run as usize].start;
        if start == Start::Unnamed && setup.has(NoNameNoNat) {
            return None;
        }
        if setup.has(ReportOnce) {
            self.runs[run as usize].start = Start::Used;
        }
        let booted = start == Start::Booted;
        Some(self.tables[run as usize].get_or_insert(Table {
            flows: [NONE; 2],
            barred: 0,
            lacks: if let Start::From(parent) = start { Some((parent, run)) } else { None },
            given: None,
            term: booted.then_some(0),
            complete: booted,
            whole: booted,
            seen: false,
            presumed: None,
        }))
    }

    /// Rules 3 and 4: a frame shows that the guest is here. After a handover, it has fallen back.
    pub(super) fn meet_guest(&mut self, run: u8, setup: &Setup) {
        let Some(table) = self.table_of(run, setup) else { return };
        if table.given.take().is_some() && setup.has(Thaw) {
            table.forget_datagrams(setup);
        }
        table.seen = true;
    }

    /// Rules 3 and 4, the giver: a second child shows that the guest has fallen back meanwhile.
    pub(super) fn freeze(&mut self, asker: u8, setup: &Setup) {
        let Some((parent, child)) = self.at(asker).lacks else { return };
        let Some(table) = self.table_of(parent, setup) else { return self.at(asker).lacks = None };
        table.refute(setup);
        if table.given.replace(child).is_some_and(|first| first != child) && setup.has(OneTaker) {
            table.forget_datagrams(setup);
        }
    }

    /// Rule 3, the taker: it inherits the flows, what they are known to be, and what the giver lacked.
    /// The flow of the `refused` socket finds no room.
    pub(super) fn take(&mut self, asker: u8, refused: Option<u8>, setup: &Setup) {
        let Some((parent, child)) = self.at(asker).lacks else { return };
        let Some(mut old) = self.tables[parent as usize].filter(|it| it.given == Some(child))
        else {
            return;
        };
        if let Some(socket) = refused {
            old.flows[socket as usize] = NONE;
            if setup.has(Room) {
                (old.lacks, old.term, old.complete) = (None, None, false);
                old.forget_datagrams(setup);
            }
        }
        let own = self.at(asker);
        own.lacks = old.lacks;
        if old.flows[0] == FORWARDED && own.flows[0] == NONE {
            own.flows[0] = FORWARDED;
        }
        // Under any other term, datagrams may have left that neither table has.
        let is_next = own.term.is_none() || own.term == old.term.map(|it| it + 1);
        if !setup.is_tcp() && !is_next && setup.has(NextTerm) {
            return;
        }
        for (socket, port) in old.flows.into_iter().enumerate().filter(|it| it.1 != NONE) {
            let is_port_free = port == BARRED || own.is_free(port);
            if is_port_free && (own.flows[socket] == NONE || !setup.has(NewerFirst)) {
                own.flows[socket] = port;
            }
        }
        own.barred |= old.barred;
        if own.term.is_none() && setup.has(WaitFromTerm) && !setup.is_tcp() {
            own.seen = old.seen;
        }
        own.term = own.term.or(old.term);
        own.complete |= old.complete;
        own.whole |= old.whole;
    }

    /// Rule 5: only the store lets a table go on without its past.
    pub(super) fn grant(&mut self, id: u8, setup: &Setup) {
        let follows = self.store_term;
        self.store_term += setup.has(Grant) as u8;
        if self.lag == Lag::Excluded {
            self.fence = self.store_term;
        }
        let (term, table) = (self.store_term, self.at(id));
        if table.term == Some(follows) {
            // Its parent's table came while it asked, and no term lies between.
            return table.term = Some(term);
        }
        if table.term.is_some() && !setup.is_tcp() {
            // Another table has had a later term, and so perhaps the guest.
            table.forget_datagrams(setup);
        }
        table.term = Some(term);
        table.seen &= setup.is_tcp() || !setup.has(WaitFromTerm);
    }

    /// Rules 6 and 7: the gateways refuse lower terms from now on, and report.
    pub(super) fn query(&mut self, id: u8, term: u8, setup: &Setup) {
        self.gateways_hear(id, setup);
        self.fence = if setup.has(Fence) { term } else { 0 };
        if self.gap && setup.has(NoGap) {
            return;
        }
        let (record, table) = (self.record, self.at(id));
        // A reported flow replaces one that has its port.
        let reported = record[0] | record[1];
        let rivals = table.flows.iter_mut().filter(|it| **it < 2 && reported >> **it & 1 == 1);
        rivals.for_each(|it| *it = NONE);
        for socket in (0..2).filter(|&it| record[it] != 0) {
            let is_agreed = record[socket].count_ones() == 1 && record[0] & record[1] == 0;
            if is_agreed || !setup.has(Disputes) {
                table.flows[socket] = record[socket].trailing_zeros() as u8;
            } else {
                table.flows[socket] = BARRED;
                table.barred |= record[socket];
            }
        }
        table.whole = true;
    }

    /// Rule 6: the ports that a table may take for a socket on one gateway's word, which fences no other.
    pub(super) fn vouched_ports(&self, table: &Table, socket: u8, setup: &Setup) -> Vec<u8> {
        let known = if setup.has(Young) { self.young } else { self.record }[socket as usize];
        let may_be_called = setup.called && socket == 0;
        let may_take =
            |port| !may_be_called && table.flows[socket as usize] == NONE && table.is_free(port);
        (0..FORWARDED).filter(|&port| known >> port & 1 == 1 && may_take(port)).collect()
    }

    /// The ports by which a table may send a socket's datagram.
    pub(super) fn datagram_ports(&self, id: u8, socket: u8, setup: &Setup) -> Vec<u8> {
        let Some(table) = self.tables[id as usize] else { return vec![] };
        match table.flows[socket as usize] {
            _ if table.presumed.is_some() => vec![],
            _ if table.term.is_none() || table.given.is_some() && setup.has(Freeze) => vec![],
            NONE if table.whole || !setup.has(Whole) => {
                (0..2).filter(|&it| table.is_free(it)).collect()
            }
            NONE | BARRED => vec![],
            port => vec![port],
        }
    }
}

impl Table {
    /// TCP's flows stay, and those that the outside has opened. No earlier table may give datagrams back, and the gateways count only under a new term.
    pub(super) fn forget_datagrams(&mut self, setup: &Setup) {
        if !setup.is_tcp() {
            self.flows = self.flows.map(|it| if it == FORWARDED { it } else { NONE });
            (self.barred, self.lacks, self.term) = (0, None, None);
            (self.complete, self.whole, self.seen) = (false, false, false);
        }
    }

    /// Rule 6: the wait counts from a frame that came under the table's term.
    pub(super) fn has_waited(&self, setup: &Setup) -> bool {
        self.seen && (self.term.is_some() || !setup.has(WaitFromTerm))
    }

    pub(super) fn is_free(&self, port: u8) -> bool {
        !self.flows.contains(&port) && self.barred.checked_shr(port.into()).unwrap_or(0) & 1 == 0
    }
}
