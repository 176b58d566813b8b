//! A host's proxy: it ends the guests' TCP and UDP for the metadata service and the resolver.
//!
//! It is a process apart from the agent, so that nothing a guest sends to it can stop packets.
//! It keeps no config and no file, so it may be killed at any time.

mod checks;
mod dns;
mod link;
mod metadata;
mod metrics;
mod places;
mod servers;
mod stack;

use std::{
    io,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::Arc,
};

pub use dns::message as dns_message;
pub use link::Link;
use meshgate_pki::Credentials;
use meshgate_telemetry::{Health, MetricsArgs, registry};
use meshgate_wire::proxy::{
    DNS_PORT, FromProxy, HEALTH_PERIOD, METADATA, METADATA_PORT, ProxyTrouble, RESOLVER, ToProxy,
    is_service_address,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};
pub use stack::{KERNEL, Peer, Stack, packets};
use tokio::net::{TcpListener, UdpSocket};
use tun_rs::SyncDevice;

use crate::{dns::Resolver, metadata::Metadata, metrics::Metrics, stack::Namespace};

/// Room for the queries, and the connections, of every guest at once.
const UDP_BUFFER_BYTES: usize = 8 << 20;
const BACKLOG: i32 = 4_096;

/// Why a loop that should run for ever has not.
type Ended = anyhow::Result<std::convert::Infallible>;

/// Serve metadata and DNS to one host's guests
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The agent's --proxy-socket
    #[arg(long, value_name = "PATH")]
    pub agent_socket: PathBuf,
    /// The agent's --credentials
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// The --metadata-listen of every API server. Without any, guests are told that there is no metadata
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', value_parser = parse_server)]
    pub metadata_servers: Vec<SocketAddr>,
    /// The name servers to ask for all names but the tenants' own. Every tenant can ask them anything,
    /// so they should not know the underlay's names. Without any, such queries are refused
    #[arg(long, value_name = "IP[:PORT],...", value_delimiter = ',', value_parser = parse_forwarder)]
    pub dns_forwarders: Vec<SocketAddr>,
    /// Where metrics are served.
    #[command(flatten)]
    pub metrics: MetricsArgs,
}

fn parse_server(text: &str) -> Result<SocketAddr, String> {
    let address: SocketAddr = meshgate_input::value(text)?;
    match is_service_address(address.ip()) {
        true => Err("that address is for guests; give the server's own".into()),
        false => Ok(address),
    }
}

/// A `value_parser` for a name server's address, whose port may be left out.
pub fn parse_forwarder(text: &str) -> Result<SocketAddr, String> {
    match meshgate_input::value::<IpAddr>(text) {
        Ok(address) => parse_server(&SocketAddr::new(address, DNS_PORT).to_string()),
        Err(_) => parse_server(text),
    }
}

/// Those that guests call, in the proxy's own namespace.
struct Listeners {
    metadata: Socket,
    dns_tcp: Socket,
    dns_udp: Socket,
}

impl Listeners {
    fn open() -> io::Result<Self> {
        let bind = |kind: Type, port| {
            let socket = Socket::new(Domain::IPV4, kind.nonblocking(), None)?;
            socket.bind(&SocketAddr::from((KERNEL, port)).into()).map(|()| socket)
        };
        let [metadata, dns_tcp] = [METADATA_PORT, DNS_PORT].map(|port| {
            let socket = bind(Type::STREAM, port)?;
            socket.set_tcp_nodelay(true)?;
            socket.listen(BACKLOG).map(|()| socket)
        });
        let metadata = metadata?;
        // So the proxy has read a request before the kernel acknowledges it. See `stack/unanswered.rs`.
        metadata.set_tcp_quickack(false)?;
        let dns_udp = bind(Type::DGRAM, DNS_PORT)?;
        rustix::net::sockopt::set_socket_recv_buffer_size_force(&dns_udp, UDP_BUFFER_BYTES)
            // In an unprivileged container.
            .or_else(|_| {
                rustix::net::sockopt::set_socket_recv_buffer_size(&dns_udp, UDP_BUFFER_BYTES)
            })?;
        Ok(Self { metadata, dns_tcp: dns_tcp?, dns_udp })
    }
}

