//! What callers give to the store and get from it.

use std::time::Instant;

use meshgate_model::Revision;
pub use meshgate_model::{
    Commit, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, Outcome, Refusal, SideGuard, SideWrite,
    Snapshot, Transaction,
};
pub use meshgate_wire::operator::MemberStatus;

/// A read failed, as it does rather than give a stale answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the store has no majority or cannot be reached ({0})")]
pub struct Unavailable(pub String);

/// One item from [`Store::follow`](crate::Store::follow).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Feed {
    /// Everything. It comes first, and again when continuity is lost. It never goes backwards.
    Reset(Snapshot),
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
