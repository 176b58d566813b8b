//! Whose QoS policy holds for a packet between a VM and the outside.

use meshgate_model::Id;
use meshgate_wire::packet::FlowKey;

use super::{CtState, View, nat};
use crate::conntrack::Side;

/// A floating IP or a router that has a policy.
#[derive(Clone, Copy, Debug)]
pub struct PublicLimit {
    pub user: Id,
    /// Other hosts may carry its packets too.
    pub is_shared: bool,
}

impl View<'_> {
    /// `key` is not yet translated.
    pub fn public_limit(
        &self,
        side: Side,
        key: &FlowKey,
        ct_state: &CtState,
    ) -> Option<PublicLimit> {
        let address = match (side, ct_state) {
            (Side::Peer, _) => key.destination,
            (Side::Vm, &CtState::Fragment(address)) => address,
            (Side::Vm, _) => ct_state.flow().map_or(key.source, |it| it.translated(side).source),
        };
        if let Some(user) = self.tenant.qos.floating_ip(address) {
            let mut own = self.port.detail.iter().flat_map(|it| &it.floating);
            return Some(PublicLimit { user, is_shared: own.all(|it| it.public != address) });
        }
        let of_balancer = || {
            let (service, _) = self.member_of(ct_state.flow()?)?;
            self.tenant.router_of_balancer(service.balancer, address)
        };
        let user = nat::router_with(self, address)
            .or_else(|| self.tenant.router_of_prefix(address))
            .or_else(of_balancer)?;
        self.tenant.qos.policy_of_user(user).map(|_| PublicLimit { user, is_shared: true })
    }
}
