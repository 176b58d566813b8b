//! `--switch`: carries all packets between two machines in bundles.
//!
//! Dozens of emulated hosts share a machine's link, where real ones have a NIC each. If that link's cost is for each
//! packet, it jams long before any host would. So the machine's share of the run lives in a network namespace whose one
//! device leads here. Nothing inside knows of it: agents, guests, the control plane and the bare round trips all send as ever.
//! See journal/switch.md.

mod bundle;
mod link;

use std::{
    fs::File,
    io::{self, Read, Write},
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use meshgate_launcher::Machine;
use meshgate_sys::{tun, udp};
use meshgate_workload::Micros;
use rustix::event::{PollFd, PollFlags, poll};

use self::{
    bundle::Bundle,
    link::{Link, Pacer},
};
use crate::{
    BenchArgs,
    clock::{Clock, millis, seconds},
    report::SwitchUse,
    site::{Site, resolve},
};

/// Inside the namespaces, machine 0 has this address, and the others follow.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(172, 16, 0, 1);
const NETMASK: Ipv4Addr = Ipv4Addr::new(255, 240, 0, 0);

/// The longest queue that Linux gives a device. It is over half a second of a machine's traffic.
const QUEUE_PACKETS: u32 = 32_767;

/// Seconds of it, so that a stall loses nothing.
const BUFFER_BYTES: usize = 64 << 20;

const MAX_DATAGRAM_BYTES: usize = 65_000;
const IPV6_AND_UDP_BYTES: usize = 48;

/// While any bundle waits, the device is read this often, and no packet pays for waking its reader.
const TICK: Duration = Duration::from_micros(500);

/// After so many packets, the bundles that are due go first.
const BATCH_PACKETS: usize = 256;

/// A write to the device runs the kernel's whole way to an agent's socket, and wakes that agent.
const MAX_RECEIVERS: usize = 4;

/// One machine's end. Its threads last as long as the process.
pub struct Switch {
    /// With their real addresses.
    machines: Vec<Machine>,
    links: Vec<Link>,
    device: File,
    max_bundle_bytes: usize,
    start: Instant,
}

impl Switch {
    /// With `--switch`, moves the calling thread into a new network namespace. Call it before any other thread is started.
    pub fn enter(args: &BenchArgs) -> Result<Option<Arc<Self>>> {
        let (Some(_), Some(own)) = (args.switch_gap_us, args.machine) else { return Ok(None) };
        let machines = args.machines.iter().map(|it| resolve(it)).collect::<Result<Vec<_>>>()?;
        let count = machines.len();
        ensure!(own < count, "--machine must be below {count}, the length of --machines");
        let addresses =
            Vec::from_iter(machines.iter().map(|it| SocketAddr::new(it.address, args.ports.first)));
        let sockets = bind(addresses[own])
            .with_context(|| format!("cannot listen on {}; check --ports", addresses[own]))?;
        let max_bundle_bytes = longest_datagram(addresses[own], &addresses)
            .context("cannot find a route to each of --machines")?;
        let mtu = max_bundle_bytes - bundle::OVERHEAD_BYTES - tun::HEADER_BYTES;
        let device = tun::isolate((inner_address(own), NETMASK), mtu as u32, QUEUE_PACKETS)
            .context("cannot make a network namespace with a TUN device; --switch needs root")?;
        let links = addresses.into_iter().map(Link::new).collect();
        let switch =
            Arc::new(Self { machines, links, device, max_bundle_bytes, start: Instant::now() });
        switch.spawn("switch-out", sockets[0].try_clone()?, Self::send)?;
        for socket in sockets {
            switch.spawn("switch-in", socket, Self::receive)?;
        }
        Ok(Some(switch))
    }

    /// The machines, with their addresses inside the namespaces.
    pub(crate) fn inner_machines(&self) -> Vec<Machine> {
        let inner =
            |(nth, it): (_, &Machine)| Machine { address: inner_address(nth).into(), ..*it };
        self.machines.iter().enumerate().map(inner).collect()
    }

    pub(crate) fn real_machine(&self, machine: usize) -> Machine {
        self.machines[machine]
    }

    /// Packets wait only between two machines that both have agents. The control plane's are few.
    pub(crate) fn pace(&self, site: &Site) {
        let has_agents = |machine| site.layout.on_machine(machine).any(|it| it.id.role.is_agent());
        let gap = site.args.switch_gap_us.filter(|_| has_agents(site.machine)).unwrap_or_default();
        for (_, link) in self.links.iter().enumerate().filter(|&(peer, _)| has_agents(peer)) {
            link.least_gap.store(gap.into(), Relaxed);
        }
    }

    /// What this machine's switch carries in the measured time, if it has one.
    pub(crate) async fn measure(site: &Site, clock: Clock) -> Option<SwitchUse> {
        let (switch, from, until) = (site.switch.as_ref()?, site.plan.warm_at, site.plan.end_at);
        let totals = || {
            switch
                .links
                .iter()
                .map(Link::totals)
                .fold([0; 4], |sums, it| std::array::from_fn(|nth| sums[nth] + it[nth]))
        };
        clock.until(from).await;
        let before = totals();
        clock.until(until).await;
        let after = totals();
        let [packets, bundles, waited, lost_bundles] =
            std::array::from_fn(|nth| after[nth].saturating_sub(before[nth]));
        Some(SwitchUse {
            least_gap_ms: millis(site.args.switch_gap_us?.into()),
            packets_per_s: packets as f64 / seconds(until - from),
            bundles_per_s: bundles as f64 / seconds(until - from),
            mean_wait_ms: millis(waited / packets.max(1)),
            lost_bundles,
        })
    }

    fn spawn(
        self: &Arc<Self>,
        name: &str,
        socket: UdpSocket,
        work: fn(&Self, &UdpSocket),
    ) -> io::Result<()> {
        let switch = self.clone();
        thread::Builder::new().name(name.into()).spawn(move || work(&switch, &socket)).map(drop)
    }

    fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    /// From the device to the other machines. A bundle that the kernel refuses counts as lost at its receiver.
    fn send(&self, socket: &UdpSocket) {
        let mut pacers = Vec::from_iter(self.links.iter().map(Pacer::new));
        let (mut packet, mut waiting) = (vec![0; MAX_DATAGRAM_BYTES], Vec::new());
        let send = |bundle: &[u8], to: SocketAddr| _ = socket.send_to(bundle, to);
        loop {
            let (mut read, now) = (0, self.now());
            while read < BATCH_PACKETS
                && let Ok(length) = (&self.device).read(&mut packet)
            {
                read += 1;
                let packet = &packet[..length];
                let Some(peer) = machine_for(packet).filter(|&it| it < pacers.len()) else {
                    continue;
                };
                let pacer = &mut pacers[peer];
                if pacer.is_empty() {
                    waiting.push(peer);
                } else if pacer.bytes_with(packet) > self.max_bundle_bytes {
                    pacer.flush(now, send);
                }
                pacer.push(packet, now);
            }
            waiting.retain(|&peer| !pacers[peer].flush_if_due(self.now(), send));
            match (read < BATCH_PACKETS, waiting.is_empty()) {
                (true, true) => wait_for(&self.device),
                (true, false) => thread::sleep(TICK),
                (false, _) => {}
            }
        }
    }

    /// From some of the other machines to the device. The kernel gives all of one machine's bundles to one socket, so they stay in order.
    fn receive(&self, socket: &UdpSocket) {
        let mut datagram = vec![0; MAX_DATAGRAM_BYTES];
        loop {
            if let Ok((length, from)) = socket.recv_from(&mut datagram)
                && let Some(link) = self.links.iter().find(|it| it.peer == from)
                && let Some((header, packets)) = Bundle::parse(&datagram[..length])
            {
                link.hear(header, self.now());
                // The kernel refuses only what is no packet.
                packets.for_each(|packet| _ = (&self.device).write(packet));
            }
        }
    }
}

fn inner_address(machine: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + machine as u32)
}

