//! The URLs that a server makes up.

use reqwest::Method;
use serde_json::json;

use crate::site::*;

#[tokio::test(flavor = "multi_thread")]
async fn every_link_is_the_url_that_the_client_used() {
    let site = Site::new().await;
    let trusting = site.server(&["--trusted-proxies", "127.0.0.0/8"]).await;
    let wary = site.server(&[]).await;
    trusting.post("a", "/v2.0/networks", json!({"networks": [{}, {}]})).await;
    let everything = "X-Forwarded-Proto: https, http|X-Forwarded-Host: out, in|\
                      X-Forwarded-Port: 8443|X-Forwarded-Prefix: /networking/";
    for (api, headers, root) in [
        (&trusting, "X-Forwarded-For: 192.0.2.1", "https://cloud"),
        (&wary, "", "https://cloud"),
        (&wary, "X-Forwarded-Proto: http", "http://cloud"),
        (&trusting, "X-Forwarded-Proto: HTTPS|X-Forwarded-Port: 443", "https://cloud"),
        (
            &trusting,
            "Forwarded: for=a; Proto=https;host=\"[::1]:9\", proto=http",
            "https://[::1]:9",
        ),
        (&trusting, everything, "https://out:8443/networking"),
        (&wary, everything, "https://cloud"),
    ] {
        for (path, link) in [
            ("/", "/versions/0/links/0/href"),
            ("/v2.0/", "/resources/0/links/0/href"),
            ("/v2.0/networks?limit=1", "/networks_links/0/href"),
            ("/identity/v3", "/version/links/0/href"),
            ("/identity/v3/auth/tokens", "/token/catalog/0/endpoints/0/url"),
        ] {
            let request = api.request("a", Method::GET, path).header("X-Subject-Token", "a");
            let request = (headers.split('|').filter_map(|line| line.split_once(": ")))
                .fold(request.header("Host", "cloud"), |it, (name, value)| it.header(name, value));
            let body = send(request).await.body;
            let link = body.pointer(link).and_then(|link| link.as_str()).unwrap();
            let rest = link.strip_prefix(root).unwrap_or_else(|| panic!("{link} for {headers}"));
            assert!(["", "/v2.0", "/iden"].contains(&rest.get(..5).unwrap_or(rest)), "{link}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_is_plain_only_for_a_client_that_has_called_the_server_itself() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    let ask = || api.request("a", Method::GET, "/");
    let port = api.url.rsplit(':').next().unwrap();
    for (request, scheme) in [
        (ask(), "http:"),
        (ask().header("Host", format!("localhost:{port}")), "http:"),
        (ask().header("Host", format!("192.0.2.1:{port}")), "https:"),
        (ask().header("Host", "127.0.0.1:1"), "https:"),
        (ask().header("X-Forwarded-For", "192.0.2.1"), "https:"),
        (ask().version(reqwest::Version::HTTP_10), "https:"),
    ] {
        let link = &send(request).await.body["versions"][0]["links"][0]["href"];
        assert!(link.as_str().unwrap().starts_with(scheme), "{link}");
    }
}
