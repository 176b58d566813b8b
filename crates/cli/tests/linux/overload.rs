//! Packets that have waited too long for a real agent.

use std::{net::UdpSocket, thread, time::Duration};

use crate::{
    cloud::Cloud,
    eventually,
    tenant::{OPEN_PORT, Tenant},
};

/// The sender's host finds the datagram in a TAP, which has no timestamps, and the receiver's in a socket.
#[test]
fn what_has_waited_for_a_paused_agent_is_not_delivered() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let guests = [("10.1.0.10", "host-0"), ("10.2.0.10", "host-1")];
    let [sender, receiver] = guests.map(|(address, host)| {
        let guest = tenant.boot(&cloud, address, host);
        (guest.inside(|| UdpSocket::bind((address, OPEN_PORT)).unwrap()), guest)
    });
    receiver.0.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let send = |text: &[u8]| sender.0.send_to(text, ("10.2.0.10", OPEN_PORT)).unwrap();
    let exchange = || {
        eventually("a fresh datagram arrives", || {
            send(b"fresh");
            let mut text = [0; 5];
            let has_come = receiver.0.recv(&mut text).is_ok();
            assert_ne!(&text, b"stale");
            has_come
        });
    };
    for (_, host) in guests {
        exchange();
        let pid = &cloud.process(host)["pid"];
        cloud.fleet.run(&format!("kill -STOP {pid}"));
        thread::sleep(Duration::from_millis(200));
        send(b"stale");
        thread::sleep(Duration::from_millis(300));
        cloud.fleet.run(&format!("kill -CONT {pid}"));
        eventually("it is counted", || cloud.counters(host).unwrap()["drops"]["overdue"] != 0);
    }
    exchange();
}
