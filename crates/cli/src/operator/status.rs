//! `meshgate status`.

use std::cmp::Reverse;

use anyhow::Result;
use futures_util::future::join_all;
use meshgate_client::{Client, Error};
use meshgate_wire::operator::{Agent, LimitedProject, MemberStatus, Relay, Status, Upgrade};

use super::Connection;
use super::output::{Output, count, table};
use super::servers::{StoreCopy, rank, unheard};

const EXAMPLES: &str = "\
It asks every API server that it is given, and exits with 1 if anything is wrong.
Revisions are written EPOCH.NUMBER.

Examples:
  meshgate status --dir /tmp/cloud
  meshgate status --json | jq -r '.hosts[] | select(.connected | not) | .name'";

/// A larger fleet shows only its worst hosts.
const HOSTS_SHOWN: usize = 12;
const PORTS_SHOWN: usize = 12;

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// List every host, not only the dozen that lag most
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<bool> {
    let status = ask_every_server(&args.connection.client()?).await?;
    args.output.print(&status, |status| render(status, args.all))?;
    Ok(status.problems.is_empty())
}

/// No server knows of the others, so one that is dead or cut off shows only to who asks it.
async fn ask_every_server(client: &Client) -> Result<Status> {
    let ask = || join_all((0..client.urls().len()).map(|server| client.status_at(server)));
    let mut answers = ask().await;
    let mut status = match answers.iter().flatten().min_by_key(|it| rank(it)) {
        Some(status) => status.clone(),
        None => {
            let status = client.status().await?;
            answers = ask().await;
            status
        }
    };
    if answers.iter().any(Result::is_ok) {
        status.limited = limited_at_any(answers.iter().flatten());
    }
    let (is_well, best) = (status.problems.is_empty(), unheard(&status));
    for (url, answer) in client.urls().iter().zip(answers) {
        let problem = match answer {
            Ok(other) if (best.0, unheard(&other).0) == (StoreCopy::Stale, StoreCopy::Unread) => {
                Some("it has not been able to read the store since it started".to_owned())
            }
            Ok(other) if unheard(&other) > best => {
                let what = if unheard(&other).0 == best.0 { "every relay" } else { "the store" };
                Some(format!(
                    "it does not reach {what} that another server does; check its network"
                ))
            }
            Ok(other) => other.problems.into_iter().next().filter(|_| is_well),
            Err(Error::Unknown(_)) => Some("it does not answer".to_owned()),
            Err(error) => Some(error.to_string()),
        };
        status.problems.extend(problem.map(|problem| format!("API server {url}: {problem}")));
    }
    Ok(status)
}

/// Each server knows only of the writes that it has refused itself.
fn limited_at_any<'a>(answers: impl Iterator<Item = &'a Status>) -> Vec<LimitedProject> {
    let mut all = Vec::<LimitedProject>::new();
    for new in answers.flat_map(|it| &it.limited) {
        match all.iter_mut().find(|it| it.project == new.project) {
            Some(known) => known.refused_writes += new.refused_writes,
            None => all.push(new.clone()),
        }
    }
    all
}

fn render(status: &Status, all: bool) -> String {
    let parts = [
        table(["STORE", "STATE", "APPLIED", "SIZE", "ETCD"], status.store.iter().map(member)),
        table(["RELAY", "STATE", "REVISION", "STALE", "AGENTS"], status.relays.iter().map(relay)),
        agents("GATEWAY", &status.gateways),
        hosts(&status.hosts, if all { usize::MAX } else { HOSTS_SHOWN }),
        ports_without_device(status, if all { usize::MAX } else { PORTS_SHOWN }),
        verdict(status),
    ];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("\n")
}

fn ports_without_device(status: &Status, most: usize) -> String {
    if status.devices_missing == 0 {
        return String::new();
    }
    let rows = status.ports_without_device.iter().take(most).map(|port| {
        let state = if port.overdue { "MISSING" } else { "none" }.to_owned();
        [port.port.to_string(), state, port.host.clone(), port.name.clone(), port.server.clone()]
    });
    let rest = status.devices_missing.saturating_sub(rows.len());
    let table = table(["PORT", "DEVICE", "HOST", "NAME", "SERVER"], rows);
    if rest == 0 { table } else { format!("{table}... and {rest} more without a device\n") }
}

