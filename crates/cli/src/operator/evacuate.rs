//! `meshgate evacuate`.

mod moving;

use std::collections::HashSet;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use meshgate_client::{Client, Port, Request};
use meshgate_model::HostRole;
use meshgate_wire::operator::{Agent, Hosts};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};
use uuid::Uuid;

use self::moving::Mover;
use super::Connection;
use super::output::{Output, count, table};
use super::servers::best_first;

const EXAMPLES: &str = "\
This moves ports, not VMs: each gets a prepared binding on another host, which is then activated.
A VM that stays behind is cut off. So if any port is Nova's (device_owner compute:*), nothing is
moved; use `openstack server migrate` or `openstack server evacuate`, which move both.
It exits with 1 if a port could not be moved, or is being moved to one of these hosts.
Running it again finishes the job. After Ctrl-C or SIGTERM it ends the moves that it has begun.

Examples:
  meshgate evacuate host-7
  meshgate evacuate 'rack12-*' --to 'rack13-*,rack14-*'
  meshgate evacuate --rack 2 --dry-run";

const BAR: &str = "{bar:40} {pos}/{len} ports, {elapsed} (about {eta} left)";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The hosts to empty. A `*` at the end stands for any rest of a name
    #[arg(value_name = "HOST", required_unless_present = "rack", conflicts_with = "rack")]
    hosts: Vec<String>,
    /// Empty this rack, from 0, where hosts were enrolled rack by rack and none before it was retired
    #[arg(long, value_name = "N")]
    rack: Option<usize>,
    /// The size of a rack
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..))]
    hosts_per_rack: u16,
    /// The hosts to fill, in turn [default: all others that are connected]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::value::<String>)]
    to: Vec<String>,
    /// How many ports move at once
    #[arg(long, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    parallel: u16,
    /// Move Nova's ports too, although that cuts off every VM that is not moved by other means
    #[arg(long)]
    force: bool,
    /// Only list the moves
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Move {
    port: Uuid,
    name: String,
    from: String,
    to: String,
    /// Whether the port is Nova's.
    nova: bool,
    error: Option<String>,
    /// The port's `revision_number`, when it was last seen.
    #[serde(skip)]
    revision: u64,
    /// Somebody else has deleted the port, or taken it from that host.
    #[serde(skip)]
    has_left: bool,
}

impl Move {
    fn new(port: Port, to: String) -> Self {
        let (from, nova) = (port.host().unwrap_or_default().to_owned(), port.is_novas());
        let Port { id, name, revision_number: revision, .. } = port;
        Self { port: id, name, from, to, nova, error: None, revision, has_left: false }
    }
}

struct Plan {
    sources: Vec<Agent>,
    targets: Vec<String>,
    moves: Vec<Move>,
}

pub async fn run(args: Args) -> Result<bool> {
    let (client, began) = (best_first(args.connection.client()?).await, Instant::now());
    let Plan { sources, targets, mut moves } = plan(&client, &args).await?;
    if args.dry_run {
        moves.extend(incoming(&client, &sources).await?);
        args.output.print(&moves, |moves| listing(moves.iter()))?;
        return Ok(true);
    }
    let novas = moves.iter().filter(|one| one.nova).count();
    ensure!(args.force || novas == 0, "nothing was moved: {}", refusal(novas));
    let bar = ProgressBar::new(moves.len() as u64).with_style(ProgressStyle::with_template(BAR)?);
    let mover = Mover { client: &client, targets: &targets, takes_novas: args.force };
    let carry_out = async |one: &mut Move| {
        one.error = mover.carry_out(one).await.err().map(|error| format!("{error:#}"));
        bar.inc(1);
    };
    for one in &mut moves {
        one.error = Some("the command was interrupted; run it again".to_owned());
    }
    // A move that is broken off leaves a binding, which a later run cannot tell from somebody else's.
    let begun = stream::iter(&mut moves).take_until(interruption()?);
    begun.for_each_concurrent(usize::from(args.parallel), carry_out).await;
    bar.finish_and_clear();
    moves.retain(|one| !one.has_left);
    moves.extend(incoming(&client, &sources).await?);
    let failed: Vec<_> = moves.iter().filter(|one| one.error.is_some()).collect();
    args.output.print(&moves, |moves| {
        let (moved, all) = (moves.len() - failed.len(), count(moves.len(), "port"));
        let failures =
            if failed.is_empty() { String::new() } else { listing(failed.iter().copied()) };
        format!("{failures}Moved {moved} of {all} in {:.1?}.", began.elapsed())
    })?;
    Ok(failed.is_empty())
}

