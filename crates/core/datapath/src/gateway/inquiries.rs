//! How a gateway gathers the [orphans](super::orphans) of a port that has lost a floating IP.
//!
//! It asks each other gateway, until that has seen the loss too and has listed all. For the first moment it passes no datagram
//! to that address without those lists. It does not wait longer, or one dead gateway would stop a failover.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use meshgate_model::{HostId, HostRef, ObjectRef};
use meshgate_schema::Message;
use meshgate_wire::{
    peer::{DetourMessage, Loss, OrphanCursor, Page},
    stream::Update,
};

use super::{Gateway, GatewaySink, claims::ClaimKind};
use crate::{
    DropReason,
    conntrack::DATAGRAM_IDLE,
    time::{Millis, Time},
};

const LONGEST_HOLD: Millis = Millis(500);
/// Until then it asks in each round of probes.
const SLOW_REPEAT: Millis = Millis(2_000);

/// A further loss is told to the others, and not asked about.
const MAX_INQUIRIES: usize = 4_096;
const MAX_PER_ROUND: usize = 64;
/// Keeps a page within a 1,500-byte underlay.
const PER_PAGE: usize = 16;

#[derive(Debug)]
struct Inquiry {
    since: Time,
    ask_at: Time,
    /// The gateways that have yet to list all.
    awaited: BTreeMap<HostId, Listing>,
}

/// How far one gateway has got.
#[derive(Debug, Default)]
struct Listing {
    /// Where its last whole list ended.
    after: Option<OrphanCursor>,
    /// Its last try at the next, and the pages of that so far.
    made_at: Time,
    pages: Vec<u32>,
}

impl Listing {
    fn question(&self, loss: Loss) -> DetourMessage {
        self.after
            .map_or(DetourMessage::AskOrphans(loss), |it| DetourMessage::AskMoreOrphans(loss, it))
    }
}

#[derive(Debug, Default)]
pub(super) struct Inquiries {
    open: BTreeMap<Loss, Inquiry>,
    /// When the holds end that began before the gateway's config was current.
    early_holds_end: Time,
}

impl Inquiries {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Whether datagrams to that address must wait for a list.
    pub fn holds(&self, address: IpAddr, now: Time) -> bool {
        let all = self.open.range(Loss { address, port: ObjectRef::default() }..);
        all.take_while(|it| it.0.address == address).any(|(_, it)| now < it.since + LONGEST_HOLD)
    }

    /// Whether it may hold an address for a move that is long over, and so drop datagrams that any other gateway would pass.
    #[inline]
    pub fn is_catching_up(&self, now: Time) -> bool {
        !self.is_empty() && now < self.early_holds_end
    }

    /// Returns the question for the next list, if this page ends one that has a next.
    fn hear(&mut self, from: HostId, page: &Page) -> Option<DetourMessage> {
        let Inquiry { awaited, .. } = self.open.get_mut(&page.loss)?;
        let listing =
            awaited.get_mut(&from).filter(|it| page.count > 0 && it.after == page.after)?;
        if std::mem::replace(&mut listing.made_at, page.made_at) != page.made_at {
            listing.pages.clear();
        }
        if !listing.pages.contains(&page.index) {
            listing.pages.push(page.index);
        }
        if listing.pages.len() < page.count as usize {
            return None;
        }
        if page.next.is_some() {
            *listing = Listing { after: page.next, ..Listing::default() };
            return Some(listing.question(page.loss));
        }
        awaited.remove(&from);
        if awaited.is_empty() {
            self.open.remove(&page.loss);
        }
        None
    }
}

impl Gateway {
    fn floating_ips_of(&self, port: ObjectRef) -> impl Iterator<Item = Loss> {
        let claims = self.config.port(port).into_iter().flat_map(|it| it.claims.iter());
        claims
            .filter(|it| it.kind == ClaimKind::Floating)
            .map(move |it| Loss { address: it.address, port })
    }

    fn has_seen(&self, Loss { address, port }: Loss) -> bool {
        self.config.claims.floating_on(address).next() != Some(port)
    }

    /// The floating IPs of the ports that an update writes.
    pub(super) fn floating_ips_in(&self, update: &Update<'_>) -> BTreeSet<Loss> {
        let ports = update.entries().map(|it| ObjectRef { tenant: update.tenant, id: it.id });
        ports.flat_map(|port| self.floating_ips_of(port)).collect()
    }

