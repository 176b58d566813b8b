//! Whether a gateway's machine really forwards a tenant's packet, which its routing table does not show.
//!
//! Probes are written to the TUN device. They take the route and pass the firewall as a tenant's packets do, and a
//! [trap](super::trap) takes them just before they would leave the machine.

use std::{
    io::{self, IoSlice},
    net::IpAddr,
    sync::Arc,
};

use meshgate_wire::{
    offload::VIRTIO_BYTES,
    packet::{IpHeader, protocol},
};

use super::{
    DeviceFile,
    trap::{TOKEN_AT, Trap},
};

/// The machine forwards nothing once the probes of this many rounds in a row are lost.
const MISSES_ALLOWED: u32 = 3;

/// A firewall may forbid much on purpose, so it is enough that one of these passes: a datagram to
/// port 53, and a SYN to port 443. Each has all that comes before the token.
const PROBES: [(u8, [u8; TOKEN_AT as usize]); 2] = [
    (protocol::UDP, [255, 255, 0, 53, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]),
    (protocol::TCP, [255, 255, 1, 187, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 255, 255, 0, 0, 0, 0]),
];

/// Just enough for this machine to forward it.
const TTL: u8 = 2;

/// The check of one version of IP.
pub struct Forwarding {
    tun: Arc<DeviceFile>,
    /// It is set for the first probe.
    trap: Option<io::Result<Trap>>,
    /// How many rounds of probes were written since one was last caught.
    misses: u32,
}

impl Forwarding {
    pub fn new(tun: Arc<DeviceFile>) -> Self {
        Self { tun, trap: None, misses: 0 }
    }

    /// Looks whether the last probes have passed, and writes the next. The kernel must have a route for them.
    pub fn complaint(&mut self, source: IpAddr, destination: IpAddr) -> Option<String> {
        let set = || {
            Trap::set(source.is_ipv4()).inspect_err(|error| {
                tracing::warn!(%error, "cannot test this machine's firewall; that takes CAP_NET_ADMIN, and nftables of Linux 5.12");
            })
        };
        let trap = self.trap.get_or_insert_with(set).as_ref().ok()?;
        let misses = if trap.has_caught().ok()? { 0 } else { self.misses };
        self.misses = misses.saturating_add(1);
        for (protocol, header) in PROBES {
            let mut packet = vec![0; VIRTIO_BYTES];
            IpHeader { source, destination, protocol, ttl: TTL }
                .write(&mut packet, &[&header, &trap.token]);
            // A probe that the device refuses is lost, as a tenant's packet would be.
            let _ = self.tun.medium.write(&[IoSlice::new(&packet)]);
        }
        (misses >= MISSES_ALLOWED).then(|| {
            format!("the machine's firewall forwards nothing from {source} to the outside (such as to {destination})")
        })
    }
}
