//! One table's questions to the gateways: whom to ask, what has come, and what that proves.

use std::{collections::BTreeMap, mem};

use meshgate_model::{Epoch, Generation, HostId, HostRef, Id, Life};
use meshgate_wire::peer::{Message, Query, Report, Scope, Translation, TranslationKey};

use super::turns::{Applicant, Turn, Turns};
use crate::{
    conntrack::{DATAGRAM_IDLE, DisputedTuples, Flow, PortIndex},
    ports::{
        effects::{Context, Effect},
        overflow::Overflow,
    },
    recovery::{TranslationExt, digest_of},
    time::{Millis, Time},
};

/// A query is repeated after this, and then half as often each time.
const FIRST_RETRY: Millis = Millis(20);
const LAST_RETRY: Millis = Millis(1_000);

/// The most reported flows that are kept until the other gateways have answered.
const MAX_REPORTED: usize = 262_144;

/// Once any of this changes, the reports so far no longer hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker {
    pub life: Life,
    pub term: Id,
    pub generation: Generation,
    pub epoch: Epoch,
    pub scope: Scope,
}

impl Asker {
    /// For a question about any life, which fences nothing.
    pub fn about(scope: Scope, cx: &Context) -> Self {
        let (generation, epoch) = (cx.ownership().holds, cx.epoch());
        Self { life: Life::UNKNOWN, term: Id(0), generation, epoch, scope }
    }
}

/// None of it is saved. After a restart or a move, the host asks again.
#[derive(Debug)]
pub struct Queries {
    pub asker: Asker,
    round: u64,
    gateways: BTreeMap<HostId, Gateway>,
    /// Each with the time at which it came.
    reported: Vec<(Translation, Time)>,
    /// A gateway has ended its report since the last look for flows that need no other.
    has_news: bool,
    /// A flow that was not reported, or could not be kept, may be alive until then.
    incomplete_until: Time,
    /// The agreed flows that wait for room in the table.
    overflow: Overflow,
    /// `None` until the agreed flows have been taken.
    disputed: Option<DisputedTuples>,
}

/// How far one gateway has answered.
#[derive(Debug, Default)]
struct Gateway {
    after: Option<TranslationKey>,
    is_done: bool,
    query_at: Time,
    retry: Millis,
}

impl Queries {
    /// `seed` must differ from that of any earlier one.
    pub fn new(asker: Asker, seed: u64) -> Self {
        Self {
            asker,
            round: seed,
            gateways: BTreeMap::new(),
            reported: Vec::new(),
            has_news: false,
            incomplete_until: Time::ZERO,
            overflow: Overflow::default(),
            disputed: None,
        }
    }

    /// Sends the queries that are due, and whose [turn](super::Turns) it is.
    pub fn poll(&mut self, is_awaited: bool, cx: &mut Context) {
        let (fleet, now) = (cx.host.gateways, cx.host.now);
        if !fleet.keys().eq(self.gateways.keys()) {
            self.gateways = fleet.keys().map(|&id| (id, Gateway::default())).collect();
            self.round = self.round.wrapping_add(1);
        }
        let Asker { life, term, generation, scope, .. } = self.asker;
        let port = cx.ownership().port;
        let applicant = Applicant { tenant: port.tenant, index: cx.index, is_awaited };
        for ((&id, gateway), &tunnel) in self.gateways.iter_mut().zip(fleet.values()) {
            if gateway.is_done || now < gateway.query_at {
                continue;
            }
            let (round, after) = (self.round, gateway.after);
            let query = Query { generation, round, after, life, term, scope, reads_ports: true };
            match cx.host.turns.take(id, applicant, (port.id, query), now) {
                Turn::Wait => continue,
                Turn::Alone => cx.emit(Effect::Send(HostRef { id, tunnel }, Message::Query(query))),
                Turn::Shared => {}
            }
            gateway.retry = (gateway.retry * 2).clamp(FIRST_RETRY, LAST_RETRY);
            gateway.query_at = now + gateway.retry;
        }
    }

    /// From when on every gateway that has yet to report counts as silent.
    pub fn rest_are_silent_at(&self, turns: &Turns, now: Time) -> Time {
        let rest = self.gateways.iter().filter(|(_, gateway)| !gateway.is_done);
        rest.map(|(&id, _)| turns.silent_at(id, now)).max().unwrap_or(Time::ZERO)
    }

    /// When to poll again.
    pub fn due(&self, now: Time) -> Time {
        let queries = self.gateways.values().filter(|it| !it.is_done).map(|it| it.query_at);
        let timeouts = [
            self.incomplete_until,
            self.disputed.as_ref().map_or(Time::ZERO, DisputedTuples::over_at),
        ];
        queries.chain(timeouts).filter(|&at| at > now).min().unwrap_or(Time::NEVER)
    }

