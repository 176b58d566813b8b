//! Nova's `os-server-external-events` call.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use meshgate_writer::NovaEvent;
use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::json;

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
    token: Option<String>,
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
        Ok(Some(Self { client: openstack_client()?, events_url, account, token: None }))
    }

    /// Makes the next request log in anew, which also picks up a role that was just granted.
    pub fn forget_token(&mut self) {
        self.token = None;
    }

    /// Sends the events, and returns the HTTP status that Nova gave each.
    ///
    /// Nova fails a whole request over one server whose cell is down. So one that fails is split, for a while.
    pub async fn send(&mut self, events: &[NovaEvent]) -> anyhow::Result<Vec<u16>> {
        let (began, mut parts, mut statuses) = (Instant::now(), vec![events], Vec::new());
        while let Some(part) = parts.pop() {
            let answers = self.send_together(part).await?;
            if part.len() > 1
                && answers.iter().all(|&it| it == 500)
                && began.elapsed() < REQUEST_TIME
            {
                let (first, second) = part.split_at(part.len() / 2);
                parts.extend([second, first]);
            } else {
                statuses.extend(answers);
            }
        }
        Ok(statuses)
    }

    async fn send_together(&mut self, events: &[NovaEvent]) -> anyhow::Result<Vec<u16>> {
        let had_token = self.token.is_some();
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

    async fn post(&mut self, events: &[NovaEvent]) -> anyhow::Result<reqwest::Response> {
        let token = match self.token.take() {
            Some(token) => token,
            None => self.account.log_in(&self.client).await?,
        };
        let describe = |event: &NovaEvent| {
            let (name, tag) = (event.name.as_str(), event.tag);
            json!({"name": name, "server_uuid": event.server, "tag": tag, "status": "completed"})
        };
        let body = json!({"events": events.iter().map(describe).collect::<Vec<_>>()});
        let request = self.client.post(&self.events_url).timeout(REQUEST_TIME).json(&body);
        Ok(request.header("X-Auth-Token", &*self.token.insert(token)).send().await?)
    }
}
