//! The devices of a host's VMs, and the agent's report of them.

use std::collections::BTreeMap;

use meshgate_datapath::Guest;
use meshgate_model::{ObjectRef, Version};
use meshgate_sync::follow::DeviceReport;
use meshgate_wire::stream::Device;

use crate::checks::status::has_device;

#[derive(Default)]
pub struct HostDevices {
    pub agent: usize,
    ports: BTreeMap<ObjectRef, Version>,
    /// The guests that the datapath was last told of.
    attached: BTreeMap<ObjectRef, Guest>,
    pub report: DeviceReport,
}

impl HostDevices {
    pub fn new(agent: usize) -> Self {
        Self { agent, ..Self::default() }
    }

    pub fn attached(&self, port: ObjectRef) -> Option<Guest> {
        self.attached.get(&port).copied()
    }

    pub fn set_attached(&mut self, port: ObjectRef, guest: Option<Guest>) {
        self.attached.remove(&port);
        self.attached.extend(guest.map(|guest| (port, guest)));
    }

    pub fn set_placement(&mut self, port: ObjectRef, placement: Option<Version>) {
        if placement.is_none() {
            self.attached.remove(&port);
        }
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
