//! Two stacks, each in a namespace of its own, joined frame by frame. One plays the guests.

use std::{net, sync::Arc};

use meshgate_model::{Id, ObjectRef, TenantId};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;

pub fn peer(tenant: u64, guest: &str, own: &str) -> Peer {
    Peer {
        occupant: Occupant {
            port: ObjectRef { tenant: TenantId(tenant), id: Id(1) },
            ..Occupant::default()
        },
        guest: guest.parse().unwrap(),
        guest_mac: Mac::openstack([0, 0, 1]),
        own: own.parse().unwrap(),
        own_mac: Mac::openstack([0, 0, 2]),
    }
}

fn stack() -> Option<(Arc<Stack>, TcpListener)> {
    let Ok((namespace, tun, listener)) = Namespace::create(|| net::TcpListener::bind((KERNEL, 80)))
    else {
        meshgate_testkit::skip("root, network namespaces and /dev/net/tun");
        return None;
    };
    listener.set_nonblocking(true).unwrap();
    Some((Stack::new(namespace, tun).unwrap().into(), TcpListener::from_std(listener).unwrap()))
}

#[tokio::test]
async fn connections_with_equal_addresses_are_told_apart_by_port_in_both_families() {
    let Some(((near, _), (far, listener))) = stack().and_then(|it| Some((it, stack()?))) else {
        return;
    };
    for (from, to) in [(near.clone(), far.clone()), (far.clone(), near.clone())] {
        tokio::spawn(async move {
            while let Ok((port, frame)) = from.next_frame().await {
                to.take_frame(port, &frame).unwrap();
            }
        });
    }
    let mut open = Vec::new();
    for (guest, own) in [("10.0.0.5", "10.0.0.9"), ("fd00::5", "fd00::9")] {
        for peer in [peer(1, guest, own), peer(2, guest, own)] {
            let caller = near.connect_tcp(peer, 80).await.unwrap();
            let (callee, address) = listener.accept().await.unwrap();
            let seen = far.peer_of(address).unwrap();
            assert_eq!(
                (seen.occupant, seen.guest, seen.own),
                (peer.occupant, peer.own, peer.guest)
            );
            assert!(meshgate_wire::proxy::CLIENT_PORTS.contains(&address.port()));
            let refused = near.connect_tcp(peer, 81).await.unwrap_err();
            assert_eq!(refused.kind(), io::ErrorKind::ConnectionRefused);
            open.push((caller, callee));
        }
    }
    for (byte, (mut caller, mut callee)) in (1..).zip(open) {
        let (sent, mut got) = (vec![byte; 100_000], vec![0; 100_000]);
        tokio::try_join!(caller.write_all(&sent), callee.read_exact(&mut got)).unwrap();
        assert!(got == sent);
    }
}

#[tokio::test]
async fn a_guests_report_of_a_closed_udp_port_reaches_the_socket() {
    use etherparse::{Icmpv4Type, PacketBuilder, icmpv4::DestUnreachableHeader::Port};
    let Some((stack, _)) = stack() else { return };
    let peer = peer(1, "10.0.0.5", "10.0.0.9");
    let socket = stack.connect_udp(peer, 9).await.unwrap();
    socket.send(b"?").await.unwrap();
    let ((port, probe), mut report) = (stack.next_frame().await.unwrap(), Vec::new());
    PacketBuilder::ethernet2(peer.guest_mac.0, peer.own_mac.0)
        .ipv4([10, 0, 0, 5], [10, 0, 0, 9], 64)
        .icmpv4(Icmpv4Type::DestinationUnreachable(Port))
        .write(&mut report, &probe[14..])
        .unwrap();
    stack.take_frame(port, &report).unwrap();
    assert_eq!(socket.recv(&mut [0]).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
}
