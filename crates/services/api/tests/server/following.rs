//! Following one request: its id, its phases, and its line in the audit log.

use reqwest::Method;
use serde_json::json;

use crate::site::*;

const NOVAS: &str = "req-0f5e1c52-7a3b-4d0e-9c66-1b2a3c4d5e6f";

fn id(reply: &Reply) -> &str {
    reply.headers["X-OpenStack-Request-ID"].to_str().unwrap()
}

fn phases(reply: &Reply) -> Vec<(&str, f64)> {
    let entries = reply.headers.get("Server-Timing").map(|it| it.to_str().unwrap().split(", "));
    let entries = entries.into_iter().flatten().map(|it| it.split_once(";dur=").unwrap());
    entries.map(|(name, ms)| (name, ms.parse().unwrap())).collect()
}

fn names(reply: &Reply) -> Vec<&str> {
    phases(reply).into_iter().map(|it| it.0).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_logged_with_its_id_its_callers_and_its_duration() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let request = api.request("a", Method::POST, "/v2.0/networks").json(&json!({"network": {}}));
    let reply = send(request.header("X-OpenStack-Request-ID", NOVAS)).await;
    assert_eq!(names(&reply), ["receive", "queue", "store", "answer"]);

    until(async || !site.audit().is_empty()).await;
    let entry = &site.audit()[0];
    assert_ne!(id(&reply), NOVAS);
    assert_eq!([&entry["request_id"], &entry["global_request_id"]], [id(&reply), NOVAS]);
    let until_saved: f64 = phases(&reply)[..3].iter().map(|it| it.1).sum();
    assert!(until_saved > 0.0 && entry["duration_ms"].as_f64().unwrap() >= until_saved, "{entry}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_reply_has_an_id_of_its_own_and_a_strangers_has_no_timings() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let replies = [
        api.get("a", "/v2.0/networks").await,
        api.get("wrong", "/v2.0/networks").await,
        api.get("a", "/nowhere").await,
        api.post("a", "/", json!({})).await,
    ];
    assert_eq!(replies.each_ref().map(|it| it.status), [200, 401, 404, 405]);
    assert_eq!(std::collections::BTreeSet::from_iter(replies.iter().map(id)).len(), 4);
    assert_eq!(names(&replies[0]), ["receive", "store", "answer"]);
    assert_eq!(names(&replies[1]), [""; 0]);
}
