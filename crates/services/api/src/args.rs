//! The flags of `meshgate api`.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use meshgate_model::dns;
use meshgate_neutron::{Quotas, ranges::RangeSizes};
use meshgate_store::StoreArgs;
use meshgate_telemetry::MetricsArgs;
use meshgate_writer::Settings;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Serve the OpenStack Networking API
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Serve the API on this address
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// Where the store is.
    #[command(flatten)]
    pub store: StoreArgs,
    /// Addresses of all the relays
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::host_and_port)]
    pub relays: Vec<String>,
    /// Folder with ca.pem, cert.pem and key.pem for the fleet
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Folder with the certificate to show to API clients, instead of the fleet's
    #[arg(long, value_name = "DIR", conflicts_with = "no_tls")]
    pub public_credentials: Option<PathBuf>,
    /// Serve plain HTTP, as behind a proxy that ends TLS. Without one, clients that use a name need --public-url
    #[arg(long)]
    pub no_tls: bool,
    /// The URL that clients use, if not the one in their Host header
    #[arg(long, value_name = "URL")]
    #[arg(value_parser = meshgate_input::url)]
    pub public_url: Option<String>,
    /// TOML file of users, their projects and roles; the same on every API server
    #[arg(long, value_name = "FILE")]
    pub users: PathBuf,
    /// Check tokens that the users file does not explain at this Keystone
    #[arg(long, value_name = "URL")]
    pub keystone_url: Option<reqwest::Url>,
    /// An account with the role `service`, in the form of --nova-auth, to check the tokens of
    /// trusts [default: the --nova-auth file]
    #[arg(long, value_name = "FILE", requires = "keystone_url")]
    pub keystone_auth: Option<PathBuf>,
    /// The roles at Keystone of which an X-Service-Token needs one, as Neutron's `service_token_roles`
    #[arg(long, value_name = "ROLE,...", value_delimiter = ',', default_value = "service")]
    #[arg(value_parser = meshgate_input::value::<String>)]
    pub service_token_roles: Vec<String>,
    /// Send events about ports, such as network-vif-plugged, to this Nova: https://nova:8774/v2.1
    #[arg(long, value_name = "URL", requires = "nova_auth")]
    pub nova_url: Option<reqwest::Url>,
    /// TOML file with a `token` for Nova, or `auth_url`, `name`, `password` and `project`
    #[arg(long, value_name = "FILE", requires = "nova_url")]
    pub nova_auth: Option<PathBuf>,
    /// Append the audit log to this file, instead of writing it to standard error
    #[arg(long, value_name = "FILE")]
    pub audit_log: Option<PathBuf>,
    /// Folder in which to note what the store has held, so that its loss is known after a restart too.
    /// It also holds the ledger.
    /// By default a hidden one beside --audit-log
    #[arg(long, value_name = "DIR", env = "MESHGATE_API_DIR")]
    pub dir: Option<PathBuf>,
    /// The metadata service.
    #[command(flatten)]
    pub metadata: crate::metadata::MetadataArgs,
    /// The record of usage and of public addresses.
    #[command(flatten)]
    pub ledger: crate::ledger::LedgerArgs,
    /// What clients may take of this server.
    #[command(flatten)]
    pub clients: Clients,
    /// What tenants may use.
    #[command(flatten)]
    pub limits: Limits,
    /// Where metrics are served.
    #[command(flatten)]
    pub metrics: MetricsArgs,
}

/// What clients may take of one server.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Clients")]
pub struct Clients {
    /// Beyond this many, those of the project with the most are closed. Each request that runs beside
    /// another on an HTTP/2 connection counts as one
    #[arg(long, value_name = "N", default_value_t = 20_000,
          value_parser = clap::value_parser!(u32).range(16..))]
    pub max_connections: u32,
    /// Memory for members' large requests and unread replies; one project gets half, and admins twice as much apart
    #[arg(long, value_name = "MIB", default_value_t = 512)]
    pub client_memory_mib: u32,
    /// Close a connection whose reply is not read in this time, plus a second for each MiB
    #[arg(long, value_name = "S", default_value_t = 30)]
    pub reply_timeout_s: u32,
    /// Believe these proxies about a client's address (X-Forwarded-For), and about the host, port and
    /// path that it used (Forwarded, X-Forwarded-Host, -Port and -Prefix)
    #[arg(long, value_name = "CIDR,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::value::<ipnet::IpNet>)]
    pub trusted_proxies: Vec<ipnet::IpNet>,
}

/// Files that a server needs beside its clients' connections.
const RESERVED_FILES: u64 = 256;

impl Clients {
    /// `--max-connections`, or fewer if the process may not open that many files.
    pub(crate) fn connection_limit(&self) -> usize {
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        files.saturating_sub(RESERVED_FILES).clamp(16, self.max_connections.into()) as usize
    }
}

