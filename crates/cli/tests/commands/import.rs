//! `meshgate import`. tests/neutron/test_import.py runs it against a real Neutron.

mod histories;
mod repeated;
mod services;

use meshgate_client::Request;
use serde_json::{Value, json};
use uuid::Uuid;

use crate::cloud::{Cloud, Ran};
use crate::neutron::{Neutron, is_named};

const PATHS: [&str; 8] = [
    "networks",
    "subnets",
    "ports",
    "routers",
    "security-groups",
    "security-group-rules",
    "floatingips",
    "rbac-policies",
];

struct Move {
    cloud: Cloud,
    neutron: Neutron,
}

impl Move {
    fn new() -> Self {
        Self::out_of(Neutron::start())
    }

    fn out_of(neutron: Neutron) -> Self {
        let cloud = Cloud::up("--hosts 2 --gateways 1 --store-replicas 1");
        let both = Self { cloud, neutron };
        both.cloud
            .call_for_status(Request::delete(url("networks", &both.list("networks")[0])), "admin");
        both
    }

    fn import(&self, flags: &str) -> Ran {
        self.cloud.run(&format!("{} {flags}", self.neutron.import()))
    }

    fn list(&self, path: &str) -> Vec<Value> {
        let key = path.split('?').next().unwrap().rsplit('/').next().unwrap().replace('-', "_");
        serde_json::from_value(self.cloud.call(Request::get(format!("/v2.0/{path}")))[key].take())
            .unwrap()
    }

    fn named(&self, path: &str, name: &str) -> Value {
        self.list(path).into_iter().find(|it| is_named(it, name)).unwrap_or_default()
    }

    fn project(&self, name: &str) -> String {
        self.neutron.named("networks", name)["project_id"].as_str().unwrap().into()
    }

    fn set(&self, path: &str, name: &str, changes: Value) {
        self.neutron.edit(path, |rows| {
            let row = rows.iter_mut().find(|it| is_named(it, name)).unwrap();
            *row = changed(row, changes);
        });
    }

    /// Adds one that is like the one with this name.
    fn add(&self, path: &str, like: &str, changes: Value) {
        let new = changed(&self.neutron.named(path, like), json!({"id": new_id()}));
        self.neutron.edit(path, |rows| rows.push(changed(&new, changes)));
    }

    #[track_caller]
    fn assert_alike(&self) {
        let compared = "id name project_id mac_address cidr mtu device_id port_id routes \
                        floating_ip_address external_gateway_info remote_group_id target_tenant";
        let projects = ["red", "blue", "public"].map(|name| json!(self.project(name)));
        let essence = |mut rows: Vec<Value>| {
            let services = ["network:dhcp", "network:router_gateway", "network:floatingip"];
            rows.retain(|it| !services.iter().any(|&own| it["device_owner"] == own));
            rows.retain(|it| projects.contains(&it["project_id"]));
            rows.sort_by_key(|it| it["id"].to_string());
            Vec::from_iter(rows.iter().map(|row| {
                let lists =
                    ["fixed_ips", "security_groups"].iter().filter_map(|it| row[it].as_array());
                let mut items = Vec::from_iter(lists.flatten().map(Value::to_string));
                items.sort();
                json!([Vec::from_iter(compared.split(' ').map(|name| &row[name])), items])
                    .to_string()
            }))
        };
        for path in PATHS {
            assert_eq!(essence(self.list(path)), essence(self.neutron.edit(path, |it| it.clone())));
        }
    }
}

fn changed(resource: &Value, changes: Value) -> Value {
    let both = [resource, &changes].into_iter().flat_map(|it| it.as_object().unwrap().clone());
    Value::Object(both.collect())
}

fn new_id() -> Uuid {
    uuid::Builder::from_random_bytes(rand::random()).into_uuid()
}

fn url(path: &str, resource: &Value) -> String {
    format!("/v2.0/{path}/{}", resource["id"].as_str().unwrap())
}

