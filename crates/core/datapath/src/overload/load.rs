//! Whether the agent's own work is what fills its CPU or its link.
//!
//! A delay does not say whose it is. A slow link, or a machine that has lost its cores, delays packets however
//! few there are, and to drop them would only add loss. So nothing is shed unless the load agrees with the delay.

use std::{net::IpAddr, time::Duration};

use meshgate_model::TenantId;

use super::{
    Arrival,
    backlog::{Backlog, Work},
    culprits::{Culprits, LatePackets},
    per_worker::PerWorker,
    starvation::PROMPT,
};

/// An agent that uses this part of the CPU time that it could have is busy.
const BUSY_SHARE: f32 = 0.5;

/// The time constant of that average.
const CPU_MEMORY: Duration = Duration::from_secs(1);

/// A link is full if its device carries this part of its rate, and the tunnel that part.
const FULL_SHARE: f32 = 0.75;
const TUNNEL_SHARE: f32 = 0.25;

/// It counts as full for this long after. Shedding overshoots, and leaves the link idle for a second or two.
const LINK_MEMORY: Duration = Duration::from_secs(3);

/// For how long a link is taken to be as narrow as it was in a jam.
const JAM_MEMORY: Duration = Duration::from_secs(60);

/// What a worker has used since the last reading.
#[derive(Clone, Copy, Debug)]
pub struct CpuUse {
    /// Which.
    pub worker: u8,
    /// The time since then.
    pub elapsed: Duration,
    /// The CPU time.
    pub used: Duration,
    /// How many cores it could have. That is 1, unless agents outnumber the cores.
    pub cores: f32,
}

/// What a link carries, in bytes a second. Each pair is what is sent and what is received.
#[derive(Clone, Copy, Debug)]
pub struct LinkUse {
    /// What it could carry each way.
    pub rate: f32,
    /// All that its device carries.
    pub device: [f32; 2],
    /// What the tunnel does.
    pub tunnel: [f32; 2],
}

impl LinkUse {
    /// A link that the tunnel fills, for a simulation.
    pub const FULL: Self = Self { rate: 1.0, device: [1.0; 2], tunnel: [1.0; 2] };
}

/// Where an agent's shell says what it measures.
#[derive(Debug, Default)]
pub struct Load {
    cpu: PerWorker<Cpu>,
    /// `None` until some packet has been late.
    late_packets: Option<Box<LatePackets>>,
    link_full_until: Duration,
    late_peer: Option<IpAddr>,
    /// By the latest round trip, a long queue stands on all paths.
    is_jammed: bool,
    /// The most that the link has carried in a jam, and until when that counts as its rate.
    jam: (f32, Duration),
}

#[derive(Debug, Default)]
struct Cpu {
    share: f32,
    backlog: Backlog,
}

impl Load {
    /// Call it about ten times a second while there are packets.
    pub fn note_cpu(&mut self, cpu: CpuUse) {
        let share = cpu.used.div_duration_f32(cpu.elapsed) / cpu.cores;
        let weight = cpu.elapsed.div_duration_f32(CPU_MEMORY).min(1.0);
        let own = self.cpu.of(cpu.worker);
        own.share += (share - own.share) * weight;
    }

    /// Call it after each turn that has left packets waiting.
    pub fn note_work(&mut self, work: Work, now: Duration) {
        self.backlog_mut(work.worker).note_work(work, now);
    }

    /// Whether to [note](Self::note_late) a packet that has just been read.
    #[inline]
    pub fn is_late(arrival: Arrival) -> bool {
        arrival.waited >= PROMPT
    }

    /// Call it for a sample of the tenants' late packets and messages.
    pub fn note_late(&mut self, tenant: TenantId, now: Duration) {
        self.late_packets.get_or_insert_default().note(tenant, now);
    }

    /// Whose new connections are shed while a worker is starved.
    pub(super) fn culprits(&self) -> Option<&Culprits> {
        self.late_packets.as_ref().map(|it| it.culprits())
    }

    #[inline]
    pub(super) fn backlog(&self, worker: u8) -> Option<&Backlog> {
        self.cpu.get(worker).map(|it| &it.backlog)
    }

