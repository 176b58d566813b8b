//! A rebooted gateway does without the public ports that a witness knows a VM to have lost since its config.
//! An intact disk can lack such a change too, so that is no veto.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use meshgate_model::{GivenUp, GivenUpList, HostId, Revision, TenantId, Trust, Version};

use super::{Gateway, claims::Claim, fencing::CutNote};
use crate::{DropReason, witness::Testimony};

/// A wait is passed on so often, or as often as a row of all gateways needs. So one that goes in a circle dies out.
const HOPS: u32 = 6;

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
    /// Those further gateways, each with the number of others that have passed the wait on.
    causes: [Option<(HostId, u32)>; Testimony::GATEWAYS],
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
        let max_hops = HOPS.max(self.config.gateways.len().saturating_sub(3) as u32);
        let losses = &mut self.witnesses.losses;
        losses.sources.extend((!said.given_up.is_empty()).then_some(witness));
        // It reads for itself the list of a gateway that it hears.
        let (mut far, mut causes) = (Revision::ZERO, [None; Testimony::GATEWAYS]);
        for (at, (&(id, up_to), cause)) in said.unread_gateways.iter().zip(&mut causes).enumerate()
        {
            let hops = said.unread_hops.get(at).copied().unwrap_or_default();
            if up_to > held && hops <= max_hops && Some(id) != me && !losses.sources.contains(&id) {
                (far, *cause) = (far.max(up_to), Some((id, hops)));
            }
        }
        losses.heard.extend(missed);
        let reading = losses.readings.get(&witness).copied().filter(|_| asked.is_some());
        // What the witness has waited for may lie behind the cursor, so that pass is not the last.
        let has_waited =
            far > held || reading.is_some_and(|it| it.causes.iter().any(Option::is_some));
        let reading = reading.map(|it| Reading {
            up_to: it.up_to.max(far),
            is_second: it.is_second && !has_waited,
            causes: if far > held || said.after.is_some() { causes } else { it.causes },
            ..it
        });
        let last = said.given_up.last().copied();
        // Only the newest page comes without `after`. What that leaves out is no later than its last entry.
        let left_out = last.filter(|_| said.after.is_none() && said.more.is_some());
        let left_out = left_out.filter(|_| said.more != losses.read.get(&witness).copied());
        let up_to = left_out.map_or(Revision::ZERO, |it| it.revision);
        let next = match reading {
            // The witness is still filling in its list. Its next report is the time to ask again.
            _ if must_wait => {
                let up_to = up_to.max(said.unread).max(far).max(reading.unwrap_or_default().up_to);
                losses.set_reading(witness, Some(Reading { up_to, causes, ..Reading::default() }));
                return None;
            }
            None if up_to <= held => None,
            None => Some(Reading { up_to: up_to.max(far), causes, ..Reading::default() }),
            // The question or its answer was lost. If the witness has news, the further wait may die out before that is read.
            Some(it) if said.after.is_none() => {
                Some(Reading { is_second_hand: it.is_second_hand && up_to <= held, ..it })
            }
            Some(_) if said.after != asked => return None,
            // A wait that ended in a needless reading would start further waits, and so on round a ring.
            Some(it) if it.is_second_hand && said.more == losses.read.get(&witness).copied() => {
                None
            }
            Some(it) => {
                let digest = said.more.or(said.digest);
                let digest = digest.filter(|_| it.cursor.is_none() || digest == it.digest);
                if said.more.is_some() && last > asked {
                    Some(Reading { cursor: last, digest, is_second_hand: false, ..it })
                } else if digest.is_none() && !it.is_second {
                    // It may have gained old entries. More passes would let a busy tenant keep the gateway out.
                    Some(Reading { up_to: it.up_to, is_second: true, causes, ..Reading::default() })
                } else {
                    losses.read.extend(digest.map(|it| (witness, it)));
                    None
                }
            }
        };
        let waiting = Reading { up_to: far, is_second_hand: true, causes, ..Reading::default() };
        losses.set_reading(witness, next.or((far > held).then_some(waiting)));
        next.and(self.next_page_of(witness))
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
        let mut waits = BTreeMap::new();
        for (witness, _) in gateways {
            let reading = &self.witnesses.losses.readings[&witness];
            let passed_on = reading.causes.iter().flatten().map(|it| (it.0, it.1 + 1));
            for (id, hops) in passed_on.chain((!reading.is_second_hand).then_some((witness, 0))) {
                let it = waits.entry(id).or_insert((hops, reading.up_to));
                *it = (hops.min(it.0), reading.up_to.max(it.1));
            }
        }
        let mut waits = Vec::from_iter(waits.into_iter().map(|(id, it)| ((id, it.1), it.0)));
        waits.sort_by_key(|it| it.1);
        // Those that it has no room for go by an id that nobody has, so that everybody waits for them.
        if let Some([last, rest @ ..]) = waits.get_mut(Testimony::GATEWAYS - 1..) {
            rest.iter().for_each(|it| last.0 = (HostId::default(), last.0.1.max(it.0.1)));
        }
        (testimony.unread_gateways, testimony.unread_hops) =
            waits.into_iter().take(Testimony::GATEWAYS).unzip();
        testimony.unread = hosts.iter().map(|it| it.1.revision).max().unwrap_or_default();
        testimony.unread_of = hosts.first().filter(|_| hosts.len() == 1).map(|it| it.0);
    }
}
