//! The command line.

use std::{
    net::{Ipv4Addr, SocketAddr},
    num::{NonZeroU16, NonZeroU32},
    path::PathBuf,
    time::Duration,
};

use anyhow::{bail, ensure};
use clap::{Parser, ValueEnum, builder::TypedValueParser};
use ipnet::IpNet;
use meshgate_datapath::FlowMemory;
use meshgate_model::{HostRole, dns};
use tracing::level_filters::LevelFilter;

use crate::{config_disk::ConfigDisk, control::ControlOptions, runs};

/// Without the `lab` feature, its flags are hidden and refused.
const HAS_LAB: bool = cfg!(feature = "lab");

/// Three fill a link of 25 Gbit/s. One that has no packets sleeps.
const MAX_DEFAULT_WORKERS: usize = 8;

const EXAMPLES: &str = "\
Examples:
  meshgate-agent --name host-7 --role host --tunnel 10.0.0.7:6081 --taps=link \\
      --relays 10.0.9.1:7100,10.0.9.2:7100 --credentials /etc/meshgate/host-7 \\
      --dir /run/meshgate/state --runtime-dir /run/meshgate/runtime --config-dir /var/lib/meshgate
  meshgate-agent --name gateway-0 --role gateway --tunnel 10.0.8.1:6081 --outside-tun meshgate0 \\
      --relays 10.0.9.1:7100,10.0.9.2:7100 --credentials /etc/meshgate/gateway-0 \\
      --dir /run/meshgate/state --runtime-dir /run/meshgate/runtime --config-dir /var/lib/meshgate \\
      --protect 10.0.0.0/16

libvirt calls `meshgate-agent hook`, and `meshgate-agent announce` gives a gateway's routes to BGP.
Each has a --help of its own.";

/// Forwards the packets of one Meshgate host or gateway.
#[derive(Clone, Debug, Parser)]
#[command(name = "meshgate-agent", version, after_help = EXAMPLES)]
pub struct Args {
    /// The name that it was enrolled under
    #[arg(long)]
    #[arg(value_parser = meshgate_input::value::<String>)]
    pub name: String,

    /// A host runs VMs; a gateway joins the fleet to the outside
    #[arg(long, value_parser = role_parser())]
    pub role: HostRole,

    /// Where to keep connections across restarts, and a copy of the config
    #[arg(long)]
    pub dir: PathBuf,

    /// Keep that copy here instead, on a disk, so that it outlives a reboot that empties --dir
    #[arg(long, value_name = "DIR")]
    pub config_dir: Option<PathBuf>,

    /// Copy the config every 5 s, and never sync it; for hundreds of emulated hosts that share one
    #[arg(long, help_heading = "Host")]
    pub no_config_sync: bool,

    /// A folder in memory, outside --dir, that is never restored from a copy, such as one under /run
    #[arg(long, alias = "witness-dir", value_name = "DIR")]
    pub runtime_dir: PathBuf,

    /// The address that it was enrolled with, where other agents reach it by UDP and by TCP
    #[arg(long, value_name = "ADDR")]
    pub tunnel: SocketAddr,

    /// What the way to other agents carries, if that is less than its device does, as under a hypervisor's
    /// limit [default: the device's speed or tbf rate; 10000 if it states neither]
    #[arg(long, value_name = "MBIT_S")]
    pub link_mbit_s: Option<NonZeroU32>,

    /// How many threads forward packets; each VM's have one of them. It may change at any restart
    /// [default: one for each core that it has at its start and still has, up to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=64))]
    pub workers: Option<u8>,

