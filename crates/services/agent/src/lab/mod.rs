//! What only tests and benchmarks need: sockets for emulated VMs and an emulated outside,
//! shared-memory rings, moderation and fault injection.
//!
//! Those sockets authenticate nobody, so an agent for real hosts is built without the `lab`
//! feature. `absent.rs` then takes the place of this module, with the same names.

mod address_book;
mod edge_socket;
mod faults;
mod moderation;
mod outside_socket;
mod rings;
mod slow_link;
mod time_slice;
mod vm_socket;

pub use faults::{PacketLoss, inject_fault};
pub use moderation::Moderation;
pub use outside_socket::OutsideSocket;
pub use rings::Rings;
pub use slow_link::SlowLink;
pub use time_slice::TimeSlice;
pub use vm_socket::VmSocket;
