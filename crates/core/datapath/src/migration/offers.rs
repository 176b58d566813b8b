//! Tables of stays whose bindings a restore has erased. No walk meets them, so their hosts offer them.
//!
//! Nothing shows that such a table is the latest. So only what needs no proof is taken: the flows that belong to
//! no stay, and [doubtful](Flow::salvaged) copies of TCP's. No host is frozen, and nothing waits.

use meshgate_model::{Generation, HostId, HostRef, Version};

use super::{
    Chunk, Message,
    import::insert_unproved,
    source::{SLOW_RETRY, Source},
};
use crate::{
    conntrack::{Flow, Guest},
    effects::{Context, Effect},
    time::{Millis, Time},
};

const OFFER_GAP: Millis = Millis(1_000);

/// An offer that is not repeated lapses after this.
const OFFER_LIFE: Millis = Millis(5_000);

/// A port heeds the offers of so many hosts at a time. The others wait their turn.
const MAX_OFFERS: usize = 4;

/// None of it is saved. After a restart a table is offered and taken again.
#[derive(Debug, Default)]
pub struct Offers {
    /// As the old host: when to repeat its own. `NEVER` once that has been taken.
    repeat_at: Time,
    heard: Vec<Offer>,
}

#[derive(Debug)]
struct Offer {
    source: Source,
    heard_at: Time,
}

impl Offers {
    /// For a port that is not bound here.
    pub fn make(&mut self, cx: &mut Context) {
        self.heard.retain(|it| cx.host.now < it.heard_at + OFFER_LIFE);
        let is_erased = cx.ownership().stay().is_some_and(|it| it.generation == Generation::NONE);
        if !is_erased {
            self.repeat_at = Time::ZERO;
        }
        let Some(port) = cx.config.filter(|_| is_erased && self.repeat_at != Time::NEVER) else {
            return;
        };
        if cx.host.now >= self.repeat_at {
            self.repeat_at = cx.host.now + OFFER_GAP;
            for to in port.binding.into_iter().chain(port.prepared) {
                if !cx.is_me(to.host) {
                    cx.emit(Effect::Send(to.host, Message::Offer));
                }
            }
        }
        cx.emit(Effect::WakeAt(self.repeat_at));
    }

    pub fn on_taken(&mut self) {
        self.repeat_at = Time::NEVER;
    }

    pub fn on_offer(&mut self, host: HostRef, cx: &Context) {
        // No restore has erased a binding of a port that was made since the last.
        if Version(cx.ownership().port().id.0).epoch() >= cx.epoch() {
            return;
        }
        let now = cx.host.now;
        if let Some(known) = self.heard.iter_mut().find(|it| it.source.host.id == host.id) {
            known.heard_at = now;
        } else if self.heard.len() < MAX_OFFERS {
            self.heard.push(Offer { source: Source::new(host), heard_at: now });
        }
    }

    /// Returns whether the chunk has completed a table, which the stay has now taken.
    #[must_use]
    pub fn on_chunk(&mut self, from: HostId, chunk: &Chunk, cx: &mut Context) -> bool {
        let Some(at) = self.heard.iter().position(|it| it.source.awaits(from, chunk)) else {
            return false;
        };
        if !self.heard[at].source.receive(chunk, cx.index, cx.host.now) {
            return false;
        }
        let Offer { source, .. } = self.heard.remove(at);
        let is_erased = chunk.holding.stay.is_some_and(|it| it.generation == Generation::NONE);
        let is_wanted = is_erased && is_settled(cx);
        if is_wanted {
            source.flows().iter().for_each(|flow| take(flow, cx));
            cx.emit(Effect::Send(source.host, Message::Taken));
        }
        is_wanted
    }

    /// For a port that is bound here.
    pub fn poll(&mut self, cx: &mut Context) {
        let now = cx.host.now;
        self.repeat_at = Time::ZERO;
        self.heard.retain(|it| now < it.heard_at + OFFER_LIFE);
        let Some(me) = cx.host.me.filter(|_| is_settled(cx)) else { return };
        for Offer { source, .. } in &mut self.heard {
            if let Some(pull) = source.poll(me, None, cx.host.nonces.draw(), SLOW_RETRY, now) {
                cx.emit(Effect::Send(source.host, Message::Pull(pull)));
            }
            cx.emit(Effect::WakeAt(source.pull_at));
        }
    }
}

/// Any host of the tenant can make an offer, and at any time. So a flow gets no more than a new one would: free
/// tuples, the VM's quota, and the verdict of the present rules.
fn take(flow: Flow, cx: &mut Context) {
    let copy = if flow.belongs_to_stay() { flow.salvaged() } else { Some(flow) };
    let Some(mut flow) = copy else { return };
    let before_restore = Version(Version::new(cx.epoch(), 0).0.saturating_sub(1));
    flow.validated = flow.validated.min(before_restore);
    let flows = &cx.host.flows;
    if flows.is_free_for(&flow, cx.host.now) && flows.check_quota(cx.index, flow.opener).is_ok() {
        insert_unproved([flow], cx);
    }
}

/// Whether the latest stay has met the guest, has ended its walk, and is not over.
fn is_settled(cx: &Context) -> bool {
    let stay = cx.stay();
    stay.guest == Guest::Seen
        && stay.is_complete
        && stay.generation != Generation::NONE
        && cx.ownership().frozen_for().is_none()
}
