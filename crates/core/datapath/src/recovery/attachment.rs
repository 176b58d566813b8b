//! What a port's device shows about where its guest has been.
//!
//! A host that is cut off cannot learn from its config that a VM has left and come back, with
//! connections that it opened elsewhere. But it does see the VM come back: the hypervisor makes a new
//! device, and announces the guest with a RARP. So a running guest that appears on a port, without a
//! migration that brought its flows, is *unverified*. None of its datagrams is translated until a
//! relay that is in touch with the store, or every gateway, has been heard from.
//!
//! A guest has just booted only if the agent has watched its device since before the first frame, and
//! that was not a RARP.

use std::num::NonZeroU32;

use super::Sign;
use crate::conntrack::Millis;

/// QEMU repeats its announcement for 800 ms.
const ANNOUNCEMENT_TIME: Millis = 1_500;

/// A running guest's frame may overtake its RARP. So a first frame that is not a DHCP DISCOVER shows a
/// boot only once no RARP has followed for this long.
const OVERTAKING_TIME: Millis = 300;

/// A port's device, as the agent found it when it attached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Device {
    /// Differs from that of the port's earlier devices on this machine, as an interface index does.
    pub id: NonZeroU32,
    /// It has carried no RARP, and no agent has read a frame from it.
    pub is_unused: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Guest {
    /// The host knows of all that it has done.
    #[default]
    Verified,
    /// It has yet to send its first frame on a new device.
    Silent,
    /// It has just booted. The port's recovery, if it needs one, has yet to be told.
    Booted,
    Unverified {
        since: Millis,
    },
}

#[derive(Debug, Default)]
pub struct Attachment {
    /// `None` for an emulated VM.
    device: Option<NonZeroU32>,
    guest: Guest,
    /// Until then a RARP only repeats one that has been dealt with.
    announcing_until: Millis,
    /// It has booted, unless a RARP comes before this time.
    boot_shows_at: Option<Millis>,
}

impl Attachment {
    /// `verified` is the device on which the guest was last verified, perhaps by an earlier process.
    pub fn plug(&mut self, device: Device, verified: Option<NonZeroU32>, now: Millis) {
        let guest = match device {
            Device { is_unused: true, .. } => Guest::Silent,
            Device { id, .. } if Some(id) == verified => Guest::Verified,
            Device { .. } => Guest::Unverified { since: now },
        };
        *self = Self { device: Some(device.id), guest, ..Self::default() };
    }

    pub fn has_device(&self) -> bool {
        self.device.is_some()
    }

    /// Whether a frame other than a RARP can show anything.
    pub fn awaits_guest(&self) -> bool {
        self.guest == Guest::Silent
    }

    /// Takes in a frame from the guest. Returns whether it changed anything.
    pub fn observe(&mut self, sign: Sign, now: Millis) -> bool {
        let before = self.guest;
        self.boot_shows_at.take_if(|_| sign == Sign::Resumed);
        if self.has_device() && matches!(before, Guest::Verified | Guest::Unverified { .. }) {
            // It has not left this device, so a RARP says nothing new.
        } else if before == Guest::Silent && sign == Sign::UsesAddress {
            self.boot_shows_at = Some(now + OVERTAKING_TIME);
            let has_migrated = now < self.announcing_until;
            self.guest =
                if has_migrated { Guest::Verified } else { Guest::Unverified { since: now } };
        } else if sign == Sign::Resumed && now >= self.announcing_until {
            self.guest = Guest::Unverified { since: now };
            self.announcing_until = now + ANNOUNCEMENT_TIME;
        } else if before == Guest::Silent {
            self.guest = if sign == Sign::Resumed { Guest::Verified } else { Guest::Booted };
        }
        self.guest != before
    }

    /// A migration has brought the port's flows, or has found that they must be recovered.
    pub fn migrated(&mut self, now: Millis) {
        self.announcing_until = now + ANNOUNCEMENT_TIME;
        self.verify(now);
    }

    /// The host has learned what the guest did elsewhere up to that time. Returns whether that was needed.
    pub fn verify(&mut self, up_to: Millis) -> bool {
        let is_news = self.unverified_since().is_some_and(|since| since <= up_to);
        if is_news {
            self.guest = Guest::Verified;
        }
        is_news
    }

    /// The guest may be running on another host. If it falls back to this device, no RARP says so.
    pub fn may_have_left(&mut self) {
        self.boot_shows_at = None;
        if matches!(self.guest, Guest::Silent | Guest::Booted) {
            self.guest = Guest::Verified;
        }
    }

    pub fn unverified_since(&self) -> Option<Millis> {
        if let Guest::Unverified { since } = self.guest { Some(since) } else { None }
    }

    pub fn boot_shows_at(&self) -> Option<Millis> {
        self.boot_shows_at
    }

    /// Whether the guest has booted since the last call.
    pub fn take_boot(&mut self, now: Millis) -> bool {
        let is_due = self.boot_shows_at.take_if(|at| *at <= now).is_some();
        let has_booted = self.guest == Guest::Booted || is_due;
        if has_booted {
            self.guest = Guest::Verified;
        }
        has_booted
    }

    /// What to save for the next process, in place of `saved`.
    pub fn verified_device(&self, saved: Option<NonZeroU32>) -> Option<NonZeroU32> {
        match self.guest {
            Guest::Verified | Guest::Booted => self.device.or(saved),
            Guest::Silent | Guest::Unverified { .. } => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Sign::*, *};

    #[test]
    fn a_guest_is_unverified_unless_it_stayed_on_its_device_or_was_seen_to_boot() {
        let [old, new] = [1, 2].map(|id| NonZeroU32::new(id).unwrap());
        let unverified = Guest::Unverified { since: 0 };
        for (id, is_unused, signs, expected) in [
            (old, false, &[SeeksAddress][..], Guest::Verified),
            (old, false, &[Resumed], Guest::Verified),
            (new, false, &[SeeksAddress], unverified),
            (new, true, &[], Guest::Silent),
            (new, true, &[SeeksAddress], Guest::Booted),
            (new, true, &[UsesAddress], unverified),
            (new, true, &[Resumed, SeeksAddress], unverified),
        ] {
            let mut attachment = Attachment::default();
            attachment.plug(Device { id, is_unused }, Some(old), 0);
            signs.iter().for_each(|&sign| _ = attachment.observe(sign, 0));
            assert_eq!(attachment.guest, expected, "{id} {is_unused} {signs:?}");
        }
    }
}
