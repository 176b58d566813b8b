//! Whether a guest has just booted, going by the first thing that it sends.

use meshgate_wire::packet::{Arp, ETHERNET_BYTES, EtherType, Ethernet, Ipv4};

use crate::services::dhcp;

/// What shows whether a guest can have connections from before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// Its device was made after the last agent that could have served it had ended.
    NewDevice,
    /// A DHCP DISCOVER, which a client sends when it has no address (RFC 2131, section 4.4.1).
    SeeksAddress,
    /// An IP or ARP packet from an address.
    UsesAddress,
    /// QEMU's RARP, for a guest that it has resumed after a live migration or from a saved image.
    Resumed,
}

impl Sign {
    /// `None` for a frame that says nothing either way, such as IPv6 or a DHCP REQUEST.
    pub fn of(link: Ethernet, frame: &[u8]) -> Option<Self> {
        let payload = frame.get(ETHERNET_BYTES..)?;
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
    Silent {
        has_new_device: bool,
    },
    Booted,
    /// It may have connections from before.
    Running,
}

impl Guest {
    /// The first frame that shows anything decides. So a running guest that restarts its DHCP
    /// client is not taken for a new one.
    pub fn after(self, sign: Sign) -> Self {
        let Self::Silent { has_new_device } = self else { return self };
        match sign {
            Sign::NewDevice => Self::Silent { has_new_device: true },
            Sign::SeeksAddress => Self::Booted,
            Sign::UsesAddress if has_new_device => Self::Booted,
            Sign::UsesAddress | Sign::Resumed => Self::Running,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Guest::*, Sign::*};

    #[test]
    fn the_first_frame_decides() {
        for (signs, expected) in [
            (&[SeeksAddress, UsesAddress][..], Booted),
            (&[NewDevice, UsesAddress], Booted),
            (&[NewDevice], Silent { has_new_device: true }),
            (&[UsesAddress, SeeksAddress], Running),
            (&[UsesAddress, NewDevice, UsesAddress], Running),
            (&[NewDevice, Resumed, SeeksAddress], Running),
        ] {
            let start = Silent { has_new_device: false };
            let guest = signs.iter().fold(start, |guest, &sign| guest.after(sign));
            assert_eq!(guest, expected, "{signs:?}");
        }
    }
}
