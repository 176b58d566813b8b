//! Public addresses: races for them, and the reuse rule.

use meshgate_model::Outcome;
use meshgate_writer::{GroupCommit, Step, Work, Write};
use serde_json::{Value, json};

use crate::rig::*;

const ADDRESS: &str = "198.18.0.5";

fn claim(rig: &Rig, project: &str, address: Option<&str>) -> Write {
    let fields = json!({
        "floating_network_id": rig.public, "floating_ip_address": address, "project_id": project,
    });
    write("admin", "POST", "floatingips", json!({"floatingip": fields}), None)
}

fn status(rig: &mut Rig, server: usize, address: Option<&str>) -> u16 {
    rig.run(server, claim(rig, "b", address)).response.status
}

/// A pool of five addresses, one of which has just been released.
fn after_a_release() -> Rig {
    let mut rig = Rig::new("198.18.0.0/29");
    let made = member(&rig.run(0, claim(&rig, "a", Some(ADDRESS))).response.body);
    rig.confirm(&GATEWAYS);
    rig.call("a", "DELETE", &format!("floatingips/{}", made["id"].as_str().unwrap()), Value::Null);
    rig
}

#[test]
fn of_two_racing_claims_one_wins() {
    let mut rig = Rig::new("198.18.0.0/24");
    rig.pass(50);
    let numbers = [(0, "a"), (1, "b")].map(|(s, p)| rig.submit(s, claim(&rig, p, Some(ADDRESS))));
    let steps = [rig.poll(0), rig.poll(1)];
    steps.into_iter().enumerate().for_each(|(server, steps)| rig.execute(server, steps));
    assert_eq!([0, 1].map(|s| rig.finish(s, numbers[s]).response.status), [201, 409]);
}

#[test]
fn a_group_commit_takes_claims_on_different_addresses_but_not_on_one() {
    let mut rig = Rig::new("198.18.0.0/24");
    for (project, address) in [("a", ADDRESS), ("b", ADDRESS), ("c", "198.18.0.6")] {
        let claim = claim(&rig, project, Some(address));
        rig.submit(0, claim);
    }
    let mut group_commit = GroupCommit::default();
    let added =
        |(_, step): &(_, Step)| matches!(step, Step::Commit(next) if group_commit.add(next));
    assert_eq!(rig.poll(0).into_iter().filter(added).count(), 2);
    assert!(matches!(rig.store.commit(&group_commit.finish()), Outcome::Saved(_)));
    assert_eq!(rig.get("admin", "floatingips").as_array().unwrap().len(), 2);
}

#[test]
fn no_time_frees_an_address_that_a_gateway_has_not_confirmed() {
    let mut rig = after_a_release();
    rig.confirm(&GATEWAYS[..1]);
    rig.pass(600_000);
    rig.keep_up();
    rig.servers[2] = rig.boot(2);
    rig.pass(2000);
    assert_eq!([0, 1, 2].map(|server| status(&mut rig, server, Some(ADDRESS))), [409; 3]);
    assert_eq!([0; 5].map(|_| status(&mut rig, 2, None)), [201, 201, 201, 201, 409]);

    rig.confirm(&GATEWAYS);
    rig.pass(900);
    assert_eq!(status(&mut rig, 0, Some(ADDRESS)), 409, "the hold-down");
    rig.pass(200);
    assert_eq!(status(&mut rig, 0, Some(ADDRESS)), 201);
}

#[test]
fn removing_the_silent_gateway_frees_it_and_the_store_says_so() {
    let mut rig = after_a_release();
    rig.run(0, plain(Work::Remove { name: GATEWAYS[1].into(), force: false }));
    rig.confirm(&GATEWAYS[..1]);
    rig.pass(1100);
    rig.keep_up();
    // A server that starts later needs no gateway's word for it, and no hold-down.
    rig.servers[1] = rig.boot(1);
    assert_eq!(rig.servers[1].cache.view().public_addresses(), 0);
    assert_eq!(status(&mut rig, 1, Some(ADDRESS)), 201);
}

