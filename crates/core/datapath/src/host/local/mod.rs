//! The stages for what a host answers by itself.

pub mod arp;
pub mod dhcp;
pub mod icmp;

/// The frame that `write` makes, if it says that it has made one.
fn build(write: impl FnOnce(&mut Vec<u8>) -> bool) -> Option<Vec<u8>> {
    let mut frame = Vec::new();
    let is_written = write(&mut frame);
    is_written.then_some(frame)
}
