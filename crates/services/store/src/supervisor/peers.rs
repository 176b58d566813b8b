//! What supervisors and operators say to a supervisor: one line of JSON each way, over mutual TLS.

use std::collections::HashSet;
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::{join_all, select_ok};
use meshgate_pki::{Credentials, Peer};
use meshgate_telemetry::accept_strangers;
use parking_lot::Mutex;
use rustls::ClientConfig;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::client::TlsStream;

use super::arbiter::search_log;
use super::config::supervisor_address;
use super::decision::{Report, Stage};
use super::state::{ForceStart, ForcedFleet, Supervisor};
use super::wal::Wal;
use crate::etcd::dial_tls;
use crate::lines::{receive, send};

/// Supervisors ask each other again and again, so they can give up soon.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// A member that takes longer to report is also asked by way of the others.
const DETOUR_AFTER: Duration = Duration::from_millis(300);
/// An operator asks once, and a member in trouble may be slow. An order that is given up may still be obeyed.
/// A search of the log gets as long.
const LONG_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a supervisor waits for an asker at each step.
const ASKER_TIMEOUT: Duration = Duration::from_secs(5);
/// Ends one whose asker has vanished.
const TUNNEL_LIFETIME: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
pub(super) enum Ask {
    /// Answered by a [`Report`].
    Report,
    /// Answered by an `Outcome`, once the order has been obeyed or dropped.
    ForceStart(ForceStart, ForcedFleet),
    /// From a member that was forced, to one that runs. Answered by an `Outcome`, once that takes no more clients.
    JoinForcedStart(ForcedFleet),
    /// Answered by an `Option<Leaderless>`.
    Leaderless,
    /// Stop etcd for a moment if it has no leader. Answered by whether it will.
    StandBack,
    /// Answered by `()`. From then on the connection leads to the member's etcd.
    Tunnel,
    /// Look in the log for the puts on which this member and another differ. Answered by an `Option<Logged>`.
    SearchLog { other: SocketAddr, revision: u64 },
    /// Answered by whether the log has every entry since the store began.
    IsLogWhole,
    /// Ask the member at this place for its report. Answered by an `Option<Report>`.
    ReportOf(usize),
    /// Answered by what witnesses have told it, as [`Heard`](super::witnesses::Heard).
    Heard,
    /// Answered by a [`reach::Answer`](super::reach::Answer).
    Reach,
    /// An operator's word that the members of these names are gone. Answered by an `Outcome`.
    GiveUp(Vec<String>),
    /// The same from the supervisor that has checked it, with their places. Answered by `()`.
    GoOnWithout(Vec<usize>),
}

/// The members' addresses, and those that have shown a certificate. Strangers cannot crowd them out.
type Known = Arc<Mutex<HashSet<IpAddr>>>;
const MAX_KNOWN: usize = 64;

pub(super) async fn serve(listener: TcpListener, supervisor: Arc<Supervisor>) -> Infallible {
    let members = supervisor.config.args.members.iter();
    let known = Known::new(Mutex::new(members.map(|it| it.address.ip()).collect()));
    let is_known = |from| known.lock().contains(&from);
    accept_strangers(listener, is_known, |it| greet(it, known.clone(), supervisor.clone())).await
}

async fn greet(stream: TcpStream, known: Known, supervisor: Arc<Supervisor>) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let acceptor = TlsAcceptor::from(supervisor.config.credentials.server_config());
    let stream = timeout(ASKER_TIMEOUT, acceptor.accept(stream)).await??;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let is_control = matches!(meshgate_pki::peer(chain), Some(Peer::Control(_)));
    ensure!(is_control, "a relay may ask nothing of a supervisor");
    let (from, mut known) = (stream.get_ref().0.peer_addr()?.ip(), known.lock());
    if known.len() < MAX_KNOWN {
        known.insert(from);
    }
    tokio::spawn(converse(stream, supervisor));
    Ok(())
}

/// Answers until the asker hangs up or falls silent.
async fn converse(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    supervisor: Arc<Supervisor>,
) -> anyhow::Result<()> {
    loop {
        let ask = timeout(ASKER_TIMEOUT, receive(&mut stream)).await??;
        let is_slow = matches!(
            ask,
            Ask::ForceStart(..)
                | Ask::JoinForcedStart(_)
                | Ask::GiveUp(_)
                | Ask::SearchLog { .. }
                | Ask::IsLogWhole
        );
        let patience = if is_slow { LONG_TIMEOUT } else { ASKER_TIMEOUT };
        timeout(patience, answer(&ask, &mut stream, &supervisor)).await??;
        if let Ask::Tunnel = ask {
            let mut etcd = TcpStream::connect(supervisor.own_address()).await?;
            etcd.set_nodelay(true)?;
            timeout(TUNNEL_LIFETIME, tokio::io::copy_bidirectional(&mut stream, &mut etcd))
                .await??;
            return Ok(());
        }
    }
}

