//! A gateway's part in [bursts](crate::burst).

use meshgate_model::HostRef;
use meshgate_wire::{
    offload::{Burst, Framing},
    tunnel::{Header, PacketKey, Recipient, Sealed},
};

use super::{Gateway, GatewaySink};
use crate::{Counter, burst};

impl Gateway {
    /// As [`Host::key_for`](crate::Host::key_for).
    pub fn key_for(&mut self, sealed: &Sealed) -> Option<PacketKey> {
        let (keys, _) = self.config.keys(sealed.claimed().tenant).ok()?;
        burst::key_for(&mut self.endpoint, (self.config.id()?, &keys), sealed)
    }

    /// As [`Host::accept_tail`](crate::Host::accept_tail).
    pub fn accept_tail(&mut self, head: &Sealed, count: u16) -> bool {
        burst::accept_tail(&mut self.endpoint, head, count)
    }

    /// `None` unless the packet in hand has left for the outside with its tail.
    #[inline]
    pub(super) fn send_burst_outside(
        &mut self,
        head: &[u8],
        sink: &mut impl GatewaySink,
    ) -> Option<()> {
        let burst = Burst::led_by(head, Framing::Ip, self.admission.tail())?;
        sink.outside_burst(burst).then(|| self.stats.add(Counter::Outbound, burst.tail().segments))
    }

    /// The same towards a host. It takes a frame without a tail too, so that the worker seals that as well.
    #[inline]
    pub(super) fn tunnel_burst(
        &mut self,
        (to, header): (HostRef, Header),
        head: &[u8],
        sink: &mut impl GatewaySink,
    ) -> Option<()> {
        let burst = Burst::led_by(head, Framing::Ethernet, self.admission.tail());
        let is_bare = |_| !header.objects_to_data();
        burst.map_or(header.objection.is_none(), is_bare).then_some(())?;
        let (tunnel, (keys, version)) =
            sink.burst_tunnel().zip(self.config.keys(header.tenant).ok())?;
        let header = Header { sender: self.id()?, version, ..header };
        let (now, count) =
            (self.admission.now(), burst.map_or(1, |it| usize::from(it.tail().segments) + 1));
        let recipient = Recipient { id: to.id, is_gateway: true };
        let sealer = self.endpoint.sealer(recipient, &keys, (&header, head, count), now).ok()?;
        if let Some(burst) = burst {
            tunnel.send_burst(to.tunnel, sealer, burst);
            self.admission.send_tail();
        } else {
            tunnel.send_frame(to.tunnel, sealer, head);
        }
        Some(())
    }
}
