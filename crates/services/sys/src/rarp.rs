//! Which devices of this namespace have received a RARP, as QEMU sends for a guest that it resumes.

use std::{
    fs,
    io::{self, ErrorKind},
    mem::{self, MaybeUninit},
    os::fd::AsRawFd,
};

use socket2::{Domain, Protocol, Socket, Type};

use crate::check;

/// A packet socket on all devices. The kernel queues for it until it is asked.
#[derive(Debug)]
pub struct RarpWatch(Socket);

impl RarpWatch {
    /// Starts to listen. It needs `CAP_NET_RAW`.
    pub fn open() -> io::Result<Self> {
        let protocol = Protocol::from(i32::from((libc::ETH_P_RARP as u16).to_be()));
        Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), Some(protocol)).map(Self)
    }

    /// The device of each socket that would get a RARP now, such as a capture's. `None` means all.
    pub fn listeners() -> Vec<Option<String>> {
        let Ok(table) = fs::read_to_string("/proc/thread-self/net/ptype") else {
            return vec![None];
        };
        let parse = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
            ["ALL" | "8035", device, function, ..] if !function.starts_with('[') => {
                Some(Some(device.to_owned()))
            }
            ["ALL" | "8035", ..] => Some(None),
            _ => None,
        };
        table.lines().filter_map(parse).collect()
    }

    /// The interface index of each RARP since the last call. `None` if some were lost, or there were
    /// more than `limit`.
    pub fn take(&self, limit: usize) -> Option<Vec<u32>> {
        let (mut indexes, mut is_empty) = (Vec::new(), false);
        while !is_empty && indexes.len() < limit {
            match self.0.recv_from(&mut [MaybeUninit::uninit()]) {
                Ok((_, from)) => {
                    // SAFETY: a packet socket's address is a `sockaddr_ll`, in storage that fits any.
                    let link = unsafe { from.as_ptr().cast::<libc::sockaddr_ll>().read() };
                    indexes.push(link.sll_ifindex as u32);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => is_empty = true,
                Err(_) => break,
            }
        }
        (self.take_drops().ok()? == 0 && is_empty).then_some(indexes)
    }

    fn take_drops(&self) -> io::Result<u32> {
        // SAFETY: `tpacket_stats` is plain C data, for which zeros are valid.
        let mut stats: libc::tpacket_stats = unsafe { mem::zeroed() };
        let mut length = size_of_val(&stats) as libc::socklen_t;
        let (fd, value) = (self.0.as_raw_fd(), (&raw mut stats).cast());
        // SAFETY: the kernel writes at most `length` bytes to `stats`.
        check(unsafe {
            libc::getsockopt(fd, libc::SOL_PACKET, libc::PACKET_STATISTICS, value, &raw mut length)
        })?;
        Ok(stats.tp_drops)
    }
}
