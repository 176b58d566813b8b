//! Which of a host's ports have their devices. Agents tell relays, and relays tell API servers.

use std::collections::BTreeMap;
use std::sync::Arc;

pub use meshgate_model::proxy::ProxyReport;
use meshgate_model::{HostId, ObjectRef, Version};
use meshgate_schema::{Error, Proto, Raw, Schema, Value};

use super::{put_message, take_message};

/// A relay keeps this many devices per host. Any further ports of that host read `DOWN`.
pub const MAX_DEVICES: usize = 16_384;

/// The device of a port that is bound to a host, or prepared for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Device {
    /// Whose.
    #[schema(1)]
    pub port: ObjectRef,
    /// The kernel's interface index, which tells a device that was made again from the one before.
    /// It is zero for an emulated VM.
    #[schema(2)]
    pub ifindex: u32,
    /// Whether a VM is at the other end. A TAP has no carrier until a hypervisor opens it.
    #[schema(3)]
    pub carrier: bool,
    /// When the agent found it in this state, in seconds since 1970. Zero for an emulated VM.
    #[schema(4)]
    pub since: u64,
    /// The port's [`placement`](meshgate_model::Port::placement) in the host's config.
    #[schema(5)]
    pub placement: Version,
    /// The generation of a prepared move, if the guest is known to run on this host during it: it has
    /// come here, or has come back after the freeze. An old host that has forgotten whether it was frozen gives
    /// the move's [rollback generation](meshgate_model::Binding::rollback_generation) instead.
    #[schema(6)]
    pub has_guest_during: Option<meshgate_model::Generation>,
    /// The host has seen it made, or its carrier change, since it learnt of that placement.
    #[schema(7)]
    pub has_started_anew: bool,
    /// The host does not carry the port's provider network, as when that is [in doubt](meshgate_model::Network::is_in_doubt).
    #[schema(8)]
    pub is_cut_off: bool,
    /// The host has taken it over from Neutron, and its config [lacks that](meshgate_model::PortDetail::is_switched).
    #[schema(9)]
    pub is_newly_switched: bool,
}

/// Makes a host's lists, and remembers from one to the next which devices [have started
/// anew](Device::has_started_anew). An API server that was dead has not seen the earlier lists.
#[derive(Debug, Default)]
pub struct Starts {
    last: BTreeMap<ObjectRef, (Version, Option<Device>)>,
}

/// What [`Starts`] remembers.
#[derive(Debug, Default, Schema)]
#[schema(skip_unknown)]
struct StartsNote {
    #[schema(1)]
    placements: Vec<(ObjectRef, Version)>,
    #[schema(2)]
    devices: Vec<Device>,
}

impl Starts {
    /// All that it remembers, for the agent's next start. An older copy only knows less.
    pub fn to_bytes(&self) -> Vec<u8> {
        let placements = self.last.iter().map(|(&port, &(at, _))| (port, at)).collect();
        let devices = self.last.values().filter_map(|(_, device)| *device).collect();
        let mut bytes = Vec::new();
        put_message(&mut bytes, &StartsNote { placements, devices });
        bytes
    }

    /// It remembers nothing if they are cut short.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (StartsNote { placements, devices }, _) =
            take_message(bytes, bytes.len()).ok().flatten().unwrap_or_default();
        let without = placements.into_iter().map(|(port, at)| (port, (at, None)));
        let with = devices.into_iter().map(|it| (it.port, (it.placement, Some(it))));
        let mut last = BTreeMap::from_iter(without);
        last.extend(with);
        Self { last }
    }

    /// Takes every port that is placed on the host, with its placement and its device.
    pub fn list(
        &mut self,
        placed: impl IntoIterator<Item = (ObjectRef, Version, Option<Device>)>,
    ) -> Devices {
        let before = std::mem::take(&mut self.last);
        for (port, placement, device) in placed {
            let was = before.get(&port).filter(|(at, _)| *at == placement).map(|(_, was)| was);
            let device = device.map(|now| {
                let is_same = |was: Device| {
                    !was.has_started_anew
                        && (was.ifindex, was.carrier) == (now.ifindex, now.carrier)
                };
                let has_started_anew = was.is_some_and(|was| !was.is_some_and(is_same));
                Device { placement, has_started_anew, ..now }
            });
            self.last.insert(port, (placement, device));
        }
        Vec::from_iter(self.last.values().filter_map(|(_, device)| *device)).into()
    }
}

