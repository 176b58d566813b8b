//! From what an operator types to the port and agent meant.

use anyhow::{Context, Result, bail};
use meshgate_client::{Client, Port};
use meshgate_wire::admin::{Answer, Query};

/// The port with this id, or the only one with this name.
pub async fn port(client: &Client, name_or_id: &str) -> Result<Port> {
    if let Ok(id) = name_or_id.parse() {
        return Ok(client.port(id).await?);
    }
    let ports = client.ports_with("name", name_or_id).await?;
    match ports.as_slice() {
        [] => bail!("no port has the name or id {name_or_id:?}; `openstack port list` shows them"),
        [port] => Ok(port.clone()),
        [first, second, ..] => bail!(
            "{} ports are named {name_or_id:?}; give an id, such as {} or {}",
            ports.len(),
            first.id,
            second.id
        ),
    }
}

/// The host that a port is bound to.
pub fn host_of(port: &Port) -> Result<&str> {
    let name = port.label();
    port.host().with_context(|| format!("{name} is on no host; see `openstack port set --host`"))
}

/// An agent's answer, unless it is an error.
pub async fn ask(client: &Client, agent: &str, query: &Query) -> Result<Answer> {
    match client.query(agent, query).await.with_context(|| format!("cannot ask {agent}"))? {
        Answer::Error { message } => bail!("{agent} says: {message}"),
        answer => Ok(answer),
    }
}
