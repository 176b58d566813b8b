//! What pauses and faults excuse.
//!
//! They excuse *delay*: a connection that met one need not work at its first try. They excuse
//! *failure* only if they were still on at the guest's last try, and guests keep trying through
//! pauses and packet loss, so that even that is rare.

use meshgate_workload::FaultKind;

use super::{
    APPLY_LIMIT,
    facts::{Facts, Outage},
};
use crate::{
    Excuse,
    call::{Call, SECOND, Span, TRANSMISSIONS, Time},
    packet::SEGMENT_BYTES,
    timeouts,
    world::Subject,
};

/// How long the outside and the hosts may take to stop using a failed gateway.
const GATEWAY_GRACE: Time = SECOND;
/// How long the fleet may take to recover from an overload.
const OVERLOAD_GRACE: Time = 5 * SECOND;
/// Hosts may forget a connection whose handshake or close has hung for this long.
const HANDSHAKE_TIMEOUT: Time = timeouts::TCP_TRANSITORY;
/// Injected packet loss excuses a silence only if the chance that it caused that silence is above
/// this. It is small because a run has up to about 10^8 connections.
const BAD_LUCK: f64 = 1e-12;
/// The most tunnels that a packet crosses: out to a gateway, in again, and on after a move.
const MOST_TUNNELS: f64 = 3.0;

/// Transmissions of one frame, none of which was answered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tries {
    pub count: u32,
    pub first_at: Time,
    pub last_at: Time,
}

impl Tries {
    /// The time in which a fault could have stopped the last transmission: while it was on its way,
    /// or so shortly before that a host was still catching up.
    fn around_last(self) -> Span {
        Span::new(self.last_at - APPLY_LIMIT, self.last_at + SECOND)
    }
}

impl Facts {
    /// The excuse, if any, for a connection that was open in this span and did not work at its
    /// first try.
    pub fn excuse(&self, call: &Call, span: Span) -> Option<Excuse> {
        self.change_explains(call, span)
            .or_else(|| self.pause_explains(call, span))
            .or_else(|| self.fault_explains(call, span, span, 1))
            .or_else(|| self.overload_explains(span))
    }

    /// The excuse, if any, for a connection that was open during `life` and never worked.
    pub(super) fn failure_excuse(&self, call: &Call, life: Span, tries: Tries) -> Option<Excuse> {
        let has_timed_out = life.until - life.from > HANDSHAKE_TIMEOUT;
        let when = if has_timed_out { life } else { tries.around_last() };
        self.change_explains(call, life)
            .or_else(|| self.lost_disk(call, life).then_some(Excuse::HostFault))
            .or_else(|| self.pause_explains(call, when))
            .or_else(|| self.fault_explains(call, life, when, tries.count))
            .or_else(|| self.overload_explains(life))
    }

    /// It never excuses an established connection that breaks.
    fn overload_explains(&self, span: Span) -> Option<Excuse> {
        let overloads = self.world.plan.surges.iter().filter(|surge| surge.overload);
        let mut spans =
            overloads.map(|it| Span::new(it.at as Time, it.until as Time + OVERLOAD_GRACE));
        spans.any(|overload| overload.meets(span)).then_some(Excuse::Overload)
    }

    /// Why a FIN need never be answered. A host forgets a closed connection soon after its last ACK
    /// has passed. If a fault takes that ACK and each repeat of the FIN until then, nobody is left
    /// to answer. All data had arrived by then.
    pub(super) fn lost_last_ack(&self, call: &Call, life: Span) -> Option<Excuse> {
        let tries = TRANSMISSIONS.iter().filter(|&&after| after < timeouts::TCP_CLOSED).count();
        self.fault_explains(call, life, life, tries as u32)
    }

    /// Whether a new connection is to be tried for longer, because a pause or packet loss may
    /// have held up its last try. Otherwise nobody would see whether they had broken it for good.
    pub fn is_only_delayed(&self, call: &Call, life: Span, tries: Tries) -> bool {
        let mut delays = self.outages.iter().filter(|it| {
            matches!(it.kind, FaultKind::Pause | FaultKind::Slow(_) | FaultKind::Lose(_))
        });
        let when = tries.around_last();
        let is_delayed = self.pause_explains(call, when).is_some()
            || delays.any(|it| self.outage_explains(it, call, life, when, tries.count).is_some());
        is_delayed && self.must_live(call, life)
    }

