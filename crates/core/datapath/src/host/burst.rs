//! How a [burst](crate::burst) leaves a host.

use meshgate_model::{HostRef, ObjectRef};
use meshgate_wire::{
    offload::{Burst, Framing},
    tunnel::{Header, Recipient},
};

use super::{config::Config, output::Output};
use crate::{Counter, Sink};

/// Each is for the frame of the packet in hand, and gives `None` unless that has left with its tail.
impl Output {
    #[inline]
    pub fn deliver_burst(
        &mut self,
        port: ObjectRef,
        head: &[u8],
        sink: &mut dyn Sink,
    ) -> Option<()> {
        let burst = Burst::led_by(head, Framing::Ethernet, self.admission.tail())?;
        sink.deliver_burst(port, burst).then(|| self.count_burst(Counter::VmSent))
    }

    /// This one takes a frame without a tail too, so that the worker seals that as well.
    #[inline]
    pub fn tunnel_burst(
        &mut self,
        config: &Config,
        (to, header): (HostRef, &Header),
        head: &[u8],
        sink: &mut dyn Sink,
    ) -> Option<()> {
        let burst = Burst::led_by(head, Framing::Ethernet, self.admission.tail());
        // An objection may need a trailer.
        let is_bare = |_| !header.objects_to_data();
        burst.map_or(header.objection.is_none(), is_bare).then_some(())?;
        let (tunnel, keys) = sink.burst_tunnel().zip(config.keys(header.tenant))?;
        let (now, count) =
            (self.admission.now(), burst.map_or(1, |it| usize::from(it.tail().segments) + 1));
        let header = Header { timestamps: self.endpoint.peers.timestamps(to.id, now), ..*header };
        let is_gateway = config.fleet.gateways.contains_key(&to.id);
        let recipient = Recipient { id: to.id, is_gateway };
        let sealer = self.endpoint.sealer(recipient, keys, (&header, head, count), now).ok()?;
        if let Some(burst) = burst {
            tunnel.send_burst(to.tunnel, sealer, burst);
            self.count_burst(Counter::TunnelSent);
        } else {
            tunnel.send_frame(to.tunnel, sealer, head);
            self.stats.count(Counter::TunnelSent);
        }
        Some(())
    }

    pub fn burst_to_wire(
        &mut self,
        wire: crate::Wire,
        head: &[u8],
        sink: &mut dyn Sink,
    ) -> Option<()> {
        let burst = Burst::led_by(head, Framing::Ethernet, self.admission.tail())?;
        sink.send_burst_to_wire(wire, burst).then(|| self.count_burst(Counter::WireSent))
    }

    fn count_burst(&mut self, counter: Counter) {
        self.stats.add(counter, self.admission.send_tail() + 1);
    }
}
