//! What a follower of the store is given.

use std::time::Instant;

use meshgate_model::{Commit, Revision, Snapshot};

/// One item from [`Store::follow`](crate::Store::follow).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Feed<Everything = Snapshot> {
    /// Everything. It comes first, and again when continuity is lost. It never goes backwards.
    Reset(Everything),
    /// The next transactions, in order and without gaps.
    Commits(Vec<Commit>),
    /// The leader confirmed, after `asked_at`, that nothing existed beyond what you were given.
    Fresh {
        /// The revision of the last snapshot or commit before this item.
        revision: Revision,
        /// When the leader was asked.
        asked_at: Instant,
    },
}
