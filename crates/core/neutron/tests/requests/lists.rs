//! Filters, fields, sorting and pages.

use meshgate_neutron::{Caller, Request, Role, Steps, is_costly, is_long, read};
use serde_json::{Value, json};

use crate::harness::{Api, column, text};

fn with_routers() -> Api {
    let mut api = Api::new();
    for (name, up, tags) in [
        ("c", true, json!(["red"])),
        ("a", false, json!(["red", "blue"])),
        ("e", true, json!([])),
        ("b", false, json!(["blue"])),
        ("d", true, json!([])),
    ] {
        api.create("router", json!({"name": name, "admin_state_up": up, "tags": tags}));
    }
    api
}

fn names(reply: &Value) -> String {
    column(&reply["routers"], "name").as_array().unwrap().iter().map(text).collect()
}

#[test]
fn filters_and_sorting_combine() {
    let mut api = with_routers();
    for (query, expected) in [
        ("", "caebd"),
        ("name=a&name=d", "ad"),
        ("admin_state_up=False", "ab"),
        ("tags=red,blue", "a"),
        ("tags-any=red,blue", "cab"),
        ("not-tags=red,blue", "cebd"),
        ("not-tags-any=red,blue", "ed"),
        ("changed_since=2100-01-01T00:00:00", ""),
        ("sort_key=name&sort_dir=desc&description=", "edcba"),
        ("sort_key=admin_state_up&sort_key=name&sort_dir=desc&sort_dir=asc", "cdeab"),
    ] {
        assert_eq!(names(&api.get(&format!("routers?{query}"))), expected, "{query}");
    }
    assert_eq!(api.get("routers?name=a&fields=name"), json!({"routers": [{"name": "a"}]}));
    api.refused("GET routers?nmae=a", json!(null), 400, "nmae");
    api.refused("GET routers?sort_key=size", json!(null), 400, "sort_key");
    api.refused("GET routers/a", json!(null), 404, "RouterNotFound");
}

#[test]
fn links_walk_every_page_in_both_directions() {
    let mut api = with_routers();
    let link = |reply: &Value, relation| {
        let link =
            reply["routers_links"].as_array()?.iter().find(|link| link["rel"] == relation)?;
        Some(text(&link["href"]).replace("http://api/v2.0/", ""))
    };
    for (query, expected) in [
        ("", ["ca", "eb", "d", "eb", "ca", ""]),
        ("&sort_key=name", ["ab", "cd", "e", "cd", "ab", ""]),
    ] {
        let mut reply = api.get(&format!("routers?limit=2{query}"));
        let mut pages = vec![names(&reply)];
        for relation in ["next", "previous"] {
            while let Some(path) = link(&reply, relation) {
                reply = api.get(&path);
                pages.push(names(&reply));
            }
        }
        assert_eq!(pages, expected);
    }
}

#[test]
fn an_admin_finds_ports_of_any_tenant_by_index() {
    let mut api = Api::new();
    let ports = ["alice", "bob"].map(|project| {
        let network = api.sign_in(project).routed("10.0.0.0/24").network;
        api.create("port", json!({"network_id": network, "device_id": project}))
    });
    api.sign_in("admin").set("port", &ports[1], json!({"binding:host_id": "host-7"}));
    for query in
        ["device_id=bob", "binding:host_id=host-7", "project_id=bob&fixed_ips=ip_address=10.0.0.2"]
    {
        assert_eq!(column(&api.get(&format!("ports?{query}"))["ports"], "id"), json!([ports[1]]));
    }
}

#[test]
fn an_empty_filter_finds_empty_text_and_not_null() {
    let mut api = Api::new();
    let unused = api.create("floatingip", json!({"floating_network_id": api.public}));
    assert_eq!(api.sign_in("admin").get("floatingips?port_id=")["floatingips"], json!([]));
    let found = api.get("floatingips?description=");
    assert_eq!(column(&found["floatingips"], "id"), json!([unused]));
    api.refused(&format!("GET ports?{}", "id=1&".repeat(300)), json!(null), 414, "Split");
}

