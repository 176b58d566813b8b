//! Flows for which their listener's limit has kept no room. They are cut, and so go on only as far as it has some.

use crate::{
    conntrack::{Flow, Found, NatKind},
    ports::effects::Context,
};

fn is_limited(flow: &Flow, cx: &Context) -> bool {
    let balancers = cx.host.tenant.and_then(|it| it.balancers.as_ref());
    flow.nat == Some(NatKind::Balanced) && balancers.is_some_and(|it| it.may_limit(&flow.original))
}

/// The port comes back from another host, which has kept no room for the flows that stayed here.
pub fn cut_earlier_visits(cx: &mut Context) {
    if cx.host.tenant.and_then(|it| it.balancers.as_ref()).is_some_and(|it| it.has_limits()) {
        let now = cx.host.now;
        let is_open = |Found { flow, .. }: &Found| {
            is_limited(flow, cx) && !flow.is_expired(now) && !flow.proto.is_cut()
        };
        for found in Vec::from_iter(cx.host.flows.of_from(cx.index, 0).filter(is_open)) {
            cx.host.flows.update(&found, &found.flow.awaiting_room(now));
        }
    }
}

/// What to import in place of an earlier host's flow. One that has been counted replaces a copy that is cut.
pub fn admit(flow: Flow, cx: &mut Context) -> Flow {
    if !is_limited(&flow, cx) || flow.proto.is_cut() {
        return flow;
    }
    match cx.host.flows.find_translated(cx.index, &flow.original, cx.host.now) {
        Some(held) if !held.flow.proto.is_cut() => flow,
        _ if cx.ownership().is_uncounted => flow.awaiting_room(cx.host.now),
        Some(held) if held.flow.is_same(&Flow { port_index: cx.index, ..flow }) => {
            cx.host.flows.remove(held);
            flow
        }
        _ => flow,
    }
}
