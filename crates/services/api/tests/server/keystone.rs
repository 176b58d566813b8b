//! Every sort of token that an operator's Keystone gives out. `make neutron` tries them on a real one.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::{
    Json, Router,
    extract::{RawQuery, State},
    http::{HeaderMap, StatusCode},
    routing::get,
};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::{net::TcpListener, task::JoinSet};

use crate::site::*;

fn token(name: &str) -> Option<Value> {
    let mut token = json!({"expires_at": "2999-01-01T00:00:00Z", "project": {"id": "a"},
        "roles": [{"name": "member"}], "user": {"name": name}});
    match name {
        "member" | "late" | "late-error" | "revoked" | "slow" | "stuck" | "trust" => {}
        "expired" => token["expires_at"] = json!("2020-01-01T00:00:00Z"),
        "service" | "system" => token["roles"] = json!([{"name": "admin"}, {"name": name}]),
        "creator" => token["roles"] = json!([{"name": name}]),
        "restricted" => {
            let rule = json!({"service": "network", "method": "GET", "path": "/v2.0/networks"});
            token["application_credential"] = json!({"access_rules": [rule]});
        }
        "network" | "load-balancer" => {
            let rule = json!({"service": name, "method": "GET", "path": "/**"});
            token["application_credential"] = json!({"access_rules": [rule]});
        }
        _ => return None,
    }
    if name == "system" {
        token["project"] = Value::Null;
    }
    Some(token)
}

/// Answers as Keystone does.
async fn validate(
    State(calls): State<Arc<AtomicUsize>>,
    RawQuery(query): RawQuery,
    headers: HeaderMap,
) -> Result<Json<Value>, StatusCode> {
    let is_first = calls.fetch_add(1, Ordering::Relaxed) == 0;
    let [asker, subject] =
        ["X-Auth-Token", "X-Subject-Token"].map(|it| headers[it].to_str().unwrap());
    token(asker).filter(|_| asker != "expired").ok_or(StatusCode::UNAUTHORIZED)?;
    if subject == "trust" && asker != "service" {
        return Err(StatusCode::FORBIDDEN);
    }
    let is_hidden = match subject {
        "expired" => !query.unwrap().contains("allow_expired=1"),
        "restricted" => !headers.contains_key("OpenStack-Identity-Access-Rules"),
        "revoked" => !is_first,
        _ => false,
    };
    if subject == "stuck" && is_first {
        std::future::pending::<()>().await;
    }
    if subject.starts_with("late") {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let is_outage = subject == "late-error";
        return Err(if is_outage { StatusCode::BAD_GATEWAY } else { StatusCode::NOT_FOUND });
    }
    if subject == "slow" {
        tokio::time::sleep(Duration::from_secs(6)).await;
    }
    Ok(Json(json!({"token": token(subject).filter(|_| !is_hidden).ok_or(StatusCode::NOT_FOUND)?})))
}

async fn behind_keystone(site: &Site) -> (Api, Arc<AtomicUsize>) {
    let (listener, calls) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::default());
    let url = format!("http://{}/v3", listener.local_addr().unwrap());
    let routes =
        Router::new().route("/v3/auth/tokens", get(validate)).with_state(Arc::clone(&calls));
    tokio::spawn(axum::serve(listener, routes).into_future());
    let account = site.file("account", "token = 'service'");
    (site.server(&["--keystone-url", &url, "--keystone-auth", &account]).await, calls)
}