    /// The same for an established connection, which must outlive any pause or fault in its
    /// `silence`.
    pub fn must_outlive(&self, call: &Call, life: Span, silence: Span, tries: u32) -> bool {
        let excuse = self
            .pause_explains(call, silence)
            .or_else(|| self.fault_explains(call, life, silence, tries));
        excuse.is_some() && self.must_live(call, life)
    }

    /// Whether a call may fail although its new VM's port is `ACTIVE`. The status does not wait long
    /// for a host that is silent or has lost its relay, and says nothing of later changes.
    pub fn excuses_status(&self, call: &Call, span: Span) -> bool {
        let lately = Span::new(span.from - APPLY_LIMIT, span.until);
        let floating = call.caller.vm().filter(|_| call.is_snat()).map(Subject::FloatingOf);
        let mut floating = floating.into_iter().flat_map(|it| self.world.history(it));
        self.outages.iter().any(|outage| outage.span.meets(lately))
            || floating.any(|&change| self.was_sent(change, span.until))
            || call.vms().flat_map(|vm| self.moves(vm)).any(|(change, _)| {
                self.was_sent(change, span.until)
                    && self.outcome(change).saved.is_none_or(|at| at > lately.from)
            })
            || self.is_deleted(call, span.until)
            || self.floods(call, span)
    }

    fn must_live(&self, call: &Call, life: Span) -> bool {
        self.change_explains(call, life).is_none() && !self.lost_disk(call, life)
    }

    fn pause_explains(&self, call: &Call, span: Span) -> Option<Excuse> {
        self.pauses(call).any(|pause| pause.meets(span)).then_some(Excuse::Paused)
    }

    /// A fault during `span` that can have stopped so many `tries`: on a gateway, the underlay, or
    /// a host that the call had in `path`.
    pub(super) fn fault_explains(
        &self,
        call: &Call,
        path: Span,
        span: Span,
        tries: u32,
    ) -> Option<Excuse> {
        self.outages.iter().find_map(|outage| self.outage_explains(outage, call, path, span, tries))
    }

    fn outage_explains(
        &self,
        outage: &Outage,
        call: &Call,
        path: Span,
        span: Span,
        tries: u32,
    ) -> Option<Excuse> {
        if let FaultKind::Delay(_) = outage.kind {
            return None;
        }
        let grace = Span::new(outage.span.from, outage.span.from + GATEWAY_GRACE);
        let gateway_failed = outage.hits_gateway && outage.kind != FaultKind::Cut;
        if gateway_failed
            && call.needs_gateway()
            && grace.meets(span)
            && !matches!(outage.kind, FaultKind::Lose(_))
        {
            return Some(Excuse::GatewayFault);
        }
        match outage.kind {
            _ if !outage.span.meets(span) => None,
            FaultKind::Lose(share) => {
                (self.chance_to_lose(share, tries) > BAD_LUCK).then_some(Excuse::Loss)
            }
            _ if !outage.hits(&self.hosts(call, path)) => None,
            // Until a peer carries its stream, a host must carry on with the config that it has.
            FaultKind::Cut if span.from > outage.span.from + APPLY_LIMIT => None,
            FaultKind::Cut if !self.needs_config_after(call, outage.span.from, path) => None,
            _ => Some(Excuse::HostFault),
        }
    }

    /// An upper bound on the chance that each of this many exchanges loses a packet.
    fn chance_to_lose(&self, share: f64, tries: u32) -> f64 {
        let traffic = &self.world.plan.spec.traffic;
        let packets =
            [traffic.request_bytes, traffic.reply_bytes].map(|it| it.div_ceil(SEGMENT_BYTES));
        let tunnel_hops = MOST_TUNNELS * f64::from(packets[0] + packets[1]);
        (1.0 - (1.0 - share).powf(tunnel_hops)).powf(tries.into())
    }
}
