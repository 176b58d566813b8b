//! `meshgate guest`: something to send packets with, for those without root or a hypervisor.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshgate_cli::{Connection, lookup, parse_seconds};
use meshgate_client::{Client, Port};
use meshgate_demo::{Greeting, Guest};
use tokio::time::{sleep, timeout};

use crate::cluster::Manifest;

const EXAMPLES: &str = "\
The guest has a real TCP stack, and answers each line with its name and its caller's address.
It follows its port from host to host. It exits with 1 if a call gets no answer.

Examples:
  meshgate guest web --serve 80 &
  meshgate guest client --call 10.0.1.20:80
  meshgate guest 203.0.113.10 --serve 443 &";

const BINDING_POLL: Duration = Duration::from_millis(100);
const CALL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A port's name or id; or an IP address, for a machine outside the cloud
    port: String,
    /// Answer on these TCP ports until Ctrl-C
    #[arg(long, value_name = "PORT,...", value_delimiter = ',', required_unless_present = "call")]
    #[arg(value_parser = meshgate_input::value::<u16>)]
    serve: Vec<u16>,
    /// Open one connection to another guest, and print its answers
    #[arg(long, value_name = "IP:PORT")]
    call: Option<SocketAddrV4>,
    /// Ask for this path by HTTP instead, and print the answer
    #[arg(long, value_name = "PATH", requires = "call", conflicts_with = "count")]
    get: Option<String>,
    /// How many lines to send on it, one a second
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: u32,
    /// How long to wait for each answer
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<bool> {
    let dir =
        args.connection.dir.as_deref().context("give --dir: guests need a cluster from `up`")?;
    let manifest = Manifest::load(dir)?;
    if let Ok(address) = args.port.parse::<Ipv4Addr>() {
        let sockets = manifest.processes.iter().filter_map(|p| p.launch.addresses.get("outside"));
        let guest =
            Guest::outside("outside", address, &sockets.copied().collect::<Vec<_>>()).await?;
        return act(&guest, &args).await;
    }
    let client = args.connection.client()?;
    let port = lookup::port(&client, &args.port).await?;
    let guest = Guest::boot(&port.label(), &port, vm_socket(&manifest, &port)?).await?;
    tokio::select! {
        answered = act(&guest, &args) => answered,
        lost = follow(&guest, port, &client, &manifest) => lost,
    }
}

fn vm_socket(manifest: &Manifest, port: &Port) -> Result<SocketAddr> {
    let host = lookup::host_of(port)?;
    let process = manifest.processes.iter().find(|process| process.launch.name == host);
    let socket = process.and_then(|process| process.launch.addresses.get("vm"));
    socket.copied().with_context(|| format!("{host} was not started by `up`"))
}

async fn act(guest: &Guest, args: &Args) -> Result<bool> {
    args.serve.iter().for_each(|&port| guest.serve(port));
    let Some(to) = args.call else {
        println!("{} is up at {}, serving {:?}", args.port, guest.address(), args.serve);
        return std::future::pending().await;
    };
    let no_answer = || {
        println!("no answer from {to}; `meshgate trace` can tell why");
        Ok(false)
    };
    let Ok(connection) = timeout(args.timeout, guest.connect(to)).await else { return no_answer() };
    let mut connection = connection?;
    if let Some(path) = &args.get {
        let Ok(answer) = timeout(args.timeout, connection.get(path)).await else {
            return no_answer();
        };
        println!("{}", answer?.trim_end());
        return Ok(true);
    }
    for nth in 0..args.count {
        sleep(if nth == 0 { Duration::ZERO } else { CALL_INTERVAL }).await;
        let began = Instant::now();
        let Ok(greeting) = timeout(args.timeout, connection.greet()).await else {
            return no_answer();
        };
        let Greeting { name, caller } = greeting?;
        println!("{name} answers in {:.1?}, and sees us as {caller}", began.elapsed());
    }
    connection.close().await;
    Ok(true)
}

/// Plays the hypervisor. Like a real VM, the guest runs on while the API is down.
async fn follow(
    guest: &Guest,
    mut port: Port,
    client: &Client,
    manifest: &Manifest,
) -> Result<bool> {
    loop {
        sleep(BINDING_POLL).await;
        if let Ok(latest) = client.port(port.id).await
            && latest.host() != port.host()
        {
            let socket = vm_socket(manifest, &latest)?;
            guest.attach(socket).await?;
            guest.resume_on(lookup::host_of(&latest)?, socket);
            println!("{} has moved to {}", latest.label(), lookup::host_of(&latest)?);
            port = latest;
        }
    }
}
