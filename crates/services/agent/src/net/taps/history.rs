//! Whether a guest can have come to its device with connections, before the agent attached to it.
//!
//! After a reboot the agent may need 1.5 s to learn of its ports, and guests boot meanwhile. So it
//! listens for QEMU's RARP on every device from its start. A guest on a device that had carried nothing
//! by then, and has had no RARP since, has booted there.

use std::collections::BTreeSet;

use meshgate_sys::{links::FrameCounts, rarp::RarpWatch, tun};

/// Beyond this it starts over, and knows only which devices have carried nothing.
const MAX_DEVICES: usize = 65_536;

pub(super) struct History {
    watch: Option<RarpWatch>,
    /// The interface indexes of the devices whose guests may have connections.
    used: BTreeSet<u32>,
}

impl History {
    pub fn start() -> Self {
        // In this order, so that each RARP is either counted or heard.
        let watch = RarpWatch::open().ok();
        Self { watch, used: devices_with_traffic() }
    }

    /// Call it once the agent has attached. From then on the device counts as used.
    pub fn take_unused(&mut self, ifindex: u32, counts: FrameCounts) -> bool {
        let Some(watch) = &self.watch else { return false };
        match watch.take(MAX_DEVICES.saturating_sub(self.used.len())) {
            Some(announced) => self.used.extend(announced),
            None => self.used = devices_with_traffic(),
        }
        // No socket hears what a TAP drops while it is down.
        self.used.insert(ifindex) && counts.dropped == 0
    }
}

fn devices_with_traffic() -> BTreeSet<u32> {
    let all = FrameCounts::of_all_devices().into_iter();
    all.filter(|(_, counts)| counts.received > 0)
        .filter_map(|(name, _)| tun::index(&name))
        .collect()
}
