//! Ranges of shared subnet pools.

use meshgate_writer::Write;
use serde_json::{Value, json};

use crate::{rig::*, sharing::post};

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

const ONLY: &str = "2001:db8::10";

/// A shared external network whose public, stateful subnet has one address to give. Returns the ids of both.
fn public_network(rig: &mut Rig) -> (String, String) {
    let network = rig.create("admin", "network", json!({"router:external": true, "shared": true}));
    let subnet = json!({"network_id": network, "ip_version": 6, "cidr": FIRST, "use_default_subnetpool": true,
        "ipv6_address_mode": "dhcpv6-stateful", "allocation_pools": [{"start": ONLY, "end": ONLY}]});
    (network, rig.create("admin", "subnet", subnet))
}

#[test]
fn a_ports_public_ipv6_address_goes_to_another_project_only_after_its_quarantine() {
    let (mut rig, ..) = start();
    let (network, _) = public_network(&mut rig);
    let (port, router) =
        (json!({"network_id": network}), json!({"external_gateway_info": {"network_id": network}}));
    let run = |rig: &mut Rig, write| {
        let write = rig.prepare(0, write);
        rig.run(0, write).response
    };
    let status = |rig: &mut Rig| run(rig, post("b", "port", port.clone())).status;
    for (kind, fields) in [("port", &port), ("port", &port), ("router", &router), ("port", &port)] {
        let made = member(&run(&mut rig, post("a", kind, fields.clone())).body);
        assert_eq!(status(&mut rig), 409);
        let path = format!("{kind}s/{}", made["id"].as_str().unwrap());
        assert_eq!(run(&mut rig, write("a", "DELETE", &path, Value::Null, None)).status, 204);
        assert_eq!(status(&mut rig), 409);
    }
    wait(&mut rig, &GATEWAYS[..1]);
    assert_eq!(status(&mut rig), 409, "a gateway has yet to confirm the release");
    wait(&mut rig, &GATEWAYS);
    assert_eq!(status(&mut rig), 201);
}

#[test]
fn a_routers_ipv6_address_is_its_own_and_keeps_its_subnet() {
    for is_deletion in [false, true] {
        let (mut rig, ..) = start();
        let (network, subnet) = public_network(&mut rig);
        rig.pass(50);
        let gateway = json!({"network_id": network, "external_fixed_ips": [{"ip_address": ONLY}]});
        let router = |project| post(project, "router", json!({"external_gateway_info": gateway}));
        let deletion = write("admin", "DELETE", &format!("subnets/{subnet}"), Value::Null, None);
        let rival = if is_deletion { deletion } else { router("b") };
        assert_eq!(race(&mut rig, [router("a"), rival]), [201, 409]);
    }
}

/// Runs a write while the server's feed stands still.
fn unfed(rig: &mut Rig, write: Write) -> Value {
    let number = rig.submit(0, write);
    let steps = rig.poll(0);
    rig.execute(0, steps);
    rig.poll(0);
    member(&rig.answer(number).unwrap().response.body)
}

#[test]
fn an_ipv6_address_is_released_although_the_feed_has_yet_to_bring_its_claim() {
    let (mut rig, ..) = start();
    let router = json!({"external_gateway_info": {"network_id": public_network(&mut rig).0}});
    rig.pass(50);
    let made = unfed(&mut rig, post("a", "router", router.clone()));
    let path = format!("routers/{}", made["id"].as_str().unwrap());
    unfed(&mut rig, write("a", "DELETE", &path, Value::Null, None));
    rig.create("a", "router", router);
}

#[test]
fn upkeep_frees_an_ipv6_address_whose_holder_is_gone() {
    let (mut rig, ..) = start();
    let router = json!({"external_gateway_info": {"network_id": public_network(&mut rig).0}});
    let path = format!("routers/{}", rig.create("a", "router", router.clone()));
    let claims = rig.store.snapshot().globals.into_iter().filter(|it| it.0.starts_with("pool/"));
    let globals = claims.map(|(name, value)| (name, Some(value))).collect();
    rig.call("a", "DELETE", &path, Value::Null);
    let basis = rig.store.revision;
    rig.store.commit(&meshgate_model::Transaction { basis, globals, ..Default::default() });
    wait(&mut rig, &GATEWAYS);
    rig.create("b", "router", router);
}

#[test]
fn a_project_cannot_block_a_pool_with_a_crumb_in_each_of_its_blocks() {
    let (mut rig, _, networks) = start();
    let pool = json!({"prefixes": ["10.1.0.0/20"], "default_prefixlen": 24, "default_quota": 1024, "shared": true});
    let pool = rig.create("admin", "subnetpool", pool);
    let mut take = |who: usize, cidr: Option<String>| {
        let fields = json!({"network_id": networks[who].1, "subnetpool_id": pool, "ip_version": 4, "cidr": cidr});
        rig.run(0, post(networks[who].0, "subnet", fields)).response.status == 201
    };
    assert_eq!((0..16).filter(|it| take(0, Some(format!("10.1.{it}.0/30")))).count(), 8);
    assert!(take(0, Some("10.1.0.4/30".into())) && take(1, None));
}
