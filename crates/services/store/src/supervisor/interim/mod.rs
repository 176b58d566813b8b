//! Gives relays an *interim copy* of the store while a majority of its members wait for a silent one.
//!
//! Those members may not vote, since the silent one may hold the only copy of a write. But their most advanced log
//! holds every confirmed write unless a disk is old, and the relays look for signs of that. So VMs can talk meanwhile.
//!
//! That log may end in writes that were never confirmed, which a later leader could drop. So before a relay gets the
//! copy, a majority [pin](Pin) its end on their disks. `docs/internals/reboots.md` has the argument.

mod reading;

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use meshgate_pki::Peer;
use meshgate_telemetry::accept_strangers;
use rustls::{ServerConfig, server::Acceptor};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;

use self::reading::Reading;
pub(super) use self::reading::remove_leftovers;
use super::decision::{Pin, Stage, interim_end, lacks_only_waiters, majority};
use super::give_up::LACKS_WRITES;
use super::peers::{Ask, gather};
use super::state::Supervisor;
use crate::client::interim::{Answer, COPY_TIMEOUT, PROTOCOL, Question, Wish};
use crate::lines::{receive, send};

/// Members that start within this time of each other need no copy.
const PATIENCE: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const ASKER_TIMEOUT: Duration = Duration::from_secs(5);
/// A disk that could not be read is left alone for this long.
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// Questions that come together share one round among the members.
const MAX_QUESTIONS: usize = 1024;

type Asked = (Question, oneshot::Sender<Result<Arc<Reading>, String>>);

/// Run it while etcd does not, as it takes etcd's port for clients.
pub(super) async fn serve(supervisor: &Supervisor) -> Infallible {
    let listener = listen_once_due(supervisor).await;
    supervisor.metrics.interim.set(1);
    let mut tls = Arc::unwrap_or_clone(supervisor.config.credentials.server_config());
    tls.alpn_protocols = vec![PROTOCOL.into()];
    let (tls, (ask, asked)) = (Arc::new(tls), mpsc::channel(MAX_QUESTIONS));
    let members = &supervisor.config.args.members;
    let is_known = |from: IpAddr| members.iter().any(|it| it.address.ip() == from);
    let attend = |stream| greet(stream, tls.clone(), ask.clone());
    tokio::select! {
        never = accept_strangers(listener, is_known, attend) => never,
        never = answer_all(supervisor, asked) => never,
    }
}

async fn listen_once_due(supervisor: &Supervisor) -> TcpListener {
    let mut due = Instant::now() + PATIENCE;
    loop {
        sleep(POLL_INTERVAL).await;
        let reports = gather(supervisor).await;
        // Those that run stop only once a relay has asked.
        if interim_end(supervisor.config.me, &reports).is_none() && !lacks_only_waiters(&reports) {
            due = Instant::now() + PATIENCE;
        } else if due <= Instant::now() {
            match TcpListener::bind(supervisor.config.listen()).await {
                Ok(listener) => return listener,
                Err(error) => tracing::warn!("cannot offer relays an interim copy: {error}"),
            }
            due = Instant::now() + RETRY_PAUSE;
        }
    }
}

async fn greet(
    stream: TcpStream,
    tls: Arc<ServerConfig>,
    ask: mpsc::Sender<Asked>,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let start =
        timeout(ASKER_TIMEOUT, LazyConfigAcceptor::new(Acceptor::default(), stream)).await??;
    // To etcd's clients this must look like a member that is down. They would take an alert for wrong credentials, and end.
    let is_for_us = start.client_hello().alpn().into_iter().flatten().any(|it| it == PROTOCOL);
    ensure!(is_for_us, "it wants etcd");
    let mut stream = timeout(ASKER_TIMEOUT, start.into_stream(tls)).await??;
    let peer = meshgate_pki::peer(stream.get_ref().1.peer_certificates().unwrap_or_default());
    ensure!(matches!(peer, Some(Peer::Control(_) | Peer::Reader(_))), "it may not read the store");
    let converse = async move {
        let question: Question = timeout(ASKER_TIMEOUT, receive(&mut stream)).await??;
        let (wish, (reply, reading)) = (question.wish, oneshot::channel());
        ask.send((question, reply)).await?;
        let reading = reading.await?;
        let answer: Answer = reading.as_ref().map(|it| it.offer.clone()).map_err(String::clone);
        send(&mut stream, &answer).await?;
        if let (Ok(reading), Wish::Copy) = (reading, wish) {
            stream.write_all(&reading.encoded).await?;
        }
        anyhow::Ok(stream.shutdown().await?)
    };
    // It is no stranger any more.
    tokio::spawn(timeout(COPY_TIMEOUT, converse));
    Ok(())
}

