//! L7 policies.

use meshgate_model::{Format, Id, proxy::Action};
use serde_json::{Value, json};

use super::{
    assign_up, children, create_parts, guests,
    listeners::{self, LISTENERS},
    parent, part,
    pools::{self, POOLS},
    proxies, references,
    rules::RULES,
    status, word,
};
use crate::{
    Caller, Edit, Error, Tenant,
    http::{Field, Result},
    resources::{Call, Collection, View},
    state::{
        Common, Kind,
        lbaas::{L7Policy, Listener},
    },
};

/// A request is compared with them all, and a new first one writes them all.
const MAX_PER_LISTENER: usize = 256;

/// Each action but `REJECT`, with the attribute that it needs.
const ACTIONS: [(&str, &str); 3] = [
    ("REDIRECT_TO_POOL", "redirect_pool_id"),
    ("REDIRECT_TO_URL", "redirect_url"),
    ("REDIRECT_PREFIX", "redirect_prefix"),
];

const REDIRECTS: [u16; 5] = [301, 302, 303, 307, 308];
const DEFAULT_REDIRECT: u16 = 302;

pub static POLICIES: Collection = Collection {
    kind: Kind::L7Policy,
    path: "lbaas/l7policies",
    plural: "l7policies",
    singular: "l7policy",
    title: "L7Policy",
    missing: "NotFound",
    fixed: &["listener_id", "rules", "redirect_pool"],
    editable: &[
        "name",
        "tags",
        "admin_state_up",
        "action",
        "position",
        "redirect_pool_id",
        "redirect_url",
        "redirect_prefix",
        "redirect_http_code",
    ],
    computed: &["provisioning_status", "operating_status"],
    parent: Some("listener_id"),
    embeds: &[Kind::L7Rule],
    actions: &[],
    extensions: &[],
    since: Format::FIFTH,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let listener = parent(edit, &LISTENERS, call, "listener_id")?;
    let common = guests::inherit(edit, listener, common, call)?;
    let owner: Listener = edit.copy(listener)?;
    if !owner.reads_http() {
        let why = "Only an HTTP or a TERMINATED_HTTPS listener can have L7 policies";
        return Err(Error::senseless("l7policy", why));
    }
    proxies::require_possible(edit, owner.object.balancer, "L7 policies", call.caller)?;
    let others = children(edit, listener, Kind::L7Policy).len();
    if others >= MAX_PER_LISTENER {
        let message = format!("No listener can have over {MAX_PER_LISTENER} L7 policies.");
        return Err(Error::conflict("OverQuota", message));
    }
    call.fields.require("action")?;
    let position = others as u32 + 1;
    edit.put(id, L7Policy { common, listener, position, up: true, ..Default::default() });
    update(edit, id, call)?;
    create_parts(edit, &RULES, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let mut policy: L7Policy = edit.copy(id)?;
    assign_up(call.fields, &mut policy.up)?;
    policy.action = read_action(edit, &policy, call)?;
    let listener = policy.listener;
    if let Some(pool) = policy.pool() {
        listeners::require_fit(edit, &edit.copy(listener)?, pool)?;
    }
    edit.put(id, policy);
    if let Some(position) = call.fields.optional("position", |it| it.integer_in(1..=i32::MAX))? {
        let mut order =
            Vec::from_iter(in_order(edit, listener).map(|it| it.0).filter(|&it| it != id));
        order.insert(order.len().min(position as usize - 1), id);
        renumber(edit, order)?;
    }
    Ok(())
}

/// As in Octavia, a target alone sets its action, and an action drops the other actions' targets.
fn read_action(edit: &mut Edit<'_>, policy: &L7Policy, call: Call<'_>) -> Result<Action> {
    let (fields, old) = (call.fields, &policy.action);
    let nested = fields.filled("redirect_pool");
    let mut given = ACTIONS.into_iter().filter(|it| fields.filled(it.1).is_some());
    let all = ["REJECT", ACTIONS[0].0, ACTIONS[1].0, ACTIONS[2].0];
    let name = match fields.optional("action", |it| word(it, &all, (&[], "")))? {
        Some(name) => name,
        None => match (given.next(), given.next()) {
            (None, _) => name_of(old).to_owned(),
            (Some(only), None) => only.0.to_owned(),
            (Some(one), Some(other)) => {
                return Err(Error::invalid(one.1, format_args!("Leave out {}", other.1)));
            }
        },
    };
    let Some((_, attribute)) = ACTIONS.into_iter().find(|it| it.0 == name) else {
        return Ok(Action::Reject);
    };
    let is_kept = name == name_of(old) && fields.get(attribute).is_none();
    let missing = || Error::invalid(attribute, format_args!("The action {name} needs it"));
    if attribute == "redirect_pool_id" {
        let balancer = edit.copy::<Listener>(policy.listener)?.object.balancer;
        return Ok(Action::Pool(match (fields.filled(attribute), nested) {
            (Some(field), _) => guests::find(edit, &POOLS, call, field)?,
            (None, Some(field)) => pools::find_or_create(edit, part(call, balancer, field)?)?,
            (None, None) => policy.pool().filter(|_| is_kept).ok_or_else(missing)?,
        }));
    }
    let (mut status, kept) = match old {
        Action::RedirectTo(status, url) | Action::RedirectPrefix(status, url) => {
            (*status, is_kept.then(|| url.clone()))
        }
        Action::Reject | Action::Pool(_) => (DEFAULT_REDIRECT, None),
    };
    super::assign_or(fields, "redirect_http_code", (&mut status, DEFAULT_REDIRECT), |field| {
        let status = field.integer()?.try_into().ok().filter(|it| REDIRECTS.contains(it));
        status.ok_or_else(|| field.is_not("one of 301, 302, 303, 307, 308"))
    })?;
    let url = fields.filled(attribute).map(read_url).transpose()?.or(kept).ok_or_else(missing)?;
    Ok(match attribute {
        "redirect_url" => Action::RedirectTo(status, url),
        _ => Action::RedirectPrefix(status, url),
    })
}

/// It goes into a header as it is.
fn read_url(field: Field<'_>) -> Result<String> {
    let text = field.str()?;
    let rest = text.strip_prefix("https://").or_else(|| text.strip_prefix("http://"));
    let has_host = rest.is_some_and(|it| !it.is_empty() && !it.starts_with(['/', '?', '#']));
    let is_of_uris = |it: u8| it.is_ascii_graphic() && !b"\"<>\\^`{|}".contains(&it);
    match has_host && text.bytes().all(is_of_uris) {
        true => Ok(text.to_owned()),
        false => Err(field.is_not("an http or https URL, with other characters percent-encoded")),
    }
}

pub(super) fn name_of(action: &Action) -> &'static str {
    match action {
        Action::Reject => "REJECT",
        Action::Pool(_) => ACTIONS[0].0,
        Action::RedirectTo(..) => ACTIONS[1].0,
        Action::RedirectPrefix(..) => ACTIONS[2].0,
    }
}

