//! The rules of QoS policies, and the list of their types.

use meshgate_model::{self as model, Direction, Format, Id, ObjectRef};
use serde_json::{Value, json};

use crate::{
    Edit, Error, Resource, Response, Tenant,
    http::{Field, Fields, Method, Result, excerpt},
    resources::{Call, Collection, Nested, View, rules::matching::read_direction},
    services::{Asked, Endpoint, Listing, Serve, Service},
    state::{BandwidthRule, DscpRule, Key, Kind, PacketRateRule, QosPolicy, QosTerms},
};

/// The code points that Neutron takes.
const DSCP_MARKS: [u8; 22] =
    [0, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36, 38, 40, 44, 46, 48, 56];

const MAX_RATE: u32 = i32::MAX as u32;

pub static BANDWIDTH_RULES: Collection = Collection {
    kind: Kind::BandwidthRule,
    path: "bandwidth_limit_rules",
    plural: "bandwidth_limit_rules",
    singular: "bandwidth_limit_rule",
    title: "QoS rule",
    missing: "QosRuleNotFound",
    fixed: &[],
    // The first is required.
    editable: &["max_kbps", "max_burst_kbps", "direction"],
    computed: &[],
    parent: None,
    embeds: &[],
    actions: &[],
    extensions: &[("qos-bw-limit-direction", "Bandwidth limits in either direction")],
    since: Format::THIRD,
    nested: Some(UNDER_POLICY),
    create: |edit, id, common, call| {
        create(edit, id, BandwidthRule { common, ..<_>::default() }.into(), call)
    },
    update: Some(update),
    delete: |edit, id, _| delete(edit, id),
    show,
};

pub static PACKET_RATE_RULES: Collection = Collection {
    kind: Kind::PacketRateRule,
    path: "packet_rate_limit_rules",
    plural: "packet_rate_limit_rules",
    singular: "packet_rate_limit_rule",
    editable: &["max_kpps", "max_burst_kpps", "direction"],
    extensions: &[("qos-pps", "Packet rate limits")],
    nested: Some(UNDER_POLICY),
    create: |edit, id, common, call| {
        create(edit, id, PacketRateRule { common, ..<_>::default() }.into(), call)
    },
    ..BANDWIDTH_RULES
};

pub static DSCP_RULES: Collection = Collection {
    kind: Kind::DscpRule,
    path: "dscp_marking_rules",
    plural: "dscp_marking_rules",
    singular: "dscp_marking_rule",
    editable: &["dscp_mark"],
    extensions: &[],
    nested: Some(UNDER_POLICY),
    create: |edit, id, common, call| {
        create(edit, id, DscpRule { common, ..<_>::default() }.into(), call)
    },
    ..BANDWIDTH_RULES
};

static ALL: [&Collection; 3] = [&BANDWIDTH_RULES, &DSCP_RULES, &PACKET_RATE_RULES];

const UNDER_POLICY: Nested =
    Nested { under: Kind::QosPolicy, parent_of: |tenant, id| Some(find(tenant, id)?.1.policy) };

pub static RULE_TYPES: Service = Service {
    extensions: &[
        ("qos-rule-type-details", "What each type of QoS rule takes"),
        ("qos-rule-type-filter", "The types of QoS rules can be filtered"),
    ],
    endpoints: &[
        Endpoint::list(
            "qos/rule-types",
            &Listing {
                plural: "rule_types",
                attributes: &["type"],
                hidden: &["all_supported", "all_rules"],
                rows: list_types,
            },
        ),
        Endpoint::new(Method::Get, "qos/rule-types/*", Serve::Read(show_type)),
    ],
};

/// A policy's rules.
pub(super) fn of(tenant: &Tenant, policy: Id) -> impl Iterator<Item = (&'static Collection, Id)> {
    ALL.into_iter()
        .flat_map(move |of| tenant.ids(Key::Names(policy, of.kind)).map(move |id| (of, id)))
}

pub(super) fn type_of(rules: &Collection) -> &'static str {
    rules.singular.trim_end_matches("_rule")
}

fn find(tenant: &Tenant, id: Id) -> Option<(&'static Collection, QosTerms)> {
    let rule = tenant.resource(id)?;
    ALL.into_iter().find(|it| it.kind == rule.kind()).zip(rule.qos_terms())
}

fn create(edit: &mut Edit<'_>, id: Id, blank: Resource, call: Call<'_>) -> Result<()> {
    edit.put(id, blank);
    let ((of, _), policy) = find(edit, id).zip(call.under).ok_or_else(Error::no_such_path)?;
    call.fields.require(of.editable[0])?;
    save(
        edit,
        id,
        (of, QosTerms { policy, direction: Direction::Egress, ..<_>::default() }),
        call.fields,
    )
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    save(edit, id, find(edit, id).ok_or_else(Error::no_such_path)?, call.fields)
}

