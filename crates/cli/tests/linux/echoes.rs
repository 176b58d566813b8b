//! A steady stream of pings, to see exactly what is lost and for how long.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, UdpSocket},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use meshgate_testkit::Receive;
use meshgate_wire::packet::{IPV4_BYTES, checksum::Sum, icmp};
use socket2::{Domain, Protocol, Socket, Type};

use crate::{
    PATIENCE,
    losses::{Losses, SILENCE, timed},
    namespace::Namespace,
};

pub struct Echoes {
    stop: Arc<AtomicBool>,
    socket: UdpSocket,
    sender: JoinHandle<Vec<Range<Instant>>>,
    listener: JoinHandle<Vec<(u16, Instant)>>,
}

impl Echoes {
    /// Pings `to` once in each `gap`, and notes the replies.
    pub fn ping(from: &Namespace, to: Ipv4Addr, gap: Duration) -> Self {
        Self::start(from, Some((to, gap)))
    }

    /// Notes the pings that others send to this namespace.
    pub fn overhear(at: &Namespace) -> Self {
        Self::start(at, None)
    }

    fn start(at: &Namespace, target: Option<(Ipv4Addr, Duration)>) -> Self {
        let raw =
            at.inside(|| Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::ICMPV4)).unwrap());
        raw.set_recv_buffer_size(4 << 20).unwrap();
        raw.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        let (socket, stop) = (UdpSocket::from(raw), Arc::<AtomicBool>::default());
        let share = || (socket.try_clone().unwrap(), stop.clone());
        let (outlet, stopped) = share();
        let sender = thread::spawn(move || {
            let mut sent = Vec::new();
            while let Some((to, gap)) = target.filter(|_| !stopped.load(Relaxed))
                && let Ok(number) = u16::try_from(sent.len())
            {
                sent.push(timed(|| _ = outlet.send_to(&request(number), (to, 0)).unwrap()));
                thread::sleep(gap);
            }
            sent
        });
        let (inlet, stopped) = share();
        let kind = if target.is_some() { icmp::ECHO_REPLY } else { icmp::ECHO_REQUEST };
        let listener = thread::spawn(move || {
            let mut heard = Vec::new();
            while !stopped.load(Relaxed) {
                heard.extend(receive(&inlet, kind).map(|number| (number, Instant::now())));
            }
            heard
        });
        Self { stop, socket, sender, listener }
    }

    /// Stops, and gives the longest time in which nothing was heard.
    pub fn longest_silence(self) -> Duration {
        self.stop.store(true, Relaxed);
        let times = self.listener.join().unwrap().into_iter().map(|(_, time)| time);
        let times: Vec<_> = times.chain([Instant::now()]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().expect("nothing was heard")
    }

    /// Stops them, and waits for every ping to be answered, once, unless it has met a stall.
    pub fn assert_none_lost(all: [Self; 2], losses: &mut Losses) {
        all.iter().for_each(|it| it.stop.store(true, Relaxed));
        let mut streams = all.map(|Self { socket, sender, listener, .. }| {
            let missing = BTreeMap::from_iter((0..).zip(sender.join().unwrap()));
            assert!(!missing.is_empty(), "nothing was sent");
            (socket, missing, listener.join().unwrap())
        });
        let stopped = Instant::now();
        loop {
            for (socket, missing, heard) in &mut streams {
                let later = std::iter::from_fn(|| receive(socket, icmp::ECHO_REPLY));
                for number in heard.drain(..).map(|(number, _)| number).chain(later) {
                    assert!(missing.remove(&number).is_some(), "ping {number} was answered twice");
                }
            }
            let missing = streams.iter().flat_map(|(_, missing, _)| missing);
            let (numbers, lost): (Vec<u16>, Vec<_>) =
                missing.map(|(n, at)| (*n, at.clone())).unzip();
            if lost.is_empty() || stopped.elapsed() > SILENCE && losses.are_excused(&lost) {
                return;
            }
            assert!(stopped.elapsed() < PATIENCE, "pings {numbers:?} were lost");
        }
    }
}

fn request(number: u16) -> [u8; 8] {
    let [high, low] = number.to_be_bytes();
    let mut bytes = [icmp::ECHO_REQUEST, 0, 0, 0, 0, 1, high, low];
    let sum = Sum::of(&bytes).checksum();
    bytes[2..4].copy_from_slice(&sum.to_be_bytes());
    bytes
}

/// The sequence number of the next packet, if one comes soon and is of this kind.
fn receive(socket: &UdpSocket, kind: u8) -> Option<u16> {
    let mut packet = [0; IPV4_BYTES + 8];
    socket.receive(&mut packet).ok()?;
    let [.., found, _, _, _, _, _, high, low] = packet;
    (found == kind).then(|| u16::from_be_bytes([high, low]))
}