    /// While its packets come less than this far apart, a worker polls for the next and does not sleep.
    /// That takes a core, and a third off a round trip; 0 turns it off
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u16).range(..=1_000))]
    pub poll_us: u16,

    /// Every relay
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = meshgate_input::value::<SocketAddr>)]
    pub relays: Vec<SocketAddr>,

    /// Whenever this file lists other relays, with commas between, follow those instead
    #[arg(long, value_name = "FILE")]
    pub relays_file: Option<PathBuf>,

    /// A folder with ca.pem, cert.pem and key.pem
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,

    /// Attach to the device of each port placed here, named tap + the first 11 characters of its id
    #[arg(long, help_heading = "Host", value_name = "SIDE")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "file")]
    pub taps: Option<TapSide>,

    /// Also look for those devices in the network namespaces mounted here, such as /run/netns.
    /// Whoever is root in one of them can then pose as any port
    #[arg(long, help_heading = "Host", value_name = "DIR", requires = "taps")]
    pub tap_namespaces: Option<PathBuf>,

    /// Where hypervisors report how each guest has started; in memory, and outside the other folders
    #[arg(long, help_heading = "Host", value_name = "DIR", default_value = runs::DEFAULT_FOLDER)]
    pub runs: PathBuf,

    /// Give guests metadata and DNS, by way of the `meshgate proxy` that connects to this Unix socket
    // Off by default, because leases then name a resolver that answers only while a proxy runs, and only
    // whoever starts the agent knows whether one does. Turn it on wherever a proxy is started too, as the
    // host's unit and `meshgate up --taps` do. See journal/proxy.md.
    #[arg(long, help_heading = "Host", value_name = "PATH", env = "MESHGATE_PROXY_SOCKET")]
    pub proxy_socket: Option<PathBuf>,

    /// The domain that every port has a name in; give every API server and host the same
    #[arg(long, help_heading = "Host", value_name = "DOMAIN", env = "MESHGATE_DNS_DOMAIN")]
    #[arg(default_value = dns::DEFAULT_DOMAIN, value_parser = |it: &str| dns::parse_name(it.trim()))]
    pub dns_domain: String,

    /// The name servers that DHCP announces on subnets without dns_nameservers; give every host the same
    /// [default: the host's own resolver, with --proxy-socket]
    #[arg(long, help_heading = "Host", value_name = "IP,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::value::<Ipv4Addr>)]
    pub dns_servers: Vec<Ipv4Addr>,

    /// Bridge the flat and VLAN networks of this physical network to this device; repeat it for each
    #[arg(
        long = "physical-network",
        help_heading = "Host",
        value_name = "NAME=DEVICE",
        value_delimiter = ','
    )]
    #[arg(value_parser = physical_network)]
    pub physical_networks: Vec<(String, String)>,

    /// Serve emulated VMs on this UDP address. Whoever can reach it can pose as any port
    #[arg(long, help_heading = "Host", value_name = "ADDR")]
    #[arg(hide = !HAS_LAB)]
    pub vm_listen: Option<SocketAddr>,

    /// The size of the connection table. Only the part in use takes memory
    #[arg(long, help_heading = "Host", value_name = "MIB")]
    #[arg(default_value_t = FlowMemory::TABLE_BYTES as u64 >> 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=16_384))]
    pub flow_table_mib: u64,

    /// The most verdicts that each worker caches, at 16 bytes each. A connection needs two, and 0 turns the cache off
    /// [default: 1048576 with --taps, and otherwise 0]
    #[arg(long, help_heading = "Host", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u32).range(..=1 << 26))]
    pub cached_verdicts: Option<u32>,

    /// Reach the outside through this TUN device, which is made if it is missing
    #[arg(long, help_heading = "Gateway", value_name = "NAME")]
    pub outside_tun: Option<String>,

    /// Serve an emulated outside on this UDP address
    #[arg(long, help_heading = "Gateway", value_name = "ADDR", conflicts_with = "outside_tun")]
    #[arg(hide = !HAS_LAB)]
    pub outside_listen: Option<SocketAddr>,

    /// Leave service unless the machine would forward a packet to one of these. None leaves it
    /// [default: the internet; if it never had a route there, the tenants' recent destinations]
    #[arg(long, help_heading = "Gateway", value_name = "IP,...", value_delimiter = ',')]
    #[arg(requires = "outside_tun")]
    #[arg(value_parser = meshgate_input::value::<Ipv4Addr>)]
    pub uplink_check: Vec<Ipv4Addr>,

    /// Stay in service whatever the state of the TUN device, the routes and the next hop
    #[arg(
        long,
        help_heading = "Gateway",
        requires = "outside_tun",
        conflicts_with = "uplink_check"
    )]
    pub no_uplink_check: bool,

    /// Networks that tenants must not reach, besides the private ranges, --tunnel and the relays
    #[arg(long, help_heading = "Gateway", value_name = "CIDR,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::value::<IpNet>)]
    pub protect: Vec<IpNet>,

    /// Parts of the private ranges (RFC 1918 and 6598) that belong to the outside, and so are not
    /// protected
    #[arg(long, help_heading = "Gateway", value_name = "CIDR,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::value::<IpNet>)]
    pub private_outside: Vec<IpNet>,

    /// Ignored: the API servers time the hold-down. Command lines that were written for earlier releases may have it
    #[arg(long, hide = true, value_name = "MS")]
    pub hold_down_ms: Option<u32>,

    /// Take offers of shared-memory rings, a short cut for the peers of --vm-listen or
    /// --outside-listen, on this Unix socket
    #[arg(long, value_name = "PATH")]
    #[arg(hide = !HAS_LAB)]
    pub ring_socket: Option<PathBuf>,

    /// When packets come faster than this, collect them for this long; saves CPU on a shared machine
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0)]
    #[arg(hide = !HAS_LAB)]
    pub moderation_us: u16,

    /// How many agents share this machine's cores and link; each sheds only if it uses a real part of its share
    #[arg(long, value_name = "N", default_value = "1")]
    #[arg(hide = !HAS_LAB)]
    pub agents_on_machine: NonZeroU16,

    /// The nftables rules that guard this machine's kernel. Load them again after each reload of its firewall
    #[arg(long, value_name = "RULES", env = "MESHGATE_KERNEL_FILTER", hide_env_values = true)]
    pub kernel_filter: Option<String>,

    /// Serve /metrics and /healthz on this address
    #[arg(long, help_heading = "Watching", value_name = "ADDR")]
    pub metrics_listen: Option<SocketAddr>,

    /// Answer JSON queries on this Unix socket
    #[arg(long, help_heading = "Watching", value_name = "PATH")]
    pub admin_socket: Option<PathBuf>,

    /// The least serious messages to log
    #[arg(long, help_heading = "Watching", value_name = "LEVEL", default_value = "info")]
    pub log_level: LevelFilter,

    /// How log lines look
    #[arg(long, help_heading = "Watching", value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,

    /// Note here when each version came into use
    #[arg(long, help_heading = "Testing", value_name = "FILE")]
    pub apply_log: Option<PathBuf>,

    /// Append the headers of the tunnel packets that it sends to this pcap file
    #[arg(long, help_heading = "Testing", value_name = "FILE")]
    pub tunnel_capture: Option<PathBuf>,

    /// Capture only packets whose inner IPv4 identification is a multiple of N
    #[arg(long, help_heading = "Testing", value_name = "N", default_value = "1")]
    pub capture_sample: NonZeroU16,

    /// Let the admin socket cut the control link and lose datagrams
    #[arg(long, help_heading = "Testing")]
    #[arg(hide = !HAS_LAB)]
    pub allow_faults: bool,

    /// Start with the control link cut, as in a partition that began earlier
    #[arg(long, help_heading = "Testing", requires = "allow_faults")]
    #[arg(hide = !HAS_LAB)]
    pub start_cut: bool,
}

