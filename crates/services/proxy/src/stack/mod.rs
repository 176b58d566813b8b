//! Ordinary sockets whose other ends are guests.
//!
//! ```text
//! guest -- agent ==frames, each with its guest== link -- packets -- TUN -- kernel -- socket
//! ```

mod aliases;
mod namespace;
pub mod packets;
#[cfg(test)]
mod tests;
mod unanswered;

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use etherparse::IpSlice;
use meshgate_model::Mac;
use meshgate_wire::proxy::Occupant;
use parking_lot::Mutex;
use socket2::Type;
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tun_rs::{AsyncDevice, SyncDevice};

pub use self::namespace::{KERNEL, Namespace, drop_capabilities};
use self::{aliases::Aliases, unanswered::Unanswered};

/// More than the TUN's MTU.
const PACKET_BYTES: usize = 2_048;

const SWEEP_PERIOD: Duration = Duration::from_secs(30);

/// The addresses of a conversation with a guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    /// The agent says who the guest is, and nothing that the guest sends can change it.
    pub occupant: Occupant,
    /// The guest's address.
    pub guest: IpAddr,
    /// The guest's MAC.
    pub guest_mac: Mac,
    /// The address, of the same family, by which the guest knows the proxy.
    pub own: IpAddr,
    /// The MAC that goes with that.
    pub own_mac: Mac,
}

/// The kernel's TCP and UDP, between the agent's frames and the proxy's sockets.
pub struct Stack {
    namespace: Namespace,
    tun: AsyncDevice,
    aliases: Mutex<Aliases>,
    pub(crate) unanswered: Unanswered,
}

impl Stack {
    pub(crate) fn new(namespace: Namespace, tun: SyncDevice) -> io::Result<Self> {
        let tun = AsyncDevice::new(tun)?;
        Ok(Self { namespace, tun, aliases: Mutex::default(), unanswered: Unanswered::default() })
    }

    /// Who is at the other end of a socket.
    pub fn peer_of(&self, address: SocketAddr) -> Option<Peer> {
        let IpAddr::V4(alias) = address.ip() else { return None };
        self.aliases.lock().peer_of(alias, Instant::now())
    }

    /// Calls a guest. Drop the stream before it has been silent for minutes.
    pub async fn connect_tcp(&self, peer: Peer, port: u16) -> io::Result<TcpStream> {
        let socket = TcpSocket::from_std_stream(self.namespace.socket(Type::STREAM).await?.into());
        socket.connect(self.address_of(peer, port)?).await
    }

    /// The same for UDP. If the guest says that the port is closed, the socket has an error.
    pub async fn connect_udp(&self, peer: Peer, port: u16) -> io::Result<UdpSocket> {
        let socket = self.namespace.socket(Type::DGRAM).await?;
        socket.connect(&self.address_of(peer, port)?.into())?;
        UdpSocket::from_std(socket.into())
    }

    fn address_of(&self, peer: Peer, port: u16) -> io::Result<SocketAddr> {
        let alias = self.aliases.lock().alias_of(peer, Instant::now());
        Ok((alias.ok_or(io::ErrorKind::AddrNotAvailable)?, port).into())
    }

    /// Gives the kernel a guest's frame. `None` if it was dropped.
    pub(crate) fn take_frame(&self, from: Occupant, frame: &[u8]) -> Option<()> {
        let (peer, packet) = packets::parse(from, frame)?;
        let alias = self.aliases.lock().alias_of(peer, Instant::now())?;
        let mut bytes = Vec::with_capacity(frame.len());
        packets::to_kernel(&packet, alias, &mut bytes)?;
        self.tun.try_send(&bytes).ok().map(drop)
    }

    /// The kernel's next frame, and the guest that it is for.
    pub(crate) async fn next_frame(&self) -> io::Result<(Occupant, Vec<u8>)> {
        let mut bytes = [0; PACKET_BYTES];
        loop {
            let length = self.tun.recv(&mut bytes).await?;
            self.unanswered.hold_back(&mut bytes[..length], Instant::now());
            let mut frame = Vec::with_capacity(PACKET_BYTES);
            if let Ok(packet) = IpSlice::from_slice(&bytes[..length])
                && let Some(peer) = self.peer_of((packet.destination_addr(), 0).into())
                && packets::to_guest(&packet, peer, &mut frame).is_some()
            {
                return Ok((peer.occupant, frame));
            }
        }
    }

    pub(crate) async fn forget_idle_peers(&self) -> crate::Ended {
        loop {
            tokio::time::sleep(SWEEP_PERIOD).await;
            self.aliases.lock().forget_idle(Instant::now());
        }
    }
}
