//! Fetches load balancers' certificates and keys from Barbican. Nothing here keeps one.
//!
//! A request may name only what its caller can read. As in Octavia, the caller's token then lets this server's
//! account read that too, so that a proxy can be made at any later time. Without Keystone, Barbican is told the project.

mod chains;
mod pem;

use std::{path::PathBuf, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use meshgate_model::proxy::{Content, SecretRef};
use meshgate_neutron::Error;
use meshgate_wire::proxy::secrets::MAX_BYTES;
use reqwest::{Method, RequestBuilder, StatusCode, Url};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{sync::Mutex, time::timeout};
use uuid::Uuid;

use crate::{
    Args,
    gate::Gate,
    identity::{Account, openstack_client, tokens_url},
};

/// For what one host asks for.
const PATIENCE: Duration = Duration::from_secs(20);
/// For all that one write names. That must be answered within 5 s.
const WRITE_PATIENCE: Duration = Duration::from_secs(4);
const MAX_PER_REQUEST: usize = 256;
/// How many of one project's are fetched at a time.
const CALLS_PER_PROJECT: usize = 16;

/// Give every API server the same.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "TLS keys of load balancers")]
pub struct BarbicanArgs {
    /// Fetch them from this Barbican, for the hosts that ask at --metadata-listen: https://barbican:9311
    #[arg(long, value_name = "URL", requires = "metadata_listen")]
    #[arg(value_parser = crate::metadata::parse_url)]
    pub barbican_url: Option<Url>,
    /// With --keystone-url, the account that reads them, in the form of --nova-auth [default: the
    /// --keystone-auth or --nova-auth file]
    #[arg(long, value_name = "FILE", requires = "barbican_url", requires = "keystone_url")]
    pub barbican_auth: Option<PathBuf>,
}

/// Why a secret cannot be had. It never has any of its content.
#[derive(Debug)]
pub enum Failure {
    /// Barbican has no such thing, or none for this reader.
    Missing,
    /// It does not take the reader's token.
    Unauthorized,
    /// What it holds is of no use.
    Unfit(String),
    /// Barbican or Keystone has failed.
    Unavailable(anyhow::Error),
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        Self::Unavailable(error.into())
    }
}

impl Failure {
    pub fn explain(self, id: Uuid) -> Error {
        let why = match self {
            Self::Missing => "Barbican does not have it, or does not let it be read".to_owned(),
            Self::Unauthorized => "Barbican does not accept the token".to_owned(),
            Self::Unfit(why) => why,
            Self::Unavailable(error) => {
                tracing::warn!("cannot fetch {id} from Barbican: {error:#}");
                return Error::unavailable(
                    "Barbican did not give a certificate; the server's log says why. Try again later.",
                );
            }
        };
        Error::bad_request(format!("Could not use the certificate {id}. {why}."))
    }
}

