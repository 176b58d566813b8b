//! Finds all that an import would refuse or lose, by carrying it out on a copy.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use uuid::Uuid;

use super::put::{collection_of, read_id};
use super::{Attributes, Batch, SERVERS, Step, steps};
use crate::{Edit, Error, http::Result, resources::View, state::Kind};

/// The attributes that a resource can do without. No rule has one: without a condition, it would admit more.
const DISPENSABLE: &[&str] = &[
    "mtu",
    "binding:host_id",
    "binding:vnic_type",
    "binding:profile",
    "provider",
    "segments",
    "dns_name",
    "dns_domain",
    "dns_nameservers",
    "extra_dhcp_opts",
    "allowed_address_pairs",
    "host_routes",
    "routes",
    "service_types",
    "availability_zone_hints",
    "stateful",
    "qos_policy_id",
    "is_default",
    "flavor_id",
    "availability_zone",
    "vip_qos_policy_id",
    "insert_headers",
    "session_persistence",
];

/// What is wrong with one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    /// Its place in its batch.
    pub step: usize,
    /// What that costs.
    pub flaw: Flaw,
    /// For people.
    pub message: String,
}

/// What a [`Finding`] costs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    /// The step works, but this attribute does not read back as it was.
    Lost(String),
    /// It works only [`without`] this attribute.
    RefusedAttribute(String),
    /// It does not work.
    Refused,
    /// It needs this resource, which is not there.
    Lacks(Uuid),
}

/// The work that [`rehearse`] has tried: it gives the attributes that are lost, each with a message.
type Attempt<'a> = &'a dyn Fn(&mut Edit<'_>) -> Result<Vec<(String, String)>>;

/// Carries out as much of `batch` as works. `attempt` must undo the work that fails.
pub fn rehearse(
    batch: &Batch<'_>,
    mut attempt: impl FnMut(Attempt<'_>) -> Result<Vec<(String, String)>>,
) -> Vec<Finding> {
    let mut run = |step: &Step<'_>| {
        attempt(&|edit| {
            steps::carry_out(edit, batch, step)?;
            steps::settle(edit)?;
            losses(edit, batch, step)
        })
    };
    let mut findings = Vec::new();
    for (place, step) in batch.steps.iter().enumerate() {
        let mut find = |flaw, message| findings.push(Finding { step: place, flaw, message });
        let (mut outcome, mut step) = (run(step), Cow::Borrowed(step));
        // One refusal must not hide the next, nor those of all that depends on this resource.
        while let Err(error) = &outcome
            && let Some((name, lighter, next)) = blame(&step, error, &mut run)
        {
            find(Flaw::RefusedAttribute(name.into()), error.message.clone());
            (outcome, step) = (next, Cow::Owned(lighter));
        }
        match outcome {
            Ok(lost) => lost.into_iter().for_each(|(name, how)| find(Flaw::Lost(name), how)),
            Err(error) => find(error.missing.map_or(Flaw::Refused, Flaw::Lacks), error.message),
        }
    }
    findings
}

/// The attribute without which `error` goes away, the step without it, and how that has ended.
fn blame<'a, T>(
    step: &Step<'a>,
    error: &Error,
    mut run: impl FnMut(&Step<'_>) -> Result<T>,
) -> Option<(&'static str, Step<'a>, Result<T>)> {
    let Step::Put { kind, attributes } = step else { return None };
    let is_set = |group: &&str| attributes.iter().any(|it| is_in(it.0, group) && !is_empty(it.1));
    DISPENSABLE.iter().copied().filter(is_set).find_map(|name| {
        let attributes = Cow::Owned(without(attributes, name));
        let lighter = Step::Put { kind: kind.clone(), attributes };
        let outcome = run(&lighter);
        (outcome.as_ref().err() != Some(error)).then_some((name, lighter, outcome))
    })
}

/// Leaves out one attribute, or a group such as `provider`.
pub fn without(attributes: &Attributes, group: &str) -> Attributes {
    let kept = attributes.iter().filter(|(name, _)| !is_in(name, group));
    kept.map(|(name, value)| (name.clone(), value.clone())).collect()
}

fn is_in(name: &str, group: &str) -> bool {
    name.strip_prefix(group).is_some_and(|rest| rest.is_empty() || rest.starts_with(':'))
}

/// Compares what clients would be shown with what Neutron shows. That needs no list of Neutron's extensions.
fn losses(edit: &Edit<'_>, batch: &Batch<'_>, step: &Step<'_>) -> Result<Vec<(String, String)>> {
    if let Step::Quotas(given) = step {
        let describe = |(name, own): &(String, i64)| {
            let given = given.get(name).filter(|it| *it != own)?;
            Some((
                "quotas".into(),
                format!("The quota {name} would be {own}, as set in Meshgate, and not {given}."),
            ))
        };
        return Ok(super::inventory::limits(edit, false).filter_map(describe).collect());
    }
    let Step::Put { attributes, .. } = step else { return Ok(Vec::new()) };
    // It is there only to keep its addresses from others, so further automatic ones are no loss.
    if SERVERS.iter().any(|&it| attributes.get("device_owner").is_some_and(|own| own == it)) {
        return Ok(Vec::new());
    }
    let id = edit.imported_id(read_id(attributes)?).ok_or_else(Error::no_such_path)?;
    let of = collection_of(edit, id).ok_or_else(Error::no_such_path)?;
    let shown = of.render(View::of(edit, &steps::caller(batch)), id).unwrap_or_default();
    // Policies carry the first, the second is for hosts, and the path carries the third.
    let in_path = super::put::outer(of).map(|it| it.1).unwrap_or_default();
    let is_compared = |name: &str| !["shared", super::METADATA_HOP, &in_path].contains(&name);
    let describe = |(name, given): (&String, &Value)| match shown.get(name) {
        Some(kept) if are_alike(given, kept) => None,
        Some(kept) => Some((name.clone(), format!("{name} would be {kept}, and not {given}."))),
        None if is_empty(given) || given == false => None,
        None => Some((name.clone(), format!("Meshgate has no {name}, which is {given}."))),
    };
    let lost =
        Vec::from_iter(attributes.iter().filter(|it| is_compared(it.0)).filter_map(describe));
    match lost.first() {
        Some((_, how)) if matches!(of.kind, Kind::Rule | Kind::DefaultRule | Kind::Policy) => {
            Err(Error::bad_request(how))
        }
        _ => Ok(lost),
    }
}

/// Whether `kept` says all that `given` does. Neutron's lists have no order, and it may quote numbers.
pub(super) fn are_alike(given: &Value, kept: &Value) -> bool {
    match (given, kept) {
        (Value::Array(given), Value::Array(kept)) => {
            given.len() == kept.len()
                && given.iter().all(|given| kept.iter().any(|kept| are_alike(given, kept)))
        }
        (Value::Object(given), Value::Object(_)) => {
            given.iter().all(|(name, given)| are_alike(given, &kept[name]))
        }
        (Value::String(text), Value::Number(number))
        | (Value::Number(number), Value::String(text)) => *text == number.to_string(),
        _ => given == kept || is_empty(given) && is_empty(kept),
    }
}

fn is_empty(value: &Value) -> bool {
    value.is_null()
        || value == ""
        || value.as_array().is_some_and(Vec::is_empty)
        || value.as_object().is_some_and(Attributes::is_empty)
}
