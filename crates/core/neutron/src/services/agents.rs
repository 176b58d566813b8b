//! `/agents`: the enrolled hosts and gateways, for Horizon and for monitoring.
//!
//! An admin can describe one. All else takes the operator's commands, and the operator's role.

use meshgate_model::{HostRole, ObjectRef, TenantId};
use serde_json::{Value, json};

use super::{Asked, Endpoint, Listing, Scope, Serve, Service, zones};
use crate::{
    Agent, Edit, Error, Response,
    http::{Field, Method, Result, excerpt},
    state::AgentDescription,
};

pub static AGENTS: Service = Service {
    extensions: &[("agent", "The hosts and gateways, and whether each is connected")],
    endpoints: &[
        Endpoint::list("agents", &LISTING),
        Endpoint::new(Method::Get, "agents/*", Serve::Read(read)),
        Endpoint::new(Method::Put, "agents/*", Serve::Write(Scope::Fleet, update)),
        Endpoint::new(Method::Delete, "agents/*", Serve::Read(delete)),
    ],
};

static LISTING: Listing = Listing {
    plural: "agents",
    attributes: &[
        "id",
        "admin_state_up",
        "agent_type",
        "alive",
        "availability_zone",
        "binary",
        "configurations",
        "created_at",
        "description",
        "heartbeat_timestamp",
        "host",
        "started_at",
        "topic",
    ],
    hidden: &[],
    rows: |asked| visible(asked).iter().map(|agent| (id_of(agent), show(asked, agent))).collect(),
};

fn visible(asked: Asked<'_>) -> Vec<Agent> {
    if asked.caller.is_admin() { asked.cloud.agents() } else { Vec::new() }
}

fn id_of(agent: &Agent) -> ObjectRef {
    ObjectRef { tenant: TenantId::FLEET, id: meshgate_model::Id(agent.id.0) }
}

fn find(asked: Asked<'_>) -> Result<Agent> {
    let uuid = asked.segment.parse().ok();
    visible(asked)
        .into_iter()
        .find(|agent| Some(asked.cloud.uuid(id_of(agent))) == uuid)
        .ok_or_else(|| {
            let message = format!("Agent {} could not be found.", excerpt(asked.segment));
            Error::new(404, "AgentNotFound", message)
        })
}

fn read(asked: Asked<'_>) -> Result<Response> {
    Ok(Response::wrapping(200, "agent", asked.query.select(show(asked, &find(asked)?))))
}

fn update(fleet: &mut Edit<'_>, asked: Asked<'_>) -> Result<Response> {
    let mut agent = find(asked)?;
    let fields = asked.body.wrapped("agent")?.only(&["admin_state_up", "description"])?;
    fields.optional("admin_state_up", |up| {
        up.fixed(true, "An agent cannot be disabled; see `meshgate evacuate` and `meshgate retire`")
    })?;
    let id = AgentDescription::id_for(agent.id);
    let mut description = fleet.get::<AgentDescription>(id).cloned().unwrap_or_default();
    fields.assign("description", &mut description.text, Field::text)?;
    agent.description.clone_from(&description.text);
    if description != AgentDescription::default() {
        fleet.put(id, description);
    } else if fleet.resource(id).is_some() {
        fleet.remove(id);
    }
    Ok(Response::wrapping(200, "agent", show(asked, &agent)))
}

/// Retiring revokes a certificate and replaces keys, so it must not happen by a script's cleanup.
fn delete(asked: Asked<'_>) -> Result<Response> {
    let name = find(asked)?.host.name;
    Err(Error::senseless(
        "agent",
        format_args!("An operator removes it with `meshgate retire {name}`"),
    ))
}

fn show(asked: Asked<'_>, agent: &Agent) -> Value {
    // A relay hears a connected agent several times a second. Nobody records when it last heard another.
    let now = i64::try_from(asked.cloud.now()).ok().filter(|_| agent.is_connected);
    let heard = now.and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    let mappings = asked.cloud.physical_networks(agent.id).unwrap_or_default();
    let mappings = std::collections::BTreeMap::from_iter(mappings.iter().cloned());
    json!({
        "admin_state_up": true,
        "agent_type": match agent.host.role {
            HostRole::Host => "Meshgate host agent",
            HostRole::Gateway => "Meshgate gateway agent",
        },
        "alive": Some(agent.is_connected).filter(|&it| it || !asked.cloud.is_out_of_sight(agent.id)),
        "availability_zone": zones::name(&agent.host.zone),
        "binary": "meshgate-agent",
        "configurations": {"tunneling_ip": agent.host.tunnel.ip(), "tunnel_port": agent.host.tunnel.port(), "bridge_mappings": mappings},
        "created_at": null,
        "description": agent.description,
        "heartbeat_timestamp": heard.map(|time| time.strftime("%F %T").to_string()),
        "host": agent.host.name,
        "id": crate::Tenant::new(TenantId::FLEET).uuid(id_of(agent).id),
        "started_at": null,
        "topic": "N/A",
    })
}
