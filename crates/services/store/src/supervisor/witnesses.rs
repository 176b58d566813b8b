//! Hears how far relays, their agents and API servers had followed the store, and compares that with the members' logs.
//!
//! A majority of intact logs holds every confirmed write. So a witness that has had more shows that one of them is old,
//! and that the store must not go on without the missing log. Witnesses can only forbid: their silence proves nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::join_all;
use meshgate_pki::Peer;
use meshgate_telemetry::accept_strangers;
use rustls::{ServerConfig, server::Acceptor};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;

use super::decision::{Hearing, Report, Stage};
use super::peers::Ask;
use super::reach::{self, Reach};
use super::state::Supervisor;
use crate::client::testimony::{PROTOCOL, Testimony, Witnessed};
use crate::lines::{receive, send};

/// Every witness that runs speaks several times in this time.
const HEARING_TIME: Duration = Duration::from_secs(3);
const ASKER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Testimony under any further `--store-prefix` is ignored.
const MAX_PREFIXES: usize = 256;

/// By `--store-prefix`, without its last slash.
pub(super) type Heard = BTreeMap<String, Witnessed>;

/// What a member has been told since it began to wait.
#[derive(Default)]
pub(super) struct Witnesses {
    listens_since: Option<Instant>,
    pub heard: Heard,
}

/// Run it while etcd does not. It takes etcd's port for clients, which firewalls let every witness reach.
pub(super) async fn listen(supervisor: &Arc<Supervisor>) -> Infallible {
    let listener = loop {
        match TcpListener::bind(supervisor.config.listen()).await {
            Ok(listener) => break listener,
            Err(error) => tracing::warn!("cannot listen for relays and API servers: {error}"),
        }
        sleep(RETRY_PAUSE).await;
    };
    let heard = supervisor.data.lock().witnessed();
    *supervisor.witnesses.lock() = Witnesses { listens_since: Some(Instant::now()), heard };
    let mut tls = Arc::unwrap_or_clone(supervisor.config.credentials.server_config());
    tls.alpn_protocols = vec![PROTOCOL.into()];
    let (tls, members) = (Arc::new(tls), &supervisor.config.args.members);
    let is_known = |from: IpAddr| members.iter().any(|it| it.address.ip() == from);
    let attend = |stream| timeout(ASKER_TIMEOUT, attend(stream, tls.clone(), supervisor.clone()));
    accept_strangers(listener, is_known, attend).await
}

async fn attend(
    stream: TcpStream,
    tls: Arc<ServerConfig>,
    supervisor: Arc<Supervisor>,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
    // To etcd's clients this must look like a member that is down. They would take an alert for wrong credentials, and end.
    let is_for_us = start.client_hello().alpn().into_iter().flatten().any(|it| it == PROTOCOL);
    ensure!(is_for_us, "it wants etcd");
    let mut stream = start.into_stream(tls).await?;
    let peer = meshgate_pki::peer(stream.get_ref().1.peer_certificates().unwrap_or_default());
    ensure!(matches!(peer, Some(Peer::Control(_) | Peer::Reader(_))), "it may not read the store");
    let Testimony { prefix, witnessed } = receive(&mut stream).await?;
    note(&mut supervisor.witnesses.lock().heard, &prefix, witnessed);
    send(&mut stream, &supervisor.waits_for()).await
}

fn note(heard: &mut Heard, prefix: &str, witnessed: Witnessed) {
    let prefix = prefix.trim_end_matches('/');
    let has_room = heard.len() < MAX_PREFIXES || heard.contains_key(prefix);
    if has_room && witnessed != Witnessed::default() {
        heard.entry(prefix.into()).or_default().add(witnessed);
    }
}

