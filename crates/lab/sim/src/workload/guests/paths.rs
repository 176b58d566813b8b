//! Calls along static routes and port forwardings, and those that need the rule for all egress.

use std::net::SocketAddrV4;

use meshgate_model::ObjectRef;
use rand::{Rng, rngs::SmallRng};

use super::{Guests, Party, connection::OUTSIDE_SERVER};
use crate::{
    scenario::RandomExt,
    workload::{
        FIRST_OPEN_PORT, OPEN_PORT, Protocol, State, TOGGLED_PORT,
        paths::{FORWARDED_PORTS, ROUTED, floating_ip},
    },
};

impl Guests {
    pub(super) fn any_call_on_a_path(
        &self,
        random: &mut SmallRng,
    ) -> Option<(Party, SocketAddrV4, Protocol)> {
        let vm = Some(random.pick(self.vms())?);
        let service = random.among([OPEN_PORT, OPEN_PORT, FIRST_OPEN_PORT, TOGGLED_PORT]);
        let (client, address, port) = match random.random_range(0..5) {
            0 => (vm, OUTSIDE_SERVER, FIRST_OPEN_PORT),
            1 | 2 => (vm, random.among(ROUTED), service),
            _ => (
                random.among([None, None, vm]),
                floating_ip(random.random_range(0..2)),
                random.random_range(FORWARDED_PORTS),
            ),
        };
        Some((
            client,
            SocketAddrV4::new(address, port),
            random.among([Protocol::Tcp, Protocol::Udp]),
        ))
    }
}

/// A VM's calls to the addresses that routes lead to other VMs, each with that VM.
pub(super) fn permitted_calls(
    vm: ObjectRef,
    state: &State,
) -> impl Iterator<Item = (ObjectRef, std::net::Ipv4Addr)> {
    let call = move |to| Some((ObjectRef { id: state.next_hops(to).next()??, ..vm }, to));
    ROUTED.into_iter().filter_map(call).filter(move |it| it.0 != vm)
}
