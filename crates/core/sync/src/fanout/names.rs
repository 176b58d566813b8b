//! Which hosts must have a new name before its port is `ACTIVE`: those whose guests ask for the tenant's names.
//!
//! A host holds such a query until its relay has sent it everything, and has granted it a *watch*. It then answers
//! by itself. The next change of a name goes to it at once, and ends the watch. So a host pays for at most one change
//! for each query, and for at most one round trip for each change.

use meshgate_model::TenantId;

use super::{Fanout, StreamId, queues::Priority, subscriber::Backlog};

impl Fanout {
    pub(super) fn watch_names(&mut self, stream: StreamId, id: TenantId) {
        let Some(subscriber) = self.subscribers.get_mut(&stream) else { return };
        if subscriber.following.contains(&id) {
            subscriber.watched_names.insert(id, true);
            self.followers.entry(id).or_default().watchers.insert(stream);
            self.enqueue(stream, Priority::Own);
        }
    }

    /// Call it once the tenant's followers have been marked as lacking the change.
    pub(super) fn end_watches(&mut self, id: TenantId, backlog: Backlog) {
        let Some(followers) = self.followers.get_mut(&id) else { return };
        let watchers = std::mem::take(&mut followers.watchers);
        followers.former_watchers.extend(watchers.iter().map(|&it| (it, self.catalog.revision)));
        for stream in watchers {
            let Some(subscriber) = self.subscribers.get_mut(&stream) else { continue };
            subscriber.watched_names.insert(id, false);
            subscriber.hurry(backlog.since);
            self.enqueue(stream, Priority::Prompt);
        }
    }

    /// Has a port that was just placed wait for the hosts that may not know yet that their watch has ended.
    pub(super) fn await_watchers(&mut self, id: TenantId, backlog: Backlog) {
        let Some(followers) = self.followers.get_mut(&id) else { return };
        followers.former_watchers.retain(|stream, needs| {
            let oldest = self.subscribers.get(stream).and_then(|it| it.oldest_backlog());
            let is_behind = oldest.is_some_and(|it| it.after < *needs);
            if is_behind {
                self.waits.add(*stream, id, backlog.after, *needs);
            }
            is_behind
        });
    }
}
