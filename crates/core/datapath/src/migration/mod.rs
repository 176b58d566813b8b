//! How a port's flows follow its VM to another host.
//!
//! The new host pulls, and the old one only answers, so the old one keeps no state about a transfer
//! and any message may be lost, repeated or overtaken. Flows are named by their slots in the old
//! host's table. A round covers every slot once, and sends in full only what has changed since the
//! round before. The last round's pulls also freeze the port.

mod export;
mod import;
mod message;
mod source;
mod switchover;

pub use export::answer;
pub use import::{Import, Outcome};
pub use message::{BindingStatus, Cursor, Message, Pull, Record};
pub use switchover::{Announcer, Switchover};
