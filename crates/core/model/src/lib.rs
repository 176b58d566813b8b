//! The ids, versions and objects that every part of Meshgate agrees on.
//!
//! A tenant is a set of [`Object`]s at a [`Version`]. A [`Change`] takes it to the next version.
//! The fleet itself (its hosts and gateways) is the tenant [`TenantId::FLEET`], so one mechanism
//! stores, orders and distributes everything.

mod change;
mod ids;
mod mac;
mod object;
mod port;
mod transaction;
mod trust;
mod version;

pub use change::{Change, DecodeError, Head, Record, STORE_FORMAT};
pub use ids::{HostId, Id, ObjectRef, TenantId};
pub use mac::{Mac, ParseMacError};
pub use object::{
    Direction, Host, HostRole, Network, Object, Remote, Route, Router, Rule, Secret, Subnet,
};
pub use port::{
    AddressPair, Binding, DhcpOption, FixedIp, Floating, Forward, HostRef, MAX_PREVIOUS_BINDINGS,
    NatRange, Port, PortDetail, RangeAsk, RangeNeed, RangeState,
};
pub use transaction::{
    Commit, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, Outcome, Refusal, SideGuard, SideWrite,
    Snapshot, Transaction,
};
pub use trust::Trust;
pub use version::{Epoch, Revision, Version};
