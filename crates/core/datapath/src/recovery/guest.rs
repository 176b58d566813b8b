//! Whether a guest has just booted, going by the first thing that it sends.

use meshgate_wire::packet::{Arp, EtherType, Ethernet, Ipv4};

use crate::services::dhcp;

/// What shows whether a guest can have connections from before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// A DHCP DISCOVER, which a client sends when it has no address (RFC 2131, section 4.4.1).
    SeeksAddress,
    /// An IP or ARP packet from an address.
    UsesAddress,
    /// QEMU's RARP, for a guest that it has resumed after a live migration or from a saved image.
    Resumed,
}

impl Sign {
    /// `None` for a frame that says nothing either way, such as IPv6 or a DHCP REQUEST.
    pub fn of(link: Ethernet, payload: &[u8]) -> Option<Self> {
        let source = match link.ether_type {
            EtherType::RARP => return Some(Self::Resumed),
            EtherType::ARP => Arp::parse(payload).ok()?.sender_ip,
            EtherType::IPV4 => {
                let packet = Ipv4::parse(payload).ok()?;
                let is_discover = dhcp::Request::parse(&packet).is_some_and(|it| it.is_discover());
                if is_discover && packet.source().is_unspecified() {
                    return Some(Self::SeeksAddress);
                }
                packet.source()
            }
            _ => return None,
        };
        (!source.is_unspecified()).then_some(Self::UsesAddress)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guest {
    Silent,
    Booted,
    /// It may have connections from before.
    Running,
}

impl Guest {
    /// For an emulated VM, which has no device to go by. It says that it has booted by a DISCOVER,
    /// if that is the first frame that shows anything.
    pub fn after(self, sign: Sign) -> Self {
        match (self, sign) {
            (Self::Silent, Sign::SeeksAddress) => Self::Booted,
            (Self::Silent, Sign::UsesAddress | Sign::Resumed) => Self::Running,
            (Self::Booted | Self::Running, _) => self,
        }
    }
}