fn member(member: &MemberStatus) -> [String; 5] {
    let role = if member.leader { "leader" } else { "follower" };
    let state = if member.healthy { role } else { "DOWN" };
    let size = format!("{:.1} MiB", member.size_bytes as f64 / f64::from(1 << 20));
    let [applied, size] =
        known(!member.version.is_empty(), [member.applied_index.to_string(), size]);
    [member.address.clone(), state.to_owned(), applied, size, member.version.clone()]
}

fn relay(relay: &Relay) -> [String; 5] {
    let figures =
        [relay.revision.to_string(), format!("{} ms", relay.stale_ms), relay.agents.to_string()];
    let [revision, stale, agents] = known(relay.connected, figures);
    [relay.address.clone(), state(relay.connected), revision, stale, agents]
}

fn hosts(hosts: &[Agent], most: usize) -> String {
    if hosts.len() <= most {
        return agents("HOST", hosts);
    }
    let mut worst = hosts.to_vec();
    worst.sort_by_key(|host| (host.connected, Reverse(host.lag_ms)));
    let rest = hosts.len() - most;
    format!(
        "{}... and {rest} more that lag no further (--all lists them)\n",
        agents("HOST", &worst[..most])
    )
}

/// A table of hosts or gateways.
pub(super) fn agents(title: &str, agents: &[Agent]) -> String {
    let rows = agents.iter().map(|agent| {
        let relay = agent.relay.clone().unwrap_or_default();
        let figures = [
            agent.applied.to_string(),
            format!("{} ms", agent.lag_ms),
            agent.tenants.to_string(),
            relay,
        ];
        let [applied, lag, tenants, relay] = known(agent.connected, figures);
        [
            agent.name.clone(),
            match agent {
                Agent { trouble: Some(_), .. } => "OUT".to_owned(),
                Agent { drained: true, connected: true, .. } => "drained".to_owned(),
                _ => state(agent.connected),
            },
            applied,
            lag,
            tenants,
            agent.tunnel.to_string(),
            relay,
        ]
    });
    table([title, "STATE", "APPLIED", "LAG", "TENANTS", "TUNNEL", "RELAY"], rows)
}

fn verdict(status: &Status) -> String {
    let connected = status.hosts.iter().filter(|host| host.connected).count();
    let (hosts, tenants) = (count(status.hosts.len(), "host"), count(status.tenants, "tenant"));
    let (saved, live) = (status.revision, status.live_revision);
    let problems: String =
        status.problems.iter().flat_map(|problem| ["PROBLEM: ", problem, "\n"]).collect();
    let problems = match status.devices_missing {
        _ if !problems.is_empty() => problems,
        0 if status.gateway_missing => "No way in or out until a gateway is enrolled.".to_owned(),
        0 => "All is well.".to_owned(),
        new => format!("DOWN until a VM is attached: {} with no device.", count(new, "port")),
    };
    let upgrade = status.upgrade.as_ref().map(|Upgrade { format, waits_for }| {
        format!("UPGRADING: features after format {format} wait for {waits_for}.\n")
    });
    let upgrade = upgrade.unwrap_or_default();
    let quarantine = status.quarantine_s.map(|left| {
        format!(
            "QUARANTINE for {left} s more: addresses that the new epoch took from other tenants \
             carry nothing. In its first 4 minutes no NAT range is granted.\n"
        )
    });
    let quarantine = quarantine.unwrap_or_default();
    let proxies = String::from_iter(status.proxies.iter().map(|it| {
        let zone = if it.zone.is_empty() { String::new() } else { format!(" in {}", it.zone) };
        let state = if it.ready { "" } else { ", and takes none now" };
        format!("PROXIES: {}{zone} has {} of {}{state}.\n", it.host, it.used, it.capacity)
    }));
    let limited = String::from_iter(status.limited.iter().map(|it| {
        let (project, writes) =
            (it.project.escape_debug(), count(it.refused_writes as usize, "write"));
        format!("LIMITED: project {project} was refused {writes}. {}\n", it.reason)
    }));
    format!(
        "{connected} of {hosts} connected, {tenants}. Revision {saved} is saved, {live} is live.\n{proxies}{upgrade}{quarantine}{limited}{problems}"
    )
}

fn state(connected: bool) -> String {
    if connected { "up" } else { "DOWN" }.to_owned()
}

fn known<const N: usize>(is_known: bool, cells: [String; N]) -> [String; N] {
    cells.map(|cell| if is_known { cell } else { "-".to_owned() })
}
