//! Hosts that lack a change: a peer carries their streams, and an outage of the control plane cuts nothing.

use std::{
    net::TcpStream,
    thread::sleep,
    time::{Duration, Instant},
};

use meshgate_client::Request;
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    eventually,
    guest::Guest,
    migration::assert_alive,
    tenant::{Tenant, id},
};

const EDIT_GAP: Duration = Duration::from_millis(1_000 / 45);

/// Longer than any of the timers that concern stale hosts.
const OUTAGE: Duration = Duration::from_secs(5);

/// A tenant with a guest on each of two hosts, and connections between them and to the outside.
struct Site {
    tenant: Tenant,
    guests: [Guest; 2],
    connections: Vec<TcpStream>,
}

impl Site {
    fn new(cloud: &Cloud) -> Self {
        let tenant = Tenant::new(cloud, "a");
        let places = [("10.1.0.10", "host-0"), ("10.2.0.10", "host-1")];
        let guests = places.map(|(address, host)| tenant.boot(cloud, address, host));
        let mut site = Self { tenant, guests, connections: Vec::new() };
        site.assert_all_pass(cloud);
        site
    }

    /// The open connections go on, and new ones open in every direction.
    fn assert_all_pass(&mut self, cloud: &Cloud) {
        let [a, b] = &self.guests;
        self.connections.extend([a.call(b.address(), b).0, b.call(a.address(), a).0]);
        self.connections.extend([a, b].map(|it| it.call(SERVER, &cloud.internet).0));
        assert_alive(&self.connections, "still");
    }

    /// Makes and deletes a rule that no connection needs, so often, at 45 edits a second.
    fn edit_rules(&self, cloud: &Cloud, times: u32) {
        let rule = json!({
            "security_group_id": self.tenant.group, "direction": "ingress", "protocol": "gre",
        });
        let began = Instant::now();
        let pause = |edits| sleep((EDIT_GAP * edits).saturating_sub(began.elapsed()));
        for n in 0..times {
            pause(2 * n);
            let made = self.tenant.create(cloud, "security_group_rule", rule.clone());
            pause(2 * n + 1);
            cloud.call(Request::delete(format!("/v2.0/security-group-rules/{}", id(&made))));
        }
    }
}

fn versions(cloud: &Cloud, host: &str) -> Value {
    cloud.ask(host, json!({"query": "versions"})).unwrap()["tenants"].take()
}

fn gauge(cloud: &Cloud, agent: &str, name: &str) -> u64 {
    cloud.counters(agent).unwrap()["gauges"][name].as_u64().unwrap()
}

/// The host loses its own way to the relays, and unless that `spares_peers`, every other.
fn cut(cloud: &Cloud, host: &str, on: bool, spares_peers: bool) {
    cloud.ask(host, json!({"query": "cut", "on": on, "spares_peers": spares_peers})).unwrap();
}

#[test]
fn an_outage_of_the_store_cuts_nothing_even_at_a_host_that_has_missed_the_last_edits() {
    let Some(mut cloud) = Cloud::start() else { return };
    let mut site = Site::new(&cloud);
    site.edit_rules(&cloud, 45);
    cut(&cloud, "host-1", true, false);
    site.edit_rules(&cloud, 2);
    eventually("host-1 is behind", || versions(&cloud, "host-0") != versions(&cloud, "host-1"));
    cloud.kill("store-0");
    cut(&cloud, "host-1", true, true);
    sleep(OUTAGE);
    site.assert_all_pass(&cloud);
    eventually("it has caught up", || versions(&cloud, "host-0") == versions(&cloud, "host-1"));
}

#[test]
fn the_death_of_every_relay_amid_rule_edits_breaks_no_connection() {
    let Some(mut cloud) = Cloud::start() else { return };
    let mut site = Site::new(&cloud);
    // The relays must die within a second of the first edit that host-1 misses, which a busy machine may prevent.
    eventually("the relays have died amid the edits", || {
        site.edit_rules(&cloud, 45);
        cloud.settle();
        let began = Instant::now();
        cut(&cloud, "host-1", true, false);
        site.edit_rules(&cloud, 3);
        let relays = ["relay-0", "relay-1"];
        relays.into_iter().for_each(|it| cloud.kill(it));
        let is_prompt = began.elapsed() < Duration::from_secs(1)
            && versions(&cloud, "host-0") != versions(&cloud, "host-1");
        if !is_prompt {
            cut(&cloud, "host-1", false, false);
            relays.into_iter().for_each(|it| cloud.restart(it));
        }
        is_prompt
    });
    sleep(OUTAGE);
    site.assert_all_pass(&cloud);
    for host in ["host-0", "host-1"] {
        cloud.kill(host);
        cloud.restart(host);
        site.assert_all_pass(&cloud);
    }
    assert_ne!(versions(&cloud, "host-0"), versions(&cloud, "host-1"));
}

#[test]
fn a_peer_carries_a_cut_off_hosts_stream_until_it_reaches_a_relay_again() {
    let Some(mut cloud) = Cloud::start() else { return };
    let mut site = Site::new(&cloud);
    cut(&cloud, "host-1", true, true);
    site.edit_rules(&cloud, 1);
    cloud.settle();
    eventually("it is carried", || gauge(&cloud, "host-1", "carried") == 1);
    site.assert_all_pass(&cloud);

    // Without gateways, another host serves.
    ["gateway-0", "gateway-1"].into_iter().for_each(|it| cloud.kill(it));
    site.edit_rules(&cloud, 1);
    eventually("host-0 carries it", || {
        gauge(&cloud, "host-0", "carried_streams") > 0
            && versions(&cloud, "host-0") == versions(&cloud, "host-1")
    });

    cut(&cloud, "host-1", false, true);
    eventually("it has its own stream again", || {
        gauge(&cloud, "host-1", "carried") == 0
            && gauge(&cloud, "host-1", "connected") == 1
            && gauge(&cloud, "host-0", "carried_streams") == 0
    });
}
