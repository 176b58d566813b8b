//! UDP in batches: one system call for many datagrams, and one trip through the kernel's stack
//! for a run of equal ones to the same address (GSO and GRO).

mod address;
mod inbox;
mod outbox;

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    os::fd::AsFd,
};

pub use inbox::Inbox;
pub use outbox::Outbox;
use socket2::{Domain, Socket, Type};

use crate::options::{set_buffers, set_option};

/// A socket that does not block, and queues about `buffer_bytes` each way if the system allows.
pub fn bind(address: SocketAddr, buffer_bytes: usize) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    set_buffers(&socket, buffer_bytes)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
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
