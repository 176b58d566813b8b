//! The supervisor with the real HAProxy. Each test has a network namespace of its own, in which it plays the agent,
//! the members and the clients.
#![expect(clippy::unwrap_used, clippy::panic, reason = "test helpers")]

mod health;
mod lives;
mod pools;
mod rig;
mod text;
mod tls;
