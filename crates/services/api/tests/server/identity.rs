//! Logging in, roles, another Keystone, and the audit log.

use std::time::{Duration, Instant};

use reqwest::Method;
use serde_json::{Value, json};
use tokio::{task::JoinSet, time::sleep};

use crate::site::*;

async fn log_in(api: &Api, password: &str, project: &str) -> Reply {
    let user = json!({"name": "ann", "password": password});
    let identity = json!({"methods": ["password"], "password": {"user": user}});
    let auth = json!({"identity": identity, "scope": {"project": {"name": project}}});
    api.post("", "/identity/v3/auth/tokens", json!({"auth": auth})).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_port_on_a_tenants_network_is_a_services_own_and_not_the_operators() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let port = json!({"port": {"network_id": api.create("a", "network", json!({})).await}});
    for (token, project) in [("nova", "service"), ("admin", "a")] {
        let made = api.post(token, "/v2.0/ports", port.clone()).await;
        assert_eq!(made.body["port"]["project_id"], project, "{made:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_from_one_server_works_on_another_and_roles_hold() {
    let site = Site::new().await;
    let [here, there] = [site.server(&[]).await, site.server(&[]).await];
    assert_eq!(log_in(&here, "wrong", "red").await.status, 401);
    assert_eq!(log_in(&here, "pw", "admin").await.status, 401);
    let session = log_in(&here, "pw", "red").await;
    assert_eq!(session.body["token"]["catalog"][0]["endpoints"][0]["url"], here.url);
    let token = session.headers["x-subject-token"].to_str().unwrap();
    let path = format!("/v2.0/networks/{}", there.create(token, "network", json!({})).await);

    assert_eq!(there.get("reader", &path).await.body["network"]["project_id"], "a");
    assert_eq!(send(there.request("reader", Method::DELETE, &path)).await.status, 403);
    assert_eq!(there.get(token, "/meshgate/v1/hosts").await.status, 403);
    assert_eq!(there.get(&token[1..], &path).await.status, 401);
    let basic =
        |password| send(there.request("", Method::GET, &path).basic_auth("ann", Some(password)));
    assert_eq!([basic("pw").await.status, basic("no").await.status], [200, 401]);
    assert_eq!(there.get(token, "/identity/v3/projects/admin").await.status, 403);
}

/// The first server's own small Keystone stands in for the operator's.
#[tokio::test(flavor = "multi_thread")]
async fn unknown_tokens_are_checked_at_keystone() {
    let site = Site::new().await;
    let keystone = format!("{}/identity/v3", site.server(&[]).await.url);
    let nobody = site.file("nobody", "");
    let api = site.server(&["--users", &nobody, "--keystone-url", &keystone]).await;
    let path = format!("/v2.0/networks/{}", api.create("a", "network", json!({})).await);
    assert_eq!(send(api.request("reader", Method::DELETE, &path)).await.status, 403);
    assert_eq!(api.get("forged", &path).await.status, 401);

    let cut_off = site.server(&["--keystone-url", "http://127.0.0.1:1"]).await;
    assert_eq!(cut_off.get("forged", &path).await.status, 503);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_service_places_ports_but_only_an_operator_uses_the_fleet() {
    let site = Site::new().await;
    let keystone = site.server(&[]).await;
    let (nobody, url) = (site.file("nobody", ""), format!("{}/identity/v3", keystone.url));
    let behind = site.server(&["--users", &nobody, "--keystone-url", &url]).await;
    // At Keystone, `admin` is a role that Nova has too.
    for (api, token, status) in [
        (&keystone, "admin", 200),
        (&keystone, "nova", 403),
        (&behind, "admin", 403),
        (&behind, "nova", 403),
    ] {
        assert_eq!(api.get(token, "/meshgate/v1/hosts").await.status, status, "{token}");
        api.create(token, "network", json!({"project_id": "a"})).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn guessing_is_slow_and_does_not_keep_the_user_out() {
    let site = Site::new().await;
    let hash = meshgate_api::hash_password("pw").unwrap();
    let users = format!(
        "user = [{{name='ann', password_hash='{hash}', project='red', roles=['member']}}, \
         {{name='root', project='admin', roles=['operator'], token='admin'}}]"
    );
    let users = site.file("hashed", &users);
    let api = site.server(&["--users", &users, "--trusted-proxies", "127.0.0.1/32"]).await;
    let attempt = |password: &str, source: &str| {
        let request =
            api.request("", Method::GET, "/v2.0/networks").basic_auth("ann", Some(password));
        send(request.header("X-Forwarded-For", format!("10.9.9.9, {source}")))
    };
    assert_eq!(log_in(&api, &hash, "red").await.status, 401);
    assert_eq!(log_in(&api, "pw", "red").await.status, 201);

    let began = Instant::now();
    let mut guesses: JoinSet<_> = (0..20).map(|n| attempt(&format!("{n}"), "192.0.2.1")).collect();
    assert_eq!(guesses.join_next().await.unwrap().unwrap().status, 401);
    assert_eq!(attempt("pw", "192.0.2.2").await.status, 200);
    assert_eq!(attempt("pw", "192.0.2.1").await.status, 200);
    assert!(guesses.join_all().await.iter().all(|reply| reply.status == 401));
    assert!(began.elapsed() >= Duration::from_secs(2));
    let failed = |entry: &Value| entry["event"] == "login_failed" && entry["source"] == "192.0.2.1";
    until(async || site.audit().into_iter().filter(failed).count() == 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_log_names_who_wrote_captured_or_was_turned_away() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let network = api.create("a", "network", json!({})).await;
    let capture = json!({"query": "capture", "port": network});
    api.post("admin", "/meshgate/v1/hosts/h/query", capture.clone()).await;
    api.post("reader", "/v2.0/networks", json!({})).await;
    api.get("secret-guess", "/v2.0/networks").await;
    log_in(&api, "secret-guess", "red").await;
    // A client that hangs up is logged all the same, if its write was taken.
    let hung_up = |entry: &Value| entry["user"] == "bob";
    let post = "POST /v2.0/networks HTTP/1.1\r\nX-Auth-Token: b\r\nContent-Length: 14\r\n\r\n{\"network\":{}}";
    until(async || {
        site.etcd.pause().unwrap();
        let stream = api.raw(post).await;
        sleep(Duration::from_millis(100)).await;
        drop(stream);
        sleep(Duration::from_millis(100)).await;
        site.etcd.resume().unwrap();
        sleep(Duration::from_millis(300)).await;
        site.audit().iter().any(hung_up)
    })
    .await;

    let log = site.audit();
    let expected = [
        json!({"event": "write", "user": "ann", "project": "a", "status": 201, "created": network}),
        json!({"event": "query", "user": "root", "path": "/meshgate/v1/hosts/h/query", "query": capture}),
        json!({"event": "denied", "user": "rex", "method": "POST"}),
        json!({"event": "login_failed", "user": null, "source": "127.0.0.1"}),
        json!({"event": "login_failed", "user": "ann"}),
    ];
    for (entry, expected) in log.iter().zip(expected) {
        assert!(
            expected.as_object().unwrap().iter().all(|(key, value)| entry[key] == *value),
            "{entry}"
        );
    }
    assert!(log.len() > 5 && !json!(log).to_string().contains("secret-guess"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_log_names_what_was_made_however_it_was_asked_for() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    api.post("a", "/v2.0/networks?fields=name", json!({"network": {}})).await;
    api.post("a", "/v2.0/networks", json!({"networks": [{}, {}]})).await;
    let tags = Vec::from_iter((0..50).map(|n| format!("{n}{}", "\u{20ac}".repeat(250))));
    api.create("a", "network", json!({"tags": tags})).await;
    let host = json!({"name": "newcomer", "tunnel": "127.9.9.9:6081", "role": "gateway"});
    api.post("admin", "/meshgate/v1/hosts", json!({"hosts": [host]})).await;
    until(async || site.audit().len() == 4).await;

    let (log, made) = (json!(site.audit()).to_string(), api.get("a", "/v2.0/networks").await);
    let ids = made.body["networks"].as_array().unwrap().iter().filter_map(|it| it["id"].as_str());
    assert_eq!(ids.filter(|id| log.contains(id)).count(), 4, "{log}");
    assert!(log.contains("newcomer"), "{log}");
    assert!(!log.contains(r#""created":["#), "that field has always held one id: {log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_password_alone_does_not_make_a_token() {
    use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
    let sign = |key: &[u8], text: &[u8]| {
        ring::hmac::sign(&ring::hmac::Key::new(ring::hmac::HMAC_SHA256, key), text)
    };
    // Its users file has no `token_secret`. Such tokens would be guesses that nothing slows.
    let site = Site::new().await;
    let (api, claim) = (site.server(&[]).await, br#"["ann","a",4000000000]"#);
    let tag = sign(sign(b"", b"pw").as_ref(), claim);
    let token = format!("{}.{}", BASE64.encode(claim), BASE64.encode(tag));
    let paths = [
        "/v2.0/networks",
        "/identity/v3/projects",
        "/identity/v3/projects/a",
        "/identity/v3/auth/tokens",
    ];
    for path in paths {
        assert_eq!(api.get(&token, path).await.status, 401);
    }
    until(async || site.audit().len() == paths.len()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_wrong_tokens_hides_no_wrong_password() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let mut flood: JoinSet<()> = (0..4)
        .map(|_| api.clone())
        .map(|api| async move {
            for _ in 0..100_000 {
                api.get("wrong", "/v2.0/networks").await;
            }
        })
        .collect();
    until(async || site.audit().len() >= 1000).await;
    for _ in 0..10 {
        log_in(&api, "wrong", "red").await;
    }
    flood.shutdown().await;
    until(async || site.audit().iter().filter(|entry| entry["user"] == "ann").count() == 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_made_up_names_hides_no_guess_at_a_real_one() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let guess = async |api: &Api, name: String| {
        send(api.request("", Method::GET, "/v2.0/networks").basic_auth(name, Some("no"))).await;
    };
    let mut flood: JoinSet<()> = (0..100)
        .map(|number| (api.clone(), number))
        .map(|(api, number)| async move {
            for _ in 0..1000 {
                guess(&api, format!("\u{9b}31m\u{202e}{number}")).await;
            }
        })
        .collect();
    until(async || site.audit().len() >= 1200).await;
    for _ in 0..10 {
        guess(&api, "ann".into()).await;
    }
    flood.shutdown().await;
    until(async || site.audit().iter().filter(|entry| entry["user"] == "ann").count() == 10).await;
    // Nor does a name command the terminal of whoever reads the log.
    let log = std::fs::read_to_string(site.dir.path().join("audit")).unwrap();
    assert!(log.is_ascii() && site.audit()[0]["user"].as_str().unwrap().starts_with('\u{9b}'));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_log_is_rotated_by_renaming_it() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let (log, rotated) = (site.dir.path().join("audit"), site.dir.path().join("audit.1"));
    std::fs::rename(&log, rotated).unwrap();
    let network = api.create("a", "network", json!({})).await;
    until(async || log.exists() && json!(site.audit()).to_string().contains(&network)).await;
    // Copying and cutting loses what is written in between, and so does compressing at once.
    let shipped = include_str!("../../../../../deploy/logrotate");
    assert!(!shipped.contains("copytruncate") && shipped.contains("delaycompress"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_log_names_what_was_deleted_however_the_path_is_spelled() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let network = api.create("a", "network", json!({})).await;
    let path = format!("/v2.0{}networks/{network}", "/".repeat(300));
    if send(api.request("a", Method::DELETE, &path)).await.status == 204 {
        let deletion = || site.audit().into_iter().find(|entry| entry["method"] == "DELETE");
        until(async || deletion().is_some()).await;
        assert!(deletion().unwrap().to_string().contains(&network));
    }
    let escaped = |text: &str| text.bytes().map(|byte| format!("%{byte:02x}")).collect::<String>();
    let path = ["floatingips", &network, "port_forwardings", &network];
    let spelled = format!("/v2.0/{}", path.map(escaped).join("/"));
    send(api.request("a", Method::DELETE, &spelled)).await;
    let plain = format!("/v2.0/{}", path.join("/"));
    until(async || site.audit().iter().any(|entry| entry["path"] == plain)).await;
    // Routes take an id in capitals, and without its hyphens.
    let network = api.create("a", "network", json!({})).await;
    let spelled = format!("/v2.0/networks/{}.json", network.replace('-', "").to_uppercase());
    assert_eq!(send(api.request("a", Method::DELETE, &spelled)).await.status, 204);
    let plain = format!("/v2.0/networks/{network}.json");
    until(async || site.audit().iter().any(|entry| entry["path"] == plain)).await;
}
