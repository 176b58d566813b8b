//! A host's proxy: it ends the guests' TCP and UDP for the metadata service and the resolver.
//!
//! It is a process apart from the agent, so that nothing a guest sends to it can stop packets.
//! It keeps no config and no file, so it may be killed at any time.

mod link;
mod stack;

use std::{path::PathBuf, sync::Arc};

pub use link::Link;
use meshgate_telemetry::{Health, MetricsArgs, registry};
use meshgate_wire::proxy::{FromProxy, HEALTH_PERIOD, ProxyTrouble, ToProxy};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use stack::{KERNEL, Peer, Stack};
use tun_rs::SyncDevice;

use crate::stack::Namespace;

/// Why a loop that should run for ever has not.
type Ended = anyhow::Result<std::convert::Infallible>;

/// Serve metadata and DNS to one host's guests
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// The agent's --proxy-socket
    #[arg(long, value_name = "PATH")]
    pub agent_socket: PathBuf,
    /// Where metrics are served.
    #[command(flatten)]
    pub metrics: MetricsArgs,
}

/// A proxy that has done all that needs privileges.
pub struct Proxy {
    namespace: Namespace,
    tun: SyncDevice,
}

impl Proxy {
    /// Makes its namespace, and gives up every capability. Threads that exist already would keep theirs.
    pub fn prepare() -> anyhow::Result<Self> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let (namespace, tun, ()) = Namespace::create(|| Ok(()))?;
        stack::drop_capabilities()?;
        Ok(Self { namespace, tun })
    }

    /// Returns only if it cannot go on.
    pub async fn run(self, args: Args) -> anyhow::Result<()> {
        let stack = Arc::new(Stack::new(self.namespace, self.tun)?);
        let link = Arc::new(Link::default());
        let (registry, health) = (registry("proxy"), Health::default());
        args.metrics.serve(registry, health.clone()).await?;

        let hear = |message| match message {
            ToProxy::Frame(port, frame) => _ = stack.take_frame(port, &frame),
            ToProxy::Found(..) | ToProxy::Unknown => {}
        };
        let Err(error) = tokio::select! {
            ended = link.run(&args.agent_socket, &health, hear) => ended,
            ended = send_frames(&stack, &link) => ended,
            ended = stack.forget_idle_peers() => ended,
            ended = report_health(&link, ProxyTrouble::default) => ended,
        };
        Err(error)
    }
}

async fn send_frames(stack: &Stack, link: &Link) -> Ended {
    loop {
        let (port, frame) = stack.next_frame().await?;
        link.send(&FromProxy::Frame(port, frame));
    }
}

async fn report_health(link: &Link, trouble: impl Fn() -> ProxyTrouble) -> Ended {
    loop {
        link.send(&FromProxy::Health(trouble()));
        tokio::time::sleep(HEALTH_PERIOD).await;
    }
}
