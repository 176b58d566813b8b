//! Measures what a worker uses of its CPU and its link, for [`Load`].

use std::{
    net::IpAddr,
    sync::mpsc::{self, Receiver, Sender},
    thread,
    time::Duration,
};

use meshgate_datapath::overload::{CpuUse, LinkUse, Load};

use crate::{
    Args, clock,
    net::underlay::{self, Reading},
};

const READING_GAP: Duration = Duration::from_millis(100);

/// A full worker gives away one port in this time.
const SHARE_GAP: Duration = Duration::from_millis(20);

const LONGEST_POLL: Duration = Duration::from_micros(3);

/// A reading of the link that is older than this is from an earlier spell of delay.
const READING_LIFE: Duration = Duration::from_secs(2);

/// A late peer, and then a reading of the link to it. Each comes with the bytes that the tunnel had sent and received.
type LinkRequest = (IpAddr, [u64; 2]);
type LinkReading = (Reading, [u64; 2]);

pub struct Gauges {
    worker: u8,
    /// For [`Load`], and for the assignment of ports to workers.
    meters: [CpuMeter; 2],
    /// Of this machine. They share its cores and its link.
    agents: f32,
    cores: f32,
    link_rate: Option<u64>,
    /// Calls to the kernel can block, so a thread makes them. It starts when a path is first late.
    reader: Option<(Sender<LinkRequest>, Receiver<Option<LinkReading>>)>,
    is_reading: bool,
    last: Option<LinkReading>,
}

/// When the thread's CPU time was last read, and what it was.
#[derive(Clone, Copy)]
struct CpuMeter {
    read_at: Duration,
    cpu_time: Duration,
}

impl CpuMeter {
    /// The time since the last reading and the CPU time used in it, once that is `gap` ago.
    #[inline]
    fn read(&mut self, gap: Duration, now: Duration) -> Option<(Duration, Duration)> {
        (now >= self.read_at + gap).then(|| {
            let last =
                std::mem::replace(self, Self { read_at: now, cpu_time: clock::thread_cpu_time() });
            (now - last.read_at, self.cpu_time.saturating_sub(last.cpu_time))
        })
    }
}

impl Gauges {
    pub fn new(args: &Args, worker: u8) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from) as f32;
        let agents = f32::from(args.agents_on_machine.get());
        Self {
            worker,
            meters: [CpuMeter { read_at: clock::now(), cpu_time: clock::thread_cpu_time() }; 2],
            agents,
            cores: (cores / agents).min(1.0),
            link_rate: args.link_mbit_s.map(|it| underlay::bytes_per_s(it.get())),
            reader: None,
            is_reading: false,
            last: None,
        }
    }

    /// It has looked for packets for this long, which is no load. A longer time is that of another thread.
    pub fn note_polling(&mut self, time: Duration) {
        self.meters.iter_mut().for_each(|it| it.cpu_time += time.min(LONGEST_POLL));
    }

    #[inline]
    pub fn is_due(&self, now: Duration) -> bool {
        self.is_reading || now >= self.meters[0].read_at + READING_GAP
    }

    /// Call it on the worker's own thread, at the start of each turn in which it [is due](Self::is_due).
    pub fn read_cpu(&mut self, now: Duration) -> Option<CpuUse> {
        let (elapsed, used) = self.meters[0].read(READING_GAP, now)?;
        Some(CpuUse { worker: self.worker, elapsed, used, cores: self.cores })
    }

    /// And then this, with the result.
    pub fn update(
        &mut self,
        (load, cpu_use): (&mut Load, Option<CpuUse>),
        tunnel_bytes: [u64; 2],
        now: Duration,
    ) {
        if self.is_reading {
            self.take_link_reading(load, now);
        }
        let Some(cpu_use) = cpu_use else { return };
        load.note_cpu(cpu_use);
        if !self.is_reading
            && let Some(peer) = load.take_late_peer()
        {
            self.ask_for_link_reading(peer, tunnel_bytes);
        }
    }

    /// Now and then, the share of a core that the calling worker has used since the last time.
    #[inline]
    pub fn read_share(&mut self, now: Duration) -> Option<f32> {
        self.meters[1].read(SHARE_GAP, now).map(|(elapsed, used)| used.div_duration_f32(elapsed))
    }

    #[cold]
    fn ask_for_link_reading(&mut self, peer: IpAddr, tunnel_bytes: [u64; 2]) {
        let (requests, _) = self.reader.get_or_insert_with(|| {
            let ((requests, asked), (answer, readings)) = (mpsc::channel(), mpsc::channel());
            let read = move || {
                for (peer, tunnel_bytes) in asked {
                    _ = answer.send(underlay::read_link_to(peer).map(|it| (it, tunnel_bytes)));
                }
            };
            if let Err(error) = thread::Builder::new().name("link".into()).spawn(read) {
                tracing::error!(%error, "cannot measure the link, so nothing is shed if it is full");
            }
            (requests, readings)
        });
        self.is_reading = requests.send((peer, tunnel_bytes)).is_ok();
    }

    #[cold]
    fn take_link_reading(&mut self, load: &mut Load, now: Duration) {
        let Some(Ok(next)) = self.reader.as_ref().map(|(_, readings)| readings.try_recv()) else {
            return;
        };
        self.is_reading = false;
        let Some((link, tunnel)) = next else { return };
        let Some((before, tunnel_before)) = self.last.replace((link, tunnel)) else { return };
        let elapsed = link.at.saturating_sub(before.at);
        if before.device != link.device || elapsed > READING_LIFE {
            return;
        }
        let per_s = |to: [u64; 2], from: [u64; 2]| {
            [0, 1].map(|way| to[way].saturating_sub(from[way]) as f32 / elapsed.as_secs_f32())
        };
        let link_use = LinkUse {
            rate: self.link_rate.unwrap_or(link.rate) as f32,
            device: per_s(link.bytes, before.bytes),
            tunnel: per_s(tunnel, tunnel_before).map(|it| it * self.agents),
        };
        load.note_link(link_use, now);
    }
}