#[test]
fn a_read_is_costly_by_what_it_looks_at_however_it_is_spelled() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/16").network;
    api.ok("POST ports", json!({"ports": vec![json!({"network_id": network}); 200]}));
    let port = api.create("port", json!({"network_id": network, "device_id": "vm"}));
    let group = api.create("security_group", json!({}));
    let rule = |protocol| json!({"security_group_id": group, "direction": "ingress", "protocol": protocol});
    let rules = Vec::from_iter((61..243).map(rule));
    api.ok("POST security-group-rules", json!({"security_group_rules": rules}));
    for (role, path, query, expected) in [
        (Role::Reader, "/ports.json", "fields=id&limit=1&status=ERROR", true),
        (Role::Reader, "ports", "limit=1&sort_key=name", true),
        (Role::Reader, "ports", "limit=1", false),
        (Role::Reader, "ports", &format!("network_id={network}"), true),
        (Role::Reader, &format!("security-groups/{group}"), "", true),
        (Role::Reader, "security-groups", &format!("id={group}"), true),
        (Role::Admin, "ports", "", true),
        (Role::Admin, "routers", "", false),
        (Role::Admin, "ports", &format!("network_id={network}&device_owner=network:dhcp"), false),
        (Role::Reader, "routers", "", false),
        (Role::Reader, "ports", "device_id=vm", false),
        (Role::Admin, &format!("ports/{port}"), "", false),
    ] {
        let caller = Caller::new("alice", role);
        let request = Request::parse(caller, "GET", &format!("/v2.0/{path}"), query, &[], None);
        assert_eq!(is_costly(&request.unwrap(), &api.cloud), expected, "{path}?{query}");
    }
}

#[test]
fn a_page_looks_at_few_resources_and_waits_behind_no_long_list() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/16").network;
    api.ok("POST ports?fields=id", json!({"ports": vec![json!({"network_id": network}); 9_000]}));
    for role in [Role::Admin, Role::Member] {
        let parse = |query: &str| {
            Request::parse(Caller::new("alice", role), "GET", "/v2.0/ports", query, &[], None)
                .unwrap()
        };
        for query in [
            "",
            "sort_key=id",
            "sort_key=created_at&sort_dir=desc",
            "sort_key=name&sort_key=mac_address&page_reverse=True",
            &format!("network_id={network}&device_owner=network:dhcp"),
            "mac_address=fa:16:3e:00:01:00",
            "fixed_ips=ip_address=10.0.7.7",
            "tags=red",
        ] {
            let (request, steps) = (parse(&format!("limit=20&{query}")), Steps::from_now());
            assert_eq!(read(&request, &api.cloud).status, 200);
            assert!(steps.taken() < 500, "{query} took {} steps", steps.taken());
            assert!(!is_long(&request, &api.cloud), "{query}");
        }
        for query in ["", "limit=9000", "limit=20&sort_key=status", "limit=20&status=ERROR"] {
            assert!(is_long(&parse(query), &api.cloud), "{query}");
        }
    }
}

#[test]
fn a_repeated_filter_does_not_make_a_large_list_look_small() {
    let mut api = Api::new();
    let network = api.routed("10.0.0.0/16").network;
    let port = |text| json!({"network_id": network, "name": text, "device_id": text});
    api.create("port", port("one"));
    api.ok("POST ports", json!({"ports": vec![port("many"); 200]}));
    for filter in ["name", "device_id"] {
        let query = format!("{filter}=one&").repeat(100) + &format!("{filter}=many");
        let caller = Caller::new("alice", Role::Reader);
        let request = Request::parse(caller, "GET", "/v2.0/ports", &query, &[], None);
        assert!(is_costly(&request.unwrap(), &api.cloud), "{filter}");
    }
}

