//! Connection state, in memory that outlives the process.
//!
//! The [table](FlowTable) is in the data folder, which may be lost or replaced by an old copy. The
//! witness is not. It holds a digest of the table, and each local port's [`Custody`].

mod custody;
mod flow;
mod keys;
mod mappings;
mod progress;
mod slots;
mod table;
mod tcp;
mod witness;

pub use custody::{Cover, Custody, Doubt, Doubted, Rotation};
pub use flow::{Flow, Nat, NatKind, Packed};
pub use progress::{DATAGRAM_IDLE, ESTABLISHED_IDLE, Progress, Side, State};
pub use table::{FlowTable, Found};
pub use witness::Owner;

/// A time or a span, in milliseconds. The clock stands still while the agent is down or
/// paused, so no connection expires for want of an agent.
pub type Millis = u64;
