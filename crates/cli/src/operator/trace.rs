//! `meshgate trace`.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, bail};
use meshgate_client::{Client, Port, Request};
use meshgate_wire::admin::{TraceEntry, TraceOutcome, TraceQuery};
use meshgate_wire::operator::Hop;
use serde::Serialize;
use uuid::Uuid;

use super::output::{Output, protocol};
use super::{Connection, lookup};

const EXAMPLES: &str = "\
Each agent on the way is asked what it would do with the first packet of such a connection.
Nothing is sent, and nothing changes. It exits with 1 if the packet is dropped.
A tenant's token traces that project's own ports, and shows no host.

Examples:
  meshgate trace client web --tcp 443
  meshgate trace client 203.0.113.10 --udp 53
  meshgate trace 203.0.113.10 web --icmp";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A port's name or id, or an IP address outside the cloud
    from: String,
    /// A port's name or id, or an IP address. From another tenant or the outside, a port stands
    /// for its floating IP
    to: String,
    #[command(flatten)]
    service: Service,
    /// The caller's TCP or UDP port
    #[arg(long, value_name = "PORT", default_value_t = 50_000)]
    source_port: u16,
    /// The caller's address, if not its port's first
    #[arg(long, value_name = "IP")]
    source: Option<IpAddr>,
    /// Use the ports' IPv6 addresses, although they have IPv4 ones too
    #[arg(short = '6', long)]
    ipv6: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Service {
    /// Trace a SYN to this port
    #[arg(long, value_name = "PORT")]
    tcp: Option<u16>,
    /// Trace a UDP datagram to this port
    #[arg(long, value_name = "PORT")]
    udp: Option<u16>,
    /// Trace a ping
    #[arg(long)]
    icmp: bool,
}

#[derive(Serialize)]
struct Trip {
    /// Whether it ends anywhere but in a drop.
    arrives: bool,
    hops: Vec<Hop>,
    /// The security group rules that decided, in words.
    rules: BTreeMap<Uuid, String>,
}

pub async fn run(args: Args) -> Result<bool> {
    let client = args.connection.client()?;
    let packet = serde_json::to_value(first_packet(&client, &args).await?)?;
    let traced = client.call(Request::post("/meshgate/v1/trace", &packet)).await;
    let hops: Vec<Hop> =
        traced.with_context(|| format!("cannot trace from {}", args.from))?.field("hops")?;
    let rules = rules(&client, &hops).await;
    let last = hops.last().map(|hop| &hop.trace.outcome);
    let trip = Trip { arrives: !matches!(last, Some(TraceOutcome::Dropped { .. })), hops, rules };
    args.output.print(&trip, |trip| render(trip, &args.from))?;
    Ok(trip.arrives)
}

async fn first_packet(client: &Client, args: &Args) -> Result<TraceQuery> {
    let (entry, source, caller) = if let Ok(outside) = args.from.parse() {
        (TraceEntry::Outside, Some(outside), None)
    } else {
        let port = lookup::port(client, &args.from).await?;
        (TraceEntry::Vm { port: port.id }, args.source, Some(port))
    };
    let lacks_ipv4 =
        caller.as_ref().is_some_and(|it| address_of(it, false).is_some_and(|it| it.is_ipv6()));
    let is_ipv6 = args.ipv6 || lacks_ipv4 || source.is_some_and(|it: IpAddr| it.is_ipv6());
    let (destination, direct) = destination(client, &args.to, caller.as_ref(), is_ipv6).await?;
    let entry = direct.map_or(entry, |port| TraceEntry::Tunnel {
        source: None,
        destination: Some(port),
        is_translated: false,
    });
    let source = source.or_else(|| address_of(caller.as_ref()?, destination.is_ipv6()));
    if source.is_some_and(|it| it.is_ipv6() != destination.is_ipv6()) {
        bail!("{} has no address of the same IP version as {destination}", args.from);
    }
    let (protocol, destination_port) = match (args.service.tcp, args.service.udp) {
        (Some(port), _) => (6, port),
        (_, Some(port)) => (17, port),
        (None, None) => (if destination.is_ipv4() { 1 } else { 58 }, 0),
    };
    let source_port = args.source_port;
    Ok(TraceQuery { entry, protocol, source, source_port, destination, destination_port })
}

/// Its first address of that family, or else its first.
fn address_of(port: &Port, is_ipv6: bool) -> Option<IpAddr> {
    port.fixed_ips.iter().map(|it| it.ip_address).min_by_key(|it| it.is_ipv6() != is_ipv6)
}

