//! Several sockets on one port, among which the kernel sorts datagrams by their content.

use std::{io, net::UdpSocket};

use libc::{
    BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_MISC, BPF_MUL,
    BPF_RET, BPF_RSH, BPF_W, BPF_X,
};
use socket2::{Domain, Socket, Type};

use crate::options::{set_buffers, set_option, set_value};

/// From `linux/filter.h`.
const BPF_A: u32 = 0x10;
const BPF_TAX: u32 = 0;

/// 2^32 divided by the golden ratio, which spreads consecutive keys evenly.
const FIBONACCI: u32 = 0x9e37_79b9;

/// Which socket gets a datagram, by the order in which they were bound.
#[derive(Clone, Copy, Debug)]
pub struct Steering {
    /// How many sockets share the ordinary datagrams.
    pub queues: u8,
    /// The socket for those with the [`mark`](Self::mark).
    pub marked_queue: u8,
    /// Where the two big-endian words are that choose among those.
    pub key_at: [usize; 2],
    /// A byte, and a bit in it.
    pub mark: (usize, u8),
}

impl Steering {
    /// Which of so many sockets gets the datagrams that have this key, unless it is an exception.
    pub fn queue_of(key: [u32; 2], queues: u8) -> u8 {
        (((hash(key) >> 16) * u32::from(queues)) >> 16) as u8
    }

    /// Puts it into use for all sockets on the port of this one. It is classic BPF, which needs no privilege.
    pub fn attach(
        self,
        exceptions: impl IntoIterator<Item = ([u32; 2], u8)>,
        socket: &UdpSocket,
    ) -> io::Result<()> {
        let step = |code: u32, k| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k };
        let choose_if = |test, k, queue: u8| {
            [libc::sock_filter { jf: 1, ..step(BPF_JMP | test, k) }, step(BPF_RET, queue.into())]
        };
        let mut steps = vec![step(BPF_LD | BPF_B | BPF_ABS, self.mark.0 as u32)];
        steps.extend(choose_if(BPF_JSET, self.mark.1.into(), self.marked_queue));
        steps.extend([
            step(BPF_LD | BPF_W | BPF_ABS, self.key_at[0] as u32),
            step(BPF_ALU | BPF_MUL | BPF_K, FIBONACCI),
            step(BPF_MISC | BPF_TAX, 0),
            step(BPF_LD | BPF_W | BPF_ABS, self.key_at[1] as u32),
            step(BPF_ALU | BPF_ADD | BPF_X, 0),
            step(BPF_ALU | BPF_MUL | BPF_K, FIBONACCI),
        ]);
        steps
            .extend(exceptions.into_iter().flat_map(|(key, to)| choose_if(BPF_JEQ, hash(key), to)));
        steps.extend([
            step(BPF_ALU | BPF_RSH | BPF_K, 16),
            step(BPF_ALU | BPF_MUL | BPF_K, self.queues.into()),
            step(BPF_ALU | BPF_RSH | BPF_K, 16),
            step(BPF_RET | BPF_A, 0),
        ]);
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        set_value(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
    }
}

fn hash([first, second]: [u32; 2]) -> u32 {
    first.wrapping_mul(FIBONACCI).wrapping_add(second).wrapping_mul(FIBONACCI)
}

/// Binds one more socket to the address of `first`.
pub fn bind_beside(first: &UdpSocket, buffer_bytes: usize) -> io::Result<UdpSocket> {
    // `first` was bound without this option, so no other process can have the address too.
    set_option(first, libc::SOL_SOCKET, libc::SO_REUSEPORT, 1)?;
    let address = first.local_addr()?;
    let next = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    set_buffers(&next, buffer_bytes)?;
    next.set_reuse_port(true)?;
    next.bind(&address.into())?;
    Ok(next.into())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::udp::bind;

    #[test]
    fn each_datagram_reaches_the_socket_of_its_key_or_mark_and_no_stranger_can_bind() {
        let mut sockets = vec![bind(([127, 0, 0, 1], 0).into(), 1 << 20).unwrap()];
        (0..3).for_each(|_| sockets.push(bind_beside(&sockets[0], 1 << 20).unwrap()));
        let steering = Steering { queues: 3, marked_queue: 3, key_at: [4, 8], mark: (3, 0x80) };
        steering.attach([([u32::MAX, 7], 3)], &sockets[0]).unwrap();
        let (address, mut counts) = (sockets[0].local_addr().unwrap(), [0; 4]);
        assert!(bind(address, 1 << 20).is_err());
        for (key, flags) in (0..30).flat_map(|key| [(key, 0x7f), (key, 0xc0)]) {
            let datagram = [flags, u32::MAX, key].map(u32::to_be_bytes).concat();
            UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&datagram, address).unwrap();
            let place = if flags == 0xc0 || key == 7 {
                3
            } else {
                Steering::queue_of([u32::MAX, key], 3).into()
            };
            let (socket, mut received) = (&sockets[place], [0; 12]);
            socket.set_nonblocking(false).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            socket.recv(&mut received).unwrap();
            assert_eq!(received[..], datagram);
            counts[place] += 1;
        }
        assert!(counts.iter().all(|&it| it >= 8), "{counts:?}");
    }
}