/// A proxy that has done all that needs privileges.
pub struct Proxy {
    namespace: Namespace,
    tun: SyncDevice,
    listeners: Listeners,
}

impl Proxy {
    /// Makes its namespace, and gives up every capability. Threads that exist already would keep theirs.
    pub fn prepare() -> anyhow::Result<Self> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let (namespace, tun, listeners) = Namespace::create(Listeners::open)?;
        stack::drop_capabilities()?;
        Ok(Self { namespace, tun, listeners })
    }

    /// Returns only if it cannot go on.
    pub async fn run(self, args: Args) -> anyhow::Result<()> {
        let stack = Arc::new(Stack::new(self.namespace, self.tun)?);
        let link = Arc::new(Link::default());
        let (mut registry, health) = (registry("proxy"), Health::default());
        let metrics = Metrics::new(&mut registry);
        args.metrics.serve(registry, health.clone()).await?;
        let credentials = Credentials::load(&args.credentials)?;
        let metadata =
            Arc::new(Metadata::new(&args.metadata_servers, &credentials, metrics.clone())?);
        let resolver = Arc::new(Resolver::new(link.clone(), args.dns_forwarders, metrics.clone()));
        let http = (TcpListener::from_std(self.listeners.metadata.into())?, METADATA);
        let dns_tcp = (TcpListener::from_std(self.listeners.dns_tcp.into())?, RESOLVER);
        let dns_udp = UdpSocket::from_std(self.listeners.dns_udp.into())?;
        let attend_http = |stream, peer| metadata.clone().attend(stack.clone(), stream, peer);
        let attend_dns = |stream, peer| resolver.clone().attend(stream, peer);
        let trouble = || {
            let reaches_no_api = metadata.servers.are_down();
            let reaches_no_forwarder = resolver.forwarders.are_down();
            metrics.reaches_no_api.set(reaches_no_api.into());
            metrics.reaches_no_forwarder.set(reaches_no_forwarder.into());
            ProxyTrouble { is_down: false, reaches_no_api, reaches_no_forwarder }
        };

        let hear = |message| match message {
            ToProxy::Check(check) => {
                _ = tokio::spawn(checks::run(stack.clone(), link.clone(), check))
            }
            ToProxy::Frame(from, frame) => {
                metrics.frames_dropped.inc_by(stack.take_frame(from, &frame).is_none().into());
            }
            ToProxy::Found(..) | ToProxy::Unknown => {}
        };
        let Err(error) = tokio::select! {
            ended = link.run(&args.agent_socket, &health, hear) => ended,
            ended = send_frames(&stack, &link) => ended,
            ended = stack.forget_idle_peers() => ended,
            ended = report_health(&link, trouble) => ended,
            ended = places::accept(http, &stack, metrics.over_share.clone(), attend_http) => ended,
            ended = places::accept(dns_tcp, &stack, metrics.over_share.clone(), attend_dns) => ended,
            ended = resolver.clone().serve_udp(dns_udp, &stack) => ended,
            ended = resolver.watch_forwarders() => ended,
            ended = metadata.watch_servers() => ended,
        };
        Err(error)
    }
}

async fn send_frames(stack: &Stack, link: &Link) -> Ended {
    loop {
        let (to, frame) = stack.next_frame().await?;
        link.send(&FromProxy::Frame(to, frame));
    }
}

async fn report_health(link: &Link, trouble: impl Fn() -> ProxyTrouble) -> Ended {
    loop {
        link.send(&FromProxy::Health(trouble()));
        tokio::time::sleep(HEALTH_PERIOD).await;
    }
}
