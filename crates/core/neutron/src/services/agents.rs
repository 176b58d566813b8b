//! `/agents`: the enrolled hosts and gateways, for Horizon and for monitoring.
//!
//! They change only by the operator's commands, which an admin's token may lack the role for.

use meshgate_model::{HostRole, ObjectRef, TenantId};
use serde_json::{Value, json};

use super::{Asked, Endpoint, Listing, Serve, Service, zones::ZONE};
use crate::{
    Agent, Error, Response,
    http::{Method, Result, excerpt},
};

pub static AGENTS: Service = Service {
    extensions: &[("agent", "The hosts and gateways, and whether each is connected")],
    endpoints: &[
        Endpoint::list("agents", &LISTING),
        Endpoint::new(Method::Get, "agents/*", Serve::Read(read)),
        Endpoint::new(Method::Put, "agents/*", Serve::Read(update)),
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
    visible(asked).into_iter().find(|agent| Some(id_of(agent).uuid()) == uuid).ok_or_else(|| {
        let message = format!("Agent {} could not be found.", excerpt(asked.segment));
        Error::new(404, "AgentNotFound", message)
    })
}

fn read(asked: Asked<'_>) -> Result<Response> {
    Ok(Response::wrapping(200, "agent", asked.query.select(show(asked, &find(asked)?))))
}

/// Takes only the values that the agent has.
fn update(asked: Asked<'_>) -> Result<Response> {
    find(asked)?;
    let fields = asked.body.wrapped("agent")?.only(&["admin_state_up", "description"])?;
    fields.optional("admin_state_up", |up| {
        up.fixed(true, "An agent cannot be disabled; see `meshgate evacuate` and `meshgate retire`")
    })?;
    if let Some(field) = fields.given("description").filter(|field| field.value != "") {
        return Err(field.invalid("Meshgate keeps no description of an agent"));
    }
    read(asked)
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
    json!({
        "admin_state_up": true,
        "agent_type": match agent.host.role {
            HostRole::Host => "Meshgate host agent",
            HostRole::Gateway => "Meshgate gateway agent",
        },
        "alive": agent.is_connected,
        "availability_zone": ZONE,
        "binary": "meshgate-agent",
        "configurations": {"tunneling_ip": agent.host.tunnel.ip(), "tunnel_port": agent.host.tunnel.port()},
        "created_at": null,
        "description": "",
        "heartbeat_timestamp": heard.map(|time| time.strftime("%F %T").to_string()),
        "host": agent.host.name,
        "id": id_of(agent).uuid(),
        "started_at": null,
        "topic": "N/A",
    })
}
