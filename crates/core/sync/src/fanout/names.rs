//! Which hosts hear of a new name at once: those whose guests ask for the tenant's names.
//!
//! A host holds such a query until its relay has sent it everything, and has granted it a *watch*. It then answers
//! by itself. The next change of a name goes to it at once, and ends the watch. So a host pays for at most one change
//! for each query, and for at most one round trip for each change.
//!
//! No port waits for a watcher. A host that finds no such name has the store confirm that first.

use meshgate_model::TenantId;

use super::{Fanout, StreamId, queues::Priority};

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
    pub(super) fn end_watches(&mut self, id: TenantId) {
        let Some(followers) = self.followers.get_mut(&id) else { return };
        for stream in std::mem::take(&mut followers.watchers) {
            let Some(subscriber) = self.subscribers.get_mut(&stream) else { continue };
            subscriber.watched_names.insert(id, false);
            self.enqueue(stream, Priority::Prompt);
        }
    }
}
