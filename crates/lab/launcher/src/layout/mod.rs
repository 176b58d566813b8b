//! Where every process of a cluster runs, and on which ports.

mod ids;
mod machine;
mod shares;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

pub use ids::{ProcessId, Role};
pub use machine::{Loopback, Machine, PortRange};

const HOSTS_PER_RELAY: usize = 500;
/// A store member listens for clients, etcd's peers and other supervisors.
pub(crate) const STORE_PORTS: u16 = 3;

/// How many processes of each role a cluster has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field counts what it names")]
pub struct Shape {
    pub hosts: usize,
    pub gateways: usize,
    pub store_replicas: usize,
    pub api_servers: usize,
    pub relays: usize,
    /// The processes of each role are dealt to the zones in turn.
    #[serde(default)]
    pub zones: Option<NonZeroUsize>,
    /// How many machines run nothing but the control plane. `None` decides by their number.
    pub control_machines: Option<usize>,
}

impl Shape {
    /// A fleet of this size, with the usual number of API servers and relays.
    pub fn new(hosts: usize, gateways: usize, store_replicas: usize) -> Self {
        let relays = hosts.div_ceil(HOSTS_PER_RELAY).clamp(2, 32);
        let (zones, control_machines) = (None, None);
        Self { hosts, gateways, store_replicas, api_servers: 2, relays, zones, control_machines }
    }

    /// The same fleet in so many zones, each with as many API servers and relays as the others.
    pub fn in_zones(self, zones: usize) -> Self {
        let [api_servers, relays] =
            [self.api_servers, self.relays].map(|count| count.next_multiple_of(zones));
        Self { api_servers, relays, zones: NonZeroUsize::new(zones).filter(|_| zones > 1), ..self }
    }

    /// The name of a process's zone.
    pub fn zone_of(&self, id: ProcessId) -> Option<String> {
        self.zones.map(|zones| format!("zone-{}", id.index % zones))
    }

    /// The number of processes with this role.
    pub fn count(&self, role: Role) -> usize {
        match role {
            Role::Store => self.store_replicas,
            Role::Api => self.api_servers,
            Role::Relay => self.relays,
            Role::Gateway => self.gateways,
            Role::Host => self.hosts,
        }
    }
}

/// Where one process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The process.
    pub id: ProcessId,
    /// The index of its machine.
    pub machine: usize,
    /// What it listens on. For an agent, its tunnel.
    pub address: SocketAddr,
}

impl Place {
    /// A host's VM socket, or a gateway's outside socket.
    pub fn edge(&self) -> SocketAddr {
        self.offset(1)
    }

    /// Where it serves `/metrics`. An agent has that TCP port and its edge under one number.
    pub fn metrics(&self) -> SocketAddr {
        self.offset(ports_of(self.id.role) - 1)
    }

    /// Where a store member's etcd serves its own `/metrics`.
    pub(crate) fn etcd_metrics(&self) -> SocketAddr {
        self.offset(2 * STORE_PORTS)
    }

    /// Where the pass-through in front of a store member or relay listens, if there is one.
    pub(crate) fn front(&self) -> SocketAddr {
        self.offset(self.listeners())
    }

    /// How many consecutive ports it serves the control plane on.
    pub(crate) fn listeners(&self) -> u16 {
        if self.id.role == Role::Store { STORE_PORTS } else { 1 }
    }

    fn offset(&self, ports: u16) -> SocketAddr {
        SocketAddr::new(self.address.ip(), self.address.port() + ports)
    }
}

fn ports_of(role: Role) -> u16 {
    match role {
        Role::Store => 2 * STORE_PORTS + 2,
        Role::Relay => 3,
        Role::Api | Role::Gateway | Role::Host => 2,
    }
}

/// The place of every process. The same inputs give the same layout on every machine.
#[derive(Clone, Debug)]
pub struct Layout {
    shape: Shape,
    machines: Vec<Machine>,
    ports: PortRange,
    /// Sorted by id.
    places: Vec<Place>,
}

impl Layout {
    /// How many ports at the bottom of the range are left to the lab's own sockets.
    pub const LAB_PORTS: u16 = 40;

    /// Puts the control plane on the first few machines, and nothing else there if the machines
    /// are enough. Spreads the gateways over the others, and shares out the hosts by the weight
    /// that is left.
    pub fn plan(shape: &Shape, machines: &[Machine], ports: PortRange) -> Result<Self> {
        Self::plan_for_loads(shape, machines, ports, None, &vec![1.0; machines.len()])
    }

