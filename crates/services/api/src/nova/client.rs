//! Nova's `os-server-external-events` call.

use std::time::Duration;

use anyhow::{Context, ensure};
use meshgate_writer::NovaEvent;
use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Mutex;

use crate::{
    Args,
    identity::{Account, openstack_client},
};

/// Nova looks up every server and calls its host before it answers.
const REQUEST_TIME: Duration = Duration::from_secs(20);

pub struct Nova {
    client: reqwest::Client,
    events_url: String,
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
        let events_url =
            format!("{}/os-server-external-events", url.as_str().trim_end_matches('/'));
        Ok(Some(Self { client: openstack_client()?, events_url, account, token: Mutex::default() }))
    }

    /// Makes the next request log in anew, which also picks up a role that was just granted.
    pub fn forget_token(&self) {
        // Whoever holds the lock for long is logging in already.
        _ = self.token.try_lock().map(|mut token| token.take());
    }

    /// Sends the events, and returns the HTTP status that Nova gave each.
    pub async fn send(&self, events: &[NovaEvent]) -> anyhow::Result<Vec<u16>> {
        let had_token = self.token.lock().await.is_some();
        let mut response = self.post(events).await?;
        // Tokens expire, which is no refusal.
        if had_token && response.status() == StatusCode::UNAUTHORIZED {
            self.forget_token();
            response = self.post(events).await?;
        }
        // Nova says these of one event, inside a 207. Of a whole request they come from a proxy, or a wrong path.
        let status = response.status();
        ensure!(
            !matches!(status.as_u16(), 404 | 422),
            "the request got {status}; check --nova-url"
        );
        if response.status() != StatusCode::MULTI_STATUS {
            return Ok(vec![response.status().as_u16(); events.len()]);
        }
        let reply: Reply = response.json().await.context("its answer of 207 is unreadable")?;
        let code = |event: &NovaEvent| {
            let sent = (event.name.as_str(), event.server, event.tag);
            let found = reply.events.iter().find(|e| (&*e.name, e.server_uuid, e.tag) == sent);
            found.map(|answered| answered.code).context("its answer of 207 leaves out an event")
        };
        events.iter().map(code).collect()
    }

    async fn post(&self, events: &[NovaEvent]) -> anyhow::Result<reqwest::Response> {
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
        let request = self.client.post(&self.events_url).timeout(REQUEST_TIME).json(&body);
        Ok(request.header("X-Auth-Token", token).send().await?)
    }
}
