//! Rule 5: asking the store for leave to go on without the past.

use meshgate_model::{Id, RangeRequest, Term, TermRequest, Version};

use super::handover;
use crate::{
    Counter,
    conntrack::{Coverage, NatTable},
    ports::effects::{Context, Effect},
    time::{Millis, Time},
};

/// A request is repeated after this, and then half as often each time.
const FIRST_REPEAT: Millis = Millis(100);
const LAST_REPEAT: Millis = Millis(1_000);

/// It is not saved. After a restart, a table that still needs a term draws another.
#[derive(Debug, Default)]
pub struct TermRequests(Option<Request>);

#[derive(Clone, Copy, Debug)]
struct Request {
    run: u64,
    nonce: u64,
    replaces: Id,
    repeat_at: Time,
    gap: Millis,
    was_awaited: bool,
}

impl TermRequests {
    /// The term of a request that is under way will belong to no table.
    pub fn cancel(&mut self) {
        self.0 = None;
    }

    /// For an active port. It does not ask while it `expects_parent`, whose table would make that needless.
    pub fn poll(&mut self, expects_parent: bool, is_awaited: bool, cx: &mut Context) {
        let Some((table, port)) = cx.serving().zip(cx.config) else { return self.cancel() };
        let latest = port.term();
        self.0.take_if(|it| it.run != table.run);
        if self.0.take_if(|it| it.nonce == latest.nonce).is_some() {
            return begin(table, latest, cx);
        }
        // Until the activation the guest may fall back, and only a table that was frozen would notice that.
        let is_activated = cx.is_activated();
        let has_frozen_parent = table.past.datagrams >= Coverage::Partial;
        let may_ask = port.is_public() && (is_activated || has_frozen_parent) && !expects_parent;
        if may_ask && table.needs_term(latest, cx.epoch()) {
            self.ask(table, latest.number, is_awaited, cx);
        }
    }

    fn ask(&mut self, table: NatTable, replaces: Id, is_awaited: bool, cx: &mut Context) {
        let now = cx.host.now;
        self.0.take_if(|it| it.replaces != replaces);
        let request = self.0.get_or_insert_with(|| {
            let nonce = cx.host.nonces.draw();
            Request {
                run: table.run,
                nonce,
                replaces,
                repeat_at: now,
                gap: Millis::ZERO,
                was_awaited: false,
            }
        });
        if now >= request.repeat_at || is_awaited && !request.was_awaited {
            request.was_awaited = is_awaited;
            request.gap = (request.gap * 2).clamp(FIRST_REPEAT, LAST_REPEAT);
            request.repeat_at = now + request.gap;
            let term = Some(TermRequest { replaces, life: table.life, nonce: request.nonce });
            cx.emit(Effect::RequestRanges(RangeRequest { term, is_awaited, ..cx.request() }));
        }
        cx.emit(Effect::WakeAt(request.repeat_at));
    }
}

fn begin(table: NatTable, Term { number, follows, .. }: Term, cx: &mut Context) {
    // A restore may have erased a term in between. Ids only rise, so the port's own dates a boot's term.
    let epoch = |id: Id| Version(id.0).epoch();
    let is_vouched = epoch(follows.max(cx.ownership().port.id)) == epoch(number);
    let (follows, now) = (is_vouched.then_some(follows), cx.host.now);
    match table.past.datagrams {
        // A kill in the middle of a handover may have left some.
        Coverage::Barred => handover::remove_datagrams(cx.index, cx),
        // Its parent's table came while it asked, and no term lies between.
        _ if follows.is_some() && follows == table.past.term => {}
        _ => handover::forget_datagrams(cx.index, cx),
    }
    cx.update_table(cx.index, |it| it.begin_term(number, follows, now));
    cx.emit(Effect::Count(Counter::TermsBegun));
}
