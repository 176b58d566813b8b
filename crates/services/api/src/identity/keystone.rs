//! A client of an operator's own Keystone.

use std::{
    collections::HashMap,
    net::IpAddr,
    time::{Duration, Instant},
};

use anyhow::Context;
use jiff::Timestamp;
use parking_lot::Mutex;
use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::json;

use super::{Principal, RoleName, users::fingerprint};
use crate::gate::Gate;

/// How long a revoked token may still be accepted. Keystone's own middleware uses the same.
const CACHE_TIME: Duration = Duration::from_secs(300);
const MAX_CACHED_TOKENS: usize = 100_000;
/// Anybody can make up a token, and each costs a call. One address gets this many at a time.
const CALLS_PER_SOURCE: usize = 32;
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
    cache: Mutex<HashMap<Vec<u8>, (Principal, Instant)>>,
    calls: Gate<IpAddr>,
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
    roles: Vec<Named>,
    user: Option<Named>,
}

#[derive(Deserialize)]
struct Project {
    id: String,
}

#[derive(Deserialize)]
struct Named {
    name: String,
}

impl Token {
    fn principal(&self) -> Option<Principal> {
        let roles = self.roles.iter().filter_map(|role| match role.name.to_lowercase().as_str() {
            "meshgate_operator" => Some(RoleName::Operator),
            // Nova's account has both, and the admin of any one project has the first.
            "admin" | "service" => Some(RoleName::Service),
            "member" | "_member_" | "manager" => Some(RoleName::Member),
            "reader" => Some(RoleName::Reader),
            _ => None,
        });
        let user = self.user.as_ref().map_or("", |user| &user.name);
        Principal::new(user, &self.project.as_ref()?.id, &roles.collect::<Vec<_>>())
    }
}

impl Keystone {
    /// `url` may end in `/v3` or not.
    pub fn new(client: reqwest::Client, url: &str) -> Self {
        let root = url.trim_end_matches('/').trim_end_matches("/v3");
        Self {
            client,
            tokens_url: format!("{root}/v3/auth/tokens"),
            cache: Mutex::default(),
            calls: Gate::new(CALLS_PER_SOURCE),
        }
    }

    /// What a token may do, or `None` if it is no good. An error means that Keystone did not say.
    pub async fn validate(&self, token: &str, source: IpAddr) -> anyhow::Result<Option<Principal>> {
        let key = fingerprint(token);
        if let Some(principal) = self.cached(&key) {
            return Ok(Some(principal));
        }
        let place = tokio::time::timeout(CALL_TIME, self.calls.enter(source)).await;
        let _place =
            place.with_context(|| format!("{source} sends more new tokens than it can check"))?;
        // Another request with the same token may have gone ahead.
        if let Some(principal) = self.cached(&key) {
            return Ok(Some(principal));
        }
        let Some(found) = self.look_up(token).await? else { return Ok(None) };
        let life = Duration::try_from(found.expires_at.duration_since(Timestamp::now()));
        let (Some(principal), Ok(life)) = (found.principal(), life) else { return Ok(None) };
        let mut cache = self.cache.lock();
        if cache.len() >= MAX_CACHED_TOKENS {
            cache.clear();
        }
        cache.insert(key, (principal.clone(), Instant::now() + life.min(CACHE_TIME)));
        Ok(Some(principal))
    }

    fn cached(&self, key: &[u8]) -> Option<Principal> {
        let cache = self.cache.lock();
        cache.get(key).filter(|(_, until)| Instant::now() < *until).map(|(it, _)| it.clone())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_meshgates_own_role_makes_an_operator() {
        for (role, is_operator) in
            [("meshgate_operator", true), ("operator", false), ("admin", false)]
        {
            let roles = [json!({"name": role}), json!({"name": "member"})];
            let token = json!({"expires_at": "2030-01-01T00:00:00Z", "project": {"id": "p"}, "roles": roles});
            let principal = serde_json::from_value::<Token>(token).unwrap().principal().unwrap();
            assert_eq!(principal.is_operator, is_operator, "{role}");
        }
    }
}