    #[inline]
    pub(super) fn backlog_mut(&mut self, worker: u8) -> &mut Backlog {
        &mut self.cpu.of(worker).backlog
    }

    /// An address whose path has been late since the last call. The link that leads there is then worth measuring.
    pub fn take_late_peer(&mut self) -> Option<IpAddr> {
        self.late_peer.take()
    }

    /// Says what that link carries.
    ///
    /// Its narrowest part may lie beyond the device, as in a hypervisor. A jam shows how much that carries, though only
    /// in the lesser direction: the device also counts what it sends into the queue.
    pub fn note_link(&mut self, LinkUse { rate, device, tunnel }: LinkUse, now: Duration) {
        if self.is_jammed {
            let before = if now < self.jam.1 { self.jam.0 } else { 0.0 };
            self.jam = (device[0].min(device[1]).max(before), now + JAM_MEMORY);
        }
        let rate = if now < self.jam.1 { rate.min(self.jam.0) } else { rate };
        if (0..2).any(|way| device[way] >= FULL_SHARE * rate && tunnel[way] >= TUNNEL_SHARE * rate)
        {
            self.link_full_until = now + LINK_MEMORY;
        }
    }

    pub(super) fn note_late_peer(&mut self, peer: IpAddr, is_jammed: bool) {
        (self.late_peer, self.is_jammed) = (Some(peer), is_jammed);
    }

    #[inline]
    pub(super) fn fills_cpu(&self, worker: u8, now: Duration) -> bool {
        self.cpu.get(worker).is_some_and(|it| it.share >= BUSY_SHARE || it.backlog.is_working(now))
    }

    pub(super) fn busy_workers(&self, now: Duration) -> impl Iterator<Item = u8> {
        self.cpu.workers().filter(move |&worker| self.fills_cpu(worker, now))
    }

    pub(super) fn fills_link(&self, now: Duration) -> bool {
        now < self.link_full_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn an_agent_is_busy_if_it_uses_half_of_its_share_or_cannot_catch_up() {
        for (what, used_ms, cores, behind_us, is_busy) in [
            ("a light load", 20, 1.0, 0, false),
            ("a heavy one", 60, 1.0, 0, true),
            ("one of 100 agents that fill a core", 1, 0.01, 0, true),
            ("it is throttled to less than it needs", 10, 1.0, 10_000, true),
            ("it was stopped with a packet in hand", 1, 1.0, 100, false),
        ] {
            let (mut load, elapsed) = (Load::default(), 100 * MS);
            let cpu = CpuUse { worker: 2, elapsed, used: used_ms * MS, cores };
            let work = Work { worker: 2, lasted: Duration::from_micros(behind_us), ..Work::FULL };
            for n in 1..=30 {
                load.note_cpu(cpu);
                load.note_work(work, n * elapsed);
            }
            assert_eq!(load.fills_cpu(2, 30 * elapsed), is_busy, "{what}");
            assert!(!load.fills_cpu(1, 30 * elapsed), "{what}: another worker");
            let idle = CpuUse { used: Duration::ZERO, ..cpu };
            (31..=40).for_each(|_| load.note_cpu(idle));
            assert!(!load.fills_cpu(2, 40 * elapsed), "{what}");
        }
    }

    #[test]
    fn a_link_is_full_only_if_the_tunnel_has_a_real_part_in_that() {
        for (what, device, tunnel, is_full) in [
            ("it sends", [99.0, 5.0], [95.0, 5.0], true),
            ("it receives, beside other traffic", [5.0, 99.0], [5.0, 30.0], true),
            ("the link has room", [60.0, 60.0], [60.0, 60.0], false),
            ("other traffic fills it", [99.0, 99.0], [10.0, 10.0], false),
            ("that goes the other way", [99.0, 40.0], [1.0, 40.0], false),
        ] {
            let mut load = Load::default();
            load.note_link(LinkUse { rate: 100.0, device, tunnel }, MS);
            assert_eq!(load.fills_link(2 * MS), is_full, "{what}");
            assert!(!load.fills_link(MS + LINK_MEMORY), "{what}");
        }
    }
}
