//! Writes through two servers, and without a store.

use std::{collections::BTreeSet, time::Instant};

use reqwest::Method;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    task::JoinSet,
};

use crate::site::*;

async fn keyed(api: &Api, name: &str) -> Reply {
    let request = api.request("a", Method::POST, "/v2.0/networks").header("Idempotency-Key", name);
    send(request.json(&json!({"network": {"name": name}}))).await
}

/// Sends `count` requests at once, to each server in turn.
async fn race(
    apis: &[Api],
    path: &'static str,
    count: usize,
    body: impl Fn(usize) -> Value,
) -> Vec<Reply> {
    let post = |n: usize| {
        let (api, body) = (apis[n % apis.len()].clone(), body(n));
        async move { api.post("admin", path, body).await }
    };
    (0..count).map(post).collect::<JoinSet<_>>().join_all().await
}

#[tokio::test(flavor = "multi_thread")]
async fn what_one_server_acknowledged_the_other_shows_at_once() {
    let site = Site::new().await;
    let apis = [site.server(&[]).await, site.server(&[]).await];
    for round in 0..50 {
        let (here, there) = (&apis[round % 2], &apis[1 - round % 2]);
        let path = format!("/v2.0/networks/{}", here.create("a", "network", json!({})).await);
        assert_eq!(send(there.request("a", Method::DELETE, &path)).await.status, 204);
        assert_eq!(here.get("a", &path).await.status, 404);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_claims_never_both_win() {
    let site = Site::new().await;
    let apis = [site.server(&[]).await, site.server(&[]).await];
    let network = async |token, external| {
        let id = apis[0].create(token, "network", json!({"router:external": external})).await;
        let subnet = json!({"network_id": id, "cidr": "198.18.0.0/27", "ip_version": 4});
        apis[0].create(token, "subnet", subnet).await;
        id
    };
    let (public, private) = (network("admin", true).await, network("admin", false).await);
    let floating = |n: usize| json!({"floatingip": {"floating_network_id": public, "project_id": format!("p{n}")}});
    let port = |_| json!({"port": {"network_id": private}});
    let races = [
        (race(&apis, "/v2.0/floatingips", 60, floating).await, "/floatingip/floating_ip_address"),
        (race(&apis, "/v2.0/ports", 60, port).await, "/port/fixed_ips/0/ip_address"),
    ];
    for (replies, address) in races {
        let won: Vec<_> =
            replies.iter().filter_map(|r| r.body.pointer(address)?.as_str()).collect();
        assert_eq!((won.len(), won.iter().collect::<BTreeSet<_>>().len()), (29, 29));
        assert_eq!(replies.iter().filter(|reply| reply.status == 409).count(), 31);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_key_sent_to_both_servers_is_one_write() {
    let site = Site::new().await;
    let apis = [site.server(&[]).await, site.server(&[]).await];
    for name in (0..20).map(|n| format!("n{n}")) {
        let (here, there) = tokio::join!(keyed(&apis[0], &name), keyed(&apis[1], &name));
        assert_eq!((here.status, &here.body), (201, &there.body));
        assert_eq!(here.headers["x-meshgate-revision"], there.headers["x-meshgate-revision"]);
        assert_eq!(apis[0].networks_named(&name).await, 1);
    }
    let late = site.server(&[]).await;
    assert_eq!(keyed(&late, "n0").await.headers["idempotent-replayed"], "true");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_server_takes_no_call_until_it_has_read_the_store_or_failed_to() {
    let site = Site::new().await;
    site.etcd.pause().unwrap();
    let began = Instant::now();
    let api = site.listening_server(&[]).await;
    assert!(began.elapsed().as_secs_f64() > 2.5, "it did not wait for the store");
    assert_eq!(keyed(&api, "early").await.status, 503);
    site.etcd.resume().unwrap();
    until(async || {
        let reply = keyed(&api, "late").await;
        println!("{:?}: {} {}", began.elapsed(), reply.status, reply.body);
        reply.status == 201
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn in_an_outage_answers_are_honest_and_retries_settle_them() {
    let site = Site::new().await;
    let apis = [site.server(&[]).await, site.server(&[]).await];
    site.etcd.pause().unwrap();
    let (first, read) = tokio::join!(keyed(&apis[0], "first"), apis[1].get("a", "/v2.0/networks"));
    let (later, status) =
        tokio::join!(keyed(&apis[0], "later"), apis[1].get("admin", "/meshgate/v1/status"));
    assert_eq!(read.status, 503);
    assert!(status.body["problems"].to_string().contains("no majority"), "{status:?}");
    site.etcd.resume().unwrap();

    until(async || apis[1].get("a", "/v2.0/networks").await.status == 200).await;
    for (name, reply) in [("first", first), ("later", later)] {
        match reply.status {
            503 => assert_eq!(apis[1].networks_named(name).await, 0),
            504 => {}
            _ => panic!("{reply:?}"),
        }
        until(async || keyed(&apis[1], name).await.status == 201).await;
        assert_eq!(apis[1].networks_named(name).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_requests_get_neutrons_error_body() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let post = |path: &str, body: Vec<u8>| api.request("admin", Method::POST, path).body(body);
    let host = br#"{"hosts": [{"name": "a b", "tunnel": "10.0.0.1:1", "role": "host"}]}"#;
    let cases = [
        (400, post("/v2.0/networks", b"{".into())),
        (400, post("/v2.0/networks", br#"{"network": {}}"#.into()).header("Idempotency-Key", "")),
        (400, post("/meshgate/v1/hosts", b"[]".into())),
        (400, post("/meshgate/v1/hosts", host.into())),
        (400, api.request("admin", Method::GET, "/meshgate/v1/wait?revision=x")),
        (404, post("/meshgate/v1/hosts/%ff/query", b"{}".into())),
        (404, post("/meshgate/v1/hosts/nobody/query", b"{}".into())),
        (404, post("/elsewhere", Vec::new())),
        (405, post("/meshgate/v1/status", Vec::new())),
        (413, post("/meshgate/v1/hosts/nobody/query", vec![b' '; (64 << 10) + 1])),
    ];
    for (status, request) in cases {
        let reply = send(request).await;
        assert_eq!(reply.status, status, "{reply:?}");
        assert!(reply.body["NeutronError"]["message"].is_string(), "{reply:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_body_needs_a_place_even_if_it_hides_its_length() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let head = "POST /v2.0/networks HTTP/1.1\r\nHost: x\r\nX-Auth-Token: a\r\n\
                Transfer-Encoding: chunked\r\n\r\n";
    let unfinished = format!("{head}20000\r\n{}\r\n", " ".repeat(0x20000));
    let mut replies = JoinSet::new();
    for _ in 0..5 {
        let mut stream = api.raw("").await;
        let unfinished = unfinished.clone();
        replies.spawn(async move {
            let _ = stream.write_all(unfinished.as_bytes()).await;
            let mut status = [0; 12];
            stream.read_exact(&mut status).await.map(|_| status)
        });
    }
    assert_eq!(&replies.join_next().await.unwrap().unwrap().unwrap(), b"HTTP/1.1 429");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_project_that_fills_its_share_of_the_queue_is_refused_at_once_and_alone() {
    let site = Site::new().await;
    let api = site.server(&["--max-queued-writes", "20"]).await;
    site.etcd.pause().unwrap();
    let post = |token: &'static str| {
        let api = api.clone();
        async move { api.post(token, "/v2.0/networks", json!({"network": {}})).await }
    };
    let mut flood: JoinSet<_> = (0..40).map(|_| post("a")).collect();
    let (mut refused, mut ended) = (0, 0);
    // With the store frozen, a write that was queued can only end in 503 or 504.
    while refused == 0
        && let Some(reply) = flood.join_next().await
    {
        refused += usize::from(reply.unwrap().status == 429);
        ended += 1;
    }
    assert_eq!(refused, 1, "none of {ended} was refused");
    assert_ne!(post("b").await.status, 429);
    site.etcd.resume().unwrap();
    flood.join_all().await;
    until(async || post("a").await.status == 201).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_the_quota_or_rate_that_each_project_has_met() {
    let site = Site::new().await;
    let api = site.server(&["--writes-per-second", "1", "--default-quotas", "router=0"]).await;
    api.create("a", "network", json!({})).await;
    until(async || api.post("a", "/v2.0/networks", json!({"network": {}})).await.status == 429)
        .await;
    api.create("admin", "network", json!({"project_id": "b"})).await;
    assert_eq!(api.post("b", "/v2.0/routers", json!({"router": {}})).await.status, 409);
    let status = api.get("admin", "/meshgate/v1/status").await.body;
    for (project, words) in [("a", "over 1 writes a second"), ("b", "['router']")] {
        let it = status["limited"].as_array().unwrap().iter().find(|it| it["project"] == project);
        assert!(it.unwrap()["reason"].as_str().unwrap().contains(words), "{status}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_admin_can_add_a_rule_to_the_default_group_of_a_project_that_never_wrote() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let groups = api.get("nova", "/v2.0/security-groups?project_id=new").await.body;
    let rule =
        json!({"security_group_id": groups["security_groups"][0]["id"], "direction": "ingress"});
    api.create("nova", "security_group_rule", rule).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_stands_for_its_query_too() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let host = json!({"hosts": [{"name": "h", "tunnel": "127.0.0.1:1", "role": "host"}]});
    api.post("admin", "/meshgate/v1/hosts", host).await;
    let network = api.create("a", "network", json!({})).await;
    api.create("admin", "port", json!({"network_id": network, "binding:host_id": "h"})).await;
    for (key, force, status) in
        [("1", false, 409), ("1", true, 422), ("2", true, 204), ("2", true, 204)]
    {
        let path = format!("/meshgate/v1/hosts/h?force={force}");
        let request = api.request("admin", Method::DELETE, &path).header("Idempotency-Key", key);
        assert_eq!(send(request).await.status, status);
    }
    until(async || site.audit().iter().any(|entry| entry["query"]["force"] == true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_comes_again_under_its_key_undoes_no_later_one() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let order = async |method, key: &str, body: &Value| {
        let request = api.request("admin", method, "/meshgate/v1/hosts");
        send(request.header("Idempotency-Key", key).json(body)).await
    };
    let host =
        |n| json!({"name": format!("h{n}"), "tunnel": format!("127.0.0.1:{n}"), "role": "host"});
    let enrolment = json!({"hosts": Value::from_iter((1..=50).map(host))});
    let first = order(Method::POST, "enrol", &enrolment).await;
    send(api.request("admin", Method::DELETE, "/meshgate/v1/hosts/h1")).await;
    assert_eq!(order(Method::POST, "enrol", &enrolment).await.body, first.body);
    for zone in ["old", "new", "old"] {
        let change = json!({"names": ["h2"], "zone": zone});
        assert_eq!(order(Method::PUT, zone, &change).await.status, 204);
    }
    let hosts = api.get("admin", "/meshgate/v1/hosts").await.body["hosts"].take();
    assert_eq!(hosts.as_array().unwrap().len(), 49);
    assert_eq!([&hosts[0]["name"], &hosts[0]["zone"]], ["h2", "new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_is_read_while_its_login_waits() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let body = json!({"networks": vec![json!({"name": "x".repeat(200)}); 100]});
    let post = |password| {
        let request = api.request("", Method::POST, "/v2.0/networks").json(&body);
        send(request.basic_auth("ann", Some(password)))
    };
    let round = async || {
        let replies = tokio::join!(post("no"), post("no"), post("pw"));
        [replies.0.status, replies.1.status, replies.2.status]
    };
    // A body that is not read gets no 504. That says only that the store was slow.
    let mut statuses = round().await;
    for _ in 0..5 {
        if statuses == [401, 401, 504] {
            statuses = round().await;
        }
    }
    assert_eq!(statuses, [401, 401, 201]);
}

#[tokio::test(flavor = "multi_thread")]
async fn octavias_paths_work_without_their_lbaas_too() {
    let site = Site::new().await;
    let request =
        site.server(&[]).await.request("admin", Method::PUT, "/load-balancer/v2.0/quotas/a");
    let reply = send(request.json(&json!({"quota": {"listener": 7}}))).await;
    assert_eq!(reply.body["quota"]["listener"], 7, "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lists_links_stay_in_the_service_that_was_asked() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    for project in ["a", "b"] {
        let request = api.request("admin", Method::PUT, &format!("/v2.0/lbaas/quotas/{project}"));
        assert!(send(request.json(&json!({"quota": {"listener": 7}}))).await.status < 300);
    }
    for root in ["/v2.0", "/load-balancer/v2", "/load-balancer/v2.0"] {
        let first = format!("{root}/lbaas/quotas?limit=1");
        let links = api.get("admin", &first).await.body["quotas_links"].take();
        let next = links[0]["href"].as_str().unwrap().trim_start_matches(&api.url);
        assert!(next.starts_with(&first), "{next}");
        assert_eq!(api.get("admin", next).await.body["quotas"].as_array().unwrap().len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_includes_the_copies_that_a_dead_server_has_left_stale() {
    use meshgate_model::{Change, Head, Id, ObjectRef, Outcome, TenantId, Transaction, Version};
    use meshgate_neutron::{Resource, state::GroupCopy};

    let site = Site::new().await;
    let (api, store) =
        (site.server(&[]).await, meshgate_store::Store::connect(&site.etcd.args()).await.unwrap());
    api.create("a", "network", json!({})).await;
    let awaited = async || {
        let reply = api.get("admin", "/meshgate/v1/wait?timeout_ms=0").await;
        serde_json::from_value::<meshgate_model::Revision>(reply.body["revision"].clone()).unwrap()
    };
    let (basis, deleted) =
        (awaited().await, ObjectRef { tenant: TenantId::of_project("a"), id: Id(999) });
    let copy = Resource::from(GroupCopy { source: deleted, ..GroupCopy::default() });
    let head =
        Head { version: Version::ZERO.next(basis.epoch()), project: "b".into(), ..Head::default() };
    let change = Change {
        tenant: TenantId::of_project("b"),
        head,
        records: vec![(Id(99), Some(copy.to_record()))],
    };
    let outcome =
        store.commit(&Transaction { basis, changes: vec![change], ..Transaction::default() }).await;
    let Outcome::Saved(stale_since) = outcome else { panic!("{outcome:?}") };
    assert!(awaited().await > stale_since);
}