#[test]
fn after_a_restore_no_request_is_carried_out_until_every_gateway_follows() {
    let mut rig = Rig::new("198.18.0.0/24");
    let backup = rig.store.clone();
    rig.run(0, claim(&rig, "a", Some(ADDRESS)));
    rig.confirm(&GATEWAYS);
    rig.pass(2000);
    rig.store = backup.restored_whole();
    rig.feed(0);
    rig.confirm(&GATEWAYS[..1]);
    let number = rig.submit(0, claim(&rig, "a", Some(ADDRESS)));
    for _ in 0..100 {
        let steps = rig.poll(0);
        rig.execute(0, steps);
        rig.pass(50);
    }
    let refusal = rig.finish(0, number).response;
    let said = String::from_utf8_lossy(&refusal.body);
    assert!(refusal.status == 503 && said.contains("waits for gateway-1:"), "{said}");

    rig.confirm(&GATEWAYS);
    rig.pass(1100);
    rig.keep_up();
    // A server that starts later needs no gateway's word for it.
    rig.servers[1] = rig.boot(1);
    assert_eq!(status(&mut rig, 1, Some(ADDRESS)), 201);
}

#[test]
fn a_claim_that_races_with_the_deletion_of_its_network_and_loses_is_refused() {
    let mut rig = Rig::new("198.18.0.0/24");
    rig.pass(50);
    let delete = write("admin", "DELETE", &format!("networks/{}", rig.public), Value::Null, None);
    let [claim, delete] = [rig.submit(0, claim(&rig, "a", None)), rig.submit(1, delete)];
    assert!(rig.finish(1, delete).response.is_success());
    assert!(!rig.finish(0, claim).response.is_success());
}

/// Project `a` has a router and a network behind it, and has just deleted a floating IP at [`ADDRESS`].
fn after_a_floating_ip(pool: &str) -> (Rig, String, String) {
    let mut rig = Rig::new(pool);
    let made = member(&rig.run(0, claim(&rig, "a", Some(ADDRESS))).response.body);
    let (network, router) = rig.routed_network("a");
    rig.call("a", "DELETE", &format!("floatingips/{}", made["id"].as_str().unwrap()), Value::Null);
    (rig, network, router)
}

fn uses_the_address(rig: &mut Rig, vm: &str) -> bool {
    rig.feed(0);
    let ranges = crate::ranges::ranges(rig, vm);
    assert!(!ranges.is_empty());
    ranges.iter().any(|range| range.address.to_string() == ADDRESS)
}

#[test]
fn a_floating_ips_ports_rest_before_they_are_a_nat_range() {
    let (mut rig, network, router) = after_a_floating_ip("198.18.0.0/24");
    let info = json!({"network_id": rig.public, "external_fixed_ips": [{"ip_address": ADDRESS}]});
    let body = json!({"router": {"external_gateway_info": info}});
    rig.call("admin", "PUT", &format!("routers/{router}"), body);
    let vm = rig.vm(&network);
    assert!(!uses_the_address(&mut rig, &vm));

    rig.confirm(&GATEWAYS);
    rig.pass(1100);
    let vm = rig.vm(&network);
    assert!(uses_the_address(&mut rig, &vm));
}

#[test]
fn a_router_takes_no_further_address_whose_ports_all_rest() {
    let (mut rig, network, _) = after_a_floating_ip("198.18.0.0/29");
    while status(&mut rig, 0, None) == 201 {}
    let vms = [(); 100].map(|()| rig.vm(&network));
    assert!(vms.iter().all(|vm| !uses_the_address(&mut rig, vm)));
    // So the tenant can still have it back.
    assert_eq!(rig.run(0, claim(&rig, "a", Some(ADDRESS))).response.status, 201);
}

/// As when a project's whole network is destroyed and made again.
#[test]
fn a_new_router_prefers_an_address_whose_ports_do_not_all_rest() {
    let (mut rig, _, router) = after_a_floating_ip("198.18.0.0/29");
    while status(&mut rig, 0, None) == 201 {}
    let cleared = json!({"router": {"external_gateway_info": null}});
    rig.call("a", "PUT", &format!("routers/{router}"), cleared);
    let (network, _) = rig.routed_network("a");
    let vm = rig.vm(&network);
    assert!(!uses_the_address(&mut rig, &vm));
    // The router has not needed both, so there is a floating IP again.
    let response = rig.run(0, claim(&rig, "a", Some(ADDRESS))).response;
    assert_eq!(response.status, 201);
    let path = format!("floatingips/{}", member(&response.body)["id"].as_str().unwrap());
    rig.call("a", "DELETE", &path, Value::Null);
    // Such an address is still better than none.
    rig.routed_network("a");
}
