//! The endpoints of the Load Balancer API that have no stored resource: providers and quotas.

use meshgate_model::{Id, ObjectRef};
use serde_json::{Value, json};

use super::{Asked, Endpoint, Listing, Scope, Serve, Service, project_in};
use crate::{
    Edit, Error, Quotas, Response, Tenant, directory,
    http::{Method, Result},
    resources::lbaas::{balancers::PROVIDERS, unsupported},
    state::QuotaOverrides,
};

/// Each name that clients use, and the quota that it stands for.
const QUOTAS: [(&str, &str); 9] = [
    ("load_balancer", "load_balancer"),
    ("loadbalancer", "load_balancer"),
    ("listener", "listener"),
    ("pool", "pool"),
    ("member", "member"),
    ("health_monitor", "health_monitor"),
    ("healthmonitor", "health_monitor"),
    ("l7policy", "l7policy"),
    ("l7rule", "l7rule"),
];

/// A collection that is always empty.
macro_rules! empty {
    ($path:literal, $plural:literal) => {
        Endpoint::new(Method::Get, $path, Serve::Read(|_| Ok(Response::json(200, &json!({$plural: []})))))
    };
}

pub static LBAAS: Service = Service {
    extensions: &[],
    endpoints: &[
        Endpoint::list(
            "lbaas/providers",
            &Listing {
                plural: "providers",
                attributes: &["name", "description"],
                hidden: &[],
                rows: providers,
            },
        ),
        Endpoint::list(
            "lbaas/quotas",
            &Listing {
                plural: "quotas",
                attributes: &["project_id"],
                hidden: &[],
                rows: all_quotas,
            },
        ),
        Endpoint::new(Method::Get, "lbaas/quotas/defaults", Serve::Read(defaults)),
        Endpoint::new(Method::Get, "lbaas/quotas/*/default", Serve::Read(defaults)),
        Endpoint::new(Method::Get, "lbaas/quotas/*", Serve::Read(read_quota)),
        Endpoint::new(Method::Put, "lbaas/quotas/*", Serve::Write(Scope::Project, set_quota)),
        Endpoint::new(Method::Delete, "lbaas/quotas/*", Serve::Write(Scope::Project, reset_quota)),
        empty!("lbaas/flavors", "flavors"),
        empty!("lbaas/flavorprofiles", "flavorprofiles"),
        empty!("lbaas/availabilityzones", "availability_zones"),
        empty!("lbaas/availabilityzoneprofiles", "availability_zone_profiles"),
        empty!("lbaas/providers/*/flavor_capabilities", "flavor_capabilities"),
        empty!(
            "lbaas/providers/*/availability_zone_capabilities",
            "availability_zone_capabilities"
        ),
        empty!("octavia/amphorae", "amphorae"),
        refused("lbaas/flavors"),
        refused("lbaas/flavorprofiles"),
        refused("lbaas/availabilityzones"),
        refused("lbaas/availabilityzoneprofiles"),
    ],
};

const fn refused(path: &'static str) -> Endpoint {
    const WHY: &str =
        "Every host and gateway carries a load balancer, and its proxies are spread over the zones";
    Endpoint::new(
        Method::Post,
        path,
        Serve::Read(|_| Err(unsupported("flavors or availability zones", WHY))),
    )
}

fn providers(_: Asked<'_>) -> Vec<(ObjectRef, Value)> {
    let row = |(n, (name, description, _))| {
        (
            ObjectRef { id: Id(n), ..Default::default() },
            json!({"name": name, "description": description}),
        )
    };
    (0..).zip(PROVIDERS).map(row).collect()
}

fn show(quotas: Quotas) -> Value {
    let limit = |name| quotas.iter().find(|it| it.1 == name).map_or(0, |it| it.2);
    QUOTAS.into_iter().map(|(shown, name)| (shown, limit(name))).collect()
}

fn defaults(asked: Asked<'_>) -> Result<Response> {
    Ok(Response::wrapping(200, "quota", show(asked.cloud.default_quotas())))
}

fn read_quota(asked: Asked<'_>) -> Result<Response> {
    let tenant = directory::tenant(asked.cloud, project_in(asked.segment, asked.caller)?);
    Ok(Response::wrapping(200, "quota", show(asked.cloud.default_quotas().of(&tenant))))
}

/// Of the projects that the caller may see, those that have limits of their own.
fn all_quotas(asked: Asked<'_>) -> Vec<(ObjectRef, Value)> {
    let own = || vec![directory::tenant(asked.cloud, &asked.caller.project)];
    let mut tenants = if asked.caller.is_admin() { asked.cloud.tenants() } else { own() };
    tenants.retain(|it| {
        it.all::<QuotaOverrides>().flat_map(|it| &it.1.limits).any(|it| is_ours(&it.0))
    });
    tenants.sort_unstable_by_key(Tenant::id);
    let row = |tenant: &Tenant| {
        let mut shown = show(asked.cloud.default_quotas().of(tenant));
        shown["project_id"] = json!(tenant.head().project);
        (tenant.object_ref(Id(0)), shown)
    };
    tenants.iter().map(row).collect()
}

fn is_ours(name: &str) -> bool {
    QUOTAS.iter().any(|it| it.1 == name)
}

fn edit_limits(
    edit: &mut Edit<'_>,
    asked: Asked<'_>,
    work: impl FnOnce(&mut Vec<(String, i64)>) -> Result<()>,
) -> Result<()> {
    asked.caller.require_admin("Setting quotas")?;
    if edit.head().project != project_in(asked.segment, asked.caller)? {
        return Err(Error::no_such_path());
    }
    let old = edit.all::<QuotaOverrides>().next().map(|(id, set)| (id, set.clone()));
    let (id, mut set) = old.unwrap_or_else(|| (edit.take_id(), QuotaOverrides::default()));
    work(&mut set.limits)?;
    if set.limits.is_empty() {
        edit.remove(id)
    } else {
        edit.put(id, set)
    }
    Ok(())
}

fn set_quota(edit: &mut Edit<'_>, asked: Asked<'_>) -> Result<Response> {
    edit_limits(edit, asked, |limits| {
        let fields = asked.body.wrapped("quota")?.only(&QUOTAS.map(|it| it.0))?;
        for (given, name) in QUOTAS.into_iter().filter(|it| fields.get(it.0).is_some()) {
            let limit = fields.optional(given, |it| it.integer_in(-1..=i32::MAX.into()))?;
            limits.retain(|it| it.0 != name);
            limits.extend(limit.map(|limit| (name.to_owned(), limit)));
        }
        Ok(())
    })?;
    Ok(Response::wrapping(202, "quota", show(edit.cloud.default_quotas().of(edit))))
}

fn reset_quota(edit: &mut Edit<'_>, asked: Asked<'_>) -> Result<Response> {
    edit_limits(edit, asked, |limits| {
        limits.retain(|it| !is_ours(&it.0));
        Ok(())
    })?;
    Ok(Response::empty(202))
}
