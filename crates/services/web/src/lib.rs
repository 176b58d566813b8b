//! The supervisor of a host's web proxies. Each is stock HAProxy, as the guest of one port of its tenant.
//!
//! The agent says what to run (`link`). One task for each port (`proxy`) compares that with what runs, so that
//! a slow proxy holds up no other. It writes HAProxy's file (`config`), and starts a process (`worker`) in a
//! jail (`sandbox`) that has only the port's device (`network`).
//!
//! No connection passes through this process, and the proxies outlive it. The next one finds them by `folder`.

mod config;
mod folder;
mod health;
mod link;
mod metrics;
mod network;
mod opening;
mod proxies;
mod proxy;
mod sandbox;
mod secrets;
mod worker;

use std::{net::SocketAddr, ops::RangeInclusive, path::PathBuf, sync::Arc};

use meshgate_pki::Credentials;
use meshgate_telemetry::{Health, MetricsArgs, registry};
use meshgate_wire::web::socket_beside;
use rustix::thread::CapabilitySet;

use crate::{folder::Folders, metrics::Metrics, proxies::Proxies, secrets::Secrets};

/// What the supervisor needs: to make each proxy's namespaces and jail, to give it a user and its files, to find it again, and to end it.
pub const CAPABILITIES: CapabilitySet = CapabilitySet::SYS_ADMIN
    .union(CapabilitySet::NET_ADMIN)
    .union(CapabilitySet::SYS_CHROOT)
    .union(CapabilitySet::SETUID)
    .union(CapabilitySet::SETGID)
    .union(CapabilitySet::CHOWN)
    .union(CapabilitySet::SYS_PTRACE)
    .union(CapabilitySet::DAC_READ_SEARCH)
    .union(CapabilitySet::KILL);

/// Run the web load balancers' proxies that are placed on one host
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The agent's --proxy-socket
    #[arg(long, value_name = "PATH")]
    pub agent_socket: PathBuf,
    /// The agent's --credentials
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Where to keep the proxies' files. It holds tenants' keys, so it must be on a tmpfs
    #[arg(long, value_name = "DIR")]
    pub runtime_dir: PathBuf,
    /// The --metadata-listen of every API server. Without any, no proxy gets a key for TLS
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::value::<SocketAddr>)]
    pub metadata_servers: Vec<SocketAddr>,
    /// HAProxy 2.6 or later. It must be under /usr, which is all that a proxy sees of the machine
    #[arg(long, value_name = "PATH", default_value = "/usr/sbin/haproxy")]
    pub haproxy: PathBuf,
    /// Each proxy gets one of these numbers as its user and its group. Nothing else on the machine may have them
    #[arg(long, value_name = "FIRST-LAST", default_value = "1900000000-2099999999", value_parser = parse_users)]
    pub proxy_users: RangeInclusive<u32>,
    /// What each proxy may use
    #[command(flatten)]
    pub limits: Limits,
    /// Where metrics are served.
    #[command(flatten)]
    pub metrics: MetricsArgs,
}

fn parse_users(text: &str) -> Result<RangeInclusive<u32>, &'static str> {
    let ends = text
        .split_once('-')
        .and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
    let is_fit =
        |it: &RangeInclusive<u32>| !it.is_empty() && *it.start() >= 1_000 && *it.end() < u32::MAX;
    ends.filter(is_fit).ok_or("give two numbers from 1000 up, such as 50000-59999")
}

/// What each proxy may use.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Limits {
    /// The threads of each proxy. Together with its processes from before an edit, it gets one core more than this
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=64))]
    pub proxy_threads: u8,
    /// The memory of each proxy. It takes about 7 connections at a time for each MiB
    #[arg(long, value_name = "MIB", default_value_t = 1_024)]
    #[arg(value_parser = clap::value_parser!(u32).range(128..=65_536))]
    pub proxy_memory_mib: u32,
}

impl Limits {
    fn memory_bytes(self) -> u64 {
        u64::from(self.proxy_memory_mib) << 20
    }
}

/// What all the proxies' tasks use.
struct Shared {
    haproxy: PathBuf,
    users: RangeInclusive<u32>,
    limits: Limits,
    secrets: Secrets,
    metrics: Metrics,
    agent: tokio::sync::watch::Sender<health::Agent>,
}

/// Returns only if it cannot go on.
pub async fn run(args: Args) -> anyhow::Result<()> {
    let haproxy = sandbox::find_haproxy(&args.haproxy)?;
    let folders = Folders::open(&args.runtime_dir)?;
    let secrets = Secrets::new(&args.metadata_servers, &Credentials::load(&args.credentials)?)?;
    let (mut registry, health) = (registry("web"), Health::default());
    let metrics = Metrics::new(&mut registry);
    args.metrics.serve(registry, health.clone()).await?;
    let shared = Arc::new(Shared {
        haproxy,
        users: args.proxy_users,
        limits: args.limits,
        secrets,
        metrics,
        agent: Default::default(),
    });
    let mut proxies = Proxies::adopt(folders, shared)?;
    match link::follow(&socket_beside(&args.agent_socket), &mut proxies, &health).await {}
}
