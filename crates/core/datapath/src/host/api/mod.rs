//! The calls of [`Host`](super::Host) that concern one feature each.

mod balancers;
mod bursts;
mod cache;
mod guests;
mod inspect;
mod lanes;
mod names;
mod proxy;
mod qos;
mod trace;
mod wires;
mod working_set;

pub use inspect::{FlowCursor, FlowPage};
pub use proxy::ProxyShares;
