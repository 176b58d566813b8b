//! A rebooted gateway does without the public ports that a witness knows a VM to have lost since its config.
//! An intact disk can lack such a change too, so that is no veto.

use std::{collections::BTreeMap, net::IpAddr};

use meshgate_model::{GivenUp, GivenUpList, HostId, Revision, TenantId, Trust, Version};

use super::{Gateway, claims::Claim, fencing::CutNote};
use crate::{DropReason, witness::Testimony};

#[derive(Debug, Default)]
pub(super) struct Losses {
    /// What relays have named. It only tells other gateways of those.
    pub own: GivenUpList,
    /// What witnesses have named that its config lacked. The rest of that config may be yet to come.
    pub heard: GivenUpList,
    /// For each witness whose list has several pages: its digest, and the last entry read while more are wanted.
    readings: BTreeMap<HostId, (u64, Option<GivenUp>)>,
    /// The newest revision that an unread page may have.
    unread: Revision,
}

impl Losses {
    pub fn new(note: &CutNote) -> Self {
        let mut losses = Self::default();
        losses.heard.extend(note.given_up.iter().copied());
        losses
            .readings
            .extend(note.unread.iter().map(|&(witness, last)| (witness, (0, Some(last)))));
        losses.unread = note.unread.iter().map(|it| it.1.revision).max().unwrap_or_default();
        losses
    }

    pub fn dismiss_witnesses(&mut self) -> Self {
        Self { own: std::mem::take(&mut self.own), ..Self::default() }
    }
}

impl Gateway {
    /// The address, and the first and last port, of each claim that it does without. They are in order.
    pub fn withheld(&self) -> impl Iterator<Item = (IpAddr, (u16, u16))> {
        let all = self.missed_releases().next().into_iter().flat_map(|_| self.config.claims.all());
        let missed = all.filter(|(it, owner)| self.check_not_given_up(*it, owner.tenant).is_err());
        let mut withheld = Vec::from_iter(missed.map(|(it, _)| (it.address, (it.first, it.last))));
        withheld.sort_unstable();
        withheld.into_iter()
    }

    pub(super) fn missed_releases(&self) -> impl Iterator<Item = GivenUp> {
        let heard = self.witnesses.losses.heard.since(self.revision_held());
        heard.filter(|it| self.lacks_version_of(it)).copied()
    }

    fn lacks_version_of(&self, it: &GivenUp) -> bool {
        let held = |tenant| self.config.revocations(tenant).map_or(Version::ZERO, |it| it.0);
        it.below.is_none_or(|(tenant, version)| held(tenant) < version)
    }

    #[inline]
    pub(super) fn check_not_given_up(&self, claim: Claim, of: TenantId) -> Result<(), DropReason> {
        let is_missed = |it: &GivenUp| {
            it.concerns(of, claim.address, (claim.first, claim.last)) && self.lacks_version_of(it)
        };
        match self.witnesses.losses.heard.since(self.revision_held()).any(is_missed) {
            true => Err(DropReason::Outdated),
            false => Ok(()),
        }
    }

    /// Whether a witness has more to name. Any port may be among that.
    pub(super) fn awaits_given_up(&self) -> bool {
        self.witnesses.losses.unread > self.revision_held()
    }

    pub(super) fn unread_lists(&self) -> impl Iterator<Item = (HostId, GivenUp)> {
        let all = self.awaits_given_up().then_some(&self.witnesses.losses.readings);
        all.into_iter().flatten().filter_map(|(&witness, it)| Some((witness, it.1?)))
    }

    /// Like a veto, this counts only against config that has not been confirmed. Gives the entry after which
    /// to ask that witness for more.
    pub(super) fn hear_given_up(&mut self, witness: HostId, said: &Testimony) -> Option<GivenUp> {
        if self.trust == Trust::Confirmed {
            return None;
        }
        let held = self.revision_held();
        let missed = said.given_up.iter().filter(|it| it.revision > held);
        let missed = Vec::from_iter(missed.filter(|it| self.lacks_version_of(it)).copied());
        let Losses { heard, readings, unread, .. } = &mut self.witnesses.losses;
        heard.extend(missed);
        let last = said.given_up.last().filter(|it| said.more.is_some() && it.revision > held);
        if last.is_none() && !readings.contains_key(&witness) {
            return None;
        }
        let (digest, next) = readings.entry(witness).or_default();
        let before = *next;
        match (said.after, before) {
            (None, None) if said.more == Some(*digest) => {}
            (None, None) => (*digest, *next) = (said.more.unwrap_or_default(), last.copied()),
            // The question or its answer was lost, unless the list has shrunk.
            (None, Some(_)) => *next = before.filter(|_| last.is_some()),
            (after, _) if after == before => *next = last.copied(),
            _ => return None,
        }
        let next = *next;
        if next != before {
            let open = readings.values().filter_map(|it| Some(it.1?.revision));
            *unread = open.max().unwrap_or_default();
        }
        next
    }

    /// Whether it has yet to read that witness's list to the end.
    pub(super) fn is_reading(&self, witness: HostId) -> bool {
        self.witnesses.losses.readings.get(&witness).is_some_and(|it| it.1.is_some())
    }

    /// Adds a page of all that it knows of. The other gateway may not reach the same witnesses.
    pub(super) fn name_given_up(&self, testimony: &mut Testimony, after: Option<GivenUp>) {
        let Losses { own, heard, .. } = &self.witnesses.losses;
        let mut all = Vec::from_iter(own.iter().chain(heard.iter()));
        all.sort_by(|a, b| b.cmp(a));
        all.dedup();
        testimony.name(all.into_iter(), after);
    }
}
