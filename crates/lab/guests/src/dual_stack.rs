//! Which calls go over IPv6, and with which addresses.
//!
//! Guests and the oracle name every end by its IPv4 address. Only the bytes of an IPv6 packet have the
//! [counterparts](meshgate_workload::Plan::ipv6), and the oracle checks all 128 bits of those on arrival.

use meshgate_workload::{BLOCKED_PORT, ROUTED_RANGE, route_of};

use crate::{
    call::Call,
    packet::{Segment, ipv6::Ends},
    world::World,
};

impl World {
    /// The call in the version of the rule or route that it needs. If both versions would do, `prefers_ipv6` chooses.
    pub fn choose_version(&self, mut call: Call, prefers_ipv6: impl FnOnce() -> bool) -> Call {
        let plan = &self.plan;
        let Some(vm) = call.vms().next().filter(|_| plan.is_dual_stack()) else { return call };
        let (tenant, port) = (plan.vm(vm).tenant, call.dialled.port());
        let route = route_of(call.address()).filter(|_| ROUTED_RANGE.contains(&call.address()));
        call.is_ipv6 = match route.or(plan.tenant(tenant).rule_of(port)) {
            _ if call.is_dnat() || call.needs_gateway() && !plan.has_public_ipv6(tenant) => false,
            // The egress rules that changes add are for IPv4.
            _ if (1..BLOCKED_PORT).contains(&port) => false,
            Some(index) => plan.is_ipv6(tenant, index.into()),
            None => prefers_ipv6(),
        };
        call
    }

    /// The addresses that the segment has on the wire. `None` if it is IPv4.
    #[inline]
    pub fn ipv6_ends(&self, segment: &Segment) -> Option<Ends> {
        let mark = segment.is_ipv6.then_some(&segment.mark)?;
        let tenant = self.tenant(mark.caller).or(self.tenant(mark.callee))?;
        Some([segment.source, segment.destination].map(|end| self.plan.ipv6(tenant, *end.ip())))
    }
}
