//! A project has ports only on the networks that are shared with it, and there under its own rules.
//! `isolation` keeps one project's public addresses from another's VMs.

use std::collections::BTreeSet;

use meshgate_model::{Id, Object, TenantId};

use super::{Verdict, require};
use crate::{
    Coverage,
    workload::{History, State, sharing::guest_of},
};

/// Agents hold only versions that the store has had, so this covers each packet.
pub fn saved(tenant: TenantId, history: &History, coverage: &mut Coverage) -> Verdict {
    let [.., before, state] = history.since(tenant, Default::default()) else { return Ok(()) };
    // Only the reservation of a released address is down and unbound. It may outlast the share.
    for (id, port) in state.ports().filter(|it| it.1.up || it.1.binding.is_some()) {
        let is_shared = |guest| state.shares.values().any(|it| *it == (port.network, guest));
        require!(
            guest_of(port).is_none_or(is_shared),
            "unshared",
            "{tenant} has the port {id:?} of {:?}",
            guest_of(port)
        );
    }
    if state.shares.len() < before.shares.len() {
        coverage.count("sharing: a share is taken away");
    }
    Ok(())
}

/// Once all has healed, no copy of a group or of a floating IP is stale.
pub fn settled(history: &History, coverage: &mut Coverage) -> Verdict {
    let mut floating = BTreeSet::new();
    for (tenant, state) in history.all_latest() {
        for (id, port) in state.ports() {
            for it in port.detail.iter().flat_map(|it| &it.floating) {
                require!(floating.insert(it.public), "stale-copy", "two ports have {}", it.public);
            }
            let Some(home) = guest_of(port).filter(|_| port.up).and_then(|it| history.latest(it))
            else {
                continue;
            };
            // Every VM is in its project's one group that opens any port.
            let (copied, own) = (
                open_ports(state, |it| port.groups.contains(it)),
                open_ports(home, |it| home.groups.contains(it)),
            );
            require!(
                copied == own,
                "stale-copy",
                "{tenant} opens {copied:?} of {id:?}, and its project {own:?}"
            );
            coverage.count("sharing: a guest has its project's rules");
        }
    }
    Ok(())
}

fn open_ports(state: &State, is_chosen: impl Fn(&Id) -> bool) -> BTreeSet<u16> {
    let port = |it: &Object| match it {
        Object::Rule(rule) if is_chosen(&rule.group) => rule.port_min,
        _ => None,
    };
    state.objects.values().filter_map(|it| port(it)).collect()
}
