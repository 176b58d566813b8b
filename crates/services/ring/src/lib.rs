//! Shared-memory rings between an agent and the emulated guests on its machine.
//!
//! A pair of rings is a short cut for one UDP address. It carries the same datagrams as the
//! agent's socket for guests, and both sides use that socket whenever the rings are missing. So
//! they hold no state that a restart needs. A full ring drops: going round it would let new
//! datagrams overtake all that wait.
//!
//! As in memif, the guests make the memory and offer it over a Unix socket. The rings last as
//! long as that connection, and what is in them when it ends is lost, as in a socket's queue.
//!
//! ```text
//! ends       the guests' end and the agent's
//! offer      the one message on the Unix socket
//! rings      the two queues
//! board      which of a thread's many rings have news
//! memory     sealed memory, and doorbells
//! ```

mod board;
mod ends;
mod memory;
mod offer;
mod rings;

pub use board::Board;
pub use ends::{AgentEnd, GuestEnd};
