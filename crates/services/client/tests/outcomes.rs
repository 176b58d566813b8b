//! What `settle` concludes from a scripted server.
#![expect(clippy::unwrap_used, reason = "test helpers")]

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::HeaderMap;
use meshgate_client::{Client, Outcome, Request, StatusCode, Transport};
use meshgate_pki::{Authority, Secret, client_config_trusting};

fn transport() -> Transport {
    let ca_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&ca_file, Authority::fleet(&Secret::new("test")).unwrap().pem()).unwrap();
    Transport::new(client_config_trusting(ca_file.path()).unwrap())
}

/// Settles a write against a server that gives `statuses` in turn, and then the last for ever.
async fn settle(statuses: &'static [u16], patience: Duration) -> Outcome {
    let keys = Arc::new(Mutex::new(Vec::new()));
    let seen = keys.clone();
    let server = axum::Router::new().fallback(async move |headers: HeaderMap| {
        let mut seen = seen.lock().unwrap();
        seen.push(headers["idempotency-key"].clone());
        StatusCode::from_u16(statuses[seen.len().min(statuses.len()) - 1]).unwrap()
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, server).into_future());

    let outcome =
        Client::new(transport(), vec![url], "").settle(0, &Request::delete("/x"), patience).await;
    assert!(keys.lock().unwrap().windows(2).all(|pair| pair[0] == pair[1]), "one write, one key");
    outcome
}

#[tokio::test]
async fn a_final_answer_ends_all_doubt() {
    let patience = Duration::from_secs(60);
    assert!(matches!(settle(&[504, 503, 429, 204], patience).await, Outcome::Saved(_)));
    assert!(matches!(settle(&[504, 409, 204], patience).await, Outcome::Refused(_)));
}

#[tokio::test]
async fn a_refused_retry_does_not_settle_an_unknown_write() {
    let patience = Duration::from_millis(200);
    assert!(matches!(settle(&[503], patience).await, Outcome::Refused(_)));
    assert!(matches!(settle(&[504, 503], patience).await, Outcome::Unknown(_)));
}

#[tokio::test]
async fn only_a_request_that_never_left_is_refused() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (transport, write) = (transport(), Request::delete("/x"));
    let send = || transport.send(&url, None, &write, Duration::from_secs(60));
    let hang_up = async { listener.accept().await.unwrap().0.readable().await.unwrap() };
    assert!(matches!(tokio::join!(send(), hang_up).0, Outcome::Unknown(_)));
    drop(listener);
    let Outcome::Refused(reply) = send().await else { panic!("nothing was sent") };
    assert_eq!(reply.status, StatusCode::SERVICE_UNAVAILABLE);
}

#[tokio::test]
async fn a_refusal_of_one_attempt_does_not_settle_an_unknown_write() {
    for statuses in [&[504, 401], &[504, 408], &[504, 413]] {
        let outcome = settle(statuses, Duration::from_millis(200)).await;
        assert!(matches!(outcome, Outcome::Unknown(_)), "{statuses:?}: {outcome:?}");
    }
}
