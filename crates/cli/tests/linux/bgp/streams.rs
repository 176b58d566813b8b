//! UDP flows through the gateways, whose every datagram is sent back and counted.

use std::{
    net::{IpAddr, SocketAddr, UdpSocket},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use meshgate_testkit::Receive;

use crate::{eventually, namespace::Namespace, tenant::OPEN_PORT};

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
}

#[derive(Debug)]
pub struct Loss {
    pub sent: u32,
    pub lost: u32,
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
        Self { sockets: paths.repeat(FLOWS_PER_PATH).iter().map(open).collect(), gap }
    }

    pub fn loss_during(&self, act: impl FnOnce()) -> Loss {
        let (sockets, gap, stop) =
            (self.sockets.clone(), self.gap, Arc::new(AtomicBool::new(false)));
        let is_over = stop.clone();
        let sender = thread::spawn(move || {
            let (mut rounds, mut echoes, mut due) = (0, vec![0; sockets.len()], Instant::now());
            loop {
                if !is_over.load(Relaxed) {
                    sockets.iter().for_each(|socket| _ = socket.send(b"counted"));
                    (rounds, due) = (rounds + 1, Instant::now().max(due + gap));
                } else if echoes.iter().all(|&it| it == rounds) || due.elapsed() > LAST_ECHO {
                    return (rounds, echoes);
                }
                sleep(due.saturating_duration_since(Instant::now()).max(gap / 10));
                for (socket, count) in sockets.iter().zip(&mut echoes) {
                    while let Ok(length) = socket.receive(&mut [0; 8]) {
                        *count += u32::from(length > 1);
                    }
                }
            }
        });
        sleep(Duration::from_millis(200));
        act();
        stop.store(true, Relaxed);
        let (rounds, echoes): (u32, _) = sender.join().unwrap();
        let lost =
            echoes.iter().map(|&it| rounds.checked_sub(it).expect("no datagram comes twice"));
        Loss {
            sent: rounds * echoes.len() as u32,
            lost: lost.clone().sum(),
            worst: gap * lost.max().unwrap(),
        }
    }
}
