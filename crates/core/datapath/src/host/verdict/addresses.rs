//! What a stage or a port can tell the host's virtual IPs.

use std::net::IpAddr;

use meshgate_model::{AddressClaim, HostRef, Id, Mac};
use meshgate_wire::peer::Message;

use crate::{host::discovery::Discovery, ports::Event};

/// A guest says that it has an address.
#[derive(Clone, Copy, Debug)]
pub struct Statement {
    pub address: IpAddr,
    pub mac: Mac,
    /// It is a gratuitous ARP, or an unsolicited neighbour advertisement.
    pub is_announcement: bool,
}

impl From<Statement> for Message {
    fn from(Statement { address, mac, is_announcement }: Statement) -> Self {
        Self::Has { address, mac, is_announcement }
    }
}

/// Each is about one port.
#[derive(Debug)]
pub enum AddressEvent {
    /// By its guest, on this host.
    Stated(Statement),
    /// The same, of one of its fixed IPs.
    StatedFixed(Statement),
    /// The same, by way of its own host.
    Reported(Statement),
    /// That host says that it has made these.
    Claims(HostRef, Vec<AddressClaim>),
    /// That host asks whether its guest has this address.
    WhoHas(HostRef, IpAddr),
    /// Its own host says that its guest does not answer for this address.
    Lacks(IpAddr),
    /// That host gets no answer from its own about this address.
    Witness(HostRef, IpAddr),
    /// Nor does a gateway, or a third host.
    Unanswered(IpAddr),
    /// One of those does.
    Answered(IpAddr),
    /// It has sent a frame from this MAC, which is not its own.
    Bridged(Mac),
    /// A VM with this MAC has moved in behind it.
    Arrived(Mac),
    /// Its wire has brought a packet for this address, and for a MAC that no port is known to have.
    Missed(IpAddr),
    /// Its wire has brought a packet for another subnet, and for this MAC, which no port is known to have.
    MissedRouter(Mac),
    /// On its wire.
    Overheard(Discovery),
    /// Its guest's DHCPv6 client has this address, or else the port's own.
    Aliased(Option<IpAddr>),
    /// Its packet waits for a router to find this address on this network.
    Sought(Id, IpAddr),
    /// It is local, and has had an event.
    Reviewed(Review),
    /// It is no longer local.
    Removed,
}

/// What a port's event may have changed, besides whether the port is active.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Review {
    Nothing,
    Claims,
    /// Its guest may have missed what was sent to the port until now.
    Guest,
}

impl From<&Event> for Review {
    fn from(event: &Event) -> Self {
        match event {
            Event::Reconcile => Self::Claims,
            Event::Attached(_) | Event::GuestSpoke => Self::Guest,
            _ => Self::Nothing,
        }
    }
}
