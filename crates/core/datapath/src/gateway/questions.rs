//! How a gateway answers hosts' questions about its [record](crate::recovery::record) of their ports.

use std::net::SocketAddr;

use meshgate_model::{Binding, HostRef, Id, ObjectRef};
use meshgate_wire::{
    peer::{MAX_QUERIES, Message, Query, Report, Scope},
    tunnel::{End, Header, Stamp},
};

use super::{Gateway, GatewaySink};
use crate::{
    DropReason,
    recovery::{digest_of, record::PAGES_PER_QUERY},
    time::Time,
};

impl Gateway {
    /// Once it has sent as many pages as one query may get, it leaves the other ports to ask again.
    pub(super) fn answer_queries(
        &mut self,
        (header, from): (&Header, SocketAddr),
        queries: &[(Id, Query)],
        now: Time,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        let (mut empty, mut pages) = (Vec::new(), 0);
        for &(port, query) in queries.iter().take(MAX_QUERIES) {
            let header = &Header { destination: End { port, ..header.destination }, ..*header };
            let reports = self.answer_query((header, from), &query, now);
            for report in reports.inspect_err(|&it| self.stats.drops.count(it)).unwrap_or_default()
            {
                if report.translations.is_empty() {
                    empty.push((port, report));
                } else {
                    pages += 1;
                    self.reply((header, from), &Message::Report(report), sink)?;
                }
            }
            if pages >= PAGES_PER_QUERY {
                break;
            }
        }
        match empty.is_empty() {
            true => Ok(()),
            false => self.reply((header, from), &Message::Reports { all: empty }, sink),
        }
    }

    /// The pages about the header's port.
    pub(super) fn answer_query(
        &mut self,
        (header, from): (&Header, SocketAddr),
        query: &Query,
        now: Time,
    ) -> Result<Vec<Report>, DropReason> {
        let port = ObjectRef { tenant: header.tenant, id: header.destination.port };
        let gateways = digest_of(self.config.gateways.keys());
        if query.scope != Scope::Datagrams {
            return Ok(self.record.pages((port, query), Time::ZERO, gateways, now));
        }
        // The answer would not stay true, because the later binding may go on opening flows.
        let source = End { port: port.id, generation: query.generation };
        let asker = &Header { source, ..*header };
        if self.config.has_replaced(port, asker, now)
            || self.config.has_moved_on(port, asker)
            || query.term.0 != 0
                && self.has_later_term(port, Stamp { life: query.life, term: query.term })
            || header.version.epoch() < self.config.keys(port.tenant)?.1.epoch()
        {
            return Err(DropReason::StaleBinding);
        }
        // The asker may now use ports that an earlier host took for flows that no gateway
        // saw. Replies must no longer go to that host, even if the config here is behind.
        let host = HostRef { id: header.sender, tunnel: from };
        let binding = Binding { host, generation: query.generation };
        self.config.learn(port, binding, header.version, now);
        let known = self.config.port(port);
        if known.is_none() && !self.record.has_room_for(port) {
            return Err(DropReason::TableFull);
        }
        let ids = known.map(|port| port.ids).unwrap_or_default();
        let coverage = self.coverage.as_ref().ok_or(DropReason::OutOfService)?;
        let covered = coverage.unrecorded_until(port.tenant, ids);
        self.config.provisional.note(port, now);
        Ok(self.record.answer((header, query), covered, gateways, now))
    }
}
