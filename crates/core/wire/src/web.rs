//! The stream between a host's agent and the supervisor of its web proxies, on a Unix socket. It is framed like a [relay's](crate::stream).

use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use meshgate_model::{Mac, ObjectRef, proxy::Proxy};
use meshgate_schema::Schema;

use crate::stream::ProxyReport;

/// The supervisor sends [`Reports`] at each change, and at least this often.
pub const REPORT_PERIOD: Duration = Duration::from_secs(1);

/// The longest message.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// Where an agent with this `--proxy-socket` listens for the supervisor.
pub fn socket_beside(proxy_socket: &Path) -> PathBuf {
    proxy_socket.with_added_extension("web")
}

/// From the agent. It sends a new stream everything, but only once its config is in use.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub enum ToSupervisor {
    /// Start this proxy, or change it.
    #[schema(1)]
    Run(Box<ProxyPort>),
    /// End every proxy but those on these ports.
    #[schema(2)]
    Keep(Ports),
    /// A message from a newer release, which may be ignored.
    #[schema(unknown)]
    Unknown,
}

/// Some ports, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Ports {
    /// Those.
    #[schema(1)]
    pub all: Vec<ObjectRef>,
}

/// A proxy, and the port that it runs on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct ProxyPort {
    /// Which.
    #[schema(1)]
    pub port: ObjectRef,
    /// The port's.
    #[schema(2)]
    pub mac: Mac,
    /// Its fixed IPs.
    #[schema(3)]
    pub addresses: Vec<IpAddr>,
    /// Its network's.
    #[schema(4)]
    pub mtu: u16,
    /// What it serves.
    #[schema(5)]
    pub proxy: Proxy,
}

/// From the supervisor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Reports {
    /// One for each of its proxies.
    #[schema(1)]
    pub all: Vec<ProxyReport>,
}
