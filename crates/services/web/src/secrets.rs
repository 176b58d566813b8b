//! Gets a proxy's keys from an API server, which gives a host only those of its own ports.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, anyhow, bail};
use futures_util::{StreamExt, stream::FuturesUnordered};
use http_body_util::{BodyExt, Limited};
use meshgate_model::{ObjectRef, proxy::SecretRef};
use meshgate_pki::{CONTROL_NAME, Credentials};
use meshgate_wire::proxy::{
    metadata::{ASK_ANOTHER_HEADER, PORT_HEADER},
    secrets::{self, MAX_BYTES, SECRET_HEADER},
};
use tokio::time::sleep;

/// A server that has not answered by then is not waited for before the next is asked too.
const PATIENCE: Duration = Duration::from_millis(200);
const REQUEST_TIME: Duration = Duration::from_secs(10);

/// The pauses before each round of the API servers. A host may hear of a port before they do,
/// and a failure shows to the tenant as an error, which a server's restart must not cause.
const ROUND_PAUSES_MS: [u64; 10] = [0, 5, 20, 100, 400, 1_000, 2_000, 2_000, 2_000, 2_000];

pub struct Secrets {
    servers: Vec<(reqwest::Client, String)>,
}

enum Outcome {
    Pem(Vec<u8>),
    /// No other server would do better.
    Refused(String),
    Failed(anyhow::Error),
}

impl Secrets {
    pub fn new(addresses: &[SocketAddr], credentials: &Credentials) -> anyhow::Result<Self> {
        let server = |&address: &SocketAddr| {
            let client = reqwest::Client::builder()
                .use_preconfigured_tls(Arc::unwrap_or_clone(credentials.client_config()))
                .resolve(CONTROL_NAME, address)
                .no_proxy()
                .redirect(reqwest::redirect::Policy::none())
                .timeout(REQUEST_TIME)
                .http2_prior_knowledge()
                .http2_keep_alive_interval(Duration::from_millis(500))
                .http2_keep_alive_timeout(Duration::from_secs(2));
            Ok((client.build()?, format!("https://{CONTROL_NAME}:{}/", address.port())))
        };
        Ok(Self { servers: addresses.iter().map(server).collect::<anyhow::Result<_>>()? })
    }

    pub async fn get(&self, port: ObjectRef, secret: SecretRef) -> anyhow::Result<Vec<u8>> {
        let count = self.servers.len();
        let mut last = anyhow!("the operator has given `meshgate web` no --metadata-servers");
        for pause in ROUND_PAUSES_MS.into_iter().take_while(|_| count > 0) {
            sleep(Duration::from_millis(pause)).await;
            let first = rand::random_range(0..count);
            let mut unasked = self.servers.iter().cycle().skip(first).take(count);
            let mut asked = FuturesUnordered::new();
            loop {
                asked.extend(unasked.next().map(|it| ask(it, port, secret)));
                let outcome = tokio::select! {
                    outcome = asked.next() => outcome,
                    () = sleep(PATIENCE) => continue,
                };
                match outcome.map(|it| it.unwrap_or_else(Outcome::Failed)) {
                    Some(Outcome::Pem(pem)) => return Ok(pem),
                    Some(Outcome::Refused(why)) => bail!(why),
                    Some(Outcome::Failed(error)) => last = error,
                    None => break,
                }
            }
        }
        Err(last)
    }
}

async fn ask(
    (client, url): &(reqwest::Client, String),
    port: ObjectRef,
    secret: SecretRef,
) -> anyhow::Result<Outcome> {
    let request = client.get(url).header(PORT_HEADER, port.uuid().to_string());
    let answer = request.header(SECRET_HEADER, secrets::name(secret)).send().await;
    // The tenant may read the error, so it names no address of the underlay.
    let answer = answer.inspect_err(|error| tracing::warn!(?error, "cannot ask for a secret")).ok();
    let (head, body) = http::Response::from(answer.context("no API server answers")?).into_parts();
    let body = Limited::new(body, MAX_BYTES).collect().await.ok();
    let body = body.context("an API server's answer was cut short")?.to_bytes();
    let why = || format!("{}: {}", head.status, String::from_utf8_lossy(&body).trim());
    Ok(match head.status {
        http::StatusCode::OK => Outcome::Pem(body.to_vec()),
        _ if head.headers.contains_key(ASK_ANOTHER_HEADER) => Outcome::Failed(anyhow!(why())),
        _ => Outcome::Refused(why()),
    })
}
