//! Turns an IPv4 packet between [aliases](super::ipv6) into the IPv6 packet that it stands for, and back.

use etherparse::{IpNumber, Ipv4Header, Ipv6Header, checksum::Sum16BitWords};

use super::ipv6;

/// The types of an echo request and its reply, in ICMP and in ICMPv6.
const ECHOES: [[u8; 2]; 2] = [[8, 128], [0, 129]];

/// `None` unless its addresses are aliases.
pub fn with_real_addresses(packet: &[u8]) -> Option<Vec<u8>> {
    let (old, body) = Ipv4Header::from_slice(packet).ok()?;
    let mut header = Ipv6Header {
        source: ipv6::address(old.source.into())?.octets(),
        destination: ipv6::address(old.destination.into())?.octets(),
        payload_length: body.len() as u16,
        next_header: old.protocol,
        hop_limit: old.time_to_live,
        ..Ipv6Header::default()
    };
    let mut body = body.to_vec();
    if old.protocol == IpNumber::ICMP {
        (header.next_header, body[0]) =
            (IpNumber::IPV6_ICMP, ECHOES.iter().find(|it| it[0] == body[0])?[1]);
    }
    seal([header.source, header.destination].as_flattened(), header.next_header, &mut body);
    Some([&header.to_bytes()[..], &body].concat())
}

/// `Ok(None)` for ICMPv6 that is no echo.
pub fn with_aliases(header: &Ipv6Header, body: &[u8]) -> Result<Option<Vec<u8>>, &'static str> {
    let (ends, mut protocol, mut body) =
        ([header.source, header.destination], header.next_header, body.to_vec());
    if checksum(ends.as_flattened(), protocol, &body) != 0
        || body.len() != usize::from(header.payload_length)
    {
        return Err("its checksum or length is wrong");
    }
    if protocol == IpNumber::IPV6_ICMP {
        let Some(echo) = ECHOES.iter().find(|it| it[1] == body[0]) else { return Ok(None) };
        (protocol, body[0]) = (IpNumber::ICMP, echo[0]);
    }
    let [Some(from), Some(to)] = ends.map(|it| Some(ipv6::alias(it.into())?.octets())) else {
        return Err("nobody has one of its addresses");
    };
    seal([from, to].as_flattened(), protocol, &mut body);
    let mut new = Ipv4Header::new(body.len() as u16, header.hop_limit, protocol, from, to)
        .map_err(|_| "it is too long")?;
    new.header_checksum = new.calc_header_checksum();
    Ok(Some([&new.to_bytes()[..], &body].concat()))
}

fn seal(ends: &[u8], protocol: IpNumber, body: &mut [u8]) {
    let field = match protocol {
        IpNumber::TCP => 16..18,
        IpNumber::UDP => 6..8,
        _ => 2..4,
    };
    body[field.clone()].fill(0);
    let sum = Some(checksum(ends, protocol, body)).filter(|&it| it != 0).unwrap_or(u16::MAX);
    body[field].copy_from_slice(&sum.to_ne_bytes());
}

fn checksum(ends: &[u8], protocol: IpNumber, body: &[u8]) -> u16 {
    let [high, low] = (body.len() as u16).to_be_bytes();
    let pseudo_header = match protocol {
        IpNumber::ICMP => Sum16BitWords::new(),
        _ => Sum16BitWords::new().add_slice(ends).add_4bytes([0, protocol.0, high, low]),
    };
    pseudo_header.add_slice(body).ones_complement()
}
