//! What the fair queue needs to know of a frame that must wait.

use meshgate_model::ObjectRef;
use meshgate_wire::packet::{FlowKey, vlan};

use crate::{
    Host,
    overload::{Clue, Way},
};

impl Host {
    /// Whether a frame from or to a local port is of an open flow. It checks nothing, and is good only for choosing a lane.
    pub fn clue_of(&self, port: ObjectRef, way: Way, frame: &[u8]) -> Clue {
        let (flows, now) = (&self.executor.flows, self.executor.now);
        let has_flow = |key: &FlowKey| {
            let local = self.executor.ports.find(port)?;
            let found = match way {
                Way::FromPort => flows.find(local.index(), key, now),
                _ => (flows.find(local.index(), &key.reversed(), now))
                    .or_else(|| flows.find_translated(local.index(), key, now))
                    // A middlebox hands the VM's own datagram back.
                    .or_else(|| flows.find(local.index(), key, now)),
            };
            // A tagged frame from a VM is a subport's, or has no flow.
            let needs_flow = local.config.as_ref()?.is_stateful()
                && (way != Way::FromPort || vlan::is_untagged(frame));
            (found.is_some() || needs_flow).then_some(found.is_some())
        };
        Clue::of_frame(frame, way, has_flow)
    }
}
