//! Join tokens. A token is signed with the cloud's secret, so nothing is stored when one is made.

use std::{collections::BTreeMap, net::IpAddr, str::FromStr, time::SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use meshgate_pki::{Authority, Secret};
use ring::hmac;
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, TrustAnchor, pem::PemObject};
use serde::{Deserialize, Serialize};

/// It names the layout, and lets a scanner for leaked secrets find a token.
const PREFIX: &str = "mgjoin1_";

/// What a machine joins as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Kind {
    /// A hypervisor
    Host,
    /// A gateway to the outside
    Gateway,
    /// A store member, relay or API server, or all three
    Control,
}

/// What a token allows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// What its machines join as.
    pub kind: Kind,
    /// Each name with its *turn*, of which only one machine gets each. An agent's turn is how often its name
    /// has been retired. A control machine's is 0 at the founding, and random for a replacement.
    pub names: BTreeMap<String, u32>,
    /// By the issuer's clock.
    pub expires: SystemTime,
    /// The machines whose issuers take it.
    pub issuers: Vec<IpAddr>,
}

/// A signed [`Grant`], and the authority by which its holder knows the cloud.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    /// Anybody can read this, and only an issuer can tell whether it is true.
    pub grant: Grant,
    /// The subject and the public key of the fleet's authority.
    authority: (Vec<u8>, Vec<u8>),
    signature: Vec<u8>,
}

impl Token {
    /// Signs `grant`.
    pub fn new(grant: Grant, secret: &Secret) -> Result<Self> {
        let anchor = fleet_roots(secret)?.roots.pop().context("the fleet has no authority")?;
        let authority = (anchor.subject.to_vec(), anchor.subject_public_key_info.to_vec());
        let signature = hmac::sign(&signing_key(secret), &postcard::to_stdvec(&grant)?);
        Ok(Self { grant, authority, signature: signature.as_ref().to_vec() })
    }

    /// As one word. Its checksum tells a slip in copying from a refusal.
    pub fn to_text(&self) -> Result<String> {
        let mut bytes = postcard::to_stdvec(self)?;
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        Ok(format!("{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes)))
    }

    /// Whether it is of the cloud that these credentials of the fleet are of.
    pub fn is_for(&self, credentials: &meshgate_pki::Credentials) -> bool {
        self.authority.1.ends_with(&credentials.authority().to_le_bytes())
    }

    pub(crate) fn verify(&self, secret: &Secret, now: SystemTime) -> Result<&Grant> {
        hmac::verify(&signing_key(secret), &postcard::to_stdvec(&self.grant)?, &self.signature)
            .map_err(|_| anyhow!("this token was not made with this cloud's secret"))?;
        let advice = "make another with `meshgate token`";
        ensure!(now < self.grant.expires, "this token has expired; {advice}");
        Ok(&self.grant)
    }

    pub(crate) fn roots(&self) -> RootCertStore {
        let (subject, key) = self.authority.clone();
        let (subject, subject_public_key_info) = (subject.into(), key.into());
        [TrustAnchor { subject, subject_public_key_info, name_constraints: None }]
            .into_iter()
            .collect()
    }
}

impl FromStr for Token {
    type Err = anyhow::Error;

    /// Line breaks, which a terminal or a mail may have added, mean nothing.
    fn from_str(text: &str) -> Result<Self> {
        let text: String = meshgate_input::clean(text).split_whitespace().collect();
        let text = text.strip_prefix(PREFIX).with_context(|| {
            format!(
                "that is no join token: `meshgate token` prints one, which begins with {PREFIX}"
            )
        })?;
        let decode = || {
            let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
            let (bytes, sum) = bytes.split_last_chunk()?;
            postcard::from_bytes(bytes).ok().filter(|_| crc32c::crc32c(bytes).to_le_bytes() == *sum)
        };
        decode().context("this token is damaged or cut short; copy it again")
    }
}

fn signing_key(secret: &Secret) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, secret.token("join").as_bytes())
}

pub(crate) fn fleet_roots(secret: &Secret) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(Authority::fleet(secret)?.pem().as_bytes())?)?;
    Ok(roots)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MADE: SystemTime = SystemTime::UNIX_EPOCH;

    fn token(secret: &Secret) -> Token {
        let (names, expires) = ([("host-0".into(), 1)].into(), MADE + Duration::from_secs(60));
        let issuers = vec![[10, 0, 0, 1].into()];
        Token::new(Grant { kind: Kind::Host, names, expires, issuers }, secret).unwrap()
    }

    #[test]
    fn a_token_holds_only_unchanged_in_time_and_in_its_own_cloud() {
        let secret = Secret::new("one");
        let token = token(&secret);
        assert!(token.verify(&secret, MADE).is_ok());
        assert!(token.verify(&secret, token.grant.expires).is_err());
        assert!(token.verify(&Secret::new("two"), MADE).is_err());
        let changes: [fn(&mut Grant); 5] = [
            |it| it.kind = Kind::Gateway,
            |it| _ = it.names.insert("host-1".into(), 0),
            |it| _ = it.names.insert("host-0".into(), 2),
            |it| it.expires += Duration::from_secs(1),
            |it| it.issuers.clear(),
        ];
        for change in changes {
            let mut token = token.clone();
            change(&mut token.grant);
            assert!(token.verify(&secret, MADE).is_err());
        }
    }

    #[test]
    fn a_wrapped_token_is_read_and_a_damaged_one_is_not() {
        let token = token(&Secret::new("one"));
        let text = token.to_text().unwrap();
        let wrapped = format!("\u{feff} {}\r\n{}\n", &text[..70], &text[70..]);
        assert_eq!(wrapped.parse::<Token>().unwrap().grant, token.grant);
        for at in 0..text.len() {
            let other = if &text[at..=at] == "A" { "B" } else { "A" };
            assert!(text[..at].parse::<Token>().is_err());
            assert!([&text[..at], other, &text[at + 1..]].concat().parse::<Token>().is_err());
        }
    }
}
