//! A client of an operator's own Keystone.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use jiff::Timestamp;
use parking_lot::Mutex;
use reqwest::{Response, StatusCode};
use serde::Deserialize;
use tokio::{
    sync::watch,
    time::{sleep, timeout, timeout_at},
};

use super::{
    Account, Presented, Principal, RoleName,
    access_rules::{self, AccessRule},
    users::fingerprint,
};
use crate::gate::{Gate, Place};

/// How long a revoked token may still be accepted. Every other permission ends within 3 s.
const CACHE_TIME: Duration = Duration::from_secs(2);
const MAX_CACHED_TOKENS: usize = 100_000;
/// Anybody can make up a token, and each costs a call. One address gets this many at a time.
const CALLS_PER_SOURCE: usize = 32;
/// So a token whose checks all hang takes no more of those.
const CALLS_PER_TOKEN: u32 = 3;
const CONNECT_TIME: Duration = Duration::from_secs(10);
/// Another's check of a request's token may have met a stuck worker. The request waits for it this many times as
/// long as Keystone's latest answer took, within these bounds.
const PATIENCE: u32 = 3;
const MIN_TURN_TIME: Duration = Duration::from_secs(1);
const MAX_TURN_TIME: Duration = Duration::from_secs(20);
const CALL_TIME: Duration = Duration::from_secs(120);
/// A check that got no answer is sent again after each of these, as when Keystone restarts a worker.
const RETRY_DELAYS: [Duration; 2] = [Duration::ZERO, Duration::from_millis(500)];

/// A client for calls to other OpenStack services, which trusts the system's authorities.
/// It waits for an answer as long as its caller does.
pub fn openstack_client() -> anyhow::Result<reqwest::Client> {
    // A redirect takes the tokens along. So it may only lead to HTTPS, and not to another host or page.
    let only_to_https = reqwest::redirect::Policy::custom(|attempt| {
        let to = attempt.url();
        let is_same = matches!(attempt.previous(), [from]
            if (from.host(), from.path()) == (to.host(), to.path()));
        if is_same && to.scheme() == "https" { attempt.follow() } else { attempt.stop() }
    });
    Ok(reqwest::Client::builder().connect_timeout(CONNECT_TIME).redirect(only_to_https).build()?)
}

/// `url` may end in `/v3` or not.
pub fn tokens_url(url: &str) -> String {
    format!("{}/v3/auth/tokens", url.trim_end_matches('/').trim_end_matches("/v3"))
}

/// What Keystone knows of a token, or why it did not say.
type Verdict = Result<Option<Arc<Token>>, Arc<anyhow::Error>>;

/// A verdict holds for the requests that have come before this time.
type Cached = (Verdict, Instant);

/// Checks tokens at a real Keystone.
pub struct Keystone {
    client: reqwest::Client,
    tokens_url: String,
    account: Option<Account>,
    /// Any of these makes a service token.
    service_roles: Vec<String>,
    own_token: Mutex<Option<String>>,
    cache: Mutex<HashMap<Vec<u8>, Cached>>,
    /// Requests with one token share one call, in each round since its last answer.
    tokens: Gate<(Vec<u8>, Option<Instant>, u32)>,
    calls: Gate<IpAddr>,
    /// How long the latest call took.
    latency: watch::Sender<Duration>,
    /// When the latest call that has been answered began.
    answered: watch::Sender<Instant>,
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
    application_credential: Option<ApplicationCredential>,
}

#[derive(Deserialize)]
struct ApplicationCredential {
    access_rules: Option<Vec<AccessRule>>,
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
    fn has_expired(&self) -> bool {
        self.expires_at <= Timestamp::now()
    }

    fn has_any_of(&self, roles: &[String]) -> bool {
        self.roles.iter().any(|role| roles.contains(&role.name))
    }

    fn allows(&self, request: &Presented<'_>) -> bool {
        let rules = self.application_credential.as_ref().and_then(|it| it.access_rules.as_ref());
        rules.is_none_or(|rules| {
            access_rules::allow(rules, request.service, request.method, request.path)
        })
    }

