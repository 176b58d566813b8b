//! The devices of a host's VMs, and the agent's report of them.

use std::collections::BTreeSet;

use meshgate_model::ObjectRef;
use meshgate_sync::follow::DeviceReport;
use meshgate_wire::stream::Device;

use crate::checks::status::has_device;

#[derive(Default)]
pub struct HostDevices {
    agent: usize,
    ports: BTreeSet<ObjectRef>,
    pub report: DeviceReport,
}

impl HostDevices {
    pub fn new(agent: usize) -> Self {
        Self { agent, ..Self::default() }
    }

    pub fn set_present(&mut self, port: ObjectRef, present: bool) {
        if present && has_device(port, self.agent) {
            self.ports.insert(port);
        } else {
            self.ports.remove(&port);
        }
        let device = |&port| Device { port, carrier: true, ..Device::default() };
        self.report.set(self.ports.iter().map(device).collect::<Vec<_>>().into());
    }
}
