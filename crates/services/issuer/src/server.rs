//! An issuer's listener.

use std::{net::SocketAddr, sync::Arc, time::Duration, time::SystemTime};

use anyhow::{Context, Result};
use meshgate_model::Shares;
use meshgate_pki::{Authority, Certified, Secret, Subject, provider};
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, UnixTime, pem::PemObject};
use rustls::{ServerConfig, server::WebPkiClientVerifier, time_provider::TimeProvider};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use crate::protocol::{ISSUER_NAME, REQUEST_TIME, Request, receive, send, within};
use crate::{Failure, Issuer, PORT, token::fleet_roots};

/// An address may have no more than are still free.
const MAX_CONNECTIONS: usize = 512;
const ERROR_PAUSE: Duration = Duration::from_millis(100);

/// Serves until it is dropped.
pub async fn serve(issuer: Issuer) -> Result<()> {
    let (tls, address) = (acceptor(&issuer.secret)?, SocketAddr::new(issuer.address, PORT));
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!(%address, "issuing certificates");
    let (issuer, open) = (Arc::new(issuer), Arc::new(Mutex::new(Shares::new(MAX_CONNECTIONS))));
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            tokio::time::sleep(ERROR_PAUSE).await;
            continue;
        };
        if open.lock().has_room(&from.ip(), 1) {
            open.lock().take(from.ip(), 1);
            let (issuer, open, tls) = (issuer.clone(), open.clone(), tls.clone());
            tokio::spawn(async move {
                if let Err(error) = attend(&issuer, tls, stream, from).await {
                    tracing::debug!(%from, "a connection failed: {error:#}");
                }
                open.lock().give_back(&from.ip(), 1);
            });
        }
    }
}

/// Its key derives from the secret, so its certificate need last no shorter than that.
fn acceptor(secret: &Secret) -> Result<TlsAcceptor> {
    let authority = Authority::fleet(secret)?.valid(SystemTime::now(), u16::MAX);
    let key = secret.private_key("issuer")?;
    let own = Subject::Control { name: "issuer".into(), reached_at: vec![ISSUER_NAME.into()] };
    let own = CertificateDer::from_pem_slice(authority.certify(&own, key.public())?.as_bytes())?;
    let clients =
        WebPkiClientVerifier::builder_with_provider(fleet_roots(secret)?.into(), provider());
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(clients.allow_unauthenticated().build()?)
        .with_single_cert(vec![own], key.into())?;
    config.time_provider = Arc::new(BeforeAnyExpiry);
    Ok(Arc::new(config).into())
}

/// Leaves a certificate's age to the issuer, whose refusal says why. TLS would only close the connection.
#[derive(Debug)]
struct BeforeAnyExpiry;

impl TimeProvider for BeforeAnyExpiry {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(meshgate_pki::EARLIEST_S)))
    }
}

async fn attend(
    issuer: &Issuer,
    tls: TlsAcceptor,
    stream: TcpStream,
    from: SocketAddr,
) -> Result<()> {
    let asked = within(REQUEST_TIME, async {
        let mut stream = tls.accept(stream).await?;
        Ok((receive(&mut stream).await?, stream))
    });
    match asked.await? {
        (Request::Join(request), mut stream) => {
            let answer = issuer.join(&request, SystemTime::now()).await;
            send(&mut stream, &logged("join", &request.name, from, answer)).await
        }
        (Request::Renew, mut stream) => {
            let shown = stream.get_ref().1.peer_certificates().and_then(Certified::read);
            let shown = shown.context("it has shown no certificate that expires")?;
            let answer = issuer.renew(&shown, SystemTime::now()).await;
            send(&mut stream, &logged("renew", shown.subject.holder().name(), from, answer)).await
        }
    }
}

fn logged<T>(request: &str, name: &str, from: SocketAddr, answer: Result<T>) -> Result<T, Failure> {
    let name = format!("{name:.253}");
    let answer = answer.map_err(Failure::from);
    match &answer {
        Ok(_) => tracing::info!(request, name, %from, "granted"),
        Err(why) => tracing::warn!(request, name, %from, why = why.to_string(), "not granted"),
    }
    answer
}
