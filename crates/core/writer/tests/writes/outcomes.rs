//! Saved, refused or unknown; and retries.

use std::time::Duration;

use meshgate_model::{Outcome, Refusal};
use meshgate_writer::{Step, Write};
use serde_json::{Value, json};

use crate::{rig::*, store::Store};

fn rig() -> Rig {
    let mut rig = Rig::new("198.18.0.0/24");
    rig.pass(50);
    rig
}

fn network(key: Option<&str>) -> Write {
    write("a", "POST", "networks", json!({"network": {"name": "n"}}), key)
}

fn networks(rig: &mut Rig) -> usize {
    rig.get("a", "networks").as_array().unwrap().iter().filter(|n| n["name"] == "n").count()
}

#[test]
fn concurrent_writes_cost_one_transaction_and_no_read() {
    let mut rig = rig();
    for round in 0..3 {
        let numbers: Vec<_> = (0..10).map(|_| rig.submit(0, network(None))).collect();
        let steps = rig.poll(0);
        assert!(matches!(steps[..], [(_, Step::Commit(_))]), "round {round}: {steps:?}");
        assert!(rig.answer(numbers[0]).is_none());
        // The feed never moves: a write queue builds on its own last change.
        rig.execute(0, steps);
        rig.poll(0);
        assert!(numbers.iter().all(|&n| rig.answer(n).unwrap().response.status == 201));
    }
}

#[test]
fn a_stale_server_does_not_refuse_what_exists() {
    let mut rig = rig();
    let id = rig.create("a", "network", json!({}));
    let delete = || write("a", "DELETE", &format!("networks/{id}"), Value::Null, None);
    assert_eq!(rig.run(1, delete()).response.status, 204);
    assert_eq!(rig.run(0, delete()).response.status, 404);
}

#[test]
fn a_refusal_that_rests_on_an_unsaved_write_is_not_given() {
    let mut rig = rig();
    let id = rig.create("a", "network", json!({}));
    let delete = || write("a", "DELETE", &format!("networks/{id}"), Value::Null, None);
    let [first, second] = [rig.submit(0, delete()), rig.submit(0, delete())];
    let mut steps = rig.poll(0);
    steps.retain(|(_, step)| *step == Step::Confirm);
    rig.execute(0, steps);
    rig.queue(0, "a").on_outcome(Outcome::Refused(Refusal::NoMajority));
    assert_eq!(rig.finish(0, second).response.status, 204);
    assert_eq!(rig.answer(first).unwrap().response.status, 503);
}

#[test]
fn without_a_majority_nothing_is_called_missing() {
    let mut rig = rig();
    let id = rig.create("a", "network", json!({}));
    let number = rig.submit(1, write("a", "DELETE", &format!("networks/{id}"), Value::Null, None));
    assert!(matches!(rig.poll(1)[..], [(_, Step::Confirm)]));
    rig.queue(1, "a").on_confirmed(None);
    assert_eq!(rig.finish(1, number).response.status, 503);
}

#[test]
fn a_silent_store_means_unknown_for_what_was_sent_and_refused_for_the_rest() {
    let mut rig = rig();
    let sent = rig.submit(0, network(None));
    let steps = rig.poll(0);
    let queued = rig.submit(0, network(None));
    rig.pass(4500);
    rig.poll(0);
    assert_eq!([sent, queued].map(|n| rig.answer(n).unwrap().response.status), [504, 503]);
    rig.execute(0, steps);
    assert!(rig.poll(0).is_empty());
    assert_eq!(networks(&mut rig), 1);
}

#[test]
fn a_retry_settles_a_write_whether_it_lands_before_or_after() {
    for lands_first in [true, false] {
        let mut rig = rig();
        let original = rig.submit(0, network(Some("k")));
        let mut in_flight = rig.poll(0);
        if lands_first {
            rig.execute(0, std::mem::take(&mut in_flight));
        }
        let retry = rig.run(1, network(Some("k")));
        rig.execute(0, in_flight);
        let original = rig.finish(0, original);
        assert_eq!((retry.replayed, original.replayed), (lands_first, !lands_first));
        assert_eq!((retry.response, retry.position), (original.response, original.position));
        assert_eq!(networks(&mut rig), 1);
    }
}

#[test]
fn a_refused_retry_stops_the_attempt_that_a_paused_server_holds() {
    let mut rig = rig();
    let (network, _) = rig.routed_network("a");
    let port = json!({"network_id": network, "fixed_ips": [{"ip_address": "10.0.0.9"}]});
    let claim = || write("a", "POST", "ports", json!({"port": port}), Some("k"));
    let paused = rig.submit(1, claim());
    let other = rig.create("a", "port", port.clone());
    assert_eq!(rig.run(0, claim()).response.status, 409);
    rig.call("a", "DELETE", &format!("ports/{other}"), Value::Null);
    assert_eq!(rig.finish(1, paused).response.status, 409);
}

#[test]
fn a_key_is_one_request_of_one_project() {
    let mut rig = rig();
    let twice = [rig.submit(0, network(Some("k"))), rig.submit(0, network(Some("k")))];
    assert!(rig.finish(0, twice[1]).replayed);
    assert_eq!(networks(&mut rig), 1);
    let other = |project| write(project, "POST", "networks", json!({"network": {}}), Some("k"));
    assert_eq!(rig.run(0, other("a")).response.status, 422);
    assert!(!rig.run(0, other("b")).replayed);
}

