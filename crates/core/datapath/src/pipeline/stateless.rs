//! The ACL of a port in stateless groups: each packet is judged as if it opened a connection.
//!
//! Such a port has flows only where NAT or a load balancer needs them, and those permit nothing.

use meshgate_model::Id;
use meshgate_wire::packet::{PacketMeta, Transport};

use super::{CtState, View, acl};
use crate::{
    DropReason,
    conntrack::{Flow, Side},
};

impl View<'_> {
    /// The connection that stateless rules take a packet for. `None` for a later fragment, which follows its first.
    pub fn lone_flow(
        &self,
        (side, peer): (Side, Id),
        meta: &PacketMeta,
        ct_state: &CtState,
    ) -> Option<Flow> {
        let mut flow = Flow { peer, ..Flow::new(self.port_index, side, meta.key, self.now) };
        match meta.transport {
            Transport::LaterFragment => return None,
            Transport::Icmp { kind, code } | Transport::IcmpError { kind, code } => {
                flow.opening = u16::from_be_bytes([kind, code]);
            }
            Transport::Tcp(_) | Transport::Udp | Transport::Other => {}
        }
        // Rules see it as the VM does. An ICMP error from a router on the way keeps its source.
        if let Some(tracked) = ct_state.flow().filter(|_| side == Side::Peer)
            && tracked.sent_by(side).source == meta.key.source
        {
            flow.reply = *tracked.sent_by(Side::Vm);
        }
        Some(flow)
    }
}

/// Passes any packet of a port that is not stateless.
#[inline]
pub fn check(
    view: &View,
    from: (Side, Id),
    meta: &PacketMeta,
    ct_state: &CtState,
) -> Result<(), DropReason> {
    if view.port.is_stateless { judge(view, from, meta, ct_state) } else { Ok(()) }
}

#[inline(never)]
fn judge(
    view: &View,
    from: (Side, Id),
    meta: &PacketMeta,
    ct_state: &CtState,
) -> Result<(), DropReason> {
    let Some(flow) = view.lone_flow(from, meta, ct_state) else { return Ok(()) };
    acl::require(view, &flow, &view.groups_of(flow.peer, flow.sent_by(Side::Vm).destination))
}

#[cfg(test)]
mod tests {
    use crate::pipeline::fixture::*;

    #[test]
    fn each_packet_needs_a_rule_and_only_nat_keeps_a_flow() {
        #[rustfmt::skip]
        let steps = [
            (VM, "S 10.0.0.5:1 10.0.1.5:80", "untracked"),
            (ROUTED, "SA 10.0.1.5:80 10.0.0.5:1", "ingress_denied"),
            (ROUTED, "A 10.0.1.5:7 10.0.0.5:22", "untracked"),
            (VM, "A 10.0.0.5:22 10.0.1.5:7", "egress_denied"),

            (VM, "S 10.0.0.5:1 198.51.100.1:80", "new 203.0.113.1:1024 198.51.100.1:80"),
            (OUTSIDE, "SA 198.51.100.1:80 203.0.113.1:1024", "ingress_denied"),
            (VM, "S 10.0.0.5:22 198.51.100.2:80", "new 203.0.113.1:1024 198.51.100.2:80"),
            (OUTSIDE, "SA 198.51.100.2:80 203.0.113.1:1024", "established 198.51.100.2:80 10.0.0.5:22"),

            (OUTSIDE, "S 198.51.100.1:7 203.0.113.2:2222", "new 198.51.100.1:7 10.0.0.5:22"),
            (VM, "SA 10.0.0.5:22 198.51.100.1:7", "egress_denied"),
        ];
        let mut fixture = Fixture::new();
        fixture.port.is_stateless = true;
        for (sender, text, expected) in steps {
            let outcome = match sender {
                VM => fixture.send(ROUTER, text),
                _ => fixture.receive(sender, text),
            };
            assert_eq!(outcome, expected, "{text}");
        }
    }
}
