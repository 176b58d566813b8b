//! The least that a connection can cost on one machine: hosts that only wake, and pass each packet on.
//!
//! `bare_hosts HOSTS CONNECTIONS_PER_S` needs root. Each host is a process that runs as in a benchmark, on one of
//! five eighths of the cores. A doorbell stands for its guest, and makes it send one datagram to some other host.

use std::{
    env, fs, io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    os::fd::{AsFd, OwnedFd},
    process::{Child, Command},
    thread,
    time::{Duration, Instant},
};

use rustix::{
    buffer::spare_capacity,
    event::{EventfdFlags, epoll, eventfd},
    thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity},
};

/// As in `workloads/corvale.toml`. Each wakes its sender's host and its receiver's.
const PACKETS_PER_CONNECTION: f64 = 5.5;
const DATAGRAM_BYTES: usize = 240;
const DURATION: Duration = Duration::from_secs(4);
const TICK: Duration = Duration::from_micros(500);

fn main() -> io::Result<()> {
    let numbers = env::args().skip(1).map(|it| it.parse().map_err(io::Error::other));
    match numbers.collect::<io::Result<Vec<u32>>>()?[..] {
        [hosts, rate] => measure(hosts, rate.into()),
        [hosts, _, own] => pass_packets(hosts, own),
        _ => Err(io::Error::other("usage: bare_hosts HOSTS CONNECTIONS_PER_S")),
    }
}

fn measure(hosts: u32, rate: f64) -> io::Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)));
    let (for_hosts, for_guests) = cores.split_at(cores.len() * 5 / 8);
    let start = |(own, &core): (u32, &usize)| {
        let doorbell = eventfd(0, EventfdFlags::CLOEXEC)?;
        let mut command = Command::new(env::current_exe()?);
        command.args([hosts, 0, own].map(|it| it.to_string())).stdin(doorbell.try_clone()?);
        let child = meshgate_sys::die_with_parent(&mut command).spawn()?;
        pin(Some(Pid::from_child(&child)), core)?;
        meshgate_sys::run_in_order_of_waking(child.id()).map(|()| (child, doorbell))
    };
    let started = (0..hosts).zip(for_hosts.iter().cycle()).map(start);
    let (children, doorbells): (Vec<_>, Vec<_>) = started.collect::<io::Result<_>>()?;
    thread::sleep(Duration::from_secs(1));

    let (before, doorbells) = (usage(&children)?, &doorbells);
    let packets_per_s = rate * PACKETS_PER_CONNECTION / for_guests.len() as f64;
    thread::scope(|scope| {
        let start = |&core| scope.spawn(move || ring(doorbells, packets_per_s, core));
        let threads = Vec::from_iter(for_guests.iter().map(start));
        threads.into_iter().filter_map(|it| it.join().ok()).collect::<io::Result<()>>()
    })?;
    let (after, connections) = (usage(&children)?, rate * DURATION.as_secs_f64());
    let [ran_us, waited_us] = [0, 1].map(|it| (after[it] - before[it]) / 1e3);
    let wakes = after[2] - before[2];
    println!(
        "{:.0} µs and {:.1} wake-ups a connection; {:.1} cores; a wake-up waits {:.0} µs",
        ran_us / connections,
        wakes / connections,
        ran_us / DURATION.as_micros() as f64,
        waited_us / wakes
    );
    Ok(())
}

fn ring(doorbells: &[OwnedFd], packets_per_s: f64, core: usize) -> io::Result<()> {
    pin(None, core)?;
    let (began, mut random, mut sent) = (Instant::now(), core as u64, 0.0);
    while began.elapsed() < DURATION {
        while sent < began.elapsed().min(DURATION).as_secs_f64() * packets_per_s {
            let host = draw(&mut random, doorbells.len() as u32);
            rustix::io::write(&doorbells[host as usize], &1_u64.to_ne_bytes())?;
            sent += 1.0;
        }
        thread::sleep(TICK);
    }
    Ok(())
}

fn pass_packets(hosts: u32, own: u32) -> io::Result<()> {
    let address = |host: u32| SocketAddr::from((Ipv4Addr::new(127, 77, 0, 1), 8_000 + host as u16));
    let (socket, doorbell) = (UdpSocket::bind(address(own))?, io::stdin());
    let poll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    for (token, file) in (0..).zip([socket.as_fd(), doorbell.as_fd()]) {
        epoll::add(&poll, file, epoll::EventData::new_u64(token), epoll::EventFlags::IN)?;
    }
    let (mut events, mut random) = (Vec::with_capacity(2), own.into());
    let (mut datagram, mut frames) = ([0; DATAGRAM_BYTES], [0; 8]);
    loop {
        epoll::wait(&poll, spare_capacity(&mut events), None)?;
        for event in events.drain(..) {
            if { event.data }.u64() == 0 {
                socket.recv(&mut datagram)?;
                continue;
            }
            rustix::io::read(&doorbell, &mut frames)?;
            for _ in 0..u64::from_ne_bytes(frames) {
                socket.send_to(&datagram, address(draw(&mut random, hosts)))?;
            }
        }
    }
}

/// For how many nanoseconds they have run, and have waited for a core, and how often they have got one.
fn usage(children: &[Child]) -> io::Result<[f64; 3]> {
    let mut sums = [0.0; 3];
    for child in children {
        let line = fs::read_to_string(format!("/proc/{}/schedstat", child.id()))?;
        for (sum, field) in sums.iter_mut().zip(line.split_whitespace()) {
            *sum += field.parse::<f64>().map_err(io::Error::other)?;
        }
    }
    Ok(sums)
}

fn pin(thread: Option<Pid>, core: usize) -> io::Result<()> {
    let mut set = CpuSet::new();
    set.set(core);
    Ok(sched_setaffinity(thread, &set)?)
}

/// Knuth's linear congruential generator.
fn draw(state: &mut u64, below: u32) -> u32 {
    *state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
    (*state >> 32) as u32 % below
}
