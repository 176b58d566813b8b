//! What one caller can take of a server's memory, connections and time.

use reqwest::Method;
use serde_json::{Value, json};
use tokio::{io::AsyncReadExt, net::TcpStream};

use crate::site::*;

/// So many networks with 12 KiB of tags each. Each tag is six times as long in JSON if `escaped`.
async fn add_tagged(api: &Api, project: &str, count: usize, escaped: bool) {
    let fill = if escaped { "\u{1}" } else { "x" }.repeat(250);
    let tags: Vec<_> = (0..50).map(|n| format!("{n}{fill}")).collect();
    let networks = vec![json!({"tags": tags, "project_id": project}); 50];
    for _ in 0..count / networks.len() {
        let made =
            api.post("admin", "/v2.0/networks?fields=id", json!({"networks": networks})).await;
        assert_eq!(made.status, 201, "{made:?}");
    }
}

async fn status_of(stream: &mut TcpStream) -> String {
    let mut head = [0; 12];
    stream.read_exact(&mut head).await.unwrap();
    String::from_utf8_lossy(&head[9..]).into()
}

/// Reads all that there is. Returns only if the server has closed the connection.
async fn bytes_until_closed(mut stream: TcpStream) -> usize {
    let mut all = Vec::new();
    let _ = stream.read_to_end(&mut all).await;
    all.len()
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_replies_count_against_their_project_until_their_connections_are_closed() {
    let site = Site::new().await;
    let api = site.server(&["--client-memory-mib", "40", "--reply-timeout-s", "5"]).await;
    add_tagged(&api, "a", 900, false).await;
    add_tagged(&api, "b", 50, false).await;
    let (mut unread, list) =
        (Vec::new(), "GET /v2.0/networks HTTP/1.1\r\nX-Auth-Token: reader\r\n\r\n");
    // Each list has 11 MiB, and a project may hold as much as is free.
    while let mut stream = api.raw(list).await
        && status_of(&mut stream).await == "200"
    {
        unread.push(stream);
        assert!(unread.len() < 10);
    }
    assert_eq!(api.get("b", "/v2.0/networks").await.status, 200);
    assert_eq!(api.get("admin", "/v2.0/networks").await.status, 200);
    api.create("a", "network", json!({})).await;

    until(async || api.get("a", "/v2.0/networks").await.status == 200).await;
    assert!(bytes_until_closed(unread.remove(0)).await < 10 << 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_ends_at_64_mib_with_a_link_to_the_rest() {
    let site = Site::new().await;
    let api = site.server(&[]).await;
    add_tagged(&api, "a", 1000, true).await;
    let first = api.get("a", "/v2.0/networks").await.body;
    let next = first["networks_links"][0]["href"].as_str().unwrap();
    let rest = api.get("a", next.strip_prefix(&api.url).unwrap()).await.body;
    let [first, rest] = [first, rest].map(|page| page["networks"].as_array().unwrap().len());
    assert_eq!((first + rest, rest > 0), (1000, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_server_closes_the_connections_of_whoever_has_the_most() {
    let site = Site::new().await;
    let api = site.server(&["--max-connections", "32"]).await;
    let get = |token| format!("GET /v2.0/ports HTTP/1.1\r\nX-Auth-Token: {token}\r\n\r\n");
    let mut oldest = api.raw(&get("b")).await;
    assert_eq!(status_of(&mut oldest).await, "200");
    // One that sends nothing, one that never ends its headers, and one that logs in and stays.
    for greeting in ["", "GET / HTTP/1.1\r\nX-Slow: ", &get("a")] {
        let mut crowd = Vec::new();
        for _ in 0..100 {
            crowd.push(api.raw(greeting).await);
            if let Some(stream) = crowd.last_mut().filter(|_| greeting.ends_with('\n')) {
                assert_eq!(status_of(stream).await, "200");
            }
        }
        bytes_until_closed(crowd.remove(0)).await;
        assert_eq!(status_of(&mut api.raw(&get("admin")).await).await, "200");
    }
    let closing = "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";
    tokio::io::AsyncWriteExt::write_all(&mut oldest, closing.as_bytes()).await.unwrap();
    let mut rest = String::new();
    oldest.read_to_string(&mut rest).await.unwrap();
    assert!(rest.contains("versions"), "{rest}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_counts_by_what_it_takes_once_parsed() {
    let site = Site::new().await;
    let api = site.server(&["--client-memory-mib", "16"]).await;
    for (objects, status) in [(100, 400), (50_000, 429), (500_000, 413)] {
        let body: Value = json!({"x": vec![json!({"a": 0}); objects]});
        let reply = send(api.request("a", Method::POST, "/v2.0/networks").json(&body)).await;
        assert_eq!(reply.status, status, "{reply:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_reply_cannot_take_more_than_it_leaves_free() {
    let site = Site::new().await;
    let api = site.server(&["--client-memory-mib", "16"]).await;
    add_tagged(&api, "a", 900, false).await;
    add_tagged(&api, "b", 450, false).await;
    // The first list has 11 MiB, and the second 5.5.
    let mut unread = api.raw("GET /v2.0/networks HTTP/1.1\r\nX-Auth-Token: a\r\n\r\n").await;
    status_of(&mut unread).await;
    assert_eq!(api.get("b", "/v2.0/networks").await.status, 200);
}
