//! A DHCPv6 server, RFC 8415. A port's addresses are in its config, so it keeps no leases.

use std::net::Ipv6Addr;

use meshgate_model::{DhcpOption, Mac};

/// Where clients listen.
pub const CLIENT_PORT: u16 = 546;
/// Where servers do.
pub const SERVER_PORT: u16 = 547;
/// The group that clients send to.
pub const ALL_SERVERS: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 1, 2);

/// The option that lists name servers.
pub const NAME_SERVERS: u16 = 23;
/// The option that lists the domains to search.
pub const SEARCH_LIST: u16 = 24;

const SOLICIT: u8 = 1;
const ADVERTISE: u8 = 2;
const REQUEST: u8 = 3;
const CONFIRM: u8 = 4;
const RENEW: u8 = 5;
const REBIND: u8 = 6;
const REPLY: u8 = 7;
const RELEASE: u8 = 8;
const DECLINE: u8 = 9;
const INFORMATION_REQUEST: u8 = 11;

const CLIENT_ID: u16 = 1;
const SERVER_ID: u16 = 2;
const IA_NA: u16 = 3;
const IA_ADDRESS: u16 = 5;
const PREFERENCE: u16 = 7;
const STATUS: u16 = 13;
const RAPID_COMMIT: u16 = 14;
const IA_PD: u16 = 25;

const SUCCESS: u8 = 0;
const NO_ADDRESSES: u8 = 2;
const NOT_ON_LINK: u8 = 4;
const NO_PREFIXES: u8 = 6;

/// Neutron's default.
const LEASE_SECONDS: u32 = 86_400;

/// These three keep a reply short, whatever the request.
const MAX_ID_BYTES: usize = 130;
const MAX_ASSOCIATIONS: usize = 4;
const MAX_REVOKED: usize = 2;

/// What a port is given.
#[derive(Clone, Debug)]
pub struct Offer<'a> {
    /// Identifies the server, on whichever host.
    pub server: Mac,
    /// Its fixed IPs on subnets whose addresses come by DHCPv6.
    pub addresses: Vec<Ipv6Addr>,
    /// In place of any among `options`.
    pub dns: super::ndp::DnsSettings,
    /// The port's own.
    pub options: &'a [DhcpOption],
}

impl Offer<'_> {
    /// The answer to a client's message. `None` if that is malformed, or is for another server.
    pub fn answer(&self, message: &[u8]) -> Option<Vec<u8>> {
        let (&[kind, a, b, c], rest) = message.split_first_chunk()?;
        let find = |code| options(rest).find(|it| it.0 == code).map(|it| it.1);
        // A DUID that is an Ethernet address.
        let own_id = [&[0, 3, 0, 1], &self.server.0[..]].concat();
        let client_id = find(CLIENT_ID).filter(|it| it.len() <= MAX_ID_BYTES);
        let is_for_us = match (kind, find(SERVER_ID)) {
            (INFORMATION_REQUEST, id) => id.is_none_or(|it| it == own_id),
            (SOLICIT | CONFIRM | REBIND, None) => client_id.is_some(),
            (REQUEST | RENEW | RELEASE | DECLINE, Some(id)) => client_id.is_some() && id == own_id,
            _ => false,
        };
        let is_advertisement = kind == SOLICIT && find(RAPID_COMMIT).is_none();
        let mut out = vec![if is_advertisement { ADVERTISE } else { REPLY }, a, b, c];
        client_id.inspect(|id| put(&mut out, CLIENT_ID, id));
        put(&mut out, SERVER_ID, &own_id);
        match kind {
            _ if !is_for_us => return None,
            // The highest preference spares the client its wait for other servers.
            SOLICIT if is_advertisement => put(&mut out, PREFERENCE, &[u8::MAX]),
            SOLICIT => put(&mut out, RAPID_COMMIT, &[]),
            CONFIRM | RELEASE | DECLINE => {
                let mut held =
                    options(rest).filter(|it| it.0 == IA_NA).flat_map(|it| held_in(it.1));
                let is_right = kind != CONFIRM || held.all(|it| self.addresses.contains(&it));
                put(&mut out, STATUS, &[0, if is_right { SUCCESS } else { NOT_ON_LINK }]);
                return Some(out);
            }
            _ => {}
        }
        if kind != INFORMATION_REQUEST {
            self.put_associations(&mut out, rest, matches!(kind, RENEW | REBIND))?;
        }
        if !self.dns.servers.is_empty() {
            let servers = Vec::from_iter(self.dns.servers.iter().flat_map(Ipv6Addr::octets));
            put(&mut out, NAME_SERVERS, &servers);
        }
        if !self.dns.search_list.is_empty() {
            put(&mut out, SEARCH_LIST, &self.dns.search_list);
        }
        for option in
            self.options.iter().filter(|it| !matches!(it.code.into(), NAME_SERVERS | SEARCH_LIST))
        {
            put(&mut out, option.code.into(), &option.value);
        }
        Some(out)
    }

    /// The client's first association gets all the addresses. A renewal ends those that the port has lost.
    fn put_associations(&self, out: &mut Vec<u8>, asked: &[u8], is_renewal: bool) -> Option<()> {
        let mut left = &self.addresses[..];
        let asked = options(asked).filter(|it| matches!(it.0, IA_NA | IA_PD));
        for (code, association) in asked.take(MAX_ASSOCIATIONS) {
            let given = if code == IA_NA { std::mem::take(&mut left) } else { &[] };
            let mut value = association.get(..4)?.to_vec();
            let lease = if given.is_empty() { 0 } else { LEASE_SECONDS };
            value.extend([lease / 2, lease / 5 * 4].map(u32::to_be_bytes).as_flattened());
            let lost = held_in(association).filter(|it| is_renewal && !self.addresses.contains(it));
            let lost = lost.take(MAX_REVOKED).map(|it| (it, 0));
            for (address, seconds) in given.iter().map(|&it| (it, lease)).chain(lost) {
                let seconds = seconds.to_be_bytes();
                put(&mut value, IA_ADDRESS, &[&address.octets()[..], &seconds, &seconds].concat());
            }
            if given.is_empty() {
                put(
                    &mut value,
                    STATUS,
                    &[0, if code == IA_NA { NO_ADDRESSES } else { NO_PREFIXES }],
                );
            }
            put(out, code, &value);
        }
        Some(())
    }
}

/// The addresses that a client lists in an association.
fn held_in(association: &[u8]) -> impl Iterator<Item = Ipv6Addr> {
    let listed = options(association.get(12..).unwrap_or_default()).filter(|it| it.0 == IA_ADDRESS);
    listed.filter_map(|(_, value)| Some(Ipv6Addr::from(*value.first_chunk::<16>()?)))
}

/// Each whole option's code and value.
fn options(mut bytes: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let (&[a, b, c, d], rest) = bytes.split_first_chunk()?;
        let value;
        (value, bytes) = rest.split_at_checked(u16::from_be_bytes([c, d]).into())?;
        Some((u16::from_be_bytes([a, b]), value))
    })
}

fn put(out: &mut Vec<u8>, code: u16, value: &[u8]) {
    out.extend([code, value.len() as u16].map(u16::to_be_bytes).as_flattened());
    out.extend(value);
}
