//! Passes each host's list of devices on to the API servers. The store is not involved.

use std::collections::BTreeMap;

use meshgate_model::HostId;
use meshgate_wire::stream::Devices;

/// The lists that one API server has been sent.
#[derive(Clone, Debug, Default)]
pub(super) struct SentDevices(BTreeMap<HostId, Devices>);

impl SentDevices {
    /// Returns what to send, if the server does not have this list yet.
    pub fn update(&mut self, host: HostId, devices: &Devices) -> Option<(HostId, Devices)> {
        if self.0.get(&host).is_some_and(|sent| sent.is_clone_of(devices)) {
            return None;
        }
        self.0.insert(host, devices.clone());
        Some((host, devices.clone()))
    }

    /// An API server drops the list of a host that has gone, so it must be sent again.
    pub fn forget(&mut self, host: HostId) {
        self.0.remove(&host);
    }
}