#[test]
fn an_import_keeps_ids_that_then_work_like_any_others() {
    let both = Move::new();
    both.import("--dry-run").expect(0, &["4 projects would be imported"]);
    assert!(both.list("networks").is_empty());
    both.import("").expect(0, &["4 projects imported"]);
    both.assert_alike();
    both.import("").expect(0, &["4 projects unchanged"]);

    let (port, network) = (both.named("ports", "red-abroad"), both.named("networks", "blue"));
    assert_eq!(both.cloud.call(Request::get(url("ports", &port)))["port"]["name"], "red-abroad");
    let on_it = format!("ports?network_id={}", network["id"].as_str().unwrap());
    let all = both.list(&on_it);
    let page = both.cloud.call(Request::get(format!("/v2.0/{on_it}&limit=1")));
    let marker = format!("marker={}", page["ports"][0]["id"].as_str().unwrap());
    assert!(page["ports_links"][0]["href"].as_str().unwrap().contains(&marker));
    assert_eq!(both.list(&format!("{on_it}&limit=9&{marker}")).len(), all.len() - 1);
    let new = json!({"project_id": port["project_id"], "security_groups": port["security_groups"]});
    both.cloud.create("port", changed(&new, json!({"network_id": network["id"]})));
    assert_eq!(both.list(&on_it).len(), all.len() + 1);
    let delete = Request::delete(url("ports", &port));
    let attempts = [delete.clone(), delete.clone(), delete.with_new_key()];
    assert_eq!(attempts.map(|it| both.cloud.call_for_status(it, "admin")), [204, 204, 404]);
}

#[test]
fn a_repeated_import_brings_what_has_changed_in_neutron() {
    let both = Move::new();
    both.import("").expect(0, &[]);
    let [one, other] = ["red-1", "blue-abroad"].map(|name| both.neutron.named("ports", name));
    let at = |address| json!([changed(&one["fixed_ips"][0], json!({"ip_address": address}))]);
    both.set("ports", "red-1", json!({"fixed_ips": at("10.1.0.12")}));
    both.add(
        "ports",
        "red-1",
        json!({"fixed_ips": one["fixed_ips"], "mac_address": "fa:16:3e:00:00:01"}),
    );
    both.add(
        "ports",
        "red-1",
        json!({"fixed_ips": other["fixed_ips"], "mac_address": "fa:16:3e:00:00:02"}),
    );
    both.neutron.edit("ports", |rows| rows.retain(|it| *it != other));
    both.neutron.edit("security-group-rules", |rows| rows.retain(|it| !is_named(it, "https")));
    both.neutron
        .edit("rbac-policies", |rows| rows.retain(|it| it["object_id"] != one["network_id"]));
    both.set(
        "floatingips",
        "abroad",
        json!({"port_id": one["id"], "fixed_ip_address": "10.1.0.12"}),
    );
    both.set(
        "routers",
        "red",
        json!({"routes": [{"destination": "10.9.0.0/16", "nexthop": "10.1.0.12"}]}),
    );
    both.set("networks", "red", json!({"tags": ["moved"], "mtu": 1300}));
    both.import("").expect(0, &["2 projects updated", "2 projects unchanged"]);
    assert_eq!(both.named("networks", "red")["tags"], json!(["moved"]));
    both.assert_alike();
    assert_eq!(
        both.named("floatingips", "forwarding")["port_forwardings"].as_array().unwrap().len(),
        2
    );
}

#[test]
fn a_router_with_routes_and_a_pool_without_a_quota_come_and_go() {
    let both = Move::new();
    let routes = json!([{"destination": "10.9.0.0/16", "nexthop": "10.1.0.11"}]);
    both.set("routers", "red", json!({"routes": routes}));
    let pool = json!({"id": new_id(), "project_id": both.project("red"), "name": "pool",
                      "prefixes": ["10.8.0.0/16"], "default_quota": null});
    both.neutron.edit("subnetpools", |rows| rows.push(pool));
    both.import("").expect(0, &[]);
    assert_eq!(
        (&both.named("routers", "red")["routes"], both.list("subnetpools").len()),
        (&routes, 1)
    );
    both.cloud.run("import --undo").expect(0, &["4 projects removed"]);
}

#[test]
fn an_import_undoes_no_edit_unless_it_is_told_to() {
    let both = Move::new();
    both.import("").expect(0, &[]);
    let rule = url("security-group-rules", &both.named("security-group-rules", "https"));
    assert_eq!(both.cloud.call_for_status(Request::delete(rule), "admin"), 204);
    both.set("networks", "red", json!({"tags": ["later"]}));
    both.import("").expect(1, &["1 project left alone", &both.project("red")]);
    both.cloud.run("import --undo").expect(1, &["1 project left alone"]);
    assert!(both.named("security-group-rules", "https").is_null());
    assert!(!both.named("ports", "red-abroad").is_null());

    both.import("--overwrite").expect(0, &[]);
    both.assert_alike();
    both.cloud.run("import --undo").expect(0, &["4 projects removed"]);
    let projects = ["red", "blue", "public"].map(|name| json!(both.project(name)));
    for path in PATHS {
        assert!(both.list(path).iter().all(|it| !projects.contains(&it["project_id"])), "{path}");
    }
    assert_eq!(both.list("default-security-group-rules").len(), 4);
    both.import("").expect(0, &["4 projects imported"]);
    both.assert_alike();
}

