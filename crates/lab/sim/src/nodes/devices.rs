//! The devices of a host's VMs, and the agent's report of them.

use std::{collections::BTreeMap, num::NonZeroU32};

use meshgate_model::{ObjectRef, Version};
use meshgate_sync::follow::DeviceReport;
use meshgate_wire::stream::Device;

use crate::checks::status::has_device;

#[derive(Default)]
pub struct HostDevices {
    agent: usize,
    ports: BTreeMap<ObjectRef, Version>,
    /// Each port that is placed here, and the device that the datapath was last told of.
    attached: BTreeMap<ObjectRef, Option<NonZeroU32>>,
    pub report: DeviceReport,
}

pub enum Attach {
    Now,
    Already,
    /// The agent does not know of the port.
    NotYet,
}

impl HostDevices {
    pub fn new(agent: usize) -> Self {
        Self { agent, ..Self::default() }
    }

    /// The agent notices a device as late as it can, which is just before it reads a frame.
    pub fn attach(&mut self, port: ObjectRef, device: meshgate_datapath::Device) -> Attach {
        match self.attached.get_mut(&port).map(|known| known.replace(device.id)) {
            None => Attach::NotYet,
            Some(known) if known == Some(device.id) => Attach::Already,
            Some(_) => Attach::Now,
        }
    }

    pub fn attached(&self, port: ObjectRef) -> Option<NonZeroU32> {
        *self.attached.get(&port)?
    }

    pub fn set_placement(&mut self, port: ObjectRef, placement: Option<Version>) {
        if placement.is_some() {
            self.attached.entry(port).or_default();
        } else {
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
