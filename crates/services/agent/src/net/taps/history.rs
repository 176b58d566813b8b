//! Whether a guest can have come to its device with connections, before the agent attached to it.
//!
//! After a reboot the agent may need 1.25 s to learn of its ports, and guests boot meanwhile. So it
//! listens for QEMU's RARP on every device from its start. A guest on a device that had carried nothing
//! by then, and has had no RARP since, has booted there.
//!
//! The kernel covers the time before the first agent of a boot: it counts a frame of a protocol that
//! nothing listens for as dropped, and RARP is one.
//!
//! It also notes when each guest first speaks, so that the time in which a RARP may follow passes meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use meshgate_sync::timing::RELAY_WAIT;
use meshgate_sys::{links::FrameCounts, rarp::RarpWatch, tun};

use crate::folders::LastStart;

/// Beyond this it starts over, and knows only which devices have carried nothing.
const MAX_DEVICES: usize = 65_536;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// After this long a device may have another guest than the one that was heard on it.
const SAMPLE_LIFE: Duration = Duration::from_secs(2);

/// By interface index, when each device was first found to have carried a frame from its guest.
type FirstFrames = Arc<Mutex<BTreeMap<u32, Instant>>>;

pub(super) struct History {
    watch: Option<RarpWatch>,
    /// The interface indexes of the devices whose guests may have connections.
    used: BTreeSet<u32>,
    first_frames: FirstFrames,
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
        let (used, first_frames) = (devices_with_traffic(is_fresh), FirstFrames::default());
        if !matches!(last_start, LastStart::ThisBoot) {
            let first_frames = Arc::clone(&first_frames);
            // Without the thread, boots only take longer to prove.
            drop(thread::Builder::new().spawn(move || note_first_frames(&first_frames)));
        }
        Self { watch, used, first_frames }
    }

    /// How long the device's guest has run at least, if it has only just been heard for the first time.
    pub fn has_run_for(&self, ifindex: u32) -> Option<Duration> {
        let heard_at = *self.first_frames.lock().ok()?.get(&ifindex)?;
        Some(heard_at.elapsed()).filter(|&time| time < SAMPLE_LIFE)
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

fn note_first_frames(first_frames: &FirstFrames) {
    let start = Instant::now();
    while start.elapsed() < RELAY_WAIT {
        let (devices, now) = (devices_with_traffic(|_, _| false), Instant::now());
        if let Ok(mut first_frames) = first_frames.lock() {
            devices.into_iter().for_each(|ifindex| _ = first_frames.entry(ifindex).or_insert(now));
        }
        thread::sleep(SAMPLE_INTERVAL);
    }
}

fn devices_with_traffic(except: impl Fn(&str, FrameCounts) -> bool) -> BTreeSet<u32> {
    let all = FrameCounts::of_all_devices().into_iter();
    let used = all.filter(|(name, counts)| counts.received > 0 && !except(name, *counts));
    used.filter_map(|(name, _)| tun::index(&name)).collect()
}
