//! A connection to an issuer carries one JSON request and one JSON answer, over TLS.

use std::{collections::BTreeMap, net::IpAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use meshgate_pki::{Credentials, PublicKey};
use rustls::{ClientConfig, pki_types::ServerName};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::{net::TcpStream, time::timeout};
use tokio_rustls::TlsConnector;

use crate::{Settings, Token};

/// The TCP port of an issuer.
pub const PORT: u16 = 9699;

/// Only an issuer's certificate has this name, so no relay or API server can collect tokens.
pub(crate) const ISSUER_NAME: &str = "issuer.meshgate.internal";

/// For a handshake and a request.
pub(crate) const REQUEST_TIME: Duration = Duration::from_secs(10);
/// An issuer may try the API for 16 s.
const ANSWER_TIME: Duration = Duration::from_secs(30);
const MAX_MESSAGE_BYTES: u64 = 512 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Join(Box<JoinRequest>),
    /// The certificate that the client has shown in the handshake.
    Renew,
}

/// A machine asks to join.
#[derive(Serialize, Deserialize)]
pub struct JoinRequest {
    /// What allows that.
    pub token: Token,
    /// Its `NAME`.
    pub name: String,
    /// Its `ADDRESS`.
    pub address: IpAddr,
    /// Its `TUNNEL_PORT`, if it has one of its own.
    pub tunnel_port: Option<u16>,
    /// A key for each credentials folder that it may be given.
    pub keys: BTreeMap<String, PublicKey>,
}

/// What a machine that has joined must save.
#[derive(Serialize, Deserialize)]
pub struct Joined {
    /// The cloud's settings.
    pub settings: Settings,
    /// The authority's certificate and the machine's, by credentials folder.
    pub certificates: BTreeMap<String, (String, String)>,
    /// For an API server, the contents of [`API_SERVER_FILES`](crate::API_SERVER_FILES).
    pub api_server_files: Option<[String; 3]>,
}

/// Why there is no answer.
#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Failure {
    /// Nothing has changed, and asking again will not help.
    #[error("{0}")]
    Refused(String),
    /// Nothing has changed, and asking again may help.
    #[error("{0}")]
    Unavailable(String),
    /// The name may have been given to the keys that were sent.
    #[error("{0}")]
    Unknown(String),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        use meshgate_client::Error::{Refused, Unknown};
        let text = format!("{error:#}");
        match error.downcast_ref() {
            Some(Unknown(_)) => Self::Unknown(text),
            Some(Refused { status, .. }) if status.is_server_error() => Self::Unavailable(text),
            _ => Self::Refused(text),
        }
    }
}

/// Asks the token's issuers in turn. It is sent only to one that has proved to be of the token's cloud.
pub async fn join(request: JoinRequest) -> Result<Joined, Failure> {
    let tls = ClientConfig::builder_with_provider(meshgate_pki::provider());
    let tls = tls.with_protocol_versions(&[&rustls::version::TLS13]).context("no TLS 1.3")?;
    let tls = tls.with_root_certificates(request.token.roots()).with_no_client_auth();
    let issuers = request.token.grant.issuers.clone();
    ask_in_turn(&issuers, tls.into(), &Request::Join(request.into())).await
}

/// Asks `issuers` in turn for a new certificate, as PEM, for the key in `credentials`.
pub async fn renew(issuers: &[IpAddr], credentials: &Credentials) -> Result<String, Failure> {
    ask_in_turn(issuers, credentials.client_config(), &Request::Renew).await
}

async fn ask_in_turn<T: DeserializeOwned>(
    issuers: &[IpAddr],
    tls: Arc<ClientConfig>,
    request: &Request,
) -> Result<T, Failure> {
    let (mut reasons, mut is_in_doubt) = (String::new(), false);
    for &issuer in issuers {
        match ask(issuer, tls.clone().into(), request).await {
            answer @ (Ok(_) | Err(Failure::Refused(_))) => return answer,
            Err(failure) => {
                is_in_doubt |= matches!(failure, Failure::Unknown(_));
                reasons += &format!("\n  {issuer}: {failure}");
            }
        }
    }
    let text = format!("no issuer could answer on TCP port {PORT}:{reasons}");
    Err(if is_in_doubt { Failure::Unknown(text) } else { Failure::Unavailable(text) })
}

async fn ask<T: DeserializeOwned>(
    issuer: IpAddr,
    tls: TlsConnector,
    request: &Request,
) -> Result<T, Failure> {
    let connected = within(REQUEST_TIME, async {
        let stream = TcpStream::connect((issuer, PORT)).await?;
        let stream = tls.connect(ServerName::try_from(ISSUER_NAME)?, stream).await;
        stream.context("it has not proved to be this cloud's issuer")
    });
    let mut stream = connected.await.map_err(|why| Failure::Unavailable(format!("{why:#}")))?;
    let answered = within(ANSWER_TIME, async {
        send(&mut stream, request).await?;
        receive(&mut stream).await
    });
    answered.await.map_err(|why| Failure::Unknown(format!("{why:#}")))?
}

pub(crate) async fn within<T>(time: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(time, work).await.ok().with_context(|| format!("silent for {time:?}"))?
}

pub(crate) async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> Result<()> {
    stream.write_all(&serde_json::to_vec(message)?).await?;
    Ok(stream.shutdown().await?)
}

pub(crate) async fn receive<T: DeserializeOwned>(stream: impl AsyncRead + Unpin) -> Result<T> {
    let mut bytes = Vec::new();
    stream.take(MAX_MESSAGE_BYTES).read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}
