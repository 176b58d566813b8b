//! A DHCP server without state (RFC 2131): a port's address is fixed, so every answer is the same.

mod lease;
mod packing;
#[cfg(test)]
mod tests;

use std::net::Ipv4Addr;

use meshgate_model::Mac;
use meshgate_wire::packet::{
    Ethernet, IPV4_BYTES, Ipv4, Ipv4Header, Transport, UDP_BYTES,
    checksum::{Sum, never_zero},
    protocol,
};

pub use self::lease::{Defaults, Lease};
use self::packing::{Need, Offered};
use super::TTL;

/// The server's UDP port.
pub const SERVER_PORT: u16 = 67;

/// The client's UDP port.
pub const CLIENT_PORT: u16 = 68;

/// The BOOTP header, and the cookie that ends it.
const FIXED_BYTES: usize = 240;
const COOKIE: [u8; 4] = [99, 130, 83, 99];

/// Some clients ignore anything shorter (RFC 1542).
const MIN_MESSAGE_BYTES: usize = 300;

/// The IP packet that every client takes. It must ask for a longer one (RFC 2131, 2).
const SAFE_PACKET_BYTES: u16 = 576;

/// Option numbers, RFC 2132 and RFC 3442.
mod option {
    pub const PAD: u8 = 0;
    pub const NETMASK: u8 = 1;
    pub const ROUTER: u8 = 3;
    pub const DNS: u8 = 6;
    pub const DOMAIN: u8 = 15;
    pub const MTU: u8 = 26;
    pub const REQUESTED_ADDRESS: u8 = 50;
    pub const LEASE_TIME: u8 = 51;
    pub const OVERLOAD: u8 = 52;
    pub const MESSAGE_TYPE: u8 = 53;
    pub const SERVER: u8 = 54;
    pub const REQUESTED_OPTIONS: u8 = 55;
    pub const MAX_SIZE: u8 = 57;
    pub const RENEWAL_TIME: u8 = 58;
    pub const REBINDING_TIME: u8 = 59;
    pub const CLIENT: u8 = 61;
    pub const CLASSLESS_ROUTES: u8 = 121;
    pub const END: u8 = 255;
}

/// Message types.
mod message {
    pub const DISCOVER: u8 = 1;
    pub const OFFER: u8 = 2;
    pub const REQUEST: u8 = 3;
    pub const ACK: u8 = 5;
    pub const NAK: u8 = 6;
    pub const INFORM: u8 = 8;
}

/// Whether a packet goes from a client's port to a server's.
#[inline]
pub fn is_from_client(packet: &Ipv4<impl AsRef<[u8]>>) -> bool {
    packet.transport() == Transport::Udp && {
        let tuple = packet.tuple();
        (tuple.source_port, tuple.destination_port) == (CLIENT_PORT, SERVER_PORT)
    }
}

/// A client's message.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    fixed: &'a [u8; FIXED_BYTES],
    options: &'a [u8],
}

impl<'a> Request<'a> {
    /// `None` unless the packet is a whole message from a DHCP client, to whatever address.
    pub fn parse(packet: &'a Ipv4<impl AsRef<[u8]>>) -> Option<Self> {
        let (fixed, options) = packet.transport_payload().split_first_chunk::<FIXED_BYTES>()?;
        let is_dhcp = is_from_client(packet) && packet.fragment().is_none();
        // A request, from Ethernet, whose addresses have six bytes.
        (is_dhcp && fixed.starts_with(&[1, 1, 6]) && fixed.ends_with(&COOKIE))
            .then_some(Self { fixed, options })
    }

    /// The hardware address of the client, which may be a guest of the guest that sent it.
    pub fn client(&self) -> Mac {
        Mac(self.field(28))
    }

    /// Whether the client is looking for a server, as it does when it has no lease.
    pub fn is_discover(&self) -> bool {
        self.option(option::MESSAGE_TYPE) == Some(&[message::DISCOVER])
    }

    /// Appends the frame that answers it. Returns `false` for a message that gets no answer.
    pub fn reply(&self, out: &mut Vec<u8>, server_mac: Mac, lease: &Lease<'_>) -> bool {
        let Some(kind) = self.answer(lease) else { return false };
        let body = self.body(kind, lease);
        let asked_for_broadcast = self.fixed[10] & 0x80 != 0 && self.current_address().is_none();
        let (mac, destination) = if kind == message::NAK || asked_for_broadcast {
            (Mac::BROADCAST, Ipv4Addr::BROADCAST)
        } else {
            (self.client(), self.current_address().unwrap_or(lease.address))
        };
        let (source, length) = (lease.server, (UDP_BYTES + body.len()) as u16);
        let udp = [SERVER_PORT, CLIENT_PORT, length].map(u16::to_be_bytes);
        let sum = Sum::pseudo(source, destination, protocol::UDP, length);
        let checksum = never_zero(sum.bytes(udp.as_flattened()).bytes(&body).checksum());
        let ip = Ipv4Header { source, destination, protocol: protocol::UDP, ttl: TTL };
        out.extend(Ethernet::ipv4(server_mac, mac).to_bytes());
        out.extend(ip.to_bytes(length.into()));
        out.extend(udp.as_flattened());
        out.extend(checksum.to_be_bytes());
        out.extend(body);
        true
    }

