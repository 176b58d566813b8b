//! Meshgate's own account at Keystone, for its calls to other services.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Context;
use serde::Deserialize;
use serde_json::json;

use super::keystone::tokens_url;
use crate::toml_file;

/// Nobody hangs up on a login, so it needs a limit of its own.
const LOGIN_TIME: Duration = Duration::from_secs(60);

/// What `--nova-auth` or `--keystone-auth` holds.
pub struct Account {
    file: PathBuf,
    proof: Proof,
}

enum Proof {
    Token(String),
    Password(Password),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Password {
    auth_url: String,
    name: String,
    password: String,
    project: String,
    domain: Option<String>,
}

impl Account {
    pub fn read(file: &Path) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct Fixed {
            token: Option<String>,
        }
        let read = || {
            let text = meshgate_input::read_text(file)?;
            anyhow::Ok(match toml_file::parse::<Fixed>(&text)?.token {
                Some(token) => Proof::Token(token.trim().to_owned()),
                None => Proof::Password(toml_file::parse(&text)?),
            })
        };
        let name = file.display();
        let proof = read().with_context(|| {
            format!("{name} must give `token`, or `auth_url`, `name`, `password` and `project`")
        })?;
        Ok(Self { file: file.to_owned(), proof })
    }

    /// Returns a token.
    pub async fn log_in(&self, client: &reqwest::Client) -> anyhow::Result<String> {
        let token = match &self.proof {
            Proof::Token(token) => Ok(token.clone()),
            Proof::Password(password) => password.log_in(client).await,
        };
        token.with_context(|| format!("cannot log in; check {}", self.file.display()))
    }
}

impl Password {
    async fn log_in(&self, client: &reqwest::Client) -> anyhow::Result<String> {
        let domain = json!({"name": self.domain.as_deref().unwrap_or("Default")});
        let user = json!({"name": self.name, "password": self.password, "domain": domain});
        let body = json!({"auth": {
            "identity": {"methods": ["password"], "password": {"user": user}},
            "scope": {"project": {"name": self.project, "domain": domain}},
        }});
        let request = client.post(tokens_url(&self.auth_url)).timeout(LOGIN_TIME).json(&body);
        let reply = request.send().await?.error_for_status()?;
        let token = reply.headers().get("X-Subject-Token").context("Keystone sent no token")?;
        Ok(token.to_str()?.to_owned())
    }
}
