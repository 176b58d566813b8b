//! The choices in starting a cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use meshgate_pki::Secret;

use crate::{Layout, Load, Scheduling};

/// The programs that a cluster is made of.
#[derive(Clone, Debug)]
pub struct Binaries {
    /// `meshgate`.
    pub meshgate: PathBuf,
    /// `meshgate-agent`.
    pub agent: PathBuf,
    /// `etcd`.
    pub etcd: PathBuf,
}

impl Binaries {
    /// Finds the programs beside the running one; failing that, in a `bin` folder above it,
    /// which is where `make build` leaves them.
    pub fn find() -> Result<Self> {
        let own = std::env::current_exe().context("cannot tell where this program is")?;
        let beside = own.ancestors().skip(1).take(2).map(Path::to_owned);
        let above = own.ancestors().skip(1).map(|folder| folder.join("bin"));
        let folders: Vec<_> = beside.chain(above).collect();
        let find = |name| {
            let mut paths = folders.iter().map(|folder| folder.join(name));
            let found = paths.find(|path| path.is_file());
            found.with_context(|| format!("no {name} beside {}; run `make build`", own.display()))
        };
        Ok(Self {
            meshgate: find("meshgate")?,
            agent: find("meshgate-agent")?,
            etcd: find("etcd")?,
        })
    }
}

/// How to start one machine's share of a cluster.
#[derive(Clone, Debug)]
pub struct Options {
    /// The whole cluster.
    pub layout: Layout,
    /// Which of its machines this is.
    pub machine: usize,
    /// A folder on a real disk, for the store, credentials and logs. It is left behind.
    pub dir: PathBuf,
    /// The same on every machine.
    pub secret: Secret,
    /// What to run.
    pub binaries: Binaries,
    /// How long to wait for the control plane, and again for the agents.
    pub start_timeout: Duration,
    /// Whether the API is served over TLS.
    pub tls: bool,
    /// Whether hosts also attach VMs by TAP device.
    pub taps: bool,
    /// Whether hosts listen for a proxy, which the caller starts.
    pub proxies: bool,
    /// Whether API servers listen for those proxies. `api_flags` must then name Nova's metadata API.
    pub metadata: bool,
    /// Gateway `i` reaches the outside by the TUN device with this name plus `i`, not by socket.
    pub outside_tun: Option<String>,
    /// The hosts' default name servers.
    pub dns_servers: Vec<std::net::Ipv4Addr>,
    /// Whether agents take offers of shared-memory rings from emulated guests.
    pub rings: bool,
    /// Whether agents serve `/metrics`. The control plane always does.
    pub agent_metrics: bool,
    /// Whether agents write apply logs.
    pub apply_logs: bool,
    /// Whether relays write commit logs.
    pub commit_logs: bool,
    /// Agents capture one tunnel packet in this many.
    pub capture_sample: Option<u32>,
    /// Whether agents can be cut off, and made to lose datagrams.
    pub agent_faults: bool,
    /// Whether store members, API servers and relays can be cut off. Their connections to each
    /// other then run through the launcher, which costs time.
    pub control_cuts: bool,
    /// Whether store members get `--auto-give-up`.
    pub auto_give_up: bool,
    /// Further projects, each of which gets one member with a token.
    pub projects: Vec<String>,
    /// Further flags for every API server.
    pub api_flags: Vec<String>,
    /// How long a public address rests between tenants, if not for the default time.
    pub hold_down_ms: Option<u32>,
    /// How old a tunnel key may get, if not the API servers' default.
    pub key_lifetime_s: Option<u32>,
    /// How the processes should share this machine's cores.
    pub scheduling: Scheduling,
    /// What the cores are divided by, unless all are shared.
    pub load: Load,
}

impl Options {
    /// A plain cluster with TLS, as seen from machine 0.
    pub fn new(layout: Layout, dir: impl Into<PathBuf>, secret: Secret) -> Result<Self> {
        Ok(Self {
            layout,
            machine: 0,
            dir: std::path::absolute(dir.into())?,
            secret,
            binaries: Binaries::find()?,
            start_timeout: Duration::from_secs(120),
            tls: true,
            taps: false,
            proxies: false,
            metadata: false,
            outside_tun: None,
            dns_servers: Vec::new(),
            rings: false,
            agent_metrics: false,
            apply_logs: false,
            commit_logs: false,
            capture_sample: None,
            agent_faults: false,
            control_cuts: false,
            auto_give_up: false,
            projects: Vec::new(),
            api_flags: Vec::new(),
            hold_down_ms: None,
            key_lifetime_s: None,
            scheduling: Scheduling::Shared,
            load: Load::default(),
        })
    }

    /// Where an API server takes requests for metadata, if it does.
    pub fn metadata_address(&self, server: &crate::Place) -> Option<std::net::SocketAddr> {
        let nth = Layout::LAB_PORTS.checked_sub(1 + server.id.index as u16)?;
        self.layout.lab_address(server.machine, nth).filter(|_| self.metadata)
    }

    /// The URL of each API server.
    pub fn api_urls(&self) -> Vec<String> {
        let scheme = if self.tls { "https" } else { "http" };
        let servers = self.layout.of_role(crate::Role::Api);
        servers.iter().map(|place| format!("{scheme}://{}", place.address)).collect()
    }
}
