//! The supervisor's flags, checked.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use meshgate_input::BYTE_ORDER_MARK;
use meshgate_pki::{CA_FILE, CERT_FILE, Credentials, KEY_FILE};
use meshgate_telemetry::MetricsArgs;

/// Election timeouts are drawn in whole heartbeats, so more of them means fewer split votes.
const HEARTBEATS_PER_ELECTION: u32 = 12;

/// Runs one member of the store.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// This member's name, one of those in --members
    #[arg(long)]
    #[arg(value_parser = meshgate_input::value::<String>)]
    pub name: String,
    /// Where this member keeps its data
    #[arg(long, value_name = "DIR")]
    pub dir: PathBuf,
    /// A folder outside --dir that no backup restores, such as one under /run
    #[arg(long, alias = "witness-dir", value_name = "DIR")]
    pub runtime_dir: PathBuf,
    /// All 3 or 5 members (or 1, for development). Each uses PORT for clients, PORT+1 for Raft
    /// and PORT+2 for supervisors
    #[arg(long, value_name = "NAME=IP:PORT,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = meshgate_input::value::<Member>)]
    pub members: Vec<Member>,
    /// Bind this address and the next two ports, instead of this member's entry in --members
    #[arg(long, value_name = "IP:PORT", value_parser = first_of_three)]
    pub listen: Option<SocketAddr>,
    /// Folder with ca.pem, cert.pem and key.pem, from the store's authority
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// The etcd program
    #[arg(long, value_name = "PATH", default_value = "etcd")]
    pub etcd: PathBuf,
    /// The size of the database at which writes are refused
    #[arg(long, value_name = "MIB", default_value_t = 8192,
        value_parser = clap::value_parser!(u64).range(1..1 << 20))]
    pub quota_mib: u64,
    /// How long a leader may send no heartbeat. One that answers nothing at all is replaced sooner
    #[arg(long, value_name = "MS", default_value_t = 600,
        value_parser = clap::value_parser!(u64).range(100..=50_000))]
    pub election_timeout_ms: u64,
    /// Your word that no member's disk is ever put back to a snapshot or a backup. A member that has
    /// rebooted then gives up the silent ones after 8 s, as `meshgate give-up` would
    // That ends an outage without an operator. It is off since a false word loses writes; see journal/power-cut.md.
    #[arg(long, env = "MESHGATE_AUTO_GIVE_UP", value_parser = clap::builder::BoolishValueParser::new())]
    pub auto_give_up: bool,
    /// Serve etcd's own /metrics, over plain HTTP, on this address
    #[arg(long, value_name = "ADDR")]
    pub etcd_metrics_listen: Option<SocketAddr>,
    /// Metrics and health.
    #[command(flatten)]
    pub metrics: MetricsArgs,
}

/// One entry of `--members`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    /// Its name.
    pub name: String,
    /// Where clients reach it.
    pub address: SocketAddr,
}

impl FromStr for Member {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        match text.split_once('=') {
            Some((name, address)) if !name.is_empty() && name.chars().all(plain) => {
                Ok(Self { name: name.into(), address: first_of_three(address)? })
            }
            _ => Err("write each member as NAME=IP:PORT, such as store-0=10.0.0.1:2379".into()),
        }
    }
}

impl Member {
    pub(super) fn peer_url(&self) -> String {
        format!("https://{}", raft_address(self.address))
    }
}

pub(super) fn first_of_three(text: &str) -> Result<SocketAddr, String> {
    let address = text.parse::<SocketAddr>().ok();
    let fits = address.filter(|address| (1..=u16::MAX - 2).contains(&address.port()));
    fits.ok_or_else(|| "give IP:PORT, with a port from 1 to 65533".into())
}

pub(super) fn raft_address(client: SocketAddr) -> SocketAddr {
    SocketAddr::new(client.ip(), client.port() + 1)
}

pub(super) fn supervisor_address(client: SocketAddr) -> SocketAddr {
    SocketAddr::new(client.ip(), client.port() + 2)
}

pub(super) struct Config {
    pub args: Args,
    /// This member's place in `args.members`.
    pub me: usize,
    pub credentials: Credentials,
}

impl Config {
    pub fn new(mut args: Args) -> anyhow::Result<Self> {
        // Supervisors break ties by place, so all must have the same order.
        args.members.sort();
        let count = args.members.len();
        ensure!([1, 3, 5].contains(&count), "--members must list 1, 3 or 5 members, not {count}");
        let names: BTreeSet<_> = args.members.iter().map(|member| &member.name).collect();
        let addresses: BTreeSet<_> = args.members.iter().map(|member| member.address).collect();
        ensure!(
            names.len().min(addresses.len()) == count,
            "--members repeats a name or an address"
        );
        let me = args.members.iter().position(|member| member.name == args.name);
        let me = me.with_context(|| format!("--name {} is not in --members", args.name))?;
        let credentials = Credentials::load(&args.credentials)?;
        for path in [CA_FILE, CERT_FILE, KEY_FILE].map(|file| args.credentials.join(file)) {
            ensure!(
                !String::from_utf8_lossy(&std::fs::read(&path)?).contains(BYTE_ORDER_MARK),
                "{} has a byte order mark, which etcd cannot read; save it without one",
                path.display()
            );
        }
        Ok(Self { credentials, me, args })
    }

    pub fn own(&self) -> &Member {
        &self.args.members[self.me]
    }

    pub fn listen(&self) -> SocketAddr {
        self.args.listen.unwrap_or(self.own().address)
    }

    /// Where the supervisor reaches its own etcd.
    pub fn local(&self) -> SocketAddr {
        Some(self.listen()).filter(|it| !it.ip().is_unspecified()).unwrap_or(self.own().address)
    }

    pub fn election_timeout(&self) -> Duration {
        Duration::from_millis(self.args.election_timeout_ms)
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.election_timeout() / HEARTBEATS_PER_ELECTION
    }

    pub fn quota_bytes(&self) -> u64 {
        self.args.quota_mib << 20
    }
}
