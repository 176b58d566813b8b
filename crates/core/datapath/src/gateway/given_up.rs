//! A rebooted gateway does without the public ports that a witness knows a VM to have lost since its config.
//! An intact disk can lack such a change too, so that is no veto.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use meshgate_model::{GivenUp, GivenUpList, HostId, Revision, TenantId, Trust, Version};

use super::{Gateway, claims::Claim, fencing::CutNote};
use crate::{DropReason, witness::Testimony};

#[derive(Debug, Default)]
pub(super) struct Losses {
    /// What relays have named. It only tells other gateways of those.
    pub own: GivenUpList,
    /// What witnesses have named that its config lacked. The rest of that config may be yet to come.
    pub heard: GivenUpList,
    /// The witnesses whose lists it is in the middle of, and the digests of the long lists that it has read.
    readings: BTreeMap<HostId, Reading>,
    read: BTreeMap<HostId, u64>,
    /// Those that have given it a page.
    sources: BTreeSet<HostId>,
    /// The most of those [`Reading::up_to`].
    unread: Revision,
}

/// A long list is read from the oldest entry on. An entry only ever gives way to a newer one, so none is missed.
#[derive(Clone, Copy, Debug, Default)]
struct Reading {
    /// No loss that it may have missed is later than this.
    up_to: Revision,
    /// The last entry read.
    cursor: Option<GivenUp>,
    /// That of the list, if every page so far has had the same.
    digest: Option<u64>,
    /// The list has changed during one pass, and this is the next.
    is_second: bool,
    /// It only waits until that witness has read a further gateway's list.
    is_second_hand: bool,
}

impl Losses {
    pub fn new(note: &CutNote) -> Self {
        let mut losses = Self::default();
        losses.heard.extend(note.given_up.iter().copied());
        for &(witness, it) in &note.unread {
            losses.set_reading(witness, Some(Reading { up_to: it.revision, ..Reading::default() }));
        }
        losses
    }

    fn set_reading(&mut self, witness: HostId, reading: Option<Reading>) {
        let before = match reading {
            Some(reading) => self.readings.insert(witness, reading),
            None => self.readings.remove(&witness),
        };
        if before.map(|it| it.up_to) != reading.map(|it| it.up_to) {
            self.unread = self.readings.values().map(|it| it.up_to).max().unwrap_or_default();
        }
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
        let (all, held) = (self.witnesses.losses.readings.iter(), self.revision_held());
        all.filter(move |it| it.1.up_to > held).map(|(&id, it)| (id, GivenUp::anything(it.up_to)))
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
        let has_read = |host| self.has_answer_of(host) && self.next_page_of(host).is_none();
        let must_wait = said.unread > held && !said.unread_of.is_some_and(has_read);
        let (asked, me) = (self.next_page_of(witness), self.id());
        let losses = &mut self.witnesses.losses;
        losses.sources.extend((!said.given_up.is_empty()).then_some(witness));
        // It reads for itself the list of a gateway that it hears.
        let far = said.unread_gateways.iter();
        let far = far.filter(|it| Some(it.0) != me && !losses.sources.contains(&it.0));
        let far = far.map(|it| it.1).max().unwrap_or_default();
        losses.heard.extend(missed);
        let reading = losses.readings.get(&witness).copied().filter(|_| asked.is_some());
        let last = said.given_up.last().copied();
        // Only the newest page comes without `after`. What that leaves out is no later than its last entry.
        let left_out = last.filter(|_| said.after.is_none() && said.more.is_some());
        let left_out = left_out.filter(|_| said.more != losses.read.get(&witness).copied());
        let up_to = left_out.map_or(Revision::ZERO, |it| it.revision);
        let next = match reading {
            // The witness is still filling in its list. Its next report is the time to ask again.
            _ if must_wait || far > held => {
                let up_to = up_to.max(said.unread).max(far).max(reading.unwrap_or_default().up_to);
                let waiting = Reading { up_to, is_second_hand: !must_wait, ..Reading::default() };
                losses.set_reading(witness, Some(waiting));
                return None;
            }
            None if up_to <= held => return None,
            None => Some(Reading { up_to, ..Reading::default() }),
            // The question or its answer was lost.
            Some(it) if said.after.is_none() => Some(it),
            Some(_) if said.after != asked => return None,
            Some(it) => {
                let digest = said.more.or(said.digest);
                let digest = digest.filter(|_| it.cursor.is_none() || digest == it.digest);
                if said.more.is_some() && last > asked {
                    Some(Reading { cursor: last, digest, is_second_hand: false, ..it })
                } else if digest.is_none() && !it.is_second {
                    // It may have gained old entries. More passes would let a busy tenant keep the gateway out.
                    Some(Reading { up_to: it.up_to, is_second: true, ..Reading::default() })
                } else {
                    losses.read.extend(digest.map(|it| (witness, it)));
                    None
                }
            }
        };
        losses.set_reading(witness, next);
        self.next_page_of(witness)
    }

    /// The entry after which it has yet to read that witness's list.
    pub(super) fn next_page_of(&self, witness: HostId) -> Option<GivenUp> {
        let held = self.revision_held();
        let reading = self.witnesses.losses.readings.get(&witness).filter(|it| it.up_to > held)?;
        Some(reading.cursor.unwrap_or(GivenUp::anything(held)))
    }

    /// Adds a page of all that it knows of. The other gateway may not reach the same witnesses.
    pub(super) fn name_given_up(&self, testimony: &mut Testimony, after: Option<GivenUp>) {
        let Losses { own, heard, .. } = &self.witnesses.losses;
        let mut all = Vec::from_iter(own.iter().chain(heard.iter()));
        all.sort_by(|a, b| b.cmp(a));
        all.dedup();
        testimony.name(all.into_iter(), after);
        let (gateways, hosts): (Vec<_>, Vec<_>) =
            self.unread_lists().partition(|it| self.config.may_be_gateway(it.0));
        // Gateways in a ring that passed on each other's waits would wait for ever.
        let readings = &self.witnesses.losses.readings;
        let gateways = gateways.into_iter().filter(|it| !readings[&it.0].is_second_hand);
        testimony.unread_gateways =
            gateways.map(|it| (it.0, it.1.revision)).take(Testimony::GATEWAYS).collect();
        testimony.unread = hosts.iter().map(|it| it.1.revision).max().unwrap_or_default();
        testimony.unread_of = hosts.first().filter(|_| hosts.len() == 1).map(|it| it.0);
    }
}