/// A listener's policies, first to last.
pub(super) fn in_order(tenant: &Tenant, listener: Id) -> impl Iterator<Item = (Id, &L7Policy)> {
    let mut all = Vec::from_iter(tenant.naming::<L7Policy>(listener));
    all.sort_by_key(|it| it.1.position);
    all.into_iter()
}

fn renumber(edit: &mut Edit<'_>, order: Vec<Id>) -> Result<()> {
    for (position, id) in (1..).zip(order) {
        edit.put(id, L7Policy { position, ..edit.copy(id)? });
    }
    Ok(())
}

/// Leaves a gap in its listener's positions.
pub(super) fn remove(edit: &mut Edit<'_>, id: Id) {
    children(edit, id, Kind::L7Rule).into_iter().chain([id]).for_each(|it| edit.remove(it));
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    let L7Policy { listener, .. } = edit.copy(id)?;
    remove(edit, id);
    let order = in_order(edit, listener).map(|it| it.0).collect();
    renumber(edit, order)
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let (tenant, policy) = (view.tenant, view.tenant.get::<L7Policy>(id)?);
    let (status, url, prefix) = match &policy.action {
        Action::RedirectTo(status, url) => (Some(status), Some(url), None),
        Action::RedirectPrefix(status, prefix) => (Some(status), None, Some(prefix)),
        Action::Reject | Action::Pool(_) => (None, None, None),
    };
    Some(json!({
        "action": name_of(&policy.action),
        "admin_state_up": policy.up,
        "listener_id": tenant.uuid(policy.listener),
        "operating_status": status::online_if(policy.up),
        "position": policy.position,
        "provisioning_status": status::provisioning(view, id),
        "redirect_http_code": status,
        "redirect_pool_id": policy.pool().map(|it| tenant.uuid(it)),
        "redirect_prefix": prefix,
        "redirect_url": url,
        "rules": references(view, children(tenant, id, Kind::L7Rule)),
    }))
}
