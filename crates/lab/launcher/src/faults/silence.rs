//! On loopback the kernel refuses connections for a process that is gone. A machine that is off answers nothing.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::net::{Shutdown, shutdown};

/// The last processes of a member may take this long to let go of its ports.
const BIND_TIMEOUT: Duration = Duration::from_secs(60);

/// Holds the three ports of a store member whose machine is off, and answers nobody there.
#[derive(Debug)]
pub struct Silence(Vec<TcpListener>);

impl Silence {
    /// For the member that takes clients at this address.
    pub fn at(member: SocketAddr) -> io::Result<Self> {
        let began = Instant::now();
        let hold = |nth| loop {
            match TcpListener::bind((member.ip(), member.port() + nth)) {
                Err(it) if it.kind() == ErrorKind::AddrInUse && began.elapsed() < BIND_TIMEOUT => {
                    sleep(Duration::from_millis(5));
                }
                bound => return bound,
            }
        };
        (0..3).map(hold).collect::<io::Result<_>>().map(Self)
    }
}

impl Drop for Silence {
    /// Closing would not free a port while a child that another thread has just forked holds it too.
    fn drop(&mut self) {
        self.0.iter().for_each(|listener| _ = shutdown(listener, Shutdown::Both));
    }
}
