//! QoS policies, and the resources that have them. As in Neutron, only an admin makes or edits one.

pub mod rules;

use meshgate_model::{Format, Id};
use serde_json::{Value, json};

use super::{
    Call, Collection, View,
    action::{Action, Run},
    rbac,
};
use crate::{
    Caller, Edit, Error, Guard, Tenant,
    access::{Operation, authorize},
    http::{Field, Method, Result},
    sharing,
    state::{Common, Key, Kind, QosPolicy},
};

pub static POLICIES: Collection = Collection {
    kind: Kind::QosPolicy,
    path: "qos/policies",
    plural: "policies",
    singular: "policy",
    title: "QoS policy",
    missing: "QosPolicyNotFound",
    fixed: &[],
    editable: &["name", "shared", "is_default"],
    computed: &["rules"],
    parent: None,
    embeds: &[Kind::BandwidthRule, Kind::PacketRateRule, Kind::DscpRule],
    actions: &[
        refused("minimum_bandwidth_rules"),
        refused("minimum_packet_rate_rules"),
        always_empty("minimum_bandwidth_rules"),
        always_empty("minimum_packet_rate_rules"),
    ],
    extensions: &[
        ("qos", "QoS policies for ports and networks"),
        ("qos-default", "A project's default QoS policy"),
        ("qos-fip", "QoS policies for floating IPs"),
        ("qos-gateway-ip", "QoS policies for routers' gateways"),
        ("qos-port-network-policy", "A port shows its network's QoS policy"),
    ],
    since: Format::THIRD,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

const fn refused(path: &'static str) -> Action {
    const WHY: &str = "Meshgate limits rates, and guarantees none. GET qos/rule-types lists the rules that it enforces";
    Action::new(Method::Post, path, Run::Write(|_, _, _| Err(Error::bad_request(WHY))))
}

const fn always_empty(path: &'static str) -> Action {
    Action::new(Method::Get, path, Run::List(path, |_, _| Vec::new()))
}

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    call.caller.require_admin("Creating a QoS policy")?;
    sharing::become_lender(edit);
    edit.put(id, QosPolicy { common, ..QosPolicy::default() });
    update(edit, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let mut policy: QosPolicy = edit.copy(id)?;
    call.fields.assign("is_default", &mut policy.is_default, Field::boolean)?;
    if policy.is_default && default(edit).is_some_and(|it| it != id) {
        let message = format!("A default QoS policy exists for project {}.", edit.head().project);
        return Err(Error::conflict("QoSPolicyDefaultAlreadyExists", message));
    }
    edit.put(id, policy);
    rbac::assign_shared(edit, id, call)
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    if let Some(user) = sharing::qos::find_user(edit, id, |tenant, user| Some(tenant.uuid(user))) {
        let message = format!("QoS policy {} is used by {user}.", edit.uuid(id));
        return Err(Error::conflict("QosPolicyInUse", message));
    }
    for (_, rule) in Vec::from_iter(rules::of(edit, id)) {
        edit.remove(rule);
    }
    rbac::remove_all(edit, id, None);
    edit.remove(id);
    Ok(())
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let show_rule = |(of, rule): (&Collection, Id)| {
        let mut shown = (of.show)(view, rule)?;
        (shown["id"], shown["qos_policy_id"]) =
            (json!(view.tenant.uuid(rule)), json!(view.tenant.uuid(id)));
        shown["type"] = rules::type_of(of).into();
        Some(shown)
    };
    Some(json!({
        "is_default": view.tenant.get::<QosPolicy>(id)?.is_default,
        "rules": Value::from_iter(rules::of(view.tenant, id).filter_map(show_rule)),
        "shared": rbac::show_shared(view, id),
    }))
}

/// The policy that a tenant's new networks get.
pub fn default(tenant: &Tenant) -> Option<Id> {
    tenant.ids(Key::DefaultQos).next()
}

/// Applies the `qos_policy_id` of a resource that has the policy `old`, and returns the new one.
pub fn read(edit: &mut Edit<'_>, old: Option<Id>, call: Call<'_>) -> Result<Option<Id>> {
    let given = call.fields.get("qos_policy_id");
    if given.is_none_or(|it| *it.value == show_id(View::of(edit, call.caller), old)) {
        return Ok(old);
    }
    // That is how an operator imposes a limit.
    if let Some(source) = old.map(|it| edit.original(it))
        && let Some(owner) = edit.tenant(source.tenant, Guard::originals(source.tenant))
        && authorize(call.caller, &owner, source.id, Operation::See).is_err()
    {
        let refusal =
            Error::forbidden("Replacing a QoS policy that is not shared with you", "an admin");
        return Err(refusal.named("PolicyRemoveAuthorizationError"));
    }
    let uuid = call.fields.optional("qos_policy_id", Collection::uuid_text)?;
    uuid.map(|it| sharing::qos::find(edit, call.caller, it)).transpose()
}

pub fn show_id(view: View<'_>, policy: Option<Id>) -> Value {
    json!(policy.map(|it| view.uuid(view.tenant.original(it))))
}