#[test]
fn an_undo_or_a_repeated_import_loses_nothing_that_was_made_in_meshgate() {
    let both = Move::new();
    both.add("networks", "red", json!({"name": "spare"}));
    both.add("security-groups", "web", json!({"name": "spare"}));
    both.import("").expect(0, &[]);
    let id = |path, name| both.named(path, name)["id"].take();
    let (red, port, public) = (both.project("red"), id("ports", "red-1"), id("networks", "public"));
    let (network, group) = (id("networks", "spare"), id("security-groups", "spare"));
    let own = json!(both.cloud.create("security_group", json!({"project_id": red})));
    for (path, gone) in [("networks", &network), ("security-groups", &group), ("ports", &port)] {
        both.neutron.edit(path, |rows| rows.retain(|it| it["id"] != *gone));
    }
    let floating = both.neutron.named("floatingips", "forwarding");
    both.neutron
        .edit(&format!("{}/port_forwardings", &url("floatingips", &floating)[6..]), Vec::clear);

    let rule = |group, remote| json!({"security_group_id": group, "direction": "ingress", "remote_group_id": remote});
    let rules = ("security-group-rules", "security_group_rule");
    let share = json!({"object_type": "network", "object_id": network, "action": "access_as_shared", "target_tenant": "green"});
    for ((path, kind), body) in [
        (rules, rule(&group, &Value::Null)),
        (rules, rule(&own, &group)),
        (("rbac-policies", "rbac_policy"), share),
        (
            ("subnets", "subnet"),
            json!({"network_id": network, "cidr": "10.7.0.0/24", "ip_version": 4}),
        ),
        (("log/logs", "log"), json!({"resource_type": "security_group", "target_id": port})),
        (
            ("floatingips", "floatingip"),
            json!({"floating_network_id": public, "port_id": port, "project_id": red}),
        ),
    ] {
        let made = both.cloud.call(Request::post(format!("/v2.0/{path}"), &json!({kind: body})))
            [kind]
            .take();
        let refusal = ["held back", "made in Meshgate", made["id"].as_str().unwrap()];
        both.import("--overwrite").expect(1, &refusal);
        both.cloud.run("import --undo --overwrite").expect(1, &refusal);
        assert_eq!(
            both.cloud.call(Request::get(url(path, &made)))[kind]["port_id"],
            made["port_id"]
        );
        assert_eq!(both.cloud.call_for_status(Request::delete(url(path, &made)), "admin"), 204);
    }
    both.import("--overwrite").expect(0, &[]);
    assert!(both.named("networks", "spare").is_null());
    both.cloud.run("import --undo").expect(0, &["4 projects removed"]);
    assert!(both.list("security-groups").iter().any(|it| it["id"] == own));
}

#[test]
fn an_import_and_its_undo_keep_the_quotas_and_default_rules_that_were_set_in_meshgate() {
    let both = Move::new();
    let red = both.project("red");
    let path = format!("/v2.0/quotas/{red}");
    let set = |limits| both.cloud.call(Request::put(&path, &json!({"quota": limits})));
    let limits = || {
        let all = both.cloud.call(Request::get(&path));
        json!(["port", "router", "listener"].map(|name| &all["quota"][name]))
    };
    set(json!({"port": 70}));
    let rule = json!({"default_security_group_rule": {"direction": "ingress", "protocol": "icmp", "description": "ours"}});
    both.cloud.call(Request::post("/v2.0/default-security-group-rules", &rule));
    both.neutron
        .edit("quotas", |rows| *rows = vec![json!({"project_id": red, "port": 50, "router": 5})]);
    both.import("--overwrite").expect(1, &["--accept: quotas (1)", "port would be 70"]);
    both.import("--accept quotas").expect(0, &[]);
    set(json!({"listener": 9}));
    both.import("--accept quotas --overwrite").expect(0, &[]);
    assert_eq!(limits(), json!([70, 5, 9]));
    both.cloud.run("import --undo").expect(0, &[]);
    assert_eq!(limits(), json!([70, 100, 9]));
    assert!(!both.named("default-security-group-rules", "ours").is_null());
    assert_eq!(both.list("default-security-group-rules").len(), 5);
}