/// In whose name Barbican is called.
#[derive(Clone, Copy)]
enum Reader<'a> {
    Token(&'a str),
    Project(&'a str),
}

/// This server's own, at Keystone.
struct Service {
    account: Account,
    tokens_url: String,
    session: Mutex<Option<Session>>,
}

#[derive(Clone)]
struct Session {
    token: String,
    user: String,
}

#[derive(Deserialize)]
struct Container {
    secret_refs: Vec<Entry>,
}

#[derive(Deserialize)]
struct Entry {
    name: String,
    secret_ref: String,
}

/// A secret's payload, or each of a container's by its name.
struct Fetched {
    payloads: Vec<(String, Vec<u8>)>,
    /// Where all that was.
    paths: Vec<String>,
}

pub struct Barbican {
    client: reqwest::Client,
    root: String,
    service: Option<Service>,
    calls: Gate<String>,
}

impl Barbican {
    pub fn load(args: &Args) -> anyhow::Result<Option<Self>> {
        let BarbicanArgs { barbican_url: Some(url), barbican_auth } = &args.metadata.barbican
        else {
            return Ok(None);
        };
        let file =
            barbican_auth.as_ref().or(args.keystone_auth.as_ref()).or(args.nova_auth.as_ref());
        let service = match (&args.keystone_url, file) {
            (None, _) => None,
            (Some(_), None) => {
                anyhow::bail!("with --keystone-url, --barbican-url needs --barbican-auth")
            }
            (Some(keystone), Some(file)) => Some(Service {
                account: Account::read(file)?,
                tokens_url: tokens_url(keystone.as_str()),
                session: Mutex::default(),
            }),
        };
        let root = format!("{}/v1", url.as_str().trim_end_matches('/').trim_end_matches("/v1"));
        Ok(Some(Self {
            client: openstack_client()?,
            root,
            service,
            calls: Gate::new(CALLS_PER_PROJECT),
        }))
    }

    /// Fails unless the caller can read all of these, they are fit for use, and this server can fetch them later.
    pub async fn admit(
        &self,
        secrets: Vec<SecretRef>,
        project: &str,
        token: Option<&str>,
    ) -> Result<(), Error> {
        if secrets.len() > MAX_PER_REQUEST {
            let message = format!("One request may name at most {MAX_PER_REQUEST} certificates.");
            return Err(Error::bad_request(message));
        }
        let admit = async |secret: SecretRef| {
            let _place = self.calls.enter(project.to_owned()).await;
            self.admit_one(secret, project, token).await.map_err(|it| it.explain(secret.id))
        };
        let admitted = stream::iter(secrets).map(admit).buffer_unordered(CALLS_PER_PROJECT);
        timeout(WRITE_PATIENCE, admitted.try_collect()).await.map_err(|_| no_answer())?
    }

    async fn admit_one(
        &self,
        secret: SecretRef,
        project: &str,
        token: Option<&str>,
    ) -> Result<(), Failure> {
        let Some(service) = &self.service else {
            let fetched = self.fetch(secret, Reader::Project(project)).await?;
            return examine(fetched, secret, pem::require_fit).await;
        };
        let caller = Reader::Token(token.ok_or(Failure::Unauthorized)?);
        let mut fetched = self.fetch(secret, caller).await?;
        let paths = std::mem::take(&mut fetched.paths);
        examine(fetched, secret, pem::require_fit).await?;
        match self.fetch_as_service(service, secret).await {
            Err(Failure::Missing) => {}
            other => return other.map(drop),
        }
        let user = self.session(service, None).await?.user;
        for path in paths {
            self.share(&path, &user, caller).await.map_err(|failure| match failure {
                Failure::Missing => Failure::Unfit(format!(
                    "Barbican does not let you share it. Its owner can: openstack acl user add --user {user} REFERENCE"
                )),
                other => other,
            })?;
        }
        self.fetch_as_service(service, secret).await.map(drop)
    }

    /// In PEM, for a proxy of this project.
    pub async fn read(&self, secret: SecretRef, project: &str) -> Result<String, Error> {
        let reading = async {
            let _place = self.calls.enter(project.to_owned()).await;
            let fetched = match &self.service {
                Some(service) => self.fetch_as_service(service, secret).await?,
                None => self.fetch(secret, Reader::Project(project)).await?,
            };
            examine(fetched, secret, pem::convert).await
        };
        timeout(PATIENCE, reading)
            .await
            .map_err(|_| no_answer())?
            .map_err(|it| it.explain(secret.id))
    }

    /// It logs in again if the last one's token is `refused`.
    async fn session(&self, service: &Service, refused: Option<&str>) -> Result<Session, Failure> {
        let mut session = service.session.lock().await;
        if let Some(good) = session.as_ref().filter(|it| Some(&*it.token) != refused) {
            return Ok(good.clone());
        }
        let token = service.account.log_in(&self.client).await.map_err(Failure::Unavailable)?;
        let request = self.client.get(format!("{}?nocatalog", service.tokens_url));
        let request = request.header("X-Auth-Token", &token).header("X-Subject-Token", &token);
        let about: Value = request.send().await?.error_for_status()?.json().await?;
        let user = about["token"]["user"]["id"].as_str().map(String::from);
        let user =
            user.ok_or_else(|| Failure::Unavailable(anyhow::anyhow!("Keystone named no user")))?;
        Ok(session.insert(Session { token, user }).clone())
    }

    async fn fetch_as_service(
        &self,
        service: &Service,
        secret: SecretRef,
    ) -> Result<Fetched, Failure> {
        let Session { token, .. } = self.session(service, None).await?;
        match self.fetch(secret, Reader::Token(&token)).await {
            Err(Failure::Unauthorized) => {
                let Session { token, .. } = self.session(service, Some(&token)).await?;
                self.fetch(secret, Reader::Token(&token)).await
            }
            other => other,
        }
    }

    async fn fetch(&self, secret: SecretRef, reader: Reader<'_>) -> Result<Fetched, Failure> {
        let path = format!("secrets/{}", secret.id);
        match self.payload(&path, reader).await {
            Err(Failure::Missing) if secret.content == Content::Identity => {}
            other => {
                return Ok(Fetched { payloads: vec![(String::new(), other?)], paths: vec![path] });
            }
        }
        let path = format!("containers/{}", secret.id);
        let Container { secret_refs } = self.json(&path, reader).await?;
        let mut fetched = Fetched { payloads: Vec::new(), paths: vec![path] };
        for name in pem::CONTAINED {
            let entry = secret_refs.iter().find(|it| it.name == name);
            let id = entry.and_then(|it| it.secret_ref.rsplit('/').next()?.parse::<Uuid>().ok());
            let Some(path) = id.map(|id| format!("secrets/{id}")) else { continue };
            fetched.payloads.push((name.to_owned(), self.payload(&path, reader).await?));
            fetched.paths.push(path);
        }
        Ok(fetched)
    }

    /// Adds a user to those who may read something. Barbican takes only the whole list.
    async fn share(&self, path: &str, user: &str, reader: Reader<'_>) -> Result<(), Failure> {
        let path = format!("{path}/acl");
        let acl: Value = self.json(&path, reader).await?;
        let mut users = acl["read"]["users"].as_array().cloned().unwrap_or_default();
        if !users.iter().any(|it| it == user) {
            users.push(user.into());
            let has_access = acl["read"]["project-access"].as_bool().unwrap_or(true);
            let acl = json!({"read": {"users": users, "project-access": has_access}});
            send(self.request(Method::PUT, &path, reader).json(&acl)).await?;
        }
        Ok(())
    }

    async fn payload(&self, path: &str, reader: Reader<'_>) -> Result<Vec<u8>, Failure> {
        send(self.request(Method::GET, &format!("{path}/payload"), reader).header("Accept", "*/*"))
            .await
    }

    async fn json<T: for<'a> Deserialize<'a>>(
        &self,
        path: &str,
        reader: Reader<'_>,
    ) -> Result<T, Failure> {
        let body =
            send(self.request(Method::GET, path, reader).header("Accept", "application/json"))
                .await?;
        serde_json::from_slice(&body).map_err(|error| Failure::Unavailable(error.into()))
    }

    fn request(&self, method: Method, path: &str, reader: Reader<'_>) -> RequestBuilder {
        let request = self.client.request(method, format!("{}/{path}", self.root));
        match reader {
            Reader::Token(token) => request.header("X-Auth-Token", token),
            Reader::Project(project) => request.header("X-Project-Id", project),
        }
    }
}

async fn send(request: RequestBuilder) -> Result<Vec<u8>, Failure> {
    let mut response = request.send().await?;
    match response.status() {
        StatusCode::UNAUTHORIZED => return Err(Failure::Unauthorized),
        StatusCode::FORBIDDEN | StatusCode::NOT_FOUND => return Err(Failure::Missing),
        status if !status.is_success() => {
            return Err(Failure::Unavailable(anyhow::anyhow!("it answers {status}")));
        }
        _ => {}
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        body.extend(chunk);
        if body.len() > MAX_BYTES / 8 {
            return Err(Failure::Unfit(format!("It is longer than {} KiB", MAX_BYTES >> 13)));
        }
    }
    Ok(body)
}

/// A bundle's key takes long to derive.
async fn examine<T: Send + 'static>(
    Fetched { payloads, .. }: Fetched,
    secret: SecretRef,
    work: fn(&pem::Payloads, Content) -> Result<T, String>,
) -> Result<T, Failure> {
    let converted = tokio::task::spawn_blocking(move || work(&payloads, secret.content)).await;
    converted.map_err(|it| Failure::Unavailable(it.into()))?.map_err(Failure::Unfit)
}

fn no_answer() -> Error {
    Error::unavailable("Barbican does not answer. Try again later.")
}