/// Which side of a TAP the agent takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum TapSide {
    /// Its file, when the guest is a network namespace. Other devices, such as veth, as for `link`
    File,
    /// Its interface, when a hypervisor holds the file
    Link,
}

/// How log lines look.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum LogFormat {
    /// A line with key=value fields
    Text,
    /// A JSON object on each line
    Json,
}

fn role_parser() -> impl TypedValueParser<Value = HostRole> {
    clap::builder::PossibleValuesParser::new(["host", "gateway"])
        .map(|role| if role == "host" { HostRole::Host } else { HostRole::Gateway })
}

/// Also with a colon, as in Neutron's `bridge_mappings`.
fn physical_network(text: &str) -> Result<(String, String), &'static str> {
    let pair = text
        .rsplit_once(['=', ':'])
        .map(|(name, device)| (name.trim().to_owned(), device.trim().to_owned()));
    let is_valid =
        |(name, device): &(String, String)| !name.is_empty() && (1..16).contains(&device.len());
    pair.filter(is_valid).ok_or("write a name and a device, such as physnet1=eth1")
}

impl Args {
    /// Refuses flags that the role would ignore, and a role with nothing to serve.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        if let Some(flag) = self.first_lab_flag().filter(|_| !HAS_LAB) {
            bail!(
                "{flag} is for tests, and this agent was built without it; use the one from `make build`"
            );
        }
        let has_vms = self.taps.is_some() || self.vm_listen.is_some();
        let has_outside = self.outside_tun.is_some() || self.outside_listen.is_some();
        let has_socket = self.vm_listen.or(self.outside_listen).is_some();
        ensure!(
            has_socket || self.ring_socket.is_none(),
            "--ring-socket needs --vm-listen or --outside-listen"
        );
        ensure!(
            self.has_real_devices() || self.workers.is_none(),
            "--workers needs --taps or --outside-tun"
        );
        if self.role == HostRole::Host {
            ensure!(has_vms, "a host needs --taps or --vm-listen");
            let for_gateway = has_outside || !self.protect.is_empty();
            ensure!(
                !for_gateway,
                "--outside-tun, --outside-listen and --protect need --role gateway"
            );
        } else {
            ensure!(has_outside, "a gateway needs --outside-tun or --outside-listen");
            ensure!(!has_vms, "--taps and --vm-listen need --role host");
            ensure!(self.dns_servers.is_empty(), "--dns-servers needs --role host");
            ensure!(self.proxy_socket.is_none(), "--proxy-socket needs --role host");
        }
        Ok(())
    }

    fn first_lab_flag(&self) -> Option<&'static str> {
        let given = [
            ("--vm-listen", self.vm_listen.is_some()),
            ("--outside-listen", self.outside_listen.is_some()),
            ("--ring-socket", self.ring_socket.is_some()),
            ("--moderation-us", self.moderation_us > 0),
            ("--start-cut", self.start_cut),
            ("--allow-faults", self.allow_faults),
        ];
        given.into_iter().find_map(|(flag, is_given)| is_given.then_some(flag))
    }

    /// Whether it serves TAP or TUN devices, and not only the sockets of an emulation.
    pub(crate) fn has_real_devices(&self) -> bool {
        self.taps.is_some() || self.outside_tun.is_some()
    }

    /// An emulated host's connections are short, and its memory is scarce.
    pub(crate) fn cache_entries(&self) -> usize {
        self.cached_verdicts.unwrap_or(if self.taps.is_some() { 1 << 20 } else { 0 }) as usize
    }

    /// An emulated agent has one thread, because thousands share a machine.
    pub(crate) fn worker_count(&self) -> usize {
        let cores = || std::thread::available_parallelism().map_or(1, usize::from);
        match self.workers {
            Some(workers) => workers.into(),
            None if self.has_real_devices() => cores().min(MAX_DEFAULT_WORKERS),
            None => 1,
        }
    }

    pub(crate) fn polling_limit(&self) -> Duration {
        Duration::from_micros(if self.has_real_devices() { self.poll_us.into() } else { 0 })
    }

    pub(crate) fn config_disk(&self) -> ConfigDisk {
        ConfigDisk { dir: self.config_dir.as_ref().unwrap_or(&self.dir).clone() }
    }

    pub(crate) fn control(&self) -> ControlOptions {
        ControlOptions {
            name: self.name.clone(),
            tunnel: self.tunnel,
            relays: self.relays.clone(),
            relays_file: self.relays_file.clone(),
            credentials: self.credentials.clone(),
            disk: self.config_disk(),
            role: self.role,
            sync: !self.no_config_sync,
            runtime_dir: self.runtime_dir.clone(),
            apply_log: self.apply_log.clone(),
        }
    }
}
