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
    lateness: Lateness,
}

/// What the gateways have answered since a packet was sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Lateness {
    #[default]
    None,
    /// A query of another host.
    Crossed,
    /// A query under the same binding.
    Overtaken,
}

impl World {
    /// A host translates a packet. One that the guest has left had it queued until now.
    pub(super) fn send(&mut self, flow: Flow, cx: &Context) -> Packet {
        self.hosts[usize::from(cx.me)].send(flow);
        self.has_sent = true;
        let left = self.left.filter(|_| cx.me != self.guest.host);
        let lateness = left.map(|(_, lateness)| lateness).unwrap_or_default();
        Packet { flow, sender: cx.me, rank: self.rank(cx), lateness }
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
        let is_unplaced = self.host(cx.me).own.stay.is_some_and(|stay| stay.is_unplaced);
        let is_closed = is_unplaced && !cx.setup.is_tcp() && cx.setup.has(Rule::Crossed);
        let is_crossed = |sender| is_closed && sender != cx.me;
        if let Some(packet) =
            self.straggler.as_mut().filter(|it| it.lateness != Lateness::Overtaken)
        {
            packet.lateness = match packet.rank == rank && cx.setup.has(Rule::Overtaken) {
                true => Lateness::Overtaken,
                false if is_crossed(packet.sender) => Lateness::Crossed,
                false => Lateness::None,
            };
        }
        if let Some((device, lateness)) = &mut self.left {
            *lateness = if is_crossed(device.host) { Lateness::Crossed } else { Lateness::None };
        }
        let ended = self.hosts[usize::from(cx.me)].on_reports(&self.gateways, cx);
        self.gateways.forget(ended);
    }

    /// A gateway passes the packet to the outside, or refuses it.
    pub(super) fn forward(&mut self, packet: Packet, setup: &Setup) -> Result<(), Harm> {
        if !self.is_passed(packet, setup) {
            return Ok(());
        }
        let flow = packet.flow;
        self.check_packet(flow)?;
        self.spent.connections += u8::from(!self.live.contains(flow));
        self.live = self.live | flow.into();
        if setup.is_tcp() {
            self.gateways.carry_syn(flow);
        } else {
            self.gateways.carry_datagram(flow);
            let others = (0..).zip(&mut self.hosts).filter(|(host, _)| *host != packet.sender);
            others.for_each(|(_, host)| host.note_later_datagram(flow));
        }
        Ok(())
    }

    fn is_passed(&self, Packet { flow, rank, lateness, .. }: Packet, setup: &Setup) -> bool {
        let is_fenced = lateness == Lateness::Overtaken || self.is_fenced(rank, setup);
        !is_fenced && (lateness != Lateness::Crossed || self.gateways.record.contains(flow))
    }

    pub(super) fn is_fenced(&self, rank: Rank, setup: &Setup) -> bool {
        rank < self.gateways.fence && setup.has(Rule::Fence)
    }
}
