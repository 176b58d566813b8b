//! One stay's questions to the gateways: whom to ask, what has come, and what that proves.

use std::{collections::BTreeMap, mem, net::SocketAddr};

use meshgate_model::{Epoch, Generation, HostId, HostRef, Id};

use super::{Query, Report, Translation, TranslationKey, digest_of};
use crate::{
    conntrack::{DATAGRAM_IDLE, DisputedTuples, Flow, PortIndex},
    migration::latest_before,
    time::{Millis, Time},
};

/// For this long after the first query, packets are held for an answer that may still come.
const HOLD_TIME: Millis = Millis(900);

/// A query is repeated after this, and then half as often each time.
pub const FIRST_RETRY: Millis = Millis(20);
pub const LAST_RETRY: Millis = Millis(1_000);

/// The most reported flows that are kept until the other gateways have answered.
const MAX_REPORTED: usize = 262_144;

/// Once any of this changes, the reports so far no longer hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker {
    pub stay: u32,
    pub generation: Generation,
    pub epoch: Epoch,
}

/// None of it is saved. After a restart or a move, the host asks again.
#[derive(Debug)]
pub struct Queries {
    pub asker: Asker,
    round: u64,
    began: Time,
    gateways: BTreeMap<HostId, Gateway>,
    reported: Vec<Reported>,
    /// A flow that was not reported, or could not be kept, may be alive until then.
    incomplete_until: Time,
    /// The newest spare range that any gateway has seen in use.
    pub used_spare: Id,
    /// `None` until the agreed flows have been taken.
    disputed: Option<DisputedTuples>,
}

#[derive(Debug)]
pub struct Reported {
    pub by: HostId,
    pub translation: Translation,
    came: Time,
}

impl Reported {
    /// The gateway carried the flow's last packet no later than this.
    pub fn last_seen(&self) -> Time {
        self.came.saturating_sub(self.translation.age)
    }

    pub fn flow(&self, port_index: PortIndex) -> Flow {
        self.translation.flow(port_index, self.came)
    }
}

/// How far one gateway has answered.
#[derive(Debug, Default)]
struct Gateway {
    after: Option<TranslationKey>,
    is_done: bool,
    unused_spare: Option<Id>,
    used_up_to: Option<Generation>,
    /// When its report came, and for how long it had carried nothing from this host by then.
    silence: (Time, Millis),
    query_at: Time,
    retry: Millis,
}

impl Queries {
    /// `seed` must differ from that of any earlier one.
    pub fn new(asker: Asker, seed: u64, now: Time) -> Self {
        Self {
            asker,
            round: seed,
            began: now,
            gateways: BTreeMap::new(),
            reported: Vec::new(),
            incomplete_until: Time::ZERO,
            used_spare: Id::default(),
            disputed: None,
        }
    }

    /// Whether a packet that cannot be translated yet should be held.
    pub fn expects_reports(&self, now: Time) -> bool {
        now < self.began + HOLD_TIME
    }