    /// Takes in the next page from a gateway, and ignores any other.
    pub fn receive(&mut self, from: HostId, report: Report, now: Time) {
        let is_ours =
            (report.round, report.gateways) == (self.round, digest_of(self.gateways.keys()));
        let is_next = |gateway: &&mut Gateway| !gateway.is_done && gateway.after == report.after;
        let Some(gateway) = self.gateways.get_mut(&from).filter(is_next).filter(|_| is_ours) else {
            return;
        };
        *gateway = Gateway {
            after: report.translations.last().map(|last| last.key).or(gateway.after),
            is_done: report.is_last,
            query_at: if report.pause { now } else { now + FIRST_RETRY },
            retry: Millis::ZERO,
        };
        let fits = self.reported.len() < MAX_REPORTED;
        let incomplete_for = if fits { report.incomplete_for } else { DATAGRAM_IDLE };
        self.incomplete_until = self.incomplete_until.max(now.saturating_add(incomplete_for));
        self.has_news |= report.is_last;
        if fits {
            self.reported.extend(report.translations.into_iter().map(|it| (it, now)));
        }
    }

    /// The reported flows that are [young](Translation::is_young), whether or not they agree, each with its reported idle time.
    pub fn take_young(&mut self, port_index: PortIndex) -> Vec<Flow> {
        let as_reported = |(it, came): (Translation, Time)| match it.flow(port_index, came) {
            flow if it.is_handshake() => flow,
            flow => Flow { proto: Flow::resumed_proto(it.idle_limit()), ..flow },
        };
        self.reported.drain(..).filter(|it| it.0.is_young()).map(as_reported).collect()
    }

    /// The reported flows that are [the latest](Translation::is_latest), and that no report contradicts. Empty if there is no news.
    pub fn latest_flows(&mut self, port_index: PortIndex) -> Vec<Flow> {
        match mem::take(&mut self.has_news) {
            true => self.latest_beside(|_| true, port_index),
            false => Vec::new(),
        }
    }

    /// The same, but only such a rival contradicts them.
    pub fn latest_beside(
        &self,
        is_rival: fn(&Translation) -> bool,
        port_index: PortIndex,
    ) -> Vec<Flow> {
        let mut disputed = DisputedTuples::default();
        disputed.sort_out(flows_of(self.reported.iter().filter(|it| is_rival(&it.0)), port_index));
        let mut latest = flows_of(self.reported.iter().filter(|it| it.0.is_latest()), port_index);
        latest.retain(|it| !disputed.involves(it));
        latest
    }

    /// Whether every gateway has reported, without a gap.
    pub fn is_complete(&self, now: Time) -> bool {
        self.is_answered() && !self.has_gap(now)
    }

    fn has_gap(&self, now: Time) -> bool {
        now < self.incomplete_until || !self.overflow.is_empty()
    }

    /// The gateways that have yet to report, and whether a report has a gap.
    pub fn obstacles(&self, now: Time) -> (Vec<HostId>, bool) {
        let silent = self.gateways.iter().filter(|(_, gateway)| !gateway.is_done);
        (silent.map(|(&id, _)| id).collect(), self.has_gap(now))
    }

    /// The reported flows on which all reports agree, and the number of the other reports.
    pub fn take_flows(&mut self, port_index: PortIndex) -> (Vec<Flow>, usize) {
        debug_assert!(self.is_answered(), "a later report might contradict them");
        let flows = flows_of(mem::take(&mut self.reported).iter(), port_index);
        let reports = flows.len();
        let agreed = self.disputed.get_or_insert_default().sort_out(flows);
        let disputed = reports - agreed.len();
        (agreed, disputed)
    }

    /// Once every agreed flow has been taken, the tuples of all the others that may be alive.
    pub fn only_missing(&self, now: Time) -> Option<&DisputedTuples> {
        self.disputed.as_ref().filter(|_| self.is_complete(now) && self.reported.is_empty())
    }

    /// A reported flow found no room in the table.
    pub fn keep(&mut self, flow: Flow) {
        if !self.overflow.keep(flow) {
            give_up(&flow, &mut self.incomplete_until);
        }
    }

    /// Offers such flows to `resume` again, which says whether the table has taken one.
    pub fn retry_kept(&mut self, resume: fn(&Flow, &mut Context) -> bool, cx: &mut Context) {
        let put = |flow: &Flow, cx: &mut Context| {
            if !resume(flow, cx) {
                give_up(flow, &mut self.incomplete_until);
            }
        };
        self.overflow.poll(put, cx);
    }

    pub fn is_answered(&self) -> bool {
        !self.gateways.is_empty() && self.gateways.values().all(|gateway| gateway.is_done)
    }
}

/// The table stays incomplete for as long as that flow may be alive.
fn give_up(flow: &Flow, incomplete_until: &mut Time) {
    *incomplete_until = (flow.expiry() + Millis(1)).max(*incomplete_until);
}

fn flows_of<'a>(
    reports: impl Iterator<Item = &'a (Translation, Time)>,
    at: PortIndex,
) -> Vec<Flow> {
    reports.map(|(it, came)| it.flow(at, *came)).collect()
}