#[test]
fn projects_that_have_swapped_public_addresses_in_neutron_are_imported_in_one_run() {
    let both = Move::new();
    let [red, blue, admin] = ["red", "blue", "public"].map(|name| both.project(name));
    let router = both.neutron.named("routers", "red");
    let mut gateway = router["external_gateway_info"].clone();
    let routers = gateway["external_fixed_ips"][0]["ip_address"].take();
    let near = |last| format!("{}.{last}", routers.as_str().unwrap().rsplit_once('.').unwrap().0);
    let pool =
        json!({"id": new_id(), "project_id": admin, "prefixes": ["2001:db8::/48"], "shared": true});
    both.neutron.edit("subnetpools", |rows| rows.push(pool.clone()));
    both.neutron.edit("rbac-policies", |rows| {
        rows.push(json!({"id": new_id(), "project_id": admin, "object_type": "subnetpool", "object_id": pool["id"],
                         "action": "access_as_shared", "target_tenant": "*"}))
    });
    let give = |addresses: &[(&String, Value)], prefix_to: &str| {
        for path in ["floatingips", "subnets"] {
            both.neutron.edit(path, |rows| rows.retain(|it| !is_named(it, "passed")));
        }
        for (project, address) in addresses {
            let floating = json!({"id": new_id(), "project_id": project, "floating_ip_address": address,
                                  "floating_network_id": router["external_gateway_info"]["network_id"], "description": "passed"});
            both.neutron.edit("floatingips", |rows| rows.push(floating));
        }
        let subnet = json!({"id": new_id(), "project_id": both.project(prefix_to), "name": "passed", "subnetpool_id": pool["id"],
                            "network_id": both.neutron.named("networks", prefix_to)["id"], "cidr": "2001:db8::/64", "ip_version": 6});
        both.neutron.edit("subnets", |rows| rows.push(subnet));
    };
    give(&[(&red, json!(near(201))), (&blue, json!(near(202))), (&blue, json!(near(203)))], "red");
    both.import("").expect(0, &[]);

    give(&[(&blue, json!(near(201))), (&red, json!(near(202))), (&blue, routers.clone())], "blue");
    gateway["external_fixed_ips"][0]["ip_address"] = near(203).into();
    both.set("routers", "red", json!({"external_gateway_info": gateway}));
    both.import("").expect(0, &["2 projects updated"]);
    both.assert_alike();

    // What a project of Meshgate's own has released keeps its quarantine.
    let other = json!({"project_id": "green", "floating_ip_address": near(204), "floating_network_id": gateway["network_id"]});
    let other = json!({"id": both.cloud.create("floatingip", other)});
    both.cloud.call_for_status(Request::delete(url("floatingips", &other)), "admin");
    give(&[(&red, json!(near(204)))], "blue");
    both.import("").expect(1, &["held back", "Try again in"]);
}

#[test]
fn a_dry_run_lists_every_loss_and_a_project_with_one_is_held_back_whole() {
    let both = Move::new();
    both.set("networks", "red", json!({"mtu": 1442}));
    both.set("ports", "red-1", json!({"binding:host_id": "host-9", "qos_policy_id": new_id()}));
    both.set("security-group-rules", "https", json!({"remote_tag": "of another plugin"}));
    let local_ip = json!({"id": new_id(), "project_id": both.project("red")});
    both.neutron.edit("local_ips", |rows| rows.push(local_ip));
    let router = both.neutron.named("routers", "red");
    both.neutron.edit("ports", |rows| {
        let mut gateways =
            rows.iter_mut().filter(|it| it["device_owner"] == "network:router_gateway");
        gateways.find(|it| it["device_id"] == router["id"]).unwrap()["admin_state_up"] =
            false.into();
    });
    let words = "binding:host_id,disabled_gateway_ports,\
                 local_ips,mtu,qos_policy_id,security_group_rules";
    let summary = format!("--accept: {} (1).", words.replace(',', " (1), "));
    both.import("--dry-run").expect(1, &[&summary, "--underlay-mtu", "host-9"]);

    let needed = format!("import the project {} too", both.project("red"));
    both.import("--accept mtu")
        .expect(1, &["2 projects imported", "2 projects held back", &needed]);
    assert_eq!(both.list("networks").len(), 1);

    both.import(&format!("--accept {words}")).expect(0, &["2 projects imported"]);
    assert_eq!(both.named("networks", "red")["mtu"], 1370);
    assert!(both.named("security-group-rules", "https").is_null());
    assert_eq!(both.named("ports", "red-1")["binding:host_id"], "");
    both.cloud.run("enrol host-9 --tunnel 127.0.0.1:9 --out host-9").expect(0, &[]);
    both.import(&format!("--accept {words}")).expect(0, &["1 project updated"]);
    assert_eq!(both.named("ports", "red-1")["binding:host_id"], "host-9");
}

