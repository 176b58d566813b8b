//! How a guest's translations follow its memory from one hypervisor process to the next.
//!
//! A host *chooses* how to translate the connections that a guest opens to the outside, and another host
//! might choose differently. So each **run** (one hypervisor process) has a [`NatTable`] of those, and takes
//! its parent's table by name. No binding, RARP or TCP number chooses a table.
//! `docs/internals/nat-state.md` has the reasons, and `crates/lab/modelcheck` the model.
//!
//! | rule | | where |
//! |---|---|---|
//! | 1 | A run without a name gets no NAT. | [`attachment`] |
//! | 2 | A boot begins a table that lacks nothing. | [`NatTable::of`], [`handover`] |
//! | 3 | At its guest's first frame, or once its move is activated, a run pulls its parent's table, which first freezes. | [`handover`] |
//! | 4 | A guest that falls back keeps its TCP flows, and forgets its datagrams. | [`handover`], [`attachment`] |
//! | 5 | Only a **term** from the store lets a table go on without its past. | [`term`] |
//! | 6 | It then opens datagram flows once the gateways have reported, or after a wait. | [`crate::recovery`] |
//! | 7 | Gateways refuse the datagrams of a lower term. | `gateway/recovery.rs` |
//! | 8 | A run that nobody reports has a presumed table, until the store or all gateways confirm it. | [`presumption`] |
//!
//! [`NatTable`]: crate::conntrack::NatTable
//! [`NatTable::of`]: crate::conntrack::NatTable::of

mod attachment;
pub mod handover;
pub mod presumption;
mod term;
pub mod uncounted;

pub use attachment::{Attachment, Guest};
pub use term::TermRequests;
