//! Random histories in Neutron. A second cloud makes them, and its lists are served under ids like Neutron's.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use meshgate_client::Method;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

/// Among them are projects that need each other, a share that has ended, and an MTU that was changed under a trunk.
const SEEDS: [u64; 8] = [1, 4, 6, 7, 8, 9, 13, 59];
const ROUNDS: usize = 12;
const REQUESTS: usize = 60;

const LISTS: [&str; 13] = [
    "networks",
    "subnets",
    "ports",
    "routers",
    "security-groups",
    "security-group-rules",
    "floatingips",
    "rbac-policies",
    "address-groups",
    "trunks",
    "subnetpools",
    "qos/policies",
    "log/logs",
];

/// `<PATH>` is the id of one of that list, `$` a project, and `#` a small number.
const TEMPLATES: &str = r#"
POST networks {"network": {"project_id": "$"}}
PUT networks/<networks> {"network": {"mtu": 13#0, "dns_domain": "d#.example."}}
DELETE networks/<networks>
POST rbac-policies {"rbac_policy": {"object_type": "network", "object_id": "<networks>", "action": "access_as_shared", "target_tenant": "$"}}
DELETE rbac-policies/<rbac-policies>
POST subnets {"subnet": {"network_id": "<networks>", "cidr": "10.#.0.0/24", "ip_version": 4}}
POST subnets {"subnet": {"network_id": "<networks>", "cidr": "fd00:#::/64", "ip_version": 6, "ipv6_address_mode": "slaac"}}
PUT subnets/<subnets> {"subnet": {"dns_nameservers": ["10.0.0.#"]}}
DELETE subnets/<subnets>
POST ports {"port": {"network_id": "<networks>", "project_id": "$"}}
POST ports {"port": {"network_id": "<networks>", "project_id": "$", "extra_dhcp_opts": [{"opt_name": "mtu", "opt_value": "1300"}]}}
PUT ports/<ports> {"port": {"fixed_ips": [{"subnet_id": "<subnets>"}]}}
PUT ports/<ports> {"port": {"security_groups": ["<security-groups>"], "extra_dhcp_opts": [{"opt_name": "mtu", "opt_value": null}]}}
PUT ports/<ports> {"port": {"security_groups": [], "qos_policy_id": null}}
PUT ports/<ports> {"port": {"qos_policy_id": "<qos/policies>"}}
DELETE ports/<ports>
POST routers {"router": {"project_id": "$", "external_gateway_info": {"network_id": "PUBLIC"}}}
PUT routers/<routers> {"router": {"external_gateway_info": {"network_id": "PUBLIC"}}}
PUT routers/<routers> {"router": {"external_gateway_info": null}}
PUT routers/<routers>/add_router_interface {"subnet_id": "<subnets>"}
PUT routers/<routers>/add_router_interface {"subnet_id": "<subnets>"}
PUT routers/<routers>/remove_router_interface {"subnet_id": "<subnets>"}
DELETE routers/<routers>
POST floatingips {"floatingip": {"project_id": "$", "floating_network_id": "PUBLIC"}}
PUT floatingips/<floatingips> {"floatingip": {"port_id": "<ports>"}}
PUT floatingips/<floatingips> {"floatingip": {"port_id": "<ports>"}}
DELETE floatingips/<floatingips>
POST security-groups {"security_group": {"project_id": "$"}}
PUT security-groups/<security-groups> {"security_group": {"stateful": false}}
DELETE security-groups/<security-groups>
POST security-group-rules {"security_group_rule": {"security_group_id": "<security-groups>", "direction": "ingress", "remote_group_id": "<security-groups>"}}
POST security-group-rules {"security_group_rule": {"security_group_id": "<security-groups>", "direction": "ingress", "remote_address_group_id": "<address-groups>"}}
DELETE security-group-rules/<security-group-rules>
POST address-groups {"address_group": {"project_id": "$", "addresses": ["10.#.0.0/16"]}}
DELETE address-groups/<address-groups>
POST trunks {"trunk": {"port_id": "<ports>"}}
PUT trunks/<trunks>/add_subports {"sub_ports": [{"port_id": "<ports>", "segmentation_type": "vlan", "segmentation_id": #}]}
DELETE trunks/<trunks>
POST qos/policies {"policy": {"project_id": "$", "is_default": true}}
PUT qos/policies/<qos/policies> {"policy": {"is_default": false}}
DELETE qos/policies/<qos/policies>
POST log/logs {"log": {"resource_type": "security_group", "target_id": "<ports>"}}
"#;

type Lists = BTreeMap<&'static str, Vec<Value>>;

fn read(cloud: &Cloud, path: &str) -> Vec<Value> {
    let reply = cloud.call(Request::get(format!("/v2.0/{path}")));
    reply.as_object().unwrap().values().next().unwrap().as_array().unwrap().clone()
}

/// Gives it ids of version 4, and leaves out what an import makes anew.
fn translate(value: &mut Value) {
    match value {
        Value::String(text) if text.len() == 36 && text.parse::<Uuid>().is_ok() => {
            text.replace_range(14..15, "4")
        }
        Value::Array(all) => {
            all.iter_mut().for_each(translate);
            all.sort_by_cached_key(Value::to_string);
        }
        Value::Object(all) => {
            all.retain(|name, _| {
                !["revision_number", "updated_at", "ip_allocation"].contains(&&**name)
            });
            all.values_mut().for_each(translate);
        }
        _ => {}
    }
}

fn read_all(cloud: &Cloud) -> Lists {
    let list = |path| {
        let mut rows = read(cloud, path);
        rows.retain(|it| it["project_id"] != "");
        rows.iter_mut().for_each(translate);
        (path, rows)
    };
    LISTS.map(list).into()
}

/// A project of which Neutron has no default group gets one of Meshgate's own, as it is at first.
fn unasked_groups(cloud: &Cloud, wanted: &Lists) -> Vec<Value> {
    let is_unasked = |group: &Value| {
        let is_its_default =
            |it: &Value| it["name"] == "default" && it["project_id"] == group["project_id"];
        is_its_default(group)
            && group["id"].as_str().unwrap().as_bytes()[14] == b'8'
            && group["revision_number"] == 1
            && !wanted["security-groups"].iter().any(is_its_default)
    };
    let mut ids = Value::from_iter(
        read(cloud, "security-groups").into_iter().filter(is_unasked).map(|it| it["id"].clone()),
    );
    translate(&mut ids);
    serde_json::from_value(ids).unwrap()
}

fn send_any(source: &Cloud, random: &mut StdRng, public: &str) -> Option<u16> {
    let templates = Vec::from_iter(TEMPLATES.trim().lines());
    let mut text = templates.choose(random)?.replace("PUBLIC", public);
    text = text
        .replace('$', ["red", "red", "blue"].choose(random)?)
        .replace('#', &random.random_range(1..4).to_string());
    while let Some((before, rest)) = text.split_once('<') {
        let (path, after) = rest.split_once('>')?;
        let mut rows = read(source, path);
        rows.retain(|it| {
            it["router:external"] != true && it["object_id"] != public && it["project_id"] != ""
        });
        text = format!("{before}{}{after}", rows.choose(random)?["id"].as_str()?);
    }
    let mut words = text.splitn(3, ' ');
    let (method, path): (Method, _) =
        (words.next()?.parse().ok()?, format!("/v2.0/{}", words.next()?));
    let status = source.call_for_status(
        Request::write(method, path, words.next().unwrap_or_default().as_bytes().to_vec()),
        "admin",
    );
    println!("{status} {text}");
    Some(status)
}

#[test]
fn after_each_stretch_of_a_random_history_an_import_ends_with_what_neutron_has() {
    let seeds = std::env::var("MESHGATE_SEED").map_or(SEEDS.into(), |it| vec![it.parse().unwrap()]);
    thread::scope(|scope| {
        for seed in seeds {
            let named = thread::Builder::new().name(format!("MESHGATE_SEED={seed}"));
            named.spawn_scoped(scope, move || play(seed)).unwrap();
        }
    });
}

fn play(seed: u64) {
    let (both, mut random) =
        (Move::out_of(Neutron::serving(r#"{"quotas": []}"#)), StdRng::seed_from_u64(seed));
    let source = Cloud::up("--hosts 1 --gateways 1 --store-replicas 1");
    let public = read(&source, "networks")[0]["id"].take();
    for _ in 0..ROUNDS {
        for _ in 0..REQUESTS {
            send_any(&source, &mut random, public.as_str().unwrap());
        }
        let wanted = read_all(&source);
        wanted.iter().for_each(|(path, all)| both.neutron.edit(path, |rows| rows.clone_from(all)));
        println!("import");
        // An import leaves alone a project of which Neutron has nothing at all, so an emptied one gets a quota.
        let has_any =
            |lists: &Lists, project| lists.values().flatten().any(|it| it["project_id"] == project);
        for project in ["red", "blue"]
            .into_iter()
            .filter(|&it| !has_any(&wanted, it) && has_any(&read_all(&both.cloud), it))
        {
            both.neutron.edit("quotas", |rows| rows.push(json!({"project_id": project})));
        }
        both.import("").expect(0, &[]);
        let unasked = unasked_groups(&both.cloud, &wanted);
        for (path, mut rows) in read_all(&both.cloud) {
            rows.retain(|it| {
                !unasked.contains(&it["id"]) && !unasked.contains(&it["security_group_id"])
            });
            assert_eq!(
                BTreeSet::from_iter(rows.iter().map(|it| it["id"].as_str())).len(),
                rows.len()
            );
            let differs = |one: &[Value], other: &[Value]| {
                Value::from_iter(one.iter().filter(|it| !other.contains(it)).cloned())
            };
            let (extra, missing) = (differs(&rows, &wanted[path]), differs(&wanted[path], &rows));
            assert!(extra == missing, "{path}:\nMeshgate has {extra}\nNeutron has {missing}");
        }
    }
}
