//! Extra DHCP options. Clients use dnsmasq's names and notation; hosts are sent the bytes.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, Ipv6Addr},
};

use meshgate_model as model;
use serde_json::{Value, json};

use crate::{
    Error,
    http::{Field, Fields, Result, excerpt},
    state::{DhcpOption, Port},
};

const FIELD: &str = "extra_dhcp_opts";
const MAX_OPTIONS: usize = 32;

/// With the subnet's own options, a reply then fits in 1,200 bytes.
const MAX_OPTION_BYTES: usize = 600;

#[derive(Clone, Copy)]
enum Format {
    Text,
    Addresses,
    Address,
    /// A number of this many bytes.
    Number(usize),
    /// Names as DNS writes them, RFC 3397.
    Domains,
    /// Pairs of a prefix and a next hop, RFC 3442.
    Routes,
    /// `true` or `false`.
    Switch,
    /// Each may be in brackets.
    Ipv6Addresses,
    /// Like `Domains`, but DHCPv6 allows no pointers.
    WholeDomains,
    /// Addresses, each in a suboption of its own, RFC 5908.
    NtpServers,
}

/// The options that a tenant may set, from RFC 2132 and its successors.
const OPTIONS: [(&str, u8, Format); 30] = [
    ("router", 3, Format::Addresses),
    ("dns-server", 6, Format::Addresses),
    ("log-server", 7, Format::Addresses),
    ("lpr-server", 9, Format::Addresses),
    ("hostname", 12, Format::Text),
    ("domain-name", 15, Format::Text),
    ("swap-server", 16, Format::Address),
    ("root-path", 17, Format::Text),
    ("default-ttl", 23, Format::Number(1)),
    ("mtu", 26, Format::Number(2)),
    ("nis-domain", 40, Format::Text),
    ("nis-server", 41, Format::Addresses),
    ("ntp-server", 42, Format::Addresses),
    ("netbios-ns", 44, Format::Addresses),
    ("lease-time", 51, Format::Number(4)),
    ("T1", 58, Format::Number(4)),
    ("T2", 59, Format::Number(4)),
    ("vendor-class", 60, Format::Text),
    ("tftp-server", 66, Format::Text),
    ("bootfile-name", 67, Format::Text),
    ("smtp-server", 69, Format::Addresses),
    ("domain-search", 119, Format::Domains),
    ("classless-static-route", 121, Format::Routes),
    ("tftp-server-address", 150, Format::Addresses),
    ("config-file", 209, Format::Text),
    ("path-prefix", 210, Format::Text),
    ("ms-classless-static-route", 249, Format::Routes),
    ("wpad", 252, Format::Text),
    ("server-ip-address", model::DhcpOption::NEXT_SERVER, Format::Address),
    ("dhcp_disabled", model::DhcpOption::DISABLED, Format::Switch),
];

/// The same for DHCPv6, from RFC 3646 and its successors.
const IPV6_OPTIONS: [(&str, u8, Format); 9] = [
    ("sip-server", 22, Format::Ipv6Addresses),
    ("dns-server", 23, Format::Ipv6Addresses),
    ("domain-search", 24, Format::WholeDomains),
    ("nis-server", 27, Format::Ipv6Addresses),
    ("sntp-server", 31, Format::Ipv6Addresses),
    ("information-refresh-time", 32, Format::Number(4)),
    ("ntp-server", 56, Format::NtpServers),
    ("bootfile-url", 59, Format::Text),
    ("dhcp_disabled", model::DhcpOption::DISABLED, Format::Switch),
];

/// One of those two.
type Known = &'static [(&'static str, u8, Format)];

/// An empty value withholds the router, the domain or the routes, and is an error elsewhere.
const MAY_BE_EMPTY: [u8; 3] = [3, 15, 121];

/// As in Neutron, options that are not named stay, and a null value removes one.
pub fn assign(port: &mut Port, fields: Fields<'_>) -> Result<()> {
    let Some(field) = fields.given(FIELD) else { return Ok(()) };
    port.detail_mut().dhcp_options = merge(&mut port.dhcp_options, field, 4, &OPTIONS)?;
    port.detail_mut().dhcpv6_options = merge(&mut port.dhcpv6_options, field, 6, &IPV6_OPTIONS)?;
    Ok(())
}

/// Takes the options of one IP `version` into those `given` so far, and encodes all.
fn merge(
    given: &mut Vec<DhcpOption>,
    field: Field<'_>,
    version: u8,
    known: Known,
) -> Result<Vec<model::DhcpOption>> {
    for (_, name, value) in field.list(MAX_OPTIONS, read)?.into_iter().filter(|it| it.0 == version)
    {
        let (code, _) = lookup(known, &name)?;
        given.retain(|option| lookup(known, &option.name).is_ok_and(|old| old.0 != code));
        given.extend(value.map(|value| DhcpOption { name, value }));
    }
    let mut encoded = given.iter().map(|it| encode(known, it)).collect::<Result<Vec<_>>>()?;
    encoded.retain(|it| it.code != model::DhcpOption::DISABLED || it.value == [1]);
    if encoded.iter().map(|option| 2 + option.value.len()).sum::<usize>() > MAX_OPTION_BYTES {
        return Err(field.invalid(format_args!("They may take {MAX_OPTION_BYTES} bytes in all")));
    }
    Ok(encoded)
}

