//! `meshgate-agent announce`: copies a gateway's routes into a kernel table, which a BGP daemon announces.
//!
//! It is a process of its own because a frozen agent cannot withdraw itself. Its routes lead to a device
//! that ends with it, so no route outlives the one who watches the agent.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    io::{self, BufRead, BufReader, ErrorKind, Write},
    os::unix::net::{UnixDatagram, UnixStream},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, bail};
use clap::Parser;
use meshgate_wire::admin::{Answer, Routes};
use socket2::{Domain, SockAddr, Socket, Type};
use tracing::level_filters::LevelFilter;

use crate::{args::LogFormat, net::Kernel};

const DEVICE: &str = "meshgate-bgp";

/// A route's metric is its MED plus this, because Linux has no IPv6 route of metric 0.
const METRIC_BASE: u32 = 1_000;

const ROUND: Duration = Duration::from_millis(100);

/// Rounds without an answer are counted, and not time, so that a pause of this process is not blamed on the agent.
const ROUNDS_TO_DOUBT: u32 = 3;
const ROUNDS_TO_WITHDRAW: u32 = 15;

/// Worse than any that an agent gives. If all agents stall at once, as over a large change, all stay.
const SILENT_MED: u32 = 400;

/// Keeps a gateway's public prefixes in the kernel's routing table 77, for a BGP daemon to announce.
///
/// Each has the metric 1000 + MED. They are removed when the agent has been silent for 1.5 s.
#[derive(Debug, Parser)]
#[command(name = "meshgate-agent announce", bin_name = "meshgate-agent announce")]
pub struct AnnounceArgs {
    /// The same as the gateway's agent has
    #[arg(long, value_name = "PATH", default_value = "/run/meshgate-gateway/admin.sock")]
    admin_socket: PathBuf,

    /// How log lines look
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

/// It returns only if it cannot go on.
pub fn announce(args: &AnnounceArgs) -> anyhow::Result<Infallible> {
    crate::logging::start(LevelFilter::INFO, args.log_format);
    let _device = meshgate_sys::tun::make_transient(DEVICE).with_context(|| {
        format!("cannot make the device {DEVICE}; that takes CAP_NET_ADMIN and /dev/net/tun, and only one process can have it")
    })?;
    let kernel = Kernel::open().context("cannot reach the kernel's routes")?;
    let table = Table { kernel };
    let mut agent = Agent { path: &args.admin_socket, stream: None, answer: None };
    let (mut watch, mut logged) = (Watch::default(), None);
    let (watchdog, systemd) = (UnixDatagram::unbound()?, std::env::var_os("NOTIFY_SOCKET"));
    watchdog.set_nonblocking(true)?;
    loop {
        // systemd kills this process if it freezes, and that withdraws the routes.
        systemd.iter().for_each(|path| _ = watchdog.send_to(b"WATCHDOG=1", path));
        let silence = match agent.ask() {
            Ok(line) => {
                watch = Watch { routes: parse(&line)?, silent_rounds: 0 };
                None
            }
            Err(error) => {
                watch.note_silence(error.kind() == ErrorKind::WouldBlock);
                Some(error)
            }
        };
        table.set(&watch.routes).context("cannot write routing table 77")?;
        let (prefixes, med) = (watch.routes.prefixes.len(), watch.routes.med);
        if logged.replace((prefixes, med)) != Some((prefixes, med)) {
            let socket = args.admin_socket.display();
            match &silence {
                None => tracing::info!(prefixes, med, "announcing"),
                Some(error) => tracing::warn!(prefixes, med, %error, "no answer at {socket}"),
            }
        }
        if silence.is_none_or(|error| error.kind() != ErrorKind::WouldBlock) {
            thread::sleep(ROUND);
        }
    }
}

fn parse(line: &[u8]) -> anyhow::Result<Routes> {
    match serde_json::from_slice(line) {
        Ok(Answer::Routes(routes)) => Ok(routes),
        Ok(Answer::Error { message }) => {
            bail!(
                "--admin-socket must lead to a gateway of this release, but its agent says: {message}"
            )
        }
        _ => bail!("--admin-socket leads to something other than an agent"),
    }
}

#[derive(Default)]
struct Watch {
    routes: Routes,
    silent_rounds: u32,
}

impl Watch {
    /// `may_be_slow` is false if the agent's socket is closed.
    fn note_silence(&mut self, may_be_slow: bool) {
        self.silent_rounds = self.silent_rounds.saturating_add(1);
        if self.silent_rounds >= ROUNDS_TO_DOUBT || !may_be_slow {
            self.routes.med = SILENT_MED;
        }
        if self.silent_rounds >= ROUNDS_TO_WITHDRAW {
            self.routes.prefixes.clear();
        }
    }
}

struct Agent<'a> {
    path: &'a Path,
    stream: Option<BufReader<UnixStream>>,
    /// What has come so far, while a question is open.
    answer: Option<Vec<u8>>,
}

