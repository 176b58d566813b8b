//! What is given to the store, and what comes back from it.

use meshgate_schema::Schema;

use crate::{Change, Head, Revision, TenantId, Version};

/// The most that one transaction may hold, if a record, a head or a guard counts as one, and a global key as two.
pub const MAX_TRANSACTION_KEYS: usize = 65_000;

/// The most bytes that one transaction may take, encoded.
pub const MAX_TRANSACTION_BYTES: usize = 16 << 20;

/// About what a key costs the store beyond its value: its name, its revisions and its index entry.
pub const KEY_OVERHEAD_BYTES: usize = 128;

/// A key outside any tenant, for claims that tenants compete for, and its value. `None` deletes.
pub type GlobalWrite = (String, Option<Vec<u8>>);

/// A global key and the value that it must have. `None` means that it must not exist.
pub type GlobalGuard = (String, Option<Vec<u8>>);

/// Writes that happen together or not at all, and only if every guard holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Transaction {
    /// A revision that the writer has seen. The store must be in its epoch, and not behind it.
    pub basis: Revision,
    /// At most one for each tenant. Each is guarded by the version before its head's, so wait for
    /// a tenant's outcome before sending its next change, or [link](Self::links) the two. A first change has number 1.
    pub changes: Vec<Change>,
    /// For those of them that follow a change in flight, or may be followed so.
    pub links: Vec<Link>,
    /// Tenants that were only read, and the versions that they must still have.
    pub unchanged: Vec<(TenantId, Version)>,
    /// What global keys must hold.
    pub global_guards: Vec<GlobalGuard>,
    /// What to write to global keys, each at most once.
    pub globals: Vec<GlobalWrite>,
}

/// Lets a tenant's next change be sent before this one's outcome is known. A version cannot guard that change,
/// because another server may have written the same one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    /// Whose change it is.
    pub tenant: TenantId,
    /// A random number that is stored with its head.
    pub mark: u64,
    /// The head and the mark that the tenant must have.
    pub follows: Option<(Head, u64)>,
}

/// How a transaction ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// A majority has it on disk.
    Saved(Revision),
    /// A guard failed, and it never takes effect. Catch up and decide again.
    Conflict,
    /// It never takes effect.
    Refused(Refusal),
    /// It may have taken effect, or may yet.
    Unknown,
}

/// Why a transaction was certainly not applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// No member with a leader could be reached.
    #[error("the store has no majority or cannot be reached; nothing was changed, try again later")]
    NoMajority,
    /// It is over Meshgate's own limit.
    #[error("the change is too large for one transaction; nothing was changed, split it up")]
    TooLarge,
    /// It is over a limit of an etcd that the operator runs.
    #[error(
        "the change is too large for this etcd; nothing was changed. Split it up, or ask the operator \
         to start etcd with --max-txn-ops {MAX_TRANSACTION_KEYS} and --max-request-bytes {}",
        MAX_TRANSACTION_BYTES + (1 << 20)
    )]
    OverEtcdLimit,
    /// The store is out of space.
    #[error("the store is full; nothing was changed, ask the operator to give it more space")]
    Full,
    /// etcd rejected it for another reason.
    #[error("the store rejected the change: {0}")]
    Rejected(String),
}

/// How full the store is, by its own account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreSize {
    /// What its records and their history take.
    pub used_bytes: u64,
    /// The size at which it refuses every write.
    pub quota_bytes: u64,
    /// The [`Revision::number`] that it had reached.
    pub revision_number: u64,
}

/// The whole store at one revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Snapshot {
    /// The revision of the last transaction in it.
    #[schema(1)]
    pub revision: Revision,
    /// Each tenant as one change from nothing, by tenant and then by id.
    #[schema(2)]
    pub tenants: Vec<Change>,
    /// Every global key, in order.
    #[schema(3)]
    pub globals: Vec<(String, Vec<u8>)>,
}

/// One saved transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Commit {
    /// The same as in the writer's [`Outcome::Saved`]. Revisions rise, but may skip numbers.
    pub revision: Revision,
    /// Each takes a tenant to its next version. Deleting what does not exist is left out.
    pub changes: Vec<Change>,
    /// The global keys that it wrote.
    pub globals: Vec<GlobalWrite>,
}