/// With the port's id, if a machine outside calls that port's own IPv4 address.
async fn destination(
    client: &Client,
    to: &str,
    caller: Option<&Port>,
    is_ipv6: bool,
) -> Result<(IpAddr, Option<Uuid>)> {
    if let Ok(address) = to.parse() {
        return Ok((address, None));
    }
    let port = lookup::port(client, to).await?;
    if is_ipv6 {
        let address = address_of(&port, true).filter(IpAddr::is_ipv6);
        return Ok((address.with_context(|| format!("{to} has no IPv6 address"))?, None));
    }
    let own = address_of(&port, false).with_context(|| format!("{to} has no address"))?;
    let is_near = |it: &Port| it.project_id == port.project_id || it.network_id == port.network_id;
    let is_public = async || {
        let network =
            client.call(Request::get(format!("/v2.0/networks/{}", port.network_id))).await?;
        anyhow::Ok(network.field::<serde_json::Value>("network")?["router:external"] == true)
    };
    if caller.is_some_and(is_near) || is_public().await? {
        return Ok((own, None));
    }
    match client.floating_ip_of(port.id).await? {
        Some(floating) => Ok((floating, None)),
        None if caller.is_none() => Ok((own, Some(port.id))),
        None => bail!("{to} has no floating IP, so only its own tenant can reach it"),
    }
}

/// Agents know rules by id only. Without a store majority, ids are all that is shown.
async fn rules(client: &Client, hops: &[Hop]) -> BTreeMap<Uuid, String> {
    let steps = hops.iter().flat_map(|hop| &hop.trace.steps);
    let ids = steps.filter(|step| step.stage.ends_with("gress")).filter_map(|step| step.object);
    let mut rules = BTreeMap::new();
    for id in ids {
        rules.extend(lookup::rule_in_words(client, id).await.map(|words| (id, words)));
    }
    rules
}

fn render(Trip { hops, rules, .. }: &Trip, from: &str) -> String {
    let mut text = String::new();
    for (nth, Hop { agent, packet, trace }) in hops.iter().enumerate() {
        let version =
            trace.version.map_or_else(|| "none".to_owned(), |version| version.to_string());
        if !agent.is_empty() {
            let _ = write!(text, "{agent} (tenant version {version}): ");
        }
        let _ = writeln!(text, "{}", describe(packet, from));
        for step in &trace.steps {
            let object = step.object.map_or_else(String::new, |id| format!("  [{id}]"));
            let _ = writeln!(text, "  {:<11} {}{object}", step.stage, step.detail);
            if let Some(rule) = step.object.and_then(|id| rules.get(&id)) {
                let _ = writeln!(text, "  {:<11} {rule}", "");
            }
        }
        let _ = match &trace.outcome {
            TraceOutcome::Tunnelled { .. } => {
                let receiver = hops.get(nth + 1).map_or("", |hop| &hop.agent);
                writeln!(text, "  {:<11} to {receiver}\n", "tunnel")
            }
            TraceOutcome::Delivered { port } => writeln!(
                text,
                "\nDelivered to port {port}, if the underlay works. A trace sends no packet."
            ),
            TraceOutcome::Replicated { ports, hosts } => {
                writeln!(text, "\nCopied to {ports} port(s) on {hosts} host(s).")
            }
            TraceOutcome::Outside => writeln!(text, "\nSent to the outside."),
            TraceOutcome::Passed => writeln!(
                text,
                "\nNothing of this project stops it. The rest of its way is not shown."
            ),
            TraceOutcome::Answered if agent.is_empty() => {
                writeln!(text, "\nAnswered by the network itself.")
            }
            TraceOutcome::Dropped { reason } if agent.is_empty() => {
                writeln!(text, "\nDROPPED: {reason}")
            }
            TraceOutcome::Answered => writeln!(text, "\nAnswered by {agent} itself."),
            TraceOutcome::Dropped { reason } => writeln!(text, "\nDROPPED on {agent}: {reason}"),
        };
    }
    text
}

fn describe(packet: &TraceQuery, from: &str) -> String {
    let source = packet.source.map_or_else(|| from.to_owned(), |source| source.to_string());
    let TraceQuery { source_port, destination, destination_port, .. } = packet;
    let to = SocketAddr::new(*destination, *destination_port);
    match protocol(packet.protocol).as_str() {
        "icmp" | "icmpv6" => format!("ping {source} -> {destination}"),
        name if packet.source.is_some_and(|it| it.is_ipv6()) => {
            format!("{name} [{source}]:{source_port} -> {to}")
        }
        name => format!("{name} {source}:{source_port} -> {to}"),
    }
}
