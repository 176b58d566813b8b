//! A client of the API that tells saved, refused and unknown apart.
//!
//! [`Client::attempt`] sends a request once. [`Client::settle`] repeats it, under the same
//! `Idempotency-Key`, until the outcome is known. [`Client::call`] is for those who only want
//! success or an error.

mod client;
mod fleet;
mod message;
mod ports;
mod timing;
mod transport;

pub use client::Client;
pub use message::{Error, Outcome, Reply, Request, Stamp};
pub use ports::{FixedIp, Port};
pub use reqwest::{Method, StatusCode};
pub use timing::ServerTiming;
pub use transport::Transport;
