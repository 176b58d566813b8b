//! Routers.

pub mod gateway;
pub mod interfaces;
pub mod routes;

use std::collections::BTreeSet;

use meshgate_model::{self as model, Format, Id};
use serde_json::{Value, json};

use super::{
    Call, Collection, View,
    action::{Action, Arguments, Class, Run},
};
use crate::{
    Caller, Edit, Error, Response,
    http::{Field, Method::Put, Result},
    ranges,
    services::zones,
    state::{Common, Key, Kind, Port, Router},
};

pub static ROUTERS: Collection = Collection {
    kind: Kind::Router,
    path: "routers",
    plural: "routers",
    singular: "router",
    title: "Router",
    missing: "RouterNotFound",
    fixed: &["availability_zone_hints"],
    editable: &[
        "name",
        "admin_state_up",
        "external_gateway_info",
        "routes",
        "snat_address_count",
        "distributed",
        "ha",
    ],
    computed: &["availability_zones", "status"],
    parent: None,
    embeds: &[],
    actions: ACTIONS,
    extensions: &[
        ("dvr", "Every router is distributed"),
        ("l3-ha", "Every router is highly available"),
        ("ext-gw-mode", "Source NAT can be turned off"),
        ("extraroute", "Static routes"),
        ("extraroute-atomic", "Static routes added and removed one by one"),
        ("router", "Routers and floating IPs"),
    ],
    since: Format::FIRST,
    nested: None,
    create,
    update: Some(update),
    delete,
    show,
};

const MAX_SNAT_ADDRESSES: u16 = 64;

const ACTIONS: &[Action] = &[
    Action::new(Put, "add_router_interface", Run::Write(add_interface)).class(Class::FarReaching),
    Action::new(Put, "remove_router_interface", Run::Write(remove_interface))
        .class(Class::FarReaching),
    Action::new(Put, "add_extraroutes", Run::Update(routes::add)),
    Action::new(Put, "remove_extraroutes", Run::Update(routes::remove)),
];

fn add_interface(edit: &mut Edit<'_>, id: Id, given: Arguments<'_>) -> Result<Response> {
    Ok(Response::json(200, &interfaces::add(edit, id, given.body)?))
}

fn remove_interface(edit: &mut Edit<'_>, id: Id, given: Arguments<'_>) -> Result<Response> {
    Ok(Response::json(200, &interfaces::remove(edit, id, given.body)?))
}

fn create(edit: &mut Edit<'_>, id: Id, common: Common, call: Call<'_>) -> Result<()> {
    let object = model::Router { up: true, ..Default::default() };
    let zone_hints = zones::read_hints(edit.cloud, call.fields)?;
    let snat_address_count = edit.claims.range_sizes().addresses;
    edit.put(id, Router { common, object, zone_hints, snat_address_count, ..Router::default() });
    update(edit, id, call)
}

fn update(edit: &mut Edit<'_>, id: Id, call: Call<'_>) -> Result<()> {
    let mut router: Router = edit.copy(id)?;
    for field in ["distributed", "ha"].into_iter().filter_map(|it| call.fields.given(it)) {
        call.caller.require_admin("Setting distributed or ha")?;
        field.fixed(true, "Every router is distributed and highly available")?;
    }
    call.fields.assign("admin_state_up", &mut router.object.up, Field::boolean)?;
    call.fields.assign("routes", &mut router.object.routes, |f| routes::replace(edit, id, f))?;
    if call.fields.get("snat_address_count").is_some() {
        let count = call
            .fields
            .optional("snat_address_count", |it| it.integer_in(0..=MAX_SNAT_ADDRESSES))?;
        // Terraform can send no null.
        router.snat_address_count = count.filter(|&it| it > 0);
    }
    let is_freed = router.snat_address_count.is_none() && ranges::are_fixed(edit, id);
    gateway::save(edit, id, router);
    if is_freed {
        ranges::give_back_surplus(edit, id);
    }
    if let Some(field) = call.fields.get("external_gateway_info") {
        gateway::assign(edit, id, call.caller, field)?;
        gateway::assign_qos(edit, id, call, field)?;
    }
    ranges::match_count(edit, id)
}

fn delete(edit: &mut Edit<'_>, id: Id, _: &Caller) -> Result<()> {
    if edit.interfaces(id).next().is_some() {
        let message = format!("Router {} still has ports. Remove its interfaces.", edit.uuid(id));
        return Err(Error::conflict("RouterInUse", message));
    }
    gateway::clear(edit, id)?;
    edit.remove(id);
    Ok(())
}

/// Grants or takes back NAT ranges on subnets whose way to the outside has changed.
fn settle_subnets(edit: &mut Edit<'_>, subnets: &[Id]) {
    let mut ports: BTreeSet<_> = subnets.iter().flat_map(|&it| edit.ports_on(it)).collect();
    ports.retain(|&id| edit.get::<Port>(id).is_some_and(Port::needs_ranges));
    ranges::settle_all(edit, ports);
}

/// Takes back what a router that has stopped its source NAT still has granted to ports beyond its subnets.
fn settle_distant_ports(edit: &mut Edit<'_>, router: Id) {
    if !edit.get::<Router>(router).is_some_and(|router| router.object.snat) {
        let ports = edit.ids(Key::RangeOn(router)).collect();
        ranges::settle_all(edit, ports);
    }
}

fn show(view: View<'_>, id: Id) -> Option<Value> {
    let router = view.tenant.get::<Router>(id)?;
    let mut shown = json!({
        "admin_state_up": router.object.up,
        "availability_zone_hints": router.zone_hints,
        "availability_zones": zones::with(view.cloud, model::HostRole::Gateway),
        "external_gateway_info": gateway::show(view, id, router),
        "routes": router.object.routes,
        "status": "ACTIVE",
    });
    if let policy @ Some(_) = router.object.qos_policy {
        shown["external_gateway_info"]["qos_policy_id"] = super::qos::show_id(view, policy);
    }
    if view.caller.is_admin() {
        (shown["distributed"], shown["ha"]) = (true.into(), true.into());
    }
    // Neutron has no such attribute, so other routers look as they do there.
    if let Some(count) = router.snat_address_count {
        shown["snat_address_count"] = count.into();
    }
    Some(shown)
}
