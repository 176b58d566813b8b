//! Whether a gateway forwards at all, and whether it should be sent traffic.

use std::time::Duration;

use meshgate_model::{ClearedEpochs, Epoch, HostId};
use meshgate_wire::peer::UplinkState;

use super::{Gateway, RestoreState, Withdrawal, health::peering::Silence, queues::millis};
use crate::DropReason;

impl Gateway {
    /// Says whether the config is proven to hold every release that this gateway has confirmed.
    /// An older copy could give one tenant's packets to an address's former owner, so without
    /// that proof it forwards nothing.
    pub fn set_current(&mut self, is_current: bool) {
        self.is_current = is_current;
    }

    /// Says which epochs' quarantines are over.
    pub fn set_cleared_epochs(&mut self, cleared: ClearedEpochs) {
        self.hold_down.cleared = cleared;
    }

    /// What it must be given at its next start, if the config may by then be of the new `epoch`.
    pub fn state_for(&self, epoch: Epoch) -> Option<RestoreState> {
        self.hold_down.state_for(epoch, self.is_current, &self.config.claims)
    }

    /// What it must be given at its next start, if that has changed. This happens only after a restore.
    pub fn take_unsaved_state(&mut self) -> Option<RestoreState> {
        self.hold_down.take_unsaved_state()
    }

    /// Whether it is out of service because it cannot tell which addresses a restore has taken from
    /// other tenants.
    pub fn waits_out_restore(&self) -> bool {
        self.hold_down.is_blind()
    }

    /// Whether it forwards.
    pub fn in_service(&self) -> bool {
        self.serving_as().is_ok()
    }

    pub(super) fn serving_as(&self) -> Result<HostId, DropReason> {
        let may_serve = self.is_current && !self.waits_out_restore();
        self.id().filter(|_| may_serve).ok_or(DropReason::OutOfService)
    }

    /// As [`heard_relay`](Self::heard_relay), for any batch. One that is not current may leave out what the
    /// relay has, as while an agent hands back receipts. So it cannot show that stale config has caught up.
    /// Nor can one that may have waited through a pause.
    pub fn heard_batch(
        &mut self,
        (stale, is_current): (Duration, bool),
        read_at: Duration,
        now: Duration,
    ) {
        if is_current {
            self.hold_down.count_held_back(&self.config.claims);
        }
        let is_news = self.health.is_news(read_at, now);
        let stays_stale = !(is_current && is_news) && self.health.is_stale(now);
        self.heard_relay(if stays_stale { Duration::MAX } else { stale }, now);
    }

    /// A relay has just spoken, and said that its own copy of the store is `stale`.
    pub fn heard_relay(&mut self, stale: Duration, now: Duration) {
        self.health.heard_relay(stale, now);
    }

    /// Says what the machine shows of its way to the outside.
    pub fn set_uplink(&mut self, uplink: UplinkState) {
        if std::mem::replace(&mut self.health.uplink, uplink) != uplink {
            self.peering.next_round = Duration::ZERO;
        }
    }

    /// Why traffic should go to other gateways, if it should, although this one still forwards.
    pub fn withdrawal(&self, now: Duration) -> Option<Withdrawal> {
        if self.next_round().is_none() {
            return self.health.withdrawal(Silence::default(), now);
        }
        let slow = self.slowness.is_withdrawn().then_some(Withdrawal::Slow);
        let kept_less = self.hold_down.gives_way().then_some(Withdrawal::KeptLess);
        let starting = self.inquiries.is_catching_up(millis(now)).then_some(Withdrawal::Starting);
        self.health.withdrawal(self.peering.silence, now).or(slow).or(kept_less).or(starting)
    }

    /// Whether it answers probes without a withdrawal, and so draws traffic.
    pub fn invites_traffic(&self, now: Duration) -> bool {
        self.in_service() && self.withdrawal(now).is_none()
    }

    pub(super) fn update_marks(&mut self, now: Duration) {
        self.is_withdrawn = self.withdrawal(now).is_some();
    }
}
