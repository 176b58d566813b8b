//! Random lists of a random cloud, against a plain scan: ask for every resource by its id, then filter and sort.

use std::cmp::Ordering;

use meshgate_model::{ObjectRef, TenantId};
use meshgate_neutron::{
    Catalog,
    state::{Key, Kind},
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde_json::{Value, json};

use crate::harness::{Api, text};

const PROJECTS: [&str; 3] = ["alice", "bob", "carol"];
const COLLECTIONS: [(&str, &[Kind]); 13] = [
    ("ports", &[Kind::Port, Kind::ServicePort]),
    ("networks", &[Kind::Network]),
    ("subnets", &[Kind::Subnet]),
    ("routers", &[Kind::Router]),
    ("floatingips", &[Kind::FloatingIp]),
    ("security-groups", &[Kind::Group]),
    ("security-group-rules", &[Kind::Rule]),
    ("rbac-policies", &[Kind::Policy]),
    ("qos/policies", &[Kind::QosPolicy]),
    ("trunks", &[Kind::Trunk]),
    ("lbaas/loadbalancers", &[Kind::Balancer]),
    ("lbaas/listeners", &[Kind::Listener]),
    ("lbaas/pools", &[Kind::Pool]),
];
const SORT_KEYS: [&str; 12] = [
    "id",
    "name",
    "created_at",
    "updated_at",
    "project_id",
    "admin_state_up",
    "mac_address",
    "device_id",
    "device_owner",
    "binding:host_id",
    "floating_ip_address",
    "revision_number",
];

fn pick<T: Clone>(random: &mut SmallRng, all: &[T]) -> T {
    all.choose(random).unwrap().clone()
}

/// Some begin alike for longer than the catalog sorts by at once.
fn word(random: &mut SmallRng) -> String {
    let stem =
        pick(random, &["", "", "a", "ü", "instance-", "instance-0000000", "instance-0000000\u{1}"]);
    format!("{stem}{}", pick(random, &["", "", "1", "10", "2"]))
}

fn port(random: &mut SmallRng) -> Value {
    json!({
        "name": word(random),
        "admin_state_up": random.random_ratio(9, 10),
        "device_id": format!("{}{}", word(random), random.random_range(0..40)),
        "device_owner": pick(random, &["compute:nova", "compute:nova", "", "manila:share"]),
    })
}

/// `alice` has more ports than are sorted one by one, and shares her network and a group with `bob`.
fn grow(random: &mut SmallRng) -> Api {
    let mut api = Api::new();
    let homes = PROJECTS.map(|project| api.sign_in(project).routed("10.0.0.0/20"));
    let group = api.sign_in("alice").create("security_group", json!({"name": "a"}));
    api.share("network", &homes[0].network, "bob");
    api.share("security_group", &group, "bob");
    let everyones = api.sign_in("admin").create("network", json!({"shared": true}));
    api.subnet(&everyones, "10.0.0.0/20");
    api.create("subnet", json!({"network_id": everyones, "cidr": "fd00::/64", "ip_version": 6}));
    for shared in [true, false] {
        api.ok("POST qos/policies", json!({"policy": {"shared": shared}}));
    }
    let mut ports = Vec::new();
    for step in 0..120 {
        api.cloud.elapsed += random.random_range(0..2);
        let nth = random.random_range(0..PROJECTS.len());
        let (nth, count) = if step % 20 == 0 { (0, 250) } else { (nth, random.random_range(1..4)) };
        let network = pick(random, &[&homes[nth].network, &homes[nth / 2 * 2].network, &everyones]);
        let new = std::iter::repeat_with(|| {
            let mut port = port(random);
            port["network_id"] = json!(network);
            port
        });
        let body = json!({"ports": Vec::from_iter(new.take(count))});
        let made = api.sign_in(PROJECTS[nth]).ok("POST ports?fields=id", body);
        ports.push((PROJECTS[nth], text(&made["ports"][0]["id"])));

        // Many of these are refused.
        let (project, id) = pick(random, &ports);
        let public = json!({"floating_network_id": api.public, "port_id": id});
        let (caller, line, body) = match random.random_range(0..9) {
            0 => (project, format!("DELETE ports/{id}"), Value::Null),
            1 => (project, format!("PUT ports/{id}"), json!({"port": port(random)})),
            2 => (
                project,
                format!("PUT ports/{id}/tags"),
                json!({"tags": ["red", pick(random, &["a", "b"])]}),
            ),
            3 => {
                (project, format!("PUT ports/{id}"), json!({"port": {"security_groups": [group]}}))
            }
            4 => (
                "admin",
                format!("PUT ports/{id}"),
                json!({"port": {"binding:host_id": pick(random, &["host-1", "host-2"])}}),
            ),
            5 | 6 => (project, "POST floatingips".into(), json!({"floatingip": public})),
            7 => (project, "POST trunks".into(), json!({"trunk": {"port_id": id}})),
            _ => (project, "POST networks".into(), json!({"network": {"name": word(random)}})),
        };
        api.sign_in(caller).send(&line, &body);
    }
    for project in ["alice", "bob"] {
        let balancer = json!({"loadbalancer": {"vip_subnet_id": homes[0].subnet}});
        let id =
            api.sign_in(project).ok("POST lbaas/loadbalancers", balancer)["loadbalancer"]["id"]
                .take();
        let listener = json!({"loadbalancer_id": id, "protocol": "TCP", "protocol_port": 80});
        api.ok("POST lbaas/listeners", json!({"listener": listener}));
        let pool = json!({"loadbalancer_id": id, "protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"});
        api.ok("POST lbaas/pools", json!({"pool": pool}));
    }
    api
}

/// The list or the resource in a reply.
fn content(reply: &Value) -> &Value {
    reply.as_object().unwrap().iter().find(|it| !it.0.ends_with("_links")).unwrap().1
}

/// What the caller sees, in the default order of an admin's list.
fn scan(api: &mut Api, (path, kinds): (&str, &[Kind])) -> Vec<Value> {
    let mut uuids = Vec::new();
    for tenant in api.cloud.tenants.values().filter(|it| it.id() != TenantId::FLEET) {
        uuids.extend(
            kinds.iter().flat_map(|&it| tenant.ids(Key::Kind(it))).map(|id| tenant.uuid(id)),
        );
    }
    let replies = uuids.iter().map(|id| api.send(&format!("GET {path}/{id}"), &Value::Null));
    replies.filter(|it| it.0 == 200).map(|it| content(&it.1).clone()).collect()
}

type Test = Box<dyn Fn(&Value) -> bool>;

fn words(value: &Value) -> Vec<String> {
    match value {
        Value::String(it) => vec![it.clone()],
        Value::Bool(it) => vec![it.to_string()],
        Value::Array(all) => all.iter().flat_map(words).collect(),
        _ => Vec::new(),
    }
}

/// A filter that some of these rows pass: its parameters, and its meaning.
fn filter(random: &mut SmallRng, rows: &[Value]) -> Option<(Vec<(String, String)>, Test)> {
    let (row, other) = (rows.choose(random)?, rows.choose(random)?);
    let name = pick(random, &Vec::from_iter(row.as_object()?.keys().cloned()));
    if row["fixed_ips"].is_array() && random.random_ratio(1, 6) {
        let ip = row["fixed_ips"].as_array()?.choose(random)?;
        let key = pick(random, &["ip_address", "ip_address_substr", "subnet_id"]);
        let (field, is_part) = (key.trim_end_matches("_substr"), key.ends_with("_substr"));
        let value = text(&ip[field])[if is_part { 4 } else { 0 }..].to_owned();
        let term = ("fixed_ips".into(), format!("{key}={value}"));
        let fits =
            move |ip: &Value| ip[field] == value || is_part && text(&ip[field]).contains(&value);
        return Some((
            vec![term],
            Box::new(move |it| it["fixed_ips"].as_array().unwrap().iter().any(&fits)),
        ));
    }
    if name == "updated_at" {
        let since = text(&row["updated_at"]);
        let term = ("changed_since".into(), since.clone());
        return Some((vec![term], Box::new(move |it| text(&it["updated_at"]) >= since)));
    }
    let mut values = Vec::from_iter([row, other].iter().filter_map(|it| words(&it[&name]).pop()));
    values.truncate(random.random_range(1..=2));
    let parameter = if name == "tags" { "tags-any" } else { &name };
    let terms = Vec::from_iter(values.iter().map(|it| (parameter.to_owned(), it.clone())));
    let test = move |it: &Value| words(&it[&name]).iter().any(|it| values.contains(it));
    (!terms.is_empty()).then(|| (terms, Box::new(test) as Test))
}

fn compare(a: &Value, b: &Value) -> Ordering {
    (a.as_bool(), a.as_i64(), a.as_str()).cmp(&(b.as_bool(), b.as_i64(), b.as_str()))
}

/// Whether one of these projects has one of the rows in another's tenant. Its list then comes oldest first.
fn has_guest(rows: &[Value], projects: &[String]) -> bool {
    rows.iter().any(|row| {
        let (project, id) = (text(&row["project_id"]), text(&row["id"]).parse().unwrap());
        projects.contains(&project)
            && ObjectRef::from_uuid(id).unwrap().tenant != TenantId::of_project(&project)
    })
}

/// Sends a random list. Returns how many rows it had, or `None` if it named what is no filter.
fn check(
    api: &mut Api,
    random: &mut SmallRng,
    (caller, path): (&str, &str),
    all: &[Value],
) -> Option<usize> {
    let (mut terms, mut rows) = (Vec::<(String, String)>::new(), Vec::from_iter(all));
    let mut tests = Vec::new();
    for _ in 0..random.random_range(0..3) {
        let is_new = |it: &(Vec<(String, String)>, _)| terms.iter().all(|own| own.0 != it.0[0].0);
        let Some((more, test)) = filter(random, all).filter(is_new) else { continue };
        terms.extend(more);
        tests.push(test);
    }
    let mut order = Vec::new();
    for _ in 0..random.random_range(0..3) {
        let (key, direction) = (pick(random, &SORT_KEYS), pick(random, &["asc", "desc"]));
        if all.first()?.get(key).is_some() || (path, key) == ("ports", "binding:host_id") {
            terms.extend([("sort_key".into(), key.into()), ("sort_dir".into(), direction.into())]);
            order.push((key, direction));
        }
    }
    let named = terms.iter().filter(|it| ["project_id", "tenant_id"].contains(&&*it.0));
    let projects = if caller == "admin" {
        named.map(|it| it.1.clone()).collect()
    } else {
        vec![caller.into()]
    };
    if order.is_empty() && has_guest(all, &projects) {
        order.push(("created_at", "asc"));
    }
    for &(key, direction) in order.iter().rev() {
        rows.sort_by(|a, b| {
            if direction == "asc" { compare(&a[key], &b[key]) } else { compare(&b[key], &a[key]) }
        });
    }
    let backwards = random.random_ratio(1, 3);
    if backwards {
        terms.push(("page_reverse".into(), "True".into()));
        rows.reverse();
    }
    // An admin's marker in a project that the list is not about has no age there.
    let may_mark = |row: &Value| caller != "admin" || tests.iter().all(|it| it(row));
    let marker = random.random_range(0..=2 * rows.len());
    if let Some(row) = rows.get(marker).filter(|it| may_mark(it)) {
        terms.push(("marker".into(), text(&row["id"])));
        rows.drain(..=marker);
    }
    let limit = pick(random, &[1, 7, 40]);
    terms.push(("limit".into(), limit.to_string()));
    rows.retain(|row| tests.iter().all(|it| it(row)));
    rows.truncate(limit);
    if backwards {
        rows.reverse();
    }
    let mut expected = Vec::from_iter(rows.into_iter().cloned());
    if random.random_ratio(1, 3) {
        let fields = ["id", "name", "tenant_id"];
        terms.extend(fields.map(|it| ("fields".into(), it.into())));
        expected
            .iter_mut()
            .for_each(|it| it.as_object_mut().unwrap().retain(|name, _| fields.contains(&&**name)));
    }
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(&terms).finish();
    let (status, reply) = api.send(&format!("GET {path}?{query}"), &Value::Null);
    if status == 400 && reply.to_string().contains("invalid attribute for filtering") {
        return None;
    }
    assert_eq!(content(&reply), &json!(expected), "{caller}: {path}?{query}");
    Some(expected.len())
}

#[test]
fn every_list_has_what_a_plain_scan_finds_in_the_same_order() {
    for seed in 0..2 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let api = &mut grow(random);
        assert!(api.cloud.catalog == Catalog::of(api.cloud.tenants.values()));
        let mut filled = 0;
        for caller in ["admin", "alice", "bob", "carol"] {
            for collection @ (path, _) in COLLECTIONS {
                let all = scan(api.sign_in(caller), collection);
                for _ in 0..if path == "ports" { 400 } else { 60 } {
                    filled += usize::from(check(api, random, (caller, path), &all) > Some(0));
                }
            }
        }
        assert!(filled > 2_000, "{filled}");
    }
}