    /// As in Neutron, roles count only within a project: a system's or a domain's admin has no rights.
    fn principal(&self) -> Principal {
        let roles = self.roles.iter().filter_map(|role| match role.name.to_lowercase().as_str() {
            "meshgate_operator" => Some(RoleName::Operator),
            // Nova's account has both, and the admin of any one project has the first.
            "admin" | "service" => Some(RoleName::Service),
            "member" | "_member_" | "manager" => Some(RoleName::Member),
            "reader" => Some(RoleName::Reader),
            _ => None,
        });
        let user = self.user.as_ref().map_or("", |user| &user.name);
        let roles: Vec<_> = roles.collect();
        let member = self.project.as_ref().and_then(|it| Principal::new(user, &it.id, &roles));
        member.unwrap_or_else(|| Principal::without_project(user))
    }
}

impl Keystone {
    pub fn new(
        client: reqwest::Client,
        url: &str,
        account: Option<Account>,
        service_roles: Vec<String>,
    ) -> Self {
        Self {
            service_roles,
            client,
            tokens_url: tokens_url(url),
            account,
            own_token: Mutex::default(),
            cache: Mutex::default(),
            tokens: Gate::new(1),
            calls: Gate::new(CALLS_PER_SOURCE),
            latency: watch::Sender::default(),
            answered: watch::Sender::new(Instant::now()),
        }
    }

    /// Who makes a request, or `None` if its tokens are no good. An error means that Keystone did not say.
    pub async fn authenticate(
        &self,
        request: Presented<'_>,
        source: IpAddr,
    ) -> anyhow::Result<Option<Principal>> {
        if let Some(service) = request.service_token {
            let found = self.validate(service, None, source).await?;
            if !found
                .is_some_and(|token| token.has_any_of(&self.service_roles) && !token.has_expired())
            {
                return Ok(None);
            }
        }
        // A service goes on with a user's task, and checked the user's token when that began.
        let is_delegated = request.service_token.is_some();
        let found = self.validate(request.token, request.service_token, source).await?;
        let is_good =
            |token: &Arc<Token>| is_delegated || !token.has_expired() && token.allows(&request);
        Ok(found.filter(is_good).map(|token| token.principal()))
    }

    /// What Keystone knows of a token, which may have expired.
    async fn validate(
        &self,
        token: &str,
        service_token: Option<&str>,
        source: IpAddr,
    ) -> anyhow::Result<Option<Arc<Token>>> {
        // A service may be told of a token that cannot ask about itself.
        let key = [token, service_token.unwrap_or(token)].map(fingerprint).concat();
        let verdict = self.verdict(key, source, self.look_up(token, service_token)).await;
        verdict.map_err(|error| anyhow!("{error:#}"))
    }

    async fn verdict(
        &self,
        key: Vec<u8>,
        source: IpAddr,
        call: impl Future<Output = anyhow::Result<Option<Token>>>,
    ) -> Verdict {
        let arrival = Instant::now();
        let _turn = self.turn(&key, arrival).await;
        if let Some(verdict) = self.cached(&key, arrival) {
            return verdict;
        }
        let _place = self.calls.enter(source).await;
        let began = Instant::now();
        let verdict = call.await.map(|found| found.map(Arc::new)).map_err(Arc::new);
        self.latency.send_replace(began.elapsed());
        let until = match verdict {
            // Keystone may have judged it at once, however late its answer came.
            Ok(Some(_)) => began + CACHE_TIME,
            _ => Instant::now(),
        };
        let mut cache = self.cache.lock();
        if cache.len() >= MAX_CACHED_TOKENS {
            cache.clear();
        }
        cache.insert(key, (verdict.clone(), until));
        self.answered.send_modify(|latest| *latest = began.max(*latest));
        verdict
    }

