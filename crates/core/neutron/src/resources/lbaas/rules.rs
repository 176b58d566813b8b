//! L7 rules.

use meshgate_model::{
    Format, Id,
    proxy::{Comparison, Condition, Subject, Word},
};
use serde_json::{Value, json};

use super::{assign_or, assign_up, children, guests, one_of, read_token, regex, status};
use crate::{
    Caller, Edit, Error,
    http::{Field, Fields, Result},
    resources::{Call, Collection, Nested, View},
    state::{Common, Kind, lbaas::L7Rule},
};

/// As in Octavia. One line of HAProxy's file has them all.
const MAX_PER_POLICY: usize = 50;

/// What HAProxy can look up in a certificate's subject.
const MAX_DN_KEY_BYTES: usize = 64;

pub static RULES: Collection = Collection {
    kind: Kind::L7Rule,
    path: "rules",
    plural: "rules",
    singular: "rule",
    title: "L7Rule",
    missing: "NotFound",
    fixed: &[],
    editable: &["tags", "admin_state_up", "type", "compare_type", "key", "value", "invert"],
    computed: &["provisioning_status", "operating_status"],
    parent: None,
    embeds: &[],
    actions: &[],
    extensions: &[],
    since: Format::FIFTH,
    nested: Some(Nested {
        under: Kind::L7Policy,
        parent_of: |tenant, id| Some(tenant.get::<L7Rule>(id)?.policy),
    }),
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let policy = call.under.ok_or_else(Error::no_such_path)?;
    let common = guests::inherit(edit, policy, common, call)?;
    if children(edit, policy, Kind::L7Rule).len() >= MAX_PER_POLICY {
        let message = format!("Too many rules on L7 policy {}", edit.uuid(policy));
        return Err(Error::conflict("TooManyL7RulesOnL7Policy", message));
    }
    for name in ["type", "compare_type", "value"] {
        call.fields.require(name)?;
    }
    edit.put(id, L7Rule { common, policy, up: true, ..Default::default() });
    update(edit, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let mut rule: L7Rule = edit.copy(id)?;
    assign_up(call.fields, &mut rule.up)?;
    assign(call.fields, &mut rule.condition)?;
    check(&rule.condition).map_err(|why| Error::bad_request(format!("Invalid L7 Rule: {why}.")))?;
    edit.put(id, rule);
    Ok(())
}

fn assign(fields: Fields<'_>, condition: &mut Condition) -> Result<()> {
    fields.assign("type", &mut condition.subject, one_of)?;
    fields.assign("compare_type", &mut condition.comparison, one_of)?;
    assign_or(fields, "key", (&mut condition.key, String::new()), read_token)?;
    assign_or(fields, "invert", (&mut condition.is_inverted, false), Field::boolean)?;
    fields.assign("value", &mut condition.value, |field| match field.str()? {
        text if text.is_empty() || text.contains(char::is_control) => {
            Err(field.is_not("some text without control characters"))
        }
        text => Ok(text.to_owned()),
    })
}

pub(super) fn has_key(subject: Subject) -> bool {
    matches!(subject, Subject::Header | Subject::Cookie | Subject::DnField)
}

fn check(Condition { subject, key, comparison, value, .. }: &Condition) -> Result<(), String> {
    let (name, is_exact) = (subject.word(), *comparison == Comparison::EqualTo);
    match subject {
        _ if has_key(*subject) && key.is_empty() => Err(format!("The type {name} needs a key")),
        Subject::DnField if key.len() > MAX_DN_KEY_BYTES => Err("That key is too long".into()),
        Subject::FileType if !is_exact && *comparison != Comparison::Regex => {
            Err(format!("The type {name} takes only EQUAL_TO or REGEX"))
        }
        Subject::HasCertificate | Subject::VerifyResult if !is_exact || !key.is_empty() => {
            Err(format!("The type {name} takes only EQUAL_TO, and no key"))
        }
        Subject::HasCertificate if !value.eq_ignore_ascii_case("true") => {
            Err(format!("The value of {name} must be True"))
        }
        Subject::VerifyResult if value.starts_with('+') || value.parse::<u16>().is_err() => {
            Err(format!("The value of {name} must be one of OpenSSL's codes, such as 0"))
        }
        _ if *comparison == Comparison::Regex => regex::check(value)
            .map_err(|why| format!("The regular expression is not supported: {why}")),
        _ => Ok(()),
    }
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let L7Rule { condition, up, .. } = view.tenant.get(id)?;
    Some(json!({
        "admin_state_up": up,
        "compare_type": condition.comparison.word(),
        "invert": condition.is_inverted,
        "key": Some(&condition.key).filter(|it| !it.is_empty()),
        "operating_status": status::online_if(*up),
        "provisioning_status": status::provisioning(view, id),
        "type": condition.subject.word(),
        "value": condition.value,
    }))
}
