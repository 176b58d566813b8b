//! Reads that go on after a signal.
//!
//! Linux ends a read that has a timeout at any signal, even at the SIGCHLD of another test's command.

use std::{
    io::{self, ErrorKind, Read},
    net::{SocketAddr, UdpSocket},
};

/// Calls `read` until no signal interrupts it.
pub fn uninterrupted<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match read() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

/// In place of [`Read::read`].
pub trait ReadSome: Read {
    /// What has come, or 0 at the end.
    fn read_some(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        uninterrupted(|| self.read(buffer))
    }
}

impl<T: Read> ReadSome for T {}

/// In place of [`UdpSocket::recv`] and [`UdpSocket::recv_from`].
pub trait Receive {
    /// One datagram, and its sender.
    fn receive_from(&self, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr)>;

    /// One datagram.
    fn receive(&self, buffer: &mut [u8]) -> io::Result<usize>;
}

impl Receive for UdpSocket {
    fn receive_from(&self, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
        uninterrupted(|| self.recv_from(buffer))
    }

    fn receive(&self, buffer: &mut [u8]) -> io::Result<usize> {
        uninterrupted(|| self.recv(buffer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_interrupted_read_is_made_again() {
        let mut kinds =
            [ErrorKind::Interrupted, ErrorKind::Interrupted, ErrorKind::WouldBlock].into_iter();
        let read = uninterrupted::<()>(|| Err(kinds.next().unwrap().into()));
        assert_eq!(read.unwrap_err().kind(), ErrorKind::WouldBlock);
    }
}
