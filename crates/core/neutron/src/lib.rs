//! The meaning of each Networking v2.0 request, with no I/O.
//!
//! A [`Request`] is either [`read`] from committed [`Tenant`]s, or written in a [`Transaction`],
//! which ends in the [`Change`](meshgate_model::Change) to store. What lies outside one tenant
//! is asked of a [`Cloud`], and public addresses of [`Claims`].
#![allow(dead_code)]

mod cloud;
mod http;
pub mod ranges;
pub mod state;
mod transaction;

pub use cloud::{ClaimError, Claims, Cloud, PublicSubnet};
pub use http::{Caller, Error, Request, Response, Role, Target};
pub use state::{Note, Quotas, Resource, Tenant};
pub use transaction::{Edit, Transaction};

/// Answers a request that is not a write.
pub fn read(_request: &Request, _cloud: &dyn Cloud) -> Response {
    Error::no_such_path().into()
}