fn save(
    edit: &mut Edit<'_>,
    id: Id,
    (of, mut terms): (&Collection, QosTerms),
    fields: Fields<'_>,
) -> Result<()> {
    if let [rate, burst, _] = of.editable {
        fields.assign(rate, &mut terms.limit.rate, |it| it.integer_in(0..=MAX_RATE))?;
        fields.assign(burst, &mut terms.limit.burst, |it| it.integer_in(0..=MAX_RATE))?;
    }
    fields.assign("direction", &mut terms.direction, read_direction)?;
    fields.assign("dscp_mark", &mut terms.dscp, read_dscp)?;
    let is_rival =
        |&it: &Id| it != id && find(edit, it).is_some_and(|it| it.1.direction == terms.direction);
    if let Some(rival) = edit.ids(Key::Names(terms.policy, of.kind)).find(is_rival) {
        let [rival, policy] = [rival, terms.policy].map(|it| edit.uuid(it));
        let message =
            format!("Rule {} conflicts with rule {rival} of QoS policy {policy}.", type_of(of));
        return Err(Error::conflict("QoSRulesConflict", message));
    }
    match of.kind {
        Kind::BandwidthRule => edit.put(id, BandwidthRule { terms, ..edit.copy(id)? }),
        Kind::PacketRateRule => edit.put(id, PacketRateRule { terms, ..edit.copy(id)? }),
        _ => edit.put(id, DscpRule { terms, ..edit.copy(id)? }),
    }
    add_up(edit, terms.policy)
}

fn read_dscp(field: Field<'_>) -> Result<u8> {
    let number = field.integer()?;
    let known = DSCP_MARKS.into_iter().find(|&it| i64::from(it) == number);
    known.ok_or_else(|| field.is_not(format_args!("one of {DSCP_MARKS:?}")))
}

fn delete(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let (_, terms) = find(edit, id).ok_or_else(Error::no_such_path)?;
    edit.remove(id);
    add_up(edit, terms.policy)
}

/// Works out what hosts are sent of a policy.
fn add_up(edit: &mut Edit<'_>, policy: Id) -> Result<()> {
    let mut object = model::QosPolicy::default();
    for (of, terms) in of(edit, policy).filter_map(|(_, id)| find(edit, id)) {
        match of.kind {
            Kind::BandwidthRule => object.limits_mut(terms.direction).bits = terms.limit,
            Kind::PacketRateRule => object.limits_mut(terms.direction).packets = terms.limit,
            _ => object.dscp = Some(terms.dscp),
        }
    }
    edit.put(policy, QosPolicy { object, ..edit.copy(policy)? });
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let (of, QosTerms { direction, limit, dscp, .. }) = find(view.tenant, id)?;
    let direction = if direction == Direction::Ingress { "ingress" } else { "egress" };
    Some(match *of.editable {
        [rate, burst, _] => json!({rate: limit.rate, burst: limit.burst, "direction": direction}),
        _ => json!({"dscp_mark": dscp}),
    })
}

fn list_types(_: Asked<'_>) -> Vec<(ObjectRef, Value)> {
    let row = |(place, of)| {
        let shown = json!({"type": type_of(of), "all_supported": true, "all_rules": true});
        (ObjectRef { id: Id(place), ..ObjectRef::default() }, shown)
    };
    (0..).zip(ALL).map(row).collect()
}

fn show_type(asked: Asked<'_>) -> Result<Response> {
    asked.caller.require_admin("Reading the details of a rule type")?;
    let of = ALL.into_iter().find(|it| type_of(it) == asked.segment).ok_or_else(|| {
        let message = format!("Meshgate has no QoS rule of type {}.", excerpt(asked.segment));
        Error::new(404, "QosRuleTypeNotFound", message)
    })?;
    let describe = |&name: &&str| {
        let (kind, values) = match name {
            "direction" => ("choices", json!(["egress", "ingress"])),
            "dscp_mark" => ("choices", json!(DSCP_MARKS)),
            _ => ("range", json!({"start": 0, "end": MAX_RATE})),
        };
        json!({"parameter_name": name, "parameter_type": kind, "parameter_values": values})
    };
    let driver = json!({"name": "meshgate", "supported_parameters": Value::from_iter(of.editable.iter().map(describe))});
    Ok(Response::wrapping(200, "rule_type", json!({"type": type_of(of), "drivers": [driver]})))
}
