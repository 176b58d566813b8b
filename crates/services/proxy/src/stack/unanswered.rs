//! Acknowledges a request only with its answer.
//!
//! A guest that waits in silence would never learn that this proxy has died, or that it has migrated away from it.
//! One that repeats its request is reset by whichever proxy then gets that.

use std::{collections::HashSet, net::SocketAddr};

use etherparse::{IpNumber, IpSlice, TcpSlice};
use parking_lot::Mutex;

/// The proxy's end of a connection and the guest's, as the kernel knows them.
pub type Ends = (SocketAddr, SocketAddr);

/// The connections that have a whole request, and no answer yet.
#[derive(Default)]
pub struct Unanswered(Mutex<HashSet<Ends>>);

/// Keeps a connection among them until it is dropped.
pub struct Awaited<'a>(&'a Unanswered, Ends);

impl Unanswered {
    pub fn add(&self, ends: Ends) -> Awaited<'_> {
        self.0.lock().insert(ends);
        Awaited(self, ends)
    }

    /// Whether a packet of the kernel's only acknowledges such a request.
    pub fn withholds(&self, packet: &IpSlice) -> bool {
        packet.payload_ip_number() == IpNumber::TCP
            && TcpSlice::from_slice(packet.payload().payload).is_ok_and(|it| {
                let own = (packet.source_addr(), it.source_port()).into();
                let guest = (packet.destination_addr(), it.destination_port()).into();
                let is_bare = it.payload().is_empty() && !(it.syn() || it.fin() || it.rst());
                is_bare && self.0.lock().contains(&(own, guest))
            })
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}
