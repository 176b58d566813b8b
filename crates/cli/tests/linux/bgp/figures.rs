//! What each fault of a gateway loses behind a real border router. `benchmarks/bgp` runs it.

use std::{thread::sleep, time::Duration};

use rustix::process::Signal;

use super::{
    site::{Gateway, Site, tunnel_of},
    traffic,
};
use crate::eventually;

const RUNS: usize = 3;
const FAULT_TIME: Duration = Duration::from_secs(4);

/// Its name, its cause and its cure.
type Fault = (&'static str, fn(&mut Site), fn(&mut Site));

const FAULTS: [Fault; 8] = [
    ("drain, kill, undrain", drain, |site| _ = site.cloud.operate("undrain gateway-0")),
    ("rolling restart", |site| site.gateways.iter_mut().for_each(Gateway::restart), |_| {}),
    (
        "announcer killed",
        |site| site.gateways[0].kill_announcer(),
        |site| site.gateways[0].start_announcer(),
    ),
    ("agent killed", |site| site.gateways[0].agent.kill(), |site| site.gateways[0].start_agent()),
    (
        "agent frozen",
        |site| site.gateways[0].agent.signal(Signal::STOP),
        |site| site.gateways[0].agent.signal(Signal::CONT),
    ),
    ("machine silent", |site| filter(site, ["drop", "drop"]), unfilter),
    ("rack cut off", cut_rack, unfilter),
    (
        "a fifth lost",
        |site| filter(site, ["accept", "oifname under numgen random mod 5 0 drop"]),
        unfilter,
    ),
];

fn drain(site: &mut Site) {
    site.cloud.operate("drain gateway-0");
    site.gateways[0].agent.kill();
    site.gateways[0].start_agent();
}

/// It keeps its uplink, and one host of the three.
fn cut_rack(site: &mut Site) {
    let port = tunnel_of(&site.cloud, "host-2").port();
    let rules = [("iifname", "sport"), ("oifname", "dport")]
        .map(|(link, end)| format!("udp {end} {port} accept; {link} under drop"));
    filter(site, rules.each_ref().map(String::as_str));
}

fn filter(site: &Site, [incoming, outgoing]: [&str; 2]) {
    site.gateways[0].machine.run(&format!(
        "nft 'add table inet fault {{
           chain incoming {{ type filter hook prerouting priority 0; {incoming}; }}
           chain outgoing {{ type filter hook postrouting priority 0; {outgoing}; }}
         }}'"
    ));
}

fn unfilter(site: &mut Site) {
    site.gateways[0].machine.run("nft delete table inet fault");
}

#[test]
#[ignore = "a benchmark"]
fn loss_under_each_fault_of_a_gateway() {
    let Some(mut site) = Site::start(100) else { return };
    let (tenant, _guests, streams) = traffic(&site.cloud, Duration::from_millis(5));
    tenant.port(&site.cloud, "10.2.0.10", "host-2");
    site.cloud.operate("zone east gateway-0 host-0");
    for (name, cause, cure) in FAULTS {
        for _ in 0..RUNS {
            site.await_next_hops(&[0, 1, 2]);
            eventually("BFD is up", || {
                site.vtysh("show bfd peers brief").matches(" up").count() == 6
            });
            let loss = streams.loss_during(|| {
                // A host returns to its own zone within 2 s.
                sleep(Duration::from_millis(2_500));
                cause(&mut site);
                sleep(FAULT_TIME);
                cure(&mut site);
                site.await_next_hops(&[0, 1, 2]);
                sleep(Duration::from_secs(1));
            });
            println!("{name:22} {loss}");
        }
    }
}
