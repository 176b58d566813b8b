//! A shard's way to the agents: a ring where there is one, and otherwise its UDP socket.

use meshgate_workload::HostIx;

use super::{rings::Rings, udp::Socket};
use crate::shard::Datagrams;

pub(super) struct Transport {
    pub socket: Socket,
    pub rings: Rings,
}

impl Transport {
    /// Takes one batch, and returns whether more may wait.
    pub fn receive(&mut self, mut each: impl FnMut(HostIx, &[u8])) -> bool {
        self.socket.receive(&mut each) | self.rings.receive(each)
    }

    pub fn send(&mut self, datagrams: &mut Datagrams) {
        datagrams.agents().for_each(|agent| self.rings.prefetch(agent));
        datagrams.drain(|agent, bytes| {
            if !self.rings.send(agent, bytes) {
                self.socket.send(agent, bytes);
            }
        });
        self.rings.flush();
        self.socket.flush();
    }
}
