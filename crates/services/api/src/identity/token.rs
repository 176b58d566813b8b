//! Tokens that carry their own proof, so that every API server accepts them and none stores them.
//!
//! A token is signed with its user's password, or the hash of it. Changing that password revokes the user's tokens.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use jiff::Timestamp;
use ring::hmac;

use super::users::{User, Users};

/// A user whose credentials were accepted.
#[derive(Clone, Debug)]
pub struct Session {
    pub user: Arc<User>,
    /// A fixed token never expires.
    pub expires: Option<Timestamp>,
}

/// `None` for a user who has no password to sign with.
pub fn issue(users: &Users, user: &User, expires: Timestamp) -> Option<String> {
    let claim = serde_json::to_vec(&(&user.name, user.project_id(), expires.as_second())).ok()?;
    let tag = hmac::sign(&key(users, user)?, &claim);
    Some(format!("{}.{}", BASE64.encode(claim), BASE64.encode(tag)))
}

/// Whose a fixed or issued token is.
pub fn verify(users: &Users, token: &str, now: Timestamp) -> Option<Session> {
    if let Some(user) = users.with_fixed_token(token) {
        return Some(Session { user: user.clone(), expires: None });
    }
    let (claim, tag) = token.split_once('.')?;
    let (claim, tag) = (BASE64.decode(claim).ok()?, BASE64.decode(tag).ok()?);
    let (name, project, expires): (String, String, i64) = serde_json::from_slice(&claim).ok()?;
    let user = users.find(&name, &project)?;
    hmac::verify(&key(users, user)?, &claim, &tag).ok()?;
    let expires = Timestamp::from_second(expires).ok().filter(|&expires| now < expires)?;
    Some(Session { user: user.clone(), expires: Some(expires) })
}

fn key(users: &Users, user: &User) -> Option<hmac::Key> {
    let spare = if user.has_plain_password() { &users.spare_secret[..] } else { &[] };
    let secret = [users.token_secret.as_bytes(), spare].concat();
    let secret = hmac::Key::new(hmac::HMAC_SHA256, &secret);
    let own = hmac::sign(&secret, user.secret()?.as_bytes());
    Some(hmac::Key::new(hmac::HMAC_SHA256, own.as_ref()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn users(password: &str) -> Users {
        let user = |name| {
            format!(
                "[[user]]\nname='{name}'\npassword='{password}'\nproject='p'\nroles=['admin']\n"
            )
        };
        Users::parse(&format!("token_secret='7c1e0b6f52d94a38'\n{}{}", user("ann"), user("bob")))
            .unwrap()
    }

    #[test]
    fn a_token_holds_on_another_server_until_it_expires_or_the_password_changes() {
        let at = |second| Timestamp::from_second(second).unwrap();
        let here = users("one");
        let token = issue(&here, &here.named("ann")[0], at(100)).unwrap();
        assert_eq!(verify(&users("one"), &token, at(99)).unwrap().user.name, "ann");
        assert!(verify(&users("one"), &token, at(100)).is_none());
        assert!(verify(&users("two"), &token, at(99)).is_none());

        let (_, tag) = token.split_once('.').unwrap();
        let forged = format!("{}.{tag}", BASE64.encode(r#"["bob","p",100]"#));
        assert!(verify(&here, &forged, at(99)).is_none());
    }
}
