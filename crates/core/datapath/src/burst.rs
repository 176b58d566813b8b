//! What hosts and gateways alike do for a [`Burst`].
//!
//! The agent passes only its head, with the tail in its [`Arrival`](crate::Arrival). No stage knows of that.
//! If the head then leaves at once, the sink is given the burst in its place, and sends every segment. Otherwise
//! the agent passes the other segments one by one.

use std::net::SocketAddr;

use meshgate_model::HostId;
use meshgate_wire::{
    offload::Burst,
    tunnel::{Endpoint, Kind, PacketKey, Sealed, Sealer, TenantKeys},
};

/// The way to other agents, for a worker that seals by itself once it has given up the lock.
pub trait BurstTunnel {
    /// Sends one frame.
    fn send_frame(&mut self, to: SocketAddr, sealer: Sealer, frame: &[u8]);

    /// Sends every segment of the burst in hand.
    fn send_burst(&mut self, to: SocketAddr, sealer: Sealer, burst: Burst);
}

/// The key with which a worker may decrypt this datagram, and those with the same header.
pub(crate) fn key_for(
    endpoint: &mut Endpoint,
    (me, keys): (HostId, &TenantKeys),
    sealed: &Sealed,
) -> Option<PacketKey> {
    let header = Some(sealed.claimed()).filter(|it| it.kind == Kind::Data)?;
    endpoint.keys.receiving((me, header.sender), keys, sealed.key()).ok().cloned()
}

/// Whether the `count` authentic datagrams that follow an accepted one are all first copies. If so, they are accepted.
pub(crate) fn accept_tail(endpoint: &mut Endpoint, head: &Sealed, count: u16) -> bool {
    count == 0 || endpoint.peers.accept_following(head.claimed(), head.salt(), count.into())
}