/// All the devices of one host, sorted by port. A clone is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Devices {
    all: Arc<[Device]>,
    /// libvirt runs on the host without the hook, so a guest that started there would have no NAT.
    pub hook_missing: bool,
    /// The physical networks that the host has been given a device for, each with that device's name.
    pub physical_networks: Arc<[(String, String)]>,
    /// The gateway that the host would have sent to when it made the list.
    pub gateway: Option<HostId>,
    /// Its load balancers' proxies. `None` while it cannot run any.
    pub proxies: Option<Arc<[ProxyReport]>>,
}

impl Devices {
    /// What it says of the proxy on this port.
    pub fn proxy(&self, port: ObjectRef) -> Option<&ProxyReport> {
        self.proxies.as_ref()?.iter().find(|it| it.port == port)
    }

    /// The device of this port.
    pub fn get(&self, port: ObjectRef) -> Option<&Device> {
        self.all.get(self.all.binary_search_by_key(&port, |device| device.port).ok()?)
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = &Device> {
        self.all.iter()
    }

    /// Whether one is a clone of the other, which is quicker to tell than equality.
    pub fn is_clone_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.all, &other.all)
            && self.hook_missing == other.hook_missing
            && self.physical_networks == other.physical_networks
            && self.gateway == other.gateway
            && self.proxies == other.proxies
    }
}

impl From<Vec<Device>> for Devices {
    fn from(mut devices: Vec<Device>) -> Self {
        devices.sort_by_key(|device| device.port);
        devices.dedup_by_key(|device| device.port);
        devices.truncate(MAX_DEVICES);
        Self { all: devices.into(), ..Self::default() }
    }
}

/// The form in which [`Devices`] are sent.
#[derive(Default, Schema)]
#[schema(skip_unknown)]
struct DeviceList {
    #[schema(1)]
    devices: Vec<Device>,
    #[schema(2)]
    hook_missing: bool,
    #[schema(3)]
    physical_networks: Vec<(String, String)>,
    #[schema(4)]
    gateway: Option<HostId>,
    #[schema(10)]
    runs_proxies: bool,
    #[schema(11)]
    proxies: Vec<ProxyReport>,
}

impl Value<'_> for Devices {
    fn put(&self, number: u32, out: &mut Vec<u8>) {
        DeviceList {
            devices: self.all.to_vec(),
            hook_missing: self.hook_missing,
            physical_networks: self.physical_networks.to_vec(),
            gateway: self.gateway,
            runs_proxies: self.proxies.is_some(),
            proxies: self.proxies.as_deref().unwrap_or_default().to_vec(),
        }
        .put(number, out);
    }

    fn take(raw: Raw<'_>) -> Result<Self, Error> {
        let DeviceList { devices, hook_missing, physical_networks, gateway, runs_proxies, proxies } =
            DeviceList::take(raw)?;
        let physical_networks = physical_networks.into();
        let proxies = runs_proxies.then(|| proxies.into());
        Ok(Self { hook_missing, physical_networks, gateway, proxies, ..devices.into() })
    }

    fn describe(proto: &mut Proto) -> String {
        DeviceList::describe(proto)
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Id, TenantId};
    use meshgate_schema::Message;

    use super::*;

    #[test]
    fn whatever_a_peer_sends_is_sorted_and_bounded() {
        let port = |id| ObjectRef { tenant: TenantId(1), id: Id(id) };
        let ids = (0..2 * MAX_DEVICES as u64).rev().chain([7]);
        let sent: Vec<_> = ids.map(|id| Device { port: port(id), ..Device::default() }).collect();
        let sent = DeviceList { devices: sent, ..DeviceList::default() }.encode();
        let devices = Devices::take(Raw::Bytes(&sent)).unwrap();
        assert_eq!(devices.iter().count(), MAX_DEVICES);
        assert!((0..MAX_DEVICES as u64).all(|id| devices.get(port(id)).is_some()));
    }
}
