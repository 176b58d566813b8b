//! Who is calling: a user in the users file, or the holder of a real Keystone's token.

mod keystone;
pub mod token;
mod users;

use axum::http::{HeaderMap, header};
use base64::{Engine, prelude::BASE64_STANDARD};
use jiff::Timestamp;
pub use keystone::{Account, Keystone, openstack_client};
use meshgate_neutron::{Caller, Error, Role};
use serde::{Deserialize, Serialize};
pub use token::Session;
pub use users::{User, Users};

use crate::Args;

/// A role, as the users file and Keystone spell it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RoleName {
    Reader,
    Member,
    Admin,
}

impl RoleName {
    fn role(self) -> Role {
        match self {
            Self::Reader => Role::Reader,
            Self::Member => Role::Member,
            Self::Admin => Role::Admin,
        }
    }
}

pub struct Identity {
    pub users: Users,
    keystone: Option<Keystone>,
}

impl Identity {
    pub fn load(args: &Args) -> anyhow::Result<Self> {
        let keystone = match &args.keystone_url {
            Some(url) => Some(Keystone::new(openstack_client()?, url.as_str())),
            None => None,
        };
        Ok(Self { users: Users::load(&args.users)?, keystone })
    }

    /// The caller named by `X-Auth-Token`, or by HTTP basic authentication.
    pub async fn authenticate(&self, headers: &HeaderMap) -> Result<Caller, Error> {
        let text = |name: &str| headers.get(name).and_then(|value| value.to_str().ok());
        let caller = match (text(header::AUTHORIZATION.as_str()), text("X-Auth-Token")) {
            (Some(basic), _) if basic.starts_with("Basic ") => self.by_password(basic),
            (_, Some(token)) => self.by_token(token).await?,
            _ => None,
        };
        let message = "The request you have made requires authentication. Give a valid token in \
                       X-Auth-Token.";
        caller.ok_or_else(|| Error::new(401, "HTTPUnauthorized", message))
    }

    fn by_password(&self, header: &str) -> Option<Caller> {
        let pair = BASE64_STANDARD.decode(header.strip_prefix("Basic ")?).ok()?;
        let (name, password) = str::from_utf8(&pair).ok()?.split_once(':')?;
        self.users.named(name).iter().find(|user| user.has_password(password))?.caller()
    }

    async fn by_token(&self, token: &str) -> Result<Option<Caller>, Error> {
        if let Some(session) = token::verify(&self.users, token, Timestamp::now()) {
            return Ok(session.user.caller());
        }
        let Some(keystone) = &self.keystone else { return Ok(None) };
        keystone.validate(token).await.map_err(|error| {
            tracing::warn!("cannot check a token at Keystone: {error:#}");
            Error::unavailable("Keystone does not answer. Try again later.")
        })
    }
}
