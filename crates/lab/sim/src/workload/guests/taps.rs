//! A VM's devices. Its hypervisor makes a new one each time that it boots or arrives on a host.

use std::{collections::BTreeMap, num::NonZeroU32};

use meshgate_datapath::Device;

/// What has happened on a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// The guest has booted on it, and has sent nothing that an agent could have missed.
    Booted,
    /// A running guest has come. Any frame but its RARP means that the agent has missed the RARP.
    Resumed,
    /// A running guest has come, and its first frames may overtake its RARP.
    Unannounced,
    Used,
}

#[derive(Debug, Default)]
pub struct Taps {
    made: u32,
    by_host: BTreeMap<usize, (u32, Use)>,
}

impl Taps {
    pub fn make(&mut self, host: usize, state: Use) {
        self.made += 1;
        self.by_host.insert(host, (self.made, state));
    }

    pub fn state(&self, host: usize) -> Option<Use> {
        self.by_host.get(&host).map(|&(_, state)| state)
    }

    /// As an agent would find it now.
    pub fn find(&self, host: usize, is_announcing: bool) -> Option<Device> {
        let &(id, state) = self.by_host.get(&host)?;
        let is_unused = match state {
            Use::Booted | Use::Unannounced => true,
            Use::Resumed => is_announcing,
            Use::Used => false,
        };
        // The agent fills this in, from `Io::marked_devices`.
        Some(Device { id: NonZeroU32::new(id)?, is_unused, is_marked: false })
    }

    /// The same, just before the guest sends a frame.
    pub fn send(&mut self, host: usize, is_announcing: bool) -> Option<Device> {
        let device = self.find(host, is_announcing);
        self.by_host.entry(host).and_modify(|(_, state)| *state = Use::Used);
        device
    }
}
