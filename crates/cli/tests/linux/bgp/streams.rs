//! UDP flows through the gateways, whose every datagram is sent back and counted.

use std::{
    cell::Cell,
    collections::BTreeSet,
    fmt,
    net::{IpAddr, SocketAddr, UdpSocket},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use meshgate_testkit::Receive;

use crate::{eventually, losses::timed, namespace::Namespace, tenant::OPEN_PORT};

/// So many that the border router's hash gives some to every gateway.
const FLOWS_PER_PATH: usize = 8;

/// A datagram that has not come back by then is lost.
const LAST_ECHO: Duration = Duration::from_secs(3);

pub fn echo(machine: &Namespace, address: IpAddr) {
    let socket = machine.inside(|| UdpSocket::bind((address, OPEN_PORT)).unwrap());
    rustix::net::sockopt::set_socket_recv_buffer_size_force(&socket, 8 << 20).unwrap();
    thread::spawn(move || {
        let mut bytes = [0; 8];
        while let Ok((length, from)) = socket.receive_from(&mut bytes) {
            _ = socket.send_to(&bytes[..length], from);
        }
    });
}

pub struct Streams {
    sockets: Arc<[UdpSocket]>,
    gap: Duration,
    /// How many have been sent.
    rounds: Cell<u64>,
}

pub struct Loss {
    pub sent: usize,
    /// When each lost datagram left.
    pub lost: Vec<Range<Instant>>,
    /// What the worst flow lost, as the time that it takes to send that.
    pub worst: Duration,
}

impl Streams {
    /// Each flow will send a datagram every `gap`.
    pub fn open(paths: &[(&Namespace, IpAddr)], gap: Duration) -> Self {
        let open = |&(from, to): &(&Namespace, IpAddr)| {
            let any = if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
            let socket = from.inside(|| UdpSocket::bind(any).unwrap());
            socket.connect(SocketAddr::new(to, OPEN_PORT)).unwrap();
            socket.set_nonblocking(true).unwrap();
            eventually(&format!("{to} answers"), || {
                socket.send(b"?").and(socket.receive(&mut [0; 8])).is_ok()
            });
            socket
        };
        Self {
            sockets: paths.repeat(FLOWS_PER_PATH).iter().map(open).collect(),
            gap,
            rounds: Cell::new(0),
        }
    }

    pub fn loss_during(&self, act: impl FnOnce()) -> Loss {
        let (sockets, gap, stop) =
            (self.sockets.clone(), self.gap, Arc::new(AtomicBool::new(false)));
        let (is_over, first) = (stop.clone(), self.rounds.get());
        let sender = thread::spawn(move || {
            // A datagram names its round. Each flow has those that have yet to come back.
            let (mut rounds, mut due) = (Vec::new(), Instant::now());
            let mut awaited = vec![BTreeSet::new(); sockets.len()];
            loop {
                if !is_over.load(Relaxed) {
                    let round = first + rounds.len() as u64;
                    let send = |socket: &UdpSocket| _ = socket.send(&round.to_be_bytes());
                    rounds.push(timed(|| sockets.iter().for_each(send)));
                    awaited.iter_mut().for_each(|it| _ = it.insert(round));
                    due = Instant::now().max(due + gap);
                } else if awaited.iter().all(BTreeSet::is_empty) || due.elapsed() > LAST_ECHO {
                    return (rounds, awaited);
                }
                sleep(due.saturating_duration_since(Instant::now()).max(gap / 10));
                for (socket, awaited) in sockets.iter().zip(&mut awaited) {
                    let mut bytes = [0; 8];
                    while let Ok(length) = socket.receive(&mut bytes) {
                        let round = u64::from_be_bytes(bytes);
                        let is_counted = length == bytes.len() && round >= first;
                        assert!(!is_counted || awaited.remove(&round), "a datagram came twice");
                    }
                }
            }
        });
        sleep(Duration::from_millis(200));
        act();
        stop.store(true, Relaxed);
        let (rounds, lost) = sender.join().unwrap();
        self.rounds.set(first + rounds.len() as u64);
        let sent_at = |&round: &u64| rounds[(round - first) as usize].clone();
        Loss {
            sent: rounds.len() * lost.len(),
            worst: gap * lost.iter().map(BTreeSet::len).max().unwrap() as u32,
            lost: lost.iter().flatten().map(sent_at).collect(),
        }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "lost {:5} of {:6}; worst flow {:?}", self.lost.len(), self.sent, self.worst)
    }
}
