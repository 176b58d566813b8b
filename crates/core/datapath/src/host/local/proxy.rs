//! Hands a VM's packets for the metadata service and the resolver to the host's proxy.

use std::net::IpAddr;

use meshgate_wire::{
    packet::{TcpFlags, Transport, checksum::Sum, protocol},
    proxy::{DNS_PORT, METADATA, METADATA_PORT, RESOLVER},
};

use super::{Request, Service};
use crate::{
    DropReason,
    host::verdict::{SideEffect, Verdict},
};

const METADATA_SERVICE: Service = Service { name: "metadata", answer };
const DNS_SERVICE: Service = Service { name: "dns", answer };

/// Every packet for these addresses is taken, whatever its MAC, so that none leaves the host.
#[inline]
pub fn service_for(destination: IpAddr) -> Option<&'static Service> {
    match destination {
        to if METADATA.is(to) => Some(&METADATA_SERVICE),
        to if RESOLVER.is(to) => Some(&DNS_SERVICE),
        _ => None,
    }
}

fn answer(request: &Request, effects: &mut Vec<SideEffect>) -> Verdict {
    // A load balancer's proxy faces the outside, and may call only its VIP.
    if request.view.port.proxy().is_some() {
        return DropReason::EgressDenied.into();
    }
    let is_served = request.frame.packet().is_some_and(|packet| {
        let key = packet.key();
        match (key.protocol, key.destination_port) {
            _ if packet.fragment().is_some() => false,
            (protocol::TCP, METADATA_PORT) => METADATA.is(key.destination),
            (protocol::TCP | protocol::UDP, DNS_PORT) => RESOLVER.is(key.destination),
            _ => false,
        }
    });
    if is_served { hand_over(request, effects) } else { DropReason::Unsupported.into() }
}

/// Gives the proxy a frame, if its port may use its source addresses.
fn hand_over(request: &Request, effects: &mut Vec<SideEffect>) -> Verdict {
    let Some(packet) = request.frame.packet() else { return DropReason::Malformed.into() };
    if !request.may_leave() {
        return DropReason::Spoofed.into();
    }
    let mut frame = request.reply(&request.link.to_bytes());
    frame.frame.extend_from_slice(packet.bytes());
    if let Transport::Tcp(tcp) = packet.transport()
        && tcp.flags.has(TcpFlags::SYN)
        && let Some(mtu) = request.view.tenant.mtu(request.view.port.network)
    {
        let headers = if packet.source().is_ipv4() { 40 } else { 60 };
        let at = frame.frame.len() - usize::from(tcp.header_len) - usize::from(tcp.payload_len);
        clamp_mss(&mut frame.frame[at..][..tcp.header_len.into()], mtu.saturating_sub(headers));
    }
    effects.push(SideEffect::ToProxy(frame));
    Verdict::Local(None)
}

/// A guest may keep a larger MTU than its device on the host has, and no router is there to tell the proxy.
fn clamp_mss(header: &mut [u8], most: u16) -> Option<()> {
    const CHECKSUM_AT: usize = 16;
    const OPTIONS_AT: usize = 20;
    let mut at = OPTIONS_AT;
    let offered = loop {
        match *header.get(at..)? {
            [2, 4, high, low, ..] => break u16::from_be_bytes([high, low]),
            [1, ..] => at += 1,
            [3..=255, length @ 2..=255, ..] => at += usize::from(length),
            _ => return None,
        }
    };
    let before = Sum::of(header).fold();
    header[at + 2..][..2].copy_from_slice(&offered.min(most).to_be_bytes());
    let change = Sum::default().replace(before, Sum::of(header).fold());
    let checksum = header[CHECKSUM_AT..].first_chunk_mut()?;
    *checksum = change.applied_to(u16::from_be_bytes(*checksum)).to_be_bytes();
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_mss_that_is_too_large_is_lowered_and_the_checksum_holds() {
        for (options, expected) in [
            ([2, 4, 5, 180, 0, 0, 0, 0], [2, 4, 5, 0, 0, 0, 0, 0]),
            ([1, 4, 2, 2, 4, 5, 180, 0], [1, 4, 2, 2, 4, 5, 0, 0]),
            ([2, 4, 2, 24, 0, 0, 0, 0], [2, 4, 2, 24, 0, 0, 0, 0]),
            ([8, 0, 2, 4, 5, 180, 0, 0], [8, 0, 2, 4, 5, 180, 0, 0]),
        ] {
            let mut header = [&[7; 20][..], &options].concat();
            let sum = Sum::of(&header).fold();
            clamp_mss(&mut header, 1_280);
            assert_eq!((&header[20..], Sum::of(&header).fold()), (&expected[..], sum));
        }
    }
}