#[test]
fn a_list_with_hundreds_of_filters_is_costly() {
    use meshgate_neutron::{Caller, Request, Role, is_costly};
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    api.ok("POST ports", json!({"ports": vec![json!({"network_id": network}); 50]}));
    let is_costly = |filters| {
        let caller = Caller::new("alice", Role::Member);
        let query = "fixed_ips=ip_address_substr=7&".repeat(filters);
        is_costly(
            &Request::parse(caller, "GET", "/v2.0/ports", &query, &[], None).unwrap(),
            &api.cloud,
        )
    };
    assert!(!is_costly(3) && is_costly(250));
}

/// Bob's eight ports, oldest first by their ids, of which those at `abroad` are on alice's network.
/// The one in the middle is made at a server whose clock is slow.
fn bobs_ports(abroad: &[usize]) -> (Api, Vec<String>) {
    let (mut api, shared, _) = crate::sharing::shared();
    let own = api.create("network", json!({}));
    let port = |nth| {
        api.cloud.elapsed = if nth == 4 { 0 } else { 10 + nth as u64 };
        api.port(if abroad.contains(&nth) { &shared.network } else { &own })
    };
    let ports = Vec::from_iter((0..8).map(port));
    (api, ports)
}

#[test]
fn pages_leave_out_no_row_although_each_is_deleted_before_the_next() {
    for abroad in [&[0, 1][..], &[6, 7], &[4], &[0, 1, 2, 3, 4, 5, 6, 7]] {
        for (first, relation) in [("", "next"), ("&page_reverse=True", "previous")] {
            for (caller, follows_links) in [("bob", true), ("bob", false), ("admin", true)] {
                let (mut api, mut made) = bobs_ports(abroad);
                let start = format!("ports?project_id=bob&limit=2{first}");
                let (mut listed, mut path) = (Vec::new(), start.clone());
                while let page = api.sign_in(caller).get(&path)
                    && let Some(ids) =
                        column(&page["ports"], "id").as_array().filter(|it| !it.is_empty())
                {
                    listed.extend(ids.iter().map(text));
                    ids.iter().for_each(|it| api.delete(&format!("ports/{}", text(it))));
                    let mut links = page["ports_links"].as_array().unwrap().iter();
                    let Some(link) = links.find(|it| it["rel"] == relation) else { break };
                    let link = text(&link["href"]);
                    let query = link.split_once('?').unwrap().1;
                    let marker = query.split('&').find(|it| it.starts_with("marker=")).unwrap();
                    path = if follows_links {
                        format!("ports?{query}")
                    } else {
                        format!("{start}&{marker}")
                    };
                }
                listed.sort();
                made.sort();
                assert_eq!(listed, made, "{abroad:?} {relation} {caller} {follows_links}");
            }
        }
    }
}

#[test]
fn a_page_after_a_deleted_marker_repeats_no_row() {
    let (mut api, _) = bobs_ports(&[0, 1, 2, 3]);
    let all = column(&api.get("ports")["ports"], "id");
    let first = api.get("ports?limit=3");
    api.delete(&format!("ports/{}", text(&all[2])));
    let link = text(&first["ports_links"][0]["href"]);
    let second = api.get(&format!("ports?{}", link.split_once('?').unwrap().1));
    assert_eq!(
        column(&second["ports"], "id").as_array().unwrap()[..],
        all.as_array().unwrap()[3..6]
    );
}

#[test]
fn pages_keep_their_order_although_the_project_gets_its_first_port_on_a_shared_network() {
    let (mut api, made) = bobs_ports(&[]);
    let first = api.get("ports?limit=3");
    let shared = api.get("networks?shared=True")["networks"][0]["id"].take();
    api.port(&text(&shared));
    let link = text(&first["ports_links"][0]["href"]).replace("limit=3", "limit=9");
    let rest =
        column(&api.get(&format!("ports?{}", link.split_once('?').unwrap().1))["ports"], "id");
    assert!(made[3..].iter().all(|it| rest.as_array().unwrap().contains(&json!(it))));
}