fn interruption() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// The moves to these hosts that somebody has prepared. Only they can know how each should end.
async fn incoming(client: &Client, hosts: &[Agent]) -> Result<Vec<Move>> {
    let mut moves = Vec::new();
    for prepared in client.hosts().await?.prepared {
        let Some(host) = hosts.iter().find(|host| host.id == prepared.to) else { continue };
        let (port, to) = (client.port(prepared.port).await?, host.name.clone());
        let error =
            Some(format!("it is prepared to move to {to}; finish that, or delete that binding"));
        moves.push(Move { error, ..Move::new(port, to) });
    }
    Ok(moves)
}

fn refusal(novas: usize) -> String {
    format!(
        "Nova owns {}, and moving a port without its VM cuts the VM off. Move the servers with \
         `openstack server migrate` or `openstack server evacuate`, or add --force",
        count(novas, "port")
    )
}

async fn plan(client: &Client, args: &Args) -> Result<Plan> {
    let Hosts { mut hosts, first_after_gap, .. } = client.hosts().await?;
    hosts.retain(|agent| agent.role == HostRole::Host);
    let sources = match args.rack {
        Some(rack) => {
            let members = hosts.chunks(args.hosts_per_rack.into()).nth(rack);
            let members = members.with_context(|| format!("there is no rack {rack}"))?;
            ensure!(
                first_after_gap.is_none_or(|first| members.iter().all(|host| host.id < first)),
                "nothing was moved: since a retirement or a restore, counting hosts no longer \
                 finds rack {rack}; name its hosts, as in 'rack{rack}-*'"
            );
            members.iter().collect()
        }
        None => matching(&hosts, &args.hosts)?,
    };
    let mut targets =
        if args.to.is_empty() { hosts.iter().collect() } else { matching(&hosts, &args.to)? };
    targets
        .retain(|target| target.connected && sources.iter().all(|source| source.id != target.id));
    ensure!(!targets.is_empty(), "no other host is connected, so there is nowhere to move to");

    let (mut moves, mut turns, mut subports) = (Vec::new(), targets.iter().cycle(), None);
    for source in &sources {
        let ports = client.ports_with("binding:host_id", &source.name).await?;
        if ports.iter().any(|it| it.is_proxy()) {
            eprintln!("{0} keeps its proxies until `meshgate proxies 0 {0}`.", source.name);
        }
        if subports.is_none() && ports.iter().any(Port::is_subport) {
            subports = Some(subports_of_trunks(client).await?);
        }
        let is_subport = |it: &Port| subports.as_ref().is_some_and(|all| all.contains(&it.id));
        let own =
            ports.into_iter().filter(|it| !is_subport(it) && !it.is_hardware() && !it.is_proxy());
        moves
            .extend(own.zip(&mut turns).map(|(port, target)| Move::new(port, target.name.clone())));
    }
    let targets = targets.iter().map(|it| it.name.clone()).collect();
    Ok(Plan { sources: sources.into_iter().cloned().collect(), targets, moves })
}

async fn subports_of_trunks(client: &Client) -> Result<HashSet<Uuid>> {
    let trunks: Vec<serde_json::Value> =
        client.call(Request::get("/v2.0/trunks?fields=sub_ports")).await?.field("trunks")?;
    let all = trunks.iter().filter_map(|it| it["sub_ports"].as_array()).flatten();
    Ok(all.filter_map(|it| it["port_id"].as_str()?.parse().ok()).collect())
}

fn matching<'a>(hosts: &'a [Agent], patterns: &[String]) -> Result<Vec<&'a Agent>> {
    let matches = |pattern: &str, host: &Agent| match pattern.strip_suffix('*') {
        Some(prefix) => host.name.starts_with(prefix),
        None => host.name == pattern,
    };
    for pattern in patterns {
        let known = hosts.iter().any(|host| matches(pattern, host));
        ensure!(known, "no host is named {pattern:?}; `meshgate status --all` lists them");
    }
    Ok(hosts.iter().filter(|host| patterns.iter().any(|pattern| matches(pattern, host))).collect())
}

fn listing<'a>(moves: impl Iterator<Item = &'a Move>) -> String {
    let rows = moves.map(|Move { port, name, from, to, nova, error, .. }| {
        [
            port.to_string(),
            name.clone(),
            from.clone(),
            to.clone(),
            error.clone().unwrap_or_else(|| if *nova { "Nova's" } else { "" }.to_owned()),
        ]
    });
    table(["PORT", "NAME", "FROM", "TO", ""], rows)
}
