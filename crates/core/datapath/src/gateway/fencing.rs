//! A gateway that is cut off with a minority of the fleet stops after one hold-down.
//!
//! The rest may have restored the store meanwhile, which can give its addresses to other tenants, and
//! nobody can tell it. Until then they only rest.
//!
//! That breaks promise 5 if the rest are merely dead, so it takes every sign of a cut at once: no relay
//! speaks, another gateway is missing, and so are most of the hosts that have VMs.

use std::{collections::BTreeSet, time::Duration};

use meshgate_model::{Epoch, GivenUp, HostId, HostRef, Revision, Trust};
use meshgate_schema::Schema;

use super::{Gateway, recovery::millis};
use crate::time::Time;

/// However short the hold-down, a cut of a few seconds is ridden out.
const LEAST_PATIENCE: Duration = Duration::from_secs(5);

/// The time that it has been cut off is saved so many times in a hold-down.
const SAVES: u32 = 16;

/// What a restart or a reboot must not begin again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(super) struct CutNote {
    /// For how long it had been cut off, and when that was.
    #[schema(1)]
    lasted: Option<(Duration, Duration)>,
    /// A witness's word that has vetoed its config.
    #[schema(2)]
    pub veto: Revision,
    /// The releases that witnesses have named, and that its config lacks.
    #[schema(3)]
    pub given_up: Vec<GivenUp>,
    /// The witnesses that have more to name, each with an entry that is as late as any of that.
    #[schema(1001, must_understand)]
    pub unread: Vec<(HostId, GivenUp)>,
}

#[derive(Debug)]
pub(super) struct Fencing {
    hold_down: Duration,
    patience: Duration,
    /// As in [`CutNote`].
    lasted: Option<(Duration, Duration)>,
    /// That is an earlier process's, and this one has yet to look for the hosts.
    is_resumed: bool,
    is_fenced: bool,
    /// When it last knew that it had missed no restore. The saved record keeps that for the next process.
    pub in_touch_at: Option<Time>,
    /// Until when it has heard relays or hosts without a break of a hold-down, and whether one has spoken since.
    pub in_company_at: Option<Time>,
    pub has_company: bool,
    /// [`Config::hosts_in_use`](super::config::Config::hosts_in_use), kept while no relay can change that.
    hosts_in_use: Option<BTreeSet<HostId>>,
}

impl Fencing {
    pub fn new(hold_down: Duration, &CutNote { lasted, .. }: &CutNote) -> Self {
        let patience = hold_down.max(LEAST_PATIENCE);
        let is_fenced = lasted.is_some_and(|(lasted, _)| lasted >= patience);
        Self {
            hold_down,
            patience,
            lasted,
            is_resumed: lasted.is_some(),
            is_fenced,
            in_touch_at: None,
            in_company_at: None,
            has_company: false,
            hosts_in_use: None,
        }
    }
}

impl Gateway {
    /// Whether it is out of service because it has long reached neither a relay nor most of the fleet.
    pub fn is_fenced(&self) -> bool {
        self.fencing.is_fenced
    }

    /// Whether it has been out of touch for so long that other gateways may have served a whole epoch without it.
    pub(super) fn was_away(&self, now: Duration) -> bool {
        let since_boot = (self.config.gateways.len() > 1).then_some(Time::ZERO);
        let since = self.fencing.in_touch_at.or(since_boot);
        self.is_fenced() || self.is_long_past(since, now)
    }

    /// Whether it has heard neither a relay nor a host for that long. Other gateways may have been away with it.
    pub(super) fn was_isolated(&self, now: Duration) -> bool {
        self.is_long_past(self.fencing.in_company_at, now)
    }

    /// Whether it was vouched for after a reboot, while nobody could show that no epoch had come before this one.
    /// It does not know for how long it was switched off.
    pub(super) fn has_only_disks_against(&self, epoch: Epoch) -> bool {
        self.trust == Trust::Vouched
            && epoch.0.saturating_sub(self.config.position.epoch.0) > 1
            && self.config.gateways.len() > 1
            && self.fencing.in_touch_at.is_none()
            && !self.witnesses.has_level_host
    }

