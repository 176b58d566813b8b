//! A client of an operator's own Keystone.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use anyhow::Context;
use jiff::Timestamp;
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::json;

use super::{Caller, Role, users::fingerprint};

/// How long a revoked token may still be accepted. Keystone's own middleware uses the same.
const CACHE_TIME: Duration = Duration::from_secs(300);
const MAX_CACHED_TOKENS: usize = 100_000;
/// How long Keystone or Nova may take to answer.
const CALL_TIME: Duration = Duration::from_secs(3);

/// A client for calls to other OpenStack services, which trusts the system's authorities.
pub fn openstack_client() -> anyhow::Result<reqwest::Client> {
    Ok(reqwest::Client::builder().timeout(CALL_TIME).build()?)
}

/// Checks tokens at a real Keystone.
pub struct Keystone {
    client: reqwest::Client,
    tokens_url: String,
    cache: Mutex<HashMap<Vec<u8>, (Caller, Instant)>>,
}

#[derive(Deserialize)]
struct Validation {
    token: Token,
}

#[derive(Deserialize)]
struct Token {
    expires_at: Timestamp,
    project: Option<Project>,
    #[serde(default)]
    roles: Vec<NamedRole>,
}

#[derive(Deserialize)]
struct Project {
    id: String,
}

#[derive(Deserialize)]
struct NamedRole {
    name: String,
}

impl Token {
    fn caller(&self) -> Option<Caller> {
        let roles = self.roles.iter().filter_map(|role| match role.name.to_lowercase().as_str() {
            // Nova binds ports with the `service` role.
            "admin" | "service" => Some(Role::Admin),
            "member" | "_member_" | "manager" => Some(Role::Member),
            "reader" => Some(Role::Reader),
            _ => None,
        });
        Some(Caller { project: self.project.as_ref()?.id.clone(), role: roles.max()? })
    }
}

impl Keystone {
    /// `url` may end in `/v3` or not.
    pub fn new(client: reqwest::Client, url: &str) -> Self {
        let root = url.trim_end_matches('/').trim_end_matches("/v3");
        Self { client, tokens_url: format!("{root}/v3/auth/tokens"), cache: Mutex::default() }
    }

    /// What a token may do, or `None` if it is no good. An error means that Keystone did not say.
    pub async fn validate(&self, token: &str) -> anyhow::Result<Option<Caller>> {
        let key = fingerprint(token);
        if let Some((caller, until)) = self.cache.lock().get(&key)
            && Instant::now() < *until
        {
            return Ok(Some(caller.clone()));
        }
        let Some(found) = self.look_up(token).await? else { return Ok(None) };
        let life = Duration::try_from(found.expires_at.duration_since(Timestamp::now()));
        let (Some(caller), Ok(life)) = (found.caller(), life) else { return Ok(None) };
        let mut cache = self.cache.lock();
        if cache.len() >= MAX_CACHED_TOKENS {
            cache.clear();
        }
        cache.insert(key, (caller.clone(), Instant::now() + life.min(CACHE_TIME)));
        Ok(Some(caller))
    }

    /// A token may ask about itself, so Meshgate needs no account of its own for this.
    async fn look_up(&self, token: &str) -> anyhow::Result<Option<Token>> {
        let request = self.client.get(format!("{}?nocatalog", self.tokens_url));
        let reply =
            request.header("X-Auth-Token", token).header("X-Subject-Token", token).send().await?;
        if matches!(reply.status(), StatusCode::UNAUTHORIZED | StatusCode::NOT_FOUND) {
            return Ok(None);
        }
        Ok(Some(reply.error_for_status()?.json::<Validation>().await?.token))
    }

    /// A token for a service account.
    pub async fn log_in(&self, account: &Account) -> anyhow::Result<String> {
        let domain = json!({"name": account.domain});
        let user = json!({"name": account.name, "password": account.password, "domain": domain});
        let body = json!({"auth": {
            "identity": {"methods": ["password"], "password": {"user": user}},
            "scope": {"project": {"name": account.project, "domain": domain}},
        }});
        let reply = self.client.post(&self.tokens_url).json(&body).send().await?;
        let reply = reply.error_for_status()?;
        let token = reply.headers().get("X-Subject-Token").context("Keystone sent no token")?;
        Ok(token.to_str()?.to_owned())
    }
}

/// A service account at Keystone.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Account {
    pub auth_url: String,
    name: String,
    password: String,
    project: String,
    #[serde(default = "default_domain")]
    domain: String,
}

fn default_domain() -> String {
    "Default".to_owned()
}
