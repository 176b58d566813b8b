//! How a host gets back the NAT translations that it has lost, or may have missed.
//!
//! A TCP segment shows whether it opens a connection, but a datagram does not. So a host that has
//! lost a port's flows cannot translate a datagram until it knows that the tuple has no translation
//! yet. Every translated packet crosses a gateway, and each gateway keeps a record of those that are
//! not TCP. The host asks them all, and resumes the flows that they report.
//!
//! If some gateway is silent or has only just started, a guest that has just booted is still known
//! to have no connections. Only for a guest that kept running does the host then wait, until any
//! flow that it does not know must have timed out.

mod attachment;
mod guest;
mod message;
mod state;

pub use attachment::{Attachment, Device};
pub use guest::Sign;
pub use message::{FlowKey, Query, Report, Translation, digest_of, private_source};
pub use state::Recovery;
