//! Workers that take turns at one host as the agent's do, with I/O that costs nothing. See journal/verdict-cache.md.

use std::{
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
};

use meshgate_datapath::{Arrival, BurstTunnel, Prefetch, VerdictCache};
use meshgate_wire::{
    offload::Burst,
    tunnel::{HEADER_BYTES, Sealed, Sealer, open_with},
};

use super::*;

const FLOWS: u32 = 120_000;

/// As in the agent, so many packets of one read share a turn at the lock if they are quick.
const BATCH: usize = 64;

/// The sender has so many VMs, and each has flows to so many other hosts.
const VMS: u32 = 4;
const PEERS: u32 = 8;

const RUN_TIME: Duration = Duration::from_millis(1_500);

struct Processor;

impl Prefetch for Processor {
    fn fetch<T: ?Sized>(&self, value: &T) {
        meshgate_sys::prefetch(value, usize::MAX);
    }
}

/// What one worker has of its own.
#[derive(Default)]
struct Worker {
    cache: Option<Box<VerdictCache>>,
    out: Outbound,
}

#[derive(Default)]
struct Outbound {
    unsealed: Vec<(Sealer, usize)>,
    clear: Vec<u8>,
    sealed: Vec<u8>,
    count: usize,
}

impl Sink for Outbound {
    fn deliver(&mut self, _: ObjectRef, frame: &[u8]) {
        self.clear.extend_from_slice(frame);
        self.count += 1;
    }
    fn burst_tunnel(&mut self) -> Option<&mut dyn BurstTunnel> {
        Some(self)
    }
    fn tunnel(&mut self, _: SocketAddr, _: Outgoing<'_>) {}
    fn want(&mut self, _: Want) {}
    fn ask_ranges(&mut self, _: RangeRequest) {}
    fn port_placed(&mut self, _: ObjectRef, _: Option<Version>) {}
}

impl BurstTunnel for Outbound {
    fn send_frame(&mut self, _: SocketAddr, sealer: Sealer, frame: &[u8]) {
        self.clear.extend_from_slice(frame);
        self.unsealed.push((sealer, frame.len()));
        self.count += 1;
    }
    fn send_burst(&mut self, _: SocketAddr, _: Sealer, _: Burst) {}
}

impl Worker {
    fn new(host: &Mutex<Host>, has_cache: bool) -> Self {
        Self { cache: has_cache.then(|| lock(host).new_cache(1 << 20)), ..Self::default() }
    }

    fn take_turn(&mut self, host: &Mutex<Host>, job: impl FnOnce(&mut Host, &mut Outbound)) {
        let mut host = lock(host);
        std::mem::swap(host.cache(), &mut self.cache);
        job(&mut host, &mut self.out);
        std::mem::swap(host.cache(), &mut self.cache);
        drop(host);
        let Outbound { unsealed, clear, sealed, .. } = &mut self.out;
        let mut frames = &clear[..];
        for (mut sealer, length) in unsealed.drain(..) {
            sealer.seal(sealed, |out| out.extend_from_slice(frames.split_off(..length).unwrap()));
        }
        black_box(sealed).clear();
        clear.clear();
        self.cache.iter_mut().for_each(|it| it.grow_if_crowded(meshgate_sys::prefer_huge_pages));
    }
}

fn lock(host: &Mutex<Host>) -> MutexGuard<'_, Host> {
    loop {
        match host.try_lock() {
            Ok(held) => return held,
            Err(_) => (0..8).for_each(|_| std::hint::spin_loop()),
        }
    }
}

/// A sender and its peers, with every flow open and answered.
struct Bed {
    hosts: Vec<Host>,
    /// For each of the sender's VMs, a frame of each flow in scattered order, end to end.
    frames: Vec<Vec<u8>>,
    frame_bytes: usize,
}

impl Bed {
    fn new(is_tcp: bool, peers: u32) -> Self {
        let entries = tenant(HOSTS * VMS, 10);
        let files = || HostFiles::new(FlowMemory::TABLE_BYTES, FlowMemory::GUARD_BYTES);
        let hosts = Vec::from_iter((0..=peers).map(|it| start(it, files(), &entries)));
        let mut bed = Self { hosts, frames: Vec::new(), frame_bytes: 0 };
        let kind = |flags, numbers: (u32, u32)| match is_tcp {
            true => Kind::tcp(flags, numbers.0, numbers.1),
            false => Kind::Udp,
        };
        for client in (0..VMS).map(|it| it * HOSTS) {
            let mut frames = Vec::from_iter((0..FLOWS / VMS).map(|flow| {
                let (server, port) = (HOSTS + 1 + flow % peers, 1_024 + flow as u16);
                let call = |kind, data: &[u8]| frame((client, server), (port, 80), kind, data);
                bed.carry(client, call(kind("S", (99, 0)), &[]));
                bed.carry(server, frame((server, client), (80, port), kind("SA", (499, 100)), &[]));
                bed.carry(client, call(kind("A", (100, 500)), &[]));
                call(kind("A", (100, 500)), &[0; 18])
            }));
            frames.shuffle(&mut SmallRng::seed_from_u64(client.into()));
            bed.frame_bytes = frames[0].len();
            bed.frames.push(frames.concat());
        }
        bed
    }

    fn carry(&mut self, from: u32, mut frame: Vec<u8>) {
        let (mut wire, mut sender) = (Wire { keep: true, ..Wire::default() }, from % HOSTS);
        self.hosts[sender as usize].from_vm(vm(from).0, &mut frame, NOW, &mut wire);
        while let Some((to, mut bytes)) = wire.datagrams.pop() {
            let from = host_ref(std::mem::replace(&mut sender, u32::from(to.port()) - 1000));
            self.hosts[sender as usize].from_tunnel(from.tunnel, &mut bytes, NOW, &mut wire);
        }
    }
}

