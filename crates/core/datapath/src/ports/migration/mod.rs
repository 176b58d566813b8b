//! How a port and its connections (*flows*) move from host to host.
//!
//! Two things move, and in an ordinary migration one pull carries both:
//!
//! - **The port** follows its *bindings*, whose *generation* rises with every move. The host of a new
//!   binding *freezes* the port on the host before it, and merges that host's flows into its own. Those
//!   need no care: their addresses are in their packets, and config judges them again on any host.
//!   Under a *prepared* binding a host serves nothing until the old one has answered ([`switchover`]).
//! - **The table** of the translations that a host has chosen follows the guest's memory, by the name of
//!   its run. [`crate::ports::runs`] has those rules.
//!
//! ```text
//! old host                                 new host
//!    |                                        |  a move to this host is prepared
//!    |<------------- Pull --------------------|  COPY AHEAD: one round every second
//!    |-------------- Chunk, Chunk ... ------->|
//!    |                                        |  the guest sends a frame here
//!    |<------------- Pull (freeze, parent) ---|  FINAL PULL
//!  frozen                                     |
//!    |-------------- Chunk (changes only) --->|  the table is taken; the port is active
//!    |<------------- Done --------------------|
//!    |-------------- InFlight --------------->|  for 1 s: frames that the VM sent before it left
//!    |<------------- Moved -------------------|  every second until the store has recorded
//!    |                                        |  the move, to the gateways too
//!  flows released (`ports/retention.rs`)      |
//! ```
//!
//! The new host pulls and the old one only answers, so any message may be lost, repeated or overtaken.
//! Flows are named by their *slots* in the old host's table. A *round* covers every slot once, and sends
//! in full only what has changed since the round before. A copy ahead only shortens the final round.
//!
//! | file | what it has |
//! |---|---|
//! | [`record`] | a flow as it travels; [`meshgate_wire::peer`] has the messages above |
//! | [`import`] | the new host's side: whom to ask for what |
//! | [`source`] | its copy of one host's flows |
//! | [`overflow`] | the connections that it has had no room for |
//! | [`export`] | the old host's answer to a pull |
//! | [`switchover`] | a move that the guest completes before the store has recorded it |

mod erased;
mod export;
mod import;
mod record;
mod rollback;
mod source;
mod switchover;

pub use erased::ErasedHosts;
pub use export::{answer_pull, chunks};
pub use import::{GIVE_UP, Import};
pub use rollback::Rollback;
pub use switchover::{Announcer, IN_FLIGHT_TIME, Switchover};
