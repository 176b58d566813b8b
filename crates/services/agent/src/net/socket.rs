//! A UDP socket that sends in batches.

use std::{
    net::{SocketAddr, UdpSocket},
    path::Path,
    rc::Rc,
};

use anyhow::Context;
use meshgate_sys::udp::{self, Outbox};
use mio::Registry;

use super::{Losses, Rings, Source};

/// Enough for the busiest agent to be off the CPU for tens of milliseconds. Only what is queued
/// takes memory.
const BUFFER_BYTES: usize = 8 << 20;

pub struct Socket {
    /// Shared, so that one datagram can be sent while another is being read.
    socket: Rc<UdpSocket>,
    outbox: Outbox,
    /// What is for their addresses goes through them instead.
    pub rings: Option<Rings>,
    pub losses: Losses,
}

impl Socket {
    pub fn open(
        address: SocketAddr,
        flag: &str,
        source: Source,
        registry: &Registry,
    ) -> anyhow::Result<Self> {
        let socket = udp::bind(address, BUFFER_BYTES)
            .with_context(|| format!("cannot listen on {address}; choose another {flag}"))?;
        if let Err(error) = udp::enable_gro(&socket) {
            tracing::debug!(%error, "this kernel has no UDP GRO");
        }
        source.watch(&socket, registry)?;
        let (outbox, losses) = Default::default();
        Ok(Self { socket: Rc::new(socket), outbox, rings: None, losses })
    }

    /// Takes offers of rings on `path`, if there is one.
    pub fn with_rings(self, path: Option<&Path>, registry: &Registry) -> anyhow::Result<Self> {
        Ok(Self { rings: path.map(|path| Rings::open(path, registry)).transpose()?, ..self })
    }

    /// For reading.
    pub fn handle(&self) -> Rc<UdpSocket> {
        Rc::clone(&self.socket)
    }

    /// Queues a datagram until the next [`flush`](Self::flush), or until the batch is full.
    pub fn send(&mut self, to: SocketAddr, parts: &[&[u8]]) {
        if let Some(had_room) = self.rings.as_mut().and_then(|rings| rings.send(to, parts)) {
            self.losses.send_failed += u64::from(!had_room);
            return;
        }
        self.outbox.push(to, parts);
        if self.outbox.is_full() {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        self.rings.iter_mut().for_each(Rings::flush);
        self.losses.send_failed += self.outbox.flush(&self.socket) as u64;
    }
}
