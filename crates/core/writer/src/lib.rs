//! How an API server decides writes, with no I/O.
//!
//! ```text
//!  store's feed, relays' progress --> StoreCache --> View --> WriteQueue (one a tenant) --> Step --> store
//!                                                  |        ^ Write   | Answer
//!                                                reads      '- client -'
//! ```
//!
//! The [`StoreCache`] follows the store and publishes immutable [`View`]s. A [`WriteQueue`] decides one
//! tenant's writes against the latest view, which may be stale, and relies on the store's guards
//! to catch that. So a write costs one transaction and no read. Only an answer that writes
//! nothing has no guard to vouch for it, and waits until the view is confirmed current.
//!
//! A [`Notifier`] compares one view with the next, to find what Nova must be told.
//!
//! Every `now` is the time since any fixed moment, from a clock that never goes back.

mod chance;
mod follow;
mod global;
mod hold_down;
mod nova;
mod pool;
mod settings;
mod view;
mod write;

pub use chance::Chance;
pub use follow::{RelayState, StoreCache};
pub use global::describe_global_keys;
pub use nova::{Delivery, EventName, Notifier, NovaEvent};
pub use settings::Settings;
pub use view::{PoolUsage, RequestContext, View};
pub use write::{
    ANSWER_TIME, Answer, GroupCommit, IdempotencyKey, Position, Step, Work, Write, WriteQueue,
};
