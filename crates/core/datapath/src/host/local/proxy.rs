//! Hands a VM's packets for the metadata service and the resolver to the host's proxy.

use std::net::IpAddr;

use meshgate_wire::{
    packet::protocol,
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
    effects.push(SideEffect::ToProxy(frame));
    Verdict::Local(None)
}