/// Compares what any member has been told with the most advanced log among the `reports` that can be read.
pub(super) async fn hear(supervisor: &Arc<Supervisor>, reports: &[Option<Report>]) -> Hearing {
    let (me, members) = (supervisor.config.me, &supervisor.config.args.members);
    let (since, mut heard) = {
        let own = supervisor.witnesses.lock();
        (own.listens_since, own.heard.clone())
    };
    let waits = |member: usize| reports[member].is_some_and(|it| it.stage == Stage::Waiting);
    if waits(me) && since.is_none_or(|it| it.elapsed() < HEARING_TIME) {
        return Hearing::Open("listening for what relays and agents hold".into());
    }
    let others = (0..members.len()).filter(|&it| it != me && waits(it));
    let answers = join_all(others.map(|it| supervisor.links[it].ask::<Heard>(&Ask::Heard))).await;
    for (prefix, witnessed) in answers.into_iter().flatten().flatten() {
        note(&mut heard, &prefix, witnessed);
    }
    if heard.is_empty() {
        return Hearing::HeldBy(Default::default());
    }
    let end = |member: usize| Some((reports[member]?.disk.log_end()?, member));
    let mut ends = Vec::from_iter((0..members.len()).filter_map(end));
    ends.sort_by_key(|&(end, member)| (Reverse(end), member != me));
    let mut trouble = None;
    for &(end, member) in &ends {
        let name = &members[member].name;
        match reach_of(supervisor, member).await {
            Ok(Some(reach)) if reach.last == end => match ahead_of(&reach, &heard) {
                None => return Hearing::HeldBy(end),
                Some(witness) if end == ends[0].0 => {
                    // After another power cut that witness may be late.
                    if waits(me)
                        && let Err(error) = supervisor.data.lock().set_witnessed(&heard)
                    {
                        tracing::debug!("cannot write to --dir: {error}");
                    }
                    return Hearing::Ahead(witness);
                }
                Some(_) => break,
            },
            Ok(_) => return Hearing::Open(format!("{name} is reading its log")),
            Err(error) => _ = trouble.get_or_insert(format!("cannot read {name}'s log: {error}")),
        }
    }
    Hearing::Open(trouble.unwrap_or("no member has a log".into()))
}

async fn reach_of(supervisor: &Arc<Supervisor>, member: usize) -> reach::Answer {
    if member == supervisor.config.me {
        return reach::answer(supervisor);
    }
    let answer = supervisor.links[member].ask(&Ask::Reach).await;
    answer.map_err(|_| "it does not say; if it runs an earlier release, upgrade it".to_owned())?
}

/// Who has had something that a log lacks.
fn ahead_of(reach: &Reach, heard: &Heard) -> Option<String> {
    let (_, ahead) = heard.iter().find(|(prefix, witnessed)| {
        let revision = reach.revisions.get(*prefix).copied().unwrap_or_default();
        witnessed.exceeds(&Witnessed { revision, raft_term: reach.last.term, agent: None })
    })?;
    Some(ahead.agent.clone().unwrap_or("a relay or an API server".into()))
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Epoch, Revision};

    use super::*;
    use crate::supervisor::decision::Position;

    #[test]
    fn a_witness_is_ahead_by_its_revision_or_by_its_term_but_not_from_an_earlier_epoch() {
        let revisions = [("/m".to_owned(), Revision::new(Epoch(1), 50))].into();
        let reach = Reach { last: Position { term: 3, index: 70 }, revisions };
        for (prefix, epoch, number, raft_term, is_ahead) in [
            ("/m/", 1, 50, 3, false),
            ("/m", 1, 51, 3, true),
            ("/m", 1, 40, 4, true),
            ("/m", 0, 99, 9, false),
            ("/m", 2, 10, 2, true),
            ("/other", 0, 10, 2, true),
        ] {
            let (revision, mut heard) = (Revision::new(Epoch(epoch), number), Heard::new());
            note(&mut heard, prefix, Witnessed { revision, raft_term, agent: Some("h".into()) });
            assert_eq!(ahead_of(&reach, &heard), is_ahead.then(|| "h".into()), "{heard:?}");
        }
    }
}