#[test]
fn saved_replies_are_small_outlast_an_outage_and_then_go() {
    let mut rig = rig();
    let bulk = || write("a", "POST", "networks", json!({"networks": [{}, {}, {}]}), Some("k"));
    let first = rig.run(0, bulk());
    let stored = |rig: &Rig| -> usize {
        rig.store
            .globals
            .iter()
            .filter(|(k, _)| k.starts_with("saved_replies"))
            .map(|(_, v)| v.len())
            .sum()
    };
    assert!((1..120).contains(&stored(&rig)));
    rig.now += Duration::from_secs(3600);
    rig.pass(290_000);
    rig.keep_up();
    rig.servers[1] = rig.boot(1);
    assert_eq!(rig.run(1, bulk()).response, first.response);
    rig.pass(11_000);
    rig.keep_up();
    assert_eq!(stored(&rig), 0);
}

#[test]
fn a_change_that_is_too_large_is_refused_alone() {
    let mut rig = rig();
    let all = vec![json!({"name": "n", "project_id": "a"}); Store::MAX_RECORDS + 1];
    let small = rig.submit(0, network(None));
    let body = json!({"networks": all});
    let large = rig.submit(0, write("admin", "POST", "networks", body, None));
    assert_eq!(rig.finish(0, large).response.status, 413);
    assert_eq!(rig.answer(small).unwrap().response.status, 201);
    assert_eq!(networks(&mut rig), 1);
}

#[test]
fn the_write_limit_holds_back_only_its_own_tenant() {
    let mut rig = rig();
    rig.servers[0].settings.writes_per_second = 5;
    let statuses: Vec<_> = (0..6).map(|_| rig.run(0, network(None)).response.status).collect();
    assert_eq!(statuses, [201, 201, 201, 201, 201, 429]);
    rig.create("b", "network", json!({}));
    rig.pass(200);
    assert_eq!(rig.run(0, network(None)).response.status, 201);
}

/// Server 0 is nearest to the store, and wins every race that it enters.
#[test]
fn busy_servers_take_turns() {
    let mut rig = rig();
    let id = rig.create("a", "network", json!({}));
    let mut waiting: Vec<Vec<(usize, usize)>> = vec![Vec::new(); 3];
    for round in 0..100 {
        for (server, waiting) in waiting.iter_mut().enumerate() {
            let body = json!({"network": {"name": format!("{round}-{server}")}});
            let rename = write("a", "PUT", &format!("networks/{id}"), body, None);
            waiting.push((round, rig.submit(server, rename)));
            rig.feed(server);
        }
        let steps = [0, 1, 2].map(|server| rig.poll(server));
        steps.into_iter().enumerate().for_each(|(server, steps)| rig.execute(server, steps));
        for &(sent, number) in waiting.iter().flatten() {
            assert!(rig.answer(number).is_some() || round < sent + 8, "starved since {sent}");
        }
    }
}

#[test]
fn a_dead_server_holds_its_turn_only_briefly() {
    let mut rig = rig();
    rig.submit(1, network(None));
    for _ in 0..3 {
        let steps = rig.poll(1);
        rig.create("a", "network", json!({}));
        let has_ticket = steps.iter().any(|(_, step)| matches!(step, Step::Announce(_)));
        rig.execute(1, steps);
        rig.feed(1);
        rig.feed(0);
        if has_ticket {
            let number = rig.submit(0, network(None));
            assert!(!rig.poll(0).iter().any(|(_, step)| matches!(step, Step::Commit(_))));
            rig.pass(150);
            return assert_eq!(rig.finish(0, number).response.status, 201);
        }
    }
    panic!("the loser took no ticket");
}

#[test]
fn a_replay_is_as_current_as_a_read() {
    let mut rig = rig();
    let made = member(&rig.run(0, network(Some("k"))).response.body);
    rig.feed(1);
    rig.call("a", "DELETE", &format!("networks/{}", made["id"].as_str().unwrap()), Value::Null);
    let number = rig.submit(1, network(Some("k")));
    assert!(matches!(rig.poll(1)[..], [(_, Step::Confirm)]));
    rig.queue(1, "a").on_confirmed(None);
    assert_eq!(rig.finish(1, number).response.status, 503);
}

#[test]
fn a_retry_that_its_server_refuses_gets_the_first_answer() {
    let mut rig = Rig::new("198.18.0.0/24");
    let attempt = |key, is_refused| {
        let mut write = write("a", "POST", "networks", json!({"network": {}}), Some(key));
        if let (meshgate_writer::Work::Request(request), true) = (&mut write.work, is_refused) {
            request.refuse(meshgate_neutron::Error::new(400, "BadRequest", "No such secret."));
        }
        write
    };
    let attempts = [("saved", false), ("saved", true), ("refused", true), ("refused", false)];
    let statuses =
        attempts.map(|(key, is_refused)| rig.run(0, attempt(key, is_refused)).response.status);
    assert_eq!(statuses, [201, 201, 400, 400]);
}
