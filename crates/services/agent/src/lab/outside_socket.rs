//! The socket through which a gateway reaches an emulated outside.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr, UdpSocket},
    sync::Arc,
};

use ipnet::IpNet;
use meshgate_wire::{packet::Ip, vm::Announcement};
use mio::Registry;

use super::{Rings, address_book::AddressBook, edge_socket::EdgeSocket};
use crate::{Args, folders::Folders, net::Losses};

/// When this many senders are remembered, all are forgotten until they next speak.
const MAX_LEARNED: usize = 65_536;

pub struct OutsideSocket {
    socket: EdgeSocket,
    announced: AddressBook<IpNet>,
    /// The lengths of the announced prefixes.
    lengths: BTreeSet<u8>,
    /// Addresses that have spoken from somewhere other than their announcement.
    learned: BTreeMap<IpAddr, SocketAddr>,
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
        let announced = AddressBook::<IpNet>::open(folders.runtime_file("outside.addresses"))?;
        let lengths = announced.keys().map(|prefix| prefix.prefix_len()).collect();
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
        if let Some(source) = source_of(datagram) {
            self.learn(source, from);
        }
        true
    }

    pub fn send(&mut self, packet: Ip<&[u8]>) {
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

    fn announce(&mut self, prefix: IpNet, from: SocketAddr) {
        if self.announced.set(prefix, from) {
            self.lengths.insert(prefix.prefix_len());
            self.learned.retain(|address, _| !prefix.contains(address));
        }
    }

    fn learn(&mut self, address: IpAddr, from: SocketAddr) {
        if self.way_to(address) != Some(from) {
            if self.learned.len() >= MAX_LEARNED {
                self.learned.clear();
            }
            self.learned.insert(address, from);
        }
    }

    fn way_to(&self, address: IpAddr) -> Option<SocketAddr> {
        let announced = |length| self.announced.get(IpNet::new(address, length).ok()?.trunc());
        let mut lengths = self.lengths.iter().rev().copied();
        self.learned.get(&address).copied().or_else(|| lengths.find_map(announced))
    }
}

/// It does not check the packet, which the gateway does next.
fn source_of(packet: &[u8]) -> Option<IpAddr> {
    Some(match packet.first()? >> 4 {
        6 => (*packet.get(8..)?.first_chunk::<16>()?).into(),
        _ => (*packet.get(12..)?.first_chunk::<4>()?).into(),
    })
}
