//! A load balancer's totals never fall, and count nothing twice.

use meshgate_model::{HostId, Outcome, Transaction};
use meshgate_wire::admin::{ListenerMeter, Traffic};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::rig::*;

fn make(rig: &mut Rig, kind: &str, fields: Value) -> Uuid {
    let made = rig.call("red", "POST", &format!("lbaas/{kind}s"), json!({kind: fields}));
    made["id"].as_str().unwrap().parse().unwrap()
}

fn delete(rig: &mut Rig, path: &str) {
    let deletion = write("red", "DELETE", &format!("lbaas/{path}"), Value::Null, None);
    assert_eq!(rig.run(0, deletion).response.status, 204);
}

/// A host has counted 10 connections for each listener.
fn read(rig: &mut Rig, of: Uuid, listeners: &[Uuid]) -> (u64, Transaction) {
    rig.feed(0);
    let view = rig.servers[0].cache.view();
    let totals = Traffic { total_connections: 10, ..Traffic::default() };
    let objects = Vec::from_iter(listeners.iter().map(|&it| view.locate(it).unwrap()));
    let meter = |&listener| (HostId(1), ListenerMeter { id: 7, listener, totals });
    let readings = Vec::from_iter(listeners.iter().map(meter));
    let (sum, save) = view.add_up(view, (view.locate(of).unwrap(), &objects), &readings).unwrap();
    (sum.total_connections, save)
}

/// Returns how many keys are left.
fn sweep(rig: &mut Rig) -> usize {
    (0..64).for_each(|_| rig.keep_up());
    rig.store.snapshot().globals.iter().filter(|it| it.0.starts_with("totals/")).count()
}

#[test]
fn a_balancer_keeps_the_totals_of_its_deleted_listeners() {
    let rig = &mut Rig::new("198.18.0.0/24");
    rig.confirm(&GATEWAYS);
    let (network, _) = rig.routed_network("red");
    let [balancer, other] =
        [(); 2].map(|()| make(rig, "loadbalancer", json!({"vip_network_id": network})));
    for round in 1..=3 {
        let fields = json!({"loadbalancer_id": balancer, "protocol": "TCP", "protocol_port": 80});
        let listener = make(rig, "listener", fields);
        let (shown, save) = read(rig, balancer, &[listener]);
        assert!(matches!(rig.store.commit(&save), Outcome::Saved(_)));
        assert_eq!([shown, read(rig, listener, &[listener]).0], [10 * round, 10]);
        delete(rig, &format!("listeners/{listener}"));
        assert_eq!(read(rig, balancer, &[]).0, shown);
        assert_eq!(sweep(rig), 1);
        assert_eq!(rig.store.commit(&save), Outcome::Conflict, "a paused server's");
        assert_eq!([read(rig, balancer, &[listener]).0, read(rig, other, &[]).0], [shown, 0]);
    }
    delete(rig, &format!("loadbalancers/{balancer}"));
    assert_eq!(sweep(rig), 0);
}

#[test]
fn a_meter_counts_once_whether_or_not_it_was_stored_with_its_name() {
    let rig = &mut Rig::new("198.18.0.0/24");
    rig.confirm(&GATEWAYS);
    let (network, _) = rig.routed_network("red");
    let balancer = make(rig, "loadbalancer", json!({"vip_network_id": network}));
    let fields = json!({"loadbalancer_id": balancer, "protocol": "TCP", "protocol_port": 80});
    let listener = make(rig, "listener", fields);
    let steps = [
        ("as 0.3.0 stored it", None, 10, 10),
        ("upgraded", Some(7), 12, 12),
        ("rebooted", Some(8), 39, 51),
    ];
    for (step, id, total_connections, expected) in steps {
        rig.feed(0);
        let view = rig.servers[0].cache.view();
        let of = view.locate(listener).unwrap();
        let totals = Traffic { total_connections, ..Traffic::default() };
        let id = id.unwrap_or(view.unnamed_id(HostId(1)));
        let reading = (HostId(1), ListenerMeter { id, listener, totals });
        let (sum, save) = view.add_up(view, (of, &[of]), &[reading]).unwrap();
        assert_eq!(sum.total_connections, expected, "{step}");
        assert!(matches!(rig.store.commit(&save), Outcome::Saved(_)));
    }
    delete(rig, &format!("listeners/{listener}"));
    assert_eq!(read(rig, balancer, &[]).0, 51);
}

#[test]
fn what_a_host_has_saved_from_before_its_reboots_counts_once() {
    let rig = &mut Rig::new("198.18.0.0/24");
    rig.confirm(&GATEWAYS);
    let (network, _) = rig.routed_network("red");
    let balancer = make(rig, "loadbalancer", json!({"vip_network_id": network}));
    let fields = json!({"loadbalancer_id": balancer, "protocol": "TCP", "protocol_port": 80});
    let listener = make(rig, "listener", fields);
    let meters = |all: &[(u64, u64)]| {
        let totals = |total_connections| Traffic { total_connections, ..Traffic::default() };
        Vec::from_iter(all.iter().map(|&(id, count)| ListenerMeter {
            id,
            listener,
            totals: totals(count),
        }))
    };
    for (step, current, earlier, expected) in [
        ("never asked before its reboot", &[][..], &[(1, 10)][..], 10),
        ("counting again", &[(2, 5)], &[(1, 10)], 15),
        ("asked again", &[(2, 6)], &[(1, 10)], 16),
        ("rebooted twice", &[(4, 100)], &[(3, 20), (2, 7), (1, 10)], 137),
        ("asked again", &[(4, 100)], &[(3, 20), (2, 7), (1, 10)], 137),
        ("rebooted without a copy", &[(5, 1_000)], &[(3, 20), (2, 7), (1, 10)], 1_137),
    ] {
        rig.feed(0);
        let (view, current) = (rig.servers[0].cache.view(), meters(current));
        let all = view.not_ended(HostId(1), &current, &meters(earlier)).into_iter().chain(current);
        let (of, readings) =
            (view.locate(listener).unwrap(), Vec::from_iter(all.map(|it| (HostId(1), it))));
        let (sum, save) = view.add_up(view, (of, &[of]), &readings).unwrap();
        assert_eq!(sum.total_connections, expected, "{step}");
        rig.store.commit(&save);
    }
}
