//! A listener never has more connections than its limit.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::TenantId;
use meshgate_sync::timing::Now;

use super::{
    Verdict,
    balancers::{config, is_balanced, stands, tenant_of},
    require,
};
use crate::{
    Coverage,
    scenario::ms,
    workload::{Connection, Guests, History, Party, Protocol, Sent, Side, Step},
};

/// A connection counts from its handshake to its latest packet. Its member's hosts must have had it for all that
/// time, whatever the faults.
pub fn check(
    (connection, all): (&Connection, &[Connection]),
    history: &History,
    coverage: &mut Coverage,
) -> Verdict {
    let tenant = tenant_of(connection);
    let limit = history.latest(tenant).and_then(|it| config::limit(it, Protocol::Tcp));
    let Some(limit) = limit else { return Ok(()) };
    let counts = |it: &&Connection| {
        is_balanced(it)
            && tenant_of(it) == tenant
            && it.is_established
            && !it.is_closed
            && stands(it, history)
    };
    let spans = Vec::from_iter(all.iter().filter(counts).map(|it| it.established_at..it.passed_at));
    let open_at = |at: Now| spans.iter().filter(|it| it.contains(&at)).count();
    let (most, at) = spans.iter().map(|it| (open_at(it.start), it.start)).max().unwrap_or_default();
    require!(most <= limit, "over-limit", "{tenant} had {most} connections of {limit} at {at:?}");
    if most == limit {
        coverage.count("balancer: a listener is at its limit");
    }
    Ok(())
}

/// How long a handshake that is never finished may keep its place, with room for its coarse timer.
const HALF_OPEN: Now = ms(35_000);

/// When each connection's SYN was last delivered to each member. Its host keeps a place for it even if no guest has read
/// that, as during a move. A repeated SYN may go to another member, and so take a second place.
#[derive(Default)]
pub struct Handshakes(BTreeMap<(usize, Party), Now>);

impl Handshakes {
    pub fn delivered(&mut self, member: Party, sent: Sent, now: Now) {
        if (sent.side, sent.step) == (Side::Client, Step::Open) {
            self.0.insert((sent.connection, member), now);
        }
    }

    /// The most connections of a tenant's listener that its members' hosts can have a reason to count: those whose SYN
    /// they have delivered, less those that have timed out unanswered or have wholly closed.
    pub fn most_open(&self, tenant: TenantId, guests: &Guests, now: Now) -> usize {
        let have_passed = |step| {
            let all = guests.sent.iter().filter(|it| it.has_arrived && it.side == Side::Client);
            BTreeSet::from_iter(all.filter(|it| it.step == step).map(|it| it.connection))
        };
        let ended = &have_passed(Step::Close) & &have_passed(Step::LastAck);
        let may_count = |&(&(index, member), &at): &(&(usize, Party), &Now)| {
            let it = &guests.connections[index];
            let is_callee = it.callee.is_some_and(|callee| callee.party == member);
            (tenant_of(it), it.protocol) == (tenant, Protocol::Tcp)
                && match is_callee && it.is_accepted {
                    true => !ended.contains(&index),
                    false => now < at + HALF_OPEN,
                }
        };
        self.0.iter().filter(may_count).count()
    }
}
