//! The message authentication code of a tunnel packet.

use std::hash::Hasher;

use meshgate_model::{HostId, Secret};
use siphasher::sip::SipHasher13;

/// `header` has a fixed length, so the three parts cannot run into each other.
pub(super) fn compute(secret: &Secret, receiver: HostId, header: &[u8], payload: &[u8]) -> u64 {
    let mut hasher = SipHasher13::new_with_key(&secret.0);
    hasher.write(&receiver.0.to_be_bytes());
    hasher.write(header);
    hasher.write(payload);
    hasher.finish()
}
