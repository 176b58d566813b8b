//! Connection state, in memory that outlives the process.
//!
//! The [table](FlowTable) is in the data folder, which may be lost or replaced by an old copy. The
//! rollback guard is not. It holds a digest of the table, and each local port's [`Ownership`].

mod flow;
mod guard;
mod keys;
mod mappings;
mod ownership;
mod proto_state;
mod slots;
mod table;
mod tcp;

pub use flow::{Flow, Nat, NatKind, Packed};
pub use guard::PortIndex;
pub use ownership::{LossExtent, Ownership, Rotation, StateLoss, Superseded};
pub use proto_state::{DATAGRAM_IDLE, ESTABLISHED_IDLE, ProtoState, Side, State};
pub use table::{FlowTable, Found};

/// A time or a span, in milliseconds. The clock stands still while the agent is down or
/// paused, so no connection expires for want of an agent.
pub type Millis = u64;
