//! UDP in batches: one system call for many datagrams, and one trip through the kernel's stack
//! for a run of equal ones to the same address (GSO and GRO).

mod address;
mod inbox;
mod outbox;
mod steering;

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    os::fd::AsFd,
};

pub use inbox::{Inbox, Received};
pub use outbox::Outbox;
use socket2::{Domain, Socket, Type};
pub use steering::{Steering, bind_beside};

use crate::options::{set_buffers, set_option};

/// Most datagrams that come alone are no longer than this.
const SHORT_BYTES: usize = 320;

/// A socket that does not block, and queues about `buffer_bytes` each way if the system allows.
pub fn bind(address: SocketAddr, buffer_bytes: usize) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    set_buffers(&socket, buffer_bytes)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// The same for one that is never read, and so queues next to nothing that comes.
pub fn bind_for_sending(address: SocketAddr, buffer_bytes: usize) -> io::Result<UdpSocket> {
    let socket = bind(address, buffer_bytes)?;
    allow_for_dead_neighbours(&socket);
    set_option(&socket, libc::SOL_SOCKET, libc::SO_RCVBUF, 0).map(|()| socket)
}

/// Datagrams for a neighbour that does not answer ARP count against the socket while they wait, 208 KiB
/// for each such neighbour. This makes room for thousands, if the system allows.
pub fn allow_for_dead_neighbours(socket: &impl AsFd) {
    _ = set_option(socket, libc::SOL_SOCKET, libc::SO_SNDBUFFORCE, 512 << 20);
}

/// Has the kernel note when each datagram or frame arrives. See [`Received::waited`].
pub fn enable_timestamps(socket: &impl AsFd) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)
}

/// Has the kernel say which datagrams [have met congestion](Received::is_congested).
pub fn enable_ecn(socket: &UdpSocket) -> io::Result<()> {
    match socket.local_addr()? {
        SocketAddr::V4(_) => set_option(socket, libc::IPPROTO_IP, libc::IP_RECVTOS, 1),
        SocketAddr::V6(_) => set_option(socket, libc::IPPROTO_IPV6, libc::IPV6_RECVTCLASS, 1),
    }
}

/// Lets the kernel deliver a run of datagrams as one. Only an [`Inbox`] may read the socket then.
pub fn enable_gro(socket: &impl AsFd) -> io::Result<()> {
    set_option(socket, libc::SOL_UDP, libc::UDP_GRO, 1)
}

/// Room for one control message that holds a `T`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Control<T> {
    header: libc::cmsghdr,
    value: T,
}

/// The C structs of one message, for which zeros are valid.
trait Plain: Copy {
    fn zeroed() -> Self {
        // SAFETY: the trait is private, and each type below holds only integers and raw pointers.
        unsafe { std::mem::zeroed() }
    }
}

impl Plain for libc::mmsghdr {}
impl Plain for Control<u16> {}
impl Plain for Control<libc::c_int> {}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    /// Sends runs that can share a message, and neighbours that cannot, with and without GRO.
    #[test]
    fn datagrams_keep_their_bounds_and_order() {
        for gro in [false, true] {
            let [sender, receiver] =
                [(); 2].map(|()| bind(([127, 0, 0, 1], 0).into(), 1 << 20).unwrap());
            if gro {
                enable_gro(&receiver).unwrap();
            }
            let lengths = [&[100; 70][..], &[40, 100, 100, 1400, 1400, 0, 0, 9]].concat();
            let sent: Vec<_> = (0..).zip(lengths).map(|(n, length)| vec![n; length]).collect();
            let mut outbox = Outbox::default();
            for datagram in &sent {
                let (head, tail) = datagram.split_at(datagram.len() / 2);
                outbox.push(receiver.local_addr().unwrap(), &[head, tail]);
            }
            assert_eq!(outbox.flush(&sender), 0);

            let (mut inbox, mut received) = (Inbox::default(), Vec::new());
            let deadline = Instant::now() + Duration::from_secs(10);
            while received.len() < sent.len() && Instant::now() < deadline {
                inbox.receive(&receiver, |from, datagram| {
                    assert_eq!(from, sender.local_addr().unwrap());
                    received.push(datagram.to_vec());
                });
            }
            assert_eq!(received, sent);
        }
    }

    #[test]
    fn a_run_of_datagrams_has_its_time_in_the_queue() {
        let socket = bind(([127, 0, 0, 1], 0).into(), 1 << 20).unwrap();
        enable_gro(&socket).and_then(|()| enable_timestamps(&socket)).unwrap();
        let (pause, deadline) =
            (Duration::from_millis(20), Instant::now() + Duration::from_secs(10));
        let (mut outbox, mut inbox, mut waits) = (Outbox::default(), Inbox::default(), Vec::new());
        // The kernel turns its timestamps on a moment after the first socket asks for them.
        while waits.len() != 3 || waits.iter().any(|&waited| waited < pause) {
            assert!(Instant::now() < deadline, "{waits:?}");
            (0..3).for_each(|_| outbox.push(socket.local_addr().unwrap(), &[b"same"]));
            outbox.flush(&socket);
            std::thread::sleep(pause);
            waits.clear();
            inbox.fill_from(&socket);
            waits.extend(inbox.drain().map(|datagram| datagram.waited));
        }
    }

    #[test]
    fn each_datagram_keeps_its_own_ecn_bits_alone_or_in_a_run() {
        let sockets = ["127.0.0.1:0", "[::1]:0"].map(|it| bind(it.parse().unwrap(), 1 << 20));
        for socket in sockets.into_iter().flatten() {
            enable_gro(&socket).and_then(|()| enable_ecn(&socket)).unwrap();
            enable_timestamps(&socket).unwrap();
            let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
            for sent in [&[3][..], &[0, 0, 3, 3, 3, 2, 3, 1, 0]] {
                for &bits in sent {
                    outbox.push_with_ecn(socket.local_addr().unwrap(), bits, |it| it.push(bits));
                }
                assert_eq!(outbox.flush(&socket), 0);
                let (mut got, deadline) = (Vec::new(), Instant::now() + Duration::from_secs(60));
                while got.len() < sent.len() && Instant::now() < deadline {
                    inbox.fill_from(&socket);
                    got.extend(inbox.drain().map(|it| (it.bytes[0], it.is_congested)));
                }
                assert_eq!(got, Vec::from_iter(sent.iter().map(|&it| (it, it == 3))));
            }
        }
    }

    #[test]
    fn a_datagram_that_cannot_be_sent_does_not_stop_the_rest() {
        let socket = bind(([127, 0, 0, 1], 0).into(), 1 << 20).unwrap();
        let mut outbox = Outbox::default();
        outbox.push("[::1]:9".parse().unwrap(), &[b"wrong family"]);
        outbox.push(socket.local_addr().unwrap(), &[b"fine"]);
        assert_eq!(outbox.flush(&socket), 1);
        socket.set_nonblocking(false).unwrap();
        assert_eq!(socket.recv(&mut [0; 16]).unwrap(), 4);
    }
}
