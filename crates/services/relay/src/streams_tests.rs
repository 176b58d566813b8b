use std::net::{TcpListener, TcpStream};

use meshgate_channel::SCRATCH_BYTES;
use meshgate_model::{TenantId, Version};
use meshgate_pki::{Authority, Credentials, Issued, Secret, control_name};
use meshgate_wire::stream::Resume;
use mio::Poll;
use rustls::{ClientConnection, Connection, ServerConnection};

use super::*;

/// A relay's streams with one in them, and the agent's end of that.
fn connect() -> (Streams, StreamId, Channel) {
    let (poll, authority) = (Poll::new().unwrap(), Authority::fleet(&Secret::new("s")).unwrap());
    let load = |issued: Issued| {
        let dir = tempfile::tempdir().unwrap();
        issued.save(dir.path()).unwrap();
        Credentials::load(dir.path()).unwrap()
    };
    let open = |socket: TcpStream, tls: Connection| {
        socket.set_nonblocking(true).unwrap();
        Channel::open(mio::net::TcpStream::from_std(socket), tls, poll.registry(), Token(0))
            .unwrap()
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let config = load(authority.issue_agent("a", 0).unwrap()).client_config();
    let tls = ClientConnection::new(config, control_name()).unwrap();
    let mut agent = open(TcpStream::connect(address).unwrap(), tls.into());
    let config = load(authority.issue_control("r", &[]).unwrap()).server_config();
    let mut relay =
        open(listener.accept().unwrap().0, ServerConnection::new(config).unwrap().into());
    while relay.is_handshaking() {
        for end in [&mut agent, &mut relay] {
            end.receive(&mut [0; SCRATCH_BYTES], MAX_UP_BYTES).and_then(|_| end.flush()).unwrap();
        }
    }
    relay.deregister(poll.registry()).unwrap();
    let mut streams = Streams::new(address, Token(1));
    let id = streams.add(relay, poll.registry(), Now::ZERO).unwrap();
    (streams, id, agent)
}

fn say_hello(
    stream: &mut Stream,
    agent: &mut Channel,
    tenants: u64,
    is_gateway: bool,
) -> io::Result<()> {
    let held = (0..tenants).map(|n| (TenantId(u64::MAX / 32 - n), Version(n))).collect();
    let resume = Resume { held, ..Resume::default() };
    agent.send(&FromAgent::Hello { formats: Formats::SUPPORTED, resume })?;
    let max_bytes = stream.max_bytes(|_| is_gateway);
    while stream.next_message(&mut 0, max_bytes)?.is_none() {
        agent.flush()?;
        stream.channel.receive(&mut [0; SCRATCH_BYTES], max_bytes)?;
    }
    Ok(())
}

#[test]
fn only_a_gateways_hello_may_list_half_a_million_tenants() {
    for is_gateway in [true, false] {
        let (mut streams, id, mut agent) = connect();
        let said = say_hello(streams.get_mut(id).unwrap(), &mut agent, 500_000, is_gateway);
        assert_eq!(said.is_ok(), is_gateway);
    }
}

#[test]
fn a_stream_that_is_being_read_is_not_stuck_however_long_that_takes() {
    let (mut streams, id, mut agent) = connect();
    say_hello(streams.get_mut(id).unwrap(), &mut agent, 1, false).unwrap();
    let mut now = Now::ZERO;
    assert!(streams.write(id, now, |it| it.send_encoded(&vec![0; 128 << 20])).unwrap());
    let unsent = |streams: &mut Streams| streams.get_mut(id).unwrap().channel.unsent_bytes();
    for _ in 0..4 {
        now += STUCK / 2;
        let before = unsent(&mut streams);
        while unsent(&mut streams) == before {
            agent.receive(&mut [0; SCRATCH_BYTES], 256 << 20).unwrap();
            assert!(streams.write(id, now, Channel::flush).unwrap());
        }
        assert_eq!(streams.stuck(now), []);
    }
    assert_eq!(streams.stuck(now + 2 * STUCK), [id]);
}
