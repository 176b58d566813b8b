//! An agent beside a relay of release 0.1.0, which answers probes and echoes no confirmation.

use std::{
    io::Write,
    net::{TcpListener, UdpSocket},
    thread,
};

use clap::Parser;
use meshgate_model::TenantId;
use meshgate_pki::{Authority, Credentials, Secret};
use meshgate_wire::stream::{RelayProbe, put_message};
use mio::{Events, Poll};
use rustls::{ServerConnection, StreamOwned};

use super::*;
use crate::{
    Args,
    control_loop::ControlLoop,
    folders::Folders,
    net::Tunnel,
    packet_loop::ControlSide,
    role::{HostShell, Inspect, Uplink},
    worker::Worker,
};

const REVISION: Revision = Revision(5);

/// The echo that came with each piece of a relay's config.
struct Heard {
    worker: Worker<HostShell>,
    echoes: Vec<u64>,
}

impl Workers for Heard {
    fn apply(&mut self, config: Config<'_>) {
        self.echoes.extend(config.freshness.map(|it| it.echo));
    }

    fn inspect<T: Send + 'static>(
        &mut self,
        read: impl FnOnce(&mut dyn Inspect, &mut Tunnel) -> T + Send + 'static,
    ) -> T {
        self.worker.inspect(read)
    }
}

fn old_relay(credentials: &Credentials) -> SocketAddr {
    let bind = || {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        Some((UdpSocket::bind(listener.local_addr().unwrap()).ok()?, listener))
    };
    let (probes, listener) = std::iter::repeat_with(bind).flatten().next().unwrap();
    let (address, tls) = (listener.local_addr().unwrap(), credentials.server_config());
    thread::spawn(move || {
        let mut datagram = [0; 100];
        while let Ok((length, from)) = probes.recv_from(&mut datagram) {
            let question = RelayProbe::decode(&datagram[..length]).unwrap();
            let reply = RelayProbe { revision: REVISION, stale_ms: 1, follows: None, ..question };
            _ = probes.send_to(&reply.encode(), from);
        }
    });
    let serve = |mut stream: StreamOwned<_, _>| {
        let (format, mut heartbeat) = (Format::default(), Vec::new());
        let batch = Batch { revision: REVISION, format, current: true, ..Batch::default() };
        put_message(&mut heartbeat, &ToAgent::Batch(batch));
        while stream.write_all(&heartbeat).is_ok() {
            thread::sleep(Duration::from_millis(50));
        }
    };
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let stream = StreamOwned::new(ServerConnection::new(tls.clone()).unwrap(), socket);
            thread::spawn(move || serve(stream));
        }
    });
    address
}

#[test]
fn a_host_gets_its_confirmation_from_a_relay_that_echoes_none() {
    let (root, authority) = (tempfile::tempdir().unwrap(), Authority::fleet(&Secret::new("s")));
    let (folder, authority) = (|name| root.path().join(name), authority.unwrap());
    authority.issue_agent("one", 0).unwrap().save(folder("agent")).unwrap();
    authority.issue_control("r", &[]).unwrap().save(folder("relay")).unwrap();
    let relay = old_relay(&Credentials::load(folder("relay")).unwrap());
    let flags = format!(
        "agent --role host --name one --relays {relay} --tunnel 127.0.0.1:0 --vm-listen 127.0.0.1:0 \
         --dir {0}/data --runtime-dir {0}/run --credentials {0}/agent --admin-socket {0}/admin",
        root.path().display()
    );
    let args = Args::parse_from(flags.split_whitespace());
    let mut folders = Folders::claim(&args.dir, args.config_disk(), &args.runtime_dir).unwrap();
    let [mut poll, packets] = [(); 2].map(|()| Poll::new().unwrap());
    let role = HostShell::open(&args, &folders, packets.registry()).unwrap();
    let uplink = Uplink::new(Tunnel::open(&args, packets.registry()).unwrap());
    let heard = &mut Heard { worker: Worker { role, uplink }, echoes: Vec::new() };
    let mut control = ControlLoop::open(&args, &mut folders, poll.registry(), heard).unwrap();
    let (began, mut asked_at) = (Instant::now(), Instant::now());
    let mut events = Events::with_capacity(8);
    while !heard.echoes.contains(&7) {
        assert!(began.elapsed() < Duration::from_secs(60), "{} batches", heard.echoes.len());
        if asked_at.elapsed() > Duration::from_millis(500) {
            asked_at = Instant::now();
            let want = Want { tenant: TenantId::FLEET, what: Wanted::Confirmation(7) };
            control.tell_relay([FromAgent::Want(want)].into_iter(), None);
        }
        _ = poll.poll(&mut events, control.timeout());
        events.iter().for_each(|event| control.mark_ready(event.token().into()));
        control.follow_relay(heard);
    }
}
