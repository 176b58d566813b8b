//! Someone on the underlay who sends tunnel packets again: as they were, and with one bit changed.
//! If an agent takes either, a VM gets a frame twice, and the oracle reports that.
//!
//! The bit is anywhere in the packet's first bytes, so this knows nothing of the tunnel's format.
//! Some changes raise the sequence number, and then only the tag stands in the way.

use std::{
    net::{SocketAddr, UdpSocket},
    path::PathBuf,
    thread,
    time::{Instant, SystemTime},
};

use meshgate_guests::Capture;
use meshgate_launcher::Cluster;
use meshgate_workload::{FaultKind, Micros, SECOND, spec::Disk};
use rand::Rng;

use crate::{clock::Clock, site::Site};

/// The whole fleet looks at one agent's capture this often.
const PERIOD: Micros = SECOND / 20;
const FORGERIES_PER_PACKET: usize = 8;
const HEADER_BYTES: usize = 96;
/// Only packets of this second and the last are sent again.
const AGE: Micros = 2 * SECOND;

pub(super) struct Attacker {
    captures: Vec<(PathBuf, Capture)>,
}

impl Attacker {
    pub fn new(site: &Site, cluster: &Cluster) -> Self {
        let paths =
            site.own_agents().filter_map(|(_, id)| cluster.launch(id)?.tunnel_capture.clone());
        Self { captures: paths.map(|path| (path, Capture::default())).collect() }
    }

    /// Returns how many packets it sent. This blocks.
    pub fn run(mut self, site: &Site, clock: Clock) -> u64 {
        let own = SocketAddr::new(site.layout.machines()[site.machine].address, 0);
        let Some(socket) = UdpSocket::bind(own).ok().filter(|_| !self.captures.is_empty()) else {
            return 0;
        };
        let (random, mut sent) = (&mut rand::rng(), 0);
        let first = PERIOD * site.machine as Micros;
        for at in (first..site.plan.end_at).step_by(PERIOD as usize * site.machines()) {
            thread::sleep(clock.instant(at).saturating_duration_since(Instant::now()));
            let agent = random.random_range(0..self.captures.len());
            let Some((to, bytes)) =
                self.latest(agent).filter(|_| !may_have_forgotten(site, clock.now()))
            else {
                continue;
            };
            for _ in 0..FORGERIES_PER_PACKET {
                let mut forged = bytes.clone();
                forged[random.random_range(0..HEADER_BYTES.min(bytes.len()))] ^=
                    1 << random.random_range(0..8);
                sent += u64::from(socket.send_to(&forged, to).is_ok());
            }
            sent += u64::from(socket.send_to(&bytes, to).is_ok());
        }
        sent
    }

    fn latest(&mut self, agent: usize) -> Option<(SocketAddr, Vec<u8>)> {
        let ((path, capture), mut latest) = (&mut self.captures[agent], None);
        let now_s = SystemTime::UNIX_EPOCH.elapsed().ok()?.as_secs();
        let read = capture.read_on(path, |datagram| {
            if datagram.is_whole
                && !datagram.bytes.is_empty()
                && !datagram.is_clear()
                && datagram.unix_s + AGE / SECOND > now_s
            {
                latest = Some((datagram.to, datagram.bytes.to_vec()));
            }
        });
        read.ok().and(latest)
    }
}

/// An agent that has lost its disk cannot know which packets it had before.
fn may_have_forgotten(site: &Site, now: Micros) -> bool {
    let mut losses = site
        .plan
        .faults
        .iter()
        .filter(|it| matches!(it.kind, FaultKind::Kill(Disk::Empty | Disk::Old)));
    losses.any(|fault| (fault.at..fault.until + 2 * AGE).contains(&now))
}
