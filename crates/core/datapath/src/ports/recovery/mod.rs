//! Rule 6: how a table that has a term becomes whole, by the gateways' reports or by waiting.

mod handshakes;
mod leftovers;
mod queries;
mod turns;

use std::collections::BTreeSet;

pub use handshakes::Handshakes;
pub use leftovers::Leftovers;
use meshgate_model::{Floating, Forward, HostId};
use meshgate_wire::{
    packet::FlowKey,
    peer::{Report, Scope, Translation},
};
pub use turns::{Offer, Turns};

use self::queries::{Asker, Queries};
use super::effects::{Context, Effect};
use crate::{
    Counter,
    conntrack::{Coverage, DisputedTuples, Flow, NatKind, Side},
    recovery::TranslationExt,
    time::{Millis, Time},
};

#[derive(Debug, Default)]
pub struct Recovery {
    /// Only while the port is active and public, and its table has a term and is not whole.
    queries: Option<Box<Queries>>,
}

impl Recovery {
    /// If the table lacks only flows on which the gateways disagree, their tuples.
    pub fn only_missing(&self, now: Time) -> Option<&DisputedTuples> {
        self.queries.as_ref()?.only_missing(now)
    }

    /// The gateways that have yet to report, and whether a report has a gap.
    pub fn obstacles(&self, now: Time) -> (Vec<HostId>, bool) {
        self.queries.as_ref().map(|queries| queries.obstacles(now)).unwrap_or_default()
    }

    pub fn stop(&mut self) {
        self.queries = None;
    }

    pub fn on_report(&mut self, from: HostId, report: Report, now: Time) {
        if let Some(queries) = &mut self.queries {
            queries.receive(from, report, now);
        }
    }

    /// For an active port.
    pub fn poll(&mut self, is_awaited: bool, cx: &mut Context) {
        let table = cx
            .serving()
            .filter(|it| matches!(it.past.datagrams, Coverage::Presumed | Coverage::Partial));
        let Some((table, term)) = table.and_then(|it| Some((it, it.past.term?))) else {
            return self.stop();
        };
        let whole_at = table.whole_at.filter(|_| table.past.datagrams == Coverage::Partial);
        let left = whole_at.map(|at| at.since(cx.host.uptime));
        let (generation, epoch) = (cx.ownership().holds, cx.epoch());
        let asker = Asker { life: table.life, term, generation, epoch, scope: Scope::Datagrams };
        let may_ask = cx.config.is_some_and(|it| it.is_public() && !table.is_overtaken(it.term()));
        self.queries.take_if(|queries| !may_ask || queries.asker != asker);
        if left == Some(Millis::ZERO) || may_ask && self.ask_gateways(asker, is_awaited, cx) {
            cx.update_table(cx.index, |table| table.past.datagrams = Coverage::Whole);
            self.stop();
        } else if let Some(left) = left {
            cx.emit(Effect::WakeAt(cx.host.now + left));
        }
    }

    /// Returns whether the table has every live flow now.
    fn ask_gateways(&mut self, asker: Asker, is_awaited: bool, cx: &mut Context) -> bool {
        let now = cx.host.now;
        let start = || Box::new(Queries::new(asker, cx.host.nonces.draw()));
        let queries = self.queries.get_or_insert_with(start);
        queries.poll(is_awaited, cx);
        let has_term = cx.serving().is_some_and(|it| it.past.datagrams == Coverage::Partial);
        // A guest without a life's name is told of other lives' flows too.
        let is_sure = |flow: &Flow, cx: &Context| asker.life.is_known() && !may_be_called(flow, cx);
        if has_term && !queries.is_complete(now) {
            let mut flows = queries.latest_flows(cx.index);
            flows.iter_mut().filter(|it| !is_sure(it, cx)).for_each(|it| *it = it.doubted());
            recall(flows, cx);
        }
        if queries.is_complete(now) && queries.only_missing(now).is_none() {
            // A flow that has expired does not end its successor, which may have been resumed already.
            let tuples = |it: &Flow| (it.original, it.reply);
            let latest = queries.latest_beside(Translation::is_young, cx.index);
            let latest =
                BTreeSet::from_iter(latest.iter().filter(|it| is_sure(it, cx)).map(tuples));
            let (flows, disputed) = queries.take_flows(cx.index);
            (0..disputed).for_each(|_| cx.emit(Effect::Count(Counter::FlowsDisputed)));
            if let Some(disputed) = queries.only_missing(now).filter(|it| !it.is_empty()) {
                cx.host.flows.retain(cx.index, |it| {
                    !(it.belongs_to_run() && disputed.involves(it)) || latest.contains(&tuples(it))
                });
                cx.invalidate_copies();
            }
            // Two gateways report each stream.
            let mut sockets = BTreeSet::new();
            for flow in flows.into_iter().filter(|it| sockets.insert(*it.sent_by(Side::Vm))) {
                if !resume(&flow, cx) {
                    queries.keep(flow);
                }
            }
        }
        queries.retry_kept(resume, cx);
        cx.emit(Effect::WakeAt(queries.due(now)));
        // Disputes are not saved, so a later process or run has to ask again until they are over.
        queries.only_missing(now).is_some_and(|it| now >= it.over_at())
    }
}

/// Whether the flow's socket has another public end, at which its peer may since have called it.
fn may_be_called(flow: &Flow, cx: &Context) -> bool {
    let Some((port, tenant)) = cx.config.zip(cx.host.tenant) else { return true };
    let FlowKey { source, source_port, protocol, .. } = *flow.sent_by(Side::Vm);
    let leads_there = |floating: &[Floating], forwards: &[Forward]| {
        let covers =
            |it: &Forward| (it.private_ports.0..=it.private_ports.1).contains(&source_port);
        flow.nat == Some(NatKind::Source) && floating.iter().any(|it| it.private == source)
            || forwards
                .iter()
                .any(|it| (it.via.private, it.protocol) == (source, protocol) && covers(it))
    };
    port.detail.iter().any(|it| leads_there(&it.floating, &it.forwards))
        || tenant
            .ports
            .lent(port.network, source)
            .any(|(_, it)| leads_there(&it.floating, &it.forwards))
}

/// Puts flows behind the table's own. It claims nothing by that, so a refusal is no loss to it.
pub(super) fn recall(flows: impl IntoIterator<Item = Flow>, cx: &mut Context) {
    let lineage = cx.ownership().lineage();
    for flow in flows {
        if cx.host.flows.import(&flow, lineage, cx.host.now).is_ok() {
            cx.invalidate_copies();
        }
    }
}

/// Returns whether there was room.
fn resume(flow: &Flow, cx: &mut Context) -> bool {
    // The gateways would have reported a rival too, if that were alive.
    let rivals = cx.host.flows.rivals(flow, cx.host.now);
    rivals.filter(|it| it.flow.belongs_to_run()).for_each(|it| cx.host.flows.remove(it));
    // A late table may lack a call from the outside, which must then not pass for an earlier visit's.
    let lineage = cx.ownership().lineage();
    let run = if flow.belongs_to_run() { flow.run } else { lineage.own };
    let has_room = cx.host.flows.import(&Flow { run, ..*flow }, lineage, cx.host.now).is_ok();
    if has_room {
        cx.emit(Effect::Count(Counter::FlowsRecovered));
        cx.invalidate_copies();
    }
    has_room
}
