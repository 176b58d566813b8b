//! The UDP socket of emulated VMs or an emulated outside, with the rings that bypass it.

use std::{
    net::{SocketAddr, UdpSocket},
    sync::Arc,
};

use mio::Registry;

use super::Rings;
use crate::{
    Args,
    net::{Losses, Socket, Source},
};

pub struct EdgeSocket {
    socket: Socket,
    /// A datagram for the address of a ring's peer goes through that ring instead.
    pub rings: Option<Rings>,
}

impl EdgeSocket {
    pub fn open(
        address: SocketAddr,
        flag: &str,
        args: &Args,
        registry: &Registry,
    ) -> anyhow::Result<Self> {
        let socket = Socket::open(address, flag, Source::EdgeSocket, registry)?;
        let rings = args.ring_socket.as_deref().map(|path| Rings::open(path, registry));
        Ok(Self { socket, rings: rings.transpose()? })
    }

    /// For reading.
    pub fn handle(&self) -> Arc<UdpSocket> {
        self.socket.handle()
    }

    pub fn send(&mut self, to: SocketAddr, parts: &[&[u8]]) {
        match self.rings.as_mut().and_then(|rings| rings.send(to, parts)) {
            Some(had_room) => self.socket.losses.send_failed += u64::from(!had_room),
            None => self.socket.send(to, parts),
        }
    }

    pub fn flush(&mut self) {
        self.rings.iter_mut().for_each(Rings::flush);
        self.socket.flush();
    }

    pub fn losses(&self) -> Losses {
        self.socket.losses
    }

    pub fn losses_mut(&mut self) -> &mut Losses {
        &mut self.socket.losses
    }
}
