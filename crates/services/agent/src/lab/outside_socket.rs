//! The socket through which a gateway reaches an emulated outside.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    sync::Arc,
};

use ipnet::Ipv4Net;
use meshgate_wire::{
    packet::{IPV4_BYTES, Ipv4},
    vm::Announcement,
};
use mio::Registry;

use super::{Rings, address_book::AddressBook, edge_socket::EdgeSocket};
use crate::{Args, folders::Folders, net::Losses};

/// When this many senders are remembered, all are forgotten until they next speak.
const MAX_LEARNED: usize = 65_536;

pub struct OutsideSocket {
    socket: EdgeSocket,
    announced: AddressBook<Ipv4Net>,
    /// Bit `n` is set if some announced prefix has length `n`.
    lengths: u64,
    /// Addresses that have spoken from somewhere other than their announcement.
    learned: BTreeMap<Ipv4Addr, SocketAddr>,
}

impl OutsideSocket {
    /// Gives `None` without `--outside-listen`.
    pub fn open(
        args: &Args,
        folders: &Folders,
        registry: &Registry,
    ) -> anyhow::Result<Option<Self>> {
        let Some(address) = args.outside_listen else { return Ok(None) };
        let socket = EdgeSocket::open(address, "--outside-listen", args, registry)?;
        let announced = AddressBook::<Ipv4Net>::open(folders.runtime_file("outside.addresses"))?;
        let lengths =
            announced.keys().fold(0, |lengths, prefix| lengths | 1 << prefix.prefix_len());
        Ok(Some(Self { socket, announced, lengths, learned: BTreeMap::new() }))
    }

    /// For reading.
    pub fn handle(&self) -> Arc<UdpSocket> {
        self.socket.handle()
    }

    pub fn rings(&mut self) -> Option<&mut Rings> {
        self.socket.rings.as_mut()
    }

    /// Learns from a datagram on the socket, and returns whether it is a packet to forward.
    pub fn accept(&mut self, from: SocketAddr, datagram: &[u8], in_service: bool) -> bool {
        if let Some(Announcement(prefix)) = Announcement::parse(datagram) {
            self.announce(prefix, from);
            if in_service {
                self.socket.send(from, &[datagram]);
            }
            return false;
        }
        if let Some(&[.., a, b, c, d, _, _, _, _]) = datagram.first_chunk::<IPV4_BYTES>() {
            self.learn(Ipv4Addr::new(a, b, c, d), from);
        }
        true
    }

    pub fn send(&mut self, packet: Ipv4<&[u8]>) {
        match self.way_to(packet.destination()) {
            Some(to) => self.socket.send(to, &[packet.bytes()]),
            None => self.socket.losses_mut().not_attached += 1,
        }
    }

    pub fn flush(&mut self) {
        self.socket.flush();
    }

    pub fn losses(&self) -> Losses {
        self.socket.losses()
    }

    fn announce(&mut self, prefix: Ipv4Net, from: SocketAddr) {
        if self.announced.set(prefix, from) {
            self.lengths |= 1 << prefix.prefix_len();
            self.learned.retain(|address, _| !prefix.contains(address));
        }
    }

    fn learn(&mut self, address: Ipv4Addr, from: SocketAddr) {
        if self.way_to(address) != Some(from) {
            if self.learned.len() >= MAX_LEARNED {
                self.learned.clear();
            }
            self.learned.insert(address, from);
        }
    }

    fn way_to(&self, address: Ipv4Addr) -> Option<SocketAddr> {
        let announced = |length| self.announced.get(Ipv4Net::new(address, length).ok()?.trunc());
        let mut lengths = (0..=32).rev().filter(|length| self.lengths >> length & 1 == 1);
        self.learned.get(&address).copied().or_else(|| lengths.find_map(announced))
    }
}
