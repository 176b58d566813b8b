//! Keeps saved replies findable, and says when they are old enough to delete.
//!
//! Their age is this server's own count of time with a working store. So no clock skew deletes
//! one early, and a client can still settle its unknown write after an outage of any length.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use meshgate_model::{TenantId, Version};

use crate::{
    Position, View,
    global::{GlobalKey, SavedReply},
};

/// A longer gap between two signs of a working store counts as only this much.
const MAX_STEP: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Expiry {
    lifetime: Duration,
    working_time: Duration,
    last_fresh: Duration,
    keys: BTreeMap<(TenantId, Version), Vec<[u8; 16]>>,
    /// When each stored value is due, soonest first.
    due: VecDeque<(Duration, TenantId, Version)>,
}

impl Expiry {
    pub fn new(lifetime: Duration) -> Self {
        Self { lifetime, ..Self::default() }
    }

    pub fn clear(&mut self) {
        self.keys.clear();
        self.due.clear();
    }

    pub fn on_fresh(&mut self, now: Duration) {
        self.working_time += now.saturating_sub(self.last_fresh).min(MAX_STEP);
        self.last_fresh = now;
    }

    pub fn add(
        &mut self,
        view: &mut View,
        tenant: TenantId,
        version: Version,
        all: Vec<SavedReply>,
    ) {
        self.keys
            .insert((tenant, version), all.iter().map(|saved_reply| saved_reply.key).collect());
        self.due.push_back((self.working_time + self.lifetime, tenant, version));
        let position = Position { tenant, version, revision: view.revision };
        for saved_reply in all {
            *view.saved_reply_bytes.entry(tenant).or_default() += saved_reply.bytes();
            view.saved_replies.insert((tenant, saved_reply.key), Arc::new((position, saved_reply)));
        }
    }

    pub fn remove(&mut self, view: &mut View, tenant: TenantId, version: Version) {
        for key in self.keys.remove(&(tenant, version)).unwrap_or_default() {
            let gone = view.saved_replies.remove(&(tenant, key));
            if let Some((gone, total)) = gone.zip(view.saved_reply_bytes.get_mut(&tenant)) {
                *total = total.saturating_sub(gone.1.bytes());
            }
        }
    }

    /// The keys to delete. Each is given again until the feed shows it gone.
    pub fn due(&mut self) -> impl Iterator<Item = GlobalKey> {
        let is_stored = |&(_, tenant, version): &_| self.keys.contains_key(&(tenant, version));
        while self.due.pop_front_if(|entry| !is_stored(entry)).is_some() {}
        let due = self.due.iter().take_while(|(due, ..)| *due <= self.working_time);
        due.filter(|&&(_, tenant, version)| self.keys.contains_key(&(tenant, version)))
            .map(|&(_, tenant, version)| GlobalKey::SavedReplies(tenant, version))
    }
}
