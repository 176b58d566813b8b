//! Reports the firewall's verdicts that a tenant's logs select.

use meshgate_model::ObjectRef;
use meshgate_wire::{
    packet::{FlowKey, PacketMeta, Transport},
    tunnel::Kind,
};

use super::Executor;
use crate::{
    Counter, DropReason, FirewallEvent, Sink,
    conntrack::{Flow, Side},
    host::{commit::FlowUpdate, queue::Entry, view::Frame},
    pipeline::{Heard, Lag},
    tables::RemoteEndpoint,
};

/// Of one project on one host.
const LINES_PER_SECOND: usize = 100;

impl Executor {
    pub(super) fn log_denial(
        &mut self,
        (entry, frame): (&Entry, &Frame),
        reason: DropReason,
        sink: &mut dyn Sink,
    ) {
        use DropReason::{EgressDenied, IngressDenied, NoFlow};
        let at = match *entry {
            _ if !matches!(reason, EgressDenied | IngressDenied | NoFlow) => return,
            Entry::Vm { port, .. } => (port, Side::Vm),
            Entry::Wire { port, .. } => (port, Side::Peer),
            Entry::Port { header, .. } => {
                let side = if header.marks.is_handed_back() { Side::Vm } else { Side::Peer };
                (ObjectRef { tenant: header.tenant, id: header.destination.port }, side)
            }
            Entry::Tunnel { .. } | Entry::Unproved(_) => return,
        };
        if let Some(packet) = frame.packet().filter(|_| self.has_logs(at.0))
            && self.is_senders_verdict(at.0, (entry, frame), reason) != Some(true)
        {
            self.log_verdict(at, packet.key(), None, sink);
        }
    }

    /// Whether the port itself would have passed a packet, which the rules of its sender have refused here.
    #[cold]
    fn is_senders_verdict(
        &self,
        port: ObjectRef,
        (entry, frame): (&Entry, &Frame),
        reason: DropReason,
    ) -> Option<bool> {
        let Entry::Port { header, .. } = entry else { return None };
        let (host, link, meta) = (self.view(), frame.link?, frame.packet()?.meta());
        let view = host.active_view(port).ok()?;
        Some(match header.kind {
            Kind::Replicated => reason == DropReason::EgressDenied,
            _ if header.marks.is_handed_back() => {
                view.handed_back(header.source.port, link, &meta).is_ok()
            }
            _ => view.receive(Heard::of(header, link, Lag::Level), link, &meta).is_ok(),
        })
    }

    #[inline]
    pub(super) fn has_logs(&self, port: ObjectRef) -> bool {
        self.config.tenants.get(&port.tenant).is_some_and(|it| it.logs.is_some())
    }

    /// A stateless port logs each packet but the later segments of TCP.
    #[cold]
    pub(super) fn log_acceptance(
        &mut self,
        update: &FlowUpdate,
        meta: &PacketMeta,
        sink: &mut dyn Sink,
    ) -> Option<()> {
        let host = self.view();
        let view = host.active_view(update.port).ok()?;
        let flow = match meta.transport {
            _ if !view.port.is_stateless => *update.ct_state.flow().filter(|_| update.is_new())?,
            Transport::Tcp(tcp) if !tcp.flags.is_opening() => return None,
            _ => view.lone_flow((update.side, update.peer), meta, &update.ct_state)?,
        };
        self.log_verdict((update.port, update.side), meta.key, Some(&flow), sink)
    }

    /// A packet that has not `opened` a flow was dropped.
    #[cold]
    fn log_verdict(
        &mut self,
        (port, sender): (ObjectRef, Side),
        packet: FlowKey,
        opened: Option<&Flow>,
        sink: &mut dyn Sink,
    ) -> Option<()> {
        let config = self.ports.find(port)?.config.as_ref().filter(|it| it.port_security)?;
        let tenant = self.config.tenants.get_mut(&port.tenant)?;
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
        if !budget.rate.take(1, LINES_PER_SECOND, LINES_PER_SECOND, self.output.admission.now()) {
            budget.skipped += 1;
            self.output.stats.count(Counter::FirewallLogSkipped);
            return None;
        }
        let (is_egress, skipped) = (sender == Side::Vm, std::mem::take(&mut budget.skipped));
        sink.log_firewall(FirewallEvent { port, log, is_accepted, is_egress, packet, skipped });
        Some(())
    }
}
