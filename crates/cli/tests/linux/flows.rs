//! Many flows of datagrams, which have no back-off to hide a loss behind, after faults of the gateways.
//!
//! `cargo test -p meshgate-cli --test linux flows:: -- --ignored --nocapture` repeats them for minutes.

use std::{
    net::{Ipv4Addr, UdpSocket},
    thread::sleep,
    time::{Duration, Instant},
};

use meshgate_testkit::Receive;

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    losses::Losses,
    reboots::{Log, power_off},
    recovery::flag,
    tenant::{OPEN_PORT, Tenant},
};

const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];

fn await_service(cloud: &Cloud, gateway: &str) {
    let serves = || cloud.counters(gateway).is_some_and(|it| it["gauges"]["healthy"] == 1);
    eventually("the gateway serves", serves);
}

fn new_flows_work_after_reboots(rounds: u32) {
    let Some(mut cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    guest.ping(SERVER, "");
    cloud.kill("store-0");
    for round in 0..rounds {
        for (gateway, log) in GATEWAYS.into_iter().zip([Log::Lost, Log::Kept]) {
            power_off(&mut cloud, gateway, log);
            cloud.restart(gateway);
            await_service(&cloud, gateway);
        }
        sleep(Duration::from_secs(5));
        // Without the store a VM has only 512 ports towards each server.
        let server = cloud.internet.inside(|| UdpSocket::bind((SERVER, 0)).unwrap());
        let (to, mut losses) = (server.local_addr().unwrap(), Losses::from_now(&cloud));
        for number in (20 * round..).take(20) {
            let client = guest.inside(|| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap());
            let text = number.to_be_bytes();
            let ask = || _ = client.send_to(&text, to).unwrap();
            let (heard, from) = losses.pass(&server, ask);
            let answer = || _ = server.send_to(&heard, from).unwrap();
            assert_eq!(losses.pass(&client, answer).0, text);
        }
    }
}

#[test]
fn no_first_packet_is_lost_after_both_gateways_have_rebooted_in_an_outage() {
    new_flows_work_after_reboots(1);
}

#[test]
#[ignore = "takes five minutes"]
fn no_first_packet_is_lost_after_many_reboots() {
    new_flows_work_after_reboots(40);
}

#[test]
#[ignore = "takes five minutes, and prints how long the last flow took"]
fn every_flow_goes_on_when_one_gateway_was_cut_off_and_the_other_dies() {
    let Some(mut cloud) = Cloud::start() else { return };
    let guest = Tenant::new(&cloud, "a").boot(&cloud, "10.1.0.10", "host-0");
    let bind = || UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).unwrap();
    let clients = guest.inside(|| [(); 150].map(|()| bind()));
    let server = cloud.internet.inside(|| UdpSocket::bind((SERVER, OPEN_PORT)).unwrap());
    clients.iter().chain([&server]).for_each(|it| it.set_nonblocking(true).unwrap());
    let await_all = || {
        clients.iter().for_each(|it| while it.receive(&mut [0]).is_ok() {});
        let mut silent = Vec::from_iter(&clients);
        eventually("every flow is answered", || {
            silent.retain(|it| it.receive(&mut [0]).is_err());
            while let Ok((_, from)) = server.receive_from(&mut [0]) {
                _ = server.send_to(b"!", from);
            }
            silent.iter().for_each(|it| _ = it.send_to(b"?", (SERVER, OPEN_PORT)));
            silent.is_empty()
        });
    };
    for round in 0..36 {
        await_all();
        let (cut, killed) = (GATEWAYS[round % 2], GATEWAYS[1 - round % 2]);
        let tunnel = flag(&cloud, cut, "--tunnel");
        let (address, port) = tunnel.rsplit_once(':').unwrap();
        cloud.fleet.run(&format!(
            "nft 'add table cut; add chain cut c {{ type filter hook input priority 0; }};
                  add rule cut c ip daddr {address} udp dport {port} drop;
                  add rule cut c ip saddr {address} udp sport {port} drop'"
        ));
        sleep(Duration::from_secs(5));
        cloud.fleet.run("nft delete table cut");
        sleep(Duration::from_millis(round as u64 / 2 % 6 * 400));
        cloud.kill(killed);
        let began = Instant::now();
        await_all();
        println!("round {round}: {:.1?}", began.elapsed());
        cloud.restart(killed);
        await_service(&cloud, killed);
    }
}
