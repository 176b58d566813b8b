//! The users file.

use std::{collections::HashMap, path::Path, sync::Arc};

use anyhow::{Context, bail, ensure};
use ring::digest::{SHA256, digest};
use serde::Deserialize;

use super::{Principal, RoleName, password::Verifier};

/// A shorter `token_secret` could be guessed along with a password.
const MIN_SECRET_BYTES: usize = 16;
/// What the guide of release 0.1.0 showed, and so no secret.
const PUBLISHED_SECRET: &str = "a long random text";

/// One `[[user]]` table.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub name: String,
    /// A user with neither of these two can only use its fixed token.
    password_hash: Option<String>,
    password: Option<String>,
    #[serde(skip)]
    pub(super) verifier: Verifier,
    pub project: String,
    /// The project's name, if left out.
    project_id: Option<String>,
    pub roles: Vec<RoleName>,
    /// Usable as `X-Auth-Token` without logging in.
    token: Option<String>,
}

impl User {
    pub fn project_id(&self) -> &str {
        self.project_id.as_deref().unwrap_or(&self.project)
    }

    pub fn principal(&self) -> Option<Principal> {
        Principal::new(&self.name, self.project_id(), &self.roles)
    }

    /// A hash has a random salt, which nobody without the file knows. A password is all there is to guess.
    pub(super) fn has_plain_password(&self) -> bool {
        self.password.is_some()
    }

    /// What its tokens are signed with. It changes whenever the password does.
    pub(super) fn secret(&self) -> Option<&str> {
        self.password_hash.as_deref().or(self.password.as_deref())
    }

    fn make_verifier(&self) -> anyhow::Result<Verifier> {
        let name = &self.name;
        match (&self.password_hash, &self.password) {
            (Some(_), Some(_)) => bail!("user {name} has a password_hash; leave out its password"),
            (Some(hash), None) => Verifier::of_hash(hash).with_context(|| {
                format!(
                    "user {name} has a bad password_hash; make one with `meshgate hash-password`"
                )
            }),
            (None, password) => {
                Ok(password.as_deref().map(Verifier::of_password).unwrap_or_default())
            }
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    token_secret: String,
    #[serde(default)]
    user: Vec<User>,
}

/// Everyone who may call the API. A name may appear once for each of its projects.
#[derive(Debug, Default)]
pub struct Users {
    /// Mixed into the key of every issued token, so that a token is no help in guessing a password.
    pub token_secret: String,
    /// Stands in for a weak one: the operators' fixed tokens. Who knows those has nothing left to guess.
    pub(super) spare_secret: Vec<u8>,
    by_name: HashMap<String, Vec<Arc<User>>>,
    by_token: HashMap<Vec<u8>, Arc<User>>,
}

impl Users {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = meshgate_input::read_text(path).map_err(anyhow::Error::from);
        let users = text.and_then(|text| Self::parse(&text));
        let users =
            users.with_context(|| format!("cannot use the users file {}", path.display()))?;
        if users.all().any(|user| user.password.is_some()) {
            tracing::info!(
                "the users file has passwords in plain text; see `meshgate hash-password`"
            );
        }
        Ok(users)
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let file: File = crate::toml_file::parse(text)?;
        let mut users = Self { token_secret: file.token_secret, ..Self::default() };
        file.user.into_iter().try_for_each(|user| users.add(user))?;
        if users.token_secret.len() < MIN_SECRET_BYTES || users.token_secret == PUBLISHED_SECRET {
            users.spare_secret = users.operators_tokens();
            // Otherwise a guess at a password could be sent as a made-up token, which nothing slows.
            ensure!(
                !users.spare_secret.is_empty() || !users.all().any(|user| user.password.is_some()),
                "a password in plain text needs a token_secret of at least {MIN_SECRET_BYTES} \
                 random characters, the same on every server: put `token_secret = \"...\"` on the \
                 first line, with the output of `openssl rand -hex 32`; or give a password_hash \
                 from `meshgate hash-password` instead"
            );
        }
        Ok(users)
    }

    fn operators_tokens(&self) -> Vec<u8> {
        let is_operator = |user: &User| user.principal().is_some_and(|it| it.is_operator);
        let operators = self.by_token.iter().filter(|(_, user)| is_operator(user));
        let mut tokens: Vec<_> = operators.map(|(token, _)| token.as_slice()).collect();
        tokens.sort_unstable();
        tokens.concat()
    }

    fn add(&mut self, user: User) -> anyhow::Result<()> {
        let user = Arc::new(User { verifier: user.make_verifier()?, ..user });
        let name = &user.name;
        ensure!(
            !user.roles.is_empty(),
            "user {name} needs a role: operator, service, member or reader"
        );
        ensure!(!user.project_id().is_empty(), "user {name} needs a project");
        ensure!(self.find(name, user.project_id()).is_none(), "user {name} appears twice");
        if let Some(token) = &user.token {
            ensure!(!token.is_empty(), "user {name} has an empty token; leave it out");
            ensure!(
                token.trim() == token,
                "user {name} has spaces around its token, which HTTP drops"
            );
            let other = self.by_token.insert(fingerprint(token), user.clone());
            ensure!(other.is_none(), "user {name} has the same token as another user");
        }
        self.by_name.entry(name.clone()).or_default().push(user);
        Ok(())
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<User>> {
        self.by_name.values().flatten()
    }

    pub fn named(&self, name: &str) -> &[Arc<User>] {
        self.by_name.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn find(&self, name: &str, project_id: &str) -> Option<&Arc<User>> {
        self.named(name).iter().find(|user| user.project_id() == project_id)
    }

    pub fn with_fixed_token(&self, token: &str) -> Option<&Arc<User>> {
        self.by_token.get(&fingerprint(token))
    }
}

/// Secrets are compared by their hashes, so that the time taken says nothing about them.
pub fn fingerprint(secret: &str) -> Vec<u8> {
    digest(&SHA256, secret.as_bytes()).as_ref().to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_password_needs_a_secret() {
        let file = |secret: &str| {
            let user = "{name='a', password='pw', project='p', roles=['member'], token='t'}";
            Users::parse(&format!("token_secret='{secret}'\nuser=[{user}]"))
        };
        for weak in ["", "short", PUBLISHED_SECRET] {
            assert!(file(weak).unwrap_err().to_string().contains("openssl rand"));
        }
        file("7c1e0b6f52d94a38").unwrap();
    }

    #[test]
    fn mistakes_are_named_without_showing_secrets() {
        let user = "[[user]]\nname='a'\nproject='p'\ntoken='hush'\n";
        let error = |text: String| Users::parse(&text).unwrap_err().to_string();
        assert!(error(format!("{user}roles=[]")).contains("needs a role"));
        assert!(error(format!("{user}roles=['root']")).starts_with("line 5"));
        assert!(error(format!("{user}roles=['admin']\n").repeat(2)).contains("twice"));
        assert!(
            error(format!("{user}roles=['admin']\npassword_hash='x'")).contains("hash-password")
        );
        assert!(!error(format!("{user}password=hush")).contains("=hush"));
    }
}