async fn answer(
    ask: &Ask,
    stream: &mut (impl AsyncWrite + Unpin),
    supervisor: &Arc<Supervisor>,
) -> anyhow::Result<()> {
    match ask {
        Ask::Report => send(stream, &supervisor.report()).await,
        Ask::Leaderless => {
            let answer = *supervisor.leaderless.lock();
            send(stream, &answer).await
        }
        Ask::ForceStart(force_start, fleet) => {
            send(stream, &supervisor.force_start(*force_start, fleet).await).await
        }
        Ask::JoinForcedStart(fleet) => {
            send(stream, &supervisor.join_forced_start(fleet).await).await
        }
        Ask::StandBack => {
            let is_leaderless = *supervisor.stage.lock() == Stage::Started;
            if is_leaderless {
                supervisor.stand_back.notify_waiters();
            }
            send(stream, &is_leaderless).await
        }
        Ask::ReportOf(member) => {
            let link = supervisor.links.get(*member).context("not a member")?;
            send(stream, &link.ask::<Report>(&Ask::Report).await.ok()).await
        }
        Ask::Heard => {
            let heard = supervisor.witnesses.lock().heard.clone();
            send(stream, &heard).await
        }
        Ask::Reach => send(stream, &super::reach::answer(supervisor)).await,
        Ask::GiveUp(names) => send(stream, &super::give_up::obey(supervisor, names).await).await,
        Ask::GoOnWithout(members) => {
            *supervisor.given_up.lock() = Some((members.clone(), Instant::now()));
            send(stream, &()).await
        }
        Ask::Tunnel => send(stream, &()).await,
        Ask::SearchLog { other, revision } => {
            let mut members = supervisor.config.args.members.iter();
            let other = members.position(|it| it.address == *other).context("not a member")?;
            send(stream, &search_log(supervisor, other, *revision).await).await
        }
        Ask::IsLogWhole => {
            let log = supervisor.files.wal();
            send(stream, &tokio::task::spawn_blocking(|| Wal::is_whole(log)).await?).await
        }
    }
}

/// The way to another supervisor. It keeps its connection between questions, because a handshake for
/// each would be much of what an idle store costs.
pub(super) struct Link {
    address: String,
    tls: Arc<ClientConfig>,
    idle: Mutex<Option<TlsStream<TcpStream>>>,
    patience: Duration,
}

impl Link {
    /// To the supervisor of the member whose client address is `member`.
    pub fn new(member: SocketAddr, credentials: &Credentials) -> Self {
        let address = supervisor_address(member).to_string();
        let tls = credentials.client_config();
        Self { address, tls, idle: Mutex::default(), patience: EXCHANGE_TIMEOUT }
    }

    /// The same for an operator's command, or a search.
    pub fn patient(member: SocketAddr, credentials: &Credentials) -> Self {
        Self { patience: LONG_TIMEOUT, ..Self::new(member, credentials) }
    }

    /// A stream to the member's etcd, wherever that listens.
    pub async fn tunnel(&self) -> anyhow::Result<TlsStream<TcpStream>> {
        let mut stream = dial_tls(&self.address, self.tls.clone()).await?;
        send(&mut stream, &Ask::Tunnel).await?;
        receive::<()>(&mut stream).await?;
        Ok(stream)
    }

    /// The question may be sent twice, unless it is this link's first.
    pub async fn ask<T: DeserializeOwned>(&self, ask: &Ask) -> anyhow::Result<T> {
        let exchange = async |mut stream| {
            send(&mut stream, ask).await?;
            let answer = receive(&mut stream).await?;
            *self.idle.lock() = Some(stream);
            anyhow::Ok(answer)
        };
        let idle = self.idle.lock().take();
        let attempts = async {
            if let Some(stream) = idle
                && let Ok(answer) = exchange(stream).await
            {
                return Ok(answer);
            }
            exchange(dial_tls(&self.address, self.tls.clone()).await?).await
        };
        let answer = timeout(self.patience, attempts).await.context("no answer").flatten();
        answer.with_context(|| format!("cannot reach the supervisor at {}", self.address))
    }
}

/// Every member's report, in the order of the members.
pub(super) async fn gather(supervisor: &Supervisor) -> Vec<Option<Report>> {
    join_all(supervisor.links.iter().enumerate().map(async |(member, link)| {
        if member == supervisor.config.me {
            return Some(supervisor.report());
        }
        let report = link.ask(&Ask::Report).await;
        report.inspect_err(|error| tracing::debug!("{error:#}")).ok()
    }))
    .await
}

/// The same, but a member that does not answer is asked by way of the others, since only one link may be cut.
pub(super) async fn gather_by_any_way(supervisor: &Supervisor) -> Vec<Option<Report>> {
    let (me, links) = (supervisor.config.me, &supervisor.links);
    join_all((0..links.len()).map(async |member| {
        if member == me {
            return Some(supervisor.report());
        }
        let has_failed = Notify::new();
        let ask = async |way: usize| {
            if way == member {
                return links[way]
                    .ask(&Ask::Report)
                    .await
                    .inspect_err(|_| has_failed.notify_waiters());
            }
            tokio::select! { () = has_failed.notified() => {}, () = sleep(DETOUR_AFTER) => {} }
            links[way].ask::<Option<Report>>(&Ask::ReportOf(member)).await?.context("it is silent")
        };
        let ways = (0..links.len()).filter(|&it| it != me).map(|way| Box::pin(ask(way)));
        Some(timeout(EXCHANGE_TIMEOUT, select_ok(ways)).await.ok()?.ok()?.0)
    }))
    .await
}
