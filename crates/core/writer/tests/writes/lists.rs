//! Lists, whose catalog follows the store only when one asks for it.

use meshgate_neutron::{OneByOne, Request, Steps};
use meshgate_writer::{RequestContext, View};
use serde_json::{Value, json};

use crate::rig::*;

/// The ids of all ports on `host-0`.
fn listed(rig: &Rig, view: &View) -> Vec<String> {
    let Server { settings, random, .. } = &rig.servers[0];
    let context = RequestContext { view, settings, random, unix_seconds: 0, base_url: "" };
    let query = "binding:host_id=host-0&sort_key=id";
    let request = Request::parse(caller("admin"), "GET", "/v2.0/ports", query, &[], None).unwrap();
    let ports = member(&meshgate_neutron::read(&request, &context).body);
    ports.as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().to_owned()).collect()
}

fn latest(rig: &mut Rig) -> View {
    rig.feed(0);
    rig.servers[0].cache.view().clone()
}

#[test]
fn each_view_lists_its_own_ports_in_whichever_order_they_are_asked() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    let first = rig.vm(&network);
    let old = latest(&mut rig);
    rig.call("admin", "DELETE", &format!("ports/{first}"), Value::Null);
    let (other, _) = rig.routed_network("b");
    let mut later = vec![rig.vm(&network), rig.vm(&other)];
    later.sort();
    let new = latest(&mut rig);
    for _ in 0..2 {
        assert_eq!(listed(&rig, &new), later);
        assert_eq!(listed(&rig, &old), [first.as_str()]);
    }
}

#[test]
fn a_list_of_a_prepared_view_enters_nothing_into_the_catalog() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    rig.vm(&network);
    let prepared = latest(&mut rig).for_lists(&OneByOne);
    let steps_of_list = |rig: &Rig| {
        let steps = Steps::from_now();
        assert_eq!(listed(rig, &prepared).len(), 1);
        steps.taken()
    };
    let before = steps_of_list(&rig);
    let ports = vec![json!({"network_id": network, "binding:host_id": "host-0"}); 100];
    rig.call("admin", "POST", "ports", json!({"ports": ports}));
    let new = latest(&mut rig);
    assert_eq!(listed(&rig, &new).len(), 101);
    assert_eq!(steps_of_list(&rig), before);
}
