//! Endpoints that have no stored resource of their own: they are worked out for each request.

mod agents;
mod auto_topology;
mod floating_pools;
mod ip_availability;
mod lbaas;
pub mod zones;

use meshgate_model::ObjectRef;
use serde_json::{Value, json};

use crate::{
    Caller, Cloud, Edit, Response,
    http::{Field, Fields, Method, Query, Result},
    resources::Extension,
};

/// Every service.
pub static SERVICES: &[&Service] = &[
    &agents::AGENTS,
    &auto_topology::AUTO_TOPOLOGY,
    &floating_pools::FLOATING_POOLS,
    &ip_availability::IP_AVAILABILITY,
    &lbaas::LBAAS,
    &crate::resources::qos::rules::RULE_TYPES,
    &zones::ZONES,
    &PROVIDERS,
    &LOGGABLE,
];

/// `openstack project cleanup` fails unless it can ask here about VPNs.
static PROVIDERS: Service = Service {
    extensions: &[("service-type", "The list of service providers")],
    endpoints: &[Endpoint::list(
        "service-providers",
        &Listing {
            plural: "service_providers",
            attributes: &["service_type", "name", "default"],
            hidden: &[],
            rows: |_| {
                let routing =
                    json!({"service_type": "L3_ROUTER_NAT", "name": "meshgate", "default": true});
                vec![(ObjectRef::default(), routing)]
            },
        },
    )],
};

static LOGGABLE: Service = Service {
    extensions: &[],
    endpoints: &[Endpoint::list(
        "log/loggable-resources",
        &Listing {
            plural: "loggable_resources",
            attributes: &["type"],
            hidden: &[],
            rows: |_| vec![(ObjectRef::default(), json!({"type": "security_group"}))],
        },
    )],
};

/// Some endpoints, and what they add to `/extensions`.
pub struct Service {
    pub extensions: &'static [Extension],
    /// A request goes to the first that fits.
    pub endpoints: &'static [Endpoint],
}

/// One method on one path.
#[derive(Debug)]
pub struct Endpoint {
    pub method: Method,
    /// What follows `/v2.0/`. A `*` stands for any one segment.
    pub path: &'static str,
    /// A parameter that the query must have.
    pub parameter: Option<&'static str>,
    pub serve: Serve,
}

/// What an endpoint does.
#[derive(Debug)]
pub enum Serve {
    List(&'static Listing),
    /// Answers, and changes nothing.
    Read(fn(Asked<'_>) -> Result<Response>),
    /// Writes to one tenant.
    Write(Scope, fn(&mut Edit<'_>, Asked<'_>) -> Result<Response>),
}

/// The tenant that an endpoint writes to, if an admin asks. Anyone else reaches only its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// That of the project which the `*` [names](project_in).
    Project,
    Fleet,
}

/// A list. `serve` gives it filters, sorting, pages and `fields`.
#[derive(Debug)]
pub struct Listing {
    /// What wraps it.
    pub plural: &'static str,
    pub attributes: &'static [&'static str],
    /// Further attributes of each row, which only filters see.
    pub hidden: &'static [&'static str],
    /// All that the caller may see, each with the id that pages go by.
    pub rows: fn(Asked<'_>) -> Vec<(ObjectRef, Value)>,
}

/// A request to a service.
#[derive(Clone, Copy)]
pub struct Asked<'a> {
    pub cloud: &'a dyn Cloud,
    pub caller: &'a Caller,
    /// What stood for the `*`.
    pub segment: &'a str,
    pub query: &'a Query,
    pub body: Fields<'a>,
}

impl Endpoint {
    pub const fn new(method: Method, path: &'static str, serve: Serve) -> Self {
        Self { method, path, parameter: None, serve }
    }

    pub const fn list(path: &'static str, listing: &'static Listing) -> Self {
        Self::new(Method::Get, path, Serve::List(listing))
    }
}

/// The project that a path's segment names. Clients write `None` for their own.
pub fn project_in<'a>(segment: &'a str, caller: &'a Caller) -> Result<&'a str> {
    if segment == "None" || segment == caller.project {
        return Ok(&caller.project);
    }
    caller.require_admin("Naming another project")?;
    Field { name: "project_id", value: &segment.into() }.str().map(|_| segment)
}
