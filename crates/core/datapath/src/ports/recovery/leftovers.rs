//! After a boot without the last life's table: the public ports of that life's datagrams, whose servers may go on sending.
//!
//! The gateways know those, and no table waits for their answers.

use meshgate_model::{HostId, Port};
use meshgate_wire::peer::{Report, Scope};

use super::{
    queries::{Asker, Queries},
    recall,
};
use crate::{
    conntrack::{Flow, Side},
    ports::effects::{Context, Effect},
    time::Time,
    timeouts::WHOLE_AFTER,
};

#[derive(Debug, Default)]
pub struct Leftovers {
    /// The run for which it has last asked.
    asked: Option<u64>,
    /// With the time at which all that a silent gateway has will have expired.
    queries: Option<(Box<Queries>, Time)>,
}

impl Leftovers {
    pub fn on_report(&mut self, from: HostId, report: &Report, now: Time) {
        if let Some((queries, _)) = &mut self.queries {
            queries.receive(from, report.clone(), now);
        }
    }

    /// For an active port.
    pub fn poll(&mut self, cx: &mut Context) {
        let Some(table) = cx.serving().filter(|_| cx.config.is_some_and(Port::is_public)) else {
            return *self = Self::default();
        };
        let now = cx.host.now;
        self.queries.take_if(|_| self.asked != Some(table.run));
        if table.past.term.is_some()
            && table.may_lack_last_life(now)
            && self.asked.replace(table.run) != Some(table.run)
        {
            let queries =
                Queries::new(Asker::about(Scope::EarlierLives, cx), cx.host.nonces.draw());
            self.queries = Some((queries.into(), now + WHOLE_AFTER));
        }
        let Some((queries, until)) = &mut self.queries else { return };
        let addresses = cx.config.into_iter().flat_map(|it| &it.fixed_ips).map(|it| it.address);
        let is_own = |flow: &Flow| addresses.clone().any(|it| it == flow.sent_by(Side::Vm).source);
        let leftover = |flow: Flow| match flow.nat? {
            // The socket of another VM, for which this one forwards, has outlasted the boot.
            _ if !is_own(&flow) => Some(flow.after_boot()),
            // A table that has forgotten its own flows would take those for leftovers. Its next term has fresh ranges.
            _ if table.past.has_forgotten => None,
            kind => Some(flow.reservation(Side::Peer, kind)),
        };
        recall(queries.take_young(cx.index).into_iter().filter_map(leftover), cx);
        if queries.is_answered() || now >= *until {
            return self.queries = None;
        }
        queries.poll(false, cx);
        cx.emit(Effect::WakeAt(queries.due(now)));
    }
}
