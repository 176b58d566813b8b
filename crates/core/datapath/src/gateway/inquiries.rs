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
    peer::{DetourMessage, Loss, Page},
    stream::Update,
};

use super::{Gateway, GatewaySink, claims::ClaimKind};
use crate::{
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
    /// The gateways that have yet to list all, each with its last list and the pages of that so far.
    awaited: BTreeMap<HostId, (Time, Vec<u32>)>,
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

    fn hear(&mut self, from: HostId, page: &Page) {
        let Some(Inquiry { awaited, .. }) = self.open.get_mut(&page.loss) else { return };
        let Some((list, pages)) = awaited.get_mut(&from).filter(|_| page.count > 0) else { return };
        if std::mem::replace(list, page.made_at) != page.made_at {
            pages.clear();
        }
        if !pages.contains(&page.index) {
            pages.push(page.index);
        }
        if pages.len() >= page.count as usize {
            awaited.remove(&from);
        }
        if awaited.is_empty() {
            self.open.remove(&page.loss);
        }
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
            let (own, me) = (self.orphans_of(loss, now), self.id());
            self.orphans.add(&own, now);
            let others = self.config.gateways.keys().filter(|&&it| Some(it) != me);
            let awaited = BTreeMap::from_iter(others.map(|&it| (it, Default::default())));
            if !awaited.is_empty() && self.inquiries.open.len() < MAX_INQUIRIES {
                self.inquiries.open.insert(loss, Inquiry { since: now, ask_at: now, awaited });
            }
            if self.is_current {
                self.pages_of(loss, now).iter().for_each(|it| self.tell_gateways(it, sink));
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
        let known = |&id: &HostId| Some(HostRef { id, tunnel: *self.config.gateways.get(&id)? });
        for to in Vec::from_iter(inquiry.awaited.keys().filter_map(known)) {
            _ = self.send_sealed(
                to,
                DetourMessage::header(),
                &DetourMessage::AskOrphans(loss).encode(),
                sink,
            );
        }
    }

    pub(super) fn pages_of(&mut self, loss: Loss, now: Time) -> Vec<DetourMessage> {
        let all = self.orphans_of(loss, now);
        let pages = all.len().div_ceil(PER_PAGE).max(1) as u32;
        let (count, mut parts) =
            (if self.has_seen(loss) { pages } else { 0 }, all.chunks(PER_PAGE));
        let page = |index| {
            let orphans = parts.next().unwrap_or_default().to_vec();
            DetourMessage::Orphans(Page { loss, orphans, made_at: now, index, count })
        };
        (0..pages).map(page).collect()
    }

    pub(super) fn hear_orphans(&mut self, from: HostId, page: &Page, now: Time) {
        self.orphans.add(&page.orphans, now);
        self.inquiries.hear(from, page);
    }
}
