//! Hosts that start empty on a running relay, for `benchmarks/growth`: `join SECRET RELAY HOSTS EVERY`. They are named
//! `h-0`, `h-EVERY` and so on. It prints the seconds until the last has its config, and the megabytes that each was sent.
//!
//! Each has its own TLS stream and takes in every byte. A real host unpacks those on a machine of its own. Here only
//! the first does, after the clock has stopped, and that gives a third and a fourth figure: its seconds, and its objects.
//!
//! With a further word `stay` they print a line once all have their config, and then confirm every change until the input ends.

#![allow(clippy::unwrap_used, clippy::expect_used, clippy::panic, reason = "a benchmark")]

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, Barrier};
use std::time::Instant;

use meshgate_channel::{Channel, SCRATCH_BYTES};
use meshgate_pki::{Authority, Credentials, Secret, control_name};
use meshgate_sync::follow::{Follower, Parts};
use meshgate_wire::stream::{FromAgent, MAX_DOWN_BYTES, ToAgent, take_message};
use mio::{Events, Poll, Token, net::TcpStream};
use rustls::{ClientConfig, ClientConnection};

const THREADS: usize = 3;

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    let [secret, relay, hosts, every, stay @ ..] = &args[..] else { return };
    let authority = Authority::fleet(&Secret::load(secret.as_ref()).unwrap()).unwrap();
    let [hosts, every] = [hosts, every].map(|it| it.parse::<usize>().unwrap());
    let (relay, dir) = (relay.parse().unwrap(), tempfile::tempdir().unwrap());
    let configs = Vec::from_iter((0..hosts).map(|n| {
        authority.issue_agent(&format!("h-{}", n * every), 0).unwrap().save(dir.path()).unwrap();
        Credentials::load(dir.path()).unwrap().client_config()
    }));
    let began = Instant::now();
    let crowds = configs.chunks(hosts.div_ceil(THREADS));
    let all_served = (!stay.is_empty()).then(|| Barrier::new(crowds.len() + 1));
    let crowds = std::thread::scope(|scope| {
        let all_served = all_served.as_ref();
        let threads =
            Vec::from_iter(crowds.map(|it| scope.spawn(move || join(it, relay, all_served))));
        if let Some(all_served) = all_served {
            all_served.wait();
            println!("joined");
            std::io::stdin().lines().for_each(drop);
            std::process::exit(0);
        }
        Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap()))
    });
    let (seconds, began) = (began.elapsed().as_secs_f64(), Instant::now());
    let objects = read(&crowds[0].1);
    let megabytes = crowds.iter().map(|it| it.0).sum::<usize>() as f64 / 1e6 / hosts as f64;
    println!("{seconds},{megabytes},{},{objects}", began.elapsed().as_secs_f64());
}

/// Returns how many bytes they were all sent, and those of the first. With a barrier, it waits at that instead, and goes on.
fn join(
    configs: &[Arc<ClientConfig>],
    relay: SocketAddr,
    mut all_served: Option<&Barrier>,
) -> (usize, Vec<u8>) {
    let mut poll = Poll::new().unwrap();
    let mut channels = Vec::from_iter(configs.iter().enumerate().map(|(at, config)| {
        let tls = ClientConnection::new(config.clone(), control_name()).unwrap();
        let socket = TcpStream::connect(relay).unwrap();
        let mut channel = Channel::open(socket, tls.into(), poll.registry(), Token(at)).unwrap();
        channel.send(&Follower::default().hello()).unwrap();
        Some(channel)
    }));
    let (mut events, mut scratch) = (Events::with_capacity(1024), vec![0; 8 * SCRATCH_BYTES]);
    let (mut waiting, mut bytes, mut first) =
        (BTreeSet::from_iter(0..channels.len()), 0, Vec::new());
    let stays = all_served.is_some();
    while stays || !waiting.is_empty() {
        all_served.take_if(|_| waiting.is_empty()).map(Barrier::wait);
        let _ = poll.poll(&mut events, None);
        for Token(at) in events.iter().map(|it| it.token()) {
            while let Some(channel) = &mut channels[at] {
                let heard = channel.receive_some(&mut scratch, MAX_DOWN_BYTES, 1).unwrap();
                channel.flush().unwrap();
                let (mut rest, mut owed) = (channel.inbox(), 0);
                while let Some((message, length)) = take_message(rest, MAX_DOWN_BYTES).unwrap() {
                    assert!(!matches!(message, ToAgent::Refused(_)), "{message:?}");
                    if let ToAgent::Batch(batch) = message {
                        owed += usize::from(batch.confirm);
                        if batch.current {
                            waiting.remove(&at);
                        }
                    }
                    rest = &rest[length..];
                }
                let used = channel.inbox().len() - rest.len();
                first.extend_from_slice(
                    &channel.inbox()[..if at == 0 && !stays { used } else { 0 }],
                );
                channel.consume(used);
                bytes += used;
                (0..owed).for_each(|_| channel.send(&FromAgent::Applied).unwrap());
                if !stays && !waiting.contains(&at) {
                    channels[at] = None;
                } else if heard == 0 {
                    break;
                }
            }
        }
    }
    (bytes, first)
}

/// Does what an agent does before it fills its tables, and counts the objects.
fn read(mut sent: &[u8]) -> usize {
    let (mut follower, mut parts, mut objects) = (Follower::default(), Parts::default(), 0);
    while let Some((message, length)) = take_message(sent, MAX_DOWN_BYTES).unwrap() {
        sent = &sent[length..];
        let mut joined = Vec::new();
        if let ToAgent::Part { tenant, offset, entries } = message {
            parts.add(tenant, offset, entries).unwrap();
        } else if let ToAgent::Batch(batch) = message {
            let batch = parts.complete(batch, &mut joined).unwrap();
            follower.check(&batch).unwrap();
            follower.advance(&batch);
            let entries = batch.updates.iter().flat_map(|update| update.entries());
            objects += entries.filter_map(|entry| entry.object().unwrap()).count();
        }
    }
    objects
}
