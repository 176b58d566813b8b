//! When an agent tells its relay about its devices.

use meshgate_wire::stream::{Devices, FromAgent};

/// A host's latest list of devices. A relay forgets it with the stream, so each stream gets it anew.
#[derive(Debug, Default)]
pub struct DeviceReport {
    devices: Option<Devices>,
    is_sent: bool,
}

impl DeviceReport {
    /// These are the host's devices now.
    pub fn set(&mut self, devices: Devices) {
        self.is_sent &= self.devices.as_ref() == Some(&devices);
        self.devices = Some(devices);
    }

    /// The agent has opened another stream.
    pub fn on_new_stream(&mut self) {
        self.is_sent = false;
    }

    /// The message to send, if the relay lacks the list. Call it only when the stream can take it.
    pub fn poll(&mut self) -> Option<FromAgent> {
        let devices = self.devices.as_ref().filter(|_| !self.is_sent)?;
        self.is_sent = true;
        Some(FromAgent::Devices(devices.clone()))
    }
}
