//! A host that hears no relay stops delivering between different projects, unless a gateway hears none either.
//!
//! An address that it holds may have gone to another project. In an outage of the control plane none can, and the
//! gateways' answers show that. Only such packets drive the probes: there is no timer.

use meshgate_model::ObjectRef;
use meshgate_wire::tunnel::Header;

use super::{
    queue::Wait,
    verdict::{SideEffect, Verdict},
};
use crate::{
    DropReason,
    pipeline::View,
    time::{Millis, Time},
};

/// After this long without a word, a packet between two projects has the gateways probed. A relay speaks sooner.
const DOUBT: Millis = Millis(1_500);

/// After this long, such a packet waits for an answer.
const CUT_OFF: Millis = Millis(3_000);

const PROBE_GAP: Millis = Millis(150);

#[derive(Debug, Default)]
pub struct Contact {
    /// `None` at the start, since a host may have been cut off before it.
    heard_at: Option<Time>,
    probe_at: Time,
}

impl Contact {
    /// A relay spoke at `at`, or a gateway was without one then. Returns whether packets may have waited for that.
    #[inline]
    pub fn hear(&mut self, at: Time, now: Time) -> bool {
        let was_cut_off = self.is_silent_for(CUT_OFF, now);
        self.heard_at = self.heard_at.max(Some(at));
        was_cut_off && !self.is_silent_for(CUT_OFF, now)
    }

    /// Whether [`check`](Self::check) may have a say.
    #[inline]
    pub fn is_in_doubt(&self, now: Time) -> bool {
        self.is_silent_for(DOUBT, now)
    }

    /// The verdict on a packet for that port, unless it may go on.
    #[inline]
    pub fn check(
        &self,
        (view, header): (&View, &Header),
        effects: &mut Vec<SideEffect>,
    ) -> Option<Verdict> {
        let sender =
            self.is_in_doubt(view.now).then(|| view.tenant.ports.get(header.source.port))?;
        sender.filter(|it| it.project() != view.project())?;
        effects.push(SideEffect::SeekContact);
        let port = ObjectRef { tenant: header.tenant, id: view.id };
        let wait = Verdict::Defer(Wait::Config, port, DropReason::CutOff);
        self.is_silent_for(CUT_OFF, view.now).then_some(wait)
    }

    /// Whether to probe every gateway now.
    pub fn take_probe(&mut self, now: Time) -> bool {
        let is_due = self.probe_at <= now;
        if is_due {
            self.probe_at = now + PROBE_GAP;
        }
        is_due
    }

    #[inline]
    fn is_silent_for(&self, time: Millis, now: Time) -> bool {
        self.heard_at.is_none_or(|at| at + time <= now)
    }
}
