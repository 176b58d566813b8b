//! Packets that have waited too long for a real agent.

use std::{net::UdpSocket, thread, time::Duration};

use meshgate_testkit::Receive;

use crate::{
    cloud::Cloud,
    eventually,
    stalls::{MAX_AGE, pause, resume},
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
            let has_come = receiver.0.receive(&mut text).is_ok();
            assert_ne!(&text, b"stale");
            has_come
        });
    };
    for (_, host) in guests {
        exchange();
        pause(cloud.pid(host));
        thread::sleep(Duration::from_millis(200));
        send(b"stale");
        thread::sleep(MAX_AGE + Duration::from_millis(200));
        resume(cloud.pid(host));
        eventually("it is counted", || cloud.counters(host).unwrap()["drops"]["overdue"] != 0);
    }
    exchange();
}

/// The signal comes just after a packet has woken the agent, so its wait ends without an error.
#[test]
fn a_pause_that_begins_as_the_agent_wakes_is_not_taken_for_idle_time() {
    let Some(cloud) = Cloud::start() else { return };
    let tenant = Tenant::new(&cloud, "a");
    let [sender, receiver] = ["10.1.0.10", "10.2.0.10"].map(|address| {
        let guest = tenant.boot(&cloud, address, "host-0");
        (guest.inside(|| UdpSocket::bind((address, OPEN_PORT)).unwrap()), guest)
    });
    receiver.0.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let send = |text: &[u8]| sender.0.send_to(text, ("10.2.0.10", OPEN_PORT)).unwrap();
    let receive = || {
        let mut text = [0; 5];
        receiver.0.receive(&mut text).ok().map(|_| text)
    };
    let agent = cloud.pid("host-0");
    let delivered = [false, true].map(|is_waking| {
        let is_delivered = |_: &u32| {
            eventually("a fresh datagram arrives", || send(b"fresh") > 0 && receive().is_some());
            thread::sleep(Duration::from_millis(100));
            if is_waking {
                send(b"fresh");
            }
            pause(agent);
            thread::sleep(Duration::from_millis(50));
            send(b"stale");
            thread::sleep(MAX_AGE + Duration::from_millis(200));
            resume(agent);
            Vec::from_iter(std::iter::from_fn(receive)).contains(b"stale")
        };
        (0..10).filter(is_delivered).count()
    });
    assert_eq!(delivered, [0, 0], "of ten, when it was asleep and when it was waking");
}
