//! From what an operator types to the port and agent meant.

use anyhow::{Context, Result, bail, ensure};
use meshgate_client::{Client, Port, Request};
use meshgate_wire::admin::{Answer, Query};
use serde_json::Value;
use uuid::Uuid;

use super::output::one_line;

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
    let name = one_line(&port.label());
    ensure!(
        port.shows_host(),
        "this token may not see which host {name} is on; give --token of a user with the role operator"
    );
    port.host().with_context(|| format!("{name} is on no host; see `openstack port set --host`"))
}

/// Such as "group web: tcp 80 from 10.0.0.0/8".
pub async fn rule_in_words(client: &Client, id: Uuid) -> Option<String> {
    let rule = read_once(client, "security_group_rule", &id.to_string()).await?;
    // A group that has no name, or that cannot be read, goes by its id.
    let group = async |kind: &str, field: &str| {
        let id = rule[field].as_str()?;
        let group = read_once(client, kind, id).await.unwrap_or_default();
        let name = group["name"].as_str().filter(|it| !it.is_empty());
        Some(format!("group {}", one_line(name.unwrap_or(id))))
    };
    let owner = group("security_group", "security_group_id").await?;
    let listed = group("address_group", "remote_address_group_id").await;
    let remote = group("security_group", "remote_group_id").await;
    let remote = remote.or(listed.map(|group| format!("address {group}")));
    let remote = remote.as_deref().or(rule["remote_ip_prefix"].as_str()).unwrap_or("anywhere");
    let protocol = rule["protocol"].as_str().unwrap_or("anything");
    let is_icmp = protocol.contains("icmp") || ["1", "58"].contains(&protocol);
    let ports = match (rule["port_range_min"].as_u64(), rule["port_range_max"].as_u64()) {
        (Some(kind), Some(code)) if is_icmp => format!(" type {kind} code {code}"),
        (Some(kind), None) if is_icmp => format!(" type {kind}"),
        (Some(first), Some(last)) if first != last => format!(" {first}-{last}"),
        (Some(only), _) => format!(" {only}"),
        _ => String::new(),
    };
    let way = if rule["direction"] == "ingress" { "from" } else { "to" };
    Some(format!("{owner}: {protocol}{ports} {way} {remote}"))
}

async fn read_once(client: &Client, kind: &str, id: &str) -> Option<Value> {
    let request = Request::get(format!("/v2.0/{}s/{id}", kind.replace('_', "-")));
    client.attempt(0, &request).await.into_result().ok()?.field(kind).ok()
}

/// An agent's answer, unless it is an error.
pub async fn ask(client: &Client, agent: &str, query: &Query) -> Result<Answer> {
    match client.query(agent, query).await.with_context(|| format!("cannot ask {agent}"))? {
        Answer::Error { message } => bail!("{agent} says: {message}"),
        answer => Ok(answer),
    }
}
