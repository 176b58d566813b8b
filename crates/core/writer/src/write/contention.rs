//! One server's part in the [turns](crate::follow) at a tenant that others write too.
//!
//! A turn passes from one server to the next in the time of one transaction. So that this does not limit the
//! tenant's rate, a turn takes all the writes that wait, and a busy server's change carries its next ticket.

use std::time::Duration;

use meshgate_model::{Format, TenantId, Version};

use crate::{RequestContext, global::Ticket};

/// After this many conflicts in a row, the server takes a ticket and waits for its turn.
const LOSSES_BEFORE_TICKET: u32 = 2;
/// A tenant counts as contested for this long after the server has last lost or waited.
const MEMORY: Duration = Duration::from_secs(2);
/// A turn has at most this many transactions, since another server's moves wait for it.
const MAX_TURN: u32 = 6;
/// A server that has gathered this many writes while it waited will probably have more by its next turn.
const BUSY_WRITES: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Contention {
    last_saved: Version,
    contested_until: Duration,
    losses: u32,
    /// It has sent a ticket, which the view may lack yet.
    has_asked: bool,
    has_passed: bool,
    /// It has lost or waited since its last turn.
    has_waited: bool,
    /// The transactions of this turn, if the last of them has promised another.
    kept: u32,
    /// Its last transaction has put it at the end of the line.
    has_handed_on: bool,
    /// The tickets that came before its last change are known only once the view has that change.
    awaits_own_change: bool,
}

/// What a server that has writes may do.
pub(super) enum Move {
    Write,
    Ask(Ticket),
    Wait,
}

impl Contention {
    pub fn is_contested(&self, now: Duration) -> bool {
        now < self.contested_until
    }

    /// Whether a transaction may follow those in flight. Not once the turn has been handed on.
    pub fn may_go_ahead(&self) -> bool {
        self.kept > 0 || self.losses == 0 && !self.has_handed_on
    }

    pub fn is_my_turn(&self, tenant: TenantId, context: RequestContext<'_>) -> bool {
        let first = self.line(tenant, context).next();
        self.kept > 0 || first.is_none_or(|it| it.server == context.settings.server)
    }

    pub fn next_move(
        &mut self,
        tenant: TenantId,
        now: Duration,
        context: RequestContext<'_>,
    ) -> Move {
        let (version, server) = (context.view.version(tenant), context.settings.server);
        if self.awaits_own_change && version < self.last_saved {
            return Move::Wait;
        }
        let is_my_turn = self.is_my_turn(tenant, context);
        if !is_my_turn {
            self.meet_rival(now);
        }
        let has_ticket = self.has_asked || self.line(tenant, context).any(|it| it.server == server);
        if !has_ticket && (!is_my_turn || self.losses >= LOSSES_BEFORE_TICKET) {
            self.has_asked = true;
            return Move::Ask(Ticket { tenant, server, since: version.max(self.last_saved) });
        }
        if is_my_turn { Move::Write } else { Move::Wait }
    }

    /// Gives up a turn that has come with nothing to write.
    pub fn pass(&mut self, tenant: TenantId, context: RequestContext<'_>) -> Option<Ticket> {
        let server = context.settings.server;
        let is_first = self.line(tenant, context).next().is_some_and(|it| it.server == server);
        self.kept = 0;
        (is_first && !self.has_passed && context.view.format >= Format::FIFTH).then(|| {
            self.has_passed = true;
            Ticket::passing(tenant, server)
        })
    }

    /// The ticket to save with a change of so many `writes`, which makes this `version`.
    pub fn ticket_with(
        &mut self,
        (tenant, version): (TenantId, Version),
        (writes, has_more): (usize, bool),
        context: RequestContext<'_>,
    ) -> Option<Ticket> {
        (self.has_passed, self.has_handed_on) = (false, false);
        if !self.has_waited || context.view.format < Format::FIFTH {
            return None;
        }
        let is_busy = self.kept > 0 || has_more || writes >= BUSY_WRITES;
        let keeps_turn = has_more && self.kept + 1 < MAX_TURN;
        self.kept = if keeps_turn { self.kept + 1 } else { 0 };
        (self.has_waited, self.has_handed_on) = (keeps_turn, is_busy && !keeps_turn);
        let since = if keeps_turn { version.next(version.epoch()) } else { version };
        is_busy.then_some(Ticket { tenant, server: context.settings.server, since })
    }

    pub fn on_saved(&mut self, version: Version) {
        (self.last_saved, self.awaits_own_change) = (version, self.has_handed_on);
        (self.losses, self.has_asked) = (0, false);
    }

    pub fn on_conflict(&mut self, now: Duration) {
        (self.losses, self.kept) = (self.losses + 1, 0);
        self.meet_rival(now);
    }

    /// A transaction was not saved, or may not have been, through no doing of another server.
    pub fn on_failure(&mut self) {
        (self.losses, self.kept, self.has_asked) = (0, 0, false);
    }

    /// In case a ticket was lost, its turn ran out, or the feed is slow.
    pub fn tick(&mut self) {
        (self.has_asked, self.awaits_own_change) = (false, false);
    }

    fn meet_rival(&mut self, now: Duration) {
        (self.contested_until, self.has_waited) = (now + MEMORY, true);
    }

    /// Without this server's tickets that its own changes have used up.
    fn line<'a>(
        &self,
        tenant: TenantId,
        RequestContext { view, settings, .. }: RequestContext<'a>,
    ) -> impl Iterator<Item = &'a Ticket> + use<'a> {
        let (line, last_saved) = (view.lines.get(&tenant).into_iter().flatten(), self.last_saved);
        line.filter(move |it| it.server != settings.server || it.since >= last_saved)
    }
}
