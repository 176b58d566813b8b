//! The least that one edit can take when a machine emulates a fleet: bare sockets, and processes that do nothing.
//!
//! `sudo target/release/examples/wake_floor HOSTS` schedules its processes as the benchmark does. It needs `chrt` and `taskset`.

use std::{
    env,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream, UdpSocket},
    process::{self, Command},
    thread,
    time::{Duration, UNIX_EPOCH},
};

const HOSTS_PER_RELAY: usize = 500;
const BATCH_BYTES: usize = 600;
const ROUNDS: usize = 9;

/// Each core writes so much before a cold round, as the hosts' packets do between two edits.
const SWEEP_BYTES: usize = 64 << 20;

/// The first byte of a message.
const TAKE: u8 = 0;
const CONFIRM: u8 = 1;
const REPORT: u8 = 2;
const AWAIT_DATAGRAM: u8 = 3;

struct Link {
    stream: TcpStream,
    datagrams: UdpSocket,
}

impl Link {
    fn new(mut stream: TcpStream) -> io::Result<Self> {
        let (datagrams, mut port) = (UdpSocket::bind("127.0.0.1:0")?, [0; 2]);
        stream.set_nodelay(true)?;
        stream.write_all(&datagrams.local_addr()?.port().to_le_bytes())?;
        stream.read_exact(&mut port)?;
        datagrams.connect(("127.0.0.1", u16::from_le_bytes(port)))?;
        Ok(Self { stream, datagrams })
    }

    fn send(&self, is_udp: bool, bytes: &[u8]) -> io::Result<()> {
        if is_udp { self.datagrams.send(bytes).map(drop) } else { (&self.stream).write_all(bytes) }
    }

    fn receive(&self, is_udp: bool, bytes: &mut [u8]) -> io::Result<()> {
        if is_udp { self.datagrams.recv(bytes).map(drop) } else { (&self.stream).read_exact(bytes) }
    }
}

fn now_ms() -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() * 1e3
}

fn play_host(link: &Link) -> io::Result<()> {
    let (mut message, mut woken_at) = ([0; BATCH_BYTES], 0.0_f64);
    link.datagrams.set_read_timeout(Some(Duration::from_secs(30)))?;
    loop {
        let is_udp = message[0] == AWAIT_DATAGRAM;
        link.receive(is_udp, &mut message)?;
        match message[0] {
            REPORT => link.send(false, &woken_at.to_le_bytes())?,
            _ => woken_at = now_ms(),
        }
        if message[0] == CONFIRM {
            link.send(is_udp, &[0; 8])?;
        }
    }
}

/// The milliseconds until the last send, and until the last host has woken.
fn round(
    links: &[Link],
    (is_udp, kind): (bool, u8),
    sweeps: &mut [Vec<u8>],
) -> io::Result<[f64; 2]> {
    for link in links.iter().filter(|_| is_udp) {
        link.send(false, &[AWAIT_DATAGRAM; BATCH_BYTES])?;
    }
    thread::sleep(Duration::from_millis(60));
    thread::scope(|scope| {
        for memory in sweeps {
            scope.spawn(|| memory.iter_mut().step_by(64).for_each(|it| *it ^= 1));
        }
    });
    let start = now_ms();
    thread::scope(|scope| {
        for some in links.chunks(HOSTS_PER_RELAY) {
            scope.spawn(move || {
                some.iter().try_for_each(|it| it.send(is_udp, &[kind; BATCH_BYTES]))
            });
        }
    });
    let (sent, mut last, mut bytes) = (now_ms(), 0.0_f64, [0; 8]);
    thread::sleep(Duration::from_millis(60));
    for link in links {
        if kind == CONFIRM {
            link.receive(is_udp, &mut bytes)?;
        }
        link.send(false, &[REPORT; BATCH_BYTES])?;
    }
    for link in links {
        link.receive(false, &mut bytes)?;
        last = last.max(f64::from_le_bytes(bytes));
    }
    Ok([sent - start, last - start])
}

fn main() -> io::Result<()> {
    let argument = env::args().nth(1).unwrap_or("4000".into());
    let Ok(hosts) = argument.parse::<usize>() else {
        _ = play_host(&Link::new(TcpStream::connect(argument)?)?);
        process::exit(0);
    };
    let status = std::fs::read_to_string("/proc/self/status")?;
    let first = status.split("Cpus_allowed_list:\t").nth(1).and_then(|it| it.split('-').next());
    let first: usize = first.and_then(|it| it.parse().ok()).unwrap_or(0);
    let cores = thread::available_parallelism()?.get();
    let (listener, mut links) = (TcpListener::bind("127.0.0.1:0")?, Vec::new());
    for host in 0..hosts {
        let core = first + host % (cores * 5 / 8).max(1);
        let mut command = Command::new("chrt");
        command.args(["--rr", "1", "taskset", "--cpu-list", &core.to_string()]);
        command.arg(env::current_exe()?).arg(listener.local_addr()?.to_string()).spawn()?;
        links.push(Link::new(listener.accept()?.0)?);
    }
    let mut sweeps = vec![vec![1; SWEEP_BYTES]; cores];
    println!("{hosts} hosts, {cores} cores; median ms until the last send, and the last wake-up");
    for (name, way, swept) in [
        ("TCP, confirmed, warm", (false, CONFIRM), 0),
        ("TCP, confirmed", (false, CONFIRM), cores),
        ("TCP", (false, TAKE), cores),
        ("UDP, confirmed", (true, CONFIRM), cores),
        ("UDP", (true, TAKE), cores),
    ] {
        let rounds = (0..ROUNDS).map(|_| round(&links, way, &mut sweeps[..swept]));
        let mut rounds = rounds.collect::<io::Result<Vec<_>>>()?;
        let [sent, woken] = [0, 1].map(|nth| {
            rounds.sort_by(|a, b| a[nth].total_cmp(&b[nth]));
            rounds[ROUNDS / 2][nth]
        });
        println!("{name}: {sent:.1}, {woken:.1}");
    }
    Ok(())
}