/// Millions of packets a second that leave the sender. Meanwhile other VMs of its tenant may come and go.
fn send(bed: &mut Bed, (workers, has_cache): (usize, bool), changes_per_s: u32) -> f64 {
    let host = Mutex::new(bed.hosts.remove(0));
    let (began, is_timed, is_over) =
        (Instant::now(), AtomicBool::new(false), AtomicBool::new(false));
    let work = |number: usize| {
        let (mut worker, mut batch) = (Worker::new(&host, has_cache), Vec::new());
        let own = (0..).step_by(HOSTS as usize).zip(&bed.frames).skip(number).step_by(workers);
        let reads =
            own.flat_map(|(vm, it)| it.chunks(BATCH * bed.frame_bytes).map(move |it| (vm, it)));
        for (sender, read) in reads.cycle().take_while(|_| !is_over.load(Relaxed)) {
            read.clone_into(&mut batch);
            let frames = batch.chunks(bed.frame_bytes).map(|it| (true, it));
            worker.cache.iter().for_each(|it| it.prefetch(frames.clone(), &Processor));
            worker.take_turn(&host, |host, out| {
                let (port, now) = (vm(sender).0, began.elapsed());
                batch.chunks_mut(bed.frame_bytes).for_each(|it| host.from_vm(port, it, now, out));
            });
            worker.out.count *= usize::from(is_timed.load(Relaxed));
        }
        worker.out.count
    };
    let sent: usize = thread::scope(|scope| {
        let threads = Vec::from_iter((0..workers).map(|number| scope.spawn(move || work(number))));
        while began.elapsed() < 2 * RUN_TIME {
            is_timed.store(began.elapsed() >= RUN_TIME, Relaxed);
            thread::sleep(Duration::from_secs(1) / changes_per_s.max(50));
            if changes_per_s > 0 {
                boot_or_delete(&mut lock(&host), began.elapsed());
            }
        }
        is_over.store(true, Relaxed);
        threads.into_iter().map(|it| it.join().unwrap()).sum()
    });
    bed.hosts.insert(0, host.into_inner().unwrap());
    sent as f64 / RUN_TIME.as_secs_f64() / 1e6
}

fn boot_or_delete(host: &mut Host, now: Duration) {
    let (tenant, held) = host.versions().last().unwrap();
    let (index, version, mut entries) =
        (100 + held.0 as u32 / 2 % 1_000, Version(held.0 + 1), Vec::new());
    let port = (held.0 % 2 == 1).then(|| Object::Port(vm_port(index)));
    put_entry(&mut entries, vm(index).0.id, port.as_ref());
    let update = Update { kind: UpdateKind::Delta(held), ..snapshot(tenant, version, &entries) };
    host.apply(&update, now, &mut Wire::default()).unwrap();
}

/// The same for what one worker of the sender's only peer delivers.
fn receive(bed: &mut Bed, has_cache: bool) -> f64 {
    let (host, from) = (Mutex::new(bed.hosts.remove(1)), host_ref(0).tunnel);
    let (mut worker, mut spent) = (Worker::new(&host, has_cache), Duration::ZERO);
    for round in 0..10 {
        if round == 5 {
            (spent, worker.out.count) = (Duration::ZERO, 0);
        }
        let mut wire = Wire { keep: true, ..Wire::default() };
        for (sender, frames) in (0..).step_by(HOSTS as usize).zip(&bed.frames) {
            for frame in frames.chunks(bed.frame_bytes) {
                bed.hosts[0].from_vm(vm(sender).0, &mut frame.to_vec(), NOW, &mut wire);
            }
        }
        let mut all = Vec::from_iter(wire.datagrams.into_iter().flat_map(|it| it.1));
        let (began, length) = (Instant::now(), HEADER_BYTES + bed.frame_bytes);
        for batch in all.chunks_mut(BATCH * length) {
            let key = lock(&host).key_for(&Sealed::parse(batch).unwrap()).unwrap();
            batch.chunks_mut(length).for_each(|it| open_with(&key, it).unwrap());
            let frames = batch.chunks(length).map(|it| (false, &it[HEADER_BYTES..]));
            worker.cache.iter().for_each(|it| it.prefetch(frames.clone(), &Processor));
            worker.take_turn(&host, |host, out| {
                let arrival = Arrival { is_decrypted: true, ..NOW.into() };
                batch.chunks_mut(length).for_each(|it| host.from_tunnel(from, it, arrival, out));
            });
        }
        spent += began.elapsed();
    }
    assert_eq!(worker.out.count, 5 * FLOWS as usize);
    bed.hosts.insert(1, host.into_inner().unwrap());
    worker.out.count as f64 / spent.as_secs_f64() / 1e6
}

pub fn run() {
    let is_tcp = has_argument("tcp");
    println!("millions of packets a second, of {FLOWS} flows; without the cache, and with it");
    let compare = |name: &str, measure: &mut dyn FnMut(bool) -> f64| {
        if std::env::args().all(|it| it.strip_prefix("only=").is_none_or(|it| name.contains(it))) {
            let [plain, cached] = [false, true]
                .map(|it| if it || !has_argument("cached") { measure(it) } else { 0.0 });
            println!("{name:<32} {plain:>6.2} {cached:>6.2}");
        }
    };
    compare("received", &mut |has_cache| receive(&mut Bed::new(is_tcp, 1), has_cache));
    for (workers, changes) in [(1, 0), (1, 50), (2, 0), (4, 0)] {
        compare(&format!("sent by {workers}, {changes} changes/s"), &mut |has_cache| {
            send(&mut Bed::new(is_tcp, PEERS), (workers, has_cache), changes)
        });
    }
}
