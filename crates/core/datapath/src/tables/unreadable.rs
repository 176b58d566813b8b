//! Objects that this release cannot read.
//!
//! The API uses a new feature only once every connected agent supports it. An agent that was down
//! then, or was rolled back since, may still be sent one. The object could be a limit or a deny
//! rule, so its tenant carries nothing on this agent until it is deleted or the agent is upgraded.

use std::collections::BTreeSet;

use meshgate_model::{Id, Object};
use meshgate_wire::stream::Entry;

/// Those of one tenant.
#[derive(Debug, Default)]
pub struct Unreadable(BTreeSet<Id>);

impl Unreadable {
    /// The entry's object, or `None` if it is a delete or cannot be read.
    pub fn read(&mut self, entry: &Entry<'_>) -> Option<Object> {
        self.0.remove(&entry.id);
        entry.object().unwrap_or_else(|_| {
            self.0.insert(entry.id);
            None
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
