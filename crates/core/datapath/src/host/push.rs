//! Tells every gateway of each source NAT flow, so that any of them can take its replies.

use meshgate_wire::tunnel::{Header, Kind};

use super::Host;
use crate::{
    Sink,
    flows::{Flow, Millis, NatKind},
};

const PUSH_GAP: Millis = 30_000;

impl Host {
    /// Pushes a known flow again, on its first packet in each [`PUSH_GAP`] of its own.
    pub(super) fn refresh(&mut self, flow: &Flow, sink: &mut dyn Sink) {
        let phase = Millis::from(flow.tuple.source_port) % (PUSH_GAP / 1_000) * 1_000;
        let now = self.now - self.now.saturating_sub(flow.seen) % 1_000;
        if (flow.seen + phase) / PUSH_GAP != (now + phase) / PUSH_GAP {
            self.push(flow, sink);
        }
    }

    /// It does not wait for an answer, so a reply can overtake it.
    pub(super) fn push(&mut self, flow: &Flow, sink: &mut dyn Sink) -> Option<()> {
        let tuple = flow.public_tuple().filter(|_| flow.nat_kind() == Some(NatKind::Source))?;
        let local = self.ports.get(flow.owner)?;
        let (id, source) = (local.custody.port.tenant, local.end());
        let tenant = self.tenants.get(&id)?;
        let (sender, version) = (self.id()?, tenant.version);
        let header =
            Header { kind: Kind::State, tenant: id, source, sender, version, ..Header::default() };
        let (secret, payload) = (tenant.secret?, tuple.to_bytes());
        for (&id, &tunnel) in &self.fleet.gateways {
            self.outlet.stats.state_messages_sent += 1;
            let to = meshgate_model::HostRef { id, tunnel };
            self.outlet.tunnel(to, header, &secret, &payload, sink);
        }
        Some(())
    }
}
