//! What the gateways know of a guest's past, and no table waits for.
//!
//! - After a boot without the last life's table: the public ports of that life's datagrams, whose servers may go on sending.
//! - After a loss: the unfinished TCP handshakes, so that a repeated SYN keeps its public port. They are asked for
//!   together with the term, and a gateway answers sooner than the store.

use meshgate_model::{HostId, Id, Life, Port};
use meshgate_wire::{
    packet::protocol,
    peer::{Report, Scope},
};

use super::{
    queries::{Asker, Queries},
    recall,
};
use crate::{
    conntrack::{Flow, NatKind, NatTable, Side},
    ports::effects::{Context, Effect},
    time::Time,
    timeouts::WHOLE_AFTER,
};

#[derive(Debug, Default)]
pub struct Leftovers {
    /// The run for which it has last asked, and for what.
    asked: Option<(u64, Scope)>,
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
    pub fn poll(&mut self, expects_parent: bool, cx: &mut Context) {
        let Some(table) = cx.serving().filter(|_| cx.config.is_some_and(Port::is_public)) else {
            return *self = Self::default();
        };
        let now = cx.host.now;
        self.queries.take_if(|_| self.asked.is_some_and(|it| it.0 != table.run));
        if let Some(scope) = scope_for(&table, expects_parent, cx)
            && self.asked.replace((table.run, scope)) != Some((table.run, scope))
        {
            let (generation, epoch) = (cx.ownership().holds, cx.epoch());
            let asker = Asker { life: Life::UNKNOWN, term: Id(0), generation, epoch, scope };
            let queries = Queries::new(asker, cx.host.nonces.draw());
            self.queries = Some((queries.into(), now + WHOLE_AFTER));
        }
        let Some((queries, until)) = &mut self.queries else { return };
        // A gateway before 0.4.0 sends all flows of datagrams, whatever it is asked.
        let scope = queries.asker.scope;
        let addresses = cx.config.into_iter().flat_map(|it| &it.fixed_ips).map(|it| it.address);
        let is_own = |flow: &Flow| addresses.clone().any(|it| it == flow.sent_by(Side::Vm).source);
        let leftover = |flow: Flow| match (scope, flow.protocol() == protocol::TCP, flow.nat?) {
            (Scope::Handshakes, true, _) => Some(flow),
            // The socket of another VM, for which this one forwards, has outlasted the boot.
            (Scope::EarlierLives, false, NatKind::Source) if !is_own(&flow) => {
                Some(flow.after_boot())
            }
            // A table that has forgotten its own flows would take those for leftovers. Its next term has fresh ranges.
            (Scope::EarlierLives, false, NatKind::Source) if !table.past.has_forgotten => {
                Some(flow.reservation(Side::Peer, NatKind::Source))
            }
            _ => None,
        };
        recall(queries.take_young(cx.index).into_iter().filter_map(leftover), cx);
        if queries.is_answered() || now >= *until {
            return self.queries = None;
        }
        queries.poll(cx);
        cx.emit(Effect::WakeAt(queries.due(now)));
    }
}

fn scope_for(table: &NatTable, expects_parent: bool, cx: &Context) -> Option<Scope> {
    match table.past.term {
        None => (cx.is_activated() && !expects_parent).then_some(Scope::Handshakes),
        Some(_) => table.may_lack_last_life(cx.host.now).then_some(Scope::EarlierLives),
    }
}
