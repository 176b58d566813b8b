//! Who is calling: a user in the users file, or the holder of a real Keystone's token.

mod access_rules;
mod account;
mod keystone;
mod logins;
mod password;
pub mod token;
mod users;

use std::net::IpAddr;

pub use account::Account;
use axum::http::{header, request::Parts};
use base64::{Engine, prelude::BASE64_STANDARD};
use jiff::Timestamp;
use keystone::Keystone;
pub use keystone::{openstack_client, tokens_url};
pub use logins::{Attempt, Logins};
use meshgate_neutron::{Caller, Error, Role};
pub use password::hash_password;
use serde::{Deserialize, Serialize};
pub use token::Session;
pub use users::{User, Users};

use crate::Args;

/// A role, as the users file spells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RoleName {
    Reader,
    Member,
    /// An admin of the Networking API and of nothing else, as Nova is.
    Service,
    /// That, and the use of `/meshgate`: hosts, captures, traces and the status.
    Operator,
    /// The same as `Operator`. Whoever writes the users file is one.
    Admin,
}

impl RoleName {
    fn role(self) -> Role {
        match self {
            Self::Reader => Role::Reader,
            Self::Member => Role::Member,
            Self::Service | Self::Operator | Self::Admin => Role::Admin,
        }
    }
}

/// Somebody whose credentials were accepted.
#[derive(Clone, Debug)]
pub struct Principal {
    pub user: String,
    pub caller: Caller,
    pub is_operator: bool,
}

impl Principal {
    /// `None` without a role.
    fn new(user: &str, project: &str, roles: &[RoleName]) -> Option<Self> {
        let role = roles.iter().map(|name| name.role()).max()?;
        Some(Self {
            user: user.to_owned(),
            caller: Caller {
                is_service: roles.contains(&RoleName::Service),
                ..Caller::new(project, role)
            },
            is_operator: roles.iter().any(|it| matches!(it, RoleName::Operator | RoleName::Admin)),
        })
    }

    /// It sees what everybody may see, and changes nothing.
    fn without_project(user: &str) -> Self {
        let caller = Caller::new(String::new(), Role::Reader);
        Self { user: user.to_owned(), caller, is_operator: false }
    }
}

/// A token, and the request that it came with.
#[derive(Clone, Copy)]
pub struct Presented<'a> {
    token: &'a str,
    /// That of a service which acts for the user, such as Nova.
    service_token: Option<&'a str>,
    method: &'a str,
    /// As the client has sent it.
    path: &'a str,
    /// The type in the catalog of the service that this leads to.
    service: &'a str,
}

/// What a request's headers offer as proof.
pub enum Credentials<'a> {
    Password { name: String, password: String },
    Token(Presented<'a>),
}

impl<'a> Credentials<'a> {
    /// The token of a request that has one.
    pub fn token_of(parts: &'a Parts) -> Option<&'a str> {
        if let Self::Token(it) = Self::of(parts)? { Some(it.token) } else { None }
    }

    /// A token comes first: a proxy in front may have asked for a password of its own.
    pub fn of(parts: &'a Parts) -> Option<Self> {
        let text = |name: &str| parts.headers.get(name)?.to_str().ok().filter(|it| !it.is_empty());
        if let Some(token) = text("X-Auth-Token").or(text("X-Storage-Token")) {
            let sent =
                parts.extensions.get::<axum::extract::OriginalUri>().map_or(&parts.uri, |it| &it.0);
            let (method, path) = (parts.method.as_str(), sent.path());
            let is_octavias = meshgate_neutron::is_octavias_path(parts.uri.path());
            let service = if is_octavias { "load-balancer" } else { "network" };
            let service_token = text("X-Service-Token");
            return Some(Self::Token(Presented { token, service_token, method, path, service }));
        }
        let basic = text(header::AUTHORIZATION.as_str())?.strip_prefix("Basic ")?;
        let pair = BASE64_STANDARD.decode(basic).ok()?;
        let (name, password) = str::from_utf8(&pair).ok()?.split_once(':')?;
        Some(Self::Password { name: name.into(), password: password.into() })
    }
}

pub struct Identity {
    pub users: Users,
    pub logins: Logins,
    keystone: Option<Keystone>,
}

impl Identity {
    pub fn load(args: &Args) -> anyhow::Result<Self> {
        let file = args.keystone_auth.as_ref().or(args.nova_auth.as_ref());
        let account = file.map(|file| Account::read(file)).transpose()?;
        let keystone = match &args.keystone_url {
            Some(url) => Some(Keystone::new(
                openstack_client()?,
                url.as_str(),
                account,
                args.service_token_roles.clone(),
            )),
            None => None,
        };
        Ok(Self { users: Users::load(&args.users)?, logins: Logins::default(), keystone })
    }

    pub async fn check_token(
        &self,
        request: Presented<'_>,
        source: IpAddr,
    ) -> Result<Option<Principal>, Error> {
        if let Some(session) = token::verify(&self.users, request.token, Timestamp::now()) {
            return Ok(session.user.principal());
        }
        let Some(keystone) = &self.keystone else { return Ok(None) };
        keystone.authenticate(request, logins::site_of(source)).await.map_err(|error| {
            tracing::warn!("cannot check a token at Keystone: {error:#}");
            Error::unavailable(
                "Keystone did not check the token; the server's log says why. Try again later.",
            )
        })
    }
}
