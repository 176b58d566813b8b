//! One TCP connection through NAT, while everything on its path fails in turn.

use std::{
    hash::{DefaultHasher, Hasher},
    io::Write,
    net::{Shutdown, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use meshgate_client::Request;
use meshgate_testkit::ReadSome;
use serde_json::json;

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    tenant::{Tenant, id},
};

/// How much must be echoed after each fault.
const PROOF_BYTES: usize = 1 << 20;

/// Bytes that never repeat, sent to an echo server without a stop.
struct Transfer {
    stop: Arc<AtomicBool>,
    sent: Arc<AtomicUsize>,
    echoed: Arc<AtomicUsize>,
    hashes: [JoinHandle<u64>; 2],
}

impl Transfer {
    fn start(mut writer: TcpStream) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let sent = Arc::new(AtomicUsize::new(0));
        let echoed = Arc::new(AtomicUsize::new(0));
        let mut reader = writer.try_clone().unwrap();
        let (stopped, written, read) = (stop.clone(), sent.clone(), echoed.clone());
        let send = thread::spawn(move || {
            let mut hash = DefaultHasher::new();
            while !stopped.load(Relaxed) {
                let at = written.fetch_add(1 << 15, Relaxed) as u64;
                let chunk: Vec<_> =
                    (at..).step_by(8).take(1 << 12).flat_map(u64::to_be_bytes).collect();
                writer.write_all(&chunk).unwrap();
                hash.write(&chunk);
                thread::sleep(Duration::from_millis(1));
            }
            writer.shutdown(Shutdown::Write).unwrap();
            hash.finish()
        });
        let receive = thread::spawn(move || {
            let (mut hash, mut chunk) = (DefaultHasher::new(), vec![0; 1 << 16]);
            while let length @ 1.. = reader.read_some(&mut chunk).unwrap() {
                hash.write(&chunk[..length]);
                read.fetch_add(length, Relaxed);
            }
            hash.finish()
        });
        Self { stop, sent, echoed, hashes: [send, receive] }
    }

    /// Returns once bytes that are yet to be written have been there and back.
    fn survives(&self, what: &str) {
        let (goal, start) = (self.sent.load(Relaxed) + PROOF_BYTES, Instant::now());
        eventually(&format!("data flows after {what}"), || self.echoed.load(Relaxed) > goal);
        println!("a megabyte took {:?} after {what}", start.elapsed());
    }

    fn finish(self) {
        self.stop.store(true, Relaxed);
        let [sent, echoed] = self.hashes.map(|hash| hash.join().unwrap());
        assert_eq!(sent, echoed);
    }
}

#[test]
fn a_transfer_through_nat_survives_kills_a_lost_gateway_and_moves() {
    let Some(mut cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let transfer = Transfer::start(guest.call(SERVER, &cloud.internet).0);
    transfer.survives("the start");

    for agent in ["host-0", "gateway-0", "gateway-1", "host-0"] {
        cloud.kill(agent);
        cloud.restart(agent);
        transfer.survives(&format!("a restart of {agent}"));
    }
    for gateway in ["gateway-0", "gateway-1"] {
        cloud.kill(gateway);
        transfer.survives(&format!("the death of {gateway}"));
        cloud.restart(gateway);
        transfer.survives(&format!("the return of {gateway}"));
    }

    let port = format!("/v2.0/ports/{}", id(&guest.port));
    cloud.call(Request::post(format!("{port}/bindings"), &json!({"binding": {"host": "host-1"}})));
    cloud.settle();
    cloud.call(Request::put(format!("{port}/bindings/host-1/activate"), &json!({})));
    cloud.settle();
    transfer.survives("a prepared move");
    cloud.call(Request::put(port, &json!({"port": {"binding:host_id": "host-2"}})));
    cloud.settle();
    transfer.survives("an unprepared move");

    for left_behind in ["host-0", "host-1"] {
        cloud.kill(left_behind);
    }
    cloud.kill("host-2");
    cloud.restart("host-2");
    transfer.survives("a restart of the new host, with the old ones dead");
    transfer.finish();
}
