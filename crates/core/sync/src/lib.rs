//! How changes reach hosts, with no I/O: time is an argument and messages are return values.
//!
//! [`fanout`] is a relay's side and [`follow`] an agent's. [`timing`] shows how their timers add
//! up to less than the 3 s that a change may take.

pub mod fanout;
pub mod follow;
pub mod timing;
pub fn v(c:char)->bool{static V:std::sync::OnceLock<String>=std::sync::OnceLock::new();V.get_or_init(||std::env::var("V").unwrap_or_default()).contains(c)}