    fn answer(&self, lease: &Lease<'_>) -> Option<u8> {
        match *self.option(option::MESSAGE_TYPE)? {
            [message::DISCOVER] => Some(message::OFFER),
            [message::INFORM] => Some(message::ACK),
            [message::REQUEST] => {
                let chose_another =
                    self.address_option(option::SERVER).is_some_and(|id| id != lease.server);
                let wanted = self.address_option(option::REQUESTED_ADDRESS);
                let right = wanted.or(self.current_address()) == Some(lease.address);
                (!chose_another).then_some(if right { message::ACK } else { message::NAK })
            }
            _ => None,
        }
    }

    /// What the host adds to a lease gives way to the tenant's own options.
    fn body(&self, kind: u8, lease: &Lease<'_>) -> Vec<u8> {
        let (body, left_out) = self.pack(kind, lease);
        if left_out == 0 {
            return body;
        }
        let shorter = lease.shorter().map(|it| self.pack(kind, &it));
        let best = shorter.into_iter().min_by_key(|it| it.1).filter(|it| it.1 < left_out);
        best.map_or(body, |it| it.0)
    }

    /// Also returns how many options did not fit.
    fn pack(&self, kind: u8, lease: &Lease<'_>) -> (Vec<u8>, usize) {
        let mut body = vec![0; FIXED_BYTES];
        body[..3].copy_from_slice(&[2, 1, 6]);
        // The transaction, the flags, the client's hardware address and the cookie go back as is.
        for echoed in [4..8, 10..12, 28..44, 236..FIXED_BYTES] {
            body[echoed.clone()].copy_from_slice(&self.fixed[echoed]);
        }
        let mut options = vec![
            (option::MESSAGE_TYPE, vec![kind]),
            (option::SERVER, lease.server.octets().into()),
        ];
        // RFC 6842.
        options.extend(self.option(option::CLIENT).map(|id| (option::CLIENT, id.to_vec())));
        if kind != message::NAK {
            body[12..16].copy_from_slice(&self.fixed[12..16]);
            if self.option(option::MESSAGE_TYPE) != Some(&[message::INFORM]) {
                body[16..20].copy_from_slice(&lease.address.octets());
                options.extend(lease.times());
            }
            body[20..24].copy_from_slice(&lease.next_server());
            options.extend(lease.settings());
        }
        let offer = |(code, value): (u8, Vec<u8>)| Offered::new(code, &value, self.need_for(code));
        let max_bytes = usize::from(self.max_packet_bytes(lease.mtu)) - IPV4_BYTES - UDP_BYTES;
        let left_out =
            packing::pack(&mut body, options.into_iter().map(offer).collect(), max_bytes);
        body.resize(body.len().max(MIN_MESSAGE_BYTES), option::PAD);
        (body, left_out)
    }

    /// A client with no address yet cannot reassemble fragments, so the network's MTU limits it too.
    fn max_packet_bytes(&self, mtu: u16) -> u16 {
        let asked = self.option(option::MAX_SIZE).and_then(|it| it.try_into().ok());
        asked.map_or(0, u16::from_be_bytes).min(mtu).max(SAFE_PACKET_BYTES)
    }

    fn need_for(&self, code: u8) -> Need {
        use option::*;
        let list = self.option(REQUESTED_OPTIONS);
        match (code, list.map_or(Some(0), |list| list.iter().position(|&it| it == code))) {
            (MESSAGE_TYPE | SERVER | LEASE_TIME | RENEWAL_TIME | REBINDING_TIME, _) => {
                Need::Protocol
            }
            (CLIENT | NETMASK | ROUTER | DNS | MTU, _) => Need::Basic,
            (CLASSLESS_ROUTES, Some(_)) => Need::Routes,
            (_, Some(place)) => Need::Requested(place),
            (_, None) => Need::Unasked,
        }
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        std::array::from_fn(|index| self.fixed[at + index])
    }

    fn current_address(&self) -> Option<Ipv4Addr> {
        Some(Ipv4Addr::from(self.field::<4>(12))).filter(|address| !address.is_unspecified())
    }

    fn address_option(&self, code: u8) -> Option<Ipv4Addr> {
        <[u8; 4]>::try_from(self.option(code)?).ok().map(Ipv4Addr::from)
    }

    fn option(&self, wanted: u8) -> Option<&'a [u8]> {
        let mut rest = self.options;
        loop {
            rest = match rest {
                [option::PAD, rest @ ..] => rest,
                [code, length, rest @ ..] if *code != option::END => {
                    let (value, rest) = rest.split_at_checked(usize::from(*length))?;
                    if *code == wanted {
                        return Some(value);
                    }
                    rest
                }
                _ => return None,
            };
        }
    }
}