    /// The queries that are due.
    pub fn poll(
        &mut self,
        fleet: &BTreeMap<HostId, SocketAddr>,
        now: Time,
    ) -> Vec<(HostRef, Query)> {
        if !fleet.keys().eq(self.gateways.keys()) {
            self.gateways = fleet.keys().map(|&id| (id, Gateway::default())).collect();
            self.round = self.round.wrapping_add(1);
        }
        let (mut queries, generation) = (Vec::new(), self.asker.generation);
        for ((&id, gateway), &tunnel) in self.gateways.iter_mut().zip(fleet.values()) {
            if !gateway.is_done && now >= gateway.query_at {
                gateway.retry = (gateway.retry * 2).clamp(FIRST_RETRY, LAST_RETRY);
                gateway.query_at = now + gateway.retry;
                let query = Query { generation, round: self.round, after: gateway.after };
                queries.push((HostRef { id, tunnel }, query));
            }
        }
        queries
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
            unused_spare: report.unused_spare,
            used_up_to: report.used_up_to,
            silence: (now, report.asker_silent_for),
            query_at: if report.pause { now } else { now + FIRST_RETRY },
            retry: Millis::ZERO,
        };
        self.used_spare = self.used_spare.max(report.used_spare);
        let fits = self.reported.len() < MAX_REPORTED;
        let incomplete_for = if fits { report.incomplete_for } else { DATAGRAM_IDLE };
        self.incomplete_until = self.incomplete_until.max(now.saturating_add(incomplete_for));
        if fits {
            let reported = |translation| Reported { by: from, translation, came: now };
            self.reported.extend(report.translations.into_iter().map(reported));
        }
    }

    /// Whether every gateway has reported, without a gap.
    pub fn is_complete(&self, now: Time) -> bool {
        self.is_answered() && now >= self.incomplete_until
    }

    /// The gateways that have yet to report, and whether a report has a gap.
    pub fn obstacles(&self, now: Time) -> (Vec<HostId>, bool) {
        let silent = self.gateways.iter().filter(|(_, gateway)| !gateway.is_done);
        (silent.map(|(&id, _)| id).collect(), now < self.incomplete_until)
    }

    /// The reported flows on which all reports agree, and the number of the other reports.
    pub fn take_flows(&mut self, port_index: PortIndex) -> (Vec<Flow>, usize) {
        debug_assert!(self.is_answered(), "a later report might contradict them");
        let reports = self.take_reports();
        let flows = reports.iter().map(|it| it.flow(port_index)).collect();
        let agreed = self.disputed.get_or_insert_default().sort_out(flows);
        let disputed = reports.len() - agreed.len();
        (agreed, disputed)
    }

    /// What has been reported since the last call, whether or not the reports agree.
    pub fn take_reports(&mut self) -> Vec<Reported> {
        mem::take(&mut self.reported)
    }

    /// Once every agreed flow has been taken, the tuples of all the others that may be alive.
    pub fn only_missing(&self, now: Time) -> Option<&DisputedTuples> {
        self.disputed.as_ref().filter(|_| self.is_complete(now) && self.reported.is_empty())
    }

    /// Has a gateway report again from the start, at that time.
    pub fn ask_again(&mut self, id: HostId, query_at: Time) {
        self.gateways.insert(id, Gateway { query_at, ..Gateway::default() });
    }

    /// A reported flow found no room in the table.
    pub fn give_up(&mut self, flow: &Flow) {
        self.incomplete_until = self.incomplete_until.max(flow.expiry() + Millis(1));
    }

    /// Whether every gateway is sure that this spare range has carried nothing.
    pub fn shows_unused(&self, spare: Id) -> bool {
        self.is_answered() && self.gateways.values().all(|it| it.unused_spare == Some(spare))
    }

    /// Whether every gateway is sure that it has carried nothing under this binding or a later one.
    pub fn shows_nothing_under(&self, generation: Generation) -> bool {
        self.used_up_to().is_some_and(|last| last < generation)
    }

    /// If every gateway can tell: no later binding than this has sent anything.
    pub fn used_up_to(&self) -> Option<Generation> {
        let mut all = self.gateways.values().map(|it| it.used_up_to);
        all.try_fold(Generation::NONE, |last, it| Some(last.max(it?)))
            .filter(|_| self.is_answered())
    }

    /// By this host's clock, no gateway has carried anything of the port from this host since then.
    pub fn silent_since(&self) -> Time {
        let since = |it: &Gateway| latest_before(it.silence.0, it.silence.1);
        self.gateways
            .values()
            .map(since)
            .max()
            .filter(|_| self.is_answered())
            .unwrap_or(Time::NEVER)
    }

    pub fn is_answered(&self) -> bool {
        !self.gateways.is_empty() && self.gateways.values().all(|gateway| gateway.is_done)
    }
}
