//! Nova's `os-server-external-events` call.

use std::time::Duration;

use anyhow::{Context, ensure};
use meshgate_writer::{EventName, NovaEvent};
use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Mutex;

use crate::{
    Args,
    identity::{Account, openstack_client},
};

/// Nova looks up every server and calls its host before it answers.
const REQUEST_TIME: Duration = Duration::from_secs(20);
const ROLE_CHECK_TIME: Duration = Duration::from_secs(5);

pub struct Nova {
    client: reqwest::Client,
    url: String,
    account: Account,
    token: Mutex<Option<String>>,
}

#[derive(Deserialize)]
struct Reply {
    events: Vec<Answered>,
}

#[derive(Deserialize)]
struct Answered {
    name: String,
    server_uuid: uuid::Uuid,
    tag: uuid::Uuid,
    code: u16,
}

impl Nova {
    pub fn load(args: &Args) -> anyhow::Result<Option<Self>> {
        let (Some(url), Some(file)) = (&args.nova_url, &args.nova_auth) else { return Ok(None) };
        let account = Account::read(file)?;
        let url = url.as_str().trim_end_matches('/').to_owned();
        Ok(Some(Self { client: openstack_client()?, url, account, token: Mutex::default() }))
    }

    /// Makes the next request log in anew, which also picks up a role that was just granted.
    pub fn forget_token(&self) {
        // Whoever holds the lock for long is logging in already.
        _ = self.token.try_lock().map(|mut token| token.take());
    }

    /// Sends the events, and returns the HTTP status that Nova gave each.
    pub async fn send(&self, events: &[NovaEvent]) -> anyhow::Result<Vec<u16>> {
        let had_token = self.token.lock().await.is_some();
        let (mut response, mut token) = self.post(events).await?;
        // Tokens expire, which is no refusal.
        if had_token && response.status() == StatusCode::UNAUTHORIZED {
            self.forget_token();
            (response, token) = self.post(events).await?;
        }
        // Nova says these of one event, inside a 207. Of a whole request they come from a proxy, or a wrong path.
        let status = response.status();
        ensure!(
            !matches!(status.as_u16(), 300..400 | 404 | 422),
            "the request got {status}; check --nova-url"
        );
        if status != StatusCode::MULTI_STATUS {
            if status.is_success() {
                let body = response.bytes().await?;
                let is_novas =
                    serde_json::from_slice(&body).is_ok_and(|it: Value| it["events"].is_array());
                ensure!(
                    is_novas || body.is_empty(),
                    "the request got {status} with a page that is not Nova's"
                );
            }
            return Ok(vec![status.as_u16(); events.len()]);
        }
        let reply: Reply = response.json().await.context("its answer of 207 is unreadable")?;
        let code = |event: &NovaEvent| {
            let sent = (event.name.as_str(), event.server, event.tag);
            let found = reply.events.iter().find(|e| (&*e.name, e.server_uuid, e.tag) == sent);
            found.map(|answered| answered.code).context("its answer of 207 leaves out an event")
        };
        let mut codes = events.iter().map(code).collect::<anyhow::Result<Vec<_>>>()?;
        let is_saved = |it: &NovaEvent| matches!(it.name, EventName::Changed | EventName::Deleted);
        let unfound = codes.iter_mut().zip(events).filter(|it| *it.0 == 404 && is_saved(it.1));
        let unfound = Vec::from_iter(unfound.map(|it| it.0));
        if !unfound.is_empty() {
            let status = self.meaning_of_404(&token).await.as_u16();
            unfound.into_iter().for_each(|it| *it = status);
        }
        Ok(codes)
    }

    /// Nova also says 404 of a server that it hides, as it does from any account but an admin's. Only those may list
    /// the aggregates, which waits for no cell.
    async fn meaning_of_404(&self, token: &str) -> StatusCode {
        let request = self.client.get(format!("{}/os-aggregates", self.url));
        let answer = request.timeout(ROLE_CHECK_TIME).header("X-Auth-Token", token).send().await;
        match answer.map(|it| it.status()) {
            Ok(status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)) => status,
            Ok(status) if !matches!(status.as_u16(), 300..400 | 408 | 429 | 500 | 502..=504) => {
                StatusCode::NOT_FOUND
            }
            _ => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    /// Also returns the token that it has used.
    async fn post(&self, events: &[NovaEvent]) -> anyhow::Result<(reqwest::Response, String)> {
        let mut known = self.token.lock().await;
        let token = match known.clone() {
            Some(token) => token,
            None => self.account.log_in(&self.client).await?,
        };
        *known = Some(token.clone());
        drop(known);
        let describe = |event: &NovaEvent| {
            let (name, tag) = (event.name.as_str(), event.tag);
            json!({"name": name, "server_uuid": event.server, "tag": tag, "status": "completed"})
        };
        let body = json!({"events": events.iter().map(describe).collect::<Vec<_>>()});
        let url = format!("{}/os-server-external-events", self.url);
        let request = self.client.post(url).timeout(REQUEST_TIME).json(&body);
        Ok((request.header("X-Auth-Token", &token).send().await?, token))
    }
}
