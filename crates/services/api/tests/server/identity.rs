//! Logging in, roles, and another Keystone.

use reqwest::Method;
use serde_json::json;

use crate::site::*;

async fn log_in(api: &Api, password: &str, project: &str) -> Reply {
    let user = json!({"name": "ann", "password": password});
    let identity = json!({"methods": ["password"], "password": {"user": user}});
    let auth = json!({"identity": identity, "scope": {"project": {"name": project}}});
    api.post("", "/identity/v3/auth/tokens", json!({"auth": auth})).await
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
    assert_eq!(there.get(token, "/identity/v3/projects/admin").await.status, 404);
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
