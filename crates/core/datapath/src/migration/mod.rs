//! How a port's connections (*flows*) follow its VM to another host.
//!
//! A flow holds a firewall verdict and a NAT translation, and exists only on the VM's own host. So
//! the new host must have the flows before it forwards the VM's packets, and the old host must stop
//! allocating from the port's SNAT ranges before the new one starts.
//!
//! # Terms
//!
//! - A **binding** places a port on one host. Its **generation** rises with every move. The config
//!   has the current binding, the earlier ones, and a *prepared* one while a live migration runs.
//! - To **freeze** a port is to record on its old host that a later binding exists. That record
//!   ([`Ownership`](crate::conntrack::Ownership)) survives restarts, and stops the port for good.
//! - A host is **settled** once no earlier host has flows to add to its own.
//!
//! # An ordinary move
//!
//! ```text
//! old host                                 new host
//!    |                                        |  a move to this host is prepared
//!    |<------------- Pull --------------------|  PRE-COPY: one round every second
//!    |-------------- Chunk, Chunk ... ------->|
//!    |                                        |  the guest sends a frame here, or the store
//!    |                                        |  activates the binding; its packets wait
//!    |<------------- Pull (freeze) -----------|  FINAL COPY
//!  frozen                                     |
//!    |-------------- Chunk (changes only) --->|  the flows are installed; the port is active
//!    |<------------- Done --------------------|
//!    |-------------- InFlightPacket --------->|  for 1 s: frames that the VM sent before it
//!    |-------------- PostFreezeUpdate ------->|  left, and flows that such frames changed
//!  flows released                             |
//! ```
//!
//! The new host pulls and the old one only answers. So the old one keeps no state about a transfer,
//! and any message may be lost, repeated or overtaken. Flows are named by their *slots* in the old
//! host's table. A *round* covers every slot once, and sends in full only what has changed since the
//! round before.
//!
//! # The new host's states ([`Stage`])
//!
//! ```text
//!          move prepared            port bound here
//!   Idle ---------------> PreCopy ------------------> FinalCopy --.  Overdue: no answer for 500 ms.
//!   ^ |                                                ^  |  ^    |  The port goes active on what has
//!   | '------- port bound here, with no warning -------'  |  '----'  come, and the pulls go on.
//!   '---- Complete, or Lost: no more flows will come -----'
//! ```
//!
//! Any state returns to Idle if the port is bound elsewhere, or the store is restored from a backup.
//! A port that goes active with flows missing records a [`StateLoss`](crate::conntrack::StateLoss),
//! so that it never gives a forgotten connection a second translation.
//!
//! # Invariants
//!
//! Each is a `debug_assert!`, which the simulator and the fuzzer run with.
//!
//! 1. The old host records the freeze before it answers a final pull ([`Migration::answer_pull`]).
//! 2. A frozen port is never active, and only a host that the port is bound to sends final pulls
//!    (`ports/lifecycle.rs`).
//! 3. A pre-copy is never installed. Without the store's activation, a final copy is installed only
//!    after the old host has answered it ([`install`]).
//! 4. A chunk fits in one datagram ([`export`]).
//!
//! # The files, in reading order
//!
//! | file | what it has |
//! |---|---|
//! | [`message`] | the messages above |
//! | [`machine`] | the state machine, for both sides |
//! | [`export`] | the old host's answer to a pull |
//! | [`import`] | whom the new host asks, and when it has heard enough |
//! | [`source`] | its copy of one earlier host's flows |
//! | [`install`] | the step from that copy to an active port |
//! | [`switchover`] | a move that the guest completes before the store has recorded it |

mod export;
mod import;
mod install;
mod machine;
mod message;
mod source;
mod switchover;
#[cfg(test)]
pub mod tests;

pub use export::answer_nothing;
pub use machine::{IN_FLIGHT_TIME, ImportStep, Migration, Stage};
pub use message::{BindingStatus, Chunk, Cursor, Message, Pull, Record};
pub use switchover::Switchover;
