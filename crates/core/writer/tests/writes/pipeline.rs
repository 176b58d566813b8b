//! Transactions that are sent before their tenant's last one has its outcome.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use meshgate_model::{Outcome, Refusal, SplitMix, TenantId, Transaction};
use meshgate_writer::{RequestContext, Step, WriteQueue};
use serde_json::json;

use crate::rig::*;

fn pipelined() -> (Rig, String) {
    let mut rig = Rig::new("198.18.0.0/16");
    let (network, _) = rig.routed_network("a");
    let tenant = TenantId::of_project("a");
    for server in 0..rig.servers.len() {
        rig.feed(server);
        rig.servers[server].queues.insert(tenant, WriteQueue::pipelined(tenant));
    }
    (rig, network)
}

fn poll_ahead(rig: &mut Rig, server: usize) -> Option<Transaction> {
    let Server { cache, settings, queues, random } = &mut rig.servers[server];
    let context =
        RequestContext { view: cache.view(), settings, random, unix_seconds: 0, base_url: "" };
    queues.get_mut(&TenantId::of_project("a"))?.poll_ahead(context)
}

fn take_back_lost(rig: &mut Rig, server: usize) -> bool {
    let Server { cache, settings, queues, random } = &mut rig.servers[server];
    let context =
        RequestContext { view: cache.view(), settings, random, unix_seconds: 0, base_url: "" };
    queues.get_mut(&TenantId::of_project("a")).unwrap().take_back_lost(context)
}

fn new_port(rig: &mut Rig, server: usize, network: &str, name: &str) -> usize {
    let port = json!({"network_id": network, "name": name, "binding:host_id": "host-0"});
    rig.submit(server, write("admin", "POST", "ports", json!({"port": port}), Some(name)))
}

#[test]
fn a_write_leaves_while_the_one_before_is_in_flight() {
    let (mut rig, network) = pipelined();
    let first = new_port(&mut rig, 0, &network, "first");
    let [(_, Step::Commit(earlier))] = &rig.poll(0)[..] else { panic!() };
    let second = new_port(&mut rig, 0, &network, "second");
    let later = poll_ahead(&mut rig, 0).unwrap();
    for transaction in [earlier, &later] {
        let outcome = rig.store.commit(transaction);
        rig.queue(0, "a").on_outcome(outcome);
    }
    assert_eq!(rig.poll(0), []);
    assert_eq!([first, second].map(|it| rig.answer(it).unwrap().response.status), [201; 2]);
}

#[test]
fn writes_that_overtook_the_one_before_are_sent_again_together_and_at_once() {
    let (mut rig, network) = pipelined();
    let mut calls = vec![new_port(&mut rig, 0, &network, "first")];
    let [(_, Step::Commit(first))] = &rig.poll(0)[..] else { panic!() };
    let later = ["second", "third"].map(|name| {
        calls.push(new_port(&mut rig, 0, &network, name));
        poll_ahead(&mut rig, 0).unwrap()
    });
    let [second, first, third] = [&later[0], first, &later[1]].map(|it| rig.store.commit(it));
    [first, second, third].into_iter().for_each(|it| rig.queue(0, "a").on_outcome(it));
    let steps = rig.poll(0);
    assert!(matches!(steps[..], [(_, Step::Commit(_))]), "{steps:?}");
    rig.execute(0, steps);
    assert_eq!(rig.poll(0), []);
    assert!(calls.iter().all(|&it| rig.answer(it).unwrap().response.status == 201));
}

/// Two servers send the same few keys. The store takes transactions in any order, refuses some, and
/// takes others long after their servers have given up on them.
#[test]
fn every_answer_is_true_whatever_becomes_of_the_transactions_in_flight() {
    let (mut saved_ahead, mut taken_back) = (0, 0);
    for seed in 0..300 {
        let ((mut rig, network), mut random) = (pipelined(), SplitMix::new(seed));
        let mut below = |limit: usize| random.next_u64() as usize % limit;
        let mut in_flight = [(); 2].map(|()| VecDeque::<(Transaction, Option<Outcome>)>::new());
        let (mut abandoned, mut calls) = (Vec::new(), Vec::new());
        for turn in 0..300 {
            let server = usize::from(below(4) == 0);
            let sent = &mut in_flight[server];
            match below(8) {
                0 => {
                    let name = (turn / 20 + below(3)).to_string();
                    calls.push((new_port(&mut rig, server, &network, &name), name));
                }
                1 if below(3) == 0 => rig.feed(server),
                2 if !abandoned.is_empty() => _ = rig.store.commit(&abandoned.swap_remove(0)),
                3 | 4 if !sent.is_empty() => {
                    let at = below(sent.len()).min(below(sent.len()));
                    let (transaction, outcome @ None) = &mut sent[at] else { continue };
                    *outcome = Some(match below(10) {
                        0 => Outcome::Refused(Refusal::NoMajority),
                        1 => (abandoned.push(transaction.clone()), Outcome::Unknown).1,
                        2 => (rig.store.commit(transaction), Outcome::Unknown).1,
                        _ => rig.store.commit(transaction),
                    });
                    let is_ahead = transaction.links[0].follows.is_some();
                    saved_ahead +=
                        usize::from(is_ahead && matches!(outcome, Some(Outcome::Saved(_))));
                }
                _ => {}
            }
            while let Some((_, outcome)) = sent.pop_front_if(|it| it.1.is_some()) {
                rig.queue(server, "a").on_outcome(outcome.unwrap());
            }
            if below(2) == 0 && take_back_lost(&mut rig, server) {
                abandoned.extend(sent.drain(..).filter(|it| it.1.is_none()).map(|it| it.0));
                taken_back += 1;
            }
            sent.extend(poll_ahead(&mut rig, server).map(|it| (it, None)));
            for (tenant, step) in rig.poll(server) {
                match step {
                    Step::Commit(transaction) => sent.push_back((transaction, None)),
                    step => rig.execute(server, vec![(tenant, step)]),
                }
            }
        }
        abandoned.iter().for_each(|it| _ = rig.store.commit(it));

        let ports = rig.get("admin", "ports?binding:host_id=host-0");
        let ports = ports.as_array().unwrap();
        let by_name =
            BTreeMap::from_iter(ports.iter().map(|it| (it["name"].as_str().unwrap(), it)));
        let addresses = BTreeSet::from_iter(ports.iter().map(|it| it["fixed_ips"].to_string()));
        assert_eq!([by_name.len(), addresses.len()], [ports.len(); 2], "seed {seed}");
        let mut may_exist = BTreeSet::new();
        for (number, name) in &calls {
            match rig.answer(*number).map(|it| &it.response) {
                Some(it) if it.status == 503 => continue,
                Some(it) if it.status != 504 => {
                    assert_eq!(member(&it.body)["id"], by_name[&**name]["id"], "seed {seed}");
                }
                _ => {}
            }
            may_exist.insert(&**name);
        }
        assert!(by_name.keys().all(|it| may_exist.contains(it)), "seed {seed}");
    }
    assert!(saved_ahead > 100 && taken_back > 50, "{saved_ahead}, {taken_back}");
}
