//! Where the relay's copy comes from: the store's feed, or the interim copy of members that wait after a power cut.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use meshgate_model::{Revision, Snapshot, TenantId, Version};
use meshgate_store::{Feed, Interim, Offer, Store};
use meshgate_sync::fanout::{Objection, Witnesses};
use meshgate_telemetry::prometheus_client::metrics::gauge::Gauge;
use parking_lot::Mutex;
use tokio::sync::mpsc::Receiver;
use tokio::time::sleep;

use crate::loading::{self, Loaded};

const ASK_PAUSE: Duration = Duration::from_millis(200);
/// The versions of further tenants are not compared.
const MAX_TENANTS: usize = 1 << 20;

/// What the fan-out is given.
pub(crate) enum Item {
    Feed(Feed<Loaded>),
    /// A majority has stood still at the relay's revision, at some moment after `asked_at`. The copy comes
    /// along if the relay lacks it.
    Interim {
        copy: Option<Loaded>,
        asked_at: Instant,
    },
}

/// What the fan-out's thread shares with the [`Source`].
#[derive(Debug)]
pub(crate) struct Hearing {
    started: Instant,
    witnesses: Mutex<Witnesses>,
    /// Each tenant's highest version in any hello, and whose that was. A deposed leader's log can reach a witness's
    /// revision by other writes than the witness has.
    versions: Mutex<HashMap<TenantId, (Version, String)>>,
    /// The store is silent, and an agent may be waiting for it.
    pub is_wanted: AtomicBool,
    /// Why the copy on offer is not served.
    pub objection: Mutex<Option<Objection>>,
    /// 1 while that is an agent which is ahead.
    pub is_behind: Gauge,
}

impl Default for Hearing {
    fn default() -> Self {
        let (witnesses, versions, is_wanted, objection, is_behind) = Default::default();
        Self { started: Instant::now(), witnesses, versions, is_wanted, objection, is_behind }
    }
}

impl Hearing {
    pub fn hear(&self, name: &str, holds: Revision) {
        self.witnesses.lock().hear(name, holds, self.started.elapsed());
    }

    pub fn hear_versions(&self, name: &str, held: &[(TenantId, Version)]) {
        let mut versions = self.versions.lock();
        for &(tenant, version) in held {
            let is_kept = versions.len() < MAX_TENANTS || versions.contains_key(&tenant);
            if is_kept && versions.get(&tenant).is_none_or(|it| it.0 < version) {
                versions.insert(tenant, (version, name.to_owned()));
            }
        }
    }

    /// An agent that holds a later version of some tenant than the offer has.
    fn ahead_of(&self, offer: &Offer) -> Option<String> {
        let versions = self.versions.lock();
        let later = |&(id, own): &(u64, u64)| versions.get(&TenantId(id)).filter(|it| it.0.0 > own);
        offer.versions.iter().find_map(later).map(|(_, name)| name.clone())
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
                loading::prepare(item).await.ok().map(Item::Feed)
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
                hearing.hear(&name, Revision(revision.0 + 1));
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