impl Agent<'_> {
    /// Fails with `WouldBlock` after a round. The next call then waits for the same answer.
    fn ask(&mut self) -> io::Result<Vec<u8>> {
        let result = self.exchange();
        if result.as_ref().is_err_and(|error| error.kind() != ErrorKind::WouldBlock) {
            (self.stream, self.answer) = (None, None);
        }
        result
    }

    fn exchange(&mut self) -> io::Result<Vec<u8>> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            none => {
                // The standard library's `connect` has no time limit.
                let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
                socket.set_read_timeout(Some(ROUND))?;
                socket.set_write_timeout(Some(ROUND))?;
                socket.connect(&SockAddr::unix(self.path)?)?;
                none.insert(BufReader::new(socket.into()))
            }
        };
        if self.answer.is_none() {
            stream.get_mut().write_all(b"{\"query\":\"routes\"}\n")?;
        }
        stream.read_until(b'\n', self.answer.get_or_insert_default())?;
        self.answer.take().filter(|it| it.ends_with(b"\n")).ok_or(ErrorKind::UnexpectedEof.into())
    }
}

struct Table {
    kernel: Kernel,
}

impl Table {
    /// It compares with what the kernel has, so a route that another program removes comes back.
    /// It adds before it removes, so a change of the MED withdraws nothing.
    fn set(&self, Routes { prefixes, med }: &Routes) -> anyhow::Result<()> {
        let link = self.kernel.link_named(DEVICE).context("its device has been deleted")?;
        if !link.is_up {
            self.kernel.set_up(link.index)?;
        }
        // Listing a table that has never had a route is an error.
        let found = self.kernel.bgp_routes(link.index).unwrap_or_default();
        let wanted = BTreeSet::from_iter(prefixes.iter().map(|&it| (it, METRIC_BASE + med)));
        for &route in wanted.difference(&found) {
            // A machine without IPv6 must still announce IPv4.
            if let Err(error) = self.kernel.set_bgp_route(route, link.index, true) {
                tracing::error!(%error, "cannot announce {}", route.0);
            }
        }
        for &route in found.difference(&wanted) {
            // It fails if the route is gone already.
            _ = self.kernel.set_bgp_route(route, link.index, false);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ipnet::IpNet;

    use super::*;

    #[test]
    fn a_silent_agent_is_least_preferred_before_it_is_withdrawn() {
        let after = |rounds, may_be_slow| {
            let routes = Routes { prefixes: vec![IpNet::default()], med: 0 };
            let mut watch = Watch { routes, silent_rounds: 0 };
            (0..rounds).for_each(|_| watch.note_silence(may_be_slow));
            (watch.routes.prefixes.len(), watch.routes.med)
        };
        assert_eq!(
            [2, 3, 14, 15].map(|it| after(it, true)),
            [(1, 0), (1, 400), (1, 400), (0, 400)]
        );
        assert_eq!(after(1, false), (1, 400));
    }
}
