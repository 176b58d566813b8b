//! The steps of QoS policies in `meshgate trace`.

use meshgate_model::{Direction, Id, Limit, QosPolicy};
use meshgate_wire::packet::FlowKey;

use super::TraceLog;
use crate::{
    conntrack::Side,
    host::qos::direction_of,
    pipeline::{CtState, View},
};

impl TraceLog {
    pub(super) fn qos(&mut self, view: &View, direction: Direction) {
        self.policy(view.tenant.qos.policy_of(view.port), direction, "the port");
    }

    /// For a packet to or from a gateway.
    pub(super) fn public_qos(
        &mut self,
        view: &View,
        side: Side,
        key: &FlowKey,
        ct_state: &CtState,
    ) {
        let Some(limit) = view.public_limit(side, key, ct_state) else { return };
        let whose = view.tenant.outside_of(limit.user).map_or("the floating IP", |_| "the router");
        self.policy(view.tenant.qos.policy_of_user(limit.user), direction_of(side), whose);
    }

    fn policy(&mut self, policy: Option<(Id, &QosPolicy)>, direction: Direction, whose: &str) {
        let Some((id, policy)) = policy else { return };
        let (limits, dscp) = match direction {
            Direction::Egress => (policy.egress, policy.dscp),
            Direction::Ingress => (policy.ingress, None),
        };
        for (Limit { rate, .. }, unit) in [(limits.bits, "kbit/s"), (limits.packets, "kpps")] {
            if rate > 0 {
                self.add(
                    "qos",
                    format!("beyond {rate} {unit} for {whose} it waits, or is dropped"),
                    Some(id),
                );
            }
        }
        if let Some(dscp) = dscp {
            self.add("qos", format!("its DSCP becomes {dscp}"), Some(id));
        }
    }
}