/// The last try at reading this member's disk.
struct Kept {
    of: (Pin, String),
    at: Instant,
    reading: Result<Arc<Reading>, String>,
}

async fn answer_all(supervisor: &Supervisor, mut asked: mpsc::Receiver<Asked>) -> Infallible {
    let (mut kept, mut all) = (None, Vec::new());
    loop {
        asked.recv_many(&mut all, MAX_QUESTIONS).await;
        *supervisor.copy_asked_at.lock() = Some(Instant::now());
        while let Some(prefix) = all.first().map(|(question, _)| question.prefix.clone()) {
            let alike = Vec::from_iter(all.extract_if(.., |(it, _)| it.prefix == prefix));
            let must_pin = alike.iter().any(|(question, _)| question.wish != Wish::Look);
            let answer = answer(supervisor, prefix, must_pin, &mut kept).await;
            let witnessed = alike.iter().map(|(question, _)| question.witnessed).max();
            if answer.as_ref().is_ok_and(|(it, _)| witnessed > Some(it.offer.revision)) {
                supervisor.lacks_writes.store(true, Ordering::Relaxed);
            }
            for (question, reply) in alike {
                _ = reply.send(match &answer {
                    Ok((_, true)) if question.wish != Wish::Look => Err(LACKS_WRITES.into()),
                    Ok((reading, _)) => Ok(reading.clone()),
                    Err(error) => Err(format!("{error:#}")),
                });
            }
        }
    }
}

/// With whether a member is known to lack writes. Nothing is pinned then.
async fn answer(
    supervisor: &Supervisor,
    prefix: String,
    must_pin: bool,
    kept: &mut Option<Kept>,
) -> anyhow::Result<(Arc<Reading>, bool)> {
    let reports = gather(supervisor).await;
    // One relay's witness stops them all.
    let lacks_writes = reports.iter().flatten().any(|it| it.lacks_writes);
    let end = interim_end(supervisor.config.me, &reports);
    let end = end.context("its log is not a waiting majority's longest")?;
    let of = (end, prefix);
    let is_of_use =
        |it: &Kept| it.of == of && (it.reading.is_ok() || it.at.elapsed() < RETRY_PAUSE);
    let kept = match kept.take().filter(is_of_use) {
        Some(last) => kept.insert(last),
        None => {
            let reading = reading::read(supervisor, end, &of.1).await;
            let reading = reading.map(Arc::new).map_err(|error| format!("{error:#}"));
            match &reading {
                Ok(it) => tracing::info!(revision = %it.offer.revision, "made an interim copy"),
                Err(error) => tracing::error!("cannot make an interim copy: {error}"),
            }
            kept.insert(Kept { of, at: Instant::now(), reading })
        }
    };
    let reading = kept.reading.clone().map_err(anyhow::Error::msg)?;
    if must_pin && !lacks_writes {
        pin_on_majority(supervisor, end).await?;
    }
    Ok((reading, lacks_writes))
}

/// Success also shows that a majority was not voting, at some moment after the question came.
async fn pin_on_majority(supervisor: &Supervisor, end: Pin) -> anyhow::Result<()> {
    ensure!(pin(supervisor, end), "it has stopped waiting, or cannot write to --dir");
    let others = supervisor.links.iter().enumerate().filter(|it| it.0 != supervisor.config.me);
    let ask = Ask::Pin(end);
    let answers = join_all(others.map(|(_, link)| link.ask::<bool>(&ask))).await;
    let pinned = 1 + answers.into_iter().flatten().filter(|&has_pinned| has_pinned).count();
    ensure!(pinned >= majority(supervisor.links.len()), "too few members have pinned its log");
    Ok(())
}

/// Whether this member has the pin on its disk, and still waits.
///
/// A member that starts announces that, and then looks for pins. So either it sees this one, or this sees it start.
pub(super) fn pin(supervisor: &Supervisor, end: Pin) -> bool {
    let waits = || *supervisor.stage.lock() == Stage::Waiting;
    let own = supervisor.report();
    let is_ahead = own.disk.log_end().max(own.pin.map(|it| it.last)) > Some(end.last);
    let save = || {
        let saved = supervisor.data.lock().set_pin(end);
        saved.inspect_err(|error| tracing::warn!("cannot write to --dir: {error}")).is_ok()
    };
    waits() && !is_ahead && save() && waits()
}
