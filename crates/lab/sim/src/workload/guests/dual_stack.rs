//! The IPv6 calls of dual-stack guests.

use std::net::Ipv4Addr;

use meshgate_model::ObjectRef;
use rand::{Rng, rngs::SmallRng};

use super::{Guests, Party};
use crate::{
    scenario::RandomExt,
    workload::{History, State, ipv6},
};

impl Guests {
    /// A client, and the alias that it calls. A public one may be anyone's by now, or nobody's.
    pub(super) fn any_ipv6_call(
        &self,
        history: &History,
        random: &mut SmallRng,
    ) -> Option<(Party, Ipv4Addr)> {
        let (vm, other) = (random.pick(self.vms()), history.port(random.pick(self.vms())?)?);
        let others = random.pick(ipv6::aliases(other))?;
        let [.., network, end] = others.octets();
        let public = Ipv4Addr::new(100, random.random_range(0..ipv6::PREFIXES), network, end);
        Some(match random.random_range(0..8) {
            0..3 => (vm, others),
            3..5 => (vm, ipv6::OUTSIDE_SERVER),
            5 => (vm, public),
            6 => (None, others),
            _ => (None, public),
        })
    }
}

/// What the config allows: a VM's calls to these peers' private addresses, and calls with the outside.
pub(super) fn permitted_calls(
    vm: ObjectRef,
    peers: impl Iterator<Item = ObjectRef>,
    state: &State,
) -> Vec<([Party; 2], Ipv4Addr)> {
    let private = |peer: ObjectRef| ipv6::aliases(state.port(peer.id)?).find(Ipv4Addr::is_private);
    let mut calls =
        Vec::from_iter(peers.filter_map(|it| Some(([Some(vm), Some(it)], private(it)?))));
    let Some(port) = state.port(vm.id) else { return calls };
    for own in ipv6::aliases(port).filter(|&it| ipv6::is_routed_to(state, port, it)) {
        calls.push(([None, Some(vm)], own));
        if ipv6::source_for(port, ipv6::OUTSIDE_SERVER) == Some(own) {
            calls.push(([Some(vm), None], ipv6::OUTSIDE_SERVER));
        }
    }
    calls
}
