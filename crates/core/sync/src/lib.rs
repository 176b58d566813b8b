//! How changes reach hosts, with no I/O: time is an argument and messages are return values.
//!
//! [`fanout`] is a relay's side and [`follow`] an agent's. [`timing`] shows how their timers add
//! up to less than the 3 s that a change may take.

pub mod fanout;
pub mod follow;
mod pack;
pub mod timing;
