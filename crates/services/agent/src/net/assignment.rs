//! Which worker reads a port's packets.
//!
//! A hash of the port chooses, alike for its device and for its packets from the tunnel, so that a guest's
//! answer finds its worker awake. A worker that is full gives work to one that is idle. That may reorder a few
//! packets, and nothing else depends on it, since any worker can handle any packet.

use std::{collections::BTreeMap, io, net::UdpSocket, sync::Arc, time::Duration};

use meshgate_model::{HostRole, ObjectRef};
use meshgate_sys::udp::Steering;
use meshgate_wire::tunnel::{CONTROL_BIT, DESTINATION_KEY_AT, SOURCE_KEY_AT};

/// The shares of a core above which a worker gives work away, and below which it takes some.
const FULL_SHARE: f32 = 0.75;
const IDLE_SHARE: f32 = 0.25;

/// A worker that has not reported for this long is asleep.
const REPORT_LIFE: Duration = Duration::from_millis(250);

/// The kernel compares every datagram with each of these. One more puts them all back.
const MAX_MOVED_PORTS: usize = 128;

/// One of the packets that a worker has read.
#[derive(Clone, Copy)]
pub struct Sample {
    pub port: ObjectRef,
    pub is_from_device: bool,
}

pub struct Assignment {
    steering: Steering,
    /// Any of the tunnel's.
    socket: Arc<UdpSocket>,
    /// The ports whose packets from the tunnel do not go by the hash.
    moved: BTreeMap<ObjectRef, u8>,
    /// Each worker's share of a core, and when it said so.
    shares: Vec<(f32, Duration)>,
    /// When a worker last said that it was not idle.
    busy_at: Duration,
}

/// The worker that a port has unless it was moved.
pub fn home_of(port: ObjectRef, workers: usize) -> u8 {
    Steering::queue_of(key_of(port), workers as u8)
}

fn key_of(port: ObjectRef) -> [u32; 2] {
    [port.tenant.0 as u32, port.id.0 as u32]
}

impl Assignment {
    pub fn start(role: HostRole, workers: usize, socket: Arc<UdpSocket>) -> io::Result<Self> {
        let key_at = if role == HostRole::Host { DESTINATION_KEY_AT } else { SOURCE_KEY_AT };
        let steering = Steering {
            queues: workers as u8,
            marked_queue: workers as u8,
            key_at,
            mark: CONTROL_BIT,
        };
        let (moved, shares) = (BTreeMap::new(), vec![Default::default(); workers]);
        let assignment = Self { steering, socket, moved, shares, busy_at: Duration::ZERO };
        assignment.steer().map(|()| assignment)
    }

    /// Has the hash choose among the first so many workers, for every port.
    pub fn use_workers(&mut self, count: u8) -> io::Result<()> {
        (self.steering.queues, self.shares) = (count, vec![Default::default(); count.into()]);
        self.moved.clear();
        self.steer()
    }

    /// How many are in use.
    pub fn workers(&self) -> usize {
        self.shares.len()
    }

    /// Takes a worker's report of its load. Returns the ports whose devices must go to another worker.
    pub fn balance(
        &mut self,
        (worker, share): (u8, f32),
        samples: &[Sample],
        now: Duration,
    ) -> Vec<(ObjectRef, u8)> {
        let Some(own) = self.shares.get_mut(usize::from(worker)) else { return Vec::new() };
        *own = (share, now);
        let is_idle = |&(share, at): &(f32, Duration)| share < IDLE_SHARE || now > at + REPORT_LIFE;
        let (workers, idle) = (self.shares.len(), self.shares.iter().rposition(is_idle));
        if share >= IDLE_SHARE {
            self.busy_at = now;
        }
        let is_over = !self.moved.is_empty() && now > self.busy_at + REPORT_LIFE;
        let devices = if is_over || self.moved.len() == MAX_MOVED_PORTS {
            let moved = std::mem::take(&mut self.moved).into_keys();
            moved.map(|port| (port, home_of(port, workers))).collect()
        } else if let Some(idle) = idle.filter(|_| share > FULL_SHARE)
            && let Some((port, with_device)) = spare_work(samples)
        {
            self.shares[idle] = (FULL_SHARE, now);
            self.moved.insert(port, idle as u8);
            Vec::from_iter(with_device.then_some((port, idle as u8)))
        } else {
            return Vec::new();
        };
        if let Err(error) = self.steer() {
            tracing::debug!(%error, "cannot give a port's packets to another worker");
        }
        devices
    }

    fn steer(&self) -> io::Result<()> {
        let moved = self.moved.iter().map(|(&port, &worker)| (key_of(port), worker));
        self.steering.attach(moved, &self.socket)
    }
}

/// The second busiest port, with its device. Or else the only one's packets from the tunnel, if its device is read too.
fn spare_work(samples: &[Sample]) -> Option<(ObjectRef, bool)> {
    let mut counts = BTreeMap::<_, [usize; 2]>::new();
    for sample in samples {
        counts.entry(sample.port).or_default()[usize::from(sample.is_from_device)] += 1;
    }
    let is_notable = |count: usize| count * 10 > samples.len();
    let mut ports = Vec::from_iter(counts.into_iter().filter(|(_, [a, b])| is_notable(a + b)));
    ports.sort_by_key(|(_, [a, b])| a + b);
    match ports[..] {
        [.., (port, [_, from_device]), _] => Some((port, from_device > 0)),
        [(port, ways)] => ways.into_iter().all(is_notable).then_some((port, false)),
        // Many ports share the load, as on a gateway, where the hash spreads them well enough.
        [] => None,
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::Id;
    use meshgate_sys::udp;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn port(id: u64) -> ObjectRef {
        ObjectRef { id: Id(id), ..ObjectRef::default() }
    }

    fn samples(of: &[(u64, bool, usize)]) -> Vec<Sample> {
        let some =
            |&(id, is_from_device, count)| vec![Sample { port: port(id), is_from_device }; count];
        of.iter().flat_map(some).collect()
    }

    #[test]
    fn a_full_worker_gives_away_a_port_and_then_a_direction_until_all_are_idle() {
        let first = udp::bind(([127, 0, 0, 1], 0).into(), 1 << 16).unwrap();
        let socket = Arc::new(udp::bind_beside(&first, 1 << 16).unwrap());
        let mut it = Assignment::start(HostRole::Host, 3, socket).unwrap();
        let two = samples(&[(1, true, 50), (2, true, 30), (3, true, 1)]);
        assert_eq!(it.balance((0, 0.5), &two, SECOND), [], "it is not full");
        assert_eq!(it.balance((0, 1.0), &two, SECOND), [(port(2), 2)]);
        it.balance((0, 1.0), &samples(&[(1, false, 50)]), SECOND);
        assert_eq!(it.moved.len(), 1, "one flood would only fill another worker");
        assert_eq!(it.balance((0, 1.0), &samples(&[(1, true, 50), (1, false, 50)]), SECOND), []);
        assert_eq!(it.moved, [(port(1), 1), (port(2), 2)].into());
        assert_eq!(it.balance((0, 1.0), &two, SECOND), [], "no worker is idle");
        let homes = [1, 2].map(|id| (port(id), home_of(port(id), 3)));
        assert_eq!(it.balance((0, 0.1), &two, 2 * SECOND), homes);
    }
}
