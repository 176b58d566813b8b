//! How the agent decrypts the datagrams of a burst by itself.

use meshgate_wire::tunnel::{PacketKey, Sealed};

use crate::{Counter, Host, burst, host::output::Output};

impl Host {
    /// The key with which the agent may decrypt this datagram itself, and those that have the same header.
    pub fn key_for(&mut self, sealed: &Sealed) -> Option<PacketKey> {
        let config = &self.executor.config;
        let own = config.id().zip(config.keys(sealed.claimed().tenant))?;
        burst::key_for(&mut self.executor.output.endpoint, own, sealed)
    }

    /// Extends the proof of a datagram that has just been [authenticated](Self::authenticate) to the `count` after it,
    /// which the agent has decrypted. If that fails, each must be authenticated by itself.
    pub fn accept_tail(&mut self, head: &Sealed, count: u16) -> bool {
        let Output { endpoint, stats, .. } = &mut self.executor.output;
        let is_accepted = burst::accept_tail(endpoint, head, count);
        stats.add(Counter::TunnelReceived, if is_accepted { count } else { 0 });
        is_accepted
    }
}