#[test]
fn a_router_between_address_scopes_is_a_loss() {
    let both = Move::new();
    both.set("networks", "blue", json!({"ipv4_address_scope": new_id()}));
    let router = both.neutron.named("routers", "red")["id"].take();
    both.set(
        "ports",
        "blue-0",
        json!({"device_owner": "network:router_interface", "device_id": router}),
    );
    both.import("--dry-run").expect(1, &["address_scope_isolation"]);
}

#[test]
fn an_external_network_is_shared_with_no_more_projects_than_in_neutron() {
    let both = Move::new();
    let red = both.project("red");
    both.neutron.edit("rbac-policies", |rows| {
        rows.iter_mut().find(|it| it["target_tenant"] == "*").unwrap()["target_tenant"] =
            red.into();
    });
    both.import("").expect(0, &[]);
    both.assert_alike();
    let public = Request::get(url("networks", &both.named("networks", "public")));
    assert_eq!(both.cloud.call_for_status(public, "demo"), 404);
}

#[test]
fn an_interrupted_import_is_closed_to_members_until_it_is_run_again() {
    let both = Move::new();
    let caller = both.cloud.call_as("demo", Request::get("/v2.0/quotas/project")).unwrap();
    let demo = caller["project"]["project_id"].as_str().unwrap();
    both.add("networks", "red", json!({"project_id": demo, "name": "demos"}));
    let network = json!({"kind": "networks", "attributes": {"id": new_id(), "name": "half"}});
    let steps = json!([{"begin": {"overwrite": false}}, {"put": network}]);
    let first_batch = json!({"project": demo, "holder": demo, "steps": steps});
    both.cloud.call_for_status(Request::post("/meshgate/v1/import", &first_batch), "admin");
    both.cloud.run("status").expect(1, &[&format!("the import of {demo}")]);
    assert_eq!(both.cloud.call_for_status(Request::get("/v2.0/networks"), "demo"), 409);

    both.import(&format!("--project {demo}")).expect(0, &["1 project updated"]);
    assert_eq!(both.cloud.call_for_status(Request::get("/v2.0/networks"), "demo"), 200);
    assert_eq!(
        Vec::from_iter(both.list("networks").iter().map(|it| it["name"].clone())),
        ["demos"]
    );
}

#[test]
fn an_import_with_bad_input_names_the_cause_and_changes_nothing() {
    let both = Move::new();
    both.cloud.run(&both.neutron.import().replace("admin", "member")).expect(4, &["Only admin"]);
    both.import("--project red").expect(4, &["give its id"]);
    both.add("floatingips", "forwarding", json!({}));
    both.import("").expect(4, &["/port_forwardings; try again"]);
    both.neutron.edit("floatingips", Vec::pop);
    both.set("ports", "red-0", json!({"id": "seven"}));
    both.import("").expect(4, &["one of Neutron's ports has the id \"seven\""]);
    assert!(both.list("networks").is_empty());
}

#[test]
fn routers_keep_their_public_ipv6_addresses_and_may_swap_them_between_imports() {
    let both = Move::new();
    let (public, pool, subnet) = (both.neutron.named("networks", "public"), new_id(), new_id());
    let row = json!({"id": pool, "project_id": public["project_id"], "shared": true, "prefixes": ["2001:db8::/48"]});
    both.neutron.edit("subnetpools", |rows| rows.push(row));
    let row = json!({"id": subnet, "project_id": public["project_id"], "network_id": public["id"],
        "subnetpool_id": pool, "name": "", "ip_version": 6, "cidr": "2001:db8::/64"});
    both.neutron.edit("subnets", |rows| rows.push(row));
    for names in [["red", "blue"], ["blue", "red"]] {
        for (name, address) in names.into_iter().zip(["2001:db8::5", "2001:db8::6"]) {
            let mut gateway = both.neutron.named("routers", name)["external_gateway_info"].take();
            let ips = &mut gateway["external_fixed_ips"];
            *ips = json!([ips[0], {"subnet_id": subnet, "ip_address": address}]);
            both.set("routers", name, json!({"external_gateway_info": gateway}));
        }
        both.import("").expect(0, &[]);
        both.assert_alike();
    }
}
