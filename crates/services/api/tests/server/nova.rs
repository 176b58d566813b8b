//! Saved events reach Nova although whole requests fail.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use axum::{
    Json, Router,
    http::StatusCode,
    response::{Html, IntoResponse, Redirect},
    routing::{get, post},
};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use uuid::Uuid;

use crate::site::*;

const NO_ANSWER: u16 = 0;

/// The store has an event for each of the servers 0 to 5, before an API server starts that has this Nova.
async fn send_six_deletions(nova: Router) -> impl Sized {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, nova).into_future());
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let network = api.create("a", "network", json!({})).await;
    for server in (0..6).map(Uuid::from_u128) {
        let port =
            json!({"network_id": network, "device_id": server, "device_owner": "compute:nova"});
        let path = format!("/v2.0/ports/{}", api.create("a", "port", port).await);
        assert_eq!(send(api.request("a", reqwest::Method::DELETE, &path)).await.status, 204);
    }
    let sender =
        site.server(&["--nova-url", &url, "--nova-auth", &site.file("nova", "token = 'x'")]).await;
    (sender, api, site)
}

/// Nova must hear of the last five servers.
/// `status` is given each request's number, and whether it names server 0.
async fn five_servers_get_their_event(status: fn(usize, bool) -> u16) {
    let seen = Arc::new(Mutex::new((0, BTreeSet::new())));
    let nova = seen.clone();
    let events = post(async move |Json(body): Json<Value>| {
        let server =
            |it: &Value| Uuid::try_parse(it["server_uuid"].as_str().unwrap()).unwrap().as_u128();
        let servers = Vec::from_iter(body["events"].as_array().unwrap().iter().map(server));
        let status = {
            let (requests, taken) = &mut *nova.lock();
            let status = status(*requests, servers.contains(&0));
            *requests += 1;
            taken.extend(servers.into_iter().filter(|_| status == 200));
            status
        };
        if status == NO_ANSWER {
            std::future::pending::<()>().await;
        }
        StatusCode::from_u16(status).unwrap()
    });
    let routes = Router::new().route("/os-server-external-events", events);
    let _running = send_six_deletions(routes).await;
    until(async || (1..6).all(|it| seen.lock().1.contains(&it))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_404_for_a_whole_request_makes_no_event_obsolete() {
    five_servers_get_their_event(|request, _| if request == 0 { 404 } else { 200 }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_in_a_dead_cell_holds_back_no_others_event() {
    five_servers_get_their_event(|_, is_hit| if is_hit { 500 } else { 200 }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_requests_hang_holds_back_no_others_event() {
    five_servers_get_their_event(|_, is_hit| if is_hit { NO_ANSWER } else { 200 }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_requests_a_proxy_gives_up_holds_back_no_others_event() {
    five_servers_get_their_event(|_, is_hit| if is_hit { 504 } else { 200 }).await;
}

/// No host reports these servers' ports. Nova says 404 of each, because the account lacks a role.
#[tokio::test(flavor = "multi_thread")]
async fn a_404_makes_no_deletion_obsolete_while_nova_hides_servers_from_the_account() {
    let tries = Arc::new(Mutex::new(BTreeMap::<String, usize>::new()));
    let seen = tries.clone();
    let events = post(async move |Json(mut body): Json<Value>| {
        for event in body["events"].as_array_mut().unwrap() {
            *seen.lock().entry(event["server_uuid"].to_string()).or_default() += 1;
            event["code"] = 404.into();
        }
        (StatusCode::MULTI_STATUS, Json(body))
    });
    let routes = Router::new()
        .route("/os-server-external-events", events)
        .route("/os-aggregates", get(async || StatusCode::FORBIDDEN));
    let _running = send_six_deletions(routes).await;
    until(async || tries.lock().values().filter(|&&it| it >= 3).count() == 6).await;
}

/// A proxy has a page for the time that Nova is away. It serves that `text` in Nova's place, or else redirects.
async fn a_status_page_takes_no_event(text: Option<&'static str>) {
    let seen = Arc::new(Mutex::new((0, BTreeSet::new(), 0)));
    let (nova, page) = (seen.clone(), seen.clone());
    let events = post(async move |Json(body): Json<Value>| {
        let (requests, taken, _) = &mut *nova.lock();
        *requests += 1;
        match (*requests, text) {
            (1, None) => Redirect::to("/page").into_response(),
            (1, Some(text)) => Html(text).into_response(),
            _ => {
                let events = body["events"].as_array().unwrap().iter();
                taken.extend(events.map(|it| it["server_uuid"].to_string()));
                Json(body).into_response()
            }
        }
    });
    let routes = Router::new()
        .route("/os-server-external-events", events)
        .route("/page", get(async move || page.lock().2 += 1));
    let _running = send_six_deletions(routes).await;
    until(async || seen.lock().1.len() == 6).await;
    assert_eq!(seen.lock().2, 0, "the page has got the token");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_redirect_to_a_status_page_gets_neither_an_event_nor_the_token() {
    a_status_page_takes_no_event(None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_status_page_in_novas_place_takes_no_event() {
    a_status_page_takes_no_event(Some("Back soon")).await;
    a_status_page_takes_no_event(Some(r#"{"status": "maintenance"}"#)).await;
}