    /// Call it with those from before the update, once that is applied. A restarted gateway meets it again in its config log.
    pub(super) fn begin_inquiries(
        &mut self,
        (update, before): (&Update<'_>, BTreeSet<Loss>),
        now: Time,
        sink: &mut impl GatewaySink,
    ) {
        // On its way between two tenants, an address may be on a port of each.
        let gained = self.floating_ips_in(update).into_iter().filter(|it| !before.contains(it));
        let rivals = gained.flat_map(|Loss { address, port }| {
            let all = self.config.claims.floating_on(address);
            all.filter(move |&it| it != port).map(move |port| Loss { address, port })
        });
        for loss in BTreeSet::from_iter(rivals).union(&before).copied() {
            if !self.has_seen(loss) {
                continue;
            }
            let (mut rest, me) = (Some(None), self.id());
            while let Some(after) = rest {
                let (own, next) = self.orphans_of(loss, after, now);
                self.orphans.add(&own, now);
                rest = next.map(Some);
            }
            let others = self.config.gateways.keys().filter(|&&it| Some(it) != me);
            let awaited = BTreeMap::from_iter(others.map(|&it| (it, Default::default())));
            if !awaited.is_empty() && self.inquiries.open.len() < MAX_INQUIRIES {
                self.inquiries.open.insert(loss, Inquiry { since: now, ask_at: now, awaited });
            }
            if self.is_current {
                self.pages_of(loss, None, now).iter().for_each(|it| self.tell_gateways(it, sink));
                self.ask_about(loss, now, sink);
            } else {
                self.inquiries.early_holds_end = now + LONGEST_HOLD;
            }
        }
    }

    pub(super) fn repeat_inquiries(&mut self, now: Time, sink: &mut impl GatewaySink) {
        self.inquiries.open.retain(|_, it| now < it.since + DATAGRAM_IDLE);
        let due = self.inquiries.open.iter().filter(|(_, it)| it.ask_at <= now);
        let mut due = Vec::from_iter(due.map(|(&loss, it)| (it.ask_at, loss)));
        due.sort_unstable();
        for (_, loss) in due.into_iter().take(MAX_PER_ROUND) {
            match self.has_seen(loss) {
                true => self.ask_about(loss, now, sink),
                // The port has it back.
                false => _ = self.inquiries.open.remove(&loss),
            }
        }
    }

    fn ask_about(&mut self, loss: Loss, now: Time, sink: &mut impl GatewaySink) {
        let Some(inquiry) = self.inquiries.open.get_mut(&loss) else { return };
        inquiry.ask_at = if now < inquiry.since + LONGEST_HOLD { now } else { now + SLOW_REPEAT };
        for (to, question) in
            Vec::from_iter(inquiry.awaited.iter().map(|it| (*it.0, it.1.question(loss))))
        {
            self.ask_gateway(to, &question, sink);
        }
    }

    fn ask_gateway(&mut self, id: HostId, question: &DetourMessage, sink: &mut impl GatewaySink) {
        if let Some(&tunnel) = self.config.gateways.get(&id) {
            _ = self.send_sealed(
                HostRef { id, tunnel },
                DetourMessage::header(),
                &question.encode(),
                sink,
            );
        }
    }

    pub(super) fn send_orphans(
        &mut self,
        peer: HostRef,
        (loss, after): (Loss, Option<OrphanCursor>),
        now: Time,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        let pages = self.pages_of(loss, after, now);
        pages
            .iter()
            .try_for_each(|it| self.send_sealed(peer, DetourMessage::header(), &it.encode(), sink))
    }

    /// Those of the list that begins `after` that flow.
    fn pages_of(
        &mut self,
        loss: Loss,
        after: Option<OrphanCursor>,
        now: Time,
    ) -> Vec<DetourMessage> {
        let (all, next) = self.orphans_of(loss, after, now);
        let pages = all.len().div_ceil(PER_PAGE).max(1) as u32;
        let (count, mut parts) =
            (if self.has_seen(loss) { pages } else { 0 }, all.chunks(PER_PAGE));
        let page = |index| {
            let orphans = parts.next().unwrap_or_default().to_vec();
            DetourMessage::Orphans(Page { loss, orphans, made_at: now, index, count, after, next })
        };
        (0..pages).map(page).collect()
    }

    pub(super) fn hear_orphans(
        &mut self,
        from: HostId,
        page: &Page,
        now: Time,
        sink: &mut impl GatewaySink,
    ) {
        self.orphans.add(&page.orphans, now);
        if let Some(question) = self.inquiries.hear(from, page) {
            self.ask_gateway(from, &question, sink);
        }
    }
}
