//! How an API server decides writes, with no I/O.
//!
//! ```text
//!  store's feed,      --> StoreCache --> View --> WriteQueue (one per tenant) --> Step --> store
//!  relays' progress                       |         ^ Write   | Answer
//!                                       reads       '- client -'
//! ```
//!
//! The [`StoreCache`] follows the store and publishes immutable [`View`]s. A [`WriteQueue`] decides
//! one tenant's writes against the latest view, with optimistic concurrency: the view may be stale,
//! and the transaction's conditions (etcd's compares) then make it fail. So a write costs one
//! transaction and no read. An answer that writes nothing, such as a 404, has no transaction to check
//! it. It waits until a linearizable read shows that the view is current.
//!
//! A [`Notifier`] compares one view with the next, to find what Nova must be told.
//!
//! Every `now` is the time since any fixed moment, from a clock that never goes back.

mod contested;
mod erased;
mod erased_projects;
mod follow;
mod global;
mod hold_down;
mod imports;
mod named_servers;
mod nova;
mod pool;
mod presence;
mod proxies;
mod readiness;
mod releases;
mod reservations;
mod seen;
mod settings;
mod shared_catalog;
mod space;
mod tap_names;
mod ties;
mod totals;
mod view;
mod write;

pub use erased::{account_for_epoch, doubt_segments, keep_upgrade};
pub use erased_projects::keep_projects;
pub use follow::{RelayState, StoreCache};
pub use global::describe_global_keys;
pub use meshgate_model::Shares;
pub use nova::{Delivery, EventName, Notifier, NovaEvent};
pub use presence::Presence;
pub use seen::Seen;
pub use settings::Settings;
pub use view::{PoolUsage, RequestContext, View};
pub use write::{
    ANSWER_TIME, Answer, Chore, FleetChanges, GroupCommit, IdempotencyKey, InService, KeyStage,
    MAX_TERMS, Overloaded, Position, Scheduler, Scope, Share, Step, Work, Write, WriteQueue,
    check_fleet, refused_chores, rehearse_import, set_fleet,
};
