//! How an API server decides writes, with no I/O.
//!
//! ```text
//!  store's feed, relays' progress --> Ledger --> View --> Lane (one a tenant) --> Step --> store
//!                                                  |        ^ Write   | Answer
//!                                                reads      '- client -'
//! ```
//!
//! The [`Ledger`] follows the store and publishes immutable [`View`]s. A [`Lane`] decides one
//! tenant's writes against the latest view, which may be stale, and relies on the store's guards
//! to catch that. So a write costs one transaction and no read. Only an answer that writes
//! nothing has no guard to vouch for it, and waits until the view is confirmed current.
//!
//! A [`Notifier`] compares one view with the next, to find what Nova must be told.
//!
//! Every `now` is the time since any fixed moment, from a clock that never goes back.

mod chance;
mod follow;
mod hold_down;
mod nova;
mod pool;
mod settings;
mod side;
mod view;
mod write;

pub use chance::Chance;
pub use follow::{Ledger, RelayState};
pub use nova::{Delivery, EventName, Notifier, NovaEvent};
pub use settings::Settings;
pub use side::describe_side_keys;
pub use view::{PoolUsage, Scene, View};
pub use write::{ANSWER_TIME, Answer, Convoy, IdempotencyKey, Lane, Position, Step, Work, Write};