    fn is_long_past(&self, time: Option<Time>, now: Duration) -> bool {
        time.is_some_and(|at| at + self.fencing.hold_down.into() <= millis(now))
    }

    /// It is in touch while its config is current. It stays so while it hears a relay or a host, and all other
    /// gateways answer from its epoch.
    pub(super) fn keep_in_touch(&mut self, now: Duration) {
        let current_at = self.health.current_at.map(millis);
        let has_company = std::mem::take(&mut self.fencing.has_company) && !self.was_isolated(now);
        let in_company_at = if has_company { Some(millis(now)) } else { current_at };
        self.fencing.in_company_at = self.fencing.in_company_at.max(in_company_at);
        let epoch = self.config.position.epoch;
        let level = self.peering.reports(now).filter(|it| it.standing.position.epoch <= epoch);
        let stays = level.clone().count() + 1 == self.config.gateways.len() && !self.was_away(now);
        let asked_at = level.map(|it| Some(millis(it.request.sent)));
        let stayed_until = asked_at.fold(self.fencing.in_company_at, Ord::min).filter(|_| stays);
        self.fencing.in_touch_at = self.fencing.in_touch_at.max(stayed_until).max(current_at);
        self.record.copy.note_in_touch(self.fencing.in_touch_at.unwrap_or(Time::ZERO));
    }

    pub(super) fn review_fencing(&mut self, now: Duration) {
        let has_relay = self.health.has_relay(now);
        self.fencing.hosts_in_use.take_if(|_| has_relay);
        if std::mem::take(&mut self.fencing.is_resumed) && !has_relay {
            for (&id, &tunnel) in &self.config.hosts {
                self.detours.presume_lost(HostRef { id, tunnel }, now);
            }
        }
        let is_cut_off = !has_relay && self.is_in_minority(now);
        let Fencing { patience, lasted, is_fenced, .. } = &mut self.fencing;
        let (so_far, at) = lasted.unwrap_or((Duration::ZERO, now));
        // After a reboot the clock has begun anew, so this counts too little, and never too much.
        let total = so_far + now.saturating_sub(at);
        *is_fenced = is_cut_off && total >= *patience;
        let is_due = now < at || total >= (so_far + *patience / SAVES).min(*patience);
        let noted = if is_due && so_far < *patience { (total, now) } else { (so_far, at) };
        *lasted = is_cut_off.then_some(noted);
    }

    pub(super) fn cut_note(&self) -> CutNote {
        CutNote {
            lasted: self.fencing.lasted,
            veto: self.veto(),
            given_up: self.missed_releases().collect(),
            unread: self.unread_lists().collect(),
        }
    }

    /// Whether it has lost a gateway, at least half of the hosts, and over half of all agents. A silent host
    /// that has no VM may well be switched off, and counts on neither side.
    fn is_in_minority(&mut self, now: Duration) -> bool {
        let gateways = self.config.gateways.len();
        let lost_gateways = gateways.saturating_sub(1 + self.peering.reports(now).count());
        if lost_gateways == 0 || self.detours.lost(now).next().is_none() {
            return false;
        }
        let in_use = self.fencing.hosts_in_use.get_or_insert_with(|| self.config.hosts_in_use());
        let counts = |id: &HostId| !self.endpoint.keys.is_retired(*id);
        let (lost, idle): (Vec<_>, Vec<_>) =
            self.detours.lost(now).filter(counts).partition(|id| in_use.contains(id));
        let hosts = self.config.hosts.keys().filter(|id| counts(id)).count();
        let hosts = hosts.saturating_sub(idle.len());
        !lost.is_empty()
            && 2 * lost.len() >= hosts
            && 2 * (lost.len() + lost_gateways) > hosts + gateways
    }
}
