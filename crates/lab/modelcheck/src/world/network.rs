//! What passes between the hosts and the gateways: pulls, queries and the guest's packets.

use super::{Harm, World};
use crate::{
    Rule, Setup,
    flows::Flow,
    host::Context,
    store::{HostId, Rank},
};

/// On its way from a host to a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Packet {
    flow: Flow,
    sender: HostId,
    rank: Rank,
    /// The gateways have answered a query under the same binding since it was sent.
    is_overtaken: bool,
}

impl World {
    /// A host translates a packet. One that the guest has left had it queued until now.
    pub(super) fn send(&mut self, flow: Flow, cx: &Context) -> Packet {
        self.hosts[usize::from(cx.me)].send(flow);
        self.has_sent = true;
        Packet { flow, sender: cx.me, rank: self.rank(cx), is_overtaken: false }
    }

    pub(super) fn pull(&mut self, of: HostId, is_answered: bool, cx: &Context) {
        let (asker, asked) = (self.host(cx.me), self.host(of));
        let Some(pull) = asker.pull(of, cx) else { return };
        let their_cx = self.context(of, cx.setup);
        // As `host/control.rs` has it, a host that cannot be sure stays silent.
        let may_have_forgotten = asked.is_unconfirmed && asked.version < asker.version;
        if may_have_forgotten || their_cx.config.epoch > cx.config.epoch {
            return;
        }
        let answer = self.hosts[usize::from(of)].on_pull(pull, &their_cx);
        // Only a fault can make a host forget this, so without any it would only add states.
        if let Some(successor) = pull.freeze.filter(|_| answer.is_some() && cx.setup.faults > 0) {
            self.yielded[usize::from(of)] = (cx.config.epoch, successor);
        }
        if let Some(holding) = answer.filter(|_| is_answered) {
            self.hosts[usize::from(cx.me)].on_answer(of, pull, holding, cx);
        }
    }

    pub(super) fn ask_gateways(&mut self, cx: &Context) {
        let rank = self.rank(cx);
        if self.is_fenced(rank, cx.setup) {
            return;
        }
        self.gateways.fence = rank;
        if let Some(packet) = &mut self.straggler {
            packet.is_overtaken |= packet.rank == rank && cx.setup.has(Rule::Overtaken);
        }
        self.hosts[usize::from(cx.me)].clear_doubt(self.gateways.used_up_to, cx);
        self.hosts[usize::from(cx.me)].note_traffic(self.gateways.used_up_to, cx);
        if !self.host(cx.me).needs_reports(cx) {
            return;
        }
        let ended = self.hosts[usize::from(cx.me)].on_reports(&self.gateways, cx);
        self.gateways.forget(ended);
    }

    /// A gateway passes the packet to the outside, or refuses it.
    pub(super) fn forward(&mut self, packet: Packet, setup: &Setup) -> Result<(), Harm> {
        if packet.is_overtaken || self.is_fenced(packet.rank, setup) {
            return Ok(());
        }
        let flow = packet.flow;
        self.check_packet(flow)?;
        self.spent.connections += u8::from(!self.live.contains(flow));
        self.live = self.live | flow.into();
        // Only a reboot makes a host ask for this, so without a fault it would only add states.
        if setup.faults > 0 {
            self.gateways.used_up_to = self.gateways.used_up_to.max(packet.rank.1);
        }
        if setup.is_tcp() {
            self.gateways.carry_syn(flow);
        } else {
            self.gateways.carry_datagram(flow);
            let others = (0..).zip(&mut self.hosts).filter(|(host, _)| *host != packet.sender);
            others.for_each(|(_, host)| host.note_later_datagram(flow));
        }
        Ok(())
    }

    pub(super) fn is_fenced(&self, rank: Rank, setup: &Setup) -> bool {
        rank < self.gateways.fence && setup.has(Rule::Fence)
    }
}