fn read(field: Field<'_>) -> Result<(u8, String, Option<String>)> {
    let fields = field.object(&["opt_name", "opt_value", "ip_version"])?;
    let version = fields.optional("ip_version", Field::ip_version)?.unwrap_or(4);
    Ok((version, fields.require("opt_name")?.text()?, fields.optional("opt_value", Field::text)?))
}

fn lookup(all: Known, name: &str) -> Result<(u8, Format)> {
    let known = all.iter().find(|option| option.0 == name || name.parse() == Ok(option.1));
    known.map(|&(_, code, format)| (code, format)).ok_or_else(|| {
        let names = Vec::from_iter(all.iter().map(|option| option.0)).join(", ");
        Error::invalid(FIELD, format!("'{}' is none of {names}, or their numbers", excerpt(name)))
    })
}

fn encode(known: Known, option: &DhcpOption) -> Result<model::DhcpOption> {
    let (code, format) = lookup(known, &option.name)?;
    // Neutron takes an IPv6 address here too, for which no reply has a place.
    let names_no_server =
        code == model::DhcpOption::NEXT_SERVER && option.value.parse::<Ipv6Addr>().is_ok();
    if names_no_server || option.value.is_empty() && MAY_BE_EMPTY.contains(&code) {
        return Ok(model::DhcpOption { code, value: Vec::new() });
    }
    let value = bytes(&option.value, format).filter(|bytes| (1..=255).contains(&bytes.len()));
    value.map(|value| model::DhcpOption { code, value }).ok_or_else(|| {
        let shown = excerpt(&option.value);
        Error::invalid(FIELD, format!("'{shown}' is not a valid value for {}", option.name))
    })
}

fn bytes(text: &str, format: Format) -> Option<Vec<u8>> {
    let address = |text: &str| Some(text.parse::<Ipv4Addr>().ok()?.octets().to_vec());
    let ipv6 = |text: &str| {
        Some(text.trim_matches(['[', ']']).parse::<Ipv6Addr>().ok()?.octets().to_vec())
    };
    let items: Vec<_> = text.split(',').map(str::trim).collect();
    let parts: Option<Vec<Vec<u8>>> = match format {
        Format::Text => return Some(text.as_bytes().to_vec()),
        Format::Address => return address(text),
        Format::Number(size) => {
            let number = text.parse::<u64>().ok().filter(|number| number >> (8 * size) == 0)?;
            return Some(number.to_be_bytes()[8 - size..].to_vec());
        }
        Format::Switch => return Some(vec![text.to_lowercase().parse::<bool>().ok()?.into()]),
        Format::Addresses => items.into_iter().map(address).collect(),
        Format::Ipv6Addresses => items.into_iter().map(ipv6).collect(),
        Format::NtpServers => {
            items.iter().map(|it| Some([vec![0, 1, 0, 16], ipv6(it)?].concat())).collect()
        }
        Format::WholeDomains => items.into_iter().map(|it| domains(&[it])).collect(),
        Format::Domains => return domains(&items),
        Format::Routes => (items.chunks(2))
            .map(|route| Some([prefix(route[0])?, address(route.get(1)?)?].concat()))
            .collect(),
    };
    parts.map(|parts| parts.concat())
}

/// A name that ends like an earlier one points there (RFC 1035, 4.1.4), so that a reply stays short.
fn domains(names: &[&str]) -> Option<Vec<u8>> {
    const POINTER: u16 = 0xc000;
    let (mut bytes, mut written) = (Vec::new(), BTreeMap::new());
    for name in names {
        let mut rest = Some(name.trim_end_matches('.'));
        while let Some(suffix) = rest.filter(|it| !written.contains_key(it)) {
            written.insert(suffix, bytes.len() as u16);
            let label;
            (label, rest) = suffix.split_once('.').map_or((suffix, None), |(a, b)| (a, Some(b)));
            bytes.push(u8::try_from(label.len()).ok().filter(|length| (1..64).contains(length))?);
            bytes.extend(label.bytes());
        }
        match rest {
            Some(suffix) => bytes.extend((POINTER | written[suffix]).to_be_bytes()),
            None => bytes.push(0),
        }
    }
    Some(bytes)
}

fn prefix(text: &str) -> Option<Vec<u8>> {
    let range: ipnet::Ipv4Net = text.parse().ok()?;
    let octets = range.network().octets().into_iter().take(range.prefix_len().div_ceil(8).into());
    Some([range.prefix_len()].into_iter().chain(octets).collect())
}

pub fn show(port: &Port) -> Value {
    let show = |version: u8| move |o: &DhcpOption| json!({"opt_name": o.name, "opt_value": o.value, "ip_version": version});
    port.dhcp_options.iter().map(show(4)).chain(port.dhcpv6_options.iter().map(show(6))).collect()
}
