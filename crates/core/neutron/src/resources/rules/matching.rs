//! What a rule matches, as a request says it and as a reply shows it.

use std::net::IpAddr;

use meshgate_model::{self as model, Direction, Ethertype, Id, Remote};
use serde_json::{Value, json};

use crate::{
    Edit, Error,
    http::{Field, Fields, Result},
    resources::Call,
    state::{Common, Rule},
};

const ICMP: u8 = 1;
const TCP: u8 = 6;
const UDP: u8 = 17;
const ICMPV6: u8 = 58;

/// Neutron's names for protocols.
const PROTOCOLS: [(&str, u8); 24] = [
    ("ah", 51),
    ("dccp", 33),
    ("egp", 8),
    ("esp", 50),
    ("gre", 47),
    ("hopopt", 0),
    ("icmp", ICMP),
    ("icmpv6", ICMPV6),
    ("igmp", 2),
    ("ipip", 4),
    ("ipv6-encap", 41),
    ("ipv6-frag", 44),
    ("ipv6-icmp", ICMPV6),
    ("ipv6-nonxt", 59),
    ("ipv6-opts", 60),
    ("ipv6-route", 43),
    ("ospf", 89),
    ("pgm", 113),
    ("rsvp", 46),
    ("sctp", 132),
    ("tcp", TCP),
    ("udp", UDP),
    ("udplite", 136),
    ("vrrp", 112),
];

/// Reads a rule of `group`. `find_group` says what its `remote_group_id` or `remote_address_group_id` names.
pub fn read(
    edit: &mut Edit<'_>,
    group: Id,
    common: Common,
    call: Call<'_>,
    find_group: impl FnOnce(&mut Edit<'_>, Field<'_>) -> Result<Remote>,
) -> Result<Rule> {
    let fields = call.fields;
    let direction = read_direction(fields.require("direction")?)?;
    let ethertype = fields.optional("ethertype", read_ethertype)?.unwrap_or_default();
    let (protocol, spelling) = match fields.given("protocol") {
        Some(field) => read_protocol(field, ethertype)?,
        None => (None, None),
    };
    let (port_min, port_max) = read_ports(fields, protocol)?;
    let remotes = ["remote_ip_prefix", "remote_group_id", "remote_address_group_id"];
    let (remote, prefix) = match remotes.map(|it| fields.filled(it)) {
        [None, None, None] => (ethertype.anyone(), None),
        [Some(prefix), None, None] => read_prefix(prefix, ethertype)?,
        [None, Some(group), None] | [None, None, Some(group)] => (find_group(edit, group)?, None),
        _ => {
            let message = format!("Only one of {} may be provided.", remotes.join(", "));
            return Err(Error::new(400, "SecurityGroupMultipleRemoteEntites", message));
        }
    };
    let unknown = Default::default();
    let object =
        model::Rule { group, direction, ethertype, protocol, port_min, port_max, remote, unknown };
    Ok(Rule { common, object, protocol: spelling, prefix, unknown: Default::default() })
}

pub fn read_direction(field: Field<'_>) -> Result<Direction> {
    match field.str()? {
        "ingress" => Ok(Direction::Ingress),
        "egress" => Ok(Direction::Egress),
        _ => Err(field.is_not("ingress or egress")),
    }
}

pub fn read_ethertype(field: Field<'_>) -> Result<Ethertype> {
    match field.shown().to_ascii_lowercase().as_str() {
        "ipv4" => Ok(Ethertype::Ipv4),
        "ipv6" => Ok(Ethertype::Ipv6),
        _ => Err(field.is_not("IPv4 or IPv6").named("SecurityGroupRuleInvalidEtherType")),
    }
}

pub fn show_ethertype(ethertype: Ethertype) -> &'static str {
    if ethertype == Ethertype::Ipv4 { "IPv4" } else { "IPv6" }
}

/// A protocol's number and its spelling. No number is any protocol, which may be spelt `0` or `ip`.
type Protocol = (Option<u8>, Option<String>);

pub fn read_any_protocol(field: Field<'_>) -> Result<Protocol> {
    let text = field.shown().to_ascii_lowercase();
    let named = PROTOCOLS.iter().find(|(name, _)| *name == text).map(|&(_, number)| number);
    match (text.as_str(), named.or_else(|| text.trim().parse().ok())) {
        ("any", _) => Ok((None, None)),
        ("ip", _) => Ok((None, Some(text))),
        (_, Some(number)) => Ok((named.or(Some(number).filter(|&it| it != 0)), Some(text))),
        (_, None) => {
            let names = PROTOCOLS.map(|(name, _)| name).join(", ");
            let message = format!(
                "Security group rule protocol {text} not supported. Only protocol values \
                 [{names}] and integer representations [0 to 255] are supported."
            );
            Err(Error::new(400, "SecurityGroupRuleInvalidProtocol", message))
        }
    }
}

