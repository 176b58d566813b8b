//! A service's port on a tenant's network, and its pair for that tenant's virtual IP.

use std::net::IpAddr;

use meshgate_model::Format;
use serde_json::{Value, json};

use crate::harness::{Api, column};

const VIP: &str = "10.0.0.100";

/// `alice` has a network with a VIP's port, and `octavia` a port there without pairs. `octavia` is signed in.
struct Scene {
    api: Api,
    network: String,
    vip: String,
    amphora: String,
}

impl Scene {
    fn new() -> Self {
        let mut api = Api::new();
        let network = api.routed("10.0.0.0/24").network;
        let vip =
            api.create("port", json!({"network_id": network, "fixed_ips": [{"ip_address": VIP}]}));
        let amphora = api.sign_in("octavia").port(&network);
        Self { api, network, vip, amphora }
    }

    fn borrowed(&self, port: &str) -> Vec<IpAddr> {
        self.api.sent(port).0.borrowed
    }
}

fn pairs(addresses: &[&str]) -> Value {
    json!({"allowed_address_pairs": Vec::from_iter(addresses.iter().map(|it| json!({"ip_address": it})))})
}

#[test]
fn a_services_port_is_its_own_unless_it_names_a_project() {
    let Scene { mut api, network, amphora, .. } = Scene::new();
    let named = api.create("port", json!({"network_id": network, "project_id": "alice"}));
    let projects = [&amphora, &named].map(|it| api.show("port", it)["project_id"].take());
    assert_eq!(projects, ["octavia", "alice"]);
    let strip = json!({"port": {"security_groups": []}});
    api.sign_in("alice").refused(&format!("PUT ports/{amphora}"), strip, 403, "its owner");
}

#[test]
fn only_a_services_exact_pair_on_its_own_port_borrows_and_only_from_an_idle_port() {
    let mut it = Scene::new();
    let vm = json!({"network_id": it.network, "project_id": "alice", "binding:host_id": "host-1", "fixed_ips": [{"ip_address": "10.0.0.50"}]});
    it.api.create("port", vm);
    it.api.set("port", &it.amphora, pairs(&["10.0.0.50", "10.0.0.51", "10.0.0.96/28"]));
    assert!(it.borrowed(&it.amphora).is_empty());
    it.api.set("port", &it.amphora, pairs(&[VIP, "10.0.0.50"]));
    assert_eq!(it.borrowed(&it.amphora), [VIP.parse::<IpAddr>().unwrap()]);
    it.api.set("port", &it.amphora, pairs(&[]));
    assert!(it.borrowed(&it.amphora).is_empty());

    let bobs = it.api.create("port", json!({"network_id": it.network, "project_id": "bob"}));
    it.api.set("port", &bobs, pairs(&[VIP]));
    assert!(it.borrowed(&bobs).is_empty());
    let address = it.api.show("port", &it.amphora)["fixed_ips"][0]["ip_address"].take();
    it.api.sign_in("alice").set("port", &it.vip, pairs(&[address.as_str().unwrap()]));
    assert!(it.borrowed(&it.vip).is_empty(), "a member's pair");
}

#[test]
fn a_pair_that_is_sent_back_borrows_nothing_from_a_later_port() {
    let mut it = Scene::new();
    it.api.delete(&format!("ports/{}", it.vip));
    it.api.set("port", &it.amphora, pairs(&[VIP]));
    it.api.create(
        "port",
        json!({"network_id": it.network, "project_id": "bob", "fixed_ips": [{"ip_address": VIP}]}),
    );
    it.api.set("port", &it.amphora, pairs(&[VIP, "10.0.0.51"]));
    assert!(it.borrowed(&it.amphora).is_empty());
}

#[test]
fn a_loan_and_its_pair_end_when_the_lender_loses_the_address() {
    let ways: [fn(&mut Api, &str); 2] = [
        |api, vip| api.delete(&format!("ports/{vip}")),
        |api, vip| drop(api.set("port", vip, json!({"fixed_ips": [{"ip_address": "10.0.0.101"}]}))),
    ];
    for (nth, end) in ways.into_iter().enumerate() {
        let mut it = Scene::new();
        let before = it.api.set("port", &it.amphora, pairs(&[VIP, "10.0.0.51"]));
        it.api.sign_in("alice").set("port", &it.vip, json!({"name": "still idle"}));
        assert_eq!(it.borrowed(&it.amphora).len(), 1);
        end(&mut it.api, &it.vip);
        let after = it.api.sign_in("octavia").show("port", &it.amphora);
        assert_eq!(
            column(&after["allowed_address_pairs"], "ip_address"),
            json!(["10.0.0.51"]),
            "{nth}"
        );
        assert!(after["revision_number"].as_u64() > before["revision_number"].as_u64());
        assert!(it.borrowed(&it.amphora).is_empty());
    }
}

#[test]
fn a_lender_is_not_put_to_use_until_its_loans_have_ended() {
    /// Who sends which request.
    type Call = (&'static str, String, Value);
    fn bind(_: &mut Api, port: &str) -> Call {
        ("octavia", format!("PUT ports/{port}"), json!({"port": {"binding:host_id": "host-1"}}))
    }
    type Way = fn(&mut Api, &str) -> Call;
    let ways: [Way; 4] = [
        bind,
        |api, vip| {
            let router = api.create("router", json!({}));
            ("alice", format!("PUT routers/{router}/add_router_interface"), json!({"port_id": vip}))
        },
        |_, vip| {
            (
                "alice",
                "POST lbaas/loadbalancers".into(),
                json!({"loadbalancer": {"vip_port_id": vip}}),
            )
        },
        |api, vip| {
            let network = api.create("network", json!({}));
            let parent = api.port(&network);
            let subport =
                json!({"port_id": vip, "segmentation_type": "vlan", "segmentation_id": 5});
            api.create("trunk", json!({"port_id": parent, "sub_ports": [subport]}));
            bind(api, &parent)
        },
    ];
    for way in ways {
        let mut it = Scene::new();
        it.api.set("port", &it.amphora, pairs(&[VIP]));
        let (caller, request, body) = way(it.api.sign_in("alice"), &it.vip);
        it.api.sign_in(caller).refused(&request, body.clone(), 409, "is lent");
        it.api.sign_in("octavia").set("port", &it.amphora, pairs(&[]));
        it.api.sign_in(caller).ok(&request, body);
    }
}

#[test]
fn nothing_is_borrowed_while_a_host_could_ignore_it() {
    let Scene { mut api, amphora, .. } = Scene::new();
    api.cloud.old_format = Some(Format::FOURTH);
    api.set("port", &amphora, pairs(&["10.0.0.51"]));
    api.refused(
        &format!("PUT ports/{amphora}"),
        json!({"port": pairs(&[VIP])}),
        409,
        "UpgradeInProgress",
    );
}

/// Otherwise the server would not ready the service's groups, and the write would get 503.
#[test]
fn a_server_that_lacks_a_new_network_catches_up_before_it_makes_a_services_port() {
    use meshgate_neutron::{Caller, Request, Role};

    let network = Api::new().create("network", json!({}));
    let body = json!({"port": {"network_id": network}}).to_string();
    let caller = Caller { is_service: true, ..Caller::new("octavia", Role::Admin) };
    let request = Request::parse(caller, "POST", "/v2.0/ports", "", body.as_bytes(), None).unwrap();
    assert!(request.is_crossing(&Api::new().cloud));
}
