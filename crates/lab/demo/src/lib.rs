//! VMs with a real TCP stack that need no root, and the demo that they play.
//!
//! The benchmark's guests are built for speed and judging. A [`Guest`] is built to be watched:
//! it runs smoltcp, gets its address by DHCP, and answers every line with who it is and whom
//! it sees.

mod guest;
mod story;

pub use guest::{Connection, Greeting, Guest};
pub use story::play;
