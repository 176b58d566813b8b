//! Where the relay's copy comes from: the store's feed, or the interim copy of members that wait after a power cut.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use meshgate_model::{Epoch, Revision, Snapshot};
use meshgate_store::{Feed, Interim, Offer, Store};
use meshgate_sync::fanout::{Objection, Witnesses};
use meshgate_telemetry::prometheus_client::metrics::gauge::Gauge;
use parking_lot::Mutex;
use tokio::sync::mpsc::Receiver;
use tokio::time::sleep;

use crate::loading::{self, Loaded};

const ASK_PAUSE: Duration = Duration::from_millis(200);

/// What the fan-out is given.
pub(crate) enum Item {
    /// With [`Store::raft_term`].
    Feed(Feed<Loaded>, u64),
    /// A majority has stood still at the relay's revision, at some moment after `asked_at`. The copy comes
    /// along if the relay lacks it.
    Interim { copy: Option<Loaded>, asked_at: Instant },
}

/// What the fan-out's thread shares with the [`Source`].
#[derive(Debug)]
pub(crate) struct Hearing {
    started: Instant,
    witnesses: Mutex<Witnesses>,
    /// The latest term of Raft that an agent has had a change from, and that agent. A deposed leader's log can reach
    /// a witness's revision by other writes than the witness has, but not its term.
    latest_term: Mutex<Option<(Epoch, u64, String)>>,
    /// The store is silent, and an agent may be waiting for it.
    pub is_wanted: AtomicBool,
    /// Why the copy on offer is not served.
    pub objection: Mutex<Option<Objection>>,
    /// 1 while that is an agent which is ahead.
    pub is_behind: Gauge,
}

impl Default for Hearing {
    fn default() -> Self {
        let (witnesses, latest_term, is_wanted, objection, is_behind) = Default::default();
        Self { started: Instant::now(), witnesses, latest_term, is_wanted, objection, is_behind }
    }
}

impl Hearing {
    pub fn hear(&self, name: &str, holds: Revision, raft_term: u64) {
        let mut latest = self.latest_term.lock();
        if latest.as_ref().is_none_or(|it| (it.0, it.1) < (holds.epoch(), raft_term)) {
            *latest = Some((holds.epoch(), raft_term, name.to_owned()));
        }
        self.witnesses.lock().hear(name, holds, self.started.elapsed());
    }

    /// An agent that has had a change from a leader of which the offer's log knows nothing.
    fn ahead_of(&self, offer: &Offer) -> Option<String> {
        let latest = self.latest_term.lock().clone()?;
        ((latest.0, latest.1) > (offer.revision.epoch(), offer.raft_term)).then_some(latest.2)
    }

    fn object(&self, objection: Option<Objection>) {
        self.is_behind.set(matches!(objection, Some(Objection::Ahead(_))).into());
        let before = std::mem::replace(&mut *self.objection.lock(), objection.clone());
        if let Some(objection) = objection.filter(|it| before.as_ref() != Some(it)) {
            tracing::warn!("not serving the store's interim copy: {objection}");
        }
    }
}

pub(crate) struct Source {
    store: Store,
    feed: Receiver<Feed>,
    interim: Option<Interim>,
    hearing: Arc<Hearing>,
    /// That of the last item.
    revision: Revision,
}

impl Source {
    pub fn new(store: Store, interim: Option<Interim>, hearing: Arc<Hearing>) -> Self {
        Self { feed: store.follow(), store, interim, hearing, revision: Revision::ZERO }
    }

    /// `None` if the relay must end.
    pub async fn next(&mut self) -> Option<Item> {
        let interim = await_interim(self.interim.as_ref(), &self.hearing, self.revision);
        tokio::select! {
            biased;
            item = self.feed.recv() => {
                let item = item?;
                match &item {
                    Feed::Reset(snapshot) => self.revision = snapshot.revision,
                    Feed::Commits(commits) => self.revision = commits.last()?.revision,
                    Feed::Fresh { .. } => self.hearing.object(None),
                }
                let raft_term = self.store.raft_term();
                loading::prepare(item).await.ok().map(|it| Item::Feed(it, raft_term))
            }
            (snapshot, asked_at) = interim => {
                let Some(snapshot) = snapshot else {
                    return Some(Item::Interim { copy: None, asked_at });
                };
                tracing::warn!("the store has no majority; serving its members' interim copy");
                // The feed begins again, and believes no store that lacks this.
                self.revision = snapshot.revision;
                self.feed = self.store.follow_from(self.revision);
                let copy = tokio::task::spawn_blocking(|| loading::load(snapshot)).await.ok()?;
                Some(Item::Interim { copy: Some(copy), asked_at })
            }
        }
    }
}

/// Returns when the members have pinned a copy that no witness objects to. It brings that along unless it is the one `held`.
async fn await_interim(
    interim: Option<&Interim>,
    hearing: &Hearing,
    held: Revision,
) -> (Option<Snapshot>, Instant) {
    let Some(interim) = interim else { return std::future::pending().await };
    loop {
        sleep(ASK_PAUSE).await;
        if !hearing.is_wanted.load(Ordering::Relaxed) {
            continue;
        }
        let witnessed = hearing.witnesses.lock().highest().max(held);
        let Some((member, offer)) = interim.look(witnessed).await else { continue };
        let (revision, now) = (offer.revision, hearing.started.elapsed());
        let objection = match hearing.ahead_of(&offer) {
            Some(name) => {
                // So that the members hear of it too.
                hearing.hear(&name, Revision(revision.0 + 1), 0);
                Some(Objection::Ahead(name))
            }
            None if revision < held => Some(Objection::Ahead("this relay".into())),
            None => hearing.witnesses.lock().judge(revision, &offer.gateways, now).err(),
        };
        hearing.object(objection.clone());
        let asked_at = Instant::now();
        let taken = match objection {
            Some(_) => continue,
            None if revision == held => interim.pin(member, &offer).await.map(|()| None),
            None => interim.take(member, &offer).await.map(Some),
        };
        match taken {
            Ok(snapshot) => return (snapshot, asked_at),
            Err(error) => tracing::warn!("cannot take the store's interim copy: {error:#}"),
        }
    }
}
