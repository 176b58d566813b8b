//! A second backlog for a listener, for the addresses that connect most.
//!
//! Whoever connects faster than a server accepts fills the kernel's backlog, and everybody's SYNs are lost.
//! Here such an address fills only the second. Nobody is shut out, since a whole fleet may be behind it.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, TcpListener},
    os::fd::AsFd,
    time::{Duration, Instant},
};

use socket2::{Domain, SockRef, Socket, Type};

use crate::options::{set_option, set_value};

/// An address is busy if it made more than [`FAIR_SHARE`] of this many connections, which came in this time.
/// Each of [`MAX_BUSY`] addresses that call in turn makes that many.
const SAMPLE: usize = (FAIR_SHARE + 1) * MAX_BUSY;
const SAMPLE_TIME: Duration = Duration::from_secs(25);
const FAIR_SHARE: usize = 4;

/// It stays so for this long, or a stranger's addresses could take turns.
const BUSY_TIME: Duration = Duration::from_secs(60);

/// Further ones share the first backlog.
const MAX_BUSY: usize = 512;

/// Steers each new connection to one of the two.
pub struct Backlogs {
    second: Socket,
    /// The sources of the latest connections, and when the first of them came.
    sample: Vec<u32>,
    sample_began: Instant,
    /// Until when each source is busy.
    busy: BTreeMap<u32, Instant>,
}

impl Backlogs {
    /// Listens beside `first`, which must be listening already. The server must accept from both in turn.
    pub fn beside(first: &impl AsFd, backlog: i32) -> io::Result<(Self, TcpListener)> {
        // `first` began to listen without this option, so no other server can have the address too.
        set_option(first, libc::SOL_SOCKET, libc::SO_REUSEPORT, 1)?;
        let address = SockRef::from(first).local_addr()?;
        let second = Socket::new(Domain::from(i32::from(address.family())), Type::STREAM, None)?;
        second.set_nonblocking(true)?;
        second.set_reuse_address(true)?;
        second.set_reuse_port(true)?;
        second.bind(&address)?;
        second.listen(backlog)?;
        let listener = second.try_clone()?.into();
        let (sample, sample_began, busy) = (Vec::new(), Instant::now(), BTreeMap::new());
        let backlogs = Self { second, sample, sample_began, busy };
        backlogs.steer()?;
        Ok((backlogs, listener))
    }

    /// Counts a connection that was accepted from either.
    pub fn note(&mut self, from: IpAddr, now: Instant) {
        if self.sample.is_empty() || now > self.sample_began + SAMPLE_TIME {
            self.sample.clear();
            self.sample_began = now;
        }
        self.sample.push(source(from));
        if self.sample.len() < SAMPLE {
            return;
        }
        let before = Vec::from_iter(self.busy.keys().copied());
        self.busy.retain(|_, until| now < *until);
        self.sample.sort_unstable();
        for run in self.sample.chunk_by(u32::eq).filter(|run| run.len() > FAIR_SHARE) {
            if self.busy.len() < MAX_BUSY || self.busy.contains_key(&run[0]) {
                self.busy.insert(run[0], now + BUSY_TIME);
            }
        }
        self.sample.clear();
        if !self.busy.keys().eq(&before) {
            // If this fails, the last program stays.
            _ = self.steer();
        }
    }

    /// Classic BPF, which needs no privilege. It returns the listener's place in the order of listening.
    fn steer(&self) -> io::Result<()> {
        use libc::{BPF_ABS, BPF_ALU, BPF_B, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
        let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
        let load = |size, at| step(BPF_LD | size | BPF_ABS, 0, (libc::SKF_NET_OFF + at) as u32);
        let unless_equal_skip = |steps, value| step(BPF_JMP | libc::BPF_JEQ | BPF_K, steps, value);
        let choose = |listener| step(BPF_RET | BPF_K, 0, listener);
        let copy_to_x = step(libc::BPF_MISC | libc::BPF_TAX, 0, 0);
        // These compute `source` from the IP header.
        let mut steps = vec![
            step(libc::BPF_LDX | libc::BPF_IMM, 0, 0),
            load(BPF_B, 0),
            step(BPF_ALU | libc::BPF_RSH | BPF_K, 0, 4),
            unless_equal_skip(2, 6),
            load(BPF_W, 8),
            copy_to_x,
            load(BPF_W, 12),
            step(BPF_ALU | libc::BPF_XOR | libc::BPF_X, 0, 0),
        ];
        steps.extend(self.busy.keys().flat_map(|&it| [unless_equal_skip(1, it), choose(1)]));
        steps.push(choose(0));
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        set_value(&self.second, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
    }
}

/// An IPv4 address, or a digest of an IPv6 address's /64.
fn source(address: IpAddr) -> u32 {
    match address.to_canonical() {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => (address.to_bits() >> 96) as u32 ^ (address.to_bits() >> 64) as u32,
    }
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, TcpStream};

    use super::*;

    #[test]
    fn a_busy_address_has_the_second_backlog_for_a_while_and_no_other_server_gets_the_port() {
        for from in ["127.0.0.1", "::1"] {
            // A machine may have no IPv6.
            let Ok(first) = TcpListener::bind((from, 0)) else { continue };
            let (mut backlogs, second) = Backlogs::beside(&first, 8).unwrap();
            second.set_nonblocking(false).unwrap();
            let from: IpAddr = from.parse().unwrap();
            let address = SocketAddr::new(from, first.local_addr().unwrap().port());
            assert!(TcpListener::bind(address).is_err());
            let (now, other) = (Instant::now(), [192, 0, 2, 1].into());
            let later = now + 2 * BUSY_TIME;
            for (busy, at, listener) in
                [(other, now, &first), (from, now, &second), (other, later, &first)]
            {
                (0..SAMPLE).for_each(|_| backlogs.note(busy, at));
                let _client = TcpStream::connect(address).unwrap();
                SockRef::from(listener).set_read_timeout(Some(BUSY_TIME)).unwrap();
                listener.accept().unwrap();
            }
        }
    }
}
