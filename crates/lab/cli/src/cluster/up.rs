//! `meshgate up`.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use meshgate_cli::local_cluster::SECRET_FILE;
use meshgate_launcher::{Cluster, Options, Secret, WebSupervisors};
use tokio::signal::unix::{SignalKind, signal};

use super::proxies::Proxies;
use super::settings::{self, Size};
use super::{Manifest, lock};

const EXAMPLES: &str = "\
The folder gets clouds.yaml (clouds meshgate, meshgate-admin, meshgate-reader and
meshgate-other), logs/, and cluster.json, which lists each process's pid and command line.

Examples:
  meshgate up --hosts 4 --dir /tmp/cloud --detach
  sudo meshgate up --dir /tmp/cloud --taps --outside-tun outside";

/// Set for the copy of this command that `--detach` leaves running.
const DETACHED: &str = "MESHGATE_DETACHED";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct UpArgs {
    /// The cluster's folder; it is made, or its data is used again
    #[arg(long, env = "MESHGATE_DIR")]
    dir: PathBuf,
    #[command(flatten)]
    size: Size,
    /// Return once the cluster is up, and leave it running
    #[arg(long)]
    detach: bool,
    /// Serve the API over plain HTTP
    #[arg(long)]
    no_tls: bool,
    /// Let hosts attach VMs by TAP device too, and serve them metadata and DNS (needs root)
    #[arg(long)]
    taps: bool,
    /// Let hosts run the proxies of web load balancers (needs root and HAProxy)
    #[arg(long, requires = "taps")]
    web: bool,
    /// Get their certificates and keys from this Barbican
    #[arg(long, value_name = "URL", requires = "web")]
    barbican_url: Option<String>,
    /// Give the gateways TUN devices NAME0, NAME1, ... as their outside (needs root)
    #[arg(long, value_name = "NAME")]
    outside_tun: Option<String>,
    /// The name servers that DHCP announces on subnets without dns_nameservers
    #[arg(long, value_name = "IP,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::value::<std::net::Ipv4Addr>)]
    dns_servers: Vec<std::net::Ipv4Addr>,
    /// The name servers that the hosts' resolvers ask for outside names [default: none]
    #[arg(long, value_name = "IP[:PORT],...", value_delimiter = ',', requires = "taps")]
    #[arg(value_parser = meshgate_proxy::parse_forwarder)]
    dns_forwarders: Vec<SocketAddr>,
    /// Serve guests their metadata from this metadata API of Nova's
    #[arg(long, value_name = "URL", requires = "taps", requires = "nova_metadata_secret")]
    nova_metadata_url: Option<String>,
    /// A file with Nova's metadata_proxy_shared_secret
    #[arg(long, value_name = "FILE", requires = "nova_metadata_url")]
    nova_metadata_secret: Option<PathBuf>,
    /// Let the agents' admin sockets take the faults `cut` and `lose`
    #[arg(long)]
    allow_faults: bool,
    /// Make each agent record when it applied each version
    #[arg(long)]
    apply_logs: bool,
    /// Make each agent capture one in N of its tunnel packets
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    capture_sample: Option<u32>,
    /// Shorten the 20 minutes for which a released public address rests between tenants
    #[arg(long, value_name = "MS")]
    hold_down_ms: Option<u32>,
    /// Shorten the day after which a tunnel key is rotated
    #[arg(long, value_name = "S")]
    key_lifetime_s: Option<u32>,
}

pub async fn up(args: UpArgs) -> Result<()> {
    let dir = std::path::absolute(&args.dir).context("--dir is not a path")?;
    fs::create_dir_all(dir.join("logs"))
        .with_context(|| format!("cannot make {}", dir.display()))?;
    if std::env::var_os(DETACHED).is_some() {
        rustix::process::setsid()?;
    } else if args.detach {
        return detach(&dir).await;
    }
    // Declared first, the locks are let go last, when every process is gone.
    let _claim = lock::claim(&dir)?;
    let (layout, _address) = settings::lay_out(&dir, &args.size)?;
    let mut api_flags = Vec::new();
    if let Some((url, secret)) = args.nova_metadata_url.zip(args.nova_metadata_secret) {
        api_flags.push(format!("--nova-metadata-url={url}"));
        api_flags
            .push(format!("--nova-metadata-secret={}", std::path::absolute(secret)?.display()));
    }
    api_flags.extend(args.barbican_url.map(|url| format!("--barbican-url={url}")));
    let options = Options {
        tls: !args.no_tls,
        taps: args.taps,
        proxies: args.taps,
        metadata: !api_flags.is_empty(),
        api_flags,
        outside_tun: args.outside_tun,
        dns_servers: args.dns_servers,
        agent_metrics: true,
        agent_faults: args.allow_faults,
        apply_logs: args.apply_logs,
        capture_sample: args.capture_sample,
        hold_down_ms: args.hold_down_ms,
        key_lifetime_s: args.key_lifetime_s,
        ..Options::new(layout, &dir, Secret::load_or_create(&dir.join(SECRET_FILE))?)?
    };
    tokio::select! {
        failed = serve(options, &args.dns_forwarders, args.web) => failed,
        stopped = stop_signal() => stopped,
    }
}

async fn serve(options: Options, forwarders: &[SocketAddr], has_web: bool) -> Result<()> {
    let mut exits = signal(SignalKind::child())?;
    let cluster = Cluster::start(options).await?;
    let proxies = Proxies::start(&cluster, forwarders).await?;
    let _web = if has_web { Some(WebSupervisors::start(&cluster).await?) } else { None };
    let manifest = Manifest::publish(&cluster, proxies.processes()).await?;
    println!("{}\n\nCtrl-C or `meshgate down` stops it.", manifest.welcome(&cluster.options().dir));
    while exits.recv().await.is_some() {
        cluster.crashes().iter().for_each(|crash| tracing::warn!("{crash}"));
    }
    Ok(())
}

async fn stop_signal() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        interrupted = tokio::signal::ctrl_c() => Ok(interrupted?),
        _ = terminate.recv() => Ok(()),
    }
}

/// Runs this same command in the background, and waits until its cluster is up.
async fn detach(dir: &Path) -> Result<()> {
    let log_path = dir.join("logs/launcher.log");
    let log = File::options().create(true).append(true).open(&log_path)?;
    let mut launcher = tokio::process::Command::new(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(DETACHED, "1")
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log)
        .spawn()?;
    let pid = launcher.id();
    tokio::select! {
        manifest = published_by(pid, dir) => {
            println!("{}\n\n`meshgate down` stops it.", manifest.welcome(dir));
            Ok(())
        }
        _ = launcher.wait() => {
            let log = fs::read_to_string(&log_path)?;
            let reason = log.lines().last().and_then(|line| line.strip_prefix("error: "));
            bail!("{}", reason.map_or_else(|| format!("see {}", log_path.display()), str::to_owned))
        }
        _ = stop_signal() => {
            launcher.kill().await?;
            bail!("interrupted before the cluster was up")
        }
    }
}

async fn published_by(launcher: Option<u32>, dir: &Path) -> Manifest {
    loop {
        match Manifest::load(dir) {
            Ok(manifest) if Some(manifest.launcher_pid) == launcher => return manifest,
            _ => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}