    /// The same, but with a load for each host it is the loads that are shared out by weight,
    /// and not the numbers of hosts. A machine whose capacity is below 1 gets only that much of its
    /// share, and no gateway.
    pub fn plan_for_loads(
        shape: &Shape,
        machines: &[Machine],
        ports: PortRange,
        loads: Option<&[u32]>,
        capacities: &[f64],
    ) -> Result<Self> {
        check(shape, machines)?;
        ensure!(capacities.len() == machines.len(), "each machine needs a capacity");
        ensure!(loads.is_none_or(|loads| loads.len() == shape.hosts), "each host needs a load");
        let ids =
            Role::ALL.iter().flat_map(|&role| (0..shape.count(role)).map(move |i| role.at(i)));
        let usable = u32::from(ports.first) + u32::from(Self::LAB_PORTS)..u32::from(ports.last) + 1;
        let mut free = vec![usable; machines.len()];
        let mut places = Vec::new();
        for (id, machine) in ids.zip(shares::assign(shape, machines, loads, capacities)) {
            let ip = machines[machine].address;
            let Some(port) = take_ports(&mut free[machine], id.role) else {
                bail!("ports {ports} are too few for {id} on {ip}; widen the range or add machines")
            };
            places.push(Place { id, machine, address: SocketAddr::new(ip, port) });
        }
        Ok(Self { shape: *shape, machines: machines.to_vec(), ports, places })
    }

    /// The number of processes of each role.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The machines.
    pub fn machines(&self) -> &[Machine] {
        &self.machines
    }

    /// Every process's place, the control plane's first.
    pub fn places(&self) -> &[Place] {
        &self.places
    }

    /// The places of one role, by index.
    pub fn of_role(&self, role: Role) -> &[Place] {
        let start = self.places.partition_point(|place| place.id.role < role);
        &self.places[start..start + self.shape.count(role)]
    }

    /// One process's place.
    pub fn place(&self, id: ProcessId) -> Option<&Place> {
        self.of_role(id.role).get(id.index)
    }

    /// The places on one machine.
    pub fn on_machine(&self, machine: usize) -> impl Iterator<Item = &Place> {
        self.places.iter().filter(move |place| place.machine == machine)
    }

    /// Where a host's proxy serves `/metrics`: below the ports of the agents on its machine.
    pub fn proxy_metrics(&self, host: &Place) -> Option<SocketAddr> {
        let (agents, control): (Vec<&Place>, Vec<&Place>) =
            self.on_machine(host.machine).partition(|place| place.id.role.is_agent());
        let lowest = agents.iter().map(|place| place.address.port()).min()?;
        let nth = agents.iter().position(|place| place.id == host.id)?;
        let port = lowest.checked_sub(u16::try_from(nth + 1).ok()?)?;
        let lab_end = self.ports.first + Self::LAB_PORTS;
        let ends = control.iter().map(|place| place.address.port() + ports_of(place.id.role));
        (ends.fold(lab_end, u16::max) <= port).then(|| SocketAddr::new(host.address.ip(), port))
    }

    /// The `nth` of a machine's [`LAB_PORTS`](Self::LAB_PORTS).
    pub fn lab_address(&self, machine: usize, nth: u16) -> Option<SocketAddr> {
        let ip = self.machines.get(machine)?.address;
        let port = self.ports.first.checked_add(nth).filter(|_| nth < Self::LAB_PORTS)?;
        Some(SocketAddr::new(ip, port))
    }
}

fn check(shape: &Shape, machines: &[Machine]) -> Result<()> {
    ensure!(!machines.is_empty(), "a cluster needs at least one machine");
    ensure!(machines.iter().all(|machine| machine.weight > 0), "a machine's weight must not be 0");
    let mut addresses: Vec<_> = machines.iter().map(|machine| machine.address).collect();
    addresses.sort();
    if let Some(pair) = addresses.windows(2).find(|pair| pair[0] == pair[1]) {
        bail!("{} is in the list of machines twice", pair[0]);
    }
    for role in [Role::Store, Role::Api, Role::Relay] {
        ensure!(shape.count(role) > 0, "a cluster needs at least one {}", role.name());
    }
    let reserved = shape.control_machines.unwrap_or_default();
    ensure!(reserved < machines.len(), "{reserved} control machines leave none for the hosts");
    let most = machines.len() << u16::BITS;
    ensure!(Role::ALL.iter().all(|&role| shape.count(role) <= most), "too many processes");
    Ok(())
}

/// Agents count down from the top, so a cluster that grows moves no existing tunnel.
fn take_ports(free: &mut Range<u32>, role: Role) -> Option<u16> {
    let count = u32::from(ports_of(role));
    if free.len() < count as usize {
        return None;
    }
    if role.is_agent() {
        free.end -= count;
        free.end.try_into().ok()
    } else {
        free.start += count;
        (free.start - count).try_into().ok()
    }
}

#[cfg(test)]
mod tests;
