//! Whether a guest can have come to its device with connections, before the agent attached to it.
//!
//! After a reboot the agent may need 1.25 s to learn of its ports, and guests boot meanwhile. So it
//! listens for QEMU's RARP on every device from its start. A guest on a device that had carried nothing
//! by then, and has had no RARP since, has booted there.
//!
//! The kernel covers the time before the first agent of a boot: it counts a frame of a protocol that
//! nothing listens for as dropped, and RARP is one.

use std::collections::BTreeSet;

use meshgate_sys::{links::FrameCounts, rarp::RarpWatch, tun};

use crate::folders::LastStart;

/// Beyond this it starts over, and knows only which devices have carried nothing.
const MAX_DEVICES: usize = 65_536;

pub(super) struct History {
    watch: Option<RarpWatch>,
    /// The interface indexes of the devices whose guests may have connections.
    used: BTreeSet<u32>,
}

impl History {
    pub fn start(last_start: LastStart) -> Self {
        let listeners = RarpWatch::listeners();
        // Before the counts are read, so that each RARP is either counted or heard.
        let watch = RarpWatch::open().ok();
        let is_fresh = |name: &str, counts: FrameCounts| {
            let is_unserved = match last_start {
                LastStart::ThisBoot => false,
                LastStart::EarlierBoot => true,
                LastStart::Unknown => counts.sent == 0,
            };
            let is_elsewhere =
                |device: &Option<String>| device.as_ref().is_some_and(|it| it != name);
            is_unserved && listeners.iter().all(is_elsewhere)
        };
        Self { watch, used: devices_with_traffic(is_fresh) }
    }

    /// Call it once the agent has attached. From then on the device counts as used.
    pub fn take_unused(&mut self, ifindex: u32, counts: FrameCounts) -> bool {
        let Some(watch) = &self.watch else { return false };
        match watch.take(MAX_DEVICES.saturating_sub(self.used.len())) {
            Some(announced) => self.used.extend(announced),
            None => self.used = devices_with_traffic(|_, _| false),
        }
        // That is a RARP from before the start, or one that came while the TAP was down.
        self.used.insert(ifindex) && counts.dropped == 0
    }
}

fn devices_with_traffic(except: impl Fn(&str, FrameCounts) -> bool) -> BTreeSet<u32> {
    let all = FrameCounts::of_all_devices().into_iter();
    let used = all.filter(|(name, counts)| counts.received > 0 && !except(name, *counts));
    used.filter_map(|(name, _)| tun::index(&name)).collect()
}