    /// Those who give up waiting for one call share the next.
    async fn turn(&self, key: &[u8], arrival: Instant) -> Place {
        let last_answer = self.cache.lock().get(key).map(|it| it.1);
        for round in (1..=CALLS_PER_TOKEN).take_while(|_| self.cached(key, arrival).is_none()) {
            tokio::select! {
                turn = self.tokens.enter((key.to_vec(), last_answer, round)) => return turn,
                () = self.overdue(), if round == 1 => {}
                // The last call is kept until Keystone shows that it works.
                _ = timeout(MAX_TURN_TIME, self.overtaken()), if 1 < round && round < CALLS_PER_TOKEN => {}
            }
        }
        None
    }

    async fn overdue(&self) {
        let (arrival, mut latency) = (Instant::now(), self.latency.subscribe());
        loop {
            let patience =
                (*latency.borrow_and_update() * PATIENCE).clamp(MIN_TURN_TIME, MAX_TURN_TIME);
            if timeout_at((arrival + patience).into(), latency.changed()).await.is_err() {
                return;
            }
        }
    }

    /// Returns once Keystone has answered a later call.
    async fn overtaken(&self) {
        let arrival = Instant::now();
        sleep(MIN_TURN_TIME).await;
        _ = self.answered.subscribe().wait_for(|&began| began > arrival).await;
    }

    fn cached(&self, key: &[u8], arrival: Instant) -> Option<Verdict> {
        let cache = self.cache.lock();
        cache.get(key).filter(|(_, until)| arrival < *until).map(|(it, _)| it.clone())
    }

    /// A token may ask about itself, and a service's about any. Keystone's policy makes one
    /// exception, a trust's token that impersonates, and only that needs Meshgate's account.
    async fn look_up(
        &self,
        token: &str,
        service_token: Option<&str>,
    ) -> anyhow::Result<Option<Token>> {
        let asker = service_token.unwrap_or(token);
        let mut reply = self.ask(asker, token, service_token.is_some()).await?;
        if reply.status() == StatusCode::UNAUTHORIZED {
            return Ok(None);
        }
        if reply.status() == StatusCode::FORBIDDEN {
            reply = self.ask_as_meshgate(token).await?;
        }
        if reply.status() == StatusCode::NOT_FOUND {
            return Ok(None);
        }
        ensure!(
            !reply.status().is_redirection(),
            "Keystone's URL redirects to another host or page"
        );
        Ok(Some(reply.error_for_status()?.json::<Validation>().await?.token))
    }

    async fn ask_as_meshgate(&self, token: &str) -> anyhow::Result<Response> {
        let account = self.account.as_ref().context(
            "Keystone lets only a service check this token, as it does for a trust's; give --keystone-auth",
        )?;
        let known = self.own_token.lock().clone();
        if let Some(own) = known {
            let reply = self.ask(&own, token, false).await?;
            // Tokens expire, which is no refusal.
            if reply.status() != StatusCode::UNAUTHORIZED {
                return Ok(reply);
            }
        }
        let own = account.log_in(&self.client).await?;
        *self.own_token.lock() = Some(own.clone());
        Ok(self.ask(&own, token, false).await?)
    }

    async fn ask(
        &self,
        asker: &str,
        subject: &str,
        expired_too: bool,
    ) -> reqwest::Result<Response> {
        let query = if expired_too { "nocatalog&allow_expired=1" } else { "nocatalog" };
        let send = || {
            let request = self.client.get(format!("{}?{query}", self.tokens_url));
            request
                .header("X-Auth-Token", asker)
                .header("X-Subject-Token", subject)
                .header("OpenStack-Identity-Access-Rules", "1")
                .timeout(CALL_TIME)
                .send()
        };
        let mut reply = send().await;
        for delay in RETRY_DELAYS {
            if reply.is_err() {
                sleep(delay).await;
                reply = send().await;
            }
        }
        reply
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_meshgates_own_role_makes_an_operator() {
        for (role, is_operator) in
            [("meshgate_operator", true), ("operator", false), ("admin", false)]
        {
            let roles = [json!({"name": role}), json!({"name": "member"})];
            let token = json!({"expires_at": "2030-01-01T00:00:00Z", "project": {"id": "p"}, "roles": roles});
            let principal = serde_json::from_value::<Token>(token).unwrap().principal();
            assert_eq!(principal.is_operator, is_operator, "{role}");
        }
    }
}
