//! Passwords, and their Argon2id hashes.

use std::sync::{LazyLock, OnceLock};

use argon2::{
    Argon2,
    password_hash::{PasswordHasher, PasswordVerifier, phc::PasswordHash},
};
use ring::hmac;

/// Passwords are kept in memory only as tags under this key.
static KEY: LazyLock<hmac::Key> =
    LazyLock::new(|| hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>()));

/// A text for `password_hash` in the users file.
pub fn hash_password(password: &str) -> anyhow::Result<String> {
    let hash = Argon2::default().hash_password(password.as_bytes());
    Ok(hash.map_err(|error| anyhow::anyhow!("cannot hash the password: {error}"))?.to_string())
}

/// Checks one user's password.
#[derive(Debug, Default)]
pub struct Verifier {
    hash: Option<PasswordHash>,
    /// The right password's tag, once it has been seen. HTTP basic authentication sends it with every
    /// request, and a hash takes tens of milliseconds.
    known: OnceLock<hmac::Tag>,
}

impl Verifier {
    pub fn of_password(password: &str) -> Self {
        Self { hash: None, known: hmac::sign(&KEY, password.as_bytes()).into() }
    }

    /// `None` if it is not an Argon2 hash in the PHC format.
    pub fn of_hash(text: &str) -> Option<Self> {
        let hash = PasswordHash::new(text).ok()?;
        argon2::Algorithm::try_from(hash.algorithm.as_str()).ok()?;
        argon2::Params::try_from(&hash).ok().filter(|_| hash.hash.is_some())?;
        Some(Self { hash: Some(hash), known: OnceLock::new() })
    }

    /// Whether [`accepts`](Self::accepts) has to work out a hash.
    pub fn is_slow(&self) -> bool {
        self.hash.is_some() && self.known.get().is_none()
    }

    pub fn accepts(&self, password: &str) -> bool {
        let password = password.as_bytes();
        if let Some(known) = self.known.get() {
            return hmac::verify(&KEY, password, known.as_ref()).is_ok();
        }
        let is_right =
            |hash: &PasswordHash| Argon2::default().verify_password(password, hash).is_ok();
        let accepted = self.hash.as_ref().is_some_and(is_right);
        if accepted {
            let _ = self.known.set(hmac::sign(&KEY, password));
        }
        accepted
    }
}
