//! A gateway's way to the outside: a TUN device, or a socket for an emulated one.

use std::{
    collections::BTreeMap,
    fs::File,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    rc::Rc,
};

use anyhow::Context;
use ipnet::Ipv4Net;
use meshgate_sys::tun::{self, Kind};
use meshgate_wire::{
    offload::{Coalescer, Framing},
    packet::{IPV4_BYTES, Ipv4},
    vm::Announcement,
};
use mio::Registry;

use super::{Losses, Rings, Source, address_book::AddressBook, device::write, socket::Socket};
use crate::{Args, folders::Folders};

/// When this many senders are remembered, all are forgotten until they next speak.
const MAX_LEARNED: usize = 65_536;

#[expect(clippy::large_enum_variant, reason = "an agent has only one")]
pub enum Outside {
    Tun(OutsideTun),
    Socket(OutsideSocket),
}

pub struct OutsideTun {
    file: Rc<File>,
    coalescer: Coalescer,
    losses: Losses,
    last_destination: Option<Ipv4Addr>,
}

pub struct OutsideSocket {
    socket: Socket,
    announced: AddressBook<Ipv4Net>,
    /// Bit `n` is set if some announced prefix has length `n`.
    lengths: u64,
    /// Addresses that have spoken from somewhere other than their announcement.
    learned: BTreeMap<Ipv4Addr, SocketAddr>,
}

impl Outside {
    pub fn open(args: &Args, folders: &Folders, registry: &Registry) -> anyhow::Result<Self> {
        if let Some(address) = args.outside_listen {
            return Ok(Self::Socket(OutsideSocket::open(address, args, folders, registry)?));
        }
        let name = args.outside_tun.as_deref().unwrap_or_default();
        let file = tun::attach(name, Kind::Tun).with_context(|| {
            format!("cannot open the TUN device {name}; it needs CAP_NET_ADMIN and a free name")
        })?;
        Source::Device(0).watch(&file, registry)?;
        let (file, coalescer) = (Rc::new(file), Coalescer::new(Framing::Ip));
        Ok(Self::Tun(OutsideTun {
            file,
            coalescer,
            losses: Losses::default(),
            last_destination: None,
        }))
    }

    pub fn send(&mut self, packet: Ipv4<&[u8]>) {
        match self {
            Self::Tun(OutsideTun { file, coalescer, losses, last_destination }) => {
                *last_destination = Some(packet.destination());
                coalescer.push(packet.bytes(), |bytes| write(file, bytes, losses));
            }
            Self::Socket(outside) => match outside.way_to(packet.destination()) {
                Some(to) => outside.socket.send(to, &[packet.bytes()]),
                None => outside.socket.losses.not_attached += 1,
            },
        }
    }

    pub fn flush(&mut self) {
        match self {
            Self::Tun(OutsideTun { file, coalescer, losses, .. }) => {
                coalescer.flush(|bytes| write(file, bytes, losses));
            }
            Self::Socket(outside) => outside.socket.flush(),
        }
    }

    /// Learns from a datagram on the socket, and returns whether it is a packet to forward.
    pub fn accept(&mut self, from: SocketAddr, datagram: &[u8], in_service: bool) -> bool {
        let Self::Socket(outside) = self else { return true };
        if let Some(Announcement(prefix)) = Announcement::parse(datagram) {
            outside.announce(prefix, from);
            if in_service {
                outside.socket.send(from, &[datagram]);
            }
            return false;
        }
        if let Some(&[.., a, b, c, d, _, _, _, _]) = datagram.first_chunk::<IPV4_BYTES>() {
            outside.learn(Ipv4Addr::new(a, b, c, d), from);
        }
        true
    }

    pub fn rings(&mut self) -> Option<&mut Rings> {
        let Self::Socket(outside) = self else { return None };
        outside.socket.rings.as_mut()
    }

    /// Where the latest packet through the TUN device went.
    pub fn last_destination(&self) -> Option<Ipv4Addr> {
        if let Self::Tun(outside) = self { outside.last_destination } else { None }
    }

    pub fn losses(&self) -> Losses {
        match self {
            Self::Tun(outside) => outside.losses,
            Self::Socket(outside) => outside.socket.losses,
        }
    }
}

impl OutsideTun {
    /// For reading.
    pub fn handle(&self) -> Rc<File> {
        Rc::clone(&self.file)
    }
}

impl OutsideSocket {
    fn open(
        address: SocketAddr,
        args: &Args,
        folders: &Folders,
        registry: &Registry,
    ) -> anyhow::Result<Self> {
        let socket = Socket::open(address, "--outside-listen", Source::EdgeSocket, registry)?
            .with_rings(args.ring_socket.as_deref(), registry)?;
        let announced = AddressBook::<Ipv4Net>::open(folders.runtime_file("outside.addresses"))?;
        let lengths =
            announced.keys().fold(0, |lengths, prefix| lengths | 1 << prefix.prefix_len());
        Ok(Self { socket, announced, lengths, learned: BTreeMap::new() })
    }

    /// For reading.
    pub fn handle(&self) -> Rc<UdpSocket> {
        self.socket.handle()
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
