//! A listener never has more connections than its limit.

use meshgate_sync::timing::Now;

use super::{
    Verdict,
    balancers::{config, is_balanced, stands, tenant_of},
    require,
};
use crate::{
    Coverage,
    workload::{Connection, History, Protocol},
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
