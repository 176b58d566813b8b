//! The devices of a host's VMs, and the agent's report of them.

use std::{collections::BTreeMap, num::NonZeroU32};

use meshgate_datapath::Guest;
use meshgate_model::{ObjectRef, Version};
use meshgate_sync::follow::DeviceReport;
use meshgate_wire::stream::Device;

use crate::checks::status::has_device;

#[derive(Default)]
pub struct HostDevices {
    pub agent: usize,
    ports: BTreeMap<ObjectRef, Version>,
    /// The device that each port's frames go to, or went to last.
    open: BTreeMap<ObjectRef, NonZeroU32>,
    /// The guests that the datapath has been told of, since their ports were last placed here.
    attached: BTreeMap<ObjectRef, Guest>,
    pub report: DeviceReport,
    pub doors: meshgate_testkit::Doors,
}

impl HostDevices {
    pub fn new(agent: usize) -> Self {
        Self { agent, ..Self::default() }
    }

    pub fn open_device(&self, port: ObjectRef) -> Option<NonZeroU32> {
        self.open.get(&port).copied()
    }

    pub fn is_attached(&self, port: ObjectRef, guest: Guest) -> bool {
        self.attached.get(&port) == Some(&guest)
    }

    pub fn attach(&mut self, port: ObjectRef, guest: Guest) {
        self.open.insert(port, guest.device);
        self.attached.insert(port, guest);
    }

    /// Returns whether the port has ever had a guest.
    pub fn detach(&mut self, port: ObjectRef) -> bool {
        self.attached.remove(&port);
        self.open.contains_key(&port)
    }

    pub fn set_placement(&mut self, port: ObjectRef, placement: Option<Version>) {
        self.attached.remove(&port);
        if let Some(placement) = placement.filter(|_| has_device(port, self.agent)) {
            self.ports.insert(port, placement);
        } else {
            self.ports.remove(&port);
        }
        let device =
            |(&port, &placement)| Device { port, placement, carrier: true, ..Device::default() };
        self.report.set(self.ports.iter().map(device).collect::<Vec<_>>().into());
    }
}