/// What tenants may use. Give every API server the same.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Limits")]
pub struct Limits {
    /// Writes a second that one project may make on this server; admins are exempt
    #[arg(long, value_name = "N", default_value_t = Settings::default().writes_per_second,
          value_parser = clap::value_parser!(u32).range(1..))]
    pub writes_per_second: u32,
    /// How much those writes may put into the store each second
    #[arg(long, value_name = "KIB", value_parser = clap::value_parser!(u32).range(1..),
          default_value_t = (Settings::default().stored_bytes_per_second >> 10) as u32)]
    pub store_kib_per_second: u32,
    /// How much they may have the relays send each second: their bytes times the project's hosts
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..),
          default_value_t = (Settings::default().sent_bytes_per_second >> 20) as u32)]
    pub fanout_mib_per_second: u32,
    /// Writes that may wait for the store on this server, moves apart; one project gets half
    #[arg(long, value_name = "N", default_value_t = Settings::default().max_queued_writes)]
    pub max_queued_writes: usize,
    /// Default quotas, such as port=500,floatingip=50; -1 is no limit
    #[arg(long, value_name = "KIND=N,...")]
    pub default_quotas: Option<Quotas>,
    /// The MTU between hosts; tenants' networks get 130 bytes less
    #[arg(long, value_name = "BYTES", default_value_t = Settings::default().underlay_mtu,
          value_parser = clap::value_parser!(u16).range(706..))]
    pub underlay_mtu: u16,
    /// A lower MTU for new networks that name none and are not flat or VLAN, such as 1500 on an
    /// underlay of jumbo frames
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(1280..))]
    pub overlay_mtu: Option<u16>,
    /// The domain that every port has a name in; give every API server and host the same
    #[arg(long, value_name = "DOMAIN", env = "MESHGATE_DNS_DOMAIN")]
    #[arg(default_value = dns::DEFAULT_DOMAIN, value_parser = |it: &str| dns::parse_name(it.trim()))]
    pub dns_domain: String,
    /// VLANs for provider networks that name none; give every API server the same
    #[arg(
        long,
        value_name = "NAME:FIRST:LAST,...",
        value_delimiter = ',',
        env = "MESHGATE_VLAN_RANGES"
    )]
    #[arg(value_parser = meshgate_input::value::<meshgate_neutron::VlanRange>)]
    pub vlan_ranges: Vec<meshgate_neutron::VlanRange>,
    /// NAT ports that a VM starts with
    #[arg(long, value_name = "N", default_value_t = RangeSizes::default().active)]
    pub nat_ports: u32,
    /// NAT ports that a VM keeps for after a loss of connection state, and for DNS queries that find its
    /// others taken [default: 2560 while half of its router's address stays free, and then 128]
    #[arg(long, value_name = "N")]
    pub nat_spare_ports: Option<u32>,
    /// NAT ports that a VM may grow to
    #[arg(long, value_name = "N", default_value_t = RangeSizes::default().most)]
    pub nat_max_ports: u32,
    /// Gives each new router this fixed number of public addresses for source NAT, unless its request names
    /// a `snat_address_count`. With 1 it keeps one address, as in Neutron [default: it takes more as it needs them]
    #[arg(long, value_name = "N", env = "MESHGATE_SNAT_ADDRESS_COUNT", value_parser = clap::value_parser!(u16).range(1..=64))]
    pub snat_address_count: Option<u16>,
    /// How long a released public address rests between tenants, once every gateway has confirmed
    /// that. With less than the default, late replies to its old owner can reach the new one. Less
    /// than 500 counts as 500, so that packets which a gateway has already sent on can arrive
    #[arg(long, value_name = "MS", default_value_t = Settings::default().hold_down.as_millis() as u32)]
    pub hold_down_ms: u32,
    /// How long an Idempotency-Key is remembered, not counting outages of the store
    #[arg(long, value_name = "S", default_value_t = Settings::default().saved_reply_time.as_secs() as u32)]
    pub idempotency_s: u32,
    /// How old a tunnel key may get before it is rotated
    #[arg(long, value_name = "S", default_value_t = Settings::default().key_lifetime.as_secs() as u32)]
    pub key_lifetime_s: u32,
}

impl Limits {
    pub(crate) fn settings(&self, authority: u64) -> Settings {
        Settings {
            server: rand::random(),
            authority,
            writes_per_second: self.writes_per_second,
            stored_bytes_per_second: (self.store_kib_per_second as usize) << 10,
            sent_bytes_per_second: (self.fanout_mib_per_second as usize) << 20,
            max_queued_writes: self.max_queued_writes,
            hold_down: Duration::from_millis(self.hold_down_ms.into()),
            saved_reply_time: Duration::from_secs(self.idempotency_s.into()),
            key_lifetime: Duration::from_secs(self.key_lifetime_s.into()),
            quotas: self.default_quotas.unwrap_or_default(),
            underlay_mtu: self.underlay_mtu,
            overlay_mtu: self.overlay_mtu,
            dns_domain: self.dns_domain.clone(),
            vlan_ranges: self.vlan_ranges.clone(),
            ranges: RangeSizes {
                active: self.nat_ports,
                spare: self.nat_spare_ports.unwrap_or(RangeSizes::default().spare),
                large_spare: self.nat_spare_ports.unwrap_or(RangeSizes::default().large_spare),
                most: self.nat_max_ports,
                addresses: self.snat_address_count,
            },
        }
    }
}