fn read_protocol(field: Field<'_>, ethertype: Ethertype) -> Result<Protocol> {
    let (number, spelling) = read_any_protocol(field)?;
    let is_named = spelling.as_ref().is_some_and(|it| it.starts_with(char::is_alphabetic));
    match (ethertype, number) {
        (Ethertype::Ipv6, Some(ICMP | ICMPV6)) => {
            Ok((Some(ICMPV6), Some(if is_named { "ipv6-icmp" } else { "58" }.to_owned())))
        }
        (Ethertype::Ipv4, Some(41 | 43 | 44 | 58..=60)) => {
            let message = format!("Invalid ethertype IPv4 for protocol {}.", field.shown());
            Err(Error::new(400, "SecurityGroupEthertypeConflictWithProtocol", message))
        }
        _ => Ok((number, spelling)),
    }
}

fn read_port(field: Field<'_>) -> Result<u16> {
    field.integer_in(0..=u16::MAX).map_err(|_| {
        let message = format!("Invalid value for port {} in {}.", field.shown(), field.name);
        Error::new(400, "SecurityGroupInvalidPortValue", message)
    })
}

fn read_ports(fields: Fields<'_>, protocol: Option<u8>) -> Result<(Option<u16>, Option<u16>)> {
    let min = fields.optional("port_range_min", read_port)?;
    let max = fields.optional("port_range_max", read_port)?;
    let refuse = |kind, message: &str| Err(Error::new(400, kind, message));
    match (protocol, min, max) {
        (_, None, None) => Ok((None, None)),
        (Some(TCP | UDP), Some(0), _) | (Some(TCP | UDP), _, Some(0)) => {
            refuse("SecurityGroupInvalidPortValue", "Invalid value for port 0.")
        }
        (Some(TCP | UDP), Some(low), Some(high)) if low <= high => Ok((min, max)),
        (_, Some(1), Some(u16::MAX)) => Ok((None, None)),
        (Some(TCP | UDP), ..) => refuse(
            "SecurityGroupInvalidPortRange",
            "For TCP/UDP protocols, port_range_min must be <= port_range_max",
        ),
        (Some(ICMP | ICMPV6), Some(256..), _) => refuse(
            "SecurityGroupInvalidIcmpValue",
            "Invalid value for ICMP type (port_range_min). It must be 0 to 255.",
        ),
        (Some(ICMP | ICMPV6), _, Some(256..)) => refuse(
            "SecurityGroupInvalidIcmpValue",
            "Invalid value for ICMP code (port_range_max). It must be 0 to 255.",
        ),
        (Some(ICMP | ICMPV6), None, _) => refuse(
            "SecurityGroupMissingIcmpType",
            "ICMP code (port-range-max) is provided but ICMP type (port-range-min) is missing.",
        ),
        (Some(ICMP | ICMPV6), ..) => Ok((min, max)),
        (Some(_), ..) => refuse(
            "SecurityGroupInvalidProtocolForPort",
            "port_range_min and port_range_max apply only to TCP, UDP and ICMP.",
        ),
        (None, ..) => refuse(
            "SecurityGroupProtocolRequiredWithPorts",
            "Must also specify protocol if port range is given.",
        ),
    }
}

/// The prefix, and how it is shown: with its host bits, as in Neutron.
fn read_prefix(field: Field<'_>, ethertype: Ethertype) -> Result<(Remote, Option<String>)> {
    let prefix = field.any_prefix().map_err(|error| error.named("InvalidCIDR"))?;
    if Ethertype::of(prefix.addr()) != ethertype {
        let message =
            format!("Conflicting value ethertype {} for CIDR {prefix}", show_ethertype(ethertype));
        return Err(Error::new(400, "SecurityGroupRuleParameterConflict", message));
    }
    // Neutron adds "/32" to an address, and Terraform then replaces the rule at every run.
    let is_bare = !field.str()?.contains('/');
    let shown = if is_bare { prefix.addr().to_string() } else { prefix.to_string() };
    Ok((Remote::Cidr(prefix.trunc()), Some(shown)))
}

/// As in Neutron, protocol `0` differs from none, and so do prefixes that differ in their host bits.
pub fn are_twins(a: &Rule, b: &Rule) -> bool {
    let spelling = |rule: &Rule| {
        let address = rule.prefix.as_ref().and_then(|it| it.split('/').next()?.parse().ok());
        (rule.protocol.is_some(), address.filter(|it: &IpAddr| !it.is_unspecified()))
    };
    a.object == b.object && spelling(a) == spelling(b)
}

pub fn show(rule: &Rule, show_group: impl Fn(Id) -> Value) -> Value {
    let Rule { object, protocol, prefix, .. } = rule;
    json!({
        "direction": if object.direction == Direction::Ingress { "ingress" } else { "egress" },
        "ethertype": show_ethertype(object.ethertype),
        "port_range_max": object.port_max,
        "port_range_min": object.port_min,
        "protocol": protocol,
        "remote_address_group_id": object.remote.addresses().map(&show_group),
        "remote_group_id": object.remote.group().map(&show_group),
        "remote_ip_prefix": prefix,
    })
}
