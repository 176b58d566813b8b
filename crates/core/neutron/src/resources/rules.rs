//! Security group rules.

use meshgate_model::{self as model, Direction, Format, Id, Remote};
use serde_json::{Value, json};

use super::{Call, Collection, View, groups::GROUPS};
use crate::{
    Caller, Edit, Error,
    http::{Field, Fields, Result},
    state::{Common, Key, Kind, Rule},
};

const ICMP: u8 = 1;
const TCP: u8 = 6;
const UDP: u8 = 17;

/// Neutron's names for the protocols that IPv4 can carry.
const PROTOCOLS: [(&str, u8); 15] = [
    ("ah", 51),
    ("dccp", 33),
    ("egp", 8),
    ("esp", 50),
    ("gre", 47),
    ("icmp", ICMP),
    ("igmp", 2),
    ("ipip", 4),
    ("ospf", 89),
    ("pgm", 113),
    ("rsvp", 46),
    ("sctp", 132),
    ("tcp", TCP),
    ("udp", UDP),
    ("vrrp", 112),
];

pub static RULES: Collection = Collection {
    kind: Kind::Rule,
    path: "security-group-rules",
    plural: "security_group_rules",
    singular: "security_group_rule",
    title: "Security group rule",
    missing: "SecurityGroupRuleNotFound",
    fixed: &[
        "security_group_id",
        "direction",
        "ethertype",
        "protocol",
        "port_range_min",
        "port_range_max",
        "remote_ip_prefix",
        "remote_group_id",
        "remote_address_group_id",
    ],
    editable: &[],
    computed: &["normalized_cidr", "belongs_to_default_sg"],
    parent: Some("security_group_id"),
    embeds: &[],
    actions: &[],
    extensions: &[
        ("security-groups-normalized-cidr", "A rule shows its prefix without host bits"),
        (
            "security-groups-rules-belongs-to-default-sg",
            "A rule shows if it is the default group's",
        ),
    ],
    since: Format::FIRST,
    nested: None,
    create,
    update: None,
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let fields = call.fields;
    let direction = read_direction(fields.require("direction")?)?;
    fields.optional("ethertype", check_ethertype)?;
    let protocol = fields.optional("protocol", read_protocol)?.flatten();
    let (port_min, port_max) = read_ports(fields, protocol)?;
    let remote = read_remote(edit, fields)?;
    let group = GROUPS.find(edit, fields.require("security_group_id")?.str()?)?;
    let object = model::Rule {
        group,
        direction,
        protocol,
        port_min,
        port_max,
        remote,
        ..Default::default()
    };
    let twin = edit.find::<Rule>(Key::rule_like(&object)).find(|(_, rule)| rule.object == object);
    if let Some((twin, _)) = twin {
        let message =
            format!("Security group rule already exists. Rule id is {}.", edit.uuid(twin));
        return Err(Error::conflict("SecurityGroupRuleExists", message));
    }
    let protocol = protocol.and(fields.given("protocol")).map(|f| f.shown().to_ascii_lowercase());
    let prefix = fields.given("remote_ip_prefix").map(Field::shown);
    edit.put(id, Rule { common, object, protocol, prefix, unknown: Default::default() });
    edit.touch(group);
    Ok(())
}

fn read_direction(field: Field<'_>) -> Result<Direction> {
    match field.str()? {
        "ingress" => Ok(Direction::Ingress),
        "egress" => Ok(Direction::Egress),
        _ => Err(field.is_not("ingress or egress")),
    }
}

fn check_ethertype(field: Field<'_>) -> Result<()> {
    match field.str()?.to_ascii_lowercase().as_str() {
        "ipv4" => Ok(()),
        "ipv6" => Err(field.invalid("Meshgate does not carry IPv6 yet; use IPv4")),
        _ => Err(field.is_not("IPv4 or IPv6")),
    }
}

/// `None` is any protocol, which Neutron also calls number 0.
fn read_protocol(field: Field<'_>) -> Result<Option<u8>> {
    let text = field.shown().to_ascii_lowercase();
    if ["any", "0"].contains(&text.as_str()) {
        return Ok(None);
    }
    let named = PROTOCOLS.iter().find(|(name, _)| *name == text).map(|&(_, number)| number);
    named.or_else(|| text.parse().ok()).map(Some).ok_or_else(|| {
        let names = PROTOCOLS.map(|(name, _)| name).join(", ");
        let message = format!(
            "Security group rule protocol {text} not supported. Only protocol values [{names}] \
             and integer representations [0 to 255] are supported."
        );
        Error::new(400, "SecurityGroupRuleInvalidProtocol", message)
    })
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
        (Some(TCP | UDP), ..) => refuse(
            "SecurityGroupInvalidPortRange",
            "For TCP/UDP protocols, port_range_min must be <= port_range_max",
        ),
        (Some(ICMP), Some(256..), _) => refuse(
            "SecurityGroupInvalidIcmpValue",
            "Invalid value for ICMP type (port_range_min). It must be 0 to 255.",
        ),
        (Some(ICMP), _, Some(256..)) => refuse(
            "SecurityGroupInvalidIcmpValue",
            "Invalid value for ICMP code (port_range_max). It must be 0 to 255.",
        ),
        (Some(ICMP), None, _) => refuse(
            "SecurityGroupMissingIcmpType",
            "ICMP code (port-range-max) is provided but ICMP type (port-range-min) is missing.",
        ),
        (Some(ICMP), ..) => Ok((min, max)),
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

fn read_remote(edit: &Edit<'_>, fields: Fields<'_>) -> Result<Remote> {
    if let Some(field) = fields.given("remote_address_group_id") {
        return Err(field.invalid("Meshgate has no address groups; use remote_ip_prefix"));
    }
    match (fields.given("remote_ip_prefix"), fields.given("remote_group_id")) {
        (None, None) => Ok(Remote::default()),
        (Some(prefix), None) => prefix.cidr_or_address().map(Remote::Cidr),
        (None, Some(group)) => GROUPS.find(edit, group.str()?).map(Remote::Group),
        (Some(_), Some(_)) => {
            let message = "Only remote_ip_prefix or remote_group_id may be provided.";
            Err(Error::new(400, "SecurityGroupMultipleRemoteEntites", message))
        }
    }
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    let group = edit.copy::<Rule>(id)?.object.group;
    edit.remove(id);
    edit.touch(group);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let Rule { object, protocol, prefix, .. } = view.tenant.get(id)?;
    let (cidr, remote_group) = match object.remote {
        Remote::Cidr(cidr) => (prefix.as_ref().and(Some(cidr)), None),
        Remote::Group(group) => (None, Some(view.tenant.uuid(group))),
    };
    Some(json!({
        "belongs_to_default_sg": view.tenant.ids(Key::DefaultGroup).any(|id| id == object.group),
        "direction": if object.direction == Direction::Ingress { "ingress" } else { "egress" },
        "ethertype": "IPv4",
        "normalized_cidr": cidr,
        "port_range_max": object.port_max,
        "port_range_min": object.port_min,
        "protocol": protocol,
        "remote_address_group_id": null,
        "remote_group_id": remote_group,
        "remote_ip_prefix": prefix,
        "security_group_id": view.tenant.uuid(object.group),
    }))
}
