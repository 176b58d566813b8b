//! Picks the firewall's verdicts that a tenant's logs select, within each project's rate.

use std::time::Duration;

use meshgate_model::ObjectRef;
use meshgate_wire::packet::{FlowKey, PacketMeta, Transport};

use super::{
    commit::FlowUpdate,
    config::Config,
    queue::Entry,
    view::{Frame, HostView},
};
use crate::{
    DropReason, FirewallEvent,
    conntrack::{Flow, Side},
    ports::LocalPorts,
    tables::RemoteEndpoint,
};

/// Of one project on one host.
const LINES_PER_SECOND: usize = 100;

/// A verdict at a port whose tenant has logs.
#[derive(Clone, Copy)]
pub struct Decision {
    port: ObjectRef,
    sender: Side,
    packet: FlowKey,
    /// `None` if the packet was dropped.
    opened: Option<Flow>,
}

#[inline]
pub fn has_logs(config: &Config, port: ObjectRef) -> bool {
    config.tenants.get(&port.tenant).is_some_and(|it| it.logs.is_some())
}

/// `None` unless a port's own firewall has dropped the packet.
pub fn denial(
    host: &HostView,
    (entry, frame): (&Entry, &Frame),
    reason: DropReason,
) -> Option<Decision> {
    use DropReason::{EgressDenied, IngressDenied, NoFlow};
    let (port, sender) = match *entry {
        _ if !matches!(reason, EgressDenied | IngressDenied | NoFlow) => return None,
        Entry::Vm { port, .. } => (port, Side::Vm),
        Entry::Wire { port, .. } => (port, Side::Peer),
        Entry::Port { header, .. } => {
            let side = if header.marks.is_handed_back() { Side::Vm } else { Side::Peer };
            (ObjectRef { tenant: header.tenant, id: header.destination.port }, side)
        }
        Entry::Tunnel { .. } | Entry::Unproved(_) | Entry::Message { .. } => return None,
    };

    let packet = frame.packet().filter(|_| has_logs(host.config, port))?.key();
    Some(Decision { port, sender, packet, opened: None })
}

/// A stateless port logs each packet but the later segments of TCP.
pub fn acceptance(host: &HostView, update: &FlowUpdate, meta: &PacketMeta) -> Option<Decision> {
    let view = host.active_view(update.port).ok()?;
    let flow = match meta.transport {
        _ if !view.port.is_stateless => *update.ct_state.flow().filter(|_| update.is_new())?,
        Transport::Tcp(tcp) if !tcp.flags.is_opening() => return None,
        _ => view.lone_flow((update.side, update.peer), meta, &update.ct_state)?,
    };

    Some(Decision { port: update.port, sender: update.side, packet: meta.key, opened: Some(flow) })
}

impl Decision {
    /// Its line, if a log selects it. That is an error beyond its project's rate.
    pub fn line(
        self,
        config: &mut Config,
        ports: &LocalPorts,
        now: Duration,
    ) -> Option<Result<FirewallEvent, Skipped>> {
        let (Self { port, sender, packet, .. }, opened) = (self, self.opened.as_ref());
        let tenant = config.tenants.for_bookkeeping(port.tenant)?;
        let config = ports.find(port)?.config.as_ref().filter(|it| it.port_security)?;
        let remote_groups = opened.map_or_else(Vec::new, |flow| {
            tenant.groups_of(port.id, flow.peer, flow.sent_by(Side::Vm).destination).into_owned()
        });
        let allows = |flow: &Flow, group| {
            let ((direction, service), address) =
                (flow.asked_for(), flow.sent_by(Side::Vm).destination);
            let other = RemoteEndpoint { address, groups: &remote_groups };
            tenant.rules.allow(&[group], direction, other, service)
        };
        let (is_accepted, has_decided) =
            (opened.is_some(), |group| opened.is_none_or(|it| allows(it, group)));
        let log =
            tenant.logs.as_ref()?.find((port.id, &config.groups), is_accepted, has_decided)?;
        let logs = tenant.logs.as_mut()?;
        let log = logs.shown_as(log).unwrap_or(ObjectRef { id: log, ..port }.uuid());
        let budget =
            logs.budgets.entry(config.detail.as_ref().and_then(|it| it.guest)).or_default();
        let port = config.imported().unwrap_or(port.uuid());
        if !budget.rate.take(1, LINES_PER_SECOND, LINES_PER_SECOND, now) {
            budget.skipped += 1;
            return Some(Err(Skipped));
        }
        let (is_egress, skipped) = (sender == Side::Vm, std::mem::take(&mut budget.skipped));
        Some(Ok(FirewallEvent { port, log, is_accepted, is_egress, packet, skipped }))
    }
}

pub struct Skipped;
