//! What a stage may read.

use super::{
    balancer::Balancer, broadcast::Replicator, contact::Contact, gate::Gate, gateways::Gateways,
    neighbours::Neighbours, queue::Queues, view::HostView,
};
use crate::recovery::Renewals;

/// The host's tables, and the state of each feature that has a say in a verdict.
#[derive(Clone, Copy)]
pub struct StageView<'a> {
    pub host: HostView<'a>,
    pub gate: &'a Gate,
    pub contact: &'a Contact,
    pub gateways: &'a Gateways,
    pub queues: &'a Queues,
    pub replicator: &'a Replicator,
    pub renewals: &'a Renewals,
    pub neighbours: &'a Neighbours,
    pub balancer: &'a Balancer,
}

impl<'a> std::ops::Deref for StageView<'a> {
    type Target = HostView<'a>;

    #[inline(always)]
    fn deref(&self) -> &HostView<'a> {
        &self.host
    }
}
