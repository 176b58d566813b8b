//! Ranges of shared subnet pools.

use meshgate_writer::Write;
use serde_json::{Value, json};

use crate::rig::*;

const FIRST: &str = "2001:db8::/64";

/// A default pool of eight /64s, and a network for each of two projects.
fn start() -> (Rig, String, [(&'static str, String); 2]) {
    let mut rig = Rig::with_hold_down("198.18.0.0/24", std::time::Duration::from_secs(6));
    rig.confirm(&GATEWAYS);
    let pool = json!({"prefixes": ["2001:db8::/61"], "min_prefixlen": 62, "default_prefixlen": 64,
        "shared": true, "is_default": true});
    let pool = rig.create("admin", "subnetpool", pool);
    let networks = ["a", "b"].map(|project| (project, rig.create(project, "network", json!({}))));
    rig.pass(50);
    (rig, pool, networks)
}

fn subnet((project, network): &(&str, String), cidr: Option<&str>) -> Write {
    let fields = json!({"network_id": network, "ip_version": 6, "cidr": cidr, "use_default_subnetpool": true});
    write(project, "POST", "subnets", json!({"subnet": fields}), None)
}

/// The subnet's path and range, or the refusal.
fn take(
    rig: &mut Rig,
    who: &(&str, String),
    cidr: Option<&str>,
) -> Result<(String, String), String> {
    let response = rig.run(0, subnet(who, cidr)).response;
    let text = |name: &str| member(&response.body)[name].as_str().unwrap().to_owned();
    match response.status {
        201 => Ok((format!("subnets/{}", text("id")), text("cidr"))),
        _ => Err(text("message")),
    }
}

fn wait(rig: &mut Rig, gateways: &[&str]) {
    wait_for(rig, 10, gateways);
}

fn wait_for(rig: &mut Rig, seconds: u32, gateways: &[&str]) {
    for _ in 0..seconds {
        rig.confirm(gateways);
        rig.pass(1000);
        rig.keep_up();
    }
}

/// Two servers decide at once, and the first commits first.
fn race(rig: &mut Rig, [first, second]: [Write; 2]) -> [u16; 2] {
    let numbers = [rig.submit(0, first), rig.submit(1, second)];
    let steps = [rig.poll(0), rig.poll(1)];
    steps.into_iter().enumerate().for_each(|(server, steps)| rig.execute(server, steps));
    [0, 1].map(|server| rig.finish(server, numbers[server]).response.status)
}

#[test]
fn of_two_racing_claims_that_overlap_one_wins_whatever_their_lengths() {
    let (inner, outer) = ("2001:db8:0:1::/64", "2001:db8::/63");
    for (first, second) in
        [(inner, inner), (inner, outer), (outer, inner), (outer, "2001:db8::/62")]
    {
        let (mut rig, _, [a, b]) = start();
        let writes = [subnet(&a, Some(first)), subnet(&b, Some(second))];
        assert_eq!(race(&mut rig, writes), [201, 409], "{first} and {second}");
    }
}

#[test]
fn of_a_claim_and_the_deletion_of_its_pool_one_wins() {
    for (is_claim_first, expected) in [(true, [201, 400]), (false, [204, 400])] {
        let (mut rig, pool, [a, _]) = start();
        let mut writes = [
            write("admin", "DELETE", &format!("subnetpools/{pool}"), Value::Null, None),
            subnet(&a, None),
        ];
        writes.rotate_left(is_claim_first.into());
        assert_eq!(race(&mut rig, writes), expected);
    }
}

#[test]
fn a_prefix_changes_tenants_only_after_every_gateway_has_confirmed_its_release() {
    let (mut rig, _, [a, b]) = start();
    let (path, _) = take(&mut rig, &a, Some(FIRST)).unwrap();
    rig.call("a", "DELETE", &path, Value::Null);
    rig.pass(50);
    assert_eq!(take(&mut rig, &a, None).unwrap().1, FIRST);
    rig.call("a", "DELETE", &format!("networks/{}", a.1), Value::Null);
    wait(&mut rig, &GATEWAYS[..1]);
    for cidr in [FIRST, "2001:db8::/63", "2001:db8::1:0/112"] {
        assert!(take(&mut rig, &b, Some(cidr)).unwrap_err().contains("Try again"), "{cidr}");
    }
    wait(&mut rig, &GATEWAYS);
    rig.servers[0] = rig.boot(0);
    rig.confirm(&GATEWAYS);
    assert_eq!(take(&mut rig, &b, None).unwrap().1, FIRST);
}

#[test]
fn after_a_restore_every_prefix_is_in_quarantine() {
    let (mut rig, _, [a, b]) = start();
    let backup = rig.store.clone();
    take(&mut rig, &a, Some(FIRST)).unwrap();
    rig.store = backup.restored();
    wait_for(&mut rig, 4, &GATEWAYS);
    assert!(take(&mut rig, &b, Some(FIRST)).unwrap_err().contains("a restore"));
    wait(&mut rig, &GATEWAYS);
    take(&mut rig, &b, Some(FIRST)).unwrap();
}

#[test]
fn one_project_gets_at_most_half_of_a_pool() {
    let (mut rig, _, [a, b]) = start();
    assert_eq!(
        (0..8)
            .filter(|_| {
                rig.pass(50);
                take(&mut rig, &a, None).is_ok()
            })
            .count(),
        4
    );
    take(&mut rig, &b, None).unwrap();
}

#[test]
fn a_pools_usage_counts_held_and_quarantined_prefixes_in_64s() {
    let (mut rig, _, [a, b]) = start();
    let (path, _) = take(&mut rig, &a, Some(FIRST)).unwrap();
    take(&mut rig, &b, Some("2001:db8:0:2::/63")).unwrap();
    assert_eq!(rig.run(0, write("a", "DELETE", &path, Value::Null, None)).response.status, 204);
    rig.keep_up();
    let usage = rig.servers[0].cache.view().prefix_usage();
    assert_eq!([usage.size, usage.unavailable, usage.resting], [8, 3, 1]);
}