#[tokio::test(flavor = "multi_thread")]
async fn tokens_are_accepted_as_by_keystones_middleware() {
    let site = Site::new().await;
    let (api, _) = behind_keystone(&site).await;
    // The user's token, the service's, and the status of a GET and of a POST.
    for (user, service, expected) in [
        ("member", "", [200, 201]),
        ("member", "service", [200, 201]),
        ("member", "forged", [401, 401]),
        ("expired", "service", [200, 201]),
        ("expired", "", [401, 401]),
        ("expired", "member", [401, 401]),
        ("forged", "service", [401, 401]),
        ("restricted", "", [200, 401]),
        ("restricted", "member", [401, 401]),
        ("restricted", "service", [200, 201]),
        ("trust", "", [200, 201]),
        ("system", "", [200, 403]),
        ("creator", "", [200, 403]),
    ] {
        for (method, status) in [Method::GET, Method::POST].into_iter().zip(expected) {
            let request = api.request(user, method, "/v2.0/networks");
            let request = request.header("X-Service-Token", service).json(&json!({"network": {}}));
            let reply = send(request).await;
            assert_eq!(reply.status, status, "{user} with {service:?}");
            assert_eq!(reply.headers.contains_key("WWW-Authenticate"), status == 401);
        }
    }
    for (user, kind) in
        [("system", "networks"), ("creator", "networks"), ("system", "security_groups")]
    {
        assert_eq!(api.get(user, &format!("/v2.0/{kind}")).await.body, json!({kind: []}));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_keystone_delays_requests_and_is_asked_once() {
    let site = Site::new().await;
    let (api, calls) = behind_keystone(&site).await;
    // Before its first answer, it looks like one whose worker is stuck.
    for expected in [2, 1] {
        let requests: JoinSet<_> = (0..50)
            .map(|_| {
                api.request("slow", Method::POST, "/v2.0/networks").json(&json!({"network": {}}))
            })
            .map(send)
            .collect();
        assert!(requests.join_all().await.iter().all(|reply| reply.status == 201));
        assert_eq!(calls.swap(0, Ordering::Relaxed), expected);
        // Until the second call has ended, and its answer is too old.
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_credential_for_networks_or_for_load_balancers_does_not_work_for_the_other() {
    let site = Site::new().await;
    let (api, _) = behind_keystone(&site).await;
    for (path, expected) in [
        ("/v2.0/networks", [200, 401]),
        ("/load-balancer/v2/lbaas/pools", [401, 200]),
        ("/v2.0/lbaas/pools", [401, 200]),
        ("/v2.0//%6cbaas/pools", [401, 200]),
    ] {
        let statuses =
            [api.get("network", path).await.status, api.get("load-balancer", path).await.status];
        assert_eq!(statuses, expected, "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_stuck_check_holds_up_only_its_own_request() {
    let site = Site::new().await;
    let (api, calls) = behind_keystone(&site).await;
    let ask = |_| tokio::spawn(api.request("stuck", Method::GET, "/v2.0/networks").send());
    let requests = Vec::from_iter((0..40).map(ask));
    until(async || calls.load(Ordering::Relaxed) > 0).await;
    let other = tokio::spawn(send(api.request("member", Method::GET, "/v2.0/networks")));
    until(async || other.is_finished()).await;
    assert_eq!(other.await.unwrap().status, 200);
    until(async || requests.iter().filter(|it| it.is_finished()).count() >= 39).await;
    for request in requests.into_iter().filter(|it| it.is_finished()) {
        assert_eq!(request.await.unwrap().unwrap().status(), 200);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_token_is_refused_after_three_seconds() {
    let site = Site::new().await;
    let (api, _) = behind_keystone(&site).await;
    assert_eq!(api.get("revoked", "/v2.0/networks").await.status, 200);
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(api.get("revoked", "/v2.0/networks").await.status, 401);
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_wait_for_one_check_share_its_refusal_or_its_failure() {
    let site = Site::new().await;
    let (api, calls) = behind_keystone(&site).await;
    for (token, status) in [("late", 401), ("late-error", 503)] {
        let ask = |_| send(api.request(token, Method::GET, "/v2.0/networks"));
        let replies = JoinSet::from_iter((0..10).map(ask)).join_all().await;
        assert!(replies.iter().all(|reply| reply.status == status));
        assert!(calls.swap(0, Ordering::Relaxed) < 5);
    }
}