/// Whom a packet from the device is for.
fn machine_for(packet: &[u8]) -> Option<usize> {
    let ip = packet.get(tun::HEADER_BYTES..).filter(|it| it.first().is_some_and(|it| it >> 4 == 4));
    let destination = u32::from_be_bytes(*ip?.get(16..)?.first_chunk()?);
    destination.checked_sub(FIRST_ADDRESS.to_bits()).map(|it| it as usize)
}

/// One socket that blocks for each receiving thread.
fn bind(address: SocketAddr) -> io::Result<Vec<UdpSocket>> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let mut sockets = vec![udp::bind(address, BUFFER_BYTES)?];
    while sockets.len() < MAX_RECEIVERS.min(cores / 2) {
        sockets.push(udp::bind_beside(&sockets[0], BUFFER_BYTES)?);
    }
    sockets.iter().try_for_each(|it| it.set_nonblocking(false))?;
    Ok(sockets)
}

/// That reaches all these in one packet.
fn longest_datagram(own: SocketAddr, peers: &[SocketAddr]) -> io::Result<usize> {
    let probe = UdpSocket::bind((own.ip(), 0))?;
    peers.iter().try_fold(MAX_DATAGRAM_BYTES, |longest, peer| {
        probe.connect(peer)?;
        let mtu = match peer {
            SocketAddr::V4(_) => rustix::net::sockopt::ip_mtu(&probe)?,
            SocketAddr::V6(_) => rustix::net::sockopt::ipv6_mtu(&probe)?,
        };
        Ok(longest.min(mtu as usize - IPV6_AND_UDP_BYTES))
    })
}

/// An interrupted wait only makes the loop turn early.
fn wait_for(device: &File) {
    _ = poll(&mut [PollFd::new(device, PollFlags::IN)], None);
}
